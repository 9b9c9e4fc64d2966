//! The first transactions of a process, which has yet to learn what its statements lead to.

use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;

use crate::row_hazards::two_writers;
use crate::{LONG_LEASE, up_to};

const TABLE: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n, body); INSERT INTO t VALUES (1, 0, ''), (2, 0, '')";
const FREE_PAGES: &str = "INSERT INTO t VALUES (3, 0, zeroblob(40000)); DELETE FROM t WHERE id = 3";
const LOOK_UP: &str = "BEGIN; SELECT n FROM t WHERE id = 1";

#[test]
fn a_report_that_begins_with_a_lookup_sees_the_true_file() {
    let (_pagefold, writer, db) = two_writers(&format!("{TABLE}; {FREE_PAGES}"));
    db.run(LOOK_UP);
    for measure in ["PRAGMA page_count", "PRAGMA freelist_count"] {
        assert_eq!(db.number(measure), writer.number(measure));
    }
    db.check();
}

#[test]
fn a_write_that_begins_with_a_lookup_is_validated_by_its_rows() {
    for (history, changed_row) in [("", 2), (FREE_PAGES, 2), (FREE_PAGES, 1)] {
        let (_pagefold, other, db) = two_writers(&format!("{TABLE}; {history}"));
        db.run(&format!("{LOOK_UP}; INSERT INTO t VALUES (10, 0, zeroblob(20000))"));
        other.run(&format!("UPDATE t SET n = 1, body = zeroblob(30000) WHERE id = {changed_row}"));
        let has_lost = db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error));
        let length = other.number("SELECT sum(length(body)) FROM t");
        assert_eq!((has_lost, length), if changed_row == 1 { (true, 30000) } else { (false, 50000) });
        other.check();
    }
}

/// Two writers of a queue, in a process that has none of its leaves. Neither waits long for the other.
fn cold_writers() -> (Pagefold, [Connection; 2]) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", LONG_LEASE]);
    let fill = format!(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state, n); CREATE INDEX by_state ON jobs(state);
         INSERT INTO jobs {} SELECT i, 0, 0 FROM n",
        up_to(2000)
    );
    Connection::open(pagefold.path("jobs.db")).unwrap().run(&fill);
    pagefold.command(&["import", "jobs.db", "db"]);
    let writers = [(); 2].map(|()| pagefold.open("db"));
    for db in &writers {
        db.run("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK");
        db.busy_timeout(Duration::from_secs(1)).unwrap();
    }
    (pagefold, writers)
}

#[test]
fn an_addition_to_a_row_that_is_not_cached_keeps_nobody_waiting() {
    let (_pagefold, [one, other]) = cold_writers();
    let add = "UPDATE jobs SET n = n + 1 WHERE id = 1000";
    for _ in 0..2 {
        one.run(&format!("BEGIN IMMEDIATE; {add}"));
        other.run(add);
        one.run("COMMIT");
    }
    assert_eq!(one.number("SELECT sum(n) FROM jobs"), 4);
}

#[test]
fn one_who_takes_the_head_of_a_queue_that_is_not_cached_leaves_its_tail_free() {
    let (_pagefold, [one, other]) = cold_writers();
    other.run("INSERT INTO jobs VALUES (3000, 0, 0)");
    one.run("BEGIN IMMEDIATE; SELECT id FROM jobs WHERE state = 0 LIMIT 1");
    other.run("INSERT INTO jobs VALUES (3001, 0, 0)");
    one.run("UPDATE jobs SET state = 1 WHERE id = 1; COMMIT");
}

#[test]
fn only_one_writer_goes_by_pages_for_the_first_row_of_a_table_with_autoincrement() {
    for ids in ["exact", "ordered", "loose"] {
        let (pagefold, [first, second]) = cold_writers();
        first.run("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT)");
        pagefold.command(&["set", "db", "ids", ids]);
        second.run("PRAGMA busy_timeout = 60000; BEGIN IMMEDIATE; UPDATE jobs SET n = 1 WHERE id = 1");
        first.run("BEGIN IMMEDIATE; INSERT INTO t DEFAULT VALUES");
        let second = thread::spawn(move || {
            second.run("INSERT INTO t DEFAULT VALUES; COMMIT");
            second.stat("row_commits")
        });
        thread::sleep(Duration::from_millis(100));
        first.run("COMMIT");
        assert_eq!((second.join().unwrap(), first.number("SELECT count(*) FROM t")), (1, 2));
    }
}

#[test]
fn a_write_that_begins_like_many_a_reader_is_validated_by_its_rows() {
    let (_pagefold, other, db) = two_writers(TABLE);
    for readers in [20, 100] {
        (0..readers).for_each(|_| db.run(&format!("{LOOK_UP}; COMMIT")));
        db.run(&format!("{LOOK_UP}; UPDATE t SET n = n + 1 WHERE id = 1"));
        other.run("UPDATE t SET n = n + 1 WHERE id = 2");
        db.run("COMMIT");
    }
}
