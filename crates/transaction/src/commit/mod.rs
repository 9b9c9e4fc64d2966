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
pub use self::index_build::{EntryMaker, IndexBuild, IndexCommit, IndexDrop, OnlineChange};
pub use self::plan::Plan;
use crate::bases::MOST_COMMITTED;
use crate::file::RowReads;
use crate::post_commit::{PostCommitCursor, Proof};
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
    /// Whether it has indexes that were to catch up with any commits before it.
    pub has_online_indexes: bool,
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
    /// SQLite keeps its cache across a commit while a cursor is open. If that cache is proved to be the new version, the
    /// transaction carries on from there. Otherwise it is in its *post-commit* state. What is not known counts as changed.
    pub fn saved(self, transaction: &mut Transaction, saved: Saved, context: &mut dyn Context) {
        let is_next = saved.snapshot.version == transaction.file.snapshot.version.next();
        let is_successor = is_next && self.is_stored_as_written(&saved, context);
        if is_successor {
            self.succeed(transaction, saved.snapshot);
        } else {
            let proof = self.proof(transaction, &saved, is_next);
            self.strand(transaction, saved.snapshot, proof);
        }
    }

    /// Whether a commit that directly followed its snapshot has left the file as SQLite has it, apart from unused bytes.
    fn is_stored_as_written(&self, saved: &Saved, context: &mut dyn Context) -> bool {
        let (Snapshot { version, shape, .. }, new_pages) = (saved.snapshot, &self.footprint.allocated);
        let has_its_shape = !self.footprint.exact
            || (shape.page_count, shape.free_count) == (self.header.page_count, self.header.free_count);
        // Nothing had to be merged, so the owner can only have renumbered the new pages, and it keeps their order. They were
        // vacant. If all are now in use, each is where SQLite put it.
        let has_its_numbers = || {
            new_pages.max() <= Some(shape.page_count)
                && (new_pages.is_empty()
                    || shape.free_count == 0
                    || context.free_pages(version).is_ok_and(|free| free.is_disjoint(new_pages)))
        };
        !self.is_of_changes
            && self.relocation.is_none()
            && has_its_shape
            && saved.altered.as_ref().map_or_else(has_its_numbers, PageSet::is_empty)
    }

    /// What is known of SQLite's pages after any other commit.
    fn proof(&self, transaction: &Transaction, saved: &Saved, is_next: bool) -> Proof {
        let has_its_sequences = |used: &SequenceUse| {
            saved.read_no_stale_page || saved.altered.as_ref().is_some_and(|it| it.is_disjoint(&used.pages))
        };
        // Validation speaks for the read set, less the tables that were spared and the sequences that were merged.
        let is_validated = !saved.has_online_indexes
            && self.sequences.as_ref().is_none_or(has_its_sequences)
            && transaction
                .rows()
                .is_none_or(|it| it.has_empty_cache() || it.anchors(&transaction.file).is_empty());
        if self.is_of_changes || !(is_next || is_validated) {
            Proof::Nothing
        } else if saved.read_no_stale_page && self.rows.ranges.is_empty() {
            Proof::SameBytes
        } else {
            Proof::SameRows
        }
    }

    /// Ends a commit for which [`Plan::pack`] found nothing to send.
    pub fn changed_nothing(self, transaction: &mut Transaction) {
        // SQLite may have moved rows between its pages, though it has changed none.
        if self.is_of_changes {
            self.strand(transaction, transaction.file.snapshot, Proof::Nothing);
        } else {
            self.succeed(transaction, transaction.file.snapshot);
        }
    }

    /// Has the transaction go on from a version of which SQLite's whole cache is true.
    fn succeed(self, transaction: &mut Transaction, snapshot: Snapshot) {
        let anchors = transaction.rows().map(|rows| rows.anchors(&transaction.file)).unwrap_or_default();
        let numbers = self.written.range(PageNo::FIRST.0 + 1..).take(MOST_COMMITTED).map(PageNo);
        let pages: Vec<_> =
            numbers.filter_map(|it| Some((it, self.page(&transaction.file, it).ok()?))).collect();
        self.carry_on(transaction);
        transaction.file.read_set.renew(&anchors);
        pages.into_iter().for_each(|(number, page)| transaction.file.read_set.note_committed(number, page));
        transaction.file.snapshot = snapshot;
    }

    /// Puts the transaction in its post-commit state.
    fn strand(self, transaction: &mut Transaction, saved: Snapshot, proof: Proof) {
        let has_other_cookie = self.edited.contains_key(&PageNo::FIRST);
        let writes = self.carry_on(transaction);
        transaction.phase =
            Phase::PostCommit(PostCommitCursor { saved, writes, proof, has_other_cookie }.into());
    }

    /// Leaves things right for a cursor that stays open, and so keeps SQLite's cache. Returns the writes.
    fn carry_on(self, Transaction { file, phase }: &mut Transaction) -> WriteSet {
        (*phase, file.can_move, file.catalog, file.spared) = (Phase::Pages, false, None, None);
        file.status.degrade(Mode::Pages);
        file.has_read_all = false;
        file.view.keep(&self.header, self.first_page, self.free_list);
        let changed = &self.written | &self.footprint.freed;
        file.read_set.keep(self.footprint.reads | self.written, &changed);
        file.write_set.take(file.view.shape())
    }
}
