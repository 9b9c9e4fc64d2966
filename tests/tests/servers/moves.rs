//! `pagefold move`, and the standbys that make a move or a failover warm.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::executor::block_on;
use pagefold_client::{Ids, Setting};
use pagefold_format::DatabaseId;
use pagefold_server::{DiskCache, Options};
use pagefold_store::{Checksummed, CommitStore, Objects, Op, Write};
use pagefold_tests::{Sql, connect};
use rustix::process::Signal;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::failover::Cluster;
use crate::ledger::Ledger;
use crate::overload::Jammable;
use crate::rack::Rack;
use crate::{admin, eventually, uri};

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

#[test]
fn a_move_waits_for_a_row_that_is_out_and_gives_up_rather_than_lose_it() {
    for ids in [Ids::Exact, Ids::Loose] {
        let rack = Rack::of(2);
        let (db, rival) = [(); 2].map(|()| connect(&uri("shop", rack.address(0))).unwrap()).into();
        db.run("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, x)");
        let admin = admin(rack.address(0));
        admin.set("shop", Setting::Ids(ids)).unwrap();
        let mut insert = db.prepare("INSERT INTO t(x) VALUES ('mine') RETURNING id").unwrap();
        // Among other writers, a statement that has been seen often is given a predicate lock instead of the lock.
        for _ in 0..8 {
            ["BEGIN IMMEDIATE", "ROLLBACK"]
                .iter()
                .for_each(|sql| [&db, &rival].iter().for_each(|it| it.run(sql)));
            insert.query_row([], |_| Ok(())).unwrap();
        }
        assert!(db.stat("row_commits") > 0);
        let (owner, mut rows) = (rack.owner("shop"), insert.query([]).unwrap());
        let id: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
        let target = rack.address(1 - owner);
        assert!(admin.move_to("shop", target).unwrap_err().to_string().contains("nothing was moved"));
        thread::scope(|scope| {
            let moving = scope.spawn(|| admin.move_to("shop", target));
            thread::sleep(Duration::from_secs(2));
            drop(rows);
            moving.join().unwrap().unwrap();
        });
        assert_eq!(rack.owner("shop"), 1 - owner);
        assert_eq!(rival.text(&format!("SELECT x FROM t WHERE id = {id}")), "mine");
    }
}

/// Three servers with disks, and a database that is in packs. The test is given a way to read all of it.
fn with_packs_that_jam(test: impl FnOnce(&mut Rack, &Jammable, &dyn Fn())) {
    let (mut rack, disks) = (Rack::of(0), TempDir::new().unwrap());
    let packs = Arc::new(Jammable { packs: Objects::memory(), jam: Default::default() });
    rack.packs = packs.clone();
    for server in 0..3 {
        let disk = DiskCache::open(disks.path().join(server.to_string()), 1 << 30).unwrap();
        rack.add_with(Options { disk: Some(disk), ..Options::default() });
    }
    let servers = [0, 1, 2].map(|server| rack.address(server)).join(",");
    connect(&uri("shop", &servers))
        .unwrap()
        .run("CREATE TABLE cold AS SELECT randomblob(3000000) AS content");
    admin(&servers).collect("shop").unwrap();
    // Under another URL, so that the process's own cache cannot answer.
    let reader = uri("shop", &format!("{servers},{servers}"));
    let read_all =
        || assert_eq!(connect(&reader).unwrap().number("SELECT length(hex(content)) FROM cold"), 6_000_000);
    test(&mut rack, &packs, &read_all);
}

#[test]
fn a_busy_database_fails_over_and_is_read_whole_while_the_pack_store_hangs() {
    with_packs_that_jam(|rack, packs, read_all| {
        let owner = rack.owner("shop");
        Ledger::run(&uri("shop", rack.address((owner + 1) % 3)), 2, |ledger| {
            let store = Checksummed::new(rack.store.clone(), || true);
            eventually("a standby was warm", || {
                let records = block_on(store.scan("standby/".into().."standby0".into(), 1)).unwrap();
                records.first().is_some_and(|(_, record)| record.ends_with(&[u8::from(true)]))
            });
            let _jam = packs.jam.blocking_write();
            rack.servers.remove(owner);
            ledger.progress();
            read_all();
        });
    });
}

/// Sends a database's owner the planner's order to hand it over for overload, as design/formats.md describes that.
fn order_move(rack: &Rack, database: DatabaseId, owner: usize, to: usize) {
    const ORDER: u8 = 1;
    const MOVE: u8 = 0;
    const OVERLOAD: u8 = 2;
    let letter = (database, Some((ORDER, MOVE, OVERLOAD, rack.address(to), 0_u16)));
    let key = format!("invite/{:016x}/{database}", xxh3_64(rack.address(owner).as_bytes()));
    let put = Op::Put(key.into(), postcard::to_stdvec(&letter).unwrap().into());
    let store = Checksummed::new(rack.store.clone(), || true);
    block_on(store.write(vec![Write { guards: vec![], ops: vec![put] }])).unwrap();
}

#[test]
fn an_overloaded_server_keeps_a_database_until_its_successor_can_read_the_packs() {
    with_packs_that_jam(|rack, packs, read_all| {
        let (owner, database) = (rack.owner("shop"), admin(rack.address(0)).info("shop").unwrap().listing.id);
        read_all();
        let disk = TempDir::new().unwrap();
        rack.add_with(Options {
            disk: Some(DiskCache::open(disk.path().into(), 1 << 30).unwrap()),
            ..Options::default()
        });
        let jam = packs.jam.blocking_write();
        // Longer than a database takes to settle and a successor is given to warm up.
        for _ in 0..16 {
            order_move(rack, database, owner, 3);
            thread::sleep(Duration::from_secs(1));
            read_all();
        }
        drop(jam);
        assert_eq!(rack.owner("shop"), owner);
        eventually("it moved", || {
            order_move(rack, database, owner, 3);
            thread::sleep(Duration::from_secs(1));
            rack.owner("shop") == 3
        });
    });
}

#[test]
fn a_database_that_was_moved_is_read_whole_while_the_pack_store_hangs() {
    with_packs_that_jam(|rack, packs, read_all| {
        let next = (rack.owner("shop") + 1) % 3;
        admin(rack.address(0)).move_to("shop", rack.address(next)).unwrap();
        let _jam = packs.jam.blocking_write();
        read_all();
    });
}
