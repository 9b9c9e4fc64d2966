//! Work that all of a process's threads need, and that one of them carries on at a time.
//!
//! No thread is set aside for it. Whoever waits for it takes it up for a moment and puts it down again, so a caller can
//! stop waiting at any time, and the next one goes on from there.

use std::ops::{Deref, DerefMut};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

use crate::lock;

/// The state of such work.
pub struct Baton<T> {
    /// Absent while a thread has it.
    work: Mutex<Option<Box<T>>>,
    news: Condvar,
}

/// The work, while this thread has it.
pub struct Carried<'a, T> {
    baton: &'a Baton<T>,
    work: Option<Box<T>>,
    /// Whether to wake the others as it is put down.
    pub has_news: bool,
}

impl<T: Default> Default for Baton<T> {
    fn default() -> Self {
        Self { work: Mutex::new(Some(Box::default())), news: Condvar::new() }
    }
}

impl<T> Baton<T> {
    /// Takes the work up. If another thread has it, this waits for news, for at most `limit`, and returns `None`.
    pub fn take(&self, limit: Duration) -> Option<Carried<'_, T>> {
        let mut place = lock(&self.work);
        let work = place.take();
        if work.is_none() && !limit.is_zero() {
            drop(self.news.wait_timeout(place, limit).unwrap_or_else(PoisonError::into_inner));
        }
        work.map(|work| Carried { baton: self, work: Some(work), has_news: false })
    }
}

impl<T> Deref for Carried<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.work.as_ref().expect("it is there until it is put down")
    }
}

impl<T> DerefMut for Carried<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.work.as_mut().expect("it is there until it is put down")
    }
}

impl<T> Drop for Carried<'_, T> {
    fn drop(&mut self) {
        *lock(&self.baton.work) = self.work.take();
        if self.has_news {
            self.baton.news.notify_all();
        }
    }
}
