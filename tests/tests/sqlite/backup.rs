//! SQLite's backup API, into and out of Pagefold.

use pagefold_tests::{Pagefold, Sql, connect};
use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};

use crate::{add, count, counter, digest, fill};

/// Copies in steps of `pages`, calling `between` with the number of each. A copy that keeps starting
/// over fails the test.
fn copy(from: &Connection, to: &mut Connection, pages: i32, mut between: impl FnMut(u32)) {
    let backup = Backup::new(from, to).unwrap();
    for step in 0..2000 {
        match backup.step(pages).unwrap() {
            StepResult::Done => return,
            StepResult::More => between(step),
            other => panic!("{other:?}"),
        }
    }
    panic!("the backup does not finish");
}

#[test]
fn a_backup_in_small_steps_finishes_both_ways() {
    let (pagefold, db, _) = counter();
    fill(&db, 600);
    db.run("DELETE FROM big WHERE id BETWEEN 100 AND 300");
    for pages in [-1, 3] {
        let mut local = connect(pagefold.path(&format!("copy{pages}")).to_str().unwrap()).unwrap();
        copy(&db, &mut local, pages, |_| ());
        local.check();
        copy(&local, &mut pagefold.open(&format!("copy{pages}")), pages, |_| ());
        let back = pagefold.open(&format!("copy{pages}"));
        assert_eq!(digest(&back), digest(&db));
        back.check();
    }
}

#[test]
fn a_backup_is_one_version_although_the_source_changes() {
    let (pagefold, db, other) = counter();
    fill(&db, 300);
    for (name, writer) in [("by-another", &other), ("by-itself", &db)] {
        let mut local = connect(pagefold.path(name).to_str().unwrap()).unwrap();
        copy(&db, &mut local, 5, |step| {
            if step == 7 {
                add(writer, 1);
                writer.run("DELETE FROM big WHERE id % 7 = 0");
                fill(writer, 100);
            }
        });
        assert_eq!((count(&local), digest(&local)), (count(&db), digest(&db)), "{name}");
        local.check();
    }
}

#[test]
fn a_backup_replaces_a_database_whatever_its_page_size_and_journal() {
    let (pagefold, mut db, other) = counter();
    fill(&db, 500);
    for (size, rows, mode) in [(4096, 40, "wal"), (1024, 701, "delete"), (16384, 9, "wal"), (512, 33, "wal")]
    {
        let local = connect(pagefold.path(&format!("source{size}")).to_str().unwrap()).unwrap();
        local.run(&format!("PRAGMA page_size = {size}; PRAGMA journal_mode = {mode}"));
        fill(&local, rows);
        copy(&local, &mut db, 10, |_| ());
        for reader in [&db, &other] {
            assert_eq!(digest(reader), digest(&local));
            assert_eq!(reader.number("PRAGMA page_size"), size);
            reader.check();
        }
        fill(&db, 20);
        other.check();
    }
}

#[test]
fn an_abandoned_backup_saves_nothing() {
    let pagefold = Pagefold::serve();
    let (mut db, local) = (pagefold.open("db"), connect(":memory:").unwrap());
    fill(&db, 50);
    fill(&local, 900);
    let before = digest(&db);
    db.run("PRAGMA cache_size = 5");
    assert_eq!(Backup::new(&local, &mut db).unwrap().step(100).unwrap(), StepResult::More);
    assert_eq!(digest(&db), before);
    assert_eq!(digest(&pagefold.open("db")), before);
}
