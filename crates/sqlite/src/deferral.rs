//! Letting `BEGIN IMMEDIATE` share its round trip with the statement that follows it.
//!
//! Among many writers it takes no lock, and only says that the transaction will write. So SQLite is made to skip the
//! instructions that open the file, as if it were a plain `BEGIN`. The first statement then takes a writer's snapshot, and asks for
//! its own pages and locks in the same request. SQLite has read nothing until then, so nothing that it shows can be out of date.
//!
//! A program might also run it alone, to learn whether it could write. So it is deferred only in a process that has always
//! gone on to another statement, many times over. journal/deferred-begin.md has the figures.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use pagefold_callbacks::{HostView, StatementView};
use pagefold_client::Purpose;

use crate::host::{Host, Statement};
use crate::purpose;

const USES_BEFORE_DEFERRING: u32 = 32;

/// How many of the process's transactions have gone on from `BEGIN IMMEDIATE` to another statement, up to that many.
static USES: AtomicU32 = AtomicU32::new(0);
/// Whether any has ended with none.
static HAS_STOOD_ALONE: AtomicBool = AtomicBool::new(false);

/// How one file's open transaction has begun.
#[derive(Default)]
pub struct Deferral {
    /// Whether the last statement was `BEGIN IMMEDIATE`.
    has_just_begun: bool,
    is_deferred: bool,
}

impl Deferral {
    /// The application is starting a statement. Says whether that is a `BEGIN IMMEDIATE` which is worth deferring.
    pub fn note_start(&mut self, host: &Host, statement: Statement<'_>) -> bool {
        if host.autocommit() {
            let has_just_begun = statement.writes() && purpose::is_begin_immediate(statement);
            *self = Self { has_just_begun, is_deferred: false };
        } else if std::mem::take(&mut self.has_just_begun) {
            if statement.commits() || statement.rolls_back() {
                HAS_STOOD_ALONE.store(true, Relaxed);
            } else if USES.load(Relaxed) < USES_BEFORE_DEFERRING {
                USES.fetch_add(1, Relaxed);
            }
        }
        self.has_just_begun && USES.load(Relaxed) >= USES_BEFORE_DEFERRING && !HAS_STOOD_ALONE.load(Relaxed)
    }

    /// Defers that statement. Its end must be sure to be heard.
    pub fn defer(&mut self, statement: Statement<'_>) {
        self.is_deferred = statement.set_opens_files(false);
    }

    /// A statement has ended.
    pub fn note_end(&self, statement: Statement<'_>) {
        if self.has_just_begun && self.is_deferred {
            statement.set_opens_files(true);
        }
    }

    /// Whether a snapshot that is about to be taken stands for the one that `BEGIN IMMEDIATE` has left out.
    pub fn is_due(&self, host: &Host) -> bool {
        self.is_deferred && !host.autocommit()
    }

    /// As [`purpose::guess`]. With no statement running, SQLite only loads the schema, and then lets the snapshot go.
    pub fn guess(&self, host: &Host) -> Purpose {
        if self.is_due(host) && host.running().next().is_some() {
            Purpose::Write
        } else {
            purpose::guess(host)
        }
    }
}
