//! Reading, listing and deleting the files in a folder of packs.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::task::spawn_blocking;

use crate::files;
use crate::mount::Mount;
use crate::pack::PackEntry;

const LONGEST_QUICK_READ: u64 = 256 << 10;
const LONGEST_USUAL_READ: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    pub path: PathBuf,
    pub mount: Arc<Mount>,
    /// Whether its file system has been seen to read without waiting. One that is remote can't, and may hang even in `open`.
    has_quick_reads: Arc<AtomicBool>,
}

impl Folder {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        // As `object_store` does, so that this is where its puts go.
        Ok(Self { mount: Mount::new(path.canonicalize()?), path, has_quick_reads: Arc::default() })
    }

    /// Reads exactly a range of a file. What is short and in the kernel's memory is read on this thread, since waking
    /// another takes ten times as long.
    pub async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (path, length) = (self.path.join(name), range.end - range.start);
        let read_quickly = move |file: &fs::File| {
            let mut bytes = vec![0; Some(length as usize).filter(|_| length <= LONGEST_QUICK_READ)?];
            files::read_from_memory(file, &mut bytes, range.start).ok().map(|()| bytes)
        };
        if self.has_quick_reads.load(Relaxed)
            && let Some(bytes) = files::open_from_memory(&path).ok().as_ref().and_then(read_quickly)
        {
            return Ok(bytes);
        }
        let has_quick_reads = self.has_quick_reads.clone();
        // Each of a large pool of threads would have the allocator keep a reserve for it.
        let mut bytes = Vec::with_capacity(length.min(LONGEST_USUAL_READ) as usize);
        spawn_blocking(move || {
            let file = fs::File::open(path)?;
            if file.metadata()?.len() < range.end {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            bytes.resize(length as usize, 0);
            file.read_exact_at(&mut bytes, range.start)?;
            has_quick_reads.store(files::read_from_memory(&file, &mut [0], range.start).is_ok(), Relaxed);
            Ok(bytes)
        })
        .await?
    }

    pub async fn list(&self, folder: &str) -> io::Result<Vec<PackEntry>> {
        let (root, folder) = (self.path.clone(), folder.to_owned());
        spawn_blocking(move || sorted(|entries| walk(&root, Path::new(&folder), entries))).await?
    }

    /// The same, all in one of the directories that the folder's path may lead to meanwhile.
    pub async fn list_in_one_root(&self, folder: &str) -> io::Result<Vec<PackEntry>> {
        let (mount, folder) = (self.mount.clone(), folder.to_owned());
        spawn_blocking(move || {
            let root = mount.open()?;
            sorted(|entries| walk(&root.path()?, Path::new(&folder), entries))
        })
        .await?
    }

    /// The caller may go on to forget the pack, so a power loss must not bring it back.
    pub async fn delete(&self, name: &str) -> io::Result<()> {
        let (root, path) = (self.path.clone(), self.path.join(name));
        spawn_blocking(move || {
            unless_missing(fs::remove_file(&path))?;
            let folders = || path.ancestors().skip(1);
            // This removes only an empty one.
            let _ = folders().take_while(|folder| *folder != root).try_for_each(fs::remove_dir);
            // Others remove empty folders too, so the deepest that is left is found by opening it.
            for folder in folders().take_while(|folder| folder.starts_with(&root)) {
                match fs::File::open(folder) {
                    Ok(folder) => return folder.sync_all(),
                    Err(error) => unless_missing(Err(error))?,
                }
            }
            Ok(())
        })
        .await?
    }
}

fn sorted(list: impl FnOnce(&mut Vec<PackEntry>) -> io::Result<()>) -> io::Result<Vec<PackEntry>> {
    let mut entries = Vec::new();
    unless_missing(list(&mut entries))?;
    entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    Ok(entries)
}

fn walk(root: &Path, folder: &Path, entries: &mut Vec<PackEntry>) -> io::Result<()> {
    for entry in fs::read_dir(root.join(folder))? {
        let entry = entry?;
        let name = folder.join(entry.file_name());
        unless_missing(entry.metadata().and_then(|file| {
            if file.is_dir() {
                return walk(root, &name, entries);
            }
            entries.push(PackEntry {
                name: name.to_string_lossy().into(),
                size: file.len(),
                stored: file.modified()?,
            });
            Ok(())
        }))?;
    }
    Ok(())
}

/// Others delete while this looks.
fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(()),
        _ => Err(error),
    })
}
