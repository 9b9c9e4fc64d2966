//! The memory that a request can take once it is unpacked and under way. A few bytes can stand for a page, and a
//! few kilobytes for a set of billions of them.

use pagefold_format::{PageSet, Version};
use pagefold_protocol::At;
use pagefold_protocol::admin::Manage;
use pagefold_protocol::rows::{Needs, Rows};
use pagefold_protocol::transaction::{BATCH_PAGES, Commit, Footprint, Lookup, PREFETCH_BYTES, Request};
use pagefold_sequencer::MOST_EDITED_BYTES;

use super::Owner;
use crate::inquiry;
use crate::reader::{MOST_FOUND, OPENING_BYTES};

const BYTES_TO_LIST_A_PAGE: u64 = 16;
/// A commit of more pages is staged, and those are never listed one by one.
const MOST_LISTED: u64 = 1 << 18;
/// Free pages, and those that a commit adds unwritten, are kept as runs. They take next to no memory, but
/// a billion take milliseconds of the log writer's time, so only a few such commits may be under way.
const EMPTY_PAGES_IN_A_BYTE: usize = 16;
/// `verify` has a cache of its own, and a batch of pages.
const VERIFY_BYTES: usize = 96 << 20;
/// What an upload holds apart from its pages.
const STAGING_BYTES: usize = 64 << 10;
/// For whatever reads a few blocks of the history, or a few pages of the schema.
const BROWSING_BYTES: usize = 1 << 20;

impl Owner {
    /// The most that the answer to a step of a transaction takes, if it is enough to be worth counting every time.
    pub fn cost_of_answer(&self, request: &Request) -> usize {
        let found = |snapshot| MOST_FOUND * self.page_bytes(snapshot);
        let found_by = |lookups: &[Lookup], snapshot| if lookups.is_empty() { 0 } else { found(snapshot) };
        let (newest, opening) =
            (Version(u64::MAX), |seen: &Option<Version>| seen.map_or(OPENING_BYTES, |_| 0));
        match request {
            Request::Begin { at: At::Latest, seen, lookups, .. } => opening(seen) + found_by(lookups, newest),
            Request::Begin { lookups, .. } => BROWSING_BYTES + found_by(lookups, Version(0)),
            Request::LookUp { snapshot, lookups } => found_by(lookups, *snapshot),
            Request::Prefetch { .. } => PREFETCH_BYTES,
            Request::FreePages(_) | Request::Resolve { .. } => BROWSING_BYTES,
            Request::AdvisoryLock(advisory_lock, lookups) => {
                self.page_bytes(advisory_lock.snapshot) + found_by(lookups, advisory_lock.snapshot)
            }
            Request::BeginWriting { lookups, needs, .. } => {
                let has_needs = !needs.keys.is_empty() || !needs.ids.is_empty();
                found_by(lookups, newest) + if has_needs { found(newest) } else { 0 }
            }
            Request::Acquire(acquire) => found(acquire.snapshot),
            Request::Lock { seen, .. } | Request::ConvertLock { seen } => opening(seen),
            _ => 0,
        }
    }

    /// What the step itself holds.
    pub fn cost_of_step(&self, request: &Request) -> usize {
        match request {
            Request::Begin { lookups, .. } | Request::LookUp { lookups, .. } => size_of_val(&lookups[..]),
            Request::AdvisoryLock(advisory_lock, lookups) => {
                size_of_val(&lookups[..]) + size_of_set(&advisory_lock.reads)
            }
            Request::Stage(batch) => STAGING_BYTES + batch.pages.len() * batch.page_size.bytes(),
            Request::BeginWriting { lookups, needs, .. } => size_of_val(&lookups[..]) + size_of_needs(needs),
            Request::Acquire(acquire) => {
                let lists = size_of_val(&acquire.ranges[..]) + size_of_val(&acquire.changed[..]);
                size_of_needs(&acquire.needs) + size_of_set(&acquire.reads) + lists
            }
            Request::PredicateLock(wanted) => {
                size_of_set(&wanted.reads) + size_of_rows(&wanted.rows) + size_of_val(&wanted.writes[..])
            }
            Request::Lock { position, .. } => position.as_ref().map_or(0, |it| size_of_set(&it.reads)),
            Request::Commit(commit) | Request::CommitRows(commit, _) | Request::CommitLocked(commit, _) => {
                let edited = if let Request::CommitRows(_, rows) | Request::CommitLocked(_, rows) = request {
                    self.edited_size(rows) + size_of_rows(rows)
                } else {
                    0
                };
                let Footprint { reads, allocated, freed, .. } = &commit.footprint;
                let empty =
                    self.history.head().shape.free_count as usize + self.growth(&commit.footprint) as usize;
                let listed = (allocated.len() + freed.len()).min(MOST_LISTED) * BYTES_TO_LIST_A_PAGE;
                let sets: usize = [reads, allocated, freed].map(size_of_set).iter().sum();
                self.unpacked_size(commit) + edited + listed as usize + sets + empty / EMPTY_PAGES_IN_A_BYTE
            }
            Request::Fetch { .. }
            | Request::Prefetch { .. }
            | Request::FreePages(_)
            | Request::Resolve { .. }
            | Request::ConvertLock { .. }
            | Request::Renew
            | Request::ConfirmReservation
            | Request::Heartbeat
            | Request::ReclaimLock(_)
            | Request::Reclaim(_)
            | Request::GiveUp
            | Request::End { .. }
            | Request::Report(_) => 0,
        }
    }

    /// The same for a request that looks after the database.
    pub fn cost_of_chore(&self, request: &Manage) -> usize {
        match request {
            Manage::Verify(_) | Manage::VerifyIndexes => VERIFY_BYTES,
            Manage::Inquire(_) => inquiry::BYTES,
            _ => BROWSING_BYTES,
        }
    }

    /// The size of the pages that a commit writes and frees, apart from those that it has staged.
    pub(super) fn unpacked_size(&self, Commit { footprint, writes, batches, .. }: &Commit) -> usize {
        let freed = if *batches == 0 { footprint.freed.len().min(BATCH_PAGES) as usize } else { 0 };
        (writes.len() + freed) * footprint.page_size.bytes().max(self.page_bytes(footprint.snapshot))
    }

    /// The most pages that a commit adds to the file. A new page size replaces them all.
    pub fn growth(&self, Footprint { allocated, page_size, page_count, .. }: &Footprint) -> u32 {
        let shape = self.history.head().shape;
        let kept = if *page_size == shape.page_size { shape.page_count } else { 0 };
        allocated.max().unwrap_or(0).max(*page_count).saturating_sub(kept)
    }

    /// The size of the pages that a commit's changes are likely to write: one for each, and their long records.
    pub(super) fn edited_size(&self, rows: &Rows) -> usize {
        MOST_EDITED_BYTES.min(rows.changes.len() * self.page_bytes(Version(u64::MAX)) + rows.changed_bytes())
    }

    /// How many pages that is.
    pub(super) fn edited_pages(&self, rows: &Rows) -> u32 {
        (self.edited_size(rows) / self.page_bytes(Version(u64::MAX))) as u32
    }

    fn page_bytes(&self, snapshot: Version) -> usize {
        self.history.versions().page_size_at_most(snapshot).bytes()
    }
}

/// A set is never listed, but its runs can turn into bitmaps, and a short run takes several times its bytes on the wire.
fn size_of_set(pages: &PageSet) -> usize {
    (pages.len() / 8) as usize + 8 * pages.serialized_size()
}

/// An item of one of these lists takes ten times as many bytes in memory as on the wire.
fn size_of_needs(Needs { keys, ids, cached }: &Needs) -> usize {
    size_of_val(&keys[..]) + size_of_val(&ids[..]) + size_of_val(&cached[..])
}

fn size_of_rows(Rows { ranges, max_rowids, changes }: &Rows) -> usize {
    size_of_val(&ranges[..]) + size_of_val(&max_rowids[..]) + size_of_val(&changes[..])
}
