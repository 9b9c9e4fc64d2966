//! Runs planned transactions through SQLite, and records them.

use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Result, bail};
use jiff::Timestamp;
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};

use super::copy::Duplicate;
use super::workload::{Ending, Plan};
use super::{Orders, lists};
use crate::pragma::pragma;
use crate::record::{
    Answer, Effort, Event, Failure, Mode, Op, Outcome, Recorder, Request, Stamp, Transaction, Via, now,
};

pub struct Session {
    client: u32,
    orders: Orders,
    connection: Option<Connection>,
    /// Opening takes a fresh snapshot, so only a connection that is kept can be stale.
    stale_connection: Option<Connection>,
    recorder: Recorder,
    /// This process's standard error, where the extension says why it refused to open something.
    complaints: fs::File,
}

impl Session {
    pub fn new(orders: &Orders, client: u32) -> Result<Self> {
        Ok(Self {
            client,
            orders: orders.clone(),
            connection: None,
            stale_connection: None,
            recorder: Recorder::create(&orders.record, &format!("client-{client}"))?,
            complaints: fs::File::open(orders.log())?,
        })
    }

    /// Fails only if the record cannot be written.
    pub fn run(&mut self, plan: Plan) -> Result<Transaction> {
        let Plan { mode, ops, ending } = plan;
        let request = Request {
            client: self.client,
            database: self.orders.database.name().into(),
            region: self.orders.region,
            timeout: self.orders.timeout(),
            mode,
            ops,
            start: now(),
        };
        self.recorder.write(&Event::Request(request.clone()))?;
        let mut transaction = Transaction { request, answer: Answer::default() };
        match mode {
            Mode::Copy(via, original) => self.read_copy(&mut transaction, via, original)?,
            _ => self.transact(&mut transaction, ending)?,
        }
        transaction.answer.end = Some(now());
        self.recorder.write(&Event::Answer(transaction.answer.clone()))?;
        Ok(transaction)
    }

    fn transact(&mut self, transaction: &mut Transaction, ending: Ending) -> Result<()> {
        let mode = transaction.request.mode;
        let kept = self.place_for(transaction).and_then(Option::take);
        match kept.map_or_else(|| self.open(mode), Ok) {
            Ok(db) => {
                let maintains = transaction.request.ops.iter().any(|op| matches!(op, Op::Maintain(_)));
                let may_be_relayed = std::env::var_os("PAGEFOLD_RELAYS").is_some();
                let before =
                    (maintains || may_be_relayed || transaction.is_large()).then(|| effort(&db)).flatten();
                self.attempt(&db, transaction, ending)?;
                let reusable =
                    ending != Ending::Close && (db.is_autocommit() || db.execute_batch("ROLLBACK").is_ok());
                if let Some(before) = before
                    && let Some(after) = effort(&db)
                {
                    transaction.answer.effort = Effort {
                        locked_trees: after.locked_trees - before.locked_trees,
                        online_indexes: after.online_indexes - before.online_indexes,
                        relayed: after.relayed - before.relayed,
                        repeated_reads: after.repeated_reads - before.repeated_reads,
                    };
                }
                if reusable && let Some(place) = self.place_for(transaction) {
                    *place = Some(db);
                }
            }
            Err((error, complaint)) => fail(&mut transaction.answer, &error, false, &complaint),
        }
        Ok(())
    }

    /// Where the connection for such a transaction is kept between them, if it is.
    fn place_for(&mut self, transaction: &Transaction) -> Option<&mut Option<Connection>> {
        let place = if transaction.is_fresh() { &mut self.connection } else { &mut self.stale_connection };
        (!transaction.is_snapshot()).then_some(place)
    }

    fn read_copy(&mut self, transaction: &mut Transaction, via: Via, original: Stamp) -> Result<()> {
        let Some(&Op::Read(watched, _)) = transaction.request.ops.first() else {
            bail!("a copy's plan must begin with a read")
        };
        let copy = Duplicate::new(&self.orders, self.client, via);
        match copy.make(original.version, watched) {
            Ok(db) => {
                self.attempt(&db, transaction, Ending::Commit)?;
                // A copy has versions of its own, or none. Its reads stand for the original's.
                let answer = &mut transaction.answer;
                answer.saw = (!answer.reads.is_empty()).then_some(original);
                answer.committed = (answer.outcome == Outcome::Committed).then_some(original);
            }
            Err(error) => {
                let text = format!("{error:#}");
                let code =
                    if text.contains("nothing was saved") { ffi::SQLITE_BUSY } else { ffi::SQLITE_CANTOPEN };
                transaction.answer.outcome = Outcome::Failed;
                transaction.answer.failure = Some(Failure { code, from_commit: false, text });
            }
        }
        Ok(())
    }

    fn open(&mut self, mode: Mode) -> Result<Connection, (rusqlite::Error, String)> {
        // One thread at a time, or it could take the other's complaint for its own.
        static OPENING: Mutex<()> = Mutex::new(());
        let _turn = OPENING.lock();
        _ = io::copy(&mut self.complaints, &mut io::sink());
        self.connect(mode).map_err(|error| (error, io::read_to_string(&self.complaints).unwrap_or_default()))
    }

    fn connect(&self, mode: Mode) -> rusqlite::Result<Connection> {
        let past = match mode {
            Mode::AtVersion(version) => format!("&version={version}"),
            Mode::AtTime(time) => format!("&at={:.6}", Timestamp::from_microsecond(time).unwrap_or_default()),
            Mode::Stale(staleness) => format!("&mode=ro&staleness={staleness}us"),
            _ => String::new(),
        };
        // Without the create flag, a database that the cluster has lost is an error and not an empty one.
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_URI;
        let db = Connection::open_with_flags(format!("{}{past}", self.orders.uri()), flags)?;
        db.busy_timeout(Duration::from_millis([2000, 0, 200][self.client as usize % 3]))?;
        Ok(db)
    }

    fn attempt(&mut self, db: &Connection, transaction: &mut Transaction, ending: Ending) -> Result<()> {
        let Transaction { request, answer } = transaction;
        let autocommit = request.mode == Mode::Autocommit;
        if !autocommit {
            let begin = if request.mode == Mode::Immediate { "BEGIN IMMEDIATE" } else { "BEGIN" };
            if let Err(error) = db.execute_batch(begin).and_then(|()| steps(db, &request.ops, answer)) {
                fail(answer, &error, false, &explanation(db));
                return Ok(());
            }
            if matches!(ending, Ending::Rollback | Ending::Close) {
                return Ok(());
            }
        }
        self.recorder.write(&Event::Committing)?;
        let mut result =
            if autocommit { steps(db, &request.ops, answer) } else { db.execute_batch("COMMIT") };
        let busy =
            result.as_ref().is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy));
        if busy && ending == Ending::CommitTwice && !db.is_autocommit() {
            result = db.execute_batch("COMMIT");
        }
        match result {
            Ok(()) => (answer.outcome, answer.committed) = (Outcome::Committed, stamp(db)),
            Err(error) => fail(answer, &error, true, &explanation(db)),
        }
        Ok(())
    }
}

fn steps(db: &Connection, ops: &[Op], answer: &mut Answer) -> rusqlite::Result<()> {
    for (position, op) in ops.iter().enumerate() {
        match *op {
            Op::Append(key, element, pad) => lists::append(db, key, &[element], pad)?,
            Op::Undone(key, element, pad) => {
                db.execute_batch("SAVEPOINT undone")?;
                lists::append(db, key, &[element], pad)?;
                db.execute_batch("ROLLBACK TO undone; RELEASE undone")?;
            }
            Op::Read(from, to) | Op::Repack(from, to) => {
                let found = lists::read(db, from, to)?;
                answer.saw = stamp(db);
                let repacked = if matches!(op, Op::Repack(..)) { lists::repack(db, &found) } else { Ok(()) };
                answer.reads.push((position, found));
                repacked?;
            }
            Op::Wait(milliseconds) => thread::sleep(Duration::from_millis(milliseconds)),
            Op::Maintain(ref sql) => db.execute_batch(sql)?,
            Op::CheckIntegrity => lists::check_integrity(db)?,
            Op::ReadMigrations => {
                (answer.migrated, answer.saw) = (Some(lists::read_migrations(db)?), stamp(db))
            }
        }
    }
    Ok(())
}

/// Takes the interface at its word: every error but one means that nothing was saved.
fn fail(answer: &mut Answer, error: &rusqlite::Error, from_commit: bool, explanation: &str) {
    let code = error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.into());
    let unknown = from_commit && code == ffi::SQLITE_IOERR_FSYNC;
    answer.outcome = if unknown { Outcome::Unknown } else { Outcome::Failed };
    answer.failure = Some(Failure { code, from_commit, text: format!("{error}: {}", explanation.trim()) });
}

fn explanation(db: &Connection) -> String {
    pragma(db, "pagefold_error").unwrap_or_default()
}

fn effort(db: &Connection) -> Option<Effort> {
    serde_json::from_str(&pragma(db, "pagefold_stats")?).ok()
}

fn stamp(db: &Connection) -> Option<Stamp> {
    let version = pragma(db, "pagefold_version")?.parse().ok()?;
    let time = pragma(db, "pagefold_time")?.parse::<Timestamp>().ok()?.as_microsecond();
    Some(Stamp { version, time })
}
