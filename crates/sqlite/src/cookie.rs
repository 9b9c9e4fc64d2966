//! Making SQLite's modules forget what they have in memory.
//!
//! FTS5 keeps its totals, and the planner its statistics, even if the read that should have brought them failed.
//! Such state goes only when SQLite loads the schema again, which it does if the schema's cookie has changed.
//! So after a failed read SQLite is shown another cookie, until it has looked. Nothing stored changes.

use std::ops::Range;

/// The cookie's place in the file.
const COOKIE: Range<usize> = 40..44;

/// Far more than the changes of schema that could come between two of a connection's transactions.
const STEP: u32 = 1 << 20;

/// What is added to the schema's cookie on its way to SQLite, and taken off on its way back.
#[derive(Default)]
pub struct CookieSkew {
    /// What the open transaction is shown.
    shown: u32,
    /// Differs from all that SQLite may have loaded a schema under.
    next: u32,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Settled,
    Wanted,
}

impl CookieSkew {
    /// Has the schema loaded again before a later transaction uses it.
    pub fn force_reload(&mut self) {
        self.next = self.next.wrapping_add(STEP).max(STEP);
        self.state = State::Wanted;
    }

    /// A transaction begins. Says whether its page 1 differs from the last one's.
    ///
    /// One that only asks for the cookie is told the truth, since it checks no schema.
    pub fn begin(&mut self, asks_for_cookie: impl FnOnce() -> bool) -> bool {
        let shown = if self.state == State::Wanted && !asks_for_cookie() { self.next } else { 0 };
        std::mem::replace(&mut self.shown, shown) != shown
    }

    /// Whether it still matters that a statement reads a table.
    pub fn is_unseen(&self) -> bool {
        self.state == State::Wanted && self.shown == self.next
    }

    /// A statement has read a table, which it does only after it has checked the cookie.
    pub fn seen(&mut self) {
        self.state = State::Settled;
    }

    /// Alters bytes that were read at `offset`.
    pub fn apply(&self, bytes: &mut [u8], offset: u64) {
        add(bytes, offset, self.shown);
    }

    /// The true form of bytes that are written at `offset`, if that is not what they are.
    pub fn undo(&self, bytes: &[u8], offset: u64) -> Option<Vec<u8>> {
        (self.shown != 0 && offset < COOKIE.end as u64).then(|| {
            let mut bytes = bytes.to_vec();
            add(&mut bytes, offset, self.shown.wrapping_neg());
            bytes
        })
    }
}

fn add(bytes: &mut [u8], offset: u64, amount: u32) {
    let at = (COOKIE.start as u64).checked_sub(offset);
    if let Some(cookie) = at.and_then(|at| bytes.get_mut(at as usize..)?.first_chunk_mut()) {
        *cookie = u32::from_be_bytes(*cookie).wrapping_add(amount).to_be_bytes();
    }
}
