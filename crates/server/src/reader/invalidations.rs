//! What the last durable commits changed, for keeping clients' caches current.
//!
//! Nearly every answer carries a slice of it. So it has a lock of its own, which readers share, and the commits lie end to
//! end in two flat lists. What it has forgotten the history still knows, though without patches.

use std::collections::VecDeque;

use pagefold_format::btree::Node;
use pagefold_format::{Delta, Page, PageNo, Shape, Version, pages_above};
use pagefold_history::{Change, Commit, Record, SpinThenPark};
use pagefold_protocol::transaction::{Changes, Patch};
use parking_lot::RwLock;

/// How many changed pages are remembered while the database is in use, and how many in between.
const BUSY_MEMORY: usize = 128 * 1024;
const IDLE_MEMORY: usize = 512;
/// A patch that is longer than this weighs as several pages.
const PATCH_BYTES_IN_A_PAGE: usize = 64;

/// A longer delta of an interior page isn't sent to clients unasked.
const LONGEST_PATCH: usize = 1024;
/// A client that is further behind than this gets no patches. It has probably lost those pages anyway.
const PATCH_REACH: u64 = 2048;
/// Nor does one that would get more bytes of them than this.
const MOST_PATCH_BYTES: usize = 256 << 10;
/// A span with more changes than this is left to the history, which names each page once.
const MOST_TO_LIST: u64 = 16 * 1024;

/// Every commit from some version to the head.
pub struct Invalidations(SpinThenPark<RwLock<Lists>>);

struct Lists {
    /// The version before the first commit here.
    horizon: Version,
    /// That of the last.
    shape: Shape,
    pages: VecDeque<PageNo>,
    patches: VecDeque<Patch>,
    patch_bytes: usize,
    /// Where the lists stood at the horizon and after each commit, counting what has been forgotten.
    marks: VecDeque<Mark>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    pages: usize,
    patches: usize,
}

impl Invalidations {
    pub fn after(head: &Commit) -> Self {
        Self(SpinThenPark::new(RwLock::new(Lists::after(head))))
    }

    /// Adds the next commits, each with the new content of its pages in the order of its changes. A page that is left out is
    /// not patched.
    pub fn extend<'a>(&self, commits: impl Iterator<Item = (&'a Record, &'a Vec<(PageNo, Page)>)>) {
        let mut lists = self.0.write();
        commits.for_each(|(record, images)| lists.push(record, images));
        lists.trim(BUSY_MEMORY);
    }

    /// Gives back memory, for a database that has been idle a while.
    pub fn shrink(&self) {
        self.0.write().trim(IDLE_MEMORY);
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let Lists { pages, patches, patch_bytes, marks, .. } = &*self.0.read();
        let lists = pages.len() * size_of::<PageNo>() + marks.len() * size_of::<Mark>();
        lists + patches.len() * size_of::<Patch>() + patch_bytes
    }

    /// Forgets the oldest quarter, but keeps as much as an idle database does.
    pub fn forget_some(&self) {
        let mut lists = self.0.write();
        let weight = lists.weight() * 3 / 4;
        lists.trim(weight.max(IDLE_MEMORY));
        lists.shrink_to_fit();
    }

    /// What a cache that is current at `from` must learn to be current at `to`, if that is remembered.
    pub fn changes(&self, from: Version, to: Version) -> Option<Changes> {
        let lists = self.0.read();
        let place = |version: Version| lists.place(version.0.checked_sub(lists.horizon.0)? as usize);
        let (start, end) = (place(from)?, place(to.max(from))?);
        // The history can tell how many of them are different.
        if (end.pages - start.pages + end.patches - start.patches) as u64 > MOST_TO_LIST {
            return None;
        }
        let mut pages: Vec<_> = lists.pages.range(start.pages..end.pages).copied().collect();
        let patches = lists.patches.range(start.patches..end.patches);
        let patch_bytes = || patches.clone().map(|it| it.delta.as_bytes().len()).sum::<usize>();
        if to.0 <= from.0 + PATCH_REACH && patch_bytes() <= MOST_PATCH_BYTES {
            return Some(Changes { from: Some(from), to, pages, patches: patches.cloned().collect() });
        }
        pages.extend(patches.map(|patch| patch.page));
        drop(lists);
        pages.sort_unstable();
        pages.dedup();
        Some(Changes { from: Some(from), to, pages, patches: Vec::new() })
    }
}

impl Lists {
    fn after(head: &Commit) -> Self {
        let (pages, patches, marks) = (VecDeque::new(), VecDeque::new(), [Mark::default()].into());
        Self { horizon: head.version, shape: head.shape, pages, patches, patch_bytes: 0, marks }
    }

    fn push(&mut self, Record { commit, changes, staged, .. }: &Record, images: &[(PageNo, Page)]) {
        assert_eq!(commit.version.0, self.horizon.0 + self.marks.len() as u64, "commits come in order");
        let before = std::mem::replace(&mut self.shape, commit.shape);
        let staged = staged.as_ref().map(|staged| staged.pages());
        let dropped = before.page_count.saturating_sub(commit.shape.page_count);
        if before.page_size != commit.shape.page_size
            || u64::from(dropped) + staged.map_or(0, |pages| pages.len()) > MOST_TO_LIST
        {
            return *self = Self::after(commit);
        }
        let dropped = pages_above(commit.shape.page_count, before.page_count);
        self.pages.extend(dropped.iter().chain(staged.into_iter().flatten()).map(PageNo));
        let mut images = images.iter().peekable();
        for (page, change) in changes {
            match images
                .next_if(|(number, _)| number == page)
                .and_then(|(_, image)| patch_of(*page, change, image))
            {
                Some(delta) => {
                    self.patch_bytes += delta.as_bytes().len();
                    self.patches.push_back(Patch { page: *page, version: commit.version, delta });
                }
                None => self.pages.push_back(*page),
            }
        }
        let first = self.marks[0];
        self.marks.push_back(Mark {
            pages: first.pages + self.pages.len(),
            patches: first.patches + self.patches.len(),
        });
    }

    /// Forgets commits until about `weight` pages are named.
    fn trim(&mut self, weight: usize) {
        while self.weight() > weight
            && let Some(Mark { pages, patches }) = self.place(1)
        {
            self.horizon = self.horizon.next();
            self.marks.pop_front();
            self.pages.drain(..pages);
            self.patch_bytes -=
                self.patches.drain(..patches).map(|it| it.delta.as_bytes().len()).sum::<usize>();
        }
        if self.pages.capacity().max(self.patches.capacity()).max(self.marks.capacity()) > 4 * weight {
            self.shrink_to_fit();
        }
    }

    fn shrink_to_fit(&mut self) {
        self.pages.shrink_to_fit();
        self.patches.shrink_to_fit();
        self.marks.shrink_to_fit();
    }

    fn weight(&self) -> usize {
        let patches = self.patches.len().max(self.patch_bytes / PATCH_BYTES_IN_A_PAGE);
        // A commit that changes no page still has its mark.
        (self.pages.len() + patches).max(self.marks.len() - 1)
    }

    /// Where in the lists the first `count` commits end.
    fn place(&self, count: usize) -> Option<Mark> {
        let (first, mark) = (self.marks[0], self.marks.get(count)?);
        Some(Mark { pages: mark.pages - first.pages, patches: mark.patches - first.patches })
    }
}

/// The delta with which clients should mend a page, rather than forget it. It is right for any page, so a guess will do.
fn patch_of(page: PageNo, change: &Change, image: &Page) -> Option<Delta> {
    let Change::Delta(delta) = change else { return None };
    (delta.as_bytes().len() <= LONGEST_PATCH && Node::guess(page, image).is_interior()).then(|| delta.clone())
}

#[cfg(test)]
mod tests {
    use pagefold_format::PageSize;

    use super::*;

    const INTERIOR: u8 = 5;
    const LEAF: u8 = 13;

    fn commit(version: u64, page_count: u32) -> Commit {
        Commit {
            version: Version(version),
            shape: Shape { page_count, ..Shape::default() },
            ..Commit::default()
        }
    }

    /// Adds a commit that makes each of some pages one of a kind, and frees others.
    fn add(invalidations: &Invalidations, commit: Commit, written: &[(u32, u8)], freed: &[u32]) {
        let image = |(page, kind): &(u32, u8)| (PageNo(*page), Page::from(vec![*kind; 4096]));
        let images: Vec<_> = written.iter().map(image).collect();
        let changes = images.iter().map(|(page, image)| (*page, Change::Delta(Delta::between(image, image))));
        let changes = changes.chain(freed.iter().map(|page| (PageNo(*page), Change::Free))).collect();
        invalidations.extend(
            [(&Record { commit, changes, staged: None, author: Default::default() }, &images)].into_iter(),
        );
    }

    /// The pages to forget, and those to mend.
    fn between(invalidations: &Invalidations, from: u64, to: u64) -> Option<[Vec<u32>; 2]> {
        let Changes { pages, patches, .. } = invalidations.changes(Version(from), Version(to))?;
        Some([pages.iter().map(|page| page.0).collect(), patches.iter().map(|patch| patch.page.0).collect()])
    }

    #[test]
    fn a_cache_is_told_of_every_page_that_was_written_freed_or_cut_off() {
        let invalidations = Invalidations::after(&commit(7, 10));
        add(&invalidations, commit(8, 10), &[(2, INTERIOR), (3, LEAF)], &[4]);
        add(&invalidations, commit(9, 8), &[(5, LEAF)], &[]);
        assert_eq!(between(&invalidations, 7, 8), Some([vec![3, 4], vec![2]]));
        assert_eq!(between(&invalidations, 8, 9), Some([vec![9, 10, 5], vec![]]));
        assert_eq!((between(&invalidations, 6, 9), between(&invalidations, 9, 10)), (None, None));
    }

    #[test]
    fn it_says_nothing_of_a_span_that_it_has_not_listed_whole() {
        let invalidations = Invalidations::after(&commit(0, 1 << 30));
        add(&invalidations, commit(1, 10), &[], &[]);
        assert_eq!(between(&invalidations, 0, 1), None);
        let shape = Shape { page_size: PageSize::LARGEST, ..commit(2, 10).shape };
        add(&invalidations, Commit { shape, ..commit(2, 10) }, &[], &[]);
        assert_eq!(between(&invalidations, 1, 2), None);
        for version in 3..1000 {
            add(&invalidations, Commit { shape, ..commit(version, 10) }, &[(version as u32, LEAF)], &[]);
        }
        invalidations.shrink();
        assert_eq!(
            (between(&invalidations, 2, 999), between(&invalidations, 998, 999)),
            (None, Some([vec![999], vec![]]))
        );
    }
}
