//! The process's page cache.
//!
//! It holds each database's pages as of the newest version that the process has seen. Moving on to a newer
//! one removes the pages that changed, which costs in proportion to the change.

use std::collections::HashMap;
use std::sync::Mutex;

use pagefold_format::{DatabaseId, Page, PageNo, PageSet, Version};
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
    pages: quick_cache::unsync::Cache<Key, Entry, ByLength>,
    databases: HashMap<DatabaseId, Known>,
}

struct Known {
    version: Version,
    /// Raising it disowns all of the database's entries.
    generation: u32,
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        let pages = quick_cache::unsync::Cache::with_weighter((bytes / 4096) as usize, bytes, ByLength);
        Self(Mutex::new(State { pages, databases: HashMap::new() }))
    }

    /// The highest version of a database that this process has seen.
    pub fn seen(&self, database: DatabaseId) -> Option<Version> {
        lock(&self.0).databases.get(&database).map(|known| known.version)
    }

    /// Moves on to `version`, given the pages that changed since a version already seen, if that is known.
    pub fn advance(&self, database: DatabaseId, version: Version, changed: Option<&PageSet>) {
        let State { pages, databases } = &mut *lock(&self.0);
        let known = databases.entry(database).or_insert(Known { version, generation: 0 });
        if version <= known.version {
            return;
        }
        known.version = version;
        match changed.filter(|changed| changed.len() <= 16 * pages.len() as u64) {
            Some(changed) => changed
                .iter()
                .for_each(|page| drop(pages.remove(&(database, known.generation, PageNo(page))))),
            None => known.generation += 1,
        }
    }

    pub fn get(&self, database: DatabaseId, page: PageNo, snapshot: Version) -> Option<Page> {
        let state = lock(&self.0);
        let known = state.databases.get(&database).filter(|known| snapshot <= known.version)?;
        let (written, content) = state.pages.get(&(database, known.generation, page))?;
        (*written <= snapshot).then(|| content.clone())
    }

    /// Keeps a page that was read at `snapshot`, unless it may have changed since.
    pub fn insert(&self, database: DatabaseId, page: PageNo, snapshot: Version, entry: Entry) {
        let State { pages, databases } = &mut *lock(&self.0);
        if let Some(known) = databases.get(&database).filter(|known| known.version == snapshot) {
            pages.insert((database, known.generation, page), entry);
        }
    }
}
