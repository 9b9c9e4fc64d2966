//! Rows whose table gets another key, and keys and pages at the ends of their ranges.

use pagefold_tests::{Pagefold, Sql, output};
use serde_json::json;

use crate::{each, json, run};

#[test]
fn a_row_keeps_its_history_when_its_table_gets_another_key() {
    let pagefold = Pagefold::serve();
    for (number, (old, new, key)) in [
        ("a INT, b INT, price, PRIMARY KEY(a, b)", "a INT, b INT, price, PRIMARY KEY(b, a)", "2 1"),
        ("a INT, b INT, price", "a INT, b INT PRIMARY KEY, price", "2"),
        ("a INTEGER PRIMARY KEY, b INT, price", "a INT, b INTEGER PRIMARY KEY, price", "2"),
        ("a INT PRIMARY KEY, b INT, price", "a INT, b INT, price, PRIMARY KEY(a, b)", "1 2"),
    ]
    .into_iter()
    .enumerate()
    {
        pagefold.open(&format!("shop{number}")).run(&format!(
            "CREATE TABLE t({old}); INSERT INTO t VALUES (1, 2, 120), (2, 1, 80); UPDATE t SET price = 1 WHERE a = 1;
             BEGIN; CREATE TABLE n({new}); INSERT INTO n SELECT * FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t; COMMIT"
        ));
        assert_eq!(
            each(&json(&pagefold, &format!("blame shop{number} t {key}")), "version"),
            [3, 2],
            "{old}"
        );
        assert_eq!(json(&pagefold, &format!("diff shop{number} --from 3"))["rows"], json!([]), "{old}");
    }
}

#[test]
fn the_largest_integer_is_not_the_real_after_it() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(k PRIMARY KEY) WITHOUT ROWID; INSERT INTO t VALUES (9223372036854775807); UPDATE t SET k = k + 1",
    );
    assert!(run(&pagefold, "diff shop --from 2 --sql").contains("DELETE"));
}

#[test]
fn the_smallest_pages_can_have_reserved_bytes() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sqlite3").args([
        "file",
        ".filectrl reserve_bytes 32",
        "PRAGMA page_size = 512; CREATE TABLE t(x)",
    ]));
    run(&pagefold, "import file shop");
    pagefold.open("shop").run("INSERT INTO t VALUES (printf('%.900c', 'x'))");
    assert_eq!(json(&pagefold, "diff shop --from 1")["rows"][0]["after"]["x"], "x".repeat(900));
    assert_eq!(each(&json(&pagefold, "blame shop t 1"), "version"), [2]);
}

#[test]
fn a_renamed_key_is_not_the_dropped_column_that_had_its_place() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(old INT, id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (2, 1, 'ada'), (1, 2, 'bob');
         BEGIN; ALTER TABLE t DROP old; ALTER TABLE t RENAME id TO user; COMMIT",
    );
    assert_eq!(json(&pagefold, "blame shop t 1")[1]["row"]["v"], "ada");
}

#[test]
fn no_row_is_guessed_where_the_new_key_had_two_or_none() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, k TEXT, v); INSERT INTO t VALUES (1, 'a', 1), (2, 'a', 2), (3, 'b', 3);
         DELETE FROM t WHERE id = 3; BEGIN; CREATE TABLE n(id INT, k TEXT PRIMARY KEY, v);
         INSERT INTO n SELECT * FROM t WHERE id > 1; DROP TABLE t; ALTER TABLE n RENAME TO t; COMMIT; UPDATE t SET v = 9",
    );
    let rows = &json(&pagefold, "diff shop --from 3 --to 4")["rows"];
    assert_eq!(json!([rows[0]["before"]["id"], rows[0]["after"], rows[1]]), json!([1, null, null]));
    assert_eq!(each(&json(&pagefold, "blame shop t a --limit 1"), "version"), [5]);
    let denial =
        pagefold.client(pagefold_tests::binary()).args(["blame", "shop", "t", "b"]).output().unwrap();
    assert!(String::from_utf8_lossy(&denial.stderr).contains("after version 3; until then its key was (id)"));
}

#[test]
fn a_rowid_has_no_twin_as_text() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a); INSERT INTO t VALUES (5); CREATE TABLE other(a)");
    let done = pagefold.client(pagefold_tests::binary()).args(["blame", "shop", "t", "1"]).output().unwrap();
    assert!(done.status.success() && !String::from_utf8_lossy(&done.stderr).contains("also has a row"));
}
