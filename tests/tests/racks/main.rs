//! A fault stays local: lost racks and cells, and machines that are half-connected or keep coming and going.
//!
//! `PAGEFOLD_TEST_SCALE=3` gives the tests of one cell three times the machines.

mod disks;
mod load;
mod site;

use std::os::unix::fs::symlink;
use std::time::Duration;
use std::{env, fs, thread};

use pagefold_tests::{Sql, connect};
use serde_json::Value;

use crate::load::{Load, uri};
use crate::site::{Site, host, until, voters};

fn scaled(racks: &[usize]) -> Vec<usize> {
    racks.repeat(env::var("PAGEFOLD_TEST_SCALE").map_or(1, |scale| scale.parse().unwrap()))
}

fn names(count: usize) -> Vec<String> {
    (0..count).map(|n| format!("db{n}")).collect()
}

fn start_all(site: &mut Site) {
    site.all().for_each(|machine| site.power_on(machine));
    site.until_only_troubled(0, &[]);
}

fn until_copies_span(site: &Site, racks: &[usize]) {
    let is_spread = |holders: &Vec<usize>| matches!(holders[..], [a, b, c] if racks[a] != racks[b] && racks[b] != racks[c] && racks[a] != racks[c]);
    until(|| site.holders(0).into_iter().find(|holders| !is_spread(holders)).map_or(Ok(()), Err));
}

#[test]
fn a_rack_that_is_lost_for_good_loses_nothing_and_blocks_no_restart() {
    let racks = scaled(&[0, 1, 2, 0, 0]);
    let Some(mut site) = Site::new(&racks, racks.len()) else { return };
    start_all(&mut site);
    let load = Load::start(&site, &names(8));
    let lost: Vec<_> = site.all().filter(|machine| racks[*machine] == 0).collect();
    let holders = site.holders(0);
    assert!(holders.iter().all(|holders| holders.iter().filter(|it| lost.contains(it)).count() == 1));
    lost.iter().for_each(|machine| site.power_off(*machine));
    load.store(&site);
    load.check(&site);

    // This one shares its placement groups with OSDs that will never answer, and its disk may be old.
    let survivor = site.all().rfind(|machine| racks[*machine] == 1).unwrap();
    // The second time, it meets whatever the first has left behind.
    for crashes in 1..=2 {
        site.crash(survivor, "osd");
        let has_stopped = || site.log(survivor).matches("osd0 stopped").count() >= crashes;
        until(|| has_stopped().then_some(()).ok_or("it lives"));
        site.until_only_troubled(1, &lost);
    }
    for name in names(8) {
        site.until_it_succeeds(&["verify", &name]);
    }
}

#[test]
fn half_connected_and_flapping_machines_are_named_and_restart_nobody_else() {
    let racks = scaled(&[0, 1, 2, 3, 0, 1, 2, 3]);
    let Some(mut site) = Site::new(&racks, racks.len()) else { return };
    // The first has a monitor, and the gateway that would make the bucket.
    let (bad, asked) = ([0, 7], 4);
    let broken: Vec<_> = site.all().filter(|it| [1, 4, 5].contains(&(it % 8))).collect();
    let set_links = |site: &Site, work| {
        bad.iter().for_each(|from| broken.iter().for_each(|to| site.set_link(*from, *to, work)));
    };
    set_links(&site, false);
    site.all().for_each(|machine| site.power_on(machine));
    let status = site.until_only_troubled(asked, &bad);
    for machine in bad {
        assert!(status.contains(&format!("m{machine} reaches only some of its peers")), "{status}");
    }
    let load = Load::start(&site, &names(6));
    set_links(&site, true);
    site.until_only_troubled(asked, &[]);

    // Now it breaks under load.
    broken.iter().for_each(|to| site.set_link(7, *to, false));
    until(|| site.log(7).contains("osd0 stopped (its machine is poorly").then_some(()).ok_or("it runs"));
    site.until_only_troubled(asked, &[7]);
    load.store(&site);
    broken.iter().for_each(|to| site.set_link(7, *to, true));
    site.until_only_troubled(asked, &[]);

    until(|| {
        for is_in in [false, true] {
            site.plug(7, is_in);
            thread::sleep(Duration::from_secs(6));
        }
        site.log(7).contains("keeps coming and going").then_some(()).ok_or("it is not named")
    });
    assert!(site.until_only_troubled(asked, &[7]).contains("m7 keeps coming and going"));
    load.store(&site);
    load.check(&site);
    for machine in site.all().filter(|machine| !bad.contains(machine)) {
        assert!(
            !site.log(machine).contains(" stopped ("),
            "{}{}",
            site.log(machine),
            site.complaints(machine)
        );
    }
}

#[test]
fn voters_that_start_late_and_cannot_reach_their_leaders_catch_up() {
    let Some(mut site) = Site::new(&[0, 1, 2], 3) else { return };
    start_all(&mut site);
    // Only the third can lead them all. So after the first round m1 leads both groups, whoever led them before.
    for (late, unreachable, third) in [(2, 0, 1), (0, 1, 2)] {
        site.power_off(late);
        site.set_link(unreachable, late, false);
        site.power_on(late);
        until(|| {
            let status =
                site.command(&["status", "--json", "--supervisor", &format!("{}:7434", host(third))]);
            let mut rows: Vec<Value> = serde_json::from_slice(&status.stdout).unwrap_or_default();
            rows.retain(|row| row["role"] == "mon" || row["role"] == "etcd");
            if rows.iter().filter(|row| row["healthy"] == true).count() == 6 { Ok(()) } else { Err(rows) }
        });
        site.set_link(unreachable, late, true);
    }
    let logs: String = site.all().map(|machine| site.log(machine)).collect();
    for voter in ["-mon", "-etcd0"] {
        assert!(!logs.contains(&format!("{voter} stopped (")), "{logs}");
        assert!(logs.contains(&format!("{voter} steps down")), "no {voter} was ever left out: {logs}");
    }
}

/// A voter that was merely left out must not be taken for a damaged one.
fn assert_no_voter_stopped(site: &Site) {
    let logs: String = site.all().map(|machine| site.log(machine)).collect();
    assert!(!site.all().flat_map(voters).any(|name| logs.contains(&format!("{name} stopped ("))), "{logs}");
}

#[test]
fn voters_join_groups_that_were_founded_without_them_behind_a_broken_link() {
    let Some(mut site) = Site::new(&[0, 1, 2], 3) else { return };
    // Its supervisor reports empty disks, and can start neither voter until their folders are there.
    let disks = voters(1).map(|name| (site.path(&name), site.path("m1").join(name)));
    fs::create_dir(site.path("m1")).unwrap();
    disks.iter().for_each(|(disk, folder)| symlink(disk, folder).unwrap());
    site.set_link(0, 1, false);
    site.all().for_each(|machine| site.power_on(machine));
    site.until_voters_are_well(2, &[0, 2]);

    disks.iter().for_each(|(disk, _)| fs::create_dir(disk).unwrap());
    site.until_voters_are_well(2, &[0, 1, 2]);
    assert!(site.log(1).contains("joins its group as a new member"), "{}", site.log(1));
    assert_no_voter_stopped(&site);
}

#[test]
fn voters_with_new_disks_join_behind_a_broken_link_whoever_leads_and_though_they_are_interrupted() {
    let Some(mut site) = Site::new(&[0, 1, 2], 3) else { return };
    start_all(&mut site);
    let load = Load::start(&site, &names(1));
    // Each round leaves its third as the leader. So m0 can't reach the leader in the second, and m1 can in the last.
    for (new, unreachable, third, is_interrupted) in [(2, 0, 1, true), (0, 1, 2, false), (1, 0, 2, false)] {
        site.power_off(new);
        for name in voters(new) {
            fs::rename(site.path(&format!("m{new}/{name}")), site.path(&name)).unwrap();
        }
        site.set_link(unreachable, new, false);
        site.power_on(new);
        if is_interrupted {
            until(|| site.log(new).contains("as a new member").then_some(()).ok_or("it has not begun"));
            site.power_off(new);
            site.power_on(new);
        }
        site.until_voters_are_well(third, &[0, 1, 2]);
        site.set_link(unreachable, new, true);
    }
    assert_no_voter_stopped(&site);
    // All three etcd members have been filled from the others.
    site.until_only_troubled(0, &[]);
    load.check(&site);
}

#[test]
fn a_leader_behind_a_broken_link_steps_down_however_often_it_is_elected() {
    let Some(mut site) = Site::new(&[0, 1, 2], 3) else { return };
    site.set_link(0, 1, false);
    site.all().for_each(|machine| site.power_on(machine));
    site.until_voters_are_well(2, &[0, 1, 2]);
    // A wait that doubled each time would by the last be longer than ours.
    for _ in 0..8 {
        site.move_etcd_leader(2, 0);
    }
    site.until_voters_are_well(2, &[0, 1, 2]);
    assert_no_voter_stopped(&site);
}

#[test]
fn with_the_first_cell_off_servers_start_and_the_other_cells_databases_work() {
    let Some(mut site) = Site::new(&[0, 1, 2, 0, 1, 2], 3) else { return };
    start_all(&mut site);
    let is_in_first = |name: &String| {
        until(|| connect(&uri(&site, name)));
        let info: Value = serde_json::from_str(&site.until_it_succeeds(&["info", name, "--json"])).unwrap();
        info["group"] == 0
    };
    let (first, second): (Vec<_>, Vec<_>) = names(8).into_iter().partition(is_in_first);
    let loads = [Load::start(&site, &first), Load::start(&site, &second)];
    // A fork stays in its parent's cell, though some of these names would pick the other.
    let forks = ["a", "b", "c", "d", "e", "f"];
    for fork in forks {
        site.until_it_succeeds(&["fork", &second[0], fork]);
    }

    site.all().for_each(|machine| site.power_off(machine));
    (3..6).for_each(|machine| site.power_on(machine));
    site.until_only_troubled(3, &[0, 1, 2]);
    let [in_first, in_second] = loads;
    in_second.check(&site);
    for fork in forks {
        let db = until(|| connect(&uri(&site, fork)));
        assert_eq!(db.number("SELECT length(filler) FROM t WHERE id = 0"), 200_000);
    }

    (0..3).for_each(|machine| site.power_on(machine));
    site.until_only_troubled(3, &[]);
    in_first.store(&site);
    in_first.check(&site);
}

#[test]
fn a_machine_keeps_its_disks_and_moves_to_another_address_and_rack() {
    let mut racks = [0, 1, 2, 0];
    let Some(mut site) = Site::new(&racks, racks.len()) else { return };
    start_all(&mut site);
    let has_monitor = |machine: &usize| site.nodes(*machine).iter().any(|node| node["role"] == "mon");
    let moved = [0, 3].into_iter().find(has_monitor).unwrap();
    site.power_off(moved);
    let marks = voters(moved).map(|name| site.path(&format!("m{moved}/{name}/mark")));
    marks.iter().for_each(|mark| fs::write(mark, "").unwrap());
    let address = site.move_machine(moved, 1);
    racks[moved] = 1;
    site.power_on(moved);
    site.until_it_succeeds(&["status", "--supervisor", &format!("{address}:7434")]);
    assert!(marks.iter().all(|mark| mark.exists()), "a sound folder was erased: {}", site.log(moved));
    until_copies_span(&site, &racks);
}

#[test]
fn a_monitor_keeps_its_store_though_its_move_was_interrupted() {
    let Some(mut site) = Site::new(&[0, 1, 2], 3) else { return };
    start_all(&mut site);
    site.power_off(0);
    let mark = site.path("m0/m0-mon/mark");
    fs::write(&mark, "").unwrap();
    let monitor = site.nodes(0).into_iter().find(|node| node["role"] == "mon").unwrap();
    let new = site.move_machine(0, 0);
    // The first of a move's two steps.
    let address = monitor["address"].as_str().unwrap().replace(&host(0), &new);
    site.ceph(1, &["mon", "set-addrs", "m0-mon", &format!("[v2:{address}]")]);
    let before = site.log(0).matches("m0-mon is up").count();
    site.power_on(0);
    until(|| (site.log(0).matches("m0-mon is up").count() > before).then_some(()).ok_or("it is down"));
    assert!(mark.exists(), "a sound folder was erased");
}

#[test]
fn an_outdated_configuration_does_not_remove_the_newest_monitor() {
    let Some(mut site) = Site::new(&[0, 1, 2, 0], 4) else { return };
    start_all(&mut site);
    // Only m3 hears that it has the monitor in place of m0.
    let old = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let new =
        old.replacen("monitor = true\n", "", 1).replace("name = \"m3\"", "name = \"m3\"\nmonitor = true");
    site.power_off(3);
    fs::write(site.path("cluster.toml"), new).unwrap();
    site.power_on(3);
    let has_vote = |site: &Site| site.ceph(1, &["mon", "dump"]).contains("m3-mon");
    until(|| has_vote(&site).then_some(()).ok_or("it has not joined"));
    site.power_off(3);
    until(|| {
        let status: Value = serde_json::from_str(&site.ceph(1, &["quorum_status"])).unwrap();
        if status["quorum_names"].to_string().contains("m3-mon") { Err(status) } else { Ok(()) }
    });
    // A supervisor looks for retired monitors before it calls its own up.
    let before = site.log(1).matches("-mon is up").count();
    fs::write(site.path("m1/m1-mon.override"), "").unwrap();
    site.crash(1, "mon");
    until(|| (site.log(1).matches("-mon is up").count() > before).then_some(()).ok_or("it is down"));
    assert!(has_vote(&site));
}

#[test]
fn copies_move_apart_when_a_cluster_is_told_of_its_racks() {
    let racks = scaled(&[0, 1, 2, 0]);
    let Some(mut site) = Site::new(&racks, racks.len()) else { return };
    let with_racks = site.forget_racks();
    start_all(&mut site);
    assert!(site.until_it_succeeds(&["status"]).contains("machines name no `rack`"));
    let load = Load::start(&site, &names(2));

    fs::write(site.path("cluster.toml"), with_racks).unwrap();
    for machine in [3, 0] {
        site.power_off(machine);
        site.power_on(machine);
        site.until_only_troubled(0, &[]);
    }
    until_copies_span(&site, &racks);
    load.store(&site);
    load.check(&site);
}

#[test]
fn named_machines_on_ipv6_are_retired_alive_or_dead_and_then_any_rack_can_be_lost() {
    let racks = [0, 1, 2, 0, 1];
    let Some(mut site) = Site::new(&racks, racks.len()) else { return };
    site.use_names();
    start_all(&mut site);
    let load = Load::start(&site, &names(6));
    let retire = |site: &Site, machine: usize| site.command(&["cluster", "retire", &format!("m{machine}")]);
    let refusal = String::from_utf8(retire(&site, 2).stderr).unwrap();
    assert!(refusal.contains("should span three racks"), "{refusal}");

    let doctor = String::from_utf8(site.command(&["doctor"]).stdout).unwrap();
    assert!(doctor.contains("m0-osd0 can fill its disk") && doctor.contains("pack store"), "{doctor}");

    let alive = retire(&site, 0);
    assert!(String::from_utf8_lossy(&alive.stdout).contains("give m3 `monitor = true`"), "{alive:?}");
    assert!(site.nodes(0).is_empty() && site.command(&["status"]).status.success());
    site.power_off(1);
    let dead = retire(&site, 1);
    assert!(String::from_utf8_lossy(&dead.stdout).contains("give m4 `monitor = true`"), "{dead:?}");
    assert!(site.holders(2).iter().all(|holders| [2, 3, 4].iter().all(|it| holders.contains(it))));
    let status = site.command(&["status"]);
    assert!(status.status.success(), "{status:?}");

    // Now only the two successors are left.
    site.power_off(2);
    load.store(&site);
    site.power_on(1);
    until(|| site.log(1).contains("this machine is retired").then_some(()).ok_or("it has not heard"));
    let hosts = fs::read(site.path("hosts")).unwrap();
    fs::write(site.path("hosts"), "").unwrap();
    site.power_on(2);
    site.until_it_succeeds(&["status", "--supervisor", "[fd00::1:2]:7434"]);
    fs::write(site.path("hosts"), hosts).unwrap();
    load.check(&site);
}
