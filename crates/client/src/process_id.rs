//! This process's id, without a system call. Nearly each of SQLite's calls asks for it, to notice a `fork`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static KEPT: OnceLock<&AtomicU32> = OnceLock::new();
/// A child inherits this, and raises it.
static ANCESTORS: AtomicU32 = AtomicU32::new(0);
/// Linux has no longer ids.
const PID_BITS: u32 = 22;

/// Keeps the id in a place that is 0 now, and that every child finds to be 0, however it was forked.
pub fn keep_process_id_in(place: &'static AtomicU32) {
    _ = KEPT.set(place);
}

/// A number that tells this process from those that it was forked from.
///
/// The kernel's id alone does not: a child in a namespace of its own can have its parent's, and a grandchild a dead ancestor's.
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
    let Some(place) = KEPT.get() else { return id };
    let own = id | ANCESTORS.fetch_add(1, Relaxed) << PID_BITS;
    // Another thread may have come first.
    place.compare_exchange(0, own, Relaxed, Relaxed).err().unwrap_or(own)
}
