//! What all of a server's histories share, and how one is taken over.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use pagefold_format::proof::ORIGIN;
use pagefold_format::{DatabaseId, Epoch, Locator};
use pagefold_store::{CommitStore, Guard, Op, PackStore, Write};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::cache::PageCache;
use crate::checkpoint::Checkpointer;
use crate::images::Ration;
use crate::keys::{self, Fence, Head, Keys};
use crate::layer::{PACK_BYTES, Packs};
use crate::log::{self, Log};
use crate::maintenance::Maintenance;
use crate::manifest::{Manifest, Publisher};
use crate::proof::{Anchor, Prover};
use crate::replaced::{Replaced, ReplacedRoom};
use crate::replayed::Replayed;
use crate::time::Timeline;
use crate::{Clock, DatabaseLabel, DiskCache, Error, Follower, History, SystemClock, TrustedClock};

/// The longest that one commit is held back before commits are refused altogether.
const LONGEST_DELAY: Duration = Duration::from_millis(200);
/// A listing that takes longer is most likely waiting for a machine that is lost.
const PROMPT_LISTING: Duration = Duration::from_millis(150);
/// These bound the memory and the cores that background work takes for one cell, however many databases it has.
const CONCURRENT_FOLDS: usize = 8;
const CONCURRENT_REWRITES: usize = 2;
const CONCURRENT_SCANS: usize = 1;

/// A memtable is short while it is below one part in this many of the log.
const SHORT_MEMTABLES: u64 = 256;
/// One part in this many of the log is only for short memtables, so that no number of long ones can shut them out.
const KEPT_FOR_SHORT_MEMTABLES: u64 = 16;

/// Which commit store holds a database's keys.
pub type Placement = Arc<dyn Fn(DatabaseId) -> Arc<dyn CommitStore> + Send + Sync>;

/// Finds all of a cluster's commit stores.
pub type EveryStore =
    Arc<dyn Fn() -> BoxFuture<'static, Result<Vec<Arc<dyn CommitStore>>, Error>> + Send + Sync>;

type LastRestart = Arc<dyn Fn(DatabaseId) -> BoxFuture<'static, Option<tokio::time::Instant>> + Send + Sync>;

/// How a server keeps history.
#[derive(Clone)]
pub struct Options {
    /// The memory for pages and for blocks of packs.
    pub cache_bytes: u64,
    /// Where to keep copies of what is read from packs.
    pub disk: Option<Arc<DiskCache>>,
    /// Where to keep the current pages of busy databases that do not fit in memory.
    pub presents: Option<Arc<crate::Presents>>,
    /// The folder of the commit store, if that is on this machine. Commits must leave room on its disk.
    pub commits_folder: Option<PathBuf>,
    /// A memtable is folded once it is this large. It bounds what a takeover has to replay.
    pub fold_bytes: u64,
    /// A smaller memtable is folded after this long at most, and nine tenths of it at least. It bounds what a
    /// recovery loses.
    pub fold_after: Duration,
    /// Commits slow down, those of long memtables first, so that all memtables together stay below this size.
    pub log_bytes: u64,
    /// A database whose memtable turns out to be larger than this is not opened.
    pub replay_bytes: u64,
    /// No merge makes a layer larger than this, or than four times its database, which bounds the size of a root. The other
    /// sizes of rewrites follow from it.
    pub merge_bytes: u64,
    /// The size of a pack before compression. Only a layer that was written with the default can be rebuilt.
    pub pack_bytes: usize,
    /// Collection waits this long after a takeover, for readers to pin their versions again.
    pub pin_grace: Duration,
    /// Where the time comes from.
    pub clock: Arc<dyn Clock>,
    /// Whether every server can read digests, so that a chain of them may be started.
    pub may_prove: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether every server can read the layers that came with protocol version 5.
    pub may_reshape: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Where each database lives. The pack store must have been given the same.
    pub locator: Locator,
    /// Whether a commit group's cell was added after this server started, so that it can't find the packs there.
    pub is_out_of_reach: Arc<dyn Fn(u16) -> bool + Send + Sync>,
    /// When a database's commit store was last found to have restarted whole.
    pub last_restart: LastRestart,
    /// `None` if there is only one.
    pub every_store: Option<EveryStore>,
    /// For a fork of format 4 or earlier, which has no record of its origins.
    pub logged_fork: crate::LoggedFork,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            disk: None,
            presents: None,
            commits_folder: None,
            fold_bytes: 16 << 20,
            fold_after: Duration::from_secs(45),
            log_bytes: 384 << 20,
            replay_bytes: 1 << 30,
            merge_bytes: 16 << 30,
            pack_bytes: PACK_BYTES,
            pin_grace: Duration::from_secs(15),
            clock: Arc::new(SystemClock),
            may_prove: Arc::new(|| true),
            may_reshape: Arc::new(|| true),
            locator: Locator::default(),
            is_out_of_reach: Arc::new(|_| false),
            last_restart: Arc::new(|_| Box::pin(async { None })),
            every_store: None,
            logged_fork: Arc::new(|_| Box::pin(async { Ok(None) })),
        }
    }
}

impl Options {
    /// The largest merge that may delay a fold, and the smallest part of a base.
    pub(crate) fn small_merge_bytes(&self) -> u64 {
        (self.merge_bytes / 256).max(1)
    }

    /// Less than this costs more in requests than in bytes.
    pub(crate) fn few_bytes(&self) -> u64 {
        self.small_merge_bytes() / 256
    }
}

/// How the owner should treat new commits, so that the log cannot fill the commit store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pressure {
    /// Fold is keeping up.
    None,
    /// Wait this long before each commit.
    Slow(Duration),
    /// Save nothing until fold has caught up.
    Refuse,
}

/// Room in the log for one commit. Drop it once that has been appended or has failed.
pub struct Reservation {
    archive: Arc<Archive>,
    cell: usize,
    bytes: u64,
    /// The same if it is for a short memtable, and otherwise 0.
    short: u64,
}

impl Reservation {
    /// How much room it is. Reserving that many bytes gets the same again.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let cell = self.archive.cell(self.cell);
        cell.reserved.fetch_sub(self.bytes, Ordering::Relaxed);
        cell.short.fetch_sub(self.short, Ordering::Relaxed);
    }
}

/// What a server's databases in one cell take up. A cell whose pack store is down keeps all of it for as long, so it is
/// kept apart from the other cells'.
pub(crate) struct CellShare {
    /// The weight of all that they have not folded yet.
    unfolded: AtomicU64,
    /// The most that the commits on their way to the log can add to that.
    reserved: AtomicU64,
    /// The part of both that belongs to short memtables.
    short: AtomicU64,
    pub folds: Semaphore,
    pub rewrites: Semaphore,
    /// For reading a whole database in order to start its chain of digests.
    pub scans: Semaphore,
}

impl CellShare {
    fn unfolded(&self) -> u64 {
        self.unfolded.load(Ordering::Relaxed)
    }

    fn new() -> Self {
        Self {
            unfolded: AtomicU64::new(0),
            reserved: AtomicU64::new(0),
            short: AtomicU64::new(0),
            folds: Semaphore::new(CONCURRENT_FOLDS),
            rewrites: Semaphore::new(CONCURRENT_REWRITES),
            scans: Semaphore::new(CONCURRENT_SCANS),
        }
    }
}

/// The stores and the caches that all of a server's histories share.
pub struct Archive {
    pub(crate) placement: Placement,
    pub(crate) packs: Arc<Packs>,
    pub(crate) pages: PageCache,
    for_replaced: Arc<ReplacedRoom>,
    pub(crate) options: Options,
    /// For the fresh images of folds and merges, and for rewriting the layers that had to do without.
    pub(crate) images: Ration,
    pub(crate) closings: Ration,
    trusted_clock: TrustedClock,
    pub(crate) witnesses: crate::witness::Shared,
    cells: Vec<CellShare>,
    damage_met: AtomicU64,
}

impl Archive {
    /// An archive with empty caches.
    pub fn new(placement: Placement, packs: Arc<dyn PackStore>, options: Options) -> Arc<Self> {
        let block_bytes = options.cache_bytes / 6;
        Arc::new(Self {
            placement,
            cells: (0..packs.cell_count()).map(|_| CellShare::new()).collect(),
            packs: Packs::new(packs, options.disk.clone(), block_bytes).into(),
            pages: PageCache::new(options.cache_bytes - block_bytes),
            for_replaced: ReplacedRoom::beside_cache(options.cache_bytes),
            trusted_clock: TrustedClock::new(options.clock.clone()),
            witnesses: crate::witness::Shared::new(&*options.clock),
            options,
            images: Ration::default(),
            closings: Ration::default(),
            damage_met: AtomicU64::new(0),
        })
    }

    /// The pack store.
    pub fn pack_store(&self) -> &dyn PackStore {
        &*self.packs.store
    }

    /// The room for data that is to be read without the pack store: on the disk, or else in memory.
    pub fn cache_bytes(&self) -> u64 {
        self.options.disk.as_ref().map_or(0, |disk| disk.capacity()).max(self.options.cache_bytes)
    }

    /// What lets collection count the time for which a database had no owner, or was idle under another.
    pub fn trusted_clock(&self) -> &TrustedClock {
        &self.trusted_clock
    }

    /// How many rounds of background work have failed on damaged data. No caller gets their errors.
    pub fn damage_met(&self) -> u64 {
        self.damage_met.load(Ordering::Relaxed)
    }

    pub(crate) fn note_damage(&self) {
        self.damage_met.fetch_add(1, Ordering::Relaxed);
    }

    /// Fences out every earlier owner, and opens the history under the next epoch. An id that was never
    /// used is an empty database.
    ///
    /// Only a database with a label keeps checkpoints, and so can be recovered.
    pub async fn take_over(
        self: &Arc<Self>,
        id: DatabaseId,
        label: Option<DatabaseLabel>,
    ) -> Result<Arc<History>, Error> {
        self.take_over_from(Follower::new(self, id), label).await
    }

    /// The same, starting from what a follower has read already.
    pub async fn take_over_from(
        self: &Arc<Self>,
        mut follower: Follower,
        label: Option<DatabaseLabel>,
    ) -> Result<Arc<History>, Error> {
        let (store, keys) = ((self.placement)(follower.id), Keys::of(follower.id));
        let crate::Approach { fence } = match follower.approach.take() {
            Some(approach) => approach,
            None => crate::Approach::to(self, follower.id).await?,
        };
        let epoch = self.replace_fence(&*store, &keys, fence).await?;
        let opened = self.open(store.clone(), follower, epoch, label).await;
        // A successor may have folded, trimmed and swept while this owner was reading.
        if keys::get(&*store, &keys.fence).await? != Some(Fence::Owned(epoch)) {
            return Err(Error::Deposed);
        }
        let history = Arc::new(opened?);
        history.versions.keeper.get_or_init(|| Arc::<History>::downgrade(&history));
        history.start_maintenance();
        Ok(history)
    }

    /// Fences out a database's owner, if it has ever had one, without opening it.
    pub async fn depose(&self, id: DatabaseId) -> Result<(), Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        if let Some(Fence::Owned(_)) = keys::get(&*store, &keys.fence).await? {
            log::check_end(&*store, &keys).await?;
            self.raise_fence(&*store, &keys).await?;
        }
        Ok(())
    }

    /// An unknown outcome is an error: two rivals that each assumed success would share an epoch.
    pub(crate) async fn raise_fence(&self, store: &dyn CommitStore, keys: &Keys) -> Result<Epoch, Error> {
        self.replace_fence(store, keys, store.get(keys.fence.clone()).await?).await
    }

    async fn replace_fence(
        &self,
        store: &dyn CommitStore,
        keys: &Keys,
        fence: Option<bytes::Bytes>,
    ) -> Result<Epoch, Error> {
        let epoch = match fence.as_deref().map(keys::decode).transpose()? {
            Some(Fence::Dropped) => return Err(Error::Dropped),
            Some(Fence::Owned(epoch)) => epoch.next(),
            None => Epoch(1),
        };
        let mut ops = vec![
            Op::Put(keys.fence.clone(), keys::encode(&Fence::Owned(epoch))),
            Op::Put(keys.head.clone(), keys::encode(&Head { epoch, last: None })),
            Op::Delete(keys.announcements()),
        ];
        if fence.is_none() {
            let anchor = (self.options.may_prove)().then(|| Anchor::due(ORIGIN));
            let manifest = Manifest { anchor, ..Manifest::begun(&self.trusted_clock) };
            ops.push(Op::Put(keys.manifest.clone(), manifest.encode()));
        }
        let guards = vec![Guard { key: keys.fence.clone(), value: fence }];
        keys::write(store, Write { guards, ops }).await?.then_some(epoch).ok_or(Error::Deposed)
    }

    async fn open(
        self: &Arc<Self>,
        store: Arc<dyn CommitStore>,
        Follower { id, followed, was_served_lately, sightings, prover, .. }: Follower,
        epoch: Epoch,
        label: Option<DatabaseLabel>,
    ) -> Result<History, Error> {
        let keys = Keys::of(id);
        // The successor of an owner that was at work a moment ago asks the pack store too, but does not wait long for it.
        let mut folder = match &label {
            Some(label) => {
                let mut listing = std::pin::pin!(self.checkpoints_to_go_on_from(id, epoch, label));
                let can_do_without = async {
                    tokio::time::sleep(PROMPT_LISTING).await;
                    let Some(age) = sightings.age_of_comparison(was_served_lately) else { return false };
                    let asked = tokio::time::Instant::now();
                    (self.options.last_restart)(id).await.is_none_or(|restart| asked - restart > age)
                };
                tokio::select! {
                    biased;
                    listed = &mut listing => listed?,
                    true = can_do_without => None,
                }
            }
            None => None,
        };
        let mut replayed = followed.end().await;
        Replayed::catch_up(&mut replayed, self, &*store, &keys, Log::Fenced).await?;
        let Replayed { stored, layer_refs, versions } = replayed.expect("it has caught up");
        if let Some(label) = label.as_ref().filter(|_| sightings.contradicts(&versions)) {
            folder = self.checkpoints_to_go_on_from(id, epoch, label).await?;
        }
        let origins = crate::origins::find(self, &*store, &versions.manifest(), label.as_ref()).await;
        versions.forget_folded_unless_proved();
        let state = versions.state.read();
        let checkpointer = label.map(|label| Checkpointer::new(label, folder, &state.manifest));

        self.recount(self.cell_for(id, &state.manifest), 0, state.unfolded);
        Ok(History {
            is_closed: Default::default(),
            archive: self.clone(),
            store,
            id,
            epoch,
            keys,
            inherited: state.head.version,
            inherited_commit: state.head,
            term: log::Term::draw(),
            timeline: Mutex::new(Timeline::new(&state, self)),
            publisher: tokio::sync::Mutex::new(Publisher { stored, unsettled: None }),
            holding: tokio::sync::Mutex::default(),
            prover: Prover::resume(prover, &state).into(),
            replaced: Replaced::new(self.for_replaced.clone()),
            layer_refs: layer_refs.into(),
            maintenance: Maintenance::new(if epoch > Epoch(1) {
                self.options.pin_grace
            } else {
                Duration::ZERO
            }),
            jobs: Default::default(),
            checkpointer,
            origins,
            versions: versions.clone(),
        })
    }

    /// The cell that a database's new layers go to, and so the one whose share it uses.
    pub(crate) fn cell_for(&self, id: DatabaseId, manifest: &Manifest) -> usize {
        self.packs
            .store
            .cell_of_group(manifest.extras.cells.current.unwrap_or(self.options.locator.group_of(id)))
    }

    pub(crate) fn cell(&self, cell: usize) -> &CellShare {
        &self.cells[cell]
    }

    /// A sum over the cells, of which a database's has `own`. It leaves out the fullest of the others, so one that is down slows
    /// nobody else.
    fn sum_beside(&self, cell: usize, own: u64, weight: impl Fn(&CellShare) -> u64) -> u64 {
        let others = self.cells.iter().filter(|it| !std::ptr::eq(*it, self.cell(cell))).map(weight);
        let (sum, fullest) = others.fold((0, 0), |(sum, fullest), it| (sum + it, it.max(fullest)));
        own + sum - fullest
    }

    /// The same, as it counts against the log's allowance. However many others are down, a cell has an equal part of that to
    /// itself, and the log grows to no more than three times its allowance.
    fn used(&self, cell: usize, own: u64, weight: impl Fn(&CellShare) -> u64) -> u64 {
        self.sum_beside(cell, own, weight).min(own.saturating_mul(self.cells.len() as u64))
    }

    /// Follows a change in the weight of one memtable. One that came too long from another server counts for no more
    /// than it could have grown to here, so that it stops nobody else.
    pub(crate) fn recount(&self, cell: usize, before: u64, after: u64) {
        let [was_short, is_short] =
            [before, after].map(|weight| if self.is_short(weight) { weight } else { 0 });
        self.cell(cell).short.fetch_add(is_short.wrapping_sub(was_short), Ordering::Relaxed);
        let [before, after] = [before, after].map(|weight| weight.min(self.options.log_bytes / 3 * 2 + 1));
        self.cell(cell).unfolded.fetch_add(after.wrapping_sub(before), Ordering::Relaxed);
    }

    fn is_short(&self, weight: u64) -> bool {
        weight < self.options.log_bytes / SHORT_MEMTABLES
    }

    /// Whether a memtable of this weight may grow whatever the long ones hold.
    fn is_spared(&self, cell: usize, weight: u64) -> bool {
        let short = |it: &CellShare| it.short.load(Ordering::Relaxed);
        self.is_short(weight)
            && self.used(cell, short(self.cell(cell)), short)
                < self.options.log_bytes / KEPT_FOR_SHORT_MEMTABLES
    }

    /// What it weighs to start a segment. That costs a pack and a manifest, however little is in it.
    pub(crate) fn segment_weight(&self) -> u64 {
        (self.options.fold_bytes / 16).min(self.options.log_bytes / SHORT_MEMTABLES)
    }

    /// For a database whose own memtable has the weight `own`. Pressure alone would come too late: a short message can
    /// stand for hundreds of megabytes of pages, and many can be under way.
    pub(crate) fn reserve(self: &Arc<Self>, cell: usize, own: u64, bytes: u64) -> Option<Reservation> {
        let log = self.options.log_bytes;
        self.cell(cell).reserved.fetch_add(bytes, Ordering::Relaxed);
        let weight = |it: &CellShare| it.reserved.load(Ordering::Relaxed) + it.unfolded();
        let of_cell = weight(self.cell(cell));
        let (wanted, taken) =
            (self.used(cell, of_cell, weight), self.sum_beside(cell, of_cell - bytes, weight));
        let (is_spared, is_short) = (self.is_spared(cell, own + bytes), self.is_short(own + bytes));
        let reservation =
            Reservation { archive: self.clone(), cell, bytes, short: if is_short { bytes } else { 0 } };
        self.cell(cell).short.fetch_add(reservation.short, Ordering::Relaxed);
        let room = if is_short { log } else { log - log / KEPT_FOR_SHORT_MEMTABLES };
        // However large a commit is, a log that is nearly empty takes it.
        (is_spared || wanted <= room || taken <= log / KEPT_FOR_SHORT_MEMTABLES).then_some(reservation)
    }

    /// The share of its allowance that the log has used, as it counts against a database.
    pub(crate) fn fullness(&self, cell: usize) -> f64 {
        self.used(cell, self.cell(cell).unfolded(), CellShare::unfolded) as f64
            / self.options.log_bytes as f64
    }

    /// The bytes of the log for which a database has to leave room on a disk.
    pub(crate) fn unfolded(&self, cell: usize) -> u64 {
        self.sum_beside(cell, self.cell(cell).unfolded(), CellShare::unfolded)
    }

    /// For a database whose own memtable has this weight. That counts for half as much again, so one database can
    /// fill no more than two thirds of the log, and those with short memtables feel nothing until their own part is full
    /// too.
    pub(crate) fn pressure(&self, cell: usize, own: u64) -> Pressure {
        const SLOW_FROM: f64 = 2.0 / 3.0;
        match self.fullness(cell) + own as f64 / 2.0 / self.options.log_bytes as f64 {
            ..SLOW_FROM => Pressure::None,
            ..1.0 if self.is_short(own) => Pressure::None,
            _ if self.is_spared(cell, own) => Pressure::None,
            fullness @ ..1.0 => {
                Pressure::Slow(LONGEST_DELAY.mul_f64(((fullness - SLOW_FROM) / (1.0 - SLOW_FROM)).powi(2)))
            }
            _ => Pressure::Refuse,
        }
    }
}
