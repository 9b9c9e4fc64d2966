//! Which servers have a disk cache. A server that has stopped is no member any more, but its disk still has copies of packs.
//!
//! Each cache is on record in its server's home group, and in the pack store in case that group is lost. A server also notes
//! which cache answers at its address, since it may have taken that from one which has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use futures::future::try_join_all;
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::{ANNOUNCEMENTS, PackError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::contact::host_name;
use crate::groups::Group;
use crate::keys::Key;
use crate::members;
use crate::node::Node;

/// The commit store may be lost, or a server that was only cut off may be forgotten.
const NOTE_EVERY: Duration = Duration::from_secs(600);
const TRY_EVERY: Duration = Duration::from_secs(1);
const FOLDER: &str = "caches";
const NO_CACHE: u64 = 0;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Cache {
    /// A hash of its machine, its folder and when that was made, which stay when the address changes.
    place: u64,
    address: String,
}

/// The two lists that a group has.
#[derive(Clone, Copy)]
enum By {
    Place,
    Address,
}

impl By {
    /// That of a cache, or the one before the first.
    fn key<'a>(self, group: &'a Group, cache: Option<&Cache>) -> Key<'a, Cache> {
        let (prefix, hash) = match self {
            Self::Place => ("cache", cache.map(|it| it.place)),
            Self::Address => ("cache-at", cache.map(|it| members::position(&it.address))),
        };
        Key::new(&group.records, format!("{prefix}/{:016x}", hash.unwrap_or(0)))
    }

    async fn all(self, group: &Group) -> Result<Vec<Cache>, Refusal> {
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

impl Node {
    /// Keeps this server's cache on record, until it is cancelled.
    pub async fn keep_cache_noted(&self) {
        let (home, cache) =
            (&self.members.home, Cache { place: self.place_of_cache(), address: self.address.clone() });
        let note = async || {
            By::Address.key(home, Some(&cache)).set(Some(&cache)).await?;
            if cache.place != NO_CACHE {
                By::Place.key(home, Some(&cache)).set(Some(&cache)).await?;
                while self.note_in_pack_store(&cache).await.is_err() {
                    sleep(TRY_EVERY).await;
                }
            }
            Ok::<_, Refusal>(())
        };
        loop {
            let is_noted = self.upgrade.is_complete(ProtocolVersion::V6) && note().await.is_ok();
            sleep(if is_noted { NOTE_EVERY } else { TRY_EVERY }).await;
        }
    }

    fn place_of_cache(&self) -> u64 {
        let Some(folder) = self.archive.cache_folder() else { return NO_CACHE };
        let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
        let made = folder.metadata().and_then(|it| it.created()).unwrap_or(UNIX_EPOCH);
        let made = made.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        xxh3_64(format!("{}:{}:{made}", host_name(), folder.display()).as_bytes()).max(NO_CACHE + 1)
    }

    async fn note_in_pack_store(&self, Cache { place, address }: &Cache) -> Result<(), PackError> {
        let store = self.archive.pack_store();
        let folder = format!("{FOLDER}/{}/{place}", self.members.home.database_id(0));
        let name = format!("{folder}/{:016x}", members::position(address));
        let stored = store.list(&folder).await?;
        if stored.iter().all(|it| it.name != name) {
            store.put(&name, address.clone().into()).await?;
        }
        for earlier in stored {
            if earlier.name != name {
                store.delete(&earlier.name).await?;
            }
        }
        Ok(())
    }

    /// With the names of their objects.
    async fn caches_in_pack_store(&self) -> Result<Vec<(String, Cache)>, Refusal> {
        let (store, mut caches) = (self.archive.pack_store(), Vec::new());
        for object in store.list(FOLDER).await.map_err(later)? {
            let place = object.name.split('/').nth(2).and_then(|place| place.parse().ok());
            let Some(place) = place.filter(|_| !object.is_unfinished()) else { continue };
            let address = match store.get(&object.name).await {
                Err(PackError::Missing(_)) => continue,
                address => String::from_utf8_lossy(&address.map_err(later)?).into(),
            };
            caches.push((object.name, Cache { place, address }));
        }
        Ok(caches)
    }

    async fn caches_by(&self, list: By) -> Result<Vec<Cache>, Refusal> {
        let groups = self.groups.all();
        Ok(try_join_all(groups.iter().map(|group| list.all(group))).await?.into_iter().flatten().collect())
    }

    /// The addresses of all servers that may have copies of packs, whether they run or not. One whose address is now another's
    /// has a name at which nobody answers.
    pub async fn servers_with_copies(&self) -> Result<BTreeSet<String>, Refusal> {
        let (mut addresses, mut caches) = (self.all_members().await?, Vec::new());
        // Until there has been a recovery, a purge need not depend on every cell.
        if !self.archive.pack_store().list(ANNOUNCEMENTS).await.map_err(later)?.is_empty() {
            caches.extend(self.caches_in_pack_store().await?.into_iter().map(|(_, cache)| cache));
        }
        caches.extend(self.caches_by(By::Place).await?);
        let mut answering = self.caches_by(By::Address).await?;
        for (place, address) in BTreeMap::from_iter(caches.into_iter().map(|it| (it.place, it.address))) {
            if answering.iter().any(|it| it.address == address && it.place != place) {
                addresses.insert(format!("{address} (an earlier server or disk at that address)"));
            } else {
                addresses.insert(address.clone());
                answering.push(Cache { place, address });
            }
        }
        Ok(addresses)
    }

    /// Takes an operator's word that the disks of the servers which have left, or are silent, are gone.
    pub async fn forget_stopped_servers(&self) -> Result<(), Refusal> {
        self.groups.refresh().await?;
        let groups = self.groups.all();
        // Before the members, or a server that starts meanwhile would be forgotten.
        let noted = try_join_all(groups.iter().map(|group| By::Place.all(group))).await?;
        let stored = self.caches_in_pack_store().await?;
        try_join_all(groups.iter().map(|group| self.forget_silent_members(group))).await?;
        let (members, answering) = (self.all_members().await?, self.caches_by(By::Address).await?);
        let is_gone = |Cache { place, address }: &Cache| {
            !members.contains(address)
                || answering.iter().any(|it| it.address == *address && it.place != *place)
        };
        for (name, cache) in stored {
            if is_gone(&cache) {
                self.archive.pack_store().delete(&name).await.map_err(later)?;
            }
        }
        for (group, caches) in groups.iter().zip(noted) {
            for cache in caches {
                if is_gone(&cache) {
                    By::Place.key(group, Some(&cache)).swap(Some(&cache), None).await?;
                }
            }
        }
        Ok(())
    }

    /// It waits for each one's next report, since the time in its last is by another clock.
    async fn forget_silent_members(&self, group: &Group) -> Result<(), Refusal> {
        let answering = By::Address.all(group).await?;
        let (mut silent, began) = (members::all(group).await?, Instant::now());
        silent.retain(|member| member.address != self.address);
        while !silent.is_empty() && began.elapsed() < members::STALE {
            sleep(TRY_EVERY).await;
            let now = members::all(group).await?;
            silent
                .retain(|old| now.iter().any(|it| it.address == old.address && it.reported == old.reported));
        }
        for member in silent {
            members::key(group, members::position(&member.address)).set(None).await?;
        }
        let members = members::all(group).await?;
        for cache in answering {
            if members.iter().all(|member| member.address != cache.address) {
                By::Address.key(group, Some(&cache)).swap(Some(&cache), None).await?;
            }
        }
        Ok(())
    }

    async fn all_members(&self) -> Result<BTreeSet<String>, Refusal> {
        self.groups.refresh().await?;
        let groups = self.groups.all();
        let pools = try_join_all(groups.iter().map(|group| members::all(group))).await?;
        Ok(pools.into_iter().flatten().map(|member| member.address).collect())
    }
}

fn later(error: PackError) -> Refusal {
    Refusal::Later(error.to_string())
}
