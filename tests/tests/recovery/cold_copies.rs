//! An old copy of the commit store is put back, beside a pack store that has gone on.

use pagefold_store::etcd::{Credentials, MemberClient, Vigil};
use pagefold_tests::Sql;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::rehearsals::Etcd;
use crate::*;

/// A server that has databases of one row, and a copy of its commit store.
fn copied(names: &[&str]) -> Pagefold {
    let mut pagefold = Pagefold::serve();
    names.iter().for_each(|name| add_row(&pagefold, name));
    copy_commits(&mut pagefold);
    pagefold
}

fn copy_commits(pagefold: &mut Pagefold) {
    pagefold.stop();
    output(Command::new("cp").arg("-a").args([pagefold.data().join("commits"), pagefold.path("copy")]));
    pagefold.start();
}

fn put_copy_back(pagefold: &mut Pagefold) {
    pagefold.stop();
    fs::remove_dir_all(pagefold.data().join("commits")).unwrap();
    output(Command::new("cp").arg("-a").args([pagefold.path("copy"), pagefold.data().join("commits")]));
    pagefold.start();
}

fn add_row(pagefold: &Pagefold, name: &str) {
    try_shell(pagefold, name, "CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (randomblob(50000))")
        .unwrap();
    pagefold.command(&["gc", name]);
}

fn rows(pagefold: &Pagefold, name: &str) -> String {
    try_shell(pagefold, name, "SELECT count(hex(x)) FROM t").unwrap()
}

fn with_a_lost_fork() -> Pagefold {
    let mut pagefold = copied(&["shop"]);
    pagefold.command(&["fork", "shop", "trial"]);
    add_row(&pagefold, "trial");
    put_copy_back(&mut pagefold);
    pagefold
}

#[test]
fn a_parent_whose_fork_was_forgotten_is_not_served_until_both_are_recovered() {
    let pagefold = with_a_lost_fork();
    assert!(complaint(&pagefold, &["gc", "shop"]).contains("has gone back"));
    recover(&pagefold, &[]);
    assert_eq!(["shop", "trial"].map(|name| rows(&pagefold, name)), ["1", "2"]);
}

#[test]
fn a_fork_that_was_forgotten_outlives_its_parents_drop() {
    let pagefold = with_a_lost_fork();
    pagefold.command(&["drop", "shop", "--forever", "--yes"]);
    recover(&pagefold, &[]);
    assert_eq!(names(&pagefold, &[]), ["trial"]);
    assert_eq!(rows(&pagefold, "trial"), "2");
}

#[test]
fn a_name_that_was_forgotten_cannot_be_created_before_the_recovery() {
    let mut pagefold = copied(&["shop"]);
    add_row(&pagefold, "new");
    put_copy_back(&mut pagefold);
    assert_eq!(shell(&pagefold, "new", "CREATE TABLE other(x)"), None);
    add_row(&pagefold, "newer");
    assert!(recover(&pagefold, &[]).keys().eq(["new"]));
    assert_eq!(rows(&pagefold, "new"), "1");
}

#[test]
fn nor_can_it_by_a_server_that_has_run_on_while_etcd_was_swapped_for_a_fresh_copy() {
    let (packs, mut etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let other = etcd.serve(packs.path());
    other.command(&["create", "earlier"]);
    other.signal(Signal::STOP);
    let (snapshot, mut giver) = (etcd.snapshot(), etcd.serve(packs.path()));
    giver.open("shop").run("CREATE TABLE t AS SELECT 1");
    giver.command(&["gc", "shop"]);
    giver.kill();
    etcd.put_back(snapshot);
    other.signal(Signal::CONT);
    eventually("it created names again", || attempt(&other, &["create", "later"]).0);
    assert!(shell(&other, "shop", "SELECT count(*) FROM sqlite_schema").is_none());
}

fn has_leader(runtime: &Runtime, member: &Etcd) -> bool {
    let client = MemberClient::new(&member.url, &Credentials::from_env()).unwrap();
    runtime.block_on(client.metrics()).is_ok_and(|it| it.get("etcd_server_has_leader") == Some(1.0))
}

#[test]
fn a_member_that_was_left_running_does_not_hide_that_its_group_was_replaced() {
    let (runtime, [mut replaced, left]) = (Runtime::new().unwrap(), Etcd::pair());
    eventually("they elected", || has_leader(&runtime, &replaced) && has_leader(&runtime, &left));
    let vigil = Vigil::new(format!("{},{}", replaced.url, left.url));
    let before = runtime.block_on(vigil.breaks()).unwrap();
    replaced.put_back(tempfile::tempdir().unwrap());
    eventually("they parted", || has_leader(&runtime, &replaced) && !has_leader(&runtime, &left));
    assert_ne!(runtime.block_on(vigil.breaks()).unwrap(), before);
}

#[test]
fn a_pause_of_all_members_is_no_restart() {
    let (runtime, etcd) = (Runtime::new().unwrap(), Etcd::start());
    eventually("it started", || has_leader(&runtime, &etcd));
    let vigil = Vigil::new(etcd.url.clone());
    let before = runtime.block_on(vigil.breaks()).unwrap();
    etcd.signal(Signal::STOP);
    _ = runtime.block_on(vigil.reconnect());
    etcd.signal(Signal::CONT);
    assert_eq!(runtime.block_on(vigil.breaks()).unwrap(), before);
}

#[test]
fn an_erasure_fails_for_a_dropped_database_of_its_name_that_was_forgotten() {
    let mut pagefold = copied(&["other"]);
    add_row(&pagefold, "shop");
    pagefold.command(&["drop", "shop"]);
    put_copy_back(&mut pagefold);
    add_row(&pagefold, "shop");
    let erase = ["drop", "shop", "--forever", "--yes"];
    assert!(complaint(&pagefold, &erase).contains("was lost with the commit store"));
    pagefold.command(&["recover"]);
    let complaint = complaint(&pagefold, &erase);
    let id = complaint.split_once("--id ").unwrap().1.trim();
    pagefold.command(&[&erase[..], &["--id", id]].concat());
    assert!(names(&pagefold, &["--dropped"]).is_empty());
}

#[test]
fn a_name_goes_to_the_database_that_had_it_last() {
    let mut pagefold = copied(&["again", "anew"]);
    pagefold.command(&["drop", "again"]);
    pagefold.command(&["drop", "anew", "--forever", "--yes"]);
    ["again", "again", "anew", "anew"].iter().for_each(|name| add_row(&pagefold, name));
    put_copy_back(&mut pagefold);
    recover(&pagefold, &[]);
    assert_eq!(names(&pagefold, &[]), ["again", "anew"]);
    assert_eq!(["again", "anew"].map(|name| rows(&pagefold, name)), ["2", "2"]);
    pagefold.command(&["undrop", "again", "--replace"]);
    assert_eq!(rows(&pagefold, "again"), "1");
}

#[test]
fn a_database_that_was_dropped_for_good_is_gone_after_the_recovery() {
    let mut pagefold = Pagefold::serve();
    ["gone", "dropped"].iter().for_each(|name| add_row(&pagefold, name));
    pagefold.command(&["drop", "dropped"]);
    copy_commits(&mut pagefold);
    ["gone", "dropped"].iter().for_each(|name| _ = pagefold.command(&["drop", name, "--forever", "--yes"]));
    put_copy_back(&mut pagefold);
    assert!(recover(&pagefold, &[]).is_empty());
    assert!(names(&pagefold, &[]).is_empty() && names(&pagefold, &["--dropped"]).is_empty());
    add_row(&pagefold, "gone");
    assert_eq!(rows(&pagefold, "gone"), "1");
}

/// A server whose commit store has gone back to when `shop`, which has two rows, was dropped.
fn with_a_forgotten_undrop(since: &[&str]) -> Pagefold {
    let mut pagefold = Pagefold::serve();
    add_row(&pagefold, "shop");
    pagefold.command(&["drop", "shop"]);
    copy_commits(&mut pagefold);
    pagefold.command(&["undrop", "shop"]);
    add_row(&pagefold, "shop");
    pagefold.command(since);
    put_copy_back(&mut pagefold);
    pagefold
}

#[test]
fn a_database_whose_undrop_was_forgotten_cannot_be_created_anew() {
    let pagefold = with_a_forgotten_undrop(&["gc", "shop"]);
    for _ in 0..2 {
        assert_eq!(shell(&pagefold, "shop", "CREATE TABLE other(x)"), None);
    }
    recover(&pagefold, &[]);
    assert_eq!(names(&pagefold, &[]), ["shop"]);
    assert_eq!(rows(&pagefold, "shop"), "2");
}

#[test]
fn a_database_whose_undrop_was_forgotten_is_still_held() {
    let pagefold = with_a_forgotten_undrop(&["hold", "shop", "--until", &in_seconds(3600)]);
    assert!(complaint(&pagefold, &["drop", "shop", "--forever", "--yes"]).contains("held"));
    recover(&pagefold, &[]);
    assert_eq!(rows(&pagefold, "shop"), "2");
}

#[test]
fn a_database_whose_undrop_was_forgotten_outlives_the_window_of_its_drop() {
    let mut pagefold = Pagefold::serve();
    for name in ["shop", "witness"] {
        add_row(&pagefold, name);
        pagefold.command(&["retention", name, "60s"]);
    }
    let witness = packs_of(&pagefold).join(id_of(&pagefold, "witness"));
    ["shop", "witness"].iter().for_each(|name| _ = pagefold.command(&["drop", name]));
    copy_commits(&mut pagefold);
    pagefold.command(&["undrop", "shop"]);
    pagefold.command(&["retention", "shop", "30d"]);
    add_row(&pagefold, "shop");
    put_copy_back(&mut pagefold);
    // The scan that purges the later drop has looked at the earlier one too.
    eventually("the other drop became final", || packs_in(&witness).is_empty());
    sleep(Duration::from_secs(1));
    recover(&pagefold, &[]);
    assert_eq!(rows(&pagefold, "shop"), "2");
}
