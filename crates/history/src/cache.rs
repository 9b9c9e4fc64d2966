//! Whole pages in memory, shared by all of a server's databases.

use std::sync::atomic::{AtomicU64, Ordering};

use pagefold_format::{PageNo, Version};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::Stored;
use crate::revision::Built;

/// What an entry costs on top of its content.
const OVERHEAD: u64 = 160;
/// For caches that many threads add to at once.
pub(crate) const SHARDS: usize = 16;

/// One database's part of the cache. Moving to a new one forgets all of its pages at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CacheGeneration(u64);

/// Live pages and superseded ones are kept apart, or a busy page's past would push the rest out.
pub(crate) struct PageCache {
    /// Only ever a page's newest version.
    live: Bounded<(CacheGeneration, PageNo), Built>,
    /// By the version that replaced them.
    superseded: Bounded<(CacheGeneration, PageNo, Version), Built>,
    cache_generations: AtomicU64,
}

impl PageCache {
    pub fn new(bytes: u64) -> Self {
        Self {
            live: bounded(bytes / 8 * 7, 4096, 0.9, SHARDS),
            // These are wanted for a moment after they arrive and never again, which calls for a queue.
            superseded: bounded(bytes / 8, 4096, 0.05, SHARDS),
            cache_generations: AtomicU64::new(0),
        }
    }

    pub fn new_cache_generation(&self) -> CacheGeneration {
        CacheGeneration(self.cache_generations.fetch_add(1, Ordering::Relaxed))
    }

    pub fn live(&self, cache_generation: CacheGeneration, page: PageNo) -> Option<Built> {
        self.live.get(&(cache_generation, page))
    }

    /// The same, for a look that is no reason to keep the page.
    pub fn peek_live(&self, cache_generation: CacheGeneration, page: PageNo) -> Option<Built> {
        self.live.peek(&(cache_generation, page))
    }

    /// Whether a new page is about to push another out.
    pub fn is_full(&self) -> bool {
        self.live.weight() >= self.live.capacity() / 16 * 15
    }

    pub fn set_live(&self, cache_generation: CacheGeneration, page: PageNo, built: Built) {
        self.live.insert((cache_generation, page), built);
    }

    pub fn forget_live(&self, cache_generation: CacheGeneration, page: PageNo) {
        self.live.remove(&(cache_generation, page));
    }

    pub fn superseded(&self, cache_generation: CacheGeneration, page: PageNo, by: Version) -> Option<Stored> {
        self.superseded.get(&(cache_generation, page, by)).map(|built| built.stored)
    }

    pub fn set_superseded(&self, cache_generation: CacheGeneration, page: PageNo, by: Version, built: Built) {
        self.superseded.insert((cache_generation, page, by), built);
    }
}

/// A value that knows how much memory it takes.
pub(crate) trait Weighed {
    fn weight(&self) -> usize;
}

impl Weighed for Built {
    fn weight(&self) -> usize {
        self.stored.page.len()
    }
}

#[derive(Clone)]
pub(crate) struct ByWeight;

impl<K, V: Weighed> Weighter<K, V> for ByWeight {
    fn weight(&self, _: &K, value: &V) -> u64 {
        OVERHEAD + value.weight() as u64
    }
}

pub(crate) type Bounded<K, V> = Cache<K, V, ByWeight>;

/// `protected` is the share set aside for entries that have been asked for again. No entry is kept that outweighs
/// that share of one of the `shards`.
pub(crate) fn bounded<K, V>(bytes: u64, typical_weight: u64, protected: f64, shards: usize) -> Bounded<K, V>
where
    K: Eq + std::hash::Hash,
    V: Clone + Weighed,
{
    let options = OptionsBuilder::new()
        .weight_capacity(bytes)
        .estimated_items_capacity((bytes / typical_weight).max(1) as usize)
        .hot_allocation(protected)
        .shards(shards)
        .build()
        .expect("the options are complete");
    Cache::with_options(options, ByWeight, DefaultHashBuilder::default(), DefaultLifecycle::default())
}
