//! Sharing a listener's capacity among its visitors.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One token may have this fraction of the places.
const SHARES: usize = 4;

/// Lets a number of requests run at once. A visitor's surplus waits behind that visitor's own requests, and not in the
/// common queue, so nobody waits for more than one share of each other visitor's work.
pub struct Limiter {
    all: Arc<Semaphore>,
    share: usize,
    visitors: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// A place, until this is dropped.
pub struct Permit {
    _own: Option<OwnedSemaphorePermit>,
    _common: OwnedSemaphorePermit,
}

impl Limiter {
    /// With so many places.
    pub fn new(most: usize) -> Self {
        Self { all: Semaphore::new(most).into(), share: most.div_ceil(SHARES), visitors: Mutex::default() }
    }

    /// Visitors without a token cannot be told apart, and have no limit of their own.
    pub async fn acquire(&self, token: Option<&str>) -> Permit {
        let acquire =
            async |places: Arc<Semaphore>| places.acquire_owned().await.expect("it is never closed");
        let _own = match token {
            Some(token) => Some(acquire(self.share_of(token.trim())).await),
            None => None,
        };
        Permit { _own, _common: acquire(self.all.clone()).await }
    }

    /// Whether every place is taken.
    pub fn is_full(&self) -> bool {
        self.all.available_permits() == 0
    }

    fn share_of(&self, token: &str) -> Arc<Semaphore> {
        let mut visitors = self.visitors.lock().expect("nothing panics under this lock");
        visitors.get(token).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.share));
            visitors.retain(|_, share| share.strong_count() > 0);
            visitors.insert(token.into(), Arc::downgrade(&share));
            share
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn one_visitor_cannot_keep_another_waiting() {
        let limiter = Limiter::new(8);
        let mut requests: Vec<_> = (0..40).map(|_| Box::pin(limiter.acquire(Some("rude")))).collect();
        let running: Vec<_> = requests.iter_mut().filter_map(|request| request.now_or_never()).collect();
        assert_eq!(running.len(), 2);
        assert!(limiter.acquire(Some("polite")).now_or_never().is_some());
        drop(running);
        assert!(requests[2].as_mut().now_or_never().is_some());
    }
}
