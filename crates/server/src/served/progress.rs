//! How far each client process has said that its cache is right, while writers wait.
//!
//! A waiter's process keeps its cache current meanwhile, through its other threads. If each that had waited were sent all
//! that it had missed, a long line would fill the network, and so grow longer. Readers tell of their caches too, so this
//! has a lock of its own, which they take only while somebody waits.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_format::Version;
use pagefold_history::SpinThenPark;
use parking_lot::Mutex;

use crate::access::caller::{Caller, PeerId};

pub struct CacheProgress {
    is_wanted: AtomicBool,
    seen_by: SpinThenPark<Mutex<HashMap<PeerId, Version>>>,
}

impl Default for CacheProgress {
    fn default() -> Self {
        Self { is_wanted: false.into(), seen_by: SpinThenPark::new(Mutex::default()) }
    }
}

impl CacheProgress {
    /// Says that writers have begun to wait.
    pub fn start(&self) {
        self.is_wanted.store(true, Relaxed);
    }

    /// Says that nobody waits any more.
    pub fn stop(&self) {
        self.is_wanted.store(false, Relaxed);
        *self.seen_by.lock() = HashMap::new();
    }

    /// Notes what a request says of its process's cache.
    pub fn note(&self, caller: Caller, seen: Option<Version>) {
        if let Some(seen) = seen.filter(|_| self.is_wanted.load(Relaxed)) {
            let mut seen_by = self.seen_by.lock();
            let known = seen_by.entry(caller.peer).or_default();
            *known = seen.max(*known);
        }
    }

    /// How far a cache is right by now, that was right up to `seen` when a request was sent.
    pub fn since(&self, caller: Caller, seen: Option<Version>) -> Option<Version> {
        if seen.is_none() || !self.is_wanted.load(Relaxed) {
            return seen;
        }
        seen.max(self.seen_by.lock().get(&caller.peer).copied())
    }
}
