//! The pages that a transaction has fetched before SQLite asks for them. Only asking puts a page in the read set.

use foldhash::HashMap;
use pagefold_format::{Page, PageNo, Version};
use pagefold_protocol::transaction::Fetched;

/// Pages that were fetched early and are not read yet.
///
/// The process's cache has them too, if it will take them. They are read from here so that it does not mistake
/// a scan for pages in demand, and so that a small cache or an old snapshot can't lose them.
#[derive(Default)]
pub struct Ahead {
    pub prefetched: HashMap<PageNo, Fetched>,
    pub foreseen: HashMap<PageNo, Fetched>,
}

impl Ahead {
    pub fn get(&self, number: PageNo, snapshot: Version) -> Option<(Version, Page)> {
        let page = self.foreseen.get(&number).or_else(|| self.prefetched.get(&number));
        let page = page.filter(|page| (page.written..=page.until).contains(&snapshot))?;
        Some((page.written, page.content.clone()))
    }

    /// Says whether the page had been prefetched.
    pub fn remove(&mut self, number: PageNo) -> bool {
        self.foreseen.remove(&number);
        self.prefetched.remove(&number).is_some()
    }
}
