//! Getting ready for a statement: a dry run, and at most a few round trips for its locks, tickets and pages.

use pagefold_bytecode::{Environment, Footprint, Program, Read, Unsupported, dry_run};
use pagefold_format::tree::{self, Action, Direction, SequenceRow};
use pagefold_format::{PageNo, PageSet, header};
use pagefold_protocol::Ids;
use pagefold_protocol::rows::{
    Acquire, Counter, Floor, Grant, LockMode, MOST_NEEDS, Need, Needs, RangeRead, Sequence,
};
use pagefold_protocol::transaction::{Answer, Fetched, Loss, Request, Snapshot};

use super::bracket::{Bracket, UsedPages};
use super::ids::{Highest, Marks, Refusal, Wish, counter_of};
use super::rendering::Rendering;
use super::source::{BasePages, Layer, OnMiss, Source};
use super::{RowTransaction, Setback};
use crate::{Connection, Error, Patience, Purpose};

/// After this many requests for one statement, what it still lacks is fetched page by page.
const MOST_REQUESTS: usize = 4;
/// After this many losses in a row, a transaction's ids count on nobody.
const LOSSES_BEFORE_CERTAINTY: u8 = 2;

/// A statement that SQLite is about to run.
#[derive(Clone, Copy)]
pub struct Statement<'a> {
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
    pub statement: Statement<'a>,
    /// The pages that have been read for it, from the last dry run on.
    visited: PageSet,
}

impl<'a> Planner<'a> {
    pub fn new(
        connection: &'a mut Connection,
        rows: &'a mut RowTransaction,
        statement: Statement<'a>,
    ) -> Self {
        Self { connection, rows, statement, visited: PageSet::new() }
    }

    /// What the statement will need, as far as the pages in memory tell. This asks nothing of the owner.
    pub fn guess_needs(&mut self, environment: &mut impl Environment) -> Option<Needs> {
        let footprint = self.dry_run(environment, OnMiss::Report).ok()?;
        Some(self.needs(&footprint).0)
    }

    /// Gets all that the statement needs, and makes the transaction's pages ready for it.
    pub fn plan(
        &mut self,
        environment: &mut impl Environment,
        patience: &mut dyn Patience,
    ) -> Result<Bracket, Setback> {
        self.check_schema()?;
        let mut requests = 0;
        let footprint = loop {
            let may_ask = requests < MOST_REQUESTS && self.connection.failure.is_none();
            let mut footprint =
                self.dry_run(environment, if may_ask { OnMiss::Report } else { OnMiss::Fetch })?;
            if footprint.lacks_overflow {
                footprint = self.dry_run(environment, OnMiss::Fetch)?;
            }
            let (needs, is_urgent) = self.needs(&footprint);
            if !may_ask || footprint.is_complete && !is_urgent {
                break footprint;
            }
            self.acquire(needs, patience)?;
            requests += 1;
        };
        if self.connection.failure.is_some() {
            return Err(Setback::Lost);
        }
        self.widen_locks(&footprint);
        self.habit(|it| {
            it.learn_assignments(|table| footprint.assignments.iter().any(|it| it.table == table))
        });
        let ranges = self.digests(&footprint)?;
        let (marks, generation) = (self.assign_ids(&footprint)?, self.rows.rendering.generation());
        if !marks.before.is_empty()
            && !self.rows.rendering.amend(self.connection, &mut self.rows.base, &marks.before)?
        {
            return Err(Unsupported::TooLong.into());
        }
        let Statement { program, fingerprint, answers_early, returns_rows, .. } = self.statement;
        Ok(Bracket {
            fingerprint,
            footprint,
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
    fn check_schema(&mut self) -> Result<(), Setback> {
        let first = self.connection.stored_page(PageNo::FIRST)?.ok_or(Unsupported::Malformed)?;
        self.connection.trail.add(PageNo::FIRST, &first);
        if !header::is_plain(&first) {
            return Err(Unsupported::Feature("a database in UTF-16, or with reserved bytes".into()).into());
        }
        let is_current = self
            .statement
            .program
            .schema_cookie()
            .is_some_and(|it| Some(it) == header::schema_cookie(&first));
        if is_current { Ok(()) } else { Err(Setback::Stale) }
    }

    fn source(&mut self, layer: Layer, on_miss: OnMiss) -> Source<'_> {
        Source::new(self.connection, &mut self.rows.base, layer, on_miss)
    }

    /// Reads trees, with pages fetched as they are needed.
    fn read<T>(
        &mut self,
        layer: Layer,
        reading: impl FnOnce(&mut Source<'_>) -> Result<T, tree::Error>,
    ) -> Result<T, Setback> {
        let mut source = self.source(layer, OnMiss::Fetch);
        let result = reading(&mut source);
        source.check()?;
        let visited = source.visited;
        self.visited |= visited;
        result.map_err(|error| {
            if error == tree::Error::TooLarge { Unsupported::TooLong } else { Unsupported::Malformed }.into()
        })
    }

    fn dry_run(&mut self, environment: &mut impl Environment, on_miss: OnMiss) -> Result<Footprint, Setback> {
        let (program, floors) = (self.statement.program, self.rows.ids.ticket_floors());
        let mut source = self.source(Layer::Own, on_miss);
        let footprint = dry_run(program, environment, &floors, &mut source);
        source.check()?;
        self.visited = source.visited;
        Ok(footprint?)
    }

    /// What to ask for, and whether there is more to that than pages.
    fn needs(&mut self, footprint: &Footprint) -> (Needs, bool) {
        let (mut needs, mut is_urgent) = (Needs::default(), false);
        for read in &footprint.reads {
            let lock = self.lock_for(read, footprint);
            is_urgent = is_urgent || lock.is_some() && footprint.is_complete && self.is_worth_a_request(read);
            needs.keys.push(Need {
                tree: read.tree.clone(),
                range: read.range.clone(),
                lock,
                leads_to: read.leads_to,
            });
        }
        for write in &footprint.writes {
            let is_read =
                |read: &Read| read.tree == write.tree && read.tree.order.covers(&read.range, &write.place);
            if !footprint.reads.iter().any(is_read) {
                needs.keys.push(Need {
                    tree: write.tree.clone(),
                    range: write.place.clone(),
                    lock: None,
                    leads_to: None,
                });
            }
        }
        needs.keys.truncate(MOST_NEEDS);
        for assignment in &footprint.assignments {
            let counter = counter_of(assignment, self.statement.program.sequence_root());
            let own = Highest::of(&counter, &mut self.source(Layer::Own, OnMiss::Report)).ok();
            let wish = Wish {
                ids: self.rows.terms.ids,
                habit: self.habit(|habit| *habit.ids(counter.table)),
                is_last_statement: self.statement.is_autocommit,
                needs_certainty: self.statement.answers_early
                    || !self.may_be_marked(&counter)
                    || self.connection.turn.losses() >= LOSSES_BEFORE_CERTAINTY,
            };
            let is_harmless = wish.ids == Ids::Loose && counter.sequence.is_some();
            if !footprint.is_complete && !wish.habit.always_takes() && !is_harmless {
                continue;
            }
            needs.ids.extend(self.rows.ids.request(counter, assignment.count, own, wish));
        }
        is_urgent |= !needs.ids.is_empty();
        if is_urgent || !footprint.is_complete || self.connection.purpose.is_none() {
            needs.cached = self.rows.base.numbers().take(2 * MOST_NEEDS).collect();
        }
        (needs, is_urgent)
    }

    /// A row that marks a ticket stays for as long as its statement is open, and another statement could meet it.
    fn may_be_marked(&self, counter: &Counter) -> bool {
        counter.sequence.is_some() || !self.statement.returns_rows || self.habit(|habit| habit.is_proven())
    }

    fn habit<T>(&self, use_it: impl FnOnce(&mut super::habits::Habit) -> T) -> T {
        self.connection
            .process
            .row_habits
            .with((self.connection.remote.database(), self.statement.fingerprint), use_it)
    }

    /// The lock that a read should have, and has not yet.
    fn lock_for(&self, read: &Read, footprint: &Footprint) -> Option<LockMode> {
        let habit = self.habit(|habit| *habit.tree(read.tree.root));
        let has_lost = habit.is_blamed() || self.connection.turn.losses() > 0;
        let is_likely_written = || {
            let is_writer = !matches!(self.connection.purpose, Some(Purpose::Unsure { .. }));
            habit.leads_to_write().unwrap_or(is_writer)
        };
        let mode = match footprint.writes_in(read) || is_likely_written() {
            // Only when its page is missing does AUTOINCREMENT's own look count as a read. Tickets see to that row.
            _ if Some(read.tree.root) == self.statement.program.sequence_root() => return None,
            // A scan whose first page is missing has not passed any key yet.
            _ if read.range.low == read.range.high => return None,
            // Two writers seldom add the same new key.
            _ if read.is_empty && !has_lost => return None,
            true if habit.leads_to_write().is_none() && !has_lost && !footprint.writes_in(read) => {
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
    fn widen_locks(&mut self, footprint: &Footprint) {
        for held in &mut self.rows.locks {
            let is_wider =
                |read: &&Read| read.tree == held.tree && read.tree.order.covers(&read.range, &held.range);
            if let Some(read) = footprint.reads.iter().find(is_wider) {
                held.range = read.range.clone();
            }
        }
    }

    /// Rows in a leaf that nobody has written for a while are unlikely to be written in the next moment.
    fn is_worth_a_request(&mut self, read: &Read) -> bool {
        if self.connection.turn.losses() > 0 {
            return true;
        }
        let Some(recent) = self.connection.turn.recent() else { return false };
        if !self.habit(|habit| habit.tree(read.tree.root).is_contended()) {
            return false;
        }
        let mut source = self.source(Layer::Snapshot, OnMiss::Report);
        read.tree.scan(&read.range.low, Direction::Forward, &mut source).is_err()
            || source.last_written > recent
    }

    fn acquire(&mut self, needs: Needs, patience: &mut dyn Patience) -> Result<(), Error> {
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
            reads: connection.trail.reads().clone(),
            ranges: rows.ranges.iter().map(|(_, range)| range.clone()).collect(),
            changed: rows.log.changes().iter().take(MOST_NEEDS).map(as_need).collect(),
            ceiling: Rendering::ceiling(connection.view.shape().page_count, &rows.log),
            losses: connection.turn.losses(),
        }));
        connection.turn.note_request();
        let answer = connection.await_turn(&request, patience)?;
        let Request::Acquire(acquire) = request else { unreachable!("it was made just above") };
        match answer {
            Answer::Acquired { moved, pages, grant } => {
                self.take_grant(&acquire.needs, &grant);
                let Some((snapshot, changes)) = moved else { return self.keep(pages) };
                self.connection.process.cache.advance(self.connection.remote.database(), &changes);
                self.move_to(snapshot, pages, &grant.kept)
            }
            Answer::Lost(loss) => {
                self.lose(loss);
                Ok(())
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Notes the locks and tickets that some needs have been given.
    pub fn take_grant(&mut self, needs: &Needs, grant: &Grant) {
        self.rows.locks.extend(needs.keys.iter().filter(|need| need.lock.is_some()).cloned());
        self.rows.ids.receive(self.statement.fingerprint, &needs.ids, &grant.tickets);
        if let Some(root) = grant.waited_in {
            self.habit(|habit| habit.tree(root).waited());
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
        let RowTransaction { rendering, base: new_base, log, ids, .. } = &mut *self.rows;
        let mut overtaken = None;
        let is_rendered = (|| {
            for (number, fetched) in pages {
                let written = fetched.written;
                new_base.insert(number, written, self.connection.receive_page(number, fetched)?);
            }
            // It must not be shown another's row under an id that it has been given, even one that it has undone.
            let mut source = Source::new(self.connection, new_base, Layer::Snapshot, OnMiss::Fetch);
            overtaken = ids.overtaken(&mut source);
            ids.note_move(&mut source);
            source.check()?;
            Ok(overtaken.is_none() && rendering.redo(self.connection, new_base, log)?)
        })();
        if is_rendered == Ok(true) {
            self.connection.adopt(snapshot);
            self.connection.stats.snapshot_moves += 1;
        } else {
            self.connection.snapshot = before;
            self.rows.base = base;
        }
        if let Some(table) = overtaken {
            self.lose(Loss::Stale(table));
        }
        is_rendered.map(drop)
    }

    fn lose(&mut self, loss: Loss) {
        if let Loss::Stale(root) = loss {
            self.rows.learn_from_loss(self.connection, root);
        }
        self.connection.failure = Some(self.connection.lose(loss));
    }

    /// What the snapshot holds in each range that the transaction has not yet read.
    fn digests(&mut self, footprint: &Footprint) -> Result<Vec<RangeRead>, Setback> {
        let is_known = |read: &&Read| {
            self.rows.ranges.iter().any(|(_, known)| {
                known.tree == read.tree
                    && (read.keys_only || !known.keys_only)
                    && known.tree.order.covers(&known.range, &read.range)
            })
        };
        let new: Vec<_> = footprint.reads.iter().filter(|read| !is_known(read)).collect();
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

    fn assign_ids(&mut self, footprint: &Footprint) -> Result<Marks, Setback> {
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
        for assignment in &footprint.assignments {
            let (table, counter) = (assignment.table, counter_of(assignment, root));
            let stored = self.read(Layer::Snapshot, |source| Highest::of(&counter, source))?;
            let own = self.read(Layer::Own, |source| Highest::of(&counter, source))?;
            // A statement that writes nothing has no commit at which an id that counts on others could be validated.
            marks.are_allowed = self.may_be_marked(&counter) && !footprint.writes.is_empty();
            match self.rows.ids.assign(counter, assignment.count, [stored, own], footprint, &mut marks) {
                Ok(()) => continue,
                Err(Refusal::Unsupported(reason)) => return Err(reason.into()),
                Err(Refusal::SeesTheMark) => self.habit(|habit| habit.ids(table).saw_the_gap()),
                Err(Refusal::TooFew) => self.rows.learn_shortfall(self.connection, table),
            }
            self.lose(Loss::Stale(table));
            return Err(Setback::Lost);
        }
        // Where the application gives an id, the sequence stays as it is only if it is high enough already.
        for pagefold_bytecode::Sequence { root, name, .. } in &footprint.sequences {
            let row = self.read(Layer::Snapshot, |source| SequenceRow::find(*root, name, source))?;
            let value = row.ok_or(Unsupported::Malformed)?.value;
            self.rows.ids.rest_on(Floor::AtLeast(Sequence { root: *root, name: name.clone() }, value));
        }
        Ok(marks)
    }
}
