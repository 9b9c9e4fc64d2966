//! Page locks: who is using a page, and who is next.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::WriterId;
use super::tuning::page_locks::{MOST_PIGGYBACKED_PAGES, MOST_WRITES};
use super::wait_queue::WaitQueue;

/// The pages that are held.
#[derive(Default)]
pub struct PageLocks {
    pages: HashMap<PageNo, PageLock>,
    /// The length of all lines together.
    waiting: usize,
}

struct PageLock {
    holder: WriterId,
    line: WaitQueue,
    /// What its last holder wrote, and which of those pages the one before wrote too.
    last_writes: Vec<PageNo>,
    piggybacked_pages: Vec<PageNo>,
}

impl PageLocks {
    pub fn holder(&self, page: PageNo) -> Option<WriterId> {
        self.pages.get(&page).map(|page_lock| page_lock.holder)
    }

    /// Whether a third or more of all who wait for a page wait for this one.
    pub fn is_bottleneck(&self, page: PageNo) -> bool {
        self.pages
            .get(&page)
            .is_some_and(|page_lock| !page_lock.line.is_empty() && 3 * page_lock.line.len() >= self.waiting)
    }

    /// Takes a page that nobody holds.
    pub fn take(&mut self, page: PageNo, holder: WriterId) {
        self.pages.insert(
            page,
            PageLock {
                holder,
                line: WaitQueue::default(),
                last_writes: Vec::new(),
                piggybacked_pages: Vec::new(),
            },
        );
    }

    /// Joins the line for a page that is held.
    pub fn queue(&mut self, page: PageNo, writer: WriterId, now: Instant, head_start: Duration) {
        self.pages.entry(page).and_modify(|page_lock| page_lock.line.join(writer, now, head_start));
        self.waiting += 1;
    }

    /// Leaves a line that the writer is in.
    pub fn leave(&mut self, page: PageNo, writer: WriterId) {
        self.pages.entry(page).and_modify(|page_lock| page_lock.line.leave(writer));
        self.waiting -= 1;
    }

    /// Notes what a page's holder has written.
    pub fn wrote(&mut self, page: PageNo, writes: &[PageNo]) {
        let is_telling = self.is_bottleneck(page) && writes.len() <= MOST_WRITES;
        let Some(page_lock) = self.pages.get_mut(&page) else { return };
        let writes = if is_telling { writes } else { &[] };
        let again = writes.iter().filter(|other| **other != page && page_lock.last_writes.contains(other));
        page_lock.piggybacked_pages = again.take(MOST_PIGGYBACKED_PAGES).copied().collect();
        page_lock.last_writes = writes.to_vec();
    }

    /// The other pages that a page's next holder will probably write, such as the last leaves of a table and
    /// its indexes.
    pub fn piggybacked_pages(&self, page: PageNo) -> &[PageNo] {
        self.pages.get(&page).map_or(&[], |page_lock| &page_lock.piggybacked_pages)
    }

    /// Hands a page to the next in line, or lets it go.
    pub fn pass_on(&mut self, page: PageNo) -> Option<WriterId> {
        let page_lock = self.pages.get_mut(&page)?;
        let next = page_lock.line.next();
        match next {
            Some(next) => (page_lock.holder, self.waiting) = (next, self.waiting - 1),
            None => drop(self.pages.remove(&page)),
        }
        next
    }
}
