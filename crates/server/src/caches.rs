//! Which servers have a disk cache. A server that has stopped is no member any more, but its disk still has copies of packs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::{ProtocolVersion, Refusal};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::contact::host_name;
use crate::groups::Group;
use crate::keys::Key;
use crate::members;
use crate::node::Node;

/// The commit store may be lost, or a server that was only cut off may be forgotten.
const NOTE_EVERY: Duration = Duration::from_secs(600);
const TRY_EVERY: Duration = Duration::from_secs(1);

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Cache {
    /// A hash of its machine and folder, which stay when the address changes.
    place: u64,
    address: String,
}

fn key(group: &Group, place: u64) -> Key<'_, Cache> {
    Key::new(&group.records, format!("cache/{place:016x}"))
}

async fn all(group: &Group) -> Result<Vec<Cache>, Refusal> {
    let mut caches = Vec::<Cache>::new();
    loop {
        let more = key(group, caches.last().map_or(0, |it| it.place)).following(MAX_ENTRIES).await?;
        if more.is_empty() {
            return Ok(caches);
        }
        caches.extend(more);
    }
}

impl Node {
    /// Keeps this server's cache on record, until it is cancelled.
    pub async fn keep_cache_noted(&self) {
        let Some(folder) = self.archive.cache_folder() else { return };
        let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
        let place = xxh3_64(format!("{}:{}", host_name(), folder.display()).as_bytes()).max(1);
        let (key, cache) = (key(&self.members.home, place), Cache { place, address: self.address.clone() });
        loop {
            let is_noted =
                self.upgrade.is_complete(ProtocolVersion::V6) && key.set(Some(&cache)).await.is_ok();
            sleep(if is_noted { NOTE_EVERY } else { TRY_EVERY }).await;
        }
    }

    /// The addresses of all servers that may have copies of packs, whether they run or not.
    pub async fn servers_with_copies(&self) -> Result<BTreeSet<String>, Refusal> {
        let (mut addresses, groups) = (self.all_members().await?, self.groups.all());
        let caches = try_join_all(groups.iter().map(|group| all(group))).await?;
        addresses.extend(caches.into_iter().flatten().map(|cache| cache.address));
        Ok(addresses)
    }

    /// Takes an operator's word that the disks of the servers which have left are gone.
    pub async fn forget_stopped_servers(&self) -> Result<(), Refusal> {
        let members = self.all_members().await?;
        for group in self.groups.all() {
            for cache in all(&group).await? {
                if !members.contains(&cache.address) {
                    key(&group, cache.place).swap(Some(&cache), None).await?;
                }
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
