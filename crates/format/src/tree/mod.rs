//! Whole b-trees, as rows: finding them, changing them, and telling which of them SQLite has changed.
//!
//! The pages come from a [`Pages`], which may lack some. They may also be a tenant's invention, so nothing here
//! panics on them or follows them for ever. Reserved bytes and `auto_vacuum` are not understood.

mod cell;
mod columns;
mod compare;
mod cursor;
mod diff;
mod draft;
mod edit;
mod invariants;
mod order;
mod scan;
mod sequence;
mod slotted;
pub(crate) mod work_budget;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::cell::Entry;
pub use self::columns::{Class, ColumnSet, Columns, Merge, Projection};
pub use self::compare::Comparison;
pub use self::cursor::{Cursor, Direction};
pub use self::diff::{Difference, Versions};
pub use self::draft::{Draft, Edits};
pub use self::invariants::Violation;
pub use self::order::{Bound, KeyRange, Order};
pub use self::scan::{Digest, Scan};
pub use self::sequence::SequenceRow;
pub use self::work_budget::WorkBudget;
use crate::btree::{DEEPEST, Malformed};
pub use crate::collation::{Collation, Column};
use crate::{Page, PageNo};

/// One version of a database's pages. `E` says why one could not be had.
pub trait Pages<E = Error> {
    /// A page's content, without any reserved bytes.
    fn page(&mut self, number: PageNo) -> Result<Page, E>;

    /// Is told of work that is about to be done on the pages, and may forbid it. See [`WorkBudget`].
    fn spend(&mut self, steps: usize) -> Result<(), E>;

    /// The longest row whose overflow pages may be gone through.
    fn longest_row(&self) -> u64 {
        LONGEST_ROW
    }
}

/// A row that is longer than this is not usually handled as a row, which would take it all into memory.
pub const LONGEST_ROW: u64 = 4 << 20;

/// Pages with another [`Pages::longest_row`].
pub struct RowsUpTo<P>(pub u64, pub P);

impl<P: Pages> Pages for RowsUpTo<P> {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        self.1.page(number)
    }

    fn spend(&mut self, steps: usize) -> Result<(), Error> {
        self.1.spend(steps)
    }

    fn longest_row(&self) -> u64 {
        self.0
    }
}

/// Why a tree could not be read or changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Fetch this page, and try again.
    #[error("page {0} is not at hand")]
    Missing(PageNo),
    /// The pages are not a b-tree of that sort.
    #[error("a b-tree is malformed")]
    Malformed,
    /// It would take more work or room than is allowed.
    #[error("there are too many rows")]
    TooLarge,
    /// A row to be inserted is there, or one to be changed is not.
    #[error("a change does not fit the rows that are there")]
    Mismatch,
}

/// A table or an index: all that must be known of it to find a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BTree {
    /// Its root page.
    pub root: PageNo,
    /// How its keys are sorted.
    pub order: Order,
}

/// What is done to one row, or to one entry of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Where.
    pub tree: BTree,
    /// What.
    pub action: Action,
    /// The key in a table with rowids. Elsewhere it is 0.
    pub rowid: i64,
    /// The new record. To delete from an index, the old one. For a merge, what is set or added.
    pub record: Bytes,
}

/// The kinds of [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Adds a row whose key is not there.
    Insert,
    /// Replaces a row.
    Update,
    /// Removes a row.
    Delete,
    /// Replaces a row of `sqlite_sequence`, unless it already has a higher value.
    Raise,
    /// Sets some columns of a row, and adds to some.
    Merge(Merge),
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

impl BTree {
    /// The table with rowids that has this root.
    pub fn table(root: PageNo) -> Self {
        Self { root, order: Order::ROWID }
    }
}

impl Action {
    /// The columns that it may change. All of them also stands for adding or removing the row.
    pub fn columns(self) -> ColumnSet {
        if let Self::Merge(Merge { set, added }) = self { set | added } else { ColumnSet::ALL }
    }
}

impl Change {
    /// The range that holds its row and no other.
    pub fn key(&self) -> KeyRange {
        match self.tree.order.is_rowid() {
            true => KeyRange::rowid(self.rowid),
            false => KeyRange::prefix(crate::record::values(&self.record).take(self.tree.order.key_length())),
        }
    }
}
