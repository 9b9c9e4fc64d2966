//! `writers=one` and `BEGIN EXCLUSIVE`: a lock as on a local file, for programs that never retry.

use std::io::Write;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, extension, is_busy, output, retry};
use rusqlite::Connection;
use rustix::process::{Pid, Signal, kill_process};

use crate::waiting::shell;
use crate::{bank, overlap};

const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const BALANCE: &str = "SELECT balance FROM accounts WHERE id = 1";
const LETTER: &str = "INSERT INTO letters(body) VALUES ('hello')";
/// It makes the file longer.
const PARCEL: &str = "INSERT INTO letters(body) VALUES (zeroblob(20000))";

pub fn open_one(pagefold: &Pagefold) -> Connection {
    let db = connect(&format!("{}&writers=one", pagefold.uri("db"))).unwrap();
    db.busy_timeout(Duration::from_secs(120)).unwrap();
    db
}

fn is_kept_out(db: &Connection, sql: &str) -> bool {
    db.busy_timeout(Duration::from_millis(200)).unwrap();
    db.execute_batch(sql).is_err_and(|error| is_busy(&error))
}

/// A process that has been stopped inside a transaction.
struct Frozen(Child);

impl Frozen {
    fn after(pagefold: &Pagefold, sql: &str) -> Self {
        let process = shell(pagefold, sql);
        kill_process(Pid::from_child(&process), Signal::STOP).unwrap();
        Self(process)
    }

    /// Wakes it, and has it commit.
    fn commit(self) -> std::process::Output {
        self.finish("COMMIT;\n")
    }

    /// Wakes it, and gives it its last lines.
    fn finish(mut self, sql: &str) -> std::process::Output {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
        self.0.stdin.take().unwrap().write_all(sql.as_bytes()).unwrap();
        self.0.wait_with_output().unwrap()
    }

    /// Says whether that succeeds. If not, it must be busy.
    fn commits(self) -> bool {
        let output = self.commit();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || error.contains("database is locked (5)"), "{error}");
        output.status.success()
    }
}

#[test]
fn a_holder_keeps_out_all_other_writers_and_no_reader() {
    let pagefold = bank("50ms");
    let (one, many) = (open_one(&pagefold), pagefold.open("db"));
    let holds = [
        (&one, "BEGIN IMMEDIATE"),
        (&one, &format!("BEGIN; {BALANCE}; {DEPOSIT}")),
        (&many, "BEGIN EXCLUSIVE"),
    ];
    for (holder, hold) in holds {
        holder.run(hold);
        for other in [open_one(&pagefold), pagefold.open("db")] {
            assert!(is_kept_out(&other, LETTER) && is_kept_out(&other, "BEGIN IMMEDIATE"), "{hold}");
            other.run(&format!("BEGIN; {BALANCE}; COMMIT"));
        }
        holder.run(&format!("{DEPOSIT}; COMMIT"));
    }
    assert_eq!(many.number(BALANCE), 4);
}

#[test]
fn no_commit_fails_and_no_id_is_skipped_among_optimistic_writers_who_all_get_through() {
    const ROUNDS: i64 = 40;
    let pagefold = bank("50ms");
    let is_in_section = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                let db = open_one(&pagefold);
                for _ in 0..ROUNDS {
                    db.run("BEGIN IMMEDIATE");
                    assert!(!is_in_section.swap(true, SeqCst));
                    let (balance, last) = (db.number(BALANCE), db.number("SELECT count(*) FROM letters"));
                    db.run(&format!("UPDATE accounts SET balance = {balance} + 1 WHERE id = 1; {LETTER}"));
                    assert_eq!(db.last_insert_rowid(), last + 1);
                    is_in_section.store(false, SeqCst);
                    db.run("COMMIT");
                }
            });
            scope.spawn(|| {
                let db = pagefold.open("db");
                for _ in 0..ROUNDS {
                    retry(&db, || {
                        db.execute_batch(&format!("BEGIN; {BALANCE}; {DEPOSIT}; {LETTER}; COMMIT"))
                    });
                }
            });
        }
    });
    let db = pagefold.open("db");
    assert_eq!([db.number(BALANCE), db.number("SELECT max(id) FROM letters")], [12 * ROUNDS; 2]);
    db.check();
}

#[test]
fn a_plain_begin_goes_on_at_its_first_write_if_what_it_has_read_is_unchanged() {
    let pagefold = bank("50ms");
    let (db, other) = (open_one(&pagefold), pagefold.open("db"));
    for (letters, write) in [(1, LETTER), (2, PARCEL)] {
        if write == PARCEL {
            overlap(&other, &pagefold.open("db"));
        }
        db.run(&format!("BEGIN; {BALANCE}"));
        other.run(write);
        db.run(DEPOSIT);
        assert_eq!(db.number("SELECT count(*) FROM letters WHERE length(body) > 0"), letters);
        db.run("UPDATE accounts SET note = zeroblob(30000) WHERE id = 2; UPDATE accounts SET note = 0 WHERE id = 3; COMMIT");
    }
    assert_eq!(other.number(BALANCE), 2);
    other.check();
}

#[test]
fn a_plain_begin_fails_at_its_first_write_if_what_it_has_read_has_changed_and_then_holds_nothing() {
    let pagefold = bank("60s");
    let (db, other) = (open_one(&pagefold), open_one(&pagefold));
    db.run(&format!("BEGIN; {BALANCE}"));
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(LETTER).unwrap_err()));
    assert!(!is_kept_out(&other, DEPOSIT));
    assert_eq!(db.number(BALANCE), 0);
}

#[test]
fn a_plain_begin_that_has_been_overtaken_waits_its_turn_before_it_reads_but_is_never_kept_out() {
    let pagefold = bank("60s");
    let (db, other) = (open_one(&pagefold), open_one(&pagefold));
    let read = "BEGIN; SELECT balance AS overtaken FROM accounts WHERE id = 1";
    db.run(read);
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    db.run(&format!("ROLLBACK; {read}"));

    assert!(is_kept_out(&other, DEPOSIT));
    db.run(&format!("{DEPOSIT}; COMMIT"));

    other.run("BEGIN IMMEDIATE");
    assert!(!is_kept_out(&db, read));
}

#[test]
fn a_plain_begin_that_has_waited_its_turn_and_then_only_reads_does_not_keep_it_and_never_waits_again() {
    static HAS_WAITED: AtomicBool = AtomicBool::new(false);
    let pagefold = bank("50ms");
    let (mut db, other) = (open_one(&pagefold), open_one(&pagefold));
    let read = "BEGIN; SELECT balance AS only_read FROM accounts WHERE id = 1";
    db.run(read);
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    db.run(&format!("ROLLBACK; {read}"));
    other.run(DEPOSIT);
    assert_eq!(db.number(BALANCE), 1);

    db.run(&format!("COMMIT; {read}"));
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    db.run("ROLLBACK");
    other.run("BEGIN IMMEDIATE");
    db.busy_handler(Some(|_| {
        HAS_WAITED.store(true, SeqCst);
        false
    }))
    .unwrap();
    db.run(read);
    assert!(!HAS_WAITED.load(SeqCst));
}

#[test]
fn a_long_report_that_was_taken_for_a_writer_lets_the_writers_in() {
    let pagefold = bank("60s");
    let (db, other) = (open_one(&pagefold), open_one(&pagefold));
    let read = "BEGIN; SELECT balance AS report FROM accounts WHERE id = 1";
    db.run(read);
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    db.run(&format!("ROLLBACK; {read}"));
    thread::sleep(Duration::from_millis(500));
    assert_eq!(db.number("SELECT sum(balance) FROM accounts"), 1);
    other.busy_timeout(Duration::from_secs(20)).unwrap();
    other.run(DEPOSIT);
    assert_eq!(db.number(BALANCE), 1);
}

#[test]
fn a_plain_begin_that_waits_its_turn_is_not_overtaken_by_a_long_transaction() {
    let pagefold = bank("60s");
    let (db, other) = (open_one(&pagefold), open_one(&pagefold));
    let read = "BEGIN; SELECT balance AS patient FROM accounts WHERE id = 1";
    db.run(read);
    other.run(DEPOSIT);
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    db.run("ROLLBACK");
    other.run(&format!("BEGIN IMMEDIATE; {DEPOSIT}"));
    db.busy_timeout(Duration::from_mins(2)).unwrap();
    let holder = thread::spawn(move || {
        thread::sleep(Duration::from_secs(3));
        other.run("COMMIT");
    });
    db.run(&format!("{read}; {DEPOSIT}; COMMIT"));
    holder.join().unwrap();
    assert_eq!(db.number(BALANCE), 3);
}

#[test]
fn a_holder_with_attached_databases_is_told_of_a_lost_lock_before_any_of_them_is_saved() {
    let pagefold = bank("50ms");
    let audit = pagefold.open("audit");
    audit.run("CREATE TABLE log(line)");
    for (work, other) in
        [("", DEPOSIT), ("INSERT INTO log VALUES (1);", DEPOSIT), ("", "BEGIN EXCLUSIVE; END")]
    {
        let hold = format!(
            ".open file:db?vfs=pagefold\nATTACH 'file:audit?vfs=pagefold' AS audit; BEGIN EXCLUSIVE; {work}"
        );
        let holder = Frozen::after(&pagefold, &hold);
        open_one(&pagefold).run(other);
        assert_eq!(holder.commit().status.success(), other != DEPOSIT, "{work}");
        assert_eq!(audit.number("SELECT count(*) FROM log"), 0);
    }
}

#[test]
fn an_unheard_holder_with_attached_databases_is_told_of_a_lost_lock_by_its_next_use() {
    const HOLD: &str =
        ".open file:db?vfs=pagefold\nATTACH 'file:audit?vfs=pagefold' AS audit; BEGIN EXCLUSIVE;\n.trace off";
    let pagefold = bank("50ms");
    pagefold.open("audit").run("CREATE TABLE log(line)");
    for other in [DEPOSIT, "BEGIN EXCLUSIVE; END"] {
        let holder = Frozen::after(&pagefold, HOLD);
        open_one(&pagefold).run(other);
        let output = holder.finish(&format!("COMMIT;\n{BALANCE};\n"));
        assert_eq!(output.status.success(), other != DEPOSIT, "{output:?}");
    }
}

#[test]
fn a_copy_into_an_attached_database_neither_takes_the_lock_nor_waits_for_it() {
    let pagefold = bank("60s");
    let (db, other) = (open_one(&pagefold), open_one(&pagefold));
    [&db, &other].iter().for_each(|it| it.busy_timeout(Duration::from_secs(20)).unwrap());
    db.run(&format!("ATTACH ':memory:' AS out; {BALANCE}"));
    db.run("BEGIN; CREATE TABLE out.copy AS SELECT * FROM accounts");
    other.run(&format!("BEGIN IMMEDIATE; {DEPOSIT}"));
    db.run("COMMIT; CREATE TABLE out.again AS SELECT * FROM accounts");
    other.run("COMMIT");
    db.run("CREATE TABLE main.back AS SELECT * FROM out.again");
}

#[test]
fn a_plain_begin_never_writes_into_a_file_of_another_shape_than_it_was_shown() {
    for write in [PARCEL, "DELETE FROM accounts WHERE id BETWEEN 100 AND 150"] {
        let pagefold = bank("50ms");
        let (db, other) = (open_one(&pagefold), pagefold.open("db"));
        retry(&db, {
            let mut write = Some(write);
            let (db, other) = (&db, &other);
            move || {
                db.run("BEGIN; PRAGMA user_version");
                write.take().inspect(|write| other.run(write));
                db.execute_batch(PARCEL)
            }
        });
        db.check();
        db.run("COMMIT");
        other.check();
    }
}

#[test]
fn others_go_on_without_a_holder_that_is_frozen_and_its_commit_then_fails() {
    let pagefold = bank("50ms");
    let holder = Frozen::after(&pagefold, &format!("BEGIN EXCLUSIVE; {LETTER};"));
    let db = open_one(&pagefold);
    let outcome = db.execute_batch(DEPOSIT);
    assert!(!holder.commits());
    outcome.unwrap();
    assert_eq!(db.number("SELECT count(*) FROM letters"), 0);
}

#[test]
fn a_holder_that_was_frozen_works_on_only_if_it_can_have_the_lock_back() {
    let pagefold = bank("50ms");
    for (other, goes_on) in [(DEPOSIT, false), ("BEGIN EXCLUSIVE", false), ("BEGIN EXCLUSIVE; END", true)] {
        let holder = Frozen::after(&pagefold, &format!("BEGIN EXCLUSIVE; {LETTER};"));
        let db = open_one(&pagefold);
        let outcome = db.execute_batch(other);
        let said = holder.finish(&format!(".timeout 2000\n{LETTER}; SELECT 'sent'; COMMIT;\n"));
        outcome.unwrap();
        assert_eq!(String::from_utf8_lossy(&said.stdout).contains("sent"), goes_on, "{other}: {said:?}");
        assert_eq!(String::from_utf8_lossy(&said.stderr).contains("locked (5)"), !goes_on, "{said:?}");
    }
    assert_eq!(pagefold.open("db").number("SELECT count(*) FROM letters"), 2);
}

#[test]
fn a_holder_that_has_changed_nothing_is_told_if_another_has_committed_meanwhile() {
    let pagefold = bank("50ms");
    pagefold.open("audit").run("CREATE TABLE log(line)");
    let beside_another = "COMMIT;\n.open file:db?vfs=pagefold&writers=one\n\
        ATTACH 'file:audit?vfs=pagefold' AS audit; BEGIN IMMEDIATE;";
    for (work, other) in [
        ("", DEPOSIT),
        ("UPDATE accounts SET balance = balance;", DEPOSIT),
        (beside_another, DEPOSIT),
        ("", "BEGIN EXCLUSIVE; END"),
    ] {
        let holder = Frozen::after(&pagefold, &format!("BEGIN EXCLUSIVE; {work}"));
        let outcome = open_one(&pagefold).execute_batch(other);
        assert_eq!(holder.commits(), other != DEPOSIT, "{work}");
        outcome.unwrap();
    }
}

#[test]
fn a_commit_that_changes_nothing_costs_no_waiter_its_turn() {
    let pagefold = bank("50ms");
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let db = open_one(&pagefold);
                (0..50).for_each(|_| db.run(&format!("BEGIN; {DEPOSIT}; COMMIT; BEGIN IMMEDIATE; COMMIT")));
            });
        }
    });
    assert_eq!(pagefold.open("db").number(BALANCE), 200);
}

#[test]
fn a_holder_keeps_the_lock_while_its_server_is_killed_twice() {
    let mut pagefold = bank("50ms");
    let (db, rival) = (open_one(&pagefold), pagefold.open("db"));
    db.run(&format!("BEGIN IMMEDIATE; {LETTER}"));
    for _ in 0..2 {
        pagefold.kill();
        pagefold.start();
        assert!(is_kept_out(&rival, DEPOSIT));
    }
    db.run("COMMIT");
    rival.run(DEPOSIT);
    assert_eq!(rival.number("SELECT count(*) FROM letters"), 1);
}

#[test]
fn a_holder_that_sleeps_through_a_failover_commits_only_if_nobody_has_got_in_between() {
    let mut pagefold = bank("50ms");
    for is_overtaken in [false, true] {
        let holder = Frozen::after(&pagefold, &format!("BEGIN EXCLUSIVE; {LETTER};"));
        pagefold.kill();
        pagefold.start();
        // Either waits out the grace period.
        let outcome =
            pagefold.open("db").execute_batch(if is_overtaken { DEPOSIT } else { "BEGIN IMMEDIATE; END" });
        assert_eq!(holder.commits(), !is_overtaken);
        outcome.unwrap();
    }
    assert_eq!(pagefold.open("db").number("SELECT count(*) FROM letters"), 1);
}

#[test]
fn the_uri_decides_then_the_environment_and_then_the_way_in() {
    const SCRIPT: &str = "
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
first, second = (sqlite3.connect(sys.argv[2], uri=True, timeout=.2) for _ in 'ab')
first.execute('BEGIN IMMEDIATE')
try: second.execute('BEGIN IMMEDIATE'); print('many')
except sqlite3.OperationalError: print('one')";
    let pagefold = bank("50ms");
    for (name, variable, expected) in [
        ("file:db?vfs=pagefold", "", "many"),
        ("file:db?vfs=pagefold", "one", "one"),
        ("file:db?vfs=pagefold&writers=many", "one", "many"),
        ("bank.db", "", "one"),
        ("bank.db", "many", "many"),
    ] {
        let mut python = pagefold.client("/usr/bin/python3");
        python.args(["-c", SCRIPT]).arg(extension()).arg(name);
        python.env("PAGEFOLD_FILES", "bank.db=db").env("PAGEFOLD_WRITERS", variable);
        assert_eq!(output(&mut python).trim(), expected, "{name} with {variable:?}");
    }
    assert!(connect(&format!("{}&writers=two", pagefold.uri("db"))).is_err());
}

/// A table of small rows in large pages, and a subquery for the ids of a row or two in each of them.
fn crowded_pages() -> (Pagefold, String) {
    let numbers = |step| {
        format!(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + {step} FROM n WHERE i < 4500000) SELECT i FROM n"
        )
    };
    // Such a server always expects other writers.
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    pagefold.open("db").run(&format!(
        "PRAGMA page_size = 65536; CREATE TABLE letters(body); CREATE TABLE t(id INTEGER PRIMARY KEY, v);
         BEGIN EXCLUSIVE; INSERT INTO t SELECT i, 2 FROM ({}); COMMIT",
        numbers(1)
    ));
    (pagefold, numbers(4000))
}

#[test]
fn a_holder_that_changes_pages_with_millions_of_rows_is_not_busy() {
    let (pagefold, ids) = crowded_pages();
    let one = open_one(&pagefold);
    for round in 1..=3 {
        overlap(&pagefold.open("db"), &pagefold.open("db"));
        one.run("BEGIN");
        assert_eq!(one.number("SELECT count(*) FROM letters"), round - 1);
        one.run(&format!(
            "UPDATE t SET v = v + 1 WHERE id IN ({ids}); INSERT INTO letters VALUES (zeroblob(70000)); COMMIT"
        ));
    }
    let db = pagefold.open("db");
    assert_eq!(db.number("SELECT count(*) FROM t WHERE v = 5"), 1125);
    assert_eq!(db.text("PRAGMA integrity_check"), "ok");
}

#[test]
fn rows_that_are_returned_from_pages_with_millions_of_rows_are_saved() {
    let (pagefold, ids) = crowded_pages();
    let update =
        format!("UPDATE t SET v = iif(id = 1, zeroblob(?), v + 1) WHERE id IN ({ids}) RETURNING length(v)");
    for size in [70_000, 140_000, 210_000] {
        let db = pagefold.open("db");
        db.busy_timeout(Duration::from_secs(120)).unwrap();
        // With a second database, the statement takes the lock only after its snapshot.
        db.run("CREATE TEMP TABLE scratch(x)");
        overlap(&db, &pagefold.open("db"));
        assert_eq!(db.query_row(&update, [size], |row| row.get(0)), Ok(size));
        assert_eq!(db.number("SELECT length(v) FROM t WHERE id = 1"), size);
    }
    assert_eq!(pagefold.open("db").text("PRAGMA integrity_check"), "ok");
}
