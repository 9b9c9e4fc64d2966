//! When the background work runs.
//!
//! Each history has two loops, so that the log keeps being trimmed while a large rewrite goes on. One folds
//! and merges small layers; the other merges large ones and collects. Both look only at memory until there
//! is work, so an idle database costs no requests. A third loop computes the digests of new commits.
//!
//! All three run [in spare time](in_spare_time), and take more of it as the log fills or somebody waits for them.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use pagefold_format::{Epoch, Version};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::micros;
use crate::inline::LONGEST_INLINE;
use crate::layer::{Kind, Layer, LayerId};
use crate::manifest::Manifest;
use crate::merge::Closing;
use crate::rewrite::{Judged, Wanted};
use crate::{Error, History, Urgency, in_spare_time, merge};

/// How often the loops look for work, when they are busy and when they are idle.
const TICK: Duration = Duration::from_secs(1);
const IDLE_TICK: Duration = Duration::from_secs(60);
/// The longest pause after a failure.
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// `collect_now` returns after this many rewrites and one for each layer, even if writers keep making more work.
const MOST_REWRITES: usize = 32;
/// After a large rewrite, the next waits for this many times as long as it took, unless room is short.
const REST_AFTER_REWRITE: u32 = 3;
/// When the log is this full, every memtable of some size is folded early.
const CROWDED: f64 = 0.25;
const WORTH_FOLDING: u64 = 16 << 10;
/// Background work no longer gives way to requests once a memtable is this many times as large as is folded, or the log is
/// this full, or a commit has waited this many times as long as it should for a checkpoint. Commits slow down only later.
const URGENT_MEMTABLE: f64 = 4.0;
const URGENT_FULLNESS: f64 = 0.5;
const URGENT_LAG: f64 = 1.1;
/// Nor once this share of the room for replaced pages is taken.
const URGENT_REPLACED: f64 = 0.5;
/// About how long a new owner takes to read what one page held before a commit, which it must before it can fold that.
const COLD_PAGE: Duration = Duration::from_micros(250);
/// How often a busy database's packs are listed, for what a deposed owner may have written late.
const ORPHAN_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Digests wait this long for more commits to share their work.
const PROOF_DELAY: Duration = Duration::from_millis(20);
/// How long after meeting damage a database is read again, to start its chain of digests anew.
const RESTART_INTERVAL: Duration = Duration::from_secs(3600);

/// For how long a commit that was refused for the history's size makes collection less thrifty. The limit may be raised.
const OVER_LIMIT_LASTS: Duration = Duration::from_secs(600);

/// What keeps one history's background jobs out of each other's way.
pub(crate) struct Maintenance {
    /// Held to fold or to merge small layers. It guards the newest layer that the other loop is rewriting.
    pub folding: tokio::sync::Mutex<Option<LayerId>>,
    /// Held for a large rewrite.
    pub rewriting: tokio::sync::Mutex<Judged>,
    pub sweeping: tokio::sync::Mutex<()>,
    /// The last version of a merge that met a damaged pack. Later layers must go on being merged.
    damaged: Mutex<Option<Version>>,
    /// Until then, readers of the previous owner may not have pinned their versions here.
    pub grace_ends: Mutex<Instant>,
    /// The steady time at which a layer last had to do without fresh images, until that has been made up for.
    pub left_open: Mutex<Option<Duration>>,
    /// The limit on the packs' size for which a commit was last refused, and when.
    over_limit: Mutex<Option<(u64, Instant)>>,
    pub sparing: std::sync::OnceLock<crate::collect::Sparing>,
    /// Whether new layers are announced to a follower.
    pub is_followed: AtomicBool,
    has_panicked: Arc<AtomicBool>,
    /// Each request that may be waiting for one of these locks holds a clone.
    awaited: Arc<()>,
    fold_now: Arc<Notify>,
    tidy_now: Arc<Notify>,
    prove_now: Arc<Notify>,
    loops: Mutex<JoinSet<()>>,
}

impl Maintenance {
    pub fn new(grace: Duration) -> Self {
        Self {
            folding: Default::default(),
            rewriting: Default::default(),
            sweeping: Default::default(),
            damaged: Default::default(),
            grace_ends: Mutex::new(Instant::now() + grace),
            left_open: Default::default(),
            over_limit: Default::default(),
            sparing: Default::default(),
            is_followed: Default::default(),
            has_panicked: Default::default(),
            awaited: Default::default(),
            fold_now: Default::default(),
            tidy_now: Default::default(),
            prove_now: Default::default(),
            loops: Default::default(),
        }
    }

    /// The loops work at full speed until this is dropped.
    pub fn hurry(&self) -> Arc<()> {
        self.awaited.clone()
    }

    /// Whether a request may be waiting for the loops.
    pub fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.awaited) > 1
    }

    pub fn fold_soon(&self) {
        self.fold_now.notify_one();
    }

    pub fn tidy_soon(&self) {
        self.tidy_now.notify_one();
    }

    pub fn prove_soon(&self) {
        self.prove_now.notify_one();
    }

    pub fn stop(&self) {
        self.loops.lock().abort_all();
    }
}

impl History {
    /// Notes that a commit was refused because the packs take more than `limit` bytes. Of several limits, the highest counts.
    pub fn note_over_limit(&self, limit: u64) {
        let passed = self.passed_limit();
        if passed <= Some(limit) {
            *self.maintenance.over_limit.lock() = Some((limit, Instant::now()));
        }
        if passed < Some(limit) {
            self.maintenance.tidy_soon();
        }
    }

    /// The limit for which a commit has lately been refused, if the packs are still over it.
    pub(crate) fn passed_limit(&self) -> Option<u64> {
        let (limit, when) = (*self.maintenance.over_limit.lock())?;
        (when.elapsed() < OVER_LIMIT_LASTS && self.usage().pack_bytes > limit).then_some(limit)
    }

    /// Folds, collects and sweeps all that can be now, and waits for it.
    pub async fn collect_now(&self) -> Result<(), Error> {
        Box::pin(self.tidy_now(Wanted::Now)).await
    }

    pub(crate) async fn tidy_now(&self, wanted: Wanted) -> Result<(), Error> {
        let _hurry = self.maintenance.hurry();
        self.resume_window().await?;
        self.whereabouts().find_room().await?;
        // What has expired may be all that keeps the log from being folded.
        if self.whereabouts().room() < self.versions.state.read().unfolded {
            self.rewrite_all(wanted).await?;
        }
        self.fold().await?;
        self.checkpoints().checkpoint().await?;
        self.rewrite_all(wanted).await?;
        self.collector().find_orphans().await?;
        self.collector().sweep().await?;
        self.whereabouts().leave_empty_cells().await
    }

    async fn rewrite_all(&self, wanted: Wanted) -> Result<(), Error> {
        self.forget_memtable_through(self.manifest().folded.version).await?;
        // By the wall clock, which a new owner may come to believe while it waits.
        let expiry = self
            .manifest()
            .layers
            .first()
            .map(|layer| layer.first_time.0.saturating_add(micros(self.retention())));
        if expiry.is_some_and(|expiry| expiry <= self.archive.options.clock.wall().0) {
            let grace_ends = *self.maintenance.grace_ends.lock();
            tokio::time::sleep_until(grace_ends).await;
        }
        // Under load there is always a little more that has just expired.
        let horizon = self.times().horizon();
        let most = MOST_REWRITES + self.manifest().layers.len();
        for _ in 0..most {
            self.collector().sweep().await?;
            if !Box::pin(self.collector().rewrite(wanted, horizon)).await? {
                break;
            }
        }
        Ok(())
    }

    /// Whether work on it has panicked. What it has in memory may then be half changed, so its owner must start anew.
    pub fn has_panicked(&self) -> bool {
        self.maintenance.has_panicked.load(SeqCst)
    }

    /// Says that work on it has panicked.
    pub fn note_panic(&self) {
        self.maintenance.has_panicked.store(true, SeqCst);
    }

    /// Does work on it, and gives `None` if that panics.
    pub fn contain<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        let has_panicked = self.maintenance.has_panicked.clone();
        AssertUnwindSafe(work)
            .catch_unwind()
            .map(move |it| it.inspect_err(|_| has_panicked.store(true, SeqCst)).ok())
    }

    pub(crate) fn start_maintenance(self: &Arc<Self>) {
        if self.checkpoints().unless_superseded().is_err() {
            return;
        }
        // The last owner may not have lived to make up for them.
        if self.manifest().layers.iter().any(|layer| layer.kind == Kind::Changes && layer.shares.fresh == 0) {
            self.merger().note_left_open();
        }
        self.start_loop(fold_loop(Pacer::new(self, &self.maintenance.fold_now)));
        self.start_loop(tidy_loop(Pacer::new(self, &self.maintenance.tidy_now)));
        self.start_loop(prove_loop(Pacer::new(self, &self.maintenance.prove_now)));
    }

    fn start_loop(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let history = Arc::downgrade(self);
        let urgency: Urgency = Arc::new(move || history.upgrade().map_or(1.0, |history| urgency(&history)));
        self.maintenance.loops.lock().spawn(self.contain(in_spare_time(urgency, Box::pin(work))).map(drop));
    }

    async fn fold_and_merge(&self, may_inline: bool) -> Result<(), Error> {
        self.whereabouts().find_room().await?;
        self.whereabouts().require_room(1)?;
        self.fold_for_a_while(may_inline).await?;
        // Its cell may be full while the layers go to another, and they must not pile up there.
        let checkpointed = self.checkpoints().checkpoint().await;
        if self.has_enough_inline() {
            self.pack_inline().await?;
        }
        // A fold can add hundreds of layers. The next one waits, and so in the end do commits, until they are few. But it
        // does not wait beyond its time.
        while self.merge_small().await? && self.checkpoints().recovery_lag() < self.time_to_fold() {}
        checkpointed
    }

    /// For how long a commit waits for its fold. It leaves a new owner the time to hash the commits that it finds.
    fn time_to_fold(&self) -> Duration {
        // A commit must be folded before it can be collected, so a short window calls for early folds.
        // Each database has a period of its own, or those that woke together would fold together for ever.
        let share = 1.0 - (xxh3_64(&self.id.0.to_le_bytes()) % 256) as f64 / 2560.0;
        let (fold_after, state) = (self.fold_after(), self.versions.state.read());
        let pages: usize =
            state.memtable.segments_after(state.manifest.folded.version).map(|it| it.pages.len()).sum();
        let for_recovery = fold_after.saturating_sub(COLD_PAGE.mul_f64(pages as f64));
        for_recovery.min(state.manifest.retention / 4).mul_f64(share)
    }

    /// Says whether there was anything to merge.
    async fn merge_small(&self) -> Result<bool, Error> {
        let reserved = self.maintenance.folding.lock().await;
        let manifest = self.settled().await.map(|_| self.manifest())?;
        let skip = manifest.place_after(*reserved);
        let most_bytes = self.archive.options.small_merge_bytes().min(self.whereabouts().room() / 2);
        let Some(layers) = self.choose_merge(&manifest, skip, most_bytes) else { return Ok(false) };
        drop(manifest);
        let _permit = self.archive.cell(self.whereabouts().cell()).folds.acquire().await;
        self.merge_unless_damaged(layers, Closing::IfCheap).await.map(|()| true)
    }

    pub(crate) fn choose_merge(
        &self,
        manifest: &Manifest,
        skip: usize,
        most_bytes: u64,
    ) -> Option<Vec<Layer>> {
        merge::choose(
            manifest,
            skip.max(self.sound_from(manifest)),
            most_bytes,
            self.times().horizon(),
            &self.archive.options,
        )
    }

    /// The first of the layers that come after all known damage.
    pub(crate) fn sound_from(&self, manifest: &Manifest) -> usize {
        let damaged =
            manifest.damaged_layers().map(|layer| layer.last).max().max(*self.maintenance.damaged.lock());
        manifest.layers.iter().rposition(|layer| Some(layer.last) <= damaged).map_or(0, |at| at + 1)
    }

    pub(crate) async fn merge_unless_damaged(
        &self,
        layers: Vec<Layer>,
        closing: Closing,
    ) -> Result<(), Error> {
        let last = layers.last().map(|layer| layer.last);
        let Err(error) = Box::pin(self.merger().merge(layers, closing)).await else { return Ok(()) };
        if let Error::Damaged(_) = error {
            let mut damaged = self.maintenance.damaged.lock();
            *damaged = last.max(*damaged);
        }
        Err(self.versions.unless_deposed(error).await)
    }
}

/// The loops share it, since a fold may wait for either of the others.
fn urgency(history: &History) -> f64 {
    if history.maintenance.is_awaited()
        || history.whereabouts().is_short_of_room()
        || history.passed_limit().is_some()
    {
        return 1.0;
    }
    let (options, unfolded) = (&history.archive.options, history.versions.published.load().unfolded);
    let between = |value: f64, calm: f64, urgent: f64| (value - calm) / (urgent - calm);
    between(unfolded as f64 / options.fold_bytes as f64, 1.0, URGENT_MEMTABLE)
        .max(between(history.replaced.fullness(), URGENT_REPLACED / 4.0, URGENT_REPLACED))
        .max(between(history.archive.fullness(history.whereabouts().cell()), CROWDED, URGENT_FULLNESS))
        .max(between(
            history.checkpoints().recovery_lag().div_duration_f64(options.fold_after),
            1.0,
            URGENT_LAG,
        ))
}

async fn fold_loop(mut pacer: Pacer) {
    let (mut waiting_since, mut inline_since, mut checkpointed) = (None, None, None);
    let mut last_fold = None::<Instant>;
    while let Some(history) = pacer.next().await {
        let (options, unfolded) = (&history.archive.options, history.versions.state.read().unfolded);
        waiting_since = (unfolded > 0).then(|| waiting_since.unwrap_or_else(Instant::now));
        inline_since = history.has_inline().then(|| inline_since.unwrap_or_else(Instant::now));
        let time_limit = history.time_to_fold();
        let due = unfolded >= options.fold_bytes
            || (unfolded >= WORTH_FOLDING && history.archive.fullness(history.whereabouts().cell()) > CROWDED)
            || waiting_since.is_some_and(|since| since.elapsed() >= time_limit)
            // Commits may have waited under an earlier owner, or while the last fold's layers were merged.
            || (unfolded > 0 && history.checkpoints().recovery_lag() >= time_limit);
        let is_quiet = unfolded == 0 && checkpointed == Some(history.manifest().sequence);
        let outcome = if due {
            // A fold that no other is likely to follow would need a pack of its own anyway.
            let is_in_series =
                last_fold.replace(Instant::now()).is_some_and(|last| last.elapsed() < LONGEST_INLINE / 3);
            Box::pin(history.fold_and_merge(is_in_series)).await.inspect(|()| waiting_since = None)
        } else if inline_since.is_some_and(|since| since.elapsed() >= LONGEST_INLINE) {
            Box::pin(history.pack_inline()).await.inspect(|()| inline_since = None)
        } else {
            let sequence = history.manifest().sequence;
            match checkpointed == Some(sequence) {
                // What was folded before this pause has lingered long enough.
                true => history.forget_memtable_through(history.manifest().folded.version).await,
                false => Box::pin(history.checkpoints().checkpoint_to_rest())
                    .await
                    .inspect(|()| checkpointed = Some(sequence)),
            }
        };
        pacer.note("fold", outcome.map(|()| if is_quiet { IDLE_TICK } else { TICK }));
    }
}

async fn tidy_loop(mut pacer: Pacer) {
    let (mut listed, mut sequence, mut rested) = (None::<Instant>, 0, Instant::now());
    while let Some(history) = pacer.next().await {
        let busy = std::mem::replace(&mut sequence, history.manifest().sequence) != sequence;
        let list = match listed {
            None => Instant::now() >= *history.maintenance.grace_ends.lock(),
            Some(listed) => busy && listed.elapsed() > ORPHAN_INTERVAL,
        };
        let round = async {
            if list {
                // A new database has no orphans.
                if listed.is_some() || history.epoch > Epoch(1) {
                    history.collector().find_orphans().await?;
                }
                listed = Some(Instant::now());
            }
            history.times().note_misdating().await?;
            history.resume_window().await?;
            history.collector().sweep().await?;
            let began = Instant::now();
            let is_due = began >= rested
                || history.whereabouts().is_short_of_room()
                || history.passed_limit().is_some();
            if is_due && history.collector().rewrite(Wanted::InBackground, history.times().horizon()).await? {
                rested = Instant::now() + (began.elapsed() * REST_AFTER_REWRITE).min(IDLE_TICK);
            }
            if busy || list {
                history.whereabouts().leave_empty_cells().await?;
            }
            Ok(if Instant::now() < rested || !is_due {
                TICK
            } else {
                (history.retention() / 32).clamp(TICK, IDLE_TICK)
            })
        };
        let outcome = Box::pin(round).await;
        pacer.note("collection", outcome);
    }
}

async fn prove_loop(mut pacer: Pacer) {
    let mut next_start = Instant::now();
    while let Some(history) = pacer.next().await {
        let round = async {
            history.proofs().prove_through(history.head().version).await?;
            if history.proofs().needs_chain() && Instant::now() >= next_start {
                let started = Box::pin(history.proofs().start_chain()).await;
                if let Err(Error::Damaged(_)) = started {
                    next_start = Instant::now() + RESTART_INTERVAL;
                }
                started?;
            }
            Ok(IDLE_TICK)
        };
        let outcome = round.await;
        let pause = if outcome.is_ok() { PROOF_DELAY } else { TICK };
        drop(history);
        pacer.note("hashing", outcome);
        tokio::time::sleep(pause).await;
    }
}

/// Paces one loop, without keeping its history alive in between.
struct Pacer {
    history: Weak<History>,
    wake: Arc<Notify>,
    /// `None` once the history has another owner.
    pause: Option<Duration>,
    failures: u32,
}

impl Pacer {
    fn new(history: &Arc<History>, wake: &Arc<Notify>) -> Self {
        Self { history: Arc::downgrade(history), wake: wake.clone(), pause: Some(TICK), failures: 0 }
    }

    async fn next(&mut self) -> Option<Arc<History>> {
        _ = tokio::time::timeout(self.pause?, self.wake.notified()).await;
        self.history.upgrade().filter(|history| !history.has_panicked())
    }

    /// Takes a round's outcome, which is the pause before the next.
    fn note(&mut self, work: &str, outcome: Result<Duration, Error>) {
        self.failures = if outcome.is_ok() { 0 } else { self.failures.saturating_add(1) };
        self.pause = match outcome {
            Ok(pause) => Some(pause),
            Err(Error::Deposed | Error::Dropped | Error::Superseded(_)) => None,
            Err(error) => {
                let history = self.history.upgrade();
                if let (Error::Damaged(_), Some(history)) = (&error, &history) {
                    history.archive.note_damage();
                }
                let database = history.map(|history| history.id.to_string());
                tracing::warn!(database, %error, "{work} failed and will be tried again");
                Some(LONGEST_BACKOFF.min(TICK * self.failures))
            }
        };
    }
}
