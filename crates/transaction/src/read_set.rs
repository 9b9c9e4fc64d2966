//! What a transaction has read, and how it got there.

use pagefold_format::btree::{DEEPEST, Node};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::conditions::{Base, Bases};
use pagefold_protocol::transaction::Route;

use crate::bases::OtherBases;

/// A short transaction keeps all that it read at hand. A longer one has to ask the cache again.
const MOST_KEPT: usize = 256;

/// The read set, and the content of its first pages.
#[derive(Default)]
pub struct ReadSet {
    reads: PageSet,
    kept: Vec<(PageNo, Page)>,
    /// Present if the transaction may write.
    other_bases: Option<Box<OtherBases>>,
}

impl ReadSet {
    /// An empty one. If its transaction `may_write`, it knows the bases of more pages than it keeps at hand.
    pub(crate) fn new(may_write: bool) -> Self {
        Self { other_bases: may_write.then(Box::default), ..Self::default() }
    }

    /// What SQLite was given for those of some pages that it is known to have had.
    pub fn bases(&self, pages: impl IntoIterator<Item = PageNo>) -> Bases {
        let base = |number| match self.page(number) {
            Some(page) => Some(Base::whole(number, page)),
            None => self.other_bases.as_ref()?.get(number),
        };
        let read = pages.into_iter().filter(|number| self.reads.contains(number.0));
        Bases(read.filter_map(|number| Some((number, base(number)?))).collect())
    }

    /// SQLite may go on with this page of its own commit.
    pub(crate) fn note_committed(&mut self, number: PageNo, page: Page) {
        self.other_bases.get_or_insert_default().note_committed(number, page);
    }

    /// Every page that has been read.
    pub fn reads(&self) -> &PageSet {
        &self.reads
    }

    /// Whether every page that was read is still at hand.
    pub fn is_short(&self) -> bool {
        self.kept.len() < MOST_KEPT
    }

    pub(crate) fn add(&mut self, number: PageNo, page: &Page) {
        if !self.reads.insert(number.0) {
            return;
        }
        if self.is_short() {
            self.kept.push((number, page.clone()));
        } else if let Some(bases) = &mut self.other_bases {
            bases.note_read(number, page);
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

    /// Lets go of the contents.
    pub(crate) fn into_reads(self) -> PageSet {
        self.reads
    }

    /// One that has these pages, and no contents.
    pub(crate) fn of_reads(reads: PageSet) -> Self {
        Self { reads, ..Self::default() }
    }

    /// Adds some pages, and lets go of any content that it has for them.
    pub(crate) fn renew(&mut self, pages: &PageSet) {
        self.reads |= pages;
        self.other_bases.iter_mut().for_each(|bases| bases.forget(pages));
        self.kept.retain(|(number, _)| !pages.contains(number.0));
    }

    /// Starts again from a commit, after which SQLite still holds these pages. It has written or freed the `changed` ones.
    pub(crate) fn keep(&mut self, pages: PageSet, changed: &PageSet) {
        let bases = self.other_bases.get_or_insert_default();
        let unchanged = self.kept.drain(..).filter(|(number, _)| !changed.contains(number.0));
        unchanged.for_each(|(number, page)| bases.note_read(number, &page));
        bases.forget(changed);
        self.reads = pages;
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
