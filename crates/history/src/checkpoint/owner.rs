//! An owner's part: keeping its database's checkpoint current, and noticing that a recovery has replaced it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::{DatabaseId, Epoch, Timestamp, Version};
use pagefold_store::{Guard, Op, Write};
use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{Checkpoint, DatabaseLabel, Folder, Watermark};
use crate::extras::Loans;
use crate::layer::LayerId;
use crate::manifest::Manifest;
use crate::{Error, History, keys};

/// How long a backup's packs are kept for it, unless it asks again.
const LOAN: Duration = Duration::from_secs(60);

/// What an owner knows of its database's checkpoints.
pub(crate) struct Checkpointer {
    pub label: DatabaseLabel,
    /// Held while storing one. `None` until this owner has listed it.
    folder: tokio::sync::Mutex<Option<Folder>>,
    /// The last that this owner stored. `None` also while the outcome of storing the next is unknown.
    stored: Mutex<Option<Outline>>,
    /// The time of the last commit that is known to be in a checkpoint, and its version.
    covered: Mutex<(Timestamp, Version)>,
    is_superseded: AtomicBool,
    /// The manifests whose packs are being copied, and until when.
    loans: Mutex<Vec<(Arc<Manifest>, Instant)>>,
}

/// Enough of a manifest to tell how another differs.
#[derive(Clone, PartialEq, Eq)]
struct Outline {
    /// Those that have packs.
    layers: Vec<LayerId>,
    head: Version,
    /// A hash of what is left without the layers, the commits, the clocks and the loans.
    rest: u64,
}

impl Outline {
    fn of(manifest: &Manifest) -> Self {
        let Manifest { sequence, closed_time, believed, folded, layers, anchor, .. } =
            Manifest::new(Timestamp(0));
        let mut rest =
            Manifest { sequence, closed_time, believed, folded, layers, anchor, ..manifest.clone() };
        rest.extras.lent = Loans::default();
        rest.extras.mirror = None;
        rest.extras.reached = None;
        Self {
            layers: manifest.layers.iter().filter(|it| it.inline.is_none()).map(|it| it.id).collect(),
            head: manifest.folded.version,
            rest: xxh3_64(&rest.encode()),
        }
    }

    /// Whether `earlier` is still whole and right, apart from lacking some commits.
    fn extends(&self, earlier: &Self) -> bool {
        self.rest == earlier.rest && self.layers.starts_with(&earlier.layers)
    }
}

impl Checkpointer {
    /// `folder` must have been listed after this owner raised the epoch, and have nothing newer than `manifest`.
    pub fn new(label: DatabaseLabel, folder: Option<Folder>, manifest: &Manifest) -> Self {
        Self {
            label,
            is_superseded: folder.as_ref().is_some_and(Folder::is_fenced).into(),
            folder: folder.into(),
            stored: Mutex::default(),
            covered: Mutex::new((manifest.folded.time, manifest.folded.version)),
            loans: Mutex::default(),
        }
    }

    fn supersede(&self) {
        if !self.is_superseded.swap(true, Relaxed) {
            tracing::error!(database = self.label.name, "was recovered elsewhere, and is fenced here");
        }
    }

    pub fn lent_layers(&self) -> Vec<LayerId> {
        self.loans.lock().iter().flat_map(|(manifest, _)| manifest.all_layers().map(|it| it.id)).collect()
    }

    pub fn end_old_loans(&self) {
        self.loans.lock().retain(|(_, until)| Instant::now() < *until);
    }
}

/// The copies of a database's manifest in the pack store, and their fences and loans.
#[derive(Clone, Copy)]
pub struct Checkpoints<'a>(pub(crate) &'a History);

impl Checkpoints<'_> {
    /// Stores a checkpoint, unless the last one says all that the manifest does.
    pub async fn checkpoint(self) -> Result<(), Error> {
        self.store_checkpoint(false).await
    }

    /// The same, and then lets the database be without an owner, unless more has been folded meanwhile.
    pub async fn checkpoint_to_rest(self) -> Result<(), Error> {
        let (key, folded) = (self.0.keys.unstored(), self.0.manifest().folded.version);
        self.checkpoint().await?;
        if let Some(version) = keys::get::<Version>(&*self.0.store, &key).await?.filter(|it| *it <= folded) {
            let ops = vec![Op::Delete(keys::only(&key))];
            let guards = vec![Guard { key, value: Some(keys::encode(&version)) }];
            keys::write(&*self.0.store, Write { guards, ops }).await?;
        }
        Ok(())
    }

    /// Leaves none of the earlier checkpoints, which may have layers in them.
    pub(crate) async fn replace_checkpoints(self) -> Result<(), Error> {
        let Some(checkpointer) = &self.0.checkpointer else { return Ok(()) };
        let (store, sequence) = (&*self.0.archive.packs.store, self.0.manifest().sequence);
        // Under the lock, or one that is being stored just now could pass for the new one.
        let storing = checkpointer.folder.lock().await;
        *checkpointer.stored.lock() = None;
        drop(storing);
        self.checkpoint().await?;
        // A put that was given up may have been carried out after its object's delete.
        let (mut folder, hosts) =
            (Folder::list_own(store, self.0.id).await?, self.0.manifest().extras.cells.used.clone());
        folder.delete_before(store, sequence, &hosts).await
    }

    /// Lets the pack store tell the commit store as it is now from any earlier copy of it. Call it after a change that
    /// is not in the manifest.
    pub(crate) async fn outdate_earlier_copies(self) -> Result<(), Error> {
        if self.0.checkpointer.is_some() {
            // First, or a commit store that has gone back already could catch up with the pack store's number.
            self.list_checkpoints().await?;
            self.0.publish(|_| ()).await?;
        }
        self.store_checkpoint(true).await
    }

    async fn store_checkpoint(self, even_if_same: bool) -> Result<(), Error> {
        let cell = self.0.whereabouts().cell();
        let outcome = self.store_in_present_cell(even_if_same).await;
        // A refusal may be the first sign that the cell is full.
        if matches!(outcome, Err(Error::Unavailable(_)))
            && self.0.whereabouts().find_room().await.is_ok()
            && self.0.whereabouts().cell() != cell
        {
            return self.store_in_present_cell(even_if_same).await;
        }
        outcome
    }

    async fn store_in_present_cell(self, even_if_same: bool) -> Result<(), Error> {
        let Some(checkpointer) = &self.0.checkpointer else { return Ok(()) };
        self.list_checkpoints().await?;
        self.unless_superseded()?;
        let (mut folder, store) = (checkpointer.folder.lock().await, &*self.0.archive.packs.store);
        let folder = folder.as_mut().expect("it has just been listed");
        let mut checkpoint = Checkpoint::new(self.0.id, checkpointer.label.clone(), &self.0.manifest());
        if let Some(dropped) = checkpoint.dropped().filter(|_| checkpoint.head() == self.0.head()) {
            checkpoint.through = checkpoint.through.max(dropped.at);
        }
        let (outline, stored) = (Outline::of(&checkpoint.manifest), checkpointer.stored.lock().clone());
        // Layers that it has itself need not be replaced by their packs.
        if stored.as_ref().is_some_and(|it| outline.extends(it) && it.head == outline.head) && !even_if_same {
            return Ok(());
        }
        let copies = if stored.is_some_and(|stored| outline.extends(&stored)) { 1 } else { 2 };
        *checkpointer.stored.lock() = None;
        if let Err(error) = folder.store_noted(self.0, &checkpoint, copies).await {
            (self.0.whereabouts().room_to_collect() == 0).then_some(()).ok_or(error)?;
            folder.store_in_place_of_spare(store, &checkpoint).await?;
        }
        *checkpointer.stored.lock() = Some(outline);
        *checkpointer.covered.lock() = (checkpoint.head().time, checkpoint.head().version);
        self.0.times().note_stored(checkpoint.head().version);
        folder.trim(store).await
    }

    /// Makes up for a takeover that did not wait for the pack store. No pack is folded or deleted before this.
    pub(crate) async fn list_checkpoints(self) -> Result<(), Error> {
        let Some(checkpointer) = &self.0.checkpointer else { return Ok(()) };
        let mut known = checkpointer.folder.lock().await;
        if known.is_none() {
            let folder = self.0.archive.list_for_owner(self.0.id, self.0.epoch, &self.0.manifest()).await?;
            if folder.newest_sequence() > Some(self.0.manifest().sequence) {
                // Unless that is a successor's, the commit store has gone back.
                self.0.confirm_ownership().await?;
                checkpointer.supersede();
                return self.unless_superseded();
            } else if folder.is_fenced() {
                checkpointer.supersede();
            }
            *known = Some(folder);
        }
        Ok(())
    }

    /// Looks whether a recovery has taken the database over, and fails if so.
    pub async fn check_fence(self) -> Result<(), Error> {
        if let Some(checkpointer) = &self.0.checkpointer
            && Folder::list_own(&*self.0.archive.packs.store, self.0.id).await?.is_fenced()
        {
            checkpointer.supersede();
        }
        self.unless_superseded()
    }

    /// Takes another's word that a recovery has taken the database over.
    pub fn presume_fenced(self) {
        self.0.checkpointer.iter().for_each(Checkpointer::supersede);
    }

    /// Fails if a recovery is known to have taken the database over. It takes no lock until then.
    pub fn unless_superseded(self) -> Result<(), Error> {
        match self.0.checkpointer.as_ref().is_some_and(|it| it.is_superseded.load(Relaxed)) {
            true => Err(Error::Superseded(self.0.head().version)),
            false => Ok(()),
        }
    }

    /// The age of the oldest commit that a recovery would lose, or an upper bound on it.
    pub fn recovery_lag(self) -> Duration {
        let Some((time, version)) = self.0.checkpointer.as_ref().map(|it| *it.covered.lock()) else {
            return Duration::ZERO;
        };
        let state = self.0.versions.state.read();
        let oldest = match state.memtable.covers(version) {
            true => state
                .memtable
                .commits(version, state.head.version)
                .next()
                .map(|it| (it.commit.version, it.commit.time)),
            false => Some((version.next(), time)),
        };
        drop(state);
        let Some((oldest, dated)) = oldest else { return Duration::ZERO };
        let counted = self.0.timeline.lock().ages.of(oldest, dated, &*self.0.archive.options.clock);
        let now = self.0.archive.trusted_clock().date();
        Duration::from_micros(now.0.saturating_sub(dated.0)).max(counted)
    }

    /// How long the checkpoint's newest commit has stayed the newest. It holds only if nobody had taken over by
    /// some moment after the call, and if every successor is given `now` or later in [`Self::go_on_after`].
    pub fn watermark(self, now: Timestamp) -> Option<Watermark> {
        let checkpointer = self.0.checkpointer.as_ref().filter(|it| it.stored.lock().is_some())?;
        let now = self.0.mirroring().mirrored_through().map_or(now, |through| now.min(through));
        let ((time, version), now) = (*checkpointer.covered.lock(), now.min(self.0.times().sure_time()));
        let (stamped, sequence) = (self.0.times().spend(now), self.0.manifest().sequence);
        let state = self.0.versions.state.read();
        let next = state.memtable.commits(version, state.head.version).next();
        let through = match next.filter(|_| state.memtable.covers(version)) {
            Some(next) => Timestamp(next.commit.time.0 - 1),
            None if stamped == version => now.max(time),
            None => time,
        };
        Some(Watermark { id: self.0.id, name: checkpointer.label.name.clone(), version, through, sequence })
    }

    /// Keeps an earlier owner's watermark, which may reach up to `marked`, from covering a commit of this one's.
    ///
    /// If that time is still to come, one of the two clocks is wrong, and it may well be the other. So the commit
    /// times do not follow it.
    pub async fn go_on_after(self, marked: Timestamp) -> Result<(), Error> {
        if marked <= self.0.archive.trusted_clock().date() {
            self.0.times().spend(marked);
        } else if self.0.epoch > Epoch(1) && self.unless_superseded().is_ok() {
            self.0.publish(|manifest| manifest.extras.watermarks_from = manifest.sequence + 1).await?;
            self.checkpoint().await?;
        }
        Ok(())
    }

    /// A checkpoint with every commit so far. Its packs are kept for a while: see [`Self::renew_loan`].
    ///
    /// The manifest records the loan.
    pub async fn lend(self) -> Result<Checkpoint, Error> {
        let checkpointer = self.0.checkpointer.as_ref().ok_or_else(|| unnamed(self.0.id))?;
        let now = self.0.times().close_for_loan().await?;
        self.0.fold().await?;
        if !self.0.manifest().extras.lent.ends_with(self.0.manifest().folded.time) {
            self.0.publish(|manifest| manifest.extras.lent.add(manifest.folded.time)).await?;
        }
        self.checkpoint().await?;
        self.0.confirm_ownership().await?;
        let manifest = self.0.manifest();
        let checkpoint = Checkpoint::new(self.0.id, checkpointer.label.clone(), &manifest);
        checkpointer.loans.lock().push((manifest, Instant::now() + LOAN));
        Ok(Checkpoint { through: checkpoint.through.max(now), ..checkpoint })
    }

    /// The same for a mirror, which takes the rest from the log. It has only what is folded, and nothing records it.
    pub async fn lend_folded(self) -> Result<Checkpoint, Error> {
        let checkpointer = self.0.checkpointer.as_ref().ok_or_else(|| unnamed(self.0.id))?;
        // A mirror takes only consecutive versions, and must not start a chain of digests of its own.
        self.0.fold_through(self.0.gaps().last().map_or(Version(0), |gap| gap.resumes)).await?;
        self.0.confirm_ownership().await?;
        let manifest = self.0.manifest();
        let mut checkpoint = Checkpoint::new(self.0.id, checkpointer.label.clone(), &manifest);
        checkpoint.manifest.believed = self.0.times().believed();
        checkpoint.manifest.extras.origins = self.0.origins().into();
        checkpointer.loans.lock().push((manifest, Instant::now() + LOAN));
        Ok(checkpoint)
    }

    /// Keeps the packs of the checkpoint with this sequence number for longer, or else lets go of them.
    pub fn renew_loan(self, sequence: u64, is_needed: bool) {
        let Some(checkpointer) = &self.0.checkpointer else { return };
        let mut loans = checkpointer.loans.lock();
        match loans.iter().position(|(manifest, _)| manifest.sequence == sequence) {
            Some(at) if is_needed => loans[at].1 = Instant::now() + LOAN,
            Some(at) => drop(loans.remove(at)),
            None => {}
        }
    }
}

fn unnamed(id: DatabaseId) -> Error {
    Error::Invalid(format!("the database {id} has no name, and so no checkpoints"))
}
