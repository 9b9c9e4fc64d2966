//! One SQLite connection, which runs a caller's statements and says truly what came of each.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagefold_sqlite::pagefold_take_commits;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Error, OpenFlags, Statement, ffi};
use serde::Serialize;
use serde_json::json;

use crate::alarm::{Alarm, Alarms};
use crate::answer::{Room, Rows, json};
use crate::confinement;
use crate::counters::{self, Counters, Counts};
use crate::failure::{Failure, Kind};
use crate::memory::{self, Account, Charging};
use crate::pragmas::Pragmas;
use crate::request::Arguments;
use crate::verb::{Verb, begins_with};

const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
const CACHED_STATEMENTS: usize = 64;
/// A longer statement is not cached, and a longer message is cut.
const LONG_TEXT: usize = 4096;

const CHANGES: [&str; 5] = ["insert", "update", "delete", "replace", "with"];
/// Like those, these do nothing as they are prepared. A pragma does.
const CACHEABLE: [&str; 8] =
    ["select", "values", "begin", "commit", "end", "rollback", "savepoint", "release"];

pub struct Connection {
    /// `None` only while it is dropped.
    db: Option<rusqlite::Connection>,
    account: Arc<Account>,
    alarm: Arc<Alarm>,
    counters: Counters,
    /// Whether the authorizer has refused anything in this statement.
    has_refused: Arc<AtomicBool>,
    /// Whether its caller has begun a transaction, and has not ended it.
    is_in_transaction: Cell<bool>,
    /// What has made SQLite leave that transaction. It is repeated until the caller ends that too.
    standing_failure: RefCell<Option<Failure>>,
    /// How many transactions it has saved, or may have.
    commits: Cell<u64>,
}

/// A moment between transactions, to which one that has lost can go back.
pub struct Mark {
    counts: Counts,
    commits: u64,
    pragmas: Option<Pragmas>,
}

/// While this lives the connection has a request's time, and its tenant's memory.
pub struct Working {
    alarm: Arc<Alarm>,
    _charging: Charging,
}

impl Connection {
    pub fn open(
        uri: &str,
        may_write: bool,
        account: &Arc<Account>,
        alarms: &Alarms,
    ) -> Result<Self, Failure> {
        let _charging = account.charging();
        let access =
            if may_write { OpenFlags::SQLITE_OPEN_READ_WRITE } else { OpenFlags::SQLITE_OPEN_READ_ONLY };
        let open = || {
            let flags = access | OpenFlags::SQLITE_OPEN_URI | OpenFlags::SQLITE_OPEN_NO_MUTEX;
            let mut db = rusqlite::Connection::open_with_flags(uri, flags)?;
            db.busy_timeout(BUSY_TIMEOUT)?;
            db.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
            Ok((confinement::confine(&mut db)?, Counters::install(&db)?, db))
        };
        // The error's text has the URI, and so the token.
        let (has_refused, counters, db) = open().map_err(|error: Error| match extended_code(&error) {
            Some(ffi::SQLITE_NOMEM) => account.exhausted(),
            _ => Kind::Unavailable.because("the database could not be opened; try again"),
        })?;
        let alarm = alarms.add(&db);
        Ok(Self {
            db: Some(db),
            account: account.clone(),
            alarm,
            counters,
            has_refused,
            is_in_transaction: false.into(),
            standing_failure: None.into(),
            commits: 0.into(),
        })
    }

    fn db(&self) -> &rusqlite::Connection {
        self.db.as_ref().expect("it is open")
    }

    pub fn work_until(&self, deadline: Instant) -> Working {
        self.alarm.set(Some(deadline));
        Working { alarm: self.alarm.clone(), _charging: self.account.charging() }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction.get()
    }

    pub fn may_have_saved(&self) -> bool {
        self.commits.get() > 0
    }

    pub fn take_has_read(&self) -> bool {
        counters::take_has_read(self.db())
    }

    /// Whether it has saved anything since this was last called, or may have.
    fn count_commits(&self) -> bool {
        let commits = pagefold_take_commits();
        self.commits.update(|before| before + u64::from(commits));
        commits > 0
    }

    /// `None` if there would be no way back.
    pub fn mark(&self, may_set_pragmas: bool) -> Option<Mark> {
        let pragmas = may_set_pragmas.then(|| Pragmas::of(self.db())).transpose().ok()?;
        Some(Mark { counts: self.counters.get(self.db()), commits: self.commits.get(), pragmas })
    }

    /// After a busy error. Whether other writers were its cause, and nothing has been saved since the mark.
    pub fn has_lost_since(&self, mark: &Mark) -> bool {
        self.commits.get() == mark.commits && self.ask("pagefold_hindrance").is_empty()
    }

    /// Rolls back, and says whether that has worked.
    pub fn go_back_to(&mut self, mark: &Mark) -> bool {
        let db = self.db();
        let has_ended = db.is_autocommit() || db.execute_batch("ROLLBACK").is_ok() && db.is_autocommit();
        let is_back = has_ended && mark.pragmas.as_ref().is_none_or(|it| it.put_back(db).is_ok());
        if is_back {
            self.counters.set(db, mark.counts);
            self.end_failure();
        } else if has_ended {
            self.let_stand(&Kind::Busy.because("the transaction has lost a conflict"));
        }
        is_back
    }

    /// Remembers a failure, if it has taken SQLite out of the caller's transaction. Later statements would be saved alone.
    fn let_stand(&mut self, failure: &Failure) {
        if self.standing_failure.get_mut().is_some() {
            // This ends what was begun for a `ROLLBACK` that has not run.
            _ = self.db().execute_batch("ROLLBACK");
        } else if self.is_in_transaction() && self.db().is_autocommit() {
            let words =
                format!("this was not run, since its transaction has failed; roll back: {}", failure.message);
            self.standing_failure.replace(Some(failure.kind.because(words)));
        }
    }

    fn end_failure(&mut self) {
        (self.standing_failure, self.is_in_transaction) = (None.into(), false.into());
    }

    /// Fails if a failure stands. It ends where the caller ends that transaction, or begins another.
    fn pass_failure(&mut self, sql: &str) -> Result<(), Failure> {
        let Some(failure) = self.standing_failure.get_mut().clone() else { return Ok(()) };
        match Verb::of(sql) {
            Verb::Other => Err(failure),
            Verb::Commit => {
                self.end_failure();
                Err(failure)
            }
            Verb::Begin => Ok(()),
            // SQLite would complain of having nothing to roll back.
            Verb::Rollback => self.db().execute_batch("BEGIN").map_err(|error| self.explain(&error)),
        }
    }

    /// `room` is for the answer.
    pub fn execute(
        &mut self,
        sql: &str,
        arguments: &Arguments,
        wants_rows: bool,
        room: &mut Room,
    ) -> Result<Rows, Failure> {
        let is_cacheable = begins_with(sql, &CACHEABLE) || begins_with(sql, &CHANGES);
        self.pass_failure(sql)?;
        self.attempt(sql, |this| {
            let mut run = |statement: &mut Statement<'_>| {
                bind(statement, arguments)?;
                this.run(statement, begins_with(sql, &CHANGES), wants_rows, room)
            };
            match is_cacheable && sql.len() < LONG_TEXT {
                true => run(&mut *this.db().prepare_cached(sql)?),
                false => run(&mut this.db().prepare(sql)?),
            }
        })
    }

    /// Runs the statements of a script up to the first that fails.
    pub fn execute_all(&mut self, script: &str, room: &mut Room) -> Result<(), Failure> {
        self.pass_failure(script)?;
        self.attempt(script, |this| {
            // SQLite would copy the rest of a text that has no NUL, for each statement.
            let script = format!("{script}\0");
            let mut statements = rusqlite::Batch::new(this.db(), &script);
            while let Some(mut statement) = statements.next()? {
                this.check_time()?;
                let used = room.used();
                this.run(&mut statement, false, false, room)?;
                room.go_back_to(used);
                // It is known to be saved, and casts no doubt on a later failure.
                this.count_commits();
            }
            Ok(())
        })
    }

    /// Hrana's `DescribeResult`.
    pub fn describe(&mut self, sql: &str, room: &mut Room) -> Result<String, Failure> {
        self.attempt(sql, |this| {
            // Preparing alone would go by the schema that an earlier request has read.
            this.db().execute_batch("SELECT 1 FROM sqlite_schema LIMIT 0")?;
            let statement = this.db().prepare(sql)?;
            let parameters =
                (1..=statement.parameter_count()).map(|at| json!({"name": statement.parameter_name(at)}));
            let description = json(&json!({
                "params": Vec::from_iter(parameters),
                "cols": columns(&statement),
                "is_explain": statement.is_explain() != 0,
                "is_readonly": statement.readonly(),
            }));
            room.take_for_result(&description)?;
            Ok(description)
        })
    }

    fn check_time(&self) -> Result<(), Failure> {
        match self.alarm.is_due() {
            true => Err(Kind::TooSlow.because("the request has had its time, and was stopped")),
            false => Ok(()),
        }
    }

    /// Every use of a caller's SQL goes through here, where a failure that follows a commit becomes an unknown outcome.
    fn attempt<T>(&mut self, sql: &str, work: impl FnOnce(&Self) -> Result<T, Fault>) -> Result<T, Failure> {
        self.check_time()?;
        if sql.contains('\0') {
            return Err(Kind::Invalid
                .because("SQLite would ignore the SQL after its NUL; pass such text as an argument"));
        }
        pagefold_take_commits();
        self.has_refused.store(false, Relaxed);
        let heeding = memory::heed(&self.alarm);
        let result = work(self);
        drop(heeding);
        let has_saved = self.count_commits();
        result.map_err(|fault| {
            let failure = match fault {
                Fault::Ours(failure) => failure,
                Fault::Sqlite(error) => self.explain(&error),
            };
            let is_constraint = failure.kind == Kind::Sqlite(ffi::SQLITE_CONSTRAINT as u8);
            self.let_stand(&failure);
            // `OR FAIL` saves the rows before the one that breaks a constraint.
            match has_saved && !is_constraint && failure.kind != Kind::Unknown {
                true => Failure::unknown(failure.message),
                false => failure,
            }
        })
    }

    fn run(
        &self,
        statement: &mut Statement<'_>,
        may_change: bool,
        wants_rows: bool,
        room: &mut Room,
    ) -> Result<Rows, Fault> {
        let result = self.step_through(statement, may_change, wants_rows, room);
        let is_commit = || statement.expanded_sql().is_some_and(|sql| Verb::of(&sql) == Verb::Commit);
        // A caller ends its transaction by a `COMMIT` that fails, too.
        if result.is_ok() || !self.db().is_autocommit() || self.is_in_transaction() && is_commit() {
            self.is_in_transaction.set(!self.db().is_autocommit());
        }
        result.inspect(|_| _ = self.standing_failure.take())
    }

    fn step_through(
        &self,
        statement: &mut Statement<'_>,
        may_change: bool,
        wants_rows: bool,
        room: &mut Room,
    ) -> Result<Rows, Fault> {
        let (mut answer, writes) = (Rows::default(), !statement.readonly());
        // Nothing may fail once a write has ended. Only a change of the schema meanwhile can make this too little.
        answer.columns = json(&columns(statement));
        room.take_for_result(&answer.columns)?;
        let preparations = statement.get_status(rusqlite::StatementStatus::RePrepare);
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            if wants_rows && let Err(failure) = answer.push(row, room) {
                // A reset would save a write that has `RETURNING`. An interrupted step undoes it.
                self.alarm.ring();
                _ = rows.next();
                return Err(failure.into());
            }
        }
        drop(rows);
        if statement.get_status(rusqlite::StatementStatus::RePrepare) != preparations {
            answer.columns = json(&columns(statement));
        }
        if writes && may_change {
            self.counters.note_change();
            (answer.changes, answer.rowid) = (self.db().changes(), Some(self.db().last_insert_rowid()));
        }
        Ok(answer)
    }

    fn explain(&self, error: &Error) -> Failure {
        let mut message = match error {
            Error::Empty => "there is no statement in that SQL".into(),
            Error::MultipleStatement => "send one statement at a time, or a sequence".into(),
            Error::SqlInputError { msg, .. } => msg.clone(),
            error => error.to_string(),
        };
        message.truncate(message.floor_char_boundary(LONG_TEXT));
        let Some(code) = extended_code(error) else { return Kind::Invalid.because(message) };
        let kind = Kind::Sqlite(code as u8);
        // The extension's own words for what SQLite can only name.
        let with_reason =
            || [message.clone(), self.ask("pagefold_error")].join(": ").trim_end_matches(": ").to_owned();
        match code & 0xff {
            _ if code == ffi::SQLITE_IOERR_FSYNC => Failure::unknown(self.ask("pagefold_error")),
            ffi::SQLITE_INTERRUPT if let Err(late) = self.check_time() => late,
            ffi::SQLITE_NOMEM | ffi::SQLITE_ERROR
                if self.alarm.is_starving()
                    && let Err(late) = self.check_time() =>
            {
                late
            }
            ffi::SQLITE_NOMEM => self.account.exhausted(),
            ffi::SQLITE_BUSY => Kind::Busy.because(with_reason()),
            ffi::SQLITE_AUTH | ffi::SQLITE_ERROR if self.has_refused.load(Relaxed) => {
                kind.because(confinement::REFUSAL)
            }
            ffi::SQLITE_IOERR | ffi::SQLITE_CANTOPEN | ffi::SQLITE_AUTH | ffi::SQLITE_INTERRUPT => {
                kind.because(with_reason())
            }
            _ => kind.because(message),
        }
    }

    fn ask(&self, pragma: &str) -> String {
        self.db().pragma_query_value(None, pragma, |row| row.get(0)).unwrap_or_default()
    }
}

/// Closing rolls back, and frees every lock.
impl Drop for Connection {
    fn drop(&mut self) {
        let _charging = self.account.charging();
        self.alarm.set(None);
        self.db = None;
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        self.alarm.set(None);
    }
}

enum Fault {
    Ours(Failure),
    Sqlite(Error),
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        Self::Ours(failure)
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Sqlite(error)
    }
}

fn extended_code(error: &Error) -> Option<i32> {
    match error {
        Error::SqliteFailure(error, _) | Error::SqlInputError { error, .. } => {
            Some(error.extended_code.get())
        }
        _ => None,
    }
}

#[derive(Serialize)]
struct Column {
    name: String,
    decltype: Option<String>,
}

fn columns(statement: &Statement<'_>) -> Vec<Column> {
    let column = |it: rusqlite::Column<'_>| Column {
        name: it.name().into(),
        decltype: it.decl_type().map(Into::into),
    };
    statement.columns().map(column).collect()
}

/// Each parameter must get an argument, and each argument a parameter. A name goes before a place.
fn bind(statement: &mut Statement<'_>, Arguments { by_place, by_name }: &Arguments) -> Result<(), Fault> {
    let count = statement.parameter_count();
    let wrong = |why: String| Err(Kind::Invalid.because(why).into());
    if by_place.len() > count {
        return wrong(format!(
            "the statement has {count} parameters, and was given {} arguments",
            by_place.len()
        ));
    }
    let mut values = Vec::from_iter((0..count).map(|at| by_place.get(at)));
    for named in by_name {
        let mut is_used = false;
        for sign in ["", ":", "@", "$"] {
            if let Some(place) = statement.parameter_index(&format!("{sign}{}", named.name))? {
                (values[place - 1], is_used) = (Some(&named.value), true);
            }
        }
        if !is_used {
            return wrong(format!("the statement has no parameter named {:.100}", named.name));
        }
    }
    for (place, value) in (1..).zip(values) {
        let Some(value) = value else { return wrong(format!("parameter {place} has no argument")) };
        statement.raw_bind_parameter::<usize, _>(place, value.for_sqlite())?;
    }
    Ok(())
}
