//! The C library's functions by which a program can learn that a file is missing. Those that can also empty it are in `removal`.

use std::ffi::{CString, c_char, c_int, c_uint, c_void};

use libc::{AT_FDCWD, mode_t};
use pagefold_client::Resolved;

use crate::entry::{Entry, Text};
use crate::existence;
use crate::library::{interpose, own_path};

type Place = *mut c_void;

/// Defines each function, which calls the one that we hide once the cluster has answered for its `path` in that folder.
macro_rules! answer {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty => ($folder:expr, $path:ident);)*) => {
        interpose! { $(fn $name($($argument: $type),*) -> $result => |next| answered($folder, $path, |$path| next($($argument),*));)* }
    };
}

answer! {
    fn stat(path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn stat64(path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn lstat(path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn lstat64(path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn fstatat(folder: c_int, path: Text, status: Place, flags: c_int) -> c_int => (folder, path);
    fn fstatat64(folder: c_int, path: Text, status: Place, flags: c_int) -> c_int => (folder, path);
    fn statx(folder: c_int, path: Text, flags: c_int, mask: c_uint, status: Place) -> c_int => (folder, path);
    // A program that was built for a glibc before 2.33 calls these in their place.
    fn __xstat(version: c_int, path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn __xstat64(version: c_int, path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn __lxstat(version: c_int, path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn __lxstat64(version: c_int, path: Text, status: Place) -> c_int => (AT_FDCWD, path);
    fn __fxstatat(version: c_int, folder: c_int, path: Text, status: Place, flags: c_int) -> c_int => (folder, path);
    fn __fxstatat64(version: c_int, folder: c_int, path: Text, status: Place, flags: c_int) -> c_int => (folder, path);

    fn access(path: Text, mode: c_int) -> c_int => (AT_FDCWD, path);
    fn eaccess(path: Text, mode: c_int) -> c_int => (AT_FDCWD, path);
    fn euidaccess(path: Text, mode: c_int) -> c_int => (AT_FDCWD, path);
    fn faccessat(folder: c_int, path: Text, mode: c_int, flags: c_int) -> c_int => (folder, path);

    fn readlink(path: Text, target: Place, room: usize) -> isize => (AT_FDCWD, path);
    fn readlinkat(folder: c_int, path: Text, target: Place, room: usize) -> isize => (folder, path);

    fn chdir(path: Text) -> c_int => (AT_FDCWD, path);
    fn mkdir(path: Text, mode: mode_t) -> c_int => (AT_FDCWD, path);
    fn mkdirat(folder: c_int, path: Text, mode: mode_t) -> c_int => (folder, path);
}

interpose! {
    fn realpath(path: Text, found: *mut c_char) -> Text => |next| resolve(path, found, || next(path, found));
    fn __realpath_chk(path: Text, found: *mut c_char, room: usize) -> Text => |next| resolve(path, found, || next(path, found, room));
    fn canonicalize_file_name(path: Text) -> Text => |next| resolve(path, std::ptr::null_mut(), || next(path));
}

/// Takes a look at a path, which must be a C string or null.
///
/// This library's own file stands in for a note that can't be written, since any plain file that is not empty will do.
pub unsafe fn answered<T>(folder: c_int, path: Text, look: impl FnOnce(Text) -> T) -> T {
    // SAFETY: the caller's promise.
    let unwritten = unsafe { Entry::new(folder, path) }.and_then(existence::prepare);
    look(unwritten.and_then(|_| own_path()).map_or(path, |it| it.as_ptr()))
}

/// It has the contract of `realpath`.
unsafe fn resolve(path: Text, found: *mut c_char, next: impl FnOnce() -> Text) -> Text {
    // SAFETY: the path is a C string, or null.
    let unwritten =
        unsafe { Entry::new(AT_FDCWD, path) }.filter(|entry| existence::prepare(*entry).is_some());
    let file =
        unwritten.map(|entry| Resolved::new(&entry.absolute()).path.into_os_string().into_encoded_bytes());
    match file.filter(|it| it.len() < libc::PATH_MAX as usize).and_then(|it| CString::new(it).ok()) {
        // SAFETY: `found` is null, or has room for `PATH_MAX` bytes.
        Some(file) => unsafe {
            if found.is_null() { libc::strdup(file.as_ptr()) } else { libc::strcpy(found, file.as_ptr()) }
        },
        None => next(),
    }
}
