//! A transaction from its first read to its end.

use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_protocol::protection::TreeSet;
use pagefold_protocol::rows::{PredicateLock, ValidationMode};
use pagefold_protocol::transaction::{AbortReason, Position, Snapshot};

use crate::file::RowReads;
use crate::post_commit::{PostCommitCursor, Proof};
use crate::status::Mode;
use crate::write_set::WriteSet;
use crate::{
    Context, Error, Event, FallbackReason, FileState, Movable, OpenSpillFile, Planner, ReadSet,
    RowTransaction, StatementInfo, Status, View,
};

/// All that one transaction leaves to the next: what SQLite may still have in its cache.
pub struct Idle {
    snapshot: Snapshot,
    view: View,
    reads: PageSet,
    size: u64,
    was_writing: bool,
    open_spill_file: OpenSpillFile,
}

/// What a transaction begins with.
#[derive(Clone, Copy)]
pub struct Start {
    /// The version that it reads.
    pub snapshot: Snapshot,
    /// Whether it is only expected to read.
    pub is_reader: bool,
    /// By how many pages to pad its view, so that the snapshot can move. `None` shows the file as it is.
    pub headroom: Option<u32>,
    /// Present if the owner lets it be validated by rows.
    pub validation_mode: Option<ValidationMode>,
}

/// A transaction. It is made by [`Idle::begin`], and used up by [`Transaction::end`].
pub struct Transaction {
    pub(crate) file: FileState,
    pub(crate) phase: Phase,
}

pub(crate) enum Phase {
    /// It is validated by its pages alone.
    Pages,
    /// It began as one that may be validated by rows.
    Rows(Box<RowTransaction>),
    /// It has committed after others, and a cursor is still open. It can't write, and reads only what they left alone.
    PostCommit(Box<PostCommitCursor>),
}

impl Start {
    /// A plain read of a snapshot.
    pub fn reader(snapshot: Snapshot) -> Self {
        Self { snapshot, is_reader: true, headroom: None, validation_mode: None }
    }
}

impl Idle {
    /// Before the first transaction, when the file looks empty.
    pub fn new(open_spill_file: OpenSpillFile) -> Self {
        let snapshot = Snapshot::default();
        let (view, size) = (View::exact(snapshot.shape, 0), snapshot.shape.file_size());
        Self { snapshot, view, reads: PageSet::new(), size, was_writing: false, open_spill_file }
    }

    /// The version that was last read or committed.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    /// The last transaction's view.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// The file's length, as that transaction last saw it.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Whether SQLite may keep its cache as such a transaction begins.
    ///
    /// It drops it when the change counter differs, and we must see every page that a writer reads. Between plain reads
    /// of one version the cache may stay, as the read set does: a backup that is made in steps starts over whenever it
    /// is dropped.
    pub fn keeps_cache(&self, start: &Start) -> bool {
        self.is_view_of(start.snapshot) && start.is_reader && !self.was_writing
    }

    /// SQLite has forgotten all of its pages, though it may go on with the view. Its modules may remember the `kept` ones.
    pub fn forget_reads(&mut self, kept: &PageSet) {
        self.reads &= kept;
    }

    /// The pages that the next transaction would depend on, if it went on with the view.
    pub fn reads(&self) -> &PageSet {
        &self.reads
    }

    fn is_view_of(&self, snapshot: Snapshot) -> bool {
        snapshot == self.snapshot
            && self.view.is_exact()
            // A commit that changed nothing is not saved, but may have added free pages to the view.
            && self.view.shape().page_count == snapshot.shape.page_count
    }

    /// Begins a transaction.
    pub fn begin(self, start: Start) -> Transaction {
        let Start { snapshot, headroom, validation_mode, .. } = start;
        let (view, read_set) = match self.keeps_cache(&start) {
            true => (self.view, ReadSet::of_reads(self.reads)),
            false => (self.next_view(snapshot, headroom), ReadSet::new(!start.is_reader)),
        };
        Transaction::new(snapshot, view, read_set, validation_mode, self.open_spill_file)
    }

    fn next_view(&self, snapshot: Snapshot, headroom: Option<u32>) -> View {
        // SQLite may have added 1 itself, in a commit that failed.
        let change_counter = self.view.change_counter().wrapping_add(2);
        let mut view = match headroom {
            Some(headroom) => View::open(snapshot.shape, headroom, change_counter),
            None => View::exact(snapshot.shape, change_counter),
        };
        if let Some(free) = self.view.free_pages().filter(|_| self.is_view_of(snapshot) && headroom.is_none())
        {
            view.set_free_pages(free.clone());
        }
        view
    }

    /// A transaction on `version` in which a statement can be tried out before there is a snapshot, and then dropped.
    pub fn preview(&self, version: Version, validation_mode: ValidationMode) -> Transaction {
        let (snapshot, view) = (Snapshot { version, ..self.snapshot }, View::open(self.snapshot.shape, 0, 0));
        Transaction::new(snapshot, view, ReadSet::default(), Some(validation_mode), self.open_spill_file)
    }
}

impl Transaction {
    fn new(
        snapshot: Snapshot,
        view: View,
        read_set: ReadSet,
        validation_mode: Option<ValidationMode>,
        open_spill_file: OpenSpillFile,
    ) -> Self {
        let (phase, mode) = match validation_mode {
            Some(validation_mode) => (Phase::Rows(RowTransaction::new(validation_mode).into()), Mode::Rows),
            None => (Phase::Pages, Mode::Pages),
        };
        let (write_set, can_move) = (WriteSet::over(view.shape(), open_spill_file), !view.is_exact());
        let status = Status::new(mode);
        Self {
            file: FileState {
                snapshot,
                view,
                read_set,
                write_set,
                status,
                can_move,
                is_writing: false,
                catalog: None,
                hides_sequences: false,
                has_savepoint: false,
                spared: None,
                is_settled: false,
                has_read_all: false,
                is_verbatim: false,
            },
            phase,
        }
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(self) -> Idle {
        let FileState { mut snapshot, mut view, read_set, write_set, is_writing, .. } = self.file;
        let (size, open_spill_file) = (view.shape().file_size(), write_set.blocks.open_spill_file());
        if let Phase::PostCommit(cursor) = self.phase {
            (snapshot, view) = (cursor.saved, View::open(cursor.saved.shape, 0, view.change_counter()));
        }
        Idle { snapshot, view, reads: read_set.into_reads(), size, was_writing: is_writing, open_spill_file }
    }

    /// Its part that is about pages.
    pub fn file(&self) -> &FileState {
        &self.file
    }

    /// Its part that is about rows, if it began with one and has not committed.
    pub fn rows(&self) -> Option<&RowTransaction> {
        if let Phase::Rows(rows) = &self.phase { Some(rows) } else { None }
    }

    pub(crate) fn rows_mut(&mut self) -> Option<(&mut RowTransaction, &mut FileState)> {
        if let Phase::Rows(rows) = &mut self.phase { Some((rows, &mut self.file)) } else { None }
    }

    fn post_commit(&self) -> Option<&PostCommitCursor> {
        if let Phase::PostCommit(cursor) = &self.phase { Some(cursor) } else { None }
    }

    /// Whether it has committed after others, and so can't write.
    pub fn is_post_commit(&self) -> bool {
        self.post_commit().is_some()
    }

    /// Whether it has, and some page of its snapshot may differ from the version that it made.
    pub fn may_refuse_reads(&self) -> bool {
        self.post_commit().is_some_and(|cursor| {
            cursor.proof != Proof::SameBytes || cursor.saved.version != self.file.snapshot.version.next()
        })
    }

    /// Whether it has committed, and the pages in SQLite's cache are not known to have the rows of that version.
    pub fn has_unproved_cache(&self) -> bool {
        self.post_commit().is_some_and(|cursor| cursor.proof == Proof::Nothing)
    }

    /// Whether it has committed another cookie for the schema than SQLite's page 1 has.
    pub fn has_other_cookie(&self) -> bool {
        self.post_commit().is_some_and(|cursor| cursor.has_other_cookie)
    }

    /// The version that it reads, or has committed.
    pub fn latest(&self) -> Snapshot {
        self.post_commit().map_or(self.file.snapshot, |cursor| cursor.saved)
    }

    /// Notes that it can't commit.
    pub fn fail(&mut self, error: Error) {
        self.file.status.fail(error);
    }

    /// Fails if its view would not pass SQLite's integrity check.
    pub fn inspect(&self, context: &mut dyn Context) -> Result<(), Error> {
        if self.is_post_commit() {
            return Err(PostCommitCursor::error());
        }
        if self.file.view.is_exact() {
            return Ok(());
        }
        context.observe(Event::NeedsExactView);
        Err(Error::Busy(
            "a transaction that writes beside others cannot see the file's true length and free list".into(),
        ))
    }

    /// The snapshot's free pages.
    pub fn free_pages(&mut self, context: &mut dyn Context) -> Result<PageSet, Error> {
        self.file.load_free_pages(context)?;
        Ok(self.file.view.free_pages().map(|pages| PageSet::clone(pages)).unwrap_or_default())
    }

    /// Lets the context wait for other writers, after which the snapshot may have moved.
    pub fn between_pages<T>(&mut self, wait: impl FnOnce(&mut Movable<'_>) -> T) -> T {
        let rows = if let Phase::Rows(rows) = &mut self.phase { Some(&mut **rows as _) } else { None };
        wait(&mut Movable { file: &mut self.file, rows })
    }

    /// What to tell the owner in a request for the exclusive lock. That may come with a later snapshot, for a padded view
    /// only if it `may_move`.
    pub fn position_for_lock(&self, may_move: bool) -> Result<Position, Error> {
        // The lock would not make up for a failure. That outlasts a rollback if a cursor stays open.
        self.file.status.check()?;
        // The lock vouches only for the snapshot, and ids outlast such a rollback too.
        if self.rows().is_some_and(|rows| rows.ids().rests_on_allocations()) {
            return Err(Error::Busy("a statement that was open at a rollback must be reset first".into()));
        }
        let ceiling = if may_move || self.file.view.is_exact() { self.ceiling_for_lock() } else { 0 };
        let reads = if ceiling > 0 { self.file.read_set.reads().clone() } else { PageSet::new() };
        Ok(Position { snapshot: self.file.snapshot.version, reads, ceiling, losses: 0 })
    }

    /// The longest file that could come with the lock. 0 if it must stay.
    fn ceiling_for_lock(&self) -> u32 {
        let FileState { view, can_move, .. } = &self.file;
        // A view that is not padded fits another version only if that has the same length, and neither has a free list.
        let may_fit = *can_move || view.is_exact() && view.shape().free_count == 0;
        // The request names nothing but the read set.
        let has_only_pages =
            |it: &RowTransaction| !it.has_begun() && it.is_at_rest() && it.anchors(&self.file).is_empty();
        if may_fit && !self.file.has_read_all && self.rows().is_none_or(has_only_pages) {
            view.shape().page_count
        } else {
            0
        }
    }

    /// Goes on from the snapshot that came with the lock. Fails if it can't move there.
    pub fn move_under_lock(&mut self, snapshot: Snapshot, context: &mut dyn Context) -> Result<(), Error> {
        let is_there = snapshot.version == self.file.snapshot.version
            || snapshot.shape.page_count <= self.ceiling_for_lock()
                && self.between_pages(|file| file.follow(snapshot, context))?;
        if is_there { Ok(()) } else { Err(Error::overtaken()) }
    }
}

/// Reading and writing.
impl Transaction {
    /// Reads the snapshot as the buffered writes leave it, and returns how many bytes it had. The rest is zeroed.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        mut offset: u64,
        context: &mut dyn Context,
    ) -> Result<usize, Error> {
        let length = self.file.size().saturating_sub(offset).min(buffer.len() as u64) as usize;
        let (mut wanted, past_end) = buffer.split_at_mut(length);
        past_end.fill(0);
        while !wanted.is_empty() {
            let (number, start) = self.file.write_set.locate(offset).ok_or_else(Error::too_large)?;
            let (part, rest) =
                wanted.split_at_mut(wanted.len().min(self.file.write_set.block_size.bytes() - start));
            // SQLite does not always undo a statement whose read failed, so the commit must fail too.
            match self.block(number, context).inspect_err(|error| self.fail(error.clone()))? {
                Some(block) => part.copy_from_slice(&block[start..][..part.len()]),
                None => part.fill(0),
            }
            (offset, wanted) = (offset + part.len() as u64, rest);
        }
        Ok(length)
    }

    /// What the file holds at a page's place; `None` for zeros.
    fn block(&mut self, number: PageNo, context: &mut dyn Context) -> Result<Option<Page>, Error> {
        if let Some((rows, file)) = self.rows_of(number) {
            rows.check_readable(file, context)?;
        }
        let block = self.find_block(number, context);
        // Only now, since the snapshot may yet have moved for the sake of this page.
        if let Some((rows, _)) = self.rows_of(number) {
            rows.note_read(number);
        }
        if let Some(spared) = &mut self.file.spared {
            spared.note_read(number);
        }
        block
    }

    fn find_block(&mut self, number: PageNo, context: &mut dyn Context) -> Result<Option<Page>, Error> {
        if let Some(block) = self.file.write_set.blocks.get(number)? {
            if let Some((rows, file)) = self.rows_of(number) {
                rows.note_own_read(file, number);
            }
            return Ok(Some(block));
        }
        if let Some(cursor) = self.post_commit()
            && let Some(block) = cursor.writes.blocks.get(number)?
        {
            return Ok(Some(block));
        }
        if number.0 > self.file.write_set.inherited || number == self.file.write_set.block_size.lock_page() {
            return Ok(None);
        }
        context.observe(Event::Wanted(number));
        if Some(number) == self.file.view.shape().first_free {
            self.file.load_free_pages(context)?;
        }
        if let Some(page) = self.file.view.own_page(number) {
            return Ok(Some(page));
        }
        let page = match self.rows_of(number) {
            // A page for a statement that is validated by its rows stays out of the read set.
            Some((rows, file)) if rows.is_in_statement() => rows.read_stored(file, context, number)?,
            Some((rows, _)) => {
                rows.note_ordinary_read();
                self.ordinary_read(number, context)?
            }
            None => self.ordinary_read(number, context)?,
        };
        if page.is_some() {
            return Ok(page);
        }
        // Only something that reads the whole file, such as a backup, comes to a page without content.
        self.inspect(context)?;
        self.file.load_free_pages(context)?;
        Ok(self.file.view.own_page(number))
    }

    /// A stored page, which joins the read set.
    fn ordinary_read(&mut self, number: PageNo, context: &mut dyn Context) -> Result<Option<Page>, Error> {
        self.between_pages(|file| context.keep_turn(file));
        context.prefetch(&self.file, number)?;
        self.post_commit().map_or(Ok(()), |cursor| cursor.check_read(&self.file, number, context))?;
        let page = match self.between_pages(|file| context.lock_page(file, number))? {
            Some(page) => Some(page),
            None => self.file.stored_page(number, context)?,
        };
        let Some(page) = page else { return Ok(None) };
        self.file.read_set.add(number, &page);
        context.observe(Event::Read(number, &page));
        Ok(Some(if number == PageNo::FIRST { self.file.view.first_page(&page) } else { page }))
    }

    /// The part that is about rows, unless the page is the first, which is SQLite's own.
    fn rows_of(&mut self, number: PageNo) -> Option<(&mut RowTransaction, &mut FileState)> {
        self.rows_mut().filter(|_| number != PageNo::FIRST)
    }

    /// Says whether every statement so far has been heard of, and none [may show](crate::may_show_sequences) the sequences.
    pub fn set_hides_sequences(&mut self, hides_sequences: bool) {
        self.file.hides_sequences = hides_sequences;
    }

    /// Says that one of them has opened a savepoint.
    pub fn note_savepoint(&mut self) {
        self.file.has_savepoint = true;
    }

    /// Says that it has been told something that any commit may change. Its snapshot then stays where it is.
    pub fn note_read_all(&mut self) {
        (self.file.has_read_all, self.file.can_move) = (true, false);
    }

    /// Says that it is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        if self.is_post_commit() {
            return Err(PostCommitCursor::error());
        }
        self.file.is_writing = true;
        Ok(())
    }

    /// Buffers a write. None of it leaves the process before the commit.
    pub fn write(
        &mut self,
        mut bytes: &[u8],
        mut offset: u64,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        self.begin_write()?;
        if !self.rows().is_some_and(RowTransaction::is_in_statement) {
            self.between_pages(|file| context.keep_turn(file));
        }
        let block_size = self.file.write_set.block_size.bytes();
        while !bytes.is_empty() {
            let (number, start) = self.file.write_set.locate(offset).ok_or_else(Error::too_large)?;
            let (part, rest) = bytes.split_at(bytes.len().min(block_size - start));
            let block = if part.len() == block_size {
                Page::copy_from_slice(part)
            } else {
                let mut block = vec![0; block_size];
                self.read(&mut block, offset - start as u64, context)?;
                block[start..][..part.len()].copy_from_slice(part);
                block.into()
            };
            self.write_block(number, block, context).inspect_err(|error| self.fail(error.clone()))?;
            (bytes, offset) = (rest, offset + part.len() as u64);
            self.file.write_set.size = self.file.write_set.size.max(offset);
        }
        Ok(())
    }

    /// Tells that it has handed out rows. What SQLite has yet to write is then kept in memory if no temporary file takes it.
    pub fn note_owed(&mut self) {
        self.file.write_set.blocks.note_owed();
    }

    fn write_block(&mut self, number: PageNo, block: Page, context: &mut dyn Context) -> Result<(), Error> {
        let is_buffered = match self.rows_of(number) {
            Some((rows, file)) => rows.note_write(file, context, number, &block)?,
            None => true,
        };
        if is_buffered { self.file.write_set.blocks.insert(number, block) } else { Ok(()) }
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64, context: &mut dyn Context) -> Result<(), Error> {
        self.begin_write()?;
        if size < self.file.view.shape().file_size() {
            self.go_as_pages(context);
        }
        self.file.write_set.truncate(size);
        Ok(())
    }

    /// Drops the buffered writes. An open cursor may go on with the snapshot, and so with what has been read.
    pub fn roll_back(&mut self) {
        self.file.write_set.take(self.file.view.shape());
        self.file.status.roll_back();
        self.file.has_read_all = false;
        (self.file.can_move, self.file.is_settled, self.file.spared) = (false, true, None);
        if let Some((rows, _)) = self.rows_mut() {
            rows.roll_back();
        }
    }
}

/// A transaction of several statements may spare tables only for as long as it is told of each.
impl Transaction {
    /// A statement is starting, perhaps inside another. It uses these trees, if that is known.
    pub fn note_start(&mut self, trees: Option<TreeSet>, is_nested: bool) {
        self.file.note_start(trees, is_nested);
    }

    /// One has ended. If it has spared a table, `release` must have SQLite forget that, and say whose index it has built.
    ///
    /// It may have been prepared again since it was looked at.
    pub fn note_end(&mut self, release: impl FnOnce() -> Option<PageNo>) {
        self.file.note_end(release);
    }
}

/// Statements that are validated by their rows.
impl Transaction {
    /// Whether its next statement may be one.
    pub fn tracks_rows(&self) -> bool {
        !self.file.status.has_failed() && !self.file.status.is_paged()
    }

    /// Fails if SQLite must be shown no more of the transaction. Call it before SQLite uses any page.
    pub fn check_readable(&mut self, context: &mut dyn Context) -> Result<(), Error> {
        self.rows_mut().map_or(Ok(()), |(rows, file)| rows.check_readable(file, context))
    }

    /// Fails if a transaction that has written no page has still seen what its snapshot does not hold.
    pub fn check_as_reader(&mut self, context: &mut dyn Context) -> Result<(), Error> {
        self.rows_mut().map_or(Ok(()), |(rows, file)| rows.check_as_reader(file, context))
    }

    /// Fails unless all that it has read is the same in the `newest` version. `changed` has the pages that have been
    /// written since its snapshot, if they are known.
    pub fn check_reads(
        &mut self,
        newest: Snapshot,
        changed: Option<&PageSet>,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        self.abandon_statement(context);
        if self.file.has_read_all {
            return Err(self.file.refusal(AbortReason::LockLost, context));
        }
        let stale = match changed.map(|changed| (changed & self.file.read_set.reads()).min()) {
            None => Some(AbortReason::SnapshotTooOld),
            Some(Some(page)) => Some(AbortReason::Stale(PageNo(page))),
            Some(None) => self
                .rows()
                .map_or(Ok(None), |rows| rows.first_stale_tree(newest, context))?
                .map(AbortReason::Stale),
        };
        stale.map_or(Ok(()), |reason| Err(self.file.refusal(reason, context)))
    }

    /// Whether SQLite's cache may hold rows that never were. A write could use them without coming to the file.
    pub fn has_inconsistent_cache(&self) -> bool {
        matches!(self.file.status.mode(), Mode::Inconsistent(_))
            && self.rows().is_some_and(RowTransaction::has_cached_pages)
    }

    /// Whether emptying SQLite's cache would let a rollback to a savepoint be followed, or make it consistent.
    pub fn wants_empty_cache(&self) -> bool {
        let has_journal = |rows: &RowTransaction| !self.file.status.is_paged() && rows.has_written();
        self.has_inconsistent_cache()
            || self.rows().is_some_and(|rows| has_journal(rows) && rows.has_cached_pages())
    }

    /// Tells that SQLite is about to be asked to write out its cache.
    pub fn begin_cache_flush(&mut self) {
        if let Some((rows, _)) = self.rows_mut() {
            rows.begin_cache_flush();
        }
    }

    /// Tells that this is over, and whether it has kept only page 1.
    pub fn end_cache_flush(&mut self, is_empty: bool) {
        if let Some((rows, file)) = self.rows_mut() {
            rows.end_cache_flush(file, is_empty);
        }
    }

    /// Starts to get ready for a statement. SQLite's cache must be empty.
    pub fn plan_statement<'a>(
        &'a mut self,
        statement: StatementInfo<'a>,
        context: &mut dyn Context,
    ) -> Result<Planner<'a>, FallbackReason> {
        let (rows, file) = self.rows_mut().ok_or(FallbackReason::Lost)?;
        Planner::new(file, rows, statement, context)
    }

    /// Takes what the running statement has done, once SQLite has written it all out. `steps` is its count of opcodes,
    /// unless it is committing.
    pub fn end_statement(
        &mut self,
        steps: Option<u32>,
        context: &mut dyn Context,
    ) -> Result<(), FallbackReason> {
        let ended = self.rows_mut().map_or(Ok(()), |(rows, file)| rows.end_statement(file, context, steps));
        self.settle(ended)
    }

    /// Says that it has stopped before it used any page.
    pub fn cancel_statement(&mut self, context: &mut dyn Context) -> Result<(), FallbackReason> {
        let cancelled = self.rows_mut().map_or(Ok(()), |(rows, file)| rows.cancel_statement(file, context));
        self.settle(cancelled)
    }

    fn settle(&mut self, result: Result<(), FallbackReason>) -> Result<(), FallbackReason> {
        if let Err(FallbackReason::Fatal(error)) = &result {
            self.fail(error.clone());
        }
        result
    }

    /// Has that statement validated by its pages after all.
    pub fn abandon_statement(&mut self, context: &mut dyn Context) {
        if let Some((rows, file)) = self.rows_mut() {
            rows.abandon_statement(file, context);
        }
    }

    /// Has the transaction's writes go as pages.
    pub fn go_as_pages(&mut self, context: &mut dyn Context) {
        if let Some((rows, file)) = self.rows_mut() {
            rows.go_as_pages(file, context);
        }
    }

    /// The predicate lock that would keep the statement just planned from any conflict, if one would.
    pub fn predicate_lock(&mut self, context: &mut dyn Context) -> Result<Option<PredicateLock>, Error> {
        self.rows_mut().map_or(Ok(None), |(rows, file)| rows.outline(file, context))
    }

    /// Says whether it has that lock.
    pub fn set_predicate_locked(&mut self, is_locked: bool) {
        if let Some((rows, _)) = self.rows_mut() {
            rows.set_predicate_locked(is_locked);
        }
    }

    /// For tests of the commit's check: takes the last change off the list.
    pub fn lose_last_change(&mut self) {
        if let Some((rows, _)) = self.rows_mut() {
            rows.lose_last_change();
        }
    }
}
