//! Intents: who is using a page, and who is next.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::WriterId;
use super::line::Line;

/// The pages that are held.
#[derive(Default)]
pub struct Intents(HashMap<PageNo, Intent>);

struct Intent {
    holder: WriterId,
    line: Line,
}

impl Intents {
    pub fn holder(&self, page: PageNo) -> Option<WriterId> {
        self.0.get(&page).map(|intent| intent.holder)
    }

    /// Whether much of all the waiting is for this page.
    pub fn has_line(&self, page: PageNo) -> bool {
        let line = self.0.get(&page).map_or(0, |intent| intent.line.len());
        line > 0
            && line * pagefold_format::knob!("HEIR", 3) as usize
                >= self.0.values().map(|intent| intent.line.len()).sum()
    }

    /// Takes a page that nobody holds.
    pub fn take(&mut self, page: PageNo, holder: WriterId) {
        self.0.insert(page, Intent { holder, line: Line::default() });
    }

    /// Joins the line for a page that is held.
    pub fn queue(&mut self, page: PageNo, writer: WriterId, now: Instant, head_start: Duration) {
        self.0.entry(page).and_modify(|intent| intent.line.join(writer, now, head_start));
    }

    pub fn leave(&mut self, page: PageNo, writer: WriterId) {
        self.0.entry(page).and_modify(|intent| intent.line.leave(writer));
    }

    /// Hands a page to the next in line, or lets it go.
    pub fn pass_on(&mut self, page: PageNo) -> Option<WriterId> {
        let intent = self.0.get_mut(&page)?;
        let next = intent.line.next();
        match next {
            Some(next) => intent.holder = next,
            None => drop(self.0.remove(&page)),
        }
        next
    }
}
