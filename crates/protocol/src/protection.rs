//! What lets a large transaction, or a change of the schema, run beside the writers of other trees.

use bytes::Bytes;
use pagefold_format::tree::{self, Action, BTree, Change, Draft, Edits, Pages, SequenceRow};
use pagefold_format::{PageNo, PageSet, PageSize, Version};
use serde::{Deserialize, Serialize};

/// The most rows of `sqlite_sequence` that one [`SequenceUse`] may name.
pub const MOST_SEQUENCES: usize = 256;

/// Whether a commit may discard so many of its staged pages. The log keeps their set, and the memtable an entry for each.
pub fn may_discard(pages: &PageSet) -> bool {
    // A bitmap takes no more than two bytes for a page, and no more than a bit for each number that it spans.
    let span = u64::from(pages.max().unwrap_or(0) - pages.min().unwrap_or(0));
    pages.len() <= 1 << 19 && (2 * pages.len() + span / 8192).min(span / 8) <= 512 << 10
}

/// The most bytes of pages that such a commit may carry itself.
pub const MOST_BYTES_BESIDE_DISCARDED: usize = 384 << 10;

/// An owner keeps eight bytes for each page that may be discarded, and does so only for an upload's first so many.
pub const MOST_DISCARDABLE: u64 = 1 << 21;

/// The most bytes of pages that one request may add to those which an upload frees. The owner reads them before it answers.
pub const MOST_FREED_BYTES: usize = 16 << 20;

/// Some tables and indexes, by their roots. Page 1 is the root of the schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TreeSet {
    /// All of them.
    pub used: PageSet,
    /// Those that are known to be written.
    pub written: PageSet,
}

impl TreeSet {
    /// Adds one.
    pub fn add(&mut self, root: PageNo, is_written: bool) {
        self.used.insert(root.0);
        self.written.extend(is_written.then_some(root.0));
    }

    /// Adds all of another set.
    pub fn extend(&mut self, other: &Self) {
        self.used |= &other.used;
        self.written |= &other.written;
    }

    /// Whether the schema is written.
    pub fn changes_schema(&self) -> bool {
        self.written.contains(PageNo::FIRST.0)
    }

    /// Whether either writes what the other uses. Every transaction uses the schema.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let disturbs =
            |one: &Self, other: &Self| one.changes_schema() || !one.written.is_disjoint(&other.used);
        disturbs(self, other) || disturbs(other, self)
    }
}

/// A request that nobody else change some trees. It is advice, and says all that any owner needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Protection {
    /// All that the transaction has used so far, or is about to.
    pub trees: TreeSet,
    /// The version that it reads.
    pub snapshot: Version,
    /// The highest version that its process has seen.
    pub seen: Option<Version>,
    /// The pages that it has read, apart from those below.
    pub reads: PageSet,
    /// Pages that keep its snapshot from moving if they have changed, but need not cost it its commit.
    pub anchors: PageSet,
    /// The longest file that it could move to. 0 if it can't move.
    pub ceiling: u32,
    /// Whether it has done so much that it is not about to finish.
    pub is_large: bool,
    /// Present if it builds indexes that can catch up with other commits.
    pub indexing: Option<Indexing>,
}

/// How far such a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Indexing {
    /// Others may have the exclusive lock meanwhile.
    CatchingUp,
    /// It waits for whoever has that, and nobody else is to get it.
    Finishing,
}

/// A request for the numbers of a commit's new pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PagesWanted {
    /// The version that the transaction reads. They must be vacant there too.
    pub snapshot: Version,
    /// The numbers that it has given them itself, which it would rather keep. It may be empty.
    pub own: PageSet,
    /// How many it needs otherwise.
    pub count: u32,
    /// Whether it needs that many besides its own, and above them. It then gets all or none.
    pub is_more: bool,
}

/// All that a transaction has had to do with `sqlite_sequence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceUse {
    /// That table's root.
    pub root: PageNo,
    /// All of its pages in the snapshot. The commit adds none, and frees none.
    pub pages: PageSet,
    /// The rows that it has looked for or changed.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub rows: Vec<UsedSequence>,
    /// The names and values of the rows that it adds, in order.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub added: Vec<(Bytes, i64)>,
}

impl SequenceUse {
    /// Checks its rows in a later version, and changes them there. That takes no new page, and frees none.
    ///
    /// Every row of the `snapshot` must still be there. An insert of no rows leaves no other trace of having looked for its
    /// table's, and would have added it.
    pub fn edits(
        &self,
        snapshot: &[(i64, Vec<u8>)],
        pages: impl Pages,
        page_size: PageSize,
    ) -> Result<Edits, tree::Error> {
        let (Self { root, rows, added, .. }, tree) = (self, BTree::table(self.root));
        if rows.len() + added.len() > MOST_SEQUENCES {
            return Err(tree::Error::TooLarge);
        }
        let mut draft = Draft::new(pages, page_size, std::iter::empty()).leaving_sparse_pages();
        if !SequenceRow::names(*root, &mut draft)?.starts_with(snapshot) {
            return Err(tree::Error::Mismatch);
        }
        // All are found first, since one table may be taking another's name.
        let found: Result<Vec<_>, _> =
            rows.iter().map(|it| SequenceRow::find(*root, &it.name, &mut draft)).collect();
        for (UsedSequence { name, before, after }, found) in rows.iter().zip(found?) {
            if found.map(|row| row.value) != *before {
                return Err(tree::Error::Mismatch);
            }
            let change = match (found, after) {
                (None, _) => continue,
                (Some(row), Some((same, value))) if (same, *value) == (name, row.value) => continue,
                (Some(row), Some((name, value))) => row.set_to(name, *value),
                (Some(row), None) => Change { action: Action::Delete, ..row.set_to(name, row.value) },
            };
            draft.apply(&change)?;
        }
        for (name, value) in added {
            let rowid =
                tree.last_rowid(&mut draft)?.unwrap_or(0).checked_add(1).ok_or(tree::Error::TooLarge)?;
            let row = SequenceRow { root: *root, rowid, value: *value };
            draft.apply(&Change { action: Action::Insert, ..row.set_to(name, *value) })?;
        }
        Some(draft.finish()).filter(|edits| edits.freed.is_empty()).ok_or(tree::Error::Mismatch)
    }

    /// About how much memory its rows take.
    pub fn row_bytes(&self) -> usize {
        let names =
            |row: &UsedSequence| row.name.len() + row.after.as_ref().map_or(0, |(name, _)| name.len());
        let added = self.added.iter().map(|(name, _)| name.len());
        size_of_val(&self.rows[..])
            + size_of_val(&self.added[..])
            + self.rows.iter().map(names).chain(added).sum::<usize>()
    }
}

/// One table's row of `sqlite_sequence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedSequence {
    /// The table's name.
    pub name: Bytes,
    /// The row's value in the snapshot, if it is there.
    pub before: Option<i64>,
    /// The name and the value that the transaction leaves in it, if it leaves it there.
    pub after: Option<(Bytes, i64)>,
}
