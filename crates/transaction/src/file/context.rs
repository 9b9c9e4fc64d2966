//! All that a transaction needs from outside.

use std::ops::Deref;

use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::protection::TreeSet;
use pagefold_protocol::transaction::{AbortReason, Snapshot};

use super::{Catalog, FileState};
use crate::status::Mode;
use crate::{Error, IndexRecipe};

/// Where stored pages come from. Its answers must be true. Each page comes with the version that wrote it.
pub trait PageSource {
    /// A page as of a version, if that takes no round trip.
    fn cached(&self, version: Version, number: PageNo) -> Option<(Version, Page)>;

    /// A page of a snapshot, from the owner. `None` if it is free.
    fn fetch(&mut self, snapshot: Snapshot, number: PageNo) -> Result<Option<(Version, Page)>, Error>;

    /// A page of a snapshot, from wherever it is.
    fn page_of(&mut self, snapshot: Snapshot, number: PageNo) -> Result<Option<Page>, Error> {
        let found = self
            .cached(snapshot.version, number)
            .map_or_else(|| self.fetch(snapshot, number), |it| Ok(Some(it)));
        Ok(found?.map(|(_, page)| page))
    }

    /// The version that last wrote a page, as of `version`. `None` if it is free.
    fn last_written(&mut self, version: Version, number: PageNo) -> Result<Option<Version>, Error>;

    /// The pages that have no content in a version.
    fn free_pages(&mut self, version: Version) -> Result<PageSet, Error>;

    /// Waits for a page's turn if that is worthwhile, and may then return it, as of the snapshot that `file` has by then.
    fn lock_page(&mut self, _file: &mut Movable<'_>, _number: PageNo) -> Result<Option<Page>, Error> {
        Ok(None)
    }
}

/// What makes a transaction faster. One that does nothing costs only round trips and conflicts.
///
/// It is trusted for one thing: it may call [`Movable::move_to`] and [`Movable::move_with_rows`] only as the owner has said.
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

    /// Whether nobody else is expected to commit before it does.
    fn is_alone(&self) -> bool {
        false
    }

    /// Numbers for its new pages that are vacant in its snapshot, and likely to stay so: its `own`, or else `count` others.
    /// With any fewer, the pages stay where they are. The owner refuses a commit whose pages are taken.
    fn places_for(&mut self, _file: &FileState, own: &PageSet, _count: u32) -> Result<PageSet, Error> {
        Ok(own.clone())
    }

    /// Up to `count` more such numbers, all above those that it `holds`.
    fn more_places(&mut self, _file: &FileState, _holds: &PageSet, _count: u32) -> Result<PageSet, Error> {
        Ok(PageSet::new())
    }

    /// These pages of some version are about to be asked for.
    fn fetch_ahead(&mut self, _snapshot: Snapshot, _numbers: &[PageNo]) -> Result<(), Error> {
        Ok(())
    }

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
    /// It is still at work, though it has no page to ask for.
    AtWork,
    /// The snapshot has moved forward to this version.
    Moved(Version),
    /// The transaction has lost, in the tree with this root if it was to another's commit.
    Lost(Option<PageNo>),
    /// It has failed because it was validated by rows.
    RowsFailed,
    /// It has failed for want of the file's true length and free list.
    NeedsExactView,
}

/// A transaction that is between two pages, where the owner may move its snapshot forward or find that it has lost.
pub struct Movable<'a> {
    pub(crate) file: &'a mut FileState,
    pub(crate) rows: Option<&'a mut dyn RowReads>,
}

/// What a transaction rests on.
pub struct Footing {
    /// The pages whose change would, as a rule, cost it its commit.
    pub reads: PageSet,
    /// Those whose change only keeps its snapshot where it is.
    pub anchors: PageSet,
    /// The longest file that it could move to. 0 if it must stay.
    pub ceiling: u32,
}

/// What the part of a transaction that is about rows has to say about a move.
pub(crate) trait RowReads {
    /// Whether it has read or written anything as rows.
    fn has_begun(&self) -> bool;

    /// Whether it is between two statements, and has been promised nothing of its snapshot.
    fn is_at_rest(&self) -> bool;

    /// The trees that it has used as rows.
    fn trees(&self) -> TreeSet;

    /// Whether SQLite has no page but the first.
    fn has_empty_cache(&self) -> bool;

    /// Pages are being changed behind SQLite's back, so that those in its journal no longer fit.
    fn outlive_journal(&mut self);

    /// The stored pages outside its read set that SQLite may have, or that its own pages were made from.
    fn anchors(&self, file: &FileState) -> PageSet;

    /// How many pages at the end of a padded view it keeps for itself.
    fn scratch_pages(&self) -> u32;

    /// Whether its rows are the same in a later version, in which those pages are. If so, it goes on from there.
    fn follow(&mut self, later: Snapshot, context: &mut dyn Context) -> Result<bool, Error>;
}

impl Movable<'_> {
    /// Whether it has read or written anything as rows.
    pub fn has_read_rows(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.has_begun())
    }

    /// The longest file that it could move to, if its read set, its anchors and its rows are the same there. 0 if it must stay.
    ///
    /// Every move rests on this, and it stays unless a rule here lets it go.
    fn longest_file(&self) -> u32 {
        let FileState { view, snapshot, can_move, is_settled, .. } = &*self.file;
        let rows = self.rows.as_deref();
        if *is_settled || self.file.has_read_all || rows.is_some_and(|rows| !rows.is_at_rest()) {
            0
        } else if *can_move {
            view.shape().page_count.saturating_sub(rows.map_or(0, RowReads::scratch_pages))
        } else if view.is_exact() && snapshot.shape.free_count == 0 {
            // It fits another version only if that has the same length, and neither has a free list.
            snapshot.shape.page_count
        } else {
            0
        }
    }

    fn anchors(&self) -> PageSet {
        self.rows.as_ref().map(|rows| rows.anchors(self.file)).unwrap_or_default()
    }

    /// The longest file that it could move to, if none of the pages in its read set has changed. 0 if it must stay.
    ///
    /// A request for a page lock says nothing of ranges, so it must not move a snapshot from which any has been read.
    pub fn ceiling(&self) -> u32 {
        self.ceiling_with_ranges().filter(|_| !self.has_read_rows()).unwrap_or(0)
    }

    /// Its ceiling for [`Movable::move_to`]. `None` if it rests on pages that are not in its read set.
    pub fn ceiling_with_ranges(&self) -> Option<u32> {
        match if self.file.can_move { self.longest_file() } else { 0 } {
            0 => Some(0),
            ceiling => self.anchors().is_empty().then_some(ceiling),
        }
    }

    /// Goes on from a later version, in which the owner has found every page of the read set to be the same.
    ///
    /// If it can't, one that has read rows stays where it is, and any other has lost.
    pub fn move_to(&mut self, later: Snapshot, context: &mut dyn Context) -> Result<(), Error> {
        if Some(later.shape.page_count) <= self.ceiling_with_ranges() {
            self.follow(later, context)?;
        } else if !self.has_read_rows() {
            self.lose(AbortReason::CannotMove, context);
        }
        Ok(())
    }

    /// Reads the schema, for [`FileState::catalog`]. Says whether the file's pages are understood.
    pub fn read_catalog(&mut self, context: &mut dyn Context) -> Result<bool, Error> {
        if self.file.catalog.is_none() {
            self.file.catalog = Catalog::read(self.file, context)?.map(Box::new);
        }
        Ok(self.file.catalog.is_some())
    }

    /// Leaves its table to others, since the running statement only builds an index of it. See [`FileState::could_spare`].
    pub fn spare(&mut self, recipe: IndexRecipe) {
        self.file.spare(recipe);
    }

    /// The trees that it has used as rows.
    pub fn trees_of_rows(&self) -> TreeSet {
        self.rows.as_ref().map(|rows| rows.trees()).unwrap_or_default()
    }

    /// What the owner must know for [`Movable::move_with_rows`].
    pub fn footing(&self, context: &mut dyn Context) -> Result<Footing, Error> {
        let (read_set, mut anchors, ceiling) = (&self.file.read_set, self.anchors(), self.longest_file());
        let sequences =
            self.sequence_table().map(|it| it.pages(self, context)).transpose()?.unwrap_or_default();
        match self.can_renew_sequences() {
            true => anchors -= &sequences,
            false => anchors |= &sequences & read_set.reads(),
        }
        let spared = self.spared_pages(|_| true);
        Ok(Footing { reads: read_set.reads() - sequences - &spared, anchors: anchors | spared, ceiling })
    }

    /// Goes on from a later version in which the owner has found its footing to be the same, if its rows are too.
    pub fn move_with_rows(&mut self, later: Snapshot, context: &mut dyn Context) -> Result<(), Error> {
        if later.shape.page_count > self.longest_file() || !self.file.view.fits(later.shape) {
            return Ok(());
        }
        let table = self.sequence_table().filter(|_| self.can_renew_sequences());
        let renewal = table.map(|it| it.renewal(self, later, context)).transpose()?;
        if !matches!(renewal, Some(None))
            && self.follow(later, context)?
            && let Some((renewal, rows)) = renewal.flatten().zip(self.rows.as_mut())
        {
            rows.outlive_journal();
            renewal.install(self.file)?;
        }
        Ok(())
    }

    /// Whether it has used `sqlite_sequence`, and SQLite has no copy of that which it could go on with or go back to.
    fn can_renew_sequences(&self) -> bool {
        self.sequence_table().is_some_and(|table| self.read_set.reads().contains(table.root().0))
            && self.status.mode() == Mode::Pages
            && !self.has_savepoint
            && self.rows.as_ref().is_some_and(|rows| rows.has_empty_cache())
    }

    /// Goes on from a later version in which its pages are the same, if its view fits and its rows are too. Says whether it has.
    pub(crate) fn follow(&mut self, later: Snapshot, context: &mut dyn Context) -> Result<bool, Error> {
        let follows = (!self.file.has_read_all || later.version == self.file.snapshot.version)
            && self.file.view.fits(later.shape)
            && self.rows.as_mut().map_or(Ok(true), |rows| rows.follow(later, context))?;
        if follows {
            self.file.snapshot = later;
            context.observe(Event::Moved(later.version));
        }
        Ok(follows)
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
