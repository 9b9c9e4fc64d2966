//! Servers whose commit store fails them, while clients can still reach them.

use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use futures::executor::block_on;
use pagefold_client::{At, Client, Connection, Error, NodeStatus, Settings, Target};
use pagefold_store::{CommitStore, Op, Write};
use pagefold_tests::{Sql, connect, is_busy};

use crate::ledger::Ledger;
use crate::rack::Rack;
use crate::{eventually, uri};

#[test]
fn an_owner_that_is_cut_off_is_replaced_and_its_late_writes_fail() {
    let rack = Rack::of(3);
    Ledger::run(&uri("shop", rack.address(0)), 4, |ledger| {
        for _ in 0..3 {
            let cable = rack.cable(rack.owner("shop"));
            cable.cut.store(true, SeqCst);
            ledger.progress();
            ledger.progress();
            cable.cut.store(false, SeqCst);
        }
    });
}

#[test]
fn an_owner_that_is_cut_off_serves_no_stale_read() {
    let rack = Rack::of(2);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    let owner = rack.owner("shop");
    let [reader, writer] =
        [owner, 1 - owner].map(|server| connect(&uri("shop", rack.address(server))).unwrap());
    assert_eq!(reader.number("SELECT count(*) FROM t"), 0);
    rack.cable(owner).cut.store(true, SeqCst);
    writer.run("INSERT INTO t VALUES (1)");
    assert_eq!(reader.number("SELECT count(*) FROM t"), 1);
}

#[test]
fn a_holder_takes_the_lock_along_from_an_owner_that_is_cut_off() {
    let rack = Rack::of(2);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    let owner = rack.owner("shop");
    let [holder, rival] =
        [owner, 1 - owner].map(|server| connect(&uri("shop", rack.address(server))).unwrap());
    holder.run("BEGIN EXCLUSIVE; INSERT INTO t VALUES (1)");
    rack.cable(owner).cut.store(true, SeqCst);
    rival.busy_timeout(Duration::from_millis(200)).unwrap();
    assert!(is_busy(&rival.execute_batch("INSERT INTO t VALUES (2)").unwrap_err()));
    holder.run("COMMIT");
    assert_eq!(rival.text("SELECT group_concat(x) FROM t"), "1");
}

#[test]
fn a_holder_that_is_thinking_takes_it_along_too() {
    let rack = Rack::of(2);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    let owner = rack.owner("shop");
    let [holder, rival] =
        [owner, 1 - owner].map(|server| connect(&uri("shop", rack.address(server))).unwrap());
    holder.run("BEGIN EXCLUSIVE; INSERT INTO t VALUES (1)");
    rack.cable(owner).cut.store(true, SeqCst);
    // Its busy timeout is longer than a new owner waits for a holder.
    assert!(is_busy(&rival.execute_batch("INSERT INTO t VALUES (2)").unwrap_err()));
    holder.run("COMMIT");
}

#[test]
fn a_write_that_stays_in_doubt_is_never_called_lost() {
    let rack = Rack::of(1);
    Ledger::run(&uri("shop", rack.address(0)), 2, |_| {
        rack.cable(0).deaf.store(true, SeqCst);
        // Longer than the log writer goes on trying.
        thread::sleep(Duration::from_secs(7));
        rack.cable(0).deaf.store(false, SeqCst);
    });
}

#[test]
fn a_takeover_that_loses_a_race_is_tried_again() {
    let rack = Rack::of(1);
    rack.cable(0).outrun.store(true, SeqCst);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    assert!(!rack.cable(0).outrun.load(SeqCst));
}

#[test]
fn a_full_disk_refuses_commits_and_loses_nothing() {
    let rack = Rack::of(1);
    let db = connect(&uri("shop", rack.address(0))).unwrap();
    db.run("CREATE TABLE t(x); INSERT INTO t VALUES ('kept')");
    rack.cable(0).full.store(true, SeqCst);
    assert!(is_busy(&db.execute("INSERT INTO t VALUES (randomblob(3000))", []).unwrap_err()));
    assert!(db.text("PRAGMA pagefold_error").contains("the disk is full"));
    assert_eq!(db.text("SELECT group_concat(x) FROM t"), "kept");
    rack.cable(0).full.store(false, SeqCst);
    db.run("INSERT INTO t VALUES (randomblob(3000))");
    assert_eq!(db.number("SELECT count(*) FROM t"), 2);
}

#[test]
fn an_owner_stops_rather_than_go_back() {
    let rack = Rack::of(1);
    let db = connect(&uri("shop", rack.address(0))).unwrap();
    db.run("CREATE TABLE t(x)");
    let everything = || "a".into().."z".into();
    let backup = block_on(rack.store.scan(everything(), 1000)).unwrap();
    db.run("INSERT INTO t VALUES (1)");

    rack.cable(0).cut.store(true, SeqCst);
    for ops in
        [vec![Op::Delete(everything())], backup.into_iter().map(|(key, value)| Op::Put(key, value)).collect()]
    {
        block_on(rack.store.write(vec![Write { guards: Vec::new(), ops }])).unwrap();
    }
    rack.cable(0).cut.store(false, SeqCst);
    assert!(db.execute("INSERT INTO t VALUES (2)", []).is_err());

    let newcomer = Client::new(Settings::new(rack.address(0))).unwrap();
    let target = Target { name: "shop".into(), at: At::Latest, create: false, read_only: true };
    let refused = Connection::open(newcomer, target).err();
    assert!(matches!(&refused, Some(Error::Damaged(why)) if why.contains("gone back")), "{refused:?}");
}

#[test]
fn idle_databases_of_a_dead_server_find_an_owner_unasked() {
    let mut rack = Rack::of(2);
    for number in 0..20 {
        connect(&uri(&format!("shop{number}"), rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    }
    rack.servers.pop();
    let survivor = crate::admin(rack.address(0));
    let owns_all = |node: &NodeStatus| node.detail.starts_with("databases: 20,");
    eventually("the survivor had them all", || survivor.status().unwrap().nodes.iter().any(owns_all));
}

#[test]
fn idle_databases_cost_no_traffic_and_wake_when_asked() {
    let rack = Rack::of(1);
    let open: Vec<_> =
        (0..20).map(|number| connect(&uri(&format!("shop{number}"), rack.address(0))).unwrap()).collect();
    eventually("the store was left alone", || {
        let calls = rack.cable(0).database_calls.load(SeqCst);
        thread::sleep(Duration::from_secs(4));
        calls == rack.cable(0).database_calls.load(SeqCst)
    });
    open[0].run("CREATE TABLE t(x)");
}
