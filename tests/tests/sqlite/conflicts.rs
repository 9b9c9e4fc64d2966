//! A transaction whose reads went stale gets a busy error and leaves no trace.

use pagefold_tests::{Sql, code};
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_BUSY_SNAPSHOT};

use crate::{add, count, counter, digest, fill, why};

#[test]
fn a_stale_commit_is_busy_until_it_is_rolled_back() {
    let (_pagefold, db, other) = counter();
    db.run("BEGIN; UPDATE counter SET n = n + 1");
    add(&other, 10);
    for _ in 0..3 {
        assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
        assert!(!db.is_autocommit());
    }
    assert!(why(&db).contains("roll back"), "{}", why(&db));
    db.run("ROLLBACK");
    assert_eq!(count(&db), 10);
    add(&db, 1);
    assert_eq!(count(&other), 11);
}

#[test]
fn a_refused_release_is_refused_again() {
    let (_pagefold, db, other) = counter();
    db.run("SAVEPOINT x; UPDATE counter SET n = n + 1");
    add(&other, 10);
    assert_eq!(code(db.execute_batch("RELEASE x")), SQLITE_BUSY);
    assert_eq!(code(db.execute_batch("RELEASE x")), SQLITE_BUSY);
    db.run("ROLLBACK");
    assert_eq!(count(&db), 10);
}

#[test]
fn a_partial_rollback_after_a_refused_commit_does_not_fake_one() {
    let (_pagefold, db, other) = counter();
    db.run("BEGIN; UPDATE counter SET n = n + 1; SAVEPOINT x; UPDATE counter SET n = n + 1");
    add(&other, 10);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK TO x");
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK");
    assert_eq!((count(&db), count(&other)), (10, 10));
    add(&db, 1);
    assert_eq!(count(&other), 11);
}

#[test]
fn a_read_in_sqlites_cache_is_still_checked() {
    let (_pagefold, db, other) = counter();
    db.run("CREATE TABLE copy(n); INSERT INTO copy VALUES (-1)");
    assert_eq!(count(&db), 0);
    db.run("BEGIN; UPDATE copy SET n = (SELECT n FROM counter)");
    add(&other, 10);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
}

#[test]
fn a_cursor_left_open_across_a_commit_loses_no_update() {
    let (_pagefold, db, other) = counter();
    fill(&db, 5);
    // The cursor begins as a plain read, with the counter already in SQLite's cache.
    assert_eq!(count(&db), 0);
    let mut select = db.prepare("SELECT id FROM big").unwrap();
    for commits_first in [false, true] {
        let before = count(&db);
        let mut rows = select.query([]).unwrap();
        rows.next().unwrap();
        assert_eq!(count(&db), before);
        if commits_first {
            db.run("BEGIN; UPDATE counter SET n = n + 1; COMMIT");
        }
        add(&other, 10);
        assert_eq!(code(db.execute_batch("UPDATE counter SET n = n + 1")), SQLITE_BUSY);
        assert!(rows.next().unwrap().is_some());
        drop(rows);
        add(&db, 1);
        assert_eq!(count(&other), before + 11 + i64::from(commits_first));
    }
}

#[test]
fn a_cursor_left_open_across_a_commit_shows_no_state_that_never_was() {
    let (_pagefold, db, other) = counter();
    fill(&db, 200);
    db.run("CREATE TABLE seen(n); INSERT INTO seen VALUES (NULL)");
    let mut select = db.prepare("SELECT id FROM big").unwrap();
    let mut rows = select.query([]).unwrap();
    rows.next().unwrap();
    other.run("UPDATE seen SET n = (SELECT n FROM counter)");
    db.run("BEGIN; UPDATE counter SET n = n + 1; COMMIT");
    // Its own commit came after the other, so it must not be shown without it.
    assert_eq!(code(db.execute_batch("SELECT * FROM seen")), SQLITE_BUSY_SNAPSHOT);
    assert_eq!(count(&db), 1);
    assert_eq!(std::iter::from_fn(|| rows.next().unwrap().map(drop)).count(), 199);
    assert_eq!(db.number("SELECT n FROM seen"), 0);
}

#[test]
fn a_copy_that_cannot_read_on_beside_an_open_cursor_leaves_no_half() {
    let (_pagefold, db, other) = counter();
    fill(&db, 200);
    db.run("CREATE TEMP TABLE copy(body)");
    let mut select = db.prepare("SELECT id FROM big").unwrap();
    let mut rows = select.query([]).unwrap();
    rows.next().unwrap();
    other.run("UPDATE big SET body = randomblob(length(body)) WHERE id = 100");
    db.run("BEGIN; UPDATE counter SET n = n + 1; COMMIT");
    db.execute_batch("BEGIN; INSERT INTO copy SELECT body FROM big WHERE id > 0").unwrap_err();
    assert_eq!(db.number("SELECT count(*) FROM copy"), 0);
}

#[test]
fn a_write_is_refused_once_the_schema_has_changed_under_it() {
    let (_pagefold, db, other) = counter();
    fill(&db, 100);
    db.run("BEGIN; INSERT INTO big(body) VALUES ('late')");
    pagefold_tests::retry(&other, || other.execute_batch("CREATE INDEX by_body ON big(body)"));
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK; INSERT INTO big(body) VALUES ('late')");
    other.check();
}

#[test]
fn a_reader_keeps_its_snapshot_and_never_conflicts() {
    let (_pagefold, db, other) = counter();
    fill(&db, 500);
    let before = digest(&db);
    other.run("PRAGMA cache_size = 5; BEGIN");
    assert_eq!(count(&other), 0);
    db.run("BEGIN; UPDATE counter SET n = 1; DELETE FROM big WHERE id > 100; COMMIT; VACUUM");
    assert!(digest(&other) == before);
    other.run("COMMIT");
    assert_eq!(count(&other), 1);
}

#[test]
fn of_two_first_transactions_only_one_is_saved() {
    let pagefold = pagefold_tests::Pagefold::serve();
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run("BEGIN; CREATE TABLE mine(a)");
    pagefold_tests::retry(&other, || other.execute_batch("CREATE TABLE theirs(a)"));
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    db.run("ROLLBACK");
    assert_eq!(db.text("SELECT group_concat(name) FROM sqlite_schema"), "theirs");
}

#[test]
fn a_conflict_names_its_table_in_every_encoding() {
    let pagefold = pagefold_tests::Pagefold::serve();
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let db = pagefold.open(encoding);
        db.run(&format!(
            "PRAGMA encoding = '{encoding}'; CREATE TABLE cafés(n); INSERT INTO cafés VALUES (0)"
        ));
        db.run("BEGIN; UPDATE cafés SET n = n + 1");
        pagefold.open(encoding).run("UPDATE cafés SET n = n + 10");
        assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
        assert!(why(&db).contains("table cafés"), "{encoding}: {}", why(&db));
    }
}
