//! Letting `BEGIN IMMEDIATE` share its round trip with the statement that follows it.
//!
//! Among many writers it takes no lock, and only says that the transaction will write. So SQLite is made to skip the
//! instructions that open the file, as if it were a plain `BEGIN`. The first statement then takes a writer's snapshot, and asks for
//! its own pages and locks in the same request. SQLite has read nothing until then, so nothing that it shows can be out of date.
//!
//! A program might also run it alone, to learn whether it could write. So it is deferred only in a process that has always
//! gone on to another statement, many times over. And a `COMMIT` takes the snapshot if nothing else has.
//! journal/deferred-begin.md has the figures.

use std::ffi::c_int;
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
    /// Whether the deferred snapshot has since been taken, or a statement has failed for lack of it.
    is_settled: bool,
    /// Whether the running `COMMIT` has been made to fail.
    is_failing: bool,
}

impl Deferral {
    /// The application is starting a statement. Says whether that is a `BEGIN IMMEDIATE` which is worth deferring.
    pub fn note_start(&mut self, host: &Host, statement: Statement<'_>) -> bool {
        if host.autocommit() {
            let has_just_begun = statement.writes() && purpose::is_begin_immediate(statement);
            *self = Self { has_just_begun, ..Self::default() };
            // A transaction in `temp` would keep this file's from being validated by rows.
            if has_just_begun && host.others().any(|other| other.is_temp()) {
                statement.leave_temp_alone();
            }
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

    /// Whether the open transaction has yet to ask for its snapshot.
    pub fn is_outstanding(&self, host: &Host) -> bool {
        self.is_deferred && !self.is_settled && !host.autocommit()
    }

    /// It has asked.
    pub fn settle(&mut self) {
        self.is_settled = true;
    }

    /// Has a `COMMIT` that is starting fail, and leave the transaction open. Its end must be sure to be heard.
    pub fn fail(&mut self, statement: Statement<'_>, code: c_int) {
        self.is_failing = statement.set_failure(Some(code));
    }

    /// A statement has ended.
    pub fn note_end(&mut self, statement: Statement<'_>) {
        if std::mem::take(&mut self.is_failing) {
            statement.set_failure(None);
        }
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
