//! Statements with `RETURNING` outside a transaction, whose drivers take the first row and ignore all that follows.

use std::collections::BTreeSet;
use std::thread;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::{Connection, Params};

const WRITERS: usize = 6;
const ROUNDS: usize = 60;
const INSERT: &str = "INSERT INTO orders(who) VALUES (?1) RETURNING id";
const COUNT: &str = "UPDATE counts SET n = n + 1 WHERE id = ?1 RETURNING n";

/// A lease that is this long does not run out on a crowded machine.
fn shop(ids: &str) -> Pagefold {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "10s"]);
    pagefold.open("db").run(
        "CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, who); CREATE INDEX by_who ON orders(who);
         CREATE TABLE counts(id INTEGER PRIMARY KEY, n, note); INSERT INTO counts(id, n) VALUES (1, 0), (2, 0)",
    );
    pagefold.command(&["set", "db", "ids", ids]);
    pagefold
}

/// Takes the first row, and resets the statement without asking how that went.
fn first_row(db: &Connection, sql: &str, values: impl Params + Copy) -> i64 {
    loop {
        match db.prepare_cached(sql).and_then(|mut statement| statement.query_row(values, |row| row.get(0))) {
            Err(error) if is_busy(&error) => {}
            result => return result.unwrap(),
        }
    }
}

/// What each of some writers returns, and how many of their commits went as rows.
fn race<T: Send>(pagefold: &Pagefold, work: impl Fn(&Connection, i64) -> T + Sync) -> (Vec<T>, u64) {
    let run = |writer: usize| {
        let db = pagefold.open("db");
        let results: Vec<_> = (0..ROUNDS).map(|round| work(&db, (writer * ROUNDS + round) as i64)).collect();
        (results, db.stat("row_commits"))
    };
    let (results, row_commits): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let threads: Vec<_> = (0..WRITERS).map(|writer| scope.spawn(move || run(writer))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).unzip()
    });
    (results.into_iter().flatten().collect(), row_commits.into_iter().sum())
}

fn orders(db: &Connection) -> BTreeSet<(i64, i64)> {
    let mut all = db.prepare("SELECT id, who FROM orders").unwrap();
    all.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

#[test]
fn every_id_that_racing_inserts_return_is_saved() {
    for ids in ["exact", "loose"] {
        let pagefold = shop(ids);
        let (given, row_commits) = race(&pagefold, |db, who| (first_row(db, INSERT, [who]), who));
        let db = pagefold.open("db");
        assert_eq!(orders(&db), given.into_iter().collect(), "{ids}");
        assert!(ids == "loose" || db.number("SELECT max(id) = count(*) FROM orders") == 1);
        assert!(row_commits > (WRITERS * ROUNDS / 4) as u64, "{row_commits} had a guarantee, with {ids} ids");
        db.check();
    }
}

#[test]
fn racing_updates_return_each_number_once_beside_changes_of_the_schema() {
    let pagefold = shop("exact");
    let (given, row_commits) = race(&pagefold, |db, turn| {
        if turn % 50 == 49 {
            pagefold_tests::retry(db, || db.execute_batch(&format!("CREATE TABLE t{turn}(a)")));
        }
        (turn % 2, first_row(db, COUNT, [1 + turn % 2]))
    });
    let each = (WRITERS * ROUNDS / 2) as i64;
    let expected = (0..2).flat_map(|row| (1..=each).map(move |number| (row, number)));
    assert_eq!(BTreeSet::from_iter(given), expected.collect());
    assert_eq!(pagefold.open("db").number("SELECT sum(n) FROM counts"), 2 * each);
    assert!(row_commits > 0);
}

/// A connection that has run a statement often enough for it to be given a guarantee, if it can be.
fn practised(pagefold: &Pagefold, sql: &str, values: impl Params + Copy) -> Connection {
    let db = pagefold.open("db");
    (0..5).for_each(|_| _ = first_row(&db, sql, values));
    db
}

#[test]
fn others_commit_beside_a_guaranteed_statement() {
    let pagefold = shop("loose");
    let (db, other) = (practised(&pagefold, INSERT, [0]), practised(&pagefold, INSERT, [0]));
    let mut insert = db.prepare(INSERT).unwrap();
    let mut rows = insert.query([1]).unwrap();
    let id: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    let others = first_row(&other, INSERT, [2]);
    other.run("UPDATE counts SET n = 1 WHERE id = 1");
    // Nor does a change of the rules come between a statement and its commit.
    pagefold.command(&["set", "db", "ids", "exact"]);
    drop(rows);
    assert!(orders(&other).is_superset(&[(id, 1), (others, 2)].into()));
}

#[test]
fn a_statement_that_suddenly_writes_much_loses_nothing() {
    const GROW: &str = "UPDATE counts SET n = n + 1, note = zeroblob(?1) WHERE id = 1 RETURNING n";
    let pagefold = shop("exact");
    let (db, other) = (practised(&pagefold, GROW, [1]), pagefold.open("db"));
    other.busy_timeout(std::time::Duration::from_millis(100)).unwrap();
    let mut grow = db.prepare(GROW).unwrap();
    let mut rows = grow.query([600_000]).unwrap();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    // This is in the same leaf, and may have to wait.
    let _ = other.execute_batch("UPDATE counts SET n = 1 WHERE id = 2");
    drop(rows);
    assert_eq!(other.number("SELECT n FROM counts WHERE id = 1"), given);
}

#[test]
fn another_statement_beside_a_guaranteed_one_fails_loudly() {
    for sql in ["SELECT n FROM counts WHERE id = 2", "UPDATE counts SET n = 9 WHERE id = 2"] {
        let pagefold = shop("exact");
        let db = practised(&pagefold, INSERT, [0]);
        assert!(db.stat("row_commits") > 0);
        let beside = |who: i64| {
            let mut insert = db.prepare(INSERT).unwrap();
            let mut rows = insert.query([who]).unwrap();
            rows.next().unwrap().unwrap();
            db.prepare(sql).and_then(|mut other| other.query([])?.next().map(drop))
        };
        beside(1).expect_err(sql);
        let other = pagefold.open("db");
        assert_eq!(
            [other.number("SELECT sum(who) FROM orders"), other.number("SELECT sum(n) FROM counts")],
            [0, 0]
        );

        // The loss may be reported once more. From then on the statement has the database to itself.
        let _ = db.execute_batch("SELECT * FROM counts");
        beside(2).expect(sql);
        assert_eq!(other.number("SELECT sum(who) FROM orders"), 2);
    }
}

#[test]
fn a_write_that_is_not_heard_of_beside_a_guaranteed_statement_is_not_lost_in_silence() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    pagefold.open("db").run("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    let mut python = pagefold.client("/usr/bin/python3");
    python.args(["-c", include_str!("unheard_write.py")]).arg(pagefold_tests::extension());
    let told = pagefold_tests::output(&mut python);
    assert!(["heard", "saved 3"].contains(&told.trim()), "{told}");
}
