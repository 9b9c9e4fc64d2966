//! The trees whose rows are locked by writers that go on to commit pages, as one does that then writes a full-text index.
//!
//! A process that knows such a transaction locks pages from its start, and a new one locks rows. Neither would wait for the
//! other, so a lock on these rows takes the whole tree. journal/few-busy-errors.md has the figures.

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::tuning::tree_locks::{COMMITS_AS_PAGES, MOST_TREES};

/// By their roots, each with the number of such commits in a row.
#[derive(Default)]
pub struct PagedTrees(HashMap<PageNo, u8>);

impl PagedTrees {
    /// Notes the commit of a writer that has range locks in these trees.
    pub fn committed(&mut self, roots: impl Iterator<Item = PageNo>, is_of_pages: bool) {
        for root in roots {
            if !is_of_pages {
                self.0.remove(&root);
            } else if self.0.len() < MOST_TREES || self.0.contains_key(&root) {
                let commits = self.0.entry(root).or_default();
                *commits = commits.saturating_add(1);
            }
        }
    }

    pub fn contains(&self, root: PageNo) -> bool {
        self.0.get(&root).is_some_and(|commits| *commits >= COMMITS_AS_PAGES)
    }

    pub fn roots(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().copied().filter(|root| self.contains(*root))
    }
}
