//! The length and the free list that each transaction is shown.

use pagefold_tests::{Sql, retry};

use crate::{bank, overlap, up_to};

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
fn an_integrity_check_inside_a_writer_with_company_passes_when_it_is_retried() {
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
