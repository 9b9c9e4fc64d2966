//! Refusing to load into a process that has already opened a database as a local file.
//!
//! A connection keeps the VFS that opened it. So its writes would go on to that file, and nobody would notice.

use std::fs;
use std::path::Path;

use pagefold_client::{Files, Place};

/// Says what to do instead, if SQLite has such a file open. Without `/proc` nothing is found.
pub fn check(files: Option<&Files>) -> Result<(), String> {
    let is_meant_for_us = |path: &str| {
        // A SQLite that takes no URIs has taken one for a file's name.
        path.contains("vfs=pagefold")
            || files.is_some_and(|files| matches!(files.place(path), Place::Pagefold(_)))
    };
    for entry in fs::read_dir("/proc/self/fd").into_iter().flatten().flatten() {
        let Ok(path) = fs::read_link(entry.path()) else { continue };
        let path = path.to_string_lossy();
        if path.starts_with('/') && is_meant_for_us(&path) && is_sqlites(entry.file_name().as_ref()) {
            return Err(format!(
                "{path} is open as a local file already, and Pagefold cannot take its place; load the extension \
                 from a connection to :memory: first, or start the program with `pagefold run --files FILE=DATABASE`"
            ));
        }
    }
    Ok(())
}

/// SQLite opens files with `O_NOFOLLOW`. A program that only locks the file or looks at it hardly does.
fn is_sqlites(descriptor: &Path) -> bool {
    let info = fs::read_to_string(Path::new("/proc/self/fdinfo").join(descriptor)).unwrap_or_default();
    let flags =
        info.lines().find_map(|line| i32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
    flags.is_none_or(|flags| flags & libc::O_NOFOLLOW != 0)
}
