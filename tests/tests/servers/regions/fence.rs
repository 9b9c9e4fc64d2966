//! Only one region acknowledges commits, whatever is paused, read late or recovered.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use pagefold_protocol::region::{Answer, Change, Overview, Promotion, Request};
use pagefold_tests::{Following, Pagefold, Release, Sql, binary, retry};
use rustix::process::Signal;

use super::{
    assert_fails, assert_in_doubt, assert_read_only, attempt, followed, is_rerun_with_short_timeout,
    lose_commit_store, names, run, sum,
};
use crate::admin;
use crate::copies::afresh;
use crate::own_etcd::small_etcd;

#[track_caller]
fn ask(cluster: &Pagefold, request: Request) -> Overview {
    let Answer::Overview(overview) = admin(&cluster.url).ask_region(None, request).unwrap() else { panic!() };
    overview
}

fn fence(source: &Pagefold, follower: &Pagefold) -> Overview {
    ask(source, Request::Change(Change::Fence(ask(follower, Request::Describe).identity)))
}

/// A proxy that keeps all that its clients have sent.
struct Recorder {
    url: String,
    port: u16,
    sent: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Recorder {
    fn before(server: &Pagefold) -> Self {
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.port());
        let this = Self {
            url: format!("pagefold://{}", listener.local_addr().unwrap()),
            port,
            sent: Arc::default(),
        };
        let sent = this.sent.clone();
        thread::spawn(move || {
            for (number, mut client) in listener.incoming().flatten().enumerate() {
                let (mut server, sent) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), sent.clone());
                let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
                sent.lock().unwrap().push(Vec::new());
                thread::spawn(move || io::copy(&mut from, &mut to));
                thread::spawn(move || {
                    let mut bytes = [0; 4096];
                    while let Ok(count @ 1..) = client.read(&mut bytes) {
                        sent.lock().unwrap()[number].extend(&bytes[..count]);
                        _ = server.write_all(&bytes[..count]);
                    }
                });
            }
        });
        this
    }

    /// Delivers it all again, as connections do that had stalled.
    fn replay(&self) {
        for bytes in self.sent.lock().unwrap().iter() {
            let mut server = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
            server.write_all(bytes).unwrap();
            thread::sleep(Duration::from_secs(1));
        }
    }
}

#[test]
fn a_follow_that_waits_for_its_source_through_a_promotion_fences_it() {
    let [mut source, follower] = followed();
    source.kill();
    let (mut said, errors) = io::pipe().unwrap();
    let mut follow = follower.client(binary());
    follow.arg("follow").env("PAGEFOLD_TIMEOUT", "3s").stderr(Stdio::from(errors));
    let following = Following::start_as(&mut follow, &source.url);
    said.read_exact(&mut [0]).unwrap();
    ask(&follower, Request::Change(Change::Promote(Promotion::Partial)));
    source.start();
    assert!(following.end());
    assert_fails(&source.url, "create late", "fenced");
}

#[test]
fn an_operators_word_that_is_read_late_lifts_no_fence_and_ends_no_doubt() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let [mut source, follower] = followed();
    let recorder = Recorder::before(&source);
    run(&recorder.url, "promote --follower-was-not-promoted");
    source.kill();
    source.start();
    recorder.replay();
    assert_in_doubt(&source.url, "shop");
    fence(&source, &follower);
    recorder.replay();
    assert_fails(&source.url, "create late", "fenced");
}

#[test]
fn a_request_of_follow_that_is_read_late_brings_back_no_forgotten_follower() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    let recorder = Recorder::before(&source);
    Following::start(&recorder.url, &follower.url).catch_up();
    run(&source.url, "promote --forget-follower");
    recorder.replay();
    assert_eq!(ask(&source, Request::Describe).ties.follower, None);
}

#[test]
fn a_fence_is_either_lifted_or_counted_on_by_a_promotion() {
    let [source, follower] = followed();
    let lifted = fence(&source, &follower).ties.serial;
    run(&source.url, "promote --follower-was-not-promoted");
    fence(&source, &follower);
    assert_ne!(ask(&source, Request::Seal(lifted)).ties.serial, lifted);
    run(&source.url, "promote --follower-was-not-promoted");
    source.open("shop").run("INSERT INTO t VALUES (2)");

    assert!(run(&follower.url, "promote").contains("is fenced"));
    assert_fails(&source.url, "promote --follower-was-not-promoted", "has been promoted");
    assert_read_only(&source.open("shop"), "DELETE FROM t");
    assert_eq!(sum(&follower, "shop"), 3);

    run(&source.url, "promote --forget-follower");
    source.open("shop").run("DELETE FROM t");
    assert!(!run(&follower.url, "promote").contains("is fenced"));
}

#[test]
fn a_source_that_wakes_after_a_promotion_acknowledges_no_commit_that_was_under_way() {
    if pagefold_tests::is_rerun_with("PAGEFOLD_TIMEOUT", "6s") {
        return;
    }
    let (etcd, packs) = (small_etcd(), tempfile::tempdir().unwrap());
    let source = Pagefold::serve_with(&["--etcd", &etcd.url, "--packs", packs.path().to_str().unwrap()]);
    let (follower, db) = (Pagefold::serve(), source.open("shop"));
    db.run("CREATE TABLE t(a)");
    Following::start(&source.url, &follower.url).catch_up();
    db.run("BEGIN; INSERT INTO t VALUES (1)");
    etcd.signal(Signal::STOP);
    let commit = thread::spawn(move || db.execute_batch("COMMIT"));
    thread::sleep(Duration::from_millis(100));
    source.signal(Signal::STOP);
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    etcd.signal(Signal::CONT);
    source.signal(Signal::CONT);
    assert!(commit.join().unwrap().is_err());
    let db = source.open("shop");
    crate::eventually("it could be read", || db.execute_batch("SELECT count(*) FROM t").is_ok());
}

#[test]
fn a_fence_outlasts_the_loss_of_the_commit_store() {
    let [mut source, follower] = followed();
    run(&source.url, "gc shop");
    run(&follower.url, "promote");
    for _ in 0..2 {
        lose_commit_store(&mut source);
        run(&source.url, "recover --yes");
        assert_read_only(&afresh(&source.url), "DELETE FROM t");
        assert!(run(&follower.url, "promote").contains("is fenced"));
    }
}

#[test]
fn a_source_that_is_recovered_in_place_waits_for_its_follower_and_is_followed_again() {
    let [mut source, follower] = followed();
    source.open("erased").run("CREATE TABLE t(a)");
    run(&source.url, "gc shop");
    Following::start(&source.url, &follower.url).catch_up();
    run(&source.url, "drop erased --forever --yes");
    lose_commit_store(&mut source);
    run(&source.url, "recover --yes");
    assert_fails(&source.url, "create late", "was not promoted");

    let following = Following::start(&source.url, &follower.url);
    let db = afresh(&source.url);
    retry(&db, || db.execute_batch("INSERT INTO t VALUES (2)"));
    following.catch_up();
    assert!(attempt(&follower.url, "promote").unwrap().contains("is fenced"));
    assert_eq!((names(&follower).len(), sum(&follower, "shop")), (1, 3));
}

pagefold_tests::test_previous_release!(an_old_source_is_followed_resumed_and_fenced);

fn an_old_source_is_followed_resumed_and_fenced(old: Release) {
    let (mut source, follower) = (Pagefold::serve_release(&old, &[]), Pagefold::serve());
    Following::start(&source.url, &follower.url).catch_up();
    fence(&source, &follower);
    assert_fails(&source.url, "create shop", "fenced");
    run(&source.url, "promote --forget-follower");
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    Following::start_as(follower.client(binary()).args(["follow", "--rejoin"]), &source.url).catch_up();
    source.kill();
    source.start();
    assert_fails(&source.url, "create late", "was not promoted");
    run(&source.url, "promote --follower-was-not-promoted");
    afresh(&source.url).run("INSERT INTO t VALUES (2)");
    assert!(run(&follower.url, "promote").contains("is fenced"));
    assert_read_only(&source.open("shop"), "DELETE FROM t");
    assert_eq!(sum(&follower, "shop"), 3);
}

#[test]
fn a_follower_that_has_lost_its_commit_store_is_recovered_only_after_its_promotion() {
    let [mut source, mut follower] = followed();
    run(&follower.url, "gc shop");
    lose_commit_store(&mut follower);
    assert!(attempt(&follower.url, "recover --yes").unwrap_err().contains("read-only follower"));
    source.kill();
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    run(&follower.url, "recover --yes");
    afresh(&follower.url).run("INSERT INTO t VALUES (2)");
    source.start();
    run(&follower.url, "promote");
    assert_fails(&source.url, "create late", "fenced");
}

#[test]
fn a_follower_that_has_lost_its_commit_store_copies_all_afresh() {
    let [source, mut follower] = followed();
    lose_commit_store(&mut follower);
    attempt(&follower.url, "recover --yes").unwrap_err();
    run(&follower.url, "drop shop --forever --yes");
    source.open("shop").run("INSERT INTO t VALUES (2)");
    Following::start(&source.url, &follower.url).catch_up();
    run(&follower.url, "promote");
    run(&follower.url, "recover --yes");
    assert_eq!((names(&follower).len(), sum(&follower, "shop")), (1, 3));
}

#[test]
fn a_fenced_source_drops_no_database_that_it_cannot_open() {
    let [mut source, follower] = followed();
    source.open("shop").run("INSERT INTO t VALUES (randomblob(2000000))");
    run(&source.url, "gc shop");
    run(&follower.url, "promote");
    source.kill();
    source.packs().iter().for_each(|pack| std::fs::remove_file(pack).unwrap());
    source.start();
    assert!(attempt(&source.url, "drop shop --forever --yes").unwrap_err().contains("fenced"));
}

#[test]
fn a_group_that_is_added_to_a_source_knows_of_the_follower_before_it_has_a_database() {
    let (groups, packs) = ([small_etcd(), small_etcd()], tempfile::tempdir().unwrap());
    let stores =
        ["--packs", packs.path().to_str().unwrap(), "--etcd", &groups[0].url, "--etcd", &groups[1].url];
    let (first, follower) = (Pagefold::serve_with(&stores[..4]), Pagefold::serve());
    Following::start(&first.url, &follower.url).catch_up();
    let second = Pagefold::serve_with(&stores);
    let create = |name: &String| {
        crate::eventually("it was made", || pagefold_tests::connect(&second.uri(name)).is_ok())
    };
    (0..).map(|it| format!("shop{it}")).inspect(create).find(|it| crate::cells::group_of(&second, it) == 1);
    let record = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = pagefold_store::Etcd::new(&groups[1].url).unwrap();
        pagefold_store::CommitStore::get(&store, "region".into()).await.unwrap()
    });
    assert!(String::from_utf8_lossy(&record.unwrap()).contains(&follower.url));
}

#[test]
fn a_region_that_has_lost_its_commit_store_creates_no_name() {
    let [mut source, mut follower] = followed();
    lose_commit_store(&mut follower);
    assert_fails(&follower.url, "create late", "pagefold recover");
    lose_commit_store(&mut source);
    assert_fails(&source.url, "create late", "pagefold recover");
    run(&source.url, "promote --forget-follower");
    assert_fails(&source.url, "create late", "lacks all that it had");
    run(&source.url, "drop shop --forever --yes");
    run(&source.url, "create late");
}

#[test]
fn a_fence_outlasts_a_commit_store_from_before_the_follower() {
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    crate::admin(&source.url).ask_region(None, Request::Describe).unwrap();
    let (commits, old) = (source.data().join("commits"), source.path("old"));
    source.kill();
    assert!(std::process::Command::new("cp").arg("-a").args([&commits, &old]).status().unwrap().success());
    source.start();
    Following::start(&source.url, &follower.url).catch_up();
    run(&follower.url, "promote");
    source.kill();
    std::fs::remove_dir_all(&commits).unwrap();
    std::fs::rename(old, commits).unwrap();
    source.start();
    crate::eventually("it was fenced", || {
        attempt(&source.url, "status").is_err_and(|it| it.contains("region"))
    });
    assert_fails(&source.url, "create late", "fenced");
}
