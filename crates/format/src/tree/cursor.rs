//! Going from cell to cell of a tree. How a page is got, and whether it is wanted, is left to the caller.

use super::Pages;
use super::work_budget::ROW;
use crate::btree::{DEEPEST, Kind, Malformed, Node, Tree};
use crate::{Page, PageNo};

/// Which way a [`Cursor`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// In the tree's order.
    Forward,
    /// Against it.
    Backward,
}

/// A place between two rows, or two entries of an index. It reads no page before it must.
#[derive(Clone, Debug)]
pub struct Cursor {
    pub(super) direction: Direction,
    /// From the root down.
    pub(super) path: Vec<Step>,
    /// Whether the last step's child is yet to be entered.
    must_descend: bool,
}

/// A place in a page: in a leaf, before a cell; in an interior page, the child that comes before that cell.
#[derive(Clone, Debug)]
pub(super) struct Step {
    pub number: PageNo,
    pub page: Page,
    pub index: usize,
}

impl Step {
    fn node(&self) -> Node<'_> {
        Node::guess(self.number, &self.page)
    }
}

impl Cursor {
    /// Before the first row of the tree that has this root.
    pub fn first(number: PageNo, page: Page) -> Self {
        let root = Step { number, page, index: 0 };
        Self { direction: Direction::Forward, must_descend: root.node().is_interior(), path: vec![root] }
    }

    /// At the end of a path that leads to a leaf.
    pub(super) fn at(path: Vec<Step>, direction: Direction) -> Self {
        Self { direction, path, must_descend: false }
    }

    /// The next row's page, and its cell there. `enter` gives a child's page, or `None` to pass over that subtree.
    pub fn next<E: From<Malformed>, P: Pages<E>>(
        &mut self,
        pages: &mut P,
        mut enter: impl FnMut(PageNo, &Self, &mut P) -> Result<Option<Page>, E>,
    ) -> Result<Option<(PageNo, &Page, usize)>, E> {
        let is_forward = self.direction == Direction::Forward;
        let cell = loop {
            pages.spend(ROW)?;
            self.descend(pages, &mut enter)?;
            let Some(step) = self.path.last_mut() else { return Ok(None) };
            let node = Node::guess(step.number, &step.page);
            let cell = if is_forward { Some(step.index) } else { step.index.checked_sub(1) };
            let Some(cell) = cell.filter(|cell| *cell < node.cell_count()) else {
                self.path.pop();
                continue;
            };
            step.index = if is_forward { cell + 1 } else { cell };
            self.must_descend = node.is_interior();
            if node.kind() != Kind::Interior(Tree::Table) {
                break cell;
            }
        };
        Ok(self.path.last().map(|step| (step.number, &step.page, cell)))
    }

    /// The subtrees to the right of its path, nearest first. Going forward, it enters them in this order.
    pub fn subtrees_ahead(&self) -> impl Iterator<Item = PageNo> {
        self.path.iter().rev().flat_map(|step| step.node().children().skip(step.index + 1))
    }

    fn descend<E: From<Malformed>, P>(
        &mut self,
        pages: &mut P,
        enter: &mut impl FnMut(PageNo, &Self, &mut P) -> Result<Option<Page>, E>,
    ) -> Result<(), E> {
        while self.must_descend
            && let Some(parent) = self.path.last()
        {
            let child = parent.node().child(parent.index).filter(|_| self.path.len() < DEEPEST);
            let number = child.ok_or(Malformed(parent.number))?;
            let Some(page) = enter(number, self, pages)? else {
                self.must_descend = false;
                break;
            };
            let node = Node::guess(number, &page);
            let count = node.cell_count();
            // Only a root may be empty. Otherwise a small tree could be walked for ever and give nothing.
            if count == 0 {
                return Err(Malformed(number).into());
            }
            self.must_descend = node.is_interior();
            let index = if self.direction == Direction::Forward { 0 } else { count };
            self.path.push(Step { number, page, index });
        }
        Ok(())
    }
}
