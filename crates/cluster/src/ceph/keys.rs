//! Ceph's keyrings. Two keys come from the cluster's secret, and the monitors give out the rest.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use pagefold_store::{CEPH_READER, DATA_POOL};

use super::{ASK_LIMIT, program};
use crate::node::Node;
use crate::plan::{Machine, Plan};
use crate::{files, process};

/// The kind (AES), a time of creation (none) and the length, which come before a key's 16 bytes.
const KEY_HEADER: [u8; 12] = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 16, 0];

/// Has the keys of the monitors and of the administrator, whom the tools and gateways act as.
pub fn founding_keyring(machine: &Machine) -> PathBuf {
    machine.keys().join("ceph.keyring")
}

pub fn write_founding_keyring(plan: &Plan, machine: &Machine) -> Result<()> {
    let keyring = monitors_section(plan) + &section(plan, "client.admin", &["mon", "mgr", "osd"]);
    files::replace(&founding_keyring(machine), keyring.as_bytes())
}

/// With a damaged key a monitor would run, and be turned away by the others.
pub fn restore_monitor_keyring(node: &Node) -> Result<()> {
    let mut options = File::options();
    options.create(true).write(true).truncate(true).mode(0o600);
    let mut keyring = options.open(node.folder().join("keyring"))?;
    Ok(keyring.write_all(monitors_section(&node.plan).as_bytes())?)
}

fn monitors_section(plan: &Plan) -> String {
    section(plan, "mon.", &["mon"])
}

fn section(plan: &Plan, entity: &str, services: &[&str]) -> String {
    let key = BASE64_STANDARD.encode([&KEY_HEADER[..], &plan.key(entity)[..16]].concat());
    let rights: Vec<_> = services.iter().map(|service| format!("caps {service} = \"allow *\"\n")).collect();
    format!("[{entity}]\nkey = {key}\n{}", rights.concat())
}

fn reader_keyring(machine: &Machine) -> PathBuf {
    machine.keys().join("reader.keyring")
}

/// The section of `ceph.conf` for the user that servers read as.
pub fn reader_settings(machine: &Machine) -> String {
    format!("[client.{CEPH_READER}]\nkeyring = \"{}\"", reader_keyring(machine).display())
}

/// Gets that user's key, which can only read packs.
pub async fn fetch_reader_keyring(node: &Node) -> Result<()> {
    let mut command = program(node, "ceph");
    command.args(["auth", "get-or-create", &format!("client.{CEPH_READER}")]);
    command.args(["mon", "allow r", "osd", &format!("allow r pool={DATA_POOL}")]);
    let keyring = process::output(&mut command, ASK_LIMIT).await?;
    // A machine may have several gateways.
    static WRITING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _alone = WRITING.lock().await;
    files::replace(&reader_keyring(node.machine()), &keyring)
}

/// Gets the key of a daemon, such as `osd` `2`, and returns the file that it is in.
pub async fn daemon_keyring(node: &Node, kind: &str, id: &str) -> Result<PathBuf> {
    let path = node.machine().keys().join(format!("{}.keyring", node.me.name));
    let profile = format!("allow profile {kind}");
    let mut command = program(node, "ceph");
    command.args(["auth", "get-or-create", &format!("{kind}.{id}")]);
    command.args(["mon", &profile, "osd", "allow *"]);
    if kind == "osd" {
        command.args(["mgr", &profile]);
    }
    files::replace(&path, &process::output(&mut command, ASK_LIMIT).await?)?;
    Ok(path)
}
