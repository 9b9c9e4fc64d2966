//! Commits whose outcome this process could not learn.
//!
//! The application is told to look for their rows. That proves nothing while such a commit is still on its way, or in line at
//! the owner. So the process takes no snapshot of that database until the owner has either saved the commit or barred it.

use std::sync::Mutex;

use pagefold_format::{CommitId, DatabaseId, Epoch, Version};
use pagefold_protocol::transaction::Request;

use crate::lock;

/// An attempt to commit that was sent.
#[derive(Clone, Copy, PartialEq)]
pub struct Sent {
    pub database: DatabaseId,
    pub id: CommitId,
    pub snapshot: Version,
    pub epoch: Epoch,
}

impl Sent {
    /// The question of what became of it. Whatever the owner then answers, that can no longer change.
    pub fn question(self) -> Request {
        Request::Resolve { id: self.id, snapshot: self.snapshot, epoch: self.epoch }
    }
}

#[derive(Default)]
pub struct Unsettled(Mutex<Vec<Sent>>);

impl Unsettled {
    pub fn add(&self, attempt: Sent) {
        lock(&self.0).push(attempt);
    }

    pub fn of(&self, database: DatabaseId) -> Vec<Sent> {
        lock(&self.0).iter().copied().filter(|it| it.database == database).collect()
    }

    /// For those that have been settled, once the process has a snapshot from after that.
    pub fn forget(&self, settled: &[Sent]) {
        if !settled.is_empty() {
            lock(&self.0).retain(|it| !settled.contains(it));
        }
    }
}
