//! The dry run follows the program that SQLite runs, and what it finds always fits in a message.

use std::mem::take;
use std::sync::{Arc, Mutex};

use pagefold_tests::{Pagefold, Sql, extension, is_busy, output};
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::row_hazards::two_writers;
use crate::up_to;

fn run_in_python(case: &str) {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    let mut python = pagefold.client("/usr/bin/python3");
    output(python.args(["-c", include_str!("programs.py")]).arg(extension()).arg(case));
}

#[test]
fn a_statement_from_the_legacy_prepare_is_validated_by_the_rows_that_it_reads() {
    run_in_python("legacy_prepare");
}

#[test]
fn a_statement_whose_function_has_written_is_not_run_again_unseen() {
    run_in_python("writing_function");
}

#[test]
fn a_virtual_table_is_found_when_its_module_meets_a_new_schema() {
    run_in_python("connecting_module");
}

#[test]
fn a_large_statement_does_not_stall_for_the_many_that_went_as_rows_before_it() {
    run_in_python("pages_after_rows");
}

#[test]
fn nothing_is_compiled_on_the_applications_connection_to_follow_its_statement() {
    let (_pagefold, mut db, _) = two_writers("CREATE TABLE t(id INTEGER PRIMARY KEY, n TEXT) STRICT");
    let asked = Arc::new(Mutex::new(Vec::new()));
    let log = asked.clone();
    let note = move |context: AuthContext<'_>| {
        // That is how the file asks to hear of every page, whatever the statement.
        if !matches!(context.action, AuthAction::Pragma { pragma_name: "mmap_size", .. }) {
            log.lock().unwrap().push(format!("{:?}", context.action));
        }
        Authorization::Allow
    };
    db.authorizer(Some(note)).unwrap();
    db.execute("INSERT INTO t VALUES (1, lower('A'))", []).unwrap();
    assert_eq!(
        *asked.lock().unwrap(),
        [r#"Insert { table_name: "t" }"#, r#"Function { function_name: "lower" }"#]
    );
    assert_eq!(db.stat("row_commits"), 1);
}

#[test]
fn a_wrong_guess_at_a_statements_next_program_is_not_trusted() {
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        let (_pagefold, mut db, other) = two_writers(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0), (2, 0);
             CREATE TABLE u(id INTEGER PRIMARY KEY, n); INSERT INTO u VALUES (1, 0)",
        );
        // The two programs take as many steps and write the same row, but read different rows of `t`.
        let is_hidden = Arc::new(Mutex::new(false));
        let hides = is_hidden.clone();
        let authorize = move |context: AuthContext<'_>| match context.action {
            AuthAction::Read { table_name: "u", column_name: "n" } if take(&mut *hides.lock().unwrap()) => {
                Authorization::Ignore
            }
            _ => Authorization::Allow,
        };
        db.authorizer(Some(authorize)).unwrap();
        let mut copy = db.prepare("UPDATE u SET n = (SELECT t.n FROM t WHERE t.id = u.id + instr(typeof(u.n + u.id), 'integer')) WHERE id = 1");
        let copy = copy.as_mut().unwrap();
        copy.execute([]).unwrap();
        other.run("CREATE TABLE more(x)");

        *is_hidden.lock().unwrap() = true;
        db.run(begin);
        copy.execute([]).unwrap();
        assert!(!*is_hidden.lock().unwrap());
        db.run("INSERT INTO more VALUES (1)");
        other.run("UPDATE t SET n = 7 WHERE id = 2");
        assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)), "it has read that row");
    }
}

#[test]
fn a_transaction_commits_however_long_the_keys_at_which_its_scans_stop() {
    // One such key is too long for a statement, and the others only for a transaction.
    for (keys, length) in [(20, 1_000_000), (200, 100_000)] {
        let (_pagefold, db, _) = two_writers(&format!(
            "CREATE TABLE doc(owner, body); CREATE INDEX same ON doc(owner, body); CREATE TABLE log(n);
             INSERT INTO doc {} SELECT i, zeroblob({length}) FROM n",
            up_to(keys)
        ));
        db.run("BEGIN IMMEDIATE");
        for owner in 1..=keys {
            db.number(&format!("SELECT rowid FROM doc WHERE owner = {owner} LIMIT 1"));
        }
        db.run("INSERT INTO log VALUES (1); COMMIT");
        assert_eq!(db.stat("row_commits"), 1);
    }
}

/// `scripts/check-memory` has this run under valgrind. With no lookaside, each of SQLite's blocks is one that it knows.
#[test]
fn the_shell_commits_every_sort_of_operand_as_rows() {
    let (pagefold, _, _) = two_writers(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, n REAL DEFAULT 0.5) STRICT;
         CREATE TABLE log(id, what); INSERT INTO t VALUES (1, 'a', 1);
         CREATE TRIGGER logs AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (new.id, x'00ff'); END",
    );
    let wrapper = std::env::var("PAGEFOLD_TEST_WRAPPER").unwrap_or("env".into());
    let mut words = wrapper.split(' ');
    let mut shell = pagefold.client(words.next().unwrap());
    shell.args(words).args(["sqlite3", "-bail", "-lookaside", "0", "0", ":memory:"]).args([
        &format!(".load {}", extension().display()),
        ".open file:db?vfs=pagefold",
        "SELECT * FROM t WHERE 0; BEGIN IMMEDIATE; ROLLBACK",
        "INSERT INTO t(name) VALUES (upper(coalesce(?, 'b')))",
        "UPDATE t SET n = (SELECT max(n) + 2.5 FROM t WHERE name < 'C') WHERE name = 'b' AND id < 12345678901",
        "BEGIN IMMEDIATE; DELETE FROM t WHERE id = 1; COMMIT",
        "PRAGMA pagefold_stats",
    ]);
    let stats: serde_json::Value = serde_json::from_str(&output(&mut shell)).unwrap();
    assert_eq!(stats["row_commits"], 3, "{stats}");
}
