//! `pagefold query`.

use std::thread;

use pagefold_tests::{Sql, output};
use serde_json::{Value, json};

use crate::{Fleet, assert_fails};

#[test]
fn a_query_reads_every_tenant_at_one_instant_and_can_do_nothing_else() {
    let fleet = Fleet::serve();
    let schema = "CREATE TABLE t(database, v); INSERT INTO t VALUES (1, 'a,\"b\"')";
    let [a, b] = ["tenants/a", "tenants/b"].map(|name| fleet.open(name));
    let other = fleet.open_with("other", &fleet.token("--database * --access write")).unwrap();
    [&other, &a, &b].iter().for_each(|db| db.run(schema));
    let then = b.text("PRAGMA pagefold_time");
    a.run("UPDATE t SET v = NULL");
    fleet.open("tenants/c").run("CREATE TABLE t(w)");
    let query = |options: &str, sql: &str| {
        let mut command = fleet.command(&format!("query * {options}"));
        command.arg(sql);
        command
    };

    let csv = output(&mut query(&format!("--csv --at {then}"), "SELECT * FROM t"));
    assert_eq!(csv, "database,database:1,v\ntenants/a,1,\"a,\"\"b\"\"\"\ntenants/b,1,\"a,\"\"b\"\"\"\n");
    let rows: Value = output(&mut query("--json --at now", "SELECT * FROM t")).parse().unwrap();
    assert_eq!(rows[0], json!({"database": "tenants/a", "database:1": 1, "v": null}));
    assert_eq!(output(&mut query("--json", "SELECT 1 WHERE 0")), "[]\n");
    assert_fails(&mut query("--csv", "SELECT * FROM t"), "tenants/c: its columns are w");
    assert_fails(&mut query("--csv", "SELECT v FROM t"), "database,v\ntenants/a,\ntenants/b,");
    for sql in [
        "DELETE FROM t RETURNING 1",
        "ATTACH 'other' AS o",
        "VACUUM INTO './copy'",
        "PRAGMA user_version = 3",
    ] {
        assert_fails(&mut query("--csv", sql), "only SQL that reads");
    }
}

#[test]
fn csv_keeps_each_values_bytes_and_kind() {
    let fleet = Fleet::serve();
    fleet
        .open("tenants/a")
        .run("CREATE TABLE t(v); INSERT INTO t VALUES (CAST(x'4dfc' AS TEXT)), (NULL), (''), (7), ('7')");
    let csv = fleet.command("query tenants/a --csv SELECT*FROM[t]").output().unwrap().stdout;
    assert_eq!(
        csv,
        b"database,v\ntenants/a,M\xfc\ntenants/a,\ntenants/a,\"\"\ntenants/a,7\ntenants/a,\"7\"\n"
    );
}

#[test]
fn a_query_has_the_functions_of_a_default_sqlite() {
    let fleet = Fleet::serve();
    fleet.run("create tenants/a");
    assert_eq!(fleet.run("query tenants/a --csv SELECT(ceil(sqrt(3)))n"), "database,n\ntenants/a,2.0\n");
}

#[test]
fn an_endless_view_fails_its_database_alone() {
    let fleet = Fleet::serve();
    fleet
        .open("tenants/a")
        .run("CREATE VIEW t AS WITH s(v) AS (SELECT 1 UNION ALL SELECT v FROM s) SELECT v FROM s");
    fleet.open("tenants/b").run("CREATE TABLE t AS SELECT 7 AS v");
    let done = fleet.command("query tenants/* --csv").arg("SELECT sum(v) AS n FROM t").output().unwrap();
    assert_eq!((done.status.code(), &done.stdout[..]), (Some(1), &b"database,n\ntenants/b,7\n"[..]));
    assert!(String::from_utf8(done.stderr).unwrap().contains("was stopped"));
}

#[test]
fn values_stay_under_their_columns_beside_a_migration() {
    let fleet = Fleet::serve();
    let db = fleet.open("tenants/a");
    db.run("CREATE TABLE t AS SELECT 5 AS discount, 100 AS price");
    thread::scope(|scope| {
        let queries = scope.spawn(|| {
            for _ in 0..40 {
                assert_eq!(fleet.lines("query tenants/a SELECT*FROM[t]")[0][0]["price"], 100);
            }
        });
        let shapes = ["100 AS price, 19 AS tax", "5 AS discount, 100 AS price"];
        for columns in shapes.iter().cycle().take_while(|_| !queries.is_finished()) {
            db.run(&format!("BEGIN IMMEDIATE; DROP TABLE t; CREATE TABLE t AS SELECT {columns}; COMMIT"));
        }
    });
}
