//! A second region: two clusters, with `pagefold follow` and `pagefold promote` between them.

mod backups;
mod copying;
mod drops;
mod fence;
mod load;
mod promotion;
mod restarts;
mod times;
mod walk;

use std::process::Command;
use std::time::UNIX_EPOCH;

use pagefold_format::{Timestamp, words};
use pagefold_tests::{Following, Pagefold, Sql, binary, code, connect};
use rusqlite::{Connection, ffi};
use serde_json::Value;

use crate::uri;

/// What a command has printed, or else what it has complained of.
fn attempt(url: &str, words: &str) -> Result<String, String> {
    attempt_within("20s", url, words)
}

fn attempt_within(timeout: &str, url: &str, words: &str) -> Result<String, String> {
    let mut command = Command::new(binary());
    command.env("PAGEFOLD_URL", url).env("PAGEFOLD_TIMEOUT", timeout).args(words.split(' '));
    let result = command.output().unwrap();
    let [out, errors] = [result.stdout, result.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if result.status.success() { Ok(out) } else { Err(errors) }
}

#[track_caller]
fn run(url: &str, words: &str) -> String {
    attempt(url, words).unwrap()
}

#[track_caller]
fn json(url: &str, words: &str) -> Value {
    run(url, &format!("{words} --json")).parse().unwrap()
}

#[track_caller]
fn assert_fails(url: &str, words: &str, reason: &str) {
    let complaint = attempt_within("3s", url, words).unwrap_err();
    assert!(complaint.contains(reason), "{words}: {complaint}");
}

#[track_caller]
fn open(url: &str, name: &str) -> Connection {
    connect(&uri(name, url)).unwrap()
}

/// A source whose database `shop` has the number 1, and a follower that has copied it. `follow` is not running.
fn followed() -> [Pagefold; 2] {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    Following::start(&source.url, &follower.url).catch_up();
    [source, follower]
}

#[track_caller]
fn sum(cluster: &Pagefold, name: &str) -> i64 {
    cluster.open(name).number("SELECT sum(a) FROM t")
}

fn names(cluster: &Pagefold) -> Vec<String> {
    crate::admin(&cluster.url).list().unwrap().iter().map(|it| it.name.to_string()).collect()
}

fn lose_commit_store(cluster: &mut Pagefold) {
    cluster.kill();
    std::fs::remove_dir_all(cluster.data().join("commits")).unwrap();
    cluster.start();
}

fn now() -> String {
    words::time(Timestamp(UNIX_EPOCH.elapsed().unwrap().as_micros() as u64))
}

/// A database's commits, newest first, each with its time, author, checksum and digest.
#[track_caller]
fn commits(url: &str, name: &str) -> Vec<Value> {
    let Value::Array(mut rows) = json(url, &format!("log {name} --limit 1000000")) else {
        panic!("it is a list")
    };
    rows.retain(|row| row["version"].is_u64());
    rows
}

/// Computes a database's digests anew from all of its pages.
#[track_caller]
fn verify(url: &str, name: &str) {
    run(url, &format!("verify {name} --all --digest {}", commits(url, name)[0]["digest"].as_str().unwrap()));
}

/// For a test whose connections wait for a source that will not answer.
fn is_rerun_with_short_timeout() -> bool {
    pagefold_tests::is_rerun_with("PAGEFOLD_TIMEOUT", "3s")
}

#[track_caller]
fn assert_read_only(db: &Connection, sql: &str) {
    assert_eq!(code(db.execute_batch(sql)), ffi::SQLITE_READONLY, "{sql}");
    assert!(db.text("PRAGMA pagefold_error").contains("region"), "{sql}");
    _ = db.execute_batch("ROLLBACK");
}

/// Asserts that a source saves nothing, since it has not heard of its follower.
#[track_caller]
fn assert_in_doubt(url: &str, name: &str) {
    let db = open(url, name);
    crate::eventually("it could be read", || db.execute_batch("SELECT count(*) FROM sqlite_schema").is_ok());
    assert_eq!(code(db.execute_batch("CREATE TABLE late(a)")), ffi::SQLITE_BUSY);
    assert!(db.text("PRAGMA pagefold_error").contains("was not promoted"));
    assert_fails(url, "create late", "was not promoted");
    assert_fails(url, "status", "region");
}
