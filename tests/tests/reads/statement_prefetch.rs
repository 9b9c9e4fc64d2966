use std::ops::Range;

use pagefold_tests::{Pagefold, Sql, connect, is_busy};
use rusqlite::Connection;

use crate::{cost, stranger};

/// 2,000 owners, four to a leaf, with four items each that lie far apart. Both tables have three levels.
fn shop(pagefold: &Pagefold) -> Connection {
    let db = pagefold.open("db");
    db.run(
        "CREATE TABLE owners(id INTEGER PRIMARY KEY, n, body);
         CREATE TABLE items(id INTEGER PRIMARY KEY, owner TEXT, n, body);
         CREATE INDEX by_owner ON items(owner);
         CREATE TABLE clock(n); INSERT INTO clock VALUES (0);
         WITH RECURSIVE each(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM each LIMIT 8000)
         INSERT INTO items SELECT i, printf('owner %040d', (i + 1000) % 2000), 1, zeroblob(900) FROM each;
         INSERT INTO owners SELECT id, n, body FROM items WHERE id < 2000",
    );
    db
}

/// Reads some owners and their items, each in a new version, so that SQLite starts with nothing.
fn visit(db: &Connection, other: &Connection, turns: Range<i64>) {
    for id in turns.map(|turn| turn * 613 % 2000) {
        other.run("UPDATE clock SET n = n + 1");
        let sql = "SELECT (SELECT n FROM owners WHERE id = ?) + (SELECT sum(n) FROM items WHERE owner = ?)";
        assert_eq!(db.query_row(sql, (id, format!("owner {id:040}")), |row| row.get(0)), Ok(5));
    }
}

#[test]
fn a_statement_that_has_been_seen_before_gets_its_pages_together() {
    let pagefold = Pagefold::serve();
    let (other, db) = (shop(&pagefold), stranger(&pagefold, 1, ""));
    visit(&db, &other, 0..20);
    let mut round_trips = 0;
    let pages =
        cost(&db, "cache_misses", || round_trips = cost(&db, "round_trips", || visit(&db, &other, 20..70)));
    // All come with the snapshot, unless the entries go on in the next leaf.
    assert!(pages >= 250 && round_trips <= 70, "{pages} pages took {round_trips} round trips");
    assert!(pages <= 50 * 7, "{pages} pages are more than were used");
}

#[test]
fn the_leaf_into_which_a_keys_entries_run_on_comes_too_but_only_if_it_is_often_read() {
    let pagefold = Pagefold::serve();
    let other = shop(&pagefold);
    // Each owner's days fill a leaf and a half.
    other.run(
        "CREATE TABLE days(owner, day, body, PRIMARY KEY(owner, day)) WITHOUT ROWID;
         WITH RECURSIVE each(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM each LIMIT 60000)
         INSERT INTO days SELECT i / 100, i % 100, zeroblob(50) FROM each",
    );
    let costs = |process, first_query: &str, day: fn(i64) -> i64| {
        let db = stranger(&pagefold, process, "");
        let visit = |turns: Range<i64>| {
            for turn in turns {
                let (owner, day) = (turn * 7 % 600, day(turn));
                other.run("UPDATE clock SET n = n + 1");
                db.run(&format!(
                    "BEGIN; {first_query} WHERE id = {owner};
                     SELECT body FROM days WHERE owner = {owner} AND day = {day}; COMMIT"
                ));
            }
        };
        visit(0..40);
        let mut round_trips = 0;
        let pages = cost(&db, "cache_misses", || round_trips = cost(&db, "round_trips", || visit(40..80)));
        (round_trips, pages)
    };
    let (round_trips, _) = costs(1, "SELECT n FROM owners", |turn| turn * 37 % 45);
    assert!(round_trips <= 46, "{round_trips}");
    let (_, pages) = costs(2, "SELECT body FROM owners", |_| 0);
    assert!(pages <= 90, "{pages}");
}

#[test]
fn a_writer_is_not_sent_the_upper_pages_again_of_a_table_that_an_index_leads_to() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let (other, db) = (shop(&pagefold), stranger(&pagefold, 1, ""));
    let owner = format!("'owner {:040}'", 7);
    let pages = [1, 2, 3].map(|turn| {
        // This changes the owner's leaf of the index.
        other.run(&format!("UPDATE items SET owner = {owner} || '{turn}' WHERE id = 0"));
        let query = format!("BEGIN IMMEDIATE; SELECT sum(n) FROM items WHERE owner = {owner}; COMMIT");
        cost(&db, "cache_misses", || db.run(&query))
    });
    assert_eq!(pages[2], 5, "a leaf of the index, and one for each of four items");
}

#[test]
fn a_process_that_opens_many_databases_is_sent_only_the_roots_that_it_uses() {
    let pagefold = Pagefold::serve();
    let costs = (0..20).map(|number| {
        let (name, tables) = (format!("db{number}"), ["t", "u", "v", "w"]);
        tables.into_iter().for_each(|table| crate::fill(&pagefold.open(&name), table, 20));
        let db = connect(&format!("{}/", pagefold.uri(&name))).unwrap();
        let mut query = db.prepare("SELECT n FROM t WHERE id = ?").unwrap();
        pagefold.open(&name).run("UPDATE w SET n = 3 WHERE id = 1");
        assert_eq!(query.query_row([number + 1], |row| row.get(0)), Ok(2));
        [db.stat("round_trips"), db.stat("cache_misses")]
    });
    let costs: Vec<_> = costs.collect();
    assert_eq!([costs[0], costs[19]], [[4, 6], [3, 3]]);
}

#[test]
fn a_foreseen_page_that_is_not_read_is_no_conflict() {
    let pagefold = Pagefold::serve();
    let (other, db) = (shop(&pagefold), stranger(&pagefold, 1, ""));
    let begin = |id: i64| {
        other.run("UPDATE clock SET n = n + 1");
        db.run(&format!("BEGIN; SELECT n FROM owners WHERE id = {id}"));
    };
    for id in (0..20).map(|turn| turn * 90) {
        begin(id);
        db.run(&format!("SELECT n FROM items WHERE id = {id}; COMMIT"));
    }
    for (id, reads_item) in [(1900, false), (1950, true)] {
        assert!(cost(&db, "foreseen", || begin(id)) >= 2, "the item was not foreseen");
        other.run(&format!("UPDATE items SET n = 7 WHERE id = {id}"));
        if reads_item {
            assert_eq!(db.number(&format!("SELECT n FROM items WHERE id = {id}")), 1);
        }
        let result = db.execute_batch("UPDATE owners SET n = n + 1 WHERE id = 1; COMMIT");
        assert_eq!(result.map_err(|error| is_busy(&error)), if reads_item { Err(true) } else { Ok(()) });
    }
}
