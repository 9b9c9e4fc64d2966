//! Guessing what a statement should ask the owner for: range locks, rowid allocations and pages.

use pagefold_bytecode::{AccessSet, Assignment, Read};
use pagefold_format::PageNo;
use pagefold_format::tree::{self, Action, BTree, Bound, ColumnSet, KeyRange};
use pagefold_protocol::rows::{Counter, LockMode, LockRequest, MOST_NEEDS, Need, Needs};
use pagefold_transaction::{Planner, StatementInfo, Wish, counter_of, tables_read_to_the_end};

use super::TransactionContext;
use crate::Purpose;
use crate::read_use::ReadUse;
use crate::statement_stats::{Prediction, TreeStats};

/// A statement that is being planned, and what is known of it.
pub struct StatementAdvisor<'a, 'b, 'c> {
    pub context: &'a mut TransactionContext<'b>,
    pub planner: Planner<'c>,
    pub statement: StatementInfo<'c>,
}

impl StatementAdvisor<'_, '_, '_> {
    /// What to ask for, and whether there is more to that than pages.
    pub fn needs(&mut self, access_set: &AccessSet) -> (Needs, bool) {
        let mut needs = Needs::default();
        for read in &access_set.reads {
            let lock = self.lock_for(read, access_set);
            needs.keys.push(Need {
                tree: read.tree.clone(),
                range: read.range.clone(),
                lock,
                // While it waits for such a lock, other rows may come into its range.
                leads_to: read
                    .leads_to
                    .or(read.has_led_to.filter(|_| lock.is_some_and(|it| it.mode > LockMode::Shared))),
            });
        }
        for table in self.tables_behind_locked_heads(access_set, &needs.keys) {
            needs.keys.iter_mut().filter(|it| it.tree.root == table).for_each(|need| need.lock = None);
        }
        let mut locked = access_set.reads.iter().zip(&needs.keys).filter(|(_, need)| need.lock.is_some());
        let mut is_urgent = access_set.is_complete && locked.any(|(read, _)| self.is_worth_a_request(read));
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
            if self.planner.may_have_loose_ids(&counter) && self.is_on_trial(&counter) {
                continue;
            }
            let prediction = self.prediction(|prediction| *prediction.ids(counter.table));
            let wish = self.wish(&counter, assignment.count, self.wants_loose_ids(&counter, access_set));
            let is_free_to_waste =
                wish.is_loose || self.planner.rows().ids().are_ordered() && !wish.needs_certainty;
            let will_take = prediction.always_takes(counter.sequence.is_some());
            if !access_set.is_complete && !will_take && !is_free_to_waste {
                continue;
            }
            needs.ids.extend(self.planner.id_request(counter, assignment.count, wish, self.context));
        }
        is_urgent |= !needs.ids.is_empty();
        if is_urgent || !access_set.is_complete || self.context.advice.purpose.is_none() {
            needs.cached = self.planner.kept_pages().take(2 * MOST_NEEDS).collect();
            self.add_upper_pages(&mut needs);
        }
        (needs, is_urgent)
    }

    /// What to ask for if `sqlite_sequence` has no row for a table yet, so that the dry run has stopped there.
    pub fn needs_of_first_row(&mut self, assignment: &Assignment) -> Needs {
        let counter = counter_of(assignment, self.statement.program.sequence_root());
        let keys = Vec::from_iter(counter.sequence.iter().map(|sequence| Need {
            tree: BTree::table(sequence.root),
            range: KeyRange { low: Bound::START, high: Bound::END },
            // This keeps nobody out, but has the snapshot move if the rows have changed.
            lock: Some(LockRequest { mode: LockMode::Shared, columns: ColumnSet::NONE }),
            leads_to: None,
        }));
        let wish = self.wish(&counter, assignment.count, self.planner.may_have_loose_ids(&counter));
        let ids = Vec::from_iter(self.planner.id_request(counter, assignment.count, wish, self.context));
        Needs { keys, ids, cached: Vec::new() }
    }

    fn wish(&self, counter: &Counter, count: u32, is_loose: bool) -> Wish {
        let prediction = self.prediction(|prediction| *prediction.ids(counter.table));
        Wish {
            is_loose,
            foretold: prediction.count(count),
            is_proven: prediction.is_steady(),
            lately_most: prediction.lately_most(),
            is_last_statement: self.statement.is_autocommit,
            needs_certainty: self.statement.answers_early
                || !self.may_be_marked(counter)
                || prediction.needs_certainty(),
        }
    }

    /// The tables whose rows it finds at the head of an index that it locks. The lock on the head will do for those. One on the
    /// row that is there now would only keep out that row's next writer. `keys` has a need for each read.
    fn tables_behind_locked_heads(&self, access_set: &AccessSet, keys: &[Need]) -> Vec<PageNo> {
        let is_locked = |read: &&Read| {
            keys.iter().chain(&self.context.advice.rows.locks).any(|need| {
                need.tree == read.tree
                    && need.lock.is_some_and(|it| it.mode > LockMode::Shared)
                    && read.tree.order.overlap(&need.range, &read.range)
            })
        };
        let heads = access_set.reads.iter().filter(|it| it.has_led_to.is_some() && self.may_end_early(it));
        let is_one_row =
            |table: &PageNo| access_set.reads.iter().filter(|it| it.tree.root == *table).count() == 1;
        heads.filter(is_locked).filter_map(|read| read.has_led_to).filter(is_one_row).collect()
    }

    /// A row that marks a rowid allocation stays for as long as its statement is open, and another statement could meet it.
    pub fn may_bear_mark(&self) -> bool {
        !self.statement.returns_rows || self.prediction(|prediction| prediction.is_proven())
    }

    fn may_be_marked(&self, counter: &Counter) -> bool {
        counter.sequence.is_some() || self.may_bear_mark()
    }

    /// Whether the statement has yet to show that it can bear a mark, and has not shown the opposite.
    fn is_on_trial(&self, counter: &Counter) -> bool {
        !self.may_be_marked(counter) && !self.prediction(|prediction| prediction.has_misbehaved())
    }

    /// Exact ids keep every promise that loose ones do, so a statement that could meet its mark takes those.
    fn wants_loose_ids(&self, counter: &Counter, access_set: &AccessSet) -> bool {
        let reads_to_the_end = tables_read_to_the_end(access_set).any(|table| table == counter.table);
        self.planner.may_have_loose_ids(counter)
            && !access_set.may_give_rowid(counter.table)
            && (counter.sequence.is_some() || self.may_be_marked(counter) && !reads_to_the_end)
    }

    /// A statement that is on trial takes SQLite's own ids. It may well lose, but it runs at once, and so is proven.
    pub fn forgo_loose_ids_on_trial(&mut self) {
        for counter in self.planner.rows().ids().loose_counters() {
            if self.writes(counter.table) && self.is_on_trial(&counter) {
                self.planner.forgo_allocation(counter.table);
            }
        }
    }

    /// Names the cached pages of the tables that the owner will go on to from an index. The dry run has not come to those.
    fn add_upper_pages(&self, needs: &mut Needs) {
        let version = self.planner.file().snapshot().version;
        for root in needs.keys.iter().filter_map(|need| need.leads_to) {
            if needs.cached.len() <= 2 * MOST_NEEDS && !needs.cached.contains(&root) {
                needs.cached.extend(self.context.session.upper_pages(root, version));
            }
        }
    }

    /// The tables to which the statement adds rows with loose ids, and whose last pages it has. Those change all the
    /// time, so to ask for them would only move the snapshot.
    fn loose_tables_at_hand(&mut self, access_set: &AccessSet) -> Vec<PageNo> {
        let mut tables = Vec::new();
        for assignment in &access_set.assignments {
            let counter = counter_of(assignment, self.statement.program.sequence_root());
            if self.planner.rows().ids().is_loose(counter.table)
                && self.planner.has_highest_at_hand(&counter, self.context)
            {
                tables.push(counter.table);
                tables.extend(counter.sequence.map(|sequence| sequence.root));
            }
        }
        tables
    }

    pub fn prediction<T>(&self, use_it: impl FnOnce(&mut Prediction) -> T) -> T {
        self.context.session.prediction(self.statement.fingerprint, use_it)
    }

    fn is_crowded(&self, root: PageNo) -> bool {
        self.context.advice.turn.is_crowded(root, self.planner.file().is_writing())
    }

    /// Whether a transaction should lock all that it reads in a tree. One loss elsewhere is no reason for that.
    fn is_cautious(&self, tree: TreeStats) -> bool {
        self.context.advice.turn.losses() > u8::from(!tree.is_blamed())
    }

    fn writes(&self, root: PageNo) -> bool {
        self.statement.program.written_trees().any(|tree| tree.root == root)
    }

    /// Whether it takes the rows to tell where a read ends. One that takes the head of a queue must not lock the tail.
    fn may_end_early(&self, read: &Read) -> bool {
        !is_of_one_key(read) && self.statement.program.may_stop_early()
    }

    /// Remembers how a statement treats the rows that it writes, for the runs in which their pages are missing.
    pub fn learn_writes(&self, access_set: &AccessSet) {
        for read in access_set.reads.iter().filter(|it| access_set.writes_in(it).next().is_some()) {
            let read_use = ReadUse::new(read, access_set, true);
            self.prediction(|prediction| prediction.tree(read.tree.root).last_write = Some(read_use));
        }
    }

    /// The lock that a read should have, and has not yet. If a missing page leaves that in doubt, it waits for the page.
    fn lock_for(&self, read: &Read, access_set: &AccessSet) -> Option<LockRequest> {
        let kind = self.context.advice.rows.kind.unwrap_or(self.statement.fingerprint);
        let (prediction, leads_to_write) =
            self.prediction(|it| (*it.tree(read.tree.root), it.leads_to_write(kind, read.tree.root)));
        let is_cautious = self.is_cautious(prediction);
        let has_lost = prediction.is_blamed() || is_cautious || self.is_crowded(read.tree.root);
        // One that has just lost takes no more chances with a class or a guard.
        let is_by_columns = self.planner.rows().validation_mode().is_by_columns && !is_cautious;
        let ReadUse { is_written, is_blind, shared, exclusive } = match access_set.is_complete {
            false if self.may_end_early(read) => return None,
            // Without its row, an addition can't be told from any other update.
            false if is_by_columns && self.writes(read.tree.root) => prediction.last_write?,
            _ => ReadUse::new(read, access_set, is_by_columns),
        };
        let is_likely_written = || {
            let is_writer = !matches!(self.context.advice.purpose, Some(Purpose::Unsure { .. }))
                || self.is_crowded(read.tree.root);
            // Rows that are only neighbours by their rowids are seldom read in order to be changed.
            let is_scan = read.tree.order.is_rowid() && !is_of_one_key(read) && !self.may_end_early(read);
            leads_to_write.unwrap_or(is_writer && !is_blind && !is_scan)
        };
        let (mode, columns) = match is_written || is_likely_written() {
            // Only when its page is missing does AUTOINCREMENT's own look count as a read. Rowid allocations see to that
            // row.
            _ if Some(read.tree.root) == self.statement.program.sequence_root() => return None,
            // A scan whose first page is missing has not passed any key yet.
            _ if read.range.low == read.range.high => return None,
            // Two writers seldom add the same new key.
            _ if read.is_empty && !has_lost => return None,
            // Rowid allocations see to a new id. Until it has one, it would lock the same guess as all the others.
            _ if is_of_new_id(read, access_set) => return None,
            true if leads_to_write.is_none() && !has_lost && !is_written => {
                (LockMode::Speculative, exclusive)
            }
            true => (LockMode::Exclusive, exclusive),
            false if has_lost => (LockMode::Shared, shared?),
            false => return None,
        };
        // A loop that ends at the first row has a range that shifts with that row. It is the same lock all the same.
        let is_held = |held: &Need| {
            held.tree == read.tree
                && held.lock.is_some_and(|it| it.mode >= mode && it.columns.includes(columns))
                && read.tree.order.overlap(&held.range, &read.range)
        };
        let is_own_row = |change: &tree::Change| {
            change.action == Action::Insert
                && change.tree == read.tree
                && read.tree.order.covers(&change.key(), &read.range)
        };
        (!self.context.advice.rows.locks.iter().any(is_held)
            && !self.planner.rows().changes().iter().any(is_own_row))
        .then_some(LockRequest { mode, columns })
    }

    /// Rows in a leaf that nobody has written for a while are unlikely to be written in the next moment.
    fn is_worth_a_request(&mut self, read: &Read) -> bool {
        let is_crowded = self.is_crowded(read.tree.root);
        let tree = self.prediction(|prediction| *prediction.tree(read.tree.root));
        // The first request is also the one for a permit.
        if self.is_cautious(tree) || is_crowded && !self.planner.rows().has_begun() {
            return true;
        }
        let Some(recent) = self.context.advice.turn.recent() else { return false };
        // Each round trip of one who is being waited for costs the whole line as much, so a mere suspicion is not enough.
        let is_contended = if self.context.advice.rows.has_waited {
            tree.has_met_others()
        } else {
            is_crowded || tree.is_contended()
        };
        is_contended
            && (self.planner.last_written(read, self.context).is_none_or(|written| written > recent)
                || tree.has_met_others() && self.may_end_early(read))
    }
}

fn is_of_one_key(Read { tree, range: KeyRange { low, high }, .. }: &Read) -> bool {
    low.values().count() >= tree.order.key_length().max(1) && low.values().eq(high.values())
}

/// Whether a read only makes sure that the id which SQLite has picked is free.
fn is_of_new_id(read: &Read, access_set: &AccessSet) -> bool {
    let table = read.tree.root;
    read.is_empty
        && is_of_one_key(read)
        && access_set.assignments.iter().any(|it| it.table == table)
        && !access_set.may_give_rowid(table)
}
