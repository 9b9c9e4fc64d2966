//! `libpagefold_preload.so`, which `pagefold run` puts in `LD_PRELOAD`.
//!
//! It comes before SQLite's functions that open a database, and loads the extension at the first call. A SQLite that is
//! built into the program never calls those, so it also comes before the C library's `open`, and refuses such a SQLite
//! the files that Pagefold stands in for. Nor can the program remove or replace those, or start a child that is without this library.
//! When the program asks whether a listed file exists, the cluster answers.
//! `journal/unchanged-programs.md` and `journal/listed-files.md` have the alternatives.

#![allow(unsafe_code)]
#![warn(clippy::undocumented_unsafe_blocks)]

mod children;
#[cfg(target_arch = "x86_64")]
mod deep_binding;
mod doubts;
mod entry;
mod existence;
mod hearing;
mod library;
mod listings;
mod local_files;
mod looks;
mod python;
mod removal;
mod setting;
mod sqlite;
mod stop_signals;
#[cfg(target_arch = "x86_64")]
mod syscall;

use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// For the extension: whether the program can't have been misled into taking this resolved file for missing.
#[unsafe(no_mangle)]
unsafe extern "C" fn pagefold_has_answered(file: *const u8, length: usize) -> bool {
    // SAFETY: the caller passes that many bytes.
    let file = Path::new(OsStr::from_bytes(unsafe { std::slice::from_raw_parts(file, length) }));
    setting::FILES.get().is_some() && hearing::has_answered(file)
}

/// Nothing else can tell the user, since the program knows nothing of us.
fn complain(message: &str) {
    _ = io::stderr().write_all(format!("pagefold: {message}\n").as_bytes());
}
