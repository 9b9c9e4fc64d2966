//! SQLite's clients through relays, each a process on a real cluster.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, is_busy, retry};
use rusqlite::Connection;
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

use crate::failover::Cluster;
use crate::ledger::{Ledger, Stop};

fn cluster() -> Cluster {
    Cluster { pagefold: Pagefold::with_relays(&[]), packs: TempDir::new().unwrap() }
}

/// A connection that shares no link or cache with those of another `number`.
fn apart(Cluster { pagefold, .. }: &Cluster, number: usize, more: &str) -> Connection {
    let servers = pagefold.url.trim_start_matches("pagefold://");
    connect(&format!("{}{more}", crate::uri("shop", &vec![servers; number + 1].join(",")))).unwrap()
}

/// Writes until that goes through a relay, and returns its address. No other connection may be writing.
fn relay_of(cluster: &Cluster, db: &Connection) -> String {
    db.run("CREATE TABLE IF NOT EXISTS beats(x)");
    cluster.pagefold.until_relayed("commits", || db.run("INSERT INTO beats VALUES (0)"))
}

#[test]
fn commits_happen_exactly_once_and_no_read_is_stale_while_relays_and_owners_are_killed_and_paused() {
    let cluster = cluster();
    Ledger::run(&cluster.pagefold.uri("shop"), 4, |ledger| {
        let relay = || cluster.pagefold.until_relayed("commits", || ledger.progress());
        for is_owner in [false, true] {
            let victim = || Some(relay()).filter(|_| !is_owner).unwrap_or_else(|| cluster.owner("shop"));
            let paused = cluster.signal(&victim(), Signal::STOP);
            ledger.progress();
            kill_process(paused, Signal::CONT).unwrap();
            cluster.signal(&victim(), Signal::KILL);
            ledger.progress();
        }
        cluster.pagefold.command(&["move", "shop", &relay()]);
        relay();
    });
}

#[test]
fn a_reader_sees_what_was_acknowledged_or_shown_to_any_other() {
    let (cluster, is_done) = (cluster(), AtomicBool::new(false));
    let (writer, readers) = (apart(&cluster, 0, ""), [1, 2, 3].map(|number| apart(&cluster, number, "")));
    writer.run("CREATE TABLE own(n); CREATE TABLE others(n); INSERT INTO own VALUES (0); INSERT INTO others VALUES (0)");
    for reader in &readers {
        cluster.pagefold.until_relayed("snapshots", || _ = reader.number("SELECT n FROM own"));
    }
    thread::scope(|scope| {
        let (_stop, other, is_done) = (Stop(&is_done), apart(&cluster, 4, ""), &is_done);
        scope.spawn(move || {
            while !is_done.load(SeqCst) {
                retry(&other, || other.execute_batch("UPDATE others SET n = n + 1"));
            }
        });
        let mut shown = 0;
        for round in 1..=150 {
            retry(&writer, || writer.execute_batch("UPDATE own SET n = n + 1"));
            for reader in &readers {
                assert_eq!(reader.number("SELECT n FROM own"), round);
                let before = std::mem::replace(&mut shown, reader.number("SELECT n FROM others"));
                assert!(shown >= before, "a read went back");
            }
        }
    });
}

#[test]
fn exact_ids_stay_in_order_through_relays() {
    let cluster = cluster();
    let db = apart(&cluster, 0, "");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, writer, turn); CREATE INDEX i ON t(writer, turn)");
    let writers = [1, 2, 3, 4].map(|number| apart(&cluster, number, ""));
    writers.iter().for_each(|writer| drop(relay_of(&cluster, writer)));
    thread::scope(|scope| {
        for (number, db) in writers.into_iter().enumerate() {
            scope.spawn(move || {
                for turn in 0..100 {
                    retry(&db, || db.execute("INSERT INTO t VALUES (NULL, ?, ?)", [number as i64, turn]));
                    let id = db.last_insert_rowid();
                    assert_eq!(
                        db.number(&format!("SELECT writer * 100 + turn FROM t WHERE id = {id}")),
                        number as i64 * 100 + turn
                    );
                }
            });
        }
    });
    assert_eq!(
        db.text("SELECT count(*) || ' ' || max(id) || ' ' || (SELECT seq FROM sqlite_sequence) FROM t"),
        "400 400 400"
    );
    db.check();
}

#[test]
fn a_holder_keeps_the_lock_when_its_relay_or_the_owner_fails() {
    let cluster = cluster();
    let (holder, rival) = (apart(&cluster, 0, "&writers=one"), apart(&cluster, 1, ""));
    holder.run("CREATE TABLE t(who)");
    for (is_owner, signal) in [(false, Signal::KILL), (false, Signal::STOP), (true, Signal::KILL)] {
        rival.busy_timeout(Duration::from_secs(60)).unwrap();
        relay_of(&cluster, &rival);
        let relay = relay_of(&cluster, &holder);
        let victim = if is_owner { cluster.owner("shop") } else { relay };
        holder.run("BEGIN IMMEDIATE; INSERT INTO t VALUES ('holder')");
        rival.busy_timeout(Duration::from_millis(300)).unwrap();
        let process = cluster.signal(&victim, signal);
        let was_kept_out =
            rival.execute_batch("INSERT INTO t VALUES ('rival')").is_err_and(|it| is_busy(&it));
        let committed = holder.execute_batch("COMMIT");
        if signal == Signal::STOP {
            kill_process(process, Signal::CONT).unwrap();
        }
        assert!(was_kept_out);
        committed.unwrap();
    }
    assert_eq!(rival.text("SELECT group_concat(who) FROM t"), "holder,holder,holder");
}

#[test]
fn large_transactions_and_the_past_go_through_relays_while_the_log_is_folded_and_collected() {
    let cluster = cluster();
    let (writer, reader) = (apart(&cluster, 0, ""), apart(&cluster, 1, ""));
    writer.run("CREATE TABLE t(body); INSERT INTO t VALUES ('first')");
    relay_of(&cluster, &writer);
    let past = apart(&cluster, 1, &format!("&version={}", writer.version()));
    cluster.pagefold.until_relayed("snapshots", || _ = reader.number("SELECT count(*) FROM t"));
    for rows in 2..5 {
        writer.run(&format!("INSERT INTO t VALUES (printf('%.6000000c', '{rows}'))"));
        assert_eq!(
            reader.number(&format!("SELECT max(rowid) FROM t WHERE body = printf('%.6000000c', '{rows}')")),
            rows
        );
        cluster.pagefold.command(&["gc", "shop"]);
    }
    assert_eq!(past.text("SELECT group_concat(body) FROM t"), "first");

    // An open snapshot is kept, though only a relay has heard from its reader.
    let late = apart(&cluster, 2, "");
    cluster.pagefold.until_relayed("snapshots", || _ = late.number("SELECT count(*) FROM beats"));
    late.run("BEGIN; SELECT count(*) FROM beats");
    writer.run("DELETE FROM t; VACUUM");
    cluster.pagefold.command(&["retention", "shop", "1s"]);
    let expired = format!("{}&version=2", cluster.pagefold.uri("shop"));
    drop(past);
    crate::eventually("the past was collected", || {
        cluster.pagefold.command(&["gc", "shop"]);
        connect(&expired).and_then(|db| db.execute_batch("SELECT * FROM sqlite_schema")).is_err()
    });
    assert_eq!(late.number("SELECT sum(length(body || '')) FROM t"), 18_000_005);
    assert_eq!(reader.number("SELECT count(*) FROM t"), 0);
    reader.check();
}

#[test]
fn an_operator_sees_the_relays_and_one_that_stays_away_is_replaced() {
    let cluster = cluster();
    let (db, pagefold) = (apart(&cluster, 0, ""), &cluster.pagefold);
    let json = |words: &[&str]| pagefold.command(words).parse::<serde_json::Value>().unwrap();
    let relays_but = |absent: &str| {
        let mut relays = String::new();
        crate::eventually("two relays were serving", || {
            db.run("INSERT INTO beats VALUES (0)");
            relays = json(&["info", "shop", "--json"])["relays"].as_str().unwrap_or_default().into();
            relays.split(", ").count() == 2 && !relays.contains('(') && !relays.contains(absent)
        });
        relays
    };
    let relay = relay_of(&cluster, &db);
    relays_but("nobody");
    assert!(db.stat("relayed") > 0);
    crate::eventually("top and status showed them", || {
        db.run("INSERT INTO beats VALUES (0)");
        let status = String::from_utf8(
            pagefold.client(pagefold_tests::binary()).arg("status").output().unwrap().stdout,
        );
        json(&["top", "--every=1ms", "-n1", "--json"])[0]["relays"] == 2
            && status.unwrap().contains("shop has relays: 2 of 2 serving")
    });

    let paused = cluster.signal(&relay, Signal::STOP);
    relays_but(&relay);
    kill_process(paused, Signal::CONT).unwrap();
}
