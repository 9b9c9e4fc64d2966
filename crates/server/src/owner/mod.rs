//! One database's owner: it validates and orders commits, and has a [`Reader`] serve snapshots and pages.
//!
//! A commit passes through `prepare`, waits in `turns` for the sequencer to order it, and is made durable by
//! `commit`. An owner lives for one epoch. When anything goes wrong it stops, and a new one starts from the log.

mod activity;
mod admission;
mod commit;
mod containment;
mod decisions;
mod delivery;
mod dispatch;
mod holders;
mod inheritance;
mod kept;
mod lapses;
mod lock_recovery;
mod older_changes;
mod prepare;
mod progress;
mod reservations;
mod settings;
mod stage;
mod submissions;
mod tenure;
#[cfg(test)]
mod tests;
mod turns;
mod waiter;
mod zeroing;

use std::collections::{HashMap, HashSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use pagefold_format::{CommitId, PageSet, Version};
use pagefold_history::History;
use pagefold_protocol::fallbacks::ValidationReport;
use pagefold_protocol::transaction::Snapshot;
use pagefold_protocol::{DatabaseSettings, Ids, Refusal, Setting};
use pagefold_sequencer::{Sequencer, Validator};
use tokio::sync::Notify;

use self::commit::PendingCommits;
pub use self::commit::{Acknowledgement, Batch};
use self::containment::{StateGuard, StateLock};
use self::holders::Holders;
use self::inheritance::Inheritance;
use self::kept::KeptMemory;
use self::lapses::Lapses;
use self::lock_recovery::LockRecovery;
use self::older_changes::OlderChanges;
use self::progress::CacheProgress;
pub use self::reservations::Suspension;
use self::settings::{LOOSE_IN_EVERY_TABLE, SettingsCache};
use self::submissions::Submissions;
use self::tenure::Tenure;
pub use self::tenure::locate;
use self::turns::now;
use self::waiter::{Cargo, Waiter};
use crate::caller::{Caller, PeerId};
use crate::expiry::FirstExpiry;
use crate::log::Log;
use crate::ownership::{Lease, OwnershipRecord};
use crate::reader::{Reader, snapshot_of};
use crate::reply::Reply;
use crate::sizes::Sizes;
use crate::throttle::{Throttle, measure};
use crate::traffic::Traffic;
use crate::work_time::WorkTime;

/// How long an owner that is leaving waits for the writers under way.
const LAST_CALL: Duration = Duration::from_millis(500);
/// It stops waiting sooner if none of them commits for this long, since all the others stand still meanwhile.
const LAST_CALL_GAP: Duration = Duration::from_millis(20);
/// So many barred ids take too little memory to be worth a new epoch.
const FEW_BARRED: usize = 3000;

/// What puts an answer together.
type Work = dyn Future<Output = Result<pagefold_protocol::transaction::Answer, Refusal>> + Send;

/// The owner of one database for one epoch.
pub struct Owner {
    ownership: OwnershipRecord,
    history: Arc<History>,
    /// It serves for as long as the phase is `Serving`. Its locks are taken after that of the state.
    reader: Reader,
    older_changes: OlderChanges,
    cache_progress: CacheProgress,
    inheritance: Inheritance,
    lease: Arc<Lease>,
    log: Log,
    settings: SettingsCache,
    forces_rows: bool,
    state: StateLock,
    /// What the sequencer last said to [`Owner::is_full`].
    is_full: AtomicBool,
    first_expiry: FirstExpiry,
    /// They are taken only under the lock of the state, so that none is between here and the sequencer.
    submissions: Submissions<(pagefold_sequencer::Request<Cargo>, Waiter)>,
    /// Those that first wait for [`OlderChanges`]. They too are taken only under the lock of the state.
    deferred: Submissions<(pagefold_sequencer::Request<Cargo>, Waiter)>,
    settled: Notify,
    /// Requests that have waited for a page are judged again one at a time, so that other databases get a turn between.
    resubmitting: tokio::sync::Mutex<()>,
    /// Held while the generation of locks, or the record of their lapses, is changed in the manifest.
    storing_generation: tokio::sync::Mutex<()>,
    /// Held while an admin's change is made, so that changes take effect in the order of their counts.
    pub changing: tokio::sync::Mutex<()>,
    pub region: crate::region::OwnerPart,
    pub work_time: WorkTime,
    pub traffic: Arc<Traffic>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    /// It takes no new requests, and finishes the commits that it has ordered.
    Draining,
    Stopped,
}

struct State {
    phase: Phase,
    /// Whether new writers are asked to wait for the next owner.
    is_closing: bool,
    /// How many requests have been turned away for a [`Suspension`].
    suspended_requests: u64,
    sequencer: Sequencer<Waiter, Cargo>,
    kept: KeptMemory,
    holders: Holders,
    lock_recovery: LockRecovery,
    lapses: Lapses,
    /// Whether a task is letting the sequencer's leases run out.
    is_ticking: bool,
    /// Whether a task is due to go on with requests that there was no time to judge.
    is_catching_up: bool,
    /// That of the last tenant to submit a request. Nothing is judged while it has to wait.
    throttle: Option<Arc<Throttle>>,
    /// The last commit that the sequencer knows to be durable.
    saved: Snapshot,
    unsaved: PendingCommits,
    /// Ids that were said not to be saved, and so must never be.
    barred: HashSet<CommitId>,
    validation: ValidationReport,
    uploads: HashMap<Caller, stage::Upload>,
    unsaved_uploads: stage::UnsavedUploads,
}

/// How all of a server's owners have their writers take turns.
#[derive(Clone, Copy)]
pub struct TurnSettings {
    /// How long a silent writer may keep others waiting.
    pub lease: Duration,
    /// Whether even a lone writer is validated by rows.
    pub forces_rows: bool,
    /// Whether the scheduler often answers at random.
    pub schedules_at_random: bool,
}

impl Owner {
    pub fn new(
        ownership: OwnershipRecord,
        history: Arc<History>,
        free: PageSet,
        lease: Arc<Lease>,
        log: Log,
        turns: TurnSettings,
    ) -> Arc<Self> {
        let head = history.head();
        let mut sequencer =
            Sequencer::new(Validator::new(head.version, head.shape, free, head.checksum), turns.lease);
        if turns.forces_rows {
            sequencer.always_expect_other_writers();
        }
        if turns.schedules_at_random {
            let seed = fastrand::u64(..);
            tracing::info!(seed, "scheduling at random");
            sequencer.schedule_at_random(seed);
        }
        if head.version > Version(0) {
            // The last owner's writers arrive all at once. The first would take itself to be alone, and lose.
            sequencer.expect_other_writers(now());
        }
        let inheritance = Inheritance::take_up(&history, &mut sequencer);
        let state = State {
            phase: Phase::Serving,
            is_closing: false,
            suspended_requests: 0,
            sequencer,
            kept: KeptMemory::default(),
            holders: Holders::default(),
            lock_recovery: LockRecovery::new(history.lock_generation(), head.version, now()),
            lapses: Lapses::new(
                pagefold_history::LapseRecord::new(ownership.listing.id, history.epoch()),
                history.lock_generation().is_some(),
            ),
            is_ticking: false,
            is_catching_up: false,
            throttle: None,
            saved: snapshot_of(&head),
            unsaved: PendingCommits::default(),
            barred: HashSet::new(),
            validation: ValidationReport::default(),
            uploads: HashMap::new(),
            unsaved_uploads: Default::default(),
        };
        let state = StateLock::new(state, history.clone());
        let settings = SettingsCache::of(&history);
        if settings.is_loose_only_with_sequences() {
            tracing::warn!(
                database = %ownership.listing.name,
                "an earlier release set `ids loose`, so it covers only AUTOINCREMENT; set it again to cover every table"
            );
        }
        Arc::new(Self {
            ownership,
            reader: Reader::new(history.versions().clone(), Tenure::new(&history, &lease)),
            history,
            older_changes: OlderChanges::default(),
            cache_progress: CacheProgress::default(),
            inheritance,
            lease,
            log,
            settings,
            forces_rows: turns.forces_rows,
            state,
            is_full: AtomicBool::new(false),
            first_expiry: FirstExpiry::default(),
            submissions: Submissions::default(),
            deferred: Submissions::default(),
            settled: Notify::new(),
            resubmitting: Default::default(),
            storing_generation: Default::default(),
            changing: Default::default(),
            region: Default::default(),
            work_time: WorkTime::default(),
            traffic: Arc::default(),
        })
    }

    pub fn ownership(&self) -> &OwnershipRecord {
        &self.ownership
    }

    pub fn history(&self) -> &Arc<History> {
        &self.history
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    pub fn sizes(&self) -> Sizes<'_> {
        Sizes(self.history.versions())
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// What `pagefold set` has chosen. It takes no lock.
    pub fn settings(&self) -> DatabaseSettings {
        self.settings.get()
    }

    /// Changes a setting durably, and obeys it from then on.
    pub async fn set(self: &Arc<Self>, setting: Setting) -> Result<(), Refusal> {
        if setting == Setting::Ids(Ids::Loose) {
            self.store_setting(LOOSE_IN_EVERY_TABLE).await?;
        }
        if setting == Setting::SecureDelete(true) {
            self.check_zeroing().await?;
        }
        self.store_setting(setting.words()).await
    }

    async fn store_setting(self: &Arc<Self>, (name, value): (&str, &str)) -> Result<(), Refusal> {
        let stored = self.history.set_setting(name, value).await;
        self.settings.refresh(&self.history);
        self.turn_away_lapsed();
        stored.map_err(|error| self.failed(error))
    }

    /// Has the waiting commits lose that count on a setting which no longer holds.
    fn turn_away_lapsed(self: &Arc<Self>) {
        let has_lapsed = |request: &pagefold_sequencer::Request<Cargo>| {
            matches!(request, pagefold_sequencer::Request::Commit(proposal, _)
                if self.first_lapsed(&proposal.rows).is_some())
        };
        let mut state = self.state.lock();
        state.sequencer.give_up_if(has_lapsed, now());
        self.proceed(state);
    }

    /// Forgets a client process whose connection has ended. Its pins run their time, since it may be back.
    pub fn disconnected(self: &Arc<Self>, peer: PeerId) {
        self.reader.settle(peer);
        let mut state = self.state.lock();
        // A client whose grant has ended still listens, and could not ask what became of an abandoned commit.
        let mut unjudged = self.submissions.remove(|(_, waiter)| waiter.caller.peer == peer);
        unjudged.extend(self.deferred.remove(|(_, waiter)| waiter.caller.peer == peer));
        let refusal = Refusal::Later("the connection is being closed".into());
        unjudged.into_iter().for_each(|(_, waiter)| waiter.reply.refuse(refusal.clone()));
        state.uploads.retain(|caller, _| caller.peer != peer);
        state.sequencer.disconnect(peer.0, now());
        self.proceed(state);
    }

    /// Lets go of what silent clients have left behind. It is called every second.
    pub fn tick(self: &Arc<Self>) {
        // A change whose write had no known outcome may have been made since.
        self.settings.refresh(&self.history);
        self.sweep_submissions();
        self.older_changes.tick();
        self.tick_inheritance();
        let mut state = self.state.lock();
        self.tick_lock_recovery(&mut state);
        state.unsaved_uploads.tick();
        let State { uploads, sequencer, kept, holders, .. } = &mut *state;
        holders.excuse(sequencer);
        let is_unread = self.reader.tick();
        // With nobody waiting, a writer's lease can run out late, and calls for no answers.
        if !sequencer.has_waiters() {
            sequencer.tick(now());
        }
        if is_unread {
            sequencer.shrink();
            self.submissions.shrink();
            self.deferred.shrink();
        }
        kept.settle(sequencer, is_unread && sequencer.is_idle());
        uploads.retain(|caller, _| self.reader.has_pinned(*caller));
    }

    /// Whose memory it uses, and about how much of that its last commits and its barred ids take.
    pub fn remembered_bytes(&self) -> (Option<usize>, usize) {
        let (changes, state) =
            (self.reader.invalidations.bytes() + self.older_changes.bytes(), self.state.lock());
        let barred = state.barred.capacity() * size_of::<CommitId>();
        (state.kept.tenant(), changes + state.sequencer.validator().recent_bytes() + barred)
    }

    /// Forgets the oldest quarter of those commits. Only the next epoch can do without the barred ids.
    pub fn forget_some(&self) {
        self.reader.invalidations.forget_some();
        self.older_changes.clear();
        let mut state = self.state.lock();
        state.sequencer.forget_some();
        if state.barred.len() > FEW_BARRED {
            self.stop_locked(&mut state);
        }
    }

    pub fn is_serving(&self) -> bool {
        self.reader.is_serving() && !self.history.has_panicked()
    }

    pub fn is_stopped(&self) -> bool {
        self.state.lock().phase == Phase::Stopped || self.history.has_panicked()
    }

    /// Lets the writers under way finish, turns new requests away, and waits until all commits are settled. Those who
    /// have reservations get no longer than any other: see [`Suspension`].
    pub async fn drain(&self) {
        // Turns are not handed on, so writers that were queueing here would collide under the next owner.
        self.state.lock().is_closing = true;
        let (last_call, mut head, mut moved) = (now() + LAST_CALL, self.history.head().version, now());
        while !self.state.lock().sequencer.is_idle() && now() < last_call.min(moved + LAST_CALL_GAP) {
            tokio::time::sleep(Duration::from_millis(2)).await;
            let is_saving = !self.state.lock().unsaved.is_empty();
            if std::mem::replace(&mut head, self.history.head().version) < head || is_saving {
                moved = now();
            }
        }
        let (mut leaves_no_holder, mut note) = (false, None);
        if let Ok(mut state) = self.serving() {
            leaves_no_holder = !state.has_reclaimable_lock();
            note = self.handover_note(&state);
            state.phase = Phase::Draining;
            self.reader.refuse_new_snapshots();
            turn_all_away(&mut state);
        }
        loop {
            let settled = self.settled.notified();
            if self.state.lock().unsaved.is_empty() {
                break;
            }
            settled.await;
        }
        if let Some((version, note)) = note {
            _ = self.history.leave_handover_note(version, &note).await;
        }
        self.remove_lock_generation(|state| leaves_no_holder && state.phase == Phase::Draining).await;
    }

    /// Stops for good. Commits under way are abandoned, and their clients ask the next owner.
    pub fn stop(&self) {
        self.stop_locked(&mut self.state.lock());
    }

    fn stop_locked(&self, state: &mut State) {
        state.phase = Phase::Stopped;
        state.unsaved = PendingCommits::default();
        self.reader.stop();
        turn_all_away(state);
        let unjudged = self.submissions.remove(|_| true);
        unjudged.into_iter().for_each(|(_, waiter)| waiter.reply.refuse(Refusal::NotOwner));
        state.uploads.clear();
        self.history.close();
        self.settled.notify_waiters();
    }

    /// The state, unless the owner has stopped taking requests.
    fn serving(&self) -> Result<StateGuard<'_>, Refusal> {
        Some(self.state.lock()).filter(|state| state.phase == Phase::Serving).ok_or(Refusal::NotOwner)
    }

    /// The refusal for an error of the history, which may also be the end of this owner.
    fn failed(&self, error: pagefold_history::Error) -> Refusal {
        let refusal = self.reader.refusal(error);
        self.heed(&refusal);
        refusal
    }

    /// Stops an owner that has just been found to be fenced. Its ownership record may well be good, and then its
    /// clients would be sent back to it for ever.
    pub fn heed(&self, refusal: &Refusal) {
        if *refusal == Refusal::NotOwner && self.is_serving() {
            self.stop();
        }
    }

    /// Answers from a task of its own, for a request that needs I/O.
    fn later<F>(self: &Arc<Self>, reply: Reply, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<pagefold_protocol::transaction::Answer, Refusal>> + Send + 'static,
    {
        tokio::spawn(self.clone().answer_with(Some(reply), Box::pin(work(self.clone()))));
    }

    /// The same for a request that reads only a few pages, and so may not have to wait at all.
    pub fn promptly<F>(self: &Arc<Self>, reply: Reply, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<pagefold_protocol::transaction::Answer, Refusal>> + Send + 'static,
    {
        let (mut reply, mut work) = (Some(reply), Box::pin(work(self.clone())));
        if self.poll_answer(&mut reply, work.as_mut(), &mut Context::from_waker(Waker::noop())).is_pending() {
            tokio::spawn(self.clone().answer_with(reply, work));
        }
    }

    async fn answer_with(self: Arc<Self>, mut reply: Option<Reply>, mut work: Pin<Box<Work>>) {
        poll_fn(|context| self.poll_answer(&mut reply, work.as_mut(), context)).await;
    }

    /// Goes on with an answer, and sends it if it is ready. Its time is counted, but it is never held back half done,
    /// since others may wait for it.
    fn poll_answer(
        &self,
        reply: &mut Option<Reply>,
        work: Pin<&mut Work>,
        context: &mut Context,
    ) -> Poll<()> {
        let throttle = reply.as_ref().and_then(|reply| reply.throttle.clone());
        let send = |answer: Result<_, _>| {
            reply.take().expect("it is answered once").send(answer.inspect_err(|refusal| self.heed(refusal)))
        };
        measure(throttle.as_deref(), || self.work_time.count(|| work.poll(context).map(send)))
    }
}

/// Runs a task on this thread until it first has to wait. Waking another costs more than reading a page does.
fn start_here(task: impl Future<Output = ()> + Send + 'static) {
    let mut task = Box::pin(task);
    if task.as_mut().now_or_never().is_none() {
        tokio::spawn(task);
    }
}

/// Sends those who wait for a turn to the next owner.
fn turn_all_away(state: &mut State) {
    state.sequencer.abandon().for_each(|waiter| waiter.reply.refuse(Refusal::NotOwner));
}
