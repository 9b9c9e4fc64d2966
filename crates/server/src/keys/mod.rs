//! The server's own small records in the commit store, each a key and a postcard value.
//!
//! | key | in | holds |
//! | --- | --- | --- |
//! | `name/<name>` | the first group | a database's listing |
//! | `tally/<scope>` | the first group | how many databases a token's scope has |
//! | `sign/<name>` | the group, after the first, that the name picks | the database's id, again |
//! | `member/<hash>` | the server's home group | a server's address and load |
//! | `group/<number>` | the first group | where a group is |
//! | `clock` | the first group | a time that has certainly come |
//! | `action/<time>-<nonce>` | the first group | an entry of the log of admins' actions, until it is archived |
//! | `number` | every group | the group's own number |
//! | `group/release` | every group | how far the upgrade to this release has come |
//! | `catalog` | the first group | that the names in the pack store have been looked for |
//! | `unnamed/<database>/<time>` | the first group | that a drop has freed its name |
//! | `recovered/<database>` | the first group | the id under which a lost database came back |
//! | `backup` | the first group | where the last backup went, and when it began |
//! | `deed/<database>` | the database's group | who owns it |
//! | `lease/<id>` | every group | a counter that each renewal raises, and its terms; see `ownership::lease` |
//! | `marked` | every group | a time that no watermark goes beyond |
//! | `standby/<database>` | the database's group | who follows it, to take it over warm |
//! | `invite/<hash>/<database>` | the standby's home group | the database's id, until that server has seen it |

mod encoding;
mod stage;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::{CommitStore, Guard, Op, StoreError, Write};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::encoding::{Format, decode};
pub use self::stage::{Stage, Upgrade};

/// A server that is cut off from a store should soon say so, since another may not be.
const PATIENCE: Duration = Duration::from_millis(1500);
/// It follows the list of groups, because a server of the previous release reads on from there as it starts.
pub const MARKER: &str = "group/release";
/// The keys that the previous release wrote start with these.
const OLD_PREFIXES: [&str; 8] = ["lease/", "deed/", "number", "group/", "name/", "sign/", "member/", "clock"];
const REWRITES_IN_A_BATCH: usize = 256;

/// Says that servers before `version` are shut out, or are being.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Marker {
    version: ProtocolVersion,
    stage: Stage,
}

/// The server's records in one group. They are read in either format, and written in the one that the upgrade allows.
#[derive(Clone)]
pub struct Records {
    store: Arc<dyn CommitStore>,
    upgrade: Upgrade,
}

impl Records {
    pub fn new(store: Arc<dyn CommitStore>, upgrade: Upgrade) -> Self {
        Self { store, upgrade }
    }

    /// Learns how far this group says that the upgrade has come. Fails if the cluster has left this release behind.
    pub async fn learn_stage(&self) -> Result<Stage, Refusal> {
        match Key::<Marker>::new(self, MARKER.into()).get().await? {
            Some(Marker { version, .. }) if version > ProtocolVersion::CURRENT => Err(Refusal::Unavailable(
                format!("the cluster has been upgraded to protocol version {version}; upgrade this server"),
            )),
            Some(Marker { stage, .. }) => {
                self.upgrade.reach(stage.max(Stage::Fencing));
                Ok(stage)
            }
            None => Ok(Stage::Mixed),
        }
    }

    /// Takes this group's marker to `stage`, unless it is there or further already.
    pub async fn mark(&self, stage: Stage) -> Result<(), Refusal> {
        let new = Marker { version: ProtocolVersion::CURRENT, stage };
        loop {
            let stored = bounded(self.store.get(MARKER.into())).await?;
            let old = stored.as_deref().map(decode::<Marker>).transpose()?;
            let is_behind = old.is_none_or(|old| (old.version, old.stage) < (new.version, stage));
            let write = replace(MARKER.into(), stored, Format::Tagged.encode(&new));
            if !is_behind || bounded(self.store.write(vec![write])).await? == [true] {
                self.upgrade.reach(stage);
                return Ok(());
            }
        }
    }

    /// Rewrites, in the new format, every record that is in the old one.
    pub async fn rewrite_all(&self) -> Result<(), Refusal> {
        for prefix in OLD_PREFIXES {
            let mut range = Bytes::from(prefix)..[prefix.as_bytes(), &[0xff]].concat().into();
            while let Some(rest) = self.rewrite_batch(range.clone()).await? {
                range.start = rest;
            }
        }
        Ok(())
    }

    /// Returns where to go on, if anything may be left.
    async fn rewrite_batch(&self, range: Range<Bytes>) -> Result<Option<Bytes>, Refusal> {
        let entries = bounded(self.store.scan(range.clone(), REWRITES_IN_A_BATCH)).await?;
        let last = entries.get(REWRITES_IN_A_BATCH - 1).map(|(key, _)| successor(key));
        let mut writes = Vec::new();
        for (key, record) in entries {
            if let (Format::Bare, value) = Format::split(&record)? {
                writes.push(replace(key, Some(record.clone()), Format::Tagged.wrap(value)));
            }
        }
        // A record that changed meanwhile may have been written by an old server, so the batch is read again.
        let is_done = writes.is_empty() || !bounded(self.store.write(writes)).await?.contains(&false);
        Ok(if is_done { last } else { Some(range.start) })
    }

    /// Whether a server of this version can read these records.
    pub fn admits(&self, version: ProtocolVersion) -> bool {
        version >= ProtocolVersion::CURRENT || self.format() == Format::Bare
    }

    fn format(&self) -> Format {
        if self.upgrade.stage() == Stage::Mixed { Format::Bare } else { Format::Tagged }
    }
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

    async fn scan_to(&self, end: Bytes, limit: usize) -> Result<Vec<T>, Refusal> {
        let range = successor(&self.key)..end;
        let entries = bounded(self.records.store.scan(range, limit)).await?;
        entries.iter().filter(|(key, _)| key != MARKER).map(|(_, value)| decode(value)).collect()
    }

    /// Sets the value, or removes it.
    pub async fn set(&self, new: Option<&T>) -> Result<(), Refusal> {
        while !self.write(Vec::new(), new).await? {}
        Ok(())
    }

    /// Sets or removes the value if it is still `old`, and says whether it was.
    pub async fn swap(&self, old: Option<&T>, new: Option<&T>) -> Result<bool, Refusal> {
        let old_in = |format: Format| old.map(|old| format.encode(old));
        let mut expected = old_in(self.records.format());
        loop {
            if self.write(vec![Guard { key: self.key.clone(), value: expected }], new).await? {
                return Ok(true);
            }
            // It may be only the format that was wrong, the record's or this write's.
            expected = self.stored().await?;
            if expected != old_in(Format::Bare) && expected != old_in(Format::Tagged) {
                return Ok(false);
            }
        }
    }

    /// In one write, sets this key if it has no value, and `other` if it is still `old`. Says whether both held.
    /// It is only for use once the upgrade is complete.
    pub async fn create_and_swap<U: Serialize>(
        &self,
        value: &T,
        other: &Key<'_, U>,
        old: Option<&U>,
        new: &U,
    ) -> Result<bool, Refusal> {
        let format = Format::Tagged;
        let mut write = replace(other.key.clone(), old.map(|old| format.encode(old)), format.encode(new));
        write.guards.push(Guard { key: self.key.clone(), value: None });
        write.ops.push(Op::Put(self.key.clone(), format.encode(value)));
        Ok(bounded(self.records.store.write(vec![write])).await? == [true])
    }

    /// In one write, sets this key if it has no value, and removes `other` if it is still `old`. Says whether both
    /// held. It is only for use once the upgrade is complete.
    pub async fn create_and_remove<U: Serialize>(
        &self,
        value: &T,
        other: &Key<'_, U>,
        old: &U,
    ) -> Result<bool, Refusal> {
        let mut write = replace(self.key.clone(), None, Format::Tagged.encode(value));
        write.guards.push(Guard { key: other.key.clone(), value: Some(Format::Tagged.encode(old)) });
        write.ops.push(Op::Delete(other.key.clone()..successor(&other.key)));
        Ok(bounded(self.records.store.write(vec![write])).await? == [true])
    }

    async fn stored(&self) -> Result<Option<Bytes>, Refusal> {
        bounded(self.records.store.get(self.key.clone())).await
    }

    /// A write in the old format also fails if the group has its marker, so that none can follow the rewriting.
    async fn write(&self, mut guards: Vec<Guard>, new: Option<&T>) -> Result<bool, Refusal> {
        let format = self.records.format();
        if format == Format::Bare {
            guards.push(Guard { key: MARKER.into(), value: None });
        }
        let op = match new {
            Some(value) => Op::Put(self.key.clone(), format.encode(value)),
            None => Op::Delete(self.key.clone()..successor(&self.key)),
        };
        let is_written =
            bounded(self.records.store.write(vec![Write { guards, ops: vec![op] }])).await? == [true];
        if !is_written && format == Format::Bare {
            self.records.learn_stage().await?;
        }
        Ok(is_written)
    }
}

fn replace(key: Bytes, old: Option<Bytes>, new: Bytes) -> Write {
    Write { guards: vec![Guard { key: key.clone(), value: old }], ops: vec![Op::Put(key, new)] }
}

fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

async fn bounded<T>(call: impl Future<Output = Result<T, StoreError>>) -> Result<T, Refusal> {
    let result = tokio::time::timeout(PATIENCE, call).await;
    let result = result.unwrap_or_else(|_| Err(StoreError::Unknown(format!("it took over {PATIENCE:?}"))));
    result.map_err(|error| match error {
        StoreError::Damaged(_) => crate::refusal::damaged(error.to_string()),
        StoreError::Refused(_) | StoreError::Unknown(_) => Refusal::Later(error.to_string()),
    })
}
