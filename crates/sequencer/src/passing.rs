//! Letting steps that want no lock and no id pass the sequencer by.

use std::time::Instant;

use pagefold_protocol::passage::{OpenEntry, Passage};
use pagefold_protocol::rows::ValidationMode;
use pagefold_validator::WriterId;

use crate::Sequencer;

/// No client has this link.
const ANYBODY: WriterId = WriterId { link: u64::MAX, handle: u32::MAX };

impl<T, C> Sequencer<T, C> {
    /// Whether all writers simply work side by side. The holder of a reservation must stay in its snapshot, so nobody may have one.
    pub fn is_entry_open(&self, now: Instant) -> bool {
        !self.is_opaque && !self.has_reservations() && self.scheduler.is_entry_open(now)
    }

    /// What any writer would be told as it began, if the entry is open.
    pub fn open_entry(&mut self, validation_mode: ValidationMode, now: Instant) -> Option<OpenEntry> {
        let lock_hints = self.lock_hints(ANYBODY, now).filter(|_| self.is_entry_open(now))?;
        let (limited, costly) = (self.scheduler.limited_classes(), self.scheduler.costly_trees());
        Some(OpenEntry { lock_hints, validation_mode, limited, costly })
    }

    /// Learns of a step that has been answered by that. Like a request, it ends any earlier one of its writer.
    pub fn note_passage(&mut self, id: WriterId, passage: Passage, now: Instant) {
        self.withdraw(id, now);
        self.follow_to_link(id, now);
        match passage {
            Passage::Begin => self.validator.reservations.release(id),
            Passage::Statement(_) => self.validator.reservations.renew(id, now),
        }
        self.scheduler.note_passage(id, passage, now);
    }
}
