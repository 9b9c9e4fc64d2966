//! Commits that wait for a pack store which is slow, and otherwise well.

use std::ops::Range;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_store::{Objects, PackEntry, PackError, PackStore};
use pagefold_tests::*;

use crate::rack::Rack;
use crate::uri;

/// Once it is slow, each put takes five seconds.
struct Slow(Objects, AtomicBool);

#[async_trait]
impl PackStore for Slow {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        if self.1.load(SeqCst) {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        self.0.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.0.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.0.get_range(name, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.0.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.0.delete(name).await
    }
}

/// A database on which `setup` has been run before its pack store became slow, and its URI.
fn slow_after(setup: &str) -> (Rack, String) {
    let (mut rack, packs) = (Rack::of(0), Arc::new(Slow(Objects::memory(), false.into())));
    rack.packs = packs.clone();
    rack.add();
    let uri = uri("shop", rack.address(0));
    connect(&uri).unwrap().run(setup);
    packs.1.store(true, SeqCst);
    (rack, uri)
}

/// Runs statements in a process that has this `PAGEFOLD_TIMEOUT`. Returns its complaints.
fn complaints(uri: &str, timeout: &str, statements: &[&str]) -> String {
    let mut shell = Command::new("timeout");
    shell.args(["60", "sqlite3", ":memory:", &format!(".load {}", extension().display())]);
    let statements = statements.iter().map(|it| it.replace("URI", uri));
    let result = shell.args(statements).env("PAGEFOLD_TIMEOUT", timeout).output().unwrap();
    assert_ne!(result.status.code(), Some(124), "it hangs");
    String::from_utf8(result.stderr).unwrap()
}

#[test]
fn a_commit_that_cuts_much_off_the_file_has_time_for_that() {
    let (_rack, uri) = slow_after("CREATE TABLE t AS SELECT zeroblob(100000000); DELETE FROM t");
    assert_eq!(complaints(&uri, "3", &[".open URI", ".timeout 50", "VACUUM"]), "");
}

#[test]
fn a_commit_whose_time_runs_out_before_it_meets_the_lock_is_busy() {
    let (_rack, uri) = slow_after("CREATE TABLE t(a)");
    let writer =
        [".open URI", ".timeout 50", "BEGIN; INSERT INTO t VALUES (randomblob(2000000))", ".shell sleep 2"];
    let holder = [".connection 1", ".open URI", ".timeout 30000", "BEGIN EXCLUSIVE", ".connection 0"];
    let said = complaints(&uri, "100", &[&writer[..], &holder, &["COMMIT"]].concat());
    assert!(said.contains("database is locked"), "{said}");
}
