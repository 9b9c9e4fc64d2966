//! Opening a name depends on little, and never leads to a database that was dropped.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use futures::executor::block_on;
use pagefold_store::{CommitStore, Op, StoreError, Write};
use pagefold_tests::{Sql, connect};
use rustix::process::Signal;

use crate::failover::Cluster;
use crate::rack::{Cable, Rack};
use crate::{admin, uri};

/// A URL for one server that no earlier connection has used, so that it stands for a new process.
fn newcomer(server: &str, number: usize) -> String {
    vec![server; number + 2].join(",")
}

#[test]
fn names_can_be_opened_while_the_catalog_is_down() {
    let cluster = Cluster::with(&["--servers", "2", "--groups", "2"]);
    let (first, second) = cluster.pagefold.url.split_once(',').unwrap();
    for number in 0..40 {
        connect(&uri(&format!("shop{number}"), first)).unwrap().run("CREATE TABLE t(x)");
    }
    let mut listings = admin(first).list().unwrap();
    listings.retain(|listing| listing.group == 1);
    assert!(!listings.is_empty());

    let members = cluster.pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd");
    let catalog: Vec<_> = members.take(3).map(|node| node["address"].as_str().unwrap().to_owned()).collect();
    let paused: Vec<_> = catalog.iter().map(|member| cluster.signal(member, Signal::STOP)).collect();
    for listing in listings {
        connect(&uri(listing.name.as_str(), second)).unwrap().run("INSERT INTO t VALUES (1)");
    }
    paused.into_iter().for_each(|pid| rustix::process::kill_process(pid, Signal::CONT).unwrap());
}

#[test]
fn a_name_that_two_replicas_have_lost_is_neither_created_anew_nor_said_to_be_missing() {
    let mut rack = Rack::of(1);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t AS SELECT 7 AS x");
    let record = block_on(rack.store.scan("name/".into().."name0".into(), 1)).unwrap();
    for third in [Ok(record.clone()), Err(StoreError::Unknown("no answer came".into()))] {
        rack.add_on(Cable { third_replica: Some(third), ..Cable::default() }, Default::default());
    }
    let change = |op| block_on(rack.store.write(vec![Write { guards: Vec::new(), ops: vec![op] }])).unwrap();
    change(Op::Delete("name/".into().."name0".into()));

    std::thread::scope(|scope| {
        for (server, mode) in [(1, "rwc"), (1, "rw"), (2, "rwc"), (2, "rw")] {
            let uri = format!("{}&mode={mode}", uri("shop", rack.address(server)));
            // One that is told that there is no such database does not wait.
            let began = Instant::now();
            scope.spawn(move || assert!(connect(&uri).is_err() && began.elapsed().as_secs() > 0, "{uri}"));
        }
    });
    assert!(block_on(rack.store.get(record[0].0.clone())).unwrap().is_none());
    connect(&uri("other", rack.address(2))).unwrap().run("CREATE TABLE t(x)");

    change(Op::Put(record[0].0.clone(), record[0].1.clone()));
    assert_eq!(connect(&uri("shop", rack.address(2))).unwrap().number("SELECT x FROM t"), 7);
}

#[test]
fn a_name_that_every_replica_has_lost_is_put_back() {
    let mut rack = Rack::of(1);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t AS SELECT 7 AS x");
    for (server, mode) in [(1, "rwc"), (2, "rw")] {
        let ops = vec![Op::Delete("name/".into().."name0".into())];
        block_on(rack.store.write(vec![Write { guards: Vec::new(), ops }])).unwrap();
        rack.add_on(Cable::default(), Default::default());
        let uri = format!("{}&mode={mode}", uri("shop", rack.address(server)));
        assert_eq!(connect(&uri).unwrap().number("SELECT x FROM t"), 7);
    }
}

#[test]
fn a_dropped_name_can_be_used_again_while_a_replica_is_silent() {
    let mut rack = Rack::of(0);
    let third_replica = Some(Err(StoreError::Unknown("no answer came".into())));
    rack.add_on(Cable { third_replica, ..Cable::default() }, Default::default());
    let (admin, uri) = (admin(rack.address(0)), uri("shop", rack.address(0)));
    let create = |x: i64| connect(&uri).unwrap().run(&format!("CREATE TABLE t AS SELECT {x} AS x"));
    create(1);
    admin.discard("shop").unwrap();
    let first = admin.list_dropped().unwrap().found.remove(0);
    create(2);
    admin.drop("shop").unwrap();
    admin.undrop(&first).unwrap();
    admin.fork_for_same_tenant("shop", "copy", pagefold_client::At::Latest).unwrap();
    admin.discard("shop").unwrap();
    admin.fork_for_same_tenant("copy", "shop", pagefold_client::At::Latest).unwrap();
    assert_eq!(connect(&uri).unwrap().number("SELECT x FROM t"), 1);
}

#[test]
fn a_name_that_a_server_recalls_never_leads_to_a_dropped_database() {
    let rack = Rack::of(2);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t AS SELECT 0 AS round");
    for round in 0..4 {
        let owner = rack.owner("shop");
        let db = connect(&uri("shop", &newcomer(rack.address(1 - owner), 2 * round))).unwrap();
        assert_eq!(db.number("SELECT round FROM t"), round as i64);
        admin(rack.address(owner)).drop("shop").unwrap();
        let missing = uri("shop", &newcomer(rack.address(1 - owner), 2 * round + 1)) + "&mode=rw";
        assert!(connect(&missing).is_err());
        let again = connect(&uri("shop", rack.address(owner))).unwrap();
        again.run(&format!("CREATE TABLE t AS SELECT {} AS round", round + 1));
    }
}

#[test]
fn most_processes_open_a_name_without_the_commit_store() {
    const PROCESSES: usize = 50;
    let rack = Rack::of(2);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    let other = 1 - rack.owner("shop");
    let before = rack.cable(other).database_calls.load(SeqCst);
    for number in 0..PROCESSES {
        connect(&uri("shop", &newcomer(rack.address(other), number))).unwrap().run("SELECT * FROM t");
    }
    assert!(rack.cable(other).database_calls.load(SeqCst) - before < PROCESSES as u64);
}
