//! Which layers this owner still uses.
//!
//! Every [`Layer`](crate::layer::Layer) value carries a claim, be it in the manifest, in the tail, under a
//! reader or still being written. A layer whose claims have all been dropped is never claimed again, so
//! the sweep can tell garbage without a lock on any of them.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use pagefold_format::{DatabaseId, Epoch, Version};
use parking_lot::Mutex;

use crate::layer::LayerId;

/// Keeps a layer's packs from this owner's sweep.
#[derive(Clone, Debug, Default)]
pub(crate) struct Claim(Arc<()>);

#[derive(Default)]
pub(crate) struct Claims(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    layers: HashMap<LayerId, Weak<()>>,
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
        (id, self.claim(id))
    }

    /// Claims a layer that is new to this owner.
    pub fn claim(&self, id: LayerId) -> Claim {
        let claim = Claim::default();
        self.0.lock().layers.insert(id, Arc::downgrade(&claim.0));
        claim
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

    pub fn abandoned(&self) -> Vec<LayerId> {
        self.0
            .lock()
            .layers
            .iter()
            .filter(|(_, claim)| claim.strong_count() == 0)
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn forget(&self, layers: &[LayerId]) {
        let mut inner = self.0.lock();
        for id in layers {
            inner.layers.remove(id);
        }
    }
}
