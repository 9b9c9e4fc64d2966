//! What changed, when and by whom, with proof: `diff`, `blame`, `log`, `verify` and the console.

mod cluster_log;
mod console;
mod cost;
mod explanations;
mod forgery;
mod hostile_text;
mod keys;
mod load;
mod odd_files;
mod proof;
mod random;
mod who;

use std::fs;
use std::process::Command;

use pagefold_tests::{Pagefold, binary, output};
use serde_json::Value;
use tempfile::TempDir;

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

/// A server that asks for tokens, its keys, and a token for each of some `SUBJECT ACCESS SCOPE`.
fn guarded<const N: usize>(claims: [&str; N]) -> (Pagefold, TempDir, [String; N]) {
    let keys = tempfile::tempdir().unwrap();
    let tool = |arguments: &str| output(Command::new(binary()).args(arguments.split(' ')).current_dir(&keys));
    let trusted = keys.path().join("trusted");
    fs::write(&trusted, tool("token keygen signing.key")).unwrap();
    let tokens = claims.map(|claims| {
        let options = ["subject", "access", "database"].iter().zip(claims.split(' '));
        let options: Vec<_> = options.map(|(option, value)| format!("--{option}={value}")).collect();
        tool(&format!("token {}", options.join(" "))).trim().to_owned()
    });
    (Pagefold::serve_with(&[&format!("--token-keys={}", trusted.display())]), keys, tokens)
}
