//! The tables that a transaction has read only to build indexes, and so leaves to other writers. They are *spared*.
//!
//! Its commit may bring those indexes up to date only if nothing else has used them or their tables. Two things tell that. Every
//! statement's program names its trees. And SQLite forgets a table's pages after each build, so that a blob, which is not heard
//! to start, has to come to the file for the root.

use std::sync::Arc;

use pagefold_format::tree::Order;
use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::protection::TreeSet;

use super::FileState;

/// Runs one statement on a copy of a database's file, which may be empty. Returns the file that this leaves, and the key of the
/// index that it has built, if any.
pub type RunInScratch = Arc<dyn Fn(&[u8], &[u8]) -> Option<(Vec<u8>, Option<IndexKey>)> + Send + Sync>;

/// A `CREATE INDEX` that uses nothing of the application's, or a lone `DROP INDEX`.
pub struct IndexRecipe {
    /// Its text.
    pub sql: Vec<u8>,
    /// Whether it is a transaction of its own.
    pub is_lone: bool,
    /// Whether it drops an index. It then spares that, since the table's writers all change it.
    pub is_drop: bool,
    /// The root of the tree that it spares.
    pub table: PageNo,
    /// The same SQLite that runs it.
    pub run: RunInScratch,
}

/// What an index's program says of its entries.
pub struct IndexKey {
    /// How they are sorted.
    pub order: Order,
    /// If it is UNIQUE, in how many columns.
    pub unique_columns: Option<usize>,
}

/// What has been noted of a transaction that may spare tables.
#[derive(Default)]
pub(crate) struct Spared {
    /// Each `CREATE INDEX` that has ended, with the pages that it added to the read set.
    ended: Vec<(IndexRecipe, PageSet)>,
    running: Option<IndexRecipe>,
    /// The read set as the running statement started, and the roots that its program names.
    earlier_reads: PageSet,
    named: PageSet,
    /// The roots that all other statements have named.
    other_roots: PageSet,
    /// Whether something else may have used a spared table.
    is_spoiled: bool,
}

impl Spared {
    fn recipes(&self) -> impl Iterator<Item = &IndexRecipe> {
        self.ended.iter().map(|(recipe, _)| recipe).chain(&self.running)
    }

    /// SQLite is being given a page.
    pub(crate) fn note_read(&mut self, number: PageNo) {
        self.is_spoiled |= self.running.as_ref().is_none_or(|it| it.table != number)
            && self.ended.iter().any(|(recipe, _)| recipe.table == number);
    }

    /// Whether any statement has named a tree, other than those that have built an index of a spared table.
    pub(crate) fn is_used_otherwise(&self, root: PageNo) -> bool {
        self.other_roots.contains(root.0) || self.running.is_none() && self.named.contains(root.0)
    }
}

impl FileState {
    /// `None` once the transaction depends on those tables like any other.
    pub(crate) fn spared(&self) -> Option<&Spared> {
        let spared = self.spared.as_deref().filter(|it| !it.is_spoiled)?;
        let holds =
            |it: &IndexRecipe| (it.is_lone || self.hides_sequences) && !spared.is_used_otherwise(it.table);
        spared.recipes().all(holds).then_some(spared)
    }

    /// The statements that have spared a table.
    pub fn sparing_statements(&self) -> impl Iterator<Item = &IndexRecipe> {
        self.spared().into_iter().flat_map(Spared::recipes)
    }

    /// The pages that they were the first to read, for some of those tables. A few may be the schema's.
    pub(crate) fn spared_pages(&self, is_meant: impl Fn(PageNo) -> bool) -> PageSet {
        let Some(Spared { ended, running, earlier_reads, .. }) = self.spared() else { return PageSet::new() };
        let running = running.as_ref().filter(|it| is_meant(it.table));
        let mut pages = running.map(|_| self.read_set.reads() - earlier_reads).unwrap_or_default();
        ended.iter().filter(|(it, _)| is_meant(it.table)).for_each(|(_, more)| pages |= more);
        pages.remove(PageNo::FIRST.0);
        pages
    }

    /// Whether the running statement has yet to spare a table, and no earlier one has read that but to build an index.
    pub fn could_spare(&self, table: PageNo) -> bool {
        let is_unread = |it: &Spared| {
            !it.earlier_reads.contains(table.0) || it.recipes().any(|recipe| recipe.table == table)
        };
        !self.is_settled
            && !self.has_read_all
            && self.spared.as_deref().is_none_or(|it| it.running.is_none() && is_unread(it))
    }

    pub(crate) fn spare(&mut self, recipe: IndexRecipe) {
        self.spared.get_or_insert_default().running = Some(recipe);
    }

    pub(crate) fn note_start(&mut self, trees: Option<TreeSet>, is_nested: bool) {
        let spared = self.spared.get_or_insert_default();
        spared.is_spoiled |= trees.is_none() || spared.running.is_some();
        spared.other_roots |= std::mem::replace(&mut spared.named, trees.unwrap_or_default().used);
        match is_nested {
            true => spared.other_roots |= &spared.named,
            false => spared.earlier_reads.clone_from(self.read_set.reads()),
        }
    }

    pub(crate) fn note_end(&mut self, release: impl FnOnce() -> Option<PageNo>) {
        let Some(spared) = &mut self.spared else { return };
        if let Some(recipe) = spared.running.take() {
            spared.is_spoiled |= release() != Some(recipe.table);
            spared.ended.push((recipe, self.read_set.reads() - &spared.earlier_reads));
            spared.named.clear();
        }
    }
}
