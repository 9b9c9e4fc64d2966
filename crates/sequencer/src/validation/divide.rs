//! Dividing a leaf that writers queue for, so that they can use its halves side by side.
//!
//! This is the split that SQLite makes when a page is full, made early. It rides on a commit that has already
//! been validated, changes no row, and looks to later transactions like any other split. SQLite leaves a
//! half-empty page alone until something is deleted from it.

use pagefold_format::btree::{Interior, Kind, Node, Tree, leaf_page};
use pagefold_format::{Page, PageNo};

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

/// The pages that a cut rewrites or adds, or `None` if it can't be made.
///
/// `pages` are live pages, the path from the root to the leaf among them. `vacancies` are free numbers.
pub fn divide(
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
