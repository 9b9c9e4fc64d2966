//! The process's page cache.
//!
//! It holds each database's pages as of the newest version that the process has seen. Moving on to a newer
//! one removes or mends the pages that changed, which costs in proportion to the change.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::btree::Node;
use pagefold_format::{DatabaseId, Epoch, Page, PageNo, Version};
use pagefold_protocol::transaction::{Changes, Fetched, Patch, Snapshot};
use quick_cache::Weighter;

use crate::lock;
use crate::net::{Lineage, LineageId};

/// A history of a database, the generation of its entries, and a page.
type Key = (LineageId, u32, PageNo);

/// A page and the version that wrote it.
type Entry = (Version, Page);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Entry> for ByLength {
    fn weight(&self, _: &Key, (_, page): &Entry) -> u64 {
        page.len() as u64 + 100
    }
}

/// A page must be asked for twice to displace one that was, so a scan does not evict the working set.
type Pages = quick_cache::unsync::Cache<Key, Entry, ByLength, foldhash::fast::RandomState>;

pub struct Cache(Mutex<State>);

struct State {
    pages: Pages,
    databases: HashMap<LineageId, Known>,
}

#[derive(Default)]
struct Known {
    version: Version,
    /// Raising it disowns all of the database's entries.
    generation: u32,
    head: Option<Head>,
    /// [`Lineage::kept_from`] when this generation began.
    kept_from: Version,
    presence: Presence,
}

impl Known {
    fn disown_pages(&mut self) {
        (self.generation, self.presence) = (self.generation + 1, Presence::default());
    }
}

/// A bit for each page that the cache may have. Most pages that others change are not cached, and a search of the whole
/// cache for each would cost a miss in the processor's.
#[derive(Default)]
struct Presence(Vec<u64>);

impl Presence {
    /// Higher pages have no bit, and are always searched for.
    const MOST_WORDS: usize = 1 << 16;

    fn set(&mut self, page: PageNo) {
        let word = page.0 as usize / 64;
        if word < Self::MOST_WORDS {
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= 1 << (page.0 % 64);
        }
    }

    fn clear(&mut self, page: PageNo) {
        if let Some(word) = self.0.get_mut(page.0 as usize / 64) {
            *word &= !(1 << (page.0 % 64));
        }
    }

    fn is_set(&self, page: PageNo) -> bool {
        self.0.get(page.0 as usize / 64).is_some_and(|word| word & 1 << (page.0 % 64) != 0)
    }

    fn may_have(&self, page: PageNo) -> bool {
        self.is_set(page) || page.0 as usize / 64 >= Self::MOST_WORDS
    }
}

/// A snapshot that was the newest at some time after it was asked for.
#[derive(Clone, Copy)]
pub struct Head {
    pub snapshot: Snapshot,
    pub epoch: Epoch,
    pub asked: Moment,
}

/// A time, and how many commits to a database this process had made by then.
#[derive(Clone, Copy)]
pub struct Moment {
    time: Instant,
    commits: u64,
}

impl Moment {
    pub fn now(database: DatabaseId) -> Self {
        Self { time: Instant::now(), commits: commits(database).load(SeqCst) }
    }
}

/// Notes a commit of this process, which no later reader may miss, whichever client and cache it has.
pub fn count_commit(database: DatabaseId) {
    commits(database).fetch_add(1, SeqCst);
}

/// It needs no lock, which a fork could leave held. Databases that share a count only cost each other round trips.
fn commits(database: DatabaseId) -> &'static AtomicU64 {
    static COUNTS: [AtomicU64; 4093] = [const { AtomicU64::new(0) }; _];
    &COUNTS[database.0 as usize % COUNTS.len()]
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        let pages =
            Pages::with((bytes / 4096) as usize, bytes, ByLength, Default::default(), Default::default());
        Self(Mutex::new(State { pages, databases: HashMap::default() }))
    }

    /// The highest version of a database that this process has seen.
    pub fn seen(&self, lineage: &Lineage) -> Option<Version> {
        lock(&self.0).databases.get(&lineage.id).map(|known| known.version)
    }

    /// A snapshot that has all of this process's commits, and all others that are older than `staleness`.
    pub fn head(&self, lineage: &Lineage, staleness: Duration) -> Option<(Snapshot, Epoch)> {
        let state = lock(&self.0);
        let known = state.databases.get(&lineage.id)?;
        let Head { snapshot, epoch, asked } = known.head?;
        let now = Moment::now(lineage.database);
        (now.commits == asked.commits && now.time - asked.time <= staleness).then_some((snapshot, epoch))
    }

    /// Notes the newest snapshot, unless another thread has learned of a newer one.
    pub fn confirm(&self, lineage: &Lineage, head: Head) {
        if let Some(known) = lock(&self.0).databases.get_mut(&lineage.id)
            && known.head.is_none_or(|known| known.snapshot.version <= head.snapshot.version)
        {
            known.head = Some(head);
        }
    }

    /// Notes that a version has been seen, by a process that has no pages of the database yet.
    pub fn start_at(&self, lineage: &Lineage, version: Version) {
        self.advance(lineage, &Changes { to: version, ..Changes::default() });
    }

    /// Moves on to a newer version, unless another thread already has.
    pub fn advance(&self, lineage: &Lineage, changes: &Changes) {
        let State { pages, databases } = &mut *lock(&self.0);
        let known = databases.entry(lineage.id).or_insert(Known { version: changes.to, ..Known::default() });
        if known.kept_from < lineage.kept_from() {
            known.kept_from = lineage.kept_from();
            known.disown_pages();
        }
        if changes.to <= known.version {
            return;
        }
        let before = std::mem::replace(&mut known.version, changes.to);
        if changes.from.is_none_or(|from| from > before) {
            return known.disown_pages();
        }
        let key = |page| (lineage.id, known.generation, page);
        for &page in &changes.pages {
            if known.presence.may_have(page) {
                known.presence.clear(page);
                pages.remove(&key(page));
            }
        }
        let is_needed = |patch: &&Patch| patch.version > before && known.presence.may_have(patch.page);
        for Patch { page, version, delta } in changes.patches.iter().filter(is_needed) {
            let mended = pages.peek_mut(&key(*page)).map(|mut entry| {
                delta.apply_to_own(std::mem::take(&mut entry.1)).map(|content| *entry = (*version, content))
            });
            if let Some(Err(_)) = mended {
                pages.remove(&key(*page));
            }
        }
    }

    /// A page as of a snapshot, and the version that wrote it.
    pub fn get(&self, lineage: &Lineage, page: PageNo, snapshot: Version) -> Option<Entry> {
        self.find(lineage, page, snapshot, Pages::get)
    }

    /// The same, for a look that is no reason to keep the page.
    pub fn peek(&self, lineage: &Lineage, page: PageNo, snapshot: Version) -> Option<Entry> {
        self.find(lineage, page, snapshot, Pages::peek)
    }

    /// A tree's root and those of its children that are cached, which an owner need not send on its way to a row. A child may
    /// have been evicted since it was last asked for.
    pub fn upper_pages(&self, lineage: &Lineage, root: PageNo, snapshot: Version) -> Vec<PageNo> {
        let Some((_, page)) = self.peek(lineage, root, snapshot) else { return Vec::new() };
        let state = lock(&self.0);
        let presence = &state.databases[&lineage.id].presence;
        Node::guess(root, &page).children().filter(|child| presence.is_set(*child)).chain([root]).collect()
    }

    fn find(
        &self,
        lineage: &Lineage,
        page: PageNo,
        snapshot: Version,
        look: impl for<'a> FnOnce(&'a Pages, &Key) -> Option<&'a Entry>,
    ) -> Option<Entry> {
        let State { pages, databases } = &mut *lock(&self.0);
        let known = databases.get_mut(&lineage.id).filter(|known| {
            (known.kept_from..=known.version).contains(&snapshot) && known.presence.may_have(page)
        })?;
        let entry = look(pages, &(lineage.id, known.generation, page));
        if entry.is_none() {
            known.presence.clear(page);
        }
        entry.filter(|(written, _)| *written <= snapshot).cloned()
    }

    /// Keeps a page, if it is right for the version that the cache is at.
    pub fn insert(&self, lineage: &Lineage, page: PageNo, Fetched { written, until, content }: Fetched) {
        let State { pages, databases } = &mut *lock(&self.0);
        if let Some(known) =
            databases.get_mut(&lineage.id).filter(|known| (written..=until).contains(&known.version))
        {
            known.presence.set(page);
            pages.insert((lineage.id, known.generation, page), (written, content));
        }
    }
}
