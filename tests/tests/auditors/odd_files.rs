//! `diff` and `blame` tell the truth, or say that they can't, whatever the schema claims.

use std::fs;

use pagefold_tests::*;
use rusqlite::Connection;
use serde_json::json;

use crate::{assert_refused, each, json, run};

const NUMBERS: &str = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 2000)";

/// How many rows `diff` shows for this statement.
fn rows_shown(pagefold: &Pagefold, db: &Connection, name: &str, sql: &str) -> usize {
    let from = db.version();
    db.run(sql);
    each(&json(pagefold, &format!("diff {name} --from {from} --table t"))["rows"], "key").len()
}

#[test]
fn no_row_of_the_schema_hides_a_change_by_naming_its_leaf() {
    let pagefold = Pagefold::serve();
    let decoys = [
        "CREATE TRIGGER decoy BEFORE INSERT ON t BEGIN SELECT 1; END",
        "CREATE VIEW decoy AS SELECT 1",
        "CREATE TABLE decoy(a)",
        "CREATE TABLE other(a); CREATE INDEX decoy ON other(a)",
    ];
    for (number, decoy) in decoys.into_iter().enumerate() {
        let name = format!("shop{number}");
        let db = pagefold.open(&name);
        db.run(&format!(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, price); {NUMBERS} INSERT INTO t SELECT i, printf('%9d', i) FROM n;
             {decoy}; PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET rootpage = (SELECT pageno FROM dbstat WHERE name = 't' AND path = '/000/')
             WHERE name = 'decoy'"
        ));
        assert_eq!(
            rows_shown(&pagefold, &db, &name, "UPDATE t SET price = 'very less' WHERE id = 7"),
            1,
            "{decoy}"
        );
    }
}

#[test]
fn a_key_in_another_order_hides_no_change() {
    let pagefold = Pagefold::serve();
    let file = pagefold.path("legacy.db");
    Connection::open(&file).unwrap().run("PRAGMA page_size = 512; CREATE TABLE other(a)");
    let mut bytes = fs::read(&file).unwrap();
    bytes[44..48].copy_from_slice(&1u32.to_be_bytes());
    fs::write(&file, bytes).unwrap();
    for (name, order) in [("legacy", "DESC"), ("replaced", "COLLATE NOCASE")] {
        pagefold.command(&["import", file.to_str().unwrap(), name]);
        let db = pagefold.open(name);
        db.create_collation("NOCASE", |a: &str, b: &str| b.cmp(a)).unwrap();
        db.run(&format!(
            "CREATE TABLE t(k TEXT, v, PRIMARY KEY (k {order})) WITHOUT ROWID; {NUMBERS} INSERT INTO t SELECT 'k' || i, 5 FROM n"
        ));
        for key in ["k1", "k1234", "k777"] {
            assert_eq!(rows_shown(&pagefold, &db, name, &format!("UPDATE t SET v = 6 WHERE k = '{key}'")), 1);
        }
    }
    assert_eq!(each(&json(&pagefold, "blame legacy t k777"), "version").len(), 2);
    assert_refused(&pagefold, "blame replaced t k777", "a collation that only its application knows");
}

#[test]
fn an_added_column_of_text_has_its_default_as_it_was_written() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD a TEXT DEFAULT 0.00;
         ALTER TABLE t ADD b TEXT DEFAULT -1e3; ALTER TABLE t ADD c TEXT DEFAULT 007; ALTER TABLE t ADD d DEFAULT 0.50",
    );
    let row = json!({"id": 1, "a": "0.00", "b": "-1e3", "c": "7", "d": 0.5});
    assert_eq!(json(&pagefold, "blame shop t 1")[0]["row"], row);
}

#[test]
fn a_script_has_no_extreme_number_for_sqlite_to_parse() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(x)");
    let reals = [f64::MAX, -1.234_567_890_123_456_7e150, 1e-100, f64::MIN_POSITIVE, 5e-324];
    reals.iter().for_each(|real| _ = db.execute("INSERT INTO t VALUES (?)", [real]).unwrap());
    let script = run(&pagefold, "diff shop --from 0 --sql");
    let words = script.split([' ', '(', ')', ',']).filter_map(|word| word.parse::<f64>().ok());
    assert!(words.into_iter().all(|it| it == 0.0 || (1e-20..1e20).contains(&it.abs())), "{script}");
    let copy = Connection::open_in_memory().unwrap();
    copy.run(&script);
    let mut query = copy.prepare("SELECT x FROM t").unwrap();
    assert!(query.query_map([], |row| row.get::<_, f64>(0)).unwrap().map(Result::unwrap).eq(reals));
}

#[test]
fn a_schema_is_read_only_up_to_a_limit() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE VIEW v AS SELECT 1; PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = sql || printf('%.*c', 70000000, ' ')",
    );
    assert_refused(&pagefold, "blame shop t 1", "the schema has over");
}

#[test]
fn a_search_that_is_given_up_among_many_tables_hides_no_change() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    let tables: String = (0..2000).map(|it| format!("CREATE TABLE t{it}(v);")).collect();
    db.run(&format!("PRAGMA page_size = 512; BEGIN; {tables} COMMIT"));
    let from = db.version();
    // Each of these roots is looked for in every table, which is twice what the file's size allows.
    let rows: String = (0..800).map(|it| format!("INSERT INTO t{it} VALUES (1);")).collect();
    db.run(&format!("BEGIN; {rows} COMMIT"));
    assert_eq!(each(&json(&pagefold, &format!("diff shop --from {from}"))["rows"], "key").len(), 800);
}

#[test]
fn a_dropped_column_is_not_taken_for_one_of_two_that_were_added() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, is_admin); INSERT INTO t VALUES (1, 1)");
    let migration = "ALTER TABLE t DROP is_admin; ALTER TABLE t ADD active DEFAULT 1; ALTER TABLE t ADD note";
    assert_eq!(rows_shown(&pagefold, &db, "shop", migration), 1);
}

/// What `diff` prints, forwards and backwards, for these commits to a table whose first row has `is_admin = 1`.
fn diffs_of(pagefold: &Pagefold, name: &str, commits: &str) -> [String; 2] {
    let db = pagefold.open(name);
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, name, is_admin)");
    db.run("INSERT INTO t VALUES (1, 'ann', 1), (2, 'bob', 0), (3, 'cy', 0)");
    let from = db.version();
    db.run(commits);
    let to = db.version();
    [(from, to), (to, from)].map(|(from, to)| run(pagefold, &format!("diff {name} --from {from} --to {to}")))
}

#[test]
fn a_dropped_column_is_not_given_as_the_past_of_an_added_one() {
    let pagefold = Pagefold::serve();
    let swap = "ALTER TABLE t DROP is_admin; ALTER TABLE t ADD active";
    let migrations = [
        format!("{swap} DEFAULT 1"),
        format!("{swap}; UPDATE t SET active = id = 1"),
        "ALTER TABLE t ADD active; ALTER TABLE t DROP is_admin".into(),
        format!("BEGIN; {swap}; COMMIT"),
        "ALTER TABLE t DROP is_admin; BEGIN; ALTER TABLE t ADD active; UPDATE t SET active = 5; COMMIT".into(),
        "CREATE TABLE u(id INTEGER PRIMARY KEY, name, active); INSERT INTO u SELECT id, name, 5 FROM t; DROP TABLE t;
         ALTER TABLE u RENAME TO t"
            .into(),
    ];
    for (number, migration) in migrations.iter().enumerate() {
        let [forwards, backwards] = diffs_of(&pagefold, &format!("shop{number}"), migration);
        assert!(forwards.contains("1 → (dropped)"), "{migration}: {forwards}");
        assert!(backwards.contains("(added) → 1"), "{migration}: {backwards}");
        assert!(forwards.contains(" 3 updated"), "{migration}: {forwards}");
    }
}

#[test]
fn a_renamed_column_changes_no_row() {
    let pagefold = Pagefold::serve();
    let (rename, update) = ("ALTER TABLE t RENAME is_admin TO admin", "UPDATE t SET admin = 7 WHERE id = 2");
    let migrations = [
        format!("{rename}; {update}"),
        format!("{rename}; ALTER TABLE t ADD note; {update}"),
        format!("BEGIN; {rename}; ALTER TABLE t ADD note; COMMIT; {update}; VACUUM"),
        format!("{rename}; CREATE TABLE other(a); {update}; ALTER TABLE t RENAME admin TO boss"),
        format!("BEGIN; {rename}; UPDATE t SET name = 'bo' WHERE id = 2; COMMIT"),
        "ALTER TABLE t RENAME name TO nick; UPDATE t SET nick = 'bo' WHERE id = 2".into(),
        "ALTER TABLE t RENAME id TO number; UPDATE t SET name = 'bo' WHERE number = 2".into(),
        format!(
            "CREATE TABLE u(id INTEGER PRIMARY KEY, name, admin); INSERT INTO u SELECT * FROM t; DROP TABLE t;
             ALTER TABLE u RENAME TO t; {update}"
        ),
    ];
    for (number, migration) in migrations.iter().enumerate() {
        for shown in diffs_of(&pagefold, &format!("shop{number}"), migration) {
            assert!(shown.contains("0 inserted, 1 updated, 0 deleted"), "{migration}: {shown}");
        }
    }
}

/// So `diff` can't call the first a renaming without inventing one in the second.
#[test]
fn renaming_a_column_and_writing_to_it_leaves_the_history_that_replacing_it_does() {
    let pagefold = Pagefold::serve();
    let ways = [
        ("renamed", "ALTER TABLE t RENAME is_admin TO admin; UPDATE t SET admin = 7 WHERE id = 2"),
        (
            "replaced",
            "ALTER TABLE t DROP is_admin; ALTER TABLE t ADD admin; UPDATE t SET admin = (id = 1) + 7 * (id = 2)",
        ),
    ];
    let [renamed, replaced] = ways.map(|(name, migration)| {
        let [shown, _] = diffs_of(&pagefold, name, &format!("BEGIN; {migration}; COMMIT"));
        assert!(shown.contains("(added) → 7  0 → (dropped)"), "{shown}");
        let (db, rows) = (pagefold.open(name), "SELECT group_concat(id || name || admin) FROM t");
        (db.text("SELECT sql FROM sqlite_schema"), db.text(rows), db.version())
    });
    assert_eq!(renamed, replaced);
}

#[test]
fn a_renamed_column_that_held_only_its_default_hides_no_change() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, admin DEFAULT 0); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
    let from = db.version();
    db.run(
        "ALTER TABLE t RENAME admin TO is_admin;
         BEGIN; CREATE TABLE u(id INTEGER PRIMARY KEY, is_admin DEFAULT 1); INSERT INTO u SELECT * FROM t;
         DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT;
         UPDATE t SET is_admin = 1 WHERE id = 1",
    );
    let shown = run(&pagefold, &format!("diff shop --from {from}"));
    assert!(shown.contains("(added) → 1  0 → (dropped)"), "{shown}");
}

#[test]
fn a_column_that_a_restore_replaces_is_shown_as_dropped() {
    let pagefold = Pagefold::serve();
    for (number, mistake) in ["UPDATE t SET b = 7 WHERE id = 2", "ALTER TABLE t DROP b"].iter().enumerate() {
        let name = format!("shop{number}");
        let db = pagefold.open(&name);
        db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t VALUES (1, 1), (2, 2)");
        let good = db.version();
        db.run("ALTER TABLE t RENAME a TO b; UPDATE t SET b = 5 WHERE id = 2");
        let from = db.version();
        db.run(mistake);
        pagefold.command(&["restore", &name, "--version", &good.to_string()]);
        let shown = run(&pagefold, &format!("diff {name} --from {from}"));
        assert!(shown.contains("(added) → 2  5 → (dropped)"), "{mistake}: {shown}");
    }
}

/// A local file has no one answer either: SQLite 3.40 reads the number 0 from the same bytes.
#[test]
fn a_default_that_no_row_stores_is_shown_as_the_built_in_sqlite_reads_it() {
    let pagefold = Pagefold::serve();
    let sql = "CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD paid TEXT DEFAULT false";
    pagefold.open("shop").run(sql);
    output(pagefold.client("sqlite3").args(["local", sql]));
    let db = rusqlite::Connection::open(pagefold.path("local")).unwrap();
    let read: String = db.query_row("SELECT paid FROM t", [], |row| row.get(0)).unwrap();
    assert_eq!(json(&pagefold, "blame shop t 1")[0]["row"]["paid"], read);
}
