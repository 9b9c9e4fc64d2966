//! Intents: who is using a page, and who is next.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::WriterId;
use super::line::Line;
use super::tuning::intents::{MOST_COMPANIONS, MOST_WRITES};

/// The pages that are held.
#[derive(Default)]
pub struct Intents {
    pages: HashMap<PageNo, Intent>,
    /// The length of all lines together.
    waiting: usize,
}

struct Intent {
    holder: WriterId,
    line: Line,
    /// What its last holder wrote, and which of those pages the one before wrote too.
    last_writes: Vec<PageNo>,
    companions: Vec<PageNo>,
}

impl Intents {
    pub fn holder(&self, page: PageNo) -> Option<WriterId> {
        self.pages.get(&page).map(|intent| intent.holder)
    }

    /// Whether a third or more of all who wait for a page wait for this one.
    pub fn is_bottleneck(&self, page: PageNo) -> bool {
        self.pages
            .get(&page)
            .is_some_and(|intent| !intent.line.is_empty() && 3 * intent.line.len() >= self.waiting)
    }

    /// Takes a page that nobody holds.
    pub fn take(&mut self, page: PageNo, holder: WriterId) {
        self.pages.insert(
            page,
            Intent { holder, line: Line::default(), last_writes: Vec::new(), companions: Vec::new() },
        );
    }

    /// Joins the line for a page that is held.
    pub fn queue(&mut self, page: PageNo, writer: WriterId, now: Instant, head_start: Duration) {
        self.pages.entry(page).and_modify(|intent| intent.line.join(writer, now, head_start));
        self.waiting += 1;
    }

    /// Leaves a line that the writer is in.
    pub fn leave(&mut self, page: PageNo, writer: WriterId) {
        self.pages.entry(page).and_modify(|intent| intent.line.leave(writer));
        self.waiting -= 1;
    }

    /// Notes what a page's holder has written.
    pub fn wrote(&mut self, page: PageNo, writes: &[PageNo]) {
        let is_telling = self.is_bottleneck(page) && writes.len() <= MOST_WRITES;
        let Some(intent) = self.pages.get_mut(&page) else { return };
        let writes = if is_telling { writes } else { &[] };
        let again = writes.iter().filter(|other| **other != page && intent.last_writes.contains(other));
        intent.companions = again.take(MOST_COMPANIONS).copied().collect();
        intent.last_writes = writes.to_vec();
    }

    /// The other pages that a page's next holder will probably write, such as the last leaves of a table and
    /// its indexes.
    pub fn companions(&self, page: PageNo) -> &[PageNo] {
        self.pages.get(&page).map_or(&[], |intent| &intent.companions)
    }

    /// Hands a page to the next in line, or lets it go.
    pub fn pass_on(&mut self, page: PageNo) -> Option<WriterId> {
        let intent = self.pages.get_mut(&page)?;
        let next = intent.line.next();
        match next {
            Some(next) => (intent.holder, self.waiting) = (next, self.waiting - 1),
            None => drop(self.pages.remove(&page)),
        }
        next
    }
}
