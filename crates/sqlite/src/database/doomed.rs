//! Stopping a statement as it starts, in a transaction that turns out to have lost. It might never come to the file.

use std::time::Instant;

use pagefold_callbacks::{During, Failure, HostView, Recovery, StatementView};
use pagefold_client::Error;

use super::Database;
use crate::file::Contents;
use crate::host::{Host, Statement};
use crate::locking::Named;
use crate::runtime::Habit;

impl Database {
    /// Stops a write that is starting on pages which could not be flushed, and would only be called read-only.
    pub fn stop_if_inconsistent(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        if !statement.writes() || !self.connection.has_inconsistent_cache() || self.failing.is_some() {
            return None;
        }
        let error = self.connection.check_readable().err()?;
        self.stop(statement, error)
    }

    /// One of the application's own statements is starting.
    fn follow_application(&mut self, host: &Host, statement: Statement<'_>) {
        if statement.has_verb(&["commit", "end", "rollback"]) && !statement.rolls_back_to_savepoint() {
            self.connection.withdraw_offer();
        }
        if self.connection.follow_offer() {
            self.named = Named::Concurrent;
        }
        let habit = statement.sql().filter(|_| host.autocommit() && statement.begins()).map(Habit::of);
        if host.autocommit() {
            self.writer_rule.hides_failed_commit = habit == Some(Habit::HidesFailedCommit);
        }
        match habit {
            Some(habit) => self.machine.note_driver(habit == Habit::NeedsLateRollback),
            None => self.machine.follow_driver(host, statement),
        }
    }

    /// Stops any work in a transaction that has asked for the lock and lost it to another.
    pub fn stop_if_lock_is_lost(&mut self, statement: Statement<'_>) -> Option<Recovery> {
        self.follow_application(&self.host?, statement);
        if !self.connection.has_reservation() {
            self.lock_confirmed = Instant::now();
            return None;
        }
        let is_ending = statement.commits() || statement.rolls_back() || self.host?.autocommit();
        let is_setting = statement.has_verb(&["pragma"]) && !statement.writes();
        if is_ending || is_setting || self.machine.check().is_err() {
            return None;
        }
        let error = self.connection.confirm_lock(&mut self.lock_confirmed, &mut self.waiter).err()?;
        self.stop(statement, error)
    }

    /// The statement is busy if it can be made so, since applications retry nothing else.
    fn stop(&mut self, statement: Statement<'_>, error: Error) -> Option<Recovery> {
        let (host, is_news) = (self.host?, self.machine.check().is_ok());
        let failure = Failure::of(&error, During::Commit);
        self.machine.fail(error);
        if is_news && host.is_sure_to_hear_end() && statement.set_failure(Some(failure.code)) {
            self.failing = Some(statement.id());
            self.failed(failure);
            return None;
        }
        let (failure, recovery) = self.machine.note_start(&host, statement)?;
        self.failed(failure);
        Some(recovery)
    }
}
