//! Several ways to one bucket, of which the first that works is used.
//!
//! A slow call says little: the pack may be large, or the store busy behind every endpoint. Sending it
//! twice would add to that. So a slow call only starts a probe, and moves if another endpoint answers it alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_ok;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// A call that takes longer starts a probe, and a probe that takes longer has failed.
const SUSPICION: Duration = Duration::from_millis(300);
/// Long enough to connect, too.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);
const RETURN_RECHECK: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Endpoints {
    /// Best first.
    stores: Vec<Box<dyn ObjectStore>>,
    /// What an answer must contain to mean that a pack is missing.
    missing: &'static str,
    current: AtomicUsize,
    /// When the last probe ended. It is held during one, so that all slow calls share it.
    probed: Mutex<Option<Instant>>,
}

impl Endpoints {
    pub fn new(stores: Vec<Box<dyn ObjectStore>>, missing: &'static str) -> Arc<Self> {
        Arc::new(Self { stores, missing, current: AtomicUsize::new(0), probed: Mutex::default() })
    }

    /// Makes a call that is safe to repeat.
    pub async fn call<'a, T, F>(
        self: &'a Arc<Self>,
        call: impl Fn(&'a dyn ObjectStore) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        for _ in 1..self.stores.len() {
            let used = self.current.load(Relaxed);
            let replaced = async {
                sleep(SUSPICION).await;
                while !self.is_replaced(used).await {
                    sleep(SUSPICION).await;
                }
            };
            tokio::select! {
                outcome = call(&*self.stores[used]) => {
                    if self.is_answer(&outcome) || !self.is_replaced(used).await {
                        return outcome;
                    }
                }
                () = replaced => {}
            }
        }
        call(&*self.stores[self.current.load(Relaxed)]).await
    }

    /// Probes an endpoint, unless that has just been done, and says whether another has taken its place.
    async fn is_replaced(self: &Arc<Self>, suspect: usize) -> bool {
        let mut probed = self.probed.lock().await;
        if self.current.load(Relaxed) == suspect && probed.is_none_or(|at| at.elapsed() > SUSPICION) {
            if self.probe(suspect, SUSPICION).await.is_err() {
                let all = (0..self.stores.len()).map(|endpoint| Box::pin(self.probe(endpoint, SEARCH_LIMIT)));
                if let Ok((endpoint, _)) = select_ok(all).await {
                    self.move_to(endpoint);
                }
            }
            *probed = Some(Instant::now());
        }
        self.current.load(Relaxed) != suspect
    }

    fn move_to(self: &Arc<Self>, endpoint: usize) {
        if self.current.swap(endpoint, Relaxed) != 0 || endpoint == 0 {
            return;
        }
        let this = Arc::downgrade(self);
        tokio::spawn(async move {
            loop {
                sleep(RETURN_RECHECK).await;
                let Some(this) = this.upgrade().filter(|it| it.current.load(Relaxed) != 0) else { return };
                if this.probe(0, SUSPICION).await.is_ok() {
                    return this.current.store(0, Relaxed);
                }
            }
        });
    }

    async fn probe(&self, endpoint: usize, limit: Duration) -> Result<usize, ()> {
        let outcome = timeout(limit, self.stores[endpoint].get(&Path::from("probe"))).await;
        outcome.is_ok_and(|outcome| self.is_answer(&outcome)).then_some(endpoint).ok_or(())
    }

    fn is_answer<T>(&self, outcome: &Result<T, Error>) -> bool {
        outcome.as_ref().err().is_none_or(|error| self.is_missing(error))
    }

    /// Whether the store itself says that there is no such pack.
    pub fn is_missing(&self, error: &Error) -> bool {
        matches!(error, Error::NotFound { source, .. } if source.to_string().contains(self.missing))
    }
}
