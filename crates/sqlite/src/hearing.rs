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

/// What shows that one file's connection is heard, where SQLite's memory can't be asked.
#[derive(Default)]
pub struct Hearing {
    /// The last call of `sqlite3_step` that is known to have been heard.
    heard: Option<Step>,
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
