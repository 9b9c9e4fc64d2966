//! Which layers this owner still uses.
//!
//! Every [`Layer`] value carries a reference, be it in the manifest, in the memtable, under a
//! reader or still being written. A layer whose references have all been dropped is never referenced again, so
//! the sweep can tell garbage without a lock on any of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use pagefold_format::{DatabaseId, Epoch, Version};
use parking_lot::Mutex;

use crate::layer::{Layer, LayerId};

/// Keeps a layer's packs from this owner's sweep. Once pages are cut off the layer, it holds the reference to the rest.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayerRef(Arc<OnceLock<LayerRef>>);

/// Which packs a layer has, if that is known. The others must be listed, which is costly in S3.
pub(crate) type PackNumbers = Option<Range<u32>>;

#[derive(Default)]
pub(crate) struct LayerRefs(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    layers: HashMap<LayerId, (Weak<OnceLock<LayerRef>>, PackNumbers)>,
    /// The packs that have been cut off layers, oldest first.
    cut_off: Vec<(LayerId, Range<u32>, Weak<OnceLock<LayerRef>>)>,
    /// Staged layers in log writes that may yet succeed, whatever has become of their records.
    offered: Vec<(Version, LayerRef)>,
    created: u64,
}

impl LayerRefs {
    /// Names a layer that is about to be written.
    pub fn create(&self, home: DatabaseId, epoch: Epoch, host: Option<u16>) -> (LayerId, LayerRef) {
        let serial = {
            let mut inner = self.0.lock();
            inner.created += 1;
            inner.created
        };
        let id = LayerId { home, epoch, serial, host };
        (id, self.insert(id, None))
    }

    /// Makes a reference to a layer that is new to this owner.
    pub fn add(&self, layer: &Layer) -> LayerRef {
        if layer.inline.is_some() {
            return LayerRef::default();
        }
        // The last owner may not have lived to delete them.
        let cut_off = Some(0..layer.cut.first_pack).filter(|packs| !packs.is_empty());
        self.0.lock().cut_off.extend(cut_off.map(|packs| (layer.id, packs, Weak::new())));
        self.insert(layer.id, Some(0..layer.packs().end))
    }

    /// Lets the packs that `rest` lacks go once nobody uses `whole`. The manifest must be about to have the one in place
    /// of the other.
    pub fn cut(&self, whole: &Layer, mut rest: Layer) -> Layer {
        let packs = whole.cut.first_pack..rest.cut.first_pack;
        if !packs.is_empty() {
            rest.reference = self.insert(rest.id, Some(0..rest.packs().end));
            whole.reference.0.set(rest.reference.clone()).expect("only the manifest's layers are cut");
            self.0.lock().cut_off.push((whole.id, packs, Arc::downgrade(&whole.reference.0)));
        }
        rest
    }

    /// The packs that have been cut off layers, and that nobody here uses.
    pub fn abandoned_packs(&self) -> BTreeMap<LayerId, PackNumbers> {
        let mut abandoned = BTreeMap::<_, PackNumbers>::new();
        for (id, packs, _) in
            self.0.lock().cut_off.iter().filter(|(.., reference)| reference.strong_count() == 0)
        {
            abandoned.entry(*id).or_default().get_or_insert(packs.clone()).end = packs.end;
        }
        abandoned
    }

    pub fn forget_packs(&self, swept: &BTreeMap<LayerId, PackNumbers>) {
        let is_swept =
            |id, end| swept.get(&id).is_some_and(|packs| packs.as_ref().is_some_and(|it| end <= it.end));
        self.0.lock().cut_off.retain(|(id, packs, _)| !is_swept(*id, packs.end));
    }

    fn insert(&self, id: LayerId, packs: PackNumbers) -> LayerRef {
        let reference = LayerRef::default();
        self.0.lock().layers.insert(id, (Arc::downgrade(&reference.0), packs));
        reference
    }

    pub fn knows_any(&self, layers: &BTreeSet<LayerId>) -> bool {
        let inner = self.0.lock();
        layers.iter().any(|id| inner.layers.contains_key(id))
    }

    pub fn knows_host(&self, host: u16) -> bool {
        self.0.lock().layers.keys().any(|id| id.host == Some(host))
    }

    pub fn note_finished(&self, layer: &Layer) {
        if layer.inline.is_some() {
            return self.forget([layer.id].into_iter());
        }
        self.0.lock().layers.entry(layer.id).and_modify(|(_, packs)| *packs = Some(layer.packs()));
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

    pub fn abandoned(&self) -> BTreeMap<LayerId, PackNumbers> {
        self.0
            .lock()
            .layers
            .iter()
            .filter(|(_, (reference, _))| reference.strong_count() == 0)
            .map(|(id, (_, packs))| (*id, packs.clone()))
            .collect()
    }

    pub fn forget(&self, layers: impl Iterator<Item = LayerId>) {
        let mut inner = self.0.lock();
        for id in layers {
            inner.layers.remove(&id);
        }
    }
}
