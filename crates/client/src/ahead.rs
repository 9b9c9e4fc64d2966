//! The pages that a transaction has fetched before SQLite asks for them. Only asking puts a page in the read set.

use foldhash::HashMap;
use pagefold_format::{Page, PageNo, Version};
use pagefold_protocol::transaction::Fetched;

use crate::batches::Batches;
use crate::scouts::Scouts;

/// Pages that were fetched early and are not read yet.
///
/// The process's cache has them too, if it will take them. They are read from here so that it does not mistake
/// a scan for pages in demand, and so that a small cache or an old snapshot can't lose them.
#[derive(Default)]
pub struct Ahead {
    /// The newer ones and the older, each with whether it has been read.
    prefetched: [HashMap<PageNo, (Fetched, bool)>; 2],
    pub foreseen: HashMap<PageNo, Fetched>,
    /// Whether pages stay once they are read, since a scout has yet to come past them.
    pub keeps_read_pages: bool,
    /// How often the transaction has waited for the owner.
    pub requests: usize,
    pub batches: Batches,
    pub scouts: Scouts,
}

impl Ahead {
    pub fn get(&self, number: PageNo, snapshot: Version) -> Option<(Version, Page)> {
        let prefetched = || self.prefetched.iter().find_map(|pages| Some(&pages.get(&number)?.0));
        let page = self.foreseen.get(&number).or_else(prefetched);
        let page = page.filter(|page| (page.written..=page.until).contains(&snapshot))?;
        Some((page.written, page.content.clone()))
    }

    /// Keeps a page at least until `most` others have come.
    pub fn keep(&mut self, number: PageNo, fetched: Fetched, most: usize) {
        let [newer, older] = &mut self.prefetched;
        if newer.len() >= most {
            *older = std::mem::take(newer);
        }
        newer.insert(number, (fetched, false));
    }

    /// Says whether the page had been prefetched, and not read before.
    pub fn note_read(&mut self, number: PageNo) -> bool {
        self.foreseen.remove(&number);
        let was_read = self.prefetched.iter_mut().find_map(|pages| match self.keeps_read_pages {
            true => Some(std::mem::replace(&mut pages.get_mut(&number)?.1, true)),
            false => Some(pages.remove(&number)?.1),
        });
        was_read == Some(false)
    }
}
