//! A server that asks for tokens, and the means to make them.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use pagefold_tests::*;
use rusqlite::Connection;
use tempfile::TempDir;

/// A folder with a signing key called `first`, which the file `trusted` lists.
pub struct Keys(TempDir);

impl Keys {
    pub fn new() -> Self {
        let keys = Self(tempfile::tempdir().unwrap());
        fs::write(keys.path("trusted"), keys.generate("first")).unwrap();
        keys
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// An option whose value is a file here.
    pub fn option(&self, option: &str, file: &str) -> String {
        format!("{option}={}", self.path(file).display())
    }

    /// Makes a key, and returns its public half.
    pub fn generate(&self, name: &str) -> String {
        output(Command::new(binary()).args(["token", "keygen"]).arg(self.path(name)))
    }

    pub fn sign(&self, key: &str, arguments: &[&str]) -> String {
        output(Command::new(binary()).args(["token", &self.option("--key", key)]).args(arguments))
            .trim()
            .into()
    }

    pub fn token(&self, database: &str, access: &str) -> String {
        self.sign("first", &["--database", database, "--access", access])
    }
}

pub struct Guarded {
    pub pagefold: Pagefold,
    pub keys: Keys,
}

impl Guarded {
    /// It has the databases `ours/shop` and `theirs/shop`, each with one row in a table `t`.
    pub fn start() -> Self {
        Self::start_with(&[])
    }

    /// The same, with more arguments for the server.
    pub fn start_with(more: &[&str]) -> Self {
        let keys = Keys::new();
        let option = keys.option("--token-keys", "trusted");
        Self::on(Pagefold::serve_with(&[&[&*option], more].concat()), keys)
    }

    /// The same, on servers that trust these keys already.
    pub fn on(pagefold: Pagefold, keys: Keys) -> Self {
        let this = Self { pagefold, keys };
        let token = this.keys.token("*", "write");
        for name in ["ours/shop", "theirs/shop"] {
            this.open(name, &token).unwrap().run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
        }
        this
    }

    pub fn open(&self, name: &str, token: &str) -> rusqlite::Result<Connection> {
        connect(&format!("{}&token={token}", self.pagefold.uri(name)))
    }

    /// Fails unless the other tenant can still connect and commit.
    pub fn check_neighbour(&self) {
        let theirs = self.open("theirs/shop", &self.keys.token("theirs/*", "write")).unwrap();
        theirs.run("INSERT INTO t VALUES (2)");
    }

    pub fn command(&self, token: &str, arguments: &str) -> Result<String, String> {
        attempt(self.pagefold.client(binary()).env("PAGEFOLD_TOKEN", token).args(arguments.split(' ')))
    }
}

/// What a program printed, or else what it complained of.
pub fn attempt(command: &mut Command) -> Result<String, String> {
    let result = command.output().unwrap();
    let [out, errors] = [result.stdout, result.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if result.status.success() { Ok(out) } else { Err(errors) }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came to pass");
        thread::sleep(Duration::from_millis(50));
    }
}
