//! The memory that a request can take once it is unpacked and under way. A few bytes can stand for a page, and a
//! few kilobytes for a set of billions of them.

use pagefold_format::row::Chain;
use pagefold_format::{PageSet, Version};
use pagefold_history::Versions;
use pagefold_protocol::rows::{Needs, Rows};
use pagefold_protocol::transaction::{Batch, Commit, Footprint, Lookup};

use crate::access::overload::Size;
use crate::reader::{MOST_FOUND, OPENING_BYTES};
use crate::request::sizes::Sizes;

const BYTES_TO_LIST_A_PAGE: u64 = 16;
/// A commit of more pages is staged, and those are never listed one by one.
const MOST_LISTED: u64 = 1 << 18;
/// Free pages, and those that a commit adds unwritten, are kept as runs. They take next to no memory, but
/// a billion take milliseconds of the log writer's time, so only a few such commits may be under way.
const EMPTY_PAGES_IN_A_BYTE: usize = 16;
/// `verify` has a cache of its own, and a batch of pages.
pub const VERIFY_BYTES: usize = 96 << 20;
/// What an upload holds apart from its pages.
const STAGING_BYTES: usize = 64 << 10;
/// For whatever reads a few blocks of the history, or a few pages of the schema.
pub const BROWSING_BYTES: usize = 1 << 20;
/// For a task and a page.
pub const WAITING_BYTES: usize = 32 << 10;
/// From these sizes on a request is large. A commit's bytes go through the log, which is slower than a socket.
const LARGE_READ_BYTES: usize = 256 << 10;
const LARGE_COMMIT_BYTES: usize = 64 << 10;
/// Below this, a commit costs more for being one than for its bytes.
const MEDIUM_COMMIT_BYTES: usize = 8 << 10;
/// What it counts as to find a key in a tree, however short the key is.
const BYTES_FOR_A_SEARCH: usize = 128;

/// Stands for whichever version is the newest when a request is carried out.
pub const NEWEST: Version = Version(u64::MAX);

/// The costs that depend on the database.
#[derive(Clone, Copy)]
pub struct Prices<'a>(pub &'a Versions);

impl Prices<'_> {
    pub fn page(self, snapshot: Version) -> usize {
        Sizes(self.0).page_bytes(snapshot)
    }

    /// The most that a search of trees brings.
    pub fn found(self, snapshot: Version) -> usize {
        MOST_FOUND * self.page(snapshot)
    }

    pub fn found_by(self, lookups: &[Lookup], snapshot: Version) -> usize {
        if lookups.is_empty() { 0 } else { self.found(snapshot) }
    }

    pub fn commit(self, commit: &Commit, rows: &Rows) -> usize {
        let (Self(versions), Footprint { reads, allocated, freed, .. }) = (self, &commit.footprint);
        let edited = Sizes(versions).edited_size(rows) + size_of_rows(rows);
        let empty =
            versions.head().shape.free_count as usize + Sizes(versions).growth(&commit.footprint) as usize;
        let listed = (allocated.len() + freed.len()).min(MOST_LISTED) * BYTES_TO_LIST_A_PAGE;
        let sets: usize = [reads, allocated, freed].map(size_of_set).iter().sum();
        Sizes(versions).unpacked_size(commit)
            + edited
            + listed as usize
            + sets
            + empty / EMPTY_PAGES_IN_A_BYTE
    }

    pub fn size_of_scan(self, chains: &[Chain]) -> Size {
        let pages: usize = chains.iter().map(|chain| chain.length as usize).sum();
        let bytes = pages.saturating_mul(self.0.head().shape.page_size.bytes());
        if bytes < LARGE_READ_BYTES { Size::Small } else { Size::Large }
    }
}

pub fn size_in_log(commit: &Commit, rows: &Rows) -> Size {
    let bytes: usize = commit.writes.iter().map(|(_, delta)| delta.as_bytes().len()).sum();
    let items = rows.ranges.len() + rows.max_rowids.len() + rows.changes.len();
    match bytes + rows.changed_bytes() + items * BYTES_FOR_A_SEARCH {
        ..MEDIUM_COMMIT_BYTES => Size::Small,
        LARGE_COMMIT_BYTES.. => Size::Large,
        bytes => Size::Medium(bytes as u32),
    }
}

/// What a process that has `seen` nothing yet is sent as it begins.
pub fn opening(seen: Option<Version>) -> usize {
    seen.map_or(OPENING_BYTES, |_| 0)
}

pub fn size_of_batch(batch: &Batch) -> usize {
    STAGING_BYTES + batch.pages.len() * batch.page_size.bytes()
}

/// A set is never listed, but its runs can turn into bitmaps, and a short run takes several times its bytes on the wire.
pub fn size_of_set(pages: &PageSet) -> usize {
    (pages.len() / 8) as usize + 8 * pages.serialized_size()
}

/// An item of one of these lists takes ten times as many bytes in memory as on the wire.
pub fn size_of_needs(Needs { keys, ids, cached }: &Needs) -> usize {
    size_of_val(&keys[..]) + size_of_val(&ids[..]) + size_of_val(&cached[..])
}

pub fn size_of_rows(Rows { ranges, max_rowids, changes }: &Rows) -> usize {
    size_of_val(&ranges[..]) + size_of_val(&max_rowids[..]) + size_of_val(&changes[..])
}
