//! Folds, merges and the steps of a collection as *jobs*, which an owner has a relay do. `journal/relay-jobs.md` has the reasons.
//!
//! The owner alone chooses the work, names the layer, keeps its reference, publishes and deletes. It also computes the
//! digests. The relay stores the layer's packs. If it fails or is slow, the owner gives that name up, and does the work itself under another.
//!
//! A relay that has been given up on may still be writing. Each of its puts therefore has a [note](crate::put_notes), which it can
//! write only in the job's epoch and while the job's *permit* is in the commit store. A purge takes that away.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pagefold_format::proof::{Digest, Proof};
use pagefold_format::{Epoch, PageNo, Version};
use pagefold_store::{Guard, Op, Write};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::collect::flatten::Step;
use crate::images::Images;
use crate::keys::{self, only};
use crate::layer::{Kind, Layer, LayerId, LayerWriter, Shares};
use crate::memtable::Segment;
use crate::offload::offload;
use crate::put_notes::PutNotes;
use crate::{Commit, Error, History, Pushed, Urgency, Versions, in_spare_time};

/// An owner waits this long for a job, and a second more for each [`SLOWEST_RATE`] bytes.
const LEAST_TIME: Duration = Duration::from_secs(15);
const SLOWEST_RATE: u64 = 1 << 20;
/// A job that holds up folds is given up once a commit has waited this long beyond the time at which its fold is due.
const LEEWAY: Duration = Duration::from_secs(4);
/// Or once the log has this share of its room. Commits slow down only later.
const FULLEST_LOG: f64 = 0.25;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The owner's disk may hang. It gets this long to copy a job's layer, and as long again for each [`COPY_BYTES`].
const TO_COPY: Duration = Duration::from_millis(250);
const COPY_BYTES: u64 = 16 << 20;
/// A fold of more is no job, since their digests would hold up the trunk.
const MOST_COMMITS: usize = 100_000;
/// A relay's jobs no longer give way to its requests once the memtable is this many times as large as is folded. That is
/// before the owner's own work would not.
const URGENT_MEMTABLE: f64 = 3.0;

/// Those who can do an owner's jobs.
pub trait Workers: Send + Sync {
    /// Whether there is any.
    fn any(&self) -> bool;

    /// Gives one of them this manifest, and then a job for [`Pushed::job`]. Dropping the future cancels that.
    fn run(&self, manifest: Bytes, job: Bytes) -> BoxFuture<'_, Result<Bytes, String>>;
}

/// What an owner knows of its jobs.
#[derive(Default)]
pub(crate) struct Jobs {
    workers: OnceLock<Arc<dyn Workers>>,
    /// Whether the permit that is in the store has been given to a job that did not succeed.
    has_strays: AtomicBool,
}

#[derive(Serialize, Deserialize)]
struct Job {
    epoch: Epoch,
    permit: Bytes,
    layer: LayerId,
    work: Work,
}

#[derive(Serialize, Deserialize)]
enum Work {
    /// In protocol version 7, a fold whose digests the relay had to compute.
    Retired,
    Merge {
        layers: Vec<Name>,
        images: Images,
    },
    Collect {
        layers: Vec<Name>,
        step: Step,
    },
    /// The commits after one, up to another, with the digest before them and each one's content digest.
    Fold {
        after: Version,
        last: Commit,
        previous: Digest,
        contents: Vec<Digest>,
        has_images: bool,
    },
}

/// A layer of the manifest, with its fingerprint and the pages that collection has left it.
#[derive(PartialEq, Serialize, Deserialize)]
struct Name(LayerId, u64, Range<u32>);

impl Name {
    fn of(layer: &Layer) -> Self {
        Self(layer.id, layer.fingerprint(), layer.cut.pages.clone())
    }
}

#[derive(Serialize, Deserialize)]
struct Done {
    layer: Layer,
    shares: Shares,
    rest: Rest,
}

/// What a job gives besides its layer.
#[derive(Serialize, Deserialize)]
enum Rest {
    Fold,
    Merge,
    /// Where the next step begins.
    Collect(Option<PageNo>),
}

impl History {
    /// Has its background folds and merges done by these, whenever there are any.
    pub fn use_workers(&self, workers: Arc<dyn Workers>) {
        _ = self.jobs.workers.set(workers);
    }

    /// After how long a fold is due. With workers that is sooner, so that one which has to be taken back is still in time.
    pub(crate) fn fold_after(&self) -> Duration {
        let usual = self.archive.options.fold_after;
        if self.jobs.workers.get().is_some_and(|it| it.any()) {
            usual - LEEWAY.min(usual / 10)
        } else {
            usual
        }
    }
}

/// An owner's side of its jobs.
pub(crate) struct Delegator<'a> {
    history: &'a History,
    workers: &'a dyn Workers,
    /// Whether the next fold waits for its job.
    holds_up_folds: bool,
}

/// Notes a job as a stray, unless it is forgotten. The owner's own task can be cancelled too.
struct Open<'a>(&'a Jobs);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.has_strays.store(true, SeqCst);
    }
}

impl<'a> Delegator<'a> {
    /// `None` if the owner should do the work itself, as it does whenever a request waits for it.
    pub fn of(history: &'a History) -> Option<Self> {
        let workers =
            history.jobs.workers.get().filter(|it| it.any() && !history.maintenance.is_awaited())?;
        Some(Self { history, workers: &**workers, holds_up_folds: false })
    }

    /// The same for work that the next checkpoint waits for. The owner takes that back in time to do it itself.
    pub fn holding_up_folds(history: &'a History) -> Option<Self> {
        Some(Self { holds_up_folds: true, ..Self::of(history)? }).filter(|it| !it.is_overdue())
    }

    fn is_overdue(&self) -> bool {
        let (archive, cell) = (&self.history.archive, self.history.whereabouts().cell());
        self.holds_up_folds
            && (self.history.checkpoints().recovery_lag() > self.history.fold_after() + LEEWAY
                || archive.fullness(cell) > FULLEST_LOG)
    }

    /// The layer of the oldest segment that is not folded, if all of its commits have their digests.
    pub async fn fold(self, segment: &Segment, has_images: bool) -> Option<Layer> {
        (segment.commits.len() <= MOST_COMMITS).then_some(())?;
        let (after, last) = (self.history.manifest().folded.version, *segment.last()?);
        let previous = segment.commits[0].proof.get()?.previous;
        let contents =
            segment.commits.iter().map(|it| Some(it.proof.get()?.content)).collect::<Option<_>>()?;
        let work = Work::Fold { after, last, previous, contents, has_images };
        self.run(work, segment.weight).await.map(|(layer, _)| layer)
    }

    /// The layer that says the same as these.
    pub async fn merge(self, layers: &[Layer], images: Images) -> Option<Layer> {
        let work = Work::Merge { layers: layers.iter().map(Name::of).collect(), images };
        self.run(work, layers.iter().map(|it| it.bytes).sum()).await.map(|(layer, _)| layer)
    }

    /// As [`Step::write`], where no version is pinned.
    pub async fn collect(self, layers: &[Layer], step: Step) -> Option<(Layer, Option<PageNo>)> {
        let work = Work::Collect { layers: layers.iter().map(Name::of).collect(), step };
        let bytes = step.most_bytes.min(layers.iter().map(|it| it.bytes).sum());
        let (layer, Rest::Collect(next_page)) = self.run(work, bytes).await? else { return None };
        Some((layer, next_page))
    }

    async fn run(&self, work: Work, bytes: u64) -> Option<(Layer, Rest)> {
        let Self { history, workers, .. } = *self;
        let ((id, reference), open) = (history.new_layer(), Open(&history.jobs));
        let exchange = async {
            let job =
                keys::encode(&Job { epoch: history.epoch, permit: permit(history).await?, layer: id, work });
            keys::decode::<Done>(
                &workers.run(history.manifest().encode(), job).await.map_err(Error::Unavailable)?,
            )
        };
        let overdue = async {
            while !self.is_overdue() {
                sleep(LOOK_EVERY).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = exchange => outcome,
            _ = timeout(LEAST_TIME + Duration::from_secs(bytes / SLOWEST_RATE), overdue) => {
                Err(Error::Unavailable("it took too long".into()))
            }
        };
        let Done { layer, shares, rest } = outcome
            .inspect_err(
                |error| tracing::info!(database = %history.id, %error, "a relay's job is left to the owner"),
            )
            .ok()?;
        std::mem::forget(open);
        let layer = Layer { shares, reference, ..layer };
        history.layer_refs.note_finished(&layer);
        // As if it had been written here. Without the copies, the first reads of it are only slower.
        if history.archive.options.disk.as_ref().is_some_and(|disk| layer.bytes <= disk.capacity() / 2) {
            let copy = async {
                for pack in layer.packs() {
                    _ = history.archive.packs.copy_to_disk(id.pack_name(pack)).await;
                }
            };
            _ = timeout(TO_COPY.mul_f64(1.0 + layer.bytes as f64 / COPY_BYTES as f64), copy).await;
        }
        Some((layer, rest))
    }
}

/// The permit that is in the store, or else a new one.
async fn permit(history: &History) -> Result<Bytes, Error> {
    let key = history.keys.job_permit();
    if let Some(permit) = history.store.get(key.clone()).await? {
        return Ok(permit);
    }
    let permit = keys::encode(&fastrand::u64(..));
    let guards = vec![history.keys.owned_in(history.epoch), Guard { key: key.clone(), value: None }];
    let is_new =
        keys::write(&*history.store, Write { guards, ops: vec![Op::Put(key, permit.clone())] }).await?;
    is_new.then_some(permit).ok_or_else(|| Error::Unavailable("another job has just begun".into()))
}

/// Sees to it that no job which was given up stores anything from now on, and marks what those have stored for the sweep. A purge
/// calls this after its rewrites, which have waited for the jobs that were open.
pub(crate) async fn stop_strays(history: &History) -> Result<(), Error> {
    if !history.jobs.has_strays.swap(false, SeqCst) {
        return Ok(());
    }
    let unfinished = Open(&history.jobs);
    let (guards, ops) =
        (vec![history.keys.owned_in(history.epoch)], vec![Op::Delete(only(&history.keys.job_permit()))]);
    keys::write(&*history.store, Write { guards, ops }).await?.then_some(()).ok_or(Error::Deposed)?;
    if PutNotes::reading(history).settle().await?.is_some() {
        let why =
            "a relay has stopped in the middle of storing a pack; purge again once it runs, or in 15 minutes";
        return Err(Error::Invalid(why.into()));
    }
    history.collector().find_orphans().await?;
    history.collector().sweep().await.map(|()| std::mem::forget(unfinished))
}

impl Pushed {
    /// Does an owner's job in spare time, and gives what to send back. Dropping it stops it, but for puts that are under way.
    pub fn job(&self, job: Bytes) -> impl Future<Output = Result<Bytes, String>> + Send + use<> {
        let (versions, followed) = (self.versions().clone(), self.followed.clone());
        let watched = versions.clone();
        let urgency: Urgency = Arc::new(move || {
            let memtables =
                watched.published.load().unfolded as f64 / watched.archive.options.fold_bytes as f64;
            (memtables - 1.0) / (URGENT_MEMTABLE - 1.0)
        });
        let work = async move {
            let Job { epoch, permit, layer, work } = keys::decode(&job)?;
            let (archive, store, keys) = (&versions.archive, followed.store.clone(), followed.keys.clone());
            let notes = PutNotes::under_permit(archive.clone(), store, keys, epoch, permit);
            let writer = LayerWriter::for_job(archive, layer, notes);
            let (layer, rest) = match work {
                Work::Retired => return Err(Error::Unavailable("the owner is of an earlier release".into())),
                Work::Fold { after, last, previous, contents, has_images } => (
                    fold(&versions, writer, (after, last), (previous, contents), has_images).await?,
                    Rest::Fold,
                ),
                Work::Merge { layers, images } => {
                    (versions.write_merged(writer, &find(&versions, &layers)?, images).await?, Rest::Merge)
                }
                Work::Collect { layers, step } => {
                    let (layer, next_page) =
                        step.write(&archive.packs, &find(&versions, &layers)?, writer, None).await?;
                    (layer, Rest::Collect(next_page))
                }
            };
            Ok::<_, Error>(keys::encode(&Done { shares: layer.shares, layer, rest }))
        };
        async move { in_spare_time(urgency, Box::pin(work)).await.map_err(|error| error.to_string()) }
    }
}

async fn fold(
    versions: &Versions,
    writer: LayerWriter,
    (after, last): (Version, Commit),
    (mut previous, contents): (Digest, Vec<Digest>),
    has_images: bool,
) -> Result<Layer, Error> {
    if versions.manifest().folded.version != after || versions.commit(last.version).await? != last {
        return Err(out_of_step());
    }
    // A seal before the head would be behind a standby's prover, which needs the anchor at each.
    let parts = versions.state.write().memtable.seal_and_share(after);
    let join = move || {
        let mut segment = Segment::join(&parts, after, last.version)?;
        (segment.commits.len() == contents.len()).then_some(())?;
        for (each, content) in segment.commits.iter_mut().zip(contents) {
            let proof = Proof { previous, content };
            previous = proof.digest(each.commit.version, each.commit.time, &each.author);
            each.proof = proof.into();
        }
        Some(segment)
    };
    let segment = offload(join).await?.ok_or_else(out_of_step)?;
    let images = if has_images { Images::Fresh(segment.open_pages(), last.version) } else { Images::None };
    let (layer, _) = versions.write_segment(writer, &segment, images).await?.finish(Kind::Changes).await?;
    offload(move || drop(segment)).await?;
    Ok(layer)
}

fn find(versions: &Versions, names: &[Name]) -> Result<Vec<Layer>, Error> {
    let manifest = versions.manifest();
    let find = |name: &Name| manifest.layers.iter().find(|it| Name::of(it) == *name).cloned();
    names.iter().map(find).collect::<Option<_>>().ok_or_else(out_of_step)
}

fn out_of_step() -> Error {
    Error::Unavailable("the relay has another manifest or memtable than the job is for".into())
}
