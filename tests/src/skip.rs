//! Tests that find that they can't run on this machine, which Rust's test runners can only count as passed.

use std::fs::File;
use std::io::{Write, stderr};
use std::{env, thread};

/// Says that the running test is skipped, and why. The test then returns.
///
/// `scripts/test` names a file in `PAGEFOLD_TEST_SKIPPED`, from which it lists and counts such tests at its end.
pub fn skip(why: &str) {
    let line = format!("SKIPPED {}: {why}\n", thread::current().name().unwrap_or("a test"));
    // `cargo test` would hide what `eprintln!` says in a test that passes.
    stderr().write_all(line.as_bytes()).unwrap();
    if let Some(list) = env::var_os("PAGEFOLD_TEST_SKIPPED") {
        File::options().create(true).append(true).open(list).unwrap().write_all(line.as_bytes()).unwrap();
    }
}
