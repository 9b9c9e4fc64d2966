//! One application thread: it draws requests, retries them as an application would, and counts.

use std::collections::HashMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rusqlite::ErrorCode;

use crate::Job;
use crate::db::Db;
use crate::draw::{Draw, Sizes, zipf_rank};
use crate::scenario::{Begin, Companion, Kind, Step, Stop};
use crate::tally::Tally;

const FIRST_BACKOFF: Duration = Duration::from_millis(1);
const LAST_BACKOFF: Duration = Duration::from_millis(64);
const OPEN_DATABASES: usize = 256;

pub(crate) struct Traffic<'a> {
    job: &'a Job,
    sizes: &'a [Sizes],
    kinds: Vec<Kind>,
    companion: Option<Companion>,
    /// Open connections, each with the time of its last use.
    pool: HashMap<usize, (Db, Instant)>,
    tally: Tally,
}

/// How one attempt ended.
enum Ending {
    Committed,
    NothingToDo,
    Busy,
    /// An I/O error before the commit.
    NotSaved,
    Unknown,
    Violation(String),
}

impl<'a> Traffic<'a> {
    pub fn connect(job: &'a Job, sizes: &'a [Sizes], as_companion: bool) -> anyhow::Result<Self> {
        let companion = job.scenario()?.companion.filter(|_| as_companion);
        let kinds = companion.map_or_else(|| job.kinds(), |companion| Ok(vec![companion.kind]))?;
        let pool = HashMap::from([(0, (job.open(0)?, Instant::now()))]);
        Ok(Self { job, sizes, kinds, companion, pool, tally: Tally::default() })
    }

    /// Runs from now until the job's duration after `start`, and counts what happens after `start`.
    pub fn run(mut self, start: Instant) -> anyhow::Result<Tally> {
        let end = start + self.job.duration;
        let mut warming = true;
        let mut due = Instant::now();
        loop {
            due = self.next_due(due);
            if due.max(Instant::now()) >= end {
                break;
            }
            sleep(due.saturating_duration_since(Instant::now()));
            if warming && Instant::now() >= start {
                warming = false;
                self.tally.wire = Default::default();
                self.count_wire(-1);
            }
            let number = zipf_rank(fastrand::f64(), self.sizes.len() as i64) as usize;
            let db = self.take_connection(number)?;
            self.serve(&db, number, due, start);
            self.pool.insert(number, (db, Instant::now()));
        }
        if !warming {
            self.count_wire(1);
        }
        if self.companion.is_none() {
            self.tally.commits_by_thread.push(self.tally.kinds.values().map(|counts| counts.commits).sum());
        }
        Ok(self.tally)
    }

    /// With a fixed rate, arrivals are a Poisson process that does not wait for slow requests.
    fn next_due(&self, last: Instant) -> Instant {
        match (self.companion, self.job.rate) {
            (Some(companion), _) => Instant::now() + companion.pause,
            (None, None) => Instant::now(),
            (None, Some(rate)) => {
                let mean_gap = (self.job.processes * self.job.threads) as f64 / rate;
                last + Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() * mean_gap)
            }
        }
    }

    fn count_wire(&mut self, sign: i64) {
        for (db, _) in self.pool.values() {
            self.tally.wire.add(db.wire(), sign);
        }
    }

    fn take_connection(&mut self, number: usize) -> anyhow::Result<Db> {
        if let Some((db, _)) = self.pool.remove(&number) {
            return Ok(db);
        }
        if self.pool.len() >= OPEN_DATABASES {
            let oldest = self.pool.iter().min_by_key(|(_, (_, used))| *used).map(|(&number, _)| number);
            if let Some((db, _)) = oldest.and_then(|number| self.pool.remove(&number)) {
                self.tally.wire.add(db.wire(), 1);
            }
        }
        self.job.open(number)
    }

    fn draw_kind(&self) -> Kind {
        let roll = fastrand::u32(..self.kinds.iter().map(|kind| kind.share).sum::<u32>());
        let mut passed = 0;
        let reaches_roll = |kind: &&Kind| {
            passed += kind.share;
            roll < passed
        };
        *self.kinds.iter().find(reaches_roll).expect("the roll is below the sum of the shares")
    }

    /// Tries one request until it ends or the run does.
    fn serve(&mut self, db: &Db, number: usize, due: Instant, start: Instant) {
        let end = start + self.job.duration;
        let kind = self.draw_kind();
        let arguments = Draw::new(fastrand::u64(..), self.sizes[number]);
        let counts = self.tally.kinds.entry(kind.name.into()).or_default();
        let ledger = self.tally.ledgers.entry(number).or_default();
        let mut backoff = FIRST_BACKOFF;
        loop {
            let ending = attempt(db, &kind, arguments.clone(), self.job.app_time);
            let measured = u64::from((start..end).contains(&Instant::now()));
            if !matches!(ending, Ending::NothingToDo) {
                counts.attempts += measured;
            }
            match ending {
                Ending::NothingToDo => return,
                Ending::Violation(what) => {
                    return self.tally.violation(format!("database {number}, {}: {what}", kind.name));
                }
                Ending::Committed => {
                    ledger.acknowledged += kind.change;
                    counts.commits += measured;
                    break;
                }
                Ending::Unknown => {
                    ledger.perhaps_up += kind.change.max(0);
                    ledger.perhaps_down -= kind.change.min(0);
                    self.tally.unknown += 1;
                    break;
                }
                Ending::Busy => counts.aborts += measured,
                Ending::NotSaved => self.tally.errors += 1,
            }
            if Instant::now() >= end {
                self.tally.unfinished += 1;
                break;
            }
            sleep(backoff.mul_f64(fastrand::f64()));
            backoff = LAST_BACKOFF.min(2 * backoff);
        }
        // A request that outlasts the run still shows in the latency, or starvation would look good.
        if Instant::now() >= start {
            counts.latency.record(due.elapsed());
        }
    }
}

fn attempt(db: &Db, kind: &Kind, mut arguments: Draw, app_time: Duration) -> Ending {
    let mut may_have_saved = false;
    let mut transact = || -> Step {
        match kind.begin {
            Begin::Read | Begin::Deferred => db.change("BEGIN", [])?,
            Begin::Immediate => db.change("BEGIN IMMEDIATE", [])?,
            Begin::Autocommit => {
                may_have_saved = true;
                return (kind.body)(db, &mut arguments);
            }
        };
        let outcome = (kind.body)(db, &mut arguments);
        match outcome {
            Ok(()) if kind.writes() => {
                may_have_saved = true;
                sleep(app_time);
            }
            Ok(()) | Err(Stop::NothingToDo) => {}
            Err(_) => return outcome,
        }
        db.change("COMMIT", [])?;
        outcome
    };
    let outcome = transact();
    if !db.0.is_autocommit()
        && let Err(error) = db.change("ROLLBACK", [])
    {
        return Ending::Violation(format!("ROLLBACK failed: {error}"));
    }
    match outcome {
        Ok(()) => Ending::Committed,
        Err(Stop::NothingToDo) => Ending::NothingToDo,
        Err(wrong @ Stop::Wrong(_)) => Ending::Violation(wrong.to_string()),
        Err(Stop::Sqlite(error)) => match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy) => Ending::Busy,
            Some(ErrorCode::SystemIoFailure) if may_have_saved => Ending::Unknown,
            Some(ErrorCode::SystemIoFailure) => Ending::NotSaved,
            _ => Ending::Violation(error.to_string()),
        },
    }
}
