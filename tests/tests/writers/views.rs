//! The length and the free list that each transaction is shown.

use pagefold_tests::{Sql, code, connect, retry};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_BUSY_SNAPSHOT, SQLITE_FULL};
use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB, Result};

use crate::{LONG_LEASE, bank, overlap, up_to};

#[test]
fn an_integrity_check_that_begins_a_writing_transaction_passes() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    // It takes a few for the client to expect a write after this statement.
    for _ in 0..10 {
        overlap(&db, &other);
        db.run("BEGIN");
        db.check();
        db.run("INSERT INTO letters(body) VALUES (''); COMMIT");
    }
}

#[test]
fn an_integrity_check_inside_a_concurrent_writer_passes_when_it_is_retried() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    overlap(&db, &other);
    let verdict: String = retry(&db, || {
        db.execute_batch("BEGIN IMMEDIATE; INSERT INTO letters(body) VALUES (zeroblob(20000))")?;
        db.query_row("PRAGMA integrity_check", [], |row| row.get(0))
    });
    assert_eq!(verdict, "ok");
}

#[test]
fn pages_that_a_commit_took_and_gave_back_without_a_trace_are_not_handed_out() {
    let pagefold = bank("0");
    let db = pagefold.open("db");
    db.run("PRAGMA secure_delete = on; INSERT INTO letters VALUES (1, '')");
    // These lengths leave the same number of bytes in the leaf.
    let come_and_go = |pages: u32| {
        let insert = format!("INSERT INTO letters VALUES (2, zeroblob({pages} * 4092))");
        db.run(&format!("BEGIN; {insert}; DELETE FROM letters WHERE id = 2; COMMIT"));
        db.version()
    };
    assert_eq!(come_and_go(5), come_and_go(50), "the second should have changed nothing");
    db.check();
    db.run("INSERT INTO letters VALUES (2, zeroblob(400000))");
    db.check();
}

#[test]
fn a_writer_reads_on_after_the_file_has_outgrown_its_view() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    overlap(&db, &other);
    db.run("BEGIN IMMEDIATE");
    other.run(&format!("INSERT INTO letters(body) {} SELECT zeroblob(3000) FROM n", up_to(800)));
    assert!([0, 800].contains(&db.number("SELECT count(*) FROM letters")));
}

/// Begins a transaction that only reads, with a statement that has always led to a write, beside a writer.
fn read_like_a_writer(db: &Connection, other: &Connection) {
    for _ in 0..12 {
        db.run("BEGIN; SELECT sum(balance) FROM accounts; INSERT INTO letters(body) VALUES (''); COMMIT");
    }
    other.run("BEGIN IMMEDIATE");
    db.run("BEGIN; SELECT sum(balance) FROM accounts");
}

/// Makes a backup as applications do, going on after a busy step, and checks it.
fn back_up(db: &Connection) -> Result<()> {
    let mut copy = connect(":memory:")?;
    let backup = Backup::new(db, &mut copy)?;
    while backup.step(-1)? != StepResult::Done {}
    drop(backup);
    copy.check();
    Ok(())
}

#[test]
fn a_backup_never_copies_a_padded_file_and_works_when_it_is_retried() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    read_like_a_writer(&db, &other);
    assert_eq!(code(back_up(&db)), SQLITE_BUSY_SNAPSHOT);
    assert!(db.text("PRAGMA pagefold_error").contains("try again"));
    db.run("ROLLBACK; BEGIN; SELECT sum(balance) FROM accounts");
    back_up(&db).unwrap();
}

#[test]
#[allow(unsafe_code)]
fn a_padded_file_is_neither_serialized_nor_measured() {
    let pagefold = bank(LONG_LEASE);
    let (mut db, other) = (pagefold.open("db"), pagefold.open("db"));
    read_like_a_writer(&db, &other);
    let assert_refused = |db: &mut Connection| {
        assert!(db.serialize(MAIN_DB).is_err());
        for pragma in ["PRAGMA page_count", "PRAGMA freelist_count"] {
            assert!(db.execute_batch(pragma).unwrap_err().to_string().contains("try again"));
            assert_eq!(code(db.execute_batch(pragma)), SQLITE_BUSY);
        }
    };
    // An open backup keeps a transaction that has only read from losing its padding.
    let mut copy = connect(":memory:").unwrap();
    // SAFETY: it is dropped before `db`, and does not close it.
    let source = unsafe { Connection::from_handle(db.handle()) }.unwrap();
    let backup = Backup::new(&source, &mut copy).unwrap();
    assert_refused(&mut db);
    drop(backup);
    db.run("INSERT INTO letters(body) VALUES ('')");
    assert_refused(&mut db);
    db.run("ROLLBACK; BEGIN; SELECT sum(balance) FROM accounts");
    let pages = pagefold.open("db").number("PRAGMA page_count");
    assert_eq!(db.serialize(MAIN_DB).unwrap().len() as i64, 4096 * pages);
}

#[test]
fn a_transaction_that_has_only_read_is_serialized_without_its_padding() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    other.run("CREATE TABLE gone AS SELECT zeroblob(100000); DROP TABLE gone");
    read_like_a_writer(&db, &other);
    let images = [db, pagefold.open("db")].map(|mut it| it.serialize(MAIN_DB).unwrap().to_vec());
    // Each connection has a change counter of its own, which the header has twice.
    let [ours, exact] = images.map(|it| [&it[..24], &it[28..92], &it[96..]].concat());
    assert!(ours == exact);
}

#[test]
fn a_transaction_that_has_only_read_loses_its_padding_when_it_measures_and_can_still_write() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    other.run("CREATE TABLE gone AS SELECT zeroblob(100000); DROP TABLE gone");
    read_like_a_writer(&db, &other);
    let counts = |db: &Connection| ["PRAGMA page_count", "PRAGMA freelist_count"].map(|it| db.number(it));
    assert_eq!(counts(&db), counts(&pagefold.open("db")));
    other.run("UPDATE accounts SET note = zeroblob(200000) WHERE id = 1; ROLLBACK");
    db.run("INSERT INTO letters(body) VALUES (zeroblob(200000)); COMMIT");
    assert_eq!(other.number("SELECT max(length(body)) FROM letters"), 200_000);
    assert_eq!(other.number("SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'"), 0);
}

#[test]
fn a_transaction_that_begins_with_the_lock_measures_the_true_file_among_other_writers() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    other.run("CREATE TABLE gone AS SELECT zeroblob(100000); DROP TABLE gone");
    read_like_a_writer(&db, &other);
    db.run("ROLLBACK");
    let counts = |db: &Connection| ["PRAGMA page_count", "PRAGMA freelist_count"].map(|it| db.number(it));
    let one = pagefold_tests::connect(&(pagefold.uri("db") + "&writers=one")).unwrap();
    one.run("BEGIN IMMEDIATE; UPDATE accounts SET balance = balance + 1");
    assert_eq!(counts(&one), counts(&other));
    one.run("COMMIT");
}

#[test]
fn a_backup_beside_a_cursor_that_was_left_open_across_a_commit_skips_no_page() {
    let pagefold = bank("0");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    let mut query = db.prepare("SELECT id FROM accounts").unwrap();
    let mut rows = query.query([]).unwrap();
    rows.next().unwrap();
    other.run("UPDATE accounts SET note = randomblob(400) WHERE id = 100");
    db.run("BEGIN; INSERT INTO letters(body) VALUES (''); COMMIT");
    assert_eq!(code(back_up(&db)), SQLITE_BUSY_SNAPSHOT);
    drop(rows);
    back_up(&db).unwrap();
}

#[test]
fn pragmas_that_were_prepared_earlier_measure_and_check_the_true_file() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    other.run("CREATE TABLE gone AS SELECT zeroblob(100000); DROP TABLE gone");
    for pragma in
        ["PRAGMA page_count", "PRAGMA main.freelist_count", "PRAGMA integrity_check", "PRAGMA quick_check"]
    {
        let (truth, mut early): (Value, _) = (other.value(pragma), db.prepare(pragma).unwrap());
        for _ in 0..2 {
            overlap(&db, &other);
        }
        db.run("BEGIN IMMEDIATE");
        assert_eq!(early.query_row([], |row| row.get(0)), Ok(truth), "{pragma}");
        db.run("ROLLBACK");
    }
}

#[test]
fn padding_does_not_count_toward_a_limit_on_pages() {
    let pagefold = bank(LONG_LEASE);
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("PRAGMA max_page_count = 200");
    overlap(&db, &other);
    db.run("BEGIN IMMEDIATE; INSERT INTO letters(body) VALUES (zeroblob(20000)); COMMIT");
    assert_eq!(code(db.execute_batch("INSERT INTO letters(body) VALUES (zeroblob(1000000))")), SQLITE_FULL);
}

#[test]
fn a_job_that_only_reads_is_shown_the_true_file_among_writers() {
    let pagefold = bank(LONG_LEASE);
    let (writer, other) = (pagefold.open("db"), pagefold.open("db"));
    // Another spelling of the address is as good as another process.
    let open = || connect(&format!("{}/&writers=one", pagefold.uri("db"))).unwrap();
    let job = |query: &str| {
        overlap(&writer, &other);
        let db = open();
        db.run(&format!("BEGIN; {query}"));
        back_up(&db).and_then(|()| db.execute_batch("PRAGMA page_count")).map(|()| db.check())
    };
    job("SELECT * FROM accounts").unwrap();

    // A process that writes too may have to learn that first, but not on the same connection.
    open().run("INSERT INTO letters(body) VALUES ('')");
    job("SELECT * FROM letters").or_else(|_| job("SELECT * FROM letters")).unwrap();
}
