//! A database's state as it is read back from the commit store, by a new owner or by a follower.

use std::sync::Arc;

use bytes::Bytes;
use pagefold_format::Version;
use pagefold_store::CommitStore;

use crate::history::State;
use crate::keys::Keys;
use crate::layer_refs::LayerRefs;
use crate::log::{self, Log};
use crate::manifest::Manifest;
use crate::{Archive, Error, commits};

/// One manifest, and some of the log after it. Both are facts whoever owns the database, so this can be read
/// without a fence, and be brought up to date after one.
pub(crate) struct Replayed {
    /// The manifest's bytes.
    pub stored: Bytes,
    pub layer_refs: LayerRefs,
    pub state: State,
}

impl Replayed {
    /// Brings `slot` to the end of the log. If that fails or is cancelled, what it leaves is still right.
    pub async fn catch_up(
        slot: &mut Option<Self>,
        archive: &Archive,
        store: &dyn CommitStore,
        keys: &Keys,
        log: Log,
    ) -> Result<(), Error> {
        let stored = store.get(keys.manifest.clone()).await?;
        let stored = stored.ok_or_else(|| Error::Damaged("the database has no manifest".into()))?;
        if let Some(old) = slot.as_mut().filter(|old| old.stored != stored) {
            old.replace_manifest(&stored)?;
        }
        // Any other new manifest mostly comes of a fold, and then little of the log is left to read again.
        if slot.as_ref().is_none_or(|old| old.stored != stored) {
            let mut new = Self::of_manifest(archive, stored).await?;
            if let Some(Self { state: old, .. }) = slot {
                log::replay(archive, store, keys, &new.layer_refs, &mut new.state, old.head.version, log)
                    .await?;
                if new.state.head == old.head {
                    new.state.cache_generation = old.cache_generation;
                }
            }
            *slot = Some(new);
        }
        let Self { layer_refs, state, .. } = slot.as_mut().expect("it has just been filled");
        log::replay(archive, store, keys, layer_refs, state, Version(u64::MAX), log).await
    }

    /// Puts another manifest under the same memtable, if it fits there and the memtable has no layers of its own.
    fn replace_manifest(&mut self, stored: &Bytes) -> Result<(), Error> {
        let ((manifest, layer_refs), old) = (decode_with_refs(stored)?, &self.state.manifest);
        if manifest.folded == old.folded && self.state.layers().len() == old.layers.len() {
            (self.stored, self.layer_refs, self.state.manifest) =
                (stored.clone(), layer_refs, Arc::new(manifest));
        }
        Ok(())
    }

    async fn of_manifest(archive: &Archive, stored: Bytes) -> Result<Self, Error> {
        let (manifest, layer_refs) = decode_with_refs(&stored)?;
        archive.packs.expect_damage(manifest.damaged_layers());
        let free = commits::free_in_layers(&archive.packs, &manifest, manifest.folded.version).await?;
        Ok(Self {
            stored,
            layer_refs,
            state: State::new(Arc::new(manifest), free, archive.pages.new_cache_generation()),
        })
    }
}

fn decode_with_refs(stored: &[u8]) -> Result<(Manifest, LayerRefs), Error> {
    let (mut manifest, layer_refs) = (Manifest::decode(stored)?, LayerRefs::default());
    for layer in &mut manifest.layers {
        layer.reference = layer_refs.add(layer);
    }
    Ok((manifest, layer_refs))
}
