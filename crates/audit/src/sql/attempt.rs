//! Groups a connection's calls into attempts, and says what each was told of its outcome.
//!
//! An attempt is a transaction, or a statement outside one. It ends when the application could know that it has:
//! at an error or a `COMMIT` or `ROLLBACK` after which SQLite has no transaction open. If SQLite rolls back without
//! a word, the calls that follow still belong to the attempt, since that is what the application believes.

use std::fmt;

use rusqlite::ffi::{SQLITE_CONSTRAINT, SQLITE_IOERR_FSYNC};

use super::call::Kind;
use super::record::{Exchange, Record, Session};
use crate::record::Micros;

/// How an attempt ended, as far as its connection was told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// Its commit was acknowledged, and made this version.
    Made(u64),
    /// Its commit was acknowledged, and made no version, so it must have changed nothing.
    Unchanged,
    /// It failed, was rolled back, or never asked to commit.
    NotSaved,
    /// It was killed while committing, or told that the outcome could not be learned.
    Unknown,
}

/// A transaction, or a statement outside one.
#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    /// The connection that made it.
    pub session: &'a Session,
    /// Its calls. There is at least one.
    pub exchanges: &'a [Exchange],
}

impl<'a> Attempt<'a> {
    /// Every attempt in a record, in the order that they began.
    pub fn all(record: &'a Record) -> Vec<Self> {
        let mut attempts = Vec::new();
        for session in &record.sessions {
            let mut rest = session.exchanges.as_slice();
            while !rest.is_empty() {
                let exchanges;
                (exchanges, rest) = rest.split_at(length_of_first(rest));
                attempts.push(Self { session, exchanges });
            }
        }
        attempts.sort_by_key(Self::start);
        attempts
    }

    /// A moment before its first call.
    pub fn start(&self) -> Micros {
        self.exchanges[0].start
    }

    /// Whether it began with `BEGIN`.
    pub fn is_transaction(&self) -> bool {
        self.exchanges[0].call.kind == Kind::Begin
    }

    /// Whether this call of its own could commit it.
    pub fn commits_in(&self, exchange: &Exchange) -> bool {
        if self.is_transaction() { exchange.call.kind == Kind::Commit } else { exchange.call.writes() }
    }

    /// What it was told of its outcome.
    pub fn outcome(&self) -> Outcome {
        let is_in_doubt = |exchange: &Exchange| {
            let output = exchange.output();
            output.is_none_or(|output| output.failure().is_some_and(|error| error.code == SQLITE_IOERR_FSYNC))
        };
        let (last, earlier) = self.exchanges.split_last().expect("an attempt has a call");
        if !self.commits_in(last) || last.output().is_none_or(|output| output.failure().is_some()) {
            let mut commits = self.exchanges.iter().filter(|exchange| self.commits_in(exchange));
            return if commits.any(is_in_doubt) { Outcome::Unknown } else { Outcome::NotSaved };
        }
        // A connection that has never reached the cluster names no version. Once it can, it names the newest.
        let made_version = match earlier.last().and_then(Exchange::version) {
            Some(previous) => Some(previous) != last.version(),
            None => last.seemed_to_write(),
        };
        match last.version() {
            Some(version) if made_version => Outcome::Made(version),
            Some(_) => Outcome::Unchanged,
            None => Outcome::Unknown,
        }
    }

    /// The calls between its beginning and its end.
    pub fn steps(&self) -> impl Iterator<Item = &'a Exchange> + use<'a> {
        let is_step = |step: &&Exchange| step.call.uses_data() || step.call.kind == Kind::Savepoint;
        self.exchanges.iter().filter(is_step)
    }

    /// The version that it last reported having read, if it learned anything of the database.
    ///
    /// A snapshot may move forward while all that was read stays the same, so the last report holds for every call.
    pub fn snapshot(&self) -> Option<u64> {
        let learned = |step: &&Exchange| {
            let has_answer = step.output().is_some_and(|output| {
                !output.rows.is_empty()
                    || output.error.as_ref().is_none_or(|error| error.is(SQLITE_CONSTRAINT))
            });
            step.call.uses_data() && has_answer
        };
        self.steps().filter(learned).last()?.version()
    }
}

impl fmt::Display for Attempt<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[client {}, start {}, {:?}]", self.session.client, self.start(), self.outcome())
    }
}

/// How many of these calls belong to the attempt that the first one begins.
fn length_of_first(exchanges: &[Exchange]) -> usize {
    if !exchanges[0].left_open() {
        return 1;
    }
    let mut commit_failed = false;
    for (position, exchange) in exchanges.iter().enumerate().skip(1) {
        let (kind, succeeded) = (exchange.call.kind, exchange.seemed_to_succeed());
        // Once the application has heard that a commit failed, the transaction may be ended for it at any time.
        let began_afresh = commit_failed && exchange.call.uses_data() && !exchange.left_open();
        if began_afresh || (kind == Kind::Begin && succeeded) {
            return position;
        }
        if !exchange.left_open() && (!succeeded || matches!(kind, Kind::Commit | Kind::Rollback)) {
            return position + 1;
        }
        commit_failed |= kind == Kind::Commit;
    }
    exchanges.len()
}
