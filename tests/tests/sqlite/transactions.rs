//! Commits and rollbacks with nobody else writing.

use std::io::{Read, Write};

use pagefold_tests::{Pagefold, Sql};

use crate::{add, count, counter, digest, fill};

#[test]
fn every_page_size_works() {
    let pagefold = Pagefold::serve();
    for size in (9..=16).map(|power| 1 << power) {
        let name = format!("size-{size}");
        let db = pagefold.open(&name);
        db.run(&format!("PRAGMA page_size = {size}"));
        fill(&db, 300);
        db.run("DELETE FROM big WHERE id % 3 = 0; INSERT INTO big(body) VALUES (randomblob(200000))");

        let other = pagefold.open(&name);
        assert_eq!(other.number("PRAGMA page_size"), size);
        assert_eq!(digest(&other), digest(&db));
        other.check();
    }
}

#[test]
fn savepoints_keep_and_undo_what_they_should() {
    let (_pagefold, db, other) = counter();
    db.run("PRAGMA cache_size = 5; SAVEPOINT outer; UPDATE counter SET n = 1; SAVEPOINT inner");
    fill(&db, 500);
    db.run("UPDATE counter SET n = 2; ROLLBACK TO inner; UPDATE counter SET n = n + 10; RELEASE inner");
    assert_eq!(count(&other), 0);
    db.run("RELEASE outer");
    assert_eq!(count(&other), 11);
    assert_eq!(other.number("SELECT count(*) FROM sqlite_schema"), 1);

    db.run("SAVEPOINT a; UPDATE counter SET n = 99; ROLLBACK TO a; RELEASE a");
    assert_eq!(count(&other), 11);
    other.check();
}

#[test]
fn a_rollback_after_a_cache_spill_saves_nothing() {
    let (_pagefold, db, other) = counter();
    // Enough that the journal leaves memory too.
    fill(&db, 6000);
    let (before, version) = (digest(&other), other.version());
    for mode in ["delete", "truncate", "persist", "memory", "off"] {
        db.run(&format!("PRAGMA journal_mode = {mode}; PRAGMA cache_size = 10"));
        db.run("BEGIN; UPDATE big SET body = randomblob(1100); CREATE TABLE more(a); ROLLBACK");
        assert!(digest(&db) == before && digest(&other) == before, "{mode}");
        assert_eq!(other.version(), version, "{mode}");
    }
    add(&db, 1);
    assert_eq!(count(&other), 1);
    other.check();
}

#[test]
fn a_first_transaction_can_be_rolled_back() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("db");
    db.run("PRAGMA cache_size = 5; BEGIN");
    fill(&db, 200);
    db.run("ROLLBACK");
    assert_eq!(pagefold.open("db").number("PRAGMA page_count"), 0);
    fill(&db, 3);
    assert_eq!(pagefold.open("db").number("SELECT count(*) FROM big"), 3);
}

#[test]
fn a_failed_statement_leaves_the_rest_of_its_transaction() {
    let (_pagefold, db, other) = counter();
    fill(&db, 500);
    let before = digest(&db);
    db.run("PRAGMA cache_size = 5; BEGIN; UPDATE counter SET n = 1");
    db.execute_batch("UPDATE big SET body = randomblob(2000), id = iif(id = 499, 500, id)").unwrap_err();
    db.run("COMMIT");
    assert_eq!((count(&other), digest(&other)), (1, before));
    other.check();
}

#[test]
fn closing_a_connection_abandons_its_transaction() {
    let (_pagefold, db, other) = counter();
    db.run("PRAGMA cache_size = 5; BEGIN; UPDATE counter SET n = 1");
    fill(&db, 200);
    drop(db);
    assert_eq!(count(&other), 0);
    add(&other, 1);
    other.check();
}

#[test]
fn a_transaction_that_changes_nothing_makes_no_version() {
    let (_pagefold, db, other) = counter();
    let version = db.version();
    db.run("BEGIN IMMEDIATE; COMMIT; BEGIN EXCLUSIVE; COMMIT; UPDATE counter SET n = 1 WHERE n = 5");
    assert_eq!((count(&other), other.version()), (0, version));
}

#[test]
fn commits_under_an_open_cursor_are_all_saved() {
    let (_pagefold, db, other) = counter();
    fill(&db, 50);
    let mut select = db.prepare("SELECT id FROM big WHERE id <= 50").unwrap();
    let mut rows = select.query([]).unwrap();
    let mut seen = 0;
    while rows.next().unwrap().is_some() {
        seen += 1;
        db.run(
            "BEGIN; UPDATE counter SET n = n + 1; INSERT INTO big(body) VALUES (randomblob(9000)); COMMIT",
        );
        db.run("BEGIN; UPDATE counter SET n = -1; INSERT INTO big(body) VALUES (randomblob(9000)); ROLLBACK");
        db.run("DELETE FROM big WHERE id > 50 AND id % 3 = 0 AND id < (SELECT max(id) FROM big)");
        assert_eq!(count(&other), seen);
    }
    assert_eq!(seen, 50);
    assert_eq!(digest(&other), digest(&db));
    other.check();
}

#[test]
fn temporary_tables_and_sorts_stay_on_this_machine() {
    let (_pagefold, db, other) = counter();
    fill(&db, 5000);
    let version = db.version();
    db.run(
        "PRAGMA temp_store = FILE; PRAGMA cache_size = 10; PRAGMA temp.cache_size = 10;
         CREATE TEMP TABLE sorted AS SELECT * FROM big ORDER BY body;
         BEGIN; DELETE FROM sorted WHERE id % 2; ROLLBACK",
    );
    assert_eq!(db.number("SELECT count(DISTINCT body) FROM sorted"), 5000);
    assert_eq!((count(&other), other.version()), (0, version));

    db.run("BEGIN; DELETE FROM sorted; UPDATE counter SET n = 1; COMMIT");
    assert_eq!(count(&other), 1);
}

#[test]
fn a_blob_is_saved_when_it_is_closed() {
    let (_pagefold, db, other) = counter();
    db.run("CREATE TABLE files(body); INSERT INTO files VALUES (zeroblob(30000))");
    let mut blob = db.blob_open("main", "files", "body", 1, false).unwrap();
    blob.write_all(&[7; 30000]).unwrap();
    blob.close().unwrap();
    let mut body = Vec::new();
    other.blob_open("main", "files", "body", 1, true).unwrap().read_to_end(&mut body).unwrap();
    assert!(body == [7; 30000]);
}

#[test]
fn commits_survive_a_crash_of_the_server() {
    let (mut pagefold, db, other) = counter();
    add(&db, 5);
    pagefold.kill();
    pagefold.start();
    assert_eq!(count(&other), 5);
    add(&db, 1);
    assert_eq!(count(&other), 6);
}
