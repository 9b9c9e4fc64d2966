//! Bounding the memory that free pages take.
//!
//! An owner keeps them as runs, but of at most 65,536 pages each, and a short commit can add thousands of runs. They are
//! stored, so they come back with every owner, and by then nobody knows who made them. So the bound is for the server.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagefold_format::Shape;
use pagefold_protocol::transaction::Footprint;

use crate::access::limits::Limits;
use crate::owner::Owner;

/// A file may always have this many pages more than twice what it uses. They take about 16 KB.
const SMALL_GAP: u64 = 1 << 23;
/// The pages of all wider gaps on a server take about 256 MB.
const MOST_IN_WIDE_GAPS: u64 = 1 << 37;

/// How many free pages a server's databases have in wide gaps, or are about to have.
#[derive(Default)]
pub struct Gaps(AtomicU64);

impl Gaps {
    /// Counts them afresh.
    pub fn recount(&self, owners: &[Arc<Owner>]) {
        let free = owners.iter().map(|owner| u64::from(owner.history().head().shape.free_count));
        self.0.store(free.filter(|pages| *pages > SMALL_GAP).sum(), Relaxed);
    }

    /// The limits for a step that may grow a file, with the footprint of its commit if it makes one. Once the server has too
    /// many such pages, no file may grow into a wide gap.
    pub fn restrict(&self, limits: Limits, owner: &Owner, footprint: Option<&Footprint>) -> Limits {
        if self.0.load(Relaxed) < MOST_IN_WIDE_GAPS {
            if let Some(growth) =
                footprint.map(|it| owner.sizes().growth(it).into()).filter(|it| *it > SMALL_GAP)
            {
                self.0.fetch_add(growth, Relaxed);
            }
            return limits;
        }
        let Shape { page_size, page_count, free_count, .. } = owner.history().head().shape;
        let (page_size, added) = footprint.map_or((page_size, 0), |it| (it.page_size, it.allocated.len()));
        let longest = 2 * (u64::from(page_count - free_count) + added) + SMALL_GAP;
        Limits { database_size: limits.database_size.min(longest * page_size.bytes() as u64), ..limits }
    }
}
