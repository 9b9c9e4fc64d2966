//! The commands that move and describe databases, with good input and with bad.

#[path = "commands/import.rs"]
mod import;
#[path = "commands/s3.rs"]
mod s3;
#[path = "commands/sql.rs"]
mod sql;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{lchown, symlink};
use std::path::Path;
use std::process::Command;

use pagefold_tests::*;
use rusqlite::Connection;
use serde_json::Value;

const ROWS: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, body); CREATE INDEX by_body ON t(body);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
    INSERT INTO t SELECT i, hex(randomblob(i * 5)) FROM n;
    DELETE FROM t WHERE id % 5 = 0;";

fn local(pagefold: &Pagefold, file: &str, pragmas: &str) -> Connection {
    let db = Connection::open(pagefold.path(file)).unwrap();
    db.run(pragmas);
    db.run(ROWS);
    db
}

fn assert_same_rows(left: &Connection, right: &Connection) {
    let content = "SELECT group_concat(id || body) FROM t";
    assert!(left.text(content) == right.text(content), "the rows differ");
    right.check();
}

/// Runs a command that must fail cleanly, with these words in its message.
#[track_caller]
fn assert_refused(command: &mut Command, words: &str) {
    let result = command.output().unwrap();
    let message = String::from_utf8_lossy(&result.stderr);
    assert!(
        matches!(result.status.code(), Some(1 | 2)),
        "{command:?} ended with {}: {message}",
        result.status
    );
    assert!(message.contains(words), "{command:?} said: {message}");
}

fn json(pagefold: &Pagefold, arguments: &[&str]) -> Value {
    pagefold.command(&[arguments, &["--json"]].concat()).parse().unwrap()
}

/// The bytes of a database and of the files beside it.
fn files_of(database: &Path) -> Vec<Option<Vec<u8>>> {
    let read = |suffix| fs::read(format!("{}{suffix}", database.display())).ok();
    ["", "-wal", "-shm", "-journal"].map(read).into()
}

#[test]
fn a_file_comes_back_from_import_and_export_with_the_same_rows() {
    let pagefold = Pagefold::serve();
    for size in [512, 4096, 65536] {
        let (name, copy) = (format!("db{size}"), format!("copy{size}"));
        let original = local(&pagefold, &name, &format!("PRAGMA page_size = {size}"));
        pagefold.command(&["import", &name, &name]);
        assert_same_rows(&original, &pagefold.open(&name));
        pagefold.command(&["export", &name, &copy]);
        let copy = Connection::open(pagefold.path(&copy)).unwrap();
        assert_same_rows(&original, &copy);
        assert_eq!(copy.number("PRAGMA page_size"), size);
    }
}

#[test]
fn import_takes_the_write_ahead_log_along_and_touches_nothing() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0");
    let before = files_of(&pagefold.path("file"));
    pagefold.command(&["import", "file", "shop"]);
    assert!(files_of(&pagefold.path("file")) == before);
    assert_same_rows(&original, &pagefold.open("shop"));
    pagefold.open("shop").run("DELETE FROM t WHERE id = 1");
}

#[test]
fn an_imported_database_has_exact_ids() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "");
    original.run("CREATE TABLE keyed(k TEXT PRIMARY KEY)");
    assert!(!pagefold.command(&["import", "file", "shop"]).contains("rowid"));
    assert!(pagefold.command(&["info", "shop"]).contains("exact"));
}

#[test]
fn import_suggests_ordered_ids_where_rows_have_children() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "");
    assert!(!pagefold.command(&["import", "file", "flat"]).contains("ordered"));
    original.run("CREATE TABLE items(id INTEGER PRIMARY KEY, parent REFERENCES t)");
    let notice = pagefold.command(&["import", "file", "shop"]);
    assert!(notice.contains("items") && notice.contains("`pagefold set shop ids ordered`"), "{notice}");
}

#[test]
fn import_says_which_tables_will_have_loose_rowids() {
    let pagefold = Pagefold::serve();
    // A server of the previous release starts every database so.
    for name in ["plain", "shop", "all/file"] {
        pagefold.open(name).run("SELECT * FROM sqlite_schema");
        pagefold.command(&["set", name, "ids", "declared"]);
    }
    fs::create_dir(pagefold.path("folder")).unwrap();
    let original = local(&pagefold, "folder/file", "");
    original.run("CREATE TABLE bare(k UNIQUE); CREATE TABLE clustered(k PRIMARY KEY) WITHOUT ROWID");
    assert!(!pagefold.command(&["import", "folder/file", "plain"]).contains("rowid"));

    original.run("CREATE TABLE keyed(k TEXT PRIMARY KEY)");
    let notice = pagefold.command(&["import", "folder/file", "shop"]);
    assert!(notice.contains("(keyed)") && notice.contains("`pagefold set shop ids exact`"), "{notice}");
    assert!(pagefold.command(&["info", "shop"]).contains("declared"));
    let notice = pagefold.command(&["import", "folder", "all/*"]);
    assert!(notice.contains("rowids may now have gaps"), "{notice}");
}

#[test]
fn import_leaves_out_a_transaction_that_never_committed() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "PRAGMA cache_size = 5");
    original.run("BEGIN; UPDATE t SET body = 'spilled'");
    pagefold.command(&["import", "file", "shop"]);
    original.run("ROLLBACK");
    assert_same_rows(&original, &pagefold.open("shop"));
}

#[test]
fn import_takes_every_page_of_a_file_whose_header_has_a_stale_count() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "");
    // SQLite before 3.7 raised the change counter, but left the count of pages as it was.
    let mut bytes = fs::read(pagefold.path("file")).unwrap();
    bytes[24..32].copy_from_slice(&[0, 0, 9, 9, 0, 0, 0, 3]);
    fs::write(pagefold.path("old"), bytes).unwrap();
    pagefold.command(&["import", "old", "shop"]);
    assert_same_rows(&original, &pagefold.open("shop"));
}

#[test]
fn import_keeps_auto_vacuum() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "PRAGMA auto_vacuum = FULL");
    let before = files_of(&pagefold.path("file"));
    pagefold.command(&["import", "file", "shop"]);
    assert!(files_of(&pagefold.path("file")) == before);
    assert_same_rows(&original, &pagefold.open("shop"));
    assert_eq!(pagefold.open("shop").number("PRAGMA auto_vacuum"), 1);
    pagefold.open("shop").run("CREATE TABLE gone AS SELECT zeroblob(100000); DROP TABLE gone");
    assert_eq!(pagefold.open("shop").number("PRAGMA freelist_count"), 0);
}

#[test]
fn import_takes_a_file_in_utf16_with_auto_vacuum_and_leaves_no_copy() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "PRAGMA encoding = 'UTF-16le'; PRAGMA auto_vacuum = FULL");
    let folder = pagefold.path("é");
    fs::create_dir(&folder).unwrap();
    let mut import = pagefold.client(binary());
    output(
        import
            .arg("import")
            .arg(pagefold.path("file"))
            .arg("shop")
            .current_dir(&folder)
            .env("TMPDIR", &folder),
    );
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
    assert_same_rows(&original, &pagefold.open("shop"));
}

#[test]
fn import_accepts_an_applications_own_collations_and_functions() {
    let pagefold = Pagefold::serve();
    let original = local(&pagefold, "file", "");
    original.create_collation("backwards", |a: &str, b: &str| b.cmp(a)).unwrap();
    let pure = rusqlite::functions::FunctionFlags::SQLITE_DETERMINISTIC;
    original.create_scalar_function("twice", 1, pure, |call| Ok(2 * call.get::<i64>(0)?)).unwrap();
    original.run("CREATE INDEX a ON t(body COLLATE backwards); CREATE INDEX b ON t(twice(id))");
    pagefold.command(&["import", "file", "shop"]);
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t NOT INDEXED"), 400);
}

#[test]
fn import_refuses_what_is_not_a_sound_database_and_creates_nothing() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "good", ""));
    let good = fs::read(pagefold.path("good")).unwrap();
    fs::write(pagefold.path("text"), "CREATE TABLE t(a);\n".repeat(50)).unwrap();
    fs::write(pagefold.path("short"), &good[..good.len() / 2]).unwrap();
    fs::write(pagefold.path("torn"), &good[..good.len() - 1]).unwrap();
    fs::write(pagefold.path("holed"), [&good[..8192], &[7; 4096], &good[12288..]].concat()).unwrap();
    fs::write(pagefold.path("odd"), [&good[..19], &[2], &good[20..]].concat()).unwrap();

    let cases = [
        ("odd", "unknown format"),
        ("missing", "No such file"),
        ("/dev/null", "not a file"),
        ("text", "not a SQLite database"),
        ("short", "damaged"),
        ("torn", "damaged"),
        ("holed", "damaged"),
    ];
    for (file, words) in cases {
        assert_refused(pagefold.client(binary()).args(["import", file, "shop"]), words);
    }
    assert_refused(pagefold.client(binary()).args(["import", "good", "no spaces"]), "cannot name a database");
    assert_eq!(json(&pagefold, &["list"]), Value::Array(Vec::new()));
}

#[test]
fn a_log_that_cannot_be_examined_is_not_taken_for_none() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    pagefold.open("shop").run("CREATE TABLE t(a)");
    // Nobody can examine a link to itself.
    symlink("file-wal", pagefold.path("file-wal")).unwrap();
    for words in [&["import", "file", "other"][..], &["export", "--force", "shop", "file"]] {
        assert_refused(pagefold.client(binary()).args(words), "cannot examine");
    }
}

#[test]
fn neither_import_nor_export_replaces_what_exists() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    let before = files_of(&pagefold.path("file"));
    pagefold.open("shop").run("CREATE TABLE precious(a)");
    assert_refused(pagefold.client(binary()).args(["import", "file", "shop"]), "left as it is");
    assert_refused(pagefold.client(binary()).args(["export", "shop", "file"]), "--force");
    assert!(files_of(&pagefold.path("file")) == before);

    pagefold.command(&["export", "shop", "file", "--force"]);
    assert_eq!(
        Connection::open(pagefold.path("file")).unwrap().text("SELECT name FROM sqlite_schema"),
        "precious"
    );
}

#[test]
fn the_import_of_a_folder_goes_on_where_it_stopped_and_never_mistakes_other_data_for_its_own() {
    let pagefold = Pagefold::serve();
    fs::create_dir_all(pagefold.path("all/eu")).unwrap();
    let ann = local(&pagefold, "all/ann.db", "PRAGMA journal_mode = WAL");
    let bob = local(&pagefold, "all/eu/bob", "");
    fs::write(pagefold.path("all/README"), "not a database").unwrap();
    fs::write(pagefold.path("all/cy.sqlite"), "damaged").unwrap();
    let import = ["import", "all", "tenants/*"];
    assert_refused(pagefold.client(binary()).args(import), "1 of 3 databases failed");
    assert_same_rows(&ann, &pagefold.open("tenants/ann"));
    assert_same_rows(&bob, &pagefold.open("tenants/eu/bob"));

    // An import that is interrupted leaves an empty database, and one that is done may be in use.
    pagefold.open("tenants/cy").number("PRAGMA page_count");
    pagefold.open("tenants/ann").run("DELETE FROM t");
    fs::remove_file(pagefold.path("all/cy.sqlite")).unwrap();
    let cy = local(&pagefold, "all/cy.sqlite", "");
    let report = pagefold.command(&import);
    assert!(
        report.contains("tenants/ann: already imported") && report.contains("tenants/cy: imported"),
        "{report}"
    );
    assert_same_rows(&cy, &pagefold.open("tenants/cy"));
    assert_eq!(pagefold.open("tenants/ann").number("SELECT count(*) FROM t"), 0);

    ann.run("DELETE FROM t WHERE id = 1");
    assert_refused(pagefold.client(binary()).args(["import", "all", "tenants"]), "1 of 3 databases failed");
    drop(local(&pagefold, "all/cy.db", ""));
    assert_refused(pagefold.client(binary()).args(import), "would both be tenants/cy");
}

#[test]
fn the_import_of_a_folder_goes_on_past_odd_files_and_can_retire_the_rest() {
    let pagefold = Pagefold::serve();
    fs::create_dir(pagefold.path("all")).unwrap();
    drop(["all/a b.db", "all/wall-street-journal"].map(|file| local(&pagefold, file, "")));
    fs::write(pagefold.path("all/new.db"), "").unwrap();
    let import = ["import", "--retire", "all"];
    assert_refused(pagefold.client(binary()).args(import), "1 of 2 databases failed");
    let kept = Connection::open(pagefold.path("all/wall-street-journal.imported")).unwrap();
    assert_same_rows(&kept, &pagefold.open("wall-street-journal"));
    fs::remove_file(pagefold.path("all/a b.db")).unwrap();
    assert_eq!(pagefold.command(&import).trim(), "Done with 0 databases.");
}

#[test]
fn import_changes_no_rowid() {
    let pagefold = Pagefold::serve();
    let file = local(&pagefold, "file", "PRAGMA auto_vacuum = FULL");
    let shapes = ["a", "a UNIQUE", "a DEFAULT (random()) CHECK (a > 0), b AS (a + 1), c AS (abs(a)) STORED"];
    for (number, columns) in shapes.iter().enumerate() {
        file.run(&format!(
            "CREATE TABLE t{number}({columns}); INSERT INTO t{number}(rowid, a) VALUES (3, 1), (9, 2)"
        ));
    }
    pagefold.command(&["import", "file", "shop"]);
    for number in 0..shapes.len() {
        assert_eq!(pagefold.open("shop").text(&format!("SELECT group_concat(rowid) FROM t{number}")), "3,9");
    }
}

#[test]
fn a_file_that_is_open_is_not_retired_and_no_way_to_a_retired_one_is_left() {
    let pagefold = Pagefold::serve();
    let idle = local(&pagefold, "file", "PRAGMA journal_mode = MEMORY");
    let import = ["import", "--retire", "file", "shop"];
    assert_refused(pagefold.client(binary()).args(import), "stop every program");
    drop(idle);
    fs::hard_link(pagefold.path("file"), pagefold.path("link")).unwrap();
    pagefold.command(&import);
    assert_refused_by_sqlite(&pagefold.path("link"));
}

#[track_caller]
fn assert_refused_by_sqlite(file: &Path) {
    let error = Connection::open(file).unwrap().execute_batch("DELETE FROM t").unwrap_err();
    assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::NotADatabase));
}

#[test]
fn retiring_follows_no_planted_link_and_can_be_finished_later() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    fs::write(pagefold.path("precious"), "precious").unwrap();
    for planted in ["file.imported-note", "file.imported-part", "file.imported-wal", "file-shm", "file-wal"] {
        symlink("precious", pagefold.path(planted)).unwrap();
    }
    let import = ["import", "--retire", "file", "shop"];
    assert_refused(pagefold.client(binary()).args(import), "is a link");
    fs::remove_file(pagefold.path("file-wal")).unwrap();
    // The copy cannot be made.
    fs::remove_file(pagefold.path("file.imported-part")).unwrap();
    fs::create_dir(pagefold.path("file.imported-part")).unwrap();
    assert_refused(pagefold.client(binary()).args(import), "is not retired");
    fs::remove_dir(pagefold.path("file.imported-part")).unwrap();
    symlink("precious", pagefold.path("file.imported-part")).unwrap();
    pagefold.command(&import);
    assert_refused_by_sqlite(&pagefold.path("file"));
    assert_eq!(fs::read_to_string(pagefold.path("precious")).unwrap(), "precious");
}

#[test]
fn import_follows_no_link_of_another_user_to_a_file_that_is_not_theirs() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "private.db", ""));
    fs::create_dir(pagefold.path("all")).unwrap();
    symlink("../private.db", pagefold.path("all/ann.db")).unwrap();
    if lchown(pagefold.path("all/ann.db"), Some(12345), None).is_err() {
        return skip("only root can make another user's link");
    }
    assert_refused(pagefold.client(binary()).args(["import", "--retire", "all"]), "1 of 1 database failed");
    Connection::open(pagefold.path("private.db")).unwrap().check();
}

#[test]
fn retiring_syncs_the_copy_before_it_writes_the_note_and_the_note_before_it_ends() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    let spy = r#"#include <stdio.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[40], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            return dprintf(1, "synced %s\n", path) < 0;
        }"#;
    fs::write(pagefold.path("spy.c"), spy).unwrap();
    output(pagefold.client("cc").args(["-shared", "-fPIC", "-o", "spy.so", "spy.c"]));
    let said = output(
        pagefold.client(binary()).args(["import", "--retire", "file", "shop"]).env("LD_PRELOAD", "./spy.so"),
    );
    let folder = pagefold.path("").canonicalize().unwrap();
    let synced: Vec<_> =
        said.lines().filter_map(|it| it.strip_prefix("synced ")?.strip_prefix(folder.to_str()?)).collect();
    assert_eq!(synced, ["/file.imported-part", "", "/file", ""]);
}

#[test]
fn an_import_that_is_killed_leaves_no_working_copy() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", "PRAGMA journal_mode = WAL"));
    fs::create_dir(pagefold.path("tmp")).unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = pagefold.client(binary());
    command.env("PAGEFOLD_URL", format!("pagefold://{}", silent.local_addr().unwrap()));
    let mut import =
        command.args(["import", "file", "shop"]).env("TMPDIR", pagefold.path("tmp")).spawn().unwrap();
    let _connection = silent.accept().unwrap();
    import.kill().and_then(|()| import.wait()).unwrap();
    assert_eq!(fs::read_dir(pagefold.path("tmp")).unwrap().count(), 0);
}

#[test]
fn an_import_removes_the_working_copy_of_one_that_was_killed_and_no_other() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    let folders =
        ["pagefold-import-killed", "pagefold-import-alive", "other"].map(|it| pagefold.path("tmp").join(it));
    for folder in &folders {
        fs::create_dir_all(folder).and_then(|()| fs::write(folder.join("copy"), "")).unwrap();
    }
    let alive = fs::File::open(&folders[1]).unwrap();
    alive.lock().unwrap();
    let mut import = pagefold.client(binary());
    pagefold_tests::output(import.args(["import", "file", "shop"]).env("TMPDIR", pagefold.path("tmp")));
    assert_eq!(folders.map(|it| it.exists()), [false, true, true]);
}

#[test]
fn a_migration_is_applied_to_each_matching_database_whole_or_not_at_all() {
    let pagefold = Pagefold::serve();
    for (name, columns) in [("tenants/a", "a"), ("tenants/b", "a, b"), ("tenants/c", "a"), ("other", "a")] {
        pagefold.open(name).run(&format!("CREATE TABLE t({columns})"));
    }
    fs::write(pagefold.path("up.sql"), "INSERT INTO t(a) VALUES (1) RETURNING a; ALTER TABLE t ADD b;")
        .unwrap();
    let result = pagefold.client(binary()).args(["sql", "tenants/*", "up.sql", "--json"]).output().unwrap();
    let report: Vec<Value> = serde_json::from_slice(&result.stdout).unwrap();
    assert_eq!(result.status.code(), Some(1));
    assert_eq!(report.iter().map(|row| &row["ok"]).collect::<Vec<_>>(), [true, false, true]);
    assert!(report[1]["outcome"].as_str().unwrap().contains("duplicate column"));
    let rows = |name| pagefold.open(name).number("SELECT count(*) FROM t");
    assert_eq!(["tenants/a", "tenants/b", "tenants/c", "other"].map(rows), [1, 0, 1, 0]);
    assert_refused(pagefold.client(binary()).args(["sql", "nobody/*", "up.sql"]), "no database matches");

    // An import that was interrupted leaves such a one, and could no longer fill it.
    pagefold.open("new/a").number("PRAGMA page_count");
    fs::write(pagefold.path("up.sql"), "CREATE TABLE t(a)").unwrap();
    assert_refused(pagefold.client(binary()).args(["sql", "new/*", "up.sql"]), "1 of 1 database failed");
    pagefold.command(&["sql", "new/a", "up.sql"]);
}

#[test]
fn a_migration_may_have_its_own_transactions_and_its_own_choice_of_foreign_keys() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(
        "CREATE TABLE parent(id PRIMARY KEY); CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE);
         INSERT INTO parent VALUES (1), (2), (3); INSERT INTO child SELECT id FROM parent",
    );
    let apply = |script: &str| {
        fs::write(pagefold.path("up.sql"), script).unwrap();
        let result =
            pagefold.client(binary()).args(["sql", "shop", "up.sql", "--foreign-keys=off"]).output().unwrap();
        (result.status.success(), db.text("SELECT group_concat(id) FROM child"))
    };
    assert_eq!(apply("DELETE FROM parent WHERE id = 1"), (true, "1,2,3".into()));
    assert_eq!(apply("PRAGMA foreign_keys = ON; DELETE FROM parent WHERE id = 2"), (true, "1,3".into()));
    assert_eq!(apply("INSERT INTO child VALUES (4); BEGIN; SELECT 1; COMMIT"), (true, "1,3,4".into()));
    assert_eq!(apply("BEGIN; DELETE FROM child"), (false, "1,3,4".into()));
    let ignored = "BEGIN; PRAGMA foreign_keys = ON; DELETE FROM parent WHERE id = 3; COMMIT";
    assert_eq!(apply(ignored), (true, "1,3,4".into()));
    for failing in [
        "PRAGMA foreign_keys = OFF; DELETE FROM child; SELECT * FROM missing",
        "BEGIN; DELETE FROM child; COMMIT; SELECT * FROM missing",
        "DELETE FROM child; ROLLBACK; DELETE FROM child",
        "DELETE FROM child; PRAGMA foreign_keys = ON; INSERT INTO child VALUES (9)",
        "DELETE FROM child;\0SELECT 1",
        "DELETE FROM child; ATTACH 'seed.db' AS seed",
    ] {
        assert_eq!(apply(failing), (false, "1,3,4".into()), "{failing}");
    }
    // Other writers can't come between the steps of a table's rebuilding, since it is one commit.
    let version = || db.text("PRAGMA pagefold_version").parse::<u64>().unwrap();
    let before = version();
    let rebuilding = "PRAGMA foreign_keys = OFF; ATTACH './seed.db' AS seed; CREATE TABLE new(id PRIMARY KEY);
        INSERT INTO new SELECT * FROM parent; DROP TABLE parent; ALTER TABLE new RENAME TO parent; PRAGMA foreign_keys = ON";
    assert_eq!((apply(rebuilding), version()), ((true, "1,3,4".into()), before + 1));
}

#[test]
fn a_migration_leaves_foreign_keys_as_the_same_file_would_on_sqlite() {
    let pagefold = Pagefold::serve();
    let (on, defer, orphan) =
        ("PRAGMA foreign_keys = ON;", "PRAGMA defer_foreign_keys", "DELETE FROM parent WHERE id = 1;");
    let (mend, cascade) = ("INSERT INTO parent VALUES (1);", "DELETE FROM parent WHERE id = 2;");
    let scripts = [
        format!("{on} BEGIN; {defer} = ON; {orphan} COMMIT; {defer} = OFF"),
        format!("{on} BEGIN; {defer} = ON; {orphan} {mend} END"),
        format!("{on} SAVEPOINT a; {defer} = ON; {orphan} RELEASE A; {mend}"),
        format!("{on} SAVEPOINT a; SAVEPOINT b; {defer} = ON; {orphan} RELEASE b; {mend} RELEASE a"),
        format!("{on} {defer} = ON; {orphan} {defer} = OFF"),
        format!("{on} BEGIN; {defer} = ON; COMMIT; BEGIN; {orphan} {defer} = OFF; COMMIT"),
        format!("SAVEPOINT a; {on} {cascade} RELEASE a"),
        format!("SAVEPOINT a; ROLLBACK TO a; {on} {cascade} COMMIT"),
        format!("SAVEPOINT a; RELEASE a; {on} {cascade}"),
        format!("PRAGMA foreign_keys = 1.5; {cascade}"),
        format!("{orphan} {on} {cascade} {mend}"),
        format!("{on} {cascade} PRAGMA foreign_keys = OFF; {orphan} INSERT INTO parent VALUES (3)"),
        format!("{orphan} {on} CREATE INDEX by_a ON child(a)"),
    ];
    let schema = "PRAGMA foreign_keys = OFF; CREATE TABLE parent(id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
        CREATE TABLE child(a REFERENCES parent, b REFERENCES parent ON DELETE CASCADE);
        INSERT INTO child VALUES (1, NULL), (NULL, 2)";
    let rows = "SELECT (SELECT group_concat(id) FROM parent) || ' ' || count(*) FROM child";
    for (number, script) in scripts.iter().enumerate() {
        let (name, file) = (format!("db{number}"), Connection::open_in_memory().unwrap());
        [&file, &pagefold.open(&name)].iter().for_each(|db| db.run(schema));
        let before = file.text(rows);
        let expected = file.execute_batch(script).map_or((false, before), |()| (true, file.text(rows)));
        fs::write(pagefold.path("up.sql"), script).unwrap();
        // With no choice it does the same, or asks for one and changes nothing.
        let (other, before) = (format!("{name}-unchosen"), pagefold.open(&name).text(rows));
        pagefold.open(&other).run(schema);
        let result = pagefold.client(binary()).args(["sql", &other, "up.sql"]).output().unwrap();
        let asks =
            String::from_utf8_lossy(&[result.stdout, result.stderr].concat()).contains("--foreign-keys");
        let unchosen = (result.status.success(), pagefold.open(&other).text(rows));
        assert_eq!(unchosen, if asks { (false, before) } else { expected.clone() }, "{script}");
        let result =
            pagefold.client(binary()).args(["sql", &name, "up.sql", "--foreign-keys=off"]).output().unwrap();
        assert_eq!((result.status.success(), pagefold.open(&name).text(rows)), expected, "{script}");
    }
}

#[test]
fn a_migration_leaves_what_the_applications_own_sqlite_would() {
    let pagefold = Pagefold::serve();
    let migration = "CREATE TABLE t(price REAL, seen); INSERT INTO t VALUES (2.675, 0); CREATE INDEX i ON t(round(price, 2));
        ALTER TABLE t ADD fee TEXT DEFAULT 0.00; CREATE INDEX j ON t(fee); UPDATE t SET seen = 1";
    fs::write(pagefold.path("up.sql"), migration).unwrap();
    let (system, built_in) = (pagefold.open("system"), pagefold.open("built-in"));
    [&system, &built_in].iter().for_each(|db| db.run("CREATE TABLE other(a)"));

    pagefold.command(&["sql", "--sqlite=libsqlite3.so.0", "system", "up.sql"]);
    pagefold.command(&["export", "system", "file"]);
    let ask = "import sqlite3; print(*sqlite3.connect('file').execute('SELECT fee, c.* FROM t, pragma_integrity_check c'))";
    assert_eq!(output(pagefold.client("/usr/bin/python3").args(["-c", ask])).trim(), "('0.00', 'ok')");

    assert_refused(
        pagefold.client(binary()).args(["sql", "--sqlite=./missing.so", "built-in", "up.sql"]),
        "cannot load",
    );
    pagefold.command(&["sql", "--sqlite=built-in", "built-in", "up.sql"]);
    built_in.check();

    // This hides the system's SQLite.
    fs::write(pagefold.path("libsqlite3.so.0"), "").unwrap();
    fs::write(pagefold.path("up.sql"), "INSERT INTO other VALUES (sqlite_version())").unwrap();
    output(
        pagefold
            .client(binary())
            .args(["sql", "built-in", "up.sql"])
            .env("LD_LIBRARY_PATH", pagefold.path("")),
    );
    assert_eq!(built_in.text("SELECT a FROM other"), rusqlite::version());
}

#[test]
fn a_trigger_that_never_ends_fails_the_migration_of_its_database_alone() {
    let pagefold = Pagefold::serve();
    let endless = "CREATE TRIGGER endless AFTER INSERT ON t BEGIN
        SELECT count(*) FROM (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT i FROM n); END";
    pagefold.open("t/a").run(&format!("CREATE TABLE t(a); {endless}"));
    pagefold.open("t/b").run("CREATE TABLE t(a)");
    fs::write(pagefold.path("up.sql"), "INSERT INTO t VALUES (1)").unwrap();
    let mut command = pagefold.client("timeout");
    let result =
        command.arg("240").arg(binary()).args(["sql", "--jobs=1", "t/*", "up.sql"]).output().unwrap();
    let said = String::from_utf8_lossy(&result.stdout);
    assert!(said.contains("t/a: failed: nothing was changed: it took too much"), "{result:?}");
    assert_eq!(["t/a", "t/b"].map(|name| pagefold.open(name).number("SELECT count(*) FROM t")), [0, 1]);
}

#[test]
fn a_migration_that_was_applied_is_reported_so_though_the_ends_of_children_are_ignored() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    fs::write(pagefold.path("up.sql"), "INSERT INTO t VALUES (1)").unwrap();
    output(pagefold.client("env").arg("--ignore-signal=CHLD").arg(binary()).args(["sql", "shop", "up.sql"]));
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), 1);
}

#[test]
fn a_closed_output_neither_hides_a_failure_nor_cuts_work_short() {
    let pagefold = Pagefold::serve();
    drop(local(&pagefold, "file", ""));
    fs::write(pagefold.path("up.sql"), "DELETE FROM missing").unwrap();
    let status = |arguments: &[&str]| {
        let (_, writer) = std::io::pipe().unwrap();
        pagefold.client(binary()).args(arguments).stdout(writer).output().unwrap().status.code()
    };
    assert_eq!(status(&["import", "--retire", "file", "shop"]), Some(0));
    assert_refused_by_sqlite(&pagefold.path("file"));
    assert_eq!(status(&["sql", "--json", "shop", "up.sql"]), Some(1));
    assert_eq!(status(&["top", "--every", "10ms"]), Some(0));
}

#[test]
fn the_log_lists_every_commit_and_each_can_be_exported() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)");
    let log = json(&pagefold, &["log", "shop"]);
    let versions: Vec<_> = log.as_array().unwrap().iter().map(|commit| commit["version"].clone()).collect();
    assert_eq!(versions, [3, 2, 1]);
    assert_eq!(log[0]["time"], db.text("PRAGMA pagefold_time"));
    assert_eq!(json(&pagefold, &["log", "shop", "--limit", "1", "--version", "2"])[0], log[1]);

    pagefold.command(&["export", "shop", "past", "--at", log[1]["time"].as_str().unwrap()]);
    assert_eq!(Connection::open(pagefold.path("past")).unwrap().number("SELECT count(*) FROM t"), 1);
}

#[test]
fn a_database_is_listed_and_described_until_it_is_dropped() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    assert_eq!(json(&pagefold, &["list"])[0]["name"], "shop");
    assert!(pagefold.command(&["list"]).contains("shop"));
    let info = json(&pagefold, &["info", "shop"]);
    assert_eq!([&info["version"], &info["size"]], [1, 8192]);

    pagefold.command(&["drop", "shop"]);
    assert_eq!(json(&pagefold, &["list"]), Value::Array(Vec::new()));
    for command in [&["info", "shop"][..], &["log", "shop"], &["drop", "shop"], &["export", "shop", "file"]] {
        assert_refused(pagefold.client(binary()).args(command), "shop");
    }
    assert!(!pagefold.path("file").exists());
}

#[test]
fn a_bad_time_or_place_is_explained() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    let export = ["export", "shop", "file", "--at"];
    assert_refused(pagefold.client(binary()).args(export).arg("yesterday"), "such as");
    assert_refused(pagefold.client(binary()).args(export).arg("2999-01-01T00:00:00Z"), "future");
    assert_refused(pagefold.client(binary()).args(["export", "shop", "nowhere/file"]), "nowhere");
    assert!(!pagefold.path("file").exists());
}

#[test]
fn an_unreachable_server_is_named() {
    let mut pagefold = Pagefold::serve();
    pagefold.stop();
    assert_refused(pagefold.client(binary()).arg("list"), pagefold.url.trim_start_matches("pagefold://"));
    assert_refused(pagefold.client(binary()).arg("list").env("PAGEFOLD_URL", "http://x"), "pagefold://");
}

#[test]
fn a_second_server_takes_neither_the_folder_nor_the_port() {
    let pagefold = Pagefold::serve();
    let address = pagefold.url.trim_start_matches("pagefold://");
    assert_refused(pagefold.client(binary()).args(["serve", "--data=data", "--listen=127.0.0.1:0"]), "data");
    assert_refused(pagefold.client(binary()).args(["serve", "--data=other", "--listen", address]), address);
    pagefold.open("shop").run("CREATE TABLE t(a)");
}

#[test]
fn the_demo_needs_nothing_but_the_program() {
    let folder = tempfile::tempdir().unwrap();
    let alone = folder.path().join("pagefold");
    output(Command::new("cp").arg(binary()).arg(&alone));
    assert!(output(Command::new(alone).arg("demo").env_clear()).contains("The past is still there"));
}
