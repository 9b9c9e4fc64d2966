//! Passing loose ids and the locks of large transactions to the next owner, in a note in the manifest.
//!
//! It is written only as an owner leaves in good order, and only if there are any. To lose it costs their holders an attempt.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_format::{Epoch, PageNo, Version};
use pagefold_history::History;
use pagefold_protocol::rows::RowidAllocation;
use pagefold_sequencer::Handover;
use serde::{Deserialize, Serialize};

use super::Owner;

/// A table's root, the id before an allocation's first, and its last.
type Run = (PageNo, i64, i64);

#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    writers: Handover,
    /// Who has issued each of the loose allocations, in their order.
    issuers: Vec<Epoch>,
}

/// What an owner has taken from the last one's note.
pub struct Inheritance {
    issuers: HashMap<Run, Epoch>,
    is_note_left: AtomicBool,
}

fn runs(handover: &Handover) -> impl Iterator<Item = Run> {
    let tables = handover.loose_ids.iter();
    tables.flat_map(|table| table.runs.iter().map(|&(before, last)| (table.counter.table, before, last)))
}

impl Inheritance {
    /// What was left for a new owner, and the part of it that is for its sequencer.
    pub fn take_up(history: &History) -> (Self, Handover) {
        let Note { writers, issuers } = history.handover_note().unwrap_or_default();
        let issuers = runs(&writers).zip(issuers).collect();
        (Self { issuers, is_note_left: history.has_old_handover_note().into() }, writers)
    }

    pub fn includes(&self, table: PageNo, ids: &RowidAllocation) -> bool {
        self.issuers.get(&(table, ids.max_rowid, ids.last_id())).is_some_and(|it| Some(*it) == ids.loose)
    }
}

impl Owner {
    /// Leaves the next owner a note of these writers as of a version, if there is need of one.
    pub(super) async fn leave_note(&self, writers: Handover, version: Version) {
        if !writers.is_empty() {
            let issuer = |run| self.inheritance.issuers.get(&run).copied().unwrap_or(self.history.epoch());
            let issuers = runs(&writers).map(issuer).collect();
            _ = self.history.leave_handover_note(version, &Note { writers, issuers }).await;
        }
    }

    /// Starts to remove the last owner's note, or each later manifest would carry it.
    pub(super) fn tick_inheritance(self: &Arc<Self>) {
        if self.inheritance.is_note_left.swap(false, Relaxed) {
            let owner = self.clone();
            tokio::spawn(async move {
                let has_failed = owner.history.remove_old_handover_note().await.is_err();
                owner.inheritance.is_note_left.store(has_failed, Relaxed);
            });
        }
    }
}
