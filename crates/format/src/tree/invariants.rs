//! What must hold of each page that the editor writes. Debug builds assert it after every change.
//!
//! A tenant can make up the pages that are edited, and that must never cause a panic. So what is asserted is that a
//! change to a sound tree leaves sound pages. The pages that it read are looked at only if one that it wrote fails.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::cell::node;
use super::slotted::SlottedPage;
use super::{BTree, DEEPEST, Order};
use crate::btree::{Kind, Tree};
use crate::row::{Row, Value};
use crate::{Page, PageNo, PageSet};

/// What is wrong with a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// It is not of its tree's sort, or its header or its list of free blocks can't be read.
    Header,
    /// A cell lies outside the space for cells.
    OutOfBounds,
    /// Two cells or free blocks share a byte.
    Overlap,
    /// The gaps do not add up to what the header says, or two free blocks should have been joined.
    FreeSpace,
    /// A key is not above the one before it.
    OutOfOrder,
}

impl BTree {
    /// Checks one of the tree's pages by itself. Keys that differ only on overflow pages are taken to be in order.
    pub fn check_invariants(&self, page: &[u8]) -> Result<(), Violation> {
        let node = node(page);
        if ![Kind::Leaf(self.sort()), Kind::Interior(self.sort())].contains(&node.kind()) {
            return Err(Violation::Header);
        }
        SlottedPage::new(page).map_err(|_| Violation::Header)?.check_invariants()?;
        let rows: Vec<_> = (0..node.cell_count()).filter_map(|index| node.row(index)).collect();
        let is_rising =
            |pair: &[Row<'_>]| compare(&self.order, &pair[0], &pair[1]).is_none_or(Ordering::is_lt);
        if rows.windows(2).all(is_rising) { Ok(()) } else { Err(Violation::OutOfOrder) }
    }
}

/// `None` if what is in the cells does not tell. SQLite stores no NaN, which has no place in the order.
fn compare(order: &Order, a: &Row<'_>, b: &Row<'_>) -> Option<Ordering> {
    let is_ordered = |value: &Value<'_>| !matches!(value, Value::Real(number) if number.is_nan());
    let (mut a, mut b) = (a.values(), b.values());
    for index in 0..order.key_length() {
        let ordering =
            order.column(index).compare(&a.next().filter(is_ordered)?, &b.next().filter(is_ordered)?);
        if ordering.is_ne() {
            return Some(ordering);
        }
    }
    Some(Ordering::Equal)
}

/// The pages that one change has read and written. In a release build it keeps nothing.
#[derive(Default)]
pub(super) struct EditCheck {
    /// Each as it was first read.
    read: BTreeMap<PageNo, Page>,
    /// Overflow pages are left out.
    written: Vec<Page>,
    /// Whether a number that was given as vacant turned out to be in the tree.
    has_false_vacancy: bool,
}

impl EditCheck {
    pub fn clear(&mut self) {
        if cfg!(debug_assertions) {
            *self = Self::default();
        }
    }

    pub fn note_read(&mut self, number: PageNo, page: &Page) {
        if cfg!(debug_assertions) {
            self.read.entry(number).or_insert_with(|| page.clone());
        }
    }

    pub fn note_new(&mut self, number: PageNo) {
        if cfg!(debug_assertions) {
            self.has_false_vacancy |= self.read.contains_key(&number);
        }
    }

    pub fn note_written(&mut self, page: &Page) {
        if cfg!(debug_assertions) {
            self.written.push(page.clone());
        }
    }

    /// What the change has broken, unless the tree can't be shown to have been sound before it.
    pub fn verdict(&self, tree: &BTree) -> Result<(), Violation> {
        let Err(violation) = self.written.iter().try_for_each(|page| tree.check_invariants(page)) else {
            return Ok(());
        };
        let mut rows = Vec::new();
        let was_sound = !self.has_false_vacancy
            && self.list(tree, tree.root, 0, &mut PageSet::new(), &mut rows).is_some()
            && rows.windows(2).all(|pair| {
                let [(a, is_a_divider), (b, is_b_divider)] = [pair[0], pair[1]];
                match compare(&tree.order, &a, &b) {
                    Some(Ordering::Equal) => tree.sort() == Tree::Table && !is_a_divider && is_b_divider,
                    Some(order) => order.is_lt(),
                    None => violation != Violation::OutOfOrder,
                }
            });
        if was_sound { Err(violation) } else { Ok(()) }
    }

    /// Lists the cells that were read of a subtree, and which are dividers. `None` if a page was unsound.
    fn list<'a>(
        &'a self,
        tree: &BTree,
        number: PageNo,
        depth: usize,
        seen: &mut PageSet,
        rows: &mut Vec<(Row<'a>, bool)>,
    ) -> Option<()> {
        let Some(page) = self.read.get(&number) else { return Some(()) };
        if depth > DEEPEST || !seen.insert(number.0) || tree.check_invariants(page).is_err() {
            return None;
        }
        let node = node(page);
        for index in 0..=node.cell_count() {
            if let Some(child) = node.child(index) {
                self.list(tree, child, depth + 1, seen, rows)?;
            }
            rows.extend(node.row(index).map(|row| (row, node.is_interior())));
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::btree::leaf_page;

    const ROOT: PageNo = PageNo(2);

    /// Each cell takes five bytes, from the end of the page down.
    fn leaf(rowids: [u8; 2]) -> Page {
        let [a, b] = rowids.map(|rowid| [3, rowid, 2, 1, 7]);
        leaf_page(Tree::Table, &[&a, &b], 512).unwrap()
    }

    #[test]
    fn each_kind_of_damage_to_a_page_is_found() {
        let check = |at: usize, byte: u8| {
            let mut page = leaf([1, 2]).to_vec();
            page[at] = byte;
            BTree::table(ROOT).check_invariants(&page)
        };
        assert_eq!(check(100, 1), Ok(()));
        assert_eq!(check(0, 10), Err(Violation::Header));
        assert_eq!(check(507, 4), Err(Violation::OutOfBounds));
        assert_eq!(check(6, (503 % 256) as u8), Err(Violation::OutOfBounds));
        assert_eq!(check(502, 4), Err(Violation::Overlap));
        assert_eq!(check(7, 1), Err(Violation::FreeSpace));
        assert_eq!(check(6, (500 % 256) as u8), Err(Violation::FreeSpace));
        assert_eq!(check(503, 1), Err(Violation::OutOfOrder));
    }

    #[test]
    #[cfg(debug_assertions)]
    fn the_editor_is_blamed_only_for_a_page_that_was_sound_before() {
        for (before, verdict) in [([1, 2], Err(Violation::OutOfOrder)), ([2, 1], Ok(()))] {
            let mut check = EditCheck::default();
            check.note_read(ROOT, &leaf(before));
            check.note_written(&leaf([3, 1]));
            assert_eq!(check.verdict(&BTree::table(ROOT)), verdict);
        }
    }
}
