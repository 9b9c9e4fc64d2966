//! One connection, used as a driver with good or bad habits would use it. Every call goes into the record.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rusqlite::trace::{TraceEvent, TraceEventCodes};
use rusqlite::{Connection, ffi};

use super::workload::{LAST_ID, Script};
use crate::pragma::pragma;
use crate::record::{Recorder, now};
use crate::sql::call::{Call, Kind, Output, Parameter};
use crate::sql::record::{Event, Reply};

/// What real drivers and applications do wrong. Each habit is drawn by itself, for the life of a connection.
struct Habits {
    /// Sends no `ROLLBACK` after a failed `COMMIT`, like Knex.
    never_rolls_back: bool,
    /// Sends a failed `COMMIT` again, as SQLite's documentation allows.
    repeats_commit: bool,
    /// Takes the first row of `RETURNING`, and ignores what finalizing it or closing a blob returns.
    hasty: bool,
    /// Goes on with a transaction after any error in it.
    carries_on: bool,
    /// Does other work between statements, for longer than a turn is kept at times.
    dawdles: bool,
    /// Sets a trace callback of its own, in place of any that the extension had set.
    traces: bool,
}

impl Habits {
    fn draw(rng: &mut Rng) -> Self {
        let mut has = || rng.u8(..3) == 0;
        Self {
            never_rolls_back: has(),
            repeats_commit: has(),
            hasty: has(),
            carries_on: has(),
            dawdles: has(),
            traces: has(),
        }
    }
}

pub struct Driver<'a> {
    db: Connection,
    habits: Habits,
    recorder: &'a mut Recorder,
    rng: Rng,
    last_id: i64,
}

impl<'a> Driver<'a> {
    pub fn new(mut db: Connection, recorder: &'a mut Recorder, mut rng: Rng) -> Result<Self> {
        db.busy_timeout(Duration::from_millis([0, 200, 2000, 5000][rng.usize(..4)]))?;
        db.set_prepared_statement_cache_capacity([0, 100, 100][rng.usize(..3)]);
        db.execute_batch("PRAGMA foreign_keys = ON")?;
        let habits = Habits::draw(&mut rng);
        if habits.traces {
            db.trace_v2(TraceEventCodes::SQLITE_TRACE_STMT, Some(|_: TraceEvent| {}))?;
            recorder.write(&Event::Traced)?;
        }
        Ok(Self { db, habits, recorder, rng, last_id: 0 })
    }

    /// Whether a transaction is open that the application knows nothing of.
    pub fn is_stuck(&self) -> bool {
        !self.db.is_autocommit()
    }

    /// Says whether the script seemed to save something. Fails only if the record cannot be written.
    pub fn play(&mut self, script: Script) -> Result<bool> {
        match script {
            Script::Statements(calls) => self.steps(calls, false).map(|wrote| wrote == Some(true)),
            Script::Transaction { begin, steps, commits } => {
                if self.call(Call::new(Kind::Begin, begin))?.error.is_some() {
                    return Ok(false);
                }
                match self.steps(steps, true)? {
                    Some(wrote) if commits => Ok(self.commit()? && wrote),
                    _ => self.roll_back().map(|()| false),
                }
            }
        }
    }

    /// Says whether a step changed rows, or nothing if the client gave up.
    fn steps(&mut self, steps: Vec<Call>, in_transaction: bool) -> Result<Option<bool>> {
        let mut wrote = false;
        for mut step in steps {
            if step.kind == Kind::Savepoint && self.db.is_autocommit() {
                // It would begin a transaction, which the record has no word for.
                continue;
            }
            if in_transaction && self.habits.dawdles {
                let longest = if self.rng.u8(..30) == 0 { 120 } else { 6 };
                thread::sleep(Duration::from_millis(self.rng.u64(..longest)));
            }
            step.hasty = self.habits.hasty && step.writes();
            let is_child = step.parameters.contains(&LAST_ID);
            for parameter in step.parameters.iter_mut().filter(|parameter| **parameter == LAST_ID) {
                *parameter = Parameter::Integer(self.last_id);
            }
            let output = self.call(step)?;
            self.last_id = output.id.filter(|_| !is_child).unwrap_or(self.last_id);
            wrote |= output.changes > 0;
            if output.error.is_some_and(|error| !error.is(ffi::SQLITE_CONSTRAINT)) && !self.habits.carries_on
            {
                return Ok(None);
            }
        }
        Ok(Some(wrote))
    }

    fn commit(&mut self) -> Result<bool> {
        for _ in 0..if self.habits.repeats_commit { 3 } else { 1 } {
            if self.call(Call::new(Kind::Commit, "COMMIT"))?.error.is_none() {
                return Ok(true);
            }
        }
        if !self.habits.never_rolls_back {
            self.roll_back()?;
        }
        Ok(false)
    }

    fn roll_back(&mut self) -> Result<()> {
        self.call(Call::new(Kind::Rollback, "ROLLBACK")).map(drop)
    }

    fn call(&mut self, call: Call) -> Result<Output> {
        self.recorder.write(&Event::Call(now(), call.clone()))?;
        let mut output = call.run(&self.db);
        let in_transaction = !self.db.is_autocommit();
        for error in output.error.iter_mut().chain(&mut output.ignored) {
            if !error.is(ffi::SQLITE_CONSTRAINT) {
                error.text += &format!(": {}", pragma(&self.db, "pagefold_error").unwrap_or_default());
            }
        }
        let version = pragma(&self.db, "pagefold_version").and_then(|version| version.parse().ok());
        // On a new connection the pragma asks for the newest version, so the clock is read after it.
        let end = now();
        self.recorder.write(&Event::Reply(Reply { output: output.clone(), in_transaction, version, end }))?;
        Ok(output)
    }
}
