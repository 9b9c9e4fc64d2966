//! `ids loose --exact`: some tables keep exact ids, through any change of the schema, and the others have loose ones.

use std::thread;

use pagefold_tests::{Pagefold, Sql, is_busy, retry};
use rusqlite::Connection;

use crate::row_hazards::two_writers;

const KEYS: [&str; 4] =
    ["id INTEGER PRIMARY KEY,", "id INTEGER PRIMARY KEY AUTOINCREMENT,", "k TEXT PRIMARY KEY,", ""];
const CHOOSE: [&str; 6] = ["set", "db", "ids", "loose", "--exact", "ORDERS"];

fn table(name: &str, key: &str) -> String {
    format!("CREATE TABLE {name}({key} n); INSERT INTO {name}(n) VALUES (0);")
}

fn shop(key: &str) -> (Pagefold, Connection) {
    let (pagefold, db, _) = two_writers(&(table("orders", key) + &table("items", key)));
    pagefold.command(&CHOOSE);
    (pagefold, db)
}

/// Whether an insert that is rolled back leaves a gap.
fn is_loose(db: &Connection, table: &str) -> bool {
    let add = |end: &str| {
        retry(db, || db.execute_batch(&format!("BEGIN IMMEDIATE; INSERT INTO {table}(n) VALUES (1); {end}")));
        db.last_insert_rowid()
    };
    let [first, _, last] = ["COMMIT", "ROLLBACK", "COMMIT"].map(add);
    last > first + 1
}

fn chosen(db: &Connection) -> String {
    db.query_row("PRAGMA pagefold_ids", [], |row| row.get(0)).unwrap()
}

#[test]
fn only_the_listed_tables_keep_exact_ids_until_the_setting_changes() {
    for key in KEYS {
        let (mut pagefold, db) = shop(key);
        pagefold.kill();
        pagefold.start();
        assert!(!is_loose(&db, "orders") && is_loose(&db, "items"), "{key}");
        assert_eq!(chosen(&db), "loose --exact orders");
        assert!(pagefold.command(&["info", "db", "--json"]).contains(r#""orders""#));
        db.run("PRAGMA pagefold_ids = 'loose --exact items'");
        assert!(is_loose(&db, "orders") && !is_loose(&db, "items"), "{key}");
        pagefold.command(&CHOOSE[..4]);
        assert!(is_loose(&db, "items") && chosen(&db) == "loose", "{key}");
    }
}

#[test]
fn exact_ids_outlast_a_change_of_the_schema_and_a_crash_right_after_it() {
    let remake = table("new", KEYS[1]) + "DROP TABLE orders; ALTER TABLE new RENAME TO orders";
    let changes = [
        ("ALTER TABLE orders RENAME TO sales".to_owned(), &["sales"][..]),
        (format!("BEGIN; {remake}; COMMIT"), &["orders"]),
        (
            format!("BEGIN; ALTER TABLE orders RENAME TO old; {} COMMIT", table("orders", KEYS[0])),
            &["old", "orders"],
        ),
        ("VACUUM".to_owned(), &["orders"]),
    ];
    for (change, exact) in &changes {
        for crashes in [false, true] {
            let (mut pagefold, db) = shop(KEYS[1]);
            db.run(change);
            if crashes {
                pagefold.kill();
                pagefold.start();
            }
            assert!(exact.iter().all(|table| !is_loose(&db, table)), "{change}");
            assert!(is_loose(&db, "items"), "{change}");
            assert!(exact.iter().all(|table| chosen(&db).contains(table)), "{change}");
        }
    }
}

#[test]
fn a_table_is_followed_through_steps_that_leave_it_neither_its_name_nor_its_root() {
    for (more, crashes) in [("", true), ("ALTER TABLE old ADD note;", false)] {
        let tables =
            ["spare", "orders", "items"].map(|name| table(name, &format!("{} {name}_note,", KEYS[0])));
        let (mut pagefold, db, _) = two_writers(&tables.concat());
        pagefold.command(&CHOOSE);
        let anew = "CREATE TABLE orders(n)";
        db.run(&format!("DROP TABLE spare; ALTER TABLE orders RENAME TO old; {more} {anew}; VACUUM"));
        if crashes {
            pagefold.kill();
            pagefold.start();
        }
        assert_eq!(["old", "orders", "items"].map(|it| is_loose(&db, it)), [false, false, true], "{more}");
    }
}

#[test]
fn a_table_is_not_taken_for_the_dropped_one_whose_name_it_gets_in_the_same_commit() {
    let noted = |name| table(name, "") + &format!("ALTER TABLE {name} ADD note;");
    let remake = noted("new") + "DROP TABLE archive; ALTER TABLE new RENAME TO archive;";
    for (more, is_followed) in
        [("ALTER TABLE archive ADD note; CREATE TABLE orders(n);", true), (&remake, false)]
    {
        let (pagefold, db, _) =
            two_writers(&(table("items", KEYS[0]) + &noted("archive") + &table("orders", "")));
        pagefold.command(&CHOOSE);
        db.run(&format!("BEGIN; DROP TABLE archive; ALTER TABLE orders RENAME TO archive; {more} COMMIT"));
        db.run("CREATE TABLE IF NOT EXISTS orders(n)");
        // A loose id commits only once the list has been followed, and until then a writer may go by the old one.
        is_loose(&db, "items");
        assert_eq!(["archive", "items"].map(|it| is_loose(&db, it)), [false, is_followed], "{more}");
    }
}

#[test]
fn all_ids_are_exact_in_a_fork_that_lacks_the_schema_of_its_list() {
    let (pagefold, db, _) = two_writers(&(table("sales", KEYS[0]) + &table("orders", KEYS[1])));
    let version: i64 =
        db.query_row("PRAGMA pagefold_version", [], |row| row.get::<_, String>(0)).unwrap().parse().unwrap();
    db.run("DROP TABLE orders; ALTER TABLE sales RENAME TO orders; VACUUM");
    pagefold.command(&CHOOSE);
    pagefold.command(&["fork", "db", "copy", "--version", &version.to_string()]);
    let copy = pagefold.open("copy");
    assert!(!is_loose(&copy, "sales") && !is_loose(&copy, "orders"));
    copy.run("PRAGMA pagefold_ids = 'loose --exact sales'");
    assert!(!is_loose(&copy, "sales") && is_loose(&copy, "orders"));
}

#[test]
fn a_loose_id_does_not_commit_once_its_table_is_listed() {
    let (pagefold, db) = shop(KEYS[1]);
    assert!(is_loose(&db, "items"));
    db.run("BEGIN IMMEDIATE; INSERT INTO items(n) VALUES (1)");
    pagefold.command(&["set", "db", "ids", "loose", "--exact", "orders,items"]);
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

#[test]
fn a_slip_is_refused_and_changes_nothing() {
    let (_pagefold, db) = shop(KEYS[0]);
    let slips = [
        ("loose --exact ordrs", "no table ordrs"),
        ("ordered --exact orders", "only with"),
        ("loose --exact ", "names"),
    ];
    for (words, complaint) in slips {
        let error = db.execute_batch(&format!("PRAGMA pagefold_ids = '{words}'")).unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
    }
    assert_eq!(chosen(&db), "loose --exact orders");
}

#[test]
fn many_writers_leave_no_gap_in_a_table_that_is_renamed_among_them() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let db = pagefold.open("db");
    pagefold.command(&CHOOSE);
    db.run(&(table("orders", KEYS[1]) + &table("items", KEYS[1])));
    db.run("CREATE VIEW sales AS SELECT 0 n; CREATE TRIGGER sale INSTEAD OF INSERT ON sales BEGIN INSERT INTO orders(n) VALUES (0); END");
    let write = |db: Connection, renames: bool| {
        for round in 0..60 {
            let items = "INSERT INTO items(n) VALUES (1);".repeat(round % 4);
            let end = if round % 10 == 0 { "ROLLBACK" } else { "COMMIT" };
            retry(&db, || {
                db.execute_batch(&format!("BEGIN IMMEDIATE; INSERT INTO sales VALUES (1); {items} {end}"))
            });
            if renames && round == 30 {
                retry(&db, || db.execute_batch("ALTER TABLE orders RENAME TO purchases"));
            }
        }
    };
    thread::scope(|scope| {
        for writer in 0..6 {
            let db = pagefold.open("db");
            scope.spawn(move || write(db, writer == 0));
        }
    });
    let gaps = |table| {
        db.query_row(&format!("SELECT max(id) - count(*) FROM {table}"), [], |row| row.get::<_, i64>(0))
    };
    assert!(gaps("purchases") == Ok(0) && gaps("items").unwrap() > 0);
}
