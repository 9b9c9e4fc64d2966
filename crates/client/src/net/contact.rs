//! Whether this process has ever reached a cluster, with whichever token or other settings.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// It needs no lock, which a fork could leave held. Clusters that share a flag only make a mistake slower to show.
static REACHED: [AtomicBool; 1021] = [const { AtomicBool::new(false) }; _];

/// The flag of the cluster that has certain addresses.
pub struct Contact(&'static AtomicBool);

impl Contact {
    pub fn with(addresses: &[String]) -> Self {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(addresses);
        Self(&REACHED[hash as usize % REACHED.len()])
    }

    pub fn made(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn was_made(&self) -> bool {
        self.0.load(Relaxed)
    }
}
