//! Folders that are private from the start, and files that are really on the disk.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, SeekFrom, openat2, seek};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

const CHUNK_BYTES: usize = 64 << 10;
/// A copy must leave this much for the disk's other users.
const SPARE_BYTES: u64 = 16 << 20;
const STICKY: u32 = 0o1000;

/// Creates a folder and any parents that it lacks, for our user alone, and syncs the name of each.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    // Whoever made it may have crashed before syncing it.
    folder.ancestors().take(missing.max(1)).try_for_each(sync_folder_of)
}

/// Opens a file for reading, unless the kernel would have to ask the disk where it is.
pub fn open_from_memory(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?.into())
}

/// Fills `bytes` from a place in a file, unless the kernel would have to wait for the disk.
pub fn read_from_memory(file: &File, bytes: &mut [u8], at: u64) -> io::Result<()> {
    let read = preadv2(file, &mut [IoSliceMut::new(bytes)], at, ReadWriteFlags::NOWAIT)?;
    if read == bytes.len() { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
}

/// Closes a folder to other users, as earlier releases did not. One that is missing, is not ours to change, or is
/// meant for everybody, as `/tmp` is, stays as it is.
pub fn make_private(folder: &Path) {
    if let Ok(mode) = fs::metadata(folder).map(|it| it.mode())
        && mode & 0o077 != 0
        && mode & STICKY == 0
    {
        let _ = fs::set_permissions(folder, Permissions::from_mode(mode & !0o077));
    }
}

/// Creates a new, empty file that only our user can read, in place of any that has this name.
pub fn create_file(path: &Path) -> io::Result<File> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => File::options().read(true).write(true).create_new(true).mode(0o600).open(path),
    }
}

/// Makes it durable that a name exists, or that it is gone.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Makes the disk have all that can be read of a file, which nobody may have open for writing.
///
/// After a write to the disk has failed, Linux keeps the pages in its cache and takes them for written. Any process
/// then reads what is not on the disk, and every later `fsync` succeeds. Nothing shows which pages those are, or that
/// there are any, so the file is copied. Only where there is no room for that is it written over itself, which not
/// every file system takes as a reason to mend its own records.
pub fn write_again(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    let disk = rustix::fs::fstatvfs(&file)?;
    if disk.f_bavail.saturating_mul(disk.f_frsize) < file.metadata()?.blocks() * 512 + SPARE_BYTES {
        return write_in_place(&File::options().read(true).write(true).open(path)?);
    }
    let draft = path.with_extension("tmp");
    copy_and_sync(&file, &create_file(&draft)?).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(&draft, path)?;
    sync_folder_of(path)
}

/// Goes through memory, since the kernel's own copy may share the blocks that were never written. Holes stay holes.
fn copy_and_sync(from: &File, to: &File) -> io::Result<()> {
    let (length, mut chunk, zeros) = (from.metadata()?.len(), vec![0; CHUNK_BYTES], vec![0; CHUNK_BYTES]);
    for at in (0..length).step_by(CHUNK_BYTES) {
        let chunk = &mut chunk[..(length - at).min(CHUNK_BYTES as u64) as usize];
        from.read_exact_at(chunk, at)?;
        if *chunk != zeros[..chunk.len()] {
            to.write_all_at(chunk, at)?;
        }
    }
    to.set_len(length)?;
    to.sync_all()
}

/// Writes all but the holes, zeros too, and so needs no more room.
fn write_in_place(file: &File) -> io::Result<()> {
    let (mut chunk, mut end) = (vec![0; CHUNK_BYTES], 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return file.sync_all(),
            start => start?,
        };
        end = seek(file, SeekFrom::Hole(start))?.min(start + CHUNK_BYTES as u64);
        let chunk = &mut chunk[..(end - start) as usize];
        file.read_exact_at(chunk, start)?;
        file.write_all_at(chunk, start)?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_written_over_itself_takes_no_more_room() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("sparse");
        let file = create_file(&path).unwrap();
        (0..64).for_each(|n| file.write_all_at(&[7; 100], n * 50_000).unwrap());
        file.sync_all().unwrap();
        let (blocks, content) = (file.metadata().unwrap().blocks(), fs::read(&path).unwrap());
        write_in_place(&file).unwrap();
        assert!(file.metadata().unwrap().blocks() <= blocks && fs::read(&path).unwrap() == content);
    }
}
