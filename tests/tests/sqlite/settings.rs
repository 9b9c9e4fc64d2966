//! Pragmas and open flags that change how SQLite treats its file.

use pagefold_tests::{Pagefold, Sql, code, connect, extension};
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_IOERR_WRITE};
use rusqlite::{Connection, OpenFlags};

use crate::{add, count, counter, fill};

fn commits_and_conflicts(db: &Connection, other: &Connection, settings: &str) {
    let before = count(other);
    add(db, 1);
    db.run("BEGIN; UPDATE counter SET n = n + 1; COMMIT; BEGIN; UPDATE counter SET n = -1; ROLLBACK");
    assert_eq!(count(other), before + 2, "{settings}");
    db.run("BEGIN; UPDATE counter SET n = 1 * n + 1");
    add(other, 10);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_BUSY, "{settings}");
    db.run("ROLLBACK");
    assert_eq!(count(db), before + 12, "{settings}");
}

#[test]
fn every_journal_mode_and_synchronous_setting_is_as_safe() {
    let (pagefold, _, other) = counter();
    for mode in ["delete", "truncate", "persist", "memory", "wal", "off"] {
        for synchronous in ["off", "normal", "full", "extra"] {
            let settings = format!("PRAGMA journal_mode = {mode}; PRAGMA synchronous = {synchronous}");
            let db = pagefold.open("db");
            db.run(&settings);
            commits_and_conflicts(&db, &other, &settings);
        }
    }
    other.check();
}

#[test]
fn what_frameworks_send_on_connecting_never_weakens_durability() {
    let (mut pagefold, db, other) = counter();
    let settings = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA mmap_size = 134217728;
        PRAGMA busy_timeout = 5000; PRAGMA foreign_keys = ON; PRAGMA journal_size_limit = 67108864;
        PRAGMA wal_autocheckpoint = 1000; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA auto_vacuum = NONE;
        PRAGMA locking_mode = NORMAL; PRAGMA secure_delete = ON; PRAGMA optimize";
    db.run(settings);
    assert_eq!(db.text("PRAGMA journal_mode"), "delete");
    commits_and_conflicts(&db, &other, settings);
    add(&db, 100);
    pagefold.kill();
    pagefold.start();
    assert_eq!(count(&pagefold.open("db")), 112);
}

#[test]
fn exclusive_locking_is_refused() {
    let (_pagefold, db, other) = counter();
    for sql in ["PRAGMA locking_mode = EXCLUSIVE", "PRAGMA main.Locking_Mode('exclusive')"] {
        assert!(db.execute_batch(sql).unwrap_err().to_string().contains("leave it NORMAL"));
    }
    commits_and_conflicts(&db, &other, "");
}

#[test]
fn exclusive_locking_is_refused_by_a_local_main_database_even_inside_a_transaction() {
    let (pagefold, _, other) = counter();
    for (round, mode) in (1..).zip(["delete", "wal"]) {
        let db = connect(pagefold.path(mode).to_str().unwrap()).unwrap();
        db.run(&format!("PRAGMA journal_mode = {mode}; ATTACH '{}' AS remote", pagefold.uri("db")));
        db.run("CREATE TABLE log(n); BEGIN; INSERT INTO log SELECT n FROM counter");
        let refusal = db.execute_batch("PRAGMA locking_mode = Exclusive");
        db.run("COMMIT");
        add(&other, 1);
        assert_eq!(count(&db), round);
        assert!(refusal.unwrap_err().to_string().contains("leave it NORMAL"));
        assert_eq!(db.text("PRAGMA main.journal_mode"), mode);
        db.check();
    }
}

#[test]
fn exclusive_locking_is_refused_when_only_a_local_main_database_hears_of_it() {
    let (pagefold, _, other) = counter();
    let attach = format!("ATTACH '{}' AS remote", pagefold.uri("db"));
    let db = connect(":memory:").unwrap();
    db.run("PRAGMA locking_mode = EXCLUSIVE");
    db.execute_batch(&attach).unwrap_err();

    let db = connect(":memory:").unwrap();
    db.run(&format!("{attach}; PRAGMA locking_mode = EXCLUSIVE"));
    db.execute_batch("UPDATE counter SET n = 1").unwrap_err();
    assert!(db.text("PRAGMA remote.pagefold_error").contains("locking_mode"));
    assert_eq!(count(&other), 0);
}

#[test]
fn exclusive_locking_that_begins_inside_a_write_fails_its_commit_and_all_later_reads() {
    let (pagefold, _, other) = counter();
    let db = connect(":memory:").unwrap();
    db.run(&format!("ATTACH '{}' AS remote", pagefold.uri("db")));
    db.run("BEGIN; UPDATE counter SET n = 1; PRAGMA locking_mode = EXCLUSIVE");
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_IOERR_WRITE);
    add(&other, 10);
    for sql in ["SELECT n FROM counter", "SELECT n FROM counter", "UPDATE counter SET n = 2"] {
        db.execute_batch(sql).unwrap_err();
    }
    assert!(db.text("PRAGMA remote.pagefold_error").contains("leave it NORMAL"));

    db.run("PRAGMA locking_mode = NORMAL");
    assert_eq!(count(&db), 10);
    add(&db, 100);
    assert_eq!((count(&db), count(&other)), (110, 110));
}

#[test]
fn exclusive_locking_that_begins_inside_a_read_is_shown_no_more_pages_and_cannot_commit() {
    let (pagefold, _, other) = counter();
    fill(&other, 10);
    let attempts = ["SELECT count(*) FROM big", "SELECT n FROM counter", "UPDATE counter SET n = -1"];
    for (main, sql) in [":memory:", ""].into_iter().flat_map(|main| attempts.map(|sql| (main, sql))) {
        let db = connect(main).unwrap();
        db.run(&format!("ATTACH '{}' AS remote; PRAGMA mmap_size = 0", pagefold.uri("db")));
        db.run("BEGIN; SELECT n FROM counter; PRAGMA locking_mode = EXCLUSIVE; COMMIT");
        other.run("DELETE FROM big");
        db.execute_batch(sql).unwrap_err();
        assert!(db.text("PRAGMA remote.pagefold_error").contains("leave it NORMAL"));
    }
    assert_eq!(count(&other), 0);
}

#[test]
fn exclusive_locking_that_begins_inside_a_read_leaves_no_stale_answer_however_it_is_hidden() {
    let (pagefold, _, other) = counter();
    let ways = [
        ("PRAGMA locking_mode = NORMAL", "SELECT n FROM counter"),
        ("PRAGMA mmap_size = 0", "SELECT n FROM counter"),
        ("SELECT 1", "PRAGMA remote.user_version"),
    ];
    for (n, (afterwards, question)) in (1..).zip(ways) {
        let db = connect(":memory:").unwrap();
        db.run(&format!("ATTACH '{}' AS remote", pagefold.uri("db")));
        db.run(&format!(
            "BEGIN; SELECT n FROM counter; PRAGMA locking_mode = EXCLUSIVE; COMMIT; {afterwards}"
        ));
        other.run(&format!("UPDATE counter SET n = {n}; PRAGMA user_version = {n}"));
        assert_eq!(db.query_row(question, [], |row| row.get(0)).unwrap_or(n), n, "{afterwards}");
    }
}

#[test]
fn opening_without_locks_is_refused() {
    let (pagefold, ..) = counter();
    for parameter in ["nolock=1", "nolock=true", "immutable=1"] {
        assert_eq!(code(connect(&format!("{}&{parameter}", pagefold.uri("db")))), SQLITE_CANTOPEN);
    }
}

/// Runs a part of `unheard_settings.py`, with and without SQLite's private memory.
fn unheard(part: &str) {
    crate::unheard::run_in_every_mode(include_str!("unheard_settings.py"), part);
}

#[test]
fn with_auto_vacuum_every_count_is_that_of_a_local_file() {
    unheard("counts");
}

#[test]
fn a_request_for_wal_that_goes_unheard_never_saves_what_was_rolled_back() {
    unheard("wal");
}

#[test]
fn a_reader_of_an_attached_database_is_not_busy_for_having_set_its_journal_mode() {
    unheard("reader");
}

#[test]
fn exclusive_locking_leaves_no_stale_answer_under_the_applications_trace_callback() {
    unheard("exclusive");
}

#[test]
fn parameters_that_drivers_add_to_the_uri_are_harmless() {
    let pagefold = Pagefold::serve();
    let uri =
        pagefold.uri("db") + "&uri=true&_txlock=immediate&_fk=1&timeout=5&mode=rwc&cache=private&psow=1";
    pagefold_tests::connect(&uri).unwrap().run("CREATE TABLE t(a)");
}

#[test]
fn a_shared_cache_that_is_asked_for_by_flag_is_as_safe() {
    let (pagefold, _, other) = counter();
    let flags = OpenFlags::default() | OpenFlags::SQLITE_OPEN_SHARED_CACHE;
    let [first, second] = [(); 2].map(|()| Connection::open_with_flags(pagefold.uri("db"), flags).unwrap());
    commits_and_conflicts(&first, &other, "");
    drop(first);
    commits_and_conflicts(&second, &other, "");
}

#[test]
fn a_shared_cache_never_answers_for_another_version_or_cluster() {
    let ((pagefold, db, _), (elsewhere, namesake, _)) = (counter(), counter());
    let version = db.text("PRAGMA pagefold_version");
    add(&db, 1);
    add(&namesake, 2);
    let flags = OpenFlags::default() | OpenFlags::SQLITE_OPEN_SHARED_CACHE;
    let uris = [pagefold.uri("db"), format!("{}&version={version}", pagefold.uri("db")), elsewhere.uri("db")];
    let open = uris.map(|uri| Connection::open_with_flags(uri, flags).unwrap());
    assert_eq!(open.each_ref().map(count), [1, 0, 2]);
    assert_eq!(code(connect(&format!("{}&cache=shared", pagefold.uri("db")))), SQLITE_CANTOPEN);
    assert_eq!(count(&pagefold.open(db.path().unwrap())), 1);
}

#[test]
fn chosen_files_become_databases_and_a_mistake_makes_no_file() {
    let (pagefold, db, _) = counter();
    let shell = |files: &str, file: &str, sql: &str| {
        let (load, open) = (format!(".load {}", extension().display()), format!(".open {file}"));
        let mut shell = pagefold.client("sqlite3");
        let output =
            shell.env("PAGEFOLD_FILES", files).args(["-bail", ":memory:", &load, &open, sql]).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let files = "app.db=db,tenant-*.db=tenants/*,!*.cache";
    let sql = "UPDATE counter SET n = 1; ATTACH 'tenant-ann.db' AS ann; CREATE TABLE ann.t AS SELECT 2";
    assert_eq!(shell(files, "app.db", sql), "");
    assert_eq!((count(&db), pagefold.open("tenants/ann").number("SELECT * FROM t")), (1, 2));
    assert_eq!(shell(files, "my.cache", "PRAGMA journal_mode = WAL; CREATE TABLE t(a)"), "");
    assert!(shell(files, "ap.db", "CREATE TABLE t(a)").contains("not in PAGEFOLD_FILES"));
    assert!(shell("app.db", "app.db", "CREATE TABLE t(a)").contains("FILE=DATABASE"));
    let exists = ["app.db", "tenant-ann.db", "ap.db", "my.cache"].map(|name| pagefold.path(name).exists());
    assert_eq!(exists, [false, false, false, true]);
}

#[test]
fn asking_for_wal_always_leaves_a_working_rollback() {
    let (pagefold, _, other) = counter();
    let attach = format!("ATTACH '{}' AS attached", pagefold.uri("db"));
    let (in_memory, beside) = (Connection::open_in_memory().unwrap(), pagefold.open("beside"));
    [&in_memory, &beside].iter().for_each(|db| db.run(&attach));
    for db in [pagefold.open("db"), in_memory, beside] {
        for wal in ["PRAGMA journal_mode = WAL", "pragma JOURNAL_MODE('wal')"] {
            db.run("PRAGMA journal_mode = OFF");
            db.run(wal);
            db.run("BEGIN; SAVEPOINT s; UPDATE counter SET n = 1; ROLLBACK TO s; COMMIT");
            assert_eq!(count(&other), 0);
        }
    }
    other.run("PRAGMA journal_mode = OFF; BEGIN; SAVEPOINT s; UPDATE counter SET n = 1");
    other.run("PRAGMA journal_mode = WAL; ROLLBACK TO s; COMMIT");
    assert_eq!(count(&pagefold.open("db")), 0);
}

#[test]
fn the_one_writer_checks_a_new_column_though_its_transaction_began_beside_others() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let db = connect(&format!("{}&writers=one", pagefold.uri("db"))).unwrap();
    db.run(
        "CREATE TABLE steps(n); CREATE TABLE stock(name UNIQUE); CREATE TABLE gone AS SELECT zeroblob(50000)",
    );
    db.run("DROP TABLE gone; BEGIN; SELECT max(n) FROM steps; INSERT INTO stock VALUES (zeroblob(50000))");
    db.run("ALTER TABLE stock ADD COLUMN n NOT NULL DEFAULT 0 CHECK (n >= 0)");
    assert_eq!(db.text("PRAGMA integrity_check(stock)"), "ok");
    for whole in ["quick_check(5)", "quick_check(-1)", "quick_check(SQLITE_MASTER)"] {
        let found = db.query_row(&format!("PRAGMA {whole}"), [], |row| row.get::<_, String>(0));
        assert!(found.as_deref() == Ok("ok") || code(found) == SQLITE_BUSY, "{whole}");
    }
    db.run("INSERT INTO steps VALUES (1)");
    let unmet = db.execute_batch("ALTER TABLE steps ADD COLUMN m DEFAULT -1 CHECK (m >= 0)").unwrap_err();
    assert!(unmet.to_string().contains("CHECK"), "{unmet}");
    db.run("COMMIT");
    assert_eq!(pagefold.open("db").number("SELECT n FROM stock"), 0);
    pagefold.open("db").check();
}
