//! The way from a simulated server to the stores, on which calls are delayed, lost and left unanswered.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_store::{CommitStore, Memory, Objects, Op, PackEntry, PackError, PackStore, StoreError, Write};
use tokio::time::{sleep, timeout};

use super::machine::Wiring;
use super::{NOW, World};
use crate::commit_store::keys::MARKER;

const CALL_LIMIT: Duration = Duration::from_secs(2);

pub struct Cable<S> {
    pub world: Arc<World>,
    pub wiring: Arc<Wiring>,
    pub store: Arc<S>,
}

impl<S> Cable<S> {
    /// Makes a call, or not. `None` if there is no answer, whether or not it was made, or will be.
    async fn carry<F>(&self, call: impl FnOnce(Arc<S>) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (call, world, wiring) = (call(self.store.clone()), self.world.clone(), self.wiring.clone());
        let journey = self.world.runtime.spawn(async move {
            let travel = || {
                sleep(
                    wiring.stores_cut.lock().saturating_sub(NOW.get())
                        + world.latency()
                        + world.store_delay(),
                )
            };
            travel().await;
            let answer = if world.strikes(200) { None } else { Some(call.await) };
            travel().await;
            answer.filter(|_| !world.strikes(100))
        });
        timeout(CALL_LIMIT, journey).await.ok()?.ok()?
    }
}

fn unknown<T>() -> Result<T, StoreError> {
    Err(StoreError::Unknown("lost".into()))
}

fn unavailable<T>() -> Result<T, PackError> {
    Err(PackError::Unavailable("lost".into()))
}

#[async_trait]
impl CommitStore for Cable<Memory> {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.carry(async |store| store.get(key).await).await.unwrap_or_else(unknown)
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.carry(async move |store| store.scan(range, limit).await).await.unwrap_or_else(unknown)
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        if self.world.strikes(200) {
            return Err(StoreError::Refused("no leader".into()));
        }
        let is_marker = |op: &Op| matches!(op, Op::Put(key, _) if key == MARKER);
        if NOW.get() < self.world.upgrade_from && writes.iter().flat_map(|write| &write.ops).any(is_marker) {
            return Err(StoreError::Refused("it is too soon".into()));
        }
        self.carry(async |store| store.write(writes).await).await.unwrap_or_else(unknown)
    }
}

#[async_trait]
impl PackStore for Cable<Objects> {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let name = name.to_owned();
        self.carry(async move |store| store.put(&name, content).await).await.unwrap_or_else(unavailable)
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        let name = name.to_owned();
        self.carry(async move |store| store.get(&name).await).await.unwrap_or_else(unavailable)
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        let name = name.to_owned();
        self.carry(async move |store| store.get_range(&name, range).await).await.unwrap_or_else(unavailable)
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        let folder = folder.to_owned();
        self.carry(async move |store| store.list(&folder).await).await.unwrap_or_else(unavailable)
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        let name = name.to_owned();
        self.carry(async move |store| store.delete(&name).await).await.unwrap_or_else(unavailable)
    }
}
