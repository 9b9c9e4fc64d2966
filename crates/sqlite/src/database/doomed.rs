//! Stopping a statement as it starts, in a transaction that turns out to have lost. It might never come to the file.

use std::time::Instant;

use pagefold_callbacks::{During, Event, Failure, HostView, OwnBegin, Recovery, StatementView};
use pagefold_client::Error;

use super::Database;
use crate::calls::is_applications_statement;
use crate::file::Contents;
use crate::hearing::UNHEARD_TRANSACTION;
use crate::host::{Host, Statement};
use crate::locking::Named;
use crate::runtime::{self, Habit};
use crate::{caller, ffi};

impl Database {
    /// Stops a write that is starting on pages which could not be flushed, and would only be called read-only.
    pub fn stop_if_inconsistent(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        if !statement.writes() || !self.connection.has_inconsistent_cache() || self.failing.is_some() {
            return None;
        }
        let error = self.connection.check_readable().err()?;
        self.stop(statement, error)
    }

    /// Whether an event is that of a `BEGIN` which must end no failed transaction, and is refused as inside a sound one.
    ///
    /// A driver may only be looking for a transaction. And Node's handlers share a connection, so the one that was told of
    /// the failure need not be the transaction's owner.
    pub fn is_probe(&mut self, event: Event, statement: Statement<'_>) -> bool {
        if event == Event::End {
            let was_probe = self.probe.take_if(|id| *id == statement.id()).is_some();
            if was_probe && statement.writes() {
                statement.set_failure(None);
            }
            return was_probe;
        }
        let may_be_anothers = || statement.begins() && runtime::is_node() && self.machine.awaits_its_owner();
        // One that opened the file would fail there, and SQLite might then roll back.
        let is_harmless =
            |host: Host| !statement.writes() || host.is_heard() && statement.set_failure(Some(ffi::ERROR));
        let is_probe = self.machine.has_failed()
            && self.host.is_some_and(|host| {
                !host.autocommit()
                    && (self.writer_rule.habit.is_probed_by(statement)
                        || may_be_anothers() && is_harmless(host))
            });
        self.probe = is_probe.then(|| statement.id());
        is_probe
    }

    /// One of the application's own statements is starting.
    pub(super) fn follow_application(&mut self, host: &Host, statement: Statement<'_>) {
        if statement.has_verb(&["commit", "end", "rollback"]) && !statement.rolls_back_to_savepoint() {
            self.connection.withdraw_offer();
        }
        self.look_for_doomed_query(statement);
        if self.connection.follow_offer() {
            self.named = Named::Concurrent;
        }
        let habit =
            statement.sql().filter(|_| host.autocommit() && statement.begins()).map(|it| Habit::of(it, host));
        if host.autocommit() {
            self.writer_rule.habit = habit.unwrap_or_default();
            // To take the application's for that one would confirm its lone writes, and save none.
            let source = &mut self.begin_source;
            let is_sure = |kind: &_| *kind != OwnBegin::BeforeChange || host.has_own_begin(source);
            let kind = habit.and_then(Habit::own_begin).filter(is_sure);
            self.machine.note_opening(host, statement, kind);
            self.lost_writes = Default::default();
        } else if self.transaction == 0 {
            self.machine.note_driver(Habit::of_unheard().needs_late_rollback());
        }
        match habit {
            Some(habit) => self.machine.note_driver(habit.needs_late_rollback()),
            None => self.machine.follow_driver(host, statement),
        }
        // One that succeeds is followed by a `begin;`. A pool follows one that fails with just one more, as it turns `autoCommit`
        // on, and can then no longer roll back. A third shows a loop that repeats the commit.
        self.jdbc_commits =
            if runtime::is_jdbc_commit(statement) { self.jdbc_commits.saturating_add(1) } else { 0 };
        if self.jdbc_commits >= 2 {
            self.machine.note_driver(self.jdbc_commits > 2);
        }
    }

    /// Sees to it that a statement runs in the empty transaction only for Python's driver, and gives no wrong rows there.
    pub(super) fn limit_leniency(&mut self, host: &Host, starting: Statement<'_>) {
        if self.machine.is_lenient()
            && is_applications_statement()
            && (self.lost_writes.may_be_missed_by(host, starting) || !caller::is_pythons_driver())
        {
            self.machine.end_leniency();
        }
    }

    /// The same for one that has just been found unheard. It is refused as it comes to the file.
    pub(super) fn limit_unheard_leniency(&mut self, host: &Host) {
        let was_lenient = self.machine.is_lenient();
        let is_stepped = |it: &Statement<'_>| !it.may_be_at_a_row();
        host.running().filter(is_stepped).for_each(|it| self.limit_leniency(host, it));
        if was_lenient && !self.machine.is_lenient() && self.machine.is_locked() {
            host.release_memory();
            self.machine.heed(Err(Error::Busy("an earlier error has undone the transaction".into())));
        }
    }

    /// Fails a transaction whose hold has been ended, or that has lost the lock and is about to commit other files alone. This
    /// file would be told of that too late, or never. Says whether the statement has been made to fail.
    pub(super) fn stop_if_hold_is_over(&mut self, host: &Host, statement: Statement<'_>) -> bool {
        if !self.connection.has_reservation()
            || !is_applications_statement()
            || host.autocommit()
            || statement.rolls_back()
            || is_setting(statement)
        {
            return false;
        }
        let commits_others_alone = statement.has_verb(&["commit", "end"])
            && host.has_other_writer()
            && self.machine.check().is_ok()
            && (self.had_journal || host.schema().is_some_and(|it| !it.has_journal()));
        let checked = match statement.commits() {
            true if commits_others_alone => self.connection.check_lock(),
            true => self.connection.secure_hold(),
            false => self.connection.check_hold(),
        };
        let Err(error) = checked else { return false };
        let is_stopped =
            error == Error::Ended && self.make_fail(host, statement, Failure::of(&error, During::Commit));
        if is_stopped {
            self.machine.note_failing_start(statement);
        } else if error == Error::Ended {
            self.last_error = error.to_string();
        }
        self.machine.fail(error);
        is_stopped
    }

    /// Stops any work in a transaction that has asked for the lock and lost it to another.
    pub fn stop_if_lock_is_lost(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        self.follow_application(&self.host?, statement);
        if !self.connection.has_reservation() {
            self.lock_confirmed = Instant::now();
            return None;
        }
        let is_ending = statement.commits() || statement.rolls_back() || self.host?.autocommit();
        if is_ending || is_setting(statement) || self.machine.check().is_err() {
            return None;
        }
        let error = self.connection.confirm_lock(&mut self.lock_confirmed, &mut self.waiter).err()?;
        self.stop(statement, error)
    }

    /// Stops any work in a transaction that may have had statements which went unheard.
    pub fn stop_if_unheard(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        let host = self.host.filter(|_| self.machine.is_locked() && self.machine.check().is_ok())?;
        if statement.commits() {
            self.fail_if_unheard();
            return None;
        }
        let error = self.hearing.take_doubt(&host).then(|| Error::Busy(UNHEARD_TRANSACTION.into()))?;
        self.stop(statement, error)
    }

    /// Takes the lock for a transaction that has written pages, and only then attached a file. SQLite will not ask for it again,
    /// and a build with assertions can't be told of a conflict at the commit.
    pub fn stop_if_lock_is_refused(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        let host = self.host.filter(|_| self.machine.is_above(ffi::LOCK_RESERVED))?;
        let is_due = statement.writes()
            && !host.autocommit()
            && !self.connection.has_reservation()
            && self.machine.check().is_ok()
            && host.may_forbid_busy_sync()
            && host.has_other_writable_file();
        let error = is_due.then(|| self.connection.make_exclusive(true, &mut self.waiter))?.err()?;
        self.stop(statement, error)
    }

    /// Makes a statement busy for a conflict that SQLite may have hidden as it was prepared. Says whether it has.
    pub(super) fn stop_if_untold(&mut self, host: &Host, statement: Statement<'_>) -> bool {
        let is_due = is_applications_statement()
            && self.may_be_untold
            && !statement.looks_like_a_modules()
            && std::mem::take(&mut self.may_be_untold)
            && !(host.autocommit()
                || statement.commits()
                || statement.rolls_back()
                || statement.has_verb(&["pragma"]));
        if !is_due {
            return false;
        }
        let Err(error @ (Error::Busy(_) | Error::Conflict { .. })) = self.machine.check() else {
            return false;
        };
        let is_stopped = self.make_fail(host, statement, Failure::of(&error, During::Commit));
        if is_stopped {
            self.machine.note_failing_start(statement);
        }
        is_stopped
    }

    /// Has a statement that is starting fail and do nothing, if that can be done.
    pub(super) fn make_fail(&mut self, host: &Host, statement: Statement<'_>, failure: Failure) -> bool {
        let fails = host.is_heard() && statement.set_failure(Some(failure.code));
        if fails {
            self.failing = Some(statement.id());
            self.failed(failure);
        }
        fails
    }

    /// The statement is busy if it can be made so, since applications retry nothing else.
    fn stop(&mut self, statement: Statement<'_>, error: Error) -> Option<Recovery> {
        let (host, is_news) = (self.host?, self.machine.check().is_ok());
        let failure = Failure::of(&error, During::Commit);
        if is_news && self.make_fail(&host, statement, failure) {
            self.machine.fail(error);
            return None;
        }
        if is_news && !self.connection.has_inconsistent_cache() {
            // It is busy at the first page that SQLite asks for, or else its commit is.
            host.release_memory();
            self.needs_every_read |= !self.hears_every_read;
            self.machine.heed(Err(error));
            return None;
        }
        self.machine.fail(error);
        let (failure, recovery) = self.machine.note_start(&host, statement)?;
        self.failed(failure);
        Some(recovery)
    }
}

fn is_setting(statement: Statement<'_>) -> bool {
    statement.has_verb(&["pragma"]) && !statement.writes()
}
