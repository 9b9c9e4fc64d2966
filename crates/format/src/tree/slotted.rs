//! Adding and removing cells in place, as SQLite does, so that a page's delta stays a few bytes long.

use std::ops::Range;

use super::cell::node;
use super::{Error, Violation};
use crate::btree::{INTERIOR_HEADER, LEAF_HEADER, LINK, SMALLEST_CELL, write_link};
use crate::{Page, PageNo};

/// The places of the header's fields.
const FIRST_FREE_BLOCK: usize = 1;
const CELL_COUNT: usize = 3;
const CONTENT_START: usize = 5;
const FRAGMENTS: usize = 7;
/// SQLite's limit on the bytes in gaps that are too small to be free blocks.
const MOST_FRAGMENTS: usize = 60;

/// A b-tree page that is being changed.
pub struct SlottedPage {
    bytes: Vec<u8>,
    header: usize,
    count: usize,
    /// Where the cells begin. From the end of their pointers up to here is unused.
    content_start: usize,
    /// In rising order.
    free_blocks: Vec<Range<usize>>,
    fragments: usize,
}

impl SlottedPage {
    pub fn new(page: &[u8]) -> Result<Self, Error> {
        let read =
            |at: usize| page.get(at..at + 2).map(|pair| usize::from(pair[0]) << 8 | usize::from(pair[1]));
        let header = if node(page).is_interior() { INTERIOR_HEADER } else { LEAF_HEADER };
        let count = node(page).cell_count();
        let content_start = read(CONTENT_START).map(|at| if at == 0 { 1 << 16 } else { at });
        let content_start = content_start.filter(|at| (header + 2 * count..=page.len()).contains(at));
        let content_start = content_start.ok_or(Error::Malformed)?;

        let mut free_blocks: Vec<Range<usize>> = Vec::new();
        let mut next = read(FIRST_FREE_BLOCK);
        while let Some(at @ 1..) = next {
            let earliest = free_blocks.last().map_or(content_start, |block| block.end);
            let size = read(at + 2)
                .filter(|size| *size >= SMALLEST_CELL && at >= earliest && at + size <= page.len());
            free_blocks.push(at..at + size.ok_or(Error::Malformed)?);
            next = read(at);
        }
        let fragments = page[FRAGMENTS].into();
        Ok(Self { bytes: page.to_vec(), header, count, content_start, free_blocks, fragments })
    }

    /// How many bytes hold cells and their pointers.
    pub fn used(&self) -> usize {
        let free: usize = self.free_blocks.iter().map(Range::len).sum();
        (2 * self.count + self.bytes.len() - self.content_start).saturating_sub(free + self.fragments)
    }

    /// Checks that each byte from the start of the cells on is in one cell, one free block or a counted fragment.
    pub fn check_invariants(&self) -> Result<(), Violation> {
        let mut parts = self.free_blocks.clone();
        for index in 0..self.count {
            let cell =
                self.cell(index).filter(|it| self.content_start <= it.start && it.end <= self.bytes.len());
            parts.push(cell.ok_or(Violation::OutOfBounds)?);
        }
        parts.sort_unstable_by_key(|part| part.start);
        if parts.windows(2).any(|pair| pair[0].end > pair[1].start) {
            return Err(Violation::Overlap);
        }
        let accounted = self.content_start + parts.iter().map(Range::len).sum::<usize>() + self.fragments;
        let are_apart = self.free_blocks.windows(2).all(|pair| pair[0].end + SMALLEST_CELL <= pair[1].start);
        if accounted == self.bytes.len() && are_apart { Ok(()) } else { Err(Violation::FreeSpace) }
    }

    /// Overwrites a cell's body, if the new one is as long.
    pub fn overwrite(&mut self, index: usize, body: &[u8]) -> bool {
        let place = node(&self.bytes).body_range(index).filter(|place| place.len() == body.len());
        place.map(|place| self.bytes[place].copy_from_slice(body)).is_some()
    }

    pub fn remove(&mut self, index: usize) -> Result<(), Error> {
        self.release(self.cell(index).ok_or(Error::Malformed)?)?;
        let (pointer, end) = (self.pointer(index), self.pointer(self.count));
        self.bytes.copy_within(pointer + 2..end, pointer);
        self.bytes[end - 2..end].fill(0);
        self.set_count(self.count - 1);
        Ok(())
    }

    /// Adds a cell, if there is room for it in one piece.
    pub fn insert(&mut self, index: usize, child: Option<PageNo>, body: &[u8]) -> bool {
        let link = self.link_size();
        let Some(at) = self.reserve(SMALLEST_CELL.max(link + body.len())) else { return false };
        if let Some(child) = child {
            write_link(&mut self.bytes, at, child);
        }
        self.bytes[at + link..][..body.len()].copy_from_slice(body);
        let (pointer, end) = (self.pointer(index), self.pointer(self.count));
        self.bytes.copy_within(pointer..end, pointer + 2);
        self.write(pointer, at);
        self.set_count(self.count + 1);
        true
    }

    /// Sets the child before a cell, or the last one.
    pub fn set_child(&mut self, index: usize, child: PageNo) -> Result<(), Error> {
        let at = match index < self.count {
            true => node(&self.bytes).body_range(index).ok_or(Error::Malformed)?.start - LINK,
            false => LEAF_HEADER,
        };
        write_link(&mut self.bytes, at, child);
        Ok(())
    }

    pub fn finish(mut self) -> Page {
        let mut link = FIRST_FREE_BLOCK;
        for block in std::mem::take(&mut self.free_blocks) {
            self.write(link, block.start);
            self.write(block.start + 2, block.len());
            link = block.start;
        }
        self.write(link, 0);
        self.write(CONTENT_START, self.content_start);
        self.bytes[FRAGMENTS] = self.fragments as u8;
        self.bytes.into()
    }

    /// Takes room for a cell, having checked that there is room for its pointer.
    fn reserve(&mut self, size: usize) -> Option<usize> {
        let gap = self.content_start.checked_sub(self.pointer(self.count + 1))?;
        let suits = |block: &Range<usize>| {
            let rest = block.len().checked_sub(size);
            rest.is_some_and(|rest| rest >= SMALLEST_CELL || self.fragments + rest <= MOST_FRAGMENTS)
        };
        let Some(found) = self.free_blocks.iter().position(suits) else {
            self.content_start -= Some(size).filter(|size| *size <= gap)?;
            return Some(self.content_start);
        };
        let block = &mut self.free_blocks[found];
        if block.len() >= size + SMALLEST_CELL {
            block.end -= size;
            return Some(block.end);
        }
        let block = self.free_blocks.remove(found);
        self.fragments += block.len() - size;
        Some(block.start)
    }

    /// Frees a cell's room. SQLite demands that it join a free block which only a fragment parts it from.
    fn release(&mut self, mut freed: Range<usize>) -> Result<(), Error> {
        let mut at = self.free_blocks.partition_point(|block| block.start < freed.start);
        let earliest = at.checked_sub(1).map_or(self.content_start, |before| self.free_blocks[before].end);
        let latest = self.free_blocks.get(at).map_or(self.bytes.len(), |after| after.start);
        if freed.start < earliest || freed.end > latest {
            return Err(Error::Malformed);
        }
        let mut absorbed = 0;
        if at < self.free_blocks.len() && latest - freed.end < SMALLEST_CELL {
            absorbed += latest - freed.end;
            freed.end = self.free_blocks.remove(at).end;
        }
        if at > 0 && freed.start - earliest < SMALLEST_CELL {
            at -= 1;
            absorbed += freed.start - earliest;
            freed.start = self.free_blocks.remove(at).start;
        }
        self.fragments = self.fragments.checked_sub(absorbed).ok_or(Error::Malformed)?;
        // As with `secure_delete`, which many builds have on.
        self.bytes[freed.clone()].fill(0);
        if freed.start == self.content_start {
            self.content_start = freed.end;
        } else {
            self.free_blocks.insert(at, freed);
        }
        Ok(())
    }

    /// The room that a cell takes, with its child's number and its padding.
    fn cell(&self, index: usize) -> Option<Range<usize>> {
        let body = node(&self.bytes).body_range(index)?;
        let start = body.start - self.link_size();
        Some(start..body.end.max(start + SMALLEST_CELL))
    }

    fn link_size(&self) -> usize {
        self.header - LEAF_HEADER
    }

    fn pointer(&self, index: usize) -> usize {
        self.header + 2 * index
    }

    fn set_count(&mut self, count: usize) {
        self.count = count;
        self.write(CELL_COUNT, count);
    }

    fn write(&mut self, at: usize, number: usize) {
        self.bytes[at..at + 2].copy_from_slice(&(number as u16).to_be_bytes());
    }
}
