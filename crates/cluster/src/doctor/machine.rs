//! A machine's limits and disks, and what only its supervisor can see of its nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, getrlimit};

use super::finding;
use crate::ceph::{self, CephQuery};
use crate::node::Node;
use crate::plan::Role;
use crate::report::Health;
use crate::{etcd, process};

/// Each process of an application keeps a connection to each server.
const FEWEST_FILES: u64 = 16_384;
const GB: u64 = 1_000_000_000;

/// Those of Ceph's warnings that `status` does not show, and that get worse.
const CEPH_WARNINGS: [(&[&str], &str); 4] = [
    (&["OSD_UPGRADE_FINISHED"], "an upgrade is unfinished; run `ceph osd require-osd-release` with its name"),
    (&["OSD_NEARFULL", "OSD_BACKFILLFULL", "OSD_FULL"], "an OSD is nearly full; add OSDs to its cell"),
    (&["MON_CLOCK_SKEW"], "the monitors' clocks differ; run NTP, such as chrony, on their machines"),
    (
        &["OSD_SCRUB_ERRORS", "OSD_TOO_MANY_REPAIRS"],
        "a disk is failing; replace the one that `ceph health detail` names",
    ),
];

pub fn open_files() -> Result<String> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let used = fs::read_dir("/proc/self/fd").context("cannot count them")?.count() as u64;
    let (state, wanted) = (format!("{used} of {limit} are in use"), FEWEST_FILES.max(2 * used));
    ensure!(limit >= wanted, "{state}; raise the limit to {wanted} or more, with LimitNOFILE or `ulimit -n`");
    Ok(state)
}

pub fn free_space(folder: &Path) -> Result<String> {
    let disk = rustix::fs::statvfs(folder).with_context(|| format!("cannot look at {}", folder.display()))?;
    let [free, size] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    let state = format!("{} has {:.1} GB free", folder.display(), free as f64 / GB as f64);
    // Some network file systems give no size at all.
    ensure!(size == 0 || free >= (size / 20).clamp(GB, 10 * GB), "{state}; make room, or enlarge the disk");
    Ok(state)
}

pub async fn examine_nodes(machine: &str, nodes: &[Arc<Node>]) -> Vec<Health> {
    let mut findings = vec![finding(machine, "open files", open_files())];
    for node in nodes.iter().filter(|node| node.me.role.votes() || node.me.role == Role::Osd) {
        findings.push(finding(&node.me.name, "release", release(node).await));
        findings.push(finding(&node.me.name, "disk", disk(node, nodes)));
        if node.me.role == Role::Mon {
            findings.push(finding(&node.me.name, "ceph", ceph_warnings(node).await));
        }
    }
    findings
}

/// The installed one, which is what its next start gets.
async fn release(node: &Node) -> Result<String> {
    let line = process::release(node.me.role).await?.unwrap_or_default();
    let known = match node.me.role {
        Role::Etcd { .. } => etcd::Release::parse(&line).map(drop),
        _ => ceph::release::check_line(&line),
    };
    known.context("it would not start again, so install a release that Pagefold knows")?;
    Ok(line)
}

fn disk(node: &Node, nodes: &[Arc<Node>]) -> Result<String> {
    let device = |node: &Node| node.folder().metadata().ok().map(|folder| folder.dev());
    if matches!(node.me.role, Role::Etcd { .. })
        && node.plan.machines.len() > 1
        && let Some(osd) = nodes.iter().find(|it| it.me.role == Role::Osd && device(it) == device(node))
    {
        bail!(
            "{} can fill its disk, and delays its writes; mount another on one of their folders",
            osd.me.name
        );
    }
    free_space(&node.folder())
}

async fn ceph_warnings(monitor: &Node) -> Result<String> {
    let warnings: Vec<String> = CephQuery::Warnings.request(monitor).await?;
    let found =
        CEPH_WARNINGS.iter().filter(|(names, _)| warnings.iter().any(|it| names.contains(&it.as_str())));
    let advice: Vec<_> = found.map(|(_, advice)| *advice).collect();
    ensure!(advice.is_empty(), "{}", advice.join(". Also, "));
    Ok("it has room, and no failing disk".into())
}
