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
    floor: Version,
}

/// Keeps a version, and all later ones, readable until it is dropped.
pub struct Pin {
    pins: Arc<Pins>,
    version: Version,
}

impl Pins {
    pub fn above(floor: Version) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Inner { readers: BTreeMap::new(), floor })))
    }

    pub fn pin(self: &Arc<Self>, version: Version) -> Option<Pin> {
        let mut inner = self.0.lock();
        (version >= inner.floor).then(|| {
            *inner.readers.entry(version).or_default() += 1;
            Pin { pins: self.clone(), version }
        })
    }

    pub fn floor(&self) -> Version {
        self.0.lock().floor
    }

    pub fn oldest(&self) -> Option<Version> {
        self.0.lock().readers.keys().next().copied()
    }

    /// Gives up every version before `floor`, unless one is pinned.
    pub fn raise_floor(&self, floor: Version) -> bool {
        let mut inner = self.0.lock();
        let unread = inner.readers.range(..floor).next().is_none();
        if unread {
            inner.floor = inner.floor.max(floor);
        }
        unread
    }

    /// Takes back the versions that a collection has given up, and then not collected after all.
    pub fn restore_floor(&self, floor: Version) {
        self.0.lock().floor = floor;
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
