//! What a lock's holder shares with the heartbeat, which may be told to end the hold while the application thinks.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crate::lock;

/// The application would hear if the transaction failed.
const ENDABLE: u8 = 1;
/// It is about to commit, or has let another file do so.
const SPARED: u8 = 2;
const ENDED: u8 = 4;
/// It has done something since the heartbeat last looked.
const ACTIVE: u8 = 8;

#[derive(Default)]
pub struct Hold {
    flags: AtomicU8,
    /// When the heartbeat last found it active.
    active_at: Mutex<Option<Instant>>,
}

impl Hold {
    pub fn allow_ending(&self) {
        self.flags.fetch_or(ENDABLE, SeqCst);
    }

    pub fn note_activity(&self) {
        self.flags.fetch_or(ACTIVE, SeqCst);
    }

    /// A statement is starting, so no commit is under way.
    pub fn note_statement(&self) {
        self.flags.fetch_and(!SPARED, SeqCst);
        self.note_activity();
    }

    /// Keeps it from being ended until the next statement, if it has not been.
    pub fn spare(&self) {
        self.flags.fetch_or(SPARED, SeqCst);
    }

    pub fn is_endable(&self) -> bool {
        is_endable(self.flags.load(SeqCst))
    }

    pub fn is_ended(&self) -> bool {
        self.flags.load(SeqCst) & ENDED != 0
    }

    /// For how long it has been idle, if it may be ended.
    pub(super) fn idle_if_endable(&self, now: Instant) -> Option<Duration> {
        let (flags, mut active_at) = (self.flags.fetch_and(!ACTIVE, SeqCst), lock(&self.active_at));
        active_at.take_if(|_| flags & ACTIVE != 0);
        Some(now - *active_at.get_or_insert(now)).filter(|_| is_endable(flags))
    }

    /// Says whether it has.
    pub(super) fn end(&self) -> bool {
        self.flags.fetch_update(SeqCst, SeqCst, |flags| is_endable(flags).then_some(flags | ENDED)).is_ok()
    }
}

fn is_endable(flags: u8) -> bool {
    flags & (ENDABLE | SPARED | ENDED) == ENDABLE
}

#[cfg(test)]
#[test]
fn a_hold_ends_only_where_its_application_would_hear_and_no_commit_has_begun() {
    let hold = Hold::default();
    assert!(!hold.end());
    hold.allow_ending();
    hold.spare();
    assert!(!hold.end() && !hold.is_ended());
    hold.note_statement();
    assert!(hold.end());
    hold.spare();
    hold.note_statement();
    assert!(hold.is_ended());
}
