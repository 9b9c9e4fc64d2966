//! The contents that commits have replaced, which an owner holds until the prover has passed those commits.
//!
//! A digest needs them, and a commit has them at hand. A cache would not do: a prover that fell behind it would have to read the
//! packs, and so fall further behind, and fold with it.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::{Page, PageNo, Version};
use parking_lot::Mutex;

use crate::Stored;

/// A server holds this share of its cache's size besides, or else the least. One database may have half of that.
const SHARE_OF_CACHE: u64 = 8;
const LEAST_BYTES: u64 = 32 << 20;
/// Commits slow down once the prover has this many of their pages to read from the packs, and most at the second number.
const SLOW_AT: Range<u64> = 8192..49_152;
const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// One commit counts for no more, so that only a stream of them slows the others.
const MOST_FOR_A_COMMIT: u64 = 1024;

/// The memory that all of a server's databases have for this.
pub(crate) struct ReplacedRoom {
    limit: u64,
    used: AtomicU64,
}

impl ReplacedRoom {
    pub fn beside_cache(cache_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit: LEAST_BYTES.max(cache_bytes / SHARE_OF_CACHE), used: 0.into() })
    }
}

/// One database's part. It has the oldest content of each page that is still needed.
pub(crate) struct Replaced {
    room: Arc<ReplacedRoom>,
    held: Mutex<Held>,
    bytes: AtomicU64,
    /// The sum of [`Held::missed`].
    missed: AtomicU64,
}

#[derive(Default)]
struct Held {
    /// Each with versions in all of which it is the page's content.
    pages: HashMap<PageNo, (Range<Version>, Page)>,
    /// How many contents could not be held, for each commit that had any.
    missed: VecDeque<(Version, u64)>,
}

impl Replaced {
    pub fn new(room: Arc<ReplacedRoom>) -> Self {
        Self { room, held: Mutex::default(), bytes: 0.into(), missed: 0.into() }
    }

    /// Takes what a commit has replaced, as far as that is known. The caller holds the lock of the state.
    pub fn note(&self, by: Version, pages: Vec<(PageNo, Option<Stored>)>) {
        let (mut held, mut missed) = (self.held.lock(), 0);
        for (number, old) in pages {
            let Entry::Vacant(place) = held.pages.entry(number) else { continue };
            match old.filter(|old| self.take_room(&old.page)) {
                Some(old) => drop(place.insert((old.written..by, old.page))),
                None => missed = MOST_FOR_A_COMMIT.min(missed + 1),
            }
        }
        if missed > 0 {
            held.missed.push_back((by, missed));
            self.missed.fetch_add(missed, Relaxed);
        }
    }

    /// Moves out of `wanted` those pages whose content at a version is here.
    pub fn find(&self, wanted: &mut Vec<PageNo>, version: Version) -> Vec<(PageNo, Page)> {
        let (held, mut found) = (self.held.lock(), Vec::new());
        wanted.retain(|number| {
            let page = held.pages.get(number).filter(|(versions, _)| versions.contains(&version));
            page.map(|(_, page)| found.push((*number, page.clone()))).is_none()
        });
        found
    }

    /// Lets go of what the commits up to `version` have replaced, and takes contents as of then, each with the commit that has
    /// replaced it since. The caller holds the lock of the state.
    pub fn pass(&self, version: Version, contents: impl Iterator<Item = (PageNo, Page, Version)>) {
        let mut held = self.held.lock();
        for (_, (_, page)) in held.pages.extract_if(|_, (versions, _)| versions.end <= version) {
            self.free_room(page.len() as u64);
        }
        for (number, page, by) in contents {
            if !held.pages.contains_key(&number) && self.take_room(&page) {
                held.pages.insert(number, (version..by, page));
            }
        }
        let enough = 4 * held.pages.len() + 256;
        held.pages.shrink_to(enough);
        while let Some((_, count)) = held.missed.pop_front_if(|(by, _)| *by <= version) {
            self.missed.fetch_sub(count, Relaxed);
        }
    }

    /// Says that the prover can't read the packs, so that slower commits would not help it.
    pub fn note_outage(&self) {
        let mut held = self.held.lock();
        held.missed.clear();
        self.missed.store(0, Relaxed);
    }

    /// From 0, while it is empty, to 1.
    pub fn fullness(&self) -> f64 {
        let held = self.bytes.load(Relaxed) as f64 / (self.room.limit / 2) as f64;
        held.max(self.missed.load(Relaxed) as f64 / SLOW_AT.start as f64)
    }

    /// How long a commit must pause, if commits outrun the prover.
    pub fn delay(&self) -> Option<Duration> {
        let excess = self.missed.load(Relaxed).min(SLOW_AT.end).checked_sub(SLOW_AT.start)?;
        Some(LONGEST_DELAY.mul_f64((excess as f64 / (SLOW_AT.end - SLOW_AT.start) as f64).powi(2)))
    }

    fn take_room(&self, page: &Page) -> bool {
        let (ReplacedRoom { limit, used }, size) = (&*self.room, page.len() as u64);
        let has_room = self.bytes.load(Relaxed) + size <= limit / 2 && used.load(Relaxed) + size <= *limit;
        if has_room {
            used.fetch_add(size, Relaxed);
            self.bytes.fetch_add(size, Relaxed);
        }
        has_room
    }

    fn free_room(&self, size: u64) {
        self.room.used.fetch_sub(size, Relaxed);
        self.bytes.fetch_sub(size, Relaxed);
    }
}

impl Drop for Replaced {
    fn drop(&mut self) {
        self.free_room(self.bytes.load(Relaxed));
    }
}
