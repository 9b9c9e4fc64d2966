//! A folder is erased only on proof that it is damaged.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;

use crate::damage::Damage::Zero;
use crate::etcd;
use crate::rig::{Rig, until};

/// More than a damaged folder is given.
const STARTS: usize = 3;

/// Puts a file in a node's folder that stays for as long as nobody erases that.
fn mark(rig: &Rig, name: &str) -> impl Fn() -> bool + use<> {
    let path = rig.path(name).join("mark");
    fs::write(&path, "").unwrap();
    move || path.exists()
}

/// Makes it seem that another release of its program was the last to run a node.
fn set_release(rig: &Rig, name: &str, release: &str) {
    let note = format!("{release}\n{}", blake3::hash(release.as_bytes()));
    fs::write(rig.path(&format!("{name}.release")), note).unwrap();
}

async fn a_voter_outlasts_a_taken_port(is_etcd: bool, name: &str) {
    let mut rig = Rig::start(is_etcd).await;
    let (is_kept, port) = (mark(&rig, name), rig.port(name));
    rig.power_off().await;
    let taken = until(async || TcpListener::bind(("127.0.0.1", port))).await;
    rig.power_on().await;
    // The last of them comes after the other two work.
    let others = [0, 2].map(|number| name.replace('1', &number.to_string()));
    for other in others {
        until(async || rig.trouble(&other).await.map_or(Ok(()), Err)).await;
    }
    rig.until_started_again(name, STARTS).await;
    drop(taken);
    until(async || rig.trouble(name).await.map_or(Ok(()), Err)).await;
    assert!(is_kept());
}

#[tokio::test]
async fn a_sound_member_is_not_erased_for_failing_to_start() {
    a_voter_outlasts_a_taken_port(true, "etcd1").await;
}

#[tokio::test]
async fn a_sound_ceph_monitor_is_not_erased_for_failing_to_start() {
    a_voter_outlasts_a_taken_port(false, "mon1").await;
}

#[tokio::test]
async fn a_member_that_fails_under_a_new_release_is_kept() {
    let rig = Rig::start(true).await;
    let is_kept = mark(&rig, "etcd1");
    rig.signal("etcd1", Signal::STOP);
    // To the installed release, that is a store which it cannot read.
    Zero(0, 16384).apply(&rig.path("etcd1/member/snap"), "db");
    set_release(&rig, "etcd1", "etcd Version: 3.6.0-other");
    rig.crash(&["etcd1"]).await;
    rig.until_started_again("etcd1", STARTS).await;
    assert!(is_kept());
}

#[tokio::test]
async fn files_of_an_unknown_format_are_left_as_they_are() {
    let rig = Rig::start(true).await;
    rig.signal("etcd1", Signal::STOP);
    // In the format that we know, that is damage, for which the member is replaced at once.
    Zero(0, 64).apply(&rig.path("etcd1/member/wal"), ".wal");
    set_release(&rig, "etcd1", "etcd Version: 3.99.0");
    let log = rig.path("etcd1/member/wal/0000000000000000-0000000000000000.wal");
    let before = fs::read(&log).unwrap();
    rig.crash(&["etcd1"]).await;
    rig.until_told("etcd1", "leaves those of \"etcd Version: 3.99.0\" alone").await;
    assert!(fs::read(&log).unwrap() == before);
}

#[tokio::test]
async fn a_member_keeps_a_disk_of_another_group() {
    let (rig, mut other) = tokio::join!(Rig::start(true), Rig::start(true));
    etcd::save(&other, "early").await;
    other.power_off().await;
    rig.signal("etcd1", Signal::STOP);
    let theirs = other.path("etcd1").display().to_string();
    rig.exchange_disks("etcd1", &theirs);
    rig.crash(&["etcd1"]).await;
    rig.until_told("etcd1", "or of another group").await;

    rig.exchange_disks("etcd1", &theirs);
    other.power_on().await;
    tokio::join!(rig.until_well(), other.until_well());
    assert_eq!(etcd::count(&other, "early").await, etcd::KEYS);
}

#[tokio::test]
async fn a_ceph_osd_keeps_the_disk_of_another() {
    let rig = Rig::start(false).await;
    fs::write(rig.path("osd0/mark"), "").unwrap();
    rig.back_up("osd0");
    rig.signal("osd1", Signal::STOP);
    rig.exchange_disks("osd1", "osd0.backup");
    rig.crash(&["osd1"]).await;
    rig.until_told("osd1", "mount the right disk there").await;
    assert!(rig.path("osd1/mark").exists());
}

/// Gives a node a sound disk that is not its own, and waits until it says so. The disk's mark must stay meanwhile.
async fn keeps(rig: &Rig, name: &str, disk: &str, words: &str) {
    fs::write(rig.path(disk).join("mark"), "").unwrap();
    rig.signal(name, Signal::STOP);
    rig.exchange_disks(name, disk);
    rig.crash(&[name]).await;
    until(async || {
        assert!(rig.path(name).join("mark").exists(), "{name} has erased {disk}");
        rig.trouble(name).await.filter(|it| it.contains(words)).ok_or("it does not say so")
    })
    .await;
    rig.exchange_disks(name, disk);
}

#[tokio::test]
async fn no_ceph_node_or_member_erases_a_disk_of_another_kind_of_node() {
    let (ceph, group) = tokio::join!(Rig::start(false), Rig::start(true));
    group.back_up("etcd0");
    ceph.back_up("mon0");
    let [members, monitors] =
        [group.path("etcd0.backup"), ceph.path("mon0.backup")].map(|it| it.display().to_string());
    keeps(&group, "etcd1", &monitors, "the data of a monitor").await;
    group.until_well().await;
    keeps(&ceph, "mon1", &members, "the data of an etcd member").await;
    keeps(&ceph, "osd1", &members, "the data of an etcd member").await;
}

#[tokio::test]
async fn a_ceph_monitor_keeps_a_disk_of_another_cluster() {
    let mut other = Rig::start(false).await;
    let port = other.port("mon1");
    other.power_off().await;
    // On another machine it could not listen at the address that its store has for it.
    let _taken = until(async || TcpListener::bind(("127.0.0.1", port))).await;
    let rig = Rig::start(false).await;
    keeps(&rig, "mon1", &other.path("mon1").display().to_string(), "another cluster's monitor").await;
    until(async || rig.trouble("mon1").await.map_or(Ok(()), Err)).await;
}
