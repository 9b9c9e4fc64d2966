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
mod ids;
mod planning;
mod predicate_lock;
mod source;
mod statement_scope;
mod statement_stats;
mod validation_mode;
mod write_overlay;

use std::cell::RefCell;

use pagefold_bytecode::{Environment, Read, Unsupported};
use pagefold_format::btree::{Kind, Node};
use pagefold_format::header::Header;
use pagefold_format::tree::{Action, BTree, Change, KeyRange, Pages};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::rows::{
    GrantedLocks, MOST_BOUND_BYTES, MOST_CHANGED_BYTES, MOST_RANGES, MOST_ROWS, Need, Needs, RangeRead, Rows,
    ValidationMode,
};

use self::change_log::{ChangeLog, Playback};
use self::check::Written;
use self::ids::IdState;
use self::planning::Planner;
pub use self::planning::StatementInfo;
use self::source::{BasePages, Layer, OnMiss, Source};
use self::statement_scope::StatementScope;
pub use self::statement_stats::StatementStats;
pub use self::validation_mode::KnownValidationModes;
use self::write_overlay::WriteOverlay;
use crate::{BusyHandler, Connection, Error, Purpose};

/// The part of a transaction that is about rows.
pub struct RowTransaction {
    validation_mode: ValidationMode,
    mode: Mode,
    /// Whether a statement has been ordinary.
    has_ordinary_reads: bool,
    /// Whether the process has learned from its loss. What it does after that says nothing of its kind.
    has_taught: bool,
    /// Whether the owner has promised that its one statement will meet no conflict.
    is_predicate_locked: bool,
    /// The fingerprint of its first statement, by which transactions of its kind are known.
    kind: Option<u64>,
    base: BasePages,
    /// What it has read, each with the fingerprint of the statement that did.
    ranges: Vec<(u64, RangeRead)>,
    rows_left: usize,
    locks: Vec<Need>,
    ids: IdState,
    /// The trees that its statements have opened for writing.
    written_trees: Vec<BTree>,
    log: ChangeLog,
    overlay: WriteOverlay,
    cache: SqliteCache,
    playback: Playback,
    running: Option<Box<StatementScope>>,
}

/// How a transaction can commit. It only ever goes down this list, until it is rolled back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    /// As its list of changes.
    Rows,
    /// As its pages. Its later statements are ordinary ones.
    Pages,
    /// Not at all, for this reason. But its pages are a true version, so it can go on until it tries.
    Uncommittable(&'static str),
    /// Not at all, and its next read fails too.
    Unreadable(&'static str),
    /// The same, and SQLite's cache may hold rows that never were, with which no statement must start.
    Inconsistent(&'static str),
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

/// A statement's guess at its needs, made before its transaction has a snapshot, and what came of it.
pub struct Opening {
    pub fingerprint: u64,
    pub needs: Needs,
    pub grant: GrantedLocks,
}

impl RowTransaction {
    pub fn new(validation_mode: ValidationMode) -> Self {
        Self {
            validation_mode,
            mode: Mode::Rows,
            has_ordinary_reads: false,
            has_taught: false,
            is_predicate_locked: false,
            kind: None,
            base: BasePages::default(),
            ranges: Vec::new(),
            rows_left: MOST_ROWS,
            locks: Vec::new(),
            ids: IdState::default(),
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

    pub fn is_paged(&self) -> bool {
        self.mode != Mode::Rows
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.running.is_some()
    }

    /// Whether its commit can be refused for its ids even though nobody has committed since its snapshot.
    pub fn rests_on_allocations(&self) -> bool {
        self.ids.rests_on_allocations()
    }

    /// Whether SQLite's journal holds pages that no longer fit the rest.
    pub fn has_outlived_journal(&self) -> bool {
        self.overlay.generation() > 0
    }

    /// The snapshot has moved while nothing had been read as rows.
    pub fn forget_pages(&mut self) {
        self.base = BasePages::default();
    }

    /// Fails if it has changed nothing, and yet is not as good as a reader of its snapshot. That is so if it was given
    /// an exact id that counts on commits still to come, even one that it has undone.
    pub fn check_as_reader(&mut self, connection: &mut Connection) -> Result<(), Error> {
        if self.ids.counts_on_others() {
            self.degrade(Mode::Uncommittable(COUNTS_ON_OTHERS));
        }
        self.check_committable(connection)
    }

    /// What its commit carries, given the header that SQLite has written. Changes have then been checked.
    pub fn prepare_commit(&mut self, connection: &mut Connection, header: &Header) -> Result<Rows, Error> {
        self.abandon_statement(connection);
        self.check_readable(connection)?;
        if !self.is_paged() {
            self.check_changes(connection, Some(header))?;
        }
        self.check_committable(connection)?;
        Ok(Rows {
            ranges: self.ranges.iter().map(|(_, range)| range.clone()).collect(),
            max_rowids: self.ids.max_rowids().to_vec(),
            changes: if self.is_paged() { Vec::new() } else { self.log.changes().to_vec() },
        })
    }

    /// Catches up with a rollback to a savepoint, and fails if SQLite must be shown no more of the transaction.
    pub fn check_readable(&mut self, connection: &mut Connection) -> Result<(), Error> {
        if !self.playback.is_empty() {
            // Until it has been followed, the pages are neither those from before nor those from after.
            self.follow_playback(connection)
                .inspect_err(|_| self.degrade(Mode::Unreadable(UNKNOWN_PLAYBACK)))?;
        }
        match self.mode {
            Mode::Rows | Mode::Pages | Mode::Uncommittable(_) => Ok(()),
            Mode::Unreadable(reason) | Mode::Inconsistent(reason) => Err(self.fail(connection, reason)),
        }
    }

    fn check_committable(&mut self, connection: &mut Connection) -> Result<(), Error> {
        self.check_readable(connection)?;
        if let Mode::Uncommittable(reason) = self.mode { Err(self.fail(connection, reason)) } else { Ok(()) }
    }

    /// Rule 4. Before the commit there is no `header`, and so SQLite's free list must be empty.
    fn check_changes(&mut self, connection: &mut Connection, header: Option<&Header>) -> Result<(), Error> {
        let mut numbers = connection.write_set.blocks.numbers().clone();
        if let Some(header) = header {
            let own = |number| connection.write_set.blocks.get(number);
            let free = connection.view.read_free_list(header, &numbers, own)?;
            free.inspect(|free| numbers -= &*free.pages);
            numbers.remove_range(header.page_count.saturating_add(1)..);
        }
        numbers.remove(PageNo::FIRST.0);
        let (page_size, highest) = (connection.write_set.block_size, connection.highest_page());
        let longest_row = self.longest_row();
        let source = RefCell::new(Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch));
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
        self.degrade(Mode::Unreadable(UNEXPLAINED));
        Err(self.fail(connection, UNEXPLAINED))
    }

    /// Rule 2: SQLite has written pages with nothing in its cache, which it does as it rolls back to a savepoint.
    fn follow_playback(&mut self, connection: &mut Connection) -> Result<(), Error> {
        let playback = std::mem::take(&mut self.playback);
        let may_be_redone = self.has_outlived_journal() && !self.log.has_freed();
        if may_be_redone {
            self.check_changes(connection, None)?;
        }
        let is_followed = match self.log.undo(&playback) {
            Some(undo) if undo.generation == self.overlay.generation() => {
                let blocks = &mut connection.write_set.blocks;
                undo.dropped.into_iter().for_each(|number| blocks.remove(number));
                playback.into_iter().try_for_each(|(number, page)| blocks.insert(number, page))?;
                true
            }
            // Pages of an older generation don't fit the rest, so all are made anew.
            Some(_) => may_be_redone && self.overlay.redo(connection, &mut self.base, &self.log)?,
            None => false,
        };
        if !is_followed {
            self.degrade(Mode::Unreadable(UNKNOWN_PLAYBACK));
        }
        Ok(())
    }

    fn degrade(&mut self, mode: Mode) {
        self.mode = self.mode.max(mode);
    }

    /// The error for a transaction that rows have failed. Its next attempt does without them.
    fn fail(&mut self, connection: &mut Connection, reason: &str) -> Error {
        if let (Some(kind), false) = (self.kind, std::mem::replace(&mut self.has_taught, true)) {
            connection
                .process
                .statement_stats
                .with((connection.remote.database(), kind), |it| it.learn_outcome(true));
        }
        connection.retries_by_pages = true;
        connection.failure.get_or_insert_with(|| Error::Busy(reason.into())).clone()
    }

    /// Gets ready for a statement. SQLite's cache must be empty.
    pub fn begin_statement(
        &mut self,
        connection: &mut Connection,
        statement: StatementInfo<'_>,
        environment: &mut impl Environment,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), FallbackReason> {
        self.check_readable(connection)?;
        // The cache flush before this statement may have been the first sign that an ordinary one has written.
        if self.is_paged() || self.cache.has_pages || self.running.is_some() {
            return Err(FallbackReason::Lost);
        }
        let key = (connection.remote.database(), statement.fingerprint);
        let opening =
            connection.opening.take().filter(|opening| opening.fingerprint == statement.fingerprint);
        if self.kind.is_none()
            && opening.is_none()
            && !connection.process.statement_stats.with(key, |it| it.should_try_rows())
        {
            self.degrade(Mode::Pages);
            return Err(FallbackReason::Lost);
        }
        self.kind.get_or_insert(statement.fingerprint);
        let mut planner = Planner::new(connection, self, statement);
        if let Some(Opening { needs, grant, .. }) = opening {
            planner.take_opening_grant(needs, &grant);
        }
        let scope = planner.plan(environment, busy_handler)?;
        for tree in &scope.written_trees {
            if !self.written_trees.contains(tree) {
                self.written_trees.push(tree.clone());
            }
        }
        self.running = Some(scope.into());
        Ok(())
    }

    /// Takes what a statement has done. SQLite must have written all of its pages out. `steps` is its count of
    /// opcodes, which is not known of one that is committing.
    pub fn end_statement(
        &mut self,
        connection: &mut Connection,
        steps: Option<u32>,
    ) -> Result<(), FallbackReason> {
        let Some(scope) = &self.running else { return Ok(()) };
        let is_as_foretold =
            !self.is_paged() && steps.is_none_or(|steps| scope.access_set.allows_steps(steps));
        let (highest, longest_row) = (connection.highest_page(), self.longest_row());
        let after = Source::new(connection, &mut self.base, Layer::Own, OnMiss::Fetch);
        let effect = scope.effect(after, highest, longest_row);
        let late_reads = effect.as_ref().and_then(|effect| scope.access_set.late_reads(&effect.changes));
        let late_ranges = late_reads.and_then(|reads| self.digest(connection, reads));
        let Some((effect, late_ranges)) = effect.filter(|_| is_as_foretold).zip(late_ranges) else {
            self.abandon_statement(connection);
            return Err(Unsupported::Mismatch.into());
        };
        let mut scope = self.running.take().expect("it was there just above");
        self.learn_conduct(connection, &scope, true);
        if scope.pages.has_writes() {
            let stored = scope.pages.all().iter().copied().filter(|number| self.base.get(*number).is_some());
            self.overlay.extend(stored);
        }
        scope.visited.extend(effect.involved.iter().map(|number| number.0));
        self.validate_unvisited(connection, &scope);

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
        self.remove_marks(connection, &cleanup)?;
        let changes = self.log.changes();
        let bytes: usize = changes.iter().map(|change| change.record.len()).sum();
        let is_too_long =
            changes.len().max(self.log.statement_count()) > MOST_RANGES || bytes > MOST_CHANGED_BYTES;
        // A predicate lock has not kept the snapshot's pages as they were. It will be converted instead.
        if is_too_long && !self.is_predicate_locked {
            self.go_as_pages(connection);
        }
        Ok(())
    }

    /// Rule 3. Ranges speak only for the pages that the dry run went through.
    fn validate_unvisited(&mut self, connection: &mut Connection, scope: &StatementScope) {
        let is_unvisited =
            |number: &PageNo| !scope.visited.contains(number.0) && !scope.pages.was_written(*number);
        for number in scope.pages.all().iter().copied().filter(is_unvisited) {
            connection.stats.unvisited_pages += u64::from(!connection.read_set.reads().contains(number.0));
            match self.base.get(number).filter(|_| !connection.write_set.blocks.numbers().contains(number.0))
            {
                Some(page) => connection.read_set.add(number, page),
                None => self.depend_on_sources(connection),
            }
        }
    }

    fn remove_marks(&mut self, connection: &mut Connection, cleanup: &[Change]) -> Result<(), Error> {
        if cleanup.is_empty() {
            return Ok(());
        }
        let is_removed = self.overlay.amend(connection, &mut self.base, cleanup);
        if is_removed != Ok(true) {
            self.degrade(Mode::Unreadable(MARK_STAYS));
        }
        is_removed.map(drop)
    }

    /// What the snapshot holds in ranges that SQLite has just read. `None` if that is too much, or can't be had.
    fn digest(&mut self, connection: &mut Connection, reads: Vec<Read>) -> Option<Vec<RangeRead>> {
        let scope = self.running.as_ref()?;
        let more = scope.ranges.iter().map(|it| &it.range).chain(reads.iter().map(|it| &it.range));
        if !reads.is_empty() && !self.has_room_for(more) {
            return None;
        }
        let mut source = Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch);
        let digest = |Read { tree, range, keys_only, .. }| {
            let digest = tree.digest(&range, keys_only, &mut self.rows_left, &mut source).ok()?;
            Some(RangeRead { tree, range, keys_only, digest })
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
    pub fn cancel_statement(&mut self, connection: &mut Connection) -> Result<(), FallbackReason> {
        let Some(scope) = self.running.take_if(|scope| scope.pages.all().is_empty()) else {
            self.abandon_statement(connection);
            return Ok(());
        };
        scope.access_set.assignments.iter().for_each(|it| self.ids.put_back(it.table, it.count));
        Ok(self.remove_marks(connection, &scope.cleanup)?)
    }

    /// Counts all that the running statement has done so far as an ordinary use of pages.
    pub fn abandon_statement(&mut self, connection: &mut Connection) {
        let Some(scope) = self.running.take() else { return };
        for number in scope.pages.all() {
            self.base.get(*number).inspect(|page| connection.read_set.add(*number, page));
        }
        self.depend_on_sources(connection);
        if scope.pages.has_writes() {
            self.go_as_pages(connection);
        }
        // The mark for a rowid allocation is still there, where the next statement could see it.
        if scope.has_row_mark() {
            self.degrade(Mode::Inconsistent(MARK_STAYS));
        } else if !scope.cleanup.is_empty() {
            self.degrade(Mode::Unreadable(MARK_STAYS));
        }
    }

    /// Teaches the process whether a write that gives rows has had its connection to itself until it ended.
    fn learn_conduct(&self, connection: &Connection, scope: &StatementScope, was_alone: bool) {
        if scope.returns_rows {
            let statement = (connection.remote.database(), scope.fingerprint);
            connection
                .process
                .statement_stats
                .with(statement, |prediction| prediction.learn_conduct(was_alone));
        }
    }

    /// SQLite is being given a page other than the first.
    pub fn note_read(&mut self, number: PageNo) {
        self.cache.has_pages = true;
        self.cache.given.insert(number.0);
    }

    /// SQLite has read one of the transaction's own pages.
    pub fn note_own_read(&mut self, connection: &mut Connection, number: PageNo) {
        match &mut self.running {
            Some(scope) => scope.pages.note_read(number),
            None => self.depend_on_sources(connection),
        }
    }

    /// A stored page for the running statement.
    pub fn read_stored(
        &mut self,
        connection: &mut Connection,
        number: PageNo,
    ) -> Result<Option<Page>, Error> {
        if self.base.get(number).is_none() {
            connection.prefetch(number)?;
        }
        let Some(page) =
            Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch).stored(number)?
        else {
            return Ok(None);
        };
        if let Some(scope) = &mut self.running {
            scope.pages.note_read(number);
        }
        let node = Node::new(number, &page, connection.highest_page());
        // A digest covers a row's cell. What lies beyond that is validated by its pages.
        let is_beyond_cells = matches!(node.kind(), Kind::Overflow | Kind::Uncertain);
        if self.is_predicate_locked && is_beyond_cells {
            return Err(self.outgrow_predicate_lock(connection));
        }
        if is_beyond_cells {
            connection.read_set.add(number, &page);
        }
        Ok(Some(page))
    }

    /// SQLite has read a stored page outside any statement's scope.
    pub fn note_ordinary_read(&mut self) {
        self.has_ordinary_reads = true;
    }

    /// Rules 1 and 2. SQLite is writing a page other than the first. Says whether that belongs in the write buffer.
    ///
    /// This never fails, since the write may be part of a rollback of the whole transaction.
    pub fn note_write(
        &mut self,
        connection: &mut Connection,
        number: PageNo,
        page: &Page,
    ) -> Result<bool, Error> {
        if !self.is_paged() && self.running.is_none() && !self.cache.has_pages {
            self.playback.insert(number, page.clone());
            return Ok(false);
        }
        let was_given = self.cache.given.contains(number.0);
        let is_new = !was_given && number.0 > connection.view.shape().page_count;
        // No flush plays the journal back. A statement may well return a page to what it once held.
        match self.log.generation_of(number, page).filter(|_| !self.cache.is_flushing) {
            Some(generation) if generation < self.overlay.generation() => {
                self.degrade(Mode::Inconsistent(OUTDATED_JOURNAL));
            }
            Some(_) if self.running.is_none() => {}
            _ if was_given || is_new => {}
            _ => self.degrade(Mode::Inconsistent(BLIND_WRITE)),
        }
        match &mut self.running {
            Some(scope) if scope.pages.was_written(number) => {}
            Some(scope) => {
                let before =
                    connection.write_set.blocks.get(number)?.or_else(|| self.base.get(number).cloned());
                scope.pages.note_write(number, before.filter(|_| !is_new));
            }
            None => self.go_as_pages(connection),
        }
        Ok(true)
    }

    fn depend_on_sources(&mut self, connection: &mut Connection) {
        self.has_ordinary_reads = true;
        for number in self.overlay.sources().iter().map(PageNo) {
            let page = self.base.get(number).expect("what an overlay was made from stays in the base");
            connection.read_set.add(number, page);
        }
    }

    /// From now on its writes are its pages. Its ranges are still checked.
    pub fn go_as_pages(&mut self, connection: &mut Connection) {
        // A failure shows again in the mode.
        if self.is_paged() || self.check_readable(connection).is_err() {
            return;
        }
        self.depend_on_sources(connection);
        // Rows with loose ids are as good as any, but an owner before version 4 takes none in a commit of pages.
        let is_old = connection.remote.is_before(ProtocolVersion::V4);
        let has_wrong_ids = if is_old { self.ids.has_gap() } else { self.ids.has_exact_gap() };
        let are_pages_true = !self.overlay.is_synthetic() && !has_wrong_ids;
        self.degrade(if are_pages_true { Mode::Pages } else { Mode::Uncommittable(NOT_AS_PAGES) });
    }

    /// The writes have been rolled back. An open cursor may go on with the snapshot, and so with what has been read.
    pub fn roll_back(&mut self) {
        (self.mode, self.running, self.is_predicate_locked) = (Mode::Pages, None, false);
        (self.log, self.overlay, self.playback) = Default::default();
    }

    /// Teaches the process from a transaction that has run to its end.
    pub fn learn(&self, connection: &Connection) {
        let (write_predictor, database) = (&connection.process.statement_stats, connection.remote.database());
        if let Some(kind) = self.kind.filter(|_| !self.validation_mode.is_forced) {
            write_predictor.with((database, kind), |prediction| prediction.learn_outcome(self.is_paged()));
        }
        let keys: Vec<_> = self.log.changes().iter().map(|change| (change.tree.root, change.key())).collect();
        for run in self.ranges.chunk_by(|(a, one), (b, other)| (a, one.tree.root) == (b, other.tree.root)) {
            let (statement, RangeRead { tree, .. }) = &run[0];
            let is_changed = |(_, read): &(u64, RangeRead)| {
                keys.iter().any(|(root, key)| *root == tree.root && tree.order.overlap(key, &read.range))
            };
            write_predictor.with((database, *statement), |prediction| {
                prediction.tree(tree.root).committed(run.iter().any(is_changed))
            });
        }
        self.learn_ids(connection);
    }

    fn learn_shortfall(&self, connection: &Connection, table: PageNo) {
        let Some((statement, count)) = self.ids.usage_of(table) else { return };
        connection.process.statement_stats.with((connection.remote.database(), statement), |prediction| {
            // Loose allocations are for the most that it has been seen to take.
            match self.ids.is_loose(table) {
                true => prediction.ids(table).took(2 * count),
                false => prediction.ids(table).fell_short(),
            }
        });
    }

    fn learn_ids(&self, connection: &Connection) {
        for (statement, table, count) in self.ids.usage() {
            connection
                .process
                .statement_stats
                .with((connection.remote.database(), statement), |prediction| {
                    prediction.ids(table).took(count)
                });
        }
    }

    /// Teaches it from one that has lost on this page, or in the tree whose root that is.
    pub fn learn_from_loss(&mut self, connection: &mut Connection, root: PageNo) {
        // Its pages include the last leaf of a table that others are adding to. Only a lock on that leaf would help.
        connection.retries_by_pages |= self.is_paged() && self.ids.has_gap();
        // A change of the schema makes every kind of transaction lose.
        if std::mem::replace(&mut self.has_taught, true) || root == PageNo::FIRST {
            return;
        }
        if let Some(kind) = self.kind {
            let needed_pages = self.is_paged()
                || self.has_ordinary_reads && self.ranges.iter().all(|(_, it)| it.tree.root != root);
            connection
                .process
                .statement_stats
                .with((connection.remote.database(), kind), |it| it.learn_outcome(needed_pages));
        }
        for (statement, _) in self.ranges.iter().filter(|(_, range)| range.tree.root == root) {
            connection
                .process
                .statement_stats
                .with((connection.remote.database(), *statement), |prediction| prediction.tree(root).lost());
        }
    }
}

impl Connection {
    /// Whether the next transaction that writes is likely to be validated by rows.
    pub fn expects_rows(&self) -> bool {
        self.last_validation_mode.is_some() && !self.retries_by_pages
    }

    /// Whether a transaction that begins for this purpose would be taken for a writer's.
    pub fn may_write(&self, purpose: Purpose) -> bool {
        !self.read_only
            && self
                .retry_state
                .clone()
                .begin(purpose, &self.process.write_predictor)
                .is_some_and(|it| !it.alone)
    }

    /// Whether the open transaction's next statement may be.
    pub fn tracks_rows(&self) -> bool {
        self.failure.is_none() && self.rows.as_ref().is_some_and(|rows| !rows.is_paged())
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.rows.as_deref().is_some_and(RowTransaction::is_in_statement)
    }

    /// Whether the last transaction failed because it was validated by rows, so that the next is not.
    pub fn retries_by_pages(&self) -> bool {
        self.retries_by_pages
    }

    /// Fails if SQLite must be shown no more of the transaction. Call it before SQLite uses any page.
    pub fn check_readable(&mut self) -> Result<(), Error> {
        self.with_rows(RowTransaction::check_readable).unwrap_or(Ok(()))
    }

    /// Fails if a transaction that has written no page has still seen what its snapshot does not hold.
    pub fn check_as_reader(&mut self) -> Result<(), Error> {
        self.with_rows(RowTransaction::check_as_reader).unwrap_or(Ok(()))
    }

    /// Whether SQLite's cache may hold rows that never were. A write could use them without coming to the file.
    pub fn has_inconsistent_cache(&self) -> bool {
        self.rows
            .as_ref()
            .is_some_and(|rows| matches!(rows.mode, Mode::Inconsistent(_)) && rows.cache.has_pages)
    }

    /// Whether SQLite's cache may hold the row that marks the running statement's rowid allocation. No other must find it
    /// there.
    pub fn has_cached_mark(&self) -> bool {
        let is_marked = |scope: &StatementScope| scope.has_row_mark() && !scope.pages.all().is_empty();
        self.rows.as_ref().is_some_and(|rows| rows.running.as_deref().is_some_and(is_marked))
    }

    /// Whether emptying SQLite's cache would let a rollback to a savepoint be followed, or make it consistent.
    pub fn wants_empty_cache(&self) -> bool {
        let has_journal = |rows: &RowTransaction| !rows.is_paged() && rows.log.statement_count() > 0;
        self.has_inconsistent_cache()
            || self.rows.as_deref().is_some_and(|rows| has_journal(rows) && rows.cache.has_pages)
    }

    /// Tells that SQLite is about to be asked to write out its cache.
    pub fn begin_cache_flush(&mut self) {
        self.rows.iter_mut().for_each(|rows| rows.cache.is_flushing = true);
    }

    /// Tells that this is over, and whether it has kept only page 1.
    pub fn end_cache_flush(&mut self, is_empty: bool) {
        let Some(rows) = &mut self.rows else { return };
        rows.cache.is_flushing = false;
        rows.cache.has_pages &= !is_empty;
        if is_empty && !rows.is_paged() {
            rows.cache.given.clear();
        }
    }

    /// For tests of the commit's check: takes the last change off the list.
    pub fn lose_last_change(&mut self) {
        self.rows.iter_mut().for_each(|rows| rows.log.lose_last_change());
    }

    /// Whether SQLite's journal holds pages that would not fit the rest, were it to put them back.
    pub fn has_outlived_journal(&self) -> bool {
        self.rows.as_deref().is_some_and(RowTransaction::has_outlived_journal)
    }

    /// Guesses what the statement that is about to begin a transaction needs, so that one request can do both.
    pub fn foresee(&mut self, statement: StatementInfo<'_>, environment: &mut impl Environment) {
        let (database, validation_mode) = (self.remote.database(), self.last_validation_mode);
        let Some((validation_mode, seen)) =
            validation_mode.zip(self.process.cache.seen(database)).filter(|_| self.process.is_current())
        else {
            return;
        };
        if !self
            .process
            .statement_stats
            .with((database, statement.fingerprint), |prediction| prediction.should_try_rows())
        {
            return;
        }
        let last = std::mem::replace(&mut self.snapshot.version, seen);
        let needs =
            Planner::new(self, &mut RowTransaction::new(validation_mode), statement).guess_needs(environment);
        self.snapshot.version = last;
        self.opening = needs.map(|needs| Opening {
            fingerprint: statement.fingerprint,
            needs,
            grant: GrantedLocks::default(),
        });
    }

    /// Gets ready for a statement that is to be validated by its rows. SQLite's cache must be empty.
    pub fn begin_statement(
        &mut self,
        statement: StatementInfo<'_>,
        environment: &mut impl Environment,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), FallbackReason> {
        self.follow_fork()?;
        self.renew_turn();
        let begun = self.with_rows(|rows, connection| {
            rows.begin_statement(connection, statement, environment, busy_handler)
        });
        begun.unwrap_or(Err(FallbackReason::Lost))
    }

    /// Takes what that statement has done, once SQLite has written it all out. `steps` is its count of opcodes,
    /// unless it is committing.
    pub fn end_statement(&mut self, steps: Option<u32>) -> Result<(), FallbackReason> {
        let was_running = self.rows.as_deref().is_some_and(RowTransaction::is_in_statement);
        let ended = self.settle(|rows, connection| rows.end_statement(connection, steps));
        if ended.is_ok() && was_running {
            self.stats.row_statements += 1;
            self.fallbacks.note_success();
        }
        ended
    }

    /// Says that it has stopped before it used any page.
    pub fn cancel_statement(&mut self) -> Result<(), FallbackReason> {
        self.settle(RowTransaction::cancel_statement)
    }

    /// Has that statement validated by its pages after all.
    pub fn abandon_statement(&mut self) {
        self.with_rows(RowTransaction::abandon_statement);
    }

    /// Tells that the connection is being used for something else while that statement is open.
    pub fn note_overlap(&mut self) {
        if let Some((rows, scope)) = self.rows.as_ref().and_then(|rows| Some((rows, rows.running.as_ref()?)))
        {
            rows.learn_conduct(self, scope, false);
        }
    }

    /// Notes that a statement is validated by its pages, where it might have been by its rows. The owner is told
    /// `statement`, which must have no values in it.
    pub fn note_fallback(&mut self, statement: &str, reason: &str) {
        self.stats.page_statements += 1;
        self.fallbacks.note(statement, reason);
    }

    /// Why that last happened.
    pub fn last_fallback(&self) -> &str {
        self.fallbacks.last_reason()
    }

    /// Has the transaction's writes go as pages.
    pub fn go_as_pages(&mut self) {
        self.with_rows(RowTransaction::go_as_pages);
    }

    fn settle(
        &mut self,
        work: impl FnOnce(&mut RowTransaction, &mut Self) -> Result<(), FallbackReason>,
    ) -> Result<(), FallbackReason> {
        let result = self.with_rows(work).unwrap_or(Ok(()));
        if let Err(FallbackReason::Fatal(error)) = &result {
            self.failure = Some(error.clone());
        }
        result
    }

    pub(crate) fn with_rows<T>(
        &mut self,
        work: impl FnOnce(&mut RowTransaction, &mut Self) -> T,
    ) -> Option<T> {
        let mut rows = self.rows.take()?;
        let result = work(&mut rows, self);
        self.rows = Some(rows);
        Some(result)
    }

    /// No link in what SQLite has been shown, or has written, leads higher.
    fn highest_page(&self) -> PageNo {
        PageNo((self.write_set.size / self.write_set.block_size.bytes() as u64).min(u32::MAX.into()) as u32)
    }
}
