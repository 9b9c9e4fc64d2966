//! Giving freed memory back at once, while a server is near its cache plus 512 MB.
//!
//! mimalloc keeps what is freed for a second or more, which spares page faults. But rewrites of layers pass hundreds of megabytes
//! a second through it. journal/layers-checked.md has the figures.

use std::ffi::{c_int, c_long};
use std::time::Duration;

use procfs::process::Process;

const TIGHT_BEYOND_CACHE: u64 = 320 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const THRIFT_LASTS: Duration = Duration::from_secs(60);
/// `mi_option_purge_delay`, in milliseconds. The bindings have no name for it.
const PURGE_DELAY: c_int = 15;
const SHORT_DELAY: c_long = 10;

#[expect(unsafe_code, reason = "these only read and write a number, and ignore an unknown option")]
unsafe extern "C" {
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

/// Does so until it is cancelled.
pub async fn keep_near(cache_bytes: u64) {
    let usual = mi_option_get(PURGE_DELAY);
    loop {
        let pages = Process::myself().and_then(|process| process.statm()).map_or(0, |memory| memory.resident);
        let is_tight = (pages * procfs::page_size()).saturating_sub(cache_bytes) > TIGHT_BEYOND_CACHE;
        mi_option_set(PURGE_DELAY, if is_tight { SHORT_DELAY.min(usual) } else { usual });
        tokio::time::sleep(if is_tight { THRIFT_LASTS } else { LOOK_EVERY }).await;
    }
}
