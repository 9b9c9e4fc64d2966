//! The data of every earlier release, and the clients and servers of the last one, together with this release's.
//!
//! `machines.rs` upgrades whole machines too, with their supervisors and stores.

mod data_folder;
mod old_clients;
mod rolling;

use std::path::Path;
use std::process::Command;

use pagefold_tests::{Pagefold, Release};

/// What a server of the previous release says once it has been shut out.
const SHUT_OUT: &str = "has been upgraded to protocol version";

/// Whether the cluster uses what is new in this release. Until then, `status` says what it waits for.
fn is_upgraded(server: &Pagefold) -> bool {
    let status = server.client(Release::current().binary).arg("status").output().unwrap();
    let rows = String::from_utf8(status.stdout).unwrap();
    assert!(rows.contains("commit store"), "{}", String::from_utf8_lossy(&status.stderr));
    !rows.contains("upgrade")
}

/// Asserts that a release's `serve` gives up without ever being ready, because of what it finds in the commit store.
fn assert_cannot_start(release: &Release, data: &Path, arguments: &[String], words: &str) {
    let mut limited = Command::new("timeout");
    limited.arg("180").arg(&release.binary).args(["serve", "--data"]).arg(data).args(arguments);
    let result = limited.args(["--listen", "127.0.0.1:0"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&result.stdout), "");
    let complaint = String::from_utf8_lossy(&result.stderr);
    assert!(complaint.contains(words), "{result:?}");
}
