//! What a commit tells the owner, and what is left of the transaction once it is saved.

mod chain_ends;
mod conversion;
mod index_build;
mod plan;
mod relocate;

use pagefold_format::btree::Node;
use pagefold_format::{Delta, Page, PageNo, PageSet, PageSize};
use pagefold_protocol::protection::SequenceUse;
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::{BATCH_BYTES, BATCH_PAGES, Footprint, MOST_CELLS, Snapshot};

pub use self::conversion::Conversion;
pub use self::index_build::{EntryMaker, IndexBuild, IndexCommit};
pub use self::plan::Plan;
use crate::post_commit::PostCommitCursor;
use crate::status::Mode;
use crate::transaction::Phase;
use crate::write_set::WriteSet;
use crate::{Context, Error, FileState, Transaction};

/// How many interior pages a staged commit keeps back, in case the owner has to merge them.
const MERGEABLE: usize = 8;

/// A commit's pages, sorted by how they travel.
#[derive(Default)]
pub struct Parcel {
    /// Those that go with the commit itself.
    pub inline: Vec<(PageNo, Delta)>,
    /// Those written or freed in batches.
    pub staged: PageSet,
}

/// What the owner has said of a commit that is durable.
pub struct Saved {
    /// The version that it made.
    pub snapshot: Snapshot,
    /// The pages that are not stored as they were sent, if that is known.
    pub altered: Option<PageSet>,
    /// Whether every page that it read was still as it read it.
    pub read_no_stale_page: bool,
}

impl Plan {
    /// Which pages it touches.
    pub fn footprint(&self) -> &Footprint {
        &self.footprint
    }

    /// What it has read and changed as rows.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// What it depends on of `sqlite_sequence`, if that is less than the pages that it has read.
    pub fn sequences(&self) -> Option<&SequenceUse> {
        self.sequences.as_ref()
    }

    /// Whether it counts on pages that were set aside for it. It is then to be made anew if they may no longer be.
    pub fn is_placed(&self) -> bool {
        self.is_placed
    }

    fn find_sequences(&mut self, file: &FileState, context: &mut dyn Context) -> Result<(), Error> {
        let table = file.sequence_table().filter(|_| !self.is_of_changes && !self.footprint.reshapes);
        self.sequences =
            table.map(|it| it.used_by(file, &self.footprint.reads, context)).transpose()?.flatten();
        Ok(())
    }

    /// The page size that it leaves.
    pub fn page_size(&self) -> PageSize {
        self.header.page_size
    }

    /// Has the owner refuse it unless it directly follows its snapshot.
    pub fn insist_on_snapshot(&mut self) {
        self.footprint.reshapes = true;
    }

    /// What a batch says of one of the parcel's staged pages: its content, or `None` if it is freed.
    pub fn staged_page(&self, file: &FileState, number: PageNo) -> Result<Option<Page>, Error> {
        self.written.contains(number.0).then(|| self.page(file, number)).transpose()
    }

    /// Sorts its pages. `None` if it changes nothing, and then the transaction must pass [`Transaction::check_as_reader`].
    pub fn pack(
        &mut self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<Option<Parcel>, Error> {
        let parcel = self.parcel(transaction, context)?;
        let has_pages =
            !parcel.inline.is_empty() || !parcel.staged.is_empty() || !self.footprint.freed.is_empty();
        Ok((has_pages || !self.rows.changes.is_empty()).then_some(parcel))
    }

    fn parcel(&mut self, transaction: &mut Transaction, context: &mut dyn Context) -> Result<Parcel, Error> {
        let changes_schema = self.changes_first_page(&transaction.file, context)?;
        // Nothing else makes a root.
        if changes_schema {
            self.relocate(transaction, context)?;
        }
        let Plan { footprint, written, .. } = &*self;
        let drops_pages = footprint.reshapes && transaction.file.snapshot.shape.page_count > 0;
        if !drops_pages && written.len() + footprint.freed.len() <= BATCH_PAGES {
            let inline = self.encode(transaction, written, context)?;
            if inline.iter().map(|(_, delta)| delta.as_bytes().len()).sum::<usize>() <= BATCH_BYTES
                && !self.is_too_hard_to_renumber(&transaction.file, &inline)?
            {
                self.find_sequences(&transaction.file, context)?;
                return Ok(Parcel { inline, staged: PageSet::new() });
            }
        }
        transaction.file.can_move = false;
        transaction.between_pages(|file| context.before_staging(file));
        transaction.file.status.check()?;
        self.relocate(transaction, context)?;
        self.find_unclean_ends(transaction, context)?;
        self.find_sequences(&transaction.file, context)?;
        let Plan { footprint, written, .. } = &*self;
        let is_mergeable = |page: &u32| {
            let read = transaction
                .file
                .read_set
                .page(PageNo(*page))
                .filter(|_| !drops_pages && !footprint.allocated.contains(*page));
            read.is_some_and(|content| Node::guess(PageNo(*page), content).is_interior())
        };
        let mut mergeable: PageSet = written.iter().filter(is_mergeable).take(MERGEABLE).collect();
        mergeable.extend(self.sequences.iter().flat_map(|used| &used.pages & written));
        let mut staged = (written - &mergeable) | &footprint.freed;
        staged.remove_range(footprint.page_count.saturating_add(1)..);
        // SQLite always writes page 1, and every other writer would take that for a change of the schema.
        if !footprint.reshapes && !changes_schema {
            staged.remove(PageNo::FIRST.0);
        }
        Ok(Parcel { inline: self.encode(transaction, &mergeable, context)?, staged })
    }

    /// Whether the owner would have to move its new pages, and would refuse to search so many cells for the links.
    fn is_too_hard_to_renumber(&self, file: &FileState, writes: &[(PageNo, Delta)]) -> Result<bool, Error> {
        if self.footprint.exact || self.footprint.opaque || self.footprint.allocated.is_empty() {
            return Ok(false);
        }
        let mut cells = 0;
        for (number, _) in writes {
            cells += Node::guess(*number, &self.page(file, *number)?).cell_count();
        }
        Ok(cells > MOST_CELLS)
    }

    /// Those of `pages` that changed, as the owner wants them.
    fn encode(
        &self,
        transaction: &Transaction,
        pages: &PageSet,
        context: &mut dyn Context,
    ) -> Result<Vec<(PageNo, Delta)>, Error> {
        let mut writes = Vec::new();
        for number in pages.iter().map(PageNo) {
            let page = self.page(&transaction.file, number)?;
            if self.footprint.allocated.contains(number.0) {
                writes.push((number, Delta::image(&page)));
            } else if let Some(base) = transaction.file.stored_page(number, context)? {
                writes.extend((base != page).then(|| (number, Delta::between(&base, &page))));
            } else {
                transaction.inspect(context)?;
                return Err(Error::unexpected_answer());
            }
        }
        Ok(writes)
    }

    /// Takes the news that it has been saved.
    ///
    /// SQLite keeps its cache across a commit while a cursor is open. If the commit directly followed its snapshot, that
    /// cache is the new version, and the transaction carries on from there. Otherwise it is in its *post-commit* state.
    pub fn saved(self, transaction: &mut Transaction, saved: Saved) {
        let has_changes = self.is_of_changes;
        let is_successor = saved.snapshot.version == transaction.file.snapshot.version.next()
            && self.relocation.is_none()
            && !has_changes
            && saved.altered.map_or(self.footprint.exact, |pages| pages.is_empty());
        // Rows are checked by what they hold, whatever has become of their pages.
        let read_no_stale_page = saved.read_no_stale_page && self.rows.ranges.is_empty() && !has_changes;
        let writes = self.carry_on(transaction);
        if is_successor {
            transaction.file.snapshot = saved.snapshot;
        } else {
            let cursor = PostCommitCursor { saved: saved.snapshot, writes, read_no_stale_page, has_changes };
            transaction.phase = Phase::PostCommit(cursor.into());
        }
    }

    /// Ends a commit for which [`Plan::pack`] found nothing to send.
    pub fn changed_nothing(self, transaction: &mut Transaction) {
        let (saved, has_changes) = (transaction.file.snapshot, self.is_of_changes);
        let writes = self.carry_on(transaction);
        // SQLite may have moved rows between its pages, though it has changed none.
        if has_changes {
            let cursor = PostCommitCursor { saved, writes, read_no_stale_page: false, has_changes };
            transaction.phase = Phase::PostCommit(cursor.into());
        }
    }

    /// Leaves things right for a cursor that stays open, and so keeps SQLite's cache. Returns the writes.
    fn carry_on(self, Transaction { file, phase }: &mut Transaction) -> WriteSet {
        (*phase, file.can_move, file.catalog, file.spared) = (Phase::Pages, false, None, None);
        file.status.degrade(Mode::Pages);
        file.view.keep(&self.header, self.first_page, self.free_list);
        file.read_set.keep(self.footprint.reads | self.written);
        file.write_set.take(file.view.shape())
    }
}
