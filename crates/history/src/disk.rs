//! Copies of packs on the server's own disk.
//!
//! A pack is copied as it is stored. A read that misses is answered from the pack store at once, and its whole
//! pack is copied behind it. Packs never change, and every block is checked against a hash that comes from
//! elsewhere, so the copies need no checksums, index or fsync of their own: one that is missing, torn or damaged
//! is a miss.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagefold_store::PackStore;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::offload::offload;

/// Warming up must leave most of the pack store's bandwidth to the reads that somebody waits for.
const PARALLEL_COPIES: usize = 4;
/// How many new packs may wait for a disk that has stalled.
const PARALLEL_KEEPS: usize = 12;
const MOST_WAITING: usize = 1024;
/// A disk that takes longer is no better than the pack store.
const SLOWEST_READ: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
const TYPICAL_PACK: u64 = 256 << 10;
/// Even the smallest file takes up a block.
const DISK_BLOCK: u64 = 4096;

/// A folder of packs that stays within a size.
pub struct DiskCache {
    folder: PathBuf,
    /// Each file's length.
    files: Cache<PathBuf, u64, Files, DefaultHashBuilder, Files>,
    /// The packs that are being copied, or wait to be.
    wanted: Mutex<HashSet<String>>,
    copies: Semaphore,
    keeps: Arc<Semaphore>,
}

#[derive(Clone)]
struct Files;

impl Weighter<PathBuf, u64> for Files {
    fn weight(&self, _: &PathBuf, length: &u64) -> u64 {
        length + DISK_BLOCK
    }
}

impl Lifecycle<PathBuf, u64> for Files {
    /// Files are deleted once the cache's lock has been released.
    type RequestState = Vec<PathBuf>;

    fn begin_request(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Vec<PathBuf>, file: PathBuf, _: u64) {
        evicted.push(file);
    }

    fn end_request(&self, evicted: Vec<PathBuf>) {
        evicted.into_iter().for_each(|file| _ = fs::remove_file(file));
    }
}

impl DiskCache {
    /// Uses a folder, and the packs that an earlier run left in it.
    pub fn open(folder: PathBuf, bytes: u64) -> io::Result<Arc<Self>> {
        let options = OptionsBuilder::new()
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / TYPICAL_PACK).max(1) as usize)
            .hot_allocation(0.7)
            .shards(1)
            .build()
            .expect("the options are complete");
        let files = Cache::with_options(options, Files, DefaultHashBuilder::default(), Files);
        pagefold_store::files::create_folder(&folder)?;
        for entry in fs::read_dir(&folder)? {
            let file = entry?.path();
            if file.extension().is_some_and(|extension| extension == "pack") {
                files.insert(file.clone(), file.metadata()?.len());
            }
        }
        Ok(Arc::new(Self {
            folder,
            files,
            wanted: Mutex::default(),
            copies: Semaphore::new(PARALLEL_COPIES),
            keeps: Semaphore::new(PARALLEL_KEEPS).into(),
        }))
    }

    /// What the copy of a pack has in a range, unchecked. `None` if there is no copy to be had.
    pub(crate) async fn read(&self, pack: &str, range: Range<u64>) -> Option<Bytes> {
        let file = self.file(pack);
        self.files.get(&file)?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        if read_from_memory(&file, &mut bytes, range.start) == Ok(bytes.len()) {
            return Some(bytes.into());
        }
        let read = offload(move || {
            // A failure is passed on as damage, so that the copy is made again.
            File::open(file)
                .and_then(|file| file.read_exact_at(&mut bytes, range.start))
                .map_or(Vec::new(), |()| bytes)
        });
        timeout(SLOWEST_READ, read).await.ok()?.ok().map(Bytes::from)
    }

    /// Deletes the copy of a pack.
    pub(crate) fn forget(&self, pack: &str) {
        if let Some((file, _)) = self.files.remove(&self.file(pack)) {
            tokio::task::spawn_blocking(|| fs::remove_file(file));
        }
    }

    /// Copies a pack that has just been stored, unless the disk is slow. The next cold read will need its root,
    /// and the next merge all of it.
    pub(crate) async fn keep(self: &Arc<Self>, pack: &str, content: Bytes) {
        let Ok(permit) = self.keeps.clone().try_acquire_owned() else { return };
        let (this, file) = (self.clone(), self.file(pack));
        _ = timeout(SLOWEST_READ, offload(move || (this.write(file, &content), permit).0)).await;
    }

    /// Copies a pack in the background, unless it is here already.
    pub(crate) fn want(self: &Arc<Self>, pack: String, store: &Arc<dyn PackStore>) {
        let mut wanted = self.wanted.lock();
        if self.files.contains_key(&self.file(&pack))
            || wanted.len() >= MOST_WAITING
            || !wanted.insert(pack.clone())
        {
            return;
        }
        let (this, store) = (self.clone(), store.clone());
        tokio::spawn(async move {
            let _permit = this.copies.acquire().await;
            if let Err(error) = this.copy(&pack, &*store).await {
                tracing::warn!(pack, %error, "a pack was not copied to the local disk");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            this.wanted.lock().remove(&pack);
        });
    }

    /// The same, but it waits for the copy.
    pub(crate) async fn fetch(self: &Arc<Self>, pack: &str, store: &dyn PackStore) -> Result<(), Error> {
        let _permit = self.copies.acquire().await;
        self.copy(pack, store).await
    }

    pub(crate) fn capacity(&self) -> u64 {
        self.files.capacity()
    }

    async fn copy(self: &Arc<Self>, pack: &str, store: &dyn PackStore) -> Result<(), Error> {
        if self.files.contains_key(&self.file(pack)) {
            return Ok(());
        }
        let content = match store.get(pack).await {
            Err(pagefold_store::PackError::Missing(_)) => return Ok(()),
            content => content?,
        };
        let (this, file) = (self.clone(), self.file(pack));
        offload(move || this.write(file, &content))
            .await?
            .map_err(|error| Error::Unavailable(error.to_string()))
    }

    fn write(&self, file: PathBuf, content: &[u8]) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        fs::write(&file, content).inspect_err(|_| _ = fs::remove_file(&file))?;
        self.files.insert(file, content.len() as u64);
        Ok(())
    }

    fn file(&self, pack: &str) -> PathBuf {
        self.folder.join(pack.replace('/', "+"))
    }
}

/// Reads a file if the kernel can do so without waiting for the disk, which spares waking two threads.
fn read_from_memory(file: &Path, bytes: &mut [u8], offset: u64) -> rustix::io::Result<usize> {
    let file = openat2(CWD, file, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::CACHED)?;
    preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT)
}
