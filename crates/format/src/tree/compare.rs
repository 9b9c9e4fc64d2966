//! Telling whether two versions of a tree hold the same rows, however their pages are laid out.
//!
//! This is how a list of changes is checked, so it shares no logic with `diff`, which makes such lists.

use super::cell::{node, whole_record};
use super::{BTree, DEEPEST, Error, Pages};
use crate::btree::Tree;
use crate::row::Row;
use crate::{Page, PageNo, PageSet};

/// Two versions of a database that were both made from a third.
pub struct Comparison<'a, E, A> {
    /// What should be there.
    pub expected: E,
    /// What is.
    pub actual: A,
    /// The pages that either has written or freed.
    pub changed: &'a PageSet,
    /// Those, and all through which they are reached. Any other page is taken to be the same in both, with its subtree.
    pub scope: &'a PageSet,
    /// The pages of the actual version whose content has been compared.
    pub compared: PageSet,
}

/// A piece of a subtree, in the order of its keys.
#[derive(Clone, Copy)]
enum Piece {
    /// A place among the listing's pages, and a cell there.
    Row(u32, u32),
    OutOfScope(PageNo),
}

impl<E: Pages, A: Pages> Comparison<'_, E, A> {
    /// Whether a tree has the same rows in both. A changed page that this does not reach is for the caller to explain.
    pub fn is_same(&mut self, tree: &BTree) -> Result<bool, Error> {
        self.is_same_below(tree, tree.root, 0)
    }

    /// The page spans the same keys in both versions, since none above it has changed.
    fn is_same_below(&mut self, tree: &BTree, number: PageNo, depth: usize) -> Result<bool, Error> {
        if depth > DEEPEST {
            return Err(Error::Malformed);
        }
        if self.changed.contains(number.0) {
            return Ok(self.is_same_leaf(tree, number)? || self.has_same_pieces(tree, number, depth)?);
        }
        let page = tree.read(number, &mut self.actual)?;
        // Hardly any child is in scope, which its lowest bits are usually enough to show.
        let mut may_be_in_scope = [self.scope.len() > 256; 256];
        self.scope.iter().take(256).for_each(|number| may_be_in_scope[number as usize % 256] = true);
        for child in node(&page).children().filter(|child| may_be_in_scope[child.0 as usize % 256]) {
            if self.scope.contains(child.0) && !self.is_same_below(tree, child, depth + 1)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The usual case, which needs no listing: the page is a leaf in both, with the same cells.
    fn is_same_leaf(&mut self, tree: &BTree, number: PageNo) -> Result<bool, Error> {
        let (expected, actual) =
            (tree.read(number, &mut self.expected)?, tree.read(number, &mut self.actual)?);
        let (one, other) = (node(&expected), node(&actual));
        let has_same_cells = || {
            one.cell_count() == other.cell_count()
                && (0..one.cell_count())
                    .all(|index| one.body(index).is_some_and(|it| other.has_body(index, it)))
        };
        let is_same = !one.is_interior() && !other.is_interior() && (expected == actual || has_same_cells());
        self.compared.extend(is_same.then_some(number.0));
        Ok(is_same)
    }

    fn has_same_pieces(&mut self, tree: &BTree, number: PageNo, depth: usize) -> Result<bool, Error> {
        let (mut expected, mut actual) = (Listing::new(tree, self.scope), Listing::new(tree, self.scope));
        expected.add(number, depth, &mut self.expected)?;
        actual.add(number, depth, &mut self.actual)?;
        self.compared |= &actual.numbers;
        for pair in expected.pieces.iter().zip(&actual.pieces) {
            let is_same = match pair {
                (Piece::OutOfScope(one), Piece::OutOfScope(other)) => one == other,
                (&Piece::Row(a, i), &Piece::Row(b, j)) => {
                    let (one, other) = (node(&expected.pages[a as usize]), node(&actual.pages[b as usize]));
                    // Equal cells lead to the same overflow pages, and those are then not compared.
                    other.has_body(j as usize, one.body(i as usize).ok_or(Error::Malformed)?) || {
                        let (one, other) =
                            one.row(i as usize).zip(other.row(j as usize)).ok_or(Error::Malformed)?;
                        self.is_same_row(&one, &other)?
                    }
                }
                _ => false,
            };
            if !is_same {
                return Ok(false);
            }
        }
        Ok(expected.pieces.len() == actual.pieces.len())
    }

    fn is_same_row(&mut self, expected: &Row<'_>, actual: &Row<'_>) -> Result<bool, Error> {
        let wanted = whole_record(expected, &mut self.expected, |_| {})?;
        let found = whole_record(actual, &mut self.actual, |number| _ = self.compared.insert(number.0))?;
        Ok(expected.rowid == actual.rowid && wanted == found)
    }
}

/// A subtree of one version, written out.
struct Listing<'a> {
    tree: &'a BTree,
    scope: &'a PageSet,
    pieces: Vec<Piece>,
    pages: Vec<Page>,
    numbers: PageSet,
}

impl<'a> Listing<'a> {
    fn new(tree: &'a BTree, scope: &'a PageSet) -> Self {
        Self { tree, scope, pieces: Vec::new(), pages: Vec::new(), numbers: PageSet::new() }
    }

    fn add(&mut self, number: PageNo, depth: usize, pages: &mut impl Pages) -> Result<(), Error> {
        if !self.scope.contains(number.0) {
            self.pieces.push(Piece::OutOfScope(number));
            return Ok(());
        }
        if depth > DEEPEST || !self.numbers.insert(number.0) {
            return Err(Error::Malformed);
        }
        let page = self.tree.read(number, pages)?;
        let (node, place) = (node(&page), self.pages.len() as u32);
        self.pages.push(page.clone());
        self.pieces.reserve(node.cell_count());
        for index in 0..=node.cell_count() {
            if node.is_interior() {
                self.add(node.child(index).ok_or(Error::Malformed)?, depth + 1, pages)?;
            }
            if index < node.cell_count() && (!node.is_interior() || self.tree.sort() == Tree::Index) {
                self.pieces.push(Piece::Row(place, index as u32));
            }
        }
        Ok(())
    }
}
