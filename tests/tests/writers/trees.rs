//! A large transaction, or a change of the schema, keeps other writers out of its own tables and no others.

use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;

use crate::{LONG_LEASE, overlap, up_to};

const SEQUENCES: &str = "SELECT group_concat(name || '=' || seq) FROM sqlite_sequence";
/// It needs new pages.
const PING: &str = "INSERT INTO small(body) VALUES (randomblob(20000))";

/// Some 8 MB.
fn fill() -> String {
    format!("INSERT INTO big(body) {} SELECT randomblob(2000) FROM n", up_to(4000))
}

/// Runs a test with a connection for the large transaction, and one that never waits. It does so twice, since a transaction
/// that begins with nobody beside it is shown another file.
fn in_both_views(test: impl Fn(&mut Pagefold, &Connection, &Connection)) {
    for is_contended in [false, true] {
        let (mut pagefold, large, other) = shop();
        if is_contended {
            overlap(&large, &other);
        }
        test(&mut pagefold, &large, &other);
        pagefold.open("db").check();
    }
}

fn shop() -> (Pagefold, Connection, Connection) {
    shop_with(&[])
}

fn shop_with(options: &[&str]) -> (Pagefold, Connection, Connection) {
    let pagefold = Pagefold::serve_with(&[&["--turn-lease", LONG_LEASE], options].concat());
    let (large, other) = (pagefold.open("db"), pagefold.open("db"));
    large.run(
        "CREATE TABLE big(id INTEGER PRIMARY KEY AUTOINCREMENT, body);
         CREATE TABLE small(id INTEGER PRIMARY KEY AUTOINCREMENT, body);
         CREATE TABLE steps(name); CREATE TABLE totals(n); INSERT INTO totals VALUES (0)",
    );
    other.busy_timeout(Duration::ZERO).unwrap();
    (pagefold, large, other)
}

#[track_caller]
fn assert_busy(db: &Connection, sql: &str) {
    assert!(is_busy(&db.execute_batch(sql).unwrap_err()));
    _ = db.execute_batch("ROLLBACK");
}

#[test]
fn a_staged_commit_leaves_the_open_writers_of_other_tables_alone() {
    let (_pagefold, large, other) = shop();
    overlap(&large, &other);
    other.run("BEGIN; UPDATE totals SET n = n + 1");
    large.run("INSERT INTO big(body) VALUES (randomblob(1000000))");
    other.run("COMMIT");
}

#[test]
fn others_grow_the_file_and_take_ids_beside_a_large_transaction() {
    in_both_views(|_, large, other| {
        large.run(&format!("BEGIN; {}", fill()));
        (0..20).for_each(|_| other.run(PING));
        large.run("COMMIT");
        assert_eq!((large.stat("locked_trees"), large.stat("locked_database")), (1, 0));
        assert_eq!(large.text(SEQUENCES), "small=20,big=4000");

        large.run(&format!("BEGIN; {}", fill()));
        other.run(PING);
        large.run("COMMIT");
        assert_eq!(other.text(SEQUENCES), "small=21,big=8000");
    });
}

#[test]
fn nobody_changes_the_tables_of_a_large_transaction_but_a_writer_may_read_them() {
    in_both_views(|_, large, other| {
        large.run(&format!("BEGIN IMMEDIATE; SELECT n FROM totals; {}", fill()));
        assert_busy(other, "INSERT INTO big(body) VALUES (1)");
        assert_busy(other, "UPDATE totals SET n = n + 1");
        assert_busy(other, "BEGIN EXCLUSIVE");
        assert_busy(other, "CREATE TABLE more(n)");
        assert_busy(other, "PRAGMA user_version = 1");
        other.run("INSERT INTO steps SELECT count(*) FROM big WHERE id > abs(random())");
        large.run("COMMIT");
    });
}

#[test]
fn one_who_waits_for_a_large_transaction_holds_nobody_else_up() {
    let mixed =
        format!("BEGIN; {PING}; UPDATE totals SET n = 2 * n; INSERT INTO big(body) VALUES (1); COMMIT");
    for sql in [&mixed, "BEGIN EXCLUSIVE; COMMIT", "CREATE TABLE more(n)"] {
        let (pagefold, large, other) = shop();
        large.run(&format!("{PING}; INSERT INTO big(body) VALUES (0); BEGIN; {}", fill()));
        other.run(PING);
        let waiter = pagefold.open("db");
        waiter.busy_timeout(Duration::from_secs(50)).unwrap();
        other.busy_timeout(Duration::from_secs(10)).unwrap();
        thread::scope(|scope| {
            scope.spawn(move || pagefold_tests::retry(&waiter, || waiter.execute_batch(sql)));
            for _ in 0..20 {
                thread::sleep(Duration::from_millis(20));
                other.run(&format!("{PING}; UPDATE totals SET n = 2 * n + 1"));
            }
            large.run("COMMIT");
        });
    }
}

#[test]
fn a_large_transaction_sees_what_others_have_committed_to_a_table_that_it_comes_to_later() {
    let (_pagefold, large, other) = shop();
    large.run(&fill());
    overlap(&large, &other);
    large.run("BEGIN IMMEDIATE; SELECT * FROM steps; UPDATE big SET body = randomblob(2000)");
    (0..100).for_each(|_| other.run(&format!("{PING}; UPDATE totals SET n = n + 1")));
    large.run("UPDATE totals SET n = 2 * n");
    assert_busy(&other, "UPDATE totals SET n = 0");
    large.run("COMMIT");
    assert_eq!(other.number("SELECT n FROM totals"), 200);
}

#[test]
fn a_large_transaction_that_has_seen_the_sequences_depends_on_all_of_them() {
    let looks = [
        ("", "SELECT * FROM SQLITE_sequence"),
        ("CREATE VIEW seen AS SELECT * FROM sqlite_sequence", "SELECT * FROM seen"),
        ("CREATE TEMP VIEW seen AS SELECT * FROM main.sqlite_sequence", "SELECT * FROM seen"),
    ];
    for (preparation, look) in looks {
        for is_heard in [true, false] {
            let (_pagefold, large, other) = shop();
            large.run(&format!("{PING}; {preparation}; BEGIN; {}", fill()));
            let has_pinged = other.execute_batch(PING).is_ok();
            if !is_heard {
                large.clear_trace_callback();
            }
            large.run(look);
            assert_ne!(large.execute_batch("COMMIT").is_ok(), has_pinged, "{preparation}; {look}");
        }
    }
}

#[test]
fn a_view_that_another_connection_has_made_shows_the_sequences_too() {
    let (_pagefold, large, other) = shop();
    other.run("CREATE VIEW seen AS SELECT * FROM sqlite_sequence");
    large.run(&format!("BEGIN; {}", fill()));
    let has_pinged = other.execute_batch(PING).is_ok();
    assert_ne!(large.execute_batch("SELECT * FROM seen; COMMIT").is_ok(), has_pinged);
}

#[test]
fn a_large_transaction_loses_if_its_own_sequence_has_changed() {
    for change in
        ["INSERT INTO sqlite_sequence VALUES ('big', 9000)", "UPDATE sqlite_sequence SET name = 'big'"]
    {
        let (_pagefold, large, other) = shop();
        large.run(&format!("{PING}; BEGIN; {}", fill()));
        other.run(change);
        assert_busy(&large, "COMMIT");
    }
}

#[test]
fn a_table_is_rebuilt_while_others_take_the_pages_that_its_roots_had() {
    in_both_views(|_, large, other| {
        large.run(&format!(
            "{}; BEGIN; CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT, body UNIQUE);
             INSERT INTO new SELECT * FROM big",
            fill()
        ));
        (0..100).for_each(|_| other.run(PING));
        large.run("DROP TABLE big; ALTER TABLE new RENAME TO big; CREATE INDEX by_length ON big(length(body)); COMMIT");
        large.run("INSERT INTO big(body) VALUES ('last')");
        assert_eq!(large.number("SELECT id FROM big WHERE length(body) = 4"), 4001);
        assert_eq!(large.text(SEQUENCES), "small=100,big=4001");
    });
}

/// A root's number gets shorter in a padded view, and longer in one that is not. Rows of many lengths then overflow and split.
#[test]
fn the_schema_stays_sound_as_roots_move() {
    for is_contended in [false, true] {
        let pagefold = Pagefold::serve_with(&["--turn-lease=0"]);
        for start in
            (0..480).step_by(if is_contended { 97 } else { 1 }).filter(|it| is_contended || *it > 320)
        {
            let name = format!("db{start}");
            let (db, other) = (pagefold.open(&name), pagefold.open(&name));
            db.run("PRAGMA page_size = 512; CREATE TABLE s(b)");
            for table in 0..if is_contended { 30 } else { 1 } {
                if is_contended {
                    overlap(&db, &other);
                }
                db.run(&format!(
                    "BEGIN IMMEDIATE; CREATE TABLE t{table}(n /*{}*/)",
                    "x".repeat(start + table)
                ));
                other.run(&format!(
                    "INSERT INTO s VALUES (zeroblob({}))",
                    if is_contended { 600 } else { 70000 }
                ));
                db.run(&format!("INSERT INTO t{table} VALUES (1); COMMIT; INSERT INTO t{table} VALUES (2)"));
                assert_eq!(other.number(&format!("SELECT sum(n) FROM t{table}")), 3);
            }
            other.check();
            assert!(other.number("PRAGMA freelist_count") < 5);
        }
    }
}

#[test]
fn a_change_of_the_schema_is_ordered_after_the_open_writers() {
    let changes = [
        "BEGIN IMMEDIATE; SELECT * FROM steps; ALTER TABLE big ADD more; INSERT INTO steps VALUES (1); COMMIT",
        "BEGIN; SELECT * FROM steps; CREATE TABLE more(n); COMMIT",
        "PRAGMA user_version = 1",
    ];
    for change in changes {
        let (_pagefold, mut migrator, other) = shop();
        overlap(&migrator, &other);
        other.run(&format!("BEGIN IMMEDIATE; {PING}"));
        // The open writer commits once the change has had to wait for it.
        OPEN_WRITER.set(Some(other));
        let commit = |_| {
            OPEN_WRITER.take().inspect(|other| other.run("COMMIT"));
            true
        };
        migrator.busy_handler(Some(commit)).unwrap();
        migrator.run(change);
        assert!(OPEN_WRITER.take().is_none(), "{change}");
        assert_eq!(migrator.number("SELECT count(*) FROM small"), 1);
    }
}

thread_local! {
    static OPEN_WRITER: std::cell::Cell<Option<Connection>> = const { std::cell::Cell::new(None) };
}

#[test]
fn a_writer_that_outlasts_the_wait_of_a_change_of_the_schema_is_busy() {
    for timeout in [0, 30] {
        let (_pagefold, migrator, other) = shop();
        overlap(&migrator, &other);
        other.run(&format!("BEGIN IMMEDIATE; {PING}"));
        migrator.busy_timeout(Duration::from_secs(timeout)).unwrap();
        migrator.run("PRAGMA user_version = 1");
        assert_busy(&other, "COMMIT");
    }
}

#[test]
fn a_large_transaction_commits_under_the_next_owner() {
    in_both_views(|pagefold, large, other| {
        large.run(&format!("BEGIN; {}; CREATE INDEX by_body ON big(body)", fill()));
        pagefold.kill();
        pagefold.start();
        other.busy_timeout(Duration::from_secs(30)).unwrap();
        (0..20).for_each(|_| other.run(PING));
        large.run("COMMIT");
        assert_eq!(large.text(SEQUENCES), "small=20,big=4000");
    });
}

#[test]
fn vacuum_takes_the_whole_database_and_is_counted() {
    let (_pagefold, large, _) = shop();
    large.run(&format!("{}; VACUUM", fill()));
    assert_eq!((large.stat("locked_trees"), large.stat("locked_database")), (1, 1));
}

#[test]
fn a_lone_statement_that_needs_the_lock_waits_only_for_a_large_transaction_in_its_own_table() {
    in_both_views(|_, large, other| {
        large.run(&format!("BEGIN; {}", fill()));
        for id in 1..10 {
            assert_eq!(other.number("INSERT INTO small(body) VALUES (zeroblob(900)) RETURNING id"), id);
        }
        assert_busy(other, "INSERT INTO big(body) VALUES (1) RETURNING id");
        large.run("COMMIT");
    });
}

#[test]
fn an_owner_that_has_just_started_can_delete_a_long_row() {
    let (mut pagefold, db, other) = shop();
    db.run("INSERT INTO big(body) VALUES (randomblob(3000000)), (2)");
    assert_eq!(db.number("SELECT length(hex(body)) FROM big"), 6_000_000);
    pagefold.command(&["gc", "db"]);
    pagefold.stop();
    pagefold.start();
    overlap(&db, &other);
    db.run("BEGIN IMMEDIATE; DELETE FROM big WHERE id = 1; COMMIT");
}

#[test]
fn a_migration_follows_the_ids_that_others_have_taken_in_a_table_that_it_comes_to_later() {
    for begin in ["BEGIN IMMEDIATE", "BEGIN; CREATE TABLE more(n)"] {
        // An owner forgets an overlap after 2 s, which on a busy machine can pass between two statements.
        let (pagefold, large, other) = shop_with(&["--force-rows"]);
        large.run(&format!("{begin}; {}", fill()));
        (0..20).for_each(|_| other.run(PING));
        other.run("DELETE FROM small WHERE id > 10");
        // It is then due to ask for its trees again.
        thread::sleep(Duration::from_millis(300));
        assert_eq!(large.number("INSERT INTO small(body) VALUES (1) RETURNING id"), 21);
        large.run("CREATE INDEX by_body ON small(body); COMMIT");
        assert_eq!(other.text(SEQUENCES), "small=21,big=4000");
        pagefold.open("db").check();
    }
}

#[test]
fn a_rollback_to_a_savepoint_takes_back_no_id_of_others() {
    let (_pagefold, large, other) = shop();
    other.run(PING);
    overlap(&large, &other);
    large.run(&format!("BEGIN IMMEDIATE; {}; SAVEPOINT s; {}", fill(), fill()));
    other.run(PING);
    large.run("UPDATE totals SET n = 1; ROLLBACK TO s; COMMIT");
    assert_eq!(other.text(SEQUENCES), "small=2,big=4000");
}

#[test]
fn the_retry_of_a_large_transaction_has_all_of_its_tables_from_the_start_and_no_others() {
    let (_pagefold, large, other) = shop();
    large.run(&format!("BEGIN; {}", fill()));
    other.run(PING);
    assert_busy(&large, &format!("{PING}; COMMIT"));
    large.run(&format!("BEGIN; {}", fill()));
    assert_busy(&other, PING);
    other.run("UPDATE totals SET n = 1");
    large.run(&format!("{PING}; COMMIT"));
}

#[test]
fn a_migration_that_has_taken_an_id_builds_its_index_on_the_newest_rows() {
    let (pagefold, migrator, other) = shop();
    migrator.run(&format!("INSERT INTO big(body) VALUES (1); {PING}"));
    overlap(&migrator, &other);
    migrator.run("BEGIN IMMEDIATE; INSERT INTO big(body) VALUES (2)");
    other.run(PING);
    migrator.run("CREATE INDEX by_body ON small(body); COMMIT");
    assert_eq!(other.text(SEQUENCES), "big=2,small=2");
    pagefold.open("db").check();
}

#[test]
fn ids_that_were_taken_as_rows_are_merged_once_the_transaction_is_large() {
    let (_pagefold, large, other) = shop();
    large.run(&format!("{}; {PING}", fill()));
    overlap(&large, &other);
    large.run("BEGIN IMMEDIATE; INSERT INTO big(body) VALUES (2); CREATE INDEX by_body ON big(body)");
    other.run(PING);
    large.run("COMMIT");
    assert_eq!(other.text(SEQUENCES), "big=4001,small=2");
}

#[test]
fn an_insert_of_no_rows_gives_its_table_no_second_sequence() {
    let (_pagefold, large, other) = shop();
    large.run(&format!("BEGIN; {}", fill()));
    other.run(PING);
    assert_busy(&large, "INSERT INTO small(body) SELECT name FROM steps; COMMIT");
    assert_eq!(other.text(SEQUENCES), "small=1");
}

/// It began with nobody beside it, so its snapshot can't move to a longer file.
#[test]
fn a_large_transaction_that_is_given_an_id_which_others_have_used_never_commits() {
    for cleanup in ["", "DELETE FROM small"] {
        let (_pagefold, large, other) = shop();
        large.run(&format!("BEGIN IMMEDIATE; {}", fill()));
        (0..20).for_each(|_| other.run(PING));
        other.run(cleanup);
        assert_eq!(large.number("INSERT INTO small(body) VALUES (1) RETURNING id"), 1);
        assert_busy(&large, "COMMIT");
        assert_eq!(other.text(SEQUENCES), "small=20");
    }
}

#[test]
fn a_transaction_goes_on_after_it_has_rolled_back_the_deletion_of_a_long_row() {
    for secure_delete in [false, true] {
        let pagefold = Pagefold::serve_with(&["--force-rows"]);
        pagefold.open("db").run(
            "CREATE TABLE files(id INTEGER PRIMARY KEY, body); INSERT INTO files VALUES (1, zeroblob(20e6))",
        );
        let db = pagefold.open("db");
        db.run(&format!(
            "PRAGMA secure_delete = {secure_delete}; INSERT INTO files VALUES (2, 2);
             BEGIN; SAVEPOINT s; DELETE FROM files WHERE id = 1; ROLLBACK TO s; INSERT INTO files VALUES (NULL, 3); COMMIT"
        ));
        assert_eq!(db.number("SELECT sum(length(body)) FROM files"), 20_000_002);
        db.check();
    }
}

#[test]
fn an_owner_that_has_just_started_can_check_rows_on_many_pages() {
    let mut pagefold = Pagefold::serve_with(&["--force-rows"]);
    let db = pagefold.open("db");
    db.run(&format!(
        "CREATE TABLE files(id INTEGER PRIMARY KEY, n, body); INSERT INTO files {} SELECT i, 2, randomblob(2100) FROM n",
        up_to(700)
    ));
    assert_eq!(db.number("SELECT sum(n) FROM files"), 1400);
    pagefold.command(&["gc", "db"]);
    pagefold.stop();
    pagefold.start();
    db.run("UPDATE files SET n = 4 WHERE id = 1; BEGIN");
    (1..=700).for_each(|id| db.run(&format!("UPDATE files SET n = 3 WHERE id = {id}")));
    db.run("COMMIT");
}

#[test]
fn a_sequence_that_is_deleted_by_hand_is_put_back_by_a_later_insert_of_no_rows() {
    for last in ["COMMIT", "INSERT INTO steps VALUES (1); COMMIT"] {
        let (_pagefold, large, other) = shop();
        other.run(PING);
        let work =
            format!("BEGIN IMMEDIATE; {}; INSERT INTO small(body) SELECT n FROM totals WHERE n", fill());
        large.run(&work);
        other.run("DELETE FROM sqlite_sequence WHERE name = 'small'");
        if let Err(error) = large.execute_batch(last) {
            assert!(is_busy(&error), "{error}");
            large.run(&format!("ROLLBACK; {work}; {last}"));
        }
        assert_eq!(other.text(SEQUENCES), "big=4000,small=0");
    }
}

#[test]
fn a_sequence_that_is_added_by_hand_goes_with_a_table_that_is_later_made_and_dropped() {
    let (_pagefold, large, other) = shop();
    let work = format!(
        "BEGIN IMMEDIATE; {}; CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE new",
        fill()
    );
    let (first, rest) = work.split_at(work.find("CREATE").unwrap());
    large.run(first);
    other.run("INSERT INTO sqlite_sequence VALUES ('new', 7)");
    if let Err(error) = large.execute_batch(&format!("{rest}; COMMIT")) {
        assert!(is_busy(&error), "{error}");
        large.run(&format!("ROLLBACK; {work}; COMMIT"));
    }
    assert_eq!(other.text(SEQUENCES), "big=4000");
}

#[test]
fn a_batch_locks_its_table_each_time_that_it_has_much_to_lose() {
    // After a first run of so many rows, and a pause of so many milliseconds in each.
    for (first_rows, rows, pause) in [(8_000, 8_000, 0), (1_000, 8_000, 0), (2_000, 2_000, 300)] {
        let (_pagefold, large, other) = shop();
        large.run(&format!("INSERT INTO big(body) {} SELECT zeroblob(60) FROM n", up_to(20_000)));
        overlap(&large, &other);
        for (run, rows) in [first_rows, rows, rows].into_iter().enumerate() {
            large.run(&format!("BEGIN IMMEDIATE; UPDATE big SET body = randomblob(60) WHERE id <= {rows}"));
            if run > 0 {
                let answer = other.execute_batch("DELETE FROM big WHERE id = 20000");
                assert!(answer.is_err_and(|it| is_busy(&it)), "run {run}, after {first_rows} rows");
            }
            thread::sleep(Duration::from_millis(pause));
            large.run("COMMIT");
        }
    }
}
