//! Running a Ceph monitor.
//!
//! The monitors agree by Paxos, and an old disk misleads them just as it does etcd, so the same
//! rule admits them. One that starts empty copies another's store before it joins an election.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use parking_lot::Mutex;
use serde_json::Value;
use tempfile::NamedTempFile;
use tokio::process::Command;
use tokio::time::sleep;
use uuid::Uuid;

use super::keys::restore_monitor_keyring;
use super::voters::{self, Quorum};
use super::{ASK_LIMIT, SETUP_LIMIT, ask, daemon, election, guard, outages, program, racks, release, tell};
use crate::erasure::{Cover, Erasure, Evidence, Failures, Trial, judge};
use crate::leadership::{self, BrokenLink, Voter};
use crate::node::{Node, Service};
use crate::plan::{NodePlan, Role};
use crate::process::ToolFailure;
use crate::rejoin::{Admission, Disk, Position, Remains};
use crate::report;
use crate::{control, files, process};

const TIDY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Monitor {
    trial: Mutex<Trial>,
}

#[async_trait]
impl Service for Monitor {
    async fn prepare(&self, node: &Node, failures: Failures) -> Result<Command> {
        release::check(node).await?;
        // A change is committed only once every monitor in the quorum has accepted it.
        let change = format!("config-key set pagefold/proof {}", Uuid::new_v4());
        let admission = node.admission(|| async { tell(node, &change).await.map(drop) }).await?;
        check_not_foreign(node).await?;
        if admission == Admission::Covered {
            announce_address(node).await?;
        }
        let evidence = match is_empty(node) {
            Ok(true) => Evidence::Empty,
            // A power loss may have left it half made.
            Ok(false) if admission == Admission::Founding && failures.count > 0 => Evidence::Empty,
            Ok(false) => control::weigh(node, &self.trial, failures, run_control(node)).await,
            Err(error) if files::is_damage(&error) => Evidence::Damaged,
            Err(error) => return Err(error).context("its folder cannot be read"),
        };
        if let Some(erasure) = judge(evidence, Cover::spare_if(admission == Admission::Covered)) {
            format_store(node, &erasure).await?;
        }
        restore_monitor_keyring(node)?;
        let mut command = daemon(node, "ceph-mon");
        command.args(["--id", &node.me.name, "--mon-data"]).arg(node.folder());
        // Without one it ignores `ceph tell`.
        command.arg(format!("--admin-socket={}", admin_socket(node)));
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        joined(node).await?.check_count()
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        voters::remove_retired(node, &joined(node).await?).await?;
        node.mark_founded(None)?;
        note_address(node)?;
        if node.cell().spans_racks() { racks::spread(node).await } else { Ok(()) }
    }

    fn time_limit(&self) -> Duration {
        Duration::from_secs(600)
    }

    async fn maintain(&self, node: &Node) -> Infallible {
        let lead = leadership::keep_group_whole(node, self);
        tokio::join!(
            lead,
            election::drop_stale_reports(node),
            outages::keep_watching(node),
            keep_tidying(node)
        )
        .0
    }

    /// A forgotten election does no harm here: a leader commits nothing without all of its quorum.
    async fn disk(&self, node: &Node) -> Result<Disk> {
        release::check(node).await?;
        let store = node.folder().join("store.db");
        let copy = tokio::task::spawn_blocking(move || copy_store(&store)).await??;
        let state = node.state.borrow().clone();
        // Its counters say nothing of these monitors.
        if !state.settled && !is_empty(node).unwrap_or(true) && is_foreign(node, copy.path()).await? {
            return Ok(Disk::default());
        }
        match read_counters(node, copy.path()).await {
            Ok(disk) if is_empty(node).unwrap_or(true) => Ok(Disk { position: Position::Empty, ..disk }),
            // A monitor that works has a sound store, whatever became of our copy.
            Err(why) if why.is::<ToolFailure>() && (state.failing || !state.alive) => {
                Ok(Disk { remains: read_remains(node, copy.path()).await?, ..Disk::default() })
            }
            read => read,
        }
    }
}

#[async_trait]
impl Voter for Monitor {
    /// The third needs the peer's vote, so there is no point unless the peer can give it.
    async fn should_step_down(&self, node: &Node, link: BrokenLink<'_>) -> Result<bool> {
        if !election::leads_only(node, link.third).await? {
            return Ok(false);
        }
        let peer = report::replica_position(&node.links, link.peer).await?;
        Ok(peer.running && peer.disk.position != Position::Empty)
    }

    async fn follows(&self, node: &Node) -> Result<bool> {
        election::follows(node).await
    }

    async fn step_down(&self, node: &Node, _: BrokenLink<'_>) -> Result<()> {
        election::step_down(node).await;
        Ok(())
    }
}

async fn joined(node: &Node) -> Result<Quorum> {
    let quorum = Quorum::look(node).await?;
    ensure!(quorum.has(&node.me.name), "it is not part of the monitors' majority");
    Ok(quorum)
}

async fn keep_tidying(node: &Node) -> Infallible {
    let mut permits = Vec::new();
    loop {
        sleep(TIDY_INTERVAL).await;
        let tidied = async {
            voters::remove_retired(node, &Quorum::look(node).await?).await?;
            guard::revoke_abandoned(node, &mut permits).await
        };
        if let Err(why) = tidied.await {
            tracing::debug!("a retired monitor or a permit may be left for now: {why:#}");
        }
    }
}

/// Relative to its machine's folder, since a socket's path must be short.
pub fn admin_socket(node: &Node) -> String {
    format!("logs/{}.asok", node.me.name)
}

/// The last change that a store knows to be committed, and the last that it has accepted.
async fn read_counters(node: &Node, store: &Path) -> Result<Disk> {
    if fs::read_dir(store)?.next().is_none() {
        return Ok(Disk::default());
    }
    let committed = counter(node, store, "last_committed").await?;
    if committed == 0 {
        return Ok(Disk { position: Position::Founding, ..Disk::default() });
    }
    let position = Position::At(committed, committed.max(counter(node, store, "pending_v").await?));
    // A monitor that has only accepted the last committed change will still propose it again.
    Ok(Disk { position, term: 0, remains: Remains { reach: position, committed: Some((0, committed)) } })
}

/// Repairs the copy of a damaged store. That may drop anything, so it is good for its counters alone.
async fn read_remains(node: &Node, copy: &Path) -> Result<Remains> {
    let mut repair = program(node, "ceph-kvstore-tool");
    repair.arg("rocksdb").arg(copy).arg("destructive-repair");
    let repaired = async {
        process::output(&mut repair, ASK_LIMIT).await?;
        read_counters(node, copy).await
    };
    match repaired.await {
        Err(why) if why.is::<ToolFailure>() => Ok(Remains::default()),
        repaired => Ok(repaired?.remains),
    }
}

fn is_empty(node: &Node) -> io::Result<bool> {
    let has = |file| files::exists(&node.folder().join(file));
    Ok(!has("kv_backend")? || !has("store.db/CURRENT")?)
}

/// Whether the copy of a store says that it is another cluster's, or another cell's.
async fn is_foreign(node: &Node, copy: &Path) -> Result<bool> {
    let cluster = match value(node, copy, "monitor", "cluster_uuid").await {
        Err(why) if why.is::<ToolFailure>() => None,
        read => read?.and_then(|text| Uuid::try_parse_ascii(text.trim_ascii()).ok()),
    };
    Ok(cluster.is_some_and(|id| id != node.cell().id()))
}

/// Fails if its store is another cluster's. A monitor refuses that just as it does a damaged one.
async fn check_not_foreign(node: &Node) -> Result<()> {
    if files::unless_damaged(is_empty(node))? {
        return Ok(());
    }
    let store = node.folder().join("store.db");
    let copy = tokio::task::spawn_blocking(move || copy_store(&store)).await??;
    ensure!(
        !is_foreign(node, copy.path()).await?,
        "its folder has the data of another cluster's monitor, or another cell's, and is kept as it is; \
         mount the right disk there, or empty it"
    );
    Ok(())
}

/// Its machine, or the one that this replaces, may have had another address.
async fn announce_address(node: &Node) -> Result<()> {
    let (name, address) = (&node.me.name, node.plan.address(&node.me));
    let map: Value = ask(node, "mon dump").await?;
    let known = map["mons"].as_array().into_iter().flatten().find(|monitor| monitor["name"] == *name);
    let Some(listed) = known.and_then(|monitor| monitor["public_addrs"]["addrvec"][0]["addr"].as_str())
    else {
        return voters::announce_newcomer(node).await;
    };
    if listed != address {
        files::write_checked(&address_note(node), listed)?;
        tell(node, &format!("mon set-addrs {name} [v2:{address}]")).await?;
    }
    if !is_empty(node).unwrap_or(true)
        && files::read_checked(&address_note(node))?.is_some_and(|it| it != address)
    {
        copy_map(node).await.context("its store cannot be given its new address")?;
        note_address(node)?;
    }
    Ok(())
}

/// Has the address that its store has for it, so that a move which was interrupted is finished.
fn address_note(node: &Node) -> PathBuf {
    node.folder().join("address")
}

fn note_address(node: &Node) -> Result<()> {
    files::write_checked(&address_note(node), &node.plan.address(&node.me))
}

/// A monitor listens at the address that its own store has for it.
async fn copy_map(node: &Node) -> Result<()> {
    let map = NamedTempFile::new()?;
    process::output(program(node, "ceph").args(["mon", "getmap", "-o"]).arg(map.path()), ASK_LIMIT).await?;
    let mut inject = program(node, "ceph-mon");
    inject
        .args(["--id", &node.me.name, "--inject-monmap"])
        .arg(map.path())
        .arg("--mon-data")
        .arg(node.folder());
    process::output(&mut inject, SETUP_LIMIT).await.map(drop)
}

/// Runs a monitor of a cluster of its own, on a new folder and another port.
async fn run_control(node: &Node) -> Result<()> {
    let (scratch, [port]) = (files::scratch_in(&node.folder())?, control::free_ports(node)?);
    let (id, me) =
        (Uuid::new_v4(), NodePlan { name: format!("{}.control", node.me.name), port, ..node.me.clone() });
    let map = write_map(node, id, [&me]).await?;
    make_store(node, id, &me, map.path(), scratch.path()).await?;
    let socket = format!("logs/{}.asok", me.name);
    let mut command = daemon(node, "ceph-mon");
    command.args(["--id", &me.name, "--fsid", &id.to_string(), "--mon-data"]).arg(scratch.path());
    command.args([format!("--mon-host=[v2:{}]", node.plan.address(&me)), format!("--admin-socket={socket}")]);
    control::run(command, || async {
        let mut ask = program(node, "ceph");
        ask.current_dir(&node.machine().data).args(["--admin-daemon", &socket, "mon_status"]);
        let status: Value = serde_json::from_slice(&process::output(&mut ask, ASK_LIMIT).await?)?;
        ensure!(status["state"] == "leader", "it does not lead");
        Ok(())
    })
    .await
}

async fn format_store(node: &Node, erasure: &Erasure) -> Result<()> {
    let id = node.cell().id();
    let map = write_map(node, id, node.cell().with_role(Role::Mon).collect::<Vec<_>>()).await?;
    control::erase(node, erasure).await?;
    make_store(node, id, &node.me, map.path(), &node.folder()).await
}

async fn write_map(
    node: &Node,
    id: Uuid,
    monitors: impl IntoIterator<Item = &NodePlan>,
) -> Result<NamedTempFile> {
    let map = NamedTempFile::new()?;
    let mut list = program(node, "monmaptool");
    list.args(["--create", "--clobber", "--fsid", &id.to_string()]);
    list.args(release::cipher_flag(node).await?);
    for monitor in monitors {
        list.args(["--addv", &monitor.name, &format!("[v2:{}]", node.plan.address(monitor))]);
    }
    process::output(list.arg(map.path()), SETUP_LIMIT).await?;
    Ok(map)
}

async fn make_store(node: &Node, id: Uuid, me: &NodePlan, map: &Path, folder: &Path) -> Result<()> {
    let mut format = program(node, "ceph-mon");
    format.args(["--mkfs", "--id", &me.name, "--fsid", &id.to_string(), "--monmap"]).arg(map);
    format.arg("--mon-data").arg(folder);
    process::output(&mut format, SETUP_LIMIT).await.context("its store cannot be created").map(drop)
}

/// Ceph's tool locks and rewrites the store that it reads, so it gets a copy. RocksDB only appends
/// to its files, so the copy is sound if none came or went meanwhile.
fn copy_store(store: &Path) -> Result<tempfile::TempDir> {
    let list = || {
        let paths = fs::read_dir(store).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        files::unless_damaged::<BTreeSet<PathBuf>>(paths)
    };
    let files = list()?;
    let copy_to = |folder: &Path| {
        let copy = files::scratch_in(folder)?;
        for file in &files {
            files::unless_damaged(fs::copy(file, copy.path().join(file.strip_prefix(store)?)))?;
        }
        anyhow::Ok(copy)
    };
    // The others need word of this store even if the machine's disk is full or read-only.
    let copy = copy_to(&std::env::temp_dir()).or_else(|_| copy_to("/dev/shm".as_ref()))?;
    ensure!(files == list()?, "its store changed while it was being read");
    Ok(copy)
}

async fn counter(node: &Node, store: &Path, name: &str) -> Result<u64> {
    let Some(bytes) = value(node, store, "paxos", name).await? else { return Ok(0) };
    Ok(u64::from_le_bytes(bytes.as_slice().try_into()?))
}

async fn value(node: &Node, store: &Path, prefix: &str, name: &str) -> Result<Option<Vec<u8>>> {
    let value = store.join(name);
    let mut read = program(node, "ceph-kvstore-tool");
    read.arg("rocksdb").arg(store).args(["get", prefix, name, "out"]).arg(&value);
    match process::output(&mut read, ASK_LIMIT).await {
        Ok(_) => Ok(Some(fs::read(value)?)),
        Err(why) if why.to_string().ends_with(&format!("{name}) does not exist")) => Ok(None),
        Err(why) => Err(why.context("its store cannot be read")),
    }
}
