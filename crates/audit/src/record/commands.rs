//! What the `pagefold` command was asked to do during a round, and what it said.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Element, Key, Micros, Region, Stamp, Transaction};

/// Where a database is, as `pagefold info` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Location {
    /// The address of its owner.
    Server(String),
    /// The cell that gets its new packs.
    Cell(u64),
}

/// One `pagefold move`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    /// The database's name.
    pub database: String,
    /// Where it was sent, which is not where it was.
    pub to: Location,
    /// Where it was just after the command had succeeded, if the cluster could say.
    pub found: Option<Location>,
    /// What the command said if it failed.
    pub failure: Option<String>,
    /// A moment before the command.
    pub start: Micros,
    /// A moment after it, and after the look at where the database was.
    pub end: Micros,
}

impl Move {
    /// Whether a transaction was open in its database at some time during it.
    pub fn meets(&self, Transaction { request, answer }: &Transaction) -> bool {
        request.start < self.end
            && answer.end.is_none_or(|end| self.start < end)
            && request.database == self.database
    }
}

/// How a command that may be interrupted came to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Exit {
    /// It did its work.
    Succeeded,
    /// It got SIGTERM.
    Stopped,
    /// It got SIGKILL.
    #[default]
    Killed,
    /// It gave up, with these words.
    Failed(String),
}

/// One `pagefold migrate`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MigrationRun {
    /// How many files its folder had. They are numbered from 1.
    pub files: u32,
    /// The files that it said it had applied, each with its database.
    pub applied: Vec<(String, u32)>,
    /// How it ended.
    pub exit: Exit,
    /// A moment before it began.
    pub start: Micros,
    /// A moment after it ended.
    pub end: Micros,
}

/// What one transaction found of the migrations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Migrated {
    /// The files that `pagefold_migrations` names, in order.
    pub files: Vec<u32>,
    /// A file's number for each row, table or index that it has left, in order.
    pub effects: Vec<u32>,
}

impl Migrated {
    /// What the first `count` files leave. Each has two effects, and an even one removes those of the one before.
    pub fn by(count: u32) -> Self {
        let lasting = (1..=count).filter(|file| file % 2 == 0 || *file == count);
        Self { files: (1..=count).collect(), effects: lasting.flat_map(|file| [file, file]).collect() }
    }
}

/// One `pagefold changes`. Those of the same databases share a cursor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedRun {
    /// The databases that its pattern matches.
    pub databases: Vec<String>,
    /// The cluster that it reads.
    pub region: Region,
    /// A moment before it began.
    pub start: Micros,
    /// The lines that it printed whole.
    pub lines: Vec<FeedLine>,
    /// How it ended.
    pub exit: Exit,
}

/// One commit, as the feed printed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedLine {
    /// The database's name.
    pub database: String,
    /// The commit's version and time.
    pub stamp: Stamp,
    /// Why it has every row, if it has.
    pub snapshot: Option<String>,
    /// Whether it says that commits before it may have been lost.
    pub follows_loss: bool,
    /// Its rows by table and key, each as it was before and after.
    pub changes: BTreeMap<String, [Option<FeedRow>; 2]>,
}

/// One row, as the feed printed it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedRow {
    /// The list that it is part of.
    pub key: Key,
    /// Its elements. A row of another table has none.
    pub elements: Vec<Element>,
    /// The length of its padding, or nothing if that is not what was written.
    pub pad: Option<usize>,
}

/// `pagefold follow` has said that the follower has every commit up to a time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CaughtUp {
    /// That time, since 1970.
    pub through: Micros,
    /// A moment after it said so.
    pub said: Micros,
}

/// The promotion of the second region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Promotion {
    /// Whether the first region had been killed.
    pub source_was_down: bool,
    /// For each database, the last version that `promote` said it had.
    pub versions: BTreeMap<String, u64>,
    /// For each database, the time since 1970 up to which `promote` said that it was whole.
    pub whole_through: BTreeMap<String, Micros>,
    /// A moment before the first `promote`.
    pub start: Micros,
    /// A moment after the one that succeeded.
    pub end: Micros,
}
