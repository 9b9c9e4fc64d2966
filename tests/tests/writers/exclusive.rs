//! The exclusive lock: once a statement has handed out a row, no other writer and no planned stop can lose it.

use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;
use rustix::process::Signal;

/// Longer than an owner lets the holder of a reservation be silent.
const LONG_SILENCE: Duration = Duration::from_secs(4);

fn shop() -> Pagefold {
    let pagefold = Pagefold::serve();
    pagefold.open("db").run("CREATE TABLE bookings(id INTEGER PRIMARY KEY, guest)");
    pagefold
}

/// Books two guests, does something while the first id is out, and ignores how the statement ends. Returns that id.
fn book(db: &Connection, meanwhile: impl FnOnce()) -> i64 {
    let mut insert = db.prepare("INSERT INTO bookings(guest) VALUES ('Ann'), ('Cy') RETURNING id").unwrap();
    let mut rows = insert.query([]).unwrap();
    let id = rows.next().unwrap().unwrap().get(0).unwrap();
    meanwhile();
    id
}

fn guest(pagefold: &Pagefold, id: i64) -> String {
    pagefold.open("db").text(&format!("SELECT guest FROM bookings WHERE id = {id}"))
}

fn book_bob(db: &Connection, timeout: Duration) -> rusqlite::Result<()> {
    db.busy_timeout(timeout).unwrap();
    db.execute_batch("INSERT INTO bookings(guest) VALUES ('Bob')")
}

#[test]
fn a_row_that_is_out_survives_an_application_that_thinks_for_long() {
    let pagefold = shop();
    let rival = pagefold.open("db");
    let id = book(&pagefold.open("db"), || assert!(is_busy(&book_bob(&rival, LONG_SILENCE).unwrap_err())));
    assert_eq!(guest(&pagefold, id), "Ann");
}

#[test]
fn a_lock_that_is_granted_while_the_busy_handler_stays_away_lapses_and_is_asked_for_again() {
    let pagefold = shop();
    let (first, mut db, rival) = (pagefold.open("db"), pagefold.open("db"), pagefold.open("db"));
    static IS_AWAY: Barrier = Barrier::new(2);
    static RIVAL_IS_DONE: Barrier = Barrier::new(2);
    db.busy_handler(Some(|calls| {
        assert_eq!(calls, 0, "the answer had come");
        IS_AWAY.wait();
        // Until then it can't be told from one that Ruby has jumped out of.
        RIVAL_IS_DONE.wait();
        true
    }))
    .unwrap();
    let later = pagefold.open("db");
    // Once the handler has returned, the lock is kept like any other.
    let think = move || assert!(is_busy(&book_bob(&later, LONG_SILENCE).unwrap_err()));
    let id = thread::scope(|scope| {
        let mut waiter = None;
        book(&first, || {
            waiter = Some(scope.spawn(move || book(&db, think)));
            IS_AWAY.wait();
        });
        let booked = book_bob(&rival, 5 * LONG_SILENCE);
        RIVAL_IS_DONE.wait();
        booked.unwrap();
        waiter.unwrap().join().unwrap()
    });
    assert_eq!((id, guest(&pagefold, 3), guest(&pagefold, id)), (4, "Bob".into(), "Ann".into()));
}

#[test]
fn a_server_that_is_told_to_stop_waits_for_a_row_that_is_out() {
    let mut pagefold = shop();
    let id = book(&pagefold.open("db"), || {
        pagefold.signal(Signal::TERM);
        thread::sleep(Duration::from_secs(1));
    });
    pagefold.stop();
    pagefold.start();
    assert_eq!(guest(&pagefold, id), "Ann");
}

#[test]
fn a_server_that_waits_for_one_database_before_it_stops_goes_on_serving_the_others() {
    let mut pagefold = shop();
    let other = pagefold.open("other");
    other.run("CREATE TABLE t(a)");
    let id = book(&pagefold.open("db"), || {
        pagefold.signal(Signal::TERM);
        thread::sleep(Duration::from_secs(1));
        other.run("BEGIN EXCLUSIVE; INSERT INTO t VALUES (1); COMMIT");
    });
    pagefold.stop();
    pagefold.start();
    assert_eq!(guest(&pagefold, id), "Ann");
}

#[test]
fn no_row_is_handed_out_by_a_transaction_whose_ids_count_on_another_writer() {
    let pagefold = Pagefold::serve_with(&["--turn-lease=60s"]);
    let (db, rival) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE TABLE bookings(id INTEGER PRIMARY KEY, guest); CREATE TABLE rooms(n); INSERT INTO rooms VALUES (1), (2)");
    db.busy_timeout(Duration::from_secs(5)).unwrap();
    let insert = "INSERT INTO bookings(guest) VALUES ('Bob')";
    for _ in 0..8 {
        for sql in ["BEGIN IMMEDIATE", "ROLLBACK"] {
            [&db, &rival].iter().for_each(|it| it.run(sql));
        }
        [&db, &rival].iter().for_each(|it| it.run(&format!("BEGIN IMMEDIATE; {insert}; COMMIT")));
    }
    [&rival, &db].iter().for_each(|it| it.run(&format!("BEGIN IMMEDIATE; {insert}")));
    assert_eq!(db.last_insert_rowid(), rival.last_insert_rowid() + 1);
    // An open cursor carries the snapshot, and all that was read from it, beyond the rollback.
    let mut rooms = db.prepare("SELECT n FROM rooms").unwrap();
    let mut cursor = rooms.query([]).unwrap();
    cursor.next().unwrap().unwrap();
    [&rival, &db].iter().for_each(|it| it.run("ROLLBACK"));
    let mut ann = db.prepare("INSERT INTO bookings(guest) VALUES ('Ann') RETURNING id").unwrap();
    let mut rows = ann.query([]).unwrap();
    let first = rows.next().map(drop);
    drop((rows, cursor));
    let saved = pagefold.open("db").number("SELECT count(*) FROM bookings WHERE guest = 'Ann'");
    assert_eq!(saved, i64::from(first.is_ok()), "{first:?}");
    assert!(first.err().is_none_or(|error| is_busy(&error)));
}

#[test]
fn no_row_is_handed_out_by_a_transaction_that_has_a_loose_allocation_from_the_last_owner() {
    let mut pagefold = Pagefold::serve();
    let (db, rival) = (pagefold.open("db"), pagefold.open("db"));
    db.run("CREATE TABLE bookings(id INTEGER PRIMARY KEY AUTOINCREMENT, guest); CREATE TABLE rooms(n); INSERT INTO rooms VALUES (1), (2)");
    pagefold.command(&["set", "db", "ids", "loose"]);
    let insert = "BEGIN IMMEDIATE; INSERT INTO bookings(guest) VALUES ('Bob')";
    for _ in 0..8 {
        for sql in ["BEGIN IMMEDIATE", "ROLLBACK"] {
            [&db, &rival].iter().for_each(|it| it.run(sql));
        }
        db.run(&format!("{insert}; COMMIT"));
    }
    assert!(db.stat("row_commits") > 0);
    db.run(insert);
    let mut rooms = db.prepare("SELECT n FROM rooms").unwrap();
    let mut cursor = rooms.query([]).unwrap();
    cursor.next().unwrap().unwrap();
    db.run("ROLLBACK");
    pagefold.stop();
    pagefold.start();
    let mut ann = db.prepare("INSERT INTO bookings(guest) VALUES ('Ann') RETURNING id").unwrap();
    let mut rows = ann.query([]).unwrap();
    let first = rows.next().map(drop);
    drop((rows, cursor));
    let saved = pagefold.open("db").number("SELECT count(*) FROM bookings WHERE guest = 'Ann'");
    assert_eq!(saved, i64::from(first.is_ok()), "{first:?}");
}
