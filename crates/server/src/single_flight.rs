//! Lets many requests wait for one piece of work.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// The work now under way, by key. Two hundred clients notice a dead owner at the same moment.
pub struct SingleFlight<K, V>(Mutex<HashMap<K, Arc<OnceCell<V>>>>);

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Copy + Eq + Hash, V: Clone> SingleFlight<K, V> {
    pub fn is_under_way(&self, key: K) -> bool {
        self.0.lock().contains_key(&key)
    }

    /// Does `work`, or shares the result of the work already under way for `key`.
    pub async fn share(&self, key: K, work: impl Future<Output = V>) -> V {
        let flight = self.0.lock().entry(key).or_default().clone();
        let work = || async {
            let result = work.await;
            self.0.lock().remove(&key);
            result
        };
        flight.get_or_init(work).await.clone()
    }
}
