//! The process's page cache.
//!
//! It holds each database's pages as of the newest version that the process has seen. Moving on to a newer
//! one removes or mends the pages that changed, which costs in proportion to the change.
//!
//! Most leaves that a short transaction brings are changed by others before this process wants them again. So only so many are
//! kept *on trial*, until their next use, and each that is missed after it was dropped makes room for more. The cache thus takes
//! memory only as fast as that pays. journal/client-memory.md has the figures.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::btree::{Kind, Node};
use pagefold_format::{DatabaseId, Epoch, Page, PageNo, Version};
use pagefold_protocol::transaction::{Changes, Fetched, Patch, Snapshot};
use quick_cache::{Lifecycle, Weighter};

use crate::lock;
use crate::net::{Lineage, LineageId};

const FIRST_TRIALS: usize = 256;
const TRIALS_FOR_A_MISS: usize = 16;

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

/// Has an insertion return the keys that it has evicted or replaced.
#[derive(Clone)]
struct Evictions;

impl Lifecycle<Key, Entry> for Evictions {
    type RequestState = Vec<Key>;

    fn begin_request(&self) -> Vec<Key> {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Vec<Key>, key: Key, _: Entry) {
        evicted.push(key);
    }
}

/// A page must be asked for twice to displace one that was, so a scan does not evict the working set.
type Pages = quick_cache::unsync::Cache<Key, Entry, ByLength, foldhash::fast::RandomState, Evictions>;

pub struct Cache(Mutex<State>);

struct State {
    pages: Pages,
    databases: HashMap<LineageId, Known>,
    trials: Trials,
}

#[derive(Default)]
struct Known {
    version: Version,
    /// Raising it disowns all of the database's entries.
    generation: u32,
    head: Option<Head>,
    /// [`Lineage::kept_from`] when this generation began.
    kept_from: Version,
    /// A page that is not here is not cached. Most that others change are not, and this is quicker to search than all entries.
    presences: HashMap<PageNo, Presence>,
}

impl Known {
    fn disown_pages(&mut self) {
        (self.generation, self.presences) = (self.generation + 1, HashMap::default());
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Kept,
    /// A leaf that has not been used since it came.
    OnTrial,
    /// One that has been dropped for that, and has not changed since.
    Dropped,
}

/// The leaves that short transactions have brought, oldest first. Some have since been used or changed.
struct Trials {
    current: VecDeque<Key>,
    /// How many may be on trial at once.
    allowance: usize,
    dropped: VecDeque<Key>,
    /// About how many pages the whole cache holds.
    capacity: usize,
}

impl State {
    fn presences(&mut self, (lineage, generation, _): Key) -> Option<&mut HashMap<PageNo, Presence>> {
        self.databases.get_mut(&lineage).filter(|it| it.generation == generation).map(|it| &mut it.presences)
    }

    fn insert(&mut self, key @ (.., page): Key, entry: Entry, may_go_on_trial: bool) -> Option<()> {
        let may_go_on_trial = may_go_on_trial && self.trials.allowance < self.trials.capacity;
        let presences = self.presences(key)?;
        let before = presences.get(&page).copied();
        let is_on_trial = may_go_on_trial && before.is_none();
        presences.insert(page, if is_on_trial { Presence::OnTrial } else { Presence::Kept });
        if before == Some(Presence::Dropped) {
            self.trials.allowance += TRIALS_FOR_A_MISS;
        }
        for evicted in self.pages.insert_with_lifecycle(key, entry) {
            if evicted != key || !self.pages.contains_key(&key) {
                self.presences(evicted).map(|presences| presences.remove(&evicted.2));
            }
        }
        if is_on_trial {
            self.trials.current.push_back(key);
            self.end_oldest_trial();
        }
        Some(())
    }

    /// Does so if there are too many.
    fn end_oldest_trial(&mut self) -> Option<()> {
        let Trials { current, allowance, .. } = &mut self.trials;
        let key = (current.len() > *allowance).then(|| current.pop_front())??;
        *self.presences(key)?.get_mut(&key.2).filter(|it| **it == Presence::OnTrial)? = Presence::Dropped;
        self.pages.remove(&key);
        let Trials { dropped, capacity, .. } = &mut self.trials;
        dropped.push_back(key);
        let oldest = (dropped.len() > *capacity).then(|| dropped.pop_front())??;
        self.presences(oldest).filter(|it| it.get(&oldest.2) == Some(&Presence::Dropped))?.remove(&oldest.2);
        Some(())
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
        let capacity = (bytes / 4096) as usize;
        let pages = Pages::with(capacity, bytes, ByLength, Default::default(), Evictions);
        let trials =
            Trials { current: VecDeque::new(), allowance: FIRST_TRIALS, dropped: VecDeque::new(), capacity };
        Self(Mutex::new(State { pages, databases: HashMap::default(), trials }))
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
        let State { pages, databases, .. } = &mut *lock(&self.0);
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
            if known.presences.remove(&page).is_some() {
                pages.remove(&key(page));
            }
        }
        for Patch { page, version, delta } in &changes.patches {
            if *version <= before || !known.presences.contains_key(page) {
                continue;
            }
            let mended = pages.peek_mut(&key(*page)).map(|mut entry| {
                delta.apply_to_own(std::mem::take(&mut entry.1)).map(|content| *entry = (*version, content))
            });
            if let Some(Err(_)) = mended {
                known.presences.remove(page);
                pages.remove(&key(*page));
            }
        }
    }

    /// A page as of a snapshot, and the version that wrote it.
    pub fn get(&self, lineage: &Lineage, page: PageNo, snapshot: Version) -> Option<Entry> {
        self.find(lineage, page, snapshot, true)
    }

    /// The same, for a look that is no reason to keep the page.
    pub fn peek(&self, lineage: &Lineage, page: PageNo, snapshot: Version) -> Option<Entry> {
        self.find(lineage, page, snapshot, false)
    }

    /// A tree's root and those of its children that are cached, which an owner need not send on its way to a row.
    pub fn upper_pages(&self, lineage: &Lineage, root: PageNo, snapshot: Version) -> Vec<PageNo> {
        let Some((_, page)) = self.peek(lineage, root, snapshot) else { return Vec::new() };
        let state = lock(&self.0);
        let presences = &state.databases[&lineage.id].presences;
        let is_cached = |child: &PageNo| presences.get(child).is_some_and(|it| *it != Presence::Dropped);
        Node::guess(root, &page).children().filter(is_cached).chain([root]).collect()
    }

    /// How many databases the process has read.
    pub fn database_count(&self) -> usize {
        lock(&self.0).databases.len()
    }

    fn find(&self, lineage: &Lineage, page: PageNo, snapshot: Version, is_use: bool) -> Option<Entry> {
        let State { pages, databases, .. } = &mut *lock(&self.0);
        let known =
            databases.get_mut(&lineage.id).filter(|it| (it.kept_from..=it.version).contains(&snapshot))?;
        let presence = known.presences.get_mut(&page).filter(|it| **it != Presence::Dropped)?;
        let key = (lineage.id, known.generation, page);
        if is_use {
            *presence = Presence::Kept;
        }
        let entry = if is_use { pages.get(&key) } else { pages.peek(&key) };
        entry.filter(|(written, _)| *written <= snapshot).cloned()
    }

    /// Keeps a page, if it is right for the version that the cache is at. A leaf from a short transaction is put on trial.
    pub fn insert(&self, lineage: &Lineage, page: PageNo, fetched: Fetched, is_from_short: bool) {
        let Fetched { written, until, content } = fetched;
        let is_leaf = page != PageNo::FIRST && matches!(Node::guess(page, &content).kind(), Kind::Leaf(_));
        let mut state = lock(&self.0);
        if let Some(known) =
            state.databases.get(&lineage.id).filter(|it| (written..=until).contains(&it.version))
        {
            let key = (lineage.id, known.generation, page);
            state.insert(key, (written, content), is_from_short && is_leaf);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Version = Version(1);

    /// A cache with room for so many pages, and a database in it.
    fn cache_of(pages: u64) -> (Cache, std::sync::Arc<Lineage>) {
        let (cache, lineage) = (Cache::new(pages * 4196), Lineage::new(DatabaseId(1)));
        cache.start_at(&lineage, NOW);
        (cache, lineage)
    }

    /// Reads leaves in short transactions, and counts those that had to be fetched.
    fn misses(cache: &Cache, lineage: &Lineage, pages: impl Iterator<Item = u32>) -> usize {
        let leaf = Fetched { written: NOW, until: NOW, content: vec![13; 4096].into() };
        let missing = pages.map(PageNo).filter(|page| cache.get(lineage, *page, NOW).is_none());
        missing.inspect(|page| cache.insert(lineage, *page, leaf.clone(), true)).count()
    }

    #[test]
    fn leaves_that_are_read_once_take_little_memory_and_one_that_is_read_again_stays() {
        let (cache, lineage) = cache_of(5000);
        assert_eq!(misses(&cache, &lineage, [2, 2].into_iter().chain(3..20_000).chain([2])), 19_998);
        let state = lock(&cache.0);
        assert_eq!(state.pages.len(), FIRST_TRIALS + 1);
        assert!(state.databases[&lineage.id].presences.len() < 6000);
    }

    #[test]
    fn a_working_set_of_any_size_that_fits_comes_to_be_kept_for_few_more_misses() {
        let (cache, lineage) = cache_of(20_000);
        let hasher = foldhash::quality::FixedState::default();
        let draws =
            (0..200_000).map(|draw| 2 + (std::hash::BuildHasher::hash_one(&hasher, draw) % 10_000) as u32);
        let count = misses(&cache, &lineage, draws);
        assert!(count < 11_500, "{count}");
        assert_eq!(misses(&cache, &lineage, 2..10_002), 0);
    }

    #[test]
    fn what_is_known_of_pages_is_bounded_by_the_cache_and_not_by_their_numbers() {
        let (cache, lineage) = cache_of(100);
        misses(&cache, &lineage, (1..10_000).map(|page| page * 400));
        let state = lock(&cache.0);
        assert_eq!(state.databases[&lineage.id].presences.len(), state.pages.len());
    }
}
