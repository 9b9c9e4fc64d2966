//! One database's versions, and what happens in memory when a commit becomes durable.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagefold_format::{DatabaseId, Epoch, Page, PageNo, PageSet, Shape, Version};
use pagefold_store::CommitStore;
use parking_lot::{Mutex, RwLock};

use crate::cache::{PageCache, Shelf};
use crate::claims::Claims;
use crate::keys::Keys;
use crate::manifest::{Manifest, Publisher};
use crate::pins::Pins;
use crate::record::{Footprint, Runs, flip};
use crate::revision::{Built, Revision};
use crate::tail::Tail;
use crate::time::Timeline;
use crate::upkeep::Upkeep;
use crate::{Archive, Change, Commit, Error, Pin, Pressure, Record, Staged, Stored};

/// The memory that a page's place in the tail's index takes.
const INDEX_WEIGHT: usize = 256;

/// Taking more pages than this out of the cache one by one would keep readers waiting.
const MOST_PAGES_TO_FORGET: u64 = 32_768;

/// One database's versions, as its owner sees them. It folds and collects until it is closed or dropped.
pub struct History {
    pub(crate) archive: Arc<Archive>,
    pub(crate) store: Arc<dyn CommitStore>,
    pub(crate) id: DatabaseId,
    pub(crate) epoch: Epoch,
    pub(crate) keys: Keys,
    /// The head when this epoch began.
    pub(crate) inherited: Version,
    /// Held for microseconds, and never across I/O.
    pub(crate) state: crate::Brief<RwLock<State>>,
    pub(crate) timeline: Mutex<Timeline>,
    pub(crate) publisher: tokio::sync::Mutex<Publisher>,
    pub(crate) pins: Arc<Pins>,
    pub(crate) claims: Arc<Claims>,
    pub(crate) upkeep: Upkeep,
}

/// What a database takes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// The layers in its manifest.
    pub layers: usize,
    /// The size of their packs, those shared with forks included.
    pub pack_bytes: u64,
    /// The commits that are only in the log.
    pub unfolded_commits: u64,
}

impl History {
    /// This owner's epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The newest durable commit.
    pub fn head(&self) -> Commit {
        self.state.read().head
    }

    /// Makes a durable record the head. `images` are the new contents of its changed pages.
    pub fn append(&self, record: Record, images: Vec<(PageNo, Page)>) {
        if record.staged.is_some() {
            self.claims.settle_offers(record.commit.version);
        }
        let mut state = self.state.write();
        let weight = state.append(record, images, &self.archive.pages);
        self.archive.unfolded.fetch_add(weight, Ordering::Relaxed);
        let limit = self.archive.options.fold_bytes;
        if state.unfolded == weight || (limit..limit + weight).contains(&state.unfolded) {
            self.upkeep.fold_soon();
        }
    }

    /// Keeps a version from being collected, if it has not been yet.
    pub fn pin(&self, version: Version) -> Result<Pin, Error> {
        self.pins.pin(version).ok_or_else(|| self.no_such_version(version))
    }

    /// How to treat the next commit.
    pub fn pressure(&self) -> Pressure {
        self.archive.pressure(self.state.read().unfolded)
    }

    /// How long a version stays open to users after it has been superseded.
    pub fn retention(&self) -> Duration {
        self.state.read().manifest.retention
    }

    /// What the database takes up.
    pub fn usage(&self) -> Usage {
        let state = self.state.read();
        Usage {
            layers: state.manifest.layers.len(),
            pack_bytes: state.manifest.layers.iter().map(|layer| layer.bytes).sum(),
            unfolded_commits: state.head.version.0 - state.manifest.folded.version.0,
        }
    }

    /// Stops the background work.
    pub fn close(&self) {
        self.upkeep.stop();
    }

    pub(crate) fn manifest(&self) -> Arc<Manifest> {
        self.state.read().manifest.clone()
    }

    pub(crate) fn no_such_version(&self, version: Version) -> Error {
        let (floor, head) = (self.pins.floor(), self.head().version);
        let why = if version > head { "is in the future" } else { "has expired" };
        Error::OutOfRange(format!("version {version} {why}; versions {floor} to {head} are kept"))
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.close();
        self.archive.unfolded.fetch_sub(self.state.read().unfolded, Ordering::Relaxed);
    }
}

/// Where every version is.
pub(crate) struct State {
    pub head: Commit,
    /// The head's free pages.
    pub free: Arc<PageSet>,
    pub tail: Tail,
    pub manifest: Arc<Manifest>,
    pub shelf: Shelf,
    /// The last commit that replaced or dropped pages without a revision in the tail for each.
    pub reshaped: Version,
    /// The weight of the segments that are not folded yet.
    pub unfolded: u64,
}

impl State {
    pub fn new(manifest: Arc<Manifest>, free: PageSet, shelf: Shelf) -> Self {
        let head = manifest.folded;
        let tail = Tail::after(head.version);
        Self { head, free: free.into(), tail, manifest, shelf, reshaped: Version(0), unfolded: 0 }
    }

    pub fn has(&self, version: Version) -> bool {
        (self.manifest.floor.version..=self.head.version).contains(&version)
    }

    /// Returns the weight that the record adds. An image that is left out is not cached; it may be left
    /// out only for a delta.
    pub fn append(&mut self, record: Record, mut images: Vec<(PageNo, Page)>, cache: &PageCache) -> u64 {
        let Record { commit, mut changes, mut staged } = record;
        assert_eq!(commit.version, self.head.version.next(), "records are appended in order");
        let (before, after) = (self.head.shape, commit.shape);
        let kept =
            if before.page_size == after.page_size { before.page_count.min(after.page_count) } else { 0 };

        changes.extend(
            unwritten(kept, after, &changes, staged.as_ref()).iter().map(|n| (PageNo(n), Change::Free)),
        );
        changes.sort_unstable_by_key(|(page, _)| *page);
        images.sort_unstable_by_key(|(page, _)| *page);
        if staged.is_some() || kept < before.page_count {
            self.forget_replaced(kept, staged.as_ref(), cache);
            self.reshaped = commit.version;
        }
        if let Some(staged) = &mut staged {
            staged.layer.date(&commit, &commit);
            self.tail.seal();
            self.tail.open.staged = Some(staged.clone());
        }
        if self.tail.open.commits.is_empty() {
            self.tail.open.free = self.free.clone();
        }

        let inline = changes.iter().map(|(page, _)| page.0);
        let touched = if self.reshaped == commit.version {
            let mut pages = staged.as_ref().map(|staged| staged.pages().clone()).unwrap_or_default();
            pages.insert_range(kept + 1..=before.page_count);
            pages.extend(inline);
            Runs::from_sorted(pages)
        } else {
            Runs::from_sorted(inline)
        };
        let flipped = self.update_free(kept, after, &changes, staged.as_ref());
        let mut weight = size_of::<Footprint>() + touched.weight() + flipped.weight();
        self.tail.open.commits.push(Footprint { commit, touched, flipped });
        for (page, change) in changes {
            let image = images.binary_search_by_key(&page, |(page, _)| *page).ok().map(|at| &images[at].1);
            let revision = self.revise(page, commit.version, change, image, cache);
            // A commit can free millions of pages for a few bytes, so what indexes them has to count.
            weight += if matches!(revision, Revision::Free) { INDEX_WEIGHT } else { revision.weight() };
            self.tail.open.pages.entry(page).or_default().push((commit.version, revision));
        }
        self.tail.open.weight += weight as u64;
        self.unfolded += weight as u64;
        self.head = commit;
        weight as u64
    }

    /// Updates the cache, and chooses how the change is kept. A delta whose chain is long, or of unknown
    /// length, becomes an image here, where the page is at hand, so that fold never has to read one.
    fn revise(
        &self,
        page: PageNo,
        version: Version,
        change: Change,
        image: Option<&Page>,
        cache: &PageCache,
    ) -> Revision {
        let old = cache.live(self.shelf, page);
        let (revision, chain) = match (change, image) {
            (Change::Free, _) => (Revision::Free, None),
            (Change::Delta(delta), None) => (Revision::Delta(delta), None),
            (Change::Delta(delta), Some(image)) => {
                let delta = Revision::Delta(delta);
                match old
                    .as_ref()
                    .filter(|old| old.has_room_for(&delta))
                    .map(|old| old.chain + delta.weight())
                {
                    Some(chain) => (delta, Some(chain)),
                    None => (Revision::Image(image.clone()), Some(0)),
                }
            }
            (Change::Image(_), image) => {
                (Revision::Image(image.expect("an image comes expanded").clone()), Some(0))
            }
        };
        match image.cloned().zip(chain) {
            Some((image, chain)) => {
                cache.set_live(
                    self.shelf,
                    page,
                    Built { stored: Stored { written: version, page: image }, chain },
                );
            }
            None => cache.forget_live(self.shelf, page),
        }
        if let Some(old) = old {
            cache.set_superseded(self.shelf, page, version, old);
        }
        revision
    }

    fn forget_replaced(&mut self, kept: u32, staged: Option<&Staged>, cache: &PageCache) {
        let mut replaced = staged.map(|staged| staged.pages().clone()).unwrap_or_default();
        replaced.insert_range(kept + 1..=self.head.shape.page_count);
        replaced.remove_range(self.head.shape.page_count + 1..);
        if replaced.len() > MOST_PAGES_TO_FORGET {
            self.shelf = cache.new_shelf();
        } else {
            replaced.iter().for_each(|page| cache.forget_live(self.shelf, PageNo(page)));
        }
    }

    fn update_free(
        &mut self,
        kept: u32,
        shape: Shape,
        changes: &[(PageNo, Change)],
        staged: Option<&Staged>,
    ) -> Runs {
        let dropped: Vec<u32> = self.free.range(kept + 1..).collect();
        let refilled = staged.map(|staged| staged.pages() & &*self.free).unwrap_or_default();
        let taken = dropped.into_iter().chain(refilled).map(|page| (page, false));
        let freed = staged.into_iter().flat_map(Staged::freed).map(|page| (page, true));
        let inline = changes.iter().map(|(page, change)| (page.0, *change == Change::Free));
        let mut flipped = PageSet::new();
        for (page, free) in taken.chain(freed).chain(inline) {
            let free = free && page <= shape.page_count && page != shape.page_size.lock_page().0;
            if free != self.free.contains(page) {
                flip(Arc::make_mut(&mut self.free), page);
                flip(&mut flipped, page);
            }
        }
        Runs::from_sorted(flipped)
    }
}

/// The pages that enter the file unwritten. Each gets a revision, which hides whatever it held before
/// the file last shrank. So a truncation needs no revisions at all.
fn unwritten(kept: u32, shape: Shape, changes: &[(PageNo, Change)], staged: Option<&Staged>) -> PageSet {
    let mut pages = PageSet::new();
    if kept < shape.page_count {
        pages.insert_range(kept + 1..=shape.page_count);
        for (page, _) in changes {
            pages.remove(page.0);
        }
        if let Some(staged) = staged {
            pages -= staged.pages();
        }
    }
    pages
}
