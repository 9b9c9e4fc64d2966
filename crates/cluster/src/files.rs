//! Small changes to files that must survive a power loss.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::io::Errno;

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

pub fn create_folder(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)
        .and_then(|()| sync_folder_of(folder))
        .with_context(|| format!("cannot create {}", folder.display()))
}

/// Removes all that is in a folder, but not the folder itself, on which a disk may be mounted.
pub fn clear_folder(folder: &Path) -> Result<()> {
    create_folder(folder)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())
        } else {
            fs::remove_file(entry.path())
        }?;
    }
    Ok(File::open(folder)?.sync_all()?)
}

/// Gives a file new content in one step.
pub fn replace(path: &Path, content: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    let write = || {
        let mut file = File::create(&draft)?;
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
    let file =
        File::create(folder.join("lock")).with_context(|| format!("cannot write in {}", folder.display()))?;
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

fn sync_folder_of(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}
