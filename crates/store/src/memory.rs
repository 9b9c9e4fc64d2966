//! A commit store that lasts as long as the process, for tests and simulations.

use std::collections::BTreeMap;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Mutex;

use crate::commit::{CommitStore, Op, StoreError, Write, check_writes};

/// The in-memory engine.
#[derive(Debug, Default)]
pub struct Memory {
    entries: Mutex<BTreeMap<Bytes, Bytes>>,
}

#[async_trait]
impl CommitStore for Memory {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        Ok(self.entries.lock().await.get(&key).cloned())
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        Ok(within(&*self.entries.lock().await, &range).take(limit).collect())
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        check_writes(&writes)?;
        let mut entries = self.entries.lock().await;
        let held: Vec<bool> = writes
            .iter()
            .map(|write| write.guards.iter().all(|guard| entries.get(&guard.key) == guard.value.as_ref()))
            .collect();
        for op in writes.into_iter().zip(&held).filter(|(_, held)| **held).flat_map(|(write, _)| write.ops) {
            match op {
                Op::Put(key, value) => {
                    entries.insert(key, value);
                }
                Op::Delete(range) => {
                    for (key, _) in within(&entries, &range).collect::<Vec<_>>() {
                        entries.remove(&key);
                    }
                }
            }
        }
        Ok(held)
    }
}

/// Unlike `BTreeMap::range`, takes a range that ends before it starts as empty.
fn within(entries: &BTreeMap<Bytes, Bytes>, range: &Range<Bytes>) -> impl Iterator<Item = (Bytes, Bytes)> {
    entries
        .range::<Bytes, _>(&range.start..)
        .take_while(|(key, _)| **key < range.end)
        .map(|(key, value)| (key.clone(), value.clone()))
}
