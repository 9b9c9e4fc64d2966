use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagefold_cluster::Local;
use pagefold_store::{Objects, PackError, PackStore};
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use crate::damage::Damage::{FlipEvery, Remove, Truncate, Zero};
use crate::rig::{Rig, until};

const PACKS: usize = 40;

fn store(rig: &Rig) -> Objects {
    Objects::open(&rig.plan.packs(Local::MACHINE).unwrap()).unwrap()
}

async fn save(rig: &Rig, batch: &str) {
    let store = store(rig);
    let put =
        async |name: String| until(async || store.put(&name, Bytes::from(name.repeat(999))).await).await;
    join_all((0..PACKS).map(|n| put(format!("{batch}/{n}")))).await;
}

async fn count(rig: &Rig, batch: &str) -> usize {
    let store = store(rig);
    let exists = async |name: String| {
        until(async || match store.get(&name).await {
            Ok(content) => Ok(content == name.repeat(999)),
            Err(PackError::Missing(_)) => Ok(false),
            Err(error) => Err(error),
        })
        .await
    };
    join_all((0..PACKS).map(|n| exists(format!("{batch}/{n}")))).await.into_iter().filter(|it| *it).count()
}

/// Runs `ceph`, and returns what it printed if it worked.
async fn ceph(rig: &Rig, words: &str) -> Result<String, String> {
    let mut command = Command::new("timeout");
    command.args(["5", "ceph", "--conf"]).arg(rig.path("ceph.conf")).args(words.split(' '));
    let output = tokio::process::Command::from(command).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Up to the moment when B (osd1) and X (osd2) return, with A (osd0) paused and marked down.
async fn hard_case(rig: &Rig, batch: &str, old_disk: bool) {
    if old_disk {
        rig.back_up("osd1");
    }
    rig.signal("osd2", Signal::STOP);
    save(rig, batch).await;
    rig.signal("osd0", Signal::STOP);
    rig.signal("osd1", Signal::STOP);
    let ids = until(async || ceph(rig, "osd ls").await).await;
    until(async || ceph(rig, &format!("osd down {}", ids.trim().replace('\n', " "))).await).await;
    rig.swap_disk("osd1");
}

#[tokio::test]
async fn left_alone_an_old_osd_erases_acknowledged_packs() {
    let rig = Rig::start(false).await;
    hard_case(&rig, "late", true).await;
    rig.lift_rule("osd1");
    rig.lift_rule("osd2");
    rig.crash(&["osd1", "osd2"]).await;
    assert_eq!(count(&rig, "late").await, 0);
}

async fn the_hard_case_waits_and_loses_nothing(old_disk: bool) {
    let rig = Rig::start(false).await;
    hard_case(&rig, "late", old_disk).await;
    rig.crash(&["osd1", "osd2"]).await;
    rig.until_all_are_told(&["osd1", "osd2"], "all copies must be compared").await;
    let answer = timeout(Duration::from_secs(5), store(&rig).get("late/0")).await;
    assert!(matches!(answer, Err(_) | Ok(Err(PackError::Unavailable(_)))), "{answer:?}");
    rig.signal("osd0", Signal::CONT);
    rig.until_well().await;
    assert_eq!(ceph(&rig, "osd ls").await.unwrap().lines().count(), 3, "an old id is left");
    // Now B and X must have them too.
    rig.signal("osd0", Signal::STOP);
    assert_eq!(count(&rig, "late").await, PACKS);
}

#[tokio::test]
async fn an_old_osd_waits_for_the_one_that_knows() {
    the_hard_case_waits_and_loses_nothing(true).await;
}

#[tokio::test]
async fn an_empty_osd_waits_for_the_one_that_knows() {
    the_hard_case_waits_and_loses_nothing(false).await;
}

/// Whether some monitor has a session in which this key may still change things.
async fn has_writing_session(rig: &Rig, key: &str) -> bool {
    let is_writing = |session: &Value| session["entity_name"] == key && session["caps"]["text"] == "allow rw";
    let has_one = async |monitor| {
        let words =
            format!("--admin-daemon {} sessions", rig.path(&format!("logs/{monitor}.asok")).display());
        let sessions = until(async || ceph(rig, &words).await).await;
        serde_json::from_str::<Vec<Value>>(&sessions).unwrap().iter().any(is_writing)
    };
    join_all(["mon0", "mon1", "mon2"].map(has_one)).await.contains(&true)
}

/// The test stands in for a supervisor that took out its permit, saw an outage end, and was paused.
///
/// No OSD may be let in while that session lasts. Ceph itself ends it if the monitors stall for some seconds, and
/// the guard then has nothing to wait for. So an OSD that does not wait must find the session gone. Such a round proves
/// nothing about the guard, and the test passes only on one in which both OSDs have waited.
#[tokio::test]
async fn a_supervisor_that_wakes_in_the_next_outage_cannot_take_the_guard_down() {
    for _ in 0..3 {
        if wake_in_the_next_outage().await {
            return;
        }
    }
    panic!("no session lasted until the guard was asked for");
}

/// Says whether both OSDs waited for the session.
async fn wake_in_the_next_outage() -> bool {
    let rig = Rig::start(false).await;
    let permit = rig.path("permit");
    let keyring =
        "[client.unguard-late]\nkey = AQAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAA==\ncaps mon = \"allow rw\"\n";
    std::fs::write(&permit, keyring).unwrap();
    until(async || ceph(&rig, &format!("auth import -i {}", permit.display())).await).await;
    let late = format!("--name client.unguard-late --keyring {}", permit.display());
    // Given no command, the tool keeps one session open and reads commands from its input.
    let mut tool = tokio::process::Command::new("ceph");
    tool.arg("--conf").arg(rig.path("ceph.conf")).args(late.split(' ')).kill_on_drop(true);
    let mut session =
        tool.env("PYTHONUNBUFFERED", "1").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    session.stdin.as_mut().unwrap().write_all(b"fsid\n").await.unwrap();
    let mut said = BufReader::new(session.stdout.take().unwrap()).lines();
    said.next_line().await.unwrap().unwrap();
    let is_open = async || has_writing_session(&rig, "client.unguard-late").await;
    until(async || is_open().await.then_some(()).ok_or("the test can't see its session")).await;

    hard_case(&rig, "late", true).await;
    rig.crash(&["osd1", "osd2"]).await;
    let mut have_waited = true;
    for osd in ["osd1", "osd2"] {
        have_waited &= until(async || match rig.trouble(osd).await.unwrap_or_default() {
            trouble if trouble.contains("still ending the last outage") => Ok(true),
            trouble if trouble.contains("all copies must be compared") => {
                assert!(!is_open().await, "{osd} relies on a guard that can still be taken down");
                Ok(false)
            }
            trouble => Err(trouble),
        })
        .await;
    }
    session.kill().await.unwrap();
    rig.until_all_are_told(&["osd1", "osd2"], "all copies must be compared").await;
    let lowering = format!("{late} osd pool set default.rgw.buckets.data min_size 2");
    assert!(ceph(&rig, &lowering).await.is_err());
    let copies = until(async || ceph(&rig, "osd pool get default.rgw.buckets.data min_size").await).await;
    assert_eq!(copies.trim(), "min_size: 3");
    rig.signal("osd0", Signal::CONT);
    rig.until_well().await;
    assert_eq!(count(&rig, "late").await, PACKS);
    have_waited
}

#[tokio::test]
async fn everything_restarts_by_itself_after_the_hard_case_for_monitors_and_osds() {
    let mut rig = Rig::start(false).await;
    rig.back_up("mon0");
    rig.signal("mon1", Signal::STOP);
    until(async || ceph(&rig, "config-key set late kept").await).await;
    hard_case(&rig, "late", true).await;
    rig.power_off().await;
    rig.swap_disk("mon0");
    rig.power_on().await;
    rig.until_well().await;
    assert_eq!(until(async || ceph(&rig, "config-key get late").await).await.trim(), "kept");
    assert_eq!(count(&rig, "late").await, PACKS);
}

#[tokio::test]
async fn single_daemons_return_old_or_empty_while_the_rest_work() {
    let rig = Rig::start(false).await;
    for (batch, daemons, old_disk) in [("old", ["osd0", "mon0"], true), ("empty", ["osd1", "mon1"], false)] {
        if old_disk {
            daemons.into_iter().for_each(|daemon| rig.back_up(daemon));
        }
        save(&rig, batch).await;
        for daemon in daemons {
            rig.signal(daemon, Signal::STOP);
            rig.swap_disk(daemon);
        }
        rig.crash(&[daemons[0], daemons[1], if old_disk { "mgr0" } else { "gateway0" }]).await;
        rig.until_well().await;
    }
    rig.signal("osd2", Signal::STOP);
    rig.signal("mon2", Signal::STOP);
    assert_eq!(count(&rig, "old").await + count(&rig, "empty").await, 2 * PACKS);
}

#[tokio::test]
async fn after_a_power_loss_a_damaged_osd_and_a_damaged_monitor_heal_though_others_lag() {
    let mut rig = Rig::start(false).await;
    let rounds =
        [("zeroed", Zero(0, 16384), ".sst", Truncate(10)), ("cut", Truncate(8192), "CURRENT", Zero(0, 8))];
    for (batch, to_osd, ending, to_monitor) in rounds {
        rig.signal("osd2", Signal::STOP);
        rig.signal("mon2", Signal::STOP);
        until(async || ceph(&rig, &format!("config-key set {batch} kept")).await).await;
        save(&rig, batch).await;
        rig.power_off().await;
        to_osd.apply(&rig.path("osd1"), "block");
        to_monitor.apply(&rig.path("mon0/store.db"), ending);
        // The two that remain need no other copy to put this right.
        Zero(30, 8).apply(&rig.path("mon1"), "keyring");
        rig.power_on().await;
        rig.until_well().await;
        assert_eq!(until(async || ceph(&rig, &format!("config-key get {batch}")).await).await.trim(), "kept");
    }
    rig.signal("osd0", Signal::STOP);
    assert_eq!(count(&rig, "zeroed").await + count(&rig, "cut").await, 2 * PACKS);
}

#[tokio::test]
async fn a_damaged_osd_and_a_damaged_monitor_heal_while_the_rest_work() {
    let rig = Rig::start(false).await;
    for (batch, to_osd, to_monitor) in
        [("flipped", FlipEvery(3000), FlipEvery(3000)), ("gone", Remove, Remove)]
    {
        save(&rig, batch).await;
        rig.signal("osd1", Signal::STOP);
        rig.signal("mon1", Signal::STOP);
        to_osd.apply(&rig.path("osd1"), "block");
        to_monitor.apply(&rig.path("mon1/store.db"), "");
        rig.crash(&["osd1", "mon1"]).await;
        rig.until_well().await;
    }
    rig.signal("osd0", Signal::STOP);
    rig.signal("mon0", Signal::STOP);
    assert_eq!(count(&rig, "flipped").await + count(&rig, "gone").await, 2 * PACKS);
}

/// The old disk and the one that lags would agree on a history without the late packs.
#[tokio::test]
async fn a_damaged_osd_is_kept_while_it_has_the_only_copy_of_packs() {
    let mut rig = Rig::start(false).await;
    hard_case(&rig, "late", true).await;
    rig.power_off().await;
    let block = std::fs::File::options().read(true).write(true).open(rig.path("osd0/block")).unwrap();
    let mut label = [0; 4096];
    block.read_exact_at(&mut label, 0).unwrap();
    Zero(0, label.len()).apply(&rig.path("osd0"), "block");
    rig.power_on().await;
    rig.until_told("osd1", "its disk is old").await;
    // Far more starts than a disk that can be spared is given.
    until(async || {
        let log = std::fs::read_to_string(rig.path("logs/osd0.log")).unwrap();
        if log.matches("unable to mount object store").count() > 5 { Ok(()) } else { Err(log) }
    })
    .await;

    rig.power_off().await;
    block.write_all_at(&label, 0).unwrap();
    // These only repeat the label.
    ["fsid", "ready", "type"]
        .into_iter()
        .for_each(|file| std::fs::remove_file(rig.path("osd0").join(file)).unwrap());
    rig.power_on().await;
    rig.until_well().await;
    assert_eq!(count(&rig, "late").await, PACKS);
}

/// Others are filled from a lone OSD only once it has peered by itself. That leaves a mark with the monitors, which
/// gives away any older copy of its disk, even one that was made after its last change of peers.
#[tokio::test]
async fn an_osd_that_was_left_with_the_only_copy_is_not_believed_if_it_comes_back_old() {
    let rig = Rig::start(false).await;
    rig.signal("osd2", Signal::STOP);
    save(&rig, "early").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    rig.back_up("osd1");
    save(&rig, "late").await;
    rig.signal("osd0", Signal::STOP);
    let id = fs::read_to_string(rig.path("osd0/whoami")).unwrap();
    until(async || ceph(&rig, &format!("osd down {}", id.trim())).await).await;
    until(async || {
        let groups: Value =
            serde_json::from_str(&ceph(&rig, "--format json pg dump pgs_brief").await?).unwrap();
        let is_alone = |group: &Value| group["state"].as_str().unwrap().ends_with("peered");
        let are_alone = groups["pg_stats"].as_array().is_some_and(|groups| groups.iter().all(is_alone));
        are_alone.then_some(()).ok_or(groups.to_string())
    })
    .await;
    rig.signal("osd1", Signal::STOP);
    rig.swap_disk("osd1");
    rig.crash(&["osd1"]).await;
    rig.until_told("osd1", "its disk is old").await;
}

#[tokio::test]
async fn monitors_wait_if_a_damaged_store_proves_changes_that_the_others_lack() {
    let mut rig = Rig::start(false).await;
    rig.back_up("mon0");
    rig.signal("mon2", Signal::STOP);
    for key in 0..5 {
        until(async || ceph(&rig, &format!("config-key set {key} kept")).await).await;
    }
    rig.power_off().await;
    rig.swap_disk("mon0");
    Zero(0, 8).apply(&rig.path("mon1/store.db"), "CURRENT");
    rig.power_on().await;
    rig.until_all_are_told(&["mon0", "mon2"], "mon1 shows commits that the other two lack").await;
}

#[tokio::test]
async fn a_retired_monitor_is_reported_and_loses_its_vote() {
    let rig = Rig::start(false).await;
    let address = format!("127.0.0.2:{}", rig.port("mon0"));
    // The tidying comes too seldom for a test to wait for, but may come at any time.
    until(async || {
        let _ = ceph(&rig, &format!("mon add retired {address}")).await;
        rig.trouble("mon1")
            .await
            .filter(|it| it.contains("a retired monitor still counts"))
            .ok_or("it is well")
    })
    .await;
    rig.crash(&["mon0"]).await;
    rig.until_well().await;
    rig.signal("mon2", Signal::STOP);
    until(async || ceph(&rig, "config-key set two suffice").await).await;
}

/// Open files keep their links for as long as nobody erases them.
fn hold_disks(rig: &Rig) -> [File; 3] {
    ["osd0", "osd1", "osd2"].map(|osd| File::open(rig.path(osd).join("block")).unwrap())
}

fn none_is_erased(disks: &[File]) -> bool {
    disks.iter().all(|disk| disk.metadata().unwrap().nlink() == 1)
}

#[tokio::test]
async fn new_monitors_erase_no_osd_and_the_old_ones_can_be_put_back() {
    const MONITORS: [&str; 3] = ["mon0", "mon1", "mon2"];
    let mut rig = Rig::start(false).await;
    save(&rig, "early").await;
    let disks = hold_disks(&rig);
    rig.power_off().await;
    for monitor in MONITORS {
        fs::rename(rig.path(monitor), rig.path(&format!("{monitor}.backup"))).unwrap();
        fs::remove_file(rig.path(&format!("{monitor}.founded"))).unwrap();
    }
    // As a disk from an earlier release.
    fs::remove_file(rig.path("osd0/monitors")).ok();
    rig.power_on().await;
    rig.until_all_are_told(&["osd0", "osd1", "osd2"], "these monitors know nothing of").await;
    assert!(none_is_erased(&disks));

    rig.power_off().await;
    MONITORS.into_iter().for_each(|monitor| rig.swap_disk(monitor));
    rig.power_on().await;
    assert_eq!(count(&rig, "early").await, PACKS);
}

#[tokio::test]
async fn a_sound_osd_is_not_erased_for_failing_to_start() {
    let mut rig = Rig::start(false).await;
    let (disks, first) = (hold_disks(&rig), rig.port("osd1"));
    rig.power_off().await;
    // With all but one of its ports taken, it gives up at every start.
    let mut taken = Vec::new();
    for port in first..first + 7 {
        taken.push(until(async || TcpListener::bind(("127.0.0.1", port))).await);
    }
    fs::remove_file(rig.path("logs/osd1.log")).unwrap();
    // The other two could not start without it.
    ["osd0", "osd1", "osd2"].into_iter().for_each(|osd| rig.lift_rule(osd));
    rig.power_on().await;
    save(&rig, "late").await;
    let starts = || {
        let log = fs::read_to_string(rig.path("logs/osd1.log")).unwrap_or_default();
        log.matches("bind was unable to bind after").count()
    };
    let before = starts();
    until(async || if starts() > before + 3 { Ok(()) } else { Err(starts()) }).await;
    assert!(none_is_erased(&disks));
    drop(taken);
}

#[tokio::test]
async fn after_a_power_loss_two_osds_wait_for_a_third_that_cannot_write_and_knows_more() {
    let mut rig = Rig::start(false).await;
    rig.signal("osd2", Signal::STOP);
    // A copy that is made after the last change of peers cannot be told from the current disk.
    save(&rig, "early").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    rig.back_up("osd1");
    save(&rig, "late").await;
    rig.power_off().await;
    rig.swap_disk("osd1");
    // Not even root can make a file where a folder is.
    let obstacle = rig.path("osd0/writable.new");
    fs::create_dir(&obstacle).unwrap();
    rig.power_on().await;
    rig.until_told("osd0", "cannot write").await;
    rig.until_told("osd2", "all copies must be compared").await;
    let answer = timeout(Duration::from_secs(20), store(&rig).get("late/0")).await;
    assert!(matches!(answer, Err(_) | Ok(Err(PackError::Unavailable(_)))), "{answer:?}");
    fs::remove_dir(obstacle).unwrap();
    rig.until_well().await;
    assert_eq!(count(&rig, "late").await, PACKS);
}

#[tokio::test]
async fn after_a_power_loss_two_osds_that_took_every_write_answer_though_one_is_old_and_the_third_cannot_write()
 {
    let mut rig = Rig::start(false).await;
    // On a busy machine Ceph might go on without one for a moment, and the third would then be needed.
    until(async || ceph(&rig, "osd set nodown").await).await;
    save(&rig, "early").await;
    rig.back_up("osd1");
    save(&rig, "late").await;
    rig.until_well().await;
    rig.power_off().await;
    rig.swap_disk("osd1");
    let disks = hold_disks(&rig);
    // Not even root can make a file where a folder is.
    let obstacle = rig.path("osd0/writable.new");
    fs::create_dir(&obstacle).unwrap();
    rig.power_on().await;
    rig.until_told("osd0", "cannot write").await;
    assert_eq!(count(&rig, "late").await, PACKS);
    fs::remove_dir(obstacle).unwrap();
    rig.until_well().await;
    assert!(none_is_erased(&disks));
}

#[tokio::test]
async fn packs_are_read_from_the_osds_with_a_key_that_can_do_nothing_else() {
    let rig = Rig::start(false).await;
    until(async || store(&rig).put("one.pack", Bytes::from("content")).await).await;
    let settings = fs::read_to_string(rig.path("ceph.conf")).unwrap();
    fs::write(rig.path("no-admin.conf"), settings.replace("ceph.keyring", "missing.keyring")).unwrap();
    let (url, silent) = (rig.plan.packs(Local::MACHINE).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let rest = url.split_once('&').unwrap().1.replace("ceph.conf", "no-admin.conf");
    let direct =
        Objects::open(&format!("s3://packs?endpoint=http://{}&{rest}", silent.local_addr().unwrap()))
            .unwrap();
    let read =
        until(async || timeout(Duration::from_secs(2), direct.get_range("one.pack", 0..7)).await).await;
    assert_eq!(read.unwrap(), "content");
    let refusal = ceph(&rig, "--id pagefold-reader osd pool create other").await.unwrap_err();
    assert!(refusal.contains("denied"), "{refusal}");
}
