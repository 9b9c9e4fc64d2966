//! Refusing a connection whose statements we can't hear.
//!
//! Much that keeps a failure from going unnoticed is done from the trace callback. The application may replace that at any
//! time, and as a rule `trace` then gets in front of the new one. Where it can't, the connection is refused.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_callbacks::{Failure, HostView, StatementView, sql};

use crate::ffi;
use crate::host::{Host, Statement};

const NO_INTERNALS: &str = "this connection does not have Pagefold's trace callback, since it has set its own or was opened \
    before the extension was loaded, and with PAGEFOLD_SQLITE_INTERNALS=never or this build of SQLite that can't be mended; \
    open a new connection and set no trace callback on it, or unset that variable";
const NO_RELAY: &str = "this connection has replaced Pagefold's trace callback, and the process has set too many \
    different ones; use one callback function for all connections";

pub const UNHEARD_TRANSACTION: &str = "a trace callback was set where Pagefold could not notice that at once, so \
    statements of this transaction may have gone unheard; roll back, and run it again";
pub const UNHEARD_RESET: &str = "this SQLite may undo a transaction unseen as it resets a write with RETURNING to an FTS5 \
    table, and with PAGEFOLD_SQLITE_INTERNALS=never or a callback of sqlite3_profile that can't be noticed; do without \
    RETURNING here, or use SQLite 3.44 or later";

/// What shows that one file's connection is heard, where SQLite's memory can't be asked.
#[derive(Default)]
pub struct Hearing {
    /// The last call of `sqlite3_step` that is known to have been heard.
    heard: Option<Step>,
    doubt: Doubt,
}

/// A transaction in which a statement may have gone unheard fails, once. An application that sets its callback for each
/// attempt must get through, so the next to fail comes only after one has been heard from its beginning to its commit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Doubt {
    #[default]
    None,
    /// The open transaction has yet to be failed.
    Due,
    Excused,
    /// It is excused, and the open transaction has been heard so far.
    Heard,
}

/// A statement, its text and its count of opcodes. SQLite adds to that as a step returns.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Step(usize, u64, u32);

impl Step {
    fn of(statement: Statement<'_>) -> Option<Self> {
        Some(Self(statement.id(), sql::fingerprint(statement.sql()?), statement.steps()))
    }
}

impl Hearing {
    pub fn note_start(&mut self, host: &Host, statement: Statement<'_>) {
        if !host.can_listen_again() {
            self.heard = Step::of(statement);
        }
        self.doubt = match self.doubt {
            Doubt::Due if host.autocommit() => Doubt::None,
            Doubt::Excused if host.autocommit() && statement.begins() => Doubt::Heard,
            Doubt::Heard if statement.has_verb(&["commit", "end"]) => Doubt::None,
            doubt => doubt,
        };
    }

    /// A new trace callback has been found. Says whether the open transaction must fail for that.
    pub fn note_spell(&mut self, host: &Host) -> bool {
        self.doubt = match self.doubt {
            Doubt::Excused | Doubt::Heard => Doubt::Excused,
            _ if host.autocommit() => Doubt::None,
            _ if host.may_have_missed_steps() => Doubt::Due,
            doubt => doubt,
        };
        self.doubt == Doubt::Due
    }

    /// Whether to fail it now, which the application must be sure to hear of.
    pub fn take_doubt(&mut self, host: &Host) -> bool {
        // To fail a write as it is reset would have SQLite roll back, and tell nobody.
        let is_open_write = |it: Statement<'_>| it.answers_before_it_ends() && it.may_be_at_a_row();
        let is_stepped = |it: Statement<'_>| !it.may_be_at_a_row() && !it.looks_like_a_modules();
        let is_due = self.doubt == Doubt::Due
            && !host.autocommit()
            && host.running().any(is_stepped)
            && !host.running().any(|it| is_open_write(it) || it.has_verb(&["pragma"]) || it.rolls_back())
            && !host.is_loading_schema();
        self.doubt = if is_due { Doubt::Excused } else { self.doubt };
        is_due
    }

    /// Whether the statement that is being stepped is known to go unheard. A blob, a backup and the loading of the schema always do,
    /// and count on nothing else.
    pub fn is_step_unheard(&mut self, host: &Host) -> bool {
        if host.can_listen_again() {
            return host.is_unheard() == Some(true);
        }
        let steps = || host.running().filter(|it| !it.may_be_at_a_row()).filter_map(Step::of);
        if steps().all(|it| Some(it) != self.heard)
            && let Some(step) = steps().last()
            && let Some(is_unheard) = host.is_unheard()
        {
            // Asking starts the busy handler's count afresh, so it is done once for each step.
            self.heard = Some(step).filter(|_| !is_unheard);
            return is_unheard;
        }
        false
    }
}

/// What a connection is told whose statements go unheard, though we have tried to listen again.
pub fn refusal(host: &Host) -> Failure {
    static IS_TOLD: AtomicBool = AtomicBool::new(false);
    let why = if host.can_listen_again() { NO_RELAY } else { NO_INTERNALS };
    // A driver shows only SQLite's own words for the code, and few applications listen to `sqlite3_log`.
    if !IS_TOLD.swap(true, Relaxed) {
        let _ = writeln!(io::stderr(), "pagefold: {why}");
    }
    Failure::new(ffi::CANTOPEN, why)
}
