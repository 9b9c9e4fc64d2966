//! A server's lease in one group, which covers all of its databases there.
//!
//! The lease is a counter, stored with a term. Its holder trusts it for that term from *before* it last raised it.
//! Anyone else may delete it once it has stood still for longer than that, counted from *after* they read it. So
//! the two clocks need to agree only in rate, and never on the time.
//!
//! They also wait until the holder has had its chance: see [`LeaseDurations`]. They count only time in which their own
//! writes to the store go through, so an election there costs no holder its lease.
//!
//! A holder that reaches the store but none of its clients would renew for ever. So the counter is odd while no
//! request has come lately, or no answer has been heard, and someone who sees that while a client waits asks it to release that client's database:
//! see `release_requests`. A holder from before version 4 can only be asked to resign, and so give up all of them.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, maybe_done, poll_immediate};
use pagefold_protocol::Refusal;
use pagefold_store::{LeasePrefix, unhurried_if};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout};

use super::audibility::Audibility;
use super::durations::{Delays, LeaseDurations, Renewal};
use super::lag::Lag;
use super::piggyback;
use super::silence::Silence;
use crate::commit_store::keys::{Key, Records, Swap};
use crate::single_flight::SingleFlight;

/// A holder that has failed to renew for this long is reported as unwell. Its clients are sent to look for another
/// server sooner if its term is shorter.
const AILING_AFTER: Duration = Duration::from_millis(600);
/// A holder whose requests have all stood still for this long stops renewing.
const HUNG_AFTER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A lease that is not used for this long is left to lapse, so that an idle server costs nothing.
/// It is still the holder's, and can be renewed again, until somebody revokes it.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// The counter is not odd for this long after a late renewal or takeover. Clients were turned away then, and may not be back.
const EXCUSED_FOR: Duration = Duration::from_secs(1);
/// The first client of an idle server may take this long to connect, and complains of it sooner.
const TO_CONNECT: Duration = Duration::from_millis(1500);
/// A watcher pauses for this part of the holder's grace period between two looks.
const LOOKS: u32 = 20;
/// However long a look takes, it uses up no more than this part of that grace period.
const FEWEST_LOOKS: u32 = 8;
/// After a look that has failed or taken this long, the grace period starts again. The holder may have to find the store's leader anew.
const STALLED_LOOK: Duration = Duration::from_secs(1);
/// How often a standby reads its owner's lease.
const READS_IN_A_TERM: u32 = 6;
/// A watcher gives up after this many looks in a row have failed.
const MOST_FAILED_LOOKS: u32 = 3;
/// For this long after a lease has been found to be over, those who ask about it are told so from memory.
const END_REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// The counter that asks a holder to resign. It can no longer renew, and spares others the wait if it can.
const RESIGN: u64 = u64::MAX;
const NEVER: u64 = u64::MAX;

/// Names one lease. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseId(u64);

impl LeaseId {
    pub fn key_name(self) -> String {
        LeasePrefix::key_of(self.0)
    }
}

impl std::fmt::Display for LeaseId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

fn key(records: &Records, id: LeaseId) -> Key<'_, Renewal> {
    Key::new(records, id.key_name())
}

/// A lease, as its holder sees it. Times are microseconds of uptime.
pub struct Lease {
    pub id: LeaseId,
    uptime: fn() -> Duration,
    valid_until: AtomicU64,
    /// The term of the last renewal.
    term: AtomicU64,
    /// When the renewal now being tried was first tried.
    trying_since: AtomicU64,
    /// Until when it counts as used, though no request may come.
    excused_until: AtomicU64,
    /// Until when it releases no database, after it had lapsed.
    waking_until: AtomicU64,
    lost: AtomicBool,
    used: AtomicBool,
    /// Whether another server has begun to watch it, and would revoke it if it were left to lapse.
    watched: AtomicBool,
    has_requests: AtomicBool,
    wake: Arc<Notify>,
}

impl Lease {
    /// Succeeds only if no other server can yet have taken over a database whose ownership record names this lease.
    pub fn check(&self) -> Result<(), Refusal> {
        self.note_use();
        self.check_term()
    }

    /// The same for a question that no client waits for. It keeps the lease from lapsing, but is no sign that clients get through.
    pub fn check_idly(&self) -> Result<(), Refusal> {
        self.note_watcher();
        self.check_term()
    }

    fn check_term(&self) -> Result<(), Refusal> {
        if self.is_lost() {
            return Err(Refusal::NotOwner);
        }
        if self.is_in_term() {
            return Ok(());
        }
        self.fitness().and(Err(Refusal::Later("the owner is renewing its lease".into())))
    }

    /// Whether the term of its last renewal has yet to end.
    pub fn is_in_term(&self) -> bool {
        self.now() < self.valid_until.load(SeqCst)
    }

    /// Fails if clients should see whether another server can do better.
    pub fn fitness(&self) -> Result<(), Refusal> {
        self.unless_stuck_for(self.term.load(Relaxed).min(micros(AILING_AFTER)))
    }

    /// Fails if the holder has lost touch with the commit store.
    pub fn health(&self) -> Result<(), Refusal> {
        self.unless_stuck_for(micros(AILING_AFTER))
    }

    fn unless_stuck_for(&self, limit: u64) -> Result<(), Refusal> {
        if self.now().saturating_sub(self.trying_since.load(Relaxed)) > limit {
            return Err(Refusal::Ailing("the server cannot write to the commit store".into()));
        }
        Ok(())
    }

    /// Keeps the lease from lapsing.
    pub fn note_use(&self) {
        if !self.used.load(Relaxed) && !self.used.swap(true, Relaxed) {
            self.wake.notify_one();
        }
    }

    /// Has it count as used until the clients that were turned away have had time to come back.
    pub fn excuse(&self) {
        self.excused_until.store(self.now() + micros(EXCUSED_FOR), Relaxed);
    }

    /// Whether a lack of requests can mean that clients are cut off from its holder.
    pub fn may_be_cut_off(&self) -> bool {
        !self.is_excused() && self.now() >= self.waking_until.load(Relaxed)
    }

    fn is_excused(&self) -> bool {
        self.now() < self.excused_until.load(Relaxed)
    }

    /// Keeps the lease from lapsing, without counting as a request.
    pub fn note_watcher(&self) {
        self.watched.store(true, Relaxed);
        self.wake.notify_one();
    }

    /// Whether a renewal has told of requests to release a database, since this was last asked.
    pub fn take_requests(&self) -> bool {
        self.has_requests.swap(false, Relaxed)
    }

    pub fn is_lost(&self) -> bool {
        self.lost.load(Relaxed)
    }

    fn now(&self) -> u64 {
        micros((self.uptime)())
    }

    /// Tries once to replace `last` with a higher count, and if it did, says how long it waited to share a write.
    async fn renew(
        &self,
        records: &Records,
        last: &mut Renewal,
        durations: LeaseDurations,
        was_used: bool,
        may_wait: Duration,
    ) -> Result<Option<Duration>, Refusal> {
        let (key, started, term) = (key(records, self.id), self.now(), micros(durations.term()));
        self.trying_since.fetch_min(started + micros(may_wait), Relaxed);
        // Others go by a shorter term from the moment that it is stored, whether or not we hear of that.
        self.valid_until.fetch_min(started + term, SeqCst);
        let next = Renewal { count: (last.own_count() | 1) + 1 + u64::from(!was_used), durations };
        let (is_renewed, sent) = piggyback::waiting_up_to(may_wait, key.swap(Some(last), Some(&next))).await;
        if is_renewed? {
            let sent = sent.map_or(started, micros);
            *last = next;
            self.valid_until.store(sent + term, SeqCst);
            self.term.store(term, Relaxed);
            self.trying_since.store(NEVER, Relaxed);
            return Ok(Some(Duration::from_micros(sent - started)));
        }
        match key.get().await? {
            Some(Renewal { count: RESIGN, .. }) => {
                tracing::warn!("clients cannot reach this server, so its databases are given up");
                self.lost.store(true, SeqCst);
                key.set(None).await?;
            }
            // An earlier try arrived after all, or the holder is told of requests.
            Some(stored) if stored.own_count() > last.own_count() || stored == last.with_requests() => {
                self.has_requests.fetch_or(stored == stored.with_requests(), Relaxed);
                *last = stored;
            }
            _ => {
                tracing::warn!("a lease was revoked, and its databases are given up");
                self.lost.store(true, Relaxed);
            }
        }
        Ok(None)
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

/// Runs a task on a thread that does nothing but renew leases, so that no request can delay it.
pub fn on_lease_thread(task: BoxFuture<'static, ()>) {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("lease").enable_all().build();
        runtime.expect("leases need a thread and a few file descriptors")
    });
    RUNTIME.spawn(pagefold_store::vital(task));
}

/// Tells whether the threads that carry out requests still get round to anything.
struct Pulse {
    workers: Handle,
    /// A task that does nothing, and when they were given it.
    probe: (JoinHandle<()>, Instant),
}

impl Pulse {
    fn of(workers: Handle) -> Self {
        Self { probe: (workers.spawn(async {}), Instant::now()), workers }
    }

    fn has_stopped(&mut self) -> bool {
        if self.probe.0.is_finished() {
            *self = Self::of(self.workers.clone());
        }
        self.probe.1.elapsed() > HUNG_AFTER
    }
}

/// What a server's leases share, in all groups: chiefly what its choice of durations depends on.
pub struct Conditions {
    pub lag: Lag,
    pub audibility: Audibility,
    /// Says when to call [`Lease::take_requests`].
    pub requested: Notify,
    /// Whether there is another server, and all can read durations. Until then short ones would gain nothing.
    allow_short_terms: AtomicBool,
    /// The ids to take, if a supervisor has chosen them so that it can revoke the leases once this process has ended.
    pub ids: Mutex<Option<RangeInclusive<u64>>>,
}

impl Conditions {
    pub fn new(uptime: fn() -> Duration) -> Self {
        Self {
            lag: Lag::new(uptime),
            audibility: Audibility::default(),
            requested: Notify::new(),
            allow_short_terms: AtomicBool::new(false),
            ids: Mutex::default(),
        }
    }

    pub fn allow_short_terms(&self) {
        self.allow_short_terms.store(true, Relaxed);
    }

    fn next_id(&self) -> LeaseId {
        LeaseId(self.ids.lock().as_mut().and_then(Iterator::next).unwrap_or_else(|| fastrand::u64(..)))
    }

    fn durations(&self, delays: &Delays) -> LeaseDurations {
        if self.allow_short_terms.load(Relaxed) {
            delays.durations(self.lag.worst())
        } else {
            LeaseDurations::LONG
        }
    }
}

/// The task that renews one lease.
struct Renewer {
    lease: Weak<Lease>,
    records: Records,
    wake: Arc<Notify>,
    pulse: Pulse,
    conditions: Arc<Conditions>,
    last: Renewal,
}

impl Renewer {
    async fn run(mut self) {
        let (mut delays, mut silence) = (Delays::default(), Silence::new(Instant::now()));
        let (mut due, mut watched_at) = (silence.began + self.last.durations.renew_every(), silence.began);
        let (mut is_on_schedule, mut has_lapsed) = (true, false);
        loop {
            sleep_until(due).await;
            let Some(lease) = self.lease.upgrade().filter(|lease| !lease.is_lost()) else { return };
            let started = Instant::now();
            silence.look(started, lease.used.swap(false, Relaxed));
            if lease.watched.swap(false, Relaxed) {
                watched_at = started;
            }
            let idle_for = started - silence.began.max(watched_at);
            if idle_for > IDLE_AFTER && lease.trying_since.load(Relaxed) == NEVER {
                drop(lease);
                // The timeout only lets this task see that the lease is gone.
                let _ = timeout(Duration::from_secs(600), self.wake.notified()).await;
                (due, has_lapsed) = (Instant::now(), true);
                continue;
            }
            if std::mem::take(&mut has_lapsed) {
                lease.waking_until.store(lease.now() + micros(TO_CONNECT), Relaxed);
            }
            let mut durations = self.conditions.durations(&delays);
            if idle_for > IDLE_AFTER * 3 / 4 {
                durations = durations.before_lapse();
            }
            let is_cut_off = silence.is_unusual(self.conditions.lag.worst())
                || self.conditions.audibility.is_mute(started);
            let was_used = lease.is_excused() || !is_cut_off;
            let mut is_late_from = due + durations.term() / 2;
            // A server that has just fallen silent may be cut off, and its clients are then waiting for its renewals.
            let may_be_cut_off = !was_used && started - silence.began < EXCUSED_FOR;
            let may_wait = match std::mem::take(&mut is_on_schedule) && lease.is_in_term() && !may_be_cut_off
            {
                true => (due + LeaseDurations::LONGEST_WAIT).saturating_duration_since(started),
                false => Duration::ZERO,
            };
            due = if self.pulse.has_stopped() {
                // Its clients are told that it is ailing, and another server can take its databases.
                lease.trying_since.fetch_min(lease.now(), Relaxed);
                started + RETRY_PAUSE
            } else {
                match lease.renew(&self.records, &mut self.last, durations, was_used, may_wait).await {
                    Ok(Some(waited)) => {
                        delays.note(due.elapsed().saturating_sub(waited));
                        is_late_from += waited;
                        let next = started + waited.min(may_wait) + durations.renew_every();
                        is_on_schedule = Instant::now() <= next;
                        Instant::now().max(next)
                    }
                    Ok(None) if self.last == self.last.with_requests() => {
                        self.conditions.requested.notify_one();
                        Instant::now()
                    }
                    _ => {
                        lease.excuse();
                        Instant::now() + RETRY_PAUSE
                    }
                }
            };
            if Instant::now() > is_late_from {
                lease.excuse();
            }
        }
    }
}

/// What watching another server's lease has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its holder is alive, and has had a request lately.
    InUse,
    /// Its holder is alive, but no request reaches it. It may only be quiet.
    Unused,
    /// It has been revoked or given up.
    Over,
}

/// What a watcher does about a lease that is renewed but not used.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum IfUnused {
    Report,
    AskToResign,
}

/// This server's lease in one group, and its watch on others'.
pub struct Leases {
    records: Records,
    /// The same, over a connection that nothing else delays.
    for_renewals: Records,
    uptime: fn() -> Duration,
    start_renewals: fn(BoxFuture<'static, ()>),
    conditions: Arc<Conditions>,
    own: Mutex<Option<Arc<Lease>>>,
    taking: SingleFlight<(), Result<Arc<Lease>, Refusal>>,
    watching: SingleFlight<(LeaseId, IfUnused), Result<Verdict, Refusal>>,
    reading: SingleFlight<LeaseId, Result<(), Refusal>>,
    /// The leases of others that have just been found to be over, and when.
    ended: Mutex<Vec<(LeaseId, Instant)>>,
    has_ended: Notify,
}

impl Leases {
    pub fn new(
        records: Records,
        for_renewals: Records,
        uptime: fn() -> Duration,
        start_renewals: fn(BoxFuture<'static, ()>),
        conditions: Arc<Conditions>,
    ) -> Self {
        Self {
            records,
            for_renewals,
            uptime,
            start_renewals,
            conditions,
            own: Mutex::default(),
            taking: SingleFlight::default(),
            watching: SingleFlight::default(),
            reading: SingleFlight::default(),
            ended: Mutex::default(),
            has_ended: Notify::new(),
        }
    }

    /// This server's lease, if it has one.
    pub fn own(&self) -> Option<Arc<Lease>> {
        self.own.lock().clone().filter(|lease| !lease.is_lost())
    }

    /// This server's lease, taken afresh if need be.
    pub async fn take(&self) -> Result<Arc<Lease>, Refusal> {
        let work = async {
            if let Some(lease) = self.own() {
                return Ok(lease);
            }
            let first = Renewal { count: 0, durations: self.conditions.durations(&Delays::default()) };
            let lease = Arc::new(Lease {
                id: self.conditions.next_id(),
                uptime: self.uptime,
                valid_until: AtomicU64::new(micros((self.uptime)() + first.durations.term())),
                term: AtomicU64::new(micros(first.durations.term())),
                trying_since: AtomicU64::new(NEVER),
                excused_until: AtomicU64::new(0),
                waking_until: AtomicU64::new(0),
                lost: AtomicBool::new(false),
                used: AtomicBool::new(false),
                watched: AtomicBool::new(false),
                has_requests: AtomicBool::new(false),
                wake: Arc::default(),
            });
            if !key(&self.records, lease.id).swap(None, Some(&first)).await? {
                return Err(Refusal::Later("two leases drew the same id".into()));
            }
            let renewer = Renewer {
                lease: Arc::downgrade(&lease),
                records: self.for_renewals.clone(),
                wake: lease.wake.clone(),
                pulse: Pulse::of(Handle::current()),
                conditions: self.conditions.clone(),
                last: first,
            };
            (self.start_renewals)(Box::pin(renewer.run()));
            Ok(self.own.lock().insert(lease).clone())
        };
        self.taking.share((), work).await
    }

    /// Stops trusting and renewing this server's lease.
    pub fn abandon(&self) -> Option<LeaseId> {
        let lease = self.own.lock().take()?;
        lease.lost.store(true, Relaxed);
        lease.wake.notify_one();
        Some(lease.id)
    }

    /// Gives up this server's lease, which frees all of its databases in one write.
    pub async fn surrender(&self) -> Result<(), Refusal> {
        let Some(id) = self.abandon() else { return Ok(()) };
        key(&self.records, id).set(None).await
    }

    /// Whether a lease has been revoked or given up, which is for good.
    pub async fn is_over(&self, id: LeaseId) -> Result<bool, Refusal> {
        Ok(key(&self.records, id).get().await?.is_none())
    }

    /// Watches a lease until it is renewed and in use, or else revokes it or has its holder resign. Says whether it is over.
    ///
    /// If the holder `seems_dead`, it gets no grace period beyond its term. That is no proof, so it still gets its term.
    pub async fn outlive(
        &self,
        id: LeaseId,
        seems_dead: impl Future<Output = bool>,
    ) -> Result<bool, Refusal> {
        let watch = self.watch(id, seems_dead, IfUnused::AskToResign);
        Ok(self.watching.share((id, IfUnused::AskToResign), watch).await? == Verdict::Over)
    }

    /// As [`Self::outlive`], for a lease that was this server's before a restart. Where the store's lock proves that the earlier process
    /// has ended, its term is not waited out. Writers may have a grace period for reservations to wait for as well.
    pub async fn outlive_own(&self, id: LeaseId) -> Result<bool, Refusal> {
        if self.records.is_exclusive() && self.own().is_none_or(|own| own.id != id) {
            return key(&self.records, id).set(None).await.map(|()| true);
        }
        self.outlive(id, async { true }).await
    }

    /// As [`Self::outlive`], but a holder that renews keeps its lease, whether or not any request reaches it.
    pub async fn judge(
        &self,
        id: LeaseId,
        seems_dead: impl Future<Output = bool>,
    ) -> Result<Verdict, Refusal> {
        let watch = self.watching.share((id, IfUnused::Report), self.watch(id, seems_dead, IfUnused::Report));
        tokio::select! {
            biased;
            () = self.until_known_to_be_over(id) => Ok(Verdict::Over),
            verdict = watch => verdict.inspect(|verdict| if *verdict == Verdict::Over { self.note_end(id) }),
        }
    }

    /// Returns once this server has found that a lease is over, without reading anything itself.
    pub async fn until_known_to_be_over(&self, id: LeaseId) {
        let is_meant = |(ended, at): &(LeaseId, Instant)| *ended == id && at.elapsed() < END_REMEMBERED_FOR;
        loop {
            let news = self.has_ended.notified();
            if self.ended.lock().iter().any(is_meant) {
                return;
            }
            news.await;
        }
    }

    fn note_end(&self, id: LeaseId) {
        let mut ended = self.ended.lock();
        ended.retain(|(other, at)| *other != id && at.elapsed() < END_REMEMBERED_FOR);
        ended.push((id, Instant::now()));
        self.has_ended.notify_waiters();
    }

    /// Makes a write depend on a lease being over, so that nothing rests on a memory of that.
    pub fn if_over(&self, id: LeaseId) -> Swap {
        key(&self.records, id).change(None, None)
    }

    /// Has the holder of a lease look for requests to release a database, unless the lease is in use after all.
    pub async fn tell_of_requests(&self, id: LeaseId) -> Result<Verdict, Refusal> {
        let key = key(&self.records, id);
        let Some(now) = key.get().await? else { return Ok(Verdict::Over) };
        if now.is_used() {
            return Ok(Verdict::InUse);
        }
        if now != now.with_requests() {
            key.swap(Some(&now), Some(&now.with_requests())).await?;
        }
        Ok(Verdict::Unused)
    }

    /// Reads a lease until it is over, and revokes it if its term ends while it is in use and its holder
    /// `seems_dead`. A large process that is killed takes so long to close its sockets that its clients ask late.
    pub async fn revoke_when_dead<F>(&self, id: LeaseId, seems_dead: impl Fn() -> F) -> Result<(), Refusal>
    where
        F: Future<Output = bool>,
    {
        let key = key(&self.records, id);
        let work = async {
            let Some(mut watch) = key.get().await?.map(Watch::of) else { return Ok(()) };
            let mut asked = Instant::now();
            loop {
                let (began, term) = (Instant::now(), watch.seen.durations.term());
                // From the start of the last read, so that its wait costs nothing. None waits once a renewal is overdue.
                sleep_until(watch.next_look(asked + term / READS_IN_A_TERM)).await;
                asked = Instant::now();
                let Some(now) = unhurried_if(watch.silent_for < term / 3, key.get()).await? else {
                    return Ok(());
                };
                watch.note(now, began.elapsed());
                if watch.has_run_out(true)
                    && now.is_used()
                    && timeout(term, seems_dead()).await == Ok(true)
                    && key.swap(Some(&now), None).await?
                {
                    return Ok(());
                }
            }
        };
        self.reading.share(id, work).await.inspect(|()| self.note_end(id))
    }

    async fn watch(
        &self,
        id: LeaseId,
        seems_dead: impl Future<Output = bool>,
        if_unused: IfUnused,
    ) -> Result<Verdict, Refusal> {
        let (key, mut seems_dead) = (key(&self.records, id), pin!(maybe_done(seems_dead)));
        let Some(first) = key.get().await? else { return Ok(Verdict::Over) };
        let (mut watch, mut failures) = (Watch::of(first), 0);
        loop {
            _ = poll_immediate(seems_dead.as_mut()).await;
            if watch.has_run_out(seems_dead.as_mut().output_mut() == Some(&mut true)) {
                let is_over = key.swap(Some(&watch.seen), None).await? || self.is_over(id).await?;
                return Ok(if is_over { Verdict::Over } else { Verdict::InUse });
            }
            if watch.is_unused() && if_unused == IfUnused::Report && watch.seen.count != RESIGN {
                return Ok(Verdict::Unused);
            }
            let began = Instant::now();
            sleep_until(watch.next_look(began + watch.seen.durations.grace_period() / LOOKS)).await;
            // A look is a write, so that it is held up by whatever holds up the holder's renewal.
            let look = async |new: Renewal| match key.swap(Some(&watch.seen), Some(&new)).await? {
                true => Ok(Some(new)),
                false => key.get().await,
            };
            let count = if watch.is_unused() { RESIGN } else { watch.seen.count };
            match look(Renewal { count, ..watch.seen }).await {
                Ok(None) => return Ok(Verdict::Over),
                Ok(Some(now)) if watch.shows_use(now) => return Ok(Verdict::InUse),
                Ok(Some(now)) => {
                    watch.note(now, began.elapsed());
                    failures = 0;
                }
                Err(refusal) if failures == MOST_FAILED_LOOKS => return Err(refusal),
                Err(_) => {
                    watch.note_stall();
                    failures += 1;
                }
            }
        }
    }
}

/// What has been seen of another server's lease. Its durations count only time in which the store worked.
struct Watch {
    seen: Renewal,
    /// By when the term of that renewal has ended.
    term_ends: Instant,
    /// How long the holder has not renewed.
    silent_for: Duration,
    /// How long it has been watched, without a renewal that shows a request.
    unused_for: Duration,
    has_renewed: bool,
}

impl Watch {
    fn of(seen: Renewal) -> Self {
        let (term_ends, zero) = (Instant::now() + seen.durations.wait_out(), Duration::ZERO);
        Self { seen, term_ends, silent_for: zero, unused_for: zero, has_renewed: false }
    }

    /// The time that is `planned`, unless the term ends before.
    fn next_look(&self, planned: Instant) -> Instant {
        if Instant::now() < self.term_ends { planned.min(self.term_ends) } else { planned }
    }

    /// Whether `now` shows a holder that is alive, and that has had a request lately.
    fn shows_use(&self, now: Renewal) -> bool {
        now != self.seen && now.count != RESIGN && (now.is_used() || self.seen.is_used())
    }

    fn note(&mut self, now: Renewal, took: Duration) {
        let worked = took.min(self.seen.durations.grace_period() / FEWEST_LOOKS);
        if now == self.seen {
            self.silent_for += worked;
        } else {
            // Whoever asked the holder to resign may have seen a later renewal than we have.
            *self = Self { unused_for: self.unused_for, has_renewed: true, ..Self::of(now) };
        }
        self.unused_for += worked;
        if took >= STALLED_LOOK {
            self.note_stall();
        }
    }

    fn note_stall(&mut self) {
        (self.silent_for, self.unused_for) = Default::default();
    }

    fn is_unused(&self) -> bool {
        self.has_renewed && self.unused_for >= self.seen.durations.grace_period() / 2
    }

    fn has_run_out(&self, seems_dead: bool) -> bool {
        let grace_period =
            if seems_dead { self.seen.durations.term() } else { self.seen.durations.grace_period() };
        Instant::now() >= self.term_ends && self.silent_for >= grace_period
    }
}

#[cfg(test)]
mod tests;
