//! A cluster that grows, and ownership that follows load.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use pagefold_client::NodeStatus;
use pagefold_server::Usage;
use pagefold_tests::{Pagefold, Sql, binary, connect};
use serde_json::Value;

use crate::failover::Cluster;
use crate::rack::Rack;
use crate::{admin, eventually, uri};

/// The client URLs of a cluster's etcd members, group by group.
fn etcd(cluster: &Cluster) -> String {
    let members = cluster.pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd");
    members.map(|node| format!("http://{}", node["address"].as_str().unwrap())).collect::<Vec<_>>().join(",")
}

#[test]
fn a_server_and_a_group_can_be_added_while_running() {
    let cluster = Cluster::with(&["--servers", "1"]);
    let old = cluster.pagefold.open("old");
    old.run("CREATE TABLE t(x)");

    let spare = crate::own_etcd::small_etcd();
    let packs = cluster.packs.path().to_str().unwrap();
    let mut added =
        Pagefold::serve_with(&["--etcd", &etcd(&cluster), "--etcd", &spare.url, "--packs", packs]);

    let (admin, mut places, mut names) = (admin(&cluster.pagefold.url), BTreeSet::new(), Vec::new());
    eventually("both servers had databases in both groups", || {
        let name = format!("new{}", names.len());
        cluster.pagefold.open(&name).run("CREATE TABLE t(x); INSERT INTO t VALUES (1)");
        let info = admin.info(&name).unwrap();
        places.insert((info.owner, info.listing.group));
        names.push(name);
        places.len() == 4
    });
    added.stop();
    for name in names {
        assert_eq!(cluster.pagefold.open(&name).number("SELECT count(*) FROM t"), 1);
    }
    old.run("INSERT INTO t VALUES (1)");
}

#[test]
fn in_a_large_cluster_each_server_gets_databases_of_one_group() {
    let cluster = Cluster::with(&["--servers", "16", "--groups", "2"]);
    let (admin, mut groups_of) = (admin(&cluster.pagefold.url), BTreeMap::<_, BTreeSet<_>>::new());
    let mut names = (0..).map(|number| format!("shop{number}"));
    eventually("every server had a database", || {
        let name = names.next().unwrap();
        cluster.pagefold.open(&name).run("CREATE TABLE t(x)");
        let info = admin.info(&name).unwrap();
        groups_of.entry(info.owner).or_default().insert(info.listing.group);
        groups_of.len() == 16
    });
    assert!(groups_of.values().all(|groups| groups.len() == 1), "{groups_of:?}");
}

#[test]
fn busy_databases_on_one_server_spread_out_with_no_failed_transaction() {
    let rack = Rack::of(2);
    rack.servers.iter().for_each(|(server, _)| server.measure_with(|| Usage { idle: 0.0, ..Usage::IDLE }));
    let names = (0..).map(|number| format!("shop{number}")).filter(|name| {
        connect(&uri(name, rack.address(0))).unwrap().run("CREATE TABLE t(x)");
        rack.owner(name) == 0
    });
    let (names, done): (Vec<_>, _) = (names.take(6).collect(), AtomicBool::new(false));
    let (url, owners) = (rack.address(0), admin(rack.address(0)));
    thread::scope(|scope| {
        let _stop = crate::ledger::Stop(&done);
        for name in &names {
            scope.spawn(|| {
                let db = connect(&uri(name, url)).unwrap();
                for count in (0..).take_while(|_| !done.load(SeqCst)) {
                    (0..20).for_each(|_| assert_eq!(db.number("SELECT count(*) FROM t"), count));
                    db.run("INSERT INTO t VALUES (1)");
                }
            });
        }
        let full = Usage { used: 1.0, idle: 0.0, running: 1.0, ..Usage::IDLE };
        rack.servers.iter().for_each(|(server, _)| server.measure_with(move || full));
        let warns = |it: &NodeStatus| it.name == "warning" && it.detail.contains(url);
        eventually("status named the server", || owners.status().unwrap().nodes.iter().any(warns));
        assert!(names.iter().all(|name| owners.info(name).unwrap().owner == url), "the other has no room");

        rack.servers[1].0.measure_with(|| Usage::IDLE);
        eventually("top said why a database had moved", || {
            let mut top = Command::new(binary());
            let top = top.args(["top", "--json", "-n", "1", "--every", "10ms"]).env("PAGEFOLD_URL", url);
            let rows: Vec<Value> = serde_json::from_slice(&top.output().unwrap().stdout).unwrap();
            rows.iter().any(|it| it["placed"] == format!("from {url}, since that server was overloaded"))
                && rows.iter().all(|it| it["overloaded"] == (it["owner"] == url))
        });
    });
}
