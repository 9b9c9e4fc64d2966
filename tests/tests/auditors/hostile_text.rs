//! Nothing that a writer stores becomes a command, in the `sqlite3` shell or in a terminal.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use pagefold_format::words::is_printable;
use pagefold_tests::*;

use crate::{assert_refused, json, run};

/// SQL that puts more after an object's text, where SQLite 3.40 does not look.
fn append(name: &str, more: &str) -> String {
    format!(
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = sql || '{more}' WHERE name = '{name}'"
    )
}

/// All that the shell says of a file. The SQLite that is built in would refuse such a schema.
fn dump(file: &Path) -> Vec<String> {
    let questions =
        "PRAGMA integrity_check; PRAGMA user_version; SELECT hex(ieee754_to_blob(v)), hex(v) FROM t;
        SELECT type, name, tbl_name, hex(sql) FROM sqlite_schema";
    let text = output(Command::new("sqlite3").arg(file).args([".dump --preserve-rowids", questions]));
    let mut lines: Vec<_> = text.lines().map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn the_script_gives_the_second_version_and_runs_nothing_else_whatever_is_stored() {
    let pagefold = Pagefold::serve();
    let commands =
        [";\n.shell touch mark\nSELECT 1", "; SELECT writefile(''mark'', 1)", "; PRAGMA user_version = 6"];
    let objects = [
        "CREATE TABLE x(a UNIQUE, b PRIMARY KEY); INSERT INTO x VALUES (1, 2)",
        "CREATE TABLE x(a UNIQUE, b PRIMARY KEY) WITHOUT ROWID; INSERT INTO x VALUES (1, 2)",
        "CREATE INDEX x ON t(v)",
        "CREATE VIEW x AS SELECT 1",
        "CREATE TRIGGER x AFTER INSERT ON t BEGIN SELECT 1; END",
        "CREATE VIRTUAL TABLE x USING fts5(w)",
    ];
    let appended =
        objects.iter().flat_map(|sql| commands.map(|more| format!("{sql}; {}", append("x", more))));
    let others = [
        "CREATE TABLE x(id INTEGER PRIMARY KEY AUTOINCREMENT,\r\n b DEFAULT 'x\r\ny'); INSERT INTO x DEFAULT VALUES",
        "CREATE VIEW x AS SELECT 4\n/\n2",
        "CREATE VIEW x AS SELECT 4\ngo\n, 2",
        "CREATE VIEW x AS SELECT 1 /* for now",
        "CREATE INDEX x ON t(v) -- for now",
        "CREATE TABLE x(a /* \x1b[2J */)",
        "ALTER TABLE t ADD w DEFAULT 'a\r\n.shell touch mark\n'",
        "INSERT INTO t VALUES (2, 'a\n.shell touch mark\n'), (3, char(155, 8238)), (4, 'a' || char(0) || 'b')",
        "INSERT INTO t VALUES (2, 5e-324), (3, 1.2345678901234567e-300); UPDATE t SET v = -0.0 WHERE id = 1",
        &format!("ANALYZE; {}", append("sqlite_stat1", commands[0])),
    ];
    for (number, change) in appended.chain(others.map(String::from)).enumerate() {
        let (name, script) = (format!("case{number}"), pagefold.path("script"));
        let db = pagefold.open(&name);
        db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 0.0)");
        run(&pagefold, &format!("export {name} {name}.a"));
        db.run(&change);
        run(&pagefold, &format!("export {name} {name}.b"));
        let sql = run(&pagefold, &format!("diff {name} --from 2 --sql"));
        assert!(sql.chars().all(|c| is_printable(c) || c == '\n'), "{sql:?}");
        fs::write(&script, &sql).unwrap();
        let mut shell = Command::new("sqlite3");
        shell.args(["-bail", "-cmd", ".dbconfig defensive off", &format!("{name}.a")]);
        output(shell.current_dir(pagefold.path("")).stdin(File::open(script).unwrap()));
        assert!(!pagefold.path("mark").exists(), "{sql}");
        let [found, expected] = ["a", "b"].map(|side| dump(&pagefold.path(&format!("{name}.{side}"))));
        assert_eq!(found, expected, "{sql}");
    }
}

#[test]
fn an_ordinary_schema_is_made_by_its_own_statements() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE t(\n\tid PRIMARY KEY, -- it's the key\n\tgoods\n) WITHOUT ROWID; CREATE UNIQUE INDEX i ON t(goods);
         CREATE TABLE IF NOT EXISTS main.[a b](c); CREATE TABLE 'it''s'(c); CREATE INDEX `i``` ON [A B](c);
         CREATE TABLE é$/**/(c); CREATE TABLE old(c UNIQUE); ALTER TABLE old RENAME TO \"n\"\"ew\";
         CREATE VIEW v AS SELECT ';'; CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN\n DELETE FROM t;\nEND",
    );
    assert!(!run(&pagefold, "diff shop --from 0 --sql").contains("sqlite_schema"));
}

#[test]
fn what_sql_cannot_say_safely_is_refused_and_still_shown() {
    let pagefold = Pagefold::serve();
    pagefold
        .open("name")
        .run("CREATE TABLE \"a\n.shell touch mark\n\"(b); INSERT INTO \"a\n.shell touch mark\n\" VALUES (1)");
    assert_refused(&pagefold, "diff name --from 0 --sql", "cannot be given to the shell");

    pagefold.open("null").run(
        "CREATE TABLE t(a); INSERT INTO t VALUES (NULL); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = CAST('CREATE TABLE t(a NOT NULL DEFAULT (edit(1, ''sh'')))' AS BLOB)",
    );
    assert_refused(&pagefold, "diff null --from 0 --sql", "NOT NULL");
    for name in ["name", "null"] {
        assert_eq!(json(&pagefold, &format!("diff {name} --from 0"))["rows"][0]["change"], "insert");
    }
}

#[test]
fn a_definition_is_parsed_at_a_bounded_cost_whatever_follows_it() {
    let pagefold = Pagefold::serve();
    let table = "CREATE TABLE t(a DEFAULT 'it''s;', \"b;\", [c;'] /* ;' */, -- ;'\n `d;é`); INSERT INTO t DEFAULT VALUES";
    pagefold.open("tail").run(&format!("{table}; {}", append("t", &"; x".repeat(2000))));
    let rows = json(&pagefold, "diff tail --from 0")["rows"].to_string();
    assert!(rows.contains("it's;") && rows.contains("d;é"), "{rows}");

    pagefold.open("long").run(&format!("CREATE TABLE t(a /* {} */)", " ".repeat(4 << 20)));
    assert_refused(&pagefold, "diff long --from 0", "has over 4 MB");
}

/// Each first version loads in SQLite as something other than its rows say, so that a script would run `edit`.
#[test]
fn a_schema_that_is_not_what_its_rows_say_gets_no_script() {
    const EDIT: &str = "edit('', 'touch mark')";
    let pagefold = Pagefold::serve();
    let trigger = format!("CREATE TABLE t(a); CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT {EDIT}; END");
    // `DROP` leaves such a row behind, and a table with this text has the script load the schema again.
    let reload = "CREATE TABLE u(\r\na); CREATE TRIGGER h BEFORE INSERT ON t BEGIN SELECT RAISE(IGNORE) WHERE 0; END;
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'edit', 'max') WHERE name LIKE 'g';
        PRAGMA writable_schema = RESET; INSERT INTO t VALUES (1)";
    let twins = format!("CREATE TABLE x(a); CREATE TABLE x\u{fffd}(a, b DEFAULT ({EDIT}))");
    let cases = [
        (&trigger, "type = 'TRIGGER' WHERE name = 'g'", reload),
        (&trigger, "name = 'G' WHERE name = 'g'", reload),
        (&trigger, "name = name || char(0) WHERE name = 'g'", reload),
        (
            &twins,
            "name = 'x' || x'ff', tbl_name = 'x' || x'ff', sql = 'CREATE TABLE x' || x'ff' || '(a)' WHERE name = 'x'",
            "PRAGMA user_version = 1",
        ),
        (&trigger, "tbl_name = 'T' WHERE name = 't'", "PRAGMA user_version = 1"),
        (
            &"CREATE TABLE t(a); CREATE VIRTUAL TABLE x USING fts4(a)".into(),
            "rootpage = 2 WHERE name = 'x'",
            "INSERT INTO t VALUES (1)",
        ),
    ];
    for (number, (schema, edit, change)) in cases.into_iter().enumerate() {
        let name = format!("case{number}");
        let db = pagefold.open(&name);
        db.run(&format!("{schema}; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET {edit}"));
        let from = db.text("PRAGMA pagefold_time");
        pagefold.open(&name).run(change);
        assert_refused(&pagefold, &format!("diff {name} --from {from} --sql"), "has been edited by hand");
    }
}

#[test]
fn no_output_has_anything_that_a_terminal_would_obey() {
    const HOSTILE: &str = "x\x1b[2J\x7f\u{9b}2J\u{202e}\r";
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(&format!(
        "PRAGMA pagefold_note = '{HOSTILE}'; CREATE TABLE \"{HOSTILE}\"(a);
         CREATE TABLE t(\"{HOSTILE}\"); INSERT INTO t VALUES ('{HOSTILE}')"
    ));
    let questions = [
        "log shop",
        "blame shop t 1",
        "diff shop --from 0",
        "blame shop missing 1",
        "diff shop --from 0 --table no",
    ];
    for (question, form) in questions.iter().flat_map(|it| [(it, None), (it, Some("--json"))]) {
        let done = pagefold.client(binary()).args(question.split(' ')).args(form).output().unwrap();
        let text = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
        assert!(
            text.contains("[2J") && text.chars().all(|c| is_printable(c) || c == '\n'),
            "{question}: {text:?}"
        );
    }
    assert_eq!(json(&pagefold, "log shop")[0]["note"], HOSTILE);
}

#[test]
fn a_table_too_large_to_alter_or_to_try_indexes_on_still_gets_a_true_script() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(&format!(
        "CREATE TABLE t(v /* {} */); INSERT INTO t VALUES (1.0), (2.0)",
        "long ".repeat(600_000)
    ));
    db.run("CREATE TABLE narrow(v); INSERT INTO narrow VALUES (1)");
    let from = db.version();
    run(&pagefold, "export shop a");
    let indexes = (0..24).map(|it| format!("CREATE UNIQUE INDEX i{it} ON t(v + {it}) WHERE w;"));
    let columns = (0..260).map(|it| format!("ALTER TABLE narrow ADD c{it};"));
    db.run(&format!(
        "BEGIN; ALTER TABLE t ADD w DEFAULT 1; {} CREATE TRIGGER last AFTER INSERT ON t BEGIN SELECT 1; END; COMMIT",
        indexes.chain(columns).collect::<String>()
    ));
    run(&pagefold, "export shop b");
    let sql = run(&pagefold, &format!("diff shop --from {from} --sql"));
    assert!(!sql.contains("ALTER TABLE") && sql.contains("REINDEX main."));
    rusqlite::Connection::open(pagefold.path("a")).unwrap().run(&sql);
    assert!(dump(&pagefold.path("a")) == dump(&pagefold.path("b")));
}
