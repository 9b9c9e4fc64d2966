//! A transaction's own pages, as a materialization of its changes on its snapshot.
//!
//! What is true of the transaction is its list of changes. The pages are only how SQLite is shown them, and between
//! two statements, when SQLite has none in its cache, they can be thrown away and made anew on a later snapshot.
//! What can't be changed is what SQLite keeps for itself: its free list, which starts in page 1, and its journal.

use pagefold_format::tree::{self, Change, Draft, Edits};
use pagefold_format::{PageNo, PageSet};

use super::change_log::ChangeLog;
use super::source::{BasePages, Layer, OnMiss, Source};
use crate::{Context, Error, FileState, View};

/// The last pages of the view's padding are kept for pages that we add. SQLite adds its own beyond them.
pub const SCRATCH_PAGES: u32 = 192;

/// How the transaction's own pages have come about.
#[derive(Default)]
pub struct WriteOverlay {
    /// The stored pages that they were made from.
    sources: PageSet,
    scratch_used: u32,
    /// Counts the times that they were changed behind SQLite's back, after which its journal is of no use.
    generation: u32,
    /// Whether they are pages that could not be committed as such, since SQLite has not allocated or freed them all.
    is_synthetic: bool,
}

impl WriteOverlay {
    pub fn sources(&self) -> &PageSet {
        &self.sources
    }

    pub fn generation(&self) -> u32 {
        self.generation
    }

    pub fn outlive_journal(&mut self) {
        self.generation += 1;
    }

    pub fn is_synthetic(&self) -> bool {
        self.is_synthetic
    }

    /// The longest file on which some changes could be materialized anew, in this view. 0 if none.
    pub fn ceiling(view: &View, log: &ChangeLog) -> u32 {
        let must_stay = log.has_freed() || view.is_exact();
        if must_stay { 0 } else { view.shape().page_count.saturating_sub(SCRATCH_PAGES) }
    }

    /// SQLite has changed the pages, having read these stored ones.
    pub fn extend(&mut self, sources: impl Iterator<Item = PageNo>) {
        self.sources.extend(sources.map(|number| number.0));
    }

    /// Throws the pages away, and makes them anew. If that can't be done, they stay as they were.
    pub fn redo(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        base: &mut BasePages,
        log: &ChangeLog,
    ) -> Result<bool, Error> {
        if log.has_freed() {
            return Ok(false);
        }
        let Some((edits, sources)) = draft(file, context, base, Layer::Snapshot, 0, log.changes())? else {
            return Ok(false);
        };
        // Page 1 is SQLite's own.
        file.write_set.blocks.truncate(PageNo::FIRST.0);
        let generation = self.generation + u32::from(log.statement_count() > 0);
        *self = Self { generation, sources, ..Self::default() };
        self.install(file, edits).map(|()| true)
    }

    /// Makes some changes to the pages as they are, and returns the pages that this has written. `None` if they don't fit.
    pub fn amend(
        &mut self,
        file: &mut FileState,
        context: &mut dyn Context,
        base: &mut BasePages,
        changes: &[Change],
    ) -> Result<Option<PageSet>, Error> {
        let Some((edits, sources)) = draft(file, context, base, Layer::Own, self.scratch_used, changes)?
        else {
            return Ok(None);
        };
        self.sources |= sources;
        self.generation += 1;
        let written = edits.written.keys().map(|number| number.0).collect();
        self.install(file, edits).map(|()| Some(written))
    }

    fn install(&mut self, file: &mut FileState, Edits { written, freed }: Edits) -> Result<(), Error> {
        self.is_synthetic |= !freed.is_empty();
        freed.into_keys().for_each(|number| file.write_set.blocks.remove(number));
        let top = file.view.shape().page_count;
        for (number, (before, page)) in written {
            if before.is_none() {
                self.is_synthetic = true;
                self.scratch_used = self.scratch_used.max(top - number.0 + 1);
            }
            file.write_set.blocks.insert(number, page)?;
        }
        Ok(())
    }
}

/// The pages that some changes make, and the stored ones that this took. `None` if they don't fit.
fn draft(
    file: &FileState,
    context: &mut dyn Context,
    base: &mut BasePages,
    layer: Layer,
    scratch_used: u32,
    changes: &[Change],
) -> Result<Option<(Edits, PageSet)>, Error> {
    let (view, stored) = (file.view.shape(), file.snapshot.shape.page_count);
    let lowest = view.page_count.saturating_sub(SCRATCH_PAGES).max(stored) + 1;
    let scratch = (lowest..=view.page_count.saturating_sub(scratch_used)).rev().map(PageNo);
    let scratch = scratch.filter(|number| *number != view.page_size.lock_page());
    let mut source = Source::new(file, context, base, layer, OnMiss::Fetch);
    let pages = tree::WorkBudget::UNLIMITED.on(|number| tree::Pages::page(&mut source, number));
    let mut draft = Draft::new(pages, view.page_size, scratch).leaving_sparse_pages();
    let edits = changes.iter().try_for_each(|change| draft.apply(change)).map(|()| draft.finish());
    source.check()?;
    Ok(edits.ok().map(|edits| (edits, source.used.iter().collect())))
}
