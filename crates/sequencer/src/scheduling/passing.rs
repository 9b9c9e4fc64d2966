//! Writers whose steps have been answered without the scheduler, since they wanted no lock and no id.

use std::time::Instant;

use pagefold_format::PageNo;
use pagefold_protocol::passage::Passage;

use super::lock_table::Resource;
use super::{Class, MOST_WRITERS, Scheduler, WriterId};

impl Scheduler {
    /// Whether a writer that began now would pass the entry queue at once, and work beside others.
    pub fn is_entry_open(&self, now: Instant) -> bool {
        self.is_contended(now)
            && self.sole.is_none()
            && !self.has_protected()
            && self.writers.len() < MOST_WRITERS / 2
            && self.locks.waiters(Resource::Database).next().is_none()
    }

    /// The classes of rows in which a newcomer may have to wait for a permit.
    pub fn limited_classes(&self) -> Vec<PageNo> {
        let limited = self.concurrency_limits.iter().filter(|(class, it)| {
            matches!(class, Class::Rows(_)) && (!it.has_room() || it.is_crowded(self.writers.len()))
        });
        limited.map(|(class, _)| class.root()).collect()
    }

    /// The trees in which a writer is given locks on what it has read already.
    pub fn costly_trees(&self) -> Vec<PageNo> {
        self.trees.with_costly_reads().collect()
    }

    /// Counts in a writer that has gone on without asking. It waits for nothing.
    pub fn note_passage(&mut self, id: WriterId, passage: Passage, now: Instant) {
        self.note_request(id, now);
        if passage == Passage::Begin {
            self.start_afresh(id, now);
        }
        if self.has_room_for(id) {
            self.writer(id, 0, now);
        }
        self.renew(id, now);
        if let Passage::Statement(Some(class)) = passage {
            self.classify(id, Class::Rows(class), now);
        }
    }
}
