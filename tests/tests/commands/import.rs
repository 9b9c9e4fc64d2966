//! `import` refuses what is certainly damaged, and nothing that is sound.

use std::fs;
use std::os::unix::fs::symlink;

use pagefold_tests::*;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;

use crate::{assert_refused, local};

/// What an import that succeeds warns of.
#[track_caller]
fn warnings(pagefold: &Pagefold, file: &str, name: &str) -> String {
    let result = pagefold.client(binary()).args(["import", file, name]).output().unwrap();
    assert!(result.status.success(), "{result:?}");
    String::from_utf8(result.stderr).unwrap()
}

/// The same for a file that is refused by default.
#[track_caller]
fn warnings_once_trusted(pagefold: &Pagefold, file: &str, name: &str) -> String {
    let mut import = pagefold.client(binary());
    assert_refused(import.args(["import", file, name]), "seems damaged");
    let result = import.arg("--trust-indexes").output().unwrap();
    assert!(result.status.success(), "{result:?}");
    String::from_utf8(result.stderr).unwrap()
}

/// Copies a file to `damaged`, with the first `key2` in it changed.
fn damage_a_key(pagefold: &Pagefold, file: &str) {
    let mut bytes = fs::read(pagefold.path(file)).unwrap();
    let key = bytes.windows(4).position(|it| it == b"key2").unwrap();
    bytes[key + 3] = b'9';
    fs::write(pagefold.path("damaged"), bytes).unwrap();
}

#[test]
fn a_wrong_key_is_refused_in_a_plain_index_and_unless_trusted_in_a_computed_one() {
    let pagefold = Pagefold::serve();
    let indexes = ["(k, made)", "(k) WHERE gone IS NULL", "(lower(k))", "(k, round(x, 2))", "(k, fee)"];
    for (number, index) in indexes.into_iter().enumerate() {
        let name = format!("file{number}");
        let sql = format!(
            "CREATE TABLE t(k TEXT, x, gone, made DEFAULT CURRENT_TIMESTAMP);
            INSERT INTO t(k, x) VALUES ('key1', 2.675), ('key2', 1);
            ALTER TABLE t ADD fee TEXT DEFAULT 0.00; CREATE INDEX i ON t{index}"
        );
        output(pagefold.client("sqlite3").args([&name, &sql]));
        pagefold.command(&["import", &name, &name]);
        damage_a_key(&pagefold, &name);
        match number {
            0 => {
                assert_refused(pagefold.client(binary()).args(["import", "damaged", "shop"]), "it is damaged")
            }
            _ => assert!(
                warnings_once_trusted(&pagefold, "damaged", &format!("shop{number}"))
                    .contains("from index i")
            ),
        }
    }
}

#[test]
fn a_damaged_full_text_index_is_warned_of() {
    let pagefold = Pagefold::serve();
    let damage = [
        ("fts4", "UPDATE f_segdir SET root = zeroblob(length(root))"),
        ("fts5", "UPDATE f_config SET v = 68 WHERE k = 'version'"),
    ];
    for (module, damage) in damage {
        let sql = format!("CREATE VIRTUAL TABLE f USING {module}(a); INSERT INTO f VALUES ('x'); {damage}");
        local(&pagefold, module, "").run(&sql);
        let warnings = if module == "fts4" { warnings_once_trusted } else { warnings };
        assert!(warnings(&pagefold, module, module).contains("f could not be shown to be sound"));
    }
}

#[test]
fn the_applications_own_code_neither_fails_a_file_nor_hides_damage_in_the_rest() {
    let pagefold = Pagefold::serve();
    // A tokenizer can't be registered from here, so one is renamed.
    let rename = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'porter', 'mine')";
    let cases = [
        "CREATE TABLE t(a); CREATE VIRTUAL TABLE f USING fts4(a, content=t); INSERT INTO t VALUES ('x')"
            .into(),
        "CREATE TABLE t(a PRIMARY KEY COLLATE mine) WITHOUT ROWID; INSERT INTO t VALUES ('a'), ('b')".into(),
        "CREATE TABLE t(a, b INT AS (mine(a)) NOT NULL); INSERT INTO t VALUES (1)".into(),
        "CREATE TABLE t(a); CREATE INDEX i ON t(mine(a)); INSERT INTO t VALUES (1)".into(),
        format!(
            "CREATE VIRTUAL TABLE f USING fts5(a, tokenize=porter); INSERT INTO f VALUES ('x'); {rename}"
        ),
        format!(
            "CREATE VIRTUAL TABLE f USING fts4(a, tokenize=porter); INSERT INTO f VALUES ('x'); {rename}"
        ),
    ];
    for (number, sql) in cases.iter().enumerate() {
        let name = format!("file{number}");
        let db = Connection::open(pagefold.path(&name)).unwrap();
        db.create_collation("mine", |a: &str, b: &str| b.cmp(a)).unwrap();
        db.create_scalar_function("mine", 1, FunctionFlags::SQLITE_DETERMINISTIC, |it| it.get::<i64>(0))
            .unwrap();
        db.run(&format!("CREATE TABLE plain(k UNIQUE); INSERT INTO plain VALUES ('key2'); {sql}"));
        pagefold.command(&["import", &name, &name]);

        let import = || pagefold.client(binary());
        damage_a_key(&pagefold, &name);
        assert_refused(import().args(["import", "damaged", "shop"]), "it is damaged");
        // Only the check of the whole structure finds a page that nothing uses.
        db.run("CREATE TABLE lost(a); PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE name = 'lost'");
        assert_refused(import().args(["import", &name, "shop"]), "never used");
    }
}

#[test]
fn a_dangling_link_stops_no_other_file_and_an_empty_file_is_an_empty_database() {
    let pagefold = Pagefold::serve();
    fs::create_dir(pagefold.path("all")).unwrap();
    drop(local(&pagefold, "all/one.db", ""));
    symlink("gone", pagefold.path("all/latest.log")).unwrap();
    assert!(warnings(&pagefold, "all", "a").contains("latest.log, which leads nowhere"));
    symlink("gone", pagefold.path("all/another.db")).unwrap();
    assert_refused(pagefold.client(binary()).args(["import", "all", "b"]), "1 of 2 databases failed");
    assert_eq!(pagefold.open("b/one").number("SELECT count(*) FROM t"), 400);

    fs::write(pagefold.path("new.db"), "").unwrap();
    pagefold.command(&["import", "new.db", "new"]);
    assert_eq!(pagefold.open("new").number("SELECT count(*) FROM sqlite_schema"), 0);
}

#[test]
fn an_untidy_folder_imports_with_a_file_as_android_makes_them() {
    let pagefold = Pagefold::serve();
    fs::create_dir_all(pagefold.path("all/lost+found")).unwrap();
    let db = Connection::open(pagefold.path("all/one.db")).unwrap();
    db.create_collation("LOCALIZED", |a: &str, b: &str| b.cmp(a)).unwrap();
    db.run("PRAGMA auto_vacuum = 1; CREATE TABLE t(a UNIQUE COLLATE LOCALIZED); INSERT INTO t VALUES ('a'), ('b')");
    for (link, target) in [("all/up", "."), ("all/itself", "itself")] {
        symlink(target, pagefold.path(link)).unwrap();
    }
    for junk in ["all/._one.db", "all/lost+found/12.db"] {
        fs::write(pagefold.path(junk), "junk").unwrap();
    }
    pagefold.command(&["import", "all", "a"]);
    let imported = pagefold.open("a/one");
    imported.create_collation("LOCALIZED", |a: &str, b: &str| b.cmp(a)).unwrap();
    assert_eq!(imported.text("SELECT min(a) FROM t"), "b");
    imported.check();
}

#[test]
fn a_locked_file_is_not_called_damaged() {
    let pagefold = Pagefold::serve();
    let holder = local(&pagefold, "file", "");
    holder.run("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT");
    assert_refused(pagefold.client(binary()).args(["import", "file", "shop"]), "has it locked");
}

#[test]
fn an_export_keeps_a_files_mode_and_a_link_to_it() {
    use std::os::unix::fs::{MetadataExt, symlink};
    let (pagefold, private) = (Pagefold::serve(), tempfile::NamedTempFile::new().unwrap());
    pagefold.open("shop").run("CREATE TABLE t(x)");
    symlink(private.path(), pagefold.path("link")).unwrap();
    pagefold.command(&["export", "shop", "link"]);
    let file = private.path().metadata().unwrap();
    assert_eq!((file.mode() & 0o777, file.len() > 0), (0o600, true));
}
