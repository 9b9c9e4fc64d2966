//! `VACUUM` rewrites every page, shortens the file after its commit point, and may change the page size.

use pagefold_tests::{Sql, connect};

use crate::{add, count, counter, digest, fill};

#[test]
fn vacuum_shrinks_the_database_for_everyone() {
    let (_pagefold, db, other) = counter();
    fill(&db, 2000);
    db.run("DELETE FROM big WHERE id % 10");
    let (before, pages) = (digest(&other), other.number("PRAGMA page_count"));
    db.run("VACUUM");
    assert!(other.number("PRAGMA page_count") < pages / 5);
    assert_eq!(other.number("PRAGMA freelist_count"), 0);
    assert_eq!(digest(&other), before);
    other.check();
    fill(&other, 500);
    db.check();
}

#[test]
fn vacuum_changes_the_page_size() {
    let (pagefold, db, other) = counter();
    fill(&db, 501);
    let (before, first) = (digest(&other), other.version());
    for (round, size) in (1..).zip([512, 65536, 1024, 8192, 4096]) {
        db.run(&format!("PRAGMA page_size = {size}; VACUUM"));
        add(&other, 1);
        assert_eq!(other.number("PRAGMA page_size"), size);
        assert!(digest(&other) == before);
        assert_eq!(count(&db), round);
        db.check();
        pagefold.command(&["verify", "db"]);
    }
    let past = connect(&format!("{}&version={first}", pagefold.uri("db"))).unwrap();
    assert!(digest(&past) == before);
}

#[test]
fn vacuum_into_copies_both_ways() {
    let (pagefold, db, _) = counter();
    fill(&db, 500);
    let path = pagefold.path("copy.db").display().to_string();
    db.run(&format!("VACUUM INTO '{path}'"));
    let local = connect(&path).unwrap();
    assert_eq!(digest(&local), digest(&db));

    local.run(&format!("VACUUM INTO '{}'", pagefold.uri("from-file")));
    db.run(&format!("VACUUM INTO '{}'", pagefold.uri("from-pagefold")));
    for name in ["from-file", "from-pagefold"] {
        assert_eq!(digest(&pagefold.open(name)), digest(&db));
        pagefold.open(name).check();
        local.execute_batch(&format!("VACUUM INTO '{}'", pagefold.uri(name))).unwrap_err();
    }
}
