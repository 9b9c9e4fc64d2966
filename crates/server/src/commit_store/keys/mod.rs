//! The server's own small records in the commit store, each a key and a postcard value.
//!
//! | key | in | holds |
//! | --- | --- | --- |
//! | `name/<name>` | the first group | a database's listing |
//! | `tally/<scope>` | the first group | how many databases a token's scope has |
//! | `sign/<name>` | the group, after the first, that the name picks | the database's id, again |
//! | `echo/<name>` | the first group | the name and id of a database in another group, again; see `echoes` |
//! | `reached/<subject>` | every group | the URLs at which servers have reached it; see `whereabouts` |
//! | `member/<hash>` | the server's home group | a server's address, its headroom and its databases' demand |
//! | `run/<hash>` | every group | the last starts of the server with an address; see `identity` |
//! | `group/<number>` | the first group | where a group is |
//! | `clock` | the first group | a time that has certainly come |
//! | `action/<time>-<nonce>` | the first group | an entry of the log of admins' actions, until it is archived |
//! | `actions-head` | the first group | the digest of that log's newest batch |
//! | `number` | every group | the group's own number |
//! | `pack-store` | every group | the name of its mark in the pack store; see `marks` |
//! | `folder` | a lone server's group | which folder last used its pack store; see `sole_use` |
//! | `group/release` | every group | how far the upgrade to this release has come |
//! | `witnessed` | the first group | a count that rises while the catalog is known to have the pack store's names; see `seeding` |
//! | `unnamed/<database>/<time>` | the first group | that a drop has freed its name, and the name's count then |
//! | `count/<slot>` | the first group | how often the names that share it have been changed; see `counts` |
//! | `undropped/<database>` | the first group | how often an `undrop` has given it its name |
//! | `forked/<parent>/<request>` | the first group | that this request has named a fork |
//! | `recovered/<database>` | the first group | the id under which a lost database came back |
//! | `published/<database>` | the first group | that a recovery has given it its name |
//! | `expected/<database>` | the first group | that it has its name only until a recovery brings some database of that name |
//! | `untold/<database>` | the first group | what its recovery has lost, until a command has said so |
//! | `secret` | the first group | what a call from a recovery must prove; see `recovery::calls` |
//! | `trunk-secret` | every group | what a relay and an owner prove to each other; see `trunk::proof` |
//! | `suspended/<random>` | every group | databases that another cluster says it has recovered |
//! | `retiring` | the first group | who may take a step in retiring a cell; see `retirement::turn` |
//! | `cache/<hash>`, `cache-at/<hash>` | a server's home group | a disk cache, by its place and by its address; see `caches` |
//! | `backup` | the first group | where the last backup went, and when it began |
//! | `region` | every group | the cluster's source or follower; see `region` |
//! | `region-recovered` | the first group | the identity and the ties that a recovery has brought back |
//! | `region-sealed` | the first group | that a promotion counts on the fence |
//! | `region-term` | the first group | the newest term that a follower has issued; see `region::issuer` |
//! | `region-progress` | the first group | up to when a follower has all of its source |
//! | `deed/<database>` | the database's group | who owns it |
//! | `lease/<id>` | every group | a counter that each renewal raises, and its durations; see `ownership::lease` |
//! | `release/<lease>/<database>` | the database's group | that a client can't reach its owner; see `ownership::release_requests` |
//! | `complaint/<database>` | the database's group | the last such complaint of a read token that was passed on |
//! | `marked` | every group | a time that no watermark goes beyond |
//! | `standby/<database>` | the database's group | who follows it, to take it over warm |
//! | `relays/<database>` | the database's group | who relays it; see `roster` |
//! | `invite/<hash>/<database>`, and `…/relay` | a server's home group | a letter to it, until it has read that; see `ownership::inbox` |
//! | `placed/<database>` | the database's group | where an operator has put it, and why it last moved |

mod encoding;
mod stage;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::{CommitStore, Guard, Op, StoreError, Write};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::encoding::{Format, decode};
pub use self::stage::{Marker, Upgrade};

/// A server that is cut off from a store should soon say so, since another may not be.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// How long the slowest replica is waited for, where there is another way to find out.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(100);
/// It follows the list of groups, because a server of version 2 reads on from there as it starts.
pub const MARKER: &str = "group/release";
/// The marker stays in the format in which it first appeared, so that an older server can say why it is shut out.
const MARKER_FORMAT: Format = Format::of(ProtocolVersion::V3);
/// A server that can't read the keys that start with these can neither start nor own a database.
const REWRITTEN_PREFIXES: [&str; 8] =
    ["lease/", "deed/", "number", "group/", "name/", "sign/", "member/", "clock"];
const REWRITES_IN_A_BATCH: usize = 256;

/// The server's records in one group. They are read in any format, and written in the one that the upgrade allows.
#[derive(Clone)]
pub struct Records {
    store: Arc<dyn CommitStore>,
    upgrade: Upgrade,
    /// What this group was last seen to have.
    marker: Arc<Mutex<Option<Marker>>>,
}

impl Records {
    /// As [`CommitStore::is_exclusive`].
    pub fn is_exclusive(&self) -> bool {
        self.store.is_exclusive()
    }

    pub fn new(store: Arc<dyn CommitStore>, upgrade: Upgrade) -> Self {
        Self { store, upgrade, marker: Arc::default() }
    }

    /// The same records, over another connection to their store.
    pub fn through(&self, store: Arc<dyn CommitStore>) -> Self {
        Self { store, ..self.clone() }
    }

    /// Learns how far this group says that the upgrade has come. Fails if the cluster has left this release behind.
    pub async fn learn_stage(&self) -> Result<Marker, Refusal> {
        let marker = Key::<Marker>::new(self, MARKER.into()).get().await?;
        self.note(marker)?;
        Ok(marker.unwrap_or(Marker::NONE))
    }

    /// Takes this group's marker to `new`, unless it is there or further already.
    pub async fn mark(&self, new: Marker) -> Result<(), Refusal> {
        loop {
            let stored = bounded(self.store.get(MARKER.into())).await?;
            let old = stored.as_deref().map(decode::<Marker>).transpose()?;
            let write = replace(MARKER.into(), stored, MARKER_FORMAT.encode(&new));
            if old >= Some(new) || bounded(self.store.write(vec![write])).await? == [true] {
                return self.note(old.max(Some(new)));
            }
        }
    }

    /// Gives this group the marker of the last upgrade that is known to be complete. One that replaces a lost group has none.
    pub async fn catch_up(&self) -> Result<(), Refusal> {
        let known = self.upgrade.last_complete();
        if known > Marker::NONE { self.mark(known).await } else { Ok(()) }
    }

    fn note(&self, marker: Option<Marker>) -> Result<(), Refusal> {
        if let Some(marker @ Marker { version, .. }) = marker {
            if version > ProtocolVersion::CURRENT {
                return Err(Refusal::Unavailable(format!(
                    "the cluster has been upgraded to protocol version {version}; upgrade this server"
                )));
            }
            self.upgrade.reach(marker);
        }
        *self.marker.lock() = marker;
        Ok(())
    }

    /// Rewrites, in the format of `release`, the records that an earlier release needs and can read.
    pub async fn rewrite_all(&self, release: ProtocolVersion) -> Result<(), Refusal> {
        for prefix in REWRITTEN_PREFIXES {
            let mut range = Bytes::from(prefix)..[prefix.as_bytes(), &[0xff]].concat().into();
            while let Some(rest) = self.rewrite_batch(range.clone(), Format::of(release)).await? {
                range.start = rest;
            }
        }
        Ok(())
    }

    /// Returns where to go on, if anything may be left.
    async fn rewrite_batch(&self, range: Range<Bytes>, new: Format) -> Result<Option<Bytes>, Refusal> {
        let entries = bounded(self.store.scan(range.clone(), REWRITES_IN_A_BATCH)).await?;
        let last = entries.get(REWRITES_IN_A_BATCH - 1).map(|(key, _)| successor(key));
        let mut writes = Vec::new();
        for (key, record) in entries {
            let (format, value) = Format::split(&record)?;
            if format < new && key != MARKER {
                writes.push(replace(key, Some(record.clone()), new.wrap(value)));
            }
        }
        // A record that changed meanwhile may have been written by an old server, so the batch is read again.
        let is_done = writes.is_empty() || !bounded(self.store.write(writes)).await?.contains(&false);
        Ok(if is_done { last } else { Some(range.start) })
    }

    /// Whether a server of this version can read these records.
    pub fn admits(&self, version: ProtocolVersion) -> bool {
        version >= self.upgrade.oldest_admitted()
    }

    fn format(&self) -> Format {
        Format::of(self.upgrade.oldest_admitted())
    }

    /// In one write, makes every swap if all find their old values, and says whether they did.
    pub async fn swap_all(&self, swaps: &[Swap]) -> Result<bool, Refusal> {
        let format = self.format();
        let guard = |Swap { key, old, .. }: &Swap| Guard {
            key: key.clone(),
            value: old.as_ref().map(|old| format.wrap(old)),
        };
        let mut guards: Vec<_> = swaps.iter().map(guard).collect();
        while !self.write(guards.clone(), swaps).await? {
            // It may be only a format that was wrong, a record's or this write's.
            for (guard, swap) in guards.iter_mut().zip(swaps) {
                guard.value = bounded(self.store.get(swap.key.clone())).await?;
                let stored = guard.value.as_deref().map(Format::split).transpose()?;
                if stored.map(|(_, value)| value) != swap.old.as_deref() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A write in an old format also fails if the group's marker has moved, so that none can follow the rewriting.
    async fn write(&self, mut guards: Vec<Guard>, swaps: &[Swap]) -> Result<bool, Refusal> {
        // In this order, the format is never older than the marker asks for.
        let marker = *self.marker.lock();
        let format = self.format();
        if format < Format::CURRENT {
            guards.push(Guard { key: MARKER.into(), value: marker.map(|it| MARKER_FORMAT.encode(&it)) });
        }
        let op = |Swap { key, new, .. }: &Swap| match new {
            Some(value) => Op::Put(key.clone(), format.wrap(value)),
            None => Op::Delete(key.clone()..successor(key)),
        };
        let write = Write { guards, ops: swaps.iter().map(op).collect() };
        let is_written = bounded(self.store.write(vec![write])).await? == [true];
        if !is_written && format < Format::CURRENT {
            self.learn_stage().await?;
        }
        Ok(is_written)
    }
}

/// A change of one key from one encoded value to another, in no particular format.
#[derive(Clone)]
pub struct Swap {
    key: Bytes,
    old: Option<Bytes>,
    new: Option<Bytes>,
}

/// One key, whose value is a `T`. After an error, a change to it may have been made, or may yet be.
pub struct Key<'a, T> {
    records: &'a Records,
    key: Bytes,
    value: PhantomData<fn() -> T>,
}

impl<'a, T: Serialize + DeserializeOwned> Key<'a, T> {
    pub fn new(records: &'a Records, key: String) -> Self {
        Self { records, key: key.into(), value: PhantomData }
    }

    pub async fn get(&self) -> Result<Option<T>, Refusal> {
        self.stored().await?.as_deref().map(decode).transpose()
    }

    /// Whether any replica has this key. Gives nothing if that depends on one that is silent.
    pub async fn is_on_any_replica(&self) -> Option<bool> {
        let mut answers = self.records.store.scan_replicas(self.key.clone()..successor(&self.key), 1, false);
        let ask = async {
            let mut have_all_answered = true;
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(entries) if !entries.is_empty() => return Some(true),
                    answer => have_all_answered &= answer.is_ok(),
                }
            }
            have_all_answered.then_some(false)
        };
        tokio::time::timeout(REPLICA_TIMEOUT, ask).await.ok()?
    }

    /// The values that follow this key, among those that share its prefix up to the first `/`.
    pub async fn following(&self, limit: usize) -> Result<Vec<T>, Refusal> {
        let prefix = self.key.split(|byte| *byte == b'/').next().unwrap_or_default();
        self.scan_to([prefix, &[b'/' + 1]].concat().into(), limit).await
    }

    /// The values that follow this key, among those whose keys start with all of `prefix`.
    pub async fn following_within(&self, prefix: &Self, limit: usize) -> Result<Vec<T>, Refusal> {
        let end = Bytes::from([&prefix.key[..], &[0xff]].concat());
        if self.key < end { self.scan_to(end, limit).await } else { Ok(Vec::new()) }
    }

    /// The first keys that start with all of this one. Their values may be damaged.
    pub async fn keys_within(&self, limit: usize) -> Result<Vec<String>, Refusal> {
        let range = self.key.clone()..[&self.key[..], &[0xff]].concat().into();
        let entries = bounded(self.records.store.scan(range, limit)).await?;
        Ok(entries.iter().map(|(key, _)| String::from_utf8_lossy(key).into()).collect())
    }

    async fn scan_to(&self, end: Bytes, limit: usize) -> Result<Vec<T>, Refusal> {
        let range = successor(&self.key)..end;
        let entries = bounded(self.records.store.scan(range, limit)).await?;
        entries.iter().filter(|(key, _)| key != MARKER).map(|(_, value)| decode(value)).collect()
    }

    /// Sets the value, or removes it.
    pub async fn set(&self, new: Option<&T>) -> Result<(), Refusal> {
        while !self.records.write(Vec::new(), &[self.change(None, new)]).await? {}
        Ok(())
    }

    /// Sets or removes the value if it is still `old`, and says whether it was.
    pub async fn swap(&self, old: Option<&T>, new: Option<&T>) -> Result<bool, Refusal> {
        self.records.swap_all(&[self.change(old, new)]).await
    }

    /// In one write, sets this key if it has no value, and `other` if it is still `old`. Says whether both held.
    pub async fn create_and_swap<U: Serialize + DeserializeOwned>(
        &self,
        value: &T,
        other: &Key<'_, U>,
        old: Option<&U>,
        new: &U,
    ) -> Result<bool, Refusal> {
        self.records.swap_all(&[self.change(None, Some(value)), other.change(old, Some(new))]).await
    }

    /// In one write, sets this key if it has no value, and removes `other` if it is still `old`. Says whether both
    /// held.
    pub async fn create_and_remove<U: Serialize + DeserializeOwned>(
        &self,
        value: &T,
        other: &Key<'_, U>,
        old: &U,
    ) -> Result<bool, Refusal> {
        self.records.swap_all(&[self.change(None, Some(value)), other.change(Some(old), None)]).await
    }

    /// In one write, sets this key if it has no value, and makes other changes in its group. Says whether all held.
    pub async fn create_with(
        &self,
        value: &T,
        others: impl IntoIterator<Item = Swap>,
    ) -> Result<bool, Refusal> {
        let swaps: Vec<_> = [self.change(None, Some(value))].into_iter().chain(others).collect();
        self.records.swap_all(&swaps).await
    }

    /// A swap that is yet to be made.
    pub fn change(&self, old: Option<&T>, new: Option<&T>) -> Swap {
        let encode = |value: &T| Format::BARE.encode(value);
        Swap { key: self.key.clone(), old: old.map(encode), new: new.map(encode) }
    }

    async fn stored(&self) -> Result<Option<Bytes>, Refusal> {
        bounded(self.records.store.get(self.key.clone())).await
    }
}

fn replace(key: Bytes, old: Option<Bytes>, new: Bytes) -> Write {
    Write { guards: vec![Guard { key: key.clone(), value: old }], ops: vec![Op::Put(key, new)] }
}

fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

pub async fn bounded<T>(call: impl Future<Output = Result<T, StoreError>>) -> Result<T, Refusal> {
    let result = tokio::time::timeout(TIMEOUT, call).await;
    let result = result.unwrap_or_else(|_| Err(StoreError::Unknown(format!("it took over {TIMEOUT:?}"))));
    result.map_err(|error| match error {
        StoreError::Damaged(_) => crate::request::refusal::damaged(error.to_string()),
        StoreError::Refused(_) | StoreError::Unreached(_) | StoreError::Unknown(_) => {
            Refusal::Later(error.to_string())
        }
    })
}
