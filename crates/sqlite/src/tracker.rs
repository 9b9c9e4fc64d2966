//! Putting each statement between two *cache flushes*, so that the client can validate it by its rows.
//!
//! A cache flush has SQLite write out its dirty pages and forget all but page 1. After that, every page that a statement
//! uses comes through `xRead`, and after the next one, every page that it changed has come through `xWrite`.
//!
//! The client may trust what happens between them only if that statement alone did it, and ran the program that was
//! followed. Whichever sign of that is missing, the statement counts as an ordinary use of pages. The signs are `hints`,
//! so the client holds them against what comes through the file.

use std::sync::{Arc, Mutex, MutexGuard};

use pagefold_bytecode::Unsupported;
use pagefold_client::{BusyHandler, Connection, Error, FallbackReason, Obstacle, Purpose};

use crate::database::Database;
use crate::hints::Hints;
use crate::host::{Host, Statement};
use crate::programs::{self, Compiled, LONGEST_TEXT, Programs, Surroundings};
use crate::query::Calculator;
use crate::trace::Event;
use crate::{obstacle, outline, purpose, sql};

/// The statements that are worth a dry run.
const VERBS_FOR_ROWS: &[&str] = &["select", "insert", "update", "delete", "replace", "with"];

const CALLBACK_REPLACED: &str = "the trace callback was replaced in the middle of a transaction";

/// How many a statement has run if it has got no further than its check of the schema.
const SCHEMA_CHECK_STEPS: u32 = 2;

const NO_PREDICATE_LOCK: &str = "it has RETURNING outside a transaction, and took the whole database";

/// One file's watch over its connection's statements.
#[derive(Default)]
pub struct Tracker {
    pub hints: Hints,
    /// Whether SQLite may have been told to keep its dirty pages, which it then does without a word.
    pub may_not_spill: bool,
    programs: Programs,
    calculator: Option<Calculator>,
    /// The memory that SQLite's caches took when it had only this transaction's page 1, and how many other databases
    /// the connection had then.
    empty_cache: Option<(i32, usize)>,
    run: Option<Run>,
    /// The outline of the statement that the client has begun, until that has been accounted for.
    begun: Option<Arc<str>>,
    /// The statements that have been heard to start, and not to end, each with its count of opcodes by then.
    heard: Vec<(usize, u32)>,
    /// The last one that was heard to be reset, with its count of opcodes. A module may use pages as it then ends.
    being_reset: Option<(usize, u32)>,
    /// The statement that is about to find that the schema has changed.
    stale: Option<usize>,
    /// The statement that the trace callback is resetting.
    resetting: Option<usize>,
    /// Whether the statement that is ending has lost, and is about to be run again.
    pub is_rerun: bool,
    /// Whether the trace callback has been asked for each row.
    hears_rows: bool,
    /// Why SQLite must be shown no more of this transaction, until the file has taken that over.
    fatal: Option<Error>,
}

/// A statement that has started, and has not been accounted for.
struct Run {
    statement: usize,
    compiled: Arc<Compiled>,
    kind: Kind,
    null_parameters: usize,
    /// Its counts from earlier runs.
    reprepares: u32,
    runs_before: u32,
    steps_before: u32,
}

enum Kind {
    /// It is about to take the transaction's snapshot.
    Opening,
    Query(Accesses),
    /// With the count of page accesses at its first row, if it has had one.
    Write(Option<u32>),
    /// It has been reset before its last row. SQLite said so while its cursors were still open.
    Reset {
        steps: u32,
        accesses: u32,
    },
}

/// How many times SQLite should have asked its cache for a page by now.
///
/// Between a query's rows the application can open a blob, which no trace tells of if it misses its row. But SQLite
/// counts every use of a page, and calls `xFetch` for each of a query's.
struct Accesses(u32);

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
        let events = self.enter()?.tracker.hints.events(event);
        for event in events.into_iter().flatten() {
            let mut database = self.enter()?;
            let Database { tracker, connection, .. } = &mut *database;
            match event {
                Event::Start => tracker.note_start(&self.host, statement, false, connection),
                Event::NestedStart => tracker.note_start(&self.host, statement, true, connection),
                Event::Row => tracker.note_row(&self.host, statement, connection),
                Event::End => {}
            }
            // A predicate-locked statement has the file to itself, and is accounted for as it commits.
            let is_followed = !is_stopped && !connection.is_predicate_locked();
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

    /// SQLite tells of a reset beforehand, and of nothing afterwards. Inside a transaction two things can't wait for the
    /// next event: a mark among the pages that the statement's cursors keep in the cache, and a rollback because a
    /// module has failed to flush. So the reset is done here and now, and SQLite's own then finds nothing left to do.
    /// `None` for the event that this causes.
    fn reset_early(self, statement: Statement<'_>) -> Option<()> {
        let mut database = self.enter().filter(|it| it.tracker.resetting != Some(statement.id()))?;
        let is_marked = database.connection.has_cached_mark()
            && database.tracker.run.as_ref().is_some_and(|run| run.statement == statement.id());
        let may_flush = statement.answers_before_it_ends() && statement.sql().is_some();
        if !(is_marked || may_flush)
            || self.host.autocommit()
            || !statement.is_running()
            || !statement.may_be_at_a_row()
        {
            return Some(());
        }
        let outer = database.tracker.resetting.replace(statement.id());
        drop(database);
        let has_succeeded = statement.reset();
        let mut database = self.enter()?;
        database.tracker.resetting = outer;
        if has_succeeded {
            return Some(());
        }
        // The application's own reset will succeed, so its transaction has to tell of this.
        let error = Error::Busy("a statement failed as it was reset".into());
        if self.host.autocommit() {
            database.note_rollback_at_reset(error);
            drop(database);
            return self.reopen();
        }
        database.tracker.fatal = Some(error);
        Some(())
    }

    /// Does [`Recovery::Reopen`](crate::abort::Recovery::Reopen), if SQLite has rolled back.
    pub fn reopen(self) -> Option<()> {
        if self.host.autocommit() {
            self.host.execute(c"BEGIN");
            self.enter().filter(|_| !self.host.autocommit())?.note_reopened();
        }
        Some(())
    }

    /// The application has started a statement.
    fn start(self, statement: Statement<'_>) -> Option<()> {
        self.settle_last_run(statement)?;
        let mut database = self.enter()?;
        let is_open = database.is_locked();
        let Database { tracker, connection, .. } = &mut *database;
        let has_rows = (if is_open { connection.tracks_rows() } else { connection.expects_rows() })
            && tracker.hints.verb(statement).is_some_and(|verb| sql::is_any(verb, VERBS_FOR_ROWS));
        let needs_predicate_lock = has_rows && purpose::needs_exclusive(&self.host);
        let may_be_predicate_locked = || {
            !is_open
                && purpose::guess(&self.host) == Purpose::Exclusive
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

    /// SQLite is about to prepare a statement again for a new schema, and will not say that it starts it.
    fn start_again(self, statement: Statement<'_>) -> Option<()> {
        let database = self.enter()?;
        let is_open = database.is_locked();
        let is_wanted = !is_open || database.connection.tracks_rows();
        drop(database);
        // Whether it may have a predicate lock has not been looked into.
        let is_excluded = self.host.autocommit() && statement.answers_before_it_ends();
        if !is_wanted || is_excluded || self.host.running().next().is_some() {
            return None;
        }
        self.plan(statement, programs::predict(&self.host, statement)?, is_open);
        self.enter()?.tracker.run.as_mut()?.reprepares += 1;
        Some(())
    }

    /// The same for one that has lost outside a transaction. Were it to go as pages, it would take its ids and rows from
    /// those who have waited for them, and they would run again in turn.
    fn rerun(self, statement: Statement<'_>) -> Option<()> {
        if statement.has_outlived_schema() {
            return None;
        }
        let mut database = self.enter()?;
        let is_wanted = !database.is_locked()
            && database.connection.expects_rows()
            && database.connection.may_write(Purpose::Write)
            && database.tracker.hints.verb(statement).is_some_and(|verb| sql::is_any(verb, VERBS_FOR_ROWS));
        drop(database);
        if !is_wanted || self.host.obstacle().is_some() || self.host.running().next().is_some() {
            return None;
        }
        self.plan(statement, self.compile(statement)?, false);
        self.enter()?.tracker.run.as_mut()?.reprepares += 1;
        Some(())
    }

    fn plan(self, statement: Statement<'_>, compiled: Arc<Compiled>, is_open: bool) -> Option<()> {
        // One that begins a transaction starts with an empty cache, but must not be planned if it can't end with one.
        let may_end = || {
            self.host.autocommit() || self.enter().is_some_and(|it| it.tracker.may_flush_cache(&self.host))
        };
        if !(if is_open { self.flush_cache(Some(statement)) } else { may_end() }) {
            let may_not_spill = self.enter()?.tracker.may_not_spill;
            return match may_not_spill {
                true => self.report(Obstacle::CacheSpillOff),
                false => self.fall_back(statement, "SQLite would not empty its cache"),
            };
        }
        let mut database = self.enter()?;
        let Database { tracker, connection, waiter, .. } = &mut *database;
        let run = Run {
            statement: statement.id(),
            compiled,
            kind: Kind::Opening,
            null_parameters: statement.null_parameters(),
            reprepares: statement.reprepares(),
            runs_before: statement.runs(),
            steps_before: tracker.hints.steps(statement),
        };
        match is_open {
            true => tracker.begin(&self.host, statement, run, 0, connection, waiter),
            false => tracker.await_snapshot(&self.host, statement, run, connection),
        }
        if statement.writes() && statement.returns_rows() && tracker.run.is_some() {
            tracker.hears_rows = true;
            self.host.trace_rows(true);
        }
        Some(())
    }

    /// A statement has run to its end, has failed, or is about to be reset.
    fn end(self, statement: Statement<'_>) -> Option<()> {
        let mut database = self.enter()?;
        let Database { tracker, connection, hears_every_read, .. } = &mut *database;
        if std::mem::take(&mut tracker.is_rerun) {
            drop(database);
            return self.rerun(statement);
        }
        if tracker.stale.take() == Some(statement.id()) {
            drop(database);
            return self.start_again(statement);
        }
        if tracker.has_failed_schema_check(statement) {
            // The schema has been loaded again with the same cookie. The statement stays heard for its second run.
            let was_planned = |run: &mut Run| {
                run.statement == statement.id() && matches!(run.kind, Kind::Query(_) | Kind::Write(_))
            };
            tracker.run.take_if(was_planned)?;
            tracker.begun = None;
            tracker.heed(0, connection.cancel_statement());
            drop(database);
            return self.start_again(statement);
        }
        tracker.heard.retain(|(id, _)| *id != statement.id());
        let is_inside_a_reset = || self.host.running().any(|it| tracker.is_being_reset(it));
        if statement.is_running() && statement.answers_before_it_ends() && !is_inside_a_reset() {
            tracker.being_reset = Some((statement.id(), statement.steps()));
        }
        let Some(run) = tracker.run.take_if(|run| run.statement == statement.id()) else {
            drop(database);
            return self.empty_cache_if_wanted(None);
        };
        let steps = tracker.hints.steps(statement).wrapping_sub(run.steps_before);
        let accesses = tracker.hints.page_accesses(&self.host);
        let was_alone = match run.kind {
            Kind::Opening | Kind::Reset { .. } => false,
            Kind::Query(Accesses(expected)) => accesses == expected,
            Kind::Write(at_first_row) => at_first_row.is_none_or(|then| accesses == then),
        };
        if !was_alone && matches!(run.kind, Kind::Query(_)) && !*hears_every_read {
            tracker.begun = None;
            obstacle::report(Obstacle::MmapRefused, &self.host, connection);
            tracker.abandon(connection);
        } else if !was_alone || !run.is_one_run_of(statement) {
            tracker.abandon(connection);
        } else if statement.is_running() {
            tracker.run = Some(Run { kind: Kind::Reset { steps, accesses }, ..run });
        } else {
            drop(database);
            self.finish(run.statement, steps, None)?;
        }
        Some(())
    }

    fn enter(self) -> Option<MutexGuard<'a, Database>> {
        self.database.try_lock().ok()
    }

    /// Accounts for the statement before the one that is starting.
    fn settle_last_run(self, starting: Statement<'_>) -> Option<()> {
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        if std::mem::take(&mut tracker.hears_rows) {
            self.host.trace_rows(false);
        }
        match tracker.run.take() {
            Some(Run { statement, kind: Kind::Reset { steps, accesses }, .. })
                if accesses == tracker.hints.page_accesses(&self.host) =>
            {
                drop(database);
                self.finish(statement, steps, Some(starting))?;
            }
            Some(_) => {
                connection.note_overlap();
                tracker.abandon(connection);
            }
            None => {}
        }
        Some(())
    }

    fn finish(self, statement: usize, steps: u32, starting: Option<Statement<'_>>) -> Option<()> {
        let is_flushed = self.flush_cache(starting);
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        match is_flushed {
            true => tracker.end(statement, Some(steps), connection),
            false => tracker.abandon(connection),
        }
        Some(())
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
            .and_then(|it| it.tracker.empty_cache.filter(|_| it.tracker.may_flush_cache(&self.host)));
        let Some((size, others)) = when_empty else { return false };
        let may_try = self.host.running().all(|it| starting.is_some_and(|starting| starting.id() == it.id()))
            && self.host.idle_others() == Some(others);
        if self.enter().filter(|_| may_try).map(|mut it| it.connection.begin_cache_flush()).is_none() {
            return false;
        }
        let is_flushed = self.host.empty_cache();
        let Some(mut database) = self.enter() else { return false };
        let is_empty = is_flushed && database.tracker.hints.is_cache_empty(&self.host, size);
        database.connection.end_cache_flush(is_empty);
        is_empty
    }

    fn compile(self, statement: Statement<'_>) -> Option<Arc<Compiled>> {
        let compiled = self.enter()?.tracker.programs.get(&self.host, statement);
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

impl Run {
    /// Whether all that a statement has done since is one run of the program that was followed, with the same values.
    fn is_one_run_of(&self, statement: Statement<'_>) -> bool {
        let runs = statement.runs().wrapping_sub(self.runs_before);
        (self.statement, self.reprepares) == (statement.id(), statement.reprepares())
            && (runs == 1 || runs > 1 && self.compiled.program.has_routines())
            && self.compiled.is_program_of(statement)
            && self.null_parameters == statement.null_parameters()
    }
}

impl Tracker {
    /// Any statement is starting. One that runs inside another spoils that one's account.
    fn note_start(
        &mut self,
        host: &Host,
        statement: Statement<'_>,
        is_nested: bool,
        connection: &mut Connection,
    ) {
        // A trigger is announced as a start of its statement.
        if is_nested && self.run.as_ref().is_some_and(|run| run.statement == statement.id()) {
            return;
        }
        self.stale.take_if(|_| !is_nested);
        self.is_rerun = false;
        // One that was expected to run again may never have.
        self.heard.retain(|(id, _)| is_nested || *id != statement.id());
        if !self.has_heard(statement) {
            self.heard.push((statement.id(), statement.steps()));
        }
        if is_nested || connection.is_predicate_locked() {
            self.note_overlap(host, connection);
        }
    }

    /// Something else is using the connection while a statement is open.
    fn note_overlap(&mut self, host: &Host, connection: &mut Connection) {
        connection.note_overlap();
        // After `BEGIN` it is part of a transaction, whose `COMMIT` can tell of a conflict.
        if !host.autocommit() {
            connection.give_up_predicate_lock();
        }
        if !connection.is_predicate_locked() {
            self.spoil(connection);
        }
    }

    /// Whether no setting, and no other file's transaction, stands in the way of a cache flush.
    fn may_flush_cache(&self, host: &Host) -> bool {
        !self.may_not_spill && host.idle_others().is_some()
    }

    /// Whether the trace callback is resetting a statement, and so will know what becomes of the transaction.
    pub fn is_resetting(&self) -> bool {
        self.resetting.is_some()
    }

    fn is_being_reset(&self, statement: Statement<'_>) -> bool {
        self.being_reset == Some((statement.id(), statement.steps()))
    }

    fn has_heard(&self, statement: Statement<'_>) -> bool {
        self.heard.iter().any(|(id, _)| *id == statement.id())
    }

    /// Whether a statement that has just ended is about to be prepared again, and run with no word of that.
    fn has_failed_schema_check(&self, statement: Statement<'_>) -> bool {
        let at_start = statement.steps().wrapping_sub(SCHEMA_CHECK_STEPS);
        !statement.is_running() && statement.is_expired() && self.heard.contains(&(statement.id(), at_start))
    }

    /// SQLite is about to read a page. Fails if it must not.
    ///
    /// If the application has taken the trace callback, nothing will empty the cache again. A rollback to a savepoint
    /// could then leave outdated pages there, and the next write would get a less helpful error than this one.
    pub fn check_read(&mut self, host: &Host, connection: &Connection) -> Result<(), Error> {
        if self.run.as_ref().is_some_and(|run| !matches!(run.kind, Kind::Write(None))) {
            // A count that is reset must be seen to fall, though it may have risen again by the statement's end.
            self.hints.page_accesses(host);
        }
        let is_accounted_for = match self.run.as_ref().map(|run| &run.kind) {
            None | Some(Kind::Write(None) | Kind::Query(_)) => connection.is_in_statement(),
            Some(_) => false,
        };
        let is_unheard =
            |it: Statement<'_>| it.sql().is_some() && !self.has_heard(it) && !self.is_being_reset(it);
        let is_at_risk = connection.has_outlived_journal() && !is_accounted_for && !host.autocommit();
        match is_at_risk && host.running().any(is_unheard) {
            true => Err(Error::Busy(CALLBACK_REPLACED.into())),
            false => Ok(()),
        }
    }

    /// Whether a predicate lock keeps a page from whoever is asking for it. Only its own statement may have one, and only
    /// until its first row, by when it has done all of its work. This rests on no event.
    pub fn is_kept_out(&mut self, host: &Host, connection: &mut Connection) -> bool {
        let is_own = |it: Statement<'_>| {
            self.run.as_ref().is_some_and(|run| run.statement == it.id()) && !it.may_be_at_a_row()
        };
        if !connection.is_predicate_locked() || host.only_running().is_some_and(is_own) {
            return false;
        }
        self.note_overlap(host, connection);
        connection.is_predicate_locked()
    }

    /// A statement has a row for the application. A write has by then done all of its work.
    fn note_row(&mut self, host: &Host, statement: Statement<'_>, connection: &mut Connection) {
        match &mut self.run {
            Some(Run { statement: own, kind: Kind::Write(at_first_row), .. }) if *own == statement.id() => {
                at_first_row.get_or_insert_with(|| self.hints.page_accesses(host));
            }
            _ => self.note_overlap(host, connection),
        }
    }

    /// SQLite is about to use a page for a query or a blob, be it one from its cache.
    pub fn note_fetch(&mut self, host: &Host, connection: &mut Connection) {
        let Some(run) = &mut self.run else { return };
        if matches!(run.kind, Kind::Reset { .. }) || host.running().any(|it| it.id() != run.statement) {
            self.note_overlap(host, connection);
        } else if let Kind::Query(Accesses(expected)) = &mut run.kind {
            *expected = expected.wrapping_add(1);
        }
    }

    /// The fingerprint of the statement that is about to take a snapshot, if it may go as rows.
    pub fn opening(&self) -> Option<u64> {
        match &self.run {
            Some(Run { kind: Kind::Opening, compiled, .. }) => Some(compiled.fingerprint),
            _ => None,
        }
    }

    /// SQLite has taken a snapshot for this purpose.
    pub fn note_snapshot(
        &mut self,
        host: &Host,
        purpose: Purpose,
        connection: &mut Connection,
        busy_handler: &mut dyn BusyHandler,
    ) {
        self.empty_cache = None;
        let Some(run @ Run { kind: Kind::Opening, .. }) = self.run.take() else { return };
        let statement = host.only_running().filter(|running| run.is_one_run_of(*running));
        if let Some(statement) = statement.filter(|_| purpose != Purpose::Read && connection.tracks_rows()) {
            // SQLite is about to drop its cache, and to read page 1.
            self.begin(host, statement, run, 1, connection, busy_handler);
        }
    }

    /// SQLite is reading page 1 into a cache that it has just emptied.
    pub fn note_first_page(&mut self, host: &Host) {
        if host.others().next().is_some() {
            host.release_memory();
        }
        self.empty_cache = host.idle_others().map(|others| (host.cache_size(), others));
    }

    /// The transaction is committing.
    pub fn note_commit(&mut self, host: &Host, connection: &mut Connection) {
        let (run, accesses) = (self.run.take(), self.hints.page_accesses(host));
        let is_predicate_locked = connection.is_predicate_locked() && host.autocommit();
        // A cursor that stays open keeps SQLite's cache, which must then hold pages that have really been committed.
        // Beside a predicate-locked statement none has been given a page.
        let is_alone = is_predicate_locked || host.only_running().is_some();
        // Committing uses page 1.
        let is_untouched = |since: u32| is_predicate_locked || accesses.wrapping_sub(since) <= 1;
        // A predicate-locked run was checked as it took its snapshot, and did all of its work before its first row. What
        // the application has since done to its values or its counts must not turn it to pages, which are not locked.
        let is_its_run = |run: &Run, it: Statement<'_>| match is_predicate_locked {
            true => run.statement == it.id(),
            false => run.is_one_run_of(it),
        };
        let is_sound = |run: &Run| {
            host.running().any(|it| it.writes() && is_its_run(run, it))
                && match run.kind {
                    Kind::Write(at_first_row) => at_first_row.is_none_or(is_untouched),
                    Kind::Reset { accesses, .. } => is_untouched(accesses),
                    Kind::Opening | Kind::Query(_) => false,
                }
        };
        match run.filter(|run| is_alone && is_sound(run)) {
            Some(run) => self.end(run.statement, None, connection),
            None => self.abandon(connection),
        }
        if !is_alone {
            connection.go_as_pages();
        }
    }

    /// The transaction has stopped writing, or has ended.
    pub fn note_unlock(&mut self, connection: &mut Connection) {
        // Nothing will be committed, so it does not matter how a statement would have been validated.
        self.begun = None;
        self.spoil(connection);
    }

    /// No statement has the database open any more.
    pub fn note_idle(&mut self) {
        self.heard.clear();
        self.hints.shuffle();
    }

    /// The transaction has ended before SQLite knew of it.
    pub fn forget_run(&mut self, connection: &mut Connection) {
        if let Some(outline) = self.begun.take() {
            connection.note_fallback(&outline, NO_PREDICATE_LOCK);
        }
        (self.run, self.fatal) = (None, None);
    }

    /// Why SQLite must be shown no more of this transaction, if that has just come about.
    pub fn take_fatal(&mut self) -> Option<Error> {
        self.fatal.take()
    }

    fn await_snapshot(
        &mut self,
        host: &Host,
        statement: Statement<'_>,
        run: Run,
        connection: &mut Connection,
    ) {
        let calculator = self.calculator.get_or_insert_with(|| host.calculator());
        let described = describe(&run.compiled, host, statement);
        connection.foresee(described, &mut Surroundings { host, statement, calculator });
        self.run = Some(run);
    }

    /// `accesses` is how many pages SQLite will use on its own account before the statement does.
    fn begin(
        &mut self,
        host: &Host,
        statement: Statement<'_>,
        run: Run,
        accesses: u32,
        connection: &mut Connection,
        busy_handler: &mut dyn BusyHandler,
    ) {
        let (calculator, compiled) =
            (self.calculator.get_or_insert_with(|| host.calculator()), &run.compiled);
        let surroundings = &mut Surroundings { host, statement, calculator };
        let begun =
            connection.begin_statement(describe(compiled, host, statement), surroundings, busy_handler);
        self.begun = begun.is_ok().then(|| compiled.outline.clone());
        match begun {
            Ok(()) if statement.writes() => self.run = Some(Run { kind: Kind::Write(None), ..run }),
            Ok(()) => {
                let expected = self.hints.page_accesses(host).wrapping_add(accesses);
                self.run = Some(Run { kind: Kind::Query(Accesses(expected)), ..run });
            }
            // Nothing has been changed. SQLite's own read will meet the same error, without a long wait.
            Err(FallbackReason::Fatal(error)) if !matches!(error, Error::Unavailable(_)) => {}
            Err(FallbackReason::Stale) => self.stale = Some(statement.id()),
            Err(fallback_reason) => {
                if let FallbackReason::Unsupported(reason) = &fallback_reason {
                    connection.note_fallback(&compiled.outline, &reason.to_string());
                }
                self.heed(statement.id(), Err(fallback_reason));
            }
        }
    }

    fn spoil(&mut self, connection: &mut Connection) {
        if self.run.take().is_some() {
            self.abandon(connection);
        }
    }

    fn end(&mut self, statement: usize, steps: Option<u32>, connection: &mut Connection) {
        let ended = connection.end_statement(steps);
        if !connection.is_predicate_locked() && self.hints.loses_a_change() {
            connection.lose_last_change();
        }
        if let (Some(outline), Err(FallbackReason::Unsupported(reason))) = (self.begun.take(), &ended) {
            connection.note_fallback(&outline, &reason.to_string());
        }
        self.heed(statement, ended);
    }

    fn abandon(&mut self, connection: &mut Connection) {
        if let Some(outline) = self.begun.take() {
            connection
                .note_fallback(&outline, "the connection was used for something else before it had ended");
        }
        connection.abandon_statement();
    }

    fn heed(&mut self, statement: usize, outcome: Result<(), FallbackReason>) {
        match outcome {
            Err(FallbackReason::Fatal(error)) => self.fatal = Some(error),
            Err(FallbackReason::Unsupported(reason @ (Unsupported::TooLong | Unsupported::Mismatch))) => {
                self.programs.note_failure(statement, &reason);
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
