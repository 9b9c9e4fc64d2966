//! What a dry run finds out.

use bytes::Bytes;
use pagefold_format::PageNo;
use pagefold_format::tree::{BTree, Change, KeyRange};

/// All that a statement may read and write, on any of its paths.
#[derive(Clone, Debug)]
pub struct Footprint {
    /// Whether every page was at hand. If not, all of this is only a guide to what to fetch.
    pub is_complete: bool,
    /// What its result depends on, apart from new rowids and `sqlite_sequence`.
    pub reads: Vec<Read>,
    /// Where it writes.
    pub writes: Vec<Write>,
    /// The tables in which SQLite picks a rowid that matters.
    pub assignments: Vec<Assignment>,
    /// The rows of `sqlite_sequence` that AUTOINCREMENT reads for it.
    pub sequences: Vec<Sequence>,
    /// The counts of opcodes after which it can end or be reset, unless SQLite takes short cuts that we don't.
    pub(crate) stops: Option<Vec<u32>>,
}

/// Keys that a cursor passed over.
#[derive(Clone, Debug)]
pub struct Read {
    /// Where.
    pub tree: BTree,
    /// Which, whether or not a row has them.
    pub range: KeyRange,
    /// Whether all that matters is which keys have a row.
    pub keys_only: bool,
    /// Whether it had no rows, as when a new key is checked for being unique.
    pub is_empty: bool,
    /// For an index whose page was missing: the table in which its entries' rows will be looked up.
    pub leads_to: Option<PageNo>,
}

/// A row or an entry that is added, changed or removed.
#[derive(Clone, Debug)]
pub struct Write {
    /// Where.
    pub tree: BTree,
    /// Its key. If only the start of that is known, this is the place after all keys that start so.
    pub place: KeyRange,
}

/// New rowids in one table.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// The table's root.
    pub table: PageNo,
    /// How many it takes.
    pub count: u32,
    /// With AUTOINCREMENT, the table's name.
    pub sequence: Option<Bytes>,
}

/// A row of `sqlite_sequence`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// The root of `sqlite_sequence`.
    pub root: PageNo,
    /// The table that it counts for.
    pub name: Bytes,
}

impl Footprint {
    pub(crate) fn new() -> Self {
        Self {
            is_complete: true,
            reads: Vec::new(),
            writes: Vec::new(),
            assignments: Vec::new(),
            sequences: Vec::new(),
            stops: Some(Vec::new()),
        }
    }

    /// Whether SQLite's count of the opcodes that it ran is one that the dry run allows. If not, the two have
    /// gone different ways, and nothing here can be trusted.
    pub fn allows_steps(&self, steps: u32) -> bool {
        self.stops.as_ref().is_none_or(|stops| stops.contains(&steps))
    }

    /// Whether a change that SQLite has made is among those that the dry run allows.
    pub fn allows_change(&self, change: &Change) -> bool {
        let key = change.key();
        let is_there = |write: &Write| {
            write.place.low == write.place.high || write.tree.order.overlap(&write.place, &key)
        };
        self.writes.iter().any(|write| write.tree == change.tree && is_there(write))
    }

    /// Whether the statement writes inside a range that it reads.
    pub fn writes_in(&self, read: &Read) -> bool {
        let is_inside =
            |write: &Write| write.tree == read.tree && read.tree.order.overlap(&write.place, &read.range);
        self.writes.iter().any(is_inside)
    }

    /// Drops each read that another includes.
    pub(crate) fn simplify(&mut self) {
        let mut kept: Vec<Read> = Vec::with_capacity(self.reads.len());
        for read in std::mem::take(&mut self.reads) {
            if !kept.iter().any(|other| other.includes(&read)) {
                kept.retain(|other| !read.includes(other));
                kept.push(read);
            }
        }
        self.reads = kept;
    }
}

impl Read {
    /// Whether validating this one validates the other too.
    pub fn includes(&self, other: &Self) -> bool {
        self.tree.root == other.tree.root
            && (other.keys_only || !self.keys_only)
            && self.tree.order.covers(&self.range, &other.range)
    }
}
