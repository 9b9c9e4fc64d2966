//! This process's id, without a system call. Nearly each of SQLite's calls asks for it, to notice a `fork`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static KEPT: OnceLock<&AtomicU32> = OnceLock::new();

/// Keeps the id in a place that is 0 now, and that every child finds to be 0, however it was forked.
pub fn keep_process_id_in(place: &'static AtomicU32) {
    _ = KEPT.set(place);
}

/// The same as [`std::process::id`].
#[inline]
pub fn process_id() -> u32 {
    match KEPT.get().map(|place| place.load(Relaxed)) {
        Some(id @ 1..) => id,
        _ => ask_the_kernel(),
    }
}

#[cold]
fn ask_the_kernel() -> u32 {
    let id = std::process::id();
    KEPT.get().inspect(|place| place.store(id, Relaxed));
    id
}
