//! Reads that are in no hurry, which go to etcd together.
//!
//! For each call, etcd's leader has a majority confirm that it still leads, and that costs far more than the reading. A server
//! that stands by for a hundred databases makes hundreds of such reads a second. None joins a call that has been sent, so each
//! still sees all that was written before it was asked for.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use crate::StoreError;

const GATHER: Duration = Duration::from_millis(100);
/// Half of what etcd allows in a transaction by default.
const MOST_TOGETHER: usize = 64;

tokio::task_local! {
    static AT_LEISURE: bool;
}

/// Does some work. If it `may_wait`, each of its reads of etcd waits a tenth of a second for others to go with.
pub async fn at_leisure<T>(may_wait: bool, work: impl Future<Output = T>) -> T {
    AT_LEISURE.scope(may_wait, work).await
}

pub(super) fn may_wait() -> bool {
    AT_LEISURE.try_get().unwrap_or(false)
}

/// The call that the next read joins.
pub(super) struct Gathering<Q, A>(Mutex<Option<Arc<Call<Q, A>>>>);

struct Call<Q, A> {
    /// Nothing joins from then on.
    leaves_at: Instant,
    reads: Mutex<Vec<Q>>,
    answers: OnceCell<Result<Vec<A>, StoreError>>,
}

impl<Q: Clone, A: Clone> Gathering<Q, A> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// The answer to a read. One of those who go together is asked to `send` for all, and must give an answer for each.
    pub async fn share<F>(&self, read: Q, send: impl FnOnce(Vec<Q>) -> F) -> Result<A, StoreError>
    where
        F: Future<Output = Result<Vec<A>, StoreError>>,
    {
        let (call, place) = self.join(read);
        sleep_until(call.leaves_at).await;
        lock(&self.0).take_if(|next| Arc::ptr_eq(next, &call));
        let answers = call.answers.get_or_init(|| send(lock(&call.reads).clone())).await;
        answers.as_ref().map(|answers| answers[place].clone()).map_err(Clone::clone)
    }

    fn join(&self, read: Q) -> (Arc<Call<Q, A>>, usize) {
        let (mut next, now) = (lock(&self.0), Instant::now());
        next.take_if(|call| call.leaves_at <= now || lock(&call.reads).len() == MOST_TOGETHER);
        let call = next.get_or_insert_with(|| {
            Arc::new(Call { leaves_at: now + GATHER, reads: Mutex::default(), answers: OnceCell::new() })
        });
        let mut reads = lock(&call.reads);
        reads.push(read);
        (call.clone(), reads.len() - 1)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn each_read_gets_its_own_answer_from_after_it_asked_though_others_give_up() {
        let (gathering, calls) = (&Gathering::new(), &Cell::new(0));
        let ask = |number: u32| async move {
            sleep(GATHER * number / 100).await;
            let before = calls.get();
            let read = gathering.share(number, |reads| async move {
                let call = calls.replace(calls.get() + 1);
                sleep(GATHER).await;
                Ok(reads.into_iter().map(|read| (read, call)).collect())
            });
            if number.is_multiple_of(2) {
                return drop(timeout(GATHER * 3 / 2, read).await);
            }
            let (answered, call) = read.await.unwrap();
            assert!(answered == number && call >= before);
        };
        join_all((0..300).map(ask)).await;
        assert!(calls.get() < 150);
    }
}
