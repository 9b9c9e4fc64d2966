//! The versions that readers have open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use pagefold_format::Version;
use parking_lot::Mutex;

/// Settles the race between readers and collection: a version is pinned or given up, never both.
pub(crate) struct Pins(Mutex<Inner>);

struct Inner {
    readers: BTreeMap<Version, u32>,
    /// Collection may have begun on anything older.
    gc_horizon: Version,
}

/// Keeps a version, and all later ones, readable until it is dropped.
pub struct Pin {
    pins: Arc<Pins>,
    version: Version,
}

impl Pins {
    pub fn above(gc_horizon: Version) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Inner { readers: BTreeMap::new(), gc_horizon })))
    }

    pub fn pin(self: &Arc<Self>, version: Version) -> Option<Pin> {
        let mut inner = self.0.lock();
        (version >= inner.gc_horizon).then(|| {
            *inner.readers.entry(version).or_default() += 1;
            Pin { pins: self.clone(), version }
        })
    }

    pub fn gc_horizon(&self) -> Version {
        self.0.lock().gc_horizon
    }

    pub fn oldest(&self) -> Option<Version> {
        self.0.lock().readers.keys().next().copied()
    }

    /// Gives up every version before `gc_horizon`, unless one is pinned.
    pub fn raise_gc_horizon(&self, gc_horizon: Version) -> bool {
        let mut inner = self.0.lock();
        let unread = inner.readers.range(..gc_horizon).next().is_none();
        if unread {
            inner.gc_horizon = inner.gc_horizon.max(gc_horizon);
        }
        unread
    }

    /// Goes by a manifest, whatever is pinned: after a collection that has failed, or after another server's.
    pub fn restore_gc_horizon(&self, gc_horizon: Version) {
        self.0.lock().gc_horizon = gc_horizon;
    }
}

impl Pin {
    /// The version that is pinned.
    pub fn version(&self) -> Version {
        self.version
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if let Entry::Occupied(mut readers) = self.pins.0.lock().readers.entry(self.version) {
            *readers.get_mut() -= 1;
            if *readers.get() == 0 {
                readers.remove();
            }
        }
    }
}
