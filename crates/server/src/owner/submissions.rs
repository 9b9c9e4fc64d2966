//! The requests that are on their way to the sequencer.
//!
//! One thread at a time, the *leader*, judges them. Another that comes meanwhile leaves its request here, sends one of the
//! leader's answers, and goes back to its sockets. So no thread spins for the owner's lock, and the sequencer's memory stays in
//! one processor's cache for several requests. journal/owner-lock.md has the measurements.

use pagefold_history::SpinThenPark;
use parking_lot::{Mutex, MutexGuard};

/// A queue whose items are taken by one of the threads that add them.
pub struct Submissions<T> {
    queue: SpinThenPark<Mutex<Vec<T>>>,
    leader: Mutex<()>,
}

impl<T> Default for Submissions<T> {
    fn default() -> Self {
        Self { queue: SpinThenPark::new(Mutex::default()), leader: Mutex::default() }
    }
}

impl<T> Submissions<T> {
    /// Adds an item. The caller must then ask to [`lead`](Self::lead).
    pub fn push(&self, item: T) {
        self.queue.lock().push(item);
    }

    /// Makes the caller the leader, if there are items and nobody leads. A leader must ask again after it has dropped the guard,
    /// since others may have left items to it until then.
    pub fn lead(&self) -> Option<MutexGuard<'_, ()>> {
        if self.is_empty() { None } else { self.leader.try_lock() }
    }

    /// All that have been added, oldest first.
    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.queue.lock())
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn no_item_is_left_behind_when_every_thread_has_gone() {
        const THREADS: usize = 4;
        let (submissions, taken, barrier) =
            (Submissions::default(), Mutex::new(Vec::new()), Barrier::new(THREADS));
        let left_behind = |thread| {
            let round = |round| {
                submissions.push((thread, round));
                while let Some(_leader) = submissions.lead() {
                    taken.lock().extend(submissions.take());
                }
                barrier.wait();
                let is_left = !submissions.is_empty();
                barrier.wait();
                is_left
            };
            (0..500).map(round).filter(|is_left| *is_left).count()
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..THREADS).map(|thread| scope.spawn(move || left_behind(thread))).collect();
            threads.into_iter().for_each(|thread| assert_eq!(thread.join().unwrap(), 0));
        });
        assert_eq!(taken.lock().len(), 500 * THREADS);
    }
}
