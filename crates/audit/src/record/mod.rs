//! What clients sent and got back, and which faults were in force.
//!
//! Each client appends [`Event`]s to a file of its own, one line in one write, and announces a step
//! before taking it. So the record stays true when the process is killed.

mod commands;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::feature::Feature;
pub use commands::*;

/// Names a list.
pub type Key = u64;
/// A member of a list. No element is ever appended twice.
pub type Element = u64;
/// What one read returned.
pub type Lists = Vec<(Key, Vec<Element>)>;
/// A point or a length of time, in microseconds.
pub type Micros = i64;
/// How many clients share a process. Their numbers are next to each other.
pub const CLIENTS_PER_PROCESS: u32 = 3;
/// One second.
pub const SECOND: Micros = 1_000_000;
/// The default of `PAGEFOLD_TIMEOUT`.
pub const DEFAULT_TIMEOUT: Micros = 20 * SECOND;
/// How far a wrong clock is off, in seconds.
pub(crate) const SKEW: i32 = 600;
/// Commit times never go back, so collection rests for as long as an owner's clock was ahead. The commonest
/// of these faults is therefore a smaller one.
pub const OWNER_SKEW: i32 = 120;

/// The machine's monotonic clock, which all processes share and no fault changes.
pub fn now() -> Micros {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * SECOND + time.tv_nsec / 1000
}

/// One step of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Appends an element, beside this many bytes of padding.
    Append(Key, Element, usize),
    /// Appends inside a savepoint, and rolls back to it.
    Undone(Key, Element, usize),
    /// Reads every list from the first key to the second. Which lists are absent is checked too.
    Read(Key, Key),
    /// Reads likewise, then deletes the rows and stores the same lists in less space.
    Repack(Key, Key),
    /// Keeps the transaction open for this many milliseconds.
    Wait(u64),
    /// Runs SQL that changes no list, such as `VACUUM`.
    Maintain(String),
    /// Runs `PRAGMA integrity_check`.
    CheckIntegrity,
    /// Reads which migrations have been applied, and what they have left.
    ReadMigrations,
}

/// Which cluster a client uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Region {
    /// The one that a round begins with.
    #[default]
    First,
    /// The one that follows it, and is then promoted.
    Second,
}

/// Some of the counts of `PRAGMA pagefold_stats`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Effort {
    /// Transactions that kept other writers out of only their own tables.
    pub locked_trees: u64,
    /// Indexes that were built while others could write their tables.
    pub online_indexes: u64,
    /// Requests that a relay answered.
    pub relayed: u64,
    /// Reads that were repeated elsewhere, since a relay was silent.
    pub repeated_reads: u64,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// How a transaction begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    /// `BEGIN IMMEDIATE`.
    #[default]
    Immediate,
    /// Plain `BEGIN`.
    Deferred,
    /// One statement on its own.
    Autocommit,
    /// On a connection opened with `version=`.
    AtVersion(u64),
    /// On a connection opened with `at=`.
    AtTime(Micros),
    /// On a connection opened with `staleness=`.
    Stale(Micros),
    /// On a copy of this version.
    Copy(Via, Stamp),
    /// The reading of a whole database that ends a round.
    Survey,
}

/// How a copy is made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Via {
    /// `pagefold fork`.
    Fork,
    /// `pagefold restore`, in a fork of the present.
    Restore,
    /// `pagefold export`.
    Export,
}

/// How a transaction ended, as far as its client was told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The commit was acknowledged.
    Committed,
    /// It got an error that means "nothing was saved".
    Failed,
    /// It was rolled back, closed or killed before it asked to commit.
    #[default]
    Abandoned,
    /// It was killed while committing, or told that the outcome could not be learned.
    Unknown,
}

/// The answers of `PRAGMA pagefold_version` and `PRAGMA pagefold_time`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    /// The version.
    pub version: u64,
    /// Its commit time, since 1970.
    pub time: Micros,
}

/// An error from SQLite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The extended result code.
    pub code: i32,
    /// Whether it came from a statement that commits.
    pub from_commit: bool,
    /// What SQLite and the extension said about it.
    pub text: String,
}

/// What a client set out to do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Request {
    /// The client, which runs one transaction at a time.
    pub client: u32,
    /// The database's name.
    pub database: String,
    /// The cluster that it was sent to.
    #[serde(default, skip_serializing_if = "is_default")]
    pub region: Region,
    /// Its `PAGEFOLD_TIMEOUT`, if that is shorter than the default.
    pub timeout: Option<Micros>,
    /// How it begins.
    pub mode: Mode,
    /// Its steps.
    pub ops: Vec<Op>,
    /// A moment before its first call to SQLite.
    pub start: Micros,
}

/// What came back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// How it ended.
    pub outcome: Outcome,
    /// The lists returned by each read that succeeded, by the position of its step.
    pub reads: Vec<(usize, Lists)>,
    /// What it found of the migrations, if it looked.
    #[serde(default, skip_serializing_if = "is_default")]
    pub migrated: Option<Migrated>,
    /// What the extension counted for it, if it is large or changes the schema.
    #[serde(default, skip_serializing_if = "is_default")]
    pub effort: Effort,
    /// The version reported after the last of its reads.
    pub saw: Option<Stamp>,
    /// The version reported after an acknowledged commit.
    pub committed: Option<Stamp>,
    /// The error that ended it.
    pub failure: Option<Failure>,
    /// A moment after its last call to SQLite, unless the client was killed first.
    pub end: Option<Micros>,
}

/// A request and its answer.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// What was sent.
    pub request: Request,
    /// What came back.
    pub answer: Answer,
}

impl Transaction {
    /// The appends that a commit would save.
    pub fn appends(&self) -> impl Iterator<Item = (Key, Element)> {
        self.request.ops.iter().filter_map(|op| match *op {
            Op::Append(key, element, _) => Some((key, element)),
            _ => None,
        })
    }

    /// The version that it made, if it appended and was acknowledged.
    pub fn made(&self) -> Option<Stamp> {
        self.appends().next().and(self.answer.committed)
    }

    /// Whether it appends to hundreds of lists.
    pub fn is_large(&self) -> bool {
        self.appends().count() > 100
    }

    /// Whether it asked for the past rather than the present.
    pub fn is_snapshot(&self) -> bool {
        matches!(self.request.mode, Mode::AtVersion(_) | Mode::AtTime(_) | Mode::Copy(..))
    }

    /// Whether it asked for all that its cluster had when it began.
    pub fn is_fresh(&self) -> bool {
        !self.is_snapshot() && !matches!(self.request.mode, Mode::Stale(_))
    }
}

impl std::fmt::Display for Transaction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Request { client, database, mode, start, region, .. } = &self.request;
        let region = if *region == Region::Second { " in the second region" } else { "" };
        write!(f, "[{database}{region}, client {client}, start {start}, {mode:?}, {:?}]", self.answer.outcome)
    }
}

/// Faults that were injected together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mark {
    /// Their kinds, such as `pause etcd-leader`.
    pub kinds: Vec<String>,
    /// The nodes that they hit.
    pub victims: Vec<String>,
    /// When the first began.
    pub start: Micros,
    /// When the last was lifted.
    pub end: Micros,
    /// When the cluster was healthy again, and every database had taken a write.
    pub recovered: Micros,
    /// Whether a majority of replicas, or every server, may have been out of reach.
    pub outage: bool,
    /// Whether a node came back with an old, empty or damaged disk.
    pub lost_disk: bool,
    /// Whether a server's clock was wrong.
    pub wrong_clock: bool,
}

impl Mark {
    /// Whether these faults, or the recovery from them, were under way at some time between two moments.
    pub fn overlaps(&self, start: Micros, end: Micros) -> bool {
        self.start <= end && start <= self.recovered
    }
}

/// One line of the record.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// A transaction is about to begin.
    Request(Request),
    /// It is about to commit.
    Committing,
    /// It has ended.
    Answer(Answer),
    /// Faults came and went.
    Mark(Mark),
    /// A database was given this retention window.
    Window(String, Micros),
    /// What to add to [`now`] for the true time since 1970.
    WallClock(Micros),
    /// The servers are on other machines, whose clocks may differ from this one's by so much.
    ClockError(Micros),
    /// Something crashed, hung or did not recover.
    Trouble(String),
    /// The round has these features.
    Features(Vec<Feature>),
    /// A move has ended.
    Move(Move),
    /// A purge that ran from the one moment to the other has succeeded.
    Purge(Micros, Micros),
    /// A run of the migrations has ended.
    MigrationRun(MigrationRun),
    /// A feed is about to begin.
    FeedRun(FeedRun),
    /// It has printed a line.
    FeedLine(FeedLine),
    /// It has ended.
    FeedExit(Exit),
    /// The follower has come further.
    CaughtUp(CaughtUp),
    /// At this moment, this node of the follower is about to be killed or paused.
    FollowerFault(Micros, String),
    /// The follower has been promoted.
    Promotion(Promotion),
}

/// One process's file of events.
pub struct Recorder(File);

impl Recorder {
    /// Creates the file for the process called `name`.
    pub fn create(folder: &Path, name: &str) -> Result<Self> {
        let path = folder.join(format!("{name}.jsonl"));
        Ok(Self(File::create(&path).with_context(|| format!("cannot create {}", path.display()))?))
    }

    /// Hands the event to the kernel before returning.
    pub fn write(&mut self, event: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        self.0.write_all(&line).context("cannot write the record")
    }
}

/// Reads a file that a [`Recorder`] wrote.
pub fn read_events<E: DeserializeOwned>(path: &Path, take: impl FnMut(E) -> Result<()>) -> Result<()> {
    let context = || format!("cannot read {}", path.display());
    read_lines(BufReader::new(File::open(path).with_context(context)?), take).with_context(context)
}

/// Reads lines of JSON from a process that may be killed.
pub(crate) fn read_lines<E: DeserializeOwned>(
    mut file: impl BufRead,
    mut take: impl FnMut(E) -> Result<()>,
) -> Result<()> {
    let mut line = Vec::new();
    // A line without its end was cut short by a kill, so the step that it announces was never taken.
    while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        take(serde_json::from_slice(&line)?)?;
        line.clear();
    }
    Ok(())
}

/// Everything recorded in one round.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// In the order that they began.
    pub transactions: Vec<Transaction>,
    /// In the order that they began.
    pub marks: Vec<Mark>,
    /// The retention window of each database that has a short one.
    pub windows: BTreeMap<String, Micros>,
    /// What to add to [`now`] for the true time since 1970.
    pub wall_clock: Micros,
    /// By how much a server's clock may differ from that and still count as right.
    pub clock_error: Micros,
    /// What crashed, hung or did not recover.
    pub troubles: Vec<String>,
    /// What was to go on beside the clients and the faults.
    pub features: Vec<Feature>,
    /// The moves between servers and between cells.
    pub moves: Vec<Move>,
    /// When each purge that succeeded began and ended.
    pub purges: Vec<(Micros, Micros)>,
    /// In the order that they began.
    pub migration_runs: Vec<MigrationRun>,
    /// In the order that they began.
    pub feed_runs: Vec<FeedRun>,
    /// What `follow` said of its progress.
    pub caught_up: Vec<CaughtUp>,
    /// How many faults hit the follower before it was promoted.
    pub follower_faults: usize,
    /// The promotion, if there was one.
    pub promotion: Option<Promotion>,
}

impl Record {
    /// Reads the files of all processes.
    pub fn load(folder: &Path) -> Result<Self> {
        let mut record = Self::default();
        for entry in fs::read_dir(folder).with_context(|| format!("no record in {}", folder.display()))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jsonl") {
                read_events(&path, |event| record.add(event))?;
            }
        }
        record.transactions.sort_by_key(|transaction| transaction.request.start);
        record.migration_runs.sort_by_key(|run| run.start);
        record.feed_runs.sort_by_key(|run| run.start);
        Ok(record)
    }

    /// Whether no fault was in force between two moments.
    pub fn is_calm(&self, start: Micros, end: Micros) -> bool {
        !self.marks.iter().any(|mark| mark.overlaps(start, end))
    }

    /// Whether a transaction's cluster was surely the one that takes writes, from its beginning to its end.
    pub fn takes_writes(&self, Transaction { request, answer }: &Transaction) -> bool {
        match (request.region, &self.promotion) {
            (region, None) => region == Region::First,
            (Region::First, Some(promotion)) => answer.end.unwrap_or(request.start) < promotion.start,
            (Region::Second, Some(promotion)) => request.start > promotion.end,
        }
    }

    /// If the source was lost, the last of its versions that the promoted region has.
    pub fn last_version_before_loss(&self, database: &str) -> Option<u64> {
        self.promotion.as_ref().filter(|it| it.source_was_down)?.versions.get(database).copied()
    }

    fn add(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Request(request) => {
                self.transactions.push(Transaction { request, answer: Answer::default() })
            }
            Event::Committing => self.last_answer()?.outcome = Outcome::Unknown,
            Event::Answer(answer) => *self.last_answer()? = answer,
            Event::Mark(mark) => self.marks.push(mark),
            Event::Window(database, window) => _ = self.windows.insert(database, window),
            Event::WallClock(offset) => self.wall_clock = offset,
            Event::ClockError(error) => self.clock_error = error,
            Event::Trouble(trouble) => self.troubles.push(trouble),
            Event::Features(features) => self.features = features,
            Event::Move(moved) => self.moves.push(moved),
            Event::Purge(start, end) => self.purges.push((start, end)),
            Event::MigrationRun(run) => self.migration_runs.push(run),
            Event::FeedRun(run) => self.feed_runs.push(run),
            Event::FeedLine(line) => self.last_feed()?.lines.push(line),
            Event::FeedExit(exit) => self.last_feed()?.exit = exit,
            Event::CaughtUp(progress) => self.caught_up.push(progress),
            Event::FollowerFault(..) => self.follower_faults += 1,
            Event::Promotion(promotion) => self.promotion = Some(promotion),
        }
        Ok(())
    }

    fn last_feed(&mut self) -> Result<&mut FeedRun> {
        self.feed_runs.last_mut().context("a feed has not begun")
    }

    fn last_answer(&mut self) -> Result<&mut Answer> {
        Ok(&mut self.transactions.last_mut().context("an answer without a request")?.answer)
    }
}
