//! Making SQLite's modules forget what they have in memory.
//!
//! FTS5 keeps its totals, and the planner its statistics, even if the read that should have brought them failed.
//! Such state goes only when SQLite loads the schema again, which it does if the schema's cookie has changed.
//! So after a failed read SQLite is shown another cookie, until it has looked. Nothing stored changes.
//!
//! A statement that is being stepped takes any number of such changes in its stride. One that is being prepared does
//! not: a module that it connects runs statements of its own, and if they find another cookie SQLite prepares once
//! more, and then fails with `SQLITE_SCHEMA`. So the cookie changes as the application's own statement takes a snapshot.
//! After `BEGIN` a module may take it instead, and that transaction fails before it answers. The next may then change
//! the cookie at its very start, for which SQLite's one retry is enough.

use std::ops::Range;

use crate::{HostView, StatementView};

/// The cookie's place in the file.
const COOKIE: Range<usize> = 40..44;

/// Far more than the changes of schema that could come between two of a connection's transactions.
const STEP: u32 = 1 << 20;

/// What is using the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum User {
    /// A statement of the application's, or a blob that it writes.
    Application,
    /// `PRAGMA schema_version` outside a transaction. It checks no schema, and is owed the true cookie.
    CookieQuery,
    /// SQLite or a module, as a statement is prepared. Inside `BEGIN`, the application inherits a module's snapshot.
    Preparation { is_inherited: bool },
    /// No statement: a step of a backup, or SQLite's own look at the cookie. Nobody inherits that snapshot.
    Nobody,
}

impl User {
    pub fn of<H: HostView>(host: &H) -> Self {
        let is_applications = |it: H::Statement<'_>| match it.sql() {
            // It loads the schema or is a blob. A module may open one to read, as it is connected.
            None => it.writes(),
            Some(_) => it.writes() || !it.is_waiting_query() && !it.looks_like_a_modules(),
        };
        if host.autocommit() && host.only_running().is_some_and(|it| it.is_pragma("schema_version")) {
            Self::CookieQuery
        } else if host.running().any(is_applications) {
            Self::Application
        } else if host.running().all(StatementView::is_waiting_query) {
            Self::Nobody
        } else {
            Self::Preparation { is_inherited: !host.autocommit() }
        }
    }
}

/// What is added to the schema's cookie on its way to SQLite, and taken off on its way back.
#[derive(Default)]
pub struct CookieSkew {
    /// What the open transaction is shown.
    shown: u32,
    /// What any transaction but a [`User::CookieQuery`] is shown, until it is safe to change.
    current: u32,
    /// The last skew that was asked for. It differs from all that SQLite may have loaded a schema under before.
    latest: u32,
    /// Whether SQLite has yet to see `latest`.
    is_wanted: bool,
    /// Whether it was wanted as the open transaction began, and could not be shown.
    is_outdated: bool,
    /// Whether a transaction has failed for that since the last change. The next one must not.
    has_refused: bool,
    /// Whether `PRAGMA schema_version` has been refused for a skew.
    is_in_the_way: bool,
}

impl CookieSkew {
    /// Has the schema loaded again before a later transaction uses it.
    pub fn force_reload(&mut self) {
        self.latest = self.latest.wrapping_add(STEP).max(STEP);
        self.is_wanted = true;
    }

    /// A transaction begins. Says whether SQLite must empty its cache, to find another page 1 or to come to
    /// [`Self::allows_table_read`].
    pub fn begin(&mut self, user: impl FnOnce() -> User) -> bool {
        if !self.is_wanted && self.current == 0 {
            return false;
        }
        let (user, wanted) = (user(), if self.is_wanted { self.latest } else { 0 });
        let may_change = match user {
            User::Application => true,
            User::Preparation { .. } | User::Nobody => self.has_refused,
            User::CookieQuery => false,
        };
        if may_change {
            (self.current, self.has_refused) = (wanted, false);
        }
        let shown = if user == User::CookieQuery { 0 } else { self.current };
        self.is_outdated = self.is_wanted && shown != self.latest;
        // A backup starts over whenever the cache is emptied.
        std::mem::replace(&mut self.shown, shown) != shown || self.is_outdated && user != User::Nobody
    }

    /// Whether the open transaction is shown a false cookie, so that `PRAGMA schema_version` must be refused.
    pub fn refuses_query(&mut self) -> bool {
        self.is_in_the_way |= self.shown != 0;
        self.shown != 0
    }

    /// Whether SQLite should drop its schema outright, since the true cookie `is_asked_for` or has been refused.
    pub fn should_end(&self, is_asked_for: impl FnOnce() -> bool) -> bool {
        (self.is_wanted || self.current != 0) && (self.is_in_the_way || is_asked_for())
    }

    /// It has, between two snapshots. No skew is needed any more.
    pub fn end(&mut self) {
        *self = Self { latest: self.latest, ..Self::default() };
    }

    /// Whether it still matters that a statement reads a table.
    pub fn is_unseen(&self) -> bool {
        self.is_wanted
    }

    /// A statement reads a table, which it does only after it has checked the cookie. False if the transaction must
    /// fail, because the application could be answered from what a module has failed to read.
    pub fn allows_table_read(&mut self, user: User) -> bool {
        let is_refused = self.is_outdated && user != User::Preparation { is_inherited: false };
        self.is_wanted &= self.shown != self.latest;
        self.has_refused |= is_refused;
        !is_refused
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
