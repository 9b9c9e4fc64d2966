//! What the disk has of one pack: all of it, or some of its blocks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use pagefold_store::files;

/// In a file of blocks, each follows its offset in the pack and its length.
pub(super) const HEADER: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// The file is the pack.
    Whole,
    /// The file has blocks in the order of their arrival.
    Blocks,
    /// The same from an earlier run, until it is first asked for.
    Unread,
}

#[derive(Clone, Copy)]
pub(super) struct Held {
    pub offset: u32,
    pub length: u32,
    /// Where it is in the file.
    pub at: u32,
    /// Whether it has been read here since eviction last came by.
    pub is_used: bool,
}

#[derive(Clone)]
pub(super) struct PackCopy {
    pub form: Form,
    pub file_length: u64,
    /// By their offsets. For a whole pack, these are only the blocks that are used.
    pub blocks: Vec<Held>,
}

impl PackCopy {
    pub fn new(form: Form, file_length: u64) -> Self {
        Self { form, file_length, blocks: Vec::new() }
    }

    /// The blocks in a file, up to the first that is cut short.
    pub fn parse(file: &[u8]) -> Self {
        let mut copy = Self::new(Form::Blocks, 0);
        while let Some((offset, rest)) = file[copy.file_length as usize..].split_first_chunk()
            && let Some((length, rest)) = rest.split_first_chunk()
            && (1..=rest.len()).contains(&(u32::from_le_bytes(*length) as usize))
        {
            copy.push(u32::from_le_bytes(*offset), u32::from_le_bytes(*length));
        }
        copy
    }

    /// Notes a block that [`encode`] has added to the file.
    pub fn push(&mut self, offset: u32, length: u32) {
        let held = Held { offset, length, at: self.file_length as u32 + HEADER, is_used: false };
        if let Err(place) = self.search(offset) {
            self.blocks.insert(place, held);
        }
        self.file_length += u64::from(HEADER + length);
    }

    pub fn has(&self, offset: u32) -> bool {
        self.form == Form::Whole || self.search(offset).is_ok()
    }

    /// Where the file has a block.
    pub fn find(&mut self, block: &Range<u32>, is_use: bool) -> Option<Range<u32>> {
        let (offset, length) = (block.start, block.len() as u32);
        match self.search(offset) {
            Ok(place) => {
                let held = &mut self.blocks[place];
                held.is_used |= is_use;
                Some(held.at..held.at + held.length)
            }
            Err(place) if self.form == Form::Whole => {
                if is_use {
                    self.blocks.insert(place, Held { offset, length, at: offset, is_used: true });
                }
                Some(block.clone())
            }
            Err(_) => None,
        }
    }

    fn search(&self, offset: u32) -> Result<usize, usize> {
        self.blocks.binary_search_by_key(&offset, |held| held.offset)
    }
}

pub(super) fn encode(file: &mut Vec<u8>, offset: u32, block: &[u8]) {
    file.extend([offset, block.len() as u32].map(u32::to_le_bytes).as_flattened());
    file.extend(block);
}

/// Reads ranges of a file if the kernel can do so without waiting for the disk, which spares waking two threads.
pub(super) fn read_from_memory(file: &Path, ranges: &[Range<u32>]) -> io::Result<Vec<Bytes>> {
    let file = files::open_from_memory(file)?;
    read_with(ranges, |bytes, at| files::read_from_memory(&file, bytes, at))
}

pub(super) fn read(file: &Path, ranges: &[Range<u32>]) -> io::Result<Vec<Bytes>> {
    let file = File::open(file)?;
    read_with(ranges, |bytes, at| file.read_exact_at(bytes, at))
}

/// Ranges that follow one another take one call.
fn read_with(
    ranges: &[Range<u32>],
    fill: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<Vec<Bytes>> {
    let mut blocks = Vec::with_capacity(ranges.len());
    for run in ranges.chunk_by(|a, b| (a.end..=a.end.saturating_add(HEADER)).contains(&b.start)) {
        let start = run[0].start;
        let mut bytes = vec![0; (run[run.len() - 1].end - start) as usize];
        fill(&mut bytes, start.into())?;
        let bytes = Bytes::from(bytes);
        blocks
            .extend(run.iter().map(|it| bytes.slice((it.start - start) as usize..(it.end - start) as usize)));
    }
    Ok(blocks)
}
