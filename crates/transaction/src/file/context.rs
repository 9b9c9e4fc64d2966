//! All that a transaction needs from outside.

use std::ops::Deref;

use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::transaction::{AbortReason, Snapshot};

use super::FileState;
use crate::Error;

/// Where stored pages come from. Its answers must be true. Each page comes with the version that wrote it.
pub trait PageSource {
    /// A page as of a version, if that takes no round trip.
    fn cached(&self, version: Version, number: PageNo) -> Option<(Version, Page)>;

    /// A page of a snapshot, from the owner. `None` if it is free.
    fn fetch(&mut self, snapshot: Snapshot, number: PageNo) -> Result<Option<(Version, Page)>, Error>;

    /// The version that last wrote a page, as of `version`. `None` if it is free.
    fn last_written(&mut self, version: Version, number: PageNo) -> Result<Option<Version>, Error>;

    /// The pages that have no content in a version.
    fn free_pages(&mut self, version: Version) -> Result<PageSet, Error>;

    /// The newest version.
    fn newest_snapshot(&mut self) -> Result<Snapshot, Error>;

    /// Waits for a page's turn if that is worthwhile, and may then return it, as of the snapshot that `file` has by then.
    fn lock_page(&mut self, _file: &mut Movable<'_>, _number: PageNo) -> Result<Option<Page>, Error> {
        Ok(None)
    }
}

/// What makes a transaction faster. One that does nothing costs only round trips and conflicts.
///
/// It is trusted for one thing: it may call [`Movable::move_to`] only as the owner has said.
pub trait Advisor {
    /// SQLite wants this page. Others may follow it.
    fn prefetch(&mut self, _file: &FileState, _number: PageNo) -> Result<(), Error> {
        Ok(())
    }

    /// This page is about to be fetched. The running statement may need others.
    fn look_ahead(&mut self, _file: &FileState, _number: PageNo) -> Result<(), Error> {
        Ok(())
    }

    /// The transaction has dealt with one more page.
    fn keep_turn(&mut self, _file: &mut Movable<'_>) {}

    /// Its commit is too large for one message, and so has much to lose.
    fn before_staging(&mut self, _file: &mut Movable<'_>) {}

    /// Something has happened that is worth counting, or learning from.
    fn observe(&mut self, _event: Event<'_>) {}
}

/// Both.
pub trait Context: PageSource + Advisor {}

impl<T: PageSource + Advisor> Context for T {}

/// What an [`Advisor`] is told.
#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// SQLite has asked for a page that is not the transaction's own.
    Wanted(PageNo),
    /// A stored page was at hand.
    CacheHit,
    /// SQLite has been given a stored page, which has joined the read set.
    Read(PageNo, &'a Page),
    /// It has been given one for a statement that is validated by its rows.
    ReadForRows(PageNo, &'a Page),
    /// Such a statement has read a page that its dry run did not.
    UnvisitedPage,
    /// A write that gives rows has ended, or can no longer have its connection to itself until it does.
    Answered {
        /// Its fingerprint.
        statement: u64,
        /// Whether it had.
        was_alone: bool,
    },
    /// The snapshot has moved forward to this version.
    Moved(Version),
    /// The transaction has lost, in the tree with this root if it was to another's commit.
    Lost(Option<PageNo>),
    /// It has failed because it was validated by rows.
    RowsFailed,
    /// It has failed for want of the file's true length and free list.
    NeedsExactView,
    /// It has failed because it would leave more holes in the file than one that runs alone.
    NeedsToRunAlone,
}

/// A transaction that is between two pages, where the owner may move its snapshot forward or find that it has lost.
pub struct Movable<'a> {
    pub(crate) file: &'a mut FileState,
    pub(crate) has_read_rows: bool,
}

impl Movable<'_> {
    /// Whether it has read or written anything as rows.
    pub fn has_read_rows(&self) -> bool {
        self.has_read_rows
    }

    /// The longest file that it could move to, if none of the pages in its read set has changed. 0 if it must stay.
    ///
    /// A request for a page lock says nothing of ranges, so it must not move a snapshot from which any has been read.
    pub fn ceiling(&self) -> u32 {
        if self.file.can_move && !self.has_read_rows { self.file.view.shape().page_count } else { 0 }
    }

    /// Goes on from a later version, in which the owner has found every page of the read set to be the same.
    pub fn move_to(&mut self, snapshot: Snapshot, context: &mut dyn Context) {
        if snapshot.shape.page_count > self.ceiling() {
            return self.lose(AbortReason::CannotMove, context);
        }
        self.move_unchecked(snapshot, context);
    }

    /// The same for a caller who has seen that the view fits that version.
    pub(crate) fn move_unchecked(&mut self, snapshot: Snapshot, context: &mut dyn Context) {
        self.file.snapshot = snapshot;
        context.observe(Event::Moved(snapshot.version));
    }

    /// It reads on from the snapshot that it has, and fails at its commit.
    pub fn lose(&mut self, reason: AbortReason, context: &mut dyn Context) {
        self.file.lose(reason, context);
    }

    /// The same, for another reason than a conflict.
    pub fn fail(&mut self, error: Error) {
        self.file.status.fail(error);
    }
}

impl Deref for Movable<'_> {
    type Target = FileState;

    fn deref(&self) -> &FileState {
        self.file
    }
}
