//! Bounds the reads that one client has under way, and merges equal ones while they wait.
//!
//! When a group slows down, every application that is kept waiting has some server read an ownership record. Unbounded,
//! those reads crowd out the writes that would end the wait. A read is joined only before it is sent, so each caller
//! still sees all that was written before it asked.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use crate::StoreError;

const WAIT_LIMIT: Duration = Duration::from_secs(5);

type Answer<V> = Arc<OnceCell<Result<V, StoreError>>>;

pub struct ReadQueue<K, V> {
    waiting: Mutex<HashMap<K, Answer<V>>>,
    turns: Semaphore,
}

impl<K: Clone + Eq + Hash, V: Clone> ReadQueue<K, V> {
    pub fn new(at_once: usize) -> Self {
        Self { waiting: Mutex::default(), turns: Semaphore::new(at_once) }
    }

    /// Does `read` when its turn comes, or shares the answer of a read of `key` that is yet to have its own.
    pub async fn share(
        &self,
        key: K,
        read: impl Future<Output = Result<V, StoreError>>,
    ) -> Result<V, StoreError> {
        let waiting = || self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let answer = waiting().entry(key.clone()).or_default().clone();
        let in_turn = || async {
            let turn = timeout(WAIT_LIMIT, self.turns.acquire()).await;
            waiting().remove(&key);
            let _turn =
                turn.map_err(|_| StoreError::Refused("etcd is too slow to take more reads".into()))?;
            read.await
        };
        answer.get_or_init(in_turn).await.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_crowd_makes_few_reads_and_nobody_gets_one_from_before_it_asked() {
        let (queue, sent) = (ReadQueue::new(16), AtomicUsize::new(0));
        let ask = |_| async {
            let sent_before = sent.load(SeqCst);
            let read = async {
                let number = sent.fetch_add(1, SeqCst);
                tokio::time::sleep(Duration::from_millis(100)).await;
                Ok(number)
            };
            assert!(queue.share("deed", read).await.unwrap() >= sent_before);
        };
        join_all((0..30).map(ask)).await;
        assert!(sent.into_inner() < 30);
    }
}
