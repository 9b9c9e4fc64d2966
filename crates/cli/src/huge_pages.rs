//! Huge pages for a server's heap.
//!
//! A request touches dozens of cached pages all over gigabytes, and each commit takes fresh memory. With huge pages that
//! costs far fewer misses of the TLB, and faults. mimalloc can ask for them only when it is built so, and then every short
//! command would spend 3 ms on clearing its first few. journal/server-cost.md has the figures.

use std::time::Duration;

use procfs::process::{MMapPath, Process};

/// mimalloc maps its memory in parts of a gigabyte or more, and nothing else is nearly as large.
const LEAST_BYTES: u64 = 512 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Asks for them, in each part of the heap as it appears. `MIMALLOC_ALLOW_THP=0` has the kernel refuse.
#[expect(unsafe_code, reason = "madvise has no safe form")]
pub async fn keep_asking() {
    loop {
        for map in Process::myself().and_then(|process| process.maps()).into_iter().flatten() {
            let (start, end) = map.address;
            if matches!(map.pathname, MMapPath::Anonymous | MMapPath::Other(_)) && end - start >= LEAST_BYTES
            {
                // SAFETY: this advice changes no memory's content, even if the range has been mapped anew.
                unsafe { libc::madvise(start as *mut _, (end - start) as usize, libc::MADV_HUGEPAGE) };
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
