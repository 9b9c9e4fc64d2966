//! Who waits for whom, and for how long.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, Sql, extension, is_busy};
use rusqlite::Connection;
use rustix::process::{Pid, Signal, kill_process};

use crate::traffic::Traffic;
use crate::{LONG_LEASE, bank, overlap};

/// The multiplication makes it read the balance. A plain addition would be merged, and wait for nobody.
const DEPOSIT: &str = "UPDATE accounts SET balance = 1 * balance + 1 WHERE id = 1";

/// What a writer can hold: the first account's leaf, or the whole database.
const HOLDS: [&str; 2] = [
    "BEGIN IMMEDIATE; UPDATE accounts SET balance = 1 * balance + 1000 WHERE id = 1",
    "BEGIN; CREATE INDEX by_balance ON accounts(balance)",
];

/// Well short of [`LONG_LEASE`].
const BOUND: Duration = Duration::from_secs(40);

/// Makes the first account's leaf one that writers take turns at.
fn contend(one: &Connection, other: &Connection) {
    for _ in 0..5 {
        overlap(one, other);
        one.run(DEPOSIT);
        other.run("UPDATE accounts SET balance = balance - 1 WHERE id = 1");
    }
    overlap(one, other);
}

/// Runs a test for each hold, with the holder and another writer.
fn while_held(turn_lease: &str, test: impl Fn(Connection, Connection)) {
    for hold in HOLDS {
        let pagefold = bank(turn_lease);
        let (holder, other) = (pagefold.open("db"), pagefold.open("db"));
        contend(&holder, &other);
        holder.run(hold);
        test(holder, other);
    }
}

/// How long it takes for a deposit to be refused.
fn refusal(db: &Connection) -> Duration {
    let start = Instant::now();
    assert!(is_busy(&db.execute_batch(DEPOSIT).unwrap_err()));
    start.elapsed()
}

#[test]
fn a_reader_does_not_wait_for_a_writer() {
    while_held(LONG_LEASE, |holder, reader| {
        let waits = reader.stat("waits");
        reader.run("BEGIN");
        assert_eq!(reader.number("SELECT balance FROM accounts WHERE id = 1"), 0);
        holder.run("COMMIT");
        assert_eq!(reader.number("SELECT sum(balance) FROM accounts"), 0);
        reader.run("COMMIT");
        assert_eq!(reader.stat("waits"), waits);
    });
}

#[test]
fn a_reader_never_conflicts() {
    let pagefold = bank("50ms");
    let reader = pagefold.open("db");
    reader.busy_timeout(Duration::ZERO).unwrap();
    Traffic::during(&pagefold, |traffic| {
        for _ in 0..20 {
            reader.run("BEGIN");
            let half = reader.number("SELECT sum(balance) FROM accounts WHERE id <= 100");
            traffic.wait_for(20);
            assert_eq!(half + reader.number("SELECT sum(balance) FROM accounts WHERE id > 100"), 0);
            reader.run("COMMIT");
        }
    });
    assert_eq!((reader.stat("waits"), reader.stat("conflicts")), (0, 0));
}

#[test]
fn a_writer_does_not_wait_for_pages_that_it_does_not_touch() {
    let pagefold = bank(LONG_LEASE);
    let (holder, other) = (pagefold.open("db"), pagefold.open("db"));
    contend(&holder, &other);
    holder.run(HOLDS[0]);
    other.run("UPDATE accounts SET balance = 1 WHERE id = 200");
    holder.run("COMMIT");
}

#[test]
fn a_writer_waits_for_as_long_as_its_busy_timeout_and_no_longer() {
    while_held(LONG_LEASE, |_holder, other| {
        let timeout = Duration::from_secs(3);
        other.busy_timeout(timeout).unwrap();
        assert!((timeout..BOUND).contains(&refusal(&other)));
    });
}

#[test]
fn a_writer_without_a_busy_timeout_does_not_wait_for_ever() {
    while_held(LONG_LEASE, |_holder, other| {
        other.busy_timeout(Duration::ZERO).unwrap();
        assert!(refusal(&other) < BOUND);
    });
}

#[test]
fn a_writer_that_waits_commits_after_the_holder() {
    while_held(LONG_LEASE, |holder, other| {
        other.busy_timeout(BOUND).unwrap();
        let waiter = thread::spawn(move || {
            other.run(&format!("BEGIN IMMEDIATE; {DEPOSIT}; COMMIT"));
            other.version()
        });
        thread::sleep(Duration::from_millis(300));
        holder.run("COMMIT");
        assert_eq!(waiter.join().unwrap(), holder.version() + 1);
    });
}

#[test]
fn a_stalled_writer_holds_others_up_only_for_its_lease_and_then_loses() {
    while_held("50ms", |holder, other| {
        other.busy_timeout(BOUND).unwrap();
        other.run(DEPOSIT);
        assert!(is_busy(&holder.execute_batch("COMMIT").unwrap_err()));
        assert_eq!(other.number("SELECT sum(balance) FROM accounts"), 1);
    });
}

#[test]
fn a_frozen_process_holds_others_up_only_for_its_lease() {
    outlive("50ms", Signal::STOP);
}

#[test]
fn a_dead_process_holds_nobody_up() {
    outlive(LONG_LEASE, Signal::KILL);
}

fn outlive(turn_lease: &str, signal: Signal) {
    for hold in HOLDS {
        let pagefold = bank(turn_lease);
        let db = pagefold.open("db");
        db.busy_timeout(BOUND).unwrap();
        contend(&db, &pagefold.open("db"));
        let mut holder = shell(&pagefold, &format!("{hold};"));
        kill_process(Pid::from_child(&holder), signal).unwrap();
        let outcome = db.execute_batch(DEPOSIT);
        holder.kill().and_then(|()| holder.wait()).unwrap();
        outcome.unwrap();
        assert_eq!(db.number("SELECT sum(balance) FROM accounts"), 1);
    }
}

/// A `sqlite3` shell that has run some statements, and waits for more.
pub fn shell(pagefold: &Pagefold, sql: &str) -> Child {
    let mut shell = pagefold
        .client("sqlite3")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let script = format!(".load {}\n.open file:db?vfs=pagefold\n{sql}\n.print done\n", extension().display());
    shell.stdin.as_mut().unwrap().write_all(script.as_bytes()).unwrap();
    let answer = BufReader::new(shell.stdout.as_mut().unwrap()).lines().next();
    assert_eq!(answer.unwrap().unwrap(), "done");
    shell
}

#[test]
fn a_new_process_waits_for_its_row_if_others_have_found_that_its_read_leads_to_a_write() {
    const READ: &str = "SELECT balance FROM accounts WHERE id = 1";
    const NEWCOMER: &str = "
import sqlite3, sys
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db = sqlite3.connect('file:db?vfs=pagefold', uri=True, isolation_level=None, timeout=60)
db.execute('SELECT * FROM letters').fetchall()
db.execute('BEGIN')
[(balance,)] = db.execute(sys.argv[2]).fetchall()
db.execute('UPDATE accounts SET balance = ? WHERE id = 1', [balance * 2])
db.execute('COMMIT')";
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE, "--force-rows", "--metrics=+1"]);
    let db = pagefold.open("db");
    db.run("CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance); CREATE TABLE letters(body)");
    db.run("INSERT INTO accounts VALUES (1, 0)");
    for _ in 0..3 {
        db.run("BEGIN");
        db.number(READ);
        db.run(&format!("{DEPOSIT}; COMMIT"));
    }
    db.run("BEGIN IMMEDIATE; UPDATE accounts SET balance = balance * 2 WHERE id = 1");
    let mut python = pagefold.client("/usr/bin/python3");
    let mut newcomer =
        python.args(["-c", NEWCOMER]).arg(pagefold_tests::extension()).arg(READ).spawn().unwrap();
    let deadline = Instant::now() + BOUND;
    while !pagefold
        .monitor("/metrics")
        .lines()
        .any(|line| line.starts_with("pagefold_waiting_writers") && line.ends_with(" 1.0"))
    {
        assert!(Instant::now() < deadline, "it does not wait");
        thread::sleep(Duration::from_millis(10));
    }
    db.run("COMMIT");
    assert!(newcomer.wait().unwrap().success());
    assert_eq!(db.number(READ), 12);
}
