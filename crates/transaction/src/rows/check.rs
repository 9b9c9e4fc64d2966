//! The check that stands between a list of changes and its use: the transaction's pages must be exactly its snapshot
//! plus those changes.
//!
//! It runs before the changes are committed, and before the pages are thrown away to be made anew from them. It knows
//! nothing of statements, callbacks or programs. It applies the list to the snapshot, as the owner will, and compares
//! the rows of the result with those that SQLite has written.

use pagefold_format::tree::{self, BTree, Change, Comparison, Draft, Edits, RowsUpTo, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet, PageSize};

/// What SQLite has made of a snapshot.
pub struct Written<'a, S, W> {
    /// Gives a page of the snapshot.
    pub snapshot: S,
    /// Gives a page that the transaction has written.
    pub own: W,
    /// The numbers of those that are in use: neither free, nor beyond the file's end, nor page 1.
    pub numbers: PageSet,
    /// The snapshot's pages through which they are reached.
    pub sources: &'a PageSet,
    /// The trees in which a page may have been rewritten though no row has changed.
    pub trees: &'a [BTree],
    pub page_size: PageSize,
    /// No page of either has a higher number.
    pub highest: PageNo,
    /// No longer row is taken into memory.
    pub longest_row: u64,
}

impl<S, W> Written<'_, S, W>
where
    S: Fn(PageNo) -> Result<Page, tree::Error>,
    W: Fn(PageNo) -> Result<Page, tree::Error>,
{
    /// Whether these changes are all that has been done, and all have been done.
    pub fn is_explained_by(&self, changes: &[Change]) -> Result<bool, tree::Error> {
        let mut scope = self.sources | &self.numbers;
        let noting = WorkBudget::UNLIMITED.on(|number: PageNo| {
            scope.insert(number.0);
            (self.snapshot)(number)
        });
        let mut draft = Draft::new(
            RowsUpTo(self.longest_row, noting),
            self.page_size,
            (self.highest.0..u32::MAX).map(|it| PageNo(it + 1)),
        )
        .leaving_sparse_pages();
        changes.iter().try_for_each(|change| draft.apply(change))?;
        let Edits { written, freed } = draft.finish();

        let mut changed = self.numbers.clone();
        changed.extend(written.keys().chain(freed.keys()).map(|number| number.0));
        scope |= &changed;
        let expected =
            |number| written.get(&number).map_or_else(|| (self.snapshot)(number), |(_, it)| Ok(it.clone()));
        let actual = |number: PageNo| match self.numbers.contains(number.0) {
            true => (self.own)(number),
            false => (self.snapshot)(number),
        };
        let mut comparison = Comparison {
            expected: RowsUpTo(self.longest_row, WorkBudget::UNLIMITED.on(expected)),
            actual: RowsUpTo(self.longest_row, WorkBudget::UNLIMITED.on(actual)),
            changed: &changed,
            scope: &scope,
            compared: PageSet::new(),
        };
        let mut trees: Vec<&BTree> = changes.iter().map(|change| &change.tree).chain(self.trees).collect();
        trees.retain(|tree| scope.contains(tree.root.0));
        trees.sort_by_key(|tree| tree.root);
        trees.dedup();
        for tree in trees {
            if !comparison.is_same(tree)? {
                return Ok(false);
            }
        }
        // A statement that has failed, or has been undone, leaves its pages as they were.
        let is_unchanged =
            |number| (self.snapshot)(number).is_ok_and(|stored| (self.own)(number) == Ok(stored));
        Ok((&self.numbers - &comparison.compared).iter().map(PageNo).all(is_unchanged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_of_a_tree_that_nobody_has_named_must_be_unchanged() {
        let page_size = PageSize::new(512).unwrap();
        let is_explained = |byte: u8| {
            let written = Written {
                snapshot: |_| Ok(Page::from(vec![0; 512])),
                own: |_| Ok(Page::from(vec![byte; 512])),
                numbers: [2].into_iter().collect(),
                sources: &PageSet::new(),
                trees: &[],
                page_size,
                highest: PageNo(2),
                longest_row: tree::LONGEST_ROW,
            };
            written.is_explained_by(&[])
        };
        assert_eq!([0, 1].map(is_explained), [Ok(true), Ok(false)]);
    }
}
