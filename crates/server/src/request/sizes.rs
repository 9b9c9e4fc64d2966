//! How large a commit is once it is unpacked, and by how much it grows the file.

use pagefold_format::Version;
use pagefold_history::Versions;
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::{BATCH_PAGES, Commit, Footprint};
use pagefold_sequencer::MOST_EDITED_BYTES;

/// It goes by a database's page size and length, and takes no lock.
pub struct Sizes<'a>(pub &'a Versions);

impl Sizes<'_> {
    /// The size of the pages that a commit writes and frees, apart from those that it has staged.
    pub fn unpacked_size(&self, Commit { footprint, writes, batches, .. }: &Commit) -> usize {
        let freed = if *batches == 0 { footprint.freed.len().min(BATCH_PAGES) as usize } else { 0 };
        (writes.len() + freed) * footprint.page_size.bytes().max(self.page_bytes(footprint.snapshot))
    }

    /// The most pages that a commit adds to the file. A new page size replaces them all.
    pub fn growth(&self, Footprint { allocated, page_size, page_count, .. }: &Footprint) -> u32 {
        let shape = self.0.head().shape;
        let kept = if *page_size == shape.page_size { shape.page_count } else { 0 };
        allocated.max().unwrap_or(0).max(*page_count).saturating_sub(kept)
    }

    /// The size of the pages that a commit's changes are likely to write: one for each, and their long records.
    pub fn edited_size(&self, rows: &Rows) -> usize {
        MOST_EDITED_BYTES.min(rows.changes.len() * self.page_bytes(Version(u64::MAX)) + rows.changed_bytes())
    }

    /// How many pages that is.
    pub fn edited_pages(&self, rows: &Rows) -> u32 {
        (self.edited_size(rows) / self.page_bytes(Version(u64::MAX))) as u32
    }

    pub fn page_bytes(&self, snapshot: Version) -> usize {
        self.0.page_size_at_most(snapshot).bytes()
    }
}
