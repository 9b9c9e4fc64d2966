//! Putting each statement between two *fences*, so that the client can validate it by its rows.
//!
//! A fence has SQLite write out its dirty pages and forget all but page 1. After that, every page that a statement uses
//! comes through `xRead`, and after the next one, every page that it changed has come through `xWrite`.
//!
//! The client may trust what happens between them only if that statement alone did it, and ran the program that was
//! listed for it. All the checks of that are here. Whichever fails, the statement counts as an ordinary use of pages.

use std::sync::{Arc, Mutex, MutexGuard};

use pagefold_bytecode::{Unsupported, Value};
use pagefold_client::{Connection, Error, LONGEST_GUARANTEED, Patience, Purpose, Setback};

use crate::database::Database;
use crate::host::{Host, Statement};
use crate::programs::{self, Compiled, LONGEST_TEXT, Programs, Surroundings};
use crate::query::Calculator;
use crate::{outline, purpose, sql};

/// How many opcodes `SAVEPOINT`, `RELEASE` and `ROLLBACK TO` have run if they have succeeded.
const SAVEPOINT_STEPS: u32 = 4;
const SAVEPOINT_VERBS: &[&str] = &["savepoint", "release", "rollback"];

const CALLBACK_REPLACED: &str = "the trace callback was replaced in the middle of a transaction";

/// How many a statement has run if it has got no further than its check of the schema.
const SCHEMA_CHECK_STEPS: u32 = 2;

const NO_GUARANTEE: &str = "it has RETURNING outside a transaction, and took the whole database";

/// One file's watch over its connection's statements.
#[derive(Default)]
pub struct Tracker {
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
    /// Whether the trace callback has been asked for each row.
    hears_rows: bool,
    /// Why SQLite must be shown no more of this transaction, until the file has taken that over.
    fatal: Option<Error>,
}

/// A statement that has started, and has not been accounted for.
struct Run {
    statement: usize,
    kind: Kind,
    reprepares: u32,
    /// Its count of opcodes from earlier runs.
    steps_before: u32,
}

enum Kind {
    /// It is about to take the transaction's snapshot.
    Opening(Arc<Compiled>),
    Query(Accesses),
    Write(Option<u32>),
    /// It has been reset before its last row. SQLite said so while its cursors were still open.
    Reset {
        steps: u32,
        accesses: u32,
    },
    Savepoint(Savepoint, Vec<u8>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Savepoint {
    Open,
    Release,
    Undo,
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
    /// The application has started a statement.
    pub fn start(self, statement: Statement<'_>) -> Option<()> {
        if self.enter()?.connection.is_guaranteed() && self.host.only_running().is_none() {
            return self.start_beside_guarantee(statement);
        }
        self.settle_last_run()?;
        let database = self.enter()?;
        let (is_open, connection) = (database.is_locked(), &database.connection);
        let is_wanted = if is_open { connection.tracks_savepoints() } else { connection.expects_rows() };
        let verb = statement.verb().filter(|_| is_wanted)?;
        if sql::is_any(verb, SAVEPOINT_VERBS) {
            drop(database);
            return is_open.then(|| self.start_savepoint(statement))?;
        }
        let is_wanted = sql::is_any(verb, &["select", "insert", "update", "delete", "replace", "with"])
            && if is_open {
                connection.tracks_rows()
            } else {
                match purpose::guess(&self.host) {
                    Purpose::Exclusive if may_be_guaranteed(statement, connection) => true,
                    Purpose::Exclusive => {
                        drop(database);
                        return self.fall_back(statement, NO_GUARANTEE);
                    }
                    purpose => connection.may_write(purpose),
                }
            };
        drop(database);
        if !is_wanted {
            return None;
        }
        if !self.host.is_understood() {
            return self.fall_back(statement, "this version or build of SQLite is not understood");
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
        if !is_wanted || self.host.running().next().is_some() {
            return None;
        }
        // Listing it loads the new schema, so this is the program that SQLite will make.
        self.plan(statement, programs::compile(&self.host, statement).ok()?, is_open);
        self.enter()?.tracker.run.as_mut()?.reprepares += 1;
        Some(())
    }

    fn plan(self, statement: Statement<'_>, compiled: Arc<Compiled>, is_open: bool) -> Option<()> {
        if is_open && !self.fence() {
            return self.fall_back(statement, "SQLite would not empty its cache");
        }
        let mut database = self.enter()?;
        let Database { tracker, connection, waiter, .. } = &mut *database;
        match is_open {
            true => tracker.begin(&self.host, statement, &compiled, 0, connection, waiter),
            false => tracker.await_snapshot(&self.host, statement, compiled, connection),
        }
        if statement.writes() && statement.returns_rows() && tracker.run.is_some() {
            tracker.hears_rows = true;
            self.host.trace_rows(true);
        }
        Some(())
    }

    /// A statement has run to its end, has failed, or is about to be reset.
    pub fn end(self, statement: Statement<'_>) -> Option<()> {
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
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
        if statement.is_running() && statement.answers_before_it_ends() {
            tracker.being_reset = Some((statement.id(), statement.steps()));
        }
        let Some(run) = tracker.run.take_if(|run| run.statement == statement.id()) else {
            // With nothing in its cache, SQLite can't play back its journal without coming to the file.
            let must_be_watched = connection.has_outlived_journal();
            drop(database);
            return (must_be_watched && self.fence()).then_some(());
        };
        let (steps, accesses) = (statement.steps().wrapping_sub(run.steps_before), self.host.page_accesses());
        let was_alone = match run.kind {
            Kind::Opening(_) | Kind::Reset { .. } => false,
            Kind::Query(Accesses(expected)) => accesses == expected,
            Kind::Write(at_first_row) => at_first_row.is_none_or(|then| accesses == then),
            Kind::Savepoint(action, name) => {
                drop(database);
                return self.end_savepoint(action, Some(&name[..]).filter(|_| steps == SAVEPOINT_STEPS));
            }
        };
        if !was_alone || run.reprepares != statement.reprepares() {
            tracker.abandon(connection);
        } else if statement.is_running() {
            tracker.run = Some(Run { kind: Kind::Reset { steps, accesses }, ..run });
        } else {
            drop(database);
            self.finish(run.statement, steps)?;
        }
        Some(())
    }

    /// A write may never come to the file, and a query that stays open would keep the other from committing as rows.
    fn start_beside_guarantee(self, statement: Statement<'_>) -> Option<()> {
        if !statement.writes() && !statement.returns_rows() {
            return Some(());
        }
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        tracker.spoil(connection);
        self.host.interrupt();
        Some(())
    }

    fn enter(self) -> Option<MutexGuard<'a, Database>> {
        self.database.try_lock().ok()
    }

    /// Accounts for the statement before the one that is starting.
    fn settle_last_run(self) -> Option<()> {
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        if std::mem::take(&mut tracker.hears_rows) {
            self.host.trace_rows(false);
        }
        match tracker.run.take() {
            Some(Run { statement, kind: Kind::Reset { steps, accesses }, .. })
                if accesses == self.host.page_accesses() =>
            {
                drop(database);
                self.finish(statement, steps)?;
            }
            Some(_) => tracker.abandon(connection),
            None => {}
        }
        Some(())
    }

    fn finish(self, statement: usize, steps: u32) -> Option<()> {
        let is_fenced = self.fence();
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        match is_fenced {
            true => tracker.end(statement, Some(steps), connection),
            false => tracker.abandon(connection),
        }
        Some(())
    }

    /// Whether SQLite has handed over all of its pages. It says nothing if it can't, as when a cursor holds one.
    fn fence(self) -> bool {
        let Some((empty, others)) = self.enter().and_then(|database| database.tracker.empty_cache) else {
            return false;
        };
        // There is one figure for all of a connection's caches. If another has shrunk, that could hide a page of ours.
        if self.host.idle_others() != Some(others) {
            return false;
        }
        self.host.cache_size() <= empty || self.host.empty_cache() && self.host.cache_size() <= empty
    }

    fn compile(self, statement: Statement<'_>) -> Option<Arc<Compiled>> {
        let known = self.enter()?.tracker.programs.get(statement);
        let compiled = known.or_else(|| {
            let compiled = programs::compile(&self.host, statement);
            self.enter()?.tracker.programs.insert(statement, compiled.clone());
            Some(compiled)
        });
        compiled?.map_err(|reason| self.fall_back(statement, &reason.to_string())).ok()
    }

    fn fall_back(self, statement: Statement<'_>, reason: &str) -> Option<()> {
        let text = statement.sql().unwrap_or_default();
        self.enter()?.connection.note_fallback(&outline::of(&text[..text.len().min(LONGEST_TEXT)]), reason);
        None
    }

    fn start_savepoint(self, statement: Statement<'_>) -> Option<()> {
        let mut found = None;
        let listed = programs::list(&self.host, statement, |listed| {
            let actions = [Savepoint::Open, Savepoint::Release, Savepoint::Undo];
            if let ("Savepoint", Some(name)) = (listed.opcode, listed.p4) {
                found = actions.get(listed.operands[0] as usize).map(|action| (*action, name.to_vec()));
            }
        });
        let is_undo = matches!(found, Some((Savepoint::Undo, _)));
        let is_fenced = !is_undo || self.fence();
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        if is_undo || listed.is_err() {
            connection.begin_undo();
        }
        if !is_fenced || listed.is_err() {
            tracker.abandon(connection);
            return None;
        }
        let (action, name) = found?;
        tracker.run = Some(Run::of(statement, Kind::Savepoint(action, name)));
        Some(())
    }

    /// `name` is there if the statement has succeeded.
    fn end_savepoint(self, action: Savepoint, name: Option<&[u8]>) -> Option<()> {
        let is_fenced = action != Savepoint::Undo || self.fence();
        let mut database = self.enter()?;
        let Database { tracker, connection, .. } = &mut *database;
        match action {
            Savepoint::Open => connection.open_savepoint(name?),
            Savepoint::Release => connection.release_savepoint(name?),
            Savepoint::Undo if is_fenced => tracker.heed(0, connection.end_undo(name)),
            Savepoint::Undo => tracker.abandon(connection),
        }
        Some(())
    }
}

impl Run {
    fn of(statement: Statement<'_>, kind: Kind) -> Self {
        Self {
            statement: statement.id(),
            kind,
            reprepares: statement.reprepares(),
            steps_before: statement.steps(),
        }
    }
}

impl Tracker {
    /// Any statement is starting. One that runs inside another spoils that one's account.
    pub fn note_start(&mut self, statement: Statement<'_>, is_nested: bool, connection: &mut Connection) {
        // A trigger is announced as a start of its statement.
        if is_nested && self.run.as_ref().is_some_and(|run| run.statement == statement.id()) {
            return;
        }
        self.programs.note_start(statement);
        self.stale.take_if(|_| !is_nested);
        // One that was expected to run again may never have.
        self.heard.retain(|(id, _)| is_nested || *id != statement.id());
        if !self.has_heard(statement) {
            self.heard.push((statement.id(), statement.steps()));
        }
        if !is_nested {
            return;
        }
        self.spoil(connection);
        // Savepoints are not followed there, so none that is named later can be told from this one.
        if connection.tracks_savepoints()
            && statement.verb().is_some_and(|it| sql::is_any(it, SAVEPOINT_VERBS))
        {
            connection.begin_undo();
            self.abandon(connection);
        }
    }

    fn has_heard(&self, statement: Statement<'_>) -> bool {
        self.heard.iter().any(|(id, _)| *id == statement.id())
    }

    /// Whether a statement that has just ended is about to be prepared again, and run with no word of that.
    fn has_failed_schema_check(&self, statement: Statement<'_>) -> bool {
        let at_start = statement.steps().wrapping_sub(SCHEMA_CHECK_STEPS);
        !statement.is_running() && statement.is_expired() && self.heard.contains(&(statement.id(), at_start))
    }

    /// SQLite is about to use a page. If the application has taken the trace callback, that may be to roll back to a
    /// savepoint, or just after it has, with a journal whose pages don't fit the rest.
    pub fn note_use(&mut self, host: &Host, is_write: bool, connection: &Connection) {
        let is_accounted_for = match self.run.as_ref().map(|run| &run.kind) {
            None | Some(Kind::Write(None) | Kind::Savepoint(..)) => connection.is_in_statement(),
            Some(Kind::Query(_)) => !is_write,
            Some(_) => false,
        };
        let is_unheard = |it: Statement<'_>| {
            it.sql().is_some() && !self.has_heard(it) && self.being_reset != Some((it.id(), it.steps()))
        };
        let is_at_risk = connection.has_outlived_journal() && !is_accounted_for && !host.autocommit();
        if is_at_risk && host.running().any(is_unheard) {
            self.fatal = Some(Error::Busy(CALLBACK_REPLACED.into()));
        }
    }

    /// A statement has a row for the application. A write has by then done all of its work.
    pub fn note_row(&mut self, host: &Host, statement: Statement<'_>, connection: &mut Connection) {
        match &mut self.run {
            Some(Run { statement: own, kind: Kind::Write(at_first_row), .. }) if *own == statement.id() => {
                at_first_row.get_or_insert_with(|| host.page_accesses());
            }
            _ if connection.is_guaranteed() => {}
            _ => self.spoil(connection),
        }
    }

    /// SQLite is about to use a page for a query or a blob, be it one from its cache.
    pub fn note_fetch(&mut self, host: &Host, connection: &mut Connection) {
        let Some(run) = &mut self.run else { return };
        if matches!(run.kind, Kind::Reset { .. })
            || host.newest_running().is_some_and(|it| it.id() != run.statement)
        {
            self.spoil(connection);
        } else if let Kind::Query(Accesses(expected)) = &mut run.kind {
            *expected = expected.wrapping_add(1);
        }
    }

    /// The fingerprint of the statement that is about to take a snapshot, if it may go as rows.
    pub fn opening(&self) -> Option<u64> {
        match &self.run {
            Some(Run { kind: Kind::Opening(compiled), .. }) => Some(compiled.fingerprint),
            _ => None,
        }
    }

    /// SQLite has taken a snapshot for this purpose.
    pub fn note_snapshot(
        &mut self,
        host: &Host,
        purpose: Purpose,
        connection: &mut Connection,
        patience: &mut dyn Patience,
    ) {
        self.empty_cache = None;
        let Some(Run { statement, kind: Kind::Opening(compiled), .. }) = self.run.take() else { return };
        let statement = host.only_running().filter(|running| running.id() == statement);
        if let Some(statement) = statement.filter(|_| purpose != Purpose::Read && connection.tracks_rows()) {
            // SQLite is about to drop its cache, and to read page 1.
            self.begin(host, statement, &compiled, 1, connection, patience);
        }
    }

    /// SQLite is reading page 1 into a cache that it has just emptied.
    pub fn note_first_page(&mut self, host: &Host) {
        if host.others().next().is_some() {
            host.release_memory();
        }
        self.empty_cache = host.idle_others().map(|others| (host.cache_size(), others));
    }

    /// The transaction is committing. `is_heard` if the statement that does so was heard to start.
    pub fn note_commit(&mut self, host: &Host, is_heard: bool, connection: &mut Connection) {
        let (running, run) =
            (host.only_running(), self.run.take_if(|run| !matches!(run.kind, Kind::Savepoint(..))));
        // Committing uses page 1.
        let is_untouched = |since: u32| host.page_accesses().wrapping_sub(since) <= 1;
        let is_sound = run.as_ref().zip(running).is_some_and(|(run, running)| {
            (run.statement, run.reprepares) == (running.id(), running.reprepares())
                && running.writes()
                && match run.kind {
                    Kind::Write(at_first_row) => at_first_row.is_none_or(is_untouched),
                    Kind::Reset { accesses, .. } => is_untouched(accesses),
                    _ => false,
                }
        });
        match run.as_ref().filter(|_| is_sound) {
            Some(run) => self.end(run.statement, None, connection),
            None => self.abandon(connection),
        }
        // A cursor that stays open keeps SQLite's cache, which must then hold pages that have really been committed.
        if running.is_none() {
            connection.go_as_pages();
        }
        // If the application has taken the trace callback, it may have rolled back to a savepoint unheard.
        if !is_heard && run.is_none() && connection.has_outlived_journal() {
            self.fatal = Some(Error::Busy(CALLBACK_REPLACED.into()));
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
    }

    /// The transaction has ended before SQLite knew of it.
    pub fn forget_run(&mut self, connection: &mut Connection) {
        if let Some(outline) = self.begun.take() {
            connection.note_fallback(&outline, NO_GUARANTEE);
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
        compiled: Arc<Compiled>,
        connection: &mut Connection,
    ) {
        let calculator = self.calculator.get_or_insert_with(|| host.calculator());
        connection.foresee(describe(&compiled, host), &mut Surroundings { host, statement, calculator });
        self.run = Some(Run::of(statement, Kind::Opening(compiled)));
    }

    /// `accesses` is how many pages SQLite will use on its own account before the statement does.
    fn begin(
        &mut self,
        host: &Host,
        statement: Statement<'_>,
        compiled: &Compiled,
        accesses: u32,
        connection: &mut Connection,
        patience: &mut dyn Patience,
    ) {
        let calculator = self.calculator.get_or_insert_with(|| host.calculator());
        let surroundings = &mut Surroundings { host, statement, calculator };
        let begun = connection.begin_statement(describe(compiled, host), surroundings, patience);
        self.begun = begun.is_ok().then(|| compiled.outline.clone());
        match begun {
            Ok(()) if statement.writes() => self.run = Some(Run::of(statement, Kind::Write(None))),
            Ok(()) => {
                self.run = Some(Run::of(
                    statement,
                    Kind::Query(Accesses(host.page_accesses().wrapping_add(accesses))),
                ))
            }
            // Nothing has been changed. SQLite's own read will meet the same error, without a long wait.
            Err(Setback::Fatal(error)) if !matches!(error, Error::Unavailable(_)) => {}
            Err(Setback::Stale) => self.stale = Some(statement.id()),
            Err(setback) => {
                if let Setback::Unsupported(reason) = &setback {
                    connection.note_fallback(&compiled.outline, &reason.to_string());
                }
                self.heed(statement.id(), Err(setback));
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
        if let (Some(outline), Err(Setback::Unsupported(reason))) = (self.begun.take(), &ended) {
            connection.note_fallback(&outline, &reason.to_string());
        }
        self.heed(statement, ended);
    }

    fn abandon(&mut self, connection: &mut Connection) {
        if let Some(outline) = self.begun.take() {
            connection
                .note_fallback(&outline, "the connection was used for something else before it had ended");
        }
        self.heed(0, connection.abandon_statement());
    }

    fn heed(&mut self, statement: usize, outcome: Result<(), Setback>) {
        match outcome {
            Err(Setback::Fatal(error)) => self.fatal = Some(error),
            Err(Setback::Unsupported(reason @ (Unsupported::TooLong | Unsupported::Mismatch))) => {
                self.programs.note_failure(statement, &reason);
            }
            _ => {}
        }
    }
}

fn describe<'a>(compiled: &'a Compiled, host: &Host) -> pagefold_client::Statement<'a> {
    pagefold_client::Statement {
        program: &compiled.program,
        fingerprint: compiled.fingerprint,
        is_autocommit: host.autocommit(),
        answers_early: purpose::needs_exclusive(host),
    }
}

/// A long value could make its changes too many to go as rows.
fn may_be_guaranteed(statement: Statement<'_>, connection: &Connection) -> bool {
    let length = |value| match value {
        Value::Text(bytes) | Value::Blob(bytes) => bytes.len(),
        Value::Unknown => LONGEST_GUARANTEED,
        Value::Null | Value::Integer(_) | Value::Real(_) => 0,
    };
    connection.may_write(Purpose::Write)
        && statement.sql().is_some_and(|text| {
            connection.expects_guarantee(sql::fingerprint(text))
                && text.len() + statement.parameters().map(length).sum::<usize>() <= LONGEST_GUARANTEED
        })
}
