//! *The present* of a busy database that does not fit in memory: a local file of its current pages, by their numbers.
//! If there is no room for all of them, several share a slot, which has the last to have been missed or written.
//!
//! From the packs, a page takes a read in every layer that has changed it, and as many blocks to decompress. From here it takes one.
//!
//! The file is only a cache. Its *table* has each page's hash and the version that wrote it, and is *good through* one commit: each
//! page that it lists is as it was then. A reader lays the memtable's later revisions over that, so a commit never waits for the
//! file, and an owner and a follower use it alike. A `keeper` moves the table forward a few times a second. A page that fails its
//! hash is a miss. The file has no name, and ends with its keeper.
//!
//! journal/present.md has the figures, beside those of writing more images.

mod file;
mod keeper;
mod shelf;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use arc_swap::ArcSwapOption;
use pagefold_format::{DatabaseId, PageNo, Version};

use self::file::{Arrival, PresentFile};
use self::keeper::Keeper;
pub use self::shelf::Presents;
use crate::Versions;
use crate::cache::CacheGeneration;
use crate::revision::{Built, Chain};

/// A database gets a file once this many reads have had to go to the packs for want of memory.
const FEWEST_MISSES: u64 = 64;
/// One that takes less than this share of the memory for pages is left to that.
const SMALL_SHARE: u64 = 16;

/// What one database's [`Versions`] have of the present.
#[derive(Default)]
pub(crate) struct Present {
    home: OnceLock<(DatabaseId, Weak<Versions>)>,
    file: ArcSwapOption<PresentFile>,
    has_keeper: AtomicBool,
    /// The reads that have gone to the packs, since the file was last filled or given up.
    misses: AtomicU64,
}

impl Present {
    /// Lets some versions have a file.
    pub fn introduce(versions: Versions, id: DatabaseId) -> Arc<Versions> {
        let versions = Arc::new(versions);
        versions.present.home.get_or_init(|| (id, Arc::downgrade(&versions)));
        versions
    }

    /// Those of some pages that the file can give as of a version, in the same order.
    pub async fn read(versions: &Versions, pages: &[PageNo], version: Version) -> Vec<(PageNo, Built)> {
        let Some(file) = versions.present.file.load_full() else { return Vec::new() };
        file.asked.fetch_add(pages.len() as u64, Relaxed);
        read_from(&file, versions, pages, version).await
    }

    /// Takes the pages that a read has had to build from the packs, which it began to do in a `generation`.
    pub fn note_miss(
        versions: &Versions,
        built: &[(PageNo, Built)],
        as_of: Version,
        generation: CacheGeneration,
    ) {
        let (this, archive) = (&versions.present, &versions.archive);
        let (Some(presents), Some((id, home))) = (&archive.options.presents, this.home.get()) else { return };
        if let Some(file) = &*this.file.load() {
            this.misses.fetch_add(1, Relaxed);
            return file.offer(built.iter().cloned().map(|(page, built)| Arrival {
                page,
                built,
                as_of,
                generation,
            }));
        }
        let (size, memory) = (versions.head().shape.file_size(), archive.options.cache_bytes);
        let lacks_memory = size >= memory / SMALL_SHARE && (size > memory || archive.pages.is_full());
        let is_due = lacks_memory && this.misses.fetch_add(1, Relaxed) >= FEWEST_MISSES;
        if is_due && !this.has_keeper.swap(true, Relaxed) {
            tokio::spawn(Keeper::run(presents.clone(), *id, home.clone()));
        }
    }
}

async fn read_from(
    file: &Arc<PresentFile>,
    versions: &Versions,
    pages: &[PageNo],
    version: Version,
) -> Vec<(PageNo, Built)> {
    let (mut wanted, mut chains) = (Vec::new(), Vec::new());
    {
        let (state, table) = (versions.state.read(), file.table.read());
        let through = table.through.version;
        let is_known = version <= through || state.is_quiet_since(through);
        if table.generation != Some(state.cache_generation) || !state.has(version) || !is_known {
            return Vec::new();
        }
        for &page in pages {
            if let Some(entry) = table.get(page).filter(|it| it.written() <= version) {
                wanted.push((page, entry));
                chains.push(if version <= through {
                    Chain::default()
                } else {
                    state.memtable.chain(page, version, through)
                });
            }
        }
    }
    let found = file.read(&wanted).await;
    let complete = |(((page, _), base), chain): ((&(PageNo, _), Option<Built>), Chain)| {
        Some((*page, chain.build_over(base?).ok()??))
    };
    wanted.iter().zip(found).zip(chains).filter_map(complete).collect()
}
