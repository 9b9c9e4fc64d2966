//! Small changes to files that must survive a power loss.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use pagefold_store::files::{self, sync_folder_of};
use rustix::io::Errno;
use tempfile::TempDir;

use crate::erasure::Erasure;

/// The folder, within an etcd member's, for its earlier stores.
pub const KEPT: &str = "kept";

/// Whether an error in reading says that the data is gone, and not that we are short of something for now.
pub fn is_damage(error: &io::Error) -> bool {
    let signs = [Errno::NOENT, Errno::NOTDIR, Errno::ISDIR, Errno::IO, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|number| signs.contains(&number))
}

/// What was read, or nothing if it is damaged.
pub fn unless_damaged<T: Default>(read: io::Result<T>) -> io::Result<T> {
    match read {
        Err(error) if is_damage(&error) => Ok(T::default()),
        read => read,
    }
}

/// What was read, or nothing if there is known to be no such file.
pub fn unless_absent<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{IsADirectory, NotADirectory, NotFound};
    match read {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => Ok(None),
        read => read.map(Some),
    }
}

/// Unlike [`Path::exists`], it fails if that can't be told.
pub fn exists(path: &Path) -> io::Result<bool> {
    Ok(unless_absent(fs::metadata(path))?.is_some())
}

/// False only if there is known to be no such file.
pub fn may_exist(path: &Path) -> bool {
    exists(path).unwrap_or(true)
}

/// Whether a node's folder has something that can't be read, so that it may be less empty than it seems.
pub fn has_unreadable(path: &Path) -> bool {
    let look = || {
        let kind = fs::metadata(path)?;
        if kind.is_dir() {
            let paths = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
            return Ok(paths.iter().any(|it| is_nodes_own(it) && has_unreadable(it)));
        }
        if kind.is_file() {
            io::copy(&mut File::open(path)?.take(1), &mut io::sink())?;
        }
        Ok(false)
    };
    unless_absent(look()).map_or(true, |found| found == Some(true))
}

pub fn create_folder(folder: &Path) -> Result<()> {
    files::create_folder(folder).with_context(|| format!("cannot create {}", folder.display()))
}

/// For a folder that has nothing but our files. If it exists already, it is closed to other users now.
pub fn create_private_folder(folder: &Path) -> Result<()> {
    files::make_private(folder);
    create_folder(folder)
}

/// A private folder in another, which is removed when it is dropped.
pub fn scratch_in(folder: &Path) -> io::Result<TempDir> {
    tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir_in(folder)
}

/// Whether something in a node's folder goes with its data. `lost+found` is the file system's, and only root may touch it.
pub fn is_nodes_own(path: &Path) -> bool {
    !path.ends_with("lost+found") && !path.ends_with(KEPT)
}

/// Removes a node's data from its folder, but not the folder itself, on which a disk may be mounted.
pub fn clear_folder(folder: &Path, _: &Erasure) -> Result<()> {
    create_folder(folder)?;
    for entry in fs::read_dir(folder)? {
        let (entry, path) = entry.map(|entry| (entry.file_type(), entry.path()))?;
        if is_nodes_own(&path) {
            if entry?.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    Ok(File::open(folder)?.sync_all()?)
}

/// Stores a line of text with its checksum.
pub fn write_checked(path: &Path, text: &str) -> Result<()> {
    replace(path, format!("{text}\n{}", blake3::hash(text.as_bytes())).as_bytes())
}

/// What [`write_checked`] stored, unless it is missing or fails its checksum.
pub fn read_checked(path: &Path) -> Result<Option<String>> {
    Ok(read_text(path)?.and_then(|stored| {
        let (text, checksum) = stored.split_once('\n')?;
        (blake3::hash(text.as_bytes()).to_hex().as_str() == checksum).then(|| text.into())
    }))
}

/// A file's text, unless there is no such file.
pub fn read_text(path: &Path) -> Result<Option<String>> {
    let bytes = unless_absent(fs::read(path)).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).into()))
}

/// Gives a file new content in one step.
pub fn replace(path: &Path, content: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    let write = || {
        let mut file = files::create_file(&draft)?;
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_folder_of(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Removes a file, if it exists.
pub fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed
            .and_then(|()| sync_folder_of(path))
            .with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Keeps other supervisors out of a folder for as long as the file stays open.
pub fn lock(folder: &Path) -> Result<File> {
    let path = folder.join("lock");
    // A lock needs no right to write.
    let file = File::create(&path)
        .or_else(|error| File::open(&path).map_err(|_| error))
        .with_context(|| format!("cannot write in {}", folder.display()))?;
    once_released(|| file.try_lock())
        .map_err(|_| anyhow!("a cluster is already running in {}; stop it first", folder.display()))?;
    Ok(file)
}

/// Tries for a few seconds to take a lock or a port, which a process that was just killed may still hold.
pub fn once_released<T, E>(take: impl Fn() -> Result<T, E>) -> Result<T, E> {
    for _ in 0..60 {
        if let Ok(taken) = take() {
            return Ok(taken);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    take()
}
