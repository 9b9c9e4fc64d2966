//! One supervised node: waiting until it may start, starting it, and starting it again.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::cell::Cell;
use crate::erasure::{Failure, Failures};
use crate::home::Home;
use crate::links::Links;
use crate::plan::{Machine, NodePlan, Role};
use crate::process::Daemon;
use crate::rejoin::{self, Admission, Disk, Lineage, Position, ReplicaPosition};
use crate::retirement::CurrentPlan;
use crate::{ceph, control, etcd, files, parting, process, report, server, succession};

const PROOF_LIMIT: Duration = Duration::from_secs(3);
/// Within this, `pagefold status` can still say which node it was that gave no answer.
const CHECK_LIMIT: Duration = Duration::from_secs(8);
const RESTART_DELAY: Duration = Duration::from_millis(500);
const LONGEST_DELAY: Duration = Duration::from_secs(4);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);
const DAMAGED_PEER_INTERVAL: Duration = Duration::from_secs(3);
/// A process that crashes sooner than this has failed to start, even if it had caught up. Some damage is met late.
const PROBATION: Duration = Duration::from_secs(60);

/// What differs from role to role.
#[async_trait]
pub trait Service: Send + Sync {
    /// Readies the node's folder and gives its command, or says what it must wait for.
    async fn prepare(&self, node: &Node, failures: Failures) -> Result<Command>;

    /// Fails if its folder can't be written, so that `status` says so, and the node is not taken for damaged.
    fn check_writable(&self, _node: &Node) -> Result<()> {
        Ok(())
    }

    /// Tells the others that it can't write, so that they wait for it only if they must.
    async fn stand_aside(&self, _node: &Node) -> Result<()> {
        Ok(())
    }

    /// Succeeds if the running node answers and has caught up. Changes nothing.
    async fn check(&self, node: &Node) -> Result<()>;

    /// Takes whatever steps remain after a start. Called until it succeeds.
    async fn settle(&self, node: &Node) -> Result<()> {
        self.check(node).await
    }

    /// How long it may take to settle before the start counts as failed.
    fn time_limit(&self) -> Duration {
        Duration::MAX
    }

    /// Why it needs a restart, if it runs but is of no use and shows no sign of mending.
    async fn restart_reason(&self, _node: &Node) -> Result<Option<&'static str>> {
        Ok(None)
    }

    /// Ends when its process should be started again, since the plan has changed under it.
    async fn until_outdated(&self, _node: &Node) {
        std::future::pending().await
    }

    /// Ends, with the reason, when its group would work better without its process for a moment.
    async fn until_in_the_way(&self, _node: &Node) -> &'static str {
        std::future::pending().await
    }

    /// Mends what needs no restart, for as long as the node's process runs.
    async fn maintain(&self, _node: &Node) -> Infallible {
        std::future::pending().await
    }

    /// Does what may be done only once its process is known to have ended.
    async fn after_exit(&self, _node: &Node) {}

    /// Looks after its folder, whether the node runs or not.
    async fn tend(&self, _node: &Node) -> Infallible {
        std::future::pending().await
    }

    /// Watches a running node for damage that it does not notice itself. Ends only on finding some.
    async fn find_damage(&self, _node: &Node) -> &'static str {
        std::future::pending().await
    }

    /// For a voter, what its disk says, whether it is running or not.
    async fn disk(&self, node: &Node) -> Result<Disk> {
        bail!("{} does not vote", node.me.name)
    }

    /// For a voter, which group its disk belongs to.
    async fn lineage(&self, _node: &Node) -> Result<Lineage> {
        Ok(Lineage::default())
    }

    /// For a stopped voter, extends its log with as much of a damaged peer's as fits on to it.
    async fn salvage(&self, _node: &Node, _source: &NodePlan) -> Result<()> {
        Ok(())
    }
}

/// What is going on with a node.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// Its latest process.
    pub pid: Option<u32>,
    /// The release of that process's program, if the node keeps data.
    pub release: Option<String>,
    /// Whether that process exists.
    pub alive: bool,
    /// Whether it has leave to start, or has started.
    pub admitted: bool,
    /// Whether it has caught up since it started.
    pub settled: bool,
    /// Whether its last start failed, and no later one has caught up.
    pub failing: bool,
    /// Whether it waits for a disk that can be written, so that nobody should count on it meanwhile.
    pub cannot_write: bool,
    /// How the copies of its group differ, if an operator must say which is right.
    pub dispute: Option<String>,
    /// See [`ReplicaPosition::salvaged`].
    pub salvaged: Position,
    /// See [`ReplicaPosition::seed`]. It serves for one founding only.
    pub seed: String,
    /// What another voter said of its disk as it stopped.
    pub note: Option<parting::Note>,
    /// What it is waiting for.
    pub waiting: Option<String>,
}

/// A machine's nodes, as they come and go with retirements.
pub type Nodes = watch::Receiver<Vec<Arc<Node>>>;

pub struct Node {
    pub plan: Arc<CurrentPlan>,
    pub me: NodePlan,
    pub links: Arc<Links>,
    pub state: watch::Sender<State>,
    home: Arc<Home>,
    service: Box<dyn Service>,
}

impl Node {
    pub fn new(
        plan: Arc<CurrentPlan>,
        me: NodePlan,
        links: Arc<Links>,
        home: Arc<Home>,
        pagefold: PathBuf,
    ) -> Self {
        let service: Box<dyn Service> = match me.role {
            Role::Server => Box::new(server::Server::new(pagefold)),
            Role::Etcd { .. } => Box::new(etcd::Member::default()),
            Role::Mon => Box::new(ceph::Monitor::default()),
            Role::Mgr => Box::new(ceph::Manager),
            Role::Osd => Box::new(ceph::Osd::default()),
            Role::Gateway => Box::new(ceph::Gateway::default()),
        };
        let state = watch::Sender::new(State { seed: Uuid::new_v4().to_string(), ..State::default() });
        Self { plan, me, links, state, home, service }
    }

    pub fn machine(&self) -> &Machine {
        &self.plan.machines[self.me.machine]
    }

    pub fn cell(&self) -> Cell<'_> {
        self.plan.cell(self.me.machine)
    }

    /// The node's disk, which may come back old or empty.
    pub fn folder(&self) -> PathBuf {
        self.machine().data.join(&self.me.name)
    }

    pub fn log(&self) -> PathBuf {
        self.machine().data.join("logs").join(format!("{}.log", self.me.name))
    }

    /// Keeps the node running until `stop` ends, and then stops it.
    pub async fn run(&self, stop: impl Future<Output = ()>) {
        let mut daemon = None;
        tokio::select! {
            () = self.keep_running(&mut daemon) => {}
            never = self.service.tend(self) => match never {},
            never = succession::keep_witnessing(self), if self.me.role.votes() => match never {},
            () = stop => {}
        }
        let sole_peer = parting::sole_peer(self).await;
        if let Some(daemon) = &mut daemon {
            process::stop(&mut daemon.child, self.grace()).await;
        }
        self.went_down();
        if let Some(peer) = sole_peer
            && let Err(why) = parting::leave_note(self, peer).await
        {
            tracing::warn!("{} will start again only when all three are present: {why:#}", self.me.name);
        }
    }

    /// Says in plain words what is wrong with the node, if anything.
    pub async fn trouble(&self) -> Option<String> {
        let state = self.state.borrow().clone();
        let waiting = state.waiting.unwrap_or_else(|| "it is about to be started".into());
        match (state.alive, state.settled) {
            (false, _) => Some(format!("is down: {waiting}")),
            _ if self.is_paused() => Some("is paused".into()),
            (true, false) => Some(format!("is catching up: {waiting}")),
            (true, true) => match timeout(CHECK_LIMIT, self.service.check(self)).await {
                Ok(checked) => checked.err().map(|why| format!("is not well: {why:#}")),
                Err(_) => Some("is not well: no answer in time".into()),
            },
        }
    }

    pub async fn replica_position(&self) -> Result<ReplicaPosition> {
        let disk = self.service.disk(self).await?;
        let lineage = self.service.lineage(self).await?;
        let state = self.state.borrow().clone();
        Ok(ReplicaPosition {
            name: self.me.name.clone(),
            disk,
            running: state.admitted,
            founded: files::may_exist(&self.founded_mark()),
            failing: state.failing || state.cannot_write,
            salvaged: state.salvaged,
            keeps_note: state.note.is_some(),
            lineage,
            unreadable: disk.position == Position::Empty && files::has_unreadable(&self.folder()),
            seed: state.seed,
            generation: etcd::generation::stamp(self),
            witnessed: succession::witnessed(self),
            stray: false,
            cut_off_from: self.cut_off_from(&self.me),
        })
    }

    /// The three disks that count in this voter's group, with its own first.
    pub async fn positions(&self) -> Result<[ReplicaPosition; 3]> {
        const ALL: &str = "its disk may be old and its group has no majority, so all three must be present";
        let [second, third] = self.positions_of_peers().await.context(ALL)?;
        let mut group = [self.replica_position().await?, second, third];
        succession::count_predecessors(self, &mut group).await.context(ALL)?;
        rejoin::discount_strays(&mut group)?;
        Ok(group)
    }

    /// Applies the rule of [`rejoin`] to a voter. `covered` proves that the group works without it.
    pub async fn admission<F: Future<Output = Result<()>>>(
        &self,
        covered: impl Fn() -> F,
    ) -> Result<Admission> {
        self.decide(&covered).await?;
        // The others' decisions depend on who is running. By saying so first and deciding again,
        // we cannot start on grounds that have gone stale without their knowing.
        self.state.send_modify(|state| state.admitted = true);
        self.decide(&covered).await.inspect_err(|_| self.went_down())
    }

    /// Records, away from the node's own disk, that its group has worked, and by which number that goes.
    pub fn mark_founded(&self, group: Option<u64>) -> Result<()> {
        if self.founded_mark().exists() && self.last_group() == group {
            return Ok(());
        }
        self.state.send_modify(|state| state.seed = Uuid::new_v4().to_string());
        files::write_checked(&self.founded_mark(), &group.map(|it| it.to_string()).unwrap_or_default())
    }

    /// That number, if it can be read. Without it, the other two tell whether the disk is the right one.
    pub fn last_group(&self) -> Option<u64> {
        files::read_checked(&self.founded_mark()).ok()??.parse().ok()
    }

    /// Lets its group be founded again.
    pub fn forget_founding(&self) -> Result<()> {
        files::remove(&self.founded_mark())
    }

    /// Whether an operator has said that the node must start now, whatever may be lost.
    pub fn is_overridden(&self) -> bool {
        self.override_mark().exists()
    }

    /// Made by an operator, and good for one start.
    pub fn override_mark(&self) -> PathBuf {
        self.folder().with_extension("override")
    }

    fn founded_mark(&self) -> PathBuf {
        self.folder().with_extension("founded")
    }

    async fn decide<F: Future<Output = Result<()>>>(&self, covered: impl Fn() -> F) -> Result<Admission> {
        if self.is_overridden() {
            // Or it would be stopped again for the sake of a damaged peer.
            self.state.send_modify(|state| state.salvaged = Position::At(u64::MAX, u64::MAX));
            return Ok(Admission::Needed { term: 0 });
        }
        let settled = self.ask_if_peers_are_settled().await;
        for (peer, _) in self.plan.peers(&self.me).zip(&settled).filter(|(_, it)| matches!(it, Ok(true))) {
            if let Some(term) = parting::term_if_unchanged(self, peer).await {
                return Ok(Admission::Needed { term });
            }
        }
        // After a restart of everything, nobody can give the proof, and asking would only cost time.
        let worth_asking = settled.into_iter().any(|settled| settled.unwrap_or(true));
        if worth_asking && let Ok(Ok(())) = timeout(PROOF_LIMIT, covered()).await {
            return Ok(Admission::Covered);
        }
        let [mut me, others @ ..] = self.positions().await?;
        for (peer, _) in self.plan.peers(&self.me).zip(&others).filter(|(_, it)| it.keeps_note) {
            report::keep_note(&self.links, peer, None).await?;
        }
        if let Some(source) = rejoin::salvage_source(&me, others.each_ref()) {
            let peer = self.plan.peers(&self.me).find(|peer| peer.name == source.name);
            if let Some(peer) = peer.or(self.plan.retired_voter(&source.name)) {
                let salvaged = self.service.salvage(self, peer).await;
                salvaged.with_context(|| format!("it must copy the end of {}'s damaged log", peer.name))?;
            }
            self.state.send_modify(|state| state.salvaged = source.disk.reach());
            me = self.replica_position().await?;
        }
        rejoin::admit(&me, others.each_ref())
    }

    /// In the order of [`Plan::peers`].
    pub async fn ask_if_peers_are_settled(&self) -> Vec<Result<bool>> {
        join_all(self.plan.peers(&self.me).map(|peer| report::is_settled(&self.links, peer))).await
    }

    async fn positions_of_peers(&self) -> Result<[ReplicaPosition; 2]> {
        let asked = self.plan.peers(&self.me).map(async |peer| {
            let position = report::replica_position(&self.links, peer).await?;
            anyhow::Ok(ReplicaPosition { cut_off_from: self.cut_off_from(peer), ..position })
        });
        try_join_all(asked).await?.try_into().ok().context("its machine has been retired")
    }

    /// The names of the voters that one of this group can't talk to.
    fn cut_off_from(&self, voter: &NodePlan) -> Vec<String> {
        let machine = |voter: &NodePlan| &self.plan.machines[voter.machine].name;
        let peers =
            self.plan.peers(voter).filter(|peer| self.links.is_broken_between(machine(voter), machine(peer)));
        peers.map(|peer| peer.name.clone()).collect()
    }

    async fn keep_running(&self, slot: &mut Option<Daemon>) {
        let mut failures = Failures::default();
        loop {
            let child = &mut slot.insert(self.start(failures).await).child;
            let began = Instant::now();
            let is_on_probation = || !self.state.borrow().settled || began.elapsed() < PROBATION;
            let mut grace = Duration::ZERO;
            let (ending, failure) = tokio::select! {
                status = child.wait() => {
                    let has_crashed = status.as_ref().map_or(true, |it| process::gave_up(*it)) && is_on_probation();
                    let ending = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                    (ending, has_crashed.then_some(Failure::Crashed))
                }
                () = self.fails_to_settle() => ("it did not catch up in time".into(), Some(Failure::Slow)),
                never = self.service.maintain(self) => match never {},
                damage = self.service.find_damage(self) => (damage.into(), Some(Failure::Wrong)),
                reason = self.needs_restart() => (reason.into(), None),
                reason = self.service.until_in_the_way(self) => (reason.into(), None),
                reason = self.must_stop_for_group() => (reason.into(), None),
                () = self.service.until_outdated(self) => {
                    grace = self.grace();
                    ("it must be told of other machines".into(), None)
                }
                () = self.links.until_withdrawn(), if self.withdraws() => {
                    grace = self.grace();
                    ("its machine is poorly connected".into(), None)
                }
            };
            process::stop(child, grace).await;
            failures = failures.then(failure);
            self.state.send_modify(|state| state.failing = failure.is_some());
            self.went_down();
            tracing::warn!("{} stopped ({ending}); its log is {}", self.me.name, self.log().display());
            self.wait_for(format!("it stopped ({ending}); see {}", self.log().display()));
            let restart = Instant::now() + (RESTART_DELAY * (failures.count + 1)).min(LONGEST_DELAY);
            if matches!(child.try_wait(), Ok(Some(_))) {
                _ = timeout(RESTART_DELAY, self.service.after_exit(self)).await;
            }
            sleep(restart.saturating_duration_since(Instant::now())).await;
        }
    }

    async fn start(&self, failures: Failures) -> Daemon {
        let began = Instant::now();
        loop {
            match self.try_start(failures).await {
                Ok(daemon) => {
                    let pid = daemon.child.id();
                    self.state.send_modify(|state| {
                        (state.pid, state.alive, state.admitted, state.waiting) = (pid, true, true, None);
                    });
                    return daemon;
                }
                Err(why) => {
                    // One that had leave to start may have a disk that cannot be written.
                    self.state.send_modify(|state| state.failing |= state.admitted);
                    self.went_down();
                    self.wait_for(format!("{why:#}"));
                    sleep(self.backoff(began)).await;
                }
            }
        }
    }

    async fn try_start(&self, failures: Failures) -> Result<Daemon> {
        if let Some(fault) = self.links.reason_to_wait().filter(|_| self.withdraws()) {
            bail!("machine {} {fault}", self.machine().name);
        }
        let written = self.home.prepare().and_then(|()| control::check_kind(self));
        let written = written.and_then(|()| files::create_private_folder(&self.folder()));
        let written = written.and_then(|()| self.service.check_writable(self));
        self.state.send_modify(|state| state.cannot_write = written.is_err());
        if let Err(why) = &written {
            self.wait_for(format!("{why:#}"));
            // It is tried again with the next start.
            let _ = self.service.stand_aside(self).await;
        }
        written?;
        process::trim_log(&self.log());
        let mut command = self.service.prepare(self, failures).await?;
        let release = process::release(self.me.role).await?;
        self.state.send_modify(|state| state.release = release);
        files::remove(&self.override_mark())?;
        command.stderr(process::log_to(&self.log()));
        let daemon = Daemon::spawn(&mut command).context("it cannot be started")?;
        if matches!(self.me.role, Role::Etcd { .. }) {
            daemon.favour();
        }
        Ok(daemon)
    }

    /// Helps a new process to settle, and ends only if that takes too long.
    async fn fails_to_settle(&self) {
        let began = Instant::now();
        let settle = async {
            while let Err(why) = self.service.settle(self).await {
                self.wait_for(format!("{why:#}"));
                sleep(self.backoff(began)).await;
            }
        };
        if timeout(self.service.time_limit(), settle).await.is_ok() {
            if let Err(why) = control::note_release(self) {
                tracing::warn!("{} may not be replaced if it is damaged: {why:#}", self.me.name);
            }
            self.state
                .send_modify(|state| (state.settled, state.failing, state.waiting) = (true, false, None));
            tracing::info!("{} is up", self.me.name);
            std::future::pending().await
        }
    }

    /// Looks in on a running process, and ends only if it is found to need a restart twice in a row.
    async fn needs_restart(&self) -> &'static str {
        let mut was_suspect = false;
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            process::trim_log(&self.log());
            let reason =
                if self.is_paused() { None } else { self.service.restart_reason(self).await.ok().flatten() };
            // Whoever pauses a process means to resume it, and may have paused it while we looked.
            match reason.filter(|_| !self.is_paused()) {
                Some(reason) if was_suspect => return reason,
                reason => was_suspect = reason.is_some(),
            }
        }
    }

    /// Ends if the grounds on which this voter started have changed.
    async fn must_stop_for_group(&self) -> &'static str {
        loop {
            sleep(DAMAGED_PEER_INTERVAL).await;
            if !self.me.role.votes() || self.is_paused() {
                continue;
            }
            if self.lacks_what_a_damaged_peer_has().await.unwrap_or(false) {
                return "it must copy the end of a damaged log";
            }
            if self.keeps_out_a_better_second().await.unwrap_or(false) {
                return "it can't reach the most advanced of its group, and makes way for the third";
            }
        }
    }

    /// Whether it started beside a voter that it turns out not to reach, while the third waits for those two.
    async fn keeps_out_a_better_second(&self) -> Result<bool> {
        if self.state.borrow().settled || self.cut_off_from(&self.me).is_empty() {
            return Ok(false);
        }
        let [me, others @ ..] = self.positions().await?;
        let is_third_waiting = others.iter().any(|it| !it.running && !me.cut_off_from.contains(&it.name));
        let has_vote = me.disk.position != Position::Empty;
        Ok(has_vote && is_third_waiting && rejoin::admit(&me, others.each_ref()).is_err())
    }

    /// The cheapest questions come first.
    async fn lacks_what_a_damaged_peer_has(&self) -> Result<bool> {
        for peer in self.plan.peers(&self.me) {
            if !report::is_settled(&self.links, peer).await?
                && report::replica_position(&self.links, peer).await?.is_damaged()
            {
                let [me, others @ ..] = self.positions().await?;
                return Ok(rejoin::salvage_source(&me, others.each_ref()).is_some());
            }
        }
        Ok(false)
    }

    /// Voters stay when their machine withdraws. Their groups have none to spare; see [`crate::leadership`].
    fn withdraws(&self) -> bool {
        !self.me.role.votes()
    }

    /// A server hands over its databases before it stops. The stores are built to be killed.
    fn grace(&self) -> Duration {
        Duration::from_secs(if self.me.role == Role::Server { 15 } else { 2 })
    }

    fn is_paused(&self) -> bool {
        self.state.borrow().pid.is_some_and(process::is_paused)
    }

    /// Notes that it neither runs nor has leave to.
    pub fn went_down(&self) {
        self.state.send_modify(|state| {
            (state.alive, state.admitted, state.settled) = (false, false, false);
            (state.salvaged, state.dispute, state.note) = (Position::Empty, None, None);
        });
    }

    fn wait_for(&self, why: String) {
        self.state.send_modify(|state| state.waiting = Some(why));
    }

    /// The longer we have waited, the less often we look. A look at Ceph costs a process or two.
    fn backoff(&self, began: Instant) -> Duration {
        let shortest = if matches!(self.me.role, Role::Server | Role::Etcd { .. }) { 100 } else { 500 };
        (began.elapsed() / 20).clamp(Duration::from_millis(shortest), LONGEST_DELAY / 2)
    }
}
