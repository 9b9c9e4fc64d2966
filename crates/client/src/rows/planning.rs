//! Getting ready for a statement: a dry run, and at most a few round trips for its locks, rowid allocations and pages.

use pagefold_bytecode::{AccessSet, Environment, Program, Read, Unsupported, dry_run};
use pagefold_format::tree::{self, Action, BTree, Bound, Direction, SequenceRow};
use pagefold_format::{PageNo, PageSet, header};
use pagefold_protocol::rows::{
    Acquire, AllocationKind, Counter, GrantedLocks, IdRequest, LockMode, MOST_NEEDS, MaxRowid, Need, Needs,
    RangeRead, Sequence,
};
use pagefold_protocol::transaction::{AbortReason, Answer, Fetched, Request, Snapshot};
use pagefold_protocol::{Ids, ProtocolVersion};

use super::ids::{Highest, Marks, Refusal, Wish, counter_of};
use super::source::{BasePages, Layer, OnMiss, Source};
use super::statement_scope::{StatementScope, UsedPages};
use super::write_overlay::WriteOverlay;
use super::{FallbackReason, Mode, NOT_LAST, RowTransaction};
use crate::{BusyHandler, Connection, Error, Purpose};

/// After this many requests for one statement, what it still lacks is fetched page by page.
const MOST_REQUESTS: usize = 4;
/// After this many losses in a row, a transaction's ids count on nobody.
const LOSSES_BEFORE_CERTAINTY: u8 = 2;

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

/// Plans one statement of a transaction.
pub struct Planner<'a> {
    pub connection: &'a mut Connection,
    pub rows: &'a mut RowTransaction,
    pub statement: StatementInfo<'a>,
    /// The pages that have been read for it, from the last dry run on.
    visited: PageSet,
}

impl<'a> Planner<'a> {
    pub fn new(
        connection: &'a mut Connection,
        rows: &'a mut RowTransaction,
        statement: StatementInfo<'a>,
    ) -> Self {
        Self { connection, rows, statement, visited: PageSet::new() }
    }

    /// What the statement will need, as far as the pages in memory tell. This asks nothing of the owner.
    pub fn guess_needs(&mut self, environment: &mut impl Environment) -> Option<Needs> {
        let access_set = self.dry_run(environment, OnMiss::Report).ok()?;
        Some(self.needs(&access_set).0)
    }

    /// Gets all that the statement needs, and makes the transaction's pages ready for it.
    pub fn plan(
        &mut self,
        environment: &mut impl Environment,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<StatementScope, FallbackReason> {
        self.check_schema()?;
        self.forgo_loose_ids_on_trial();
        let mut requests = 0;
        let access_set = loop {
            let may_ask = requests < MOST_REQUESTS && self.connection.failure.is_none();
            let mut access_set =
                self.dry_run(environment, if may_ask { OnMiss::Report } else { OnMiss::Fetch })?;
            if access_set.lacks_overflow {
                access_set = self.dry_run(environment, OnMiss::Fetch)?;
            }
            let (needs, is_urgent) = self.needs(&access_set);
            if !may_ask || access_set.is_complete && !is_urgent {
                break access_set;
            }
            self.acquire(needs, &access_set, busy_handler)?;
            requests += 1;
        };
        if self.connection.failure.is_some() {
            return Err(FallbackReason::Lost);
        }
        self.widen_locks(&access_set);
        self.prediction(|it| {
            it.learn_assignments(|table| access_set.assignments.iter().any(|it| it.table == table))
        });
        self.check_own_ids_come_last(&access_set)?;
        let ranges = self.digests(&access_set)?;
        let (marks, generation) = (self.assign_ids(&access_set)?, self.rows.overlay.generation());
        if !marks.before.is_empty()
            && !self.rows.overlay.amend(self.connection, &mut self.rows.base, &marks.before)?
        {
            return Err(Unsupported::TooLong.into());
        }
        let StatementInfo { program, fingerprint, answers_early, returns_rows, .. } = self.statement;
        Ok(StatementScope {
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
        })
    }

    /// A program for another schema is about to be thrown away by SQLite. Pages with reserved bytes, and texts in
    /// UTF-16, are not understood here.
    fn check_schema(&mut self) -> Result<(), FallbackReason> {
        let first = self.connection.stored_page(PageNo::FIRST)?.ok_or(Unsupported::Malformed)?;
        self.connection.read_set.add(PageNo::FIRST, &first);
        if !header::is_plain(&first) {
            return Err(Unsupported::Feature("a database in UTF-16, or with reserved bytes".into()).into());
        }
        let is_current = self
            .statement
            .program
            .schema_cookie()
            .is_some_and(|it| Some(it) == header::schema_cookie(&first));
        if is_current { Ok(()) } else { Err(FallbackReason::Stale) }
    }

    fn source(&mut self, layer: Layer, on_miss: OnMiss) -> Source<'_> {
        Source::new(self.connection, &mut self.rows.base, layer, on_miss)
    }

    /// Reads trees, with pages fetched as they are needed.
    fn read<T>(
        &mut self,
        layer: Layer,
        reading: impl FnOnce(&mut Source<'_>) -> Result<T, tree::Error>,
    ) -> Result<T, FallbackReason> {
        let mut source = self.source(layer, OnMiss::Fetch);
        let result = reading(&mut source);
        source.check()?;
        let visited = source.visited;
        self.visited |= visited;
        result.map_err(|error| {
            if error == tree::Error::TooLarge { Unsupported::TooLong } else { Unsupported::Malformed }.into()
        })
    }

    fn dry_run(
        &mut self,
        environment: &mut impl Environment,
        on_miss: OnMiss,
    ) -> Result<AccessSet, FallbackReason> {
        let (program, max_rowids) = (self.statement.program, self.rows.ids.allocation_max_rowids());
        let mut source = self.source(Layer::Own, on_miss);
        let access_set = dry_run(program, environment, &max_rowids, &mut source);
        source.check()?;
        self.visited = source.visited;
        Ok(access_set?)
    }

    /// What to ask for, and whether there is more to that than pages.
    fn needs(&mut self, access_set: &AccessSet) -> (Needs, bool) {
        let (mut needs, mut is_urgent) = (Needs::default(), false);
        for read in &access_set.reads {
            let lock = self.lock_for(read, access_set);
            is_urgent =
                is_urgent || lock.is_some() && access_set.is_complete && self.is_worth_a_request(read);
            needs.keys.push(Need {
                tree: read.tree.clone(),
                range: read.range.clone(),
                lock,
                leads_to: read.leads_to,
            });
        }
        let appended_to = self.loose_tables_at_hand(access_set);
        for write in access_set.writes.iter().filter(|write| !appended_to.contains(&write.tree.root)) {
            let is_read =
                |read: &Read| read.tree == write.tree && read.tree.order.covers(&read.range, &write.place);
            if !access_set.reads.iter().any(is_read) {
                needs.keys.push(Need {
                    tree: write.tree.clone(),
                    range: write.place.clone(),
                    lock: None,
                    leads_to: None,
                });
            }
        }
        needs.keys.truncate(MOST_NEEDS);
        for assignment in &access_set.assignments {
            let counter = counter_of(assignment, self.statement.program.sequence_root());
            if self.may_have_loose_ids(&counter) && self.is_on_trial(&counter) {
                continue;
            }
            let own = self.highest_at_hand(&counter);
            let wish = Wish {
                is_loose: self.wants_loose_ids(&counter, access_set),
                prediction: self.prediction(|prediction| *prediction.ids(counter.table)),
                is_last_statement: self.statement.is_autocommit,
                needs_certainty: self.statement.answers_early
                    || !self.may_be_marked(&counter)
                    || self.connection.turn.losses() >= LOSSES_BEFORE_CERTAINTY,
            };
            if !access_set.is_complete && !wish.prediction.always_takes() && !wish.is_loose {
                continue;
            }
            needs.ids.extend(self.rows.ids.request(counter, assignment.count, own, wish));
        }
        is_urgent |= !needs.ids.is_empty();
        if is_urgent || !access_set.is_complete || self.connection.purpose.is_none() {
            needs.cached = self.rows.base.numbers().take(2 * MOST_NEEDS).collect();
        }
        (needs, is_urgent)
    }

    /// A row that marks a rowid allocation stays for as long as its statement is open, and another statement could meet it.
    fn may_be_marked(&self, counter: &Counter) -> bool {
        counter.sequence.is_some()
            || !self.statement.returns_rows
            || self.prediction(|prediction| prediction.is_proven())
    }

    /// Whether the statement has yet to show that it can bear a mark, and has not shown the opposite.
    fn is_on_trial(&self, counter: &Counter) -> bool {
        !self.may_be_marked(counter) && !self.prediction(|prediction| prediction.has_misbehaved())
    }

    fn may_have_loose_ids(&self, counter: &Counter) -> bool {
        match self.rows.validation_mode.ids {
            Ids::Exact => false,
            Ids::Declared => self.statement.program.has_other_key(counter.table),
            Ids::Loose => counter.sequence.is_some() || !self.has_old_owner(),
        }
    }

    /// Exact ids keep every promise that loose ones do, so a statement that could meet its mark takes those.
    fn wants_loose_ids(&self, counter: &Counter, access_set: &AccessSet) -> bool {
        let reads_to_the_end = tables_read_to_the_end(access_set).any(|table| table == counter.table);
        self.may_have_loose_ids(counter)
            && (counter.sequence.is_some() || self.may_be_marked(counter) && !reads_to_the_end)
    }

    /// A statement that is on trial takes SQLite's own ids. It may well lose, but it runs at once, and so is proven.
    fn forgo_loose_ids_on_trial(&mut self) {
        for counter in self.rows.ids.loose_counters() {
            let is_written = self.statement.program.written_trees().any(|tree| tree.root == counter.table);
            if is_written && self.is_on_trial(&counter) {
                self.rows.ids.forgo(counter.table);
            }
        }
    }

    /// Fails the attempt. The next is by pages, and so has the ids that SQLite gives.
    fn give_up_loose_ids(&mut self) -> FallbackReason {
        self.rows.degrade(Mode::Unreadable(NOT_LAST));
        FallbackReason::Lost
    }

    fn has_old_owner(&self) -> bool {
        self.connection.remote.is_before(ProtocolVersion::V4)
    }

    /// The tables to which the statement adds rows with loose ids, and whose last pages it has. Those change all the
    /// time, so to ask for them would only move the snapshot.
    fn loose_tables_at_hand(&mut self, access_set: &AccessSet) -> Vec<PageNo> {
        let mut tables = Vec::new();
        for assignment in &access_set.assignments {
            let counter = counter_of(assignment, self.statement.program.sequence_root());
            if self.rows.ids.is_loose(counter.table) && self.highest_at_hand(&counter).is_some() {
                tables.push(counter.table);
                tables.extend(counter.sequence.map(|sequence| sequence.root));
            }
        }
        tables
    }

    fn highest_at_hand(&mut self, counter: &Counter) -> Option<Highest> {
        Highest::of(counter, &mut self.source(Layer::Own, OnMiss::Report)).ok()
    }

    /// A move of the snapshot can bring rows with higher ids than the loose ones that the transaction has been given. One
    /// that then asks for the table's last rows, as with `max(rowid)`, expects its own, and must not be shown those.
    fn check_own_ids_come_last(&mut self, access_set: &AccessSet) -> Result<(), FallbackReason> {
        for table in tables_read_to_the_end(access_set) {
            let Some(own) = self.rows.ids.last_loose_id(table) else { continue };
            if self.read(Layer::Snapshot, |source| BTree::table(table).last_rowid(source))? > Some(own) {
                return Err(self.give_up_loose_ids());
            }
        }
        Ok(())
    }

    fn prediction<T>(&self, use_it: impl FnOnce(&mut super::statement_stats::Prediction) -> T) -> T {
        self.connection
            .process
            .statement_stats
            .with((self.connection.remote.database(), self.statement.fingerprint), use_it)
    }

    /// The lock that a read should have, and has not yet.
    fn lock_for(&self, read: &Read, access_set: &AccessSet) -> Option<LockMode> {
        let prediction = self.prediction(|prediction| *prediction.tree(read.tree.root));
        let turn = &self.connection.turn;
        let has_lost = prediction.is_blamed() || turn.losses() > 0 || turn.is_crowded(read.tree.root);
        let is_likely_written = || {
            let is_writer = !matches!(self.connection.purpose, Some(Purpose::Unsure { .. }));
            prediction.leads_to_write().unwrap_or(is_writer)
        };
        let mode = match access_set.writes_in(read) || is_likely_written() {
            // Only when its page is missing does AUTOINCREMENT's own look count as a read. Rowid allocations see to that
            // row.
            _ if Some(read.tree.root) == self.statement.program.sequence_root() => return None,
            // A scan whose first page is missing has not passed any key yet.
            _ if read.range.low == read.range.high => return None,
            // Two writers seldom add the same new key.
            _ if read.is_empty && !has_lost => return None,
            true if prediction.leads_to_write().is_none() && !has_lost && !access_set.writes_in(read) => {
                LockMode::Speculative
            }
            true => LockMode::Exclusive,
            false if has_lost => LockMode::Shared,
            false => return None,
        };
        // A loop that ends at the first row has a range that shifts with that row. It is the same lock all the same.
        let is_held = |held: &Need| {
            held.tree == read.tree
                && held.lock >= Some(mode)
                && read.tree.order.overlap(&held.range, &read.range)
        };
        let is_own_row = |change: &tree::Change| {
            change.action == Action::Insert
                && change.tree == read.tree
                && read.tree.order.covers(&change.key(), &read.range)
        };
        (!self.rows.locks.iter().any(is_held) && !self.rows.log.changes().iter().any(is_own_row))
            .then_some(mode)
    }

    /// Takes a range that has shifted during a wait for locked, so that a later statement does not ask for its row.
    fn widen_locks(&mut self, access_set: &AccessSet) {
        for held in &mut self.rows.locks {
            let is_wider =
                |read: &&Read| read.tree == held.tree && read.tree.order.covers(&read.range, &held.range);
            if let Some(read) = access_set.reads.iter().find(is_wider) {
                held.range = read.range.clone();
            }
        }
    }

    /// Rows in a leaf that nobody has written for a while are unlikely to be written in the next moment.
    fn is_worth_a_request(&mut self, read: &Read) -> bool {
        let is_crowded = self.connection.turn.is_crowded(read.tree.root);
        // The first request is also the one for a permit.
        if self.connection.turn.losses() > 0 || is_crowded && !self.rows.has_begun() {
            return true;
        }
        let Some(recent) = self.connection.turn.recent() else { return false };
        if !is_crowded && !self.prediction(|prediction| prediction.tree(read.tree.root).is_contended()) {
            return false;
        }
        let mut source = self.source(Layer::Snapshot, OnMiss::Report);
        read.tree.scan(&read.range.low, Direction::Forward, &mut source).is_err()
            || source.last_written > recent
    }

    fn acquire(
        &mut self,
        mut needs: Needs,
        access_set: &AccessSet,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let (asked, renewals) =
            (needs.ids.len(), self.rows.ids.renewals(&needs.ids, &access_set.assignments));
        needs.ids.extend(renewals);
        let (connection, rows) = (&mut *self.connection, &mut *self.rows);
        let as_need = |change: &tree::Change| Need {
            tree: change.tree.clone(),
            range: change.key(),
            lock: None,
            leads_to: None,
        };
        let request = Request::Acquire(Box::new(Acquire {
            needs,
            snapshot: connection.snapshot.version,
            seen: connection.process.cache.seen(connection.remote.database()),
            reads: connection.read_set.reads().clone(),
            ranges: rows.ranges.iter().map(|(_, range)| range.clone()).collect(),
            changed: rows.log.changes().iter().take(MOST_NEEDS).map(as_need).collect(),
            ceiling: WriteOverlay::ceiling(connection.view.shape().page_count, &rows.log),
            losses: connection.turn.losses(),
        }));
        connection.turn.note_request();
        let answer = connection.await_turn(&request, busy_handler)?;
        let Request::Acquire(mut acquire) = request else { unreachable!("it was made just above") };
        let renewals = acquire.needs.ids.split_off(asked);
        match answer {
            Answer::Acquired { moved, pages, grant } => {
                self.take_grant(&acquire.needs, &grant);
                if let Some((snapshot, changes)) = moved {
                    self.connection.process.cache.advance(self.connection.remote.database(), &changes);
                    self.move_to(snapshot, pages, &grant.kept)?;
                } else {
                    self.keep(pages)?;
                }
                for IdRequest { counter, .. } in &renewals {
                    if let Some(offered) = grant.allocations.iter().find(|it| it.table == counter.table) {
                        let own = self.highest_at_hand(counter);
                        self.rows.ids.renew(*offered, own);
                    }
                }
                Ok(())
            }
            Answer::Lost(loss) => {
                self.lose(loss);
                Ok(())
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Takes what was asked for before the transaction began, and so perhaps under a looser setting than it has.
    pub fn take_opening_grant(&mut self, mut needs: Needs, grant: &GrantedLocks) {
        needs.ids.retain(|it| it.kind != AllocationKind::Loose || self.may_have_loose_ids(&it.counter));
        self.take_grant(&needs, grant);
    }

    /// Notes the locks and rowid allocations that some needs have been given.
    fn take_grant(&mut self, needs: &Needs, grant: &GrantedLocks) {
        self.rows.locks.extend(needs.keys.iter().filter(|need| need.lock.is_some()).cloned());
        self.rows.ids.receive(self.statement.fingerprint, &needs.ids, &grant.allocations);
        if let Some(root) = grant.waited_in {
            self.prediction(|prediction| prediction.tree(root).waited());
        }
    }

    fn keep(&mut self, pages: Vec<(PageNo, Fetched)>) -> Result<(), Error> {
        for (number, fetched) in pages {
            let written = fetched.written;
            self.rows.base.insert(number, written, self.connection.receive_page(number, fetched)?);
        }
        Ok(())
    }

    /// Goes on from a later version, in which the owner has found all that was read to be the same.
    fn move_to(
        &mut self,
        snapshot: Snapshot,
        pages: Vec<(PageNo, Fetched)>,
        kept: &[PageNo],
    ) -> Result<(), Error> {
        assert!(!self.rows.is_paged(), "only pages that stand for the list of changes may be made anew");
        if self.rows.log.has_freed() {
            return Ok(());
        }
        self.rows.check_changes(self.connection, None)?;
        let (before, later_base) = (self.connection.snapshot, self.rows.base.keeping(kept));
        let base: BasePages = std::mem::replace(&mut self.rows.base, later_base);
        self.connection.snapshot = snapshot;
        let RowTransaction { overlay, base: new_base, log, ids, .. } = &mut *self.rows;
        let mut overtaken = None;
        let is_materialized = (|| {
            for (number, fetched) in pages {
                let written = fetched.written;
                new_base.insert(number, written, self.connection.receive_page(number, fetched)?);
            }
            // It must not be shown another's row under an id that it has been given, even one that it has undone.
            let mut source = Source::new(self.connection, new_base, Layer::Snapshot, OnMiss::Fetch);
            overtaken = ids.overtaken(&mut source);
            ids.note_move(&mut source);
            source.check()?;
            Ok(overtaken.is_none() && overlay.redo(self.connection, new_base, log)?)
        })();
        if is_materialized == Ok(true) {
            self.connection.adopt(snapshot);
            self.connection.stats.snapshot_moves += 1;
        } else {
            self.connection.snapshot = before;
            self.rows.base = base;
        }
        if let Some(table) = overtaken {
            self.lose(AbortReason::Stale(table));
        }
        is_materialized.map(drop)
    }

    fn lose(&mut self, loss: AbortReason) {
        if let AbortReason::Stale(root) = loss {
            self.rows.learn_from_loss(self.connection, root);
        }
        self.connection.failure = Some(self.connection.lose(loss));
    }

    /// What the snapshot holds in each range that the transaction has not yet read.
    fn digests(&mut self, access_set: &AccessSet) -> Result<Vec<RangeRead>, FallbackReason> {
        let is_known = |read: &&Read| {
            self.rows.ranges.iter().any(|(_, known)| {
                known.tree == read.tree
                    && (read.keys_only || !known.keys_only)
                    && known.tree.order.covers(&known.range, &read.range)
            })
        };
        let new: Vec<_> = access_set.reads.iter().filter(|read| !is_known(read)).collect();
        if !self.rows.has_room_for(new.iter().map(|read| &read.range)) {
            return Err(Unsupported::TooLong.into());
        }
        let mut allowance = self.rows.rows_left;
        let ranges = self.read(Layer::Snapshot, |source| {
            let digest = |Read { tree, range, keys_only, .. }: &Read| {
                let digest = tree.digest(range, *keys_only, &mut allowance, source)?;
                Ok(RangeRead { tree: tree.clone(), range: range.clone(), keys_only: *keys_only, digest })
            };
            new.into_iter().map(digest).collect()
        })?;
        self.rows.rows_left = allowance;
        Ok(ranges)
    }

    fn assign_ids(&mut self, access_set: &AccessSet) -> Result<Marks, FallbackReason> {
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
        for assignment in &access_set.assignments {
            let (table, counter) = (assignment.table, counter_of(assignment, root));
            let stored = self.read(Layer::Snapshot, |source| Highest::of(&counter, source))?;
            let own = self.read(Layer::Own, |source| Highest::of(&counter, source))?;
            // A statement that writes nothing has no commit at which an id that counts on others could be validated.
            let is_loose = self.rows.ids.is_loose(table);
            marks.are_allowed = self.may_be_marked(&counter) && (is_loose || !access_set.writes.is_empty());
            if is_loose && self.rows.validation_mode.ids == Ids::Declared && self.may_have_loose_ids(&counter)
            {
                self.rows.ids.rest_on(MaxRowid::Hidden(table));
            }
            match self.rows.ids.assign(counter, assignment.count, [stored, own], access_set, &mut marks) {
                Ok(()) => continue,
                Err(Refusal::Unsupported(reason)) => return Err(reason.into()),
                Err(Refusal::SeesTheMark) if is_loose => return Err(self.give_up_loose_ids()),
                Err(Refusal::SeesTheMark) => {
                    self.prediction(|prediction| prediction.ids(table).saw_the_gap())
                }
                Err(Refusal::TooFew) => self.rows.learn_shortfall(self.connection, table),
            }
            self.lose(AbortReason::Stale(table));
            return Err(FallbackReason::Lost);
        }
        // Where the application gives an id, the sequence stays as it is only if it is high enough already.
        for pagefold_bytecode::Sequence { root, name, .. } in &access_set.sequences {
            let row = self.read(Layer::Snapshot, |source| SequenceRow::find(*root, name, source))?;
            let value = row.ok_or(Unsupported::Malformed)?.value;
            self.rows.ids.rest_on(MaxRowid::AtLeast(Sequence { root: *root, name: name.clone() }, value));
        }
        Ok(marks)
    }
}

/// The tables in which a statement passes the last row, or starts there.
fn tables_read_to_the_end(access_set: &AccessSet) -> impl Iterator<Item = PageNo> {
    let is_to_the_end = |Read { tree, range, .. }: &&Read| {
        tree.order.is_rowid() && tree.order.compare_bounds(&range.high, &Bound::END).is_eq()
    };
    access_set.reads.iter().filter(is_to_the_end).map(|read| read.tree.root)
}
