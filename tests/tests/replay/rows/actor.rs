//! One connection, making random attempts and recording them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use fastrand::Rng;
use pagefold_tests::{Sql, connect};
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::trace::{TraceEvent, TraceEventCodes};
use rusqlite::{Rows, ffi};

use super::judge::{Attempt, Step, odd_sign};
use super::schema::Kind;
use super::session::{Answer, DEFER_KEYS, Operation, PURE, Query, Session};
use super::statements::{Author, Verb};
use super::{Focus, Ids, Stage, preupdate, savepoints};
use crate::record::{Counts, Place};
use crate::workload::pick;

/// The connection's own counts, and what they are called here.
const STATS: [(&str, &str); 8] = [
    ("commits", "commits"),
    ("row_commits", "commits as rows"),
    ("merges", "merges"),
    ("conflicts", "conflicts"),
    ("snapshot_moves", "snapshot moves"),
    ("row_statements", "statements as rows"),
    ("unvisited_pages", "pages that no dry run visited"),
    ("page_statements", "statements that fell back"),
];

pub struct Actor<'a> {
    stage: &'a Stage<'a>,
    number: usize,
    rng: Rng,
    /// The attempt that it is making.
    steps: Vec<Step>,
    /// How often its connection has committed.
    commits: u64,
    has_own_sign: bool,
    has_own_trace: bool,
    has_preupdate_hook: bool,
    has_temporary_table: bool,
    /// Whether it has done something that sends its connection's statements to pages for good.
    is_spoiled: bool,
    pub attempts: Vec<Attempt>,
    pub counts: Counts,
}

impl<'a> Actor<'a> {
    pub fn new(stage: &'a Stage<'a>, number: usize, rng: Rng) -> Self {
        let (steps, attempts, counts) = Default::default();
        Self {
            stage,
            number,
            rng,
            steps,
            commits: 0,
            has_own_sign: false,
            has_own_trace: false,
            has_preupdate_hook: false,
            has_temporary_table: false,
            is_spoiled: false,
            attempts,
            counts,
        }
    }

    /// Makes so many attempts, on one connection after another.
    pub fn act(&mut self, uri: &str, attempts: usize) {
        while self.attempts.len() < attempts {
            let mut session = self.open(uri);
            while self.attempts.len() < attempts && !(self.is_spoiled && self.rng.u32(..4) == 0) {
                self.attempt(&mut session);
            }
            STATS.into_iter().for_each(|(stat, what)| self.counts.add(what, session.db.stat(stat)));
        }
    }

    fn open(&mut self, uri: &str) -> Session {
        let (session, rng) = (Session::new(connect(uri).unwrap()), &mut self.rng);
        (self.commits, self.has_own_sign, self.has_own_trace, self.is_spoiled) = (0, false, false, false);
        session.db.run(&format!(
            "{}; PRAGMA secure_delete = {}; PRAGMA cache_size = {}; PRAGMA journal_mode = {}",
            self.stage.schema.pragmas,
            pick(rng, &["on", "off", "fast"]),
            pick(rng, &[1, 20, 2000, 2000, 2000]),
            pick(rng, &["delete", "delete", "truncate", "memory"]),
        ));
        self.has_temporary_table = rng.u32(..8) == 0;
        if self.has_temporary_table {
            session.db.run("CREATE TEMP TABLE scratch(x PRIMARY KEY) WITHOUT ROWID");
        }
        if self.stage.has_false_hints {
            session.db.run(&format!("PRAGMA pagefold_falsify_hints = {}", rng.u32(..)));
        }
        session.db.busy_timeout(Duration::from_millis(300)).unwrap();
        session
    }

    fn attempt(&mut self, session: &mut Session) {
        let last_insert_rowid = session.db.last_insert_rowid();
        let (outages, unvisited) = (self.stage.outages.load(SeqCst), session.db.stat("unvisited_pages"));
        if self.stage.focus == Focus::Merges {
            self.has_preupdate_hook = preupdate::set(&session.db, self.rng.u32(..8) == 0);
        }
        self.pause(1);
        match self.rng.u32(..1000) {
            _ if matches!(self.stage.focus, Focus::Savepoints(_)) => self.undo_writes(session),
            0..3 => self.change_schema(session),
            3..200 => {
                let is_append = self.stage.is_regular && self.rng.bool();
                let statement =
                    if is_append { self.write(session, Verb::Append) } else { self.statement(session) };
                self.run(session, statement)
            }
            _ => self.transaction(session),
        };
        session.end_attempt();
        let (version, commits) = (session.db.version(), session.db.stat("commits"));
        let is_saved = std::mem::replace(&mut self.commits, commits) < commits;
        let has_crashed = outages % 2 == 1 || self.stage.outages.load(SeqCst) != outages;
        self.hear_of_late_failure(session, is_saved, has_crashed, unvisited);
        let place = if is_saved { Place::Made(version) } else { Place::Read(version) };
        let (steps, number) = (std::mem::take(&mut self.steps), self.attempts.len());
        let attempt = Attempt { steps, place, actor: self.number, number, last_insert_rowid };
        // Only where it is needed, since to go on with the schema in memory is worth testing too.
        if attempt.touches_an_index() && self.stage.setup.contains("ANALYZE") {
            session.reload_statistics();
        }
        self.attempts.push(attempt);
    }

    /// A lone statement that is reset before its last row commits only then. If a crash makes that fail,
    /// the connection's next use must.
    fn hear_of_late_failure(&mut self, session: &Session, is_saved: bool, has_crashed: bool, unvisited: u64) {
        let [Step { operation: Operation::Run(query), answer, .. }] = &self.steps[..] else { return };
        let has_given_rows = query.is_edit() && !answer.rows.is_empty();
        // Such a page is validated too late for a statement that can't report a loss.
        assert!(
            !has_given_rows || session.db.stat("unvisited_pages") == unvisited,
            "{query:?} has read an unvisited page"
        );
        if has_given_rows && answer.is_busy() {
            // Only a crash may do that. It has been heard, but the file can't always tell that last step from a reset.
            assert!(has_crashed, "{query:?} has lost its rows: {}", session.db.text("PRAGMA pagefold_error"));
            let next_use = session.run(&Query::plain("PRAGMA user_version"));
            return assert!(matches!(next_use.error, None | Some(ffi::SQLITE_IOERR_LOCK)), "{next_use:?}");
        }
        if !query.is_edit() || answer.rows.len() < query.most_rows {
            return;
        }
        self.counts.add("commits at a reset", 1);
        if !is_saved && session.run(&Query::plain("PRAGMA user_version")).error.is_some() {
            assert!(
                has_crashed,
                "{query:?} has failed at its reset: {}",
                session.db.text("PRAGMA pagefold_error")
            );
            self.counts.add("crashes at a reset", 1);
            self.steps.clear();
        }
    }

    fn undo_writes(&mut self, session: &Session) -> Option<()> {
        savepoints::attempt(&self.stage.schema, &mut self.rng).into_iter().try_for_each(|query| {
            self.pause(2);
            self.run(session, query)
        })
    }

    /// These may have the database to themselves, so they don't pause.
    fn change_schema(&mut self, session: &Session) -> Option<()> {
        if self.rng.u32(..12) == 0 {
            return self.run(session, Query::plain("VACUUM"));
        }
        self.run(session, Query::plain("BEGIN"))?;
        if self.rng.bool() {
            let statement = self.statement(session);
            self.run_inside(session, statement)?;
        }
        for sql in
            self.stage.schema.change(!matches!(self.stage.ids, Ids::Ordered | Ids::Loose), &mut self.rng)
        {
            self.run(session, Query::plain(&sql))?;
            self.steps.last().filter(|step| step.answer.error.is_none())?;
        }
        self.run(session, Query::plain("COMMIT"))
    }

    /// Like the methods that it calls, it gives `None` if the attempt has been cut short.
    fn transaction(&mut self, session: &mut Session) -> Option<()> {
        let begin = pick(&mut self.rng, &["BEGIN IMMEDIATE", "BEGIN IMMEDIATE", "BEGIN", "SAVEPOINT t"]);
        self.run(session, kept(begin))?;
        let uses_savepoints = self.rng.u32(..4) == 0;
        let length = if self.rng.u32(..500) == 0 { 100 } else { pick(&mut self.rng, &[1, 1, 2, 2, 3, 4, 6]) };
        let length = length * (1 + u32::from(uses_savepoints));
        let appends_at = self.stage.is_regular.then(|| self.rng.u32(..length));
        for place in 0..length {
            self.pause(2);
            if appends_at == Some(place) {
                let statement = self.write(session, Verb::Append);
                self.run_inside(session, statement)?;
                continue;
            }
            match self.rng.u32(..1000) {
                0..6 => self.meddle(session),
                6..18 => self.use_blob(session, true)?,
                18..36 => self.under_cursor(session, None)?,
                36..42 => self.run_inside(session, Query::plain(DEFER_KEYS))?,
                42..52 => self.interrupt_a_query(session)?,
                52..100 if self.has_temporary_table => self.write_scratch(session)?,
                600.. if uses_savepoints => self.use_savepoint(session)?,
                300..360 if self.stage.focus == Focus::Merges => self.touch_and_take_back(session)?,
                // Its second run meets what its first has added.
                100..300 if self.stage.focus == Focus::Merges => {
                    let statement = self.statement(session);
                    self.run_inside(session, statement.clone())?;
                    self.run_inside(session, statement)?;
                }
                _ => {
                    let statement = self.statement(session);
                    self.run_inside(session, statement)?;
                }
            }
        }
        self.pause(1);
        let end = match (self.rng.u32(..20), begin) {
            (0, _) => "ROLLBACK",
            (_, "SAVEPOINT t") => "RELEASE t",
            _ => "COMMIT",
        };
        if self.rng.u32(..30) == 0 {
            self.under_cursor(session, Some(end))
        } else {
            self.run(session, kept(end))
        }
    }

    /// The pages that are played back may be those from before more than one of these statements.
    fn touch_and_take_back(&mut self, session: &Session) -> Option<()> {
        let savepoint_at = self.rng.u32(..3);
        for place in 0..3 {
            if place == savepoint_at {
                self.run_inside(session, kept("SAVEPOINT a"))?;
            }
            let statement = self.write(session, Verb::Touch);
            self.run_inside(session, statement)?;
        }
        self.run_inside(session, kept("ROLLBACK TO a"))
    }

    /// It must succeed, unless it is the first to meet a transaction that has failed.
    fn write_scratch(&mut self, session: &Session) -> Option<()> {
        let write = || session.run(&Query::plain("REPLACE INTO scratch VALUES (random() % 50)"));
        let answer = write();
        if answer.error.is_none() && answer.is_in_transaction {
            return Some(());
        }
        // The statement that meets a loss may be made busy, whatever it writes to. One that is interrupted may leave an empty
        // transaction in place of the lost one. Neither may take a write afterwards.
        let why = session.db.text("PRAGMA pagefold_error");
        let has_lost = answer.is_cut_short() && answer.is_in_transaction && write().error.is_some();
        let was_unheard = self.has_own_trace && why.contains("trace callback");
        let is_rolled_back = answer.error == Some(ffi::SQLITE_INTERRUPT) && !answer.is_in_transaction;
        let error = answer.error;
        // As for any other write: see `note`.
        if self.stage.has_false_hints && error == Some(ffi::SQLITE_READONLY) && answer.is_in_transaction {
            self.counts.add("writes that were refused unheard", 1);
            return None;
        }
        // `ROLLBACK TO` succeeds in a transaction that has lost, and leaves that for the next write to meet.
        let follows_rollback = self.steps.iter().any(|step| {
            step.answer.error.is_none()
                && matches!(&step.operation, Operation::Run(query) if query.sql.starts_with("ROLLBACK TO"))
        });
        let is_forbidden =
            answer.error == Some(ffi::SQLITE_READONLY) && self.with_hidden_failure(session, answer).is_busy();
        assert!(
            self.may_have_failed_unseen() && (is_rolled_back || is_forbidden || has_lost)
                || follows_rollback && (is_rolled_back || has_lost)
                || was_unheard && has_lost,
            "a local write has failed with {error:?}: {why}, after {:?}",
            self.steps
        );
        None
    }

    /// The name may be that of no savepoint, or of several.
    fn use_savepoint(&mut self, session: &Session) -> Option<()> {
        let verb = pick(&mut self.rng, &["SAVEPOINT", "SAVEPOINT", "ROLLBACK TO", "ROLLBACK TO", "RELEASE"]);
        let names: &[_] = if verb == "ROLLBACK TO" { &["a", "A", "a", "b", "t"] } else { &["a", "a", "b"] };
        let sql = format!("{verb} {}", pick(&mut self.rng, names));
        self.run_inside(session, kept(&sql))?;
        // These succeed in what stands in for a failed transaction, whatever SQLite would say. That is no answer to judge.
        let was_interrupted = self.steps.iter().any(|step| step.answer.error == Some(ffi::SQLITE_INTERRUPT));
        let answer = &mut self.steps.last_mut()?.answer;
        let has_failed = was_interrupted
            && answer.error.is_none()
            && session.run(&Query::plain("SELECT count(*) FROM t0")).is_cut_short();
        if has_failed {
            answer.error = Some(ffi::SQLITE_BUSY);
        }
        (!has_failed).then_some(())
    }

    fn interrupt_a_query(&mut self, session: &mut Session) -> Option<()> {
        let query = self.write(session, Verb::Select);
        let has_interrupted = Arc::new(AtomicBool::new(false));
        let flag = has_interrupted.clone();
        let interrupt = move || {
            flag.store(true, Relaxed);
            true
        };
        session.db.progress_handler(self.rng.i32(1..60), Some(interrupt)).unwrap();
        let mut answer = session.run(&query);
        session.db.progress_handler(0, None::<fn() -> bool>).unwrap();
        // That may be all that SQLite says if it is interrupted as it prepares the query. Any other such error is judged.
        if answer.error == Some(ffi::SQLITE_ERROR) && has_interrupted.load(Relaxed) && answer.rows.is_empty()
        {
            answer.error = Some(ffi::SQLITE_INTERRUPT);
        }
        self.note(Operation::Run(query), answer)
    }

    /// Does what an application may do to its connection at any time.
    fn meddle(&mut self, session: &mut Session) {
        let (db, choice) = (&mut session.db, self.rng.u32(..10));
        self.counts.add("changes to a connection", 1);
        self.is_spoiled = true;
        match choice {
            0..4 => {
                db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent<'_>| {})).unwrap();
                self.has_own_trace = true;
            }
            4 => db.authorizer(Some(|_: AuthContext<'_>| Authorization::Allow)).unwrap(),
            5 => {
                let refuse_pragmas = |context: AuthContext<'_>| match context.action {
                    AuthAction::Pragma { pragma_name: "function_list", .. }
                    | AuthAction::Pragma { pragma_name: "mmap_size", pragma_value: Some("1") } => {
                        Authorization::Deny
                    }
                    _ => Authorization::Allow,
                };
                db.authorizer(Some(refuse_pragmas)).unwrap();
            }
            6 => {
                db.create_scalar_function("sign", 1, PURE, odd_sign).unwrap();
                self.has_own_sign = true;
            }
            7 => db.create_collation("backwards", |left, right| right.cmp(left)).unwrap(),
            _ => db.run(pick(
                &mut self.rng,
                &["PRAGMA cache_spill = off", "PRAGMA mmap_size = 0", "PRAGMA shrink_memory"],
            )),
        }
    }

    /// Leaves a query open while it does something else, such as to end the transaction.
    fn under_cursor(&mut self, session: &Session, end: Option<&str>) -> Option<()> {
        let query = self.write(session, Verb::Select);
        let meanwhile = |cursor: &mut Rows<'_>| {
            self.counts.add("open cursors", 1);
            self.note(Operation::Open(query.clone()), Answer::default());
            let outcome = self.use_cursor(session, cursor, end);
            self.note(Operation::Close, Answer::default());
            outcome
        };
        session.with_cursor(&query, meanwhile)?
    }

    fn use_cursor(&mut self, session: &Session, cursor: &mut Rows<'_>, end: Option<&str>) -> Option<()> {
        self.note(Operation::Fetch(1), session.fetch(cursor, 1))?;
        let first = &self.steps.last()?.answer;
        let (is_open, has_been_ended) = (!first.rows.is_empty(), first.error == Some(ffi::SQLITE_INTERRUPT));
        self.pause(2);
        match (end, self.rng.u32(..5)) {
            (Some(end), _) => self.run(session, kept(end))?,
            (None, 0) => self.use_blob(session, false)?,
            (None, 1) => self.use_savepoint(session)?,
            (None, 2) => {}
            (None, _) => {
                let statement = self.statement(session);
                self.run_inside(session, statement)?;
            }
        }
        self.pause(2);
        if end.is_some() && is_open && self.rng.bool() {
            let query = self.write(session, Verb::Select);
            self.run(session, query)?;
        }
        let count = pick(&mut self.rng, &[0, 1, 50]);
        // After an error rusqlite gives no row and asks SQLite nothing, while the judge's cursor was never interrupted.
        if has_been_ended {
            return Some(());
        }
        let answer = session.fetch(cursor, count);
        // If SQLite was interrupted as it loaded the schema, it takes that for a change, and `ROLLBACK TO` ends all cursors.
        let was_interrupted = self.steps.iter().any(|step| step.answer.error == Some(ffi::SQLITE_INTERRUPT));
        let has_rolled_back = self.steps.last().is_some_and(|step| {
            step.answer.error.is_none()
                && matches!(&step.operation, Operation::Run(it) if it.sql.starts_with("ROLLBACK TO"))
        });
        if was_interrupted
            && has_rolled_back
            && answer.is_in_transaction
            && answer.error == Some(ffi::SQLITE_ABORT_ROLLBACK)
        {
            return Some(());
        }
        self.note(Operation::Fetch(count), answer)
    }

    fn use_blob(&mut self, session: &Session, may_write: bool) -> Option<()> {
        let with_rowids = self.stage.schema.tables.iter().filter(|table| table.kind != Kind::WithoutRowid);
        let Some(table) = self.rng.choice(with_rowids.collect::<Vec<_>>()) else { return Some(()) };
        let rowid = if self.rng.bool() { self.rng.i64(0..table.span) } else { table.newest.load(Relaxed) };
        let byte = (may_write && self.rng.bool()).then(|| self.rng.u8(..));
        let answer = self.with_hidden_failure(session, session.use_blob(&table.name, rowid, byte));
        self.note(Operation::Blob { table: table.name.clone(), rowid, byte }, answer)
    }

    fn statement(&mut self, session: &Session) -> Query {
        let has_sequences = self.stage.schema.has_sequences();
        let verb = match self.rng.u32(..300) {
            0..6 if has_sequences => Verb::ReadSequence,
            6 if has_sequences && !matches!(self.stage.ids, Ids::Ordered | Ids::Loose) => Verb::WriteSequence,
            _ => pick(&mut self.rng, self.stage.verbs),
        };
        self.write(session, verb)
    }

    fn write(&mut self, session: &Session, verb: Verb) -> Query {
        let Range { start, end } = self.stage.shapes;
        let end = if self.stage.is_regular && matches!(verb, Verb::Append) { start + 2 } else { end };
        let shape = self.rng.u64(start..end).wrapping_mul(16) + verb as u64;
        Author::new(&self.stage.schema, shape, &mut self.rng, session.db.last_insert_rowid()).write(verb)
    }

    fn run(&mut self, session: &Session, query: Query) -> Option<()> {
        let answer = self.with_hidden_failure(session, session.run(&query));
        self.note(Operation::Run(query), answer)
    }

    /// Whether the attempt has had an error that can hide its failure: an interruption, or a broken constraint.
    fn may_have_failed_unseen(&self) -> bool {
        let mut errors = self.steps.iter().filter_map(|step| step.answer.error);
        errors.any(|error| matches!(error & 0xff, ffi::SQLITE_INTERRUPT | ffi::SQLITE_CONSTRAINT))
    }

    /// With a trace callback of the application's, a failed transaction's writes are `SQLITE_READONLY` and its reads busy.
    fn with_hidden_failure(&self, session: &Session, answer: Answer) -> Answer {
        let has_failed = answer.error == Some(ffi::SQLITE_READONLY)
            && self.has_own_trace
            && self.may_have_failed_unseen()
            && session.run(&Query::plain("SELECT count(*) FROM t0")).is_busy();
        if has_failed { Answer { error: Some(ffi::SQLITE_BUSY), ..answer } } else { answer }
    }

    /// For a statement inside a transaction, which a conflict clause may roll back.
    fn run_inside(&mut self, session: &Session, query: Query) -> Option<()> {
        self.run(session, query).filter(|()| !session.db.is_autocommit())
    }

    fn note(&mut self, operation: Operation, mut answer: Answer) -> Option<()> {
        // A write that starts unheard can be stopped only by `query_only`. That too costs an attempt, and is no answer.
        if self.stage.has_false_hints && answer.error == Some(ffi::SQLITE_READONLY) {
            self.counts.add("writes that were refused unheard", 1);
            answer.error = Some(ffi::SQLITE_BUSY);
        }
        for edit in answer.edits.iter().filter(|edit| edit.is_insert) {
            for table in self.stage.schema.tables.iter().filter(|table| table.name == edit.table) {
                table.newest.fetch_max(edit.rowid, Relaxed);
            }
        }
        // An interruption can hide a busy error. The next statement is then interrupted too, and rolls back.
        let is_over = answer.is_busy() || answer.is_cut_short() && !answer.is_in_transaction;
        self.counts.add("rows shown to a pre-update hook", answer.old_rows.len() as u64);
        let Self { has_own_sign, has_preupdate_hook, .. } = *self;
        self.steps.push(Step { operation, answer, has_own_sign, has_preupdate_hook });
        (!is_over).then_some(())
    }

    fn pause(&self, one_in: u32) {
        self.stage.pauses.pause(self.number, one_in);
    }
}

fn kept(sql: &str) -> Query {
    Query { is_kept: true, ..Query::plain(sql) }
}
