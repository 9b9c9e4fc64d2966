//! The commit of a lone `DROP INDEX` that SQLite has run on a snapshot, while others went on writing the index.
//!
//! The statement tells the application nothing of the entries. So it may commit at a later version, and free the pages that the
//! index has there. It names that version as its snapshot, and those pages as read, and so is validated like any other.

use pagefold_format::schema_table::SchemaRow;
use pagefold_format::tree::{BTree, Bound, Direction, RowsUpTo, WorkBudget};
use pagefold_format::{Delta, PageNo, PageSet};
use pagefold_protocol::protection::MOST_BYTES_BESIDE_DISCARDED;
use pagefold_protocol::transaction::{AbortReason, BATCH_PAGES, Footprint, Snapshot};

use super::table::Table;
use super::{IndexCommit, read_schema};
use crate::file::read_trees;
use crate::{Context, Error, FileState, Plan, Transaction};

/// A commit that drops an index.
#[derive(Clone)]
pub struct IndexDrop {
    /// What it would be in the transaction's own snapshot.
    planned: Footprint,
    writes: Vec<(PageNo, Delta)>,
    /// The pages of the schema and of the statistics. They must stay as they are.
    footing: PageSet,
    index: Table,
    /// The pages that the owner has been told to free, as of the last catch-up or the one before.
    staged: PageSet,
}

impl IndexDrop {
    /// `None` if it could not catch up, and must go like any other commit.
    pub(super) fn of(
        root: PageNo,
        plan: &Plan,
        transaction: &Transaction,
        context: &mut dyn Context,
    ) -> Result<Option<Self>, Error> {
        let (file, planned) = (&transaction.file, &plan.footprint);
        let bytes = plan.written.len() as usize * planned.page_size.bytes();
        if planned.reshapes || !planned.allocated.is_empty() || bytes > MOST_BYTES_BESIDE_DISCARDED {
            return Ok(None);
        }
        let (schema, mut footing) = read_schema(planned.page_size, |page| file.stored_page(page, context))?;
        let others = schema.iter().filter_map(SchemaRow::root);
        for other in others.filter(|it| *it != root && planned.reads.contains(it.0)) {
            let Some(pages) = pages_of_table(other, file, context)? else { return Ok(None) };
            footing |= pages;
        }
        let pages = &planned.freed - &footing;
        if !pages.contains(root.0) || !(&planned.reads - &footing).is_subset(&pages) {
            return Ok(None);
        }
        Ok(Some(Self {
            planned: planned.clone(),
            writes: plan.encode(transaction, &plan.written, context)?,
            footing,
            index: Table::new(file.snapshot, pages),
            staged: PageSet::new(),
        }))
    }

    /// The version whose index it drops.
    pub fn snapshot(&self) -> Snapshot {
        self.index.snapshot
    }

    /// Makes that a later version. `changed` has the pages that have been written or freed since the last.
    pub fn catch_up(
        &mut self,
        file: &FileState,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if let Some(stale) = (changed & &self.footing).min() {
            return Err(file.refusal(AbortReason::Stale(PageNo(stale)), context));
        }
        Ok(self.index.advance(later, changed, context, &mut |_, _, _| Ok(()))?)
    }

    /// Whether it needs no staging.
    pub fn is_small(&self) -> bool {
        self.staged.is_empty() && self.writes.len() as u64 + self.freed().len() <= BATCH_PAGES
    }

    /// All that the owner is now to free, with at most so many `more` than before, and how many that leaves.
    pub fn stage(&mut self, more: u64) -> (PageSet, u64) {
        let freed = self.freed();
        let mut added = &freed - &self.staged;
        let left = added.len().saturating_sub(more);
        added.remove_biggest(left);
        self.staged = (freed & &self.staged) | added;
        (self.staged.clone(), left)
    }

    /// Its commit, once all is staged.
    pub fn finish(self) -> IndexCommit {
        let Snapshot { version, shape, .. } = self.snapshot();
        let footprint = match version == self.planned.snapshot {
            true => self.planned,
            false => Footprint {
                snapshot: version,
                reads: &self.footing | &self.index.pages,
                freed: self.freed(),
                page_size: shape.page_size,
                page_count: shape.page_count,
                ..Footprint::default()
            },
        };
        IndexCommit { footprint, writes: self.writes, discarded: None, sequences: None }
    }

    fn freed(&self) -> PageSet {
        (&self.planned.freed & &self.footing) | &self.index.pages
    }
}

/// All pages of a table with rowids. `None` if it is not one.
fn pages_of_table(
    root: PageNo,
    file: &FileState,
    context: &mut dyn Context,
) -> Result<Option<PageSet>, Error> {
    let mut numbers = PageSet::new();
    let noting = |number: PageNo| {
        numbers.insert(number.0);
        file.stored_page(number, context)
    };
    let scanned = read_trees(noting, |read| {
        let (tree, pages) = (BTree::table(root), &mut RowsUpTo(u64::MAX, WorkBudget::UNLIMITED.on(read)));
        let mut scan = tree.scan(&Bound::START, Direction::Forward, pages)?;
        while let Some(entry) = scan.next(pages)? {
            entry.record(pages)?;
        }
        Ok(())
    })?;
    Ok(scanned.map(|()| numbers))
}
