//! Making tenants, and looking after many.

use std::fs;

use pagefold_tests::Sql;
use rusqlite::functions::FunctionFlags;
use serde_json::json;

use crate::{Fleet, assert_fails, eventually};

#[test]
fn a_copy_of_a_template_has_its_rows_and_settings_and_nothing_of_its_past() {
    let fleet = Fleet::serve();
    let open = |name| {
        let db = fleet.open(name);
        db.create_collation("backwards", |a: &str, b: &str| b.cmp(a)).unwrap();
        db.create_scalar_function("twice", 1, FunctionFlags::SQLITE_DETERMINISTIC, |it| {
            Ok(it.get::<String>(0)?.repeat(2))
        })
        .unwrap();
        db
    };
    open("tenants/template").run(
        "PRAGMA secure_delete = OFF; PRAGMA user_version = 5; CREATE TABLE t(v COLLATE backwards UNIQUE);
         CREATE INDEX i ON t(twice(v)); INSERT INTO t VALUES ('a'), ('a long-lost SECRET'), ('b'), ('c');
         DELETE FROM t WHERE rowid = 2; BEGIN; CREATE TABLE large AS SELECT replace(hex(zeroblob(5000)), '0', 'SECRET') a;
         UPDATE large SET a = 0; UPDATE large SET a = hex(zeroblob(2040)); INSERT INTO large VALUES (zeroblob(9000)); COMMIT",
    );
    for module in ["fts4", "fts5"] {
        open("tenants/template").run(&format!(
            "CREATE VIRTUAL TABLE in_{module} USING {module}(a); INSERT INTO in_{module} VALUES ('secret'), ('kept');
             DELETE FROM in_{module} WHERE a = 'secret'"
        ));
    }
    open("tenants/template")
        .run("INSERT INTO t VALUES ('SECRET'); ANALYZE; DELETE FROM t WHERE v = 'SECRET'");
    fleet.run("set tenants/template ids loose");
    fleet.run("create tenants/a --from tenants/template");
    let copy = open("tenants/a");
    assert_eq!(
        copy.text("SELECT group_concat(rowid || v) FROM (SELECT rowid, v FROM t ORDER BY v)"),
        "4c,3b,1a"
    );
    assert_eq!((copy.number("PRAGMA user_version"), copy.version()), (5, 1));
    copy.check();
    assert_eq!(copy.number("SELECT count(*) FROM in_fts5('kept'), in_fts4 WHERE in_fts4 MATCH 'kept'"), 1);
    assert_eq!(fleet.lines("info tenants/a")[0]["ids"], "loose");
    let has_secret = |name: &str| {
        fleet.run(&format!("export tenants/{name} {name}"));
        String::from_utf8_lossy(&fs::read(fleet.pagefold.path(name)).unwrap())
            .to_uppercase()
            .contains("SECRET")
    };
    assert_eq!(["template", "a"].map(has_secret), [true, false]);

    fleet.assert_refused("create tenants/a --from tenants/template", "exists already");
    fleet.assert_refused("create tenants/a", "exists already");
    fleet.assert_refused("create tenants/b --from tenants/typo", "no database named tenants/typo");
    fleet.assert_refused("create other --from tenants/template", "only for tenants/*");
    assert_eq!(fleet.lines("list tenants/?")[0].as_array().unwrap().len(), 1);
}

#[test]
fn settings_take_a_pattern() {
    let fleet = Fleet::serve();
    let names = ["tenants/eu-1", "tenants/eu-2", "tenants/us-1"];
    names.iter().for_each(|name| drop(fleet.run(&format!("create {name}"))));
    fleet.run("set tenants/eu-* validation pages");
    fleet.run("retention tenants/*-1 7d");
    let settings = names
        .map(|name| fleet.lines(&format!("info {name}")))
        .map(|it| json!([it[0]["validation"], it[0]["retention"]]));
    assert_eq!(json!(settings), json!([["pages", "7d"], ["pages", "30d"], ["columns", "7d"]]));
    fleet.assert_refused("retention tenants/asia-* 7d", "no database matches");
}

#[test]
fn a_token_can_be_barred_from_creating() {
    let mut fleet = Fleet::serve();
    fleet.run("create tenants/a");
    fleet.token = fleet.token("--database tenants/* --access admin --no-create");
    fleet.open("tenants/a").run("CREATE TABLE t(a)");
    assert!(
        fleet
            .open_with("tenants/typo", &fleet.token)
            .and_then(|db| db.execute_batch("CREATE TABLE t(a)"))
            .is_err()
    );
    fleet.assert_refused("create tenants/b", "may not create");
    fleet.assert_refused("fork tenants/a tenants/b", "may not create");
    assert_eq!(fleet.lines("list")[0].as_array().unwrap().len(), 1);
}

#[test]
fn a_revoked_token_ends_on_open_connections_and_its_twin_goes_on() {
    let fleet = Fleet::serve();
    let [revoked, twin] = [(); 2].map(|()| fleet.token("--database tenants/* --access write"));
    let [db, other] = [&revoked, &twin].map(|token| fleet.open_with("tenants/a", token).unwrap());
    db.run("CREATE TABLE t(a)");
    let keys = fleet.folder.path().join("trusted");
    fleet.assert_refused(
        &format!("token revoke {} --token-keys {}", &revoked[..revoked.len() - 9], keys.display()),
        "token",
    );
    (0..2).for_each(|_| drop(fleet.run(&format!("token revoke {revoked} --token-keys {}", keys.display()))));
    assert_eq!(fs::read_to_string(&keys).unwrap().matches("pagefold-revoked-").count(), 1);
    eventually("it ended", || db.execute_batch("SELECT * FROM t").is_err());
    assert_fails(fleet.command("list").env("PAGEFOLD_TOKEN", &revoked), "has been revoked");
    other.run("INSERT INTO t VALUES (1)");
}
