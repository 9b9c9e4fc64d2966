//! All of one server's files of the present: where they are, how much room each gets, and when they go.
//!
//! A file has no name, so it goes with its process however that ends, and no purge has to find it afterwards.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagefold_format::DatabaseId;
use pagefold_store::{files, space};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tokio::sync::Semaphore;

use super::file::PresentFile;
use crate::{Commit, DiskCache};

/// Where release 0.2.0 kept files with names, within a disk cache's folder.
const OLD_FOLDER: &str = "present";
const MOST_FILES: usize = 128;
/// A disk that hangs keeps each thread that touches it.
const MOST_THREADS: usize = 64;
/// After a restart every file is empty, and all at once would take the pack store from the requests.
const MOST_FILLING: usize = 2;
/// They take up to this share of a disk cache that has been given a size, and else half of what they have and what is free.
const SHARE_OF_CACHE: f64 = 0.75;
/// They give way so that a tenth of the disk, or this much, stays free.
const MOST_LEFT_FREE: u64 = 4 << 30;
/// A table takes 20 bytes of memory for each page, so this keeps all of them to a third of the memory for pages of 4 KiB.
const PAGES_FOR_MEMORY: u64 = 64;

/// The files in which busy databases that do not fit in memory keep their current pages.
pub struct Presents {
    /// They are on this folder's disk.
    folder: PathBuf,
    /// The one whose room they share.
    cache: Option<Arc<DiskCache>>,
    files: Mutex<HashMap<DatabaseId, Shelved>>,
    /// Held to make or delete a file.
    changing: Mutex<()>,
    readers: Arc<Readers>,
    /// A keeper has one while it fills its file from the packs.
    pub(super) filling: Arc<Semaphore>,
}

/// What the reads of all files share.
pub(super) struct Readers {
    pub threads: Arc<Semaphore>,
    pub count: AtomicU64,
}

#[derive(Clone)]
struct Shelved {
    file: Arc<PresentFile>,
    /// The databases of which a purge reaches it.
    homes: Vec<DatabaseId>,
}

impl Presents {
    /// Files that share a disk cache's disk and room.
    pub fn within(cache: Arc<DiskCache>) -> Arc<Self> {
        Self::new(cache.folder().into(), Some(cache))
    }

    /// Files on the disk of a folder.
    pub fn beside(folder: PathBuf) -> Arc<Self> {
        Self::new(folder, None)
    }

    fn new(folder: PathBuf, cache: Option<Arc<DiskCache>>) -> Arc<Self> {
        let readers = Readers { threads: Semaphore::new(MOST_THREADS).into(), count: 0.into() }.into();
        let filling = Semaphore::new(MOST_FILLING).into();
        let (files, changing) = Default::default();
        Arc::new(Self { folder, cache, files, changing, readers, filling })
    }

    /// How many pages have been read from them.
    pub fn reads(&self) -> u64 {
        self.readers.count.load(Relaxed)
    }

    /// The bytes of their pages.
    pub fn bytes(&self) -> u64 {
        self.taken()[0]
    }

    /// The bytes that all of them have, and those for which they have been given room.
    fn taken(&self) -> [u64; 2] {
        self.files.lock().values().map(|it| it.file.bytes()).fold([0; 2], |a, b| [a[0] + b[0], a[1] + b[1]])
    }

    fn lend(&self) {
        let claims = || self.files.lock().values().map(|it| it.file.claim()).sum();
        self.cache.iter().for_each(|cache| cache.lend(claims()));
    }
}

/// These block.
impl Presents {
    /// Deletes the files with names that an earlier release has left in a disk cache's folder.
    pub(crate) fn delete_leftovers(cache: &Path) -> io::Result<()> {
        match fs::remove_dir_all(cache.join(OLD_FOLDER)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// An empty file for a database that is at `head`. `None` if it can't have one now.
    pub(super) fn open(
        &self,
        id: DatabaseId,
        homes: Vec<DatabaseId>,
        head: Commit,
    ) -> io::Result<Option<Arc<PresentFile>>> {
        let _changing = self.changing.lock();
        if self.files.lock().contains_key(&id) || self.files.lock().len() >= MOST_FILES {
            return Ok(None);
        }
        files::create_folder(&self.folder)?;
        let file = tempfile::tempfile_in(&self.folder)?;
        fadvise(&file, 0, None, Advice::Random)?;
        let file = Arc::new(PresentFile::new(file, head, self.readers.clone()));
        self.files.lock().insert(id, Shelved { file: file.clone(), homes });
        Ok(Some(file))
    }

    /// Gives a file room for as many of a database's pages as the disk and the server's `memory` allow.
    pub(super) fn fit(&self, file: &PresentFile, head: &Commit, memory: u64) -> io::Result<()> {
        let _changing = self.changing.lock();
        let ([held, given], disk) = (self.taken(), space::of(&self.folder));
        let [available, margin] =
            disk.map_or([0; 2], |it| [it.free + held, (it.size / 10).min(MOST_LEFT_FREE)]);
        let size = self.cache.as_ref().and_then(|cache| cache.size());
        let most = size.map_or(available / 2, |size| (size as f64 * SHARE_OF_CACHE) as u64);
        let most = most.min(available.saturating_sub(margin)).min(memory.saturating_mul(PAGES_FOR_MEMORY));
        let room =
            most.saturating_sub(given.saturating_sub(file.bytes()[1])) / head.shape.page_size.bytes() as u64;
        file.resize(head.shape.page_count, room.try_into().unwrap_or(u32::MAX))?;
        self.lend();
        Ok(())
    }

    /// Deletes a file whose keeper has ended. If that fails, it stays for the next purge.
    pub(super) fn close(&self, file: &Arc<PresentFile>) {
        _ = self.delete_if(|_, it| Arc::ptr_eq(&it.file, file));
    }

    /// Deletes the files that may have pages which these databases wrote, or else all.
    pub(crate) fn purge(&self, homes: Option<&[DatabaseId]>) -> io::Result<()> {
        self.delete_if(|_, it| homes.is_none_or(|homes| it.homes.iter().any(|home| homes.contains(home))))
    }

    /// Deletes one database's.
    pub(crate) fn forget(&self, id: DatabaseId) -> io::Result<()> {
        self.delete_if(|own, _| own == id)
    }

    /// Each stays on the shelf until it is empty, so that the next purge tries again.
    fn delete_if(&self, is_due: impl Fn(DatabaseId, &Shelved) -> bool) -> io::Result<()> {
        let _changing = self.changing.lock();
        let all = self.files.lock().clone();
        for (id, shelved) in all.into_iter().filter(|(id, it)| is_due(*id, it)) {
            shelved.file.make_void()?;
            self.files.lock().remove(&id);
            self.lend();
        }
        Ok(())
    }
}
