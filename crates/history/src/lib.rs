//! Every version of a database: the log, packs, fold, collection and time.
#![allow(unused_variables, missing_docs)]

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::*;
use pagefold_store::{CommitStore, PackStore, StoreError, Write};
use serde::{Deserialize, Serialize};

/// The most that a record's `changes` may weigh, by [`Change::weight`]. A larger commit is staged.
pub const MAX_INLINE_BYTES: usize = 1 << 20;

/// What is known of a commit, apart from its pages. Version 0 stands for the database's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub version: Version,
    /// From [`History::stamp`].
    pub time: Timestamp,
    pub id: CommitId,
    pub shape: Shape,
    pub checksum: Checksum,
}

/// What a commit did to one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// From [`Delta::image`].
    Image(Delta),
    /// Against the page's previous version, which must have content.
    Delta(Delta),
    Free,
}

impl Change {
    pub fn weight(&self) -> usize {
        unimplemented!()
    }
}

/// One entry of the log. A smaller page count drops the pages above it, and a new page size drops all.
#[derive(Clone, Debug)]
pub struct Record {
    pub commit: Commit,
    /// Each page at most once, in any order. They override `staged`, and then must not be deltas.
    pub changes: Vec<(PageNo, Change)>,
    pub staged: Option<Staged>,
}

/// A page's content, and the version that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    pub written: Version,
    pub page: Page,
}

/// A commit, and how many pages it wrote or freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub commit: Commit,
    pub pages: u32,
}

/// Why a history gave no answer, sorted by what the caller should do.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Close this history and find the new owner.
    #[error("another server has taken over the database")]
    Deposed,
    /// Tell the user.
    #[error("the database has been dropped")]
    Dropped,
    /// Tell the user: the time or version is expired or in the future.
    #[error("{0}")]
    OutOfRange(String),
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// Tell the operator.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Which commit store holds a database's keys.
pub type Placement = Arc<dyn Fn(DatabaseId) -> Arc<dyn CommitStore> + Send + Sync>;

/// What an operator may set.
#[derive(Clone, Debug)]
pub struct Options {
    pub cache_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_bytes: 1 << 30 }
    }
}

/// The stores and the caches that all of a server's histories share.
pub struct Archive;

impl Archive {
    pub fn new(placement: Placement, packs: Arc<dyn PackStore>, options: Options) -> Arc<Self> {
        unimplemented!()
    }

    /// Fences out every earlier owner, and opens the history under the next epoch. An id that was never
    /// used is an empty database.
    pub async fn take_over(self: &Arc<Self>, id: DatabaseId) -> Result<Arc<History>, Error> {
        unimplemented!()
    }

    /// Fences out the owner and deletes all that no fork needs. Call it again until it succeeds.
    pub async fn destroy(self: &Arc<Self>, id: DatabaseId) -> Result<(), Error> {
        unimplemented!()
    }
}

/// How the owner should treat new commits, so that the log cannot fill the commit store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pressure {
    None,
    /// Wait this long before each commit.
    Slow(Duration),
    Refuse,
}

/// Keeps a version readable until it is dropped.
pub struct Pin;

/// A large commit on its way to the pack store. Dropping it abandons it.
pub struct Staging;

impl Staging {
    /// Adds pages, in rising order over all calls. `None` frees the page.
    pub async fn push(&mut self, pages: Vec<(PageNo, Option<Page>)>) -> Result<(), Error> {
        unimplemented!()
    }

    pub async fn finish(self, page_count: u32) -> Result<Staged, Error> {
        unimplemented!()
    }
}

/// Pages that are durable in the pack store, and invisible until a record names them.
#[derive(Clone, Debug)]
pub struct Staged;

impl Staged {
    /// The pages written or freed.
    pub fn pages(&self) -> &PageSet {
        unimplemented!()
    }

    /// XOR this into the checksum: it takes out what was replaced or dropped, and puts in the new pages.
    pub fn checksum_change(&self) -> Checksum {
        unimplemented!()
    }
}

/// One database's versions, as its owner sees them. It folds and collects until it is closed or dropped.
pub struct History;

impl History {
    pub fn epoch(&self) -> Epoch {
        unimplemented!()
    }

    /// The newest durable commit.
    pub fn head(&self) -> Commit {
        unimplemented!()
    }

    /// The time for the commit that will be `version`. It must then be appended, or the history closed.
    pub fn stamp(&self, version: Version) -> Timestamp {
        unimplemented!()
    }

    /// The write that makes these consecutive records durable. It is safe to send again.
    pub fn log_write(&self, records: &[Record]) -> Write {
        unimplemented!()
    }

    /// The last version in the durable log, or `Deposed`. Ask when a log write's guard has failed.
    pub async fn logged(&self) -> Result<Version, Error> {
        unimplemented!()
    }

    /// Makes a durable record the head. `images` are the new contents of its changed pages.
    pub fn append(&self, record: Record, images: Vec<(PageNo, Page)>) {
        unimplemented!()
    }

    /// What `read` would say, if that takes no I/O.
    pub fn cached(&self, page: PageNo, version: Version) -> Option<Option<Stored>> {
        unimplemented!()
    }

    /// A page as of a version. `None` if it is free or past the end.
    pub async fn read(&self, page: PageNo, version: Version) -> Result<Option<Stored>, Error> {
        unimplemented!()
    }

    pub async fn read_many(&self, pages: &[PageNo], version: Version) -> Result<Vec<Option<Stored>>, Error> {
        unimplemented!()
    }

    pub async fn free_pages(&self, version: Version) -> Result<Arc<PageSet>, Error> {
        unimplemented!()
    }

    /// At least the pages changed after `from`, up to `to`. `None` if `from` has been collected.
    pub async fn changed(&self, from: Version, to: Version) -> Result<Option<PageSet>, Error> {
        unimplemented!()
    }

    /// What `changed` would say, if that takes no I/O.
    pub fn changed_lately(&self, from: Version, to: Version) -> Option<PageSet> {
        unimplemented!()
    }

    pub async fn commit(&self, version: Version) -> Result<Commit, Error> {
        unimplemented!()
    }

    /// Those of the commits that are still kept, oldest first.
    pub async fn commits(&self, versions: RangeInclusive<Version>) -> Result<Vec<Summary>, Error> {
        unimplemented!()
    }

    /// The last commit at or before a time inside the window. The answer never changes.
    pub async fn version_at(&self, time: Timestamp) -> Result<Commit, Error> {
        unimplemented!()
    }

    /// The oldest commit that the window lets a user open.
    pub async fn oldest(&self) -> Result<Commit, Error> {
        unimplemented!()
    }

    /// The commit with this id, if it came after `after`. `OutOfRange` if that can no longer be known.
    pub async fn find(&self, id: CommitId, after: Version) -> Result<Option<Commit>, Error> {
        unimplemented!()
    }

    /// Keeps a version from being collected, if it has not been yet.
    pub fn pin(&self, version: Version) -> Result<Pin, Error> {
        unimplemented!()
    }

    pub fn pressure(&self) -> Pressure {
        unimplemented!()
    }

    /// Starts a large commit on top of `base`. It may be logged only if none of its pages has changed since.
    pub async fn stage(self: &Arc<Self>, base: Version, page_size: PageSize) -> Result<Staging, Error> {
        unimplemented!()
    }

    pub fn retention(&self) -> Duration {
        unimplemented!()
    }

    /// Stops the background work.
    pub fn close(&self) {
        unimplemented!()
    }
}
