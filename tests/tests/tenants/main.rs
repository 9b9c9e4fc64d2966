//! The commands that work on many databases at once.

mod changes;
mod clocks;
mod create;
mod follower;
mod load;
mod migrate;
mod query;
mod warehouse;

use std::fs;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, binary, connect, output};
use rusqlite::Connection;
use serde_json::Value;
use tempfile::TempDir;

/// A server or a cluster that asks for tokens.
struct Fleet {
    pagefold: Pagefold,
    folder: TempDir,
    /// The one that commands are given. At first it is an admin's for `tenants/*`.
    token: String,
}

impl Fleet {
    fn serve() -> Self {
        Self::start(|keys, _| Pagefold::serve_with(&[keys, "--metrics=+1"]))
    }

    /// Three servers on etcd, with their packs in a folder.
    fn cluster() -> Self {
        Self::start(|keys, packs| Pagefold::cluster(&[keys, packs]))
    }

    fn start(launch: impl FnOnce(&str, &str) -> Pagefold) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let public =
            output(Command::new(binary()).args(["token", "keygen", "signing.key"]).current_dir(&folder));
        fs::write(folder.path().join("trusted"), public).unwrap();
        fs::create_dir(folder.path().join("packs")).unwrap();
        let path = folder.path().display();
        let pagefold = launch(&format!("--token-keys={path}/trusted"), &format!("--packs={path}/packs"));
        let mut fleet = Self { pagefold, folder, token: String::new() };
        fleet.token = fleet.token("--database tenants/* --access admin --subject ops");
        fleet
    }

    fn token(&self, options: &str) -> String {
        output(Command::new(binary()).arg("token").args(options.split(' ')).current_dir(&self.folder))
            .trim()
            .into()
    }

    fn open(&self, name: &str) -> Connection {
        self.open_with(name, &self.token).unwrap()
    }

    fn open_with(&self, name: &str, token: &str) -> rusqlite::Result<Connection> {
        connect(&format!("{}&token={token}", self.pagefold.uri(name)))
    }

    /// The command, with its arguments separated by spaces.
    fn command(&self, arguments: &str) -> Command {
        let mut command = self.pagefold.client(binary());
        command.args(arguments.split(' ')).env("PAGEFOLD_TOKEN", &self.token);
        command
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> String {
        output(&mut self.command(arguments))
    }

    /// Each line that it prints with `--json`.
    #[track_caller]
    fn lines(&self, arguments: &str) -> Vec<Value> {
        self.run(&format!("{arguments} --json")).lines().map(|line| line.parse().unwrap()).collect()
    }

    /// Asserts that the command fails, and says these words.
    #[track_caller]
    fn assert_refused(&self, arguments: &str, words: &str) {
        assert_fails(&mut self.command(arguments), words);
    }
}

#[track_caller]
fn assert_fails(command: &mut Command, words: &str) {
    let result = command.output().unwrap();
    let said = String::from_utf8([result.stdout, result.stderr].concat()).unwrap();
    assert!(!result.status.success() && said.contains(words), "it ended with {}: {said}", result.status);
}

/// A process that does not outlive its test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[track_caller]
fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !has_happened() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never happened that {what}");
        thread::sleep(Duration::from_millis(50));
    }
}
