//! What `sql` says is all that it did and found.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use pagefold_tests::*;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::{Value, json};

/// Applies a script to `shop`, and returns its entry in the report.
fn apply(pagefold: &Pagefold, script: &str, options: &[&str]) -> Value {
    fs::write(pagefold.path("up.sql"), script).unwrap();
    let result =
        pagefold.client(binary()).args(["sql", "shop", "up.sql", "--json"]).args(options).output().unwrap();
    let entry = serde_json::from_slice::<Value>(&result.stdout).unwrap()[0].take();
    assert_eq!(entry["ok"], result.status.success());
    entry
}

#[test]
fn an_interrupted_run_names_every_database_that_it_began() {
    for is_abandoned in [false, true] {
        let pagefold = Pagefold::serve();
        let all = ["t/a", "t/b", "t/c"]
            .map(|name| connect(&format!("{}&writers=one", pagefold.uri(name))).unwrap());
        all.iter().for_each(|db| db.run("CREATE TABLE t(x)"));
        all[1].run("BEGIN IMMEDIATE");
        fs::write(pagefold.path("up.sql"), "INSERT INTO t VALUES (1)").unwrap();
        let mut command = pagefold.client(binary());
        command.args(["sql", "t/*", "up.sql", "--json", "--jobs=1"]).process_group(0);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        let send = |signal| kill_process_group(Pid::from_child(&child), signal).unwrap();

        assert!(said.any(|line| line.contains("t/a: applied")));
        send(Signal::HUP);
        send(Signal::INT);
        assert!(said.any(|line| line.contains("stopping after t/b")));
        if is_abandoned {
            send(Signal::TERM)
        } else {
            all[1].run("COMMIT")
        }
        assert!(said.any(|line| line.contains("the 1 from t/c on were not begun")));
        let result = child.wait_with_output().unwrap();
        let report: Vec<Value> = serde_json::from_slice(&result.stdout).unwrap();
        let second = (!is_abandoned).then_some(true);
        assert_eq!(
            Vec::from_iter(report.iter().map(|it| it["ok"].as_bool())),
            [Some(true), second, Some(false)]
        );
        assert_eq!(all.map(|db| db.number("SELECT count(*) FROM t")), [1, (!is_abandoned).into(), 0]);
        assert_eq!(result.status.code(), Some(1));
    }
}

#[test]
fn a_signal_that_reaches_a_databases_own_process_does_not_end_it() {
    let pagefold = Pagefold::serve();
    let db = connect(&format!("{}&writers=one", pagefold.uri("shop"))).unwrap();
    db.run("CREATE TABLE t(x); BEGIN IMMEDIATE");
    fs::write(pagefold.path("up.sql"), "INSERT INTO t VALUES (1)").unwrap();
    let mut parent = pagefold.client(binary()).args(["sql", "shop", "up.sql"]).spawn().unwrap();
    let child = loop {
        assert!(parent.try_wait().unwrap().is_none(), "it has ended without the lock");
        let threads = fs::read_dir(format!("/proc/{}/task", parent.id())).unwrap().flatten();
        let mut children = threads.flat_map(|it| fs::read_to_string(it.path().join("children")));
        if let Some(pid) = children.find_map(|it| it.trim().parse().ok()) {
            break Pid::from_raw(pid).unwrap();
        }
    };
    for signal in [Signal::HUP, Signal::INT, Signal::TERM] {
        kill_process(child, signal).unwrap();
    }
    db.run("COMMIT");
    assert!(parent.wait().unwrap().success());
    assert_eq!(db.number("SELECT count(*) FROM t"), 1);
}

#[test]
fn rows_are_shown_and_a_check_that_finds_something_fails() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE t(x CHECK (x > 0) REFERENCES parent)");
    let sound = apply(&pagefold, "PRAGMA integrity_check; PRAGMA foreign_key_check; SELECT 7, NULL", &[]);
    assert_eq!(sound["rows"], json!([["ok"], ["7", null]]));
    assert!(pagefold.command(&["sql", "shop", "up.sql"]).contains("\n  ok\n  7|\n"));
    let long = apply(&pagefold, "VALUES ('short'), (hex(zeroblob(40000))), ('later')", &[]);
    assert!(long["outcome"].as_str().unwrap().contains("its last 2 rows are not shown"), "{long}");

    db.run("PRAGMA foreign_keys = OFF; PRAGMA ignore_check_constraints = ON; INSERT INTO t VALUES (-1)");
    for check in ["PRAGMA integrity_check", "SELECT * FROM pragma_quick_check", "PRAGMA foreign_key_check"] {
        for options in [&[][..], &["--no-transaction"]] {
            let entry =
                apply(&pagefold, &format!("BEGIN; INSERT INTO parent VALUES (5); {check}; COMMIT"), options);
            assert!(
                entry["ok"] == false && entry["outcome"].as_str().unwrap().contains("_check found"),
                "{entry}"
            );
        }
    }
    assert_eq!(db.number("SELECT count(*) FROM parent"), 0);
}

#[test]
fn nothing_that_releases_compute_differently_is_stored_unless_the_sqlite_is_named() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(
        "CREATE TABLE t(price, n DEFAULT 0, paid BOOLEAN DEFAULT false, state DEFAULT 'new', fee TEXT DEFAULT 0.00);
         CREATE TABLE stored(a, b AS (round(a, 2)) STORED); CREATE TABLE indexed(a); CREATE INDEX i ON indexed(round(a, 2));
         CREATE TABLE inbox(a); CREATE TRIGGER pass AFTER INSERT ON inbox BEGIN INSERT INTO indexed VALUES (new.a); END;
         INSERT INTO t(price) VALUES (2.675)",
    );
    let version = || (db.number("SELECT count(*) FROM t"), db.text("PRAGMA pagefold_version"));
    let before = version();
    let computed = [
        "CREATE INDEX a ON t(round(price, 2))",
        "CREATE INDEX b ON t(n) WHERE round(price, 2) > 2.67",
        "CREATE INDEX c ON t(fee)",
        "INSERT INTO stored VALUES (2.675)",
        "INSERT INTO inbox VALUES (2.675)",
        "REINDEX",
    ];
    for script in computed {
        for options in [&[][..], &["--no-transaction"]] {
            let entry = apply(&pagefold, script, options);
            assert!(entry["outcome"].as_str().unwrap().contains("--sqlite"), "{script}: {entry}");
        }
    }
    assert_eq!(version(), before);
    let plain = "CREATE INDEX d ON t(price, n, paid, state); UPDATE t SET n = 1; SELECT * FROM indexed; DROP TABLE stored";
    assert_eq!(apply(&pagefold, plain, &["--no-transaction"])["ok"], true);
    assert_eq!(apply(&pagefold, computed[0], &["--sqlite=built-in"])["ok"], true);
    db.check();
}
