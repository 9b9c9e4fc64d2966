//! Time travel, forks and collection, as stock SQLite and the command see them.

use std::io::{Read, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use pagefold_tests::{Pagefold, Sql, binary, code, connect, extension};
use rusqlite::{Connection, ffi};
use serde_json::Value;

/// About 2 MB that does not compress.
const FILL: &str = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, body BLOB);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    REPLACE INTO t SELECT i, randomblob(1000) FROM n";
const DIGEST: &str = "SELECT group_concat(hex(substr(body, 1, 4))) FROM t";

fn open_at(pagefold: &Pagefold, name: &str, time: &str) -> rusqlite::Result<Connection> {
    connect(&format!("{}&at={time}", pagefold.uri(name)))
}

fn time_of(db: &Connection) -> String {
    db.text("PRAGMA pagefold_time")
}

fn pack_bytes(pagefold: &Pagefold) -> u64 {
    pagefold.packs().iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

#[track_caller]
fn eventually(what: &str, happened: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !happened() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

/// Lets all that has been committed leave a window of one second, and collects it.
fn expire(pagefold: &Pagefold, name: &str) {
    pagefold.command(&["retention", name, "1s"]);
    thread::sleep(Duration::from_millis(1100));
    pagefold.command(&["gc", name]);
}

#[test]
fn a_time_opens_the_same_commit_to_the_microsecond_after_folding_and_a_crash() {
    let mut pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE counter(n); INSERT INTO counter VALUES (0)");
    let mut times = Vec::new();
    for _ in 0..30 {
        db.run("UPDATE counter SET n = n + 1");
        times.push(time_of(&db).parse::<jiff::Timestamp>().unwrap());
    }
    let check = |pagefold: &Pagefold| {
        for (before, time) in (0..).zip(&times) {
            let counter = |time| {
                open_at(pagefold, "shop", &format!("{time:.6}")).unwrap().number("SELECT n FROM counter")
            };
            assert_eq!((counter(*time - Duration::from_micros(1)), counter(*time)), (before, before + 1));
        }
    };
    check(&pagefold);
    pagefold.command(&["gc", "shop"]);
    check(&pagefold);
    pagefold.kill();
    pagefold.start();
    check(&pagefold);
}

#[test]
fn expired_and_future_times_are_refused_with_the_range_that_can_be_opened() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    let old = time_of(&db);
    db.run(FILL);
    expire(&pagefold, "shop");
    for (time, why) in [(&*old, "has expired"), ("2999-01-01T00:00:00Z", "is in the future")] {
        assert_eq!(code(open_at(&pagefold, "shop", time)) & 0xff, ffi::SQLITE_CANTOPEN);
        let export =
            pagefold.client(binary()).args(["export", "shop", "old.db", "--at", time]).output().unwrap();
        let error = String::from_utf8_lossy(&export.stderr);
        assert!(error.contains(why) && error.contains("times from"), "{error}");
    }
    pagefold.command(&["retention", "shop", "1h"]);
    let now = format!("{:.6}", jiff::Timestamp::now());
    assert_eq!(open_at(&pagefold, "shop", &now).unwrap().text(DIGEST), db.text(DIGEST));
}

#[test]
fn two_snapshots_can_be_compared_in_sql() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    let before = time_of(&db);
    db.run("UPDATE t SET body = 'edited' WHERE id IN (7, 1500)");
    let after = time_of(&db);
    db.run("DELETE FROM t");

    let uri = pagefold.uri("shop");
    db.run(&format!("ATTACH '{uri}&at={before}' AS before; ATTACH '{uri}&at={after}' AS after"));
    let edited = "SELECT group_concat(id) FROM (SELECT * FROM after.t EXCEPT SELECT * FROM before.t)";
    assert_eq!(db.text(edited), "7,1500");
}

#[test]
fn an_open_snapshot_outlives_the_window_and_its_space_is_freed_when_it_closes() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    pagefold.command(&["gc", "shop"]);
    let (fresh, digest) = (pack_bytes(&pagefold), db.text(DIGEST));
    // Another address for the same server has another cache, so these pages must come from the server.
    let uri = pagefold.uri("shop").replace("127.0.0.1", "localhost");
    let snapshot = connect(&format!("{uri}&version={}", db.version())).unwrap();
    for _ in 0..3 {
        db.run(FILL);
    }
    expire(&pagefold, "shop");
    assert_eq!(snapshot.text(DIGEST), digest);
    snapshot.check();

    drop(snapshot);
    expire(&pagefold, "shop");
    assert!(pack_bytes(&pagefold) * 10 <= fresh * 13);
    pagefold.command(&["verify", "shop"]);
    db.check();
}

#[test]
fn a_dead_clients_pin_expires() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    pagefold.command(&["gc", "shop"]);
    let (fresh, library, uri) = (pack_bytes(&pagefold), extension(), pagefold.uri("shop"));
    let mut shell = pagefold.client("sqlite3").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let script = format!(".load {}\n.open {uri}\nBEGIN; SELECT count(*) FROM t;\n", library.display());
    shell.stdin.as_ref().unwrap().write_all(script.as_bytes()).unwrap();
    shell.stdout.as_mut().unwrap().read_exact(&mut [0; 4]).unwrap();
    db.run(FILL);
    expire(&pagefold, "shop");
    assert!(pack_bytes(&pagefold) * 10 > fresh * 13);

    shell.kill().unwrap();
    shell.wait().unwrap();
    eventually("its snapshot was collected", || pack_bytes(&pagefold) * 10 <= fresh * 13);
}

#[test]
fn history_is_kept_forked_restored_and_collected_in_ceph() {
    let pagefold = Pagefold::cluster(&[]);
    let stored =
        |name| pagefold.command(&["info", name, "--json"]).parse::<Value>().unwrap()["stored"].as_u64();
    let db = pagefold.open("shop");
    db.run(FILL);
    pagefold.command(&["gc", "shop"]);
    let (time, digest, fresh) = (time_of(&db), db.text(DIGEST), stored("shop").unwrap());
    db.run(&format!("{FILL}; CREATE INDEX by_body ON t(body); VACUUM"));
    assert_eq!(open_at(&pagefold, "shop", &time).unwrap().text(DIGEST), digest);

    pagefold.command(&["fork", "shop", "trial", "--at", &time]);
    pagefold.command(&["restore", "shop", "--at", &time]);
    expire(&pagefold, "shop");
    eventually("the past was collected", || stored("shop").unwrap() * 10 <= fresh * 13);
    for name in ["shop", "trial"] {
        assert_eq!(pagefold.open(name).text(DIGEST), digest);
        pagefold.command(&["verify", name]);
        pagefold.command(&["drop", name, "--forever", "--yes"]);
    }
}

#[test]
fn a_fork_copies_nothing_goes_its_own_way_and_outlives_its_parent() {
    let pagefold = Pagefold::serve();
    let parent = pagefold.open("shop");
    parent.run(FILL);
    let (time, digest) = (time_of(&parent), parent.text(DIGEST));
    parent.run("UPDATE t SET body = 'parent' WHERE id = 1");
    pagefold.command(&["gc", "shop"]);
    let stored = pack_bytes(&pagefold);
    pagefold.command(&["fork", "shop", "trial", "--at", &time, "--same-tenant"]);
    assert_eq!(pack_bytes(&pagefold), stored);
    assert!(!pagefold.client(binary()).args(["fork", "shop", "trial"]).output().unwrap().status.success());

    parent.run(FILL);
    expire(&pagefold, "shop");
    pagefold.command(&["drop", "shop", "--forever", "--yes"]);
    let fork = pagefold.open("trial");
    assert_eq!(fork.text(DIGEST), digest);
    fork.run("DELETE FROM t WHERE id > 1000");
    fork.check();
    pagefold.command(&["verify", "trial"]);
    pagefold.command(&["drop", "trial", "--forever", "--yes"]);
    assert_eq!(pack_bytes(&pagefold), 0);
    let left = pagefold_tests::files_in(&pagefold.data().join("packs"));
    let bytes: u64 = left.iter().flat_map(fs::metadata).map(|file| file.len()).sum();
    assert!(bytes < 2000, "more than names and times is left: {left:?}");
}

#[test]
fn a_restore_is_a_new_commit_equal_to_an_old_one_whatever_came_between() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    let state = |db: &Connection| {
        let numbers =
            ["page_count", "freelist_count", "page_size"].map(|name| db.number(&format!("PRAGMA {name}")));
        (numbers, db.text(DIGEST), db.number("SELECT count(*) FROM sqlite_schema"))
    };
    let mut states = Vec::new();
    for change in [
        FILL,
        "UPDATE t SET body = randomblob(1000) WHERE id = 5",
        "DELETE FROM t WHERE id BETWEEN 100 AND 1500",
        "CREATE INDEX by_body ON t(body)",
        "VACUUM",
        "PRAGMA page_size = 1024; VACUUM; DELETE FROM t WHERE id > 1700",
        "PRAGMA page_size = 16384; VACUUM",
    ] {
        db.run(change);
        states.push((db.version(), state(&db)));
    }
    // Every state after every other.
    for (version, then) in states.iter().flat_map(|from| states.iter().flat_map(move |to| [from, to])) {
        pagefold.command(&["restore", "shop", "--version", &version.to_string()]);
        assert_eq!(state(&db), *then);
        db.check();
        pagefold.command(&["verify", "shop"]);
    }
    for (version, then) in &states {
        assert_eq!(state(&connect(&format!("{}&version={version}", pagefold.uri("shop"))).unwrap()), *then);
    }
}

#[test]
fn a_connection_that_sleeps_through_a_restore_does_not_keep_the_abandoned_schema() {
    let pagefold = Pagefold::serve();
    let (db, sleeper) = (pagefold.open("shop"), pagefold.open("shop"));
    db.run(FILL);
    let time = time_of(&db);
    sleeper.run("CREATE TABLE abandoned(a)");
    pagefold.command(&["restore", "shop", "--at", &time]);
    db.run("CREATE TABLE kept(a)");
    assert!(sleeper.execute_batch("INSERT INTO abandoned VALUES (1)").is_err());
    assert_eq!(db.number("SELECT count(*) FROM kept"), 0);
}

#[test]
fn a_connection_that_sleeps_through_a_restore_does_not_keep_an_abandoned_full_text_setting() {
    let pagefold = Pagefold::serve();
    let (db, sleeper) = (pagefold.open("shop"), pagefold.open("shop"));
    db.run("CREATE VIRTUAL TABLE ft USING fts5(title, body)");
    db.run("INSERT INTO ft VALUES ('boat', 'x'), ('x', 'boat'), ('y', 'y'), ('y', 'y'), ('y', 'y')");
    let version = db.version().to_string();
    let best = "SELECT rowid FROM ft WHERE ft MATCH 'boat' ORDER BY rank LIMIT 1";
    db.run("INSERT INTO ft(ft, rank) VALUES ('rank', 'bm25(1, 10)')");
    assert_eq!(sleeper.number(best), 2);
    pagefold.command(&["restore", "shop", "--version", &version]);
    pagefold.open("shop").run("INSERT INTO ft(ft, rank) VALUES ('rank', 'bm25(10, 1)')");
    assert_eq!(sleeper.number(best), 1);
}

#[test]
fn a_damaged_pack_gives_an_error() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run(FILL);
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();
    let pack = pagefold.packs().into_iter().max_by_key(|pack| pack.metadata().unwrap().len());
    let (pack, mut bytes) = pack.map(|pack| (pack.clone(), fs::read(pack).unwrap())).unwrap();
    bytes[1_000_000] ^= 1;
    fs::write(pack, bytes).unwrap();
    pagefold.start();

    let db = connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap();
    assert!(db.query_row(DIGEST, [], |row| row.get::<_, String>(0)).is_err());
    assert!(db.text("PRAGMA pagefold_error").contains("checksum"));
    let verify = pagefold.client(binary()).args(["verify", "shop"]).output().unwrap();
    assert!(!verify.status.success() && String::from_utf8_lossy(&verify.stderr).contains("damaged"));
}

/// A connection with another page cache than `Pagefold::open` gives, so that its pages come from the server.
fn open_uncached(pagefold: &Pagefold, name: &str, parameters: &str) -> Connection {
    connect(&(pagefold.uri(name).replace("127.0.0.1", "localhost") + parameters)).unwrap()
}

#[test]
fn a_snapshot_that_is_queried_all_the_time_outlives_the_window() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    pagefold.command(&["gc", "shop"]);
    let digest = db.text(DIGEST);
    let snapshot = open_uncached(&pagefold, "shop", &format!("&version={}", db.version()));
    db.run(FILL);
    // Longer than the pin lasts that comes with opening it.
    let until = Instant::now() + Duration::from_secs(35);
    while Instant::now() < until {
        assert_eq!(snapshot.number("SELECT min(id) FROM t"), 1);
        thread::sleep(Duration::from_millis(50));
    }
    expire(&pagefold, "shop");
    assert_eq!(snapshot.text(DIGEST), digest);
}

#[test]
fn a_cursor_keeps_its_snapshot_when_a_write_beside_it_is_rolled_back() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    let db = pagefold.open("shop");
    db.run(FILL);
    pagefold.command(&["gc", "shop"]);
    let (digest, reader) = (db.text(DIGEST), open_uncached(&pagefold, "shop", ""));
    reader.run("BEGIN IMMEDIATE");
    let mut query = reader.prepare("SELECT hex(substr(body, 1, 4)) FROM t").unwrap();
    let mut rows = query.query_map([], |row| row.get::<_, String>(0)).unwrap();
    let first = rows.next().unwrap();
    db.run(FILL);
    expire(&pagefold, "shop");

    reader.run("ROLLBACK");
    pagefold.command(&["gc", "shop"]);
    let read: Vec<_> = [first].into_iter().chain(rows).map(Result::unwrap).collect();
    assert_eq!(read.join(","), digest);
}

#[test]
fn a_reader_past_the_window_does_not_fill_the_history() {
    let pagefold = Pagefold::serve_with(&["--max-history-size", "1MB"]);
    let [db, reader] = ["shop"; 2].map(|name| pagefold.open(name));
    db.run(
        "CREATE TABLE t(v); CREATE TABLE unread(v); INSERT INTO t VALUES (1); INSERT INTO unread VALUES (1)",
    );
    reader.run("BEGIN");
    assert_eq!(reader.number("SELECT v FROM t"), 1);
    pagefold.command(&["retention", "shop", "1s"]);
    db.run("UPDATE unread SET v = 2");
    db.run(&"UPDATE t SET v = randomblob(400000);".repeat(3));
    pagefold.command(&["gc", "shop"]);
    db.run("UPDATE t SET v = 2");
    assert_eq!(reader.number("SELECT v FROM unread"), 1);
}
