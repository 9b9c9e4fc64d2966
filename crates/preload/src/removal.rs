//! The C library's functions that remove, move or empty a file, which refuse a note while its database exists.
//!
//! They would succeed and do nothing to the database, so the program would go on with data that it believes gone.
//! Signal handlers call them too, so nothing is allocated for a file whose name ends as no pattern does.

use std::ffi::{CString, c_int, c_uint};
use std::fs::{self, File};
use std::io::Write;
use std::mem::{self, ManuallyDrop};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr::null_mut;

use libc::{AT_FDCWD, FILE, O_TRUNC, mode_t};
use pagefold_client::note::{self, Contents};
use pagefold_client::{Existence, Files, Resolved};
use rustix::fs::{MemfdFlags, memfd_create};
use walkdir::WalkDir;

use crate::entry::{Entry, Text};
use crate::existence;
use crate::library::interpose;
use crate::setting::FILES;

/// Defines each function, which fails if its condition holds and otherwise calls the one that we hide.
macro_rules! refuse_if {
    ($(fn $name:ident($($argument:ident: $type:ty),*) => $is_refused:expr;)*) => {
        interpose! { $(fn $name($($argument: $type),*) -> c_int => |next| if $is_refused { -1 } else { next($($argument),*) };)* }
    };
}

refuse_if! {
    fn unlink(path: Text) => is_removal_refused(AT_FDCWD, path);
    fn remove(path: Text) => is_removal_refused(AT_FDCWD, path);
    fn unlinkat(folder: c_int, path: Text, flags: c_int) => is_removal_refused(folder, path);
    fn rename(from: Text, to: Text) => is_move_refused(AT_FDCWD, from, AT_FDCWD, to);
    fn renameat(old: c_int, from: Text, new: c_int, to: Text) => is_move_refused(old, from, new, to);
    fn renameat2(old: c_int, from: Text, new: c_int, to: Text, flags: c_uint) => is_move_refused(old, from, new, to);
    fn link(from: Text, to: Text) => is_removal_refused(AT_FDCWD, to);
    fn linkat(old: c_int, from: Text, new: c_int, to: Text, flags: c_int) => is_removal_refused(new, to);
    fn truncate(path: Text, length: libc::off_t) => is_emptying_refused(AT_FDCWD, path);
    fn truncate64(path: Text, length: libc::off64_t) => is_emptying_refused(AT_FDCWD, path);
    fn ftruncate(descriptor: c_int, length: libc::off_t) => is_cutting_refused(descriptor);
    fn ftruncate64(descriptor: c_int, length: libc::off64_t) => is_cutting_refused(descriptor);
    fn creat(path: Text, mode: mode_t) => is_emptying_refused(AT_FDCWD, path);
    fn creat64(path: Text, mode: mode_t) => is_emptying_refused(AT_FDCWD, path);
}

// Our `open` comes to the first two. The others are what `_FORTIFY_SOURCE` calls in their place.
interpose! {
    fn openat(folder: c_int, path: Text, flags: c_int, mode: mode_t) -> c_int => |next| try_open(folder, path, flags, |it| next(folder, it, flags, mode));
    fn openat64(folder: c_int, path: Text, flags: c_int, mode: mode_t) -> c_int => |next| try_open(folder, path, flags, |it| next(folder, it, flags, mode));
    fn __open_2(path: Text, flags: c_int) -> c_int => |next| try_open(AT_FDCWD, path, flags, |it| next(it, flags));
    fn __open64_2(path: Text, flags: c_int) -> c_int => |next| try_open(AT_FDCWD, path, flags, |it| next(it, flags));
    fn __openat_2(folder: c_int, path: Text, flags: c_int) -> c_int => |next| try_open(folder, path, flags, |it| next(folder, it, flags));
    fn __openat64_2(folder: c_int, path: Text, flags: c_int) -> c_int => |next| try_open(folder, path, flags, |it| next(folder, it, flags));
}

// These do not come to our `open`.
interpose! {
    fn fopen(path: Text, mode: Text) -> *mut FILE => |next| try_stream(path, mode, |it| next(it, mode));
    fn fopen64(path: Text, mode: Text) -> *mut FILE => |next| try_stream(path, mode, |it| next(it, mode));
    fn freopen(path: Text, mode: Text, old: *mut FILE) -> *mut FILE => |next| try_stream(path, mode, |it| next(it, mode, old));
    fn freopen64(path: Text, mode: Text, old: *mut FILE) -> *mut FILE => |next| try_stream(path, mode, |it| next(it, mode, old));
}

unsafe fn try_open(folder: c_int, path: Text, flags: c_int, open: impl FnOnce(Text) -> c_int) -> c_int {
    // SAFETY: the path is a C string, or null.
    unsafe {
        if flags & O_TRUNC != 0 && is_emptying_refused(folder, path) {
            -1
        } else {
            answered(folder, path, open)
        }
    }
}

unsafe fn try_stream(path: Text, mode: Text, open: impl FnOnce(Text) -> *mut FILE) -> *mut FILE {
    // SAFETY: both are C strings, or null.
    unsafe {
        let empties = mode.cast::<u8>().as_ref() == Some(&b'w');
        if empties && is_emptying_refused(AT_FDCWD, path) {
            null_mut()
        } else {
            answered(AT_FDCWD, path, open)
        }
    }
}

/// Opens a path, which must be a C string or null, once the cluster has answered for it. A note that can't be written is made in memory.
unsafe fn answered<T>(folder: c_int, path: Text, open: impl FnOnce(Text) -> T) -> T {
    let in_memory = |name: String| {
        let mut note = File::from(memfd_create("pagefold", MemfdFlags::CLOEXEC).ok()?);
        note.write_all(note::usual_text(&name).as_bytes()).ok()?;
        Some((CString::new(format!("/proc/self/fd/{}", note.as_raw_fd())).ok()?, note))
    };
    // SAFETY: the caller's promise.
    let stand_in = unsafe { Entry::new(folder, path) }.and_then(existence::prepare).and_then(in_memory);
    open(stand_in.as_ref().map_or(path, |(path, _)| path.as_ptr()))
}

unsafe fn is_removal_refused(folder: c_int, path: Text) -> bool {
    // SAFETY: the path is a C string, or null.
    unsafe { Entry::new(folder, path) }.is_some_and(|entry| is_refused(entry, Path::to_owned))
}

unsafe fn is_emptying_refused(folder: c_int, path: Text) -> bool {
    // SAFETY: the path is a C string, or null.
    unsafe { Entry::new(folder, path) }.is_some_and(|entry| is_refused(entry, |it| Resolved::new(it).path))
}

fn is_cutting_refused(descriptor: c_int) -> bool {
    // SAFETY: it is not -1, and the kernel refuses one that is not open.
    let status = (descriptor >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor) }));
    status.and_then(Result::ok).is_some_and(|it| note::may_have_length(it.st_size as u64))
        && is_open_note_guarded(descriptor)
}

/// It takes much of the stack, so it is not to be part of its caller.
#[inline(never)]
fn is_open_note_guarded(descriptor: c_int) -> bool {
    let (mut link, mut path) = ([0u8; 32], [0; libc::PATH_MAX as usize]);
    _ = write!(&mut link[..], "/proc/self/fd/{descriptor}");
    let Ok(link) = std::ffi::CStr::from_bytes_until_nul(&link) else { return false };
    let room = path.len() - 1;
    rustix::fs::readlinkat_raw(rustix::fs::CWD, link, &mut path[..room]).is_ok()
        // SAFETY: the path ends in a zero.
        && unsafe { is_emptying_refused(AT_FDCWD, path.as_ptr().cast()) }
}

/// Refuses a call if the file that it `reaches` from this entry has a note, or is due one.
fn is_refused(entry: Entry<'_>, reaches: fn(&Path) -> PathBuf) -> bool {
    let Some(files) = FILES.get().filter(|files| files.may_list(entry.path.to_bytes())) else { return false };
    let unwritten = existence::prepare(entry);
    let file = reaches(&entry.absolute());
    refuse(entry, unwritten.or_else(|| guarded_database(files, &file)))
}

unsafe fn is_move_refused(old: c_int, from: Text, new: c_int, to: Text) -> bool {
    // SAFETY: the paths are C strings, or null.
    let (from, to) = unsafe { (Entry::new(old, from), Entry::new(new, to)) };
    let (Some(files), Some(from), Some(to)) = (FILES.get(), from, to) else { return false };
    if !from.is_folder() {
        return is_refused(from, Path::to_owned) || is_refused(to, Path::to_owned);
    }
    let [old, new] = [from, to].map(|entry| Resolved::entry(&entry.absolute()));
    // The two can be exchanged, so the new place need not be empty.
    refuse(from, [old, new].iter().find_map(|folder| database_within(files, folder)))
}

/// A database whose note is in this folder.
fn database_within(files: &Files, folder: &Path) -> Option<String> {
    let listed: Vec<_> = files.folders().map(|it| Resolved::new(it).path).collect();
    let is_near = |path: &Path| listed.iter().any(|it| it.starts_with(path) || path.starts_with(it));
    let entries = WalkDir::new(folder).into_iter().filter_entry(|entry| is_near(entry.path()));
    let mut listed = entries.flatten().filter(|entry| files.may_list(entry.path().as_os_str().as_bytes()));
    listed.find_map(|entry| guarded_database(files, entry.path()))
}

/// The database whose note this is, unless that has been dropped.
fn guarded_database(files: &Files, file: &Path) -> Option<String> {
    let name = files.database_at(file).filter(|_| !note::is_missing(file))?;
    // To close any descriptor of a file ends the process's `fcntl` locks on it, so a locked file is not opened again.
    let contents = locked_descriptor(file).map_or_else(|| Contents::at(file), |open| Contents::of(&open));
    (matches!(contents, Contents::Note(_)) && existence::ask(&name) != Some(Existence::Missing))
        .then_some(name)
}

/// A descriptor that the program has of this file, if the file has a lock.
fn locked_descriptor(file: &Path) -> Option<ManuallyDrop<File>> {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let wanted = identity(file)?;
    let all = fs::read_dir("/proc/self/fd").ok()?.map_while(Result::ok);
    let own = all.filter(|entry| identity(&entry.path()) == Some(wanted));
    let descriptor =
        own.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find(|it| is_locked(*it))?;
    // SAFETY: it is open, and we never close it.
    Some(ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) }))
}

fn is_locked(descriptor: c_int) -> bool {
    // SAFETY: zeros are a valid `flock`, for the whole file, and the call only fills it in.
    unsafe {
        let mut lock = libc::flock { l_type: libc::F_WRLCK as _, ..mem::zeroed() };
        // Unlike `F_GETLK`, this tells of the process's own locks too.
        libc::fcntl(descriptor, libc::F_OFD_GETLK, &raw mut lock) == 0
            && c_int::from(lock.l_type) != libc::F_UNLCK
    }
}

/// If there is a database, says why the call fails, and sets `errno`.
fn refuse(entry: Entry<'_>, database: Option<String>) -> bool {
    let Some(name) = database else { return false };
    crate::complain(&format!(
        "{} cannot be removed, moved or replaced, since the database {name} would stay as it is. \
         Use `pagefold drop`, `fork` or `import` for that",
        entry.path.to_string_lossy()
    ));
    // SAFETY: each thread has its own.
    unsafe { *libc::__errno_location() = libc::EPERM };
    true
}
