//! `pagefold move`, and the standbys that make a move or a failover warm.

use pagefold_tests::{Sql, connect};
use rustix::process::Signal;

use crate::failover::Cluster;
use crate::ledger::Ledger;
use crate::rack::Rack;
use crate::{admin, uri};

#[test]
fn a_database_moves_from_server_to_server_with_no_failed_transaction() {
    let cluster = Cluster::with(&["--groups", "2"]);
    let busy = Ledger::run(&cluster.pagefold.uri("shop"), 1, |ledger| {
        let servers = cluster.pagefold.nodes().into_iter().filter(|node| node["role"] == "server");
        for (server, called_by) in servers.zip(["name", "address", "name"]) {
            cluster.pagefold.command(&["move", "shop", server[called_by].as_str().unwrap()]);
            assert_eq!(server["address"], cluster.owner("shop"));
            ledger.progress();
        }
    });
    assert_eq!(busy, 0);
}

#[test]
fn commits_happen_exactly_once_while_their_database_moves() {
    let rack = Rack::of(3);
    Ledger::run(&uri("shop", rack.address(0)), 4, |ledger| {
        for _ in 0..4 {
            let next = (rack.owner("shop") + 1) % 3;
            admin(rack.address(0)).move_to("shop", rack.address(next)).unwrap();
            ledger.progress();
        }
    });
}

#[test]
fn a_database_stays_where_it_is_if_the_other_server_is_unknown_or_does_not_answer() {
    let cluster = Cluster::with(&[]);
    let db = connect(&cluster.pagefold.uri("shop")).unwrap();
    db.run("CREATE TABLE t(x)");
    let before = admin(&cluster.pagefold.url).info("shop").unwrap();
    let admin = admin(&before.owner);
    assert!(admin.move_to("shop", "nowhere:1").unwrap_err().to_string().contains("no server is up"));

    let mut servers = cluster.pagefold.url.trim_start_matches("pagefold://").split(',');
    let other = servers.find(|server| *server != before.owner).unwrap();
    cluster.signal(other, Signal::STOP);
    assert!(admin.move_to("shop", other).unwrap_err().to_string().contains("nothing was moved"));
    cluster.signal(other, Signal::CONT);
    db.run("INSERT INTO t VALUES (1)");
    assert_eq!(admin.info("shop").unwrap().epoch, before.epoch);
}
