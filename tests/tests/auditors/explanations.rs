//! What people read: the tables, and the reasons why a question has no answer.

use std::thread;
use std::time::Duration;

use pagefold_tests::*;
use serde_json::json;

use crate::{assert_refused, each, json, run};

#[test]
fn the_tables_mark_what_changed_and_let_no_value_steer_the_terminal() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, name, price); INSERT INTO t VALUES (1, 'tea', 5), (2, 'jam', 7)");
    db.run("PRAGMA pagefold_note = 'sale\x1b[2J\n9 forged'; UPDATE t SET price = 4 WHERE id = 1; DELETE FROM t WHERE id = 2");
    db.run("INSERT INTO t VALUES (3, char(27) || '[2J', 1); UPDATE t SET price = 5 WHERE id = 1");
    let [diff, blame, log] =
        ["diff shop --from 2 --to 5", "blame shop t 1", "log shop"].map(|it| run(&pagefold, it));
    assert!(diff.contains("5 → 4") && diff.contains("1 inserted, 1 updated, 1 deleted."), "{diff}");
    assert!(blame.contains("price: 4 → 5") && blame.contains("price: 5 → 4"), "{blame}");
    assert!(![diff, blame, log.clone()].concat().contains('\x1b') && log.lines().count() == 7);
    assert!(run(&pagefold, "diff shop --from 6").contains("Nothing differs."));
}

#[test]
fn what_cannot_be_answered_is_explained() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.create_collation("backwards", |a: &str, b: &str| b.cmp(a)).unwrap();
    db.run(
        "CREATE TABLE t(a, b, PRIMARY KEY (a, b)); INSERT INTO t VALUES (1, x'00ff'); CREATE VIEW v AS SELECT 1;
         CREATE TABLE own(k PRIMARY KEY COLLATE backwards); CREATE VIRTUAL TABLE words USING fts5(w)",
    );
    assert_eq!(json(&pagefold, "blame shop T 1 x'00ff'")[0]["row"], json!({"a": 1, "b": {"blob": "00ff"}}));
    for (arguments, words) in [
        ("blame shop nothing 1", "no table named nothing"),
        ("diff shop --from 1 --table nothing", "the tables are t, own"),
        ("blame shop t 1", "the key of t is (a, b)"),
        ("blame shop t 1 2", "no row with the key 1, 2"),
        ("blame shop v 1", "is a view"),
        ("blame shop own 1", "a collation that only its application knows"),
        ("blame shop words 1", "virtual table, whose module keeps its data in words_data"),
        ("diff shop --from 1 --table words", "virtual table"),
        ("diff shop --from 99", "in the future"),
        ("diff shop --from yesterday", "neither a version nor a time"),
        ("diff missing --from 1", "no database named missing"),
    ] {
        assert_refused(&pagefold, arguments, words);
    }
    assert!(run(&pagefold, "diff shop --from 4").contains("how the virtual table words stores its data"));
}

#[test]
fn a_row_that_is_older_than_the_window_is_blamed_on_nobody() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 1)");
    db.run("PRAGMA pagefold_note = 'innocent'; INSERT INTO t VALUES (2, 2)");
    run(&pagefold, "retention shop 1s");
    thread::sleep(Duration::from_millis(1100));
    assert_refused(&pagefold, "diff shop --from 2", "has expired");
    run(&pagefold, "gc shop");
    run(&pagefold, "retention shop 1d");
    db.run("UPDATE t SET v = 3 WHERE id = 1");
    let blame = json(&pagefold, "blame shop t 1");
    assert_eq!(each(&blame, "note"), [json!("innocent"), json!(null)]);
    assert_eq!((&blame[1]["earlier_history_expired"], &blame[1]["row"]["v"]), (&json!(true), &json!(1)));
}

#[test]
fn a_number_and_the_same_digits_as_text_are_two_rows_to_blame() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(k PRIMARY KEY, v);
         INSERT INTO t VALUES (7, 'number'), ('7', 'text'), ('''7''', 'quoted'), ('8', 'alone'), ('''9''', 'as typed')",
    );
    for (key, row) in
        [("7", "number"), ("'7'", "text"), ("'''7'''", "quoted"), ("8", "alone"), ("'9'", "as typed")]
    {
        let done = pagefold.client(binary()).args(["blame", "shop", "t", key]).output().unwrap();
        assert!(String::from_utf8_lossy(&done.stdout).contains(&format!("v = {row}")), "{key}: {done:?}");
        assert_eq!(String::from_utf8_lossy(&done.stderr).contains("as text"), key == "7");
    }
}
