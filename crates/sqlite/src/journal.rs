//! A rollback journal that nobody else ever needs to see.
//!
//! SQLite still uses its journal for savepoints and rollbacks. But a crash leaves nothing to recover,
//! since writes only leave the process in a commit, so the journal needs neither a name nor a disk.
//!
//! A large one moves to a temporary file. What that won't take stays in memory until it does, since the write may be for a
//! row that is out already. The transaction's own pages need a file too, and know whether they may fail for want of one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use pagefold_callbacks::{FORKED, Failure};
use pagefold_client::{fill_standard_streams, process_id};

use crate::ffi;
use crate::file::Contents;

const CHUNK_BYTES: usize = 16 << 10;
/// Each time that so many more are in memory, all are offered to the file. They come to 4 MiB.
const CHUNKS_BETWEEN_SPILLS: usize = 256;

#[derive(Default)]
pub struct Journal {
    size: u64,
    /// By their offsets. These override the file, and end with the last byte that was written. The rest is zeros.
    recent: BTreeMap<u64, Vec<u8>>,
    spilled: Option<Spilled>,
}

/// An unnamed temporary file that has whole chunks, each at its own offset.
struct Spilled {
    file: File,
    /// Where the last of them ends.
    length: u64,
    /// The process that made it.
    writer: u32,
}

impl Spilled {
    /// A forked child has a copy of what is in memory, but would share this with its parent.
    fn file(&self) -> io::Result<&File> {
        (self.writer == process_id()).then_some(&self.file).ok_or_else(|| io::Error::other(FORKED))
    }

    /// Reads from within one chunk.
    fn read(this: Option<&Self>, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.fill(0);
        this.filter(|it| offset < it.length).map_or(Ok(()), |it| it.file()?.read_exact_at(buffer, offset))
    }
}

impl Journal {
    fn chunk_to_change(&mut self, start: u64) -> io::Result<&mut Vec<u8>> {
        if self.recent.len() % CHUNKS_BETWEEN_SPILLS == CHUNKS_BETWEEN_SPILLS - 1
            && !self.recent.contains_key(&start)
        {
            _ = self.spill();
        }
        Ok(match self.recent.entry(start) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut chunk = Vec::with_capacity(CHUNK_BYTES);
                if self.spilled.as_ref().is_some_and(|it| start < it.length) {
                    chunk.resize(CHUNK_BYTES, 0);
                    Spilled::read(self.spilled.as_ref(), &mut chunk, start)?;
                }
                entry.insert(chunk)
            }
        })
    }

    /// Moves chunks to the file, for as long as it takes them.
    fn spill(&mut self) -> io::Result<()> {
        let spilled = match &mut self.spilled {
            Some(spilled) => spilled,
            none => {
                fill_standard_streams();
                none.insert(Spilled { file: tempfile::tempfile()?, length: 0, writer: process_id() })
            }
        };
        while let Some(mut chunk) = self.recent.first_entry() {
            chunk.get_mut().resize(CHUNK_BYTES, 0);
            spilled.file()?.write_all_at(chunk.get(), *chunk.key())?;
            spilled.length = spilled.length.max(chunk.key() + CHUNK_BYTES as u64);
            chunk.remove();
        }
        Ok(())
    }

    fn cut(&mut self, size: u64) -> io::Result<()> {
        let end = size.next_multiple_of(CHUNK_BYTES as u64);
        for (start, within, _) in pieces(size, (end - size) as usize) {
            self.chunk_to_change(start)?.truncate(within.start);
        }
        self.recent.split_off(&end);
        self.spilled.take_if(|_| end == 0);
        if let Some(spilled) = &mut self.spilled {
            spilled.length = spilled.length.min(end);
            spilled.file()?.set_len(spilled.length)?;
        }
        self.size = size;
        Ok(())
    }
}

impl Contents for Journal {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        for (start, within, part) in pieces(offset, buffer.len()) {
            match self.recent.get(&start) {
                Some(chunk) => {
                    let written = &chunk[within.start.min(chunk.len())..within.end.min(chunk.len())];
                    let (known, rest) = buffer[part].split_at_mut(written.len());
                    known.copy_from_slice(written);
                    rest.fill(0);
                }
                None => Spilled::read(self.spilled.as_ref(), &mut buffer[part], start + within.start as u64)
                    .map_err(cannot_read)?,
            }
        }
        Ok(self.size.saturating_sub(offset).min(buffer.len() as u64) as usize)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        for (start, within, part) in pieces(offset, bytes.len()) {
            let chunk = self.chunk_to_change(start).map_err(cannot_read)?;
            if within.end <= chunk.len() {
                chunk[within].copy_from_slice(&bytes[part]);
            } else {
                chunk.resize(within.start, 0);
                chunk.extend_from_slice(&bytes[part]);
            }
        }
        self.size = self.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        self.cut(size).map_err(cannot_read)
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.size)
    }
}

/// Splits some bytes by chunk. Gives each chunk's offset, its share of them, and where that lies among them.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let (at, from) = (offset + done as u64, done);
        let within = (at % CHUNK_BYTES as u64) as usize;
        let count = (CHUNK_BYTES - within).min(length - done);
        done += count;
        (count > 0).then(|| (at - within as u64, within..within + count, from..done))
    })
}

fn cannot_read(error: io::Error) -> Failure {
    Failure::new(ffi::IOERR, format!("cannot read a large transaction's journal back: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: usize = 1 << 20;

    /// Adds a megabyte, and rewrites the header as SQLite does.
    fn grow(journal: &mut Journal, model: &mut Vec<u8>) {
        let (fill, offset) = ((model.len() / STEP) as u8 + 1, model.len() + 100);
        model.resize(offset, 0);
        model.resize(offset + STEP, fill);
        model[8..12].fill(fill);
        assert!(journal.write(&model[offset..], offset as u64).is_ok());
        assert!(journal.write(&model[8..12], 8).is_ok());
    }

    fn check(journal: &mut Journal, model: &[u8]) {
        let mut found = vec![9; model.len() + 7];
        assert_eq!(journal.read(&mut found, 0).ok(), Some(model.len()));
        assert!(found == [model, &[0; 7]].concat());
    }

    #[test]
    fn what_the_file_will_not_take_stays_in_memory_until_it_does() {
        let (mut journal, mut model) = (Journal::default(), Vec::new());
        let named = tempfile::NamedTempFile::new().unwrap();
        let mut grow_with = |file: File| {
            let length = journal.spilled.as_ref().map_or(0, |it| it.length);
            journal.spilled = Some(Spilled { file, length, writer: process_id() });
            (0..10).for_each(|_| grow(&mut journal, &mut model));
            check(&mut journal, &model);
            journal.recent.len() < CHUNKS_BETWEEN_SPILLS
        };
        assert!(grow_with(named.reopen().unwrap()));
        assert!(!grow_with(File::open(&named).unwrap()));
        assert!(grow_with(named.reopen().unwrap()));
    }

    #[test]
    fn a_short_last_chunk_can_be_added_to_after_it_has_spilled() {
        for chunks in 2 * CHUNKS_BETWEEN_SPILLS - 4..2 * CHUNKS_BETWEEN_SPILLS {
            let (mut journal, mut model) = (Journal::default(), vec![7; chunks * CHUNK_BYTES + 100]);
            assert!(journal.write(&model, 0).is_ok());
            assert!(journal.write(&model[8..12], 8).is_ok());
            grow(&mut journal, &mut model);
            check(&mut journal, &model);
        }
    }

    #[test]
    fn what_has_been_cut_off_reads_as_zeros() {
        let (mut journal, mut model) = (Journal::default(), Vec::new());
        for size in [5 * STEP + 77, CHUNK_BYTES, 30, 0] {
            (0..10).for_each(|_| grow(&mut journal, &mut model));
            check(&mut journal, &model);
            model.truncate(size);
            assert!(journal.truncate(size as u64).is_ok());
            check(&mut journal, &model);
        }
    }
}
