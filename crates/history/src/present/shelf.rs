//! All of one server's files of the present: where they are, how much room each gets, and when they go.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_store::{files, space};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tokio::sync::Semaphore;

use super::file::{PresentFile, Table};
use crate::{Commit, DiskCache};

/// Within a disk cache's folder.
const FOLDER: &str = "present";
const MOST_FILES: usize = 128;
/// A disk that hangs keeps each thread that touches it.
const MOST_THREADS: usize = 64;
/// A file that no database has open is kept this long, which outlasts a restart.
const KEPT_CLOSED: Duration = Duration::from_secs(300);
/// They take up to this share of a disk cache that has been given a size, and else half of what they have and what is free.
const SHARE_OF_CACHE: f64 = 0.75;
/// They give way so that a tenth of the disk, or this much, stays free.
const MOST_LEFT_FREE: u64 = 4 << 30;
/// A table takes 16 bytes of memory for each page, so this keeps all of them to a quarter of the memory for pages of 4 KiB.
const PAGES_FOR_MEMORY: u64 = 64;

/// A folder in which busy databases that do not fit in memory keep their current pages.
pub struct Presents {
    folder: PathBuf,
    /// The one whose room they share. Without one, a file has no name, and goes with its process.
    cache: Option<Arc<DiskCache>>,
    files: Mutex<HashMap<DatabaseId, Shelved>>,
    /// Held to make or delete a file.
    changing: Mutex<()>,
    readers: Arc<Readers>,
}

/// What the reads of all files share.
pub(super) struct Readers {
    pub threads: Arc<Semaphore>,
    pub count: AtomicU64,
}

enum Shelved {
    /// With the databases of which a purge reaches it.
    Open(Arc<PresentFile>, Vec<DatabaseId>),
    Closed {
        since: Instant,
        bytes: u64,
    },
}

impl Presents {
    /// Files that share a disk cache's folder and room, and outlast a restart.
    pub fn within(cache: Arc<DiskCache>) -> Arc<Self> {
        let this = Self::new(Self::folder_in(cache.folder()), Some(cache));
        for entry in fs::read_dir(&this.folder).into_iter().flatten().flatten() {
            let id = entry.path().file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            let bytes = id.and_then(|id| fs::metadata(this.path(id, "pages")).ok()).map_or(0, |it| it.len());
            this.files.lock().extend(id.map(|id| (id, Shelved::Closed { since: Instant::now(), bytes })));
        }
        this.lend();
        this
    }

    /// Files without names, on the disk of a folder. No purge need reach them once the process has ended.
    pub fn unnamed(folder: PathBuf) -> Arc<Self> {
        Self::new(folder, None)
    }

    fn new(folder: PathBuf, cache: Option<Arc<DiskCache>>) -> Arc<Self> {
        let readers = Readers { threads: Semaphore::new(MOST_THREADS).into(), count: 0.into() }.into();
        Arc::new(Self { folder, cache, files: Mutex::default(), changing: Mutex::default(), readers })
    }

    pub(crate) fn folder_in(cache: &Path) -> PathBuf {
        cache.join(FOLDER)
    }

    /// How many pages have been read from them.
    pub fn reads(&self) -> u64 {
        self.readers.count.load(Relaxed)
    }

    /// The bytes of the pages in those that are open.
    pub fn bytes(&self) -> u64 {
        self.open_files().iter().map(|file| file.bytes()[0]).sum()
    }

    pub(super) fn has_saved(&self, id: DatabaseId) -> bool {
        matches!(self.files.lock().get(&id), Some(Shelved::Closed { .. }))
    }

    fn open_files(&self) -> Vec<Arc<PresentFile>> {
        let open = |it: &Shelved| if let Shelved::Open(file, _) = it { Some(file.clone()) } else { None };
        self.files.lock().values().filter_map(open).collect()
    }

    /// The bytes that all of them have, and those for which they have been given room.
    fn taken(&self) -> [u64; 2] {
        let bytes = |it: &Shelved| match it {
            Shelved::Open(file, _) => file.bytes(),
            Shelved::Closed { bytes, .. } => [*bytes; 2],
        };
        self.files.lock().values().map(bytes).fold([0; 2], |a, b| [a[0] + b[0], a[1] + b[1]])
    }

    fn lend(&self) {
        self.cache.iter().for_each(|cache| cache.lend(self.taken()[1]));
    }

    fn path(&self, id: DatabaseId, kind: &str) -> PathBuf {
        self.folder.join(format!("{id}.{kind}"))
    }
}

/// These block.
impl Presents {
    /// A database's file, with the table that was saved or else an empty one at `head`. `None` if it can't have one now.
    pub(super) fn open(
        &self,
        id: DatabaseId,
        homes: Vec<DatabaseId>,
        head: Commit,
    ) -> io::Result<Option<Arc<PresentFile>>> {
        let _changing = self.changing.lock();
        if matches!(self.files.lock().get(&id), Some(Shelved::Open(..)))
            || self.open_files().len() >= MOST_FILES
        {
            return Ok(None);
        }
        files::create_folder(&self.folder)?;
        let saved =
            self.has_saved(id).then(|| Table::decode(&fs::read(self.path(id, "table")).ok()?)).flatten();
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(saved.is_none()).mode(0o600);
        let file = options.open(self.path(id, "pages"))?;
        if self.cache.is_none() {
            fs::remove_file(self.path(id, "pages"))?;
        }
        fadvise(&file, 0, None, Advice::Random)?;
        let file =
            Arc::new(PresentFile::new(file, saved.unwrap_or(Table::empty(head)), self.readers.clone()));
        self.files.lock().insert(id, Shelved::Open(file.clone(), homes));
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
        file.set_limit(room.min(head.shape.page_count.into()) as u32)?;
        self.lend();
        Ok(())
    }

    /// Stores a file's table, if it has a name. One that is torn fails its hash.
    pub(super) fn save(&self, id: DatabaseId, file: &PresentFile) -> io::Result<()> {
        if self.cache.is_none() {
            return Ok(());
        }
        file.save(|bytes| {
            files::create_file(&self.path(id, "new"))?.write_all(bytes)?;
            fs::rename(self.path(id, "new"), self.path(id, "table"))
        })
    }

    /// Leaves a file for whoever opens its database next, if it `is_good`.
    pub(super) fn close(&self, id: DatabaseId, file: &Arc<PresentFile>, is_good: bool) {
        let _changing = self.changing.lock();
        if !matches!(self.files.lock().get(&id), Some(Shelved::Open(own, _)) if Arc::ptr_eq(own, file)) {
            return;
        }
        self.files.lock().insert(id, Shelved::Closed { since: Instant::now(), bytes: file.bytes()[1] });
        if !is_good || self.cache.is_none() {
            _ = file.make_void();
            _ = self.delete(id);
        }
    }

    /// Deletes the files that may have pages which these databases wrote, or else all.
    pub(crate) fn purge(&self, homes: Option<&[DatabaseId]>) -> io::Result<()> {
        self.delete_if(|shelved| match (shelved, homes) {
            (Shelved::Open(_, own), Some(homes)) => own.iter().any(|home| homes.contains(home)),
            _ => true,
        })
    }

    /// Deletes one database's.
    pub(crate) fn forget(&self, id: DatabaseId) -> io::Result<()> {
        let _changing = self.changing.lock();
        self.delete(id)
    }

    /// Deletes those that nobody has come back for.
    pub(crate) fn tidy(&self) -> io::Result<()> {
        self.delete_if(|it| matches!(it, Shelved::Closed { since, .. } if since.elapsed() > KEPT_CLOSED))
    }

    fn delete_if(&self, is_due: impl Fn(&Shelved) -> bool) -> io::Result<()> {
        let _changing = self.changing.lock();
        let due = Vec::from_iter(self.files.lock().iter().filter(|(_, it)| is_due(it)).map(|(id, _)| *id));
        due.into_iter().try_for_each(|id| self.delete(id))
    }

    /// It stays on the shelf until it is gone, so that the next purge tries again.
    fn delete(&self, id: DatabaseId) -> io::Result<()> {
        let open = if let Some(Shelved::Open(file, _)) = self.files.lock().get(&id) {
            Some(file.clone())
        } else {
            None
        };
        open.map_or(Ok(()), |file| file.make_void())?;
        for kind in ["table", "new", "pages"] {
            match fs::remove_file(self.path(id, kind)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.files.lock().remove(&id);
        self.lend();
        Ok(())
    }
}
