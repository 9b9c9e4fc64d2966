//! An auditor's questions: what changed, when, and by whom. Each takes bounded work, and is safe to repeat.

use pagefold_format::collation::{Column, Encoding};
use pagefold_format::proof::{self, Digest, Proof};
use pagefold_format::search::{Cell, Datum};
use pagefold_format::{Author, Checksum, Label, PageNo, PageSet, Shape, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::Name;

/// One commit, as the log shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The version that it made.
    pub version: Version,
    /// When.
    pub time: Timestamp,
    /// The database's dimensions after it.
    pub shape: Shape,
    /// The whole database's checksum after it.
    pub checksum: Checksum,
    /// How many pages it changed.
    pub pages: u64,
}

/// What an owner can say of its database's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Lists up to [`MAX_ENTRIES`](crate::admin::MAX_ENTRIES) commits, newest first.
    Log {
        /// The first to list, or a later version.
        newest: Version,
        /// The last to list, or an earlier version.
        oldest: Version,
    },
    /// Describes the commits that made these versions, of which there may be as many.
    Commits(#[serde(deserialize_with = "crate::bounded::list")] Vec<Version>),
    /// Finds the last version at or before each of as many times, or else the oldest that can be opened.
    Timeline(#[serde(deserialize_with = "crate::bounded::list")] Vec<Timestamp>),
    /// Lists at least the pages that were written, freed or dropped after one version, up to another.
    Changed {
        /// The older.
        from: Version,
        /// The newer.
        to: Version,
    },
    /// Lists the versions that wrote a page, as far back as one read goes, oldest first.
    Writers(PageNo, Version),
    /// Follows one row back in time.
    Trace(Trace),
    /// Gives the last version that came in through a recovery, as all before it did, or else 0.
    LastRecovered,
    /// Lists the stretches of history that were lost.
    Gaps,
}

/// A row, and versions that all have the same schema.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// The tree that is ordered by the row's key.
    pub root: PageNo,
    /// That key.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub key: Vec<(Datum, Column)>,
    /// If that tree is only an index, the root of its table.
    pub table: Option<PageNo>,
    /// How text is stored.
    pub encoding: Encoding,
    /// How many bytes at the end of each page are not SQLite's.
    pub reserved_bytes: u8,
    /// Where to start.
    pub newest: Version,
    /// Where to end.
    pub oldest: Version,
}

/// The answer to an [`Inquiry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// For `Log` and `Commits`.
    Commits(Vec<Attested>),
    /// For `Timeline`, `Writers` and `LastRecovered`.
    Versions(Vec<Version>),
    /// For `Changed`.
    Pages(PageSet),
    /// For `Trace`: the row's cell, if any, and since when it was so, newest first. If the last of these is
    /// later than the oldest version asked for, the owner has done its share of work: ask for the rest.
    Trace(Vec<(Version, Option<Cell>)>),
    /// For `Gaps`, oldest first.
    Gaps(Vec<Gap>),
}

/// A stretch of history that is lost. Nobody knows how many commits it had, if any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last version before it.
    pub after: Version,
    /// That version is known to have been the newest up to this time.
    pub through: Timestamp,
    /// The first version after it.
    pub resumes: Version,
    /// The time of that version.
    pub resumed: Timestamp,
}

/// A commit, with who made it and its digests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attested {
    /// The commit.
    pub entry: LogEntry,
    /// Who made it.
    pub author: Author,
    /// Absent before the chain was started, and while the pages that it needs cannot be read.
    pub proof: Option<Proof>,
}

impl Attested {
    /// The digest of the history up to this commit.
    pub fn digest(&self) -> Option<Digest> {
        Some(self.proof?.digest(self.entry.version, self.entry.time, &self.author))
    }
}

/// One entry of the cluster's log of what admins have done.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Action {
    /// When it was asked for, by its server's clock.
    pub time: Timestamp,
    /// Tells it from others at that time.
    pub nonce: u64,
    /// The database's name at that time.
    pub database: Name,
    /// Whom the token was issued to.
    pub subject: Option<Label>,
    /// What was asked for, such as `drop`.
    pub verb: String,
    /// Its arguments, in words.
    pub detail: String,
    /// What came of it.
    pub outcome: Outcome,
}

impl Action {
    /// The verb of a [`Cluster::AnnounceCopy`](crate::admin::Cluster::AnnounceCopy).
    pub const COPY: &str = "copy";

    /// The detail of a fork. `at` is in words.
    pub fn fork_detail(child: &Name, at: &str) -> String {
        format!("to {child}, at {at}")
    }

    /// The names of the databases in whose logs it belongs: its own, and the one that a fork may have made.
    pub fn databases(&self) -> impl Iterator<Item = &str> {
        let may_have_forked = !matches!(self.outcome, Outcome::Refused(_));
        [self.database.as_str()].into_iter().chain(self.fork_name().filter(|_| may_have_forked))
    }

    /// If it is a fork, the name that was asked for.
    pub fn fork_name(&self) -> Option<&str> {
        let detail = self.detail.strip_prefix("to ").filter(|_| self.verb == "fork")?;
        Some(detail.split_once(',')?.0)
    }
}

/// What came of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It may have been carried out.
    Requested,
    /// It was.
    Done,
    /// It was not, for this reason.
    Refused(String),
}

/// Entries of the cluster's log that were archived together, and their place in its chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The entries.
    pub actions: Vec<Action>,
    /// The digests of the batches that it follows. There are several where chains were joined.
    pub previous: Vec<Digest>,
}

impl Batch {
    /// The digest of the log up to this batch. This is the one to write down.
    pub fn digest(&self) -> Digest {
        proof::digest_of_batch(&postcard::to_stdvec(self).expect("plain data can be encoded"))
    }
}

/// Some of the cluster's log, and where it is from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogPart {
    /// It is in the commit store, and not yet in the chain.
    Recent(Vec<Action>),
    /// One of the cluster's servers wrote it.
    Archived(Batch),
    /// A client supplied it, in a recovery.
    Recovered(Batch),
    /// The object with this name cannot be read.
    Damaged(String),
}

impl LogPart {
    /// Its entries.
    pub fn actions(&self) -> &[Action] {
        match self {
            Self::Recent(actions) => actions,
            _ => self.batch().map_or(&[], |batch| &batch.actions),
        }
    }

    /// Its batch, if it is one.
    pub fn batch(&self) -> Option<&Batch> {
        match self {
            Self::Archived(batch) | Self::Recovered(batch) => Some(batch),
            Self::Recent(_) | Self::Damaged(_) => None,
        }
    }
}

/// Where a reader of the cluster's log has got to. Entries move from the commit store to the pack store, so one
/// who reads them in this order misses none, but may see some twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bookmark {
    /// In the commit store, after the entry with this time and nonce.
    Recent(Timestamp, u64),
    /// In the pack store, after the object with this name.
    Archived(String),
}
