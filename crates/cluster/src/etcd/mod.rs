//! Running an etcd member.
//!
//! One with an empty or unusable disk never comes back as itself. It leaves the group, joins again
//! as a learner under a new identity, and gets its vote when it has caught up.

mod comparison;
mod frames;
pub mod funnels;
pub mod generation;
mod go_monitor;
mod identity;
pub mod kept;
mod origin;
pub mod refill;
mod release;
mod salvage;
mod slow_disk;
mod snapshots;
pub mod steal;
mod store;
mod structure;
mod stuck_leader;
mod turnover;
mod wal;

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use futures::future::select_ok;
use pagefold_store::etcd::{MAX_REQUEST_BYTES, MemberClient, QUOTA_BYTES};
use pagefold_store::{CommitStore, Etcd, MAX_WRITE_OPS, Write};
use parking_lot::Mutex;
use tokio::process::Command;
use tokio::task::spawn_blocking;

pub use self::origin::unchecked_copy;
pub use self::release::Release;
use self::salvage::Receiver;
pub use self::salvage::{Excerpt, excerpt};
pub use self::store::snapshot_index;
use self::wal::Tail;
pub use self::wal::has_deleted;
use crate::erasure::{Cover, Erasure, Evidence, Failures, Trial, judge};
use crate::leadership::{self, BrokenLink, Voter};
use crate::node::{Node, Service};
use crate::plan::{NodePlan, VOTERS};
use crate::rejoin::{Admission, Disk, FOREIGN, Lineage, Position};
use crate::{control, files, process, report};

/// journal/engines.md has the measurements behind these.
const SETTINGS: &[&str] = &[
    "--logger=zap",
    "--log-level=warn",
    "--enable-grpc-gateway=false",
    // A new leader within 0.6 s, and no election forced by a member that was merely cut off.
    "--heartbeat-interval=30",
    "--election-timeout=300",
    "--pre-vote",
    // The store is a log that is trimmed, and nobody reads its old revisions.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5s",
    // Raft's log stays in memory and on disk between snapshots.
    "--max-wals=2",
    // etcd's own check wants five quiet seconds. Ours is a write that the other two have just made.
    "--strict-reconfig-check=false",
];

/// A write is a chain of some twenty short steps, which collecting garbage and waking idle threads delay.
/// The environment overrides these.
const GO_SETTINGS: [(&str, &str); 3] = [("GOGC", "400"), ("GOMEMLIMIT", "1GiB"), ("GOMAXPROCS", "4")];

const BROKEN_STORE: &str = "the pages of its store are damaged, so it needs the other two to work";

pub struct Member {
    trial: Mutex<Trial>,
    supervised_since: Instant,
    stuck_leader: stuck_leader::Watch,
}

impl Default for Member {
    fn default() -> Self {
        Self { trial: Mutex::default(), supervised_since: Instant::now(), stuck_leader: Default::default() }
    }
}

#[async_trait]
impl Service for Member {
    async fn prepare(&self, node: &Node, failures: Failures) -> Result<Command> {
        let release = Release::parse(&process::release(node.me.role).await?.unwrap_or_default())?;
        written_by(node)?.map_or(Ok(()), |last| release.check_follows(&last))?;
        let others = node.plan.client_urls(node.plan.peers(&node.me));
        let others = Etcd::with_credentials(&others, &node.plan.credentials(node.machine()))?;
        // A write that changes nothing still goes through the log, after every earlier one.
        let admission =
            node.admission(|| async { Ok(others.write(vec![Write::default()]).await.map(drop)?) }).await?;
        let mut command = command(node, &node.me, &node.plan.peer_url(&node.me), &node.folder(), release);
        let mut group: Vec<&NodePlan> = node.plan.with_role(node.me.role).collect();
        let (mut way, mut generation) = (WayBack::AsItIs, String::new());
        match admission {
            Admission::Covered => {
                let starts = control::weigh(node, &self.trial, failures, run_control(node, release)).await;
                // To wait for the others is no failure of its own.
                way = way_back(node, starts).await.inspect_err(|_| node.went_down())?;
                if let WayBack::NewIdentity(erasure) = &way {
                    identity::check_streams_have_ended(node, self.supervised_since.elapsed())
                        .inspect_err(|_| node.went_down())?;
                    group = identity::replace(node, erasure).await?
                }
            }
            Admission::Founding => {
                clear_blank_folder(node).await?;
                generation = generation::choose(node).await.inspect_err(|_| node.went_down())?;
            }
            Admission::Needed { .. } if is_sole_survivor(node)? => {
                read_tail(node).await?.commit_all()?;
                command.arg("--force-new-cluster");
            }
            Admission::Needed { term } => {
                // This counts as a failed start, so the other two go on without it.
                ensure!(node.is_overridden() || !has_broken_store(node).await?, BROKEN_STORE);
                read_tail(node).await?.forgo_vote(term)?
            }
        }
        kept::let_go(&node.folder())?;
        write_files_again(node).await?;
        // Before it can be sent another. If this fails it is tried again, and logged, once the member runs.
        let _ = kept::hold(&node.folder());
        match way {
            WayBack::CopiedLog => refill::prepare_to_follow(node).await.inspect_err(|_| node.went_down())?,
            WayBack::CheckedStore => origin::accept_next(&node.folder())?,
            WayBack::AsItIs | WayBack::NewIdentity(_) => {}
        }
        // etcd reads these only when its folder is empty.
        let group: Vec<_> =
            group.iter().map(|it| format!("{}={}", it.name, node.plan.peer_url(it))).collect();
        command.args([
            "--initial-cluster",
            &group.join(","),
            "--initial-cluster-token",
            &format!("{}{generation}", node.plan.id),
        ]);
        command.args([
            "--initial-cluster-state",
            if admission == Admission::Founding { "new" } else { "existing" },
        ]);
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        let member = client(node, &node.me)?;
        let complaints = member.complaints().await?;
        ensure!(complaints.is_empty(), "{}", complaints.join("; "));
        if let Some(dispute) = node.state.borrow().dispute.clone() {
            bail!(dispute);
        }
        identity::check_count(
            node,
            &member.members().await.context("it is behind, or its group has no majority")?,
        )
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        if files::exists(&joining_mark(node))? {
            ask_for_vote(node).await?;
            confirm_current(node).await?;
            files::remove(&joining_mark(node))?;
        }
        confirm_current(node).await?;
        origin::accept_first(&node.folder())?;
        generation::note_group(node, client(node, &node.me)?.group_id().await?)
    }

    /// Long enough to copy the largest store that we allow.
    fn time_limit(&self) -> Duration {
        Duration::from_secs(120)
    }

    async fn maintain(&self, node: &Node) -> Infallible {
        tokio::join!(
            leadership::keep_group_whole(node, self),
            snapshots::keep_log_short(node),
            turnover::keep_log_young(node),
            go_monitor::keep_calm(node),
            steal::keep_lead_on_a_quick_machine(node),
            slow_disk::keep_lead_on_a_quick_disk(node)
        )
        .0
    }

    async fn until_in_the_way(&self, node: &Node) -> &'static str {
        self.stuck_leader.until_found(node).await;
        "it led its group, and its entries reached neither of the others"
    }

    async fn tend(&self, node: &Node) -> Infallible {
        kept::keep_tending(node).await
    }

    async fn find_damage(&self, node: &Node) -> &'static str {
        comparison::until_it_differs(node).await;
        "its keys or values differ from those of another member"
    }

    async fn disk(&self, node: &Node) -> Result<Disk> {
        disk(node).await
    }

    async fn lineage(&self, node: &Node) -> Result<Lineage> {
        let tail = read_tail(node).await?;
        // A founder's log has nothing of any group yet.
        let owner = tail.owner().filter(|_| tail.disk().reach() > Position::Founding);
        Ok(generation::lineage(node, owner.map(|owner| owner.group)))
    }

    async fn salvage(&self, node: &Node, source: &NodePlan) -> Result<()> {
        let folder = node.folder();
        let mut receiver = spawn_blocking(move || Receiver::open(&folder)).await??;
        while receiver.receive(report::excerpt(&node.links, source, receiver.next_index()).await?)? {
            let (name, index) = (&node.me.name, receiver.next_index());
            tracing::warn!("{name} has copied the damaged log of {} up to entry {index}", source.name);
        }
        Ok(())
    }
}

#[async_trait]
impl Voter for Member {
    async fn should_step_down(&self, node: &Node, _: BrokenLink<'_>) -> Result<bool> {
        Ok(client(node, &node.me)?.leads().await?)
    }

    async fn follows(&self, node: &Node) -> Result<bool> {
        confirm_current(node).await?;
        Ok(!client(node, &node.me)?.leads().await?)
    }

    /// The leader votes for its successor, so the group keeps its majority whatever state the peer is in.
    async fn step_down(&self, node: &Node, link: BrokenLink<'_>) -> Result<()> {
        hand_over(node, &client(node, &node.me)?, link.third).await
    }
}

/// Whether a busy member takes a large part of this machine.
fn has_few_cores() -> bool {
    std::thread::available_parallelism().is_ok_and(|cores| cores.get() <= 4)
}

async fn hand_over(node: &Node, leader: &MemberClient, successor: &NodePlan) -> Result<()> {
    let (members, url) = (leader.members().await?, node.plan.peer_url(successor));
    let member = members.iter().find(|member| member.peer_urls.contains(&url));
    Ok(leader.move_leader(member.with_context(|| format!("{} is not a member", successor.name))?.id).await?)
}

async fn disk(node: &Node) -> Result<Disk> {
    check_format(node)?;
    let may_be_joining = match files::exists(&joining_mark(node)) {
        Ok(true) => return Ok(Disk::default()),
        Err(error) if files::is_damage(&error) => true,
        told => told?,
    };
    // A leader sends an entry before it stores it, so its disk may lack one that it will yet commit.
    // One that has never had a majority does not answer at all.
    let state = node.state.borrow().clone();
    if state.settled || (state.alive && state.pid.is_some_and(process::is_paused)) {
        ensure!(!client(node, &node.me)?.leads().await?, "it still takes itself for the leader");
    }
    let folder = node.folder();
    let disk = spawn_blocking(move || read_disk(&folder)).await??;
    Ok(if may_be_joining { disk.unusable() } else { disk })
}

/// Fails if a member has files from a release that we don't know, as a later Pagefold may have run.
fn check_format(node: &Node) -> Result<()> {
    written_by(node)?.map_or(Ok(()), |release| Release::parse(&release).map(drop))
}

fn written_by(node: &Node) -> Result<Option<String>> {
    Ok(control::last_release(node)?.filter(|_| files::may_exist(&node.folder().join("member"))))
}

/// What a member's log says, and its store, which outlives a log that was cut short.
fn read_disk(folder: &Path) -> io::Result<Disk> {
    // First, since the member may be running, and its log must not seem to lag behind.
    let store = store::Roots::read(folder);
    let rootless = if store.is_none() { store::applied_by_any_root(folder) } else { None };
    let mut disk = Tail::read(folder)?.disk();
    let logged = if let Position::At(_, index) = disk.reach() { index } else { VOTERS as u64 };
    let applied = store.map(|store| store.applied(logged));
    if applied.as_ref().is_some_and(|applied| applied.contradicts_log) {
        disk.position = Position::Empty;
    }
    // Founders apply one entry for each other by themselves.
    if let Some(proved) = applied.map(|it| it.proved).or(rootless).filter(|proved| *proved > VOTERS as u64) {
        let (term, index) = disk.remains.committed.unwrap_or_default();
        disk.remains.committed = Some((term, index.max(proved)));
    }
    Ok(disk)
}

/// How a stopped member catches up with its group.
enum WayBack {
    AsItIs,
    /// It is far behind, but keeps its store, since that is the only one that can show what the other two have lost.
    CopiedLog,
    /// It is far behind, and may be sent the leader's store.
    CheckedStore,
    NewIdentity(Erasure),
}

/// For a member whose group works without it, given what its `starts` prove. Fails while it can neither catch up nor
/// be filled.
async fn way_back(node: &Node, starts: Evidence) -> Result<WayBack> {
    let found = match identity::examine(node).await? {
        Evidence::Foreign => bail!(FOREIGN),
        Evidence::Unproven if is_unusable(node).await? => Evidence::Damaged,
        found => found,
    };
    let needs_copy = found != Evidence::Unproven || !refill::can_follow_log(node).await?;
    let evidence = if found == Evidence::Unproven { starts } else { found };
    let is_sound = evidence == Evidence::Unproven;
    if is_sound {
        identity::announce_address(node).await?;
    }
    if is_sound && !needs_copy {
        return Ok(WayBack::AsItIs);
    }
    if is_sound && refill::is_last_witness(node).await? && refill::copy_log(node).await? {
        return Ok(WayBack::CopiedLog);
    }
    let has_source = refill::has_sound_source(node).await?;
    match judge(evidence, Cover::spare_if(has_source)) {
        Some(erasure) => Ok(WayBack::NewIdentity(erasure)),
        None if has_source => Ok(WayBack::CheckedStore),
        None if needs_copy => bail!(refill::DISPUTED),
        None => Ok(WayBack::AsItIs),
    }
}

/// For a member that has nothing of its group's: that has never worked, or has been founded anew.
async fn clear_blank_folder(node: &Node) -> Result<()> {
    erase(node, &judge(Evidence::Empty, Cover::Spare).context("its folder is needed")?).await
}

async fn erase(node: &Node, erasure: &Erasure) -> Result<()> {
    // A disk too damaged for that has nothing to give, and must still be replaced.
    if let Err(why) = kept::keep_before_erasing(&node.folder()) {
        tracing::warn!("the store of {} cannot be kept: {why:#}", node.me.name);
    }
    control::erase(node, erasure).await
}

/// The member may have stopped on a failed `fsync`. A file that can't be read is left for it to fail on.
async fn write_files_again(node: &Node) -> Result<()> {
    let folder = node.folder();
    let is_own = origin::unchecked_copy(&folder).is_none();
    let write = |path: &PathBuf| match pagefold_store::files::write_again(path) {
        Err(error) if files::is_damage(&error) && !is_readable(path) => Ok(()),
        written => written,
    };
    let written = spawn_blocking(move || wal::open_files(&folder)?.iter().try_for_each(write)).await?;
    written.context("its files cannot be written")?;
    if is_own { origin::accept(&node.folder(), origin::identity(&node.folder())) } else { Ok(()) }
}

fn is_readable(path: &Path) -> bool {
    File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink())).is_ok()
}

/// Exists from the moment that the disk is given up until the member has its vote again.
fn joining_mark(node: &Node) -> PathBuf {
    node.folder().join("joining")
}

async fn read_tail(node: &Node) -> Result<Tail> {
    let folder = node.folder();
    Ok(spawn_blocking(move || Tail::read(&folder)).await??)
}

/// Whether there is no use in trying to start with this disk.
async fn is_unusable(node: &Node) -> Result<bool> {
    let disk = disk(node).await?;
    Ok(disk.position == Position::Empty || disk.has_gap() || has_broken_store(node).await?)
}

async fn has_broken_store(node: &Node) -> Result<bool> {
    let folder = node.folder();
    Ok(spawn_blocking(move || structure::is_broken(&folder)).await??)
}

/// Whether an operator has said that the other two are lost for good.
fn is_sole_survivor(node: &Node) -> Result<bool> {
    Ok(files::read_text(&node.override_mark())?.is_some_and(|word| word.trim() == "alone"))
}

/// Succeeds if a node's member has applied all that its group has committed by now.
pub async fn confirm_current(node: &Node) -> Result<()> {
    Ok(client(node, &node.me)?.confirm_current().await?)
}

async fn ask_for_vote(node: &Node) -> Result<()> {
    // It answers only once it has applied the log up to its own arrival.
    client(node, &node.me)?.complaints().await?;
    let url = node.plan.peer_url(&node.me);
    let (peer, members) = group(node).await?;
    let me = members
        .iter()
        .find(|member| member.peer_urls.contains(&url))
        .context("its group does not list it")?;
    if me.is_learner {
        peer.promote(me.id).await?;
    }
    Ok(())
}

/// Another member that is up to date, and its list of the group.
async fn group(node: &Node) -> Result<(MemberClient, Vec<pagefold_store::etcd::Member>)> {
    let attempts = node.plan.peers(&node.me).map(|peer| {
        Box::pin(async move {
            let peer = client(node, peer)?;
            let members = peer.members().await?;
            anyhow::Ok((peer, members))
        })
    });
    Ok(select_ok(attempts).await?.0)
}

/// Runs a group of one on a new folder. It has other ports, so that nobody takes it for the member.
async fn run_control(node: &Node, release: Release) -> Result<()> {
    let (scratch, [port, peer_port]) = (files::scratch_in(&node.folder())?, control::free_ports(node)?);
    let me = NodePlan { port, ..node.me.clone() };
    let url = node.plan.etcd_url(&me, peer_port);
    let mut command = command(node, &me, &url, scratch.path(), release);
    command.args(["--initial-cluster", &format!("{}={url}", me.name)]);
    control::run(command, || async { Ok(client(node, &me)?.confirm_current().await?) }).await
}

fn command(node: &Node, me: &NodePlan, peer_url: &str, folder: &Path, release: Release) -> Command {
    let plan = &node.plan;
    let mut command = process::command("etcd");
    command
        .envs(GO_SETTINGS.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()))
        .args(SETTINGS)
        .args(release.free_pages_flag())
        .args(["--name", &me.name, "--data-dir"])
        .arg(folder);
    for flag in ["--listen-client-urls", "--advertise-client-urls"] {
        command.args([flag, &plan.client_urls([me])]);
    }
    command.args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]);
    if plan.has_etcd_tls() {
        let [authority, certificate, key] = node.machine().tls_files();
        for side in ["--", "--peer-"] {
            command
                .arg(format!("{side}client-cert-auth"))
                .arg(format!("{side}trusted-ca-file"))
                .arg(&authority);
            command
                .arg(format!("{side}cert-file"))
                .arg(&certificate)
                .arg(format!("{side}key-file"))
                .arg(&key);
        }
        // A machine with several addresses may call from any. Its certificate is proof enough.
        command.arg(release.any_address_flag());
    }
    command.arg(format!("--max-request-bytes={MAX_REQUEST_BYTES}"));
    if std::env::var_os("ETCD_QUOTA_BACKEND_BYTES").is_none() {
        command.arg(format!("--quota-backend-bytes={QUOTA_BYTES}"));
    }
    command.arg(format!("--snapshot-count={}", snapshots::ENTRIES));
    command.arg(format!("--max-txn-ops={MAX_WRITE_OPS}"));
    command.stdout(process::log_to(&node.log()));
    command
}

fn client(node: &Node, member: &NodePlan) -> Result<MemberClient> {
    Ok(MemberClient::new(&node.plan.client_urls([member]), &node.plan.credentials(node.machine()))?)
}
