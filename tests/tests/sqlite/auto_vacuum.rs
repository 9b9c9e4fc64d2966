//! SQLite does its own `auto_vacuum`, and every writer of such a database takes the lock.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, code, retry};
use rusqlite::Connection;
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_ERROR};

use crate::{digest, fill};

fn counts(db: &Connection) -> [i64; 3] {
    ["auto_vacuum", "page_count", "freelist_count"].map(|name| db.number(&format!("PRAGMA {name}")))
}

/// A server on which every writer of an ordinary database is shown padding, and goes by rows.
fn crowded() -> Pagefold {
    Pagefold::serve_with(&["--force-rows"])
}

#[test]
fn writers_that_race_leave_sound_pointer_maps_and_meet_no_conflict() {
    let pagefold = crowded();
    for mode in ["full", "incremental"] {
        pagefold.open(mode).run(&format!(
            "PRAGMA page_size = 512; PRAGMA auto_vacuum = {mode};
             CREATE TABLE t(id INTEGER PRIMARY KEY, body UNIQUE); CREATE TABLE total AS SELECT 0 AS n"
        ));
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    for _ in 0..10 {
                        // A new connection knows nothing of the database as it begins.
                        let db = pagefold.open(mode);
                        db.busy_timeout(Duration::from_secs(60)).unwrap();
                        db.run(
                            "BEGIN IMMEDIATE; UPDATE total SET n = (SELECT n FROM total) + 1;
                             INSERT INTO t(body) VALUES (randomblob(9000)), (randomblob(40)); COMMIT;
                             DELETE FROM t WHERE id = (SELECT min(id) FROM t); PRAGMA incremental_vacuum(1)",
                        );
                        assert_eq!(db.stat("conflicts") + db.stat("row_commits"), 0);
                    }
                });
            }
        });
        let db = pagefold.open(mode);
        assert_eq!([db.number("SELECT n FROM total"), db.number("SELECT count(*) FROM t")], [40, 40]);
        db.check();
        pagefold.command(&["verify", mode]);
    }
}

#[test]
fn a_writer_that_began_before_the_pointer_maps_were_made_loses_and_then_takes_the_lock() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0s"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    fill(&db, 100);
    db.run("BEGIN IMMEDIATE; INSERT INTO big(body) VALUES (zeroblob(20000))");
    retry(&other, || other.execute_batch("PRAGMA auto_vacuum = FULL; VACUUM"));
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK; BEGIN IMMEDIATE; INSERT INTO big(body) VALUES (zeroblob(20000))");
    other.busy_timeout(Duration::from_millis(20)).unwrap();
    assert_eq!(code(other.execute_batch("DELETE FROM big WHERE id = 1")), SQLITE_BUSY);
    db.run("COMMIT");
    other.check();

    other.run("PRAGMA auto_vacuum = NONE; VACUUM");
    (0..3).for_each(|_| db.run("UPDATE big SET body = randomblob(9) WHERE id = 1"));
    assert!(db.stat("row_commits") > 0);
}

#[test]
fn a_backup_from_a_file_keeps_the_mode() {
    let pagefold = crowded();
    let (source, mut db) = (Connection::open_in_memory().unwrap(), pagefold.open("db"));
    fill(&db, 10);
    source.run("PRAGMA auto_vacuum = FULL; CREATE TABLE t AS SELECT zeroblob(50000)");
    rusqlite::backup::Backup::new(&source, &mut db).unwrap().step(-1).unwrap();
    [&source, &db].iter().for_each(|it| it.run("DELETE FROM t"));
    assert_eq!(counts(&pagefold.open("db")), counts(&source));
    db.check();
}

#[test]
fn the_commands_follow_rows_and_tables_whose_pages_have_moved() {
    let pagefold = crowded();
    let db = pagefold.open("db");
    db.run("PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL; CREATE TABLE first AS SELECT zeroblob(9000)");
    fill(&db, 300);
    let mut past = vec![(db.version().to_string(), digest(&db), counts(&db))];
    for sql in [
        "DELETE FROM big WHERE id < 40",
        "DROP TABLE first",
        "UPDATE big SET body = randomblob(1000) WHERE id = 299",
        "CREATE TABLE later AS SELECT zeroblob(9000); DELETE FROM big WHERE id % 7 = 0",
    ] {
        db.run(sql);
        past.push((db.version().to_string(), digest(&db), counts(&db)));
    }
    for (pair, file) in past.windows(2).zip(["a", "b", "c", "d"]) {
        let [(from, before, counted), (to, after, _)] = pair else { unreachable!() };
        pagefold.command(&["export", "db", file, "--version", from]);
        pagefold.command(&["verify", "db", "--file", file, "--version", from]);
        let exported = Connection::open(pagefold.path(file)).unwrap();
        exported.check();
        assert_eq!((&digest(&exported), &counts(&exported)), (before, counted));
        exported.run(&pagefold.command(&["diff", "db", "--from", from, "--to", to, "--sql"]));
        assert_eq!(&digest(&exported), after);
    }
    let changes = |id| {
        let blamed = pagefold.command(&["blame", "db", "big", id, "--json"]);
        serde_json::from_str::<Vec<serde_json::Value>>(&blamed).unwrap().len()
    };
    assert_eq!([changes("299"), changes("300")], [2, 1]);

    let (version, rows, counted) = &past[0];
    pagefold.command(&["fork", "db", "fork", "--version", version]);
    pagefold.command(&["restore", "db", "--version", version]);
    for name in ["db", "fork"] {
        let db = pagefold.open(name);
        assert_eq!((&digest(&db), &counts(&db)), (rows, counted));
        db.run("DELETE FROM big WHERE id > 100");
        assert!(counts(&db)[1] < counted[1] / 2);
        db.check();
        pagefold.command(&["gc", name]);
        pagefold.command(&["verify", name]);
    }
}

#[test]
fn counts_that_would_never_fall_are_refused_until_the_database_is_vacuumed() {
    let pagefold = Pagefold::serve();
    fill(&Connection::open(pagefold.path("file")).unwrap(), 10);
    // This is how a release that kept no pointer maps noted the mode.
    OpenOptions::new().write(true).open(pagefold.path("file")).unwrap().write_all_at(&[1], 72).unwrap();
    pagefold.command(&["import", "file", "db"]);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    for name in ["page_count", "freelist_count"] {
        let refused = db.query_row(&format!("PRAGMA {name}"), [], |_| Ok(()));
        assert!(refused.as_ref().unwrap_err().to_string().contains("VACUUM"));
        assert_eq!(code(refused), SQLITE_ERROR);
    }
    db.run("DELETE FROM big");
    other.run("PRAGMA auto_vacuum = FULL; VACUUM");
    assert_eq!([db.number("PRAGMA page_count"), db.number("PRAGMA freelist_count")], [3, 0]);
}
