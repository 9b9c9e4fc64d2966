//! An index is built while others write its table.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy, is_rerun_with, retry};
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ErrorCode, Result};

use crate::{LONG_LEASE, up_to};

/// A table of some 4,000 pages, in which one row in four overflows, and whose rows are older than its last column.
fn table(pagefold: &Pagefold, name: &str, layout: &str) -> Connection {
    let db = pagefold.open(name);
    db.run(&format!(
        "PRAGMA page_size = 512; CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT, r REAL, pad, last, g AS (a || r)) {layout};
         INSERT INTO t {} SELECT i, 'k' || i, i % 7, zeroblob(iif(i % 4, 40, 1500)), 100 FROM n;
         ALTER TABLE t ADD late DEFAULT 5",
        up_to(4000)
    ));
    db.busy_timeout(Duration::from_secs(60)).unwrap();
    db
}

/// Runs a statement, and late in its scan has another connection try some changes. Returns what became of each.
fn beside(
    pagefold: &Pagefold,
    name: &str,
    db: &mut Connection,
    build: &str,
    changes: &str,
) -> [Result<()>; 2] {
    let ((sender, outcome), changes) = (std::sync::mpsc::channel(), changes.to_owned());
    let mut other = Some(pagefold.open(name)).inspect(|other| other.busy_timeout(Duration::ZERO).unwrap());
    let interfere =
        move || other.take().is_some_and(|other| sender.send(other.execute_batch(&changes)).is_err());
    db.progress_handler(20_000, Some(interfere)).unwrap();
    let built = db.execute_batch(build);
    db.progress_handler(0, None::<fn() -> bool>).unwrap();
    [built, outcome.try_recv().unwrap()]
}

#[test]
fn every_kind_of_index_catches_up_with_every_kind_of_change() {
    if is_rerun_with("PAGEFOLD_ONLINE_INDEX", "1") {
        return;
    }
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    // The first changes only overflow pages, and the second has two rows trade their unique keys.
    let changes = "UPDATE t SET last = last + 1 WHERE id IN (400, 800);
        UPDATE t SET a = iif(a = 'k5', 'k3001', 'k5') WHERE id IN (5, 3001);
        UPDATE t SET a = NULL, late = random(), r = r + 0.5 WHERE id BETWEEN 2000 AND 2030;
        DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id > 1000 LIMIT 100);
        INSERT INTO t SELECT (SELECT max(id) FROM t) + id, hex(randomblob(9 * id)), 2, pad, 1, 0 FROM t WHERE id < 60";
    for (name, layout) in [("rowids", ""), ("keys", "WITHOUT ROWID")] {
        let mut db = table(&pagefold, name, layout);
        let indexes = [
            "INDEX i ON t(last)",
            "UNIQUE INDEX i ON t(a COLLATE NOCASE DESC, last - last)",
            "INDEX IF NOT EXISTS i ON t(lower(a), r * 2, last)",
            "INDEX i ON t(r, g, late) WHERE last > 1",
        ];
        for index in indexes {
            assert_eq!(
                beside(&pagefold, name, &mut db, &format!("CREATE {index}"), changes),
                [Ok(()), Ok(())]
            );
            db.check();
            db.run("DROP INDEX i");
        }
        assert_eq!((db.stat("online_indexes"), db.stat("conflicts")), (4, 0));
    }
}

#[test]
fn a_row_that_sqlite_would_have_refused_gives_its_own_error() {
    if is_rerun_with("PAGEFOLD_ONLINE_INDEX", "1") {
        return;
    }
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let mut db = table(&pagefold, "db", "");
    let cases = [
        (
            "CREATE UNIQUE INDEX i ON t(a COLLATE NOCASE, last)",
            "UPDATE t SET a = 'K9' WHERE id = 3000",
            ErrorCode::ConstraintViolation,
        ),
        ("CREATE INDEX i ON t(json(last))", "UPDATE t SET last = '{' WHERE id = 1", ErrorCode::Unknown),
    ];
    for (build, change, code) in cases {
        let [built, changed] = beside(&pagefold, "db", &mut db, build, change);
        assert_eq!((built.unwrap_err().sqlite_error_code(), changed), (Some(code), Ok(())));
        assert_eq!((db.number("SELECT count(*) FROM sqlite_schema"), db.stat("locked_database")), (1, 0));
    }
}

#[test]
fn an_index_that_could_come_out_otherwise_is_built_under_the_lock_of_its_table() {
    if is_rerun_with("PAGEFOLD_ONLINE_INDEX", "1") {
        return;
    }
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let mut db = table(&pagefold, "db", "");
    db.create_scalar_function("lower", 1, FunctionFlags::SQLITE_DETERMINISTIC, |_| Ok(7)).unwrap();
    for build in ["CREATE INDEX i ON t(lower(a), last)", "BEGIN; CREATE INDEX j ON t(last); COMMIT"] {
        let [built, changed] = beside(&pagefold, "db", &mut db, build, "UPDATE t SET a = 'x' WHERE id = 1");
        assert!(built.is_ok() && is_busy(&changed.unwrap_err()), "{build}");
    }
    db.check();
}

#[test]
fn the_pages_that_an_index_has_staged_in_vain_are_free_in_every_copy_of_the_history() {
    if is_rerun_with("PAGEFOLD_ONLINE_INDEX", "1") {
        return;
    }
    let mut pagefold = Pagefold::serve();
    let (db, is_over) = (table(&pagefold, "db", ""), &AtomicBool::new(false));
    thread::scope(|scope| {
        for other in [(); 3].map(|()| pagefold.open("db")) {
            scope.spawn(move || {
                for _ in (0..100_000).take_while(|_| !is_over.load(Relaxed)) {
                    let update =
                        format!("UPDATE t SET a = hex(randomblob(3)) WHERE id = {}", fastrand::u32(1..4000));
                    retry(&other, || other.execute_batch(&update));
                }
            });
        }
        let built = (0..3).try_for_each(|n| db.execute_batch(&format!("CREATE INDEX i{n} ON t(a, pad)")));
        is_over.store(true, Relaxed);
        built.unwrap();
    });
    assert!(db.stat("online_indexes") > 0 && db.number("PRAGMA freelist_count") > 0);
    for _ in 0..2 {
        pagefold.kill();
        pagefold.start();
        pagefold.command(&["verify", "db"]);
        pagefold.command(&["gc", "db"]);
    }
    pagefold.command(&["fork", "db", "copy"]);
    pagefold.open("copy").check();
}
