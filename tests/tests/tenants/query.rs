//! `pagefold query`.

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
