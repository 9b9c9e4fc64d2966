//! How much of the cluster's log each tenant has made. Entries are kept for ever, so this only rises.
//!
//! A server counts in memory, and adds that to the stored count before it archives. So no action waits for a race between
//! servers. A tenant can pass its limit by what other servers have yet to add, and a server that stops forgets as much.

use std::collections::HashMap;

use pagefold_access::Scope;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::keys::{Key, Records};

pub struct Usage {
    records: Records,
    /// The bytes that are not in the stored counts yet.
    unstored: Mutex<HashMap<Scope, u64>>,
    /// Held while bytes go from one to the other, so that they are counted exactly once.
    storing: RwLock<()>,
}

impl Usage {
    pub fn new(records: Records) -> Self {
        Self { records, unstored: Mutex::default(), storing: RwLock::default() }
    }

    /// How many bytes of entries the tokens of this scope have made.
    pub async fn of(&self, scope: &Scope) -> Result<u64, Refusal> {
        let _settled = self.storing.read().await;
        let stored = self.key(scope).get().await?.unwrap_or(0);
        Ok(stored.saturating_add(self.unstored.lock().get(scope).copied().unwrap_or(0)))
    }

    pub fn add(&self, scope: &Scope, bytes: u64) {
        *self.unstored.lock().entry(scope.clone()).or_default() += bytes;
    }

    /// Brings the stored counts up to date. A write that fails may have been made, so it is not repeated.
    pub async fn store(&self) -> Result<(), Refusal> {
        let scopes: Vec<_> = self.unstored.lock().keys().cloned().collect();
        for scope in scopes {
            let (_alone, key) = (self.storing.write().await, self.key(&scope));
            let mut old = key.get().await?;
            let bytes = self.unstored.lock().remove(&scope).unwrap_or(0);
            while !key.swap(old.as_ref(), Some(&old.unwrap_or(0).saturating_add(bytes))).await? {
                old = key.get().await?;
            }
        }
        Ok(())
    }

    fn key(&self, scope: &Scope) -> Key<'_, u64> {
        Key::new(&self.records, format!("logged/{}", scope.0))
    }
}
