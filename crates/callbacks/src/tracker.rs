//! Following each statement between two *cache flushes*, so that the client can validate it by its rows.
//!
//! A cache flush has SQLite write out its dirty pages and forget all but page 1. After that, every page that a statement
//! uses comes through `xRead`, and after the next one, every page that it changed has come through `xWrite`.
//!
//! The client may trust what happens between them only if that statement alone did it, and ran the program that was
//! followed. Whichever sign of that is missing, the statement counts as an ordinary use of pages. The signs are `hints`,
//! so the client holds them against what comes through the file.

use pagefold_transaction::Error;

use crate::{Hints, HostView, StatementView};

const CALLBACK_REPLACED: &str = "the trace callback was replaced in the middle of a transaction";

/// How many a statement has run if it has got no further than its check of the schema.
const SCHEMA_CHECK_STEPS: u32 = 2;

/// One file's watch over its connection's statements.
pub struct Tracker<H: HostView> {
    /// Its only way to what SQLite says of itself.
    pub hints: Hints,
    run: Option<Run<H>>,
    /// The statements that have been heard to start, and not to end, each with its count of opcodes by then.
    heard: Vec<(usize, u32)>,
    /// The last one that was heard to be reset, with its count of opcodes. A module may use pages as it then ends.
    being_reset: Option<(usize, u32)>,
    /// The statement that is about to find that the schema has changed.
    stale: Option<usize>,
    /// The statement that the trace callback is resetting.
    resetting: Option<usize>,
    /// Whether the statement that is ending has lost, and is about to be run again.
    is_rerun: bool,
}

/// A statement that has started, and has not been accounted for.
pub struct Run<H: HostView> {
    statement: usize,
    program: H::Program,
    kind: Kind,
    null_parameters: usize,
    /// Its counts from earlier runs.
    reprepares: u32,
    runs_before: u32,
    steps_before: u32,
    /// Whether the connection had no error as it began, so that any is news.
    began_without_error: bool,
    began_without_hook: bool,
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

/// What to tell the client of the statement that it has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// It is an ordinary use of pages after all.
    Abandon,
    /// Something else is using the connection while it is open.
    Overlap {
        /// Whether it is now part of a transaction, whose `COMMIT` can tell of a conflict.
        gives_up_lock: bool,
        /// Whether it is abandoned for that.
        abandons: bool,
    },
    /// The transaction is committing.
    Commit {
        /// The statement, if it has run as it was followed. Otherwise it is abandoned.
        statement: Option<usize>,
        /// If not, the transaction must go as pages.
        is_alone: bool,
    },
}

/// What to do between two statements, when SQLite can be asked to do things that come back to the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Tell the client this.
    Account(Account),
    /// Abandon the query, since SQLite has refused to tell of each page that it uses.
    AbandonUnheard,
    /// Flush the cache, and have the client take what the statement has done.
    Finish {
        /// Which.
        statement: usize,
        /// Its count of opcodes.
        steps: u32,
    },
    /// Plan it again, since it has lost and SQLite is about to run it again.
    Rerun,
    /// Plan it again, since SQLite is about to prepare it for a new schema.
    StartAgain {
        /// Whether the client had begun it, and must take that back.
        cancels: bool,
    },
    /// Flush the cache if the client would like that.
    EmptyCache,
}

impl<H: HostView> Run<H> {
    /// The program that was followed.
    pub fn program(&self) -> &H::Program {
        &self.program
    }

    /// Whether the application has done something since of which no trace tells: set a pre-update hook, which is shown
    /// whole rows, or opened a blob that has found no row, which leaves its error.
    fn is_disturbed(&self, host: &H) -> bool {
        self.began_without_error && host.has_failed_call()
            || self.began_without_hook && host.may_have_preupdate_hook()
    }

    /// Whether all that a statement has done since is one run of the program that was followed, with the same values.
    fn is_one_run_of(&self, statement: H::Statement<'_>) -> bool {
        let runs = statement.runs().wrapping_sub(self.runs_before);
        (self.statement, self.reprepares) == (statement.id(), statement.reprepares())
            && (runs == 1 || runs > 1 && H::has_routines(&self.program))
            && H::is_program_of(&self.program, statement)
            && self.null_parameters == statement.null_parameters()
    }
}

impl<H: HostView> Default for Tracker<H> {
    fn default() -> Self {
        Self {
            hints: Hints::default(),
            run: None,
            heard: Vec::new(),
            being_reset: None,
            stale: None,
            resetting: None,
            is_rerun: false,
        }
    }
}

/// A statement's way from its start to its account.
impl<H: HostView> Tracker<H> {
    /// Any statement is starting. One that runs inside another spoils that one's account.
    pub fn note_start(
        &mut self,
        host: &H,
        statement: H::Statement<'_>,
        is_nested: bool,
        is_predicate_locked: bool,
    ) -> Option<Account> {
        // A trigger is announced as a start of its statement.
        if is_nested && self.run.as_ref().is_some_and(|run| run.statement == statement.id()) {
            return None;
        }
        self.stale.take_if(|_| !is_nested);
        self.is_rerun = false;
        // One that was expected to run again may never have.
        self.heard.retain(|(id, _)| is_nested || *id != statement.id());
        self.count_as_heard(statement);
        if is_nested || is_predicate_locked { self.note_overlap(host, is_predicate_locked) } else { None }
    }

    /// A statement's start is being told, perhaps first to a callback of the application's, which may read pages.
    pub fn count_as_heard(&mut self, statement: H::Statement<'_>) {
        if !self.has_heard(statement) {
            self.heard.push((statement.id(), statement.steps()));
        }
    }

    /// Accounts for the statement before the one that is starting.
    pub fn settle_last_run(&mut self, host: &H) -> Option<Next> {
        Some(match self.run.take()? {
            Run { statement, kind: Kind::Reset { steps, accesses }, .. }
                if accesses == self.hints.page_accesses(host) =>
            {
                Next::Finish { statement, steps }
            }
            _ => Next::Account(Account::Overlap { gives_up_lock: false, abandons: true }),
        })
    }

    /// Notes how a statement stands as its program is about to be followed.
    pub fn prepare(&mut self, statement: H::Statement<'_>, program: H::Program) -> Run<H> {
        Run {
            statement: statement.id(),
            program,
            kind: Kind::Opening,
            null_parameters: statement.null_parameters(),
            reprepares: statement.reprepares(),
            runs_before: statement.runs(),
            steps_before: self.hints.steps(statement),
            began_without_error: false,
            began_without_hook: false,
        }
    }

    /// That statement is about to take the transaction's snapshot.
    pub fn await_snapshot(&mut self, run: Run<H>) {
        self.run = Some(run);
    }

    /// Its program, while that is so.
    pub fn opening(&self) -> Option<&H::Program> {
        self.run.as_ref().filter(|run| matches!(run.kind, Kind::Opening)).map(Run::program)
    }

    /// SQLite has taken a snapshot. Returns that statement, if it is the one that has.
    pub fn note_snapshot<'a>(&mut self, host: &'a H) -> Option<(Run<H>, H::Statement<'a>)> {
        let run = self.run.take().filter(|run| matches!(run.kind, Kind::Opening))?;
        let statement = host.only_running().filter(|running| run.is_one_run_of(*running))?;
        Some((run, statement))
    }

    /// The client has begun it. `accesses` is how many pages SQLite will use on its own account before the statement does.
    pub fn note_begun(&mut self, host: &H, statement: H::Statement<'_>, run: Run<H>, accesses: u32) {
        let kind = match statement.writes() {
            true => Kind::Write(None),
            false => Kind::Query(Accesses(self.hints.page_accesses(host).wrapping_add(accesses))),
        };
        self.run = Some(Run {
            kind,
            began_without_error: !host.has_failed_call(),
            began_without_hook: !host.may_have_preupdate_hook(),
            ..run
        });
    }

    /// The client has found that SQLite is about to prepare it again for a new schema.
    pub fn note_stale(&mut self, statement: H::Statement<'_>) {
        self.stale = Some(statement.id());
    }

    /// Whether a statement is being followed.
    pub fn has_run(&self) -> bool {
        self.run.is_some()
    }

    /// What is being followed is that statement's run after it has next been prepared.
    pub fn expect_reprepare(&mut self) {
        self.run.iter_mut().for_each(|run| run.reprepares += 1);
    }

    /// The statement that is committing has lost, and SQLite has been told to run it again.
    pub fn expect_rerun(&mut self) {
        self.is_rerun = true;
    }

    /// A statement has a row for the application, or a blob has found its own. A write has by then done all of its work.
    pub fn note_row(
        &mut self,
        host: &H,
        statement: H::Statement<'_>,
        is_predicate_locked: bool,
    ) -> Option<Account> {
        match &mut self.run {
            Some(run) if run.is_disturbed(host) => self.note_overlap(host, is_predicate_locked),
            Some(Run { statement: own, kind: Kind::Opening | Kind::Query(_), .. })
                if *own == statement.id() =>
            {
                None
            }
            Some(Run { statement: own, kind: Kind::Write(at_first_row), .. }) if *own == statement.id() => {
                at_first_row.get_or_insert_with(|| self.hints.page_accesses(host));
                None
            }
            _ => self.note_overlap(host, is_predicate_locked),
        }
    }

    /// SQLite is about to use a page for a query or a blob, be it one from its cache.
    pub fn note_fetch(&mut self, host: &H, is_predicate_locked: bool) -> Option<Account> {
        let run = self.run.as_mut()?;
        if matches!(run.kind, Kind::Reset { .. }) || host.running().any(|it| it.id() != run.statement) {
            return self.note_overlap(host, is_predicate_locked);
        }
        if let Kind::Query(Accesses(expected)) = &mut run.kind {
            *expected = expected.wrapping_add(1);
        }
        None
    }

    /// A statement has run to its end, has failed, or is about to be reset.
    pub fn note_end(
        &mut self,
        host: &H,
        statement: H::Statement<'_>,
        hears_every_read: bool,
    ) -> Option<Next> {
        if std::mem::take(&mut self.is_rerun) {
            return Some(Next::Rerun);
        }
        if self.stale.take() == Some(statement.id()) {
            return Some(Next::StartAgain { cancels: false });
        }
        if self.has_failed_schema_check(statement) {
            // The schema has been loaded again with the same cookie. The statement stays heard for its second run.
            let was_planned = |run: &mut Run<H>| {
                run.statement == statement.id() && matches!(run.kind, Kind::Query(_) | Kind::Write(_))
            };
            return self.run.take_if(was_planned).map(|_| Next::StartAgain { cancels: true });
        }
        self.heard.retain(|(id, _)| *id != statement.id());
        let is_inside_a_reset = || host.running().any(|it| self.is_being_reset(it));
        if statement.is_running() && statement.answers_before_it_ends() && !is_inside_a_reset() {
            self.being_reset = Some((statement.id(), statement.steps()));
        }
        let Some(run) = self.run.take_if(|run| run.statement == statement.id()) else {
            return Some(Next::EmptyCache);
        };
        let steps = self.hints.steps(statement).wrapping_sub(run.steps_before);
        let accesses = self.hints.page_accesses(host);
        let was_alone = match run.kind {
            Kind::Opening | Kind::Reset { .. } => false,
            Kind::Query(Accesses(expected)) => accesses == expected,
            Kind::Write(at_first_row) => at_first_row.is_none_or(|then| accesses == then),
        };

        if !was_alone && matches!(run.kind, Kind::Query(_)) && !hears_every_read {
            Some(Next::AbandonUnheard)
        } else if !was_alone || run.is_disturbed(host) || !run.is_one_run_of(statement) {
            Some(Next::Account(Account::Abandon))
        } else if statement.is_running() {
            self.run = Some(Run { kind: Kind::Reset { steps, accesses }, ..run });
            None
        } else {
            Some(Next::Finish { statement: run.statement, steps })
        }
    }

    /// The transaction is committing.
    pub fn note_commit(&mut self, host: &H, is_predicate_locked: bool) -> Account {
        let (run, accesses) = (self.run.take(), self.hints.page_accesses(host));
        // A cursor that stays open keeps SQLite's cache, which must then hold pages that have really been committed.
        // Beside a predicate-locked statement none has been given a page.
        let is_alone = is_predicate_locked || host.only_running().is_some();
        // Committing uses page 1.
        let is_untouched = |since: u32| is_predicate_locked || accesses.wrapping_sub(since) <= 1;
        // A predicate-locked run was checked as it took its snapshot, and did all of its work before its first row. What
        // the application has done since must not turn it to pages, which are not locked. It may even have ended the
        // statement, and left the commit to another.
        let is_sound = |run: &Run<H>| {
            (is_predicate_locked
                || !run.is_disturbed(host) && host.running().any(|it| it.writes() && run.is_one_run_of(it)))
                && match run.kind {
                    Kind::Write(at_first_row) => at_first_row.is_none_or(is_untouched),
                    Kind::Reset { accesses, .. } => is_untouched(accesses),
                    Kind::Opening | Kind::Query(_) => false,
                }
        };
        Account::Commit {
            statement: run.filter(|run| is_alone && is_sound(run)).map(|run| run.statement),
            is_alone,
        }
    }

    /// No statement has the database open any more.
    pub(crate) fn note_idle(&mut self) {
        self.heard.clear();
        self.hints.shuffle();
    }

    pub(crate) fn forget_run(&mut self) {
        self.run = None;
    }

    /// Stops following a statement, and says whether there was one.
    pub(crate) fn spoil(&mut self) -> bool {
        self.run.take().is_some()
    }

    /// Something else is using the connection while a statement is open.
    pub fn note_overlap(&mut self, host: &H, is_predicate_locked: bool) -> Option<Account> {
        let gives_up_lock = !host.autocommit();
        Some(Account::Overlap {
            gives_up_lock,
            abandons: (gives_up_lock || !is_predicate_locked) && self.spoil(),
        })
    }

    fn is_being_reset(&self, statement: H::Statement<'_>) -> bool {
        self.being_reset == Some((statement.id(), statement.steps()))
    }

    fn has_heard(&self, statement: H::Statement<'_>) -> bool {
        self.heard.iter().any(|(id, _)| *id == statement.id())
    }

    /// Whether a statement that has just ended is about to be prepared again, and run with no word of that.
    fn has_failed_schema_check(&self, statement: H::Statement<'_>) -> bool {
        let at_start = statement.steps().wrapping_sub(SCHEMA_CHECK_STEPS);
        !statement.is_running() && statement.is_expired() && self.heard.contains(&(statement.id(), at_start))
    }
}

/// Pages that SQLite must not have, and resets that can't wait.
impl<H: HostView> Tracker<H> {
    /// SQLite is about to read a page. Fails if it must not.
    ///
    /// If the application has taken the trace callback, nothing will empty the cache again. A rollback to a savepoint
    /// could then leave outdated pages there, and the next write would get a less helpful error than this one.
    pub fn check_read(
        &mut self,
        host: &H,
        is_in_statement: bool,
        has_outlived_journal: bool,
    ) -> Result<(), Error> {
        if self.run.as_ref().is_some_and(|run| !matches!(run.kind, Kind::Write(None))) {
            // A count that is reset must be seen to fall, though it may have risen again by the statement's end.
            self.hints.page_accesses(host);
        }
        let is_accounted_for = match self.run.as_ref().map(|run| &run.kind) {
            None | Some(Kind::Write(None) | Kind::Query(_)) => is_in_statement,
            Some(_) => false,
        };
        let is_unheard =
            |it: H::Statement<'_>| it.sql().is_some() && !self.has_heard(it) && !self.is_being_reset(it);
        let is_at_risk = has_outlived_journal && !is_accounted_for && !host.autocommit();
        match is_at_risk && host.running().any(is_unheard) {
            true => Err(Error::Busy(CALLBACK_REPLACED.into())),
            false => Ok(()),
        }
    }

    /// Somebody wants a page while a statement has a predicate lock. Only that statement may have one, and only until its
    /// first row, by when it has done all of its work. Any other is kept out, unless this gives the lock up.
    /// That rests on no event.
    pub fn note_use_under_lock(&mut self, host: &H) -> Option<Account> {
        let is_own = |it: H::Statement<'_>| {
            self.run.as_ref().is_some_and(|run| run.statement == it.id()) && !it.may_be_at_a_row()
        };
        if host.only_running().is_some_and(is_own) { None } else { self.note_overlap(host, true) }
    }

    /// Whether the trace callback is resetting a statement, and so will know what becomes of the transaction.
    pub fn is_resetting(&self) -> bool {
        self.resetting.is_some()
    }

    /// Whether it is resetting this one.
    pub fn is_resetting_now(&self, statement: H::Statement<'_>) -> bool {
        self.resetting == Some(statement.id())
    }

    /// Whether the trace callback must itself reset a statement that is about to be reset.
    ///
    /// SQLite tells of a reset beforehand, and of nothing afterwards. Inside a transaction two things can't wait for the
    /// next event: a mark among the pages that the statement's cursors keep in the cache, and a rollback because a
    /// module has failed to flush.
    pub fn must_reset(&self, host: &H, statement: H::Statement<'_>, has_cached_mark: bool) -> bool {
        let is_marked =
            has_cached_mark && self.run.as_ref().is_some_and(|run| run.statement == statement.id());
        let may_flush = statement.answers_before_it_ends() && statement.sql().is_some();
        (is_marked || may_flush)
            && !host.autocommit()
            && statement.is_running()
            && statement.may_be_at_a_row()
    }

    /// Says which statement it is resetting, and returns the one that it was before.
    pub fn set_resetting(&mut self, statement: Option<usize>) -> Option<usize> {
        std::mem::replace(&mut self.resetting, statement)
    }
}
