//! The messages of a transaction.

use std::time::Duration;

use pagefold_format::row::Chain;
use pagefold_format::{
    CommitId, Delta, Epoch, Key, Page, PageNo, PageSet, PageSize, Shape, Timestamp, Version,
};
use serde::{Deserialize, Serialize};

use crate::conditions::{Bases, Conditions};
use crate::protection::{PagesWanted, Protection, SequenceUse};
use crate::rows::{Acquire, GrantedLocks, Needs, PredicateLock, Rows, ValidationMode};
use crate::stopwatch::{Dated, Reading};
use crate::{At, Handle};

/// The most bytes of pages in one message. A commit of more is staged.
pub const BATCH_BYTES: usize = 896 << 10;
const _: () = assert!(BATCH_BYTES == crate::rows::MOST_CHANGED_BYTES);

/// The most pages that a commit may write and free without being staged.
pub const BATCH_PAGES: u64 = 4096;

/// The most cells that the owner searches for links to new pages. A commit with more must be staged, or be made alone.
pub const MOST_CELLS: usize = 4 << 20;

/// The most bytes of pages in the answer to a [`Request::Prefetch`].
pub const PREFETCH_BYTES: usize = 2 << 20;

/// The most [`Lookup`]s in one request. An owner ignores any more.
pub const MOST_LOOKUPS: usize = 16;

/// A writer that is at work sends [`Request::Renew`] once it has been silent for this long.
pub const RENEW_AFTER: Duration = Duration::from_millis(15);

/// What a client asks of an owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Takes a snapshot, which stays readable until the client has had time to ask for a pin.
    Begin {
        /// Which.
        at: At,
        /// The highest version that this process has seen, up to which its cache is right. An owner that
        /// is behind it refuses, so that seeing one's own commits does not rest on a lease.
        seen: Option<Version>,
        /// Present if the transaction expects to write.
        #[serde(rename = "standing")]
        writer_hints: Option<WriterHints>,
        /// What its first statement is likely to read.
        #[serde(deserialize_with = "crate::bounded::list")]
        lookups: Vec<Lookup>,
    },
    /// Reads a page. It never waits for a writer.
    Fetch {
        /// As of when.
        snapshot: Version,
        /// Which.
        page: PageNo,
    },
    /// Reads pages that are likely to be needed. The owner may leave out any of them.
    Prefetch {
        /// As of when.
        snapshot: Version,
        /// Which. The owner follows each chain, since only an overflow page knows the next.
        #[serde(deserialize_with = "crate::bounded::list")]
        chains: Vec<Chain>,
    },
    /// Reads the pages on the way to some keys. The owner may leave out any of them.
    LookUp {
        /// As of when.
        snapshot: Version,
        /// Which.
        #[serde(deserialize_with = "crate::bounded::list")]
        lookups: Vec<Lookup>,
    },
    /// Lists a snapshot's free pages.
    FreePages(Version),
    /// Waits for a writer's turn, and moves its snapshot forward if it can't tell the difference.
    /// It also gets the leaves of those lookups for which it need not wait.
    #[serde(rename = "Claim")]
    AdvisoryLock(AdvisoryLock, #[serde(deserialize_with = "crate::bounded::list")] Vec<Lookup>),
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
    /// Says that a writer is still at work. It needs no answer.
    Renew,
    /// Has a request that waits for its turn answered at once. It needs no answer of its own.
    GiveUp,
    /// Gives up a writer's turns, its pin and anything staged. It needs no answer.
    End {
        /// The root of the tree in which it lost, if it did.
        blamed: Option<PageNo>,
    },
    /// As [`Request::Begin`] for a writer, from a client that can have it validated by rows.
    BeginWriting {
        /// As in [`Request::Begin`].
        seen: Version,
        /// What it says of itself.
        #[serde(rename = "standing")]
        writer_hints: WriterHints,
        /// As in [`Request::Begin`].
        #[serde(deserialize_with = "crate::bounded::list")]
        lookups: Vec<Lookup>,
        /// What its first statement will use, as far as the pages of `seen` tell.
        needs: Box<Needs>,
    },
    /// Waits for a statement's locks and rowid allocations, and brings its pages. It may move the snapshot forward.
    Acquire(Box<Acquire>),
    /// As [`Request::Commit`], for a transaction that has read or changed rows as such.
    CommitRows(Commit, Rows),
    /// Validates a statement before it runs, and keeps it valid until it commits.
    #[serde(rename = "Guarantee")]
    PredicateLock(Box<PredicateLock>),
    /// Says how the connection's statements have been validated since it last said so. It needs no answer.
    Report(crate::fallbacks::StatementCounts),
    /// Waits for the exclusive lock on the database. Only [`Answer::Locked`] grants it.
    Lock {
        /// As in [`Request::Begin`].
        seen: Option<Version>,
        /// Present if the transaction has begun already. Otherwise it begins once it has the lock.
        position: Option<Position>,
        /// Whether it wants to keep the lock through a failover, which makes the next one take longer.
        is_reclaimable: bool,
    },
    /// As [`Request::CommitRows`], for a transaction that must fail if it has lost the lock and another has committed.
    CommitLocked(Commit, Rows),
    /// Keeps all other commits out, for the holder of a predicate lock who has to make its changes by itself.
    /// [`Answer::Locked`] says in which version.
    ConvertLock {
        /// As in [`Request::Begin`].
        seen: Option<Version>,
    },
    /// Asks whether the caller still has its reservation.
    ConfirmReservation,
    /// Says that a writer's process is alive, though its application may be doing something else. It needs no answer.
    Heartbeat,
    /// Retired, in favour of [`Request::Reclaim`].
    ReclaimLock(LockName),
    /// As [`Request::ConfirmReservation`], but the caller is first given the reservation that it had over an earlier
    /// link, or from the last owner. A new owner answers [`Answer::NotSaved`] for a predicate lock, of which it has no
    /// record, and then takes the caller's next [`Request::PredicateLock`] for a description of it.
    Reclaim(HeldLock),
    /// Gives the exclusive lock up, and names a connection on the same link that is about to ask for it. Others are kept
    /// waiting a moment for that one. It is advice, and needs no answer.
    PassLock(Handle),
    /// Has other commits keep out of some trees, and moves the snapshot forward if it can. [`Answer::Granted`] answers it.
    Protect(Box<Protection>),
    /// Asks for numbers for new pages, which other commits then leave alone. [`Answer::FreePages`] has them.
    SetAside(PagesWanted),
    /// As [`Request::CommitRows`], for a commit of pages that depends on only some rows of `sqlite_sequence`.
    CommitSequences(Commit, Rows, Box<SequenceUse>),
    /// As [`Request::Lock`], to begin one statement, which need not wait for the large transactions in other trees.
    LockFor {
        /// As in [`Request::Begin`].
        seen: Option<Version>,
        /// The roots of the trees that it writes.
        roots: PageSet,
    },
    /// Lists the pages that have been written or freed after one version, up to another. [`Answer::FreePages`] has them.
    Changed(Version, Version),
    /// As [`Request::Stage`], for pages that are all new. They rest on no snapshot, and the commit may discard some.
    StageNew(Batch),
    /// As [`Request::CommitSequences`] after such batches, of which it leaves these pages free.
    CommitDiscarding(Commit, Box<PageSet>, Rows, Option<Box<SequenceUse>>),
    /// Tells what the connection's statements have cost. It needs no answer.
    ReportCosts(crate::usage::Costs),
    /// Any commit, which also says what its pages were made from.
    CommitFrom(Commit, Box<Conditions>),
    /// As [`Request::Stage`], with the same.
    StageFrom(Batch, Bases),
    /// As [`Request::CommitFrom`], but it gets [`Answer::Expired`] unless it is ordered before the owner's stopwatch shows this.
    CommitBy(Commit, Box<Conditions>, Reading),
    /// As [`Request::CommitBy`], with the writer's own date.
    CommitDated(Commit, Box<Conditions>, Reading, Dated),
    /// As [`Request::Reclaim`], from a connection that has used a relay. Its new link may be older than its last.
    ReclaimOn(HeldLock, CourseNo),
    /// As [`Request::Stage`] with a batch of no pages, for a commit that stages only frees. These pages are to be freed, in place
    /// of those that it named last, and the snapshot may be a later one.
    StageFrees(Batch, Box<PageSet>),
    /// Gives up the hold that it is [named](crate::Request::Named) for, over whichever link that was granted, and nothing else.
    /// It needs no answer.
    LetGo {
        /// Whether the owner has asked for that, and the transaction will now save nothing in any file.
        is_ended: bool,
    },
}

/// Tells one of a connection's holds from its others. Each request for a reservation has the next number, be it only a second
/// try. A connection has one hold at a time, so a number also says that all lower ones are over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldNo(pub u64);

impl HoldNo {
    /// The one after it.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Rises whenever a connection changes between relays, or between a relay and the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CourseNo(pub u64);

impl Request {
    /// The oldest request that says all of a commit.
    pub fn commit(commit: Commit, conditions: Conditions) -> Self {
        if !conditions.bases.0.is_empty() {
            return Self::CommitFrom(commit, conditions.into());
        }
        let Conditions { rows, sequences, discarded, is_exclusive, .. } = conditions;
        let has_rows = !rows.ranges.is_empty() || !rows.max_rowids.is_empty() || !rows.changes.is_empty();
        match (discarded, sequences) {
            (Some(pages), sequences) => Self::CommitDiscarding(commit, pages, rows, sequences),
            _ if is_exclusive => Self::CommitLocked(commit, rows),
            (None, Some(used)) => Self::CommitSequences(commit, rows, used),
            (None, None) if has_rows => Self::CommitRows(commit, rows),
            (None, None) => Self::Commit(commit),
        }
    }

    /// The same for a batch.
    pub fn stage(batch: Batch, bases: Bases) -> Self {
        if bases.0.is_empty() { Self::Stage(batch) } else { Self::StageFrom(batch, bases) }
    }

    /// Whether it makes a commit, which keeps its connection's note.
    pub fn may_commit(&self) -> bool {
        use Request::*;
        match self {
            Commit(_) | CommitRows(..) | CommitLocked(..) | CommitSequences(..) | CommitDiscarding(..)
            | CommitFrom(..) | CommitBy(..) | CommitDated(..) => true,
            Begin { .. }
            | Fetch { .. }
            | Prefetch { .. }
            | LookUp { .. }
            | FreePages(_)
            | Changed(..)
            | Stage(_)
            | StageNew(_)
            | StageFrees(..)
            | StageFrom(..)
            | Resolve { .. } => false,
            BeginWriting { .. }
            | AdvisoryLock(..)
            | Acquire(_)
            | PredicateLock(_)
            | Lock { .. }
            | LockFor { .. }
            | Protect(_)
            | SetAside(_)
            | ConvertLock { .. } => false,
            ConfirmReservation | ReclaimLock(_) | Reclaim(_) | ReclaimOn(..) | LetGo { .. } => false,
            Renew | Heartbeat | GiveUp | End { .. } | Report(_) | ReportCosts(_) | PassLock(_) => false,
        }
    }
}

/// By how much the holder of the exclusive lock may always take a file past its limit on size.
pub const RESERVED_MARGIN_BYTES: u64 = 64 << 20;

/// A holder's process is heard from ten times a second. This is long enough for TCP to resend a packet three times.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);

/// A reservation outlasts its grant, and its holder's last word, by more than this, even if its link is reset.
pub const SURELY_HELD: Duration = Duration::from_secs(1);

/// What the holder of the exclusive lock shows to reclaim it. No two writers have the same at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockName {
    /// A random number that the owner has stored.
    pub generation: u64,
    /// The version at which the lock was granted.
    pub version: Version,
}

/// Which reservation a writer says that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeldLock {
    /// The exclusive lock.
    Exclusive(LockName),
    /// A predicate lock. Its holder is known by its process, its handle and its [`HoldNo`].
    Predicate {
        /// For how long the holder has had no word of it.
        unconfirmed: Duration,
    },
    /// None that could be given back. The writer only asks whether it has one.
    Nothing,
    /// The exclusive lock, whose holder has been idle for so long, and would hear if it lost it. The answer `Lost` asks it to
    /// fail its transaction, and to give the lock up.
    Endable(LockName, Duration),
}

impl HeldLock {
    /// A predicate lock that has just been granted.
    pub const PREDICATE: Self = Self::Predicate { unconfirmed: Duration::ZERO };
}

/// Where a running transaction stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    /// The version that it reads.
    pub snapshot: Version,
    /// The pages that it has read.
    pub reads: PageSet,
    /// The longest file that it could move to. 0 if it can't move.
    pub ceiling: u32,
    /// How many attempts in a row it has lost.
    pub losses: u8,
}

/// A search of a tree, which the client has taken as far as its cache reaches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// The tree's root.
    pub tree: PageNo,
    /// The page to go on from.
    pub from: PageNo,
    /// Whether the client has that page, and wants it only if it has changed.
    pub is_cached: bool,
    /// What to search for. An empty key asks for that one page.
    pub key: Key,
    /// If the tree is an index, where to look up the rows that it has under that key.
    pub table: Option<Table>,
}

impl Lookup {
    /// One for that page alone.
    pub fn of_page(page: PageNo) -> Self {
        Self { tree: page, from: page, is_cached: false, key: Key::default(), table: None }
    }
}

/// The table that a [`Lookup`] goes on to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    /// Its root.
    pub root: PageNo,
    /// Those of its upper pages that the client has.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub cached: Vec<PageNo>,
}

/// What a writer says of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WriterHints {
    /// How many attempts in a row it has lost.
    pub losses: u8,
    /// Whether it would like other writers to wait for it. That is advice, and it is not told whether they will.
    pub alone: bool,
    /// Whether it may well only read, and so must not wait for anything until it writes.
    pub tentative: bool,
}

/// What an owner tells a concurrent writer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockHints {
    /// How many pages the file may grow by while the transaction runs.
    pub headroom: u32,
    /// Leaves written after this version are worth locking even if they are cached.
    pub recent: Version,
    /// The trees that a writer should ask before it reads: for a permit if it is the first, and for locks on its rows.
    pub crowded: Vec<PageNo>,
    /// The interior pages that are worth locking.
    #[serde(rename = "gates")]
    pub escalated_locks: Vec<PageNo>,
}

/// A writer's request for a turn. It says all that the owner needs, so that any owner can answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvisoryLock {
    /// What for.
    pub want: Want,
    /// The version that it reads.
    pub snapshot: Version,
    /// The pages that it has read.
    pub reads: PageSet,
    /// The longest file that it could move to.
    pub ceiling: u32,
    /// As in [`Request::Begin`].
    pub seen: Option<Version>,
    /// The root of the first tree that it read. Transactions that start alike tend to collide alike.
    pub class: PageNo,
    /// As in [`WriterHints`].
    pub losses: u8,
}

/// What a writer can ask for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Want {
    /// To start reading.
    Admission,
    /// A page.
    Page {
        /// Which, and how it was reached.
        route: Route,
        /// Whether the writer has its content as of its snapshot.
        is_cached: bool,
    },
    /// That nobody else commits before it does.
    Protection,
}

/// A page's place in its tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    /// The page.
    pub page: PageNo,
    /// The tree's root.
    pub tree: PageNo,
    /// The page above it.
    pub parent: Option<PageNo>,
    /// Whether it holds its parent's highest keys.
    pub is_last_child: bool,
}

/// Some pages of a commit that is too large for one message, or that reshapes the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The id that its commit will have. An earlier attempt's batches may still be in the owner's hands.
    pub attempt: CommitId,
    /// How many batches came before. 0 starts afresh.
    pub number: u32,
    /// The transaction's snapshot.
    pub snapshot: Version,
    /// The page size after the commit.
    pub page_size: PageSize,
    /// Contents, or `None` for a page that is freed, in rising order over all batches.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub pages: Vec<(PageNo, Option<Page>)>,
}

/// A transaction's reads and writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// Names this attempt.
    pub id: CommitId,
    /// No owner but this epoch's may save it, so a later one can be sure of its fate.
    pub epoch: Epoch,
    /// As in [`Request::Begin`].
    pub seen: Option<Version>,
    /// Which pages it touched.
    pub footprint: Footprint,
    /// In rising order: an image of each allocated page, and a delta from the snapshot of each other.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub writes: Vec<(PageNo, Delta)>,
    /// How many batches were sent before, with the rest of its writes and all of its frees.
    pub batches: u32,
}

/// Everything about a commit but the content of its pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    /// The version that it read.
    pub snapshot: Version,
    /// The pages that it read, overwrote or freed.
    pub reads: PageSet,
    /// The pages that it wrote which had no content.
    pub allocated: PageSet,
    /// The pages that had content and no longer do.
    pub freed: PageSet,
    /// The page size that it leaves.
    pub page_size: PageSize,
    /// The page count that it leaves.
    pub page_count: u32,
    /// Whether it saw the file's true length and free list.
    pub exact: bool,
    /// Whether it shrinks the file, changes the page size or restores, and so must directly follow its snapshot.
    pub reshapes: bool,
    /// Whether its pages have reserved bytes, such as a checksum, or pointer maps, and so must not be altered.
    pub opaque: bool,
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

/// What brings a cache from one version to another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// Since when; `None` if any page may have changed.
    pub from: Option<Version>,
    /// Until when.
    pub to: Version,
    /// The pages to forget.
    pub pages: Vec<PageNo>,
    /// All other changes, oldest first.
    pub patches: Vec<Patch>,
}

/// A change to an interior page. Every transaction needs those, so they are mended instead of forgotten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patch {
    /// Which page.
    pub page: PageNo,
    /// The commit that changed it.
    pub version: Version,
    /// From its previous version.
    pub delta: Delta,
}

/// A page's content, and the versions that it is known to be right for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    /// The first.
    pub written: Version,
    /// The last.
    pub until: Version,
    /// Its bytes.
    pub content: Page,
}

/// Why a transaction can't commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortReason {
    /// Another commit got to this page first.
    Stale(PageNo),
    /// It gave up waiting.
    NoTurn,
    /// Its snapshot is so old that the owner no longer knows which pages have changed since.
    SnapshotTooOld,
    /// It asked for the lock after another had committed, and its view does not fit the newer version.
    CannotMove,
    /// It shrinks the file, changes the page size or restores, and another has committed since its snapshot.
    NotAlone,
    /// It counted on the exclusive lock, and another has committed since its snapshot.
    LockLost,
    /// Fitting its pages in after the commits since its snapshot would take too much work, or too many bytes.
    TooHardToFit,
    /// It would leave a gap in the file while an earlier commit's gap is not yet durable.
    SecondGap,
    /// Two of the trees that it changes share a page, so one of them has been dropped.
    TreeDropped,
    /// The validation mode under which it used this tree has lapsed, with a change of the settings or of the owner.
    ModeLapsed(PageNo),
    /// The owner could not keep the pages in memory that it needed to judge it. This is the last that it lacked, or page 1.
    Unchecked(PageNo),
    /// Checking or editing the rows of this tree would take more work than the owner allows.
    TooMuchWork(PageNo),
    /// It needed other ids for this table than it had been given.
    WrongIds(PageNo),
}

impl AbortReason {
    /// The page that is to blame, which is page 1 if it is the file as a whole. `None` if nothing is.
    pub fn page(self) -> Option<PageNo> {
        match self {
            Self::NoTurn => None,
            Self::Stale(page)
            | Self::ModeLapsed(page)
            | Self::Unchecked(page)
            | Self::TooMuchWork(page)
            | Self::WrongIds(page) => Some(page),
            _ => Some(PageNo::FIRST),
        }
    }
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
        /// Up to the snapshot.
        changes: Changes,
        /// Absent for a reader, and for a writer that has the database to itself.
        #[serde(rename = "advice")]
        lock_hints: Option<LockHints>,
        /// The schema, for a process that has seen nothing yet. The roots that it names follow, unless page 1 was looked up.
        first_pages: Vec<(PageNo, Fetched)>,
        /// What its lookups led to.
        found: Vec<(PageNo, Fetched)>,
    },
    /// A page, or `None` if it has no content.
    Page(Option<Fetched>),
    /// Some of the pages that were asked for.
    Pages(Vec<(PageNo, Fetched)>),
    /// The pages that have no content.
    FreePages(PageSet),
    /// It is the writer's turn.
    Granted {
        /// Its new snapshot, if that has moved, and the changes up to it.
        moved: Option<(Snapshot, Changes)>,
        /// The page that it wanted, unless that has no content or its own copy is still right.
        page: Option<Fetched>,
        /// Pages that it will probably want next, and need not lock.
        #[serde(rename = "companions")]
        piggybacked_pages: Vec<(PageNo, Fetched)>,
        /// Replaces [`LockHints::escalated_locks`].
        #[serde(rename = "gates")]
        escalated_locks: Vec<PageNo>,
    },
    /// The batch was taken.
    Staged,
    /// The commit is durable.
    Saved {
        /// The version that it made.
        snapshot: Snapshot,
        /// Up to that version.
        changes: Changes,
        /// Those of its pages that were not saved as they were sent, if that is known.
        altered: Option<PageSet>,
        /// Whether every page that it read is known to have been current, byte for byte.
        read_no_stale_page: bool,
    },
    /// The transaction will never be saved.
    Lost(AbortReason),
    /// The commit will never be saved, but a new attempt under this epoch may be.
    NotSaved(Epoch),
    /// A writer's transaction has begun.
    BegunWriting {
        /// What it sees.
        snapshot: Snapshot,
        /// The owner's epoch.
        epoch: Epoch,
        /// Up to the snapshot.
        changes: Changes,
        /// Absent if it has the database to itself.
        #[serde(rename = "advice")]
        lock_hints: Option<LockHints>,
        /// Present if it is to be validated by rows where it can be.
        #[serde(rename = "terms")]
        validation_mode: Option<ValidationMode>,
        /// What its lookups and needs led to.
        pages: Vec<(PageNo, Fetched)>,
        /// For its needs.
        grant: GrantedLocks,
    },
    /// A statement has what it asked for.
    Acquired {
        /// The transaction's new snapshot, if that has moved, and the changes up to it.
        moved: Option<(Snapshot, Changes)>,
        /// Those that hold its keys.
        pages: Vec<(PageNo, Fetched)>,
        /// The rest.
        grant: GrantedLocks,
    },
    /// Its commit will meet no conflict, as long as the writer is heard from.
    #[serde(rename = "Guaranteed")]
    PredicateLocked,
    /// Nobody else commits before it does, as long as the writer is heard from.
    Locked {
        /// What it sees from now on: the newest version, in which all that it has read is unchanged.
        snapshot: Snapshot,
        /// The owner's epoch.
        epoch: Epoch,
        /// Up to the snapshot.
        changes: Changes,
        /// What a writer without the lock would have been told.
        #[serde(rename = "terms")]
        validation_mode: Option<ValidationMode>,
        /// As in [`Answer::Begun`].
        first_pages: Vec<(PageNo, Fetched)>,
        /// Whether the database is over its limit on size, so that a commit which grows it will be refused.
        is_full: bool,
        /// That limit, in bytes.
        size_limit: u64,
        /// Present if the lock can be reclaimed from the next owner.
        name: Option<LockName>,
    },
    /// Whether the caller has a reservation.
    Reserved(bool),
    /// The commit's turn came too late. It will never be saved, but a new attempt may be.
    Expired,
}

impl Answer {
    /// The newest commit that it tells of, if it can bring a cache forward.
    pub fn snapshot(&self) -> Option<Snapshot> {
        match self {
            Self::Begun { snapshot, .. }
            | Self::BegunWriting { snapshot, .. }
            | Self::Locked { snapshot, .. }
            | Self::Saved { snapshot, .. } => Some(*snapshot),
            Self::Granted { moved, .. } | Self::Acquired { moved, .. } => moved.as_ref().map(|it| it.0),
            Self::Page(_)
            | Self::Pages(_)
            | Self::FreePages(_)
            | Self::Staged
            | Self::Lost(_)
            | Self::NotSaved(_)
            | Self::PredicateLocked
            | Self::Reserved(_)
            | Self::Expired => None,
        }
    }
}

/// What one table or index has cost its writers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TreeReport {
    /// Its root.
    pub root: PageNo,
    /// How often a writer waited for one of its pages.
    pub waits: u64,
    /// How many of those waits were to add a row at its end.
    pub waits_to_append: u64,
    /// How long the waits took together.
    pub waited: Duration,
    /// How many transactions lost in it.
    pub conflicts: u64,
}
