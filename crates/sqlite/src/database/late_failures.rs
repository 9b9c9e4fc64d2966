//! Failures where a healthy local file has none: after a row is out, and in a `COMMIT`.
//!
//! Unless the [caller](crate::caller) is known to report them, they are made to come earlier or are waited out. What is left
//! stands until the application shows that it has heard.

use std::io::{self, Write};
use std::time::Duration;

use pagefold_callbacks::{Failure, HostView, StatementView, sql};
use pagefold_client::Error;

use super::Database;
use crate::busy_handler::CommitWait;
use crate::host::{Host, Statement};
use crate::runtime::Habit;
use crate::{caller, ffi, shell};

const HIDDEN_COMMIT: &str =
    "a COMMIT has failed, which Knex's trx.commit() hides unless the package pagefold is loaded";

const OLD_SNAPSHOT: &str = "an earlier statement was left open across a commit that others came before, and must be \
    reset before another query starts";

impl Database {
    /// One of the application's statements is starting. A query that could be busy halfway will be so before its first row.
    pub(super) fn look_for_doomed_query(&mut self, statement: Statement<'_>) {
        let is_doomed = self.connection.may_refuse_reads()
            && statement.returns_rows()
            && !statement.writes()
            && !statement.looks_like_a_modules()
            && !caller::reports_every_row();
        self.doomed_query = is_doomed.then(|| statement.id());
        self.needs_every_read |= is_doomed && !self.hears_every_read;
    }

    /// Why that query must be stopped as it starts, if it might give a row before it asks for any page.
    pub(super) fn refusal_of_doomed_query(&self, host: &Host, starting: Statement<'_>) -> Option<Failure> {
        // A view can hide a second `SELECT`.
        let may_be_compound = || {
            let words = || sql::tokens(starting.sql().unwrap_or_default());
            words().skip(1).any(|word| sql::is_any(word, &["select", "values", "from"]))
        };
        self.doomed_query.filter(|id| *id == starting.id())?;
        let has_virtual_table = starting.foreign_code().is_none_or(|it| it.has_virtual_table);
        let is_due = host.trees_of(starting).is_some_and(|it| !it.used.is_empty())
            || has_virtual_table && may_be_compound();
        is_due.then(|| Failure::new(ffi::BUSY, OLD_SNAPSHOT))
    }

    /// Fails if it is asking for a page, and has given no row. After one, a page that is still true must not be refused.
    pub(super) fn check_doomed_query(&self) -> Result<(), Error> {
        let is_asking = |(id, host): (usize, Host)| {
            host.running().any(|it| it.id() == id && !it.may_be_at_a_row())
                && self.connection.may_refuse_reads()
                && !self.machine.is_past_first_row(&host)
        };
        match self.doomed_query.zip(self.host).is_some_and(is_asking) {
            true => Err(Error::Busy(OLD_SNAPSHOT.into())),
            false => Ok(()),
        }
    }

    /// Whether to try a read again that has failed for so long, since its error might pass for the end of the rows.
    pub(super) fn outwaits_read(&self, error: &Error, waited: Duration) -> bool {
        matches!(error, Error::Unavailable(_) | Error::Busy(_))
            && waited < self.connection.longest_outage()
            && self.host.is_some_and(|host| {
                self.machine.is_past_first_row(&host)
                    && !caller::reports_every_row()
                    && !host.is_interrupted()
            })
    }

    /// How the commit that is beginning is to wait for an outage to end.
    pub(super) fn wait_of_commit(&self) -> CommitWait {
        match self.host {
            Some(host) if self.writer_rule.habit.hides_failed_commit() && host.is_committing() => {
                CommitWait::Long
            }
            Some(host) if host.running().any(|it| it.answers_before_it_ends()) => {
                CommitWait::LongUnlessReported
            }
            _ => CommitWait::Usual,
        }
    }

    /// SQLite is being told of a failure.
    pub(super) fn look_for_dropped_failure(&mut self, host: &Host, failure: &Failure) {
        let (habit, is_late) = (self.writer_rule.habit, self.machine.is_past_first_row(host));
        let is_commit = !is_late && host.running().any(|it| it.commits());
        if is_late && !caller::reports_every_row() {
            self.machine.note_droppable(failure, "an earlier statement failed after it had given rows");
        } else if is_commit && !caller::reports_every_step() {
            self.machine.note_droppable(failure, "the last transaction's COMMIT failed");
        }
        // The connection may never be used again.
        if is_commit && habit == Habit::HidesFailedCommit {
            _ = writeln!(io::stderr(), "pagefold: {HIDDEN_COMMIT}: {}", failure.message);
        }
        if is_late || is_commit || failure.code & 0xff == ffi::IOERR {
            shell::note_failure(&failure.message);
        }
    }
}
