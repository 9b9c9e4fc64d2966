//! Faults of the network and of clocks, which need namespaces of our own and so need root.
//!
//! All nodes share one loopback interface. `shim.c` gives each process its own group id, by which
//! nftables tells who sent a packet, and its own offset from the wall clock.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::cluster::{Node, run};

/// The kernel's highest process id, as in `shim.c`.
const PIDS: u64 = 1 << 22;

/// Wraps a command so that it gets a network of its own, and all that it starts ends with it.
pub fn isolated(program: &Path) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    // The shell stays, as the namespace's first process, to reap orphans.
    command.args(["bash", "-c", "ip link set lo up && \"$@\"; exit $?", "init"]).arg(program);
    command
}

/// Which packets a partition loses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    /// Those that the victims send.
    Out,
    /// Those that are sent to the victims.
    In,
    /// Both.
    Both,
}

pub(crate) struct Isolation {
    shim: PathBuf,
    clocks: PathBuf,
    partitions: u32,
}

impl Isolation {
    pub fn prepare(folder: &Path) -> Result<Self> {
        let interfaces = run(Command::new("ip").args(["-oneline", "link", "show", "up"]))?;
        let alone = interfaces.lines().count() == 1 && std::os::unix::process::parent_id() == 1;
        ensure!(alone, "network faults may only run in a namespace of their own");
        let (source, shim, clocks) = (folder.join("shim.c"), folder.join("shim.so"), folder.join("clocks"));
        fs::write(&source, include_str!("shim.c"))?;
        run(Command::new("cc").args(["-shared", "-fPIC", "-O2", "-o"]).args([&shim, &source]))?;
        File::create(&clocks)?.set_len(PIDS * 4)?;
        Ok(Self { shim, clocks, partitions: 0 })
    }

    pub fn environment(&self) -> Vec<(&'static str, String)> {
        let text = |path: &Path| path.display().to_string();
        vec![("LD_PRELOAD", text(&self.shim)), ("PAGEFOLD_AUDIT_CLOCKS", text(&self.clocks))]
    }

    pub fn set_clock(&self, node: &Node, skew_seconds: i32) -> Result<()> {
        let slot = u64::from(node.pid.unwrap_or_default()) * 4;
        Ok(File::options().write(true).open(&self.clocks)?.write_all_at(&skew_seconds.to_ne_bytes(), slot)?)
    }

    /// Silently drops packets between the victims and `others`, or everyone else. It replaces the last partition.
    ///
    /// A packet does not say which process will receive it. So each side sets a bit on the connections that it
    /// sends on, and a connection with both bits crosses the partition. The upper bits expire old marks.
    pub fn partition(
        &mut self,
        victims: &[Node],
        others: Option<&[Node]>,
        direction: Direction,
    ) -> Result<()> {
        let groups = |nodes: &[Node]| {
            let pids: Vec<_> = nodes.iter().filter_map(|node| Some(node.pid?.to_string())).collect();
            format!("{{ {} }}", pids.join(", "))
        };
        let near = groups(victims);
        let far = others.map_or(format!("!= {near}"), groups);
        self.partitions += 1;
        let (fresh, crossing) = (self.partitions << 2, self.partitions << 2 | 3);
        let lose = |side: &str| format!("meta skgid {side} ct mark {crossing} meta mark set 1");
        let outgoing = if direction == Direction::In { String::new() } else { lose(&near) };
        let incoming = if direction == Direction::Out { String::new() } else { lose(&far) };
        nft(&format!(
            "flush ruleset
            table inet partition {{
                chain sent {{
                    type filter hook output priority 0;
                    ct mark & 0xfffffffc != {fresh} ct mark set {fresh}
                    meta skgid {near} ct mark set ct mark | 1
                    meta skgid {far} ct mark set ct mark | 2
                    {outgoing}
                    {incoming}
                }}
                chain received {{
                    type filter hook input priority 0;
                    meta mark 1 drop
                }}
            }}"
        ))
    }

    /// The kernel must go on following connections. If it missed part of one, it would take the rest for
    /// invalid and give it no mark, so that the busiest connections would pass through the next partition.
    pub fn heal(&self) -> Result<()> {
        nft("flush ruleset
            table inet partition {
                chain sent {
                    type filter hook output priority 0;
                    ct mark 0 accept
                }
            }")
    }

    /// Resets the open connections of some nodes, or of all, and discards whatever they had yet to deliver.
    pub fn reset_connections(&self, of: Option<&[Node]>) -> Result<()> {
        let mut filter = Vec::new();
        if let Some(nodes) = of {
            let sockets = run(Command::new("ss").args(["--tcp", "--listening", "--numeric", "--processes"]))?;
            let owned = |line: &&str| {
                nodes.iter().filter_map(|node| node.pid).any(|pid| line.contains(&format!("pid={pid},")))
            };
            let addresses = sockets.lines().filter(owned).filter_map(|line| line.split_whitespace().nth(3));
            filter.extend(addresses.map(|address| format!("src {address}")));
            if filter.is_empty() {
                return Ok(());
            }
        }
        let mut kill = Command::new("ss");
        kill.args(["--kill", "--tcp", "--numeric", "state", "established"])
            .args(filter.join(" or ").split_whitespace());
        run(&mut kill).map(drop)
    }
}

fn nft(rules: &str) -> Result<()> {
    run(Command::new("nft").arg(rules)).map(drop)
}
