//! Several databases on one connection.

use std::time::Duration;

use pagefold_tests::{Sql, code, connect};
use rusqlite::Connection;
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_ERROR};

use crate::{add, count, counter};

/// As a pause of some seconds would.
fn lose_the_lock(db: &Connection, schema: &str) {
    db.run(&format!("PRAGMA {schema}.pagefold_release_lock"));
}

#[test]
fn a_transaction_reads_one_database_and_writes_another() {
    let (pagefold, db, other) = counter();
    db.run(&format!("ATTACH '{}' AS second; CREATE TABLE second.copy(n)", pagefold.uri("second")));
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        db.run(&format!("{begin}; UPDATE counter SET n = n + 1 + (SELECT count(*) FROM copy); COMMIT"));
        db.run(&format!("{begin}; INSERT INTO copy SELECT n FROM counter; COMMIT"));
    }
    assert_eq!(count(&other), 3);
    assert_eq!(pagefold.open("second").text("SELECT group_concat(n) FROM copy"), "1,3");
}

#[test]
fn writing_two_databases_is_refused_before_either_commits() {
    let (pagefold, _, first) = counter();
    let second = pagefold.open("second");
    second.run("CREATE TABLE copy(n)");
    let settings = [
        "PRAGMA journal_mode = DELETE",
        "PRAGMA journal_mode = MEMORY",
        "PRAGMA journal_mode = OFF",
        "PRAGMA second.journal_mode = OFF",
        "PRAGMA journal_mode = OFF; PRAGMA first.journal_mode = DELETE",
        "PRAGMA first.synchronous = OFF; PRAGMA second.synchronous = OFF",
    ];
    let local = pagefold.path("local.db").display().to_string();
    for main in [&pagefold.uri("db"), ":memory:", &local] {
        for setting in settings {
            let db = connect(main).unwrap();
            let name = if main.starts_with("file:") { "main" } else { "first" };
            if name == "first" {
                db.run(&format!("ATTACH '{}' AS first", pagefold.uri("db")));
            }
            db.run(&format!(
                "ATTACH '{}' AS second; {}",
                pagefold.uri("second"),
                setting.replace("first", name)
            ));
            db.run("BEGIN; INSERT INTO copy VALUES (1); UPDATE counter SET n = 1");
            assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_ERROR, "{main}: {setting}");
            assert!(db.text(&format!("PRAGMA {name}.pagefold_error")).contains("two Pagefold databases"));
            for (first, second) in [(&first, &second), (&db, &db)] {
                assert_eq!((count(first), second.number("SELECT count(*) FROM copy")), (0, 0));
            }
        }
    }
}

#[test]
fn a_local_file_commits_and_rolls_back_with_a_pagefold_database() {
    let pagefold = pagefold_tests::Pagefold::serve();
    let other = pagefold.open("tenants/ann");
    other.run("CREATE TABLE counter AS SELECT 0 AS n");
    let (uri, path) = (pagefold.uri("tenants/ann"), pagefold.path("local.db").display().to_string());
    let local = connect(&path).unwrap();
    local.run("CREATE TABLE log(n)");
    for (round, (main, attached)) in (1..).zip([(&uri, &path), (&path, &uri)]) {
        let db = connect(main).unwrap();
        db.run(&format!("ATTACH '{attached}' AS attached"));
        let both = "BEGIN; UPDATE counter SET n = n + 1; INSERT INTO log VALUES (1)";
        db.run(both);
        lose_the_lock(&db, if main == &uri { "main" } else { "attached" });
        add(&other, 10);
        assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
        db.run(&format!("ROLLBACK; {both}; COMMIT"));
        assert_eq!((count(&other), local.number("SELECT count(*) FROM log")), (round * 11, round));
        db.check();
    }
    for (folder, super_journal) in [(pagefold.path(""), "local.db-mj"), (".".into(), "ann-mj")] {
        let mut names = folder.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(names.find(|name| name.to_string_lossy().contains(super_journal)), None);
    }
}

#[test]
fn a_blob_that_outgrows_the_cache_and_loses_behind_a_local_file_is_only_busy() {
    let (pagefold, other, _) = counter();
    other.run("CREATE TABLE files(body); INSERT INTO files VALUES (zeroblob(200000))");
    let db = connect(&pagefold.path("local.db").display().to_string()).unwrap();
    db.run(&format!("ATTACH '{}' AS p; PRAGMA p.cache_size = 10", pagefold.uri("db")));
    db.run("BEGIN IMMEDIATE; SELECT n FROM counter");
    lose_the_lock(&db, "p");
    add(&other, 1);
    let overwrite = || db.blob_open("p", "files", "body", 1, false)?.write_at(&[1; 200_000], 0);
    assert_eq!(code(overwrite().and_then(|()| db.execute_batch("COMMIT"))) & 0xff, SQLITE_BUSY);
    assert!(!db.is_autocommit());
    assert_eq!(code(db.execute_batch("COMMIT")) & 0xff, SQLITE_BUSY);
    db.run("ROLLBACK");
    assert_eq!(db.number("SELECT body = zeroblob(200000) FROM files"), 1);
    overwrite().unwrap();
}

#[test]
fn a_busy_commit_stays_open_after_a_cache_flush_that_lost_behind_a_local_file() {
    let (pagefold, other, _) = counter();
    let db = connect(&pagefold.path("local.db").display().to_string()).unwrap();
    db.run(&format!("ATTACH '{}' AS p", pagefold.uri("db")));
    db.run("BEGIN; UPDATE counter SET n = n + 10");
    lose_the_lock(&db, "p");
    add(&other, 1);
    assert_eq!(code(db.cache_flush()) & 0xff, SQLITE_BUSY);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY);
    assert!(!db.is_autocommit());
    db.run("ROLLBACK");
    assert_eq!(count(&db), 1);
}

#[test]
fn a_connection_takes_the_lock_for_as_long_as_it_has_another_writable_file() {
    let (pagefold, db, other) = counter();
    other.run("CREATE TABLE far(n)");
    other.busy_timeout(Duration::from_millis(200)).unwrap();
    let (path, second) = (pagefold.path("local.db").display().to_string(), pagefold.uri("second"));
    [&path, &second].iter().for_each(|it| connect(it).unwrap().run("CREATE TABLE log(n)"));
    for (attached, takes_lock) in [
        (path.clone(), true),
        (format!("file:{path}?vfs=unix&mode=ro"), false),
        (second.clone(), true),
        (format!("{second}&mode=ro"), false),
        (":memory:".into(), false),
    ] {
        db.run(&format!(
            "ATTACH '{attached}' AS aux; BEGIN TRANSACTION concurrent; UPDATE counter SET n = n + 1"
        ));
        assert_eq!(
            other.execute_batch("INSERT INTO far VALUES (zeroblob(9000))").is_err(),
            takes_lock,
            "{attached}"
        );
        db.run("COMMIT; DETACH aux");
    }
}

#[test]
fn a_database_that_is_still_empty_is_no_second_one_written() {
    let pagefold = pagefold_tests::Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(n)");
    for (round, names) in (1..).zip([["a", "shop"], ["shop", "b"]]) {
        let db = pagefold.open(names[0]);
        db.run(&format!(
            "ATTACH '{}' AS second; ATTACH '{}' AS new",
            pagefold.uri(names[1]),
            pagefold.uri("new")
        ));
        for change in [
            "CREATE TABLE new.u(n)",
            "PRAGMA new.user_version = 1",
            "PRAGMA new.application_id = 1",
            "PRAGMA new.default_cache_size = 77",
            "CREATE TABLE new.u(n); PRAGMA new.schema_version = 0",
            "CREATE TABLE new.u(n); DROP TABLE u; PRAGMA new.schema_version = 0",
            "PRAGMA writable_schema = ON;
             INSERT INTO new.sqlite_master VALUES ('view', 'v', 'v', 0, 'CREATE VIEW v AS SELECT 1')",
        ] {
            db.run(&format!("BEGIN IMMEDIATE; INSERT INTO t VALUES (1); SAVEPOINT s; RELEASE s; {change}"));
            assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_ERROR, "{change}");
        }
        db.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (1); COMMIT");
        assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), round);
        db.run(&format!(
            "BEGIN IMMEDIATE; CREATE TABLE {}.own(n); COMMIT",
            ["main", "second"][round as usize - 1]
        ));
        db.check();
    }
    assert_eq!(pagefold.open("b").number("SELECT count(*) FROM own"), 0);
}
