use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagefold_store::etcd::{Credentials, MemberClient};
use pagefold_store::{Checksummed, CommitStore, Etcd, Guard, Op, Write};
use rustix::process::Signal;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::damage::Damage::{self, FlipEvery, FlipIn, Misroute, Remove, Truncate, Vanish, Zero};
use crate::rig::{Rig, until};

const MEMBERS: [&str; 3] = ["etcd0", "etcd1", "etcd2"];
pub const KEYS: usize = 20;

fn store(rig: &Rig) -> Etcd {
    Etcd::new(&rig.plan.etcd_groups()[0]).unwrap()
}

pub async fn save(rig: &Rig, batch: &str) {
    let store = store(rig);
    for n in 0..KEYS {
        let ops = vec![Op::Put(format!("{batch}/{n}").into(), Bytes::new())];
        until(async || store.write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    }
}

pub async fn count(rig: &Rig, batch: &str) -> usize {
    let range = Bytes::from(format!("{batch}/"))..Bytes::from(format!("{batch}0"));
    until(async || store(rig).scan(range.clone(), usize::MAX).await).await.len()
}

/// Up to the moment when B and X return, with A paused.
async fn hard_case([a, b, x]: [&str; 3], old_disk: bool) -> Rig {
    let rig = Rig::start(true).await;
    save(&rig, "early").await;
    if old_disk {
        rig.back_up(b);
    }
    rig.signal(x, Signal::STOP);
    save(&rig, "late").await;
    rig.signal(a, Signal::STOP);
    rig.signal(b, Signal::STOP);
    rig.swap_disk(b);
    rig
}

#[tokio::test]
async fn left_alone_an_old_disk_erases_acknowledged_writes() {
    let [_, b, x] = MEMBERS;
    let rig = hard_case(MEMBERS, true).await;
    rig.lift_rule(b);
    rig.lift_rule(x);
    rig.crash(&[b, x]).await;
    assert_eq!(count(&rig, "late").await, 0);
}

#[tokio::test]
async fn a_read_from_before_ones_own_write_is_refused() {
    let [a, b, x] = MEMBERS;
    let rig = Rig::start(true).await;
    let writer = store(&rig);
    rig.back_up(b);
    rig.signal(x, Signal::STOP);
    let ops = vec![Op::Put("late".into(), Bytes::new())];
    until(async || writer.write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    rig.signal(a, Signal::STOP);
    rig.signal(b, Signal::STOP);
    rig.swap_disk(b);
    rig.lift_rule(b);
    rig.lift_rule(x);
    rig.crash(&[b, x]).await;
    until(async || match writer.get("late".into()).await {
        Ok(stale) => panic!("it read {stale:?}"),
        Err(why) => why.to_string().contains("gone back").then_some(()).ok_or(why),
    })
    .await;
}

async fn the_hard_case_waits_and_loses_nothing(members @ [a, b, x]: [&str; 3], old_disk: bool) {
    let rig = hard_case(members, old_disk).await;
    rig.crash(&[b, x]).await;
    // Many times what an election takes.
    sleep(Duration::from_secs(5)).await;
    assert!(store(&rig).get("late/0".into()).await.is_err(), "it answered without the one member that knows");
    rig.signal(a, Signal::CONT);
    assert_eq!(count(&rig, "late").await, KEYS);
    rig.until_well().await;
    // Now B and X must know it too.
    rig.signal(a, Signal::STOP);
    assert_eq!(count(&rig, "late").await, KEYS);
}

#[tokio::test]
async fn an_old_disk_waits_for_the_member_that_knows() {
    the_hard_case_waits_and_loses_nothing(MEMBERS, true).await;
}

#[tokio::test]
async fn an_empty_disk_waits_for_the_member_that_knows() {
    the_hard_case_waits_and_loses_nothing(["etcd2", "etcd0", "etcd1"], false).await;
}

#[tokio::test]
async fn everything_restarts_by_itself_with_one_disk_old_and_one_behind() {
    let mut rig = hard_case(MEMBERS, true).await;
    rig.power_off().await;
    rig.power_on().await;
    assert_eq!(count(&rig, "late").await, KEYS);
    rig.until_well().await;
}

#[tokio::test]
async fn every_member_in_turn_can_return_old_empty_or_damaged() {
    let rig = Rig::start(true).await;
    for (round, member) in MEMBERS.into_iter().enumerate() {
        if round != 1 {
            rig.back_up(member);
        }
        save(&rig, member).await;
        rig.signal(member, Signal::STOP);
        rig.swap_disk(member);
        if round == 2 {
            fs::write(rig.path(member).join("member/snap/db"), [7; 65536]).unwrap();
        }
        rig.crash(&[member]).await;
        rig.until_well().await;
    }
    for member in MEMBERS {
        assert_eq!(count(&rig, member).await, KEYS);
    }
}

#[tokio::test]
async fn a_lost_majority_waits_for_an_operator_and_is_rebuilt_from_the_survivor() {
    let mut rig = Rig::start(true).await;
    save(&rig, "early").await;
    rig.until_well().await;
    rig.power_off().await;
    rig.swap_disk("etcd0");
    rig.swap_disk("etcd1");
    rig.power_on().await;
    rig.until_told("etcd0", "its disk is empty").await;
    rig.until_told("etcd2", "is catching up").await;
    fs::write(rig.path("etcd2.override"), "alone\n").unwrap();
    rig.crash(&["etcd2"]).await;
    rig.until_well().await;
    assert_eq!(count(&rig, "early").await, KEYS);
}

#[tokio::test]
async fn a_group_that_lost_every_disk_does_not_pretend_to_be_new() {
    let mut rig = Rig::start(true).await;
    rig.power_off().await;
    MEMBERS.into_iter().for_each(|member| rig.swap_disk(member));
    rig.power_on().await;
    for member in MEMBERS {
        rig.until_told(member, "all three disks").await;
    }
}

/// A folder within a member's, and how the names of some of its files end.
type Files = (&'static str, &'static str);

const LOG: Files = ("member/wal", ".wal");
const STORE: Files = ("member/snap", "db");
const DAMAGES: [&[(Files, Damage)]; 10] = [
    &[(STORE, Zero(0, 16384))],
    &[(STORE, Truncate(10_000))],
    &[(STORE, Remove)],
    &[(STORE, FlipEvery(500))],
    &[(LOG, Zero(0, 4096))],
    &[(LOG, Zero(1024, 512))],
    &[(LOG, Truncate(1500))],
    &[(LOG, Remove)],
    &[(LOG, FlipEvery(1000))],
    &[(LOG, FlipEvery(300)), (STORE, Zero(0, 16384))],
];

fn damage(rig: &Rig, member: &str, damages: &[(Files, Damage)]) {
    println!("{member}: {damages:?}");
    for ((folder, ending), damage) in damages {
        damage.apply(&rig.path(member).join(folder), ending);
    }
}

/// Writes one key after another, through any outage.
struct Load {
    acknowledged: Arc<AtomicUsize>,
    task: JoinHandle<()>,
}

impl Load {
    fn start(rig: &Rig) -> Self {
        let (store, acknowledged) = (store(rig), Arc::<AtomicUsize>::default());
        let count = acknowledged.clone();
        let task = tokio::spawn(async move {
            loop {
                let ops = vec![Op::Put(format!("load/{:09}", count.load(Relaxed)).into(), Bytes::new())];
                if store.write(vec![Write { guards: Vec::new(), ops }]).await.is_ok() {
                    count.fetch_add(1, Relaxed);
                }
                sleep(Duration::from_millis(2)).await;
            }
        });
        Self { acknowledged, task }
    }

    async fn until_it_has_written_more(&self) {
        let goal = self.acknowledged.load(Relaxed) + KEYS;
        until(async || if self.acknowledged.load(Relaxed) < goal { Err("it is stuck") } else { Ok(()) })
            .await;
    }

    /// Checks that every acknowledged key is there, whichever member is away.
    async fn check(self, rig: &Rig) {
        self.task.abort();
        let acknowledged = self.acknowledged.load(Relaxed);
        let range = Bytes::from("load/")..Bytes::from(format!("load/{acknowledged:09}"));
        for member in MEMBERS {
            rig.signal(member, Signal::STOP);
            assert_eq!(
                until(async || store(rig).scan(range.clone(), usize::MAX).await).await.len(),
                acknowledged
            );
            rig.signal(member, Signal::CONT);
        }
    }
}

#[tokio::test]
async fn after_a_power_loss_any_damage_to_one_disk_heals_though_another_lags() {
    let mut rig = Rig::start(true).await;
    let load = Load::start(&rig);
    for (round, damages) in DAMAGES.into_iter().enumerate() {
        // Each in turn is damaged, with the one before or the one after it lagging.
        let (damaged, lagging) = (MEMBERS[round % 3], MEMBERS[(round + 1 + round / 3 % 2) % 3]);
        load.until_it_has_written_more().await;
        rig.signal(lagging, Signal::STOP);
        load.until_it_has_written_more().await;
        rig.power_off().await;
        damage(&rig, damaged, damages);
        rig.power_on().await;
        rig.until_well().await;
    }
    load.check(&rig).await;
}

#[tokio::test]
async fn any_damage_to_one_disk_heals_whether_or_not_another_member_restarts_with_it() {
    let rig = Rig::start(true).await;
    let load = Load::start(&rig);
    for (round, damages) in DAMAGES.into_iter().enumerate() {
        let restarted = [MEMBERS[round % 3], MEMBERS[(round + 1) % 3]];
        load.until_it_has_written_more().await;
        rig.signal(restarted[0], Signal::STOP);
        damage(&rig, restarted[0], damages);
        rig.crash(&restarted[..1 + round % 2]).await;
        rig.until_well().await;
    }
    load.check(&rig).await;
}

/// After a power loss B's disk is damaged, A's is old and X lags: only B has the late writes.
async fn only_the_damaged_disk_knows(damages: &[(Files, Damage)]) -> Rig {
    let [a, b, x] = MEMBERS;
    let mut rig = Rig::start(true).await;
    save(&rig, "early").await;
    rig.back_up(a);
    rig.signal(x, Signal::STOP);
    save(&rig, "late").await;
    // A store is written some time after the log, and only its last version but one counts as proof.
    for batch in ["later", "latest"] {
        save(&rig, batch).await;
        rig.until_a_file_has(&format!("{b}/member/snap/db"), &format!("{batch}/{}", KEYS - 1)).await;
    }
    save(&rig, "last").await;
    rig.power_off().await;
    rig.swap_disk(a);
    damage(&rig, b, damages);
    rig.power_on().await;
    rig
}

#[tokio::test]
async fn writes_that_only_a_damaged_disk_has_are_copied_from_its_log() {
    for damages in [&[(STORE, Zero(0, 16384))][..], &[(LOG, Zero(0, 1024))], &[(LOG, FlipIn("early/3"))]] {
        let rig = only_the_damaged_disk_knows(damages).await;
        assert_eq!((count(&rig, "late").await, count(&rig, "last").await), (KEYS, KEYS));
        rig.until_well().await;
    }
}

#[tokio::test]
async fn a_damaged_log_is_copied_across_several_of_its_files() {
    let [a, b, x] = MEMBERS;
    let mut rig = Rig::start(true).await;
    save(&rig, "early").await;
    rig.back_up(a);
    rig.signal(x, Signal::STOP);
    // More than the 64 MB that one file holds.
    let ops = vec![Op::Put("large".into(), vec![7; 4 << 20].into())];
    for _ in 0..20 {
        until(async || store(&rig).write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    }
    save(&rig, "late").await;
    rig.power_off().await;
    rig.swap_disk(a);
    damage(&rig, b, &[(STORE, Zero(0, 16384))]);
    rig.power_on().await;
    assert_eq!(count(&rig, "late").await, KEYS);
    rig.until_well().await;
}

#[tokio::test]
async fn a_group_waits_if_a_damaged_disk_proves_writes_that_cannot_be_copied() {
    let proved_by_the_log = [(LOG, FlipIn("late/3")), (STORE, Remove)];
    for damages in [&proved_by_the_log[..], &[(LOG, Remove)], &[(LOG, Truncate(1000))]] {
        let rig = only_the_damaged_disk_knows(damages).await;
        for member in ["etcd0", "etcd2"] {
            rig.until_told(member, "etcd1 shows commits that the other two lack").await;
        }
        assert!(store(&rig).get("late/0".into()).await.is_err());
        // An operator may accept the loss.
        rig.lift_rule("etcd0");
        rig.lift_rule("etcd2");
        assert_eq!(count(&rig, "early").await, KEYS);
    }
}

#[tokio::test]
async fn a_member_with_a_flipped_bit_that_etcd_does_not_notice_is_replaced() {
    let mut rig = Rig::start(true).await;
    save(&rig, "early").await;
    rig.until_a_file_has("etcd1/member/snap/db", &format!("early/{}", KEYS - 1)).await;
    rig.power_off().await;
    damage(&rig, "etcd1", &[(STORE, FlipIn("early/7"))]);
    rig.power_on().await;
    rig.until_a_file_has("etcd1/member/snap/db", "early/7").await;
    rig.until_well().await;
    assert_eq!(count(&rig, "early").await, KEYS);
}

/// Each member has other damage, so the leader has some, and no comparison can mend it first.
#[tokio::test]
async fn flipped_bits_in_keys_and_values_are_never_served() {
    const VALUES: [&str; 3] = ["first value", "second value", "third value"];
    const NAMES: [&str; 3] = ["log/first", "log/second", "log/third"];
    let mut rig = Rig::start(true).await;
    let mut entries: Vec<(Bytes, Bytes)> = VALUES.map(|it| (it[..3].into(), it.into())).into();
    entries.extend(NAMES.map(|name| (name.into(), Bytes::new())));
    let ops: Vec<_> = entries.iter().map(|(key, value)| Op::Put(key.clone(), value.clone())).collect();
    until(async || checked(&rig).write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    for member in MEMBERS {
        rig.until_a_file_has(&format!("{member}/member/snap/db"), NAMES[2]).await;
    }
    rig.power_off().await;
    for (n, member) in MEMBERS.into_iter().enumerate() {
        damage(&rig, member, &[(STORE, FlipIn(VALUES[n])), (STORE, FlipIn(NAMES[n]))]);
    }
    rig.power_on().await;
    rig.until_well().await;
    for (key, value) in entries {
        assert_eq!(until(async || checked(&rig).get(key.clone()).await).await, Some(value));
    }
    let log = checked(&rig).scan_confirmed("log/".into().."log0".into(), usize::MAX).await;
    assert!(log.is_err(), "no member has the whole log, and yet it read {log:?}");
}

fn checked(rig: &Rig) -> Checksummed {
    Checksummed::new(Arc::new(store(rig)), || true)
}

async fn put(store: &dyn CommitStore, key: &'static str) {
    let ops = vec![Op::Put(key.into(), Bytes::new())];
    until(async || store.write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
}

fn url(rig: &Rig, number: usize) -> String {
    rig.plan.etcd_groups()[0].split(',').nth(number).unwrap().into()
}

fn member(rig: &Rig, number: usize) -> MemberClient {
    MemberClient::new(&url(rig, number), &Credentials::default()).unwrap()
}

async fn make_leader(rig: &Rig, number: usize) {
    let port: u16 = url(rig, number).rsplit(':').next().unwrap().parse().unwrap();
    let peer_port = format!(":{}", port + 1);
    until(async || {
        let members = member(rig, number).members().await.map_err(|why| why.to_string())?;
        let id = members.iter().find(|it| it.peer_urls[0].ends_with(&peer_port)).unwrap().id;
        for other in 0..MEMBERS.len() {
            let _ = member(rig, other).move_leader(id).await;
        }
        member(rig, number).leads().await.unwrap_or(false).then_some(()).ok_or("it follows".to_owned())
    })
    .await;
}

async fn until_every_member_is_sound(rig: &Rig) {
    for number in 0..MEMBERS.len() {
        let is_sound = async || member(rig, number).passes_checksums().await.unwrap_or(false);
        until(async || is_sound().await.then_some(()).ok_or(number)).await;
    }
    rig.until_well().await;
}

/// Stores `log/last`, and waits until every member's store has it.
async fn store_last_record(rig: &Rig) {
    put(&checked(rig), "log/last").await;
    until_written_out(rig, &MEMBERS).await;
}

/// Waits until these members' stores have all that has been written so far.
async fn until_written_out(rig: &Rig, members: &[&str]) {
    // By the second, the page with the first is no longer being written.
    for key in ["later/1", "later/2"] {
        put(&checked(rig), key).await;
        for member in members {
            rig.until_a_file_has(&format!("{member}/member/snap/db"), key).await;
        }
    }
}

#[tokio::test]
async fn a_member_is_not_filled_from_a_leader_with_a_flipped_bit() {
    let rig = Rig::start(true).await;
    make_leader(&rig, 0).await;
    store_last_record(&rig).await;
    rig.signal("etcd2", Signal::STOP);
    rig.signal("etcd0", Signal::STOP);
    damage(&rig, "etcd0", &[(STORE, FlipIn("log/last"))]);
    rig.signal("etcd0", Signal::CONT);
    // A whole store is sent only once there is a snapshot.
    let store = store(&rig);
    for _ in 0..60 {
        join_all((0..100).map(|_| put(&store, "filler"))).await;
    }
    rig.swap_disk("etcd2");
    rig.crash(&["etcd2"]).await;
    let is_sound = until(async || member(&rig, 2).passes_checksums().await).await;
    assert!(is_sound, "it was filled from the damaged store");
    assert!(until(async || checked(&rig).get("log/last".into()).await).await.is_some());
}

#[tokio::test]
async fn two_members_with_the_same_damage_do_not_outvote_the_sound_one() {
    let mut rig = Rig::start(true).await;
    store_last_record(&rig).await;
    rig.power_off().await;
    ["etcd0", "etcd2"].iter().for_each(|member| damage(&rig, member, &[(STORE, FlipIn("log/last"))]));
    rig.power_on().await;
    until_every_member_is_sound(&rig).await;
    assert!(until(async || checked(&rig).get("log/last".into()).await).await.is_some());
}

/// After a failed `fsync`, Linux shows what is not on the disk in that same file, and only there.
#[tokio::test]
async fn a_member_never_builds_on_files_that_an_earlier_process_may_have_failed_to_sync() {
    let rig = Rig::start(true).await;
    save(&rig, "early").await;
    let files = ["member/snap/db", "member/wal/0000000000000000-0000000000000000.wal"];
    let open = |member| files.map(|file| fs::File::open(rig.path(member).join(file)).unwrap());
    let before = MEMBERS.map(open);
    rig.crash(&MEMBERS).await;
    rig.until_well().await;
    assert!(before.iter().flatten().all(|file| file.metadata().unwrap().nlink() == 0));
    assert_eq!(count(&rig, "early").await, KEYS);
}

#[tokio::test]
async fn a_group_is_founded_though_the_power_failed_before_its_logs_named_it() {
    let mut rig = Rig::start(true).await;
    rig.power_off().await;
    for member in MEMBERS {
        let log = rig.path(member).join("member/wal/0000000000000000-0000000000000000.wal");
        let whole = fs::read(&log).unwrap();
        // A checksum, the member's id and an empty snapshot: each is a length, and as many bytes with their padding.
        let end = (0..3).fold(0, |at, _| at + 8 + usize::from(whole[at]).next_multiple_of(8));
        fs::write(log, &whole[..end]).unwrap();
        damage(&rig, member, &[(STORE, Remove)]);
        fs::remove_file(rig.path(&format!("{member}.founded"))).ok();
    }
    rig.power_on().await;
    rig.until_well().await;
}

#[tokio::test]
async fn a_new_disk_keeps_what_its_file_system_put_there() {
    let rig = Rig::start(true).await;
    rig.signal("etcd0", Signal::STOP);
    rig.swap_disk("etcd0");
    // Only root could remove it.
    fs::create_dir_all(rig.path("etcd0/lost+found")).unwrap();
    rig.crash(&["etcd0"]).await;
    rig.until_well().await;
    assert!(rig.path("etcd0/lost+found").exists());
}

/// Each has 4 MB. Its guard fails, so it takes room only in the log.
async fn log_large_entries(rig: &Rig, count: usize) {
    let guards = vec![Guard { key: "absent".into(), value: Some(vec![7; 4 << 20].into()) }];
    for _ in 0..count {
        until(async || store(rig).write(vec![Write { guards: guards.clone(), ops: Vec::new() }]).await).await;
    }
}

#[tokio::test]
async fn a_log_of_few_large_entries_does_not_grow_for_ever() {
    let rig = Rig::start(true).await;
    log_large_entries(&rig, 70).await;
    // etcd removes the files before a snapshot by itself.
    until(async || has_snapshot(&rig).then_some(()).ok_or("there is no snapshot")).await;
}

fn has_snapshot(rig: &Rig) -> bool {
    let is_snapshot = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "snap");
    fs::read_dir(rig.path("etcd0/member/snap")).unwrap().flatten().any(is_snapshot)
}

/// Leaves `etcd2` far behind while `log/last` is written, damages the store of `etcd0`, and has that sent to `etcd2`.
async fn spread(has_checksum: bool, to_store: Damage) -> Rig {
    let rig = spread_while_etcd1_is_paused(has_checksum, to_store).await;
    rig.signal("etcd1", Signal::CONT);
    rig
}

async fn spread_while_etcd1_is_paused(has_checksum: bool, to_store: Damage) -> Rig {
    let rig = Rig::start(true).await;
    rig.signal("etcd2", Signal::STOP);
    let store = store(&rig);
    put(&store, "filler").await;
    while !has_snapshot(&rig) {
        join_all((0..100).map(|_| put(&store, "filler"))).await;
    }
    put(&Checksummed::new(Arc::new(store), move || has_checksum), "log/last").await;
    until_written_out(&rig, &MEMBERS[..1]).await;
    rig.signal("etcd0", Signal::STOP);
    damage(&rig, "etcd0", &[(STORE, to_store)]);
    // A paused member gives no word of its disk.
    rig.lift_rule("etcd0");
    rig.crash(&["etcd0"]).await;
    until(async || member(&rig, 0).confirm_current().await).await;
    rig.signal("etcd1", Signal::STOP);
    rig.signal("etcd2", Signal::CONT);
    until(async || member(&rig, 2).confirm_current().await).await;
    rig
}

async fn has_key(rig: &Rig, number: usize, key: &'static str) -> bool {
    until(async || Etcd::new(&url(rig, number)).unwrap().get(key.into()).await).await.is_some()
}

#[tokio::test]
async fn a_record_that_vanishes_from_one_store_and_its_copy_comes_back_from_the_third() {
    let rig = spread(true, Vanish("log/last")).await;
    for number in 0..MEMBERS.len() {
        until(async || has_key(&rig, number, "log/last").await.then_some(()).ok_or(number)).await;
    }
}

#[tokio::test]
async fn a_copy_does_not_outvote_the_third_where_nothing_shows_which_is_right() {
    let rig = spread(false, FlipIn("log/last")).await;
    rig.until_told("etcd1", "the store of etcd1 differs from the other two").await;
    assert!(has_key(&rig, 1, "log/last").await);
}

/// Writes until a member that is paused is too far behind to be sent entries.
async fn leave_behind(rig: &Rig) {
    let store = store(rig);
    for _ in 0..110 {
        join_all((0..100).map(|_| put(&store, "filler"))).await;
    }
}

async fn leave_etcd1_behind(rig: &Rig) {
    leave_behind(rig).await;
    // A member that has just sent its store keeps its entries for a while.
    make_leader(rig, 2).await;
}

#[tokio::test]
async fn a_record_that_vanishes_from_one_store_and_its_copy_comes_back_though_the_third_is_far_behind() {
    let rig = spread_while_etcd1_is_paused(true, Vanish("log/last")).await;
    leave_etcd1_behind(&rig).await;
    rig.crash(&["etcd1"]).await;
    assert!(has_key(&rig, 1, "log/last").await, "the only sound store was replaced");
    for number in 0..MEMBERS.len() {
        until(async || has_key(&rig, number, "log/last").await.then_some(()).ok_or(number)).await;
    }
}

#[tokio::test]
async fn two_long_outages_in_a_row_need_no_operator() {
    let rig = Rig::start(true).await;
    rig.signal("etcd2", Signal::STOP);
    leave_behind(&rig).await;
    put(&store(&rig), "log/last").await;
    rig.signal("etcd1", Signal::STOP);
    rig.signal("etcd2", Signal::CONT);
    until(async || member(&rig, 2).confirm_current().await).await;
    // More than the 64 MB that one file holds.
    log_large_entries(&rig, 20).await;
    leave_etcd1_behind(&rig).await;
    // As etcd does in time.
    for member in ["etcd0", "etcd2"] {
        fs::remove_file(rig.path(member).join("member/wal/0000000000000000-0000000000000000.wal")).ok();
    }
    rig.crash(&["etcd1"]).await;
    rig.until_well().await;
    assert!(has_key(&rig, 1, "log/last").await);
}

#[tokio::test]
async fn a_store_with_sound_records_and_a_damaged_page_is_replaced_before_it_runs() {
    let mut rig = Rig::start(true).await;
    // Enough for several pages, which nothing then changes.
    let ops: Vec<_> = (0..500).map(|n| Op::Put(format!("cold/{n}").into(), Bytes::new())).collect();
    until(async || store(&rig).write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    until_written_out(&rig, &MEMBERS).await;
    let before = until(async || member(&rig, 1).members().await).await;
    // So that the damaged one is needed for a majority.
    rig.signal("etcd2", Signal::STOP);
    save(&rig, "late").await;
    rig.power_off().await;
    damage(&rig, "etcd0", &[(STORE, Misroute)]);
    rig.power_on().await;
    rig.until_well().await;
    let after = until(async || member(&rig, 1).members().await).await;
    assert_eq!(after.iter().filter(|new| before.iter().all(|old| old.id != new.id)).count(), 1);
    assert_eq!((count(&rig, "cold").await, count(&rig, "late").await), (500, KEYS));
}

#[tokio::test]
async fn a_group_is_not_well_while_a_fourth_member_has_a_vote() {
    let rig = Rig::start(true).await;
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let peer_url = format!("http://127.0.0.1:{port}");
    let id = member(&rig, 0).add_learner(&peer_url).await.unwrap();
    let members = until(async || member(&rig, 0).members().await).await;
    let named =
        members.iter().map(|it| format!("{}={}", it.id, it.peer_urls[0])).collect::<Vec<_>>().join(",");
    for number in 0..MEMBERS.len() {
        until(async || member(&rig, number).confirm_current().await).await;
    }
    let mut etcd = tokio::process::Command::new("etcd");
    etcd.args([
        "--name",
        &id.to_string(),
        "--initial-cluster",
        &named,
        "--initial-cluster-state",
        "existing",
    ]);
    etcd.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
    etcd.args([
        "--listen-client-urls",
        "http://127.0.0.1:0",
        "--advertise-client-urls",
        "http://127.0.0.1:0",
    ]);
    let mut retired = etcd.arg("--data-dir").arg(rig.path("retired")).kill_on_drop(true).spawn().unwrap();
    until(async || {
        let _ = member(&rig, 0).promote(id).await;
        rig.trouble("etcd0").await.filter(|it| it.contains("retired member")).ok_or("it has no vote")
    })
    .await;
    retired.kill().await.unwrap();
    rig.until_told("etcd1", &format!("a retired member still has a vote in its group ({id:x} at")).await;
    until(async || {
        let _ = member(&rig, 0).remove(id).await;
        rig.trouble("etcd0").await.map_or(Ok(()), Err)
    })
    .await;
}

#[tokio::test]
async fn a_member_that_is_replaced_again_and_again_keeps_its_last_two_stores() {
    let rig = Rig::start(true).await;
    let kept = || {
        let files = fs::read_dir(rig.path("etcd1/kept")).unwrap().flatten().map(|file| file.path());
        files.filter(|file| !file.ends_with("current")).collect::<Vec<_>>()
    };
    for (round, key) in ["first/key", "second/key", "third/key"].into_iter().enumerate() {
        put(&store(&rig), key).await;
        rig.until_a_file_has("etcd1/member/snap/db", key).await;
        rig.signal("etcd1", Signal::STOP);
        damage(&rig, "etcd1", &[(LOG, Remove)]);
        rig.crash(&["etcd1"]).await;
        rig.until_well().await;
        let has_key = |file: &Vec<u8>| file.windows(key.len()).any(|window| window == key.as_bytes());
        until(async || {
            let stores: Vec<_> = kept().into_iter().flat_map(fs::read).collect();
            (stores.len() == 2.min(round + 1) && stores.iter().any(has_key)).then_some(()).ok_or_else(kept)
        })
        .await;
    }
}
