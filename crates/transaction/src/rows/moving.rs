//! Moving the snapshot of a transaction that has used rows, while SQLite keeps its cache and the transaction its own pages.
//!
//! Those stay true only if not a byte has changed of the stored pages that they are, or were made from. What it has only
//! read, and SQLite has forgotten, need be the same only as rows.

use pagefold_format::tree::WorkBudget;
use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::protection::TreeSet;
use pagefold_protocol::transaction::Snapshot;

use super::RowTransaction;
use super::write_overlay::SCRATCH_PAGES;
use crate::file::{RowReads, read_trees};
use crate::{Context, Error, FileState};

impl RowReads for RowTransaction {
    fn has_begun(&self) -> bool {
        RowTransaction::has_begun(self)
    }

    fn trees(&self) -> TreeSet {
        let mut trees = TreeSet::default();
        self.ranges.iter().for_each(|(_, read)| trees.add(read.tree.root, false));
        self.written_trees.iter().for_each(|tree| trees.add(tree.root, true));
        trees
    }

    fn has_empty_cache(&self) -> bool {
        !self.cache.has_pages
    }

    fn outlive_journal(&mut self) {
        self.overlay.outlive_journal();
    }

    fn is_at_rest(&self) -> bool {
        self.running.is_none() && self.playback.is_empty() && !self.is_predicate_locked
    }

    fn anchors(&self, file: &FileState) -> PageSet {
        let mut pages = (self.overlay.sources() | &self.cache.given) - file.read_set.reads();
        pages.remove_range(file.snapshot.shape.page_count.saturating_add(1)..);
        file.view.free_pages().inspect(|free| pages -= &***free);
        pages
    }

    fn scratch_pages(&self) -> u32 {
        if self.has_begun() || self.overlay.is_synthetic() { SCRATCH_PAGES } else { 0 }
    }

    fn follow(&mut self, later: Snapshot, context: &mut dyn Context) -> Result<bool, Error> {
        if !self.has_begun() && self.overlay.sources().is_empty() {
            self.base = Default::default();
            return Ok(true);
        }
        if self.first_stale_tree(later, context)?.is_some() {
            return Ok(false);
        }
        let has_its_ids = read_trees(
            |number| context.page_of(later, number),
            |read| {
                let mut pages = WorkBudget::UNLIMITED.on(read);
                Ok(self.ids.overtaken(&mut pages).is_none().then(|| self.ids.note_move(&mut pages)).is_some())
            },
        )?;
        if has_its_ids == Some(true) {
            self.base = self.base.keeping(&self.overlay.sources().iter().map(PageNo).collect::<Vec<_>>());
        }
        Ok(has_its_ids == Some(true))
    }
}
