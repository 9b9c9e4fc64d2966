//! The questions that supervisors keep asking of Ceph.
//!
//! The `ceph` command fetches and parses the grammar of all commands each time, which is three quarters of its cost. A
//! monitor's machine may have the busiest database, so these go straight to the library that `ceph` itself uses.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{ASK_LIMIT, program};
use crate::node::Node;
use crate::process;

/// The one for which Ceph's packages install their library.
const PYTHON: &str = "/usr/bin/python3";

/// Asks the monitors, in words that are all of the command's name.
pub async fn monitors<T: DeserializeOwned>(node: &Node, words: &str) -> Result<T> {
    send(node, "mon", json!({ "prefix": words }), words).await
}

/// Asks the manager for one part of `pg dump`.
pub async fn dump<T: DeserializeOwned>(node: &Node, part: &str) -> Result<T> {
    send(node, "mgr", json!({ "prefix": "pg dump", "dumpcontents": [part] }), &format!("pg dump {part}"))
        .await
}

async fn send<T: DeserializeOwned>(node: &Node, daemon: &str, mut question: Value, words: &str) -> Result<T> {
    question["format"] = "json".into();
    let mut command = program(node, PYTHON);
    command.args(["-I", "-c", include_str!("poll.py"), daemon, &question.to_string()]);
    let answer = process::output(&mut command, ASK_LIMIT).await;
    serde_json::from_slice(&answer.with_context(|| format!("`ceph {words}` failed"))?)
        .with_context(|| format!("`ceph {words}` gave an odd answer"))
}
