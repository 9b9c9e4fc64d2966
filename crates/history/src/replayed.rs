//! A database's state as it is read back from the commit store, by a new owner or by a follower.

use std::sync::Arc;

use bytes::Bytes;
use pagefold_format::Version;
use pagefold_store::CommitStore;

use crate::claims::Claims;
use crate::history::State;
use crate::keys::Keys;
use crate::log::{self, Log};
use crate::manifest::Manifest;
use crate::{Archive, Error, commits};

/// One manifest, and some of the log after it. Both are facts whoever owns the database, so this can be read
/// without a fence, and be brought up to date after one.
pub(crate) struct Replayed {
    /// The manifest's bytes.
    pub stored: Bytes,
    pub claims: Claims,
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
        // A new manifest mostly comes of a fold, and then little of the log is left to read again.
        if slot.as_ref().is_none_or(|old| old.stored != stored) {
            let mut new = Self::of_manifest(archive, stored).await?;
            if let Some(Self { state: old, .. }) = slot {
                log::replay(archive, store, keys, &new.claims, &mut new.state, old.head.version, log).await?;
                if new.state.head == old.head {
                    new.state.shelf = old.shelf;
                }
            }
            *slot = Some(new);
        }
        let Self { claims, state, .. } = slot.as_mut().expect("it has just been filled");
        log::replay(archive, store, keys, claims, state, Version(u64::MAX), log).await
    }

    async fn of_manifest(archive: &Archive, stored: Bytes) -> Result<Self, Error> {
        let (mut manifest, claims) = (Manifest::decode(&stored)?, Claims::default());
        for layer in &mut manifest.layers {
            layer.claim = claims.claim(layer);
        }
        let free = commits::free_in_layers(&archive.packs, &manifest, manifest.folded.version).await?;
        Ok(Self { stored, claims, state: State::new(Arc::new(manifest), free, archive.pages.new_shelf()) })
    }
}
