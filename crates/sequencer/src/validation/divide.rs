//! Dividing a leaf that writers queue for, so that they can use its halves side by side.
//!
//! This is the split that SQLite makes when a page is full, made early. It rides on a commit that has already
//! been validated, changes no row, and looks to later transactions like any other split. SQLite leaves a
//! half-empty page alone until something is deleted from it.

use pagefold_format::btree::{Interior, Kind, Node, Tree, leaf_page};
use pagefold_format::{Page, PageNo};

use super::{Ledger, Past, Proposal, Repairs, Rewrite};

/// A leaf is divided only in the commit of a short transaction.
const MOST_READS_TO_CUT: u64 = 256;

/// Where to divide a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// Which leaf.
    pub leaf: PageNo,
    /// The root of its tree.
    pub root: PageNo,
    /// How many cells stay on the left. In an index, the next one becomes the divider.
    pub at: usize,
}

impl Ledger {
    /// Adds the division of a leaf to a valid proposal, if that only updates pages in place.
    pub(super) fn make_cut(
        &self,
        cut: Cut,
        proposal: &mut Proposal,
        repairs: &mut Repairs,
        past: &impl Past,
    ) -> Option<()> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let is_plain = footprint.allocated.is_empty() && footprint.freed.is_empty() && staged.is_empty();
        if !is_plain || footprint.exact || footprint.opaque || footprint.reads.len() > MOST_READS_TO_CUT {
            return None;
        }
        // It read the way to the leaf, and has been found to be right about it.
        let as_left = |page: PageNo| match writes.iter().find(|write| write.number == page) {
            Some(write) => Some((page, write.after.clone())),
            None => Some((page, self.newest(page, past)?)),
        };
        let pages: Vec<_> = footprint.reads.iter().map(PageNo).map(as_left).collect::<Option<_>>()?;
        let vacancies = self.space.vacancies().map(PageNo);
        for (number, after) in divide(cut, &pages, self.highest(footprint), vacancies)? {
            let before = match writes.iter().position(|write| write.number == number) {
                Some(place) => writes.remove(place).before,
                None => pages.iter().find(|(page, _)| *page == number).map(|(_, content)| content.clone()),
            };
            if before.is_none() {
                footprint.allocated.insert(number.0);
            }
            writes.push(Rewrite::new(number, before, after));
            repairs.altered.insert(number.0);
        }
        repairs.divided += 1;
        Some(())
    }
}

/// The pages that a cut rewrites or adds, or `None` if it can't be made.
///
/// `pages` are live pages, the path from the root to the leaf among them. `vacancies` are free numbers.
fn divide(
    cut: Cut,
    pages: &[(PageNo, Page)],
    highest: PageNo,
    mut vacancies: impl Iterator<Item = PageNo>,
) -> Option<Vec<(PageNo, Page)>> {
    let nodes = || pages.iter().map(|(number, page)| (*number, Node::new(*number, page, highest)));
    let parent_of = |child| nodes().find(|(_, node)| node.children().any(|other| other == child));
    let size = pages.first()?.1.len();

    let (_, leaf) = nodes().find(|(number, _)| *number == cut.leaf && cut.leaf != PageNo::FIRST)?;
    let (Kind::Leaf(tree), cells) = (leaf.kind(), leaf.cells()?) else { return None };
    let (left, right) = cells.split_at_checked(cut.at)?;
    let (mut divider, right) = match tree {
        Tree::Table => (Node::rowid_of(left.last()?)?, right),
        Tree::Index => right.split_first().map(|(entry, rest)| (*entry, rest))?,
    };
    let mut halves = (leaf_page(tree, left, size)?, leaf_page(tree, right, size)?);

    // Each round puts the halves of `page` into its parent, which may then have to be divided in turn.
    let (mut page, mut written) = (cut.leaf, Vec::new());
    for _ in pages {
        let sibling = vacancies.next()?;
        let Some((number, parent)) = parent_of(page) else {
            // A root keeps its number, so both halves move down.
            let first = vacancies.next().filter(|_| page == cut.root)?;
            let root = Interior { tree, children: vec![first, sibling], dividers: vec![divider] };
            written.extend([(first, halves.0), (sibling, halves.1), (page, root.to_page(size)?)]);
            return Some(written);
        };
        written.extend([(page, halves.0), (sibling, halves.1)]);
        let mut parent = parent.interior().filter(|parent| parent.tree == tree)?;
        let place = parent.children.iter().position(|child| *child == page)?;
        parent.children.insert(place + 1, sibling);
        parent.dividers.insert(place, divider);
        if let Some(content) = parent.to_page(size) {
            written.push((number, content));
            return Some(written);
        }
        let middle = parent.dividers.len() / 2;
        let (children, dividers) =
            (parent.children.split_off(middle + 1), parent.dividers.split_off(middle + 1));
        divider = parent.dividers.pop()?;
        halves = (parent.to_page(size)?, Interior { tree, children, dividers }.to_page(size)?);
        page = number;
    }
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const SIZE: usize = 512;
    const ROOT: PageNo = PageNo(2);
    const HIGHEST: PageNo = PageNo(10_000);

    type Pages = BTreeMap<PageNo, Page>;

    /// A cell that sorts by `key`, which is at least 128 and takes two bytes.
    fn cell(tree: Tree, key: u16, padding: u8) -> Vec<u8> {
        let length = padding + if tree == Tree::Index { 2 } else { 0 };
        [vec![length, 0x80 | (key >> 7) as u8, key as u8 & 0x7f], vec![7; padding.into()]].concat()
    }

    fn try_cut(pages: &Pages, leaf: PageNo, at: usize) -> Option<Vec<(PageNo, Page)>> {
        let vacancies = (ROOT.0 + pages.len() as u32..).map(PageNo);
        divide(Cut { leaf, root: ROOT, at }, &Vec::from_iter(pages.clone()), HIGHEST, vacancies)
    }

    /// Collects rows and leaves in key order, and returns the height, which must be the same everywhere.
    fn walk(pages: &Pages, number: PageNo, rows: &mut Vec<Vec<u8>>, leaves: &mut Vec<PageNo>) -> usize {
        let node = Node::new(number, &pages[&number], HIGHEST);
        let Some(Interior { tree, children, dividers }) = node.interior() else {
            rows.extend(node.cells().unwrap().into_iter().map(Vec::from));
            leaves.push(number);
            return 1;
        };
        let height = walk(pages, children[0], rows, leaves);
        for (divider, child) in dividers.into_iter().zip(&children[1..]) {
            match tree {
                Tree::Table => assert_eq!(Node::rowid_of(rows.last().unwrap()), Some(divider)),
                Tree::Index => rows.push(divider.into()),
            }
            assert_eq!(walk(pages, *child, rows, leaves), height);
        }
        height + 1
    }

    #[test]
    fn any_cuts_keep_the_rows_in_order_and_the_tree_level() {
        for (tree, seed) in [Tree::Table, Tree::Index].into_iter().cycle().zip(0..6) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut expected = vec![cell(tree, 128, 0)];
            let mut pages = Pages::from([(ROOT, leaf_page(tree, &[&expected[0]], SIZE).unwrap())]);
            let (mut leaves, mut height) = (vec![ROOT], 1);
            for key in 129..600 {
                let (last, row) = (*leaves.last().unwrap(), cell(tree, key, rng.u8(..80)));
                let mut cells = Node::new(last, &pages[&last], HIGHEST).cells().unwrap();
                cells.push(&row);
                let count = cells.len();
                pages.insert(last, leaf_page(tree, &cells, SIZE).unwrap());
                expected.push(row);
                if count == 5 {
                    pages.extend(try_cut(&pages, last, rng.usize(1..4)).unwrap());
                } else if rng.bool() {
                    pages.extend(try_cut(&pages, leaves[rng.usize(..leaves.len())], 1).unwrap_or_default());
                }
                let mut rows = Vec::new();
                leaves.clear();
                height = walk(&pages, ROOT, &mut rows, &mut leaves);
                assert_eq!(rows, expected);
            }
            assert!(height >= 3, "no parent was divided");
        }
    }

    #[test]
    fn a_cut_that_would_leave_a_page_empty_is_not_made() {
        for (tree, possible) in [(Tree::Table, 1..=3), (Tree::Index, 1..=2)] {
            let cells = [128, 129, 130, 131].map(|key| cell(tree, key, 5));
            let leaf = leaf_page(tree, &cells.each_ref().map(Vec::as_slice), SIZE).unwrap();
            let pages = Pages::from([(ROOT, leaf)]);
            assert!((0..7).filter(|at| try_cut(&pages, ROOT, *at).is_some()).eq(possible));
        }
    }

    #[test]
    fn a_leaf_whose_parent_is_not_at_hand_is_not_taken_for_a_root() {
        let cells = [128, 129].map(|key| cell(Tree::Table, key, 5));
        let leaf = leaf_page(Tree::Table, &cells.each_ref().map(Vec::as_slice), SIZE).unwrap();
        let cut = Cut { leaf: PageNo(3), root: ROOT, at: 1 };
        assert!(divide(cut, &[(cut.leaf, leaf)], HIGHEST, (4..).map(PageNo)).is_none());
    }
}
