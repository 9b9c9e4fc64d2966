//! One database's file of pages, and the table that vouches for them.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_store::files;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::shelf::Readers;
use crate::cache::CacheGeneration;
use crate::offload::offload;
use crate::revision::Built;
use crate::{Commit, Stored};

/// A disk that takes longer is no better than the pack store.
const SLOWEST_READ: Duration = Duration::from_millis(250);
/// Once so many of a batch's pages have been found to need the disk, the rest are taken to.
const MOST_TRIES: usize = 16;
/// To wake a thread costs more than to read a page, and one thread can have the disk work on all of these at once.
const PAGES_FOR_A_THREAD: usize = 128;
const MOST_ARRIVING_BYTES: usize = 16 << 20;
/// An entry has the weight of its page's deltas in these low bits, and the version above them.
const CHAIN_BITS: u32 = 16;
const CHAIN_UNIT: usize = 8;

pub(super) struct PresentFile {
    file: File,
    page_size: usize,
    /// Only the keeper adds to it.
    pub table: RwLock<Table>,
    /// The pages that readers have had to build, until the keeper comes by.
    arrivals: Mutex<Vec<Arrival>>,
    /// Whether it has been read since the keeper last looked.
    pub is_used: AtomicBool,
    /// Whether it has been taken away. It is held to write, so that nothing is written after that.
    is_void: Mutex<bool>,
    readers: Arc<Readers>,
}

pub(super) struct Arrival {
    pub page: PageNo,
    pub built: Built,
    pub as_of: Version,
    pub generation: CacheGeneration,
}

/// Each page that it has is as it was at `through`, or at a later version while the keeper is moving that forward.
pub(super) struct Table {
    pub through: Commit,
    /// That of the versions which have been found to have that commit.
    pub generation: Option<CacheGeneration>,
    /// By page number, from 1. There is room on the disk for so many.
    entries: Vec<Entry>,
    count: usize,
}

/// A page's hash, and its version with the weight of its deltas. Both are 0 for one that is not there.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Entry([u64; 2]);

impl Entry {
    fn of(page: PageNo, Built { stored, chain }: &Built) -> Option<Self> {
        let chain = chain.div_ceil(CHAIN_UNIT).min((1 << CHAIN_BITS) - 1) as u64;
        Some(Self([hash(page, &stored.page), stored.written.0.checked_mul(1 << CHAIN_BITS)? | chain]))
    }

    pub fn written(self) -> Version {
        Version(self.0[1] >> CHAIN_BITS)
    }

    /// The page, if these are its bytes.
    fn check(self, page: PageNo, bytes: Vec<u8>) -> Option<Built> {
        let chain = (self.0[1] % (1 << CHAIN_BITS)) as usize * CHAIN_UNIT;
        (hash(page, &bytes) == self.0[0])
            .then(|| Built { stored: Stored { written: self.written(), page: bytes.into() }, chain })
    }
}

fn hash(page: PageNo, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, page.0.into())
}

impl Table {
    pub fn get(&self, page: PageNo) -> Option<Entry> {
        self.entries.get((page.0 as usize).wrapping_sub(1)).copied().filter(|it| *it != Entry::default())
    }

    /// The highest page for which there is room.
    pub fn limit(&self) -> u32 {
        self.entries.len() as u32
    }

    fn set(&mut self, page: PageNo, new: Entry) {
        if let Some(entry) = self.entries.get_mut((page.0 as usize).wrapping_sub(1)) {
            let old = std::mem::replace(entry, new);
            self.count =
                self.count + usize::from(new != Entry::default()) - usize::from(old != Entry::default());
        }
    }
}

impl PresentFile {
    pub fn new(file: File, through: Commit, readers: Arc<Readers>) -> Self {
        let page_size = through.shape.page_size.bytes();
        let table = Table { through, generation: None, entries: Vec::new(), count: 0 }.into();
        let (arrivals, is_used, is_void) = Default::default();
        Self { file, page_size, table, arrivals, is_used, is_void, readers }
    }

    /// The bytes of the pages that it has, and of those for which it has room.
    pub fn bytes(&self) -> [u64; 2] {
        let table = self.table.read();
        [table.count, table.entries.len()].map(|pages| (pages * self.page_size) as u64)
    }

    pub fn offer(&self, pages: impl Iterator<Item = Arrival>) {
        let mut arrivals = self.arrivals.lock();
        let room = (MOST_ARRIVING_BYTES / self.page_size).saturating_sub(arrivals.len());
        arrivals.extend(pages.take(room));
    }

    pub fn take_arrivals(&self) -> Vec<Arrival> {
        std::mem::take(&mut self.arrivals.lock())
    }

    /// The pages for which some entries vouch, where they can be read and are still those.
    pub async fn read(self: &Arc<Self>, wanted: &[(PageNo, Entry)]) -> Vec<Option<Built>> {
        self.readers.count.fetch_add(wanted.len() as u64, Relaxed);
        let (mut found, mut slow) = (vec![None; wanted.len()], Vec::new());
        for (place, &(page, entry)) in wanted.iter().enumerate() {
            match (slow.len() < MOST_TRIES).then(|| self.read_one(page, entry, files::read_from_memory)) {
                Some(Ok(built)) => found[place] = built,
                _ => slow.push((place, page, entry)),
            }
            tokio::task::consume_budget().await;
        }
        let on_thread = |share: &[(usize, PageNo, Entry)]| {
            let (this, share) = (self.clone(), share.to_vec());
            timeout(SLOWEST_READ, async move {
                let permit = this.readers.threads.clone().acquire_owned().await;
                offload(move || (this.read_from_disk(share), permit).0).await
            })
        };
        let shares = slow.chunks(PAGES_FOR_A_THREAD);
        for (place, built) in join_all(shares.map(on_thread)).await.into_iter().flatten().flatten().flatten()
        {
            found[place] = built;
        }
        found
    }

    /// This blocks, but the disk hears of all the pages before the first is waited for.
    fn read_from_disk(&self, share: Vec<(usize, PageNo, Entry)>) -> Vec<(usize, Option<Built>)> {
        for (_, page, _) in share.iter().filter(|_| share.len() > 1) {
            _ = fadvise(
                &self.file,
                self.offset(page.0),
                NonZero::new(self.page_size as u64),
                Advice::WillNeed,
            );
        }
        let read =
            |(place, page, entry)| (place, self.read_one(page, entry, File::read_exact_at).ok().flatten());
        share.into_iter().map(read).collect()
    }

    fn read_one(
        &self,
        page: PageNo,
        entry: Entry,
        read: impl Fn(&File, &mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Option<Built>> {
        let mut bytes = vec![0; self.page_size];
        read(&self.file, &mut bytes, self.offset(page.0))?;
        let built = entry.check(page, bytes);
        if built.is_none()
            && let mut table = self.table.write()
            && table.get(page) == Some(entry)
        {
            table.set(page, Entry::default());
        }
        Ok(built)
    }

    fn offset(&self, page: u32) -> u64 {
        u64::from(page - 1) * self.page_size as u64
    }
}

/// These block.
impl PresentFile {
    fn unless_void<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let is_void = self.is_void.lock();
        if *is_void { Err(io::Error::other("it has been purged")) } else { work() }
    }

    /// Writes those of some pages, in rising order, for which there is room.
    pub fn write(&self, pages: &[(PageNo, Built)]) -> io::Result<()> {
        let limit = self.table.read().limit();
        let pages = &pages[..pages.partition_point(|(page, _)| page.0 <= limit)];
        for run in pages.chunk_by(|a, b| a.0.0 + 1 == b.0.0) {
            let bytes = Vec::from_iter(run.iter().map(|(_, built)| &built.stored.page[..])).concat();
            if bytes.len() != run.len() * self.page_size {
                return Err(io::Error::other("the page size has changed"));
            }
            self.unless_void(|| self.file.write_all_at(&bytes, self.offset(run[0].0.0)))?;
            let entries = Vec::from_iter(run.iter().map(|(page, built)| (*page, Entry::of(*page, built))));
            let mut table = self.table.write();
            entries.into_iter().for_each(|(page, entry)| table.set(page, entry.unwrap_or_default()));
        }
        Ok(())
    }

    /// Forgets some pages, and gives their room back.
    pub fn remove(&self, pages: &PageSet) {
        let limit = self.table.read().limit();
        let held = Vec::from_iter(
            pages.range(1..=limit.max(1)).filter(|it| self.table.read().get(PageNo(*it)).is_some()),
        );
        for run in held.chunk_by(|a, b| a + 1 == *b) {
            run.iter().for_each(|page| self.table.write().set(PageNo(*page), Entry::default()));
            let (flags, length) =
                (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, run.len() * self.page_size);
            _ = fallocate(&self.file, flags, self.offset(run[0]), length as u64);
        }
    }

    /// Has room for pages up to this one, and for no more.
    pub fn set_limit(&self, limit: u32) -> io::Result<()> {
        let mut table = self.table.write();
        let old = table.limit();
        (limit + 1..=old).for_each(|page| table.set(PageNo(page), Entry::default()));
        table.entries.resize(limit as usize, Entry::default());
        drop(table);
        if limit == old { Ok(()) } else { self.unless_void(|| self.file.set_len(self.offset(limit + 1))) }
    }

    /// Empties it for good.
    pub fn make_void(&self) -> io::Result<()> {
        *self.is_void.lock() = true;
        self.table.write().generation = None;
        self.file.set_len(0)
    }

    pub fn is_void(&self) -> bool {
        self.is_void.try_lock().is_some_and(|is_void| *is_void)
    }
}
