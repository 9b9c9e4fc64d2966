//! The record of a server's disk cache, which outlasts its membership.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use pagefold_format::Timestamp;
use pagefold_history::{Clock, SystemClock};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::MAX_ENTRIES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};
use xxhash_rust::xxh3::xxh3_64;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::provenance::contact::host_name;

/// The ending of the file beside a cache that says under which place it is on record.
const LABEL: &str = "place";
pub const NO_CACHE: u64 = 0;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Cache {
    /// It stays if either the address changes, or the names of the machine and the folder.
    pub place: u64,
    pub address: String,
}

/// The lists that a group has.
#[derive(Clone, Copy)]
pub enum By {
    Place,
    Address,
    /// In the first group, the disks of the servers that are no [newcomers](crate::provenance::newcomers).
    Known,
}

impl By {
    /// That of a cache, or the one before the first.
    pub fn key<'a>(self, group: &'a Group, cache: Option<&Cache>) -> Key<'a, Cache> {
        let (prefix, hash) = match self {
            Self::Place => ("cache", cache.map(|it| it.place)),
            Self::Known => ("cache-known", cache.map(|it| it.place)),
            Self::Address => ("cache-at", cache.map(|it| super::position(&it.address))),
        };
        Key::new(&group.records, format!("{prefix}/{:016x}", hash.unwrap_or(0)))
    }

    pub async fn all(self, group: &Group) -> Result<Vec<Cache>, Refusal> {
        let mut caches = Vec::<Cache>::new();
        loop {
            let more = self.key(group, caches.last()).following(MAX_ENTRIES).await?;
            if more.is_empty() {
                return Ok(caches);
            }
            caches.extend(more);
        }
    }
}

/// This server's.
pub struct OwnCache {
    pub record: Cache,
    /// The date at this server's start.
    pub since: Timestamp,
    /// The same record for its `--data`, which it has even without a cache, if its commit store is elsewhere.
    pub disk: OnceLock<Cache>,
    /// Whether the cluster [knows](By::Known) that, once it has been asked.
    pub is_disk_known: Arc<Mutex<Option<bool>>>,
    /// Told when the record turns out to be gone.
    pub forgotten: Notify,
    /// Set once no other cache is on record at this address. None can come while the server runs.
    pub is_alone: OnceCell<()>,
}

impl OwnCache {
    pub fn new(folder: Option<&Path>, address: String) -> Self {
        let place = folder.map_or(NO_CACHE, |folder| place_of(folder, &address));
        Self {
            record: Cache { place, address },
            since: SystemClock.wall(),
            disk: OnceLock::new(),
            is_disk_known: Arc::default(),
            forgotten: Notify::new(),
            is_alone: OnceCell::new(),
        }
    }

    pub fn name_disk(&self, name: &str) {
        _ = self.disk.set(Cache { place: xxh3_64(name.as_bytes()), address: self.record.address.clone() });
    }

    pub async fn note(&self, home: &Group) -> Result<(), Refusal> {
        let cache = Some(&self.record);
        By::Address.key(home, cache).set(cache).await?;
        if self.record.place != NO_CACHE {
            By::Place.key(home, cache).set(cache).await?;
        }
        Ok(())
    }

    /// An operator may have had this server forgotten while it was only silent.
    pub async fn note_if_forgotten(&self, home: &Group) -> Result<(), Refusal> {
        if self.record.place != NO_CACHE && By::Place.key(home, Some(&self.record)).get().await?.is_none() {
            self.forgotten.notify_one();
            self.note(home).await?;
        }
        Ok(())
    }
}

/// A disk that turns up with both another address and other names may be a clone, and so gets a place of its own.
fn place_of(folder: &Path, address: &str) -> u64 {
    let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
    let made = folder.metadata().and_then(|it| it.created()).unwrap_or(UNIX_EPOCH);
    let made = made.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    let names = xxh3_64(format!("{}:{}:{made}", host_name(), folder.display()).as_bytes());
    let disk = xxh3_64(format!("{}:{made}", folder.metadata().map_or(0, |it| it.ino())).as_bytes());
    let (address, old) =
        (super::position(address), fs::read_to_string(folder.with_extension(LABEL)).unwrap_or_default());
    let place = match Vec::<u64>::from_iter(old.split(' ').flat_map(str::parse))[..] {
        [place, on, under, at] if on == disk && (under == names || at == address) => place,
        _ => names,
    };
    let new = format!("{place} {disk} {names} {address}");
    if new != old {
        // Without it, a purge fails at worst.
        _ = fs::write(folder.with_extension(LABEL), new);
    }
    place.max(NO_CACHE + 1)
}
