//! Neither a fork nor a copy of a template gives its tenant what was deleted before it.

use std::fs;

use pagefold_client::{Admin, At, Client, Settings};
use pagefold_tests::*;

use crate::guarded::Guarded;

const COPY: &str = "create ours/new --from theirs/shop";
const FORK: &str = "fork theirs/shop ours/new";
/// As an R-tree stores it, this id spells the secret.
const ID: i64 = i64::from_be_bytes(*b"\0zsecret");

fn has_secret(server: &Guarded, token: &str, what: &str) -> bool {
    _ = fs::remove_file(server.pagefold.path("file"));
    server.command(token, &format!("export {what} file")).unwrap();
    String::from_utf8_lossy(&fs::read(server.pagefold.path("file")).unwrap()).contains("secret")
}

/// `script` leaves remains of a secret, and `count` finds the one row that it keeps.
fn is_cleared(script: &str, count: &str) {
    let server = Guarded::start();
    let (operator, tenant) = (server.keys.token("*", "admin"), server.keys.token("ours/*", "write"));
    let theirs = server.open("theirs/shop", &operator).unwrap();
    theirs.run(&format!("PRAGMA secure_delete = OFF; {script}"));
    let schema = "SELECT group_concat(sql) FROM sqlite_schema";
    for command in [COPY, FORK] {
        server.command(&operator, command).unwrap();
        assert!(has_secret(&server, &operator, "theirs/shop"), "{script}");
        assert!(!has_secret(&server, &tenant, "ours/new"), "{command} after {script}");
        let log: Vec<serde_json::Value> =
            serde_json::from_str(&server.command(&tenant, "log ours/new --json").unwrap()).unwrap();
        assert_eq!(log.len(), 1);
        let ours = server.open("ours/new", &tenant).unwrap();
        assert_eq!((ours.number(count), ours.text(schema)), (1, theirs.text(schema)));
        if !script.contains("writable_schema") {
            ours.check();
        }
        server.command(&operator, "verify ours/new").unwrap();
        server.command(&operator, "drop ours/new --forever --yes").unwrap();
    }
    assert!(!server.command(&operator, "list").unwrap().contains("theirs/shop."));
}

#[test]
fn an_ordinary_tables_remains_are_cleared() {
    let script = "INSERT INTO t VALUES ('a long-lost secret'); DELETE FROM t WHERE rowid = 2";
    is_cleared(script, "SELECT count(*) FROM t");
    is_cleared(&format!("PRAGMA auto_vacuum = FULL; VACUUM; {script}"), "SELECT count(*) FROM t");
}

#[test]
fn an_r_trees_remains_are_cleared() {
    for module in ["rtree(id, a, b)", "RTREE_i32(id, a, b, c, d, +e)"] {
        let script = format!(
            "CREATE VIRTUAL TABLE r USING {module}; INSERT INTO r(id, a, b) VALUES (1, 1, 1), ({ID}, 2, 2);
             DELETE FROM r WHERE id > 1"
        );
        is_cleared(&script, "SELECT count(*) FROM r WHERE a > 0");
    }
}

#[test]
fn a_full_text_indexs_remains_are_cleared_even_from_its_only_segment() {
    let (plain, special) =
        ("DELETE FROM f WHERE rowid = 2", "INSERT INTO f(f, rowid, a) VALUES ('delete', 2, 'secret')");
    for (module, delete) in [
        ("fts4(a)", plain),
        ("fts5(a)", plain),
        ("fts5(a, content='', contentless_delete=1)", plain),
        ("fts5(a, content='')", special),
        ("fts5(a, content=t)", special),
    ] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING {module};
             BEGIN; INSERT INTO f(rowid, a) VALUES (1, 'kept'); INSERT INTO f(rowid, a) VALUES (2, 'secret'); {delete}; COMMIT"
        );
        is_cleared(&script, "SELECT count(*) FROM f WHERE f MATCH 'kept OR word'");
    }
}

#[test]
fn so_are_those_of_an_index_with_the_applications_own_tokenizer() {
    for module in ["fts4", "fts5"] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING {module}(a, tokenize=porter); INSERT INTO f VALUES ('kept'), ('secret');
             DELETE FROM f WHERE rowid = 2;
             PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'porter', 'our_own')"
        );
        is_cleared(&script, "SELECT count(*) FROM f_content");
    }
}

#[test]
fn a_table_that_cannot_be_cleared_is_refused_before_anything_is_made() {
    let server = Guarded::start();
    let operator = server.keys.token("*", "admin");
    server.open("theirs/shop", &operator).unwrap().run(
        "CREATE TABLE v_chunks(a); PRAGMA writable_schema = ON;
         INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec0(a)')",
    );
    for command in [COPY, FORK] {
        assert!(server.command(&operator, command).unwrap_err().contains("vec0"));
    }
    server.command(&operator, &format!("{FORK} --same-tenant")).unwrap();
}

#[test]
fn a_cleared_fork_keeps_its_past_for_whoever_covers_the_parent() {
    let server = Guarded::start();
    let owner = server.keys.token("theirs/*", "admin");
    let theirs = server.open("theirs/shop", &owner).unwrap();
    theirs.run("PRAGMA secure_delete = OFF; INSERT INTO t VALUES ('a long-lost secret'); DELETE FROM t WHERE rowid = 2");
    server.command(&owner, "fork theirs/shop theirs/shop.guest").unwrap();
    assert!(has_secret(&server, &owner, "theirs/shop.guest --version 3"));
    let guest = server.keys.token("theirs/shop.*", "read");
    assert!(!has_secret(&server, &guest, "theirs/shop.guest"));
    server.command(&guest, "export theirs/shop.guest --version 4 other").unwrap_err();
}

#[test]
fn a_fork_that_is_being_cleared_is_in_no_scope_without_its_parent() {
    const BETWEEN: &str = "theirs/shop.0123456789abcdef.pagefold-clearing";
    let server = Guarded::start();
    let (owner, guest) =
        (server.keys.token("theirs/*", "admin"), server.keys.token("theirs/shop.*", "admin"));
    let settings = Settings { token: Some(owner.clone()), ..Settings::new(&server.pagefold.url) };
    Admin::new(Client::new(settings).unwrap())
        .fork_for_same_tenant("theirs/shop", BETWEEN, At::Latest)
        .unwrap();
    server.command(&guest, &format!("export {BETWEEN} file")).unwrap_err();
    server.command(&guest, &format!("fork {BETWEEN} theirs/shop.mine --same-tenant")).unwrap_err();
    assert!(!server.command(&guest, "list").unwrap().contains(BETWEEN));
    assert!(server.command(&owner, "list").unwrap().contains(BETWEEN));
}

#[test]
fn a_database_with_the_longest_name_is_cleared_too() {
    let server = Guarded::start();
    let (owner, name) = (server.keys.token("theirs/*", "admin"), format!("{:x<200}", "theirs/"));
    server.open(&name, &owner).unwrap().run(
        "PRAGMA secure_delete = OFF; CREATE TABLE t(a); INSERT INTO t VALUES (1), ('a long-lost secret'); DELETE FROM t WHERE rowid = 2",
    );
    server.command(&owner, &format!("fork {name} theirs/new")).unwrap();
    assert!(!has_secret(&server, &owner, "theirs/new"));
}

#[test]
fn a_refused_copy_leaves_no_mark_on_a_later_database_of_its_name() {
    let server = Guarded::start();
    let (operator, limited) = (
        server.keys.token("*", "admin"),
        server.keys.sign("first", &["--database", "*", "--access", "admin", "--no-create"]),
    );
    server.command(&limited, COPY).unwrap_err();
    server.command(&operator, "create ours/new").unwrap();
    fs::create_dir(server.pagefold.path("steps")).unwrap();
    fs::write(server.pagefold.path("steps/1_a.sql"), "CREATE TABLE t(a)").unwrap();
    assert!(server.command(&operator, "migrate ours/new steps").unwrap().contains("applied"));
}
