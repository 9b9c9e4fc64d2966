//! Whether one transaction's commit might make another's fail, as far as can be told before either has run.

use pagefold_format::PageNo;
use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Bound, Change, KeyRange, WorkBudget};
use pagefold_protocol::rows::{LockMode, MOST_COUNTERS, MOST_NEEDS, MaxRowid, PredicateLock, Rows, Sequence};

use super::RangeLock;

/// What a transaction relies on, and what it may change.
#[derive(Clone, Debug, Default)]
pub struct PredicateSet {
    reads: Vec<RangeLock>,
    max_rowids: Vec<MaxRowid>,
    /// All but those that only raise a sequence.
    writes: Vec<RangeLock>,
    /// The roots of the trees in which it may raise a sequence. That disturbs only those who read one as a table.
    raises: Vec<PageNo>,
    /// Whether it may change anything at all.
    is_unbounded: bool,
}

impl PredicateSet {
    /// That of a statement that is about to run, unless it is too wide to get a predicate lock.
    pub fn of_statement(PredicateLock { rows, writes, reads, .. }: &PredicateLock) -> Option<Self> {
        // Changes to rows are let by whatever pages they rewrite. Page 1 is the only one that they never do.
        if reads.max() > Some(PageNo::FIRST.0) {
            return None;
        }
        if rows.ranges.len().max(writes.len()) > MOST_NEEDS
            || !are_few(&rows.max_rowids)
            || !rows.changes.is_empty()
        {
            return None;
        }
        let reads = rows.ranges.iter().map(|it| RangeLock::new(&it.tree, it.range.clone(), LockMode::Shared));
        let writes = writes.iter().map(|it| RangeLock::new(&it.tree, it.range.clone(), LockMode::Exclusive));
        Some(Self {
            reads: reads.collect::<Option<_>>()?,
            max_rowids: rows.max_rowids.clone(),
            writes: writes.collect::<Option<_>>()?,
            raises: rows.max_rowids.iter().filter_map(sequence_of).map(|it| it.root).collect(),
            is_unbounded: false,
        })
    }

    /// That of a commit. One with no changes to rows writes pages.
    pub fn of_commit(rows: &Rows) -> Self {
        let is_bounded = (1..=MOST_NEEDS).contains(&rows.changes.len()) && are_few(&rows.max_rowids);
        let is_raise = |change: &&Change| change.action == Action::Raise;
        let changes = rows.changes.iter().filter(|change| !is_raise(change));
        let writes = changes.map(|it| RangeLock::new(&it.tree, it.key(), LockMode::Exclusive));
        match is_bounded.then(|| writes.collect()).flatten() {
            Some(writes) => {
                let raises = rows.changes.iter().filter(is_raise).map(|it| it.tree.root).collect();
                Self { writes, raises, max_rowids: rows.max_rowids.clone(), ..Self::default() }
            }
            None => Self::unbounded(),
        }
    }

    /// That of a commit which may change anything.
    pub fn unbounded() -> Self {
        Self { is_unbounded: true, ..Self::default() }
    }

    /// What its ids rest on.
    pub fn max_rowids(&self) -> &[MaxRowid] {
        &self.max_rowids
    }

    /// How many things it has to compare.
    pub fn parts(&self) -> usize {
        self.reads.len() + self.max_rowids.len() + self.writes.len()
    }

    /// Whether a commit does no more than this says, however many changes it has and however long their keys are.
    pub fn includes(&self, rows: &Rows) -> bool {
        let is_foretold = |change: &Change| {
            if change.action == Action::Raise {
                return self.raises.contains(&change.tree.root);
            }
            let key = change.key();
            // Running out would break the predicate lock. Only this writer's own ranges and changes are compared.
            self.writes.iter().any(|write| write.covers(&change.tree, &key, &mut { WorkBudget::UNLIMITED }))
        };
        !rows.changes.is_empty()
            && rows.max_rowids.iter().all(|max_rowid| self.max_rowids.contains(max_rowid))
            && rows.changes.iter().all(is_foretold)
    }

    /// Whether this transaction's commit might make the other's fail. Yes, if the work budget runs out.
    pub fn disturbs(&self, other: &Self, work_budget: &mut WorkBudget) -> bool {
        self.is_unbounded
            || other.reads.iter().any(|read| self.raises.contains(&read.root()))
            || other.reads.iter().any(|read| self.writes_in(read, work_budget))
            || other.max_rowids.iter().any(|max_rowid| self.may_move(max_rowid, work_budget))
    }

    fn writes_in(&self, range: &RangeLock, work_budget: &mut WorkBudget) -> bool {
        self.writes.iter().any(|write| write.overlaps(range, work_budget))
    }

    fn writes_between(&self, table: PageNo, low: Bound, high: Bound, work_budget: &mut WorkBudget) -> bool {
        let rows = RangeLock::new(&BTree::table(table), KeyRange { low, high }, LockMode::Shared);
        rows.is_none_or(|rows| self.writes_in(&rows, work_budget))
    }

    fn may_move(&self, max_rowid: &MaxRowid, work_budget: &mut WorkBudget) -> bool {
        let sequence = sequence_of(max_rowid);
        if sequence.is_some_and(|it| self.writes.iter().any(|write| write.root() == it.root)) {
            return true;
        }
        let is_loose_too = |table| {
            self.max_rowids.iter().any(|it| matches!(it, MaxRowid::Loose(own, _) if own.table == table))
        };
        let (table, lowest) = match max_rowid {
            MaxRowid::AtLeast(..) | MaxRowid::Hidden(_) => return false,
            // Its own rowid allocation has other ids, but the application may have given it one of these as well.
            MaxRowid::Loose(counter, allocation) if is_loose_too(counter.table) => {
                let KeyRange { low, high } = allocation.ids();
                let is_same = |own: &MaxRowid| match own {
                    MaxRowid::Loose(it, own) => {
                        (it.table, own.max_rowid) == (counter.table, allocation.max_rowid)
                    }
                    _ => false,
                };
                return self.max_rowids.iter().any(is_same)
                    || self.writes_between(counter.table, low, high, work_budget);
            }
            MaxRowid::Loose(counter, allocation) => (counter.table, allocation.max_rowid),
            MaxRowid::Exactly(counter, highest) | MaxRowid::AtMost(counter, highest) => {
                (counter.table, *highest)
            }
        };
        // The maximum rowid of a table with no rows is 0, and a row below that would lower it.
        let low = if lowest > 0 { Bound::new([Value::Integer(lowest)], false) } else { Bound::START };
        self.writes_between(table, low, Bound::END, work_budget)
            || sequence.is_some() && self.max_rowids.iter().any(|own| sequence_of(own) == sequence)
    }
}

/// Whether some maximum rowids are few and short enough to be kept.
fn are_few(max_rowids: &[MaxRowid]) -> bool {
    max_rowids.len() <= MOST_COUNTERS && max_rowids.iter().filter_map(sequence_of).all(Sequence::is_short)
}

fn sequence_of(max_rowid: &MaxRowid) -> Option<&Sequence> {
    match max_rowid {
        MaxRowid::Exactly(counter, _) | MaxRowid::AtMost(counter, _) | MaxRowid::Loose(counter, _) => {
            counter.sequence.as_ref()
        }
        MaxRowid::AtLeast(sequence, _) => Some(sequence),
        MaxRowid::Hidden(_) => None,
    }
}
