//! Publishing the [`OpenEntry`], by which steps that want no lock and no id are answered without a visit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use pagefold_protocol::passage::{OpenEntry, Passage};

use super::{Phase, Visit};
use crate::access::caller::Caller;

/// The first visit after this long works it out anew.
const RENEWED_AFTER: Duration = Duration::from_millis(1);
/// With no visit it is of no use after this long. So passages never wait long for one, or pile up.
const LASTS: Duration = Duration::from_millis(10);

/// It is withdrawn by the very visit that closes the entry, and so before any answer of that visit is sent.
#[derive(Default)]
pub struct PublishedEntry(ArcSwapOption<(Instant, OpenEntry)>);

/// What the serial part remembers of that.
#[derive(Default)]
pub struct EntryState {
    is_published: bool,
    renewed: Option<Instant>,
}

impl PublishedEntry {
    /// Gives `read` the entry, if it is open.
    pub fn with<T>(&self, now: Instant, read: impl FnOnce(Option<&OpenEntry>) -> T) -> T {
        read(self.0.load().as_deref().filter(|(at, _)| now < *at + LASTS).map(|(_, entry)| entry))
    }
}

impl Visit<'_> {
    /// Every visit ends with this.
    pub(super) fn publish_entry(&mut self) {
        let (state, now) = (&mut *self.state, self.now);
        let is_open = state.phase == Phase::Serving
            && !state.is_closing
            && !state.lock_recovery.has_grace()
            && !state.kept.is_overdrawn()
            && state.sequencer.is_entry_open(now);
        let mode = if is_open { self.owner.validation_mode() } else { None };
        let entry = match mode {
            None if !state.entry.is_published => return,
            None => None,
            Some(_) if state.entry.renewed.is_some_and(|at| now < at + RENEWED_AFTER) => return,
            Some(mode) => state.sequencer.open_entry(mode, now),
        };
        state.entry = EntryState { is_published: entry.is_some(), renewed: Some(now) };
        self.owner.serial.entry.0.store(entry.map(|entry| Arc::new((now, entry))));
    }

    pub(super) fn take_passage(&mut self, caller: Caller, passage: Passage) {
        if self.state.phase == Phase::Serving {
            // A new transaction ends the last, whose locks must not pass on before the sequencer knows that it is durable.
            self.state.follow_history(&self.owner.history, self.now);
            self.state.sequencer.note_passage(caller.into(), passage, self.now);
        }
    }
}
