//! The versions that readers have open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use pagefold_format::Version;
use parking_lot::Mutex;

use crate::manifest::Manifest;

/// The manifest lists each version that is kept by itself. Beyond this many, the next keeps all later ones too.
const MOST_KEPT_ALONE: usize = 256;

/// Settles the race between readers and collection: a version is pinned or given up, never both.
pub(crate) struct Pins(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    readers: BTreeMap<Version, Readers>,
    /// Collection may have begun on anything older that is not pinned.
    gc_horizon: Version,
    /// The older versions that an earlier owner kept, until their readers have had time to come here.
    inherited: Vec<Version>,
}

#[derive(Default)]
struct Readers {
    all: u32,
    /// Those that need the later versions too.
    onward: u32,
}

/// Keeps a version readable until it is dropped.
pub struct Pin {
    pins: Arc<Pins>,
    version: Version,
    is_onward: bool,
}

impl Pins {
    pub fn of(manifest: &Manifest) -> Arc<Self> {
        let pins = Self(Mutex::default());
        pins.go_by(manifest);
        Arc::new(pins)
    }

    pub fn pin(self: &Arc<Self>, version: Version, is_onward: bool) -> Option<Pin> {
        let mut inner = self.0.lock();
        let is_kept = inner.readers.contains_key(&version) || inner.inherited.contains(&version);
        (is_kept || version >= inner.gc_horizon).then(|| {
            let readers = inner.readers.entry(version).or_default();
            readers.all += 1;
            readers.onward += u32::from(is_onward);
            Pin { pins: self.clone(), version, is_onward }
        })
    }

    pub fn gc_horizon(&self) -> Version {
        self.0.lock().gc_horizon
    }

    /// The highest that the GC horizon may be, if collection `spares` the pinned versions before it, or if it does not.
    pub fn highest_horizon(&self, spares: bool) -> Version {
        self.0.lock().highest_horizon(spares)
    }

    /// Gives up every version before `gc_horizon` but the pinned ones, which it returns, unless that is too high.
    pub fn raise_gc_horizon(&self, gc_horizon: Version, spares: bool) -> Option<Vec<Version>> {
        let mut inner = self.0.lock();
        (gc_horizon <= inner.highest_horizon(spares)).then(|| {
            inner.gc_horizon = inner.gc_horizon.max(gc_horizon);
            inner.only_open_before(gc_horizon)
        })
    }

    /// The pinned versions before the GC horizon. No other there can be pinned from now on.
    pub fn only_open_before(&self, gc_horizon: Version) -> Vec<Version> {
        self.0.lock().only_open_before(gc_horizon)
    }

    /// Goes by a manifest, whatever is pinned: after a collection that has failed, or after another server's.
    pub fn go_by(&self, manifest: &Manifest) {
        let mut inner = self.0.lock();
        inner.gc_horizon = manifest.gc_horizon.version;
        inner.inherited = manifest.pinned.commits.iter().map(|commit| commit.version).collect();
    }
}

impl Inner {
    fn highest_horizon(&self, spares: bool) -> Version {
        let most = if spares { MOST_KEPT_ALONE } else { 0 };
        let first = self.readers.iter().enumerate().find(|(count, (_, it))| *count == most || it.onward > 0);
        first.map_or(Version(u64::MAX), |(_, (version, _))| *version)
    }

    fn only_open_before(&mut self, gc_horizon: Version) -> Vec<Version> {
        self.inherited.clear();
        self.readers.range(..gc_horizon).map(|(version, _)| *version).collect()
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
            readers.get_mut().all -= 1;
            readers.get_mut().onward -= u32::from(self.is_onward);
            if readers.get().all == 0 {
                readers.remove();
            }
        }
    }
}
