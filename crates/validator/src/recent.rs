//! What the last commits changed, for finding stale reads.

use std::collections::VecDeque;

use foldhash::HashMap;
use pagefold_format::{PageNo, PageSet, Version};

/// More pages than this in one commit are kept as a set. Indexing millions would keep readers waiting.
const MOST_TO_INDEX: u64 = 16 * 1024;

/// Every commit after `horizon`. It can be rebuilt from the log, and forgetting it costs only time.
pub struct Recent {
    horizon: Version,
    /// The commits' pages, end to end.
    pages: VecDeque<PageNo>,
    /// How many of them each commit has.
    counts: VecDeque<usize>,
    written: HashMap<PageNo, Version>,
    /// The pages of very large commits, which all of the above leave out.
    bulk: VecDeque<(Version, PageSet)>,
}

impl Recent {
    pub fn new(horizon: Version) -> Self {
        let (pages, counts, written, bulk) = Default::default();
        Self { horizon, pages, counts, written, bulk }
    }

    pub fn horizon(&self) -> Version {
        self.horizon
    }

    pub fn head(&self) -> Version {
        Version(self.horizon.0 + self.counts.len() as u64)
    }

    /// Whether a commit after both `version` and the horizon changed the page.
    pub fn changed_after(&self, page: PageNo, version: Version) -> bool {
        self.written.get(&page).is_some_and(|written| *written > version)
            || self.bulk.iter().any(|(written, pages)| *written > version && pages.contains(page.0))
    }

    /// Those of `pages` that [`Recent::changed_after`] holds for. It goes through whichever list is the shorter.
    pub fn changed_among(&self, pages: &PageSet, version: Version) -> PageSet {
        let is_later = |written: &Version| *written > version;
        let mut changed: PageSet = if pages.len() <= self.written.len() as u64 {
            pages.iter().filter(|page| self.written.get(&PageNo(*page)).is_some_and(is_later)).collect()
        } else {
            let later = self.written.iter().filter(|(_, written)| is_later(written));
            later.map(|(page, _)| page.0).filter(|page| pages.contains(*page)).collect()
        };
        for (_, many) in self.bulk.iter().filter(|(written, _)| is_later(written)) {
            changed |= many & pages;
        }
        changed
    }

    /// Adds the next commit. A page is in only one of the two.
    pub fn push(&mut self, many: PageSet, pages: impl Iterator<Item = PageNo>) {
        let (version, start) = (self.head().next(), self.pages.len());
        self.pages.extend(pages);
        if many.len() > MOST_TO_INDEX {
            self.bulk.push_back((version, many));
        } else {
            self.pages.extend(many.iter().map(PageNo));
        }
        self.written.extend(self.pages.range(start..).map(|page| (*page, version)));
        self.counts.push_back(self.pages.len() - start);
    }

    /// Forgets commits, none after `saved`, until about `weight` pages are named.
    pub fn trim(&mut self, weight: usize, saved: Version) {
        while self.weight() > weight && self.horizon < saved {
            let Some(count) = self.counts.pop_front() else { break };
            self.horizon = self.horizon.next();
            self.bulk.retain(|(version, _)| *version > self.horizon);
            for page in self.pages.drain(..count) {
                if self.written.get(&page) == Some(&self.horizon) {
                    self.written.remove(&page);
                }
            }
        }
        if self.pages.capacity().max(self.counts.capacity()) > 4 * weight {
            self.shrink_to_fit();
        }
    }

    /// Forgets the oldest quarter, but keeps about `least` pages, and every commit after `saved`.
    pub fn forget_some(&mut self, least: usize, saved: Version) {
        self.trim(least.max(self.weight() * 3 / 4), saved);
        self.shrink_to_fit();
    }

    fn shrink_to_fit(&mut self) {
        self.written.shrink_to_fit();
        self.pages.shrink_to_fit();
        self.counts.shrink_to_fit();
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let in_bulk: usize = self.bulk.iter().map(|(_, pages)| pages.serialized_size()).sum();
        let lists = self.pages.len() * size_of::<PageNo>() + self.counts.len() * size_of::<usize>();
        // A hash table has about as much room again.
        lists + 2 * self.written.len() * size_of::<(PageNo, Version)>() + in_bulk
    }

    fn weight(&self) -> usize {
        let in_bulk: usize = self.bulk.iter().map(|(_, pages)| pages.len() as usize).sum();
        // A commit that changes no page still has its count.
        (self.pages.len() + in_bulk).max(self.counts.len())
    }
}
