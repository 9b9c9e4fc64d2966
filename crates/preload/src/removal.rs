//! The C library's functions that remove, move or empty a file, which refuse one that Pagefold stands in for.
//!
//! They would succeed and do nothing to the database, so the program would go on with data that it believes gone.
//! Signal handlers call them too, so nothing is allocated for a file whose name ends as no pattern does.

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint};
use std::fs::{self, File};
use std::mem::{self, ManuallyDrop, MaybeUninit};
use std::os::fd::FromRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr::null_mut;

use libc::{AT_FDCWD, FILE, O_CREAT, O_TRUNC};
use pagefold_client::{Files, Resolved, note};
use walkdir::WalkDir;

use crate::library::interpose;
use crate::setting::FILES;

/// Defines each function, which fails if its condition holds and otherwise calls the one that we hide.
macro_rules! refuse_if {
    ($(fn $name:ident($($argument:ident: $type:ty),*) => $is_refused:expr;)*) => {
        interpose! { $(fn $name($($argument: $type),*) -> c_int => |next| if $is_refused { -1 } else { next($($argument),*) };)* }
    };
}

type Text = *const c_char;

refuse_if! {
    fn link(from: Text, to: Text) => is_removal_refused(AT_FDCWD, to);
    fn linkat(old: c_int, from: Text, new: c_int, to: Text, flags: c_int) => is_removal_refused(new, to);
    fn truncate(path: Text, length: libc::off_t) => is_emptying_refused(AT_FDCWD, path);
    fn truncate64(path: Text, length: libc::off64_t) => is_emptying_refused(AT_FDCWD, path);
    fn openat(folder: c_int, path: Text, flags: c_int, mode: libc::mode_t) => is_open_refused(folder, path, flags);
    fn openat64(folder: c_int, path: Text, flags: c_int, mode: libc::mode_t) => is_open_refused(folder, path, flags);
    fn creat(path: Text, mode: libc::mode_t) => is_open_refused(AT_FDCWD, path, O_CREAT | O_TRUNC);
    fn creat64(path: Text, mode: libc::mode_t) => is_open_refused(AT_FDCWD, path, O_CREAT | O_TRUNC);
}

interpose! {
    fn unlink(path: Text) -> c_int => |next| try_removal(AT_FDCWD, path, || next(path));
    fn remove(path: Text) -> c_int => |next| try_removal(AT_FDCWD, path, || next(path));
    fn unlinkat(folder: c_int, path: Text, flags: c_int) -> c_int => |next| try_removal(folder, path, || next(folder, path, flags));
    fn rename(from: Text, to: Text) -> c_int => |next| try_move(AT_FDCWD, from, AT_FDCWD, to, || next(from, to));
    fn renameat(old: c_int, from: Text, new: c_int, to: Text) -> c_int => |next| try_move(old, from, new, to, || next(old, from, new, to));
    fn renameat2(old: c_int, from: Text, new: c_int, to: Text, flags: c_uint) -> c_int =>
        |next| try_move(old, from, new, to, || next(old, from, new, to, flags));
}

// These do not come to our `open`.
interpose! {
    fn fopen(path: Text, mode: Text) -> *mut FILE => |next| if is_stream_refused(path, mode) { null_mut() } else { next(path, mode) };
    fn fopen64(path: Text, mode: Text) -> *mut FILE => |next| if is_stream_refused(path, mode) { null_mut() } else { next(path, mode) };
    fn freopen(path: Text, mode: Text, old: *mut FILE) -> *mut FILE =>
        |next| if is_stream_refused(path, mode) { null_mut() } else { next(path, mode, old) };
    fn freopen64(path: Text, mode: Text, old: *mut FILE) -> *mut FILE =>
        |next| if is_stream_refused(path, mode) { null_mut() } else { next(path, mode, old) };
}

/// A path as the functions that end in `at` take it.
#[derive(Clone, Copy)]
struct Entry<'a> {
    folder: c_int,
    path: &'a CStr,
}

impl Entry<'_> {
    /// The path must be a C string, or null.
    unsafe fn new(folder: c_int, path: Text) -> Option<Self> {
        // SAFETY: the caller's promise.
        (!path.is_null()).then(|| Self { folder, path: unsafe { CStr::from_ptr(path) } })
    }

    fn is_folder(self) -> bool {
        let mut status = MaybeUninit::uninit();
        // SAFETY: the path is a C string, and the call fills `status` in if it succeeds.
        unsafe {
            libc::fstatat64(self.folder, self.path.as_ptr(), status.as_mut_ptr(), libc::AT_SYMLINK_NOFOLLOW)
                == 0
                && status.assume_init().st_mode & libc::S_IFMT == libc::S_IFDIR
        }
    }

    fn resolved(self) -> PathBuf {
        let folder =
            if self.folder == AT_FDCWD { ".".into() } else { format!("/proc/self/fd/{}", self.folder) };
        // A link on the way may be what lists the file, so only the folder is followed here.
        Resolved::new(folder.as_ref()).path.join(OsStr::from_bytes(self.path.to_bytes()))
    }

    fn database(self, files: &Files) -> Option<String> {
        (files.may_list(self.path.to_bytes()) && !self.is_folder())
            .then(|| files.database_at(&self.resolved()))?
    }

    /// Its path, if a pattern that ends in `*` lists it.
    fn among_any_kind(self, files: &Files) -> Option<PathBuf> {
        let file = files.may_list(self.path.to_bytes()).then(|| Resolved::entry(&self.resolved()))?;
        (files.lists_any_kind_at(&file) && !file.is_symlink() && !files.is_journal_of_local(&file))
            .then_some(file)
    }
}

/// The path of a log or the like that is listed only for lying among databases. The program may treat that as it likes.
unsafe fn log_at(folder: c_int, path: Text) -> Option<PathBuf> {
    // SAFETY: the path is a C string, or null.
    let entry = unsafe { Entry::new(folder, path) }?;
    entry.among_any_kind(FILES.get()?).filter(|file| is_log(file))
}

/// To close any descriptor of a file ends the process's `fcntl` locks on it, so a locked file is not opened again.
fn is_log(file: &Path) -> bool {
    match locked_descriptor(file) {
        Some(open) => note::is_open_as_other_kind(file, &open),
        None => note::is_of_other_kind(file),
    }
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

unsafe fn try_removal(folder: c_int, path: Text, remove: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the path is a C string, or null.
    let Some(log) = (unsafe { log_at(folder, path) }) else {
        // SAFETY: the same.
        return if unsafe { is_removal_refused(folder, path) } { -1 } else { remove() };
    };
    let result = remove();
    if result == 0 {
        note::release(&log);
    }
    result
}

unsafe fn try_move(old: c_int, from: Text, new: c_int, to: Text, rename: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the paths are C strings, or null.
    unsafe {
        let Some(log) = log_at(old, from) else {
            return if is_move_refused(old, from, new, to) { -1 } else { rename() };
        };
        // Nobody means a log to become a database, so it may take a name that is free, or another log's.
        let listed = Entry::new(new, to).and_then(|to| to.among_any_kind(FILES.get()?));
        let place = listed.filter(|file| note::is_unused(file) || is_log(file));
        let result = if place.is_none() && is_removal_refused(new, to) { -1 } else { rename() };
        if result == 0 {
            note::release(&log);
            _ = place.map(|file| note::reserve_anyway(&file));
        }
        result
    }
}

unsafe fn is_removal_refused(folder: c_int, path: Text) -> bool {
    // SAFETY: the path is a C string, or null.
    let (Some(files), Some(entry)) = (FILES.get(), unsafe { Entry::new(folder, path) }) else { return false };
    refuse(entry, entry.database(files))
}

/// Our `open` comes here too.
unsafe fn is_open_refused(folder: c_int, path: Text, flags: c_int) -> bool {
    // SAFETY: the path is a C string, or null.
    unsafe {
        if flags & O_CREAT != 0 {
            reserve_if_new(folder, path);
        }
        flags & O_TRUNC != 0 && is_emptying_refused(folder, path)
    }
}

unsafe fn is_stream_refused(path: Text, mode: Text) -> bool {
    // SAFETY: both are C strings, or null.
    unsafe {
        match mode.cast::<u8>().as_ref() {
            Some(b'w') => is_open_refused(AT_FDCWD, path, O_CREAT | O_TRUNC),
            Some(b'a') => is_open_refused(AT_FDCWD, path, O_CREAT),
            _ => false,
        }
    }
}

/// The program may go on to copy a database into a listed file that it makes. This sign lets the next open tell.
unsafe fn reserve_if_new(folder: c_int, path: Text) {
    // SAFETY: the path is a C string, or null.
    let (Some(files), Some(entry)) = (FILES.get(), unsafe { Entry::new(folder, path) }) else { return };
    if entry.database(files).is_some() {
        _ = note::reserve(&Resolved::new(&entry.resolved()).path);
    }
}

/// Programs make a missing file by opening it to be emptied, and mean no harm by it.
unsafe fn is_emptying_refused(folder: c_int, path: Text) -> bool {
    // SAFETY: the path is a C string, or null.
    if let Some(log) = unsafe { log_at(folder, path) } {
        _ = note::reserve_anyway(&log);
        return false;
    }
    // SAFETY: the path is a C string, or null.
    let (Some(files), Some(entry)) = (FILES.get(), unsafe { Entry::new(folder, path) }) else { return false };
    let file = files.may_list(entry.path.to_bytes()).then(|| Resolved::new(&entry.resolved()).path);
    refuse(entry, file.filter(|file| file.is_file()).and_then(|file| files.database_at(&file)))
}

unsafe fn is_move_refused(old: c_int, from: Text, new: c_int, to: Text) -> bool {
    // SAFETY: the paths are C strings, or null.
    let (from, to) = unsafe { (Entry::new(old, from), Entry::new(new, to)) };
    let (Some(files), Some(from), Some(to)) = (FILES.get(), from, to) else { return false };
    if !from.is_folder() {
        return refuse(from, from.database(files)) || refuse(to, to.database(files));
    }
    let [old, new] = [from, to].map(|entry| Resolved::entry(&entry.resolved()));
    // The two can be exchanged, so the new place need not be empty.
    let moves = [(&old, &old), (&old, &new), (&new, &new)];
    refuse(from, moves.into_iter().find_map(|(folder, place)| database_within(files, folder, place)))
}

/// A database that would stand in for one of the folder's files, if the folder were at `place`.
fn database_within(files: &Files, folder: &Path, place: &Path) -> Option<String> {
    let listed: Vec<_> = files.folders().map(|it| Resolved::new(it).path).collect();
    let placed = |path: &Path| place.join(path.strip_prefix(folder).unwrap_or(path));
    let is_near = |path: &Path| listed.iter().any(|it| it.starts_with(path) || path.starts_with(it));
    let entries = WalkDir::new(folder).into_iter().filter_entry(|entry| is_near(&placed(entry.path())));
    let paths =
        entries.flatten().filter(|entry| !entry.file_type().is_dir()).map(|entry| placed(entry.path()));
    paths.filter(|path| files.may_list(path.as_os_str().as_bytes())).find_map(|path| files.database_at(&path))
}

/// If there is a database, says why the call fails, and sets `errno`.
fn refuse(entry: Entry<'_>, database: Option<String>) -> bool {
    let Some(name) = database else { return false };
    crate::complain(&format!(
        "{} cannot be removed, moved or replaced, since the database {name} would stay as it is. \
         Use `pagefold drop`, `fork` or `import` for that. If it is no database, list it as !FILE",
        entry.path.to_string_lossy()
    ));
    // SAFETY: each thread has its own.
    unsafe { *libc::__errno_location() = libc::EPERM };
    true
}
