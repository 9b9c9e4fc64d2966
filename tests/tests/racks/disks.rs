//! An etcd member counts only with its own, current disk, and only in its own group.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use pagefold_store::etcd::{Credentials, MemberClient};
use pagefold_store::{CommitStore, Etcd, Op, StoreError, Write};
use pagefold_tests::output;

use crate::site::{Site, host, until};

const VOTERS: [usize; 3] = [0, 1, 2];

/// Machines that run only etcd. The first three vote in these groups.
fn start(machines: usize, groups: &[usize]) -> Option<Site> {
    let racks: Vec<_> = (0..machines).map(|n| n % 3).collect();
    let mut site = Site::new(&racks, machines)?;
    let mut config = format!("name = 'disks'\npacks = {:?}\n", site.path("packs"));
    for n in site.all() {
        let (data, groups) = (site.path(&format!("m{n}")), if n < 3 { groups } else { &[] });
        config += &format!("[[machine]]\nname = 'm{n}'\nhost = '{}'\nrack = 'r{}'\n", host(n), racks[n]);
        config += &format!("data = {data:?}\ngroups = {groups:?}\nserver = {}\n", n == 1);
    }
    fs::write(site.path("cluster.toml"), config).unwrap();
    power_on(&mut site);
    site.until_only_troubled(1, &[]);
    Some(site)
}

fn power_on(site: &mut Site) {
    site.all().for_each(|machine| site.power_on(machine));
}

fn power_off(site: &mut Site) {
    site.all().for_each(|machine| site.plug(machine, false));
    site.all().for_each(|machine| switch_off(site, machine));
}

/// Also waits until nothing writes to the machine's disks.
fn switch_off(site: &mut Site, machine: usize) {
    site.power_off(machine);
    for node in site.nodes(machine) {
        until(|| fs::read_link(format!("/proc/{}/exe", node["pid"])).map_or(Ok(()), Err));
    }
}

fn disk(site: &Site, machine: usize, group: usize) -> PathBuf {
    site.path(&format!("m{machine}/m{machine}-etcd{group}"))
}

fn url(machine: usize, group: usize) -> String {
    format!("http://{}:{}", host(machine), 7643 + 2 * group)
}

fn run<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn store(group: usize) -> Etcd {
    Etcd::new(&url(1, group)).unwrap()
}

fn put(group: usize, key: &'static str) {
    put_often(group, key, 1);
}

/// With one client, since each that knows only a follower first spends 1.5 s on looking for the leader.
fn put_often(group: usize, key: &'static str, times: usize) {
    let write = || Write { guards: Vec::new(), ops: vec![Op::Put(key.into(), "".into())] };
    until(|| {
        run(async {
            let store = store(group);
            for _ in 0..times {
                store.write(vec![write()]).await?;
            }
            Ok::<_, StoreError>(())
        })
    });
}

fn has(group: usize, key: &'static str) -> Result<bool, String> {
    run(async { store(group).get(key.into()).await }).map(|it| it.is_some()).map_err(|why| why.to_string())
}

fn group_id(machine: usize) -> u64 {
    until(|| run(async { MemberClient::new(&url(machine, 0), &Credentials::default())?.group_id().await }))
}

fn status(site: &Site) -> String {
    String::from_utf8(
        site.command(&["status", "--json", "--supervisor", &format!("{}:7434", host(1))]).stdout,
    )
    .unwrap()
}

/// Waits until `status` has these words. The first group must not answer meanwhile.
fn until_it_waits(site: &Site, words: &str) {
    until(|| {
        assert!(has(0, "test/late").is_err(), "the group has started");
        let status = status(site);
        if status.contains(words) { Ok(()) } else { Err(status) }
    });
}

fn put_back(site: &Site, folder: PathBuf) {
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(site.path("old"), folder).unwrap();
}

fn back_up_m1(site: &mut Site) {
    switch_off(site, 1);
    output(Command::new("cp").args(["-a", "--sparse=always"]).arg(disk(site, 1, 0)).arg(site.path("old")));
    site.power_on(1);
    site.until_only_troubled(1, &[]);
}

#[test]
fn a_retired_voters_disk_counts_until_its_successor_has_taken_over() {
    let Some(mut site) = start(4, &[0]) else { return };
    back_up_m1(&mut site);
    site.pause_supervisor(0);
    let mut retire = Command::new(pagefold_tests::binary());
    retire.args(["cluster", "retire", "m0", "--config"]).arg(site.path("cluster.toml"));
    let mut retire = retire.spawn().unwrap();
    until(|| (1..4).try_for_each(|n| fs::metadata(site.path(&format!("m{n}/retirements"))).map(drop)));
    retire.kill().unwrap();
    retire.wait().unwrap();
    site.plug(2, false);
    put(0, "test/late");
    power_off(&mut site);
    put_back(&site, disk(&site, 1, 0));
    power_on(&mut site);
    assert!(until(|| has(0, "test/late")));
    site.until_only_troubled(1, &[]);

    // From now on it is not waited for, even if the successor's machine forgets everything.
    until(|| fs::metadata(site.path("m1/m1-etcd0.m3-etcd0.took-over")));
    power_off(&mut site);
    fs::remove_dir_all(site.path("m3")).unwrap();
    (1..4).for_each(|machine| site.power_on(machine));
    assert!(until(|| has(0, "test/late")));
}

#[test]
fn a_survivor_whose_mark_cannot_be_read_is_not_taken_for_new() {
    let Some(mut site) = start(3, &[0]) else { return };
    power_off(&mut site);
    for folder in [disk(&site, 0, 0), site.path("m1"), site.path("m2")] {
        fs::remove_dir_all(folder).unwrap();
    }
    // Nobody can examine a link to itself.
    let mark = disk(&site, 0, 0).with_extension("founded");
    fs::remove_file(&mark).unwrap();
    symlink(&mark, &mark).unwrap();
    power_on(&mut site);
    until_it_waits(&site, "all three disks of its group are empty");
    symlink("unreadable", disk(&site, 0, 0).join("unreadable")).unwrap();
    until_it_waits(&site, "the disk of m0-etcd0 cannot be read");
}

#[test]
fn a_store_without_its_first_pages_still_proves_what_an_old_disk_has_lost() {
    let Some(mut site) = start(3, &[0]) else { return };
    back_up_m1(&mut site);
    site.plug(2, false);
    let member = disk(&site, 0, 0).join("member");
    // By the second, the root that has the first is written.
    for key in ["test/late", "test/newest"] {
        put(0, key);
        let is_stored =
            || fs::read(member.join("snap/db")).unwrap().windows(key.len()).any(|it| it == key.as_bytes());
        until(|| is_stored().then_some(()).ok_or(key));
    }
    power_off(&mut site);
    put_back(&site, disk(&site, 1, 0));
    fs::remove_dir_all(member.join("wal")).unwrap();
    File::options().write(true).open(member.join("snap/db")).unwrap().write_all_at(&[0; 8192], 0).unwrap();
    power_on(&mut site);
    until_it_waits(&site, "m0-etcd0 shows commits that the other two lack");
}

#[test]
fn a_group_that_is_founded_anew_takes_nothing_from_a_machine_of_the_old_one() {
    let Some(mut site) = start(3, &[0]) else { return };
    let old = group_id(0);
    // So that its log is the more advanced.
    for _ in 0..3 {
        power_off(&mut site);
        power_on(&mut site);
        put(0, "test/early");
    }
    site.until_only_troubled(1, &[]);
    power_off(&mut site);
    fs::rename(site.path("m0"), site.path("old")).unwrap();
    ["m1", "m2", "packs"].into_iter().for_each(|folder| fs::remove_dir_all(site.path(folder)).unwrap());
    power_on(&mut site);
    site.until_only_troubled(1, &[]);
    let new = group_id(0);
    assert_ne!(new, old);
    put(0, "test/late");

    power_off(&mut site);
    put_back(&site, site.path("m0"));
    power_on(&mut site);
    site.until_only_troubled(1, &[]);
    assert_eq!(VOTERS.map(group_id), [new; 3]);
    assert!(until(|| has(0, "test/late")) && !until(|| has(0, "test/early")));
}

#[test]
fn both_groups_go_on_without_a_machine_whose_disks_are_swapped() {
    let Some(mut site) = start(3, &[0, 1]) else { return };
    put_often(0, "test/first", 200);
    put(1, "test/second");
    let swap = |site: &Site| {
        let (first, second, aside) = (disk(site, 0, 0), disk(site, 0, 1), site.path("aside"));
        for (from, to) in [(&first, &aside), (&second, &first), (&aside, &second)] {
            fs::rename(from, to).unwrap();
        }
    };
    power_off(&mut site);
    swap(&site);
    power_on(&mut site);
    for (group, key) in [(0, "test/first"), (1, "test/second")] {
        assert!(until(|| {
            assert_eq!(site.log(0).matches("is up").count(), 2, "a member runs on the other's disk");
            has(group, key)
        }));
    }
    until(|| {
        let troubles = site.until_only_troubled(1, &[0]);
        if troubles.matches("mount the right disk").count() == 2 { Ok(()) } else { Err(troubles) }
    });
    switch_off(&mut site, 0);
    swap(&site);
    site.power_on(0);
    site.until_only_troubled(1, &[]);
}

#[test]
fn disks_that_are_mounted_late_are_kept_from_a_group_that_nobody_has_used() {
    mount_late(false);
}

#[test]
fn disks_that_are_mounted_late_are_kept_from_a_group_that_has_a_database() {
    mount_late(true);
}

fn mount_late(is_used: bool) {
    const KEY: &str = "db/1/fence";
    let Some(mut site) = start(3, &[0]) else { return };
    put(0, KEY);
    power_off(&mut site);
    for n in VOTERS {
        fs::rename(disk(&site, n, 0), site.path(&format!("disk{n}"))).unwrap();
        fs::remove_dir_all(site.path(&format!("m{n}"))).unwrap();
    }
    power_on(&mut site);
    let marks = VOTERS.map(|n| disk(&site, n, 0).with_extension("founded"));
    until(|| marks.iter().try_for_each(|mark| fs::metadata(mark).map(drop)));
    if is_used {
        put(0, "db/2/fence");
    }
    // The first finds the new group at work, and the last finds only the old disks.
    for n in VOTERS {
        switch_off(&mut site, n);
        fs::rename(site.path(&format!("disk{n}")), site.path("old")).unwrap();
        put_back(&site, disk(&site, n, 0));
        site.power_on(n);
        until(|| {
            let status = status(&site);
            if status.matches("disks are mounted late").count() > n { Ok(()) } else { Err(status) }
        });
    }
    power_off(&mut site);
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    power_on(&mut site);
    assert!(until(|| has(0, KEY)));
}
