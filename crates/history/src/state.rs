//! Where each of a database's versions is, and what happens in memory when a commit becomes durable.

mod ahead;

use std::sync::Arc;

use pagefold_format::{Page, PageNo, PageSet, Shape, Version, pages_above, truncate_set};

use self::ahead::GrowingMemtable;
use crate::cache::{CacheGeneration, PageCache};
use crate::extras::Backdated;
use crate::manifest::Manifest;
use crate::record::{CommitMetadata, Runs, flip};
use crate::replaced::Replaced;
use crate::revision::{Built, Revision};
use crate::steps::Steps;
use crate::witness::Disputes;
use crate::{Archive, Change, Commit, Record, Staged, Stored};

/// The memory that a page's place in the memtable's index takes.
const INDEX_WEIGHT: usize = 256;

/// Pages that enter the file unwritten take next to no memory, but each question about the memtable spends time on them.
pub(crate) const UNWRITTEN_PAGES_IN_A_BYTE: u64 = 16;

/// More of them than this in one commit start a segment, which keeps them as a set.
const MOST_UNWRITTEN_TO_INDEX: u64 = 256;

/// Taking more pages than this out of the cache one by one would keep readers waiting.
const MOST_PAGES_TO_FORGET: u64 = 32_768;

/// A copy of what nearly every request needs of the [`State`]. A busy database is appending for a fifth of the time, and
/// these readers need not wait for that.
pub(crate) struct PublishedHead {
    pub head: Commit,
    pub cache_generation: CacheGeneration,
    pub resized: Version,
    pub unfolded: u64,
    /// The version before the memtable's first.
    pub memtable_start: Version,
    /// The group whose cell has the new layers, unless that is the database's own.
    pub group_for_layers: Option<u16>,
}

/// Where every version is.
pub(crate) struct State {
    pub head: Commit,
    /// The head's free pages.
    pub free: Arc<PageSet>,
    pub memtable: GrowingMemtable,
    pub manifest: Arc<Manifest>,
    pub cache_generation: CacheGeneration,
    /// The last commit that replaced or dropped pages without a revision in the memtable for each.
    pub reshaped: Version,
    /// The page size has been the head's since this version at least.
    resized: Version,
    /// The weight of the segments that are not folded yet.
    pub unfolded: u64,
    /// What the log said of its commits' dates when it was read back.
    pub backdated: Option<Backdated>,
    pub steps: Option<Steps>,
    pub disputes: Option<Disputes>,
}

impl State {
    pub fn new(manifest: Arc<Manifest>, free: PageSet, cache_generation: CacheGeneration) -> Self {
        let head = manifest.folded;
        let memtable = GrowingMemtable::after(head.version);
        let (reshaped, resized) = (Version(0), head.version);
        Self {
            head,
            free: free.into(),
            memtable,
            manifest,
            cache_generation,
            reshaped,
            resized,
            unfolded: 0,
            backdated: None,
            steps: None,
            disputes: None,
        }
    }

    pub fn published_head(&self) -> Arc<PublishedHead> {
        Arc::new(PublishedHead {
            head: self.head,
            cache_generation: self.cache_generation,
            resized: self.resized,
            unfolded: self.unfolded,
            memtable_start: self.memtable.start(),
            group_for_layers: self.manifest.extras.cells.current,
        })
    }

    /// The version of the record after the head.
    pub fn next_version(&self) -> Version {
        let gap = self.manifest.extras.gaps.last().filter(|gap| gap.after == self.head.version);
        gap.map_or(self.head.version.next(), |gap| gap.resumes)
    }

    pub fn has(&self, version: Version) -> bool {
        (self.manifest.gc_horizon.version..=self.head.version).contains(&version)
    }

    /// Returns the weight that the record adds. An image that is left out is not cached; it may be left
    /// out only for a delta. The pages that it replaces stay in the cache only if it `has_readers`. An owner has them `replaced` too.
    pub fn append(
        &mut self,
        record: Record,
        mut images: Vec<(PageNo, Page)>,
        archive: &Archive,
        has_readers: bool,
        replaced: Option<&Replaced>,
    ) -> u64 {
        let (cache, segment_weight) = (&archive.pages, archive.segment_weight());
        let Record { commit, mut changes, mut staged, author } = record;
        assert_eq!(commit.version, self.next_version(), "records are appended in order");
        let (before, after) = (self.head.shape, commit.shape);
        let kept =
            if before.page_size == after.page_size { before.page_count.min(after.page_count) } else { 0 };

        // A few bytes can add or drop a billion pages, so nothing here may take a step for each of those.
        let mut unwritten = unwritten(kept, after, &changes, staged.as_ref());
        if unwritten.len() <= MOST_UNWRITTEN_TO_INDEX.min(segment_weight / INDEX_WEIGHT as u64) {
            changes.extend(std::mem::take(&mut unwritten).iter().map(|page| (PageNo(page), Change::Free)));
        }
        changes.sort_unstable_by_key(|(page, _)| *page);
        images.sort_unstable_by_key(|(page, _)| *page);
        if staged.is_some() || kept < before.page_count {
            self.forget_replaced(kept, staged.as_ref(), cache);
            self.reshaped = commit.version;
        }
        if before.page_size != after.page_size && commit.version > Version(1) {
            self.resized = commit.version;
        }
        let starts_segment = staged.is_some() || !unwritten.is_empty();
        if starts_segment {
            staged.iter_mut().for_each(|staged| staged.layer.date(&commit, &commit));
            self.memtable.seal();
            (self.memtable.open.staged, self.memtable.open.unwritten) = (staged.clone(), unwritten.clone());
        }
        if self.memtable.open.commits.is_empty() {
            self.memtable.open.free = self.free.clone();
        }

        let had_content = |page: PageNo| replaced.is_some() && page.0 <= kept && !self.free.contains(page.0);
        let had_content = Vec::from_iter(changes.iter().map(|(page, _)| had_content(*page)));
        let inline = changes.iter().map(|(page, _)| page.0);
        let (touched, flipped) = if starts_segment || kept < before.page_count {
            let mut pages = pages_above(kept, before.page_count) | &unwritten;
            staged.iter().for_each(|staged| pages |= staged.pages());
            pages.extend(inline);
            (Runs::of(&pages), self.replace_free(kept, after, &unwritten, staged.as_ref()))
        } else {
            (Runs::from_sorted(inline), PageSet::new())
        };
        let flipped = self.update_free(after, &changes, flipped);
        let metadata = CommitMetadata { commit, touched, flipped, author, proof: Default::default() };
        let mut weight = metadata.weight();
        if starts_segment {
            weight += (segment_weight + unwritten.len() / UNWRITTEN_PAGES_IN_A_BYTE) as usize;
        }
        self.memtable.open.commits.push(metadata);
        let mut prepared = self.memtable.take_prepared().map(Vec::into_iter);
        assert!(prepared.as_ref().is_none_or(|it| it.len() == changes.len()), "another record was prepared");
        let mut contents = Vec::new();
        for ((page, change), had_content) in changes.into_iter().zip(had_content) {
            let logged = change.weight();
            let (revision, old) = prepared.as_mut().and_then(Iterator::next).unwrap_or_else(|| {
                let image =
                    images.binary_search_by_key(&page, |(page, _)| *page).ok().map(|at| &images[at].1);
                revise(page, commit.version, change, image, (cache, self.cache_generation), has_readers)
            });
            contents.extend(had_content.then_some((page, old)));
            // A commit can free thousands of pages for a few bytes, so what indexes them has to count.
            let in_memory = if matches!(revision, Revision::Free) { INDEX_WEIGHT } else { revision.weight() };
            weight += in_memory.max(logged);
            self.memtable.open.pages.entry(page).or_default().push((commit.version, revision));
        }
        if let Some(replaced) = replaced {
            replaced.note(commit.version, contents);
        }
        self.memtable.open.weight += weight as u64;
        self.unfolded += weight as u64;
        self.head = commit;
        weight as u64
    }

    fn forget_replaced(&mut self, kept: u32, staged: Option<&Staged>, cache: &PageCache) {
        let mut replaced = staged.map(|staged| staged.pages().clone()).unwrap_or_default();
        replaced |= pages_above(kept, self.head.shape.page_count);
        truncate_set(&mut replaced, self.head.shape.page_count);
        if replaced.len() > MOST_PAGES_TO_FORGET {
            self.cache_generation = cache.new_cache_generation();
        } else {
            replaced.iter().for_each(|page| cache.forget_live(self.cache_generation, PageNo(page)));
        }
    }

    /// Applies to the free pages what a commit does in bulk, and returns those that joined or left them.
    fn replace_free(
        &mut self,
        kept: u32,
        shape: Shape,
        unwritten: &PageSet,
        staged: Option<&Staged>,
    ) -> PageSet {
        let mut free = PageSet::clone(&self.free);
        truncate_set(&mut free, kept);
        free |= unwritten;
        if let Some(staged) = staged {
            free -= staged.pages();
            free |= staged.freed();
        }
        truncate_set(&mut free, shape.page_count);
        free.remove(shape.page_size.lock_page().0);
        let flipped = &free ^ &*self.free;
        self.free = Arc::new(free);
        flipped
    }

    /// Applies its other changes, and returns all that it has flipped.
    fn update_free(&mut self, shape: Shape, changes: &[(PageNo, Change)], mut flipped: PageSet) -> Runs {
        for (PageNo(page), change) in changes {
            let is_in_file = *page <= shape.page_count && *page != shape.page_size.lock_page().0;
            if (*change == Change::Free && is_in_file) != self.free.contains(*page) {
                flip(Arc::make_mut(&mut self.free), *page);
                flip(&mut flipped, *page);
            }
        }
        Runs::of(&flipped)
    }
}

/// Updates the cache, and chooses how the change is kept. A delta whose chain is long, or of unknown
/// length, becomes an image here, where the page is at hand, so that fold never has to read one. It also gives the
/// content that the change replaces, if the cache had that.
fn revise(
    page: PageNo,
    version: Version,
    change: Change,
    image: Option<&Page>,
    (cache, generation): (&PageCache, CacheGeneration),
    has_readers: bool,
) -> (Revision, Option<Stored>) {
    let old = cache.live(generation, page);
    let (revision, chain) = match (change, image) {
        (Change::Free, _) => (Revision::Free, None),
        (Change::Delta(delta), None) => (Revision::Delta(delta), None),
        (Change::Delta(delta), Some(image)) => {
            let delta = Revision::Delta(delta);
            match old.as_ref().filter(|old| old.has_room_for(&delta)).map(|old| old.chain + delta.weight()) {
                Some(chain) => (delta, Some(chain)),
                None => (Revision::Image(image.clone()), Some(0)),
            }
        }
        (Change::Image(_), image) => {
            (Revision::Image(image.expect("an image comes expanded").clone()), Some(0))
        }
    };
    let replaced = old.as_ref().map(|old| old.stored.clone());
    // First, so that a reader finds it in one place or the other.
    if let Some(old) = old.filter(|_| has_readers) {
        cache.set_superseded(generation, page, version, old);
    }
    match image.cloned().zip(chain) {
        Some((image, chain)) => {
            cache.set_live(
                generation,
                page,
                Built { stored: Stored { written: version, page: image }, chain },
            );
        }
        None => cache.forget_live(generation, page),
    }
    (revision, replaced)
}

/// The pages that enter the file unwritten. They are recorded as free, which hides whatever they held before
/// the file last shrank. So a truncation needs no revisions at all.
fn unwritten(kept: u32, shape: Shape, changes: &[(PageNo, Change)], staged: Option<&Staged>) -> PageSet {
    let mut pages = pages_above(kept, shape.page_count);
    for (page, _) in changes {
        pages.remove(page.0);
    }
    if let Some(staged) = staged {
        pages -= staged.pages();
    }
    pages
}
