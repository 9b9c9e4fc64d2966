//! The process's page cache.
//!
//! It holds each database's pages as of the newest version that the process has seen. Moving on to a newer
//! one removes or mends the pages that changed, which costs in proportion to the change.

use std::sync::Mutex;

use foldhash::HashMap;
use pagefold_format::{DatabaseId, Page, PageNo, Version};
use pagefold_protocol::transaction::{Changes, Fetched, Patch};
use quick_cache::Weighter;

use crate::lock;

/// A database, the generation of its entries, and a page.
type Key = (DatabaseId, u32, PageNo);

/// A page and the version that wrote it.
type Entry = (Version, Page);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Entry> for ByLength {
    fn weight(&self, _: &Key, (_, page): &Entry) -> u64 {
        page.len() as u64 + 100
    }
}

pub struct Cache(Mutex<State>);

struct State {
    pages: quick_cache::unsync::Cache<Key, Entry, ByLength, foldhash::fast::RandomState>,
    databases: HashMap<DatabaseId, Known>,
}

struct Known {
    version: Version,
    /// Raising it disowns all of the database's entries.
    generation: u32,
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        let pages = quick_cache::unsync::Cache::with(
            (bytes / 4096) as usize,
            bytes,
            ByLength,
            Default::default(),
            Default::default(),
        );
        Self(Mutex::new(State { pages, databases: HashMap::default() }))
    }

    /// The highest version of a database that this process has seen.
    pub fn seen(&self, database: DatabaseId) -> Option<Version> {
        lock(&self.0).databases.get(&database).map(|known| known.version)
    }

    /// Notes that a version has been seen, by a process that has no pages of the database yet.
    pub fn start_at(&self, database: DatabaseId, version: Version) {
        self.advance(database, &Changes { to: version, ..Changes::default() });
    }

    /// Moves on to a newer version, unless another thread already has.
    pub fn advance(&self, database: DatabaseId, changes: &Changes) {
        let State { pages, databases } = &mut *lock(&self.0);
        let known = databases.entry(database).or_insert(Known { version: changes.to, generation: 0 });
        if changes.to <= known.version {
            return;
        }
        let before = std::mem::replace(&mut known.version, changes.to);
        if changes.from.is_none_or(|from| from > before) {
            known.generation += 1;
            return;
        }
        let key = |page| (database, known.generation, page);
        for page in &changes.pages {
            pages.remove(&key(*page));
        }
        for Patch { page, version, delta } in changes.patches.iter().filter(|patch| patch.version > before) {
            match pages.peek(&key(*page)).map(|(_, content)| delta.apply(content)) {
                Some(Ok(content)) => drop(pages.replace(key(*page), (*version, content), true)),
                Some(Err(_)) => drop(pages.remove(&key(*page))),
                None => {}
            }
        }
    }

    /// A page as of a snapshot, and the version that wrote it.
    pub fn get(&self, database: DatabaseId, page: PageNo, snapshot: Version) -> Option<Entry> {
        let state = lock(&self.0);
        let known = state.databases.get(&database).filter(|known| snapshot <= known.version)?;
        state
            .pages
            .get(&(database, known.generation, page))
            .filter(|(written, _)| *written <= snapshot)
            .cloned()
    }

    /// Keeps a page, if it is right for the version that the cache is at.
    pub fn insert(&self, database: DatabaseId, page: PageNo, Fetched { written, until, content }: Fetched) {
        let State { pages, databases } = &mut *lock(&self.0);
        if let Some(known) =
            databases.get(&database).filter(|known| (written..=until).contains(&known.version))
        {
            pages.insert((database, known.generation, page), (written, content));
        }
    }
}
