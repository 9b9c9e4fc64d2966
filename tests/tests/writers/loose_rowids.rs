//! Which rowids are loose under each setting, and what is still promised of those that are.

use pagefold_tests::{Pagefold, Sql, connect, is_busy};
use rusqlite::Connection;
use rusqlite::trace::{TraceEvent, TraceEventCodes};

use crate::row_hazards;

const KEYED: &str = "CREATE TABLE t(k TEXT PRIMARY KEY, v); INSERT INTO t VALUES ('first', 0);
    CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)";

/// Two writers of a database with `ids declared`.
fn two_writers(setup: &str) -> (Pagefold, Connection, Connection) {
    let (pagefold, one, other) = row_hazards::two_writers(setup);
    pagefold.command(&["set", "db", "ids", "declared"]);
    [&one, &other].into_iter().for_each(|db| db.run("BEGIN IMMEDIATE; ROLLBACK"));
    (pagefold, one, other)
}

/// Inserts a row, and returns its rowid.
fn add(db: &Connection, key: impl ToString) -> i64 {
    db.execute("INSERT INTO t(k) VALUES (?)", [key.to_string()]).unwrap();
    db.last_insert_rowid()
}

/// Leaves an id unused below the next that is given out.
fn leave_gap(db: &Connection) {
    db.run("BEGIN IMMEDIATE");
    add(db, "undone");
    db.run("ROLLBACK");
}

/// Has `other` add a row, and has the snapshot of `db` move to where that is.
fn overtake(db: &Connection, other: &Connection, key: &str) -> i64 {
    let (id, moves) = (add(other, key), db.stat("snapshot_moves"));
    other.run("INSERT INTO u(n) VALUES (0)");
    db.run("INSERT INTO u(n) VALUES (0)");
    assert_eq!(db.stat("snapshot_moves"), moves + 1);
    id
}

#[track_caller]
fn assert_loses(db: &Connection) {
    let outcome = db.execute_batch("COMMIT");
    assert!(outcome.as_ref().is_err_and(is_busy), "{outcome:?}");
    db.run("ROLLBACK");
}

#[test]
fn each_setting_loosens_the_tables_that_it_names_and_no_others() {
    // Each with whether it has a hidden rowid beside its primary key.
    let tables = [
        ("k TEXT PRIMARY KEY", true),
        ("k, j DEFAULT 1, PRIMARY KEY(k, j)", true),
        ("id INT PRIMARY KEY, k", true),
        ("id INTEGER PRIMARY KEY DESC, k", true),
        ("k TEXT COLLATE NOCASE UNIQUE PRIMARY KEY", true),
        ("id INTEGER PRIMARY KEY, k UNIQUE", false),
        ("id INTEGER, k, PRIMARY KEY(id DESC)", false),
        ("id INTEGER PRIMARY KEY AUTOINCREMENT, k", false),
        ("k UNIQUE NOT NULL DEFAULT 'PRIMARY KEY'", false),
        ("k", false),
    ];
    let (pagefold, db, _) = row_hazards::two_writers("CREATE TABLE t(k)");
    for ids in [None, Some("exact"), Some("loose"), Some("declared")] {
        ids.inspect(|ids| drop(pagefold.command(&["set", "db", "ids", ids])));
        for (columns, has_other_key) in tables {
            db.run(&format!("DROP TABLE t; CREATE TABLE t({columns})"));
            assert_eq!([add(&db, "a"), add(&db, "b")], [1, 2]);
            leave_gap(&db);
            let is_loose = ids == Some("loose") || has_other_key && ids == Some("declared");
            assert_eq!(add(&db, "c") > 3, is_loose, "{columns} with {ids:?}");
        }
    }
}

#[test]
fn a_table_keeps_exact_rowids_though_the_same_statement_takes_loose_ones_in_another_database() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    for (name, key, is_loose) in [("keyed", "PRIMARY KEY", true), ("unkeyed", "UNIQUE", false)] {
        let db = pagefold.open(name);
        db.run(&format!("CREATE TABLE t(k TEXT {key} ON CONFLICT IGNORE)"));
        pagefold.command(&["set", name, "ids", "declared"]);
        db.run("BEGIN IMMEDIATE; ROLLBACK");
        assert_eq!([add(&db, "a"), add(&db, "b")], [1, 2]);
        leave_gap(&db);
        assert_eq!(add(&db, "c") > 3, is_loose, "{name}");
    }
}

#[test]
fn by_default_a_reader_that_polls_by_rowid_misses_no_row() {
    let (_pagefold, db, other) = row_hazards::two_writers(KEYED);
    db.run("BEGIN IMMEDIATE");
    add(&db, "slow");
    let _ = other.execute("INSERT INTO t(k) VALUES ('quick')", []);
    let last = other.number("SELECT max(rowid) FROM t");
    let _ = db.execute_batch("COMMIT");
    assert_eq!(other.number(&format!("SELECT count(*) FROM t WHERE k = 'slow' AND rowid <= {last}")), 0);
}

#[test]
fn a_trigger_gets_loose_rowids_only_in_the_table_with_another_key() {
    let (_pagefold, db, _) = two_writers(&format!(
        "{KEYED}; CREATE TRIGGER copy AFTER INSERT ON u BEGIN INSERT INTO t(k) VALUES (new.id); END"
    ));
    db.run("BEGIN IMMEDIATE; INSERT INTO u(n) VALUES (0); ROLLBACK; INSERT INTO u(n) VALUES (0)");
    assert_eq!([db.last_insert_rowid(), db.number("SELECT max(rowid) FROM t")], [2, 3]);
}

#[test]
fn unforeseen_numbers_of_inserts_commit_in_any_order_with_modest_gaps() {
    let (_pagefold, one, other) = two_writers(KEYED);
    let mut saved = 1;
    for (round, count) in [1, 40, 3, 1, 7, 2, 12, 5].into_iter().chain([2; 200]).enumerate() {
        for (name, db) in [("one", &one), ("other", &other)] {
            db.run("BEGIN IMMEDIATE");
            let ids = Vec::from_iter((0..count).map(|line| add(db, format!("{name} {round} {line}"))));
            assert!(ids.is_sorted());
            saved += count;
        }
        other.run("COMMIT");
        one.run("COMMIT");
    }
    assert_eq!(one.number("SELECT count(*) FROM t"), saved);
    assert!(one.number("SELECT max(rowid) FROM t") < 5 * saved);
    one.check();
}

#[test]
fn a_loose_rowid_is_above_the_rows_that_a_move_of_the_snapshot_has_brought() {
    let (_pagefold, db, other) = two_writers(KEYED);
    // The process learns to ask for several ids at once.
    db.run("BEGIN IMMEDIATE");
    (0..8).for_each(|key| _ = add(&db, key));
    db.run("COMMIT; BEGIN IMMEDIATE");
    let first = add(&db, "a");
    let theirs = overtake(&db, &other, "b");
    let second = add(&db, "c");
    db.run("COMMIT");
    assert!(first < theirs && theirs < second);
    assert_eq!(db.number("SELECT rowid FROM t WHERE k = 'a'"), first);
}

#[test]
fn a_transaction_that_asks_for_the_last_row_finds_its_own() {
    let (_pagefold, db, other) = two_writers(KEYED);
    db.run("BEGIN IMMEDIATE");
    add(&db, "a");
    overtake(&db, &other, "b");
    let highest = db.query_row("SELECT max(rowid) FROM t", [], |row| row.get::<_, i64>(0));
    assert!(highest.is_err_and(|error| is_busy(&error)));
    db.run("ROLLBACK; BEGIN IMMEDIATE");
    assert_eq!(add(&db, "a"), db.number("SELECT max(rowid) FROM t"));
    db.run("COMMIT");
}

#[test]
fn a_statement_that_reads_its_own_table_finds_no_marking_row() {
    let (_pagefold, db, _) = two_writers(KEYED);
    leave_gap(&db);
    db.run("BEGIN IMMEDIATE; INSERT INTO t SELECT 'count', count(*) FROM t; COMMIT");
    assert_eq!(db.number("SELECT v FROM t WHERE k = 'count'"), 1);
}

#[test]
fn an_insert_that_is_left_open_never_shows_the_marking_row() {
    const ADD: &str = "INSERT INTO t(v) VALUES (1) RETURNING rowid";
    let count_beside_it = |db: &Connection| {
        leave_gap(db);
        db.run("BEGIN IMMEDIATE");
        let mut insert = db.prepare(ADD).unwrap();
        let mut rows = insert.query([]).unwrap();
        rows.next().unwrap();
        let count = db.query_row("SELECT count(*) FROM t NOT INDEXED", [], |row| row.get::<_, i64>(0));
        drop(rows);
        _ = db.execute_batch("ROLLBACK");
        count.inspect_err(|error| assert!(is_busy(error), "{error}")).ok()
    };
    let (_pagefold, db, _) = two_writers(KEYED);
    assert_eq!(count_beside_it(&db), Some(2));

    // One that has always been finished first gets loose ids, and then fails once.
    let (_pagefold, db, _) = two_writers(KEYED);
    for _ in 0..3 {
        leave_gap(&db);
        db.run("BEGIN IMMEDIATE");
        db.number(ADD);
        db.run("COMMIT");
    }
    assert!(db.number("SELECT max(rowid) > count(*) FROM t") == 1);
    assert_eq!([count_beside_it(&db), count_beside_it(&db)], [None, Some(5)]);
}

#[test]
fn a_lone_insert_that_returns_its_loose_rowid_is_saved_with_it() {
    let (_pagefold, db, _) = two_writers(KEYED);
    for round in 0..6 {
        leave_gap(&db);
        let id = db.number("INSERT INTO t(v) VALUES (1) RETURNING rowid");
        assert_eq!(
            [db.number("SELECT max(rowid) FROM t"), db.number("SELECT count(*) FROM t")],
            [id, round + 2]
        );
    }
    assert!(db.stat("row_commits") >= 3);
    db.check();
}

#[test]
fn a_loose_rowid_commits_in_a_transaction_that_goes_on_as_pages() {
    let (_pagefold, db, _) = two_writers(&format!("{KEYED}; CREATE VIRTUAL TABLE words USING fts5(body)"));
    for rest in ["INSERT INTO words VALUES ('one')", "UPDATE t SET v = zeroblob(1000000) WHERE k = 'first'"] {
        leave_gap(&db);
        let (highest, row_commits) = (db.number("SELECT max(rowid) FROM t"), db.stat("row_commits"));
        db.run("BEGIN IMMEDIATE");
        let id = add(&db, rest);
        db.run(&format!("{rest}; COMMIT"));
        assert!(id > highest + 1);
        assert_eq!((db.number("SELECT max(rowid) FROM t"), db.stat("row_commits")), (id, row_commits));
    }
    db.check();
}

#[test]
fn a_row_that_is_too_long_to_list_is_saved_with_its_loose_rowid() {
    let (_pagefold, db, other) = two_writers(KEYED);
    leave_gap(&db);
    db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES ('long', zeroblob(6000000)); COMMIT");
    assert_eq!(other.number("SELECT count(*) FROM t"), 2);
    assert_eq!(other.number("SELECT rowid FROM t WHERE length(v) = 6000000"), db.last_insert_rowid());
    other.check();
}

#[test]
fn a_row_that_is_too_long_to_list_can_be_deleted_or_shortened() {
    const LOGGED: &str = "CREATE TRIGGER d AFTER DELETE ON u BEGIN INSERT INTO t VALUES ('gone', 0); END";
    for (trigger, logged, sql) in [
        ("", 0, "DELETE FROM u WHERE id = 2"),
        ("", 0, "UPDATE u SET n = NULL WHERE id = 2"),
        ("", 0, "REPLACE INTO u VALUES (2, NULL)"),
        (LOGGED, 1, "DELETE FROM u WHERE id = 2"),
    ] {
        for length in [4 << 20, 6_000_000] {
            let (_pagefold, db, other) =
                two_writers(&format!("{KEYED}; INSERT INTO u VALUES (2, zeroblob({length})); {trigger}"));
            leave_gap(&db);
            db.run(&format!("BEGIN IMMEDIATE; {sql}; COMMIT"));
            assert_eq!(other.number("SELECT count(n) FROM u"), 1, "{sql}");
            assert_eq!(other.number("SELECT count(*) FROM t"), 1 + logged, "{sql}");
            other.check();
        }
    }
}

#[test]
fn a_writer_of_pages_does_not_keep_taking_the_ids_of_others() {
    let (_pagefold, db, mut other) = two_writers(KEYED);
    other.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
    for round in 0..100 {
        db.run("BEGIN IMMEDIATE");
        add(&db, format!("rows {round}"));
        add(&other, format!("pages {round}"));
        _ = db.execute_batch("COMMIT").or_else(|_| db.execute_batch("ROLLBACK"));
    }
    assert!((1..=2).contains(&db.stat("conflicts")), "{} conflicts", db.stat("conflicts"));
}

#[test]
fn a_rowid_that_a_commit_of_pages_has_used_is_not_given_to_another_row() {
    let (_pagefold, db, mut other) = two_writers(KEYED);
    db.run("BEGIN IMMEDIATE; SAVEPOINT s");
    let id = add(&db, "a");
    db.run("ROLLBACK TO s; UPDATE u SET n = 1");
    add(&other, "higher");
    other.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
    other.run(&format!("INSERT INTO t(rowid, k) VALUES ({id}, 'b')"));
    assert_loses(&db);
}

#[test]
fn a_stricter_setting_holds_for_transactions_that_are_under_way() {
    let (pagefold, db, _) = two_writers(KEYED);
    for (before, table, after) in [("loose", "u", "declared"), ("declared", "t", "exact")] {
        pagefold.command(&["set", "db", "ids", before]);
        db.run("BEGIN IMMEDIATE; UPDATE u SET n = 1");
        pagefold.command(&["set", "db", "ids", after]);
        db.run(&format!("INSERT INTO {table} VALUES (NULL, 0)"));
        assert_loses(&db);
    }
}

#[test]
fn ids_that_were_asked_for_under_an_earlier_setting_are_not_used() {
    let (pagefold, db, _) = two_writers(&format!(
        "{KEYED}; CREATE TABLE chain(id INTEGER PRIMARY KEY, next, padding);
        WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1000)
        INSERT INTO chain SELECT i, i + 90, zeroblob(900) FROM s"
    ));
    // A fork has none of its pages in this process's cache, so these lookups use up all of a statement's requests.
    let lookups =
        (0..10).fold("1".into(), |id: String, _| format!("(SELECT next FROM chain WHERE id = {id})"));
    db.run("UPDATE u SET n = 1");
    pagefold.command(&["fork", "db", "cold"]);
    pagefold.command(&["set", "cold", "ids", "loose"]);
    let db = pagefold.open("cold");
    db.run("BEGIN IMMEDIATE; INSERT INTO u(n) VALUES (0); ROLLBACK");
    pagefold.command(&["set", "cold", "ids", "declared"]);
    db.run(&format!("INSERT INTO u(n) VALUES ({lookups})"));
    assert_eq!(db.number("SELECT max(id) FROM u"), 2);
}

#[test]
fn a_connection_with_one_writer_gets_the_ids_that_sqlite_would_give() {
    let (pagefold, db, _) = two_writers(KEYED);
    let one = connect(&format!("{}&writers=one", pagefold.uri("db"))).unwrap();
    for key in 0..5 {
        leave_gap(&db);
        let next = one.number("SELECT max(rowid) + 1 FROM t");
        assert_eq!(add(&one, format!("alone {key}")), next);
        one.run("BEGIN IMMEDIATE");
        assert_eq!(add(&one, format!("within {key}")), next + 1);
        one.run("COMMIT");
    }
}

/// Two writers of a table with AUTOINCREMENT and loose ids, whose last row is 1.
fn with_sequence() -> (Pagefold, Connection, Connection) {
    let (pagefold, db, other) =
        two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, k); INSERT INTO t VALUES (1, 0)");
    pagefold.command(&["set", "db", "ids", "loose"]);
    [&db, &other].iter().for_each(|it| it.run("UPDATE t SET k = k + 1"));
    (pagefold, db, other)
}

#[test]
fn an_id_that_is_given_below_an_allocation_raises_the_sequence() {
    let (_pagefold, db, other) = with_sequence();
    (0..3).for_each(|_| leave_gap(&other));
    db.run("INSERT INTO t VALUES (json_extract('[2]', '$[0]'), 0)");
    assert_eq!(other.number("SELECT seq FROM sqlite_sequence"), 2);
}

#[test]
fn an_id_that_is_picked_after_a_given_one_is_not_committed_twice() {
    // The second time, the transaction has a loose allocation already.
    for start in ["BEGIN IMMEDIATE", "BEGIN IMMEDIATE; INSERT INTO t(k) VALUES (0)"] {
        let (_pagefold, db, other) = with_sequence();
        let inserted = db.execute_batch(&format!("{start}; INSERT INTO t VALUES (20, 0), (NULL, 0)"));
        while add(&other, 0) < 30 {
            other.run("DELETE FROM t WHERE id > 1");
        }
        assert!(inserted.and_then(|()| db.execute_batch("COMMIT")).is_err_and(|error| is_busy(&error)));
    }
}
