//! Passing loose ids and the locks of large transactions to the next owner, in a note in the manifest.
//!
//! It is written only as an owner leaves in good order, and only if there are any. To lose it costs their holders an attempt.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_format::{Epoch, PageNo, Version};
use pagefold_history::History;
use pagefold_protocol::rows::RowidAllocation;
use pagefold_sequencer::{Handover, Sequencer};
use serde::{Deserialize, Serialize};

use super::turns::now;
use super::{Owner, State};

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
    /// Tells a new sequencer what was left for it.
    pub fn take_up<T, C>(history: &History, sequencer: &mut Sequencer<T, C>) -> Self {
        let Note { writers, issuers } = history.handover_note().unwrap_or_default();
        sequencer.inherit(&writers, now());
        Self {
            issuers: runs(&writers).zip(issuers).collect(),
            is_note_left: history.has_old_handover_note().into(),
        }
    }

    pub fn includes(&self, table: PageNo, ids: &RowidAllocation) -> bool {
        self.issuers.get(&(table, ids.max_rowid, ids.last_id())).is_some_and(|it| Some(*it) == ids.loose)
    }
}

impl Owner {
    /// The note for the next owner if there is need of one, and the version at which it holds.
    pub(super) fn handover_note(&self, state: &State) -> Option<(Version, Note)> {
        let writers = Some(state.sequencer.handover()).filter(|it| !it.is_empty())?;
        let issuer = |run| self.inheritance.issuers.get(&run).copied().unwrap_or(self.history.epoch());
        let issuers = runs(&writers).map(issuer).collect();
        Some((state.sequencer.validator().head(), Note { writers, issuers }))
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
