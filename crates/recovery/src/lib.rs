//! Backups, recovery from a backup or a pack store, and a second [`region`].
//!
//! A backup is laid out exactly as a pack store is, so one recovery serves both. All of this runs in the `pagefold`
//! command. So the cluster needs no key to its backups, and the command none to the cluster's stores.
//! journal/recovery.md has the design.

mod anchored;
mod backup;
mod clock;
mod cluster;
mod histories;
mod lock;
mod prune;
mod recover;
pub mod region;
mod remembering;
mod rescue;
mod runs;
mod scrub;
mod survey;
mod twins;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pagefold_store::{PackError, PackStore};

pub use crate::backup::{BackedUp, backup};
pub use crate::cluster::Cluster;
pub use crate::recover::{Choose, Options, Recovered, Report, recover};

/// The folders of a pack store that belong to no database, and whose objects never change.
const SHARED_FOLDERS: [&str; 1] = ["actions"];

/// Why a backup or a recovery could not go on.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The cluster failed or refused.
    #[error(transparent)]
    Cluster(#[from] pagefold_client::Error),
    /// A store failed, or what it has is damaged.
    #[error(transparent)]
    Store(#[from] pagefold_history::Error),
    /// It was asked for something that would do harm, or that makes no sense.
    #[error("{0}")]
    Refused(String),
}

impl From<PackError> for Error {
    fn from(error: PackError) -> Self {
        Self::Store(error.into())
    }
}

/// How far the work has come, for another thread to show.
#[derive(Debug, Default)]
pub struct Progress {
    databases: AtomicU64,
    done: AtomicU64,
    copied: AtomicU64,
    is_waiting: AtomicBool,
}

impl Progress {
    /// How many databases are done, and how many there are.
    pub fn databases(&self) -> (u64, u64) {
        (self.done.load(Relaxed), self.databases.load(Relaxed))
    }

    /// How many bytes of packs have been copied.
    pub fn copied(&self) -> u64 {
        self.copied.load(Relaxed)
    }

    /// Whether it waits for the operator's answer or for an old cluster, so that there is no progress to show.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    fn expect(&self, databases: usize) {
        self.databases.store(databases as u64, Relaxed);
        self.done.store(0, Relaxed);
    }

    fn finish_one(&self) {
        self.done.fetch_add(1, Relaxed);
    }

    fn add_copied(&self, bytes: u64) {
        self.copied.fetch_add(bytes, Relaxed);
    }
}

/// Copies what `to` lacks of the [`SHARED_FOLDERS`]. An object that is refused as damaged does not stop the others.
async fn copy_shared(from: &dyn PackStore, to: &dyn PackStore) -> Result<(), Error> {
    let mut outcome = Ok(());
    for folder in SHARED_FOLDERS {
        let present = to.list(folder).await?;
        for object in from.list(folder).await? {
            if !object.is_unfinished() && present.binary_search_by(|it| it.name.cmp(&object.name)).is_err() {
                let content = from.get_range(&object.name, 0..object.size).await?;
                outcome = outcome.and(to.put(&object.name, content).await);
            }
        }
    }
    Ok(outcome?)
}
