//! The previous release's data, clients and servers, together with this release's.
//!
//! `machines.rs` upgrades whole machines too, with their supervisors and stores.

mod data_folder;
mod rolling;

use std::process::Command;

use pagefold_tests::{Pagefold, Release};

/// Whether the cluster uses what is new in this release. Until then, `status` says what it waits for.
fn is_upgraded(server: &Pagefold) -> bool {
    let status = server.client(Release::current().binary).arg("status").output().unwrap();
    let rows = String::from_utf8(status.stdout).unwrap();
    assert!(rows.contains("commit store"), "{}", String::from_utf8_lossy(&status.stderr));
    !rows.contains("upgrade")
}

/// Asserts that `serve` gives up without ever being ready, because of what it finds in the commit store.
fn assert_cannot_start(serve: &mut Command) {
    let mut limited = Command::new("timeout");
    limited.arg("180").arg(serve.get_program()).args(serve.get_args());
    let result = limited.args(["--listen", "127.0.0.1:0"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&result.stdout), "");
    assert!(String::from_utf8_lossy(&result.stderr).contains("from another release"), "{result:?}");
}
