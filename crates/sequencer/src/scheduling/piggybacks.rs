//! The other pages that a busy page's next holder will probably write, such as the last leaves of a table and its indexes.

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::tuning::page_locks::{MOST_PIGGYBACKED_PAGES, MOST_WRITES};

/// By the pages for which writers are waiting.
#[derive(Default)]
pub struct Piggybacks(HashMap<PageNo, History>);

#[derive(Default)]
struct History {
    last_writes: Vec<PageNo>,
    /// Those of them that the holder before wrote too.
    repeated: Vec<PageNo>,
}

impl Piggybacks {
    /// Notes what a page's holder has written.
    pub fn wrote(&mut self, page: PageNo, writes: &[PageNo]) {
        if writes.len() > MOST_WRITES {
            return self.forget(page);
        }
        let History { last_writes, repeated } = self.0.entry(page).or_default();
        let again = writes.iter().filter(|other| **other != page && last_writes.contains(other));
        *repeated = again.take(MOST_PIGGYBACKED_PAGES).copied().collect();
        *last_writes = writes.to_vec();
    }

    pub fn of(&self, page: PageNo) -> &[PageNo] {
        self.0.get(&page).map_or(&[], |history| &history.repeated)
    }

    pub fn forget(&mut self, page: PageNo) {
        self.0.remove(&page);
    }
}
