//! A range of keys in a form that is cheap to compare with others.

use pagefold_format::PageNo;
use pagefold_format::tree::{BTree, ColumnSet, KeyRange, WorkBudget};
use pagefold_protocol::rows::LockMode;

/// Each lock may have to be compared with all others of its tree.
const LONGEST_KEY: usize = 512;
const MOST_COLUMNS: usize = 16;

/// A range that a writer wants to keep others from.
#[derive(Clone, Debug)]
pub struct RangeLock {
    /// Where.
    pub tree: BTree,
    /// The keys.
    pub range: KeyRange,
    /// Whom it keeps out.
    pub mode: LockMode,
    /// The columns that it is about. Only advisory locks have fewer than all.
    pub columns: ColumnSet,
    /// The ranks of its ends.
    pub ranks: [u64; 2],
}

impl RangeLock {
    /// The lock, unless its keys are too long to be worth comparing.
    pub fn new(tree: &BTree, range: KeyRange, mode: LockMode) -> Option<Self> {
        if range.low.weight().max(range.high.weight()) > LONGEST_KEY || tree.order.key_length() > MOST_COLUMNS
        {
            return None;
        }
        let ranks = [&range.low, &range.high].map(|bound| tree.order.rank(bound));
        Some(Self { tree: tree.clone(), range, mode, columns: ColumnSet::ALL, ranks })
    }

    /// The same lock, on only some columns.
    pub fn on(self, columns: ColumnSet) -> Self {
        Self { columns, ..self }
    }

    /// Whether the two are about some of the same columns. One on all of them is about the row's being there too.
    pub fn shares_columns(&self, other: &Self) -> bool {
        self.columns.intersects(other.columns) || [self.columns, other.columns].contains(&ColumnSet::ALL)
    }

    /// Whether all of a range of a tree is in it. No, if the work budget has run out.
    pub fn covers(&self, tree: &BTree, range: &KeyRange, work_budget: &mut WorkBudget) -> bool {
        self.tree == *tree && work_budget.covers(&tree.order, &self.range, range) == Ok(true)
    }

    /// The root of its tree.
    pub fn root(&self) -> PageNo {
        self.tree.root
    }

    /// Whether it counts only in a tree that has lately been changed.
    pub fn is_speculative(&self) -> bool {
        self.mode == LockMode::Speculative
    }

    /// Whether the two may have a key in common. Yes, if the work budget runs out before that is clear.
    pub fn overlaps(&self, other: &Self, work_budget: &mut WorkBudget) -> bool {
        self.root() == other.root()
            && self.ranks[0] <= other.ranks[1]
            && other.ranks[0] <= self.ranks[1]
            && work_budget.overlap(&self.tree.order, &self.range, &other.range) != Ok(false)
    }
}
