//! A queue for something of which there are several, in the same order as the lock table's.

use std::collections::VecDeque;

use super::WriterId;
use super::lock_table::Rank;

#[derive(Default)]
pub struct WaitQueue(VecDeque<(Rank, WriterId)>);

impl WaitQueue {
    pub fn join(&mut self, writer: WriterId, rank: Rank) {
        self.0.insert(self.0.partition_point(|(other, _)| *other <= rank), (rank, writer));
    }

    pub fn leave(&mut self, writer: WriterId) {
        self.0.retain(|(_, other)| *other != writer);
    }

    pub fn next(&mut self) -> Option<WriterId> {
        self.0.pop_front().map(|(_, writer)| writer)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
