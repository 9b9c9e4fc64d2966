//! Running Ceph, which is the pack store of a cell, through its own command-line tools.

mod disk;
mod drain;
mod election;
mod gateway;
mod guard;
mod keys;
mod manager;
mod map;
mod monitor;
mod osd;
mod outages;
mod poll;
mod query;
mod racks;
pub mod release;
mod voters;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use tokio::process::Command;

pub use self::drain::Drain;
pub use self::gateway::{Gateway, bucket_url, gateways_for};
pub use self::manager::Manager;
pub use self::monitor::Monitor;
pub use self::osd::Osd;
pub use self::query::{CephQueries, CephQuery};
use crate::cell::Cell;
use crate::node::Node;
use crate::plan::{Machine, Role, VOTERS};
use crate::{files, process};

const ASK_LIMIT: Duration = Duration::from_secs(8);
const SETUP_LIMIT: Duration = Duration::from_secs(120);
const FEW_CORES: usize = 2;
/// Five programs then weigh as much as one thread, and one still ends within [`ASK_LIMIT`] on a core that is full.
const NICENESS: &str = "7";

/// Writes the `ceph.conf` that a machine's daemons and tools read, if it runs any.
pub fn configure(cell: Cell, machine: &Machine) -> Result<()> {
    let plan = cell.plan;
    let monitors: Vec<_> =
        cell.with_role(Role::Mon).map(|node| format!("v2:{}", plan.address(node))).collect();
    if monitors.is_empty() {
        return Ok(());
    }
    let hosts = cell.machines_with(Role::Osd);
    let rack = rack_bucket(machine).map(|rack| format!(" rack={rack}")).unwrap_or_default();
    let mode = if plan.secret.is_some() { "secure" } else { "crc" };
    let links = ["cluster", "service", "client", "mon_cluster", "mon_service", "mon_client"];
    let is_ipv6 = machine.ip().is_some_and(|address| address.is_ipv6());
    let own = [
        format!("ms_bind_ipv4 = {}\nms_bind_ipv6 = {is_ipv6}", !is_ipv6),
        links.map(|link| format!("ms_{link}_mode = {mode}")).join("\n"),
        format!("keyring = \"{}\"", keys::founding_keyring(machine).display()),
        format!("fsid = {}", cell.id()),
        format!("mon_host = {}", monitors.join(",")),
        format!("run_dir = \"{}\"", machine.data.join("logs").display()),
        format!("crash_dir = \"{}\"", machine.data.join("logs").display()),
        format!("crush_location = root=default{rack} host={}", machine.name),
        format!("osd_pool_default_pg_num = {}", if hosts > 3 { 32 } else { 2 }),
        // Every put and delete of a pack also writes to the bucket's index. A shard is good for 100,000 packs.
        format!("rgw_override_bucket_index_max_shards = {}", (hosts * 2).max(10) | 1),
        failure_domain(cell),
        keys::reader_settings(machine),
    ];
    keys::write_founding_keyring(plan, machine)?;
    files::replace(
        &settings(machine),
        format!("{}{}\n", include_str!("ceph.conf"), own.join("\n")).as_bytes(),
    )
}

/// The settings that keep copies in different racks, or else on different machines, unless there is only one.
fn failure_domain(cell: Cell) -> String {
    if cell.spans_racks() {
        // With only three, a lost rack's copies have nowhere to go.
        let never_given_up = if cell.racks_with(Role::Osd) > VOTERS { "root" } else { "rack" };
        return format!("{}mon_osd_down_out_subtree_limit = {never_given_up}", include_str!("racks.conf"));
    }
    let (apart, level) = if cell.machines_with(Role::Osd) > 1 { (1, "host") } else { (0, "osd") };
    format!("osd_crush_chooseleaf_type = {apart}\nmon_osd_reporter_subtree_level = {level}")
}

/// Ceph's name for a machine's rack, which must differ from that of any machine.
fn rack_bucket(machine: &Machine) -> Option<String> {
    machine.rack.as_ref().map(|rack| format!("rack.{rack}"))
}

fn settings(machine: &Machine) -> PathBuf {
    machine.data.join("ceph.conf")
}

/// One of Ceph's programs for which no request waits.
///
/// Most are in Python, and each check of a cell starts several at once. On a small machine they give way to the server and etcd.
fn program(node: &Node, name: &str) -> Command {
    if std::thread::available_parallelism().is_ok_and(|cores| cores.get() > FEW_CORES) {
        return for_cluster(node, process::command(name));
    }
    let mut command = process::command("nice");
    command.args(["-n", NICENESS, name]);
    for_cluster(node, command)
}

fn for_cluster(node: &Node, mut command: Command) -> Command {
    command.env("CEPH_CONF", settings(node.machine())).env_remove("CEPH_ARGS");
    command
}

/// One of Ceph's daemons, kept in the foreground and to the node's own address and ports.
fn daemon(node: &Node, name: &str) -> Command {
    let mut command = if node.me.role == Role::Mgr {
        program(node, name)
    } else {
        for_cluster(node, process::command(name))
    };
    // Some of its paths must be relative. A server's are relative to where its supervisor was started.
    command.current_dir(&node.machine().data);
    command.arg("--foreground").stdout(process::log_to(&node.log()));
    if matches!(node.me.role, Role::Mgr | Role::Osd) {
        let host = node.machine().nearest_host();
        command.args(["--public-addr", &host, "--cluster-addr", &host]);
        command.arg(format!("--ms-bind-port-min={}", node.me.port));
        command.arg(format!("--ms-bind-port-max={}", node.me.port + node.me.role.ports() - 1));
    }
    command
}

/// Runs `ceph` with these words.
async fn tell(node: &Node, words: &str) -> Result<Vec<u8>> {
    let mut command = program(node, "ceph");
    command.args(["--format", "json"]).args(words.split(' '));
    process::output(&mut command, ASK_LIMIT).await.with_context(|| format!("`ceph {words}` failed"))
}

/// Runs `ceph` with these words, and reads its answer.
async fn ask<T: DeserializeOwned>(node: &Node, words: &str) -> Result<T> {
    serde_json::from_slice(&tell(node, words).await?)
        .with_context(|| format!("`ceph {words}` gave an odd answer"))
}
