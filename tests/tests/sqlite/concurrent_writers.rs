//! The same corners while others write. A concurrent writer is shown a different file: it has no
//! free list, and its new pages get other numbers when it commits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use pagefold_tests::{Pagefold, Sql, connect, is_busy, retry};
use rusqlite::Connection;
use rusqlite::backup::Backup;

const SCHEMA: &str = "CREATE TABLE mine(id INTEGER PRIMARY KEY, body); CREATE INDEX by_body ON mine(body)";
const CONTENT: &str =
    "SELECT coalesce(group_concat(id || ':' || length(body) || substr(body, -9)), '') FROM mine";

/// Adds rows that are the same on every database, some of them on overflow pages.
fn grow(rows: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT coalesce(max(id), 0) + 1 FROM mine UNION ALL SELECT i + 1 FROM n LIMIT {rows})
         INSERT INTO mine SELECT i, printf('%.*c', i * 997 % 6000, 'x') || i FROM n"
    )
}

/// Runs `work` with a Pagefold database and a private copy of it, which it must keep equal.
fn beside_other_writers(work: impl FnOnce(&Connection, &Connection)) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let pagefold = Pagefold::serve();
    let (db, model) = (pagefold.open("db"), connect(":memory:").unwrap());
    both(&db, &model, SCHEMA);
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        for table in ["a", "b", "c"] {
            let (other, stop) = (pagefold.open("db"), &stop);
            db.run(&format!("CREATE TABLE {table}(id INTEGER PRIMARY KEY, body)"));
            let churn = format!(
                "BEGIN IMMEDIATE; INSERT INTO {table}(body) VALUES (randomblob(5000));
                 DELETE FROM {table} WHERE id <= last_insert_rowid() - 20; COMMIT"
            );
            scope.spawn(move || {
                let rounds = (0..100_000).take_while(|_| !stop.load(Ordering::Relaxed));
                let commits = rounds.map(|_| retry(&other, || other.execute_batch(&churn))).count();
                assert_eq!(
                    other.number(&format!("SELECT coalesce(max(id), 0) FROM {table}")),
                    commits as i64
                );
            });
        }
        let _stop = Stop(&stop);
        work(&db, &model);
    });
    let fresh = pagefold.open("db");
    assert!(fresh.text(CONTENT) == model.text(CONTENT));
    fresh.check();
}

#[track_caller]
fn both(db: &Connection, model: &Connection, sql: &str) {
    retry(db, || db.execute_batch(sql));
    model.run(sql);
    assert!(db.text(CONTENT) == model.text(CONTENT), "{sql}");
    db.check();
}

#[test]
fn spills_savepoints_and_rollbacks_leave_a_sound_database() {
    beside_other_writers(|db, model| {
        let (few, many, shrink) = (grow(5), grow(120), "DELETE FROM mine WHERE id % 5 < 3");
        for (mode, secure) in [("delete", 0), ("memory", 1), ("persist", 1), ("truncate", 0)] {
            db.run(&format!(
                "PRAGMA journal_mode = {mode}; PRAGMA secure_delete = {secure}; PRAGMA cache_size = 8"
            ));
            for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
                for body in [
                    format!("{many}; {shrink}; COMMIT"),
                    format!("{shrink}; {many}; ROLLBACK"),
                    format!("{few}; SAVEPOINT x; {many}; {shrink}; ROLLBACK TO x; {few}; COMMIT"),
                    format!("SAVEPOINT x; {many}; ROLLBACK TO x; COMMIT"),
                    format!("{many}; DELETE FROM mine WHERE id > (SELECT max(id) - 120 FROM mine); COMMIT"),
                ] {
                    both(db, model, &format!("{begin}; {body}"));
                }
            }
        }
    });
}

#[test]
fn vacuum_and_schema_changes_leave_a_sound_database() {
    beside_other_writers(|db, model| {
        for size in [4096, 1024, 16384, 512, 4096] {
            both(db, model, &grow(150));
            both(db, model, "DELETE FROM mine WHERE id % 3 = 0");
            both(
                db,
                model,
                "BEGIN IMMEDIATE; DROP INDEX by_body; CREATE TABLE copy AS SELECT * FROM mine; COMMIT",
            );
            both(db, model, "CREATE INDEX IF NOT EXISTS by_body ON mine(body)");
            both(
                db,
                model,
                "BEGIN; DELETE FROM mine; INSERT INTO mine SELECT * FROM copy; DROP TABLE copy; COMMIT",
            );
            both(db, model, "ANALYZE");
            both(db, model, &format!("PRAGMA page_size = {size}; VACUUM"));
        }
    });
}

#[test]
fn a_write_under_an_open_cursor_is_saved_or_busy() {
    beside_other_writers(|db, model| {
        both(db, model, &grow(50));
        let mut select = db.prepare("SELECT id, length(body) FROM mine WHERE id <= 50").unwrap();
        for begin in ["BEGIN IMMEDIATE", "BEGIN", "SELECT 1 WHERE 0"].repeat(10) {
            retry(db, || db.execute_batch(begin));
            let mut rows = select.query([]).unwrap();
            for id in 1..=50 {
                assert_eq!(rows.next().unwrap().unwrap().get::<_, i64>(0).unwrap(), id);
                if id % 10 == 1 {
                    let commit = if db.is_autocommit() { "" } else { "COMMIT" };
                    match db.execute_batch(&format!("{}; {commit}", grow(3))) {
                        Ok(()) => model.run(&grow(3)),
                        Err(error) => assert!(is_busy(&error), "{error}"),
                    }
                    if !db.is_autocommit() {
                        db.run("ROLLBACK");
                    }
                    assert!(db.text(CONTENT) == model.text(CONTENT));
                }
            }
        }
    });
}

#[test]
fn a_backup_and_an_integrity_check_see_a_whole_file() {
    beside_other_writers(|db, model| {
        for _ in 0..10 {
            both(db, model, &format!("BEGIN; {}; DELETE FROM mine WHERE id % 4 = 0; COMMIT", grow(40)));
            // In one transaction its steps all see the same version, however much is written meanwhile.
            let mut copy = connect(":memory:").unwrap();
            db.run("BEGIN; SELECT 1 FROM mine WHERE 0");
            Backup::new(db, &mut copy).unwrap().run_to_completion(7, Default::default(), None).unwrap();
            db.run("COMMIT");
            copy.check();
            assert!(copy.text(CONTENT) == model.text(CONTENT));

            for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
                retry(db, || {
                    db.execute_batch(begin)?;
                    assert_eq!(db.query_row("PRAGMA quick_check", [], |row| row.get::<_, String>(0))?, "ok");
                    db.execute_batch(&format!("{}; ROLLBACK", grow(1)))
                });
            }
        }
    });
}
