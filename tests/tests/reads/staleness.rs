use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, retry};
use rusqlite::backup::Backup;

use crate::{cost, fill, shell, stranger};

const SUM: &str = "SELECT sum(n) FROM t";

fn in_another_process(pagefold: &Pagefold, sql: &str) {
    shell(pagefold, "1MB", &pagefold.uri("db"), sql);
}

#[test]
fn a_reader_that_accepts_staleness_makes_no_round_trip_and_sees_one_version() {
    let pagefold = Pagefold::serve();
    let writer = pagefold.open("db");
    fill(&writer, "t", 400);
    let reader = stranger(&pagefold, 1, "&staleness=1h");
    assert_eq!(reader.number("SELECT n FROM t WHERE id = 1"), 2);
    in_another_process(&pagefold, "UPDATE t SET n = 3");
    // Most of these pages are fetched only now.
    assert_eq!(reader.number(SUM), 800);
    assert_eq!(cost(&reader, "round_trips", || assert_eq!(reader.number(SUM), 800)), 0);
    assert_eq!(stranger(&pagefold, 1, "").number(SUM), 1200, "the default is fresh");
}

#[test]
fn it_sees_every_commit_of_its_own_process_and_loses_no_update() {
    let pagefold = Pagefold::serve();
    let other = pagefold.open("db");
    fill(&other, "t", 1);
    let [one, two] = [1, 1].map(|number| stranger(&pagefold, number, "&staleness=1h"));
    for round in 1..=3 {
        in_another_process(&pagefold, "UPDATE t SET n = n + 1");
        retry(&one, || one.execute_batch(&format!("BEGIN; {SUM}; UPDATE t SET n = n + 1; COMMIT")));
        assert_eq!([two.number(SUM), one.number(SUM)], [2 + 2 * round; 2]);
    }
}

#[test]
fn it_is_never_staler_than_it_said() {
    let pagefold = Pagefold::serve();
    let writer = pagefold.open("db");
    fill(&writer, "t", 1);
    let reader = stranger(&pagefold, 1, "&staleness=50ms");
    assert_eq!(reader.number(SUM), 2);
    in_another_process(&pagefold, "UPDATE t SET n = 3");
    std::thread::sleep(Duration::from_millis(50));
    assert_eq!(reader.number(SUM), 3);
    assert!(connect(&format!("{}&staleness=soon", pagefold.uri("db"))).is_err());
}

#[test]
fn whatever_comes_first_after_opening_is_fresh_by_default() {
    let pagefold = Pagefold::serve();
    let writer = pagefold.open("db");
    writer.run("PRAGMA page_size = 1024");
    fill(&writer, "first", 1);
    let [query, source, size, version] = [1, 2, 3, 4].map(|number| stranger(&pagefold, number, ""));
    fill(&writer, "t", 1);
    assert_eq!((size.number("PRAGMA page_size"), version.version()), (1024, writer.version()));
    assert_eq!(query.number(SUM), 2);
    let mut copy = connect(":memory:").unwrap();
    Backup::new(&source, &mut copy).unwrap().step(-1).unwrap();
    assert_eq!(copy.number(SUM), 2);
}

#[test]
fn a_write_of_what_a_stale_snapshot_holds_is_not_lost() {
    const RESET: &str = "UPDATE t SET n = 2";
    let pagefold = Pagefold::serve();
    fill(&pagefold.open("db"), "t", 1);
    let db = stranger(&pagefold, 1, "&staleness=1h");
    db.run("CREATE TEMP TABLE scratch(x)");
    let make_stale = || {
        assert_eq!(db.number(SUM), 2);
        in_another_process(&pagefold, "UPDATE t SET n = 3");
    };
    make_stale();
    db.run(RESET);
    assert_eq!(pagefold.open("db").number(SUM), 2);
    make_stale();
    retry(&db, || db.execute_batch(&format!("BEGIN; {SUM}; {RESET}; COMMIT")));
    assert_eq!(pagefold.open("db").number(SUM), 2);
}
