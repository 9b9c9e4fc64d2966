//! Running a Ceph OSD, which holds copies of packs.
//!
//! Ceph trusts whatever an OSD says about the time when it was last up. One with an old disk, and
//! one that was down, would together agree on a history without the latest writes. So:
//!
//! - An empty disk gets a new id. Ceph then waits for someone who has the data, and the old id is
//!   forgotten only when all copies have been made again.
//! - A disk with data starts freely only once every placement group answers without it.
//! - Otherwise the [`guard`] goes up first, and a disk that is known to be old waits for the others.
//! - A disk that cannot start is given up if it is damaged, and two others have agreed on every placement group that it had.
//! - A disk that cannot be written is kept, and the guard waits for it if it may have the only current copy.
//! - A disk that the monitors do not know is never touched. It is they that have lost their data.
//! - Nor is a sound disk of another node's.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::disk::{self, SMALLEST_BYTES};
use super::gateway::INDEX_POOL;
use super::guard::{self, USUAL_COPIES};
use super::keys::daemon_keyring;
use super::map::{Group, OsdEntry, OsdId, OsdMap, Placement, family};
use super::query::CephQuery;
use super::{SETUP_LIMIT, ask, daemon, program, racks, release, tell};
use crate::erasure::{Cover, Erasure, Evidence, Failures, judge};
use crate::node::{Node, Service};
use crate::plan::Role;
use crate::{control, files, process};

/// After this many failed starts in a row, its disk is given up if the others can spare it.
const TRIES: u32 = 3;
const SEVERAL_REPORTS: Duration = Duration::from_secs(5);
/// How long it waits for the others to take over its share, before it asks for the guard instead.
const TAKEOVER_LIMIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Osd {
    /// An epoch from just before its latest start.
    started_at: AtomicU64,
    /// The epoch at which it had last been marked down, when we last looked.
    seen_down_at: AtomicU64,
    /// Since when it has been waiting for leave to start.
    waiting_since: Mutex<Option<Instant>>,
    /// Whether its disk has passed a check since it began to fail. A check can take hours, so one is enough.
    is_examined: AtomicBool,
}

impl Osd {
    /// The check of a disk takes long, so it comes last.
    async fn judge_named_disk(&self, node: &Node, me: &OsdEntry, failures: Failures) -> Option<Erasure> {
        let is_failing = failures.count >= TRIES;
        let was_examined = self.is_examined.fetch_and(is_failing, Ordering::Relaxed);
        if !is_failing || was_examined || !is_spare(node, me).await {
            return None;
        }
        let evidence = disk::examine(node).await?;
        self.is_examined.store(evidence == Evidence::Unproven, Ordering::Relaxed);
        judge(evidence, Cover::spare_if(is_spare(node, me).await))
    }

    /// Ceph's timers wait on the wall clock. After that is set back, an OSD can run on for as long
    /// without rejoining when it is marked down, and without reporting.
    async fn has_dropped_out(&self, node: &Node) -> Result<bool> {
        if !node.links.are_calm() {
            return Ok(false);
        }
        let warnings: Vec<String> = CephQuery::Warnings.request(node).await?;
        if !warnings.iter().any(|name| name == "OSD_DOWN" || name.starts_with("PG_")) {
            return Ok(false);
        }
        let map = OsdMap::fetch(node).await?;
        let me = identity(node, &map).context("it has no id")?;
        if !me.is_up() {
            // One that keeps being marked down also keeps coming back, so the fault is somebody else's.
            let is_stuck = self.seen_down_at.swap(me.down_at, Ordering::Relaxed) == me.down_at;
            return Ok(is_stuck && me.down_at > self.started_at.load(Ordering::Relaxed));
        }
        let before: BTreeMap<OsdId, u64> = CephQuery::ReportCounts.request(node).await?;
        sleep(SEVERAL_REPORTS).await;
        let after = CephQuery::ReportCounts.request(node).await?;
        // If nobody's reports arrive, the manager is to blame.
        Ok(before != after && before.get(&me.id) == after.get(&me.id))
    }
}

#[async_trait]
impl Service for Osd {
    async fn prepare(&self, node: &Node, failures: Failures) -> Result<Command> {
        release::check(node).await?;
        let classes = release::class_folder(node).await?;
        let map = mark_down(node, false).await?;
        disk::check_not_foreign(node, &map)?;
        if failures.count > 0 || identity(node, &map).is_none() {
            restore_small_files(node).await;
        }
        let id = match identity(node, &map) {
            Some(me) => match self.judge_named_disk(node, me, failures).await {
                Some(erasure) => format_disk(node, &map, &erasure).await?,
                None => {
                    let waited = self.waiting_since.lock().get_or_insert_with(Instant::now).elapsed();
                    admit(node, &map, me, waited).await?;
                    me.id
                }
            },
            None => {
                let erasure = judge_nameless_disk(node, &map).await?;
                if identities(node, &map).next().is_none() && map.has_pool(INDEX_POOL) {
                    check_may_take_share(node, &map).await?;
                }
                format_disk(node, &map, &erasure).await?
            }
        };
        for osd in identities(node, &map).filter(|osd| osd.is_in() != (osd.id == id)) {
            tell(node, &format!("osd {} {}", if osd.id == id { "in" } else { "out" }, osd.id)).await?;
        }
        *self.waiting_since.lock() = None;
        self.started_at.store(map.epoch, Ordering::Relaxed);
        let mut command = daemon(node, "ceph-osd");
        command.args(["--id", &id.to_string(), "--osd-data"]).arg(node.folder());
        command.arg("--osd-class-dir").arg(classes);
        command.arg("--keyring").arg(daemon_keyring(node, "osd", &id.to_string()).await?);
        Ok(command)
    }

    fn check_writable(&self, node: &Node) -> Result<()> {
        let probe = node.folder().join("writable");
        files::replace(&probe, b"yes").and_then(|()| files::remove(&probe))
    }

    async fn stand_aside(&self, node: &Node) -> Result<()> {
        mark_down(node, true).await.map(drop)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        let (map, placement) = tokio::try_join!(OsdMap::fetch(node), Placement::fetch(node))?;
        check_copies(node, &map, &placement)
    }

    async fn restart_reason(&self, node: &Node) -> Result<Option<&'static str>> {
        Ok(self.has_dropped_out(node).await?.then_some("it dropped out and did not come back"))
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        let map = OsdMap::fetch(node).await?;
        let me = joined(node, &map)?;
        disk::note_monitors(node, &map)?;
        let placement = Placement::fetch(node).await?;
        if guard::is_up(&map) {
            guard::check(node, &map, &placement).await?;
        }
        if guard::is_up(&map) || me.is_suspect() {
            CephQuery::LowerGuard.request::<()>(node).await?;
        }
        check_copies(node, &map, &placement)?;
        // Only now, since a move gives placement groups to newcomers.
        if racks::place_own_machine(node).await? {
            sleep(SEVERAL_REPORTS).await;
            bail!("its machine has changed racks, so copies are being moved");
        }
        for old in identities(node, &map).filter(|osd| osd.id != me.id) {
            ensure!(
                placement.all_since(me.up_from, Group::is_clean),
                "its old disk's data is still being copied"
            );
            tell(node, &format!("osd purge {} --yes-i-really-mean-it", old.id)).await?;
        }
        Ok(())
    }
}

/// Tells the monitors that a stopped OSD is down, and whether its disk is unwritable. Returns the map that says so.
async fn mark_down(node: &Node, is_unwritable: bool) -> Result<OsdMap> {
    let map = OsdMap::fetch(node).await?;
    let verb = if is_unwritable { "set-group" } else { "unset-group" };
    let mut changes = Vec::new();
    for osd in identities(node, &map) {
        // After a power loss nobody is left to report that it is down.
        changes.extend(osd.is_up().then(|| format!("osd down {}", osd.id)));
        // An id that it has given up holds nobody up.
        let is_due = osd.is_unwritable() != is_unwritable && (osd.is_in() || !is_unwritable);
        changes.extend(is_due.then(|| format!("osd {verb} noin osd.{}", osd.id)));
    }
    for change in &changes {
        tell(node, change).await?;
    }
    if changes.is_empty() { Ok(map) } else { OsdMap::fetch(node).await }
}

fn identities<'a>(node: &Node, map: &'a OsdMap) -> impl Iterator<Item = &'a OsdEntry> {
    let family = family(&node.plan, &node.me);
    map.osds.iter().filter(move |osd| osd.family() == family)
}

/// Who the disk says it is. `None` if it is empty, or was replaced and forgotten long ago.
fn identity<'a>(node: &Node, map: &'a OsdMap) -> Option<&'a OsdEntry> {
    let uuid = disk::uuid(node)?;
    identities(node, map).find(|osd| osd.uuid == uuid && node.folder().join("ready").exists())
}

fn joined<'a>(node: &Node, map: &'a OsdMap) -> Result<&'a OsdEntry> {
    identity(node, map).filter(|me| me.is_up()).context("the monitors do not count it as up")
}

fn check_copies(node: &Node, map: &OsdMap, placement: &Placement) -> Result<()> {
    let me = joined(node, map)?;
    // A copy that is missing because another node is down is reported there, and not by all who share with it.
    let families: Vec<_> = node.cell().with_role(Role::Osd).map(|osd| family(&node.plan, osd)).collect();
    let is_another_down =
        map.osds.iter().any(|osd| osd.is_in() && !osd.is_up() && families.contains(&osd.family()));
    let lacks_only_anothers = |group: &Group| {
        let has_mine = group.is_active() && group.is_whole() && group.acting.contains(&me.id);
        is_another_down && group.is("undersized") && has_mine
    };
    let current = |group: &Group| match (group.reported_epoch >= me.up_from, group.up.contains(&me.id)) {
        (true, true) => group.is_clean() || lacks_only_anothers(group),
        (true, false) => true,
        (false, is_mine) => !is_mine && group.is("stale"),
    };
    let behind = placement.groups.iter().filter(|group| !current(group)).count();
    ensure!(behind == 0, "{behind} placement groups do not have their three copies yet");
    Ok(())
}

/// Returns once it is safe for a disk that may be old to start.
async fn admit(node: &Node, map: &OsdMap, me: &OsdEntry, waited: Duration) -> Result<()> {
    if me.up_from == 0 || map.pools.is_empty() || node.is_overridden() {
        return Ok(());
    }
    // With too few OSDs to work there are no reports to wait for.
    if map.count_up() >= USUAL_COPIES.into() && !guard::is_up(map) {
        let placement = Placement::fetch(node).await?;
        if placement.all_since(me.down_at, |group| group.is_active() && !group.acting.contains(&me.id)) {
            return Ok(());
        }
        let has_two =
            |group: &Group| group.acting.iter().filter(|id| map.is_up(**id)).count() >= USUAL_COPIES.into();
        let is_needed = map.osds.iter().any(|other| other.id != me.id && !other.is_up())
            && !placement.all_since(0, has_two);
        // A group that is stuck may have nothing to do with this OSD.
        let is_overdue = node.machine().rack.is_some() && waited > TAKEOVER_LIMIT;
        ensure!(
            is_needed || is_overdue,
            "its disk may be old, so the other OSDs must first take over its share"
        );
    }
    if !me.is_in() {
        check_may_take_share(node, map).await?;
    }
    guard::request(node, me.id).await?;
    // The guard trusts that the third OSD will come, but that one's disk may be damaged.
    let is_known_elsewhere = all_groups_without(node, me, Group::has_history).await;
    ensure!(
        is_known_elsewhere || !is_known_to_be_old(node, me).await?,
        "its disk is old, so all copies must be compared without it first"
    );
    Ok(())
}

/// An OSD that has no share, being new or marked out, could stand in for the one that the guard is waiting for.
async fn check_may_take_share(node: &Node, map: &OsdMap) -> Result<()> {
    if let Some(absent) = map.osds.iter().find(|osd| osd.is_in() && !osd.is_up() && osd.up_from > 0) {
        ensure!(
            Placement::fetch(node).await?.all_since(absent.down_at, Group::is_active),
            "it has no share, and takes none while placement groups may be waiting for osd.{}",
            absent.id
        );
    }
    Ok(())
}

/// Whether the disk lacks a map that the OSD has told the monitors it had. Not every old disk does.
async fn is_known_to_be_old(node: &Node, me: &OsdEntry) -> Result<bool> {
    #[derive(Deserialize)]
    struct Superblock {
        current_epoch: u64,
    }
    let mut read = program(node, "ceph-objectstore-tool");
    read.args(["--no-mon-config", "--op", "dump-super", "--data-path"]).arg(node.folder());
    // Its exit status is not 0 even if it succeeds.
    let superblock =
        serde_json::from_slice::<Superblock>(&process::run(&mut read, SETUP_LIMIT).await?.stdout);
    match superblock {
        Ok(superblock) => Ok(superblock.current_epoch < me.up_thru),
        Err(_) if disk::fails_to_mount(node).await => Ok(false),
        Err(why) => Err(why).context("`ceph-objectstore-tool` does not tell whether its disk is old"),
    }
}

/// The files beside an OSD's data only repeat the label at its start, so losing them loses nothing.
async fn restore_small_files(node: &Node) {
    let block = node.folder().join("block");
    if block.exists() {
        let mut restore = program(node, "ceph-bluestore-tool");
        restore
            .args(["prime-osd-dir", "--no-mon-config", "--dev"])
            .arg(block)
            .arg("--path")
            .arg(node.folder());
        // If the label is damaged too, the disk is replaced in due course.
        let _ = process::output(&mut restore, SETUP_LIMIT).await;
    }
}

/// Whether two whole copies of everything exist elsewhere.
async fn is_spare(node: &Node, me: &OsdEntry) -> bool {
    all_groups_without(node, me, |group| group.is_whole() && group.acting.len() >= USUAL_COPIES.into()).await
}

/// A disk with data but no identity is too damaged to say who it is, has been replaced, or is not this node's.
async fn judge_nameless_disk(node: &Node, map: &OsdMap) -> Result<Erasure> {
    const NEEDED: &str = "its disk is damaged, and is kept until two others have all that it had";
    const UNPROVEN: &str = "its disk does not say that it is this node's, and nothing proves it damaged, so it is kept \
        as it is; mount the right disk there, or empty the folder";
    let (uuid, own) = (disk::uuid(node), family(&node.plan, &node.me));
    let is_own = uuid.map(|uuid| uuid.as_u64_pair().0 == own);
    let is_listed = map.osds.iter().any(|osd| Some(osd.uuid) == uuid);
    let is_half_made = identities(node, map).any(|osd| osd.up_from == 0)
        && !disk::has_been_used(node)
        && is_own != Some(false);
    if is_half_made || !node.folder().join("block").try_exists()? {
        return judge(Evidence::Empty, Cover::Needed).context(NEEDED);
    }
    let last = identities(node, map).max_by_key(|osd| osd.up_from).context(disk::FOREIGN)?;
    ensure!(is_spare(node, last).await, NEEDED);
    let evidence = match (is_own, is_listed) {
        (Some(true), false) => Evidence::Disowned,
        (Some(false), true) => Evidence::Foreign,
        _ => disk::examine(node).await.context(UNPROVEN)?,
    };
    judge(evidence, Cover::spare_if(is_spare(node, last).await)).context(UNPROVEN)
}

/// Whether every placement group has passed a test on other OSDs, since this one went down.
async fn all_groups_without(node: &Node, me: &OsdEntry, test: impl Fn(&Group) -> bool) -> bool {
    let elsewhere = |group: &Group| test(group) && !group.acting.contains(&me.id);
    Placement::fetch(node).await.is_ok_and(|placement| placement.all_since(me.down_at, elsewhere))
}

async fn format_disk(node: &Node, map: &OsdMap, erasure: &Erasure) -> Result<OsdId> {
    #[derive(Deserialize)]
    struct Created {
        osdid: OsdId,
    }
    // Ceph 16's monitors have been seen to crash when an OSD is added while all others are down.
    let founding = map.osds.iter().all(|osd| osd.up_from == 0);
    ensure!(
        founding || map.osds.iter().any(OsdEntry::is_up),
        "its disk is empty, so another OSD must start first"
    );

    if !founding {
        tracing::warn!("{} has an empty or unusable disk, and is refilled under a new id", node.me.name);
    }
    let size = share_of_disk(node)?;
    control::erase(node, erasure).await?;
    // The same until the disk has come up, so that a command which timed out and is repeated makes no second id.
    let generation = identities(node, map).map(|osd| osd.up_from).max().unwrap_or(0);
    let uuid = Uuid::from_u64_pair(family(&node.plan, &node.me), generation);
    let Created { osdid } = ask(node, &format!("osd new {uuid}")).await?;
    if let Err(why) = disk::format(node, &node.folder(), osdid, uuid, size).await {
        // Without its id, what is left would look like a disk from other monitors.
        control::erase(node, erasure).await?;
        tell(node, &format!("osd purge {osdid} --yes-i-really-mean-it")).await?;
        return Err(why.context("its disk cannot be formatted"));
    }
    Ok(osdid)
}

/// Nine tenths of the file system, divided among the OSDs that are on it.
fn share_of_disk(node: &Node) -> Result<u64> {
    let device = fs::metadata(node.folder())?.dev();
    let sharing = node.cell().with_role(Role::Osd).filter(|osd| {
        let folder = fs::metadata(node.machine().data.join(&osd.name));
        osd.machine == node.me.machine && folder.ok().is_none_or(|folder| folder.dev() == device)
    });
    let disk = rustix::fs::statvfs(node.folder())?;
    let share = disk.f_blocks * disk.f_frsize / 10 * 9 / sharing.count() as u64;
    Ok(share.max(SMALLEST_BYTES).next_multiple_of(1 << 20))
}
