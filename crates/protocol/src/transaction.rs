//! The messages of a transaction.

use pagefold_format::{CommitId, Delta, Epoch, Page, PageNo, PageSet, PageSize, Shape, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::At;

/// The most bytes of pages in one message. A commit of more is staged.
pub const BATCH_BYTES: usize = 512 << 10;

/// What a client asks of an owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Takes a snapshot, and pins it.
    Begin {
        /// Which.
        at: At,
        /// The highest version that this process has seen, up to which its cache is right. An owner that
        /// is behind it refuses, so that seeing one's own commits does not rest on a lease.
        seen: Option<Version>,
    },
    /// Reads a page.
    Fetch {
        /// As of when.
        snapshot: Version,
        /// Which.
        page: PageNo,
    },
    /// Sends part of a commit ahead of it.
    Stage(Batch),
    /// Saves a transaction, unless its reads are stale. It must never be sent twice with one id.
    Commit(Commit),
    /// Learns what became of a commit whose answer was lost. "Not saved" bars its id for good.
    Resolve {
        /// The commit's id.
        id: CommitId,
        /// Its snapshot.
        snapshot: Version,
        /// The epoch that it was meant for.
        epoch: Epoch,
    },
    /// Lets go of the snapshot and of anything staged. It needs no answer.
    End,
}

/// Some pages of a commit that is too large for one message, or that shrinks the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// How many batches came before. 0 starts afresh.
    pub number: u32,
    /// The transaction's snapshot.
    pub snapshot: Version,
    /// The page size after the commit.
    pub page_size: PageSize,
    /// Images, in rising order over all batches.
    pub pages: Vec<(PageNo, Delta)>,
}

/// A transaction's reads and writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// Names this attempt.
    pub id: CommitId,
    /// No owner but this epoch's may save it, so a later one can be sure of its fate.
    pub epoch: Epoch,
    /// The version that it read.
    pub snapshot: Version,
    /// The pages that it read.
    pub reads: PageSet,
    /// The page size that it leaves.
    pub page_size: PageSize,
    /// The page count that it leaves.
    pub page_count: u32,
    /// The pages that it wrote.
    pub writes: Writes,
}

/// Where a commit's pages are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Writes {
    /// Here, in rising order.
    Inline(Vec<(PageNo, Edit)>),
    /// In this many batches, sent before.
    Staged(u32),
}

/// One written page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// All of it.
    Image(Delta),
    /// Its differences from the snapshot's page.
    Delta(Delta),
}

/// One committed version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its number.
    pub version: Version,
    /// When it was committed.
    pub time: Timestamp,
    /// Its dimensions.
    pub shape: Shape,
}

/// What an owner answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The transaction has begun.
    Begun {
        /// What it sees.
        snapshot: Snapshot,
        /// The owner's epoch.
        epoch: Epoch,
        /// The pages changed between `seen` and the snapshot, if that is known.
        changed: Option<PageSet>,
    },
    /// A page and the version that wrote it, or `None` if it has no content.
    Page(Option<(Version, Page)>),
    /// The batch was taken.
    Staged,
    /// The commit is durable.
    Saved(Snapshot),
    /// The commit will never be saved, because this page changed after its snapshot.
    Conflict(PageNo),
    /// The commit will never be saved, but a new attempt under this epoch may be.
    NotSaved(Epoch),
}
