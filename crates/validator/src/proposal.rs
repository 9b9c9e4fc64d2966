//! What goes into validation.

use pagefold_format::{Checksum, PageNo, PageSet, PageSize};
use pagefold_protocol::protection::SequenceUse;
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::Footprint;

use super::outcome::RowEdits;
use super::{Precheck, Rewrite};

/// A transaction that asks to commit.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// Which pages it touched.
    pub footprint: Footprint,
    /// The pages that it wrote, in ascending order, apart from those that are staged.
    pub writes: Vec<Rewrite>,
    /// The pages that it wrote whose content is already in the pack store, and so can't be altered.
    pub staged: PageSet,
    /// Pages that are in the pack store with those, and that it has no use for. They must be vacant, and stay so.
    pub discarded: PageSet,
    /// What the freed, dropped and staged pages do to the database's checksum.
    pub checksum_change: Checksum,
    /// What it read and changed as rows.
    pub rows: Rows,
    /// What it depends on of `sqlite_sequence`, if that is less than the pages that it has read.
    pub sequences: Option<Box<SequenceUse>>,
    /// The work on its rows that has been done already.
    pub precheck: Precheck,
    /// The most bytes to which it may grow the file.
    pub size_limit: u64,
    /// Whether its application counts on the exclusive lock, and so on nobody having committed since its snapshot.
    pub is_exclusive: bool,
}

impl Proposal {
    /// Whether it changes page 1, which makes every other open transaction lose.
    pub fn changes_schema(&self) -> bool {
        self.staged.contains(PageNo::FIRST.0)
            || self.writes.first().is_some_and(|it| it.number == PageNo::FIRST)
    }

    /// Takes the pages that its changes have made as its own writes.
    pub(super) fn add(&mut self, RowEdits { writes, freed, checksum_change }: RowEdits, page_size: PageSize) {
        self.footprint.page_size = page_size;
        self.footprint.allocated.extend(writes.iter().filter(|it| it.before.is_none()).map(|it| it.number.0));
        self.writes.extend(writes);
        self.footprint.freed.extend(freed.iter().map(|(number, _)| number.0));
        self.checksum_change.0 ^= checksum_change.0;
    }
}
