//! What SQLite does to the file during one statement, between two emptyings of its cache.

use std::cell::RefCell;

use pagefold_bytecode::{AccessSet, SizeBound};
use pagefold_format::btree::{Kind, Node};
use pagefold_format::tree::{self, Action, BTree, Change, Difference, Pages, Versions};
use pagefold_format::{Page, PageNo};
use pagefold_protocol::rows::RangeRead;

use super::change_log::BeforeImages;
use super::few_pages::FewPages;
use super::source::Source;
use crate::{Context, Event};

/// A statement that is running, and what its dry run has foretold.
pub struct StatementScope {
    pub fingerprint: u64,
    pub access_set: AccessSet,
    /// Its reads, with the digests of the snapshot's rows.
    pub ranges: Vec<RangeRead>,
    pub written_trees: Vec<BTree>,
    pub sequence_root: Option<PageNo>,
    /// Whether it is a write that gives rows.
    pub returns_rows: bool,
    /// How long its changes can be, if it is to get a predicate lock and that can be known.
    pub size: Option<SizeBound>,
    /// The pages that its dry run, its digests and its ids were read from.
    pub visited: FewPages,
    /// The generation of the transaction's pages before any mark was made for it.
    pub generation: u32,
    /// What takes the marks that were made for its rowid allocations out of the transaction's pages again.
    pub cleanup: Vec<Change>,
    pub pages: UsedPages,
}

/// The pages that SQLite has read or written.
#[derive(Default)]
pub struct UsedPages {
    all: Vec<PageNo>,
    numbers: FewPages,
    written: BeforeImages,
    written_numbers: FewPages,
}

/// The rows that a statement has changed.
pub struct Effect {
    pub changes: Vec<Change>,
    /// Whether it has put pages on SQLite's free list.
    pub has_freed: bool,
    /// The pages that it has freed, and those on the way to one that it has written.
    pub involved: Vec<PageNo>,
}

impl UsedPages {
    pub fn note_read(&mut self, number: PageNo) {
        if self.numbers.insert(number.0) {
            self.all.push(number);
        }
    }

    /// Notes the first write of a page.
    pub fn note_write(&mut self, number: PageNo, before: Option<Page>) {
        self.note_read(number);
        self.written.push((number, before));
        self.written_numbers.insert(number.0);
    }

    pub fn was_written(&self, number: PageNo) -> bool {
        self.written_numbers.contains(number.0)
    }

    pub fn into_before_images(self) -> BeforeImages {
        self.written
    }

    pub fn all(&self) -> &[PageNo] {
        &self.all
    }

    pub fn written_count(&self) -> usize {
        self.written.len()
    }

    pub fn has_writes(&self) -> bool {
        !self.written.is_empty()
    }

    fn contains(&self, number: PageNo) -> bool {
        self.numbers.contains(number.0)
    }
}

impl StatementScope {
    /// Whether it is being shown a row that does not exist.
    pub fn has_row_mark(&self) -> bool {
        self.cleanup.iter().any(|mark| mark.action == Action::Delete)
    }

    /// Leaves the rows that it has changed unlisted, for a transaction that is to go as pages. Only its sequences are
    /// still compared, since their marks have to be taken out.
    pub fn forget_rows(&mut self) {
        self.written_trees.retain(|tree| Some(tree.root) == self.sequence_root);
    }

    /// Tells whether a write that gives rows has had its connection to itself until it ended.
    pub fn report_conduct(&self, was_alone: bool, context: &mut dyn Context) {
        if self.returns_rows {
            context.observe(Event::Answered { statement: self.fingerprint, was_alone });
        }
    }

    /// Compares the pages before and after. `None` if that fails, or shows a change that was not foretold.
    ///
    /// `after` must fetch what it lacks: a key beside a change may have overflow pages that SQLite has not read.
    pub fn effect(&self, mut after: Source<'_>, highest: PageNo, longest_row: u64) -> Option<Effect> {
        let may_be_overflow = |(number, _): &(PageNo, _)| match after.own(*number) {
            Ok(page) => matches!(Node::new(*number, &page, highest).kind(), Kind::Overflow | Kind::Uncertain),
            Err(_) => true,
        };
        let wrote_overflow = self.pages.written.iter().any(may_be_overflow);
        let versions =
            BeforeAndAfter { pages: &self.pages, after: RefCell::new(after), wrote_overflow, longest_row };
        let mut difference = Difference::default();
        for tree in self.written_trees.iter().filter(|_| self.pages.has_writes()) {
            difference.add(tree, &versions).ok()?;
        }
        let Difference { mut changes, accounted, involved } = difference;
        for change in &mut changes {
            if Some(change.tree.root) == self.sequence_root {
                change.action = (change.action == Action::Update).then_some(Action::Raise)?;
            }
        }
        let has_freed = self.pages.written.iter().any(|(number, _)| !accounted.contains(number));
        changes.iter().all(|change| self.access_set.allows_change(change)).then_some(Effect {
            changes,
            has_freed,
            involved,
        })
    }
}

struct BeforeAndAfter<'a, 'b> {
    pages: &'a UsedPages,
    after: RefCell<Source<'b>>,
    wrote_overflow: bool,
    longest_row: u64,
}

impl Versions for BeforeAndAfter<'_, '_> {
    fn was_used(&self, number: PageNo) -> bool {
        self.pages.contains(number)
    }

    fn was_written(&self, number: PageNo) -> bool {
        self.pages.was_written(number)
    }

    fn may_have_written_overflow(&self) -> bool {
        self.wrote_overflow
    }

    fn longest_row(&self) -> u64 {
        self.longest_row
    }

    fn page(&self, number: PageNo, is_after: bool) -> Result<Page, tree::Error> {
        match self.pages.written.iter().find(|(other, _)| *other == number && !is_after) {
            Some((_, before)) => before.clone().ok_or(tree::Error::Missing(number)),
            None => self.after.borrow_mut().page(number),
        }
    }
}
