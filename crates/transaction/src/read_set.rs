//! What a transaction has read, and how it got there.

use pagefold_format::btree::{DEEPEST, Node};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::transaction::Route;

/// A short transaction keeps all that it read at hand. A longer one has to ask the cache again.
const MOST_KEPT: usize = 256;

/// The read set, and the content of its first pages.
#[derive(Default)]
pub struct ReadSet {
    reads: PageSet,
    kept: Vec<(PageNo, Page)>,
}

impl ReadSet {
    /// Every page that has been read.
    pub fn reads(&self) -> &PageSet {
        &self.reads
    }

    /// Whether every page that was read is still at hand.
    pub fn is_short(&self) -> bool {
        self.kept.len() < MOST_KEPT
    }

    pub(crate) fn add(&mut self, number: PageNo, page: &Page) {
        if self.reads.insert(number.0) && self.is_short() {
            self.kept.push((number, page.clone()));
        }
    }

    /// The pages that are at hand, in the order of reading.
    pub fn pages(&self) -> &[(PageNo, Page)] {
        &self.kept
    }

    /// A page as it was read, if it is at hand.
    pub fn page(&self, number: PageNo) -> Option<&Page> {
        self.kept.iter().find(|(kept, _)| *kept == number).map(|(_, page)| page)
    }

    /// Lets go of the contents. The pages stay in the read set.
    pub(crate) fn release(&mut self) {
        self.kept.clear();
    }

    /// Adds some pages, and lets go of any content that it has for them.
    pub(crate) fn renew(&mut self, pages: &PageSet) {
        self.reads |= pages;
        self.kept.retain(|(number, _)| !pages.contains(number.0));
    }

    /// Starts again from a commit, after which SQLite still holds these pages.
    pub(crate) fn keep(&mut self, pages: PageSet) {
        *self = Self { reads: pages, kept: Vec::new() };
    }

    /// The way to a page, as far as the interior pages at hand tell. A page with no parent is its own tree.
    pub fn route(&self, page: PageNo) -> Route {
        let parent = self.parent(page);
        let ancestors = std::iter::successors(parent, |(number, _)| self.parent(*number));
        Route {
            page,
            tree: ancestors.take(DEEPEST).last().map_or(page, |(root, _)| root),
            parent: parent.map(|(number, _)| number),
            is_last_child: parent.is_some_and(|(_, node)| node.last_child() == Some(page)),
        }
    }

    fn parent(&self, page: PageNo) -> Option<(PageNo, Node<'_>)> {
        // A parent is read before its child, and usually just before.
        let before = self.kept.iter().position(|(kept, _)| *kept == page).unwrap_or(self.kept.len());
        let mut nodes = self.kept[..before].iter().rev().map(|(n, bytes)| (*n, Node::guess(*n, bytes)));
        nodes.find(|(_, node)| node.children().any(|child| child == page))
    }
}
