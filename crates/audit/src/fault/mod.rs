//! The fault injector.

mod damage;
pub mod isolation;
pub(crate) mod schedule;

use std::collections::HashSet;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::client::pool::Pool;
use crate::cluster::{Cluster, Node, TIMEOUT, run, wait_until};
use crate::record::{Mark, OWNER_SKEW, SKEW, now};
use isolation::{Direction, Isolation};
use schedule::{Action, Episode, Fault, Target};

/// A short outage comes again for this long.
const OUTAGES_LAST: Duration = Duration::from_secs(5);
/// Clients get back to work for this long between two outages.
const BETWEEN_OUTAGES: Duration = Duration::from_millis(700);
/// A slow node is stopped for this long at a time.
const SLOW_PAUSE: Duration = Duration::from_millis(45);
/// A node runs for this long on a damaged disk that it has not given up by itself.
const DAMAGE_LASTS: Duration = Duration::from_secs(3);

/// All that faults act on.
pub(crate) struct Injector {
    pub clients: Pool,
    pub cluster: Cluster,
    pub isolation: Option<Isolation>,
    /// Where a copy of a disk waits until it is old.
    pub old_disks: PathBuf,
}

impl Injector {
    /// Injects an episode's faults, lets them last, and lifts them.
    pub fn play(&mut self, mut episode: Episode, mark: &mut Mark) -> Result<()> {
        // Victims are chosen first, while the leader can still be asked who it is.
        let mut plan = Vec::new();
        for &fault in &episode.faults {
            let mut victims = self.choose(fault.1, &mut episode.rng)?;
            if fault.0 == Action::SplitBrain {
                victims.extend(self.choose(Target::Clients, &mut episode.rng)?);
            }
            plan.push((fault, victims));
        }
        let is_clock = |action| matches!(action, Action::ClockForward | Action::ClockBack);
        *mark = Mark {
            kinds: episode.faults.iter().map(Fault::to_string).collect(),
            victims: plan.iter().flat_map(|(_, victims)| victims).map(|node| node.name.clone()).collect(),
            start: now(),
            outage: episode.is_outage(),
            lost_disk: episode.faults.iter().any(|fault| fault.loses_disk()),
            wrong_clock: episode.faults.iter().any(|fault| is_clock(fault.0) && fault.1.role() == "server"),
            ..Mark::default()
        };
        for (fault, victims) in &plan {
            self.inject(*fault, victims, &mut episode.rng, mark)
                .with_context(|| format!("during {fault}"))?;
        }
        thread::sleep(episode.length);
        for (fault, victims) in plan.iter().rev() {
            self.lift(*fault, victims).with_context(|| format!("after {fault}"))?;
        }
        Ok(())
    }

    /// Each node has a group of its own, so this takes `CAP_SYS_RESOURCE`, which root in a container often lacks.
    pub fn can_fill_disks(&self) -> bool {
        self.isolation.is_some() && limit_files(&self.with_role("server"), None).is_ok()
    }

    fn with_role(&self, role: &str) -> Vec<Node> {
        self.cluster
            .nodes()
            .into_iter()
            .chain(self.clients.nodes())
            .filter(|node| node.role == role)
            .collect()
    }

    fn choose(&self, target: Target, rng: &mut Rng) -> Result<Vec<Node>> {
        let mut nodes = Vec::new();
        let found = wait_until(TIMEOUT, || {
            nodes = self.with_role(target.role());
            if matches!(target, Target::EtcdLeader | Target::EtcdFollower) {
                nodes.retain(|node| node.leads_etcd() == (target == Target::EtcdLeader));
            }
            !nodes.is_empty()
        });
        ensure!(found, "the cluster has no {target:?}");
        rng.shuffle(&mut nodes);
        if target == Target::Server {
            // Losing a server that owns nothing would prove little.
            let databases = self.clients.list_databases();
            let owner = self.cluster.owner(databases[rng.usize(..databases.len())]);
            nodes.sort_by_key(|node| node.address != owner);
        }
        if matches!(target, Target::Relay | Target::AllRelays) {
            let (databases, mut relays) = (self.clients.list_databases(), Vec::new());
            let is_found = wait_until(TIMEOUT, || {
                relays = self.cluster.relays(databases[rng.usize(..databases.len())]);
                nodes.iter().any(|node| node.address.as_ref().is_some_and(|it| relays.contains(it)))
            });
            ensure!(is_found, "no database has a relay");
            nodes.retain(|node| node.address.as_ref().is_some_and(|it| relays.contains(it)));
        }
        if target == Target::Clients {
            let mut databases = HashSet::new();
            nodes.retain(|node| databases.insert(node.name.split('-').next().map(str::to_owned)));
        }
        nodes.truncate(match target {
            Target::AllServers
            | Target::AllRelays
            | Target::AllEtcd
            | Target::AllOsds
            | Target::Everything
            | Target::Clients => nodes.len(),
            Target::EtcdMajority | Target::MonMajority => nodes.len() - 1,
            _ => 1,
        });
        Ok(nodes)
    }

    fn isolation(&mut self) -> Result<&mut Isolation> {
        self.isolation.as_mut().context("this fault needs an isolated round")
    }

    fn inject(
        &mut self,
        Fault(action, target): Fault,
        victims: &[Node],
        rng: &mut Rng,
        mark: &mut Mark,
    ) -> Result<()> {
        match action {
            Action::Kill if target == Target::Everything => self.cluster.kill(),
            Action::Restart if target == Target::Everything => self.cluster.stop()?,
            Action::Kill => signal(victims, Signal::KILL),
            Action::Restart => signal(victims, Signal::TERM),
            Action::Pause => signal(victims, Signal::STOP),
            Action::Outage(milliseconds) => {
                pause_repeatedly(victims, Duration::from_millis(milliseconds), BETWEEN_OUTAGES)
            }
            Action::Slow => pause_repeatedly(victims, SLOW_PAUSE, SLOW_PAUSE / 9),
            Action::DamagedDisk => {
                for node in victims {
                    self.while_unsupervised(node, |node| {
                        kill(node)?;
                        damage::inflict(&node.data, rng).map(|what| mark.victims.push(what))
                    })?;
                }
            }
            Action::DamagedInCrash => {
                self.cluster.kill();
                for node in victims {
                    mark.victims.push(damage::inflict(&node.data, rng)?);
                }
                self.cluster.start()?;
            }
            Action::KeepDown => {
                self.cluster.supervisor().signal(Signal::STOP);
                signal(victims, Signal::KILL);
            }
            Action::EmptyDisk => victims.iter().try_for_each(|node| self.swap_disk(node))?,
            Action::OldDisk => victims.iter().try_for_each(|node| self.copy_disk(node))?,
            Action::FullDisk => limit_files(victims, Some(0))?,
            Action::Cut(direction) => self.isolation()?.partition(victims, None, direction)?,
            Action::SplitBrain => self.isolation()?.partition(victims, None, Direction::Both)?,
            Action::CutFromEtcd | Action::LoseAnswers => {
                let (role, direction) = if action == Action::CutFromEtcd {
                    ("etcd", Direction::Both)
                } else {
                    ("client", Direction::Out)
                };
                let others = self.with_role(role);
                if !others.is_empty() {
                    self.isolation()?.partition(victims, Some(&others), direction)?;
                }
            }
            Action::CutFromServers(direction) => {
                let mut others = self.with_role("server");
                others.retain(|other| victims.iter().all(|it| it.name != other.name));
                if !others.is_empty() {
                    self.isolation()?.partition(victims, Some(&others), direction)?;
                }
            }
            Action::ResetConnections => {
                for _ in 0..10 {
                    self.isolation()?.reset_connections(None)?;
                    thread::sleep(Duration::from_millis(300));
                }
            }
            Action::ClockForward if target == Target::Server => self.set_clocks(victims, OWNER_SKEW)?,
            Action::ClockForward => self.set_clocks(victims, SKEW)?,
            Action::ClockBack => self.set_clocks(victims, -SKEW)?,
            Action::OldMajority | Action::EmptyMajority => {
                let [current, forgetful, absent, ..] = victims else {
                    anyhow::bail!("it takes three replicas")
                };
                if action == Action::OldMajority {
                    self.copy_disk(forgetful)?;
                }
                self.isolation()?.partition(std::slice::from_ref(absent), None, Direction::Both)?;
                // Ceph must first notice the absence, and then be given packs to store.
                thread::sleep(Duration::from_secs(if target == Target::AllOsds { 15 } else { 3 }));
                current.signal(Signal::STOP);
                self.swap_disk(forgetful)?;
                self.isolation()?.heal()?;
                thread::sleep(Duration::from_secs(5));
            }
        }
        Ok(())
    }

    fn lift(&mut self, Fault(action, target): Fault, victims: &[Node]) -> Result<()> {
        match action {
            Action::Kill | Action::Restart if target == Target::Everything => self.cluster.start()?,
            Action::Kill
            | Action::Restart
            | Action::EmptyDisk
            | Action::ResetConnections
            | Action::Slow
            | Action::Outage(_) => {}
            Action::DamagedDisk | Action::DamagedInCrash => {
                let mut health = Ok(());
                wait_until(TIMEOUT, || {
                    health = self.cluster.command(&["status"]).map(drop);
                    health.is_ok()
                });
                health.context("the cluster does not heal")?;
                // Damage may lie unnoticed, and nothing is promised if a later fault spoils a second disk.
                thread::sleep(DAMAGE_LASTS);
                victims.iter().try_for_each(|node| self.swap_disk(node))?;
            }
            Action::Pause | Action::OldMajority | Action::EmptyMajority => signal(victims, Signal::CONT),
            Action::KeepDown => self.cluster.supervisor().signal(Signal::CONT),
            Action::OldDisk => victims.iter().try_for_each(|node| self.swap_disk(node))?,
            Action::FullDisk => limit_files(victims, None)?,
            Action::Cut(_) | Action::CutFromServers(_) | Action::CutFromEtcd | Action::SplitBrain => {
                self.isolation()?.heal()?
            }
            Action::LoseAnswers => {
                // Without the reset, the kernel would still deliver the dead server's answers.
                signal(victims, Signal::STOP);
                self.isolation()?.reset_connections(Some(victims))?;
                signal(victims, Signal::KILL);
                self.isolation()?.heal()?;
            }
            Action::ClockForward | Action::ClockBack => self.set_clocks(victims, 0)?,
        }
        Ok(())
    }

    fn set_clocks(&mut self, victims: &[Node], skew: i32) -> Result<()> {
        victims.iter().try_for_each(|node| self.isolation()?.set_clock(node, skew))
    }

    /// Copies a disk as a crash at this moment would leave it.
    fn copy_disk(&self, node: &Node) -> Result<()> {
        fs::create_dir_all(&self.old_disks)?;
        self.while_unsupervised(node, |node| {
            node.signal(Signal::STOP);
            let copied =
                run(Command::new("cp").arg("-a").arg(&node.data).arg(self.old_disks.join(&node.name)));
            node.signal(Signal::CONT);
            copied.map(drop)
        })
    }

    /// Kills a node, and has it come back with the copy of its disk, or an empty one if no copy was made.
    fn swap_disk(&self, node: &Node) -> Result<()> {
        self.while_unsupervised(node, |node| {
            kill(node)?;
            if node.data.exists() {
                fs::remove_dir_all(&node.data)?;
            }
            let copy = self.old_disks.join(&node.name);
            Ok(if copy.exists() { fs::rename(copy, &node.data) } else { fs::create_dir(&node.data) }?)
        })
    }

    /// Acts on a node's present process, with the supervisor held so that it starts no other.
    fn while_unsupervised(&self, node: &Node, act: impl FnOnce(&Node) -> Result<()>) -> Result<()> {
        self.cluster.supervisor().signal(Signal::STOP);
        let present = self.cluster.nodes().into_iter().find(|present| present.name == node.name);
        let result = act(present.as_ref().unwrap_or(node));
        self.cluster.supervisor().signal(Signal::CONT);
        result
    }
}

fn signal(victims: &[Node], signal: Signal) {
    victims.iter().for_each(|node| node.signal(signal));
}

fn kill(node: &Node) -> Result<()> {
    node.signal(Signal::KILL);
    ensure!(wait_until(TIMEOUT, || !node.is_alive()), "{} survives SIGKILL", node.name);
    Ok(())
}

fn pause_repeatedly(victims: &[Node], length: Duration, between: Duration) {
    let start = Instant::now();
    while start.elapsed() < OUTAGES_LAST {
        signal(victims, Signal::STOP);
        thread::sleep(length);
        signal(victims, Signal::CONT);
        thread::sleep(between);
    }
}

/// With a limit of nothing every write to a file fails, which needs no file system of the node's own.
fn limit_files(victims: &[Node], bytes: Option<u64>) -> Result<()> {
    for pid in victims.iter().filter_map(|node| Pid::from_raw(node.pid? as i32)) {
        match prlimit(Some(pid), Resource::Fsize, Rlimit { current: bytes, maximum: None }) {
            // A full disk may well have ended it.
            Ok(_) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error).context("cannot limit a node's files"),
        }
    }
    Ok(())
}
