//! Tokens and TLS, for clients that go through relays.

use std::fs;

use pagefold_tests::*;
use rusqlite::ffi::{SQLITE_AUTH, SQLITE_READONLY};

use crate::guarded::{Guarded, Keys, eventually};
use crate::tls::{certify, client, guard};

#[test]
fn a_token_allows_no_more_at_a_relay_and_is_revoked_there_too() {
    let keys = Keys::new();
    let cluster = Guarded::on(Pagefold::with_relays(&[&keys.option("--token-keys", "trusted")]), keys);
    let Guarded { pagefold, keys } = &cluster;
    let [reader, writer] =
        ["read", "write"].map(|it| cluster.open("ours/shop", &keys.token("ours/*", it)).unwrap());
    pagefold.until_relayed("commits", || writer.run("UPDATE t SET a = a + 1"));
    pagefold.until_relayed("snapshots", || _ = reader.number("SELECT a FROM t"));
    assert!([SQLITE_AUTH, SQLITE_READONLY].contains(&code(reader.execute_batch("DELETE FROM t"))));

    let before = reader.number("SELECT a FROM t");
    writer.run("BEGIN; DELETE FROM t");
    fs::write(keys.path("trusted"), keys.generate("second")).unwrap();
    eventually(|| reader.execute_batch("SELECT a FROM t").is_err());
    assert_eq!(code(reader.execute_batch("SELECT a FROM t")), SQLITE_AUTH);
    let good = keys.sign("second", &["--database=*", "--access=write"]);
    let mut next = None;
    eventually(|| {
        next = cluster.open("ours/shop", &good).ok();
        next.as_ref().is_some_and(|db| db.execute_batch("UPDATE t SET a = a + 1").is_ok())
    });
    assert_eq!(code(writer.execute_batch("COMMIT")), SQLITE_AUTH);
    assert_eq!(next.unwrap().number("SELECT a FROM t"), before + 1);
}

#[test]
fn clients_and_relays_use_tls() {
    let keys = Keys::new();
    certify(&keys, "server", "127.0.0.1");
    let pagefold = Pagefold::with_relays(&guard(&keys).each_ref().map(String::as_str));
    let script = "CREATE TABLE IF NOT EXISTS t(a);".to_owned()
        + &"INSERT INTO t VALUES (randomblob(9000));".repeat(50);
    fs::write(pagefold.path("script"), script).unwrap();
    output(&mut client(&pagefold, &keys, "server.pem", "create shop"));
    pagefold.until_relayed("commits", || {
        drop(output(&mut client(&pagefold, &keys, "server.pem", "sql shop script")))
    });
    output(&mut client(&pagefold, &keys, "server.pem", "verify shop"));
}
