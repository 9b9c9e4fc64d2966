//! Following a database that another server owns, so as to take it over warm and without the pack store.
//!
//! A follower replays the log as it grows, keeps the pages that are being written in the cache, and copies the
//! packs to its disk. Its owner *announces* each new layer before it publishes it, and waits a moment for the
//! follower to answer by deleting the announcement. So no manifest names a pack that the follower lacks. All of
//! this is caching: if any of it fails, a takeover is only slower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, PageNo, Version};
use pagefold_store::{CommitStore, Op, Write};
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::keys::{self, Keys, only};
use crate::layer::{Layer, LayerId, since_base};
use crate::log;
use crate::proof::Prover;
use crate::replayed::Followed;
use crate::sightings::Sightings;
use crate::{Archive, Error, History, Preload, Preloaded, Versions};

/// An owner waits this long for an answer to an announcement, and as long again for each [`COPY_RATE`] bytes.
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
const COPY_RATE: u64 = 64 << 20;
/// It looks for the answer after this long, and then ever less often.
const ANSWER_POLL: Duration = Duration::from_millis(50);
/// The bytes a second at which all of a server's followers that are in no hurry copy the layers that they began with.
const LEISURELY_RATE: f64 = 4e6;
/// Each of an owner's two loops announces one layer at a time. Any others were left by failed writes.
const MOST_ANNOUNCEMENTS: usize = 8;
/// How long one step waits for the copies under way.
const COPY_WAIT: Duration = Duration::from_millis(200);
const PARALLEL_PACKS: usize = 2;
const COPY_ATTEMPTS: usize = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The most pages that one step brings into the cache.
const MOST_TO_BUILD: usize = 4096;

/// A database that is being followed. It is dropped, or given to [`Archive::take_over_from`].
pub struct Follower {
    archive: Arc<Archive>,
    store: Arc<dyn CommitStore>,
    pub(crate) id: DatabaseId,
    keys: Keys,
    pub(crate) followed: Arc<Followed>,
    versions: Option<Arc<Versions>>,
    pub(crate) was_served_lately: bool,
    pub(crate) sightings: Sightings,
    pub(crate) approach: Option<Approach>,
    pub(crate) prover: Option<Prover>,
    copies: Copies,
    /// The pages that were written up to this version have been brought into the cache.
    built_through: Version,
    builds_written: bool,
    preload: Preload,
}

/// The reads that a takeover makes before its first write. They can be made before the database has been won.
pub struct Approach {
    pub(crate) fence: Option<Bytes>,
}

impl Approach {
    /// Fails if the end of the log is lost, which can't be seen any more once the fence has been raised.
    pub async fn to(archive: &Archive, id: DatabaseId) -> Result<Self, Error> {
        let (store, keys) = ((archive.placement)(id), Keys::of(id));
        let (end, fence) = futures::join!(log::check_end(&*store, &keys), store.get(keys.fence.clone()));
        end?;
        Ok(Self { fence: fence? })
    }
}

/// The layers that are on their way to the disk, or have arrived.
#[derive(Default)]
struct Copies {
    tasks: JoinSet<()>,
    /// Each with its task, until that has ended.
    layers: BTreeMap<LayerId, Option<Id>>,
    /// Those that the database had at the last step.
    published: Vec<Layer>,
    pace: Arc<Pace>,
}

/// How much of its server one follower takes. By default it copies at full speed, and may fill half of the disk.
#[derive(Default)]
pub struct Pace {
    shared: Arc<Leisure>,
    is_leisurely: AtomicBool,
    /// Its part of [`Leisure::claimed`].
    claim: AtomicU64,
}

/// What a server's followers that are in no hurry share: one rate, and half of the disk.
#[derive(Default)]
struct Leisure {
    /// Held for as long as one pack's bytes take at that rate.
    turn: tokio::sync::Mutex<()>,
    claimed: parking_lot::Mutex<u64>,
}

impl Drop for Pace {
    fn drop(&mut self) {
        *self.shared.claimed.lock() -= *self.claim.get_mut();
    }
}

impl Pace {
    /// One for another follower on the same server.
    pub fn sibling(&self) -> Self {
        Self { shared: self.shared.clone(), is_leisurely: false.into(), claim: 0.into() }
    }

    /// Says whether it is one of those that are in no hurry.
    pub fn set_leisurely(&self, is_leisurely: bool) {
        self.is_leisurely.store(is_leisurely, Relaxed);
    }

    /// Takes room for as many of these sizes as it can, in place of what it had. Says for each whether it fits.
    fn claim(&self, room: u64, sizes: impl Iterator<Item = u64>) -> Vec<bool> {
        let (mut claimed, is_leisurely) = (self.shared.claimed.lock(), self.is_leisurely.load(Relaxed));
        *claimed -= self.claim.load(Relaxed);
        let room = if is_leisurely { room.saturating_sub(*claimed) } else { room };
        let mut left = room;
        let fit = sizes.map(|size| left.checked_sub(size).inspect(|rest| left = *rest).is_some()).collect();
        self.claim.store(if is_leisurely { room - left } else { 0 }, Relaxed);
        *claimed += self.claim.load(Relaxed);
        fit
    }

    async fn wait_to_copy(&self, bytes: u64) {
        let wait = async {
            let _turn = self.shared.turn.lock().await;
            sleep(Duration::from_secs_f64(bytes as f64 / LEISURELY_RATE)).await;
        };
        let mut wait = std::pin::pin!(wait);
        let is_leisurely = || self.is_leisurely.load(Relaxed);
        while is_leisurely() && timeout(COPY_WAIT, &mut wait).await.is_err() {}
    }
}

impl Follower {
    /// One that has read nothing yet.
    pub fn new(archive: &Arc<Archive>, id: DatabaseId) -> Self {
        Self {
            archive: archive.clone(),
            store: (archive.placement)(id),
            id,
            keys: Keys::of(id),
            followed: Followed::new(archive.clone(), (archive.placement)(id), Keys::of(id)),
            versions: None,
            was_served_lately: false,
            sightings: Sightings::default(),
            approach: None,
            prover: None,
            copies: Copies::default(),
            built_through: Version(0),
            builds_written: true,
            preload: Preload::default(),
        }
    }

    /// The same, at a pace that can be changed as it follows.
    pub fn at_pace(mut self, pace: Arc<Pace>) -> Self {
        self.copies.pace = pace;
        self
    }

    /// Says whether an owner was seen to serve the database a moment ago, from the commit store as it is now. That owner has
    /// compared the two stores, so a takeover need not wait long for the pack store to do the same.
    pub fn served_lately(self, was_served_lately: bool) -> Self {
        Self { was_served_lately, ..self }
    }

    /// Spares its takeover these reads, if they have just been made.
    pub fn after(self, approach: Option<Approach>) -> Self {
        Self { approach, ..self }
    }

    /// Says whether its steps bring the pages that have been written into the cache. At first they do.
    pub fn set_builds_written(&mut self, builds_written: bool) {
        self.builds_written = builds_written;
    }

    /// Whether the database is too large for [`Self::preload`].
    pub fn is_large(&self) -> bool {
        self.versions.as_ref().is_some_and(|versions| !Preload::fits(versions))
    }

    /// Has the next step copy again whatever the disk has dropped since.
    pub fn check_copies(&mut self) {
        self.copies.layers.retain(|_, task| task.is_some());
    }

    /// What it has read, once it has caught up. They follow each later step, and a takeover.
    pub fn versions(&self) -> Option<&Arc<Versions>> {
        self.versions.as_ref()
    }

    /// Catches up, and says whether it is warm. It may be cancelled at any point, and repeated after any error:
    /// the owner can trim the log or delete a pack under it.
    pub async fn step(&mut self) -> Result<bool, Error> {
        // These first, so that the log has been read as far as any fold that is then let go ahead.
        let announcements = self.store.scan(self.keys.announcements(), MOST_ANNOUNCEMENTS).await?;
        let announced = announcements.iter().map(|(_, layer)| keys::decode::<Layer>(layer));
        let announced = announced.collect::<Result<Vec<_>, _>>()?;
        let versions = self.versions.insert(self.followed.catch_up().await?).clone();
        self.sightings.see(&self.archive, self.id, &versions);

        let layers = since_base(&versions.state.read().layers(), Version(u64::MAX)).to_vec();
        self.copies.start(&self.archive, layers, &announced);
        _ = timeout(COPY_WAIT, join(self.copies.finish(), self.sightings.finish_listing())).await;
        let copied = announcements.iter().zip(&announced).filter(|(_, layer)| self.copies.has(layer));
        let ops: Vec<_> = copied.map(|((key, _), _)| Op::Delete(only(key))).collect();
        if !ops.is_empty() {
            keys::write(&*self.store, Write { guards: Vec::new(), ops }).await?;
        }
        let is_copied = self.copies.published.iter().all(|layer| self.copies.has(layer));
        // One that is in no hurry follows many databases, whose pages would push out those that its server is asked for.
        if is_copied && self.builds_written && !self.copies.pace.is_leisurely.load(Relaxed) {
            self.build_written_pages(&versions).await?;
        }
        Ok(is_copied && self.has_compared_stores())
    }

    /// Whether a takeover could do without listing the checkpoints.
    pub fn has_compared_stores(&self) -> bool {
        self.sightings.is_informed()
    }

    /// Brings the pages that have been written lately into the cache, where replay then keeps them current.
    async fn build_written_pages(&mut self, versions: &Versions) -> Result<(), Error> {
        let head = versions.head().version;
        let from = self.built_through.max(versions.state.read().memtable.start());
        let written = versions.changed_lately(from, head).unwrap_or_default();
        // One commit can touch a billion pages.
        let written = written.iter().take(16 * MOST_TO_BUILD).map(PageNo);
        let missing = written.filter(|page| versions.cached(*page, head).is_none());
        versions.read_many(&Vec::from_iter(missing.take(MOST_TO_BUILD)), head).await?;
        self.built_through = head;
        Ok(())
    }

    /// Brings the next part of a small database into the cache. A busy one's new owner would otherwise build each page
    /// just when all of its clients have been kept waiting.
    pub async fn preload(&mut self) -> Result<Preloaded, Error> {
        let Some(versions) = &self.versions else { return Ok(Preloaded::Never) };
        self.preload.step(versions).await
    }
}

impl Copies {
    /// Starts on the layers that are new, and deletes the copies of those that the database no longer has.
    fn start(&mut self, archive: &Arc<Archive>, published: Vec<Layer>, announced: &[Layer]) {
        let current: BTreeSet<_> = published.iter().chain(announced).map(|layer| layer.id).collect();
        self.layers.retain(|id, _| current.contains(id));
        for gone in self.published.iter().filter(|layer| !current.contains(&layer.id)) {
            archive.packs.forget_copy(gone);
        }
        // The newest layers are read most. One database may not push the server's own off the disk.
        let room = archive.options.disk.as_ref().map_or(0, |disk| disk.capacity() / 2);
        let layers = || announced.iter().chain(published.iter().rev());
        let (fit, is_first) = (self.pace.claim(room, layers().map(|it| it.bytes)), self.layers.is_empty());
        for (at, (layer, fits)) in layers().zip(fit).enumerate() {
            // The owner waits for later layers, which come no faster than it writes them.
            let pace = if is_first && at >= announced.len() { self.pace.clone() } else { Arc::default() };
            self.layers.entry(layer.id).or_insert_with(|| {
                Some(self.tasks.spawn(copy_patiently(archive.clone(), layer.clone(), fits, pace)).id())
            });
        }
        self.published = published;
    }

    async fn finish(&mut self) {
        while let Some(ended) = self.tasks.join_next_with_id().await {
            let ended = ended.map_or_else(|error| error.id(), |(id, ())| id);
            self.layers.values_mut().for_each(|task| _ = task.take_if(|task| *task == ended));
        }
    }

    /// Whether all that can be done for a layer has been.
    fn has(&self, layer: &Layer) -> bool {
        self.layers.get(&layer.id) == Some(&None)
    }
}

/// Copies a layer's packs if they fit, and reads its root, which every read that misses the cache needs.
async fn copy_patiently(archive: Arc<Archive>, layer: Layer, fits: bool, pace: Arc<Pace>) {
    let copy = async || {
        let packs = stream::iter(layer.packs().filter(|_| fits));
        let copies = packs.map(|pack| {
            let copy = archive.packs.copy_to_disk(layer.id.pack_name(pack));
            pace.wait_to_copy(layer.bytes / layer.packs().len() as u64).then(|()| copy).boxed()
        });
        copies.buffer_unordered(PARALLEL_PACKS).try_collect::<()>().boxed().await?;
        archive.packs.root(&layer).await
    };
    for _ in 0..COPY_ATTEMPTS {
        let Err(error) = copy().await else { return };
        tracing::debug!(layer = %layer.id, %error, "a standby could not copy a layer");
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}

impl History {
    /// Says whether a follower is keeping up, and so is worth waiting for.
    pub fn set_followed(&self, is_followed: bool) {
        self.maintenance.is_followed.store(is_followed, Relaxed);
    }

    /// Gives the follower time to copy a layer that is about to be published, unless fold is falling behind.
    pub(crate) async fn announce(&self, layer: &Layer) {
        let is_behind = self.versions.state.read().unfolded > 2 * self.archive.options.fold_bytes;
        if is_behind || layer.inline.is_some() || !self.maintenance.is_followed.load(Relaxed) {
            return;
        }
        let key = self.keys.announcement(layer.id.serial);
        let write = async |op| {
            keys::write(&*self.store, Write { guards: vec![self.keys.owned_in(self.epoch)], ops: vec![op] })
                .await
        };
        let exchange = async {
            write(Op::Put(key.clone(), keys::encode(layer))).await?;
            let began = Instant::now();
            while self.store.get(key.clone()).await?.is_some() {
                sleep(ANSWER_POLL + began.elapsed() / 4).await;
            }
            Ok::<_, Error>(())
        };
        let limit = ANSWER_LIMIT.mul_f64(1.0 + layer.bytes as f64 / COPY_RATE as f64);
        if !matches!(timeout(limit, exchange).await, Ok(Ok(()))) {
            // If this fails too, the follower or the next takeover deletes it.
            _ = write(Op::Delete(only(&key))).await;
        }
    }
}
