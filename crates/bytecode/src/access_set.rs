//! What a dry run finds out.

use bytes::Bytes;
use pagefold_format::tree::{Action, BTree, Change, ColumnSet, Columns, KeyRange, Merge, Projection};
use pagefold_format::{PageNo, record, row};

use crate::budget::{Budget, VALUE};
use crate::columns::{Rewrite, Usage};
use crate::{Program, Unsupported};

/// All that a statement may read and write, on any of its paths.
#[derive(Clone, Debug)]
pub struct AccessSet {
    /// Whether every page was at hand. If not, all of this is only a guide to what to fetch.
    pub is_complete: bool,
    /// Whether an overflow page is among those that were missing. No key leads to one, so it must be fetched by number.
    pub lacks_overflow: bool,
    /// What its result depends on, apart from [`AccessSet::late_reads`], new rowids and `sqlite_sequence`.
    pub reads: Vec<Read>,
    /// Where it writes.
    pub writes: Vec<Write>,
    /// The tables in which SQLite picks a rowid that matters.
    pub assignments: Vec<Assignment>,
    /// The rows of `sqlite_sequence` that AUTOINCREMENT reads for it.
    pub sequences: Vec<Sequence>,
    /// The tables to which it may add a row under a rowid that SQLite has not picked.
    pub(crate) given_rowids: Vec<PageNo>,
    pub(crate) blind_checks: Vec<BlindCheck>,
    /// One for each of the program's trees, with its root.
    pub(crate) usage: Vec<(PageNo, Usage)>,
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
    /// What matters of each row. While the dry run goes on, any columns stand for all that it will use in the tree.
    pub projection: Projection,
    /// Whether it had no rows, as when a new key is checked for being unique.
    pub is_empty: bool,
    /// For an index whose page was missing: the table in which its entries' rows will be looked up.
    pub leads_to: Option<PageNo>,
    /// The same for an index whose pages were at hand.
    pub has_led_to: Option<PageNo>,
}

/// A unique key that can't be known beforehand, such as a random one, and fails the statement if it is taken.
#[derive(Clone, Debug)]
pub(crate) struct BlindCheck {
    pub tree: BTree,
    /// How many of the tree's columns must be unique.
    pub columns: usize,
    /// The most rows that a path sets in the tree, where a key that is checked and then not added counts as one more.
    /// So if that many have been added, every key that was checked is among them.
    pub rows: usize,
}

/// A row or an entry that is added, changed or removed.
#[derive(Clone, Debug)]
pub struct Write {
    /// Where.
    pub tree: BTree,
    /// Its key. If only the start of that is known, this is the place after all keys that start so.
    pub place: KeyRange,
    /// Present if it may become a merge. Its row is then not read whole.
    pub(crate) rewrite: Option<Rewrite>,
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

impl AccessSet {
    pub(crate) fn new(program: &Program, is_by_columns: bool) -> Self {
        let usage = Usage { is_whole: !is_by_columns, ..Usage::default() };
        Self {
            usage: program.trees.iter().map(|tree| (tree.root, usage.clone())).collect(),
            is_complete: true,
            lacks_overflow: false,
            given_rowids: Vec::new(),
            blind_checks: Vec::new(),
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
        self.writes_at(&change.tree, &change.key()).next().is_some()
    }

    /// Whether all of its reads are known before it runs, and SQLite takes no short cut through other pages.
    pub fn is_exact(&self) -> bool {
        self.blind_checks.is_empty() && self.stops.is_some()
    }

    /// The reads that are known only once it has run, given its changes. SQLite has checked each new key for being unique, and has then added it. `None`
    /// if it has not added them all, since nothing then tells what it looked for.
    pub fn late_reads(&self, changes: &[Change]) -> Option<Vec<Read>> {
        let mut reads = Vec::new();
        for BlindCheck { tree, columns, rows } in &self.blind_checks {
            let added: Vec<_> =
                changes.iter().filter(|it| it.tree == *tree && it.action == Action::Insert).collect();
            if added.len() < *rows {
                return None;
            }
            for change in added {
                let key: Vec<_> = match tree.order.is_rowid() {
                    true => vec![row::Value::Integer(change.rowid)],
                    false => record::values(&change.record).take(*columns).collect(),
                };
                // A key with a NULL in it is equal to no other.
                if !key.contains(&row::Value::Null) {
                    reads.push(Read::absence(tree.clone(), KeyRange::prefix(key)));
                }
            }
        }
        Some(reads)
    }

    /// Whether it may look for a row in a range, be it with a key that is known only once it has run.
    pub fn may_look_in(&self, tree: &BTree, range: &KeyRange) -> bool {
        self.reads.iter().any(|read| read.tree == *tree && tree.order.overlap(&read.range, range))
            || self.blind_checks.iter().any(|check| check.tree == *tree)
    }

    /// Whether it may add a row to a table under a rowid of its own.
    pub fn may_give_rowid(&self, table: PageNo) -> bool {
        self.given_rowids.contains(&table)
    }

    /// Turns SQLite's changes into merges where that is exact. Returns what must be validated for each write that might
    /// have become one, and has not.
    pub fn make_merges(&self, changes: &mut [Change]) -> Vec<Read> {
        let (mut reads, mut changed) = (Vec::new(), Vec::new());
        if self.writes.iter().all(|write| write.rewrite.is_none()) {
            return reads;
        }
        for change in changes {
            let (tree, key) = (change.tree.clone(), change.key());
            let rewrites: Vec<_> = self.writes_at(&tree, &key).map(|write| write.rewrite.as_ref()).collect();
            let Some(rewrite) = rewrites.iter().find_map(|it| *it) else { continue };
            // Nothing says which path SQLite has taken, so all must agree.
            match rewrite.merge_for(change).filter(|_| rewrites.iter().all(|it| *it == Some(rewrite))) {
                Some(merge) => *change = merge,
                None => reads.push(Read::of(tree.clone(), key.clone(), Projection::Rows)),
            }
            changed.push((tree, key));
        }
        // A column that is set to what it holds leaves no change, which is right only if it still holds that.
        for Write { tree, place, rewrite } in &self.writes {
            let is_there = |(other, key): &(BTree, KeyRange)| other == tree && tree.order.overlap(key, place);
            if let Some(rewrite) = rewrite.as_ref().filter(|_| !changed.iter().any(is_there)) {
                let set = Projection::Columns(Columns::new(rewrite.merge.set));
                reads.push(Read::of(tree.clone(), place.clone(), set));
            }
        }
        reads
    }

    fn writes_at<'a>(&'a self, tree: &'a BTree, key: &'a KeyRange) -> impl Iterator<Item = &'a Write> {
        self.writes.iter().filter(move |Write { tree: other, place, .. }| {
            other == tree && (place.low == place.high || tree.order.overlap(place, key))
        })
    }

    /// What the statement writes inside a range that it reads: a merge, or else `None`.
    pub fn writes_in<'a>(&'a self, read: &'a Read) -> impl Iterator<Item = Option<Merge>> {
        let is_inside =
            |write: &&Write| write.tree == read.tree && read.tree.order.overlap(&write.place, &read.range);
        self.writes.iter().filter(is_inside).map(|write| write.rewrite.as_ref().map(|it| it.merge))
    }

    /// The columns of a tree that it has tested for NULL.
    pub fn tested_columns(&self, root: PageNo) -> ColumnSet {
        self.usage.iter().find(|(other, _)| *other == root).map_or(ColumnSet::NONE, |(_, usage)| usage.tested)
    }

    /// Gives each read of some columns all those that have been used in its tree.
    pub(crate) fn project(&mut self) {
        for (root, usage) in &self.usage {
            let is_open = |read: &&mut Read| {
                read.tree.root == *root && matches!(read.projection, Projection::Columns(_))
            };
            self.reads.iter_mut().filter(is_open).for_each(|read| read.projection = usage.projection());
        }
    }

    pub(crate) fn bound_bytes(&self) -> usize {
        let ranges = self.reads.iter().map(|read| &read.range).chain(self.writes.iter().map(|it| &it.place));
        ranges.map(|range| range.low.weight() + range.high.weight()).sum()
    }

    /// Drops each read that another includes.
    pub(crate) fn simplify(&mut self, budget: &Budget) -> Result<(), Unsupported> {
        // Whoever uses the access set holds each write against the reads in the same way.
        let pay = |reads: &[Read], tree: &BTree, range: &KeyRange| {
            let alike = reads.iter().filter(|read| read.tree.root == tree.root).count();
            budget.spend(reads.len() + alike * (VALUE / 2 + range.low.weight().max(range.high.weight())))
        };
        let mut kept: Vec<Read> = Vec::with_capacity(self.reads.len());
        for read in std::mem::take(&mut self.reads) {
            pay(&kept, &read.tree, &read.range)?;
            if !kept.iter().any(|other| other.includes(&read)) {
                kept.retain(|other| !read.includes(other));
                kept.push(read);
            }
        }
        self.reads = kept;
        self.writes.iter().try_for_each(|write| pay(&self.reads, &write.tree, &write.place))
    }
}

impl Read {
    pub(crate) fn of(tree: BTree, range: KeyRange, projection: Projection) -> Self {
        Self { tree, range, projection, is_empty: false, leads_to: None, has_led_to: None }
    }

    pub(crate) fn absence(tree: BTree, range: KeyRange) -> Self {
        Self { is_empty: true, ..Self::of(tree, range, Projection::Keys) }
    }

    /// Whether validating this one validates the other too.
    pub fn includes(&self, other: &Self) -> bool {
        self.tree.root == other.tree.root
            && self.projection.includes(&other.projection)
            && self.tree.order.covers(&self.range, &other.range)
    }
}
