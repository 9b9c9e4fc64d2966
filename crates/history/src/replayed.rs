//! A database's state as it is read back from the commit store, by a new owner or by a follower.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use pagefold_format::Version;
use pagefold_store::CommitStore;

use crate::keys::Keys;
use crate::layer_refs::LayerRefs;
use crate::log::{self, Log};
use crate::manifest::Manifest;
use crate::memtable::Segment;
use crate::offload::offload;
use crate::present::Present;
use crate::reread::Keeper;
use crate::state::State;
use crate::{Archive, Error, Versions, commits};

/// One manifest, and some of the log after it. Both are facts whoever owns the database, so this can be read
/// without a fence, and be brought up to date after one.
pub(crate) struct Replayed {
    /// The manifest's bytes.
    pub stored: Bytes,
    pub layer_refs: LayerRefs,
    pub versions: Arc<Versions>,
}

/// A follower's [`Replayed`]. Its steps bring that up to date, and so does any read that finds a layer gone.
pub(crate) struct Followed {
    archive: Arc<Archive>,
    pub store: Arc<dyn CommitStore>,
    pub keys: Keys,
    slot: tokio::sync::Mutex<Option<Replayed>>,
    /// How many [`Pushed`](crate::Pushed) there are. While there is one, the log is not read beyond the head.
    pushers: AtomicUsize,
}

impl Followed {
    pub fn new(archive: Arc<Archive>, store: Arc<dyn CommitStore>, keys: Keys) -> Arc<Self> {
        Arc::new(Self { archive, store, keys, slot: Default::default(), pushers: 0.into() })
    }

    pub async fn catch_up(self: &Arc<Self>) -> Result<Arc<Versions>, Error> {
        let versions = self.read_log().await?;
        versions.follower.get_or_init(|| Arc::<Self>::downgrade(self));
        Ok(versions)
    }

    /// What it has read, for a takeover.
    pub async fn end(self: Arc<Self>) -> Option<Replayed> {
        self.slot.lock().await.take()
    }

    async fn read_log(&self) -> Result<Arc<Versions>, Error> {
        let mut slot = self.slot.lock().await;
        if self.pushers.load(SeqCst) == 0 {
            return self.read_to_end(&mut slot).await;
        }
        // Pushes must not wait for the store.
        drop(slot);
        self.adopt(self.store.get(self.keys.manifest.clone()).await?.ok_or(Error::Dropped)?).await
    }

    async fn read_to_end(&self, slot: &mut Option<Replayed>) -> Result<Arc<Versions>, Error> {
        Replayed::catch_up(slot, &self.archive, &*self.store, &self.keys, Log::Live).await?;
        Ok(slot.as_ref().expect("it has caught up").versions.clone())
    }

    /// Catches up for the last time, until [`Self::end_pushes`].
    pub async fn start_pushes(self: &Arc<Self>) -> Result<Arc<Versions>, Error> {
        let mut slot = self.slot.lock().await;
        let versions = self.read_to_end(&mut slot).await?;
        versions.follower.get_or_init(|| Arc::<Self>::downgrade(self));
        self.pushers.fetch_add(1, SeqCst);
        Ok(versions)
    }

    pub fn end_pushes(&self) {
        self.pushers.fetch_sub(1, SeqCst);
    }

    /// Nothing else appends while this is held.
    pub async fn lock(&self) -> tokio::sync::MutexGuard<'_, Option<Replayed>> {
        self.slot.lock().await
    }

    /// Goes by another manifest, if that is newer and has no commit beyond the head. The head stays where it is.
    pub async fn adopt(&self, stored: Bytes) -> Result<Arc<Versions>, Error> {
        let mut slot = self.slot.lock().await;
        let replayed = slot.as_mut().ok_or(Error::Deposed)?;
        if replayed.stored != stored {
            replayed.adopt(stored, &self.archive, &*self.store, &self.keys).await?;
        }
        Ok(replayed.versions.clone())
    }
}

impl Keeper for Followed {
    fn settled_sequence(&self) -> BoxFuture<'_, Result<u64, Error>> {
        async { Ok(self.read_log().await?.manifest().sequence) }.boxed()
    }

    fn confirm(&self) -> BoxFuture<'_, Result<(), Error>> {
        ready(Err(Error::Deposed)).boxed()
    }
}

impl Replayed {
    /// Brings `slot` to the end of the log. If that fails or is cancelled, what it leaves is still right.
    pub async fn catch_up(
        slot: &mut Option<Self>,
        archive: &Arc<Archive>,
        store: &dyn CommitStore,
        keys: &Keys,
        log: Log,
    ) -> Result<(), Error> {
        let mut last = None;
        loop {
            let stored = store.get(keys.manifest.clone()).await?;
            let stored = stored.ok_or_else(|| Error::Damaged("the database has no manifest".into()))?;
            if last.replace(stored.clone()).as_ref() == Some(&stored) {
                // No fold has taken the head out of the log, so what was read is of another history.
                *slot = None;
            }
            if Self::catch_up_under(stored, slot, archive, store, keys, log).await? {
                return Ok(());
            }
        }
    }

    /// False if the log does not go on from what has been read.
    async fn catch_up_under(
        stored: Bytes,
        slot: &mut Option<Self>,
        archive: &Arc<Archive>,
        store: &dyn CommitStore,
        keys: &Keys,
        log: Log,
    ) -> Result<bool, Error> {
        if let Some(old) = slot.as_mut().filter(|old| old.stored != stored) {
            old.replace_manifest(archive, &stored)?;
        }
        // Any other new manifest mostly comes of a fold, and then little of the log is left to read again.
        if slot.as_ref().is_none_or(|old| old.stored != stored) {
            let (layer_refs, new) = read_manifest(archive, &stored).await?;
            let versions = match slot {
                Some(Self { versions: old, .. }) => {
                    log::replay(store, keys, &layer_refs, &new, old.head().version, log).await?;
                    if new.head() == old.head() {
                        new.state.write().cache_generation = old.published.load().cache_generation;
                    }
                    old.replace_with(new);
                    old.clone()
                }
                None => Present::introduce(new, keys.id),
            };
            *slot = Some(Self { stored, layer_refs, versions });
        }
        let Self { layer_refs, versions, .. } = slot.as_mut().expect("it has just been filled");
        log::replay(store, keys, layer_refs, versions, Version(u64::MAX), log).await
    }

    async fn adopt(
        &mut self,
        stored: Bytes,
        archive: &Arc<Archive>,
        store: &dyn CommitStore,
        keys: &Keys,
    ) -> Result<(), Error> {
        let ((manifest, layer_refs), head) = (decode_with_refs(archive, &stored)?, self.versions.head());
        if manifest.sequence <= self.versions.manifest().sequence || manifest.folded.version > head.version {
            return Ok(());
        }
        if let Some(forgotten) = self.versions.fold_to(manifest) {
            (self.stored, self.layer_refs) = (stored, layer_refs);
            // That takes milliseconds, for which pushes should not wait.
            tokio::spawn(offload(move || drop(forgotten)));
            return Ok(());
        }
        let read_again = async {
            let (layer_refs, new) = read_manifest(archive, &stored).await?;
            log::replay(store, keys, &layer_refs, &new, head.version, Log::Live).await?;
            Ok((layer_refs, new))
        };
        let (layer_refs, new) = match read_again.await {
            // A later manifest has let go of what is missing, and is on its way.
            Err(Error::Damaged(_)) if store.get(keys.manifest.clone()).await?.as_ref() != Some(&stored) => {
                return Ok(());
            }
            outcome => outcome?,
        };
        // Otherwise a later fold has trimmed the whole log.
        if new.head() == head {
            new.state.write().cache_generation = self.versions.published.load().cache_generation;
            self.versions.replace_with(new);
            (self.stored, self.layer_refs) = (stored, layer_refs);
        }
        Ok(())
    }

    /// Puts another manifest under the same memtable, if it fits there and the memtable has no layers of its own.
    fn replace_manifest(&mut self, archive: &Archive, stored: &Bytes) -> Result<(), Error> {
        let ((manifest, layer_refs), mut state) =
            (decode_with_refs(archive, stored)?, self.versions.state.write());
        if manifest.folded == state.manifest.folded && state.layers().len() == state.manifest.layers.len() {
            self.versions.pins.go_by(&manifest);
            (self.stored, self.layer_refs, state.manifest) = (stored.clone(), layer_refs, Arc::new(manifest));
        }
        Ok(())
    }
}

impl Versions {
    /// Puts a later manifest under the memtable, as its owner has. Returns the segments that were folded before, which have
    /// lingered long enough. `None` if it takes more, and the log must be read again.
    fn fold_to(&self, manifest: Manifest) -> Option<Vec<Arc<Segment>>> {
        let mut state = self.state.write();
        let (before, folded) = (state.manifest.folded, manifest.folded);
        let last = state.memtable.last_commit(|it| it.version <= folded.version).unwrap_or(before);
        // Such notes may be of commits that are folded now, and a staged layer would lose its reference.
        let has_notes = state.backdated.is_some() || state.disputes.is_some();
        let is_unfolded = |it: &Segment| it.staged.as_ref().is_some_and(|it| it.layer.first > folded.version);
        if last != folded || has_notes || state.memtable.segments_after(folded.version).any(is_unfolded) {
            return None;
        }
        state.memtable.seal_at(folded.version);
        state.unfolded = state.memtable.segments_after(folded.version).map(|it| it.weight).sum();
        let forgotten =
            if folded == before { Vec::new() } else { state.memtable.drain_through(before.version) };
        self.archive.packs.expect_damage(manifest.damaged_layers());
        self.pins.go_by(&manifest);
        state.manifest = Arc::new(manifest);
        self.publish(&state);
        Some(forgotten)
    }
}

/// The versions that a manifest has in its layers.
async fn read_manifest(archive: &Arc<Archive>, stored: &[u8]) -> Result<(LayerRefs, Versions), Error> {
    let (manifest, layer_refs) = decode_with_refs(archive, stored)?;
    archive.packs.expect_damage(manifest.damaged_layers());
    let free = commits::free_in_layers(&archive.packs, &manifest, manifest.folded.version).await?;
    let state = State::new(Arc::new(manifest), free, archive.pages.new_cache_generation());
    Ok((layer_refs, Versions::new(archive.clone(), state)))
}

fn decode_with_refs(archive: &Archive, stored: &[u8]) -> Result<(Manifest, LayerRefs), Error> {
    let (mut manifest, layer_refs) = (Manifest::decode(stored)?, LayerRefs::default());
    let hosts = manifest.all_layers().filter_map(|layer| layer.id.host);
    if hosts.chain(manifest.extras.cells.current).any(&*archive.options.is_out_of_reach) {
        let why = "the database has packs in a cell that was added after this server started; restart it with the new configuration";
        return Err(Error::Unavailable(why.into()));
    }
    for layer in manifest.layers.iter_mut().chain(manifest.pinned.layers_mut()) {
        layer.reference = layer_refs.add(layer);
    }
    Ok((manifest, layer_refs))
}
