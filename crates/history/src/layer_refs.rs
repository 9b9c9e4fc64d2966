//! Which layers this owner still uses.
//!
//! Every [`Layer`] value carries a reference, be it in the manifest, in the memtable, under a
//! reader or still being written. A layer whose references have all been dropped is never referenced again, so
//! the sweep can tell garbage without a lock on any of them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use pagefold_format::{DatabaseId, Epoch, Version};
use parking_lot::Mutex;

use crate::layer::{Layer, LayerId};

/// Keeps a layer's packs from this owner's sweep.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayerRef(Arc<()>);

/// How many packs a layer has, if that is known. The others must be listed, which is costly in S3.
pub(crate) type PackCount = Option<u32>;

#[derive(Default)]
pub(crate) struct LayerRefs(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    layers: HashMap<LayerId, (Weak<()>, PackCount)>,
    /// Staged layers in log writes that may yet succeed, whatever has become of their records.
    offered: Vec<(Version, LayerRef)>,
    created: u64,
}

impl LayerRefs {
    /// Names a layer that is about to be written.
    pub fn create(&self, home: DatabaseId, epoch: Epoch) -> (LayerId, LayerRef) {
        let serial = {
            let mut inner = self.0.lock();
            inner.created += 1;
            inner.created
        };
        let id = LayerId { home, epoch, serial };
        (id, self.insert(id, None))
    }

    /// Makes a reference to a layer that is new to this owner.
    pub fn add(&self, layer: &Layer) -> LayerRef {
        self.insert(layer.id, Some(layer.pack_count()))
    }

    fn insert(&self, id: LayerId, packs: PackCount) -> LayerRef {
        let reference = LayerRef::default();
        self.0.lock().layers.insert(id, (Arc::downgrade(&reference.0), packs));
        reference
    }

    pub fn note_finished(&self, layer: &Layer) {
        self.0.lock().layers.entry(layer.id).and_modify(|(_, packs)| *packs = Some(layer.pack_count()));
    }

    /// Notes a layer that was found in a store. It is garbage unless it is referenced.
    pub fn discover(&self, id: LayerId) {
        self.0.lock().layers.entry(id).or_default();
    }

    pub fn offer(&self, version: Version, reference: LayerRef) {
        self.0.lock().offered.push((version, reference));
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
            .filter(|(_, (reference, _))| reference.strong_count() == 0)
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
