//! The packages' tests once more, on the newest Python, Node and drivers that can be installed.

use std::path::PathBuf;
use std::process::Command;

use pagefold_tests::{output, repository, skip};

use crate::{install, node_with, serve_for_rivals, suite};

fn packages() -> Option<PathBuf> {
    let status = Command::new(repository().join("scripts/install-newest-clients")).status().unwrap();
    if status.code() == Some(4) {
        skip("there is no micromamba to install the newest Python and Node");
        return None;
    }
    assert!(status.success(), "the newest Python, Node and drivers could not be installed");
    Some(repository().join("target/newest"))
}

fn run(file: &str) {
    let Some(packages) = packages() else { return };
    let pagefold = serve_for_rivals();
    let mut command = if file.starts_with("node/") {
        node_with(&pagefold, &packages.join("runtime/bin/node"), &packages)
    } else {
        install(&pagefold, &packages, repository().join("clients/python").display().to_string())()
    };
    output(command.env("REPEATABLE", "yes").arg(suite(file)));
}

macro_rules! suites {
    ($($name:ident: $file:literal,)*) => {$(
        #[test]
        fn $name() {
            run($file);
        }
    )*};
}

suites! {
    python_autocommit: "python/autocommit.py",
    python_commands: "python/commands.py",
    python_function: "python/function.py",
    python_inputs: "python/inputs.py",
    python_locked: "python/locked.py",
    python_migrations: "python/migrations.py",
    python_outcomes: "python/outcomes.py",
    python_package: "python/package.py",
    node_built_in: "node/built_in.js",
    node_function: "node/function.js",
    node_inputs: "node/inputs.js",
    node_joined: "node/joined.js",
    node_loading: "node/loading.js",
    node_locked: "node/locked.js",
    node_outcomes: "node/outcomes.js",
    node_typeorm: "node/typeorm.js",
}
