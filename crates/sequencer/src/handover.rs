//! What an owner that leaves in good order tells the next, so that the transactions which are open can still commit.

use std::time::Instant;

use pagefold_protocol::protection::TreeSet;
use pagefold_validator::OpenAllocations;
use serde::{Deserialize, Serialize};

use crate::Sequencer;

/// It has to fit in one record. Those whose trees go beyond this lock them anew.
const MOST_BYTES_OF_TREES: usize = 32 << 10;

/// It is good only at the version at which it was taken.
#[derive(Default, Serialize, Deserialize)]
pub struct Handover {
    /// The loose ids that are out.
    pub loose_ids: Vec<OpenAllocations>,
    /// The handles of the large transactions, and their trees.
    protected: Vec<(u32, Option<TreeSet>)>,
}

impl Handover {
    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.loose_ids.is_empty() && self.protected.is_empty()
    }
}

impl<T, C> Sequencer<T, C> {
    /// What the next owner needs, if nothing more is committed here.
    pub fn handover(&self) -> Handover {
        let mut bytes = 0;
        let protected = self.scheduler.protection_to_hand_over().take_while(|(_, trees)| {
            bytes += trees.map_or(0, |it| it.used.serialized_size() + it.written.serialized_size());
            bytes <= MOST_BYTES_OF_TREES
        });
        let protected = protected.map(|(handle, trees)| (handle, trees.cloned())).collect();
        Handover { loose_ids: self.validator.open_allocations(), protected }
    }

    /// Takes that up, before any writer has been let in.
    pub fn inherit(&mut self, handover: &Handover, now: Instant) {
        handover.loose_ids.iter().for_each(|table| self.validator.inherit_allocations(table));
        for (handle, trees) in &handover.protected {
            self.scheduler.inherit_protection(*handle, trees.as_ref(), now);
        }
    }
}
