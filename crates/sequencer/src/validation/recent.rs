//! What the last commits changed: for finding stale reads, and for keeping clients' caches current.

use std::collections::VecDeque;

use foldhash::HashMap;
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::transaction::{Changes, Patch};

/// A client that is further behind than this gets no patches. It has probably lost those pages anyway.
const PATCH_REACH: u64 = 2048;

/// More pages than this in one commit are kept as a set. Indexing millions would keep readers waiting.
const MOST_TO_INDEX: u64 = 16 * 1024;

/// Every commit after `horizon`. It can be rebuilt from the log, and forgetting it costs only time.
pub struct Recent {
    horizon: Version,
    commits: VecDeque<Entry>,
    written: HashMap<PageNo, Version>,
    /// The pages of very large commits, which the two above leave out.
    bulk: VecDeque<(Version, PageSet)>,
    /// How many pages `commits` and `bulk` name.
    weight: usize,
}

struct Entry {
    pages: Vec<PageNo>,
    patches: Vec<Patch>,
}

impl Entry {
    fn all_pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.iter().copied().chain(self.patches.iter().map(|patch| patch.page))
    }
}

impl Recent {
    pub fn new(horizon: Version) -> Self {
        Self {
            horizon,
            commits: VecDeque::new(),
            written: HashMap::default(),
            bulk: VecDeque::new(),
            weight: 0,
        }
    }

    pub fn horizon(&self) -> Version {
        self.horizon
    }

    pub fn head(&self) -> Version {
        Version(self.horizon.0 + self.commits.len() as u64)
    }

    /// Whether a commit after both `version` and the horizon changed the page.
    pub fn changed_after(&self, page: PageNo, version: Version) -> bool {
        self.written.get(&page).is_some_and(|written| *written > version)
            || self.bulk.iter().any(|(written, pages)| *written > version && pages.contains(page.0))
    }

    /// Adds the next commit. A page is in only one of the three.
    pub fn push(&mut self, many: PageSet, mut pages: Vec<PageNo>, patches: Vec<Patch>) {
        if many.len() > MOST_TO_INDEX {
            self.weight += many.len() as usize;
            self.bulk.push_back((self.head().next(), many));
        } else {
            pages.extend(many.iter().map(PageNo));
        }
        let (version, entry) = (self.head().next(), Entry { pages, patches });
        self.written.extend(entry.all_pages().map(|page| (page, version)));
        self.weight += entry.pages.len() + entry.patches.len();
        self.commits.push_back(entry);
    }

    /// Forgets commits, none after `saved`, until about `weight` pages are named.
    pub fn trim(&mut self, weight: usize, saved: Version) {
        while self.weight > weight && self.horizon < saved {
            let Some(entry) = self.commits.pop_front() else { break };
            self.horizon = self.horizon.next();
            if self.bulk.front().is_some_and(|(version, _)| *version == self.horizon) {
                self.weight -= self.bulk.pop_front().map_or(0, |(_, pages)| pages.len() as usize);
            }
            for page in entry.all_pages() {
                self.weight -= 1;
                if !self.changed_after(page, self.horizon) {
                    self.written.remove(&page);
                }
            }
        }
        if self.written.capacity() > 4 * weight {
            self.written.shrink_to_fit();
            self.commits.shrink_to_fit();
        }
    }

    /// What a cache that is current at `from` must learn to be current at `to`, if that is remembered.
    pub fn changes(&self, from: Version, to: Version) -> Option<Changes> {
        let start = from.0.checked_sub(self.horizon.0)? as usize;
        if self.bulk.iter().any(|(version, _)| from < *version && *version <= to) {
            return None;
        }
        let count = to.0.saturating_sub(from.0);
        let (mut pages, mut patches) = (Vec::new(), Vec::new());
        for entry in self.commits.iter().skip(start).take(count as usize) {
            if count <= PATCH_REACH {
                pages.extend_from_slice(&entry.pages);
                patches.extend_from_slice(&entry.patches);
            } else {
                pages.extend(entry.all_pages());
            }
        }
        if count > PATCH_REACH {
            pages.sort_unstable();
            pages.dedup();
        }
        Some(Changes { from: Some(from), to, pages, patches })
    }
}
