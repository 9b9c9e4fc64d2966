//! Following a database that another server owns, so as to take it over warm and without the pack store.
//!
//! A follower replays the log as it grows, keeps the pages that are being written in the cache, and copies the
//! packs to its disk. Its owner *announces* each new layer before it publishes it, and waits a moment for the
//! follower to answer by deleting the announcement. So no manifest names a pack that the follower lacks. All of
//! this is caching: if any of it fails, a takeover is only slower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, PageNo, Version};
use pagefold_store::{CommitStore, Op, Write};
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::keys::{self, Keys, only};
use crate::layer::{Layer, LayerId, since_base};
use crate::log::Log;
use crate::replayed::Replayed;
use crate::{Archive, Error, History, Versions};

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
    pub(crate) replayed: Option<Replayed>,
    pub(crate) was_served_lately: bool,
    copies: Copies,
    /// The pages that were written up to this version have been brought into the cache.
    built_through: Version,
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

/// How much of its server one follower may take. By default it copies at full speed, and may fill half of the disk.
#[derive(Default)]
pub struct Pace {
    /// Held for as long as one pack's bytes take at the leisurely rate.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// How many followers share that rate and half of the disk, or 0 if this one is in a hurry.
    sharers: AtomicU64,
}

impl Pace {
    /// One for another follower on the same server.
    pub fn sibling(&self) -> Self {
        Self { turn: self.turn.clone(), sharers: AtomicU64::new(0) }
    }

    /// Makes it one of so many that are in no hurry, or with `None` has it hurry.
    pub fn share_among(&self, followers: Option<usize>) {
        self.sharers.store(followers.unwrap_or(0) as u64, Relaxed);
    }

    async fn wait_to_copy(&self, bytes: u64) {
        let wait = async {
            let _turn = self.turn.lock().await;
            sleep(Duration::from_secs_f64(bytes as f64 / LEISURELY_RATE)).await;
        };
        let mut wait = std::pin::pin!(wait);
        while self.sharers.load(Relaxed) > 0 && timeout(COPY_WAIT, &mut wait).await.is_err() {}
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
            replayed: None,
            was_served_lately: false,
            copies: Copies::default(),
            built_through: Version(0),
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

    /// Whether the owner is waiting for a step. Asking costs a third of what a step does.
    pub async fn is_awaited(&self) -> Result<bool, Error> {
        Ok(!self.store.scan_keys(self.keys.announcements(), 1).await?.is_empty())
    }

    /// What it has read, once it has found the manifest. They follow each later step, and a takeover.
    pub fn versions(&self) -> Option<&Arc<Versions>> {
        self.replayed.as_ref().map(|replayed| &replayed.versions)
    }

    /// Catches up, and says whether it is warm. It may be cancelled at any point, and repeated after any error:
    /// the owner can trim the log or delete a pack under it.
    pub async fn step(&mut self) -> Result<bool, Error> {
        // These first, so that the log has been read as far as any fold that is then let go ahead.
        let announcements = self.store.scan(self.keys.announcements(), MOST_ANNOUNCEMENTS).await?;
        let announced = announcements.iter().map(|(_, layer)| keys::decode::<Layer>(layer));
        let announced = announced.collect::<Result<Vec<_>, _>>()?;
        Replayed::catch_up(&mut self.replayed, &self.archive, &*self.store, &self.keys, Log::Live).await?;
        let versions = self.versions().expect("it has caught up").clone();

        let layers = since_base(&versions.state.read().layers(), Version(u64::MAX)).to_vec();
        self.copies.start(&self.archive, layers, &announced);
        _ = timeout(COPY_WAIT, self.copies.finish()).await;
        let copied = announcements.iter().zip(&announced).filter(|(_, layer)| self.copies.has(layer));
        let ops: Vec<_> = copied.map(|((key, _), _)| Op::Delete(only(key))).collect();
        if !ops.is_empty() {
            keys::write(&*self.store, Write { guards: Vec::new(), ops }).await?;
        }
        let is_copied = self.copies.published.iter().all(|layer| self.copies.has(layer));
        // One that is in no hurry follows many databases, whose pages would push out those that its server is asked for.
        if is_copied
            && (self.copies.pace.sharers.load(Relaxed) == 0 || std::env::var_os("TRIAL_BUILD").is_some())
        {
            self.build_written_pages(&versions).await?;
        }
        Ok(is_copied)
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
        let mut room = archive.options.disk.as_ref().map_or(0, |disk| disk.capacity() / 2);
        room /= self.pace.sharers.load(Relaxed).max(1);
        // The owner waits for later layers, which come no faster than it writes them.
        let pace =
            if self.layers.is_empty() && announced.is_empty() { self.pace.clone() } else { Arc::default() };
        for layer in published.iter().rev().chain(announced) {
            let fits = room.checked_sub(layer.bytes).inspect(|left| room = *left).is_some();
            self.layers.entry(layer.id).or_insert_with(|| {
                Some(
                    self.tasks.spawn(copy_patiently(archive.clone(), layer.clone(), fits, pace.clone())).id(),
                )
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
