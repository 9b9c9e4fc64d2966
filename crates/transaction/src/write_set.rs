//! A transaction's unsaved writes.

use pagefold_format::{Page, PageNo, PageSize, Shape};

use crate::Error;
use crate::blocks::{Blocks, OpenSpillFile};

/// Blocks laid over a snapshot. A block is as large as the snapshot's pages, whatever the size of the pages
/// being written: `VACUUM` and backups can change that.
pub struct WriteSet {
    pub block_size: PageSize,
    pub blocks: Blocks,
    /// The file's length.
    pub size: u64,
    /// How many of the snapshot's pages have not been truncated away.
    pub inherited: u32,
}

impl WriteSet {
    pub fn over(shape: Shape, open_spill_file: OpenSpillFile) -> Self {
        let (block_size, inherited) = (shape.page_size, shape.page_count);
        Self {
            block_size,
            blocks: Blocks::new(block_size, open_spill_file),
            size: shape.file_size(),
            inherited,
        }
    }

    /// Starts afresh over a file of this shape, and returns what had been written.
    pub fn take(&mut self, shape: Shape) -> Self {
        std::mem::replace(self, Self::over(shape, self.blocks.open_spill_file()))
    }

    /// The block that holds `offset`, and the place in it.
    pub fn locate(&self, offset: u64) -> Option<(PageNo, usize)> {
        let size = self.block_size.bytes() as u64;
        Some((PageNo(u32::try_from(offset / size + 1).ok()?), (offset % size) as usize))
    }

    /// What has been written at the place of a page of any size, and zeros for the rest.
    pub fn page(&self, number: PageNo, size: PageSize) -> Result<Page, Error> {
        if size == self.block_size
            && let Some(block) = self.blocks.get(number)?
        {
            return Ok(block);
        }
        let (mut page, step) = (vec![0; size.bytes()], size.bytes().min(self.block_size.bytes()));
        let offsets = (u64::from(number.0 - 1) * size.bytes() as u64..).step_by(step);
        for (part, offset) in page.chunks_mut(step).zip(offsets) {
            if let Some((number, start)) = self.locate(offset)
                && let Some(block) = self.blocks.get(number)?
            {
                part.copy_from_slice(&block[start..][..step]);
            }
        }
        Ok(page.into())
    }

    pub fn truncate(&mut self, size: u64) {
        let count = u32::try_from(size.div_ceil(self.block_size.bytes() as u64)).unwrap_or(u32::MAX);
        self.blocks.truncate(count);
        (self.size, self.inherited) = (size, self.inherited.min(count));
    }
}
