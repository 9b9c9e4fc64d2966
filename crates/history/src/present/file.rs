//! One database's file of pages, and the table that vouches for them.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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
/// Every change of the slots of a file that pages share empties it, so they stay within this share of the room.
const LEEWAY: u32 = 8;
/// An entry has the weight of its page's deltas in these units.
const CHAIN_UNIT: usize = 8;

pub(super) struct PresentFile {
    file: File,
    page_size: usize,
    /// Only the keeper adds to it.
    pub table: RwLock<Table>,
    /// The pages that readers have had to build, until the keeper comes by.
    arrivals: Mutex<Vec<Arrival>>,
    /// How many pages have been asked of it since the keeper last looked.
    pub asked: AtomicU64,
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
    /// One for each slot of the file. If the database has more pages, they go round the slots, and each has the last to have come.
    entries: Vec<Entry>,
    count: usize,
    page_count: u32,
}

/// What is in a slot. All is 0 for one that is empty.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub(super) struct Entry {
    hash: u64,
    written: u64,
    chain: u16,
    /// How often the page's number has gone round the slots.
    lap: u16,
}

impl Entry {
    fn of(page: PageNo, Built { stored, chain }: &Built) -> Self {
        let chain = chain.div_ceil(CHAIN_UNIT).try_into().unwrap_or(u16::MAX);
        Self { hash: hash(page, &stored.page), written: stored.written.0, chain, lap: 0 }
    }

    pub fn written(self) -> Version {
        Version(self.written)
    }

    /// The page, if these are its bytes.
    fn check(self, page: PageNo, bytes: Vec<u8>) -> Option<Built> {
        let chain = usize::from(self.chain) * CHAIN_UNIT;
        (hash(page, &bytes) == self.hash)
            .then(|| Built { stored: Stored { written: self.written(), page: bytes.into() }, chain })
    }
}

fn hash(page: PageNo, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, page.0.into())
}

impl Table {
    pub fn get(&self, page: PageNo) -> Option<Entry> {
        let (slot, lap) = self.place(page)?;
        Some(self.entries[slot]).filter(|it| *it != Entry::default() && it.lap == lap)
    }

    /// How many pages there is room for.
    pub fn slots(&self) -> u32 {
        self.entries.len() as u32
    }

    /// Whether each of the database's pages has a slot of its own.
    pub fn has_room_for_all(&self) -> bool {
        self.page_count <= self.slots()
    }

    /// A page's slot and lap.
    fn place(&self, page: PageNo) -> Option<(usize, u16)> {
        let before = page.0.checked_sub(1).filter(|it| *it < self.page_count)?;
        Some((before.checked_rem(self.slots())? as usize, (before / self.slots()).try_into().ok()?))
    }

    fn set(&mut self, page: PageNo, entry: Entry) {
        self.place(page).inspect(|&(slot, lap)| self.replace(slot, Entry { lap, ..entry }));
    }

    /// Says which slot a page has left.
    fn unset(&mut self, page: PageNo) -> Option<usize> {
        let (slot, _) = self.get(page).and(self.place(page))?;
        self.replace(slot, Entry::default());
        Some(slot)
    }

    fn replace(&mut self, slot: usize, new: Entry) {
        let old = std::mem::replace(&mut self.entries[slot], new);
        self.count = self.count + usize::from(new != Entry::default()) - usize::from(old != Entry::default());
    }

    fn truncate(&mut self, slots: u32) {
        let dropped = self.entries.drain((slots as usize).min(self.entries.len())..);
        self.count -= dropped.filter(|it| *it != Entry::default()).count();
    }
}

impl PresentFile {
    pub fn new(file: File, through: Commit, readers: Arc<Readers>) -> Self {
        let page_size = through.shape.page_size.bytes();
        let table = Table { through, generation: None, entries: Vec::new(), count: 0, page_count: 0 }.into();
        let (arrivals, asked, is_void) = Default::default();
        Self { file, page_size, table, arrivals, asked, is_void, readers }
    }

    /// The bytes of the pages that it has, and of those for which it has room.
    pub fn bytes(&self) -> [u64; 2] {
        let table = self.table.read();
        [table.count, table.entries.len()].map(|pages| (pages * self.page_size) as u64)
    }

    /// The bytes that others must leave to it. One that is never filled may stay nearly empty.
    pub fn claim(&self) -> u64 {
        let [held, room] = self.bytes();
        if self.table.read().has_room_for_all() { room } else { room.min(held + MOST_ARRIVING_BYTES as u64) }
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
            let length = NonZero::new(self.page_size as u64);
            self.offset_of(*page)
                .inspect(|offset| _ = fadvise(&self.file, *offset, length, Advice::WillNeed));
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
        let Some(offset) = self.offset_of(page) else { return Ok(None) };
        let mut bytes = vec![0; self.page_size];
        read(&self.file, &mut bytes, offset)?;
        let built = entry.check(page, bytes);
        if built.is_none()
            && let mut table = self.table.write()
            && table.get(page) == Some(entry)
        {
            table.unset(page);
        }
        Ok(built)
    }

    fn offset_of(&self, page: PageNo) -> Option<u64> {
        self.table.read().place(page).map(|(slot, _)| self.offset(slot))
    }

    fn offset(&self, slot: usize) -> u64 {
        (slot * self.page_size) as u64
    }
}

/// These block.
impl PresentFile {
    fn unless_void<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let is_void = self.is_void.lock();
        if *is_void { Err(io::Error::other("it has been purged")) } else { work() }
    }

    /// Writes some pages, which are in rising order.
    pub fn write(&self, pages: &[(PageNo, Built)]) -> io::Result<()> {
        let place = |page: &(PageNo, Built)| self.table.read().place(page.0).map(|(slot, _)| slot);
        let placed = Vec::from_iter(pages.iter().filter_map(|page| Some((place(page)?, page))));
        for run in placed.chunk_by(|a, b| a.0 + 1 == b.0) {
            let bytes = Vec::from_iter(run.iter().map(|(_, (_, built))| &built.stored.page[..])).concat();
            if bytes.len() != run.len() * self.page_size {
                return Err(io::Error::other("the page size has changed"));
            }
            self.unless_void(|| self.file.write_all_at(&bytes, self.offset(run[0].0)))?;
            let entries =
                Vec::from_iter(run.iter().map(|(_, (page, built))| (*page, Entry::of(*page, built))));
            let mut table = self.table.write();
            entries.into_iter().for_each(|(page, entry)| table.set(page, entry));
        }
        Ok(())
    }

    /// Forgets some pages, and gives their room back.
    pub fn remove(&self, pages: &PageSet) {
        let freed = Vec::from_iter(pages.iter().filter_map(|page| self.table.write().unset(PageNo(page))));
        for run in freed.chunk_by(|a, b| a + 1 == *b) {
            let (flags, length) =
                (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, run.len() * self.page_size);
            _ = fallocate(&self.file, flags, self.offset(run[0]), length as u64);
        }
    }

    /// Forgets all pages.
    pub fn clear(&self) -> io::Result<()> {
        let mut table = self.table.write();
        let slots = table.entries.len();
        (table.entries, table.count) = (vec![Entry::default(); slots], 0);
        drop(table);
        self.unless_void(|| self.file.set_len(0).and_then(|()| self.file.set_len(self.offset(slots))))
    }

    /// Has slots for a database of `page_count` pages, but no more than `room`.
    pub fn resize(&self, page_count: u32, room: u32) -> io::Result<()> {
        let (old, was_shared, has_shrunk) = {
            let table = self.table.read();
            (table.slots(), !table.has_room_for_all(), page_count < table.page_count)
        };
        let slots = match room {
            _ if page_count <= room => page_count,
            _ if (room - room / LEEWAY * 2..=room).contains(&old) => old,
            _ => room - room / LEEWAY,
        };
        if was_shared && (slots != old || has_shrunk) {
            self.clear()?;
        }
        let mut table = self.table.write();
        let is_same = table.slots() == slots;
        table.truncate(slots);
        table.entries.resize(slots as usize, Entry::default());
        table.page_count = page_count;
        drop(table);
        if is_same { Ok(()) } else { self.unless_void(|| self.file.set_len(self.offset(slots as usize))) }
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
