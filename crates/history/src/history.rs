//! A database's history as its owner has it: the versions, and the right to add to them, fold them and collect them.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{DatabaseId, Epoch, Page, PageNo, Version};
use pagefold_store::{CommitStore, StoreError, space};
use parking_lot::Mutex;

use crate::checkpoint::Checkpointer;
use crate::keys::Keys;
use crate::layer::LayerId;
use crate::layer_refs::{LayerRef, LayerRefs};
use crate::maintenance::Maintenance;
use crate::manifest::{Manifest, Publisher};
use crate::proof::Prover;
use crate::replaced::Replaced;
use crate::state::UNWRITTEN_PAGES_IN_A_BYTE;
use crate::time::Timeline;
use crate::{
    Archive, Checkpoints, Collector, Commit, Merger, Mirroring, Pressure, Proofs, Purger, Record,
    Reservation, Times, Verifier, Versions, Whereabouts,
};

/// One database's versions, as its owner sees them. It folds and collects until it is closed or dropped.
pub struct History {
    pub(crate) archive: Arc<Archive>,
    pub(crate) store: Arc<dyn CommitStore>,
    pub(crate) id: DatabaseId,
    pub(crate) epoch: Epoch,
    pub(crate) keys: Keys,
    /// The head when this epoch began.
    pub(crate) inherited: Version,
    pub(crate) inherited_commit: Commit,
    pub(crate) term: crate::log::Term,
    pub(crate) versions: Arc<Versions>,
    pub(crate) timeline: Mutex<Timeline>,
    pub(crate) publisher: tokio::sync::Mutex<Publisher>,
    /// Locked while a hold is placed, or must not be.
    pub(crate) holding: tokio::sync::Mutex<()>,
    pub(crate) prover: tokio::sync::Mutex<Option<Prover>>,
    pub(crate) replaced: Replaced,
    pub(crate) layer_refs: Arc<LayerRefs>,
    pub(crate) maintenance: Maintenance,
    pub(crate) jobs: crate::jobs::Jobs,
    /// A database without a name has no checkpoints.
    pub(crate) checkpointer: Option<Checkpointer>,
    pub(crate) origins: crate::origins::Origins,
    /// Whether it has been closed. Those who wait for that are also woken by each commit.
    pub(crate) is_closed: tokio::sync::watch::Sender<bool>,
}

/// What a database takes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// The layers in its manifest.
    pub layers: usize,
    /// The size of their packs, those shared with forks included.
    pub pack_bytes: u64,
    /// The commits that are only in the log.
    pub unfolded_commits: u64,
}

impl History {
    /// The head when this epoch began.
    pub fn inherited(&self) -> Version {
        self.inherited
    }

    /// This owner's epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The newest durable commit.
    pub fn head(&self) -> Commit {
        self.versions.head()
    }

    /// What reads the database.
    pub fn versions(&self) -> &Arc<Versions> {
        &self.versions
    }

    /// Makes a durable record the head. `images` are the new contents of its changed pages.
    pub fn append(&self, record: Record, images: Vec<(PageNo, Page)>) {
        self.append_all([(record, images)].into_iter());
    }

    /// The same for several. Readers go from the head before them straight to the last, so what they share changes only once.
    pub fn append_all(&self, mut records: impl ExactSizeIterator<Item = (Record, Vec<(PageNo, Page)>)>) {
        while let Some((record, images)) = records.next() {
            self.enter(record, images, records.len() == 0);
        }
        self.maintenance.prove_soon();
        if self.is_closed.receiver_count() > 0 {
            self.is_closed.send_modify(|_| ());
        }
    }

    fn enter(&self, record: Record, images: Vec<(PageNo, Page)>, is_last: bool) {
        let is_staged = record.staged.is_some();
        if is_staged {
            self.layer_refs.settle_offers(record.commit.version);
        }
        let mut state = self.versions.state.write();
        let weight = state.append(record, images, &self.archive, true, Some(&self.replaced));
        // These may have made the cache start afresh.
        if is_last || state.reshaped == state.head.version {
            self.versions.publish(&state);
        }
        self.archive.recount(
            self.archive.cell_for(self.id, &state.manifest),
            state.unfolded - weight,
            state.unfolded,
        );
        let limit = self.archive.options.fold_bytes;
        if state.unfolded == weight || (limit..limit + weight).contains(&state.unfolded) {
            self.maintenance.fold_soon();
        }
    }

    /// Returns once the head is past a version, or the history is closed.
    pub async fn moved_from(&self, version: Version) {
        // The state's lock sees to it that a commit which this misses finds the receiver.
        let has_moved = |is_closed: &bool| {
            let _state = self.versions.state.read();
            *is_closed || self.head().version > version
        };
        _ = self.is_closed.subscribe().wait_for(has_moved).await;
    }

    /// How to treat the next commit.
    pub fn pressure(&self) -> Pressure {
        let of_log =
            self.archive.pressure(self.whereabouts().cell(), self.versions.published.load().unfolded);
        match (of_log, self.replaced.delay()) {
            (Pressure::None, Some(delay)) => Pressure::Slow(delay),
            (Pressure::Slow(pause), Some(delay)) => Pressure::Slow(pause.max(delay)),
            (Pressure::Refuse, _) | (_, None) => of_log,
        }
    }

    /// Keeps room in the log for a commit, if there is any. It has at most this many bytes of whole pages apart
    /// from any that are staged, and adds at most this many pages to the file.
    pub fn reserve(&self, bytes: u64, new_pages: u32, is_staged: bool) -> Option<Reservation> {
        let segment = if is_staged { self.archive.segment_weight() } else { 0 };
        let weight = bytes + segment + u64::from(new_pages) / UNWRITTEN_PAGES_IN_A_BYTE;
        self.archive.reserve(self.whereabouts().cell(), self.versions.published.load().unfolded, weight)
    }

    /// Fails if the commit store is too full for commits of any size.
    pub fn check_disk(&self) -> Result<(), StoreError> {
        self.store.check_room()?;
        self.archive
            .options
            .commits_folder
            .as_deref()
            .map_or(Ok(()), |folder| {
                space::check_for_commit(folder, self.archive.unfolded(self.whereabouts().cell()))
            })
            .map_err(StoreError::Refused)
    }

    /// How long a version stays open to users after it has been superseded.
    pub fn retention(&self) -> Duration {
        self.versions.state.read().manifest.retention
    }

    /// What the database takes up.
    pub fn usage(&self) -> Usage {
        let state = self.versions.state.read();
        let unfolded = state.memtable.segments_after(state.manifest.folded.version);
        Usage {
            layers: state.manifest.layers.len(),
            pack_bytes: state.manifest.layers.iter().map(|layer| layer.bytes).sum(),
            unfolded_commits: unfolded.map(|segment| segment.commits.len() as u64).sum(),
        }
    }

    /// Stops the background work.
    pub fn close(&self) {
        self.maintenance.stop();
        self.is_closed.send_replace(true);
    }

    /// Names a layer that is about to be written.
    pub(crate) fn new_layer(&self) -> (LayerId, LayerRef) {
        self.layer_refs.create(self.id, self.epoch, self.manifest().extras.cells.current)
    }

    pub(crate) fn manifest(&self) -> Arc<Manifest> {
        self.versions.manifest()
    }
}

impl History {
    /// See [`Times`].
    pub fn times(&self) -> Times<'_> {
        Times(self)
    }

    /// See [`Mirroring`].
    pub fn mirroring(&self) -> Mirroring<'_> {
        Mirroring(self)
    }

    /// See [`Checkpoints`].
    pub fn checkpoints(&self) -> Checkpoints<'_> {
        Checkpoints(self)
    }

    /// See [`Whereabouts`].
    pub fn whereabouts(&self) -> Whereabouts<'_> {
        Whereabouts(self)
    }

    /// See [`Collector`].
    pub fn collector(&self) -> Collector<'_> {
        Collector(self)
    }

    /// See [`Purger`].
    pub fn purger(&self) -> Purger<'_> {
        Purger(self)
    }

    /// See [`Proofs`].
    pub fn proofs(&self) -> Proofs<'_> {
        Proofs(self)
    }

    /// See [`Merger`].
    pub fn merger(&self) -> Merger<'_> {
        Merger(self)
    }

    /// See [`Verifier`].
    pub fn verifier(&self) -> Verifier<'_> {
        Verifier(self)
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.close();
        self.archive.recount(self.whereabouts().cell(), self.versions.state.read().unfolded, 0);
    }
}
