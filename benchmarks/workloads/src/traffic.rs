//! One application process: its threads draw requests, retry them as an application would, and count.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use postgres::error::SqlState;
use rusqlite::ErrorCode;
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::db::Db;
use crate::draw::{Draw, Sizes, Writer, log_normal};
use crate::ids::Moment;
use crate::incidents::{Incident, SLOW};
use crate::lines::Lines;
use crate::pool::{Pool, Pooled};
use crate::scenario::{Begin, Companion, Kind, Step, Stop};
use crate::tally::{BANDS, Counts, Tally};
use crate::timeline::Timeline;

const FIRST_BACKOFF: Duration = Duration::from_millis(1);
const LAST_BACKOFF: Duration = Duration::from_millis(64);
/// The errors that mean to PostgreSQL's users what a busy error means to SQLite's.
const POSTGRES_BUSY: [SqlState; 3] =
    [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::T_R_DEADLOCK_DETECTED, SqlState::LOCK_NOT_AVAILABLE];
/// PostgreSQL 15.18 now and then fails a statement with this internal error, where many lock one parent row.
const POSTGRES_BUG: &str = "new multixact has more than one updating member";

/// What a process does in a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Role {
    /// The scenario's transactions, as the process with this place among the driver's.
    Application(usize),
    /// This one of [`Job::companions`].
    Companion(usize),
    /// See [`crate::past`].
    ReaderOfThePast,
}

pub(crate) struct Traffic<'a> {
    job: &'a Job,
    sizes: &'a [Sizes],
    kinds: Vec<Kind>,
    role: Role,
    companion: Option<Companion>,
    /// The numbers of its threads.
    writers: Range<usize>,
    pool: Pool,
    lines: Lines<Request>,
    /// When the last request that a thread took was due.
    last_due: Mutex<Option<Instant>>,
    timelines: Mutex<[Timeline; 2]>,
}

#[derive(Clone, Copy)]
struct Request {
    database: usize,
    kind: Kind,
    due: Instant,
}

/// How one attempt ended.
enum Ending {
    /// With the moment at which the commit was asked for.
    Committed(Moment),
    NothingToDo,
    Busy,
    /// An I/O error before the commit.
    NotSaved,
    Unknown,
    Violation(String),
}

impl Ending {
    /// Adds the words for it, if it is an error.
    fn explained_by(self, db: &Db) -> (Self, Option<String>) {
        let kind = match self {
            Self::Busy => "busy",
            Self::NotSaved => "I/O error",
            Self::Unknown => "unknown outcome",
            Self::Committed(_) | Self::NothingToDo | Self::Violation(_) => return (self, None),
        };
        (self, Some(db.last_failure().map_or(kind.into(), |why| format!("{kind}: {why}"))))
    }
}

impl<'a> Traffic<'a> {
    pub fn connect(job: &'a Job, sizes: &'a [Sizes], role: Role) -> anyhow::Result<Self> {
        let (companion, writers) = match role {
            Role::Application(place) => (None, place * job.threads..(place + 1) * job.threads),
            Role::Companion(place) => (Some(job.companions()?[place]), 0..1),
            Role::ReaderOfThePast => (None, 0..0),
        };
        let kinds = companion.map_or_else(|| job.kinds(), |companion| Ok(vec![companion.kind]))?;
        let pool = Pool::new(job.connections);
        pool.give_back(pool.take(job, 0, false)?, &mut Default::default());
        let (last_due, timelines) = Default::default();
        let lines = Lines::new(job.threads_per_database.unwrap_or(job.threads));
        Ok(Self { job, sizes, kinds, role, companion, writers, pool, lines, last_due, timelines })
    }

    /// Runs from now until the job's duration after `start`, and counts what happens after `start`.
    pub fn run(self, start: Instant) -> anyhow::Result<Tally> {
        if let (Role::ReaderOfThePast, Some(pause)) = (self.role, self.job.past_reads) {
            seed_afresh();
            return Ok(crate::past::read(self.job, pause, start));
        }
        let mut total = Tally::default();
        thread::scope(|scope| {
            let this = &self;
            let spawn = |writer| scope.spawn(move || this.work(writer, start));
            let running: Vec<_> = self.writers.clone().map(spawn).collect();
            for thread in running {
                total.add(thread.join().map_err(|_| anyhow!("a thread panicked"))??);
            }
            anyhow::Ok(())
        })?;
        self.pool.close(&mut total.wire);
        if self.companion.is_none() {
            total.timelines = self.timelines.into_inner().expect("no holder panics");
        }
        Ok(total)
    }

    fn work(&self, writer: usize, start: Instant) -> anyhow::Result<Tally> {
        seed_afresh();
        let mut tally = Tally::default();
        let mut by_database = HashMap::new();
        loop {
            let due = self.next_due(start);
            if due.max(Instant::now()) >= start + self.job.duration {
                break;
            }
            sleep(due.saturating_duration_since(Instant::now()));
            let (database, kind) = (self.job.draw_database(), self.draw_kind());
            let line = (database, kind.writes());
            let Some(first) = self.lines.join(line, Request { database, kind, due }) else { continue };
            let writer =
                by_database.entry(database).or_insert(Writer { number: writer as i64, ..Writer::default() });
            self.take_up(first, writer, start, &mut tally);
            while let Some(next) = self.lines.next(line) {
                if Instant::now() < start + self.job.duration {
                    self.take_up(next, writer, start, &mut tally);
                } else {
                    tally.unfinished += 1;
                    self.record_latency(next, start, &mut tally);
                }
            }
        }
        if self.companion.is_none() {
            tally.commits_by_thread.push(tally.kinds.values().map(|counts| counts.commits).sum());
        }
        Ok(tally)
    }

    fn take_up(&self, request: Request, writer: &mut Writer, start: Instant, tally: &mut Tally) {
        if self.is_late(request.due) {
            return tally.dropped += u64::from(request.due >= start);
        }
        let (mut connection, began) = (None, Instant::now());
        self.serve(&mut connection, request, writer, start, tally);
        if began.elapsed() >= SLOW && self.companion.is_none() {
            let incident =
                Incident::new(request.database, seconds_since(start), began.elapsed(), String::new());
            tally.incidents.note_slow(incident);
        }
        connection.into_iter().for_each(|it| self.pool.give_back(it, &mut tally.wire));
    }

    /// With a fixed rate, arrivals are a Poisson process that does not wait for slow requests.
    /// Each goes to the first thread that is free. The rate rises through the first half of the warm-up.
    fn next_due(&self, start: Instant) -> Instant {
        match (self.companion, self.job.rate) {
            (Some(companion), _) => Instant::now() + companion.pause,
            (None, None) => Instant::now(),
            (None, Some(rate)) => {
                let mut last = self.last_due.lock().expect("no holder panics");
                // Idle threads take arrivals that are far ahead, so the rate is that of the last one's time.
                let after = last.unwrap_or_else(Instant::now);
                let to_go = start.saturating_duration_since(after).div_duration_f64(self.job.warmup);
                let share = if to_go > 0.5 { (2.0 - 2.0 * to_go).max(0.1) } else { 1.0 };
                let middle = self.job.duration / 3..self.job.duration * 2 / 3;
                let surge = if middle.contains(&after.saturating_duration_since(start)) {
                    self.job.surge
                } else {
                    1.0
                };
                let mean_gap = self.job.processes as f64 / (rate * share * surge);
                let gap = Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() * mean_gap);
                *last.insert(after + gap)
            }
        }
    }

    fn is_late(&self, due: Instant) -> bool {
        self.job.deadline.is_some_and(|deadline| due.elapsed() > deadline)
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
    fn serve(
        &self,
        connection: &mut Option<Pooled>,
        Request { database: number, kind, due }: Request,
        writer: &mut Writer,
        start: Instant,
        tally: &mut Tally,
    ) {
        let end = start + self.job.duration;
        let named = writer.next.take().and_then(|name| self.kinds.iter().find(|kind| kind.name == name));
        let kind = named.copied().unwrap_or(kind);
        let request = Request { database: number, kind, due };
        let arguments = Draw::new(fastrand::u64(..), self.sizes[number], *writer);
        let app_time = self.job.app_time.mul_f64(log_normal(&mut fastrand::Rng::new(), self.job.app_spread));
        let mut backoff = FIRST_BACKOFF;
        loop {
            let began = Instant::now();
            let mut draw = arguments.clone();
            let opened =
                connection.take().map_or_else(|| self.pool.take(self.job, number, began >= start), Ok);
            let (ending, words) = match opened.map(|it| &connection.insert(it).db) {
                Ok(db) => attempt(db, &kind, &mut draw, app_time).explained_by(db),
                // The extension has given the reason on standard error.
                Err(error) => (Ending::NotSaved, Some(format!("{error:#}"))),
            };
            if let Some(words) = words {
                tally.incidents.note_error(Incident::new(
                    number,
                    seconds_since(start),
                    began.elapsed(),
                    words,
                ));
            }
            let change = kind.change + draw.change;
            let measured = u64::from((start..end).contains(&Instant::now()));
            if !matches!(ending, Ending::NothingToDo) {
                self.count(request, tally, |it| it.attempts += measured);
            }
            match ending {
                Ending::NothingToDo => {
                    return tally.nothing_to_do += measured * u64::from(self.companion.is_none());
                }
                Ending::Violation(what) => {
                    return tally.violation(format!("database {number}, {}: {what}", kind.name));
                }
                Ending::Committed(asked) => {
                    *writer = draw.writer;
                    for new in draw.new_ids {
                        tally.ids.record(number, new, asked);
                        writer.last_id = Some(new.id);
                    }
                    tally.ledgers.entry(number).or_default().acknowledged += change;
                    self.count(request, tally, |it| it.commits += measured);
                    break;
                }
                Ending::Unknown => {
                    let ledger = tally.ledgers.entry(number).or_default();
                    ledger.perhaps_up += change.max(0);
                    ledger.perhaps_down -= change.min(0);
                    tally.unknown += 1;
                    break;
                }
                Ending::Busy => {
                    self.count(request, tally, |it| it.aborts += measured);
                    if measured > 0 {
                        tally.until_busy.record(began.elapsed());
                    }
                }
                Ending::NotSaved => tally.errors += 1,
            }
            if Instant::now() >= end {
                tally.unfinished += 1;
                break;
            }
            if self.job.gives_up || self.is_late(due) {
                tally.dropped += measured;
                return;
            }
            sleep(backoff.mul_f64(fastrand::f64()));
            backoff = LAST_BACKOFF.min(2 * backoff);
        }
        self.record_latency(request, start, tally);
    }

    /// Notes something for a request's kind, and for its database's band.
    fn count(&self, Request { database, kind, .. }: Request, tally: &mut Tally, note: impl Fn(&mut Counts)) {
        note(tally.kinds.entry(kind.name.into()).or_default());
        if self.companion.is_none() {
            let band = BANDS.partition_point(|first| *first <= database) - 1;
            note(&mut tally.bands[band][usize::from(kind.writes())]);
        }
    }

    /// A request that outlasts the run still shows in the latency, or starvation would look good.
    fn record_latency(&self, request: Request, start: Instant, tally: &mut Tally) {
        let Request { database, kind, due } = request;
        if let Some(since_start) = Instant::now().checked_duration_since(start) {
            let (latency, apart) = (due.elapsed(), usize::from(self.job.apart.contains(&database)));
            self.count(request, tally, |it| it.latency.record(latency));
            self.timelines.lock().expect("no holder panics")[apart].record(
                since_start,
                kind.writes(),
                latency,
            );
        }
    }
}

/// The default seed is the time and the thread's number, which two workers that start together can share.
fn seed_afresh() {
    fastrand::seed(RandomState::new().hash_one(()));
}

/// It is negative during the warm-up.
pub(crate) fn seconds_since(start: Instant) -> f32 {
    start.elapsed().as_secs_f32() - start.saturating_duration_since(Instant::now()).as_secs_f32()
}

fn attempt(db: &Db, kind: &Kind, arguments: &mut Draw, app_time: Duration) -> Ending {
    let (mut may_have_saved, mut asked) = (false, Moment::now());
    let mut transact = || -> Step {
        if let Some(before) = kind.before {
            before(db, &mut arguments.clone())?;
        }
        if matches!(kind.begin, Begin::Autocommit | Begin::LoneRead) {
            may_have_saved = kind.writes();
            return (kind.body)(db, arguments);
        }
        db.begin(kind.begin)?;
        let outcome = (kind.body)(db, arguments);
        match outcome {
            Ok(()) if kind.writes() => {
                may_have_saved = true;
                sleep(app_time);
                asked = Moment::now();
            }
            Ok(()) | Err(Stop::NothingToDo) => {}
            Err(_) => return outcome,
        }
        db.commit()?;
        outcome
    };
    let outcome = transact();
    if let Err(error) = db.roll_back() {
        return Ending::Violation(format!("ROLLBACK failed: {error}"));
    }
    match outcome {
        Ok(()) => Ending::Committed(asked),
        Err(Stop::NothingToDo | Stop::Refused) => Ending::NothingToDo,
        Err(Stop::Raced) => Ending::Busy,
        Err(Stop::Postgres(error)) if error.code().is_some_and(|code| POSTGRES_BUSY.contains(code)) => {
            Ending::Busy
        }
        Err(Stop::Postgres(error))
            if error.as_db_error().is_some_and(|it| it.message().starts_with(POSTGRES_BUG)) =>
        {
            Ending::Busy
        }
        Err(wrong @ (Stop::Wrong(_) | Stop::Postgres(_))) => Ending::Violation(wrong.to_string()),
        Err(Stop::Sqlite(error)) => match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy) => Ending::Busy,
            Some(ErrorCode::SystemIoFailure) if may_have_saved => Ending::Unknown,
            Some(ErrorCode::SystemIoFailure) => Ending::NotSaved,
            _ => Ending::Violation(error.to_string()),
        },
    }
}
