//! Keeping our sockets and files off the descriptors of standard streams that the application has closed.

use std::fs::File;
use std::mem;
use std::os::fd::AsRawFd;

const STANDARD_ERROR: i32 = 2;

/// Must come before we open anything that can be written, or what the application prints would go into that.
///
/// As SQLite does for its own files, it puts `/dev/null` in each gap. That is read-only, so printing still fails.
pub fn fill_standard_streams() {
    while let Some(null) = File::open("/dev/null").ok().filter(|null| null.as_raw_fd() <= STANDARD_ERROR) {
        mem::forget(null);
    }
}
