//! A queue in which urgency buys a head start, but nobody is passed for ever.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::WriterId;

/// Writers in the order of their arrival, less their head start.
#[derive(Default)]
pub struct WaitQueue(VecDeque<(Instant, WriterId)>);

impl WaitQueue {
    pub fn join(&mut self, writer: WriterId, now: Instant, head_start: Duration) {
        let rank = now.checked_sub(head_start).unwrap_or(now);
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
