//! What SQLite has worked from, kept apart from the snapshot so that the owner can tell if the two ever disagree.

use std::collections::BTreeMap;

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::conditions::Base;

/// The hashes of so many pages take about 10 MB.
const MOST_HASHED: usize = 1 << 18;
/// A connection remembers no more than this of the pages that it has committed beside an open cursor.
pub const MOST_COMMITTED: usize = 256;

/// The bases of the pages whose content a [`ReadSet`](crate::ReadSet) does not have at hand.
#[derive(Default)]
pub struct OtherBases {
    read: BTreeMap<PageNo, Base>,
    committed: BTreeMap<PageNo, Page>,
}

impl OtherBases {
    pub fn note_read(&mut self, number: PageNo, page: &Page) {
        if self.read.len() < MOST_HASHED {
            self.read.insert(number, Base::whole(number, page));
        }
    }

    pub fn note_committed(&mut self, number: PageNo, page: Page) {
        // An overflow page does not say how much of it is in use.
        let is_of_tree = matches!(Node::guess(number, &page).kind(), Kind::Leaf(_) | Kind::Interior(_));
        if is_of_tree && self.committed.len() < MOST_COMMITTED {
            self.committed.insert(number, page);
        }
    }

    pub fn forget(&mut self, pages: &PageSet) {
        for number in pages.iter().map(PageNo) {
            self.read.remove(&number);
            self.committed.remove(&number);
        }
    }

    pub fn get(&self, number: PageNo) -> Option<Base> {
        self.read.get(&number).copied().or_else(|| Some(Base::in_use(number, self.committed.get(&number)?)))
    }
}
