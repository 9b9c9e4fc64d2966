//! Copies of packs, or of their blocks, on the server's own disk.
//!
//! While there is room to spare, a pack that is read is copied whole. After that a miss adds only the blocks that it
//! fetched, unless its pack has far more than its share of the [`misses`]. To make room, the copy that has gone
//! longest without it is *thinned out* to the blocks that were read from it meanwhile.
//!
//! Packs never change, and every block is checked against a hash that comes from elsewhere. So the copies need no
//! checksums or fsync of their own: one that is missing, torn or damaged is a miss.

mod copy;
mod index;
mod misses;
#[cfg(test)]
mod tests;
mod tidy;

use std::collections::{HashMap, VecDeque};
use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use pagefold_store::{PackStore, space};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::copy::{Form, PackCopy};
use self::index::{DISK_BLOCK, Index, Turn};
use self::misses::Misses;
use crate::offload::offload;
use crate::{Error, Presents};

/// Warming up must leave most of the pack store's bandwidth to the reads that somebody waits for.
const PARALLEL_COPIES: usize = 4;
/// How many new packs may wait for a disk that has stalled, and how many bytes of blocks.
const PARALLEL_KEEPS: usize = 12;
const MOST_ARRIVING_BYTES: usize = 16 << 20;
const MOST_WAITING: usize = 1024;
/// A disk that hangs keeps each thread that touches it. So reads get no more than this many, and neither do writes.
const MOST_THREADS: usize = 64;
/// Blocks gather for this long, so that not every miss wakes a thread.
const GATHER: Duration = Duration::from_millis(20);
/// A disk that takes longer is no better than the pack store.
const SLOWEST_READ: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Whole packs are copied only while the cache is less full than this. Eviction keeps it fuller.
const SPARE_BELOW: f64 = 0.75;
/// A new pack that takes no more than this share of the cache is kept anyway. It is the top of its database's layers.
const SMALL_PACK: f64 = 1.0 / 64.0;
/// Each takes 16 bytes of memory.
const MOST_BLOCKS: usize = 4 << 20;
/// Unless it is told a size, the cache takes this share of what it has and what is free.
const SHARE_OF_DISK: f64 = 0.5;
/// It gives way so that a tenth of the disk, or this much, stays free for the stores that share it. They write less than
/// that between two looks.
const MOST_LEFT_FREE: u64 = 2 << 30;
const BLOCKS_SUFFIX: &str = ".blocks";

/// A folder of copies that stays within a size.
pub struct DiskCache {
    folder: PathBuf,
    size: Option<u64>,
    /// The part of that size which the files of the present have.
    lent: AtomicU64,
    /// What the disk allowed at the last write.
    capacity: AtomicU64,
    index: Mutex<Index>,
    /// Held to change a file, and before any other lock. Readers never take it.
    writing: Mutex<()>,
    arriving: Mutex<Arriving>,
    /// The packs that are being copied, or wait to be, and whether each is still wanted.
    wanted: Mutex<HashMap<String, bool>>,
    misses: Mutex<Misses>,
    copies: Semaphore,
    keeps: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
}

/// Blocks on their way to the disk: each pack's, with their offsets.
#[derive(Default)]
struct Arriving {
    blocks: VecDeque<(String, Vec<(u32, Bytes)>)>,
    bytes: usize,
    has_writer: bool,
}

/// What a copy has of some blocks, unchecked.
pub(crate) struct Copied {
    pub blocks: Vec<Option<Bytes>>,
    turn: Turn,
}

impl DiskCache {
    /// Uses a folder, and what an earlier run left in it. Without a size, it takes one from the disk.
    pub fn open(folder: PathBuf, size: impl Into<Option<u64>>) -> io::Result<Arc<Self>> {
        pagefold_store::files::create_folder(&folder)?;
        let mut index = Index::default();
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let Some((pack, form)) = copy_in(&entry) else { continue };
            if index.get(&pack).is_some() {
                fs::remove_file(entry.path())?;
            } else {
                index.insert(&pack, PackCopy::new(form, entry.metadata()?.len()));
            }
        }
        let cache = Self {
            folder,
            size: size.into(),
            lent: 0.into(),
            capacity: 0.into(),
            index: index.into(),
            writing: Mutex::default(),
            arriving: Mutex::default(),
            wanted: Mutex::default(),
            misses: Mutex::default(),
            copies: Semaphore::new(PARALLEL_COPIES),
            keeps: Semaphore::new(PARALLEL_KEEPS).into(),
            readers: Semaphore::new(MOST_THREADS).into(),
            writers: Semaphore::new(MOST_THREADS).into(),
        };
        // A purge tries again, and fails for it.
        _ = Presents::delete_leftovers(&cache.folder);
        cache.make_room(0);
        Ok(Arc::new(cache))
    }

    /// Where it is.
    pub fn folder(&self) -> &std::path::Path {
        &self.folder
    }

    /// The size that it has been told.
    pub(crate) fn size(&self) -> Option<u64> {
        self.size
    }

    /// Leaves this much of that to others, from its next write on.
    pub(crate) fn lend(&self, bytes: u64) {
        self.lent.store(bytes, Relaxed);
    }

    /// How many bytes it may hold at present.
    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    /// Whether it copies whole packs at present, and would still with this many bytes of them.
    pub(crate) fn keeps_whole(&self, bytes: u64) -> bool {
        self.has_spare_room() && (bytes as f64) < self.capacity() as f64 * SPARE_BELOW
    }

    /// Reads blocks of a pack, if it has any. Those that are read as a `use` stay for longer.
    pub(crate) async fn read(
        self: &Arc<Self>,
        pack: &str,
        blocks: &[Range<u32>],
        is_use: bool,
    ) -> Option<Copied> {
        if self.index.lock().get(pack)?.1.form == Form::Unread {
            let pack = pack.to_owned();
            timeout(SLOWEST_READ, self.write(move |this| this.list_blocks(&pack))).await.ok()?.ok()?;
        }
        let (turn, form, places) = self.index.lock().change(pack, |turn, copy| {
            (turn, copy.form, Vec::from_iter(blocks.iter().map(|block| copy.find(block, is_use))))
        })?;
        let ranges: Vec<_> = places.iter().flatten().cloned().collect();
        let file = (!ranges.is_empty()).then(|| self.file(pack, form))?;
        let found = match copy::read_from_memory(&file, &ranges) {
            Ok(found) => Ok(found),
            Err(_) => timeout(SLOWEST_READ, on_thread(&self.readers, move || copy::read(&file, &ranges)))
                .await
                .ok()?
                .ok()?,
        };
        // A failure is passed on as damage, so that the copy is made again.
        let mut found = found.unwrap_or_default().into_iter();
        let blocks = places.into_iter().map(|place| place.map(|_| found.next().unwrap_or_default()));
        Some(Copied { blocks: blocks.collect(), turn })
    }

    /// Deletes the copy that gave a wrong block, unless it was being written anew at the time.
    pub(crate) async fn distrust(self: &Arc<Self>, pack: &str, Copied { turn, .. }: Copied) {
        let pack = pack.to_owned();
        let remove = self.write(move |this| {
            let is_same = this.index.lock().get(&pack).is_some_and(|(now, _)| *now == turn);
            if is_same { this.remove(&pack) } else { Ok(()) }
        });
        _ = timeout(SLOWEST_READ, remove).await;
    }

    /// Deletes all that it has of some packs, and what is on its way.
    pub(crate) async fn forget(self: &Arc<Self>, packs: Vec<String>) -> Result<(), Error> {
        self.write(move |this| {
            packs.iter().try_for_each(|pack| {
                this.wanted.lock().entry(pack.clone()).and_modify(|is_wanted| *is_wanted = false);
                this.arriving.lock().blocks.retain(|(of, _)| of != pack);
                this.remove(pack)?;
                // The index has forgotten any file that the disk would not delete.
                [Form::Whole, Form::Blocks].into_iter().try_for_each(|form| this.remove_file(pack, form))
            })
        })
        .await
    }

    /// The packs of which it has something, or is about to.
    pub(crate) async fn packs(self: &Arc<Self>) -> Result<Vec<String>, Error> {
        self.write(|this| {
            let mut packs: Vec<_> = this.wanted.lock().keys().cloned().collect();
            packs.extend(this.arriving.lock().blocks.iter().map(|(pack, _)| pack.clone()));
            packs.extend(this.index.lock().packs().cloned());
            if this.folder.try_exists()? {
                for entry in fs::read_dir(&this.folder)? {
                    packs.extend(copy_in(&entry?).map(|(pack, _)| pack));
                }
            }
            Ok(packs)
        })
        .await
    }

    /// Copies a pack that has just been stored, unless the disk is slow or has better uses. The next cold read will
    /// need its root, and the next merge all of it.
    pub(crate) async fn keep(self: &Arc<Self>, pack: &str, content: Bytes) {
        let is_small = content.len() as f64 <= self.capacity() as f64 * SMALL_PACK;
        if (is_small || self.has_spare_room())
            && let Ok(permit) = self.keeps.clone().try_acquire_owned()
        {
            let pack = pack.to_owned();
            _ = timeout(SLOWEST_READ, self.write(move |this| (this.add_whole(&pack, &content), permit).0))
                .await;
        }
    }

    /// Takes blocks that a reader had to fetch, each with its offset, or else copies their whole pack in the background.
    pub(crate) fn offer(
        self: &Arc<Self>,
        pack: String,
        blocks: Vec<(u32, Bytes)>,
        store: &Arc<dyn PackStore>,
    ) {
        let is_busy = self.misses.lock().count(&pack, self.capacity());
        if (is_busy || self.has_spare_room()) && self.wanted.lock().len() < MOST_WAITING {
            if let Some(wish) = self.wish_for(&pack, is_busy) {
                tokio::spawn(wish.fulfil_patiently(store.clone()));
            }
            return;
        }
        let mut arriving = self.arriving.lock();
        if arriving.bytes < MOST_ARRIVING_BYTES {
            arriving.bytes += blocks.iter().map(|(_, block)| block.len()).sum::<usize>();
            arriving.blocks.push_back((pack, blocks));
        }
        if !std::mem::replace(&mut arriving.has_writer, true) {
            let this = self.clone();
            tokio::spawn(async move {
                sleep(GATHER).await;
                this.write(Self::add_arrivals).await
            });
        }
    }

    /// Copies a whole pack, even if others must give way, and waits for that.
    pub(crate) async fn fetch(self: &Arc<Self>, pack: &str, store: &dyn PackStore) -> Result<(), Error> {
        loop {
            match self.wish_for(pack, true) {
                Some(wish) => return wish.fulfil(store).await,
                None => sleep(GATHER).await,
            }
        }
    }

    /// Gives way, if others have filled the disk since the last write.
    pub(crate) async fn shrink(self: &Arc<Self>) -> Result<(), Error> {
        self.write(|this| {
            this.make_room(0);
            Ok(())
        })
        .await
    }

    fn wish_for(self: &Arc<Self>, pack: &str, may_evict: bool) -> Option<Wish> {
        let mut wanted = self.wanted.lock();
        (!wanted.contains_key(pack)).then(|| {
            wanted.insert(pack.into(), true);
            Wish { cache: self.clone(), pack: pack.into(), may_evict }
        })
    }

    /// The margin keeps a small cache, in which one eviction frees a large share, from going back to whole packs.
    fn has_spare_room(&self) -> bool {
        const LARGE_PACK: u64 = 9 << 20;
        let (bytes, capacity) = (self.index.lock().bytes, self.capacity());
        (bytes as f64) < capacity as f64 * SPARE_BELOW && bytes + LARGE_PACK <= capacity
    }

    async fn write<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let this = self.clone();
        let outcome = on_thread(&self.writers, move || {
            let _writing = this.writing.lock();
            work(&this)
        });
        outcome.await?.map_err(|error| Error::Unavailable(format!("the disk cache failed: {error}")))
    }

    fn file(&self, pack: &str, form: Form) -> PathBuf {
        self.folder.join(pack.replace('/', "+") + if form == Form::Whole { "" } else { BLOCKS_SUFFIX })
    }
}

/// These block, and their caller holds `writing`.
impl DiskCache {
    fn add_whole(&self, pack: &str, content: &[u8]) -> io::Result<()> {
        if !self.make_room(content.len() as u64) {
            return Ok(());
        }
        self.replace(pack, PackCopy::new(Form::Whole, content.len() as u64), content)
    }

    fn add_arrivals(&self) -> io::Result<()> {
        let Arriving { blocks, bytes, .. } = std::mem::take(&mut *self.arriving.lock());
        let files = DISK_BLOCK * blocks.len() as u64;
        if !self.make_room(bytes as u64 + files) {
            return Ok(());
        }
        blocks.into_iter().try_for_each(|(pack, blocks)| self.add_blocks(&pack, blocks))
    }

    fn add_blocks(&self, pack: &str, mut blocks: Vec<(u32, Bytes)>) -> io::Result<()> {
        self.list_blocks(pack)?;
        if self.index.lock().get(pack).is_none() {
            self.replace(pack, PackCopy::new(Form::Blocks, 0), &[])?;
        }
        let end = self.index.lock().change(pack, |_, copy| {
            blocks.retain(|(offset, _)| !copy.has(*offset));
            copy.file_length
        });
        let Some(end) = end.filter(|_| !blocks.is_empty()) else { return Ok(()) };
        let mut bytes = Vec::new();
        blocks.iter().for_each(|(offset, block)| copy::encode(&mut bytes, *offset, block));
        let file = OpenOptions::new().write(true).open(self.file(pack, Form::Blocks));
        file.and_then(|file| file.write_all_at(&bytes, end)).inspect_err(|_| _ = self.remove(pack))?;
        self.index.lock().change(pack, |_, copy| {
            blocks.iter().for_each(|(offset, block)| copy.push(*offset, block.len() as u32));
        });
        Ok(())
    }

    /// Finds the blocks in a file that an earlier run left.
    fn list_blocks(&self, pack: &str) -> io::Result<()> {
        if self.index.lock().get(pack).is_some_and(|(_, copy)| copy.form == Form::Unread) {
            let file = fs::read(self.file(pack, Form::Unread)).inspect_err(|_| _ = self.remove(pack))?;
            self.index.lock().change(pack, |_, copy| *copy = PackCopy::parse(&file));
        }
        Ok(())
    }

    /// Thins copies out until a file of this length fits, and says whether it does.
    fn make_room(&self, length: u64) -> bool {
        let capacity = self.measure_capacity();
        self.capacity.store(capacity, Relaxed);
        let fits = length + DISK_BLOCK <= capacity;
        let most = if fits { capacity - length - DISK_BLOCK } else { capacity };
        loop {
            let index = self.index.lock();
            let needs_bytes = index.bytes > most;
            let due = (needs_bytes || index.blocks > MOST_BLOCKS).then(|| index.first_in_line());
            drop(index);
            let Some((pack, copy)) = due.flatten() else { return fits };
            if self.thin_out(&pack, copy, needs_bytes).is_err() {
                _ = self.remove(&pack);
            }
        }
    }

    fn measure_capacity(&self) -> u64 {
        let size = self.size.map(|size| size.saturating_sub(self.lent.load(Relaxed)));
        let Some(disk) = space::of(&self.folder) else {
            return size.unwrap_or(self.capacity());
        };
        let available = disk.free + self.index.lock().bytes;
        let size = size.unwrap_or((available as f64 * SHARE_OF_DISK) as u64);
        size.min(available.saturating_sub((disk.size / 10).min(MOST_LEFT_FREE)))
    }

    fn thin_out(&self, pack: &str, mut old: PackCopy, needs_bytes: bool) -> io::Result<()> {
        old.blocks.retain(|held| held.is_used);
        let used: u64 = old.blocks.iter().map(|held| u64::from(held.length)).sum();
        if old.form == Form::Whole && (!needs_bytes || used > old.file_length / 4 * 3) {
            self.index.lock().insert(pack, PackCopy::new(Form::Whole, old.file_length));
            return Ok(());
        } else if used == 0 {
            return self.remove(pack);
        }
        let ranges: Vec<_> = old.blocks.iter().map(|held| held.at..held.at + held.length).collect();
        let (mut new, mut bytes) = (PackCopy::new(Form::Blocks, 0), Vec::new());
        for (held, block) in old.blocks.iter().zip(copy::read(&self.file(pack, old.form), &ranges)?) {
            copy::encode(&mut bytes, held.offset, &block);
            new.push(held.offset, held.length);
        }
        self.replace(pack, new, &bytes)
    }

    fn replace(&self, pack: &str, copy: PackCopy, content: &[u8]) -> io::Result<()> {
        self.remove(pack)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let file = self.file(pack, copy.form);
        fs::write(&file, content).inspect_err(|_| _ = fs::remove_file(&file))?;
        self.index.lock().insert(pack, copy);
        Ok(())
    }

    fn remove(&self, pack: &str) -> io::Result<()> {
        let Some(copy) = self.index.lock().remove(pack) else { return Ok(()) };
        self.remove_file(pack, copy.form)
    }

    fn remove_file(&self, pack: &str, form: Form) -> io::Result<()> {
        match fs::remove_file(self.file(pack, form)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

/// The pack of which a file is a copy, if it is one.
fn copy_in(file: &fs::DirEntry) -> Option<(String, Form)> {
    let name = file.file_name().to_string_lossy().replace('+', "/");
    let (pack, form) =
        name.strip_suffix(BLOCKS_SUFFIX).map_or((&*name, Form::Whole), |it| (it, Form::Unread));
    pack.ends_with(".pack").then(|| (pack.into(), form))
}

/// Does blocking work, which keeps one of `threads` even if nobody waits for it any more.
async fn on_thread<T: Send + 'static>(
    threads: &Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    let permit = threads.clone().acquire_owned().await;
    Ok(offload(move || (work(), permit).0).await?)
}

/// A whole pack that is to be copied. There is one at most for each.
struct Wish {
    cache: Arc<DiskCache>,
    pack: String,
    /// Whether it is wanted even if there is no room to spare.
    may_evict: bool,
}

impl Wish {
    async fn fulfil(&self, store: &dyn PackStore) -> Result<(), Error> {
        let (cache, pack) = (&self.cache, self.pack.clone());
        let _permit = cache.copies.acquire().await;
        let is_here = cache.index.lock().get(&pack).is_some_and(|(_, copy)| copy.form == Form::Whole);
        if is_here && self.may_evict {
            cache.index.lock().send_to_end(&pack);
        }
        if is_here || !(self.may_evict || cache.has_spare_room()) {
            return Ok(());
        }
        let content = match store.get(&pack).await {
            Err(pagefold_store::PackError::Missing(_)) => return Ok(()),
            content => content?,
        };
        let add = move |this: &DiskCache| {
            let is_wanted = this.wanted.lock().get(&pack) == Some(&true);
            if is_wanted { this.add_whole(&pack, &content) } else { Ok(()) }
        };
        cache.write(add).await
    }

    async fn fulfil_patiently(self, store: Arc<dyn PackStore>) {
        if let Err(error) = self.fulfil(&*store).await {
            tracing::warn!(pack = self.pack, %error, "a pack was not copied to the local disk");
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

impl Drop for Wish {
    fn drop(&mut self) {
        self.cache.wanted.lock().remove(&self.pack);
    }
}
