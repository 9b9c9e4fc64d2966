//! Storing which predicate locks have lapsed, before any commit that might use their ids is stored.
//!
//! A lock lapses when it times out, or when a grace period ends without it. Only those with loose `AUTOINCREMENT` ids are
//! recorded, since all else about a statement is checked anew as it is reclaimed. Commits go on being ordered meanwhile, and
//! wait only for the log.

use pagefold_history::{IdLock, LapseRecord};
use pagefold_protocol::rows::MaxRowid;
use pagefold_sequencer::WriterId;

use super::{Question, State, Visit};

/// An owner's record, and how much of it is in the manifest.
pub struct Lapses {
    record: LapseRecord,
    /// How many times it has had to be stored, and how many of those it has been.
    changes: u64,
    stored: u64,
    /// Whether a task is storing it for the log writer.
    is_awaited: bool,
}

/// The name of a predicate lock that counts on these ids, if it needs one.
pub fn id_lock(holder: WriterId, max_rowids: &[MaxRowid]) -> Option<IdLock> {
    max_rowids.iter().find_map(|it| match it {
        MaxRowid::Loose(counter, ids) if counter.sequence.is_some() => {
            Some(IdLock { epoch: ids.loose?, handle: holder.handle, max_rowid: ids.max_rowid })
        }
        _ => None,
    })
}

impl Lapses {
    /// With a grace period, the record is due from the start: whatever has not been given back by its end has lapsed.
    pub fn new(record: LapseRecord, has_grace: bool) -> Self {
        Self { record, changes: has_grace.into(), stored: 0, is_awaited: false }
    }

    pub fn note_restored(&mut self, lock: IdLock) {
        self.record.note_restored(lock);
    }

    /// The exclusive lock has been given back, so no predicate lock was held.
    pub fn forget_restored(&mut self) {
        self.record.forget_restored();
    }

    pub fn note_stored(&mut self, changes: u64) {
        self.stored = changes;
    }

    pub fn note_lapsed(&mut self, lock: IdLock) {
        self.record.note_lapsed(lock);
        self.changes += 1;
    }
}

impl State {
    /// Brings the record up to date, and says whether the manifest lacks some of it.
    pub(super) fn has_unstored_lapses(&mut self) -> bool {
        let lapsed = self.sequencer.take_lapsed();
        lapsed
            .iter()
            .filter_map(|(holder, ids)| id_lock(*holder, ids))
            .for_each(|it| self.lapses.note_lapsed(it));
        self.lapses.stored < self.lapses.changes
    }
}

impl Visit<'_> {
    /// Whether the commits that have been ordered must wait for the record. If so, the log writer is told again later.
    pub(super) fn awaits_lapses(&mut self) -> bool {
        let must_wait = !self.state.unsaved.is_empty() && self.state.has_unstored_lapses();
        self.decided.wakes.store_lapses |=
            must_wait && !std::mem::replace(&mut self.state.lapses.is_awaited, true);
        must_wait
    }

    pub(super) fn resume_log(&mut self) {
        self.state.lapses.is_awaited = false;
        self.state.unsaved.note_taken();
        self.proceed();
    }
}

/// The record and its count of changes, if it is to be stored now. It is not while a grace period is still running.
pub struct UnstoredLapses;

impl Question for UnstoredLapses {
    type Answer = Option<(LapseRecord, u64)>;

    fn answer(self, Visit { state, .. }: &mut Visit) -> Self::Answer {
        let is_due = state.has_unstored_lapses() && !state.lock_recovery.has_grace();
        is_due.then(|| (state.lapses.record.clone(), state.lapses.changes))
    }
}
