//! The requests that are on their way to the sequencer.
//!
//! One thread at a time, the *leader*, judges them. Another that comes meanwhile leaves its request here and goes back to its
//! sockets. So no thread spins for the owner's lock, and the sequencer's memory stays in one processor's cache for several
//! requests. journal/owner-lock.md has the measurements.

use std::collections::VecDeque;

use pagefold_history::SpinThenPark;
use parking_lot::{Mutex, MutexGuard};

/// A queue whose items are taken by one of the threads that add them.
pub struct Submissions<T> {
    queue: SpinThenPark<Mutex<VecDeque<T>>>,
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
        self.queue.lock().push_back(item);
    }

    /// Makes the caller the leader, if there are items and nobody leads. A leader must ask again after it has dropped the guard,
    /// since others may have left items to it until then.
    pub fn lead(&self) -> Option<MutexGuard<'_, ()>> {
        if self.is_empty() { None } else { self.leader.try_lock() }
    }

    /// Takes the oldest item.
    pub fn pop(&self) -> Option<T> {
        self.queue.lock().pop_front()
    }

    /// The same, if that fits a description.
    pub fn pop_if(&self, fits: impl Fn(&T) -> bool) -> Option<T> {
        self.queue.lock().pop_front_if(|item| fits(item))
    }

    /// Takes the items that fit a description, oldest first.
    pub fn remove(&self, fits: impl Fn(&T) -> bool) -> Vec<T> {
        let mut queue = self.queue.lock();
        if !queue.iter().any(&fits) {
            return Vec::new();
        }
        let (removed, kept): (Vec<_>, Vec<_>) = queue.drain(..).partition(fits);
        queue.extend(kept);
        removed
    }

    /// Whether any item fits a description.
    pub fn has(&self, fits: impl Fn(&T) -> bool) -> bool {
        self.queue.lock().iter().any(fits)
    }

    /// Gives back memory.
    pub fn shrink(&self) {
        self.queue.lock().shrink_to_fit();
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
    fn removing_some_items_keeps_the_order_of_all() {
        let submissions = Submissions::default();
        (0..6).for_each(|item| submissions.push(item));
        assert_eq!(submissions.remove(|item| item % 2 == 1), [1, 3, 5]);
        assert!(std::iter::from_fn(|| submissions.pop()).eq([0, 2, 4]));
    }

    #[test]
    fn no_item_is_left_behind_when_every_thread_has_gone() {
        const THREADS: usize = 4;
        let (submissions, taken, barrier) =
            (Submissions::default(), Mutex::new(Vec::new()), Barrier::new(THREADS));
        let left_behind = |thread| {
            let round = |round| {
                submissions.push((thread, round));
                while let Some(_leader) = submissions.lead() {
                    taken.lock().extend(submissions.pop());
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
