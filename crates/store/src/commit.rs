//! The commit store: a small, linearizable, transactional key-value store.

use std::collections::BTreeSet;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};

use crate::checksummed::payload_len;

/// The most bytes of keys and values in one call of [`CommitStore::write`].
pub const MAX_WRITE_BYTES: usize = 8 << 20;

/// The most writes, guards and operations, counted together, in one call of [`CommitStore::write`].
pub const MAX_WRITE_OPS: usize = 4096;

/// Keys and their values, in key order.
pub type Entries = Vec<(Bytes, Bytes)>;

/// A condition on one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guard {
    /// The key to look at.
    pub key: Bytes,
    /// The value that it must have, or `None` if it must be absent.
    pub value: Option<Bytes>,
}

/// One change to the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    /// Sets a key to a value.
    Put(Bytes, Bytes),
    /// Removes every key in a range.
    Delete(Range<Bytes>),
}

/// Changes that are made together if every guard holds, and not at all otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Write {
    /// What must be true.
    pub guards: Vec<Guard>,
    /// What then happens.
    pub ops: Vec<Op>,
}

impl Write {
    /// What this write counts towards [`MAX_WRITE_BYTES`].
    pub fn bytes(&self) -> usize {
        let guards = self.guards.iter().map(|g| g.key.len() + g.value.as_ref().map_or(0, payload_len));
        let ops = self.ops.iter().map(|op| match op {
            Op::Put(key, value) => key.len() + payload_len(value),
            Op::Delete(range) => range.start.len() + range.end.len(),
        });
        guards.chain(ops).sum()
    }

    /// What this write counts towards [`MAX_WRITE_OPS`].
    pub fn op_count(&self) -> usize {
        1 + self.guards.len() + self.ops.len()
    }
}

/// Refuses what etcd would, so that code which works on one engine works on all.
pub(crate) fn check_writes(writes: &[Write]) -> Result<(), StoreError> {
    let bytes: usize = writes.iter().map(Write::bytes).sum();
    let count: usize = writes.iter().map(Write::op_count).sum();
    if bytes > MAX_WRITE_BYTES || count > MAX_WRITE_OPS {
        return Err(StoreError::Refused(format!("{count} operations of {bytes} bytes are too much at once")));
    }
    let ops = || writes.iter().flat_map(|write| &write.ops);
    let mut puts = BTreeSet::new();
    let put_twice = ops().any(|op| matches!(op, Op::Put(key, _) if !puts.insert(key)));
    let put_and_deleted = ops().any(|op| match op {
        Op::Delete(range) => {
            puts.range::<&Bytes, _>(&range.start..).next().is_some_and(|key| **key < range.end)
        }
        Op::Put(..) => false,
    });
    if put_twice || put_and_deleted {
        return Err(StoreError::Refused("one step changes a key twice".into()));
    }
    Ok(())
}

/// Why the store gave no answer, sorted by what the caller may conclude.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// Nothing was written, and nothing will be.
    #[error("the commit store refused: {0}")]
    Refused(String),
    /// The same, since the store could not be asked. That is an outage, and may pass.
    #[error("the commit store refused: {0}")]
    Unreached(String),
    /// A write may have been made, or may yet be.
    #[error("the commit store did not answer: {0}")]
    Unknown(String),
    /// No replica has what was written. Only a read ends so.
    #[error("a record in the commit store is damaged: {0}")]
    Damaged(String),
}

/// What Pagefold needs from a transactional key-value store.
#[async_trait]
pub trait CommitStore: Send + Sync + 'static {
    /// Reads a key, as of some moment during the call.
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError>;

    /// Reads the first `limit` entries of a range in key order, as of one moment during the call.
    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError>;

    /// The keys that [`CommitStore::scan`] would read.
    async fn scan_keys(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<Bytes>, StoreError> {
        Ok(self.scan(range, limit).await?.into_iter().map(|(key, _)| key).collect())
    }

    /// For each of some ranges, whether it has a key. A store that is far away asks for many at once.
    async fn have_keys(&self, ranges: Vec<Range<Bytes>>) -> Result<Vec<bool>, StoreError> {
        let mut found = Vec::new();
        for range in ranges {
            found.push(!self.scan_keys(range, 1).await?.is_empty());
        }
        Ok(found)
    }

    /// Like [`CommitStore::scan`], for a range that seldom changes and in which a lost key would lose data.
    async fn scan_confirmed(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
        self.scan(range, limit).await
    }

    /// Each replica's own answer to a scan, the quickest first. There are none unless the store is replicated.
    fn scan_replicas(
        &self,
        _range: Range<Bytes>,
        _limit: usize,
        _with_values: bool,
    ) -> BoxStream<'_, Result<Entries, StoreError>> {
        Box::pin(stream::empty())
    }

    /// The id of the group of replicas that its addresses last led to, if it is replicated and one has answered.
    fn group_id(&self) -> Option<u64> {
        None
    }

    /// Whether only one process at a time can have it open, so that any other that has written to it has ended.
    fn is_exclusive(&self) -> bool {
        false
    }

    /// The URLs that each voting replica gives as its own, whatever this process reaches it by. Empty if it is not replicated.
    async fn replicas(&self) -> Result<Vec<Vec<String>>, StoreError> {
        Ok(Vec::new())
    }

    /// The `HOST:PORT` of the replica that led when the store was last called. A write from its machine saves a round trip.
    fn leader(&self) -> Option<&str> {
        None
    }

    /// Fails while the room that is left must be kept for other writes than commits. It does not wait.
    fn check_room(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Makes independent writes, which must not share keys, in one durable step.
    /// Says for each whether its guards held. The store never repeats a write by itself.
    ///
    /// No key may be put twice, or be both put and deleted, even inside one write. Keys are not empty.
    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError>;
}
