//! Which servers have a disk cache. A server that has stopped is no member any more, but its disk still has copies of packs.
//!
//! Each cache is on record in its server's home group, and in the pack store in case that group is lost. A server also notes
//! which cache answers at its address, since it may have taken that from one which has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pagefold_history::Archive;
use pagefold_protocol::Refusal;
use pagefold_store::{ANNOUNCEMENTS, PackError};
use tokio::time::{Instant, sleep, timeout};

use crate::commit_store::groups::{Group, Groups};
use crate::node::Node;
use crate::peers::heartbeat::Heartbeat;
use crate::peers::members;
use crate::peers::members::Members;
use crate::peers::members::cache::{By, Cache, NO_CACHE};

/// Either store may lose a record.
const NOTE_EVERY: Duration = Duration::from_secs(600);
const TRY_EVERY: Duration = Duration::from_secs(1);
const FOLDER: &str = "caches";

/// The record of which servers have disk caches.
#[derive(Clone, Copy)]
pub struct Caches<'a> {
    address: &'a String,
    archive: &'a Arc<Archive>,
    groups: &'a Arc<Groups>,
    heartbeat: &'a Arc<Heartbeat>,
    members: &'a Arc<Members>,
}

impl<'a> Caches<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            address: &node.address,
            archive: &node.archive,
            groups: &node.groups,
            heartbeat: &node.heartbeat,
            members: &node.members,
        }
    }

    /// Keeps this server's cache on record, until it is cancelled.
    pub async fn keep_cache_noted(self) {
        let own = &self.heartbeat.cache;
        let note = async || {
            own.note(&self.members.home).await?;
            while own.record.place != NO_CACHE && self.note_in_pack_store(&own.record).await.is_err() {
                sleep(TRY_EVERY).await;
            }
            Ok::<_, Refusal>(())
        };
        loop {
            if note().await.is_err() {
                sleep(TRY_EVERY).await;
            } else if timeout(NOTE_EVERY, own.forgotten.notified()).await.is_ok() {
                // No purge has asked it meanwhile.
                _ = self.archive.forget_deleted_packs(None).await;
            }
        }
    }

    /// Fails if a purge that calls this server's address may mean another cache.
    pub async fn check_alone_at_address(self) -> Result<(), Refusal> {
        let own = &self.heartbeat.cache;
        let check = async || {
            self.groups.refresh().await?;
            let is_other =
                |(place, address): (&u64, &String)| *address == *self.address && *place != own.record.place;
            match self.known_caches().await?.iter().any(is_other) {
                true => Err(Refusal::Invalid("an earlier server or disk at this address has a cache".into())),
                false => Ok(()),
            }
        };
        own.is_alone.get_or_try_init(check).await.copied()
    }

    async fn note_in_pack_store(self, Cache { place, address }: &Cache) -> Result<(), PackError> {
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
    async fn caches_in_pack_store(self) -> Result<Vec<(String, Cache)>, Refusal> {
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

    async fn caches_by(self, list: By) -> Result<Vec<Cache>, Refusal> {
        let groups = self.groups.all();
        Ok(try_join_all(groups.iter().map(|group| list.all(group))).await?.into_iter().flatten().collect())
    }

    /// The address of each place.
    async fn known_caches(self) -> Result<BTreeMap<u64, String>, Refusal> {
        let mut caches = Vec::new();
        // Until there has been a recovery, a purge need not depend on every cell.
        if !self.archive.pack_store().list(ANNOUNCEMENTS).await.map_err(later)?.is_empty() {
            caches.extend(self.caches_in_pack_store().await?.into_iter().map(|(_, cache)| cache));
        }
        caches.extend(self.caches_by(By::Place).await?);
        Ok(caches.into_iter().map(|it| (it.place, it.address)).collect())
    }

    /// The addresses of all servers that may have copies of packs, whether they run or not. One whose address is now another's
    /// has a name at which nobody answers.
    pub async fn servers_with_copies(self) -> Result<BTreeSet<String>, Refusal> {
        let (mut addresses, caches) = (self.all_members().await?, self.known_caches().await?);
        let mut answering = self.caches_by(By::Address).await?;
        answering.push(Cache { place: self.heartbeat.cache.record.place, address: self.address.clone() });
        for (place, address) in caches {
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
    pub async fn forget_stopped_servers(self) -> Result<(), Refusal> {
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
    async fn forget_silent_members(self, group: &Group) -> Result<(), Refusal> {
        let answering = By::Address.all(group).await?;
        let (mut silent, began) = (members::all(group).await?, Instant::now());
        silent.retain(|member| member.address != *self.address);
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

    async fn all_members(self) -> Result<BTreeSet<String>, Refusal> {
        self.groups.refresh().await?;
        let groups = self.groups.all();
        let pools = try_join_all(groups.iter().map(|group| members::all(group))).await?;
        Ok(pools.into_iter().flatten().map(|member| member.address).collect())
    }
}

fn later(error: PackError) -> Refusal {
    Refusal::Later(error.to_string())
}
