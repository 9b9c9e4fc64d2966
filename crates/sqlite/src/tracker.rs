//! Doing what the [`Tracker`](pagefold_callbacks::Tracker) asks for: cache flushes in SQLite, and dry runs and accounts in the client.

use std::sync::{Arc, Mutex, MutexGuard};

use pagefold_bytecode::Unsupported;
use pagefold_callbacks::{Account, Event, HostView, Machine, Next, Run, StatementView, sql};
use pagefold_client::{BusyHandler, Connection, Error, FallbackReason, Obstacle, Purpose};

use crate::database::Database;
use crate::host::{Host, Statement};
use crate::programs::{self, Compiled, LONGEST_TEXT, Programs, Surroundings};
use crate::query::Calculator;
use crate::{obstacle, outline, purpose};

/// The statements that are worth a dry run.
const VERBS_FOR_ROWS: &[&str] = &["select", "insert", "update", "delete", "replace", "with"];

const NO_PREDICATE_LOCK: &str = "it has RETURNING outside a transaction, and took the whole database";

/// What one file needs for its statements' dry runs.
#[derive(Default)]
pub struct DryRuns {
    /// Whether SQLite may have been told to keep its dirty pages, which it then does without a word.
    pub may_not_spill: bool,
    /// Whether a test vouches that no hook uses the connection.
    pub trusts_hooks: bool,
    programs: Programs,
    calculator: Option<Calculator>,
    /// The memory that SQLite's caches took when it had only this transaction's page 1, and how many other databases
    /// the connection had then.
    empty_cache: Option<(i32, usize)>,

    /// The outline of the statement that the client has begun, until that has been accounted for.
    begun: Option<Arc<str>>,
    /// Whether the trace callback has been asked for each row.
    hears_rows: bool,
    /// Whether a statement has started outside any transaction on the file since a relay was last put in place.
    pub follows_relayed: bool,
}

/// A file that is not in use, so that SQLite can be asked to do things that come back to it.
#[derive(Clone, Copy)]
pub struct IdleFile<'a> {
    pub database: &'a Mutex<Database>,
    pub host: Host,
}

impl<'a> IdleFile<'a> {
    /// Takes an event of the trace callback. Nothing is planned for a statement that `is_stopped`.
    pub fn hear(self, event: Event, statement: Statement<'_>, is_stopped: bool) -> Option<()> {
        if event == Event::End {
            self.reset_early(statement)?;
        }
        if self.host.has_own_trace() && !self.follows_relayed(event)? {
            return (event == Event::Start).then(|| self.stop_hearing_rows())?;
        }
        let events = self.enter()?.machine.tracker.hints.events(event);
        for event in events.into_iter().flatten() {
            let mut database = self.enter()?;
            let (is_locked, tracker) =
                (database.connection.is_predicate_locked(), &mut database.machine.tracker);
            let account = match event {
                Event::Start => tracker.note_start(&self.host, statement, false, is_locked),
                Event::NestedStart => tracker.note_start(&self.host, statement, true, is_locked),
                Event::Row => tracker.note_row(&self.host, statement, is_locked),
                Event::End => None,
            };
            database.account(account);
            // A predicate-locked statement has the file to itself, and is accounted for as it commits.
            let is_followed = !is_stopped && !database.connection.is_predicate_locked();
            drop(database);
            match event {
                Event::Start if is_followed => _ = self.start(statement),
                Event::NestedStart => _ = self.empty_cache_if_wanted(Some(statement)),
                Event::End if is_followed => _ = self.end(statement),
                _ => {}
            }
        }
        Some(())
    }

    /// Whether to take an event that a relay has passed on.
    ///
    /// Statements may have gone unheard before the relay was put in place. So the transaction in which that happens goes
    /// on as pages, and following starts again with the next.
    fn follows_relayed(self, event: Event) -> Option<bool> {
        let mut database = self.enter()?;
        database.dry_runs.follows_relayed |= event == Event::Start && !database.machine.is_locked();
        Some(database.dry_runs.follows_relayed)
    }

    /// Resets a statement here and now if that can't wait, and SQLite's own reset then finds nothing left to do.
    /// `None` for the event that this causes.
    fn reset_early(self, statement: Statement<'_>) -> Option<()> {
        let mut database = self.enter().filter(|it| !it.machine.tracker.is_resetting_now(statement))?;
        if !database.machine.tracker.must_reset(&self.host, statement, database.connection.has_cached_mark())
        {
            return Some(());
        }
        let outer = database.machine.tracker.set_resetting(Some(statement.id()));
        drop(database);
        let has_succeeded = statement.reset();
        let mut database = self.enter()?;
        database.machine.tracker.set_resetting(outer);
        if has_succeeded || database.machine.note_failed_reset(&self.host).is_none() {
            return Some(());
        }
        drop(database);
        self.reopen()
    }

    /// Does [`Recovery::Reopen`](pagefold_callbacks::Recovery::Reopen), if SQLite has rolled back.
    pub fn reopen(self) -> Option<()> {
        if self.host.autocommit() {
            self.host.execute(c"BEGIN");
            self.enter().filter(|_| !self.host.autocommit())?.machine.note_reopened();
        }
        Some(())
    }

    /// The application has started a statement.
    fn start(self, statement: Statement<'_>) -> Option<()> {
        self.settle_last_run(statement)?;
        if self.enter()?.connection.lacks_trees() {
            self.flush_cache(Some(statement));
            let Database { connection, waiter, .. } = &mut *self.enter()?;
            connection.protect_ahead(waiter);
        }
        let mut database = self.enter()?;
        let is_open = database.machine.is_locked();
        let Database { machine, connection, .. } = &mut *database;
        let is_hoping = !is_open && connection.hopes_for_rows();
        let has_rows =
            (if is_open { connection.tracks_rows() } else { is_hoping || connection.expects_rows() })
                && machine
                    .tracker
                    .hints
                    .verb(statement)
                    .is_some_and(|verb| sql::is_any(verb, VERBS_FOR_ROWS));
        if has_rows && is_hoping {
            drop(database);
            return self.plan_in_hope(statement);
        }
        let needs_predicate_lock = has_rows && purpose::needs_exclusive(&self.host);
        let may_be_predicate_locked = || {
            // Such a statement may be run again, and the hook would be shown both runs.
            !is_open
                && !self.host.may_have_preupdate_hook()
                && purpose::guess(&self.host).is_exclusive()
                && connection.may_write(Purpose::Write)
                && statement
                    .sql()
                    .is_some_and(|text| connection.expects_predicate_lock(sql::fingerprint(text)))
        };
        let is_wanted = match needs_predicate_lock {
            true => may_be_predicate_locked(),
            false => has_rows && (is_open || connection.may_write(purpose::guess(&self.host))),
        };
        drop(database);
        if let Some(obstacle) = self.host.obstacle().filter(|_| is_wanted || needs_predicate_lock) {
            return self.report(obstacle);
        }
        if !is_wanted {
            self.empty_cache_if_wanted(Some(statement));
            return needs_predicate_lock.then(|| self.fall_back(statement, NO_PREDICATE_LOCK))?;
        }
        let compiled = self.compile(statement)?;
        if self.host.only_running().is_none() {
            return self.fall_back(statement, "another statement is running");
        }
        self.plan(statement, compiled, is_open)
    }

    /// Gets ready for rows before a process's first write, which beside other writers would otherwise go as pages, lose, and
    /// make them lose. There may be no others, so what stands in the way is not reported.
    fn plan_in_hope(self, statement: Statement<'_>) -> Option<()> {
        let mut database = self.enter()?;
        let Database { dry_runs, connection, .. } = &mut *database;
        let may_have_rows = !purpose::needs_exclusive(&self.host)
            && connection.may_write(purpose::guess(&self.host))
            && self.host.obstacle().is_none()
            && !dry_runs.minds_hook(&self.host)
            && self.host.only_running().is_some()
            && dry_runs.may_flush_cache(&self.host);
        let compiled = may_have_rows.then(|| dry_runs.programs.get(&self.host, statement))?.ok()?;
        drop(database);
        self.plan(statement, compiled, false)
    }

    /// SQLite is about to prepare a statement again for a new schema, and will not say that it starts it.
    fn start_again(self, statement: Statement<'_>) -> Option<()> {
        let database = self.enter()?;
        let is_open = database.machine.is_locked();
        let is_wanted = !is_open || database.connection.tracks_rows();
        drop(database);
        // Whether it may have a predicate lock has not been looked into.
        let is_excluded = self.host.autocommit() && statement.answers_before_it_ends();
        if !is_wanted || is_excluded || self.host.running().next().is_some() {
            return None;
        }
        self.plan(statement, programs::predict(&self.host, statement)?, is_open);
        self.enter()?.machine.tracker.expect_reprepare();
        Some(())
    }

    /// The same for one that has lost outside a transaction. Were it to go as pages, it would take its ids and rows from
    /// those who have waited for them, and they would run again in turn.
    fn rerun(self, statement: Statement<'_>) -> Option<()> {
        if statement.has_outlived_schema() {
            return None;
        }
        let mut database = self.enter()?;
        let is_wanted = !database.machine.is_locked()
            && database.connection.expects_rows()
            && database.connection.may_write(Purpose::Write)
            && database
                .machine
                .tracker
                .hints
                .verb(statement)
                .is_some_and(|verb| sql::is_any(verb, VERBS_FOR_ROWS));
        drop(database);
        if !is_wanted || self.host.obstacle().is_some() || self.host.running().next().is_some() {
            return None;
        }
        self.plan(statement, self.compile(statement)?, false);
        self.enter()?.machine.tracker.expect_reprepare();
        Some(())
    }

    fn plan(self, statement: Statement<'_>, compiled: Arc<Compiled>, is_open: bool) -> Option<()> {
        if self.enter()?.guards.are_refused {
            return self.report(Obstacle::MmapRefused);
        }
        if self.enter()?.dry_runs.minds_hook(&self.host) {
            self.empty_cache_if_wanted(Some(statement));
            return self.report(Obstacle::Hook);
        }
        // Whatever it is declared to be, it might read through a blob. In a write, no count would show that.
        if let Some(name) = statement.writes().then(|| compiled.program.application_function()).flatten() {
            self.empty_cache_if_wanted(Some(statement));
            return self.fall_back(statement, &format!("it uses the application's function {name}"));
        }
        // One that begins a transaction starts with an empty cache, but must not be planned if it can't end with one.
        let may_end = || {
            self.host.autocommit() || self.enter().is_some_and(|it| it.dry_runs.may_flush_cache(&self.host))
        };
        if !(if is_open { self.flush_cache(Some(statement)) } else { may_end() }) {
            let may_not_spill = self.enter()?.dry_runs.may_not_spill;
            return match may_not_spill {
                true => self.report(Obstacle::CacheSpillOff),
                false => self.fall_back(statement, "SQLite would not empty its cache"),
            };
        }
        let mut database = self.enter()?;
        let Database { machine, dry_runs, connection, waiter, .. } = &mut *database;
        let run = machine.tracker.prepare(statement, compiled);
        let mut accounts = StatementAccounts { machine, dry_runs, connection };
        match is_open {
            true => accounts.begin(&self.host, statement, run, 0, waiter),
            false => accounts.await_snapshot(&self.host, statement, run, purpose::guess(&self.host)),
        }
        // A blob tells of the row that it finds.
        if machine.tracker.has_run() {
            dry_runs.hear_rows(&self.host);
        }
        Some(())
    }

    /// A statement has run to its end, has failed, or is about to be reset.
    fn end(self, statement: Statement<'_>) -> Option<()> {
        let next = {
            let Database { machine, hears_every_read, .. } = &mut *self.enter()?;
            machine.tracker.note_end(&self.host, statement, *hears_every_read)?
        };
        self.go_on(next, statement, None)
    }

    /// Does what the tracker has asked for, as `statement` ends or is `starting`.
    fn go_on(self, next: Next, statement: Statement<'_>, starting: Option<Statement<'_>>) -> Option<()> {
        match next {
            Next::Account(account) => self.enter()?.account(Some(account)),
            Next::AbandonUnheard => {
                let mut database = self.enter()?;
                database.dry_runs.begun = None;
                obstacle::report(Obstacle::MmapRefused, &self.host, &mut database.connection);
                database.account(Some(Account::Abandon));
            }
            Next::Finish { statement, steps } => match self.flush_cache(starting) {
                true => self.enter()?.accounts().end(statement, Some(steps)),
                false => self.enter()?.accounts().abandon(),
            },
            Next::Rerun => self.rerun(statement)?,
            Next::StartAgain { cancels } => {
                if cancels {
                    self.enter()?.accounts().cancel();
                }
                self.start_again(statement)?;
            }
            Next::EmptyCache => self.empty_cache_if_wanted(None)?,
        }
        Some(())
    }

    fn enter(self) -> Option<MutexGuard<'a, Database>> {
        self.database.try_lock().ok()
    }

    fn stop_hearing_rows(self) -> Option<()> {
        if std::mem::take(&mut self.enter()?.dry_runs.hears_rows) {
            self.host.trace_rows(false);
        }
        Some(())
    }

    /// Accounts for the statement before the one that is starting.
    fn settle_last_run(self, starting: Statement<'_>) -> Option<()> {
        self.stop_hearing_rows()?;
        let next = self.enter()?.machine.tracker.settle_last_run(&self.host);
        next.map_or(Some(()), |next| self.go_on(next, starting, Some(starting)))
    }

    fn empty_cache_if_wanted(self, starting: Option<Statement<'_>>) -> Option<()> {
        let is_wanted = self.enter()?.connection.wants_empty_cache();
        (is_wanted && self.flush_cache(starting)).then_some(())
    }

    /// Has SQLite hand over all of its pages, and says whether it has.
    ///
    /// SQLite does not say if it keeps one. So there must be no reason why it should: no cursor, and no setting. And the
    /// memory of its caches must agree. That is one figure for all of the connection's files, and proves nothing alone.
    fn flush_cache(self, starting: Option<Statement<'_>>) -> bool {
        let when_empty = self
            .enter()
            .and_then(|it| it.dry_runs.empty_cache.filter(|_| it.dry_runs.may_flush_cache(&self.host)));
        let Some((size, others)) = when_empty else { return false };
        let may_try = self.host.running().all(|it| starting.is_some_and(|starting| starting.id() == it.id()))
            && self.host.idle_others() == Some(others);
        if self.enter().filter(|_| may_try).map(|mut it| it.connection.begin_cache_flush()).is_none() {
            return false;
        }
        let is_flushed = self.host.empty_cache();
        let Some(mut database) = self.enter() else { return false };
        let is_empty = is_flushed && database.machine.tracker.hints.is_cache_empty(&self.host, size);
        database.connection.end_cache_flush(is_empty);
        is_empty
    }

    fn compile(self, statement: Statement<'_>) -> Option<Arc<Compiled>> {
        let compiled = self.enter()?.dry_runs.programs.get(&self.host, statement);
        compiled.map_err(|reason| self.fall_back(statement, &reason.to_string())).ok()
    }

    fn report(self, obstacle: Obstacle) -> Option<()> {
        obstacle::report(obstacle, &self.host, &mut self.enter()?.connection);
        None
    }

    fn fall_back(self, statement: Statement<'_>, reason: &str) -> Option<()> {
        let text = statement.sql().unwrap_or_default();
        self.enter()?.connection.note_fallback(&outline::of(&text[..text.len().min(LONGEST_TEXT)]), reason);
        None
    }
}

impl DryRuns {
    /// Whether the application may be called inside a statement. It could read through a blob there, and leave no sign.
    fn minds_hook(&self, host: &Host) -> bool {
        !self.trusts_hooks && host.has_hook()
    }

    /// Whether no setting, and no other file's transaction, stands in the way of a cache flush.
    fn may_flush_cache(&self, host: &Host) -> bool {
        !self.may_not_spill && host.idle_others().is_some() && !host.may_forbid_busy_sync()
    }

    /// Has the trace callback hear of each row, until the next statement starts. Only for that callback.
    fn hear_rows(&mut self, host: &Host) {
        self.hears_rows = true;
        host.trace_rows(true);
    }

    /// SQLite is reading page 1 into a cache that it has just emptied.
    pub fn note_first_page(&mut self, host: &Host) {
        if host.others().next().is_some() {
            host.release_memory();
        }
        self.empty_cache = host.idle_others().map(|others| (host.cache_size(), others));
    }
}

/// The parts of a file that keep the client's account of its statements.
pub struct StatementAccounts<'a> {
    pub machine: &'a mut Machine<Host>,
    pub dry_runs: &'a mut DryRuns,
    pub connection: &'a mut Connection,
}

impl StatementAccounts<'_> {
    /// Tells the client what the tracker has found.
    pub fn account(&mut self, account: Account) {
        match account {
            Account::Abandon => self.abandon(),
            Account::Overlap { gives_up_lock, abandons } => {
                self.connection.note_overlap();
                if gives_up_lock {
                    self.connection.give_up_predicate_lock();
                }
                if abandons {
                    self.abandon();
                }
            }
            Account::Commit { statement, is_alone } => {
                match statement {
                    Some(statement) => self.end(statement, None),
                    None => self.abandon(),
                }
                if !is_alone {
                    self.connection.go_as_pages();
                }
            }
        }
    }

    /// SQLite has taken a snapshot for this purpose.
    pub fn note_snapshot(&mut self, host: &Host, purpose: Purpose, busy_handler: &mut dyn BusyHandler) {
        self.dry_runs.empty_cache = None;
        let opening = self.machine.tracker.note_snapshot(host);
        if let Some((run, statement)) =
            opening.filter(|_| purpose != Purpose::Read && self.connection.tracks_rows())
        {
            // SQLite is about to drop its cache, and to read page 1.
            self.begin(host, statement, run, 1, busy_handler);
        }
    }

    /// The transaction is about to stop writing, or to end.
    pub fn before_unlock(&mut self, host: Option<&Host>) {
        // Nothing will be committed, so it does not matter how a statement would have been validated.
        self.dry_runs.begun = None;
        if let Some(account) = self.machine.before_unlock(host) {
            self.account(account);
        }
    }

    /// The transaction has ended before SQLite knew of it, perhaps for want of a predicate lock that it `needed`.
    pub fn forget_run(&mut self, needed: bool) {
        if let Some(outline) = self.dry_runs.begun.take().filter(|_| needed) {
            self.connection.note_fallback(&outline, NO_PREDICATE_LOCK);
        }
        self.machine.forget_transaction();
    }

    fn await_snapshot(&mut self, host: &Host, statement: Statement<'_>, run: Run<Host>, purpose: Purpose) {
        let calculator = self.dry_runs.calculator.get_or_insert_with(|| host.calculator());
        let described = describe(run.program(), host, statement);
        self.connection.foresee(described, purpose, &mut Surroundings { host, statement, calculator });
        self.machine.tracker.await_snapshot(run);
    }

    /// `accesses` is how many pages SQLite will use on its own account before the statement does.
    fn begin(
        &mut self,
        host: &Host,
        statement: Statement<'_>,
        run: Run<Host>,
        accesses: u32,
        busy_handler: &mut dyn BusyHandler,
    ) {
        let (calculator, compiled) =
            (self.dry_runs.calculator.get_or_insert_with(|| host.calculator()), run.program());
        let surroundings = &mut Surroundings { host, statement, calculator };
        let begun =
            self.connection.begin_statement(describe(compiled, host, statement), surroundings, busy_handler);
        self.dry_runs.begun = begun.is_ok().then(|| compiled.outline.clone());
        match begun {
            Ok(()) => self.machine.tracker.note_begun(host, statement, run, accesses),
            // Nothing has been changed. SQLite's own read will meet the same error, without a long wait.
            Err(FallbackReason::Fatal(error)) if !matches!(error, Error::Unavailable(_)) => {}
            Err(FallbackReason::Stale) => self.machine.tracker.note_stale(statement),
            Err(fallback_reason) => {
                if let FallbackReason::Unsupported(reason) = &fallback_reason {
                    self.connection.note_fallback(&compiled.outline, &reason.to_string());
                }
                self.heed(statement.id(), Err(fallback_reason));
            }
        }
    }

    fn cancel(&mut self) {
        self.dry_runs.begun = None;
        let cancelled = self.connection.cancel_statement();
        self.heed(0, cancelled);
    }

    fn end(&mut self, statement: usize, steps: Option<u32>) {
        let ended = self.connection.end_statement(steps);
        if !self.connection.is_predicate_locked() && self.machine.tracker.hints.loses_a_change() {
            self.connection.lose_last_change();
        }
        if let (Some(outline), Err(FallbackReason::Unsupported(reason))) =
            (self.dry_runs.begun.take(), &ended)
        {
            self.connection.note_fallback(&outline, &reason.to_string());
        }
        self.heed(statement, ended);
    }

    fn abandon(&mut self) {
        if let Some(outline) = self.dry_runs.begun.take() {
            self.connection
                .note_fallback(&outline, "the connection was used for something else before it had ended");
        }
        self.connection.abandon_statement();
    }

    fn heed(&mut self, statement: usize, outcome: Result<(), FallbackReason>) {
        match outcome {
            Err(FallbackReason::Fatal(error)) => self.machine.note_fatal(error),
            Err(FallbackReason::Unsupported(reason @ (Unsupported::TooLong | Unsupported::Mismatch))) => {
                self.dry_runs.programs.note_failure(statement, &reason);
            }
            _ => {}
        }
    }
}

fn describe<'a>(
    compiled: &'a Compiled,
    host: &Host,
    statement: Statement<'_>,
) -> pagefold_client::StatementInfo<'a> {
    pagefold_client::StatementInfo {
        program: &compiled.program,
        fingerprint: compiled.fingerprint,
        is_autocommit: host.autocommit(),
        answers_early: purpose::needs_exclusive(host),
        returns_rows: statement.answers_before_it_ends(),
    }
}
