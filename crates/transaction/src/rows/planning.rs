//! Getting ready for a statement: its dry run, the digests of what it will read, and its ids.
//!
//! The caller decides what to ask the owner for, and how often. Each answer may move the snapshot, so the statement can
//! only start from a [`DryRun`] that was made after the last.

use pagefold_bytecode::{AccessSet, Assignment, Environment, Program, Read, Unsupported, dry_run};
use pagefold_format::tree::{self, Action, BTree, Bound, Direction, SequenceRow};
use pagefold_format::{Page, PageNo, Version, header};
use pagefold_protocol::Ids;
use pagefold_protocol::rows::{
    Acquire, AllocationKind, Counter, GrantedLocks, IdRequest, MOST_NEEDS, MaxRowid, Need, Needs, RangeRead,
    Sequence,
};
use pagefold_protocol::transaction::{AbortReason, Snapshot};

use super::few_pages::FewPages;
use super::ids::{Highest, Marks, Refusal, Wish, counter_of, raised_value};
use super::source::{BasePages, Layer, OnMiss, Source};
use super::statement_scope::{StatementScope, UsedPages};
use super::write_overlay::WriteOverlay;
use super::{FallbackReason, NOT_LAST, RowTransaction};
use crate::status::Mode;
use crate::{Context, Error, Event, FileState};

/// A statement that SQLite is about to run.
#[derive(Clone, Copy)]
pub struct StatementInfo<'a> {
    /// Its program.
    pub program: &'a Program,
    /// A hash of its text that is the same whatever its literals are.
    pub fingerprint: u64,
    /// Whether it is a transaction of its own.
    pub is_autocommit: bool,
    /// Whether it is one that hands out rows before it commits, so that its ids may count on nobody.
    pub answers_early: bool,
    /// Whether it is a write that gives rows, and so may be left open with its work done.
    pub returns_rows: bool,
}

/// What a statement would read and write on one snapshot.
pub struct DryRun {
    access_set: AccessSet,
    snapshot: Version,
    on_miss: OnMiss,
}

impl DryRun {
    /// What it has found.
    pub fn access_set(&self) -> &AccessSet {
        &self.access_set
    }
}

/// Why a transaction has lost for its ids in a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdFailure {
    /// Others have by now taken them.
    Overtaken,
    /// It takes more than its allocation has, and others have the next.
    TooFew,
    /// It would look where the rows of earlier allocations are to come.
    SeesTheMark,
}

/// Plans one statement of a transaction.
pub struct Planner<'a> {
    file: &'a mut FileState,
    rows: &'a mut RowTransaction,
    statement: StatementInfo<'a>,
    has_checked_schema: bool,
    /// The pages that have been read for it, from the last dry run on.
    visited: FewPages,
    id_failure: Option<(PageNo, IdFailure)>,
}

impl<'a> Planner<'a> {
    pub(crate) fn new(
        file: &'a mut FileState,
        rows: &'a mut RowTransaction,
        statement: StatementInfo<'a>,
        context: &mut dyn Context,
    ) -> Result<Self, FallbackReason> {
        rows.check_readable(file, context)?;
        // Dry runs leave pages behind even if their statements then fall back.
        if rows.running.is_none() && rows.is_oversized(file) {
            rows.go_as_pages(file, context);
        }
        // The cache flush before this statement may have been the first sign that an ordinary one has written.
        if file.status.is_paged() || rows.cache.has_pages || rows.running.is_some() {
            return Err(FallbackReason::Lost);
        }
        Ok(Self {
            file,
            rows,
            statement,
            has_checked_schema: false,
            visited: FewPages::default(),
            id_failure: None,
        })
    }

    /// The transaction's part that is about pages.
    pub fn file(&self) -> &FileState {
        self.file
    }

    /// Its part that is about rows.
    pub fn rows(&self) -> &RowTransaction {
        self.rows
    }

    /// The table in which planning has made the transaction lose for its ids, if there is one.
    pub fn id_failure(&self) -> Option<(PageNo, IdFailure)> {
        self.id_failure
    }

    /// A program for another schema is about to be thrown away by SQLite. Pages with reserved bytes, and texts in
    /// UTF-16, are not understood here.
    pub fn check_schema(&mut self, context: &mut dyn Context) -> Result<(), FallbackReason> {
        let first = self.file.stored_page(PageNo::FIRST, context)?.ok_or(Unsupported::Malformed)?;
        self.file.read_set.add(PageNo::FIRST, &first);
        if !header::is_plain(&first) {
            return Err(Unsupported::Feature("a database in UTF-16, or with reserved bytes".into()).into());
        }
        let is_current = self
            .statement
            .program
            .schema_cookie()
            .is_some_and(|it| Some(it) == header::schema_cookie(&first));
        self.has_checked_schema = is_current;
        if is_current { Ok(()) } else { Err(FallbackReason::Stale) }
    }

    fn source<'s>(&'s mut self, context: &'s mut dyn Context, layer: Layer, on_miss: OnMiss) -> Source<'s> {
        Source::new(self.file, context, &mut self.rows.base, layer, on_miss)
    }

    /// Reads trees, with pages fetched as they are needed.
    fn read<T>(
        &mut self,
        context: &mut dyn Context,
        layer: Layer,
        reading: impl FnOnce(&mut Source<'_>) -> Result<T, tree::Error>,
    ) -> Result<T, FallbackReason> {
        let mut source = self.source(context, layer, OnMiss::Fetch);
        let result = reading(&mut source);
        source.check()?;
        let visited = source.visited;
        self.visited |= visited;
        result.map_err(|error| {
            if error == tree::Error::TooLarge { Unsupported::TooLong } else { Unsupported::Malformed }.into()
        })
    }

    /// Follows the statement's program through the transaction's pages.
    pub fn dry_run(
        &mut self,
        environment: &mut impl Environment,
        on_miss: OnMiss,
        context: &mut dyn Context,
    ) -> Result<DryRun, FallbackReason> {
        let (program, max_rowids) = (self.statement.program, self.rows.ids.allocation_max_rowids());
        // A reservation is of whole rows.
        let is_by_columns = self.rows.validation_mode.is_by_columns && !self.statement.answers_early;
        let mut source = self.source(context, Layer::Own, on_miss);
        let access_set = dry_run(program, environment, &max_rowids, is_by_columns, &mut source);
        source.check()?;
        self.visited = source.visited;
        Ok(DryRun { access_set: access_set?, snapshot: self.file.snapshot.version, on_miss })
    }

    /// Makes the transaction's pages ready, and starts the statement's scope. `may_bear_mark` says that it is unlikely to
    /// be left open while another statement runs, which would fail the transaction.
    pub fn start(
        &mut self,
        run: DryRun,
        may_bear_mark: bool,
        environment: &mut impl Environment,
        context: &mut dyn Context,
    ) -> Result<(), FallbackReason> {
        if self.file.status.has_failed() {
            return Err(FallbackReason::Lost);
        }
        let DryRun { access_set, snapshot, on_miss } = run;
        assert!(self.has_checked_schema && self.rows.running.is_none());
        assert!(snapshot == self.file.snapshot.version, "the snapshot has moved since the dry run");
        assert!(access_set.is_complete || on_miss == OnMiss::Fetch, "the dry run lacked pages");
        self.check_own_ids_come_last(&access_set, context)?;
        let ranges = self.digests(&access_set, context)?;
        let (marks, generation) =
            (self.assign_ids(&access_set, may_bear_mark, context)?, self.rows.overlay.generation());
        if !marks.before.is_empty() {
            let written = self.rows.overlay.amend(self.file, context, &mut self.rows.base, &marks.before)?;
            // A mark may split a leaf that the dry run has visited.
            self.visited.extend(written.ok_or(Unsupported::TooLong)?);
        }
        let StatementInfo { program, fingerprint, answers_early, returns_rows, .. } = self.statement;
        let scope = StatementScope {
            fingerprint,
            access_set,
            ranges,
            written_trees: program.written_trees().cloned().collect(),
            sequence_root: program.sequence_root(),
            returns_rows,
            size: answers_early.then(|| program.size_bound(environment)).flatten(),
            visited: std::mem::take(&mut self.visited),
            generation,
            cleanup: marks.after,
            pages: UsedPages::default(),
        };
        for tree in &scope.written_trees {
            if !self.rows.written_trees.contains(tree) {
                self.rows.written_trees.push(tree.clone());
            }
        }
        self.rows.running = Some(scope.into());
        Ok(())
    }

    /// Whether the database's setting lets the statement take loose ids in a table.
    pub fn may_have_loose_ids(&self, counter: &Counter) -> bool {
        match self.rows.validation_mode.ids {
            Ids::Exact | Ids::Ordered => false,
            Ids::Declared => self.statement.program.has_other_key(counter.table),
            Ids::Loose => self.rows.validation_mode.exact.iter().all(|root| root != counter.table),
        }
    }

    /// From now on SQLite picks a table's ids unaided.
    pub fn forgo_allocation(&mut self, table: PageNo) {
        self.rows.ids.forgo(table);
    }

    /// Fails the attempt. The next is by pages, and so has the ids that SQLite gives.
    fn give_up_loose_ids(&mut self) -> FallbackReason {
        self.file.status.degrade(Mode::Unreadable(NOT_LAST));
        FallbackReason::Lost
    }

    /// Whether the pages that give a table's next id are in memory.
    pub fn has_highest_at_hand(&mut self, counter: &Counter, context: &mut dyn Context) -> bool {
        self.highest_at_hand(counter, context).is_some()
    }

    fn highest_at_hand(&mut self, counter: &Counter, context: &mut dyn Context) -> Option<Highest> {
        Highest::of(counter, &mut self.source(context, Layer::Own, OnMiss::Report)).ok()
    }

    /// A move of the snapshot can bring rows with higher ids than the loose ones that the transaction has been given. One
    /// that then asks for the table's last rows, as with `max(rowid)`, expects its own, and must not be shown those.
    fn check_own_ids_come_last(
        &mut self,
        access_set: &AccessSet,
        context: &mut dyn Context,
    ) -> Result<(), FallbackReason> {
        for table in tables_read_to_the_end(access_set) {
            let Some(own) = self.rows.ids.last_loose_id(table) else { continue };
            if self.read(context, Layer::Snapshot, |source| BTree::table(table).last_rowid(source))?
                > Some(own)
            {
                return Err(self.give_up_loose_ids());
            }
        }
        Ok(())
    }

    /// The version that wrote the leaf in which a read starts, if the way to it is in memory.
    pub fn last_written(&mut self, read: &Read, context: &mut dyn Context) -> Option<Version> {
        let mut source = self.source(context, Layer::Snapshot, OnMiss::Report);
        let is_at_hand = read.tree.scan(&read.range.low, Direction::Forward, &mut source).is_ok();
        is_at_hand.then_some(source.last_written)
    }

    /// The stored pages that the transaction keeps for its rows.
    pub fn kept_pages(&self) -> impl Iterator<Item = PageNo> {
        self.rows.base.numbers()
    }

    /// What to ask for, unless the transaction has the `count` ids that the statement takes.
    pub fn id_request(
        &mut self,
        counter: Counter,
        count: u32,
        wish: Wish,
        context: &mut dyn Context,
    ) -> Option<IdRequest> {
        let stored = Highest::of(&counter, &mut self.source(context, Layer::Snapshot, OnMiss::Report)).ok();
        let own = self.highest_at_hand(&counter, context);
        self.rows.ids.request(counter, count, [stored, own], wish)
    }

    /// A request for `needs`, with all that the owner must find unchanged before it moves the snapshot. It renews loose
    /// allocations after those that are asked for.
    pub fn request(
        &self,
        mut needs: Needs,
        assignments: &[Assignment],
        seen: Option<Version>,
        losses: u8,
    ) -> Acquire {
        let Self { file, rows, .. } = self;
        let renewals = rows.ids.renewals(&needs.ids, assignments);
        needs.ids.extend(renewals);
        let as_need = |change: &tree::Change| Need {
            tree: change.tree.clone(),
            range: change.key(),
            lock: None,
            leads_to: None,
        };
        Acquire {
            needs,
            snapshot: file.snapshot.version,
            seen,
            reads: file.read_set.reads().clone(),
            ranges: rows.ranges.iter().map(|(_, range)| range.clone()).collect(),
            changed: rows.log.changes().iter().take(MOST_NEEDS).map(as_need).collect(),
            ceiling: WriteOverlay::ceiling(&file.view, &rows.log),
            losses,
        }
    }

    /// Takes the answer to such a request, with the ids that it had asked for and those that it had renewed.
    pub fn take_answer(
        &mut self,
        [asked, renewals]: [&[IdRequest]; 2],
        grant: &GrantedLocks,
        moved: Option<Snapshot>,
        pages: Vec<(PageNo, Version, Page)>,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        self.rows.ids.receive(self.statement.fingerprint, asked, &grant.allocations);
        match moved {
            Some(snapshot) => self.move_to(snapshot, pages, &grant.kept, context)?,
            None => self.rows.base.extend(pages),
        }
        for IdRequest { counter, .. } in renewals {
            if let Some(offered) = grant.allocations.iter().find(|it| it.table == counter.table) {
                let own = self.highest_at_hand(counter, context);
                self.rows.ids.renew(*offered, own);
            }
        }
        Ok(())
    }

    /// Takes the ids that were asked for before the transaction began, and so perhaps under a looser setting than it has.
    pub fn take_opening_grant(&mut self, mut asked: Vec<IdRequest>, grant: &GrantedLocks) {
        asked.retain(|it| it.kind != AllocationKind::Loose || self.may_have_loose_ids(&it.counter));
        self.rows.ids.receive(self.statement.fingerprint, &asked, &grant.allocations);
    }

    /// Goes on from a later version, in which the owner has found all that was read to be the same.
    fn move_to(
        &mut self,
        snapshot: Snapshot,
        pages: Vec<(PageNo, Version, Page)>,
        kept: &[PageNo],
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        assert!(
            !self.file.status.is_paged(),
            "only pages that stand for the list of changes may be made anew"
        );
        if self.rows.log.has_freed() {
            return Ok(());
        }
        self.rows.check_changes(self.file, context, None)?;
        let (before, later_base) = (self.file.snapshot, self.rows.base.keeping(kept));
        let base: BasePages = std::mem::replace(&mut self.rows.base, later_base);
        self.file.snapshot = snapshot;
        let RowTransaction { overlay, base: new_base, log, ids, .. } = &mut *self.rows;
        new_base.extend(pages);
        // It must not be shown another's row under an id that it has been given, even one that it has undone.
        let mut source = Source::new(self.file, context, new_base, Layer::Snapshot, OnMiss::Fetch);
        let overtaken: Option<PageNo> = ids.overtaken(&mut source);
        ids.note_move(&mut source);
        let is_materialized = source
            .check()
            .and_then(|()| Ok(overtaken.is_none() && overlay.redo(self.file, context, new_base, log)?));
        if is_materialized == Ok(true) {
            context.observe(Event::Moved(snapshot.version));
        } else {
            self.file.snapshot = before;
            self.rows.base = base;
        }
        if let Some(table) = overtaken {
            self.lose_for_ids(table, IdFailure::Overtaken, context);
        }
        is_materialized.map(drop)
    }

    /// The owner has refused a request. The transaction reads on, and fails at its commit.
    pub fn lose(&mut self, reason: AbortReason, context: &mut dyn Context) {
        self.file.lose(reason, context);
    }

    fn lose_for_ids(&mut self, table: PageNo, failure: IdFailure, context: &mut dyn Context) {
        self.id_failure = Some((table, failure));
        match failure {
            IdFailure::Overtaken => self.lose(AbortReason::Stale(table), context),
            IdFailure::SeesTheMark | IdFailure::TooFew => self.lose(AbortReason::WrongIds(table), context),
        }
    }

    /// What the snapshot holds in each range that the transaction has not yet read.
    fn digests(
        &mut self,
        access_set: &AccessSet,
        context: &mut dyn Context,
    ) -> Result<Vec<RangeRead>, FallbackReason> {
        let is_known = |read: &Read| {
            self.rows.ranges.iter().any(|(_, known)| {
                known.tree == read.tree
                    && known.projection.includes(&read.projection)
                    && known.tree.order.covers(&known.range, &read.range)
            })
        };
        let new: Vec<_> = access_set
            .reads
            .iter()
            .map(|read| self.rows.log.as_read_of_snapshot(read))
            .filter(|read| !is_known(read))
            .collect();
        if !self.rows.has_room_for(new.iter().map(|read| &read.range)) {
            return Err(Unsupported::TooLong.into());
        }
        let mut allowance = self.rows.rows_left;
        let ranges = self.read(context, Layer::Snapshot, |source| {
            let digest = |Read { tree, range, projection, .. }| {
                let digest = tree.digest(&range, &projection, &mut allowance, source)?;
                Ok(RangeRead { tree, range, projection, digest })
            };
            new.into_iter().map(digest).collect()
        })?;
        self.rows.rows_left = allowance;
        Ok(ranges)
    }

    fn assign_ids(
        &mut self,
        access_set: &AccessSet,
        may_bear_mark: bool,
        context: &mut dyn Context,
    ) -> Result<Marks, FallbackReason> {
        let (mut marks, root) = (Marks::default(), self.statement.program.sequence_root());
        if self
            .rows
            .log
            .changes()
            .iter()
            .any(|change| Some(change.tree.root) == root && change.action != Action::Raise)
        {
            return Err(Unsupported::Feature("AUTOINCREMENT after a change to sqlite_sequence".into()).into());
        }
        let sequences = self.stored_sequences(access_set, context)?;
        for assignment in &access_set.assignments {
            let (table, counter) = (assignment.table, counter_of(assignment, root));
            let stored = self.read(context, Layer::Snapshot, |source| Highest::of(&counter, source))?;
            let own = self.read(context, Layer::Own, |source| Highest::of(&counter, source))?;
            // A statement that writes nothing has no commit at which an id that counts on others could be validated.
            let is_loose = self.rows.ids.is_loose(table);
            marks.are_allowed = (counter.sequence.is_some() || may_bear_mark)
                && (is_loose || self.rows.ids.are_ordered() || !access_set.writes.is_empty());
            if is_loose && self.rows.validation_mode.ids == Ids::Declared && self.may_have_loose_ids(&counter)
            {
                self.rows.ids.rest_on(MaxRowid::Hidden(table));
            }
            let failure = match self.rows.ids.assign(
                counter,
                assignment.count,
                [stored, own],
                access_set,
                &mut marks,
            ) {
                Ok(()) => continue,
                Err(Refusal::Unsupported(reason)) => return Err(reason.into()),
                Err(Refusal::SeesTheMark) if is_loose => return Err(self.give_up_loose_ids()),
                Err(Refusal::SeesTheMark) => IdFailure::SeesTheMark,
                Err(Refusal::Overtaken) => IdFailure::Overtaken,
                Err(Refusal::TooFew) => IdFailure::TooFew,
            };
            self.lose_for_ids(table, failure, context);
            return Err(FallbackReason::Lost);
        }
        // Where the application gives an id, the sequence stays as it is only if it is high enough already.
        sequences.into_iter().for_each(|(it, value)| self.rows.ids.rest_on(MaxRowid::AtLeast(it, value)));
        Ok(marks)
    }

    /// The snapshot's value of each sequence that the statement may raise, whoever picks its ids.
    ///
    /// Fails unless the list of changes explains what SQLite will find there. The statement overwrites that, so the commit's
    /// check would not notice a change that the list lacks.
    fn stored_sequences(
        &mut self,
        access_set: &AccessSet,
        context: &mut dyn Context,
    ) -> Result<Vec<(Sequence, i64)>, FallbackReason> {
        let mut sequences = Vec::new();
        for pagefold_bytecode::Sequence { root, name } in &access_set.sequences {
            let mut find = |layer| self.read(context, layer, |source| SequenceRow::find(*root, name, source));
            let stored = find(Layer::Snapshot)?.ok_or(Unsupported::Malformed)?;
            if find(Layer::Own)?.map(|own| own.value) != Some(raised_value(stored, self.rows.log.changes())) {
                return Err(Unsupported::Mismatch.into());
            }
            sequences.push((Sequence { root: *root, name: name.clone() }, stored.value));
        }
        Ok(sequences)
    }
}

/// The tables in which a statement passes the last row, or starts there.
pub fn tables_read_to_the_end(access_set: &AccessSet) -> impl Iterator<Item = PageNo> {
    let is_to_the_end = |Read { tree, range, .. }: &&Read| {
        tree.order.is_rowid() && tree.order.compare_bounds(&range.high, &Bound::END).is_eq()
    };
    access_set.reads.iter().filter(is_to_the_end).map(|read| read.tree.root)
}
