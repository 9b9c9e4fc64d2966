//! Written blocks, in memory while they are few and in a temporary file beyond that.

use std::collections::BTreeMap;

use std::io;
use std::os::unix::fs::FileExt;

use pagefold_format::{Page, PageNo, PageSet, PageSize};

use crate::Error;

/// The most that one transaction keeps in memory.
const IN_MEMORY_BYTES: usize = 16 << 20;

/// An empty file that nobody else uses.
pub type SpillFile = Box<dyn FileExt + Send + Sync>;

/// Makes one, when a transaction first has too many blocks to keep in memory.
pub type OpenSpillFile = fn() -> io::Result<SpillFile>;

/// Blocks of one size, by their place in the database's file.
pub struct Blocks {
    size: PageSize,
    numbers: PageSet,
    /// These override the file.
    recent: BTreeMap<PageNo, Page>,
    /// Has each block at its own offset, so it needs no index, and holes for the rest.
    spilled: Option<SpillFile>,
    open_spill_file: OpenSpillFile,
    /// Whether nobody would hear that a block has been refused.
    is_owed: bool,
    /// Whether the file has failed since then, so that the rest stay in memory.
    stays_in_memory: bool,
}

impl Blocks {
    pub fn new(size: PageSize, open_spill_file: OpenSpillFile) -> Self {
        Self {
            size,
            numbers: PageSet::new(),
            recent: BTreeMap::new(),
            spilled: None,
            open_spill_file,
            is_owed: false,
            stays_in_memory: false,
        }
    }

    pub fn open_spill_file(&self) -> OpenSpillFile {
        self.open_spill_file
    }

    pub fn numbers(&self) -> &PageSet {
        &self.numbers
    }

    pub fn get(&self, number: PageNo) -> Result<Option<Page>, Error> {
        let block = self.recent.get(&number).cloned();
        let Some(file) = self.spilled.as_ref().filter(|_| block.is_none() && self.numbers.contains(number.0))
        else {
            return Ok(block);
        };
        let mut block = vec![0; self.size.bytes()];
        file.read_exact_at(&mut block, self.offset(number)).map_err(cannot_spill)?;
        Ok(Some(block.into()))
    }

    /// From now on, a block is not refused for want of a file.
    pub fn note_owed(&mut self) {
        self.is_owed = true;
    }

    /// After an error, the blocks are as they were.
    pub fn insert(&mut self, number: PageNo, block: Page) -> Result<(), Error> {
        let is_full = self.recent.len() * self.size.bytes() >= IN_MEMORY_BYTES && !self.stays_in_memory;
        if is_full && !self.recent.contains_key(&number) {
            match self.spill() {
                Err(_) if self.is_owed => self.stays_in_memory = true,
                spilled => spilled.map_err(cannot_spill)?,
            }
        }
        self.numbers.insert(number.0);
        self.recent.insert(number, block);
        Ok(())
    }

    pub fn remove(&mut self, number: PageNo) {
        self.numbers.remove(number.0);
        self.recent.remove(&number);
    }

    /// Keeps only the blocks up to this number.
    pub fn truncate(&mut self, count: u32) {
        let first_dropped = count.saturating_add(1);
        self.numbers.remove_range(first_dropped..);
        self.recent.split_off(&PageNo(first_dropped));
    }

    fn spill(&mut self) -> io::Result<()> {
        if self.spilled.is_none() {
            self.spilled = Some((self.open_spill_file)()?);
        }
        if let Some(file) = &self.spilled {
            self.recent
                .iter()
                .try_for_each(|(number, block)| file.write_all_at(block, self.offset(*number)))?;
        }
        self.recent.clear();
        Ok(())
    }

    fn offset(&self, number: PageNo) -> u64 {
        u64::from(number.0 - 1) * self.size.bytes() as u64
    }
}

fn cannot_spill(error: io::Error) -> Error {
    Error::Unavailable(format!(
        "cannot keep a large transaction's writes: {error}; set TMPDIR to a writable folder with room"
    ))
}
