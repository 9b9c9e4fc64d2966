//! What the last commits changed: for finding stale reads, and for keeping clients' caches current.

use std::collections::VecDeque;

use foldhash::HashMap;
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::transaction::{Changes, Patch};

/// A client that is further behind than this gets no patches. It has probably lost those pages anyway.
const PATCH_REACH: u64 = 2048;

/// More pages than this in one commit are kept as a set. Indexing millions would keep readers waiting.
const MOST_TO_INDEX: u64 = 16 * 1024;

/// A patch that is longer than this weighs as several pages.
const PATCH_BYTES_IN_A_PAGE: usize = 64;

/// Every commit after `horizon`. It can be rebuilt from the log, and forgetting it costs only time.
///
/// Nearly every answer to a client carries a slice of it, so the commits lie end to end in two flat lists.
pub struct Recent {
    horizon: Version,
    pages: VecDeque<PageNo>,
    patches: VecDeque<Patch>,
    patch_bytes: usize,
    /// Where the lists stood at the horizon and after each commit, counting what has been forgotten.
    marks: VecDeque<Mark>,
    written: HashMap<PageNo, Version>,
    /// The pages of very large commits, which all of the above leave out.
    bulk: VecDeque<(Version, PageSet)>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    pages: usize,
    patches: usize,
}

impl Recent {
    pub fn new(horizon: Version) -> Self {
        let (pages, patches, marks) = (VecDeque::new(), VecDeque::new(), [Mark::default()].into());
        Self {
            horizon,
            pages,
            patches,
            patch_bytes: 0,
            marks,
            written: HashMap::default(),
            bulk: VecDeque::new(),
        }
    }

    pub fn horizon(&self) -> Version {
        self.horizon
    }

    pub fn head(&self) -> Version {
        Version(self.horizon.0 + self.marks.len() as u64 - 1)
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

    /// Adds the next commit. A page is in only one of the three.
    pub fn push(&mut self, many: PageSet, mut pages: Vec<PageNo>, patches: Vec<Patch>) {
        let (version, first) = (self.head().next(), self.marks[0]);
        if many.len() > MOST_TO_INDEX {
            self.bulk.push_back((version, many));
        } else {
            pages.extend(many.iter().map(PageNo));
        }
        let changed = pages.iter().copied().chain(patches.iter().map(|patch| patch.page));
        self.written.extend(changed.map(|page| (page, version)));
        self.pages.extend(pages);
        self.patch_bytes += bytes_of(&patches);
        self.patches.extend(patches);
        self.marks.push_back(Mark {
            pages: first.pages + self.pages.len(),
            patches: first.patches + self.patches.len(),
        });
    }

    /// Forgets commits, none after `saved`, until about `weight` pages are named.
    pub fn trim(&mut self, weight: usize, saved: Version) {
        while self.weight() > weight && self.horizon < saved {
            let Some(Mark { pages, patches }) = self.place(1) else { break };
            self.horizon = self.horizon.next();
            self.marks.pop_front();
            self.patch_bytes -= bytes_of(self.patches.range(..patches));
            self.bulk.retain(|(version, _)| *version > self.horizon);
            for page in self.pages.drain(..pages).chain(self.patches.drain(..patches).map(|patch| patch.page))
            {
                if self.written.get(&page) == Some(&self.horizon) {
                    self.written.remove(&page);
                }
            }
        }
        if self.pages.capacity() > 4 * weight {
            self.written.shrink_to_fit();
            self.pages.shrink_to_fit();
            self.patches.shrink_to_fit();
            self.marks.shrink_to_fit();
        }
    }

    /// What a cache that is current at `from` must learn to be current at `to`, if that is remembered.
    pub fn changes(&self, from: Version, to: Version) -> Option<Changes> {
        if self.bulk.iter().any(|(version, _)| from < *version && *version <= to) {
            return None;
        }
        let place = |version: Version| self.place(version.0.checked_sub(self.horizon.0)? as usize);
        let (start, end) = (place(from)?, place(to.max(from))?);
        let mut pages: Vec<_> = self.pages.range(start.pages..end.pages).copied().collect();
        let mut patches = self.patches.range(start.patches..end.patches);
        if to.0 > from.0 + PATCH_REACH {
            pages.extend(patches.by_ref().map(|patch| patch.page));
            pages.sort_unstable();
            pages.dedup();
        }
        Some(Changes { from: Some(from), to, pages, patches: patches.cloned().collect() })
    }

    fn weight(&self) -> usize {
        let in_bulk: usize = self.bulk.iter().map(|(_, pages)| pages.len() as usize).sum();
        let patches = self.patches.len().max(self.patch_bytes / PATCH_BYTES_IN_A_PAGE);
        // A commit that changes no page still has its mark.
        (self.pages.len() + patches + in_bulk).max(self.marks.len() - 1)
    }

    /// Where in the lists the first `count` commits end.
    fn place(&self, count: usize) -> Option<Mark> {
        let (first, mark) = (self.marks[0], self.marks.get(count)?);
        Some(Mark { pages: mark.pages - first.pages, patches: mark.patches - first.patches })
    }
}

fn bytes_of<'a>(patches: impl IntoIterator<Item = &'a Patch>) -> usize {
    patches.into_iter().map(|patch| patch.delta.as_bytes().len()).sum()
}
