//! A running server whose pack store or disk fails it, as stock SQLite sees that.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use pagefold_tests::{Pagefold, Sql, binary, code, connect, is_busy, output};
use rusqlite::Connection;
use rusqlite::ffi::SQLITE_BUSY;

fn break_pack_store(pagefold: &Pagefold) {
    let packs = pagefold.data().join("packs");
    fs::rename(&packs, pagefold.path("away")).unwrap();
    fs::write(&packs, "not a folder").unwrap();
}

fn mend_pack_store(pagefold: &Pagefold) {
    let packs = pagefold.data().join("packs");
    fs::remove_file(&packs).unwrap();
    fs::rename(pagefold.path("away"), &packs).unwrap();
}

/// Ends a statement whose row is out, and mends the pack store once that has failed it.
fn mend_once_overdue(pagefold: &Pagefold, end: impl FnOnce()) {
    thread::scope(|scope| {
        scope.spawn(|| {
            let deadline = Instant::now() + Duration::from_secs(120);
            while pagefold.counter("overdue_commit_tries") == 0 {
                assert!(Instant::now() < deadline, "the statement has not been tried again");
                thread::sleep(Duration::from_millis(50));
            }
            mend_pack_store(pagefold);
        });
        end();
    });
}

/// Commits rows that do not compress until one is refused, and returns how many were saved and why no more.
fn insert_until_refused(db: &Connection) -> (i64, String) {
    for saved in 0..1000 {
        if let Err(error) = db.execute_batch("INSERT INTO t VALUES (randomblob(700000))") {
            let why = db.text("PRAGMA pagefold_error");
            assert!(is_busy(&error), "{error}: {why}");
            return (saved, why);
        }
    }
    panic!("the log has no bound");
}

/// Checks that commits resume unaided, and that a crash then finds exactly those that were acknowledged.
fn check_recovery(mut pagefold: Pagefold, db: Connection, rows: i64) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while let Err(error) = db.execute_batch("INSERT INTO t VALUES (randomblob(700000))") {
        assert!(is_busy(&error) && Instant::now() < deadline, "{}", db.text("PRAGMA pagefold_error"));
        thread::sleep(Duration::from_millis(100));
    }
    pagefold.kill();
    pagefold.start();
    pagefold.command(&["verify", "shop"]);
    // Another address has another cache.
    let db = connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap();
    assert_eq!(db.number("SELECT count(*) FROM t"), rows + 1);
    db.check();
}

#[test]
fn without_the_pack_store_commits_go_on_until_a_bound_and_none_is_lost() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(body)");
    pagefold.command(&["gc", "shop"]);
    break_pack_store(&pagefold);

    let (saved, why) = insert_until_refused(&db);
    assert!(saved > 300 && why.contains("pack store"), "after {saved} commits: {why}");
    assert_eq!(db.number("SELECT count(*) FROM t"), saved);

    // A commit that finds the log full waits for as long as its busy timeout says.
    db.busy_timeout(Duration::from_secs(120)).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            mend_pack_store(&pagefold);
        });
        db.run("INSERT INTO t VALUES (randomblob(700000))");
    });
    check_recovery(pagefold, db, saved + 1);
}

#[test]
fn a_row_that_is_out_waits_for_room_in_the_log() {
    const COUNT: &str = "UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n";
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease=60s", "--metrics=+1"]);
    let (db, filler) = (pagefold.open("shop"), pagefold.open("shop"));
    db.run("CREATE TABLE t(body); CREATE TABLE counter(id INTEGER PRIMARY KEY, n); INSERT INTO counter VALUES (1, 0)");
    // These are short enough to go as rows, and so to pass a predicate lock.
    let fill = || filler.execute("INSERT INTO t VALUES (randomblob(400000))", []);
    for _ in 0..5 {
        db.query_row(COUNT, [], |_| Ok(())).unwrap();
        fill().unwrap();
    }
    pagefold.command(&["gc", "shop"]);
    break_pack_store(&pagefold);

    let mut count = db.prepare(COUNT).unwrap();
    let mut rows = count.raw_query();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    assert!((0..4000).any(|_| fill().is_err()), "the log has no bound");
    let why = filler.text("PRAGMA pagefold_error");
    assert!(why.contains("pack store"), "{why}");
    mend_once_overdue(&pagefold, || drop(rows));
    assert_eq!(filler.number("SELECT n FROM counter"), given);
}

#[test]
fn a_row_that_is_out_waits_for_the_pages_that_a_full_text_index_reads_as_it_flushes() {
    let mut pagefold = Pagefold::serve_with(&["--turn-lease=60s", "--metrics=+1"]);
    pagefold.open("shop").run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, body); CREATE VIRTUAL TABLE words USING fts5(body);
         CREATE TRIGGER add_words AFTER INSERT ON t BEGIN INSERT INTO words(rowid, body) VALUES (new.id, new.body); END;
         WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 50000)
         INSERT INTO t(body) SELECT hex(randomblob(20)) FROM ids",
    );
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();
    pagefold.start();
    // Another address has another cache.
    let db = connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap();
    let mut add = db.prepare("INSERT INTO t(body) VALUES ('hello') RETURNING id").unwrap();
    let mut rows = add.raw_query();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    break_pack_store(&pagefold);
    mend_once_overdue(&pagefold, || drop(rows));
    assert_eq!(db.number("SELECT rowid FROM words('hello')"), given);
}

/// With extended result codes, which Python lacks, a module passes on the file's very code.
#[test]
fn a_full_text_index_that_cannot_read_at_commit_leaves_the_transaction_open() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE VIRTUAL TABLE notes USING fts5(note);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
         INSERT INTO notes SELECT hex(randomblob(200)) FROM n;
         INSERT INTO notes(notes, rank) VALUES ('crisismerge', 2)",
    );
    // The flush has to read and merge segments, and another address has another cache.
    let db = connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap();
    db.run("BEGIN; INSERT INTO notes VALUES ('word')");
    let changes = db.total_changes();
    pagefold.kill();
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    assert!(!db.is_autocommit());
    assert!(db.total_changes() < changes + 50, "the merge did not fail");
}

/// Runs the test again, in a namespace in which it can have a small disk. Says whether this is that run.
fn is_on_small_disk() -> bool {
    const INSIDE: &str = "PAGEFOLD_TEST_SMALL_DISK";
    if env::var_os(INSIDE).is_none() {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount"]);
            command
        };
        if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
            pagefold_tests::skip("this machine allows no mount namespace");
            return false;
        }
        binary();
        let disk = tempfile::tempdir().unwrap();
        let script = r#"mount -t tmpfs -o size=200m small "$TMPDIR" && exec "$0" --exact "$1""#;
        let mut again = unshare();
        again.args(["sh", "-c", script]).arg(env::current_exe().unwrap()).args(thread::current().name());
        assert!(output(again.env(INSIDE, "1").env("TMPDIR", disk.path())).contains("1 passed"));
        return false;
    }
    true
}

#[test]
fn a_server_whose_disk_fills_refuses_commits_serves_reads_and_recovers() {
    if !is_on_small_disk() {
        return;
    }
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(body)");
    let mut ballast = fs::File::create(pagefold.path("ballast")).unwrap();
    io::copy(&mut io::Read::take(io::repeat(1), 140 << 20), &mut ballast).unwrap();

    let (saved, why) = insert_until_refused(&db);
    assert!(saved > 0 && why.contains("the disk is full"), "after {saved} commits: {why}");
    assert_eq!(db.number("SELECT count(*) FROM t"), saved);

    // Something else takes the reserve too, down to the last byte.
    assert_eq!(io::copy(&mut io::repeat(1), &mut ballast).unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert_eq!(insert_until_refused(&db).0, 0);

    ballast.set_len(0).unwrap();
    check_recovery(pagefold, db, saved);
}

#[test]
fn a_disk_that_is_full_of_expired_history_empties_by_itself() {
    if !is_on_small_disk() {
        return;
    }
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(body)");
    // 70 MB, of which no second copy would fit once the disk is full.
    let write =
        |row: u32| db.execute("REPLACE INTO t(rowid, body) VALUES (?, randomblob(200000))", [row % 350]);
    assert!((0..5000).any(|row| write(row).is_err_and(|error| is_busy(&error))));
    pagefold.command(&["retention", "shop", "2s"]);
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(180);
    for row in 0..200 {
        while let Err(error) = write(row) {
            assert!(is_busy(&error) && std::time::Instant::now() < deadline, "{error}");
            thread::sleep(std::time::Duration::from_millis(200));
        }
    }
    pagefold.command(&["verify", "shop"]);
}

#[test]
fn no_commit_of_any_size_takes_the_reserve_of_the_disk() {
    if !is_on_small_disk() {
        return;
    }
    let pagefold = Pagefold::serve();
    let [db, other] = ["shop", "other"].map(|name| pagefold.open(name));
    [&db, &other].iter().for_each(|db| db.run("CREATE TABLE t(body)"));
    let mut ballast = fs::File::create(pagefold.path("ballast")).unwrap();
    io::copy(&mut io::Read::take(io::repeat(1), 160 << 20), &mut ballast).unwrap();
    let insert = |size| db.execute("INSERT INTO t VALUES (randomblob(?))", [size]);
    assert!(is_busy(&insert(60_000_000).unwrap_err()));
    assert!((0..100).any(|_| insert(1_000_000).is_err_and(|error| is_busy(&error))));
    let disk = rustix::fs::statvfs(pagefold.data()).unwrap();
    assert!(disk.f_bavail * disk.f_frsize > 4 << 20);
    assert_eq!(other.number("SELECT count(*) FROM t"), 0);
    pagefold.command(&["drop", "shop", "--forever", "--yes"]);
}
