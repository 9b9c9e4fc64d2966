//! Transactions that are validated by the rows that they read, and commit as the rows that they changed.
//!
//! Before a statement runs, SQLite is made to write out and forget its cache, and a dry run of its program says which
//! ranges of keys it will read (`planning`). The pages that SQLite then uses are not counted as reads. Afterwards its
//! cache is emptied again, and the pages that it wrote are compared with what they were (`statement_scope`), which gives
//! the statement's changes.
//!
//! Whatever SQLite does to the file outside such a scope, or in one that can't be trusted, is an ordinary use of
//! pages. An ordinary read joins the transaction's read set, with all that its own pages were made from if it is of one
//! of those. After an ordinary write, the whole transaction goes as pages.
//!
//! The caller only *says* where a statement starts and ends, and that the cache is empty. What it says is held against
//! the reads and writes that really come through the file:
//!
//! 1. SQLite writes only pages that it has read since its cache was last emptied, or that are new.
//! 2. Failing that, its writes are exactly what its journal holds for the last few statements (`change_log`).
//! 3. A page that it reads, and that neither the dry run nor a change leads to, is validated as a page.
//! 4. Its pages are exactly the snapshot plus the list of changes, whenever that list is used (`check`).
//!
//! If 1, 2 or 4 fails, the transaction gets a busy error, and its next attempt is validated by pages.

mod change_log;
mod check;
mod few_pages;
mod ids;
mod moving;
mod planning;
mod predicate_lock;
mod source;
mod statement_scope;

mod write_overlay;

use std::cell::RefCell;

use pagefold_bytecode::{Read, Unsupported};
use pagefold_format::btree::{Kind, Node};
use pagefold_format::header::Header;
use pagefold_format::tree::{Action, BTree, Change, KeyRange, Pages, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::Ids;
use pagefold_protocol::rows::{
    MOST_BOUND_BYTES, MOST_CHANGED_BYTES, MOST_RANGES, MOST_ROWS, RangeRead, Rows, ValidationMode,
};
use pagefold_protocol::transaction::Snapshot;

use self::change_log::{ChangeLog, Playback};
use self::check::Written;
pub use self::ids::{IdState, Wish, counter_of};
pub use self::planning::{DryRun, IdFailure, Planner, StatementInfo, tables_read_to_the_end};
pub use self::source::OnMiss;
use self::source::{BasePages, Layer, Source};
use self::statement_scope::StatementScope;
use self::write_overlay::WriteOverlay;
use crate::file::read_trees;
use crate::status::Mode;
use crate::{Context, Error, Event, FileState};

/// The part of a transaction that is about rows.
pub struct RowTransaction {
    validation_mode: ValidationMode,

    has_ordinary_reads: bool,
    is_predicate_locked: bool,
    base: BasePages,
    /// Whether a page that a statement has read is missing from those, for lack of room.
    has_dropped_pages: bool,
    ranges: Vec<(u64, RangeRead)>,
    rows_left: usize,

    ids: IdState,
    /// The trees that its statements have opened for writing.
    written_trees: Vec<BTree>,
    log: ChangeLog,
    overlay: WriteOverlay,
    cache: SqliteCache,
    playback: Playback,
    running: Option<Box<StatementScope>>,
}

/// What the file has seen of SQLite's cache.
#[derive(Default)]
struct SqliteCache {
    /// Whether a page has gone in since it was last emptied.
    has_pages: bool,
    /// Whether SQLite is writing it out because it has been asked to.
    is_flushing: bool,
    /// The pages that SQLite has read since then. Once the transaction goes as pages, this only grows.
    given: PageSet,
}

impl SqliteCache {
    /// A statement ends the going by rows, and the log lacks its pages as they were. SQLite's journal may bring those back.
    fn note_journaled(&mut self, scope: &StatementScope) {
        self.given.extend(scope.pages.all().iter().map(|number| number.0));
    }
}

/// A transaction that keeps more pages than this for its rows, or one statement of which writes more, goes as pages.
const MOST_KEPT_PAGES: usize = 8192;
const MOST_KEPT_BYTES: usize = 32 << 20;

const _: () = assert!(MOST_CHANGED_BYTES + (64 << 10) < pagefold_bytecode::LONGEST_MERGED_ROW);

const BLIND_WRITE: &str = "SQLite wrote a page that it should no longer have had";
const OUTDATED_JOURNAL: &str = "a rollback to a savepoint brought back pages that are out of date";
const UNKNOWN_PLAYBACK: &str = "a rollback to a savepoint could not be followed";
const UNEXPLAINED: &str = "SQLite's pages were not those that the list of changed rows gives";
const MARK_STAYS: &str = "a statement that had been given ids ahead of other writers did not end as planned";
const NOT_AS_PAGES: &str =
    "the transaction had counted on being validated by rows, and then did what can't be";
const NOT_LAST: &str = "the transaction looked at the end of a table in which it had been given loose ids";
const COUNTS_ON_OTHERS: &str = "the transaction was given an id that counts on commits still to come";

/// Why a statement is not validated by its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FallbackReason {
    /// It is of a kind that can't be. It runs as an ordinary one.
    Unsupported(Unsupported),
    /// SQLite is about to find that the schema has changed.
    Stale,
    /// The transaction has lost, or goes as pages. The statement runs as an ordinary one.
    Lost,
    /// SQLite must be shown no more of this transaction.
    Fatal(Error),
}

impl From<Unsupported> for FallbackReason {
    fn from(reason: Unsupported) -> Self {
        Self::Unsupported(reason)
    }
}

impl From<Error> for FallbackReason {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}

impl RowTransaction {
    pub(crate) fn new(validation_mode: ValidationMode) -> Self {
        Self {
            validation_mode,

            has_ordinary_reads: false,

            is_predicate_locked: false,

            base: BasePages::default(),
            has_dropped_pages: false,
            ranges: Vec::new(),
            rows_left: MOST_ROWS,

            ids: IdState::new(validation_mode.ids == Ids::Ordered),
            written_trees: Vec::new(),
            log: ChangeLog::default(),
            overlay: WriteOverlay::default(),
            cache: SqliteCache::default(),
            playback: Playback::default(),
            running: None,
        }
    }

    /// Whether it has read or written anything as rows, so that only it knows whether its snapshot may move.
    pub fn has_begun(&self) -> bool {
        !self.ranges.is_empty() || !self.log.changes().is_empty() || !self.ids.max_rowids().is_empty()
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.running.is_some()
    }

    /// What the owner has said about rows.
    pub fn validation_mode(&self) -> ValidationMode {
        self.validation_mode
    }

    /// What it has read, each with the fingerprint of the statement that did.
    pub fn ranges(&self) -> &[(u64, RangeRead)] {
        &self.ranges
    }

    /// What it has changed.
    pub fn changes(&self) -> &[Change] {
        self.log.changes()
    }

    /// Its rowid allocations, and the ids that it has taken.
    pub fn ids(&self) -> &IdState {
        &self.ids
    }

    /// Whether a statement has been ordinary.
    pub fn has_ordinary_reads(&self) -> bool {
        self.has_ordinary_reads
    }

    /// Whether SQLite's cache may hold the row that marks the running statement's rowid allocation. No other must find it
    /// there.
    pub fn has_cached_mark(&self) -> bool {
        self.running.as_ref().is_some_and(|scope| scope.has_row_mark() && !scope.pages.all().is_empty())
    }

    /// Tells that the connection is being used for something else while a statement is open.
    pub fn note_overlap(&self, context: &mut dyn Context) {
        self.running.as_ref().inspect(|scope| scope.report_conduct(false, context));
    }

    /// Whether SQLite's journal holds pages that no longer fit the rest.
    pub fn has_outlived_journal(&self) -> bool {
        self.overlay.generation() > 0
    }

    /// Fails if it has changed nothing, and yet is not as good as a reader of its snapshot. That is so if it was given
    /// an exact id that counts on commits still to come, even one that it has undone.
    pub(crate) fn check_as_reader(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if self.ids.counts_on_others() {
            file.status.degrade(Mode::Uncommittable(COUNTS_ON_OTHERS));
        }
        self.check_committable(file, context)
    }

    /// The root of a tree in which a later version has other rows than it has read.
    pub(crate) fn first_stale_tree(
        &self,
        later: Snapshot,
        context: &mut dyn Context,
    ) -> Result<Option<PageNo>, Error> {
        let stale = read_trees(
            |number| context.page_of(later, number),
            |read| {
                let (mut pages, mut rows_left) = (WorkBudget::UNLIMITED.on(read), MOST_ROWS);
                Ok(self.ranges.iter().map(|(_, read)| read).find(|read| {
                    read.tree.digest(&read.range, &read.projection, &mut rows_left, &mut pages)
                        != Ok(read.digest)
                }))
            },
        )?;
        Ok(stale.flatten().map(|read| read.tree.root))
    }

    /// What its commit carries, given the header that SQLite has written. Changes have then been checked.
    pub(crate) fn prepare_commit(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        header: &Header,
    ) -> Result<Rows, Error> {
        self.abandon_statement(file, context);
        self.check_readable(file, context)?;
        if !file.status.is_paged() {
            self.check_changes(file, context, Some(header))?;
        }
        self.check_committable(file, context)?;
        Ok(Rows {
            ranges: self.ranges.iter().map(|(_, range)| range.clone()).collect(),
            max_rowids: self.ids.max_rowids().to_vec(),
            changes: if file.status.is_paged() { Vec::new() } else { self.log.changes().to_vec() },
        })
    }

    /// Catches up with a rollback to a savepoint, and fails if SQLite must be shown no more of the transaction.
    pub(crate) fn check_readable(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if !self.playback.is_empty() {
            // Until it has been followed, the pages are neither those from before nor those from after.
            self.follow_playback(file, context)
                .inspect_err(|_| file.status.degrade(Mode::Unreadable(UNKNOWN_PLAYBACK)))?;
        }
        match file.status.mode() {
            Mode::Rows | Mode::Pages | Mode::Uncommittable(_) => Ok(()),
            Mode::Unreadable(reason) | Mode::Inconsistent(reason) => Err(fail(file, context, reason)),
        }
    }

    fn check_committable(&mut self, file: &mut FileState, context: &mut dyn Context) -> Result<(), Error> {
        self.check_readable(file, context)?;
        if let Mode::Uncommittable(reason) = file.status.mode() {
            Err(fail(file, context, reason))
        } else {
            Ok(())
        }
    }

    /// Rule 4. Before the commit there is no `header`, and so SQLite's free list must be empty.
    fn check_changes(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        header: Option<&Header>,
    ) -> Result<(), Error> {
        if file.write_set.blocks.numbers().is_empty() && self.log.changes().is_empty() {
            return Ok(());
        }
        let mut numbers = file.write_set.blocks.numbers().clone();
        if let Some(header) = header {
            let own = |number| file.write_set.blocks.get(number);
            let free = file.view.read_free_list(header, &numbers, own)?;
            free.inspect(|free| numbers -= &*free.pages);
            numbers.remove_range(header.page_count.saturating_add(1)..);
        }
        numbers.remove(PageNo::FIRST.0);
        let (page_size, highest) = (file.write_set.block_size, file.highest_page());
        let longest_row = self.longest_row();
        let source = RefCell::new(Source::new(file, context, &mut self.base, Layer::Snapshot, OnMiss::Fetch));
        let written = Written {
            snapshot: |number| source.borrow_mut().page(number),
            own: |number| source.borrow_mut().own(number),
            numbers,
            sources: self.overlay.sources(),
            trees: &self.written_trees,
            page_size,
            highest,
            longest_row,
        };
        let is_explained = written.is_explained_by(self.log.changes());
        source.into_inner().check()?;
        if is_explained == Ok(true) {
            return Ok(());
        }
        file.status.degrade(Mode::Unreadable(UNEXPLAINED));
        Err(fail(file, context, UNEXPLAINED))
    }

    /// Rule 2: SQLite has written pages with nothing in its cache, which it does as it rolls back to a savepoint.
    fn follow_playback(&mut self, file: &mut FileState, context: &mut dyn Context) -> Result<(), Error> {
        let playback = std::mem::take(&mut self.playback);
        let may_be_redone = self.has_outlived_journal() && !self.log.has_freed();
        if may_be_redone {
            self.check_changes(file, context, None)?;
        }
        let is_followed = match self.log.undo(&playback) {
            Some(undo) if undo.generation == self.overlay.generation() => {
                let blocks = &mut file.write_set.blocks;
                undo.dropped.into_iter().for_each(|number| blocks.remove(number));
                playback.into_iter().try_for_each(|(number, page)| blocks.insert(number, page))?;
                // The pages are now SQLite's own again, whichever statements it has undone.
                if !undo.is_certain {
                    self.go_as_pages(file, context);
                }
                true
            }
            // Pages of an older generation don't fit the rest, so all are made anew.
            Some(undo) => {
                undo.is_certain
                    && may_be_redone
                    && self.overlay.redo(file, context, &mut self.base, &self.log)?
            }
            None => false,
        };
        if !is_followed {
            file.status.degrade(Mode::Unreadable(UNKNOWN_PLAYBACK));
        }
        Ok(())
    }

    pub(crate) fn has_cached_pages(&self) -> bool {
        self.cache.has_pages
    }

    /// Whether a statement has written a page, which is then in SQLite's journal.
    pub(crate) fn has_written(&self) -> bool {
        self.log.statement_count() > 0
    }

    pub(crate) fn begin_cache_flush(&mut self) {
        self.cache.is_flushing = true;
    }

    pub(crate) fn end_cache_flush(&mut self, file: &FileState, is_empty: bool) {
        self.cache.is_flushing = false;
        self.cache.has_pages &= !is_empty;
        if is_empty && !file.status.is_paged() {
            self.cache.given.clear();
        }
    }

    pub(crate) fn lose_last_change(&mut self) {
        self.log.lose_last_change();
    }

    /// Takes what a statement has done. SQLite must have written all of its pages out. `steps` is its count of
    /// opcodes, which is not known of one that is committing.
    pub(crate) fn end_statement(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        steps: Option<u32>,
    ) -> Result<(), FallbackReason> {
        let is_oversized = self.is_oversized(file) || self.has_overlong_row(file, context);
        self.running.iter_mut().filter(|_| is_oversized).for_each(|scope| scope.forget_rows());
        let Some(scope) = &self.running else { return Ok(()) };
        let is_as_foretold =
            !file.status.is_paged() && steps.is_none_or(|steps| scope.access_set.allows_steps(steps));
        let (highest, longest_row) = (file.highest_page(), self.longest_row());
        let mut effect = scope.effect(
            Source::new(file, context, &mut self.base, Layer::Own, OnMiss::Fetch),
            highest,
            longest_row,
        );
        let late_reads = effect.as_mut().and_then(|effect| {
            let checked_keys = scope.access_set.late_reads(&effect.changes)?;
            Some([checked_keys, scope.access_set.make_merges(&mut effect.changes)].concat())
        });
        let late_ranges = late_reads.and_then(|reads| self.digest(file, context, reads));
        let Some((effect, late_ranges)) = effect.filter(|_| is_as_foretold).zip(late_ranges) else {
            self.abandon_statement(file, context);
            return Err(Unsupported::Mismatch.into());
        };
        let mut scope = self.running.take().expect("it was there just above");
        scope.report_conduct(true, context);
        if scope.pages.has_writes() {
            let stored = scope.pages.all().iter().copied().filter(|number| self.base.get(*number).is_some());
            self.overlay.extend(stored);
        }
        scope.visited.extend(effect.involved.iter().map(|number| number.0));
        self.validate_unvisited(file, context, &scope);
        if is_oversized {
            self.cache.note_journaled(&scope);
        }

        let StatementScope { fingerprint, ranges, mut cleanup, pages, generation, .. } = *scope;
        self.ranges.extend(ranges.into_iter().chain(late_ranges).map(|range| (fingerprint, range)));
        // A sequence that the statement has raised is as it should be.
        let is_raised = |mark: &Change| {
            effect
                .changes
                .iter()
                .any(|it| it.action == Action::Raise && (&it.tree, it.rowid) == (&mark.tree, mark.rowid))
        };
        cleanup.retain(|mark| !is_raised(mark));
        if pages.has_writes() {
            self.log.push(effect.changes, pages.into_before_images(), generation, effect.has_freed);
        }
        self.remove_marks(file, context, &cleanup)?;
        let changes = self.log.changes();
        let bytes: usize = changes.iter().map(|change| change.record.len()).sum();
        let is_too_long =
            changes.len().max(self.log.statement_count()) > MOST_RANGES || bytes > MOST_CHANGED_BYTES;
        // A predicate lock has not kept the snapshot's pages as they were. It will be converted instead.
        if is_oversized || is_too_long && !self.is_predicate_locked {
            self.go_as_pages(file, context);
        }
        Ok(())
    }

    /// Whether following its rows any further would take too much memory. A predicate lock has its own limit.
    fn is_oversized(&self, file: &FileState) -> bool {
        let written = self.running.as_ref().map_or(0, |scope| scope.pages.written_count());
        let kept = self.base.count() + self.log.image_count() + written;
        let most = MOST_KEPT_PAGES.min(MOST_KEPT_BYTES / file.write_set.block_size.bytes());
        !self.is_predicate_locked && (kept > most || self.has_dropped_pages)
    }

    /// Whether the running statement has used enough pages for a row that is too long to list, and its rows can't be listed.
    fn has_overlong_row(&mut self, file: &mut FileState, context: &mut dyn Context) -> bool {
        let (highest, longest_row, page_size) =
            (file.highest_page(), self.longest_row(), file.write_set.block_size.bytes());
        let Some(scope) = self.running.as_ref().filter(|_| !self.is_predicate_locked) else { return false };
        // To free a row, SQLite reads most of its pages, and writes hardly any.
        scope.pages.has_writes() && (scope.pages.all().len() * page_size) as u64 > longest_row / 2 && {
            let source = Source::new(file, context, &mut self.base, Layer::Own, OnMiss::Fetch);
            scope.effect(source, highest, longest_row).is_none()
        }
    }

    /// Rule 3. Ranges speak only for the pages that the dry run went through.
    fn validate_unvisited(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        scope: &StatementScope,
    ) {
        let is_unvisited =
            |number: &PageNo| !scope.visited.contains(number.0) && !scope.pages.was_written(*number);
        for number in scope.pages.all().iter().copied().filter(is_unvisited) {
            let (is_read, is_own) = (
                file.read_set.reads().contains(number.0),
                file.write_set.blocks.numbers().contains(number.0),
            );
            if !is_read {
                context.observe(Event::UnvisitedPage);
            }
            match self.base.get(number).filter(|_| !is_own) {
                Some(page) => file.read_set.add(number, page),
                None if is_read && !is_own => {}
                None => self.depend_on_sources(file),
            }
        }
    }

    fn remove_marks(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        cleanup: &[Change],
    ) -> Result<(), Error> {
        if cleanup.is_empty() {
            return Ok(());
        }
        let written = self.overlay.amend(file, context, &mut self.base, cleanup);
        if !matches!(written, Ok(Some(_))) {
            file.status.degrade(Mode::Unreadable(MARK_STAYS));
        }
        written.map(drop)
    }

    /// What the snapshot holds in ranges that SQLite has just read. `None` if that is too much, or can't be had.
    fn digest(
        &mut self,
        file: &FileState,
        context: &mut dyn Context,
        reads: Vec<Read>,
    ) -> Option<Vec<RangeRead>> {
        let scope = self.running.as_ref()?;
        let more = scope.ranges.iter().map(|it| &it.range).chain(reads.iter().map(|it| &it.range));
        if !reads.is_empty() && !self.has_room_for(more) {
            return None;
        }
        let mut source = Source::new(file, context, &mut self.base, Layer::Snapshot, OnMiss::Fetch);
        let digest = |Read { tree, range, projection, .. }| {
            let digest = tree.digest(&range, &projection, &mut self.rows_left, &mut source).ok()?;
            Some(RangeRead { tree, range, projection, digest })
        };
        reads.into_iter().map(digest).collect()
    }

    /// Whether its commit could carry more ranges, by their number and by their bytes.
    fn has_room_for<'a>(&'a self, more: impl Iterator<Item = &'a KeyRange>) -> bool {
        let all = self.ranges.iter().map(|(_, read)| &read.range).chain(more);
        let (count, bytes) =
            all.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.low.weight() + it.high.weight()));
        count <= MOST_RANGES && bytes <= MOST_BOUND_BYTES
    }

    /// Takes back the preparations for a statement that has stopped before it used any page.
    pub(crate) fn cancel_statement(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
    ) -> Result<(), FallbackReason> {
        let Some(scope) = self.running.take_if(|scope| scope.pages.all().is_empty()) else {
            self.abandon_statement(file, context);
            return Ok(());
        };
        scope.access_set.assignments.iter().for_each(|it| self.ids.put_back(it.table, it.count));
        Ok(self.remove_marks(file, context, &scope.cleanup)?)
    }

    /// Counts all that the running statement has done so far as an ordinary use of pages.
    pub(crate) fn abandon_statement(&mut self, file: &mut FileState, context: &mut dyn Context) {
        let Some(scope) = self.running.take() else { return };
        for number in scope.pages.all() {
            self.base.get(*number).inspect(|page| file.read_set.add(*number, page));
        }
        self.depend_on_sources(file);
        if scope.pages.has_writes() {
            self.go_as_pages(file, context);
            self.cache.note_journaled(&scope);
        }
        // The mark for a rowid allocation is still there, where the next statement could see it.
        if scope.has_row_mark() {
            file.status.degrade(Mode::Inconsistent(MARK_STAYS));
        } else if !scope.cleanup.is_empty() {
            file.status.degrade(Mode::Unreadable(MARK_STAYS));
        }
    }

    /// SQLite is being given a page other than the first.
    pub(crate) fn note_read(&mut self, number: PageNo) {
        self.cache.has_pages = true;
        self.cache.given.insert(number.0);
    }

    /// SQLite has read one of the transaction's own pages.
    pub(crate) fn note_own_read(&mut self, file: &mut FileState, number: PageNo) {
        match &mut self.running {
            Some(scope) => scope.pages.note_read(number),
            None => self.depend_on_sources(file),
        }
    }

    /// A stored page for the running statement.
    pub(crate) fn read_stored(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        number: PageNo,
    ) -> Result<Option<Page>, Error> {
        let was_kept = self.base.get(number).is_some();
        let Some(page) =
            Source::new(file, context, &mut self.base, Layer::Snapshot, OnMiss::Fetch).stored(number)?
        else {
            return Ok(None);
        };
        if let Some(scope) = &mut self.running {
            scope.pages.note_read(number);
        }
        let node = Node::new(number, &page, file.highest_page());
        // A digest covers a row's cell. What lies beyond that is validated by its pages.
        let is_beyond_cells = matches!(node.kind(), Kind::Overflow | Kind::Uncertain);
        if self.is_predicate_locked && is_beyond_cells {
            // It will again, so it should not ask for another.
            self.note_overlap(context);
            return Err(self.outgrow_predicate_lock());
        }
        if self.is_predicate_locked && !self.covers_page(number, file.highest_page()) {
            return Err(self.outgrow_predicate_lock());
        }
        if is_beyond_cells {
            file.read_set.add(number, &page);
            // The dry run bounds the leaves that a statement reads, but not its overflow pages.
            if !was_kept && self.is_oversized(file) {
                self.base.remove(number);
                self.has_dropped_pages = true;
            }
        }
        context.observe(Event::ReadForRows(number, &page));
        Ok(Some(page))
    }

    /// SQLite has read a stored page outside any statement's scope.
    pub(crate) fn note_ordinary_read(&mut self) {
        self.has_ordinary_reads = true;
    }

    /// Rules 1 and 2. SQLite is writing a page other than the first. Says whether that belongs in the write buffer.
    ///
    /// This never fails, since the write may be part of a rollback of the whole transaction.
    pub(crate) fn note_write(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        number: PageNo,
        page: &Page,
    ) -> Result<bool, Error> {
        let was_given = self.cache.given.contains(number.0);
        let was_free = file.view.free_pages().is_some_and(|free| free.contains(number.0));
        let is_new = !was_given && (was_free || number.0 > file.view.shape().page_count);
        // `CREATE TABLE` may write its new page without having read any but the first.
        let may_be_playback = !is_new || self.log.generation_of(number, page).is_some();
        if !file.status.is_paged() && self.running.is_none() && !self.cache.has_pages && may_be_playback {
            self.playback.insert(number, page.clone());
            return Ok(false);
        }
        // No flush plays the journal back. A statement may well return a page to what it once held.
        match self.log.generation_of(number, page).filter(|_| !self.cache.is_flushing) {
            Some(generation) if generation < self.overlay.generation() => {
                file.status.degrade(Mode::Inconsistent(OUTDATED_JOURNAL));
            }
            Some(_) if self.running.is_none() => {}
            _ if was_given || is_new => {}
            _ => file.status.degrade(Mode::Inconsistent(BLIND_WRITE)),
        }
        match &mut self.running {
            Some(scope) if scope.pages.was_written(number) => {}
            Some(scope) => {
                let before = file.write_set.blocks.get(number)?.or_else(|| self.base.get(number).cloned());
                scope.pages.note_write(number, before.filter(|_| !is_new));
            }
            None => self.go_as_pages(file, context),
        }
        Ok(true)
    }

    fn depend_on_sources(&mut self, file: &mut FileState) {
        self.has_ordinary_reads = true;
        // This is done at every read of an own page, and there may be thousands of sources.
        for number in (self.overlay.sources() - file.read_set.reads()).into_iter().map(PageNo) {
            let page = self.base.get(number).expect("what an overlay was made from stays in the base");
            file.read_set.add(number, page);
        }
    }

    /// From now on its writes are its pages. Its ranges are still checked.
    pub(crate) fn go_as_pages(&mut self, file: &mut FileState, context: &mut dyn Context) {
        // A failure shows again in the mode.
        if file.status.is_paged() || self.check_readable(file, context).is_err() {
            return;
        }
        self.depend_on_sources(file);
        // Rows with loose ids are as good as any.
        let are_pages_true = !self.overlay.is_synthetic() && !self.ids.has_exact_gap();
        file.status.degrade(if are_pages_true { Mode::Pages } else { Mode::Uncommittable(NOT_AS_PAGES) });
    }

    /// The writes have been rolled back. An open cursor may go on with the snapshot, and so with what has been read.
    pub(crate) fn roll_back(&mut self) {
        (self.running, self.is_predicate_locked) = (None, false);
        (self.log, self.overlay, self.playback) = Default::default();
    }
}

/// The error for a transaction that rows have failed. Its next attempt does without them.
fn fail(file: &mut FileState, context: &mut dyn Context, reason: &str) -> Error {
    context.observe(Event::RowsFailed);
    file.status.refuse(reason)
}
