//! What changed, when and by whom, with proof: `diff`, `blame`, `log` and `verify`.

mod cost;
mod explanations;
mod load;
mod proof;
mod random;
mod who;

use std::process::Command;

use pagefold_tests::{Pagefold, binary};
use serde_json::Value;

/// Runs the command, with its arguments separated by spaces, and parses its JSON.
#[track_caller]
fn json(pagefold: &Pagefold, arguments: &str) -> Value {
    run(pagefold, &format!("{arguments} --json")).parse().unwrap()
}

#[track_caller]
fn run(pagefold: &Pagefold, arguments: &str) -> String {
    pagefold.command(&arguments.split(' ').collect::<Vec<_>>())
}

/// Asserts that the command fails, and says these words.
#[track_caller]
fn assert_refused(pagefold: &Pagefold, arguments: &str, words: &str) {
    let complaint = complaint(pagefold.client(binary()).args(arguments.split(' ')));
    assert!(complaint.contains(words), "`{arguments}` said: {complaint}");
}

#[track_caller]
fn complaint(command: &mut Command) -> String {
    let result = command.output().unwrap();
    assert!(!result.status.success(), "{command:?} succeeded");
    String::from_utf8(result.stderr).unwrap()
}

/// One field of each object in a list.
fn each(list: &Value, field: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|entry| entry[field].clone()).collect()
}
