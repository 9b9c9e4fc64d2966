//! What the messages of a transaction carry if it is validated by rows.

use bytes::Bytes;
use pagefold_format::row::Value;
use pagefold_format::tree::{BTree, Bound, Change, ColumnSet, Digest, KeyRange, Projection};
use pagefold_format::{Epoch, PageNo, PageSet, Version};
use serde::{Deserialize, Serialize};

use crate::Ids;

/// The most ranges that a transaction may have read, and the most changes that it may make.
pub const MOST_RANGES: usize = 1024;
/// The most bytes that a client puts in the bounds of one transaction's ranges. With that, no message outgrows a frame.
pub const MOST_BOUND_BYTES: usize = 512 << 10;
/// The most rows that its ranges may hold together.
pub const MOST_ROWS: usize = 4096;
/// The most bytes of records in its changes. A commit of more is staged, and so has its trees protected.
pub const MOST_CHANGED_BYTES: usize = 896 << 10;
/// The most [`Need`]s in one list. An owner ignores any more.
pub const MOST_NEEDS: usize = 64;
/// The most tables in which one transaction is allocated ids.
pub const MOST_COUNTERS: usize = 16;

/// What an owner tells a writer that may have its transaction validated by rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentMode", into = "SentMode")]
pub struct ValidationMode {
    /// What is promised of the ids that SQLite assigns.
    pub ids: Ids,
    /// For tests: whether to try rows even where they have lately been of no use.
    pub is_forced: bool,
    /// Whether reads may be of columns, and changes merges.
    pub is_by_columns: bool,
    /// The tables that keep exact ids under [`Ids::Loose`].
    pub exact: ExactRoots,
}

/// The roots of the first few tables that keep exact ids. It is only advice: whoever asks for loose ids in such a table is
/// given exact ones, and waits longer for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExactRoots([u32; 16]);

impl ExactRoots {
    /// Those that it has.
    pub fn iter(&self) -> impl Iterator<Item = PageNo> {
        self.0.iter().copied().take_while(|root| *root != 0).map(PageNo)
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }
}

impl FromIterator<PageNo> for ExactRoots {
    fn from_iter<I: IntoIterator<Item = PageNo>>(roots: I) -> Self {
        let mut first = Self::default();
        first.0.iter_mut().zip(roots).for_each(|(place, root)| *place = root.0);
        first
    }
}

/// A [`ValidationMode`] as it is sent. Version 3 had only the lower of the two flags.
#[derive(Serialize, Deserialize)]
struct SentMode {
    ids: SentIds,
    flags: u8,
}

/// The [`Ids`], and since version 7 their exceptions.
#[derive(Serialize, Deserialize)]
enum SentIds {
    Exact,
    Loose,
    Declared,
    Ordered,
    LooseExcept(Vec<PageNo>),
}

impl From<ValidationMode> for SentMode {
    fn from(ValidationMode { ids, is_forced, is_by_columns, exact }: ValidationMode) -> Self {
        let ids = match ids {
            Ids::Exact => SentIds::Exact,
            Ids::Loose if exact.is_empty() => SentIds::Loose,
            Ids::Loose => SentIds::LooseExcept(exact.iter().collect()),
            Ids::Declared => SentIds::Declared,
            Ids::Ordered => SentIds::Ordered,
        };
        Self { ids, flags: u8::from(is_forced) | u8::from(is_by_columns) << 1 }
    }
}

impl From<SentMode> for ValidationMode {
    fn from(SentMode { ids, flags }: SentMode) -> Self {
        let (ids, exact) = match ids {
            SentIds::Exact => (Ids::Exact, ExactRoots::default()),
            SentIds::Loose => (Ids::Loose, ExactRoots::default()),
            SentIds::LooseExcept(roots) => (Ids::Loose, roots.into_iter().collect()),
            SentIds::Declared => (Ids::Declared, ExactRoots::default()),
            SentIds::Ordered => (Ids::Ordered, ExactRoots::default()),
        };
        Self { ids, is_forced: flags & 1 != 0, is_by_columns: flags & 2 != 0, exact }
    }
}

/// What a statement is about to use.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Needs {
    /// The keys whose pages it wants.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub keys: Vec<Need>,
    /// The tables in which SQLite will pick rowids.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub ids: Vec<IdRequest>,
    /// The pages on the way that it has already.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub cached: Vec<PageNo>,
}

/// Some keys of one tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Need {
    /// The table or index.
    pub tree: BTree,
    /// The keys.
    pub range: KeyRange,
    /// Whether to keep other writers from them until this transaction is durable. That is only advice.
    pub lock: Option<LockRequest>,
    /// If the tree is an index, the root of the table in which its entries' rows will be looked up.
    pub leads_to: Option<PageNo>,
}

/// A lock on some columns of a range's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentLock", into = "SentLock")]
pub struct LockRequest {
    /// Whom it keeps out.
    pub mode: LockMode,
    /// Unless this is all, it lets by a merge that changes none of them, and a lock on others.
    pub columns: ColumnSet,
}

/// A [`LockRequest`] as it is sent. Version 3 had only locks on whole rows.
#[derive(Serialize, Deserialize)]
enum SentLock {
    Shared,
    Exclusive,
    Speculative,
    OnColumns(LockMode, ColumnSet),
}

impl From<LockMode> for LockRequest {
    fn from(mode: LockMode) -> Self {
        Self { mode, columns: ColumnSet::ALL }
    }
}

impl From<LockRequest> for SentLock {
    fn from(LockRequest { mode, columns }: LockRequest) -> Self {
        match mode {
            _ if columns != ColumnSet::ALL => Self::OnColumns(mode, columns),
            LockMode::Shared => Self::Shared,
            LockMode::Exclusive => Self::Exclusive,
            LockMode::Speculative => Self::Speculative,
        }
    }
}

impl From<SentLock> for LockRequest {
    fn from(sent: SentLock) -> Self {
        match sent {
            SentLock::Shared => LockMode::Shared.into(),
            SentLock::Exclusive => LockMode::Exclusive.into(),
            SentLock::Speculative => LockMode::Speculative.into(),
            SentLock::OnColumns(mode, columns) => Self { mode, columns },
        }
    }
}

/// Whom a lock on a range keeps out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    /// Those who would change its rows.
    Shared,
    /// Those who would lock it at all, too.
    Exclusive,
    /// The same if others have lately changed the tree, and otherwise nobody. It is for a read of which the client
    /// does not yet know whether a write will follow.
    Speculative,
}

/// Where SQLite finds the number after which a table's next rowid comes. We call that number the *maximum rowid*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// The table's root.
    pub table: PageNo,
    /// With AUTOINCREMENT, its row of `sqlite_sequence`.
    pub sequence: Option<Sequence>,
}

/// A row of `sqlite_sequence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// The root of `sqlite_sequence`.
    pub root: PageNo,
    /// The name of the table that the row counts for.
    pub name: Bytes,
}

impl Sequence {
    /// Whether its name is short enough for an owner to keep, as it must for a rowid allocation or a predicate lock.
    pub fn is_short(&self) -> bool {
        self.name.len() <= 256
    }
}

/// A request for a [`RowidAllocation`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdRequest {
    /// For which table.
    pub counter: Counter,
    /// How many ids the transaction will take there. If it can't say, the next writer has to wait for its commit.
    pub count: Option<u32>,
    /// How they are to be given out.
    pub kind: AllocationKind,
}

/// What a [`RowidAllocation`] may count on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AllocationKind {
    /// That those who hold earlier rowid allocations will commit.
    InOrder,
    /// Nothing: it waits until every earlier id is durable.
    Certain,
    /// Nothing: its ids need only be unique.
    Loose,
    /// Only that those who hold later rowid allocations will not commit first. Ids that it does not use stay unused.
    Ordered {
        /// Whether the count is known to be enough. If not, the owner adds what the table's other writers have needed.
        is_sure: bool,
    },
}

/// Some ids that are set aside for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidAllocation {
    /// The table's root.
    pub table: PageNo,
    /// They come after this.
    #[serde(rename = "floor")]
    pub max_rowid: i64,
    /// How many there are, if there is a limit.
    pub count: Option<u32>,
    /// For loose ids, the epoch of the owner that issued them.
    pub loose: Option<Epoch>,
}

impl RowidAllocation {
    /// The last of its ids. One with no limit counts as having none.
    pub fn last_id(&self) -> i64 {
        self.max_rowid.saturating_add(self.count.unwrap_or(0).into())
    }

    /// Its ids, as keys of its table.
    pub fn ids(&self) -> KeyRange {
        let after = |id| Bound::new([Value::Integer(id)], true);
        KeyRange { low: after(self.max_rowid), high: after(self.last_id()) }
    }
}

/// A running transaction's request for what its next statement needs. Any owner can answer it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acquire {
    /// What the statement is about to use.
    pub needs: Needs,
    /// The version that the transaction reads.
    pub snapshot: Version,
    /// The highest version that its process has seen.
    pub seen: Option<Version>,
    /// The pages that it has read as pages.
    pub reads: PageSet,
    /// The ranges that it has read as rows.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub ranges: Vec<RangeRead>,
    /// The keys that it has changed, whose pages it will want anew if its snapshot moves.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub changed: Vec<Need>,
    /// The longest file that it could move to.
    pub ceiling: u32,
    /// How many attempts in a row it has lost.
    pub losses: u8,
}

/// All that a statement is about to do, which is also all that its transaction will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PredicateLock {
    /// The version that it reads.
    pub snapshot: Version,
    /// The pages that it has read as pages.
    pub reads: PageSet,
    /// What it will read as rows. This has no changes.
    pub rows: Rows,
    /// Where it may write, apart from raising a sequence.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub writes: Vec<Need>,
}

/// What comes with a writer's locks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GrantedLocks {
    /// One for each [`IdRequest`] that could be met.
    #[serde(rename = "tickets")]
    pub allocations: Vec<RowidAllocation>,
    /// Those of [`Needs::cached`] that are unchanged.
    pub kept: Vec<PageNo>,
    /// The root of a tree in which it had to wait for a lock.
    pub waited_in: Option<PageNo>,
}

/// A range that a transaction has read, and what its snapshot held there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeRead {
    /// The table or index.
    pub tree: BTree,
    /// The keys.
    pub range: KeyRange,
    /// What matters of each row.
    pub projection: Projection,
    /// Of that much of the rows.
    pub digest: Digest,
}

/// What must be so of a table's maximum rowid for the ids that a transaction took to be right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaxRowid {
    /// It is this, so the ids are those that one SQLite would have picked.
    Exactly(Counter, i64),
    /// The sequence is at least this, so it was right to leave it alone for a lower id that the application gave.
    AtLeast(Sequence, i64),
    /// Nobody else has been given these ids.
    Loose(Counter, RowidAllocation),
    /// Nothing, but the table with this root has another PRIMARY KEY. Under `ids declared` a commit must say so of each
    /// table in which its ids are loose, which tells it from one that began under `ids loose`.
    Hidden(PageNo),
    /// It is no more than this, so the ids are higher than all that have been committed.
    AtMost(Counter, i64),
}

/// The part of a commit that is about rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rows {
    /// What it read, besides its pages.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub ranges: Vec<RangeRead>,
    /// What its new rowids rest on.
    #[serde(deserialize_with = "crate::bounded::list")]
    #[serde(rename = "floors")]
    pub max_rowids: Vec<MaxRowid>,
    /// What it changes, in order. A commit that has any writes no pages.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub changes: Vec<Change>,
}

impl Rows {
    /// The bytes of its changes' records.
    pub fn changed_bytes(&self) -> usize {
        self.changes.iter().map(|change| change.record.len()).sum()
    }
}
