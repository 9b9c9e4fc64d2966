//! The commit store: a small, linearizable, transactional key-value store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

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

/// Why the store gave no answer, sorted by what the caller may conclude.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// Nothing was written, and nothing will be.
    #[error("the commit store refused: {0}")]
    Refused(String),
    /// A write may have been made, or may yet be.
    #[error("the commit store did not answer: {0}")]
    Unknown(String),
}

/// What Pagefold needs from a transactional key-value store.
#[async_trait]
pub trait CommitStore: Send + Sync + 'static {
    /// Reads a key, as of some moment during the call.
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError>;

    /// Reads the first `limit` entries of a range in key order, as of one moment during the call.
    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError>;

    /// Makes independent writes, which must not share keys, in one durable step.
    /// Says for each whether its guards held. The store never repeats a write by itself.
    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError>;
}
