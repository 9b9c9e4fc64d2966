//! Which layers this owner still uses.
//!
//! Every [`Layer`] value carries a claim, be it in the manifest, in the tail, under a
//! reader or still being written. A layer whose claims have all been dropped is never claimed again, so
//! the sweep can tell garbage without a lock on any of them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use pagefold_format::{DatabaseId, Epoch, Version};
use parking_lot::Mutex;

use crate::layer::{Layer, LayerId};

/// Keeps a layer's packs from this owner's sweep.
#[derive(Clone, Debug, Default)]
pub(crate) struct Claim(Arc<()>);

/// How many packs a layer has, if that is known. The others must be listed, which is costly in S3.
pub(crate) type PackCount = Option<u32>;

#[derive(Default)]
pub(crate) struct Claims(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    layers: HashMap<LayerId, (Weak<()>, PackCount)>,
    /// Staged layers in log writes that may yet succeed, whatever has become of their records.
    offered: Vec<(Version, Claim)>,
    created: u64,
}

impl Claims {
    /// Names a layer that is about to be written.
    pub fn create(&self, home: DatabaseId, epoch: Epoch) -> (LayerId, Claim) {
        let serial = {
            let mut inner = self.0.lock();
            inner.created += 1;
            inner.created
        };
        let id = LayerId { home, epoch, serial };
        (id, self.insert(id, None))
    }

    /// Claims a layer that is new to this owner.
    pub fn claim(&self, layer: &Layer) -> Claim {
        self.insert(layer.id, Some(layer.pack_count()))
    }

    fn insert(&self, id: LayerId, packs: PackCount) -> Claim {
        let claim = Claim::default();
        self.0.lock().layers.insert(id, (Arc::downgrade(&claim.0), packs));
        claim
    }

    pub fn note_finished(&self, layer: &Layer) {
        self.0.lock().layers.entry(layer.id).and_modify(|(_, packs)| *packs = Some(layer.pack_count()));
    }

    /// Notes a layer that was found in a store. It is garbage unless it is claimed.
    pub fn discover(&self, id: LayerId) {
        self.0.lock().layers.entry(id).or_default();
    }

    pub fn offer(&self, version: Version, claim: Claim) {
        self.0.lock().offered.push((version, claim));
    }

    /// The log is known up to `version`, so no write that ends there can succeed any more.
    pub fn settle_offers(&self, version: Version) {
        self.0.lock().offered.retain(|(offered, _)| *offered > version);
    }

    pub fn abandoned(&self) -> BTreeMap<LayerId, PackCount> {
        self.0
            .lock()
            .layers
            .iter()
            .filter(|(_, (claim, _))| claim.strong_count() == 0)
            .map(|(id, (_, packs))| (*id, *packs))
            .collect()
    }

    pub fn forget(&self, layers: impl Iterator<Item = LayerId>) {
        let mut inner = self.0.lock();
        for id in layers {
            inner.layers.remove(&id);
        }
    }
}
