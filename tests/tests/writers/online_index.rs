//! An index is built or dropped while others write its table.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, is_busy, retry};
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

/// The first index needs no staging, and the second has overflow pages. Others take the pages that leave either.
#[test]
fn a_dropped_index_frees_just_the_pages_that_it_has_when_it_commits() {
    let mut pagefold = Pagefold::serve();
    let mut db = table(&pagefold, "db", "");
    db.run("CREATE TABLE visits(id INTEGER PRIMARY KEY AUTOINCREMENT, body); CREATE INDEX kept ON t(last)");
    let changes = "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id > 1000 LIMIT 100);
        INSERT INTO visits VALUES (NULL, randomblob(90000));
        UPDATE t SET pad = randomblob(length(pad)) WHERE id BETWEEN 2000 AND 2030;
        INSERT INTO t SELECT (SELECT max(id) FROM t) + id, hex(randomblob(9 * id)), 2, pad, 1, 0 FROM t WHERE id < 60";
    for key in ["a", "a, pad, pad"] {
        db.run(&format!("CREATE INDEX i ON t({key}); ANALYZE"));
        let (other, (sender, outcome)) = (pagefold.open("db"), std::sync::mpsc::channel());
        other.busy_timeout(Duration::from_secs(20)).unwrap();
        db.commit_hook(Some(move || sender.send(other.execute_batch(changes)).is_err())).unwrap();
        db.run("DROP INDEX i");
        db.commit_hook(None::<fn() -> bool>).unwrap();
        assert_eq!((Vec::from_iter(outcome.try_iter()), db.stat("conflicts")), (vec![Ok(())], 0), "{key}");
        db.check();
    }
    beside_writers(&pagefold.uri("db"), move || {
        (0..2).for_each(|_| db.run("CREATE INDEX i ON t(a, pad); DROP INDEX i"));
        db.check();
    });
    pagefold.command(&["verify", "db"]);
    pagefold.kill();
    pagefold.start();
    pagefold.command(&["verify", "db"]);
}

const ONLINE: &str = "PRAGMA pagefold_online_indexes";
const CHANGE: &str = "UPDATE t SET a = hex(randomblob(9)), last = last + 1 WHERE id IN (1, 400, 3001)";

#[test]
fn a_migration_that_says_so_builds_its_indexes_while_their_table_is_written() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let mut db = table(&pagefold, "db", "");
    db.run(
        "CREATE TABLE steps(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE visits(id INTEGER PRIMARY KEY AUTOINCREMENT);
         CREATE TABLE old AS SELECT zeroblob(9000)",
    );
    let migrations = [
        "BEGIN; @; CREATE INDEX i1 ON t(last); CREATE UNIQUE INDEX j1 ON t(a); INSERT INTO steps VALUES (NULL)",
        "BEGIN IMMEDIATE; SELECT * FROM steps; ALTER TABLE t ADD new DEFAULT 3; @; CREATE INDEX i2 ON t(new, last)",
        "BEGIN; INSERT INTO steps VALUES (NULL); @; CREATE INDEX i3 ON t(last + new); ALTER TABLE t RENAME new TO newer",
        "BEGIN; DROP TABLE old; @; CREATE INDEX i4 ON t(a, last); CREATE TABLE more(n UNIQUE)",
    ];
    for migration in migrations {
        let build = migration.replace('@', ONLINE) + "; COMMIT";
        let changes = format!("{CHANGE}; INSERT INTO visits VALUES (NULL)");
        assert_eq!(beside(&pagefold, "db", &mut db, &build, &changes), [Ok(()), Ok(())], "{migration}");
        db.check();
    }
    assert_eq!((db.stat("online_indexes"), db.stat("conflicts")), (5, 0));
    assert_eq!(db.text("SELECT group_concat(name || seq) FROM sqlite_sequence"), "visits4,steps2");
}

#[test]
fn a_migration_that_learns_anything_else_of_the_table_depends_on_it() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let uses: [fn(&Connection); 6] = [
        |db| db.run("SELECT a FROM t WHERE id = 1"),
        |db| db.run("SELECT max(last) FROM t"),
        |db| db.run("UPDATE t SET r = 0 WHERE id = 1"),
        |db| drop(db.blob_open("main", "t", "a", 1, true).unwrap()),
        |db| drop(db.execute_batch("CREATE UNIQUE INDEX j ON t(last) WHERE id < 3").unwrap_err()),
        |db| {
            db.clear_trace_callback();
            db.run("SELECT max(last) FROM t")
        },
    ];
    for (number, look) in uses.into_iter().enumerate() {
        let name = format!("db{number}");
        let (db, other) = (table(&pagefold, &name, ""), pagefold.open(&name));
        db.run(&format!(
            "ALTER TABLE t DROP g; PRAGMA cache_size = 99999; BEGIN; {ONLINE}; CREATE INDEX i ON t(last, pad)"
        ));
        other.run(CHANGE);
        look(&db);
        assert!(is_busy(&db.execute_batch("COMMIT").unwrap_err()), "{number}");
    }
}

#[test]
fn a_migration_depends_on_its_other_tables_though_their_locks_have_lapsed() {
    let pagefold = Pagefold::serve_with(&["--turn-lease=0"]);
    let (db, other) = (table(&pagefold, "db", ""), pagefold.open("db"));
    db.run(&format!(
        "CREATE TABLE steps(n); BEGIN; SELECT * FROM steps; {ONLINE}; CREATE INDEX i ON t(last)"
    ));
    other.run("INSERT INTO steps VALUES (1)");
    assert!(is_busy(&db.execute_batch("COMMIT").unwrap_err()));
}

#[test]
fn writers_that_take_the_lock_go_on_beside_an_index_which_waits_for_the_last_of_them() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let (db, other) = (table(&pagefold, "db", ""), pagefold.open("db"));
    db.run(&format!("BEGIN; {ONLINE}; CREATE INDEX i ON t(a, last)"));
    other.run(&format!("BEGIN EXCLUSIVE; {CHANGE}; COMMIT; BEGIN EXCLUSIVE; {CHANGE}"));
    thread::scope(|scope| {
        scope.spawn(move || {
            thread::sleep(Duration::from_millis(500));
            other.run("COMMIT");
        });
        db.run("COMMIT");
    });
    db.check();
}

/// Runs `work` while three connections change the table and take new pages.
fn beside_writers(uri: &str, work: impl FnOnce() + Send) {
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        for other in [(); 3].map(|()| connect(uri).unwrap()) {
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    // Without a limit, each slow build would leave a larger table for the next.
                    let change = format!(
                        "UPDATE t SET a = hex(randomblob(9)), pad = zeroblob((length(pad) + 900) % 4500) WHERE id = {}",
                        fastrand::u32(1..4000)
                    );
                    retry(&other, || other.execute_batch(&change));
                    thread::sleep(Duration::from_millis(2));
                }
            });
        }
        let outcome = scope.spawn(work).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn a_lone_index_does_without_the_lock_of_one_writer() {
    let pagefold = Pagefold::serve();
    table(&pagefold, "db", "");
    let uri = pagefold.uri("db") + "&writers=one";
    beside_writers(&uri, || {
        let db = connect(&uri).unwrap();
        db.busy_timeout(Duration::from_secs(60)).unwrap();
        (0..3).for_each(|n| db.run(&format!("CREATE INDEX i{n} ON t(a, pad)")));
        assert!(db.stat("online_indexes") > 0);
        db.check();
    });
}

/// With no lease, what is set aside for a writer lapses at once.
#[test]
fn an_index_whose_pages_others_have_taken_finds_new_ones() {
    let pagefold = Pagefold::serve_with(&["--turn-lease=0"]);
    let db = table(&pagefold, "db", "");
    db.run(&format!("CREATE TABLE files(body); BEGIN; {ONLINE}; CREATE INDEX i ON t(a, zeroblob(9000))"));
    let (other, began) = (pagefold.open("db"), std::time::Instant::now());
    let built = thread::scope(|scope| {
        scope.spawn(move || {
            while began.elapsed() < Duration::from_secs(2) {
                _ = other.execute_batch("INSERT INTO files VALUES (zeroblob(1e5))");
            }
        });
        db.execute_batch("COMMIT")
    });
    assert!(built.as_ref().err().is_none_or(is_busy), "{built:?}: {}", db.text("PRAGMA pagefold_error"));
    _ = db.execute_batch("ROLLBACK");
    db.check();
}

#[test]
fn an_index_follows_a_change_to_an_overflow_page_alone_and_takes_nulls_for_distinct() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let (db, other) = (table(&pagefold, "db", ""), pagefold.open("db"));
    db.run(&format!(
        "UPDATE t SET last = 7 WHERE id = 400; BEGIN; {ONLINE}; CREATE UNIQUE INDEX i ON t(a, last)"
    ));
    // Under the lock, what is saved is the page that SQLite has overwritten.
    other.run(
        "BEGIN EXCLUSIVE; UPDATE t SET last = 8 WHERE id = 400; UPDATE t SET a = NULL WHERE id < 3; COMMIT",
    );
    db.run("COMMIT");
    db.check();
}

#[test]
fn an_index_goes_on_catching_up_under_the_next_owner() {
    let mut pagefold = Pagefold::serve();
    let (db, uri, pagefold) = (table(&pagefold, "db", ""), pagefold.uri("db"), &mut pagefold);
    let server = &mut *pagefold;
    beside_writers(&uri, move || {
        let mut usual = Duration::ZERO;
        for quarter in 0..5 {
            db.run(&format!("DROP INDEX IF EXISTS i; BEGIN; {ONLINE}; CREATE UNIQUE INDEX i ON t(a, pad)"));
            let began = std::time::Instant::now();
            thread::scope(|scope| {
                (quarter > 0).then(|| {
                    scope.spawn(|| {
                        thread::sleep(usual * (2 * quarter - 1) / 8);
                        server.kill();
                        server.start();
                    })
                });
                db.run("COMMIT");
            });
            usual = if quarter == 0 { began.elapsed() } else { usual };
            db.check();
        }
        assert_eq!(db.stat("online_indexes"), 5);
    });
    pagefold.command(&["verify", "db"]);
}

#[test]
fn the_commands_build_an_index_without_the_lock() {
    let pagefold = Pagefold::serve_with(&["--metrics=+1"]);
    let (db, folder) = (table(&pagefold, "db", ""), pagefold.path("steps"));
    std::fs::create_dir(&folder).unwrap();
    let file = folder.join("1.sql");
    let has_counted =
        |locks| pagefold.monitor("/metrics").contains(&format!("exclusive_lock_seconds_count {locks}\n"));
    beside_writers(&pagefold.uri("db"), || {
        for (command, path) in [("sql", &file), ("migrate", &folder)] {
            let script = format!(
                "BEGIN; ALTER TABLE t ADD {command}; CREATE INDEX by_{command} ON t({command}, a); COMMIT"
            );
            std::fs::write(&file, script).unwrap();
            pagefold.command(&[command, "db", path.to_str().unwrap()]);
        }
    });
    db.check();
    assert_eq!(db.number("SELECT count(*) FROM pragma_index_list('t')"), 2);
    assert!(has_counted(0));
    db.run("BEGIN EXCLUSIVE; DELETE FROM t WHERE id = 1; COMMIT; DELETE FROM t WHERE id = 2");
    assert!(has_counted(1));
}

#[test]
fn an_index_follows_leaves_that_change_tables_and_keep_their_bytes() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    for (from, to) in [("inbox", "t"), ("t", "inbox")] {
        for count in [3, 4, 5, 7, 9] {
            let name = format!("{to}{count}");
            let mut db = table(&pagefold, &name, "");
            let fill = |table| {
                let row = |id| format!("INSERT INTO {table} VALUES ({id}, 'k', 1, zeroblob(450), {id}, 5);");
                (5000..5000 + count).map(row).collect::<String>()
            };
            db.run(&format!(
                "CREATE TABLE inbox(id INTEGER PRIMARY KEY, a TEXT, r REAL, pad, last, late); {}",
                fill(from)
            ));
            let changes =
                format!("BEGIN EXCLUSIVE; DELETE FROM {from} WHERE id >= 5000; {} COMMIT", fill(to));
            assert_eq!(
                beside(&pagefold, &name, &mut db, "CREATE INDEX i ON t(last)", &changes),
                [Ok(()), Ok(())]
            );
            assert_eq!((db.stat("online_indexes"), db.stat("conflicts")), (1, 0));
            db.check();
        }
    }
}

#[test]
fn an_index_forgets_the_overflow_pages_of_a_row_that_has_changed_tables() {
    const NOT_REACHED: Option<i32> = Some(2);
    let script = pagefold_tests::repository()
        .join("tests/tests/writers/moved_row/online_index_takes_other_tables_row.py");
    let mut python = std::process::Command::new("/usr/bin/python3");
    python.env("PYTHONPATH", pagefold_tests::repository().join("tests"));
    python.arg("-B").arg(script).arg(pagefold_tests::binary().parent().unwrap());
    let run = (0..10).map(|_| python.output().unwrap()).find(|run| run.status.code() != NOT_REACHED);
    assert!(run.as_ref().expect("the commits never fell into three rounds").status.success(), "{run:?}");
}
