//! The C library's functions that list a folder.
//!
//! A listing shows only the notes that this machine has. So once the folder of a `*` has been listed, the program may take any
//! file that was not there for new. What a pattern names in full is answered for, before the listing is made.

use std::ffi::{CString, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use libc::AT_FDCWD;
use pagefold_client::Resolved;

use crate::entry::{Entry, Text};
use crate::library::interpose;
use crate::looks::answered;
use crate::setting::FILES;
use crate::{doubts, existence, python};

type Opaque = *mut c_void;

/// How much a listing shows.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Folder,
    Tree,
}

// Within the C library they call each other without coming to us, so each is needed.
interpose! {
    fn opendir(path: Text) -> Opaque => |next| listed(AT_FDCWD, path, Depth::Folder, |it| next(it));
    fn fdopendir(folder: c_int) -> Opaque => |next| listed(folder, HERE, Depth::Folder, |_| next(folder));
    fn getdents64(folder: c_int, found: Opaque, room: usize) -> isize => |next| listed(folder, HERE, Depth::Folder, |_| next(folder, found, room));
    fn scandir(path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| listed(AT_FDCWD, path, Depth::Folder, |it| next(it, found, filter, order));
    fn scandir64(path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| listed(AT_FDCWD, path, Depth::Folder, |it| next(it, found, filter, order));
    fn scandirat(folder: c_int, path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| listed(folder, path, Depth::Folder, |it| next(folder, it, found, filter, order));
    fn scandirat64(folder: c_int, path: Text, found: Opaque, filter: Opaque, order: Opaque) -> c_int =>
        |next| listed(folder, path, Depth::Folder, |it| next(folder, it, found, filter, order));

    fn ftw(path: Text, visit: Opaque, most: c_int) -> c_int => |next| listed(AT_FDCWD, path, Depth::Tree, |it| next(it, visit, most));
    fn ftw64(path: Text, visit: Opaque, most: c_int) -> c_int => |next| listed(AT_FDCWD, path, Depth::Tree, |it| next(it, visit, most));
    fn nftw(path: Text, visit: Opaque, most: c_int, flags: c_int) -> c_int =>
        |next| listed(AT_FDCWD, path, Depth::Tree, |it| next(it, visit, most, flags));
    fn nftw64(path: Text, visit: Opaque, most: c_int, flags: c_int) -> c_int =>
        |next| listed(AT_FDCWD, path, Depth::Tree, |it| next(it, visit, most, flags));
    fn fts_open(paths: *const Text, flags: c_int, order: Opaque) -> Opaque => |next| { prepare_trees(paths); next(paths, flags, order) };
    fn fts64_open(paths: *const Text, flags: c_int, order: Opaque) -> Opaque => |next| { prepare_trees(paths); next(paths, flags, order) };

    fn glob(pattern: Text, flags: c_int, on_error: Opaque, found: Opaque) -> c_int =>
        |next| { prepare_pattern(pattern); next(pattern, flags, on_error, found) };
    fn glob64(pattern: Text, flags: c_int, on_error: Opaque, found: Opaque) -> c_int =>
        |next| { prepare_pattern(pattern); next(pattern, flags, on_error, found) };
}

/// The path of a folder that is open already.
pub const HERE: Text = c".".as_ptr();

/// Makes a listing of a path, which must be a C string or null.
pub unsafe fn listed<T>(folder: c_int, path: Text, depth: Depth, list: impl FnOnce(Text) -> T) -> T {
    // SAFETY: the caller's promise.
    unsafe {
        answered(folder, path, |path| {
            Entry::new(folder, path).inspect(|entry| prepare(*entry, depth));
            list(path)
        })
    }
}

fn prepare(entry: Entry<'_>, depth: Depth) {
    let Some(files) = FILES.get() else { return };
    let folder = Resolved::new(&entry.absolute()).path;
    let has_star = files.has_star_in(&folder)
        || depth == Depth::Tree
            && files.folders_with_star().any(|it| Resolved::new(it).path.starts_with(&folder));
    let is_shown = |path: &Path| match depth {
        Depth::Folder => path.parent() == Some(&folder),
        Depth::Tree => path.starts_with(&folder),
    };
    let named: Vec<_> = files.named_in_full().filter(|it| is_shown(it)).collect();
    if (!has_star && named.is_empty()) || python::is_finding_modules() {
        return;
    }
    for path in named.iter().filter_map(|it| CString::new(it.as_os_str().as_bytes()).ok()) {
        prepare_for_showing(Entry::at(&path));
    }
    if has_star {
        doubts::raise(&folder);
    }
}

/// A listing can show only a note that is really there.
fn prepare_for_showing(entry: Entry<'_>) {
    if existence::prepare(entry).is_some() {
        doubts::raise(&Resolved::new(&entry.absolute()).path);
    }
}

/// The list must be as `fts_open` takes it.
unsafe fn prepare_trees(paths: *const Text) {
    // SAFETY: it has C strings, and ends with a null.
    unsafe {
        let paths = (0..).map(|at| paths.add(at).read()).take_while(|path| !path.is_null());
        paths.for_each(|path| listed(AT_FDCWD, path, Depth::Tree, drop));
    }
}

/// The pattern must be a C string, or null.
unsafe fn prepare_pattern(pattern: Text) {
    // SAFETY: the caller's promise.
    let Some(entry) = (unsafe { Entry::new(AT_FDCWD, pattern) }) else { return };
    let text = entry.path.to_bytes();
    let Some(wild) = text.iter().position(|it| br"*?[{\".contains(it)) else {
        return prepare_for_showing(entry);
    };
    let (plain, rest) = text.split_at(text[..wild].iter().rposition(|it| *it == b'/').map_or(0, |at| at + 1));
    let folder = CString::new([plain, b"."].concat()).expect("it is part of a C string");
    let depth = if rest.contains(&b'/') { Depth::Tree } else { Depth::Folder };
    // SAFETY: it is a C string.
    unsafe { listed(AT_FDCWD, folder.as_ptr(), depth, drop) }
}
