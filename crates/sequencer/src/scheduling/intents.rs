//! Intents: who is using a page, and who is next.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::WriterId;
use super::line::Line;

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
        self.pages.insert(page, Intent { holder, line: Line::default() });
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
