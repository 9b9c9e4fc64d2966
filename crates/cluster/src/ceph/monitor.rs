//! Running a Ceph monitor.
//!
//! The monitors agree by Paxos, and an old disk misleads them just as it does etcd, so the same
//! rule admits them. One that starts empty copies another's store before it joins an election.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use serde_json::{Value, json};
use tokio::process::Command;
use uuid::Uuid;

use super::{ASK_LIMIT, SETUP_LIMIT, ask, daemon, program, tell};
use crate::node::{Node, Service};
use crate::plan::Role;
use crate::rejoin::{Admission, Position};
use crate::{files, process};

pub struct Monitor;

#[async_trait]
impl Service for Monitor {
    async fn prepare(&self, node: &Node, failures: u32) -> Result<Command> {
        // A change is committed only once every monitor in the quorum has accepted it.
        let change = format!("config-key set pagefold/proof {}", Uuid::new_v4());
        let admission = node.admission(|| async { tell(node, &change).await.map(drop) }).await?;
        if is_empty(node) && admission == Admission::Covered {
            announce_address(node).await?;
        }
        if is_empty(node) || (failures > 0 && admission == Admission::Covered) {
            format_store(node).await?;
        }
        let mut command = daemon(node, "ceph-mon");
        command.args(["--id", &node.me.name, "--mon-data"]).arg(node.folder());
        // Without one it ignores `ceph tell`. The path is relative, since a socket's must be short.
        command.arg(format!("--admin-socket=logs/{}.asok", node.me.name));
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        let status: Value = ask(node, "quorum_status").await?;
        let voting =
            status["quorum_names"].as_array().is_some_and(|names| names.contains(&json!(node.me.name)));
        ensure!(voting, "it is not part of the monitors' majority");
        Ok(())
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        self.check(node).await?;
        node.mark_founded()
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(600)
    }

    /// A forgotten election does no harm here: a leader commits nothing without all of its quorum.
    async fn position(&self, node: &Node) -> Result<(Position, u64)> {
        if is_empty(node) {
            return Ok((Position::Empty, 0));
        }
        let store = node.folder().join("store.db");
        let copy = tokio::task::spawn_blocking(move || copy_store(&store)).await??;
        // The last change that it knows to be committed, and the last that it has accepted.
        let position = match counter(node, copy.path(), "last_committed").await? {
            0 => Position::Founding,
            committed => {
                Position::At(committed, committed.max(counter(node, copy.path(), "pending_v").await?))
            }
        };
        Ok((position, 0))
    }
}

fn is_empty(node: &Node) -> bool {
    !["kv_backend", "store.db/CURRENT"].iter().all(|file| node.folder().join(file).exists())
}

/// The machine that this one replaces may have had another address.
async fn announce_address(node: &Node) -> Result<()> {
    let (name, address) = (&node.me.name, node.plan.address(&node.me));
    let map: Value = ask(node, "mon dump").await?;
    let known = map["mons"].as_array().into_iter().flatten().find(|monitor| monitor["name"] == *name);
    if known.is_some_and(|monitor| monitor["public_addrs"]["addrvec"][0]["addr"] != address) {
        tell(node, &format!("mon set-addrs {name} [v2:{address}]")).await?;
    }
    Ok(())
}

async fn format_store(node: &Node) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let map = scratch.path().join("monmap");
    let mut list = program(node, "monmaptool");
    list.args(["--create", "--fsid", &node.plan.id.to_string()]);
    for monitor in node.plan.with_role(Role::Mon) {
        list.args(["--addv", &monitor.name, &format!("[v2:{}]", node.plan.address(monitor))]);
    }
    process::output(list.arg(&map), SETUP_LIMIT).await?;

    files::clear_folder(&node.folder())?;
    let mut format = program(node, "ceph-mon");
    format.args(["--mkfs", "--id", &node.me.name, "--monmap"]).arg(&map).arg("--mon-data").arg(node.folder());
    process::output(&mut format, SETUP_LIMIT).await.context("its store cannot be created").map(drop)
}

/// Ceph's tool locks and rewrites the store that it reads, so it gets a copy. RocksDB only appends
/// to its files, so the copy is sound if none came or went meanwhile.
fn copy_store(store: &Path) -> Result<tempfile::TempDir> {
    let list = || fs::read_dir(store)?.map(|entry| Ok(entry?.path())).collect::<Result<BTreeSet<PathBuf>>>();
    let copy = tempfile::tempdir()?;
    let files = list()?;
    for file in &files {
        fs::copy(file, copy.path().join(file.strip_prefix(store)?))?;
    }
    ensure!(files == list()?, "its store changed while it was being read");
    Ok(copy)
}

async fn counter(node: &Node, store: &Path, name: &str) -> Result<u64> {
    let value = store.join(name);
    let mut read = program(node, "ceph-kvstore-tool");
    read.arg("rocksdb").arg(store).args(["get", "paxos", name, "out"]).arg(&value);
    match process::output(&mut read, ASK_LIMIT).await {
        Ok(_) => Ok(u64::from_le_bytes(fs::read(value)?.as_slice().try_into()?)),
        Err(why) if why.to_string().ends_with(&format!("{name}) does not exist")) => Ok(0),
        Err(why) => Err(why.context("its store cannot be read")),
    }
}
