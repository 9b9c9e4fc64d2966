//! Making tenants, and looking after many.

use std::fs;

use pagefold_tests::Sql;
use rusqlite::functions::FunctionFlags;
use serde_json::json;

use crate::Fleet;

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
         DELETE FROM t WHERE rowid = 2",
    );
    fleet.run("set tenants/template ids loose");
    fleet.run("create tenants/a --from tenants/template");
    let copy = open("tenants/a");
    assert_eq!(
        copy.text("SELECT group_concat(rowid || v) FROM (SELECT rowid, v FROM t ORDER BY v)"),
        "4c,3b,1a"
    );
    assert_eq!((copy.number("PRAGMA user_version"), copy.version()), (5, 1));
    copy.check();
    assert_eq!(fleet.lines("info tenants/a")[0]["ids"], "loose");
    let has_secret = |name: &str| {
        fleet.run(&format!("export tenants/{name} {name}"));
        String::from_utf8_lossy(&fs::read(fleet.pagefold.path(name)).unwrap()).contains("SECRET")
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
