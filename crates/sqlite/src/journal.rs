//! A rollback journal that nobody else ever needs to see.
//!
//! SQLite still uses its journal for savepoints and rollbacks. But a crash leaves nothing to recover,
//! since writes only leave the process in a commit, so the journal needs neither a name nor a disk.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::process;

use tempfile::SpooledTempFile;

use pagefold_callbacks::{FORKED, Failure};
use pagefold_client::fill_standard_streams;

use crate::ffi;
use crate::file::Contents;

/// Above this, a journal moves to an unnamed temporary file, if one can be made.
const IN_MEMORY_BYTES: u64 = 4 << 20;

pub struct Journal {
    file: SpooledTempFile,
    /// The process that opened it.
    writer: u32,
}

impl Default for Journal {
    fn default() -> Self {
        Self { file: SpooledTempFile::new(usize::MAX), writer: process::id() }
    }
}

impl Journal {
    /// A forked child has a copy of a journal in memory, but shares one on disk, and its position too.
    fn file(&mut self) -> Result<&mut SpooledTempFile, Failure> {
        if self.file.is_rolled() && self.writer != process::id() {
            return Err(Failure::new(ffi::IOERR, FORKED));
        }
        Ok(&mut self.file)
    }
}

impl Contents for Journal {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        let found = self.size()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.file()?.seek(SeekFrom::Start(offset)).map_err(cannot_keep)?;
        self.file()?.read_exact(&mut buffer[..found]).map_err(cannot_keep)?;
        buffer[found..].fill(0);
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let end = offset + bytes.len() as u64;
        if !self.file.is_rolled() && self.size()? <= IN_MEMORY_BYTES && end > IN_MEMORY_BYTES {
            fill_standard_streams();
            // This write may be for a row that is out already. The transaction's own pages will soon need a file too,
            // and know whether they may fail.
            _ = self.file.roll();
        }
        self.file()?.seek(SeekFrom::Start(offset)).map_err(cannot_keep)?;
        self.file()?.write_all(bytes).map_err(cannot_keep)
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        self.file()?.set_len(size).map_err(cannot_keep)
    }

    fn size(&mut self) -> Result<u64, Failure> {
        self.file()?.seek(SeekFrom::End(0)).map_err(cannot_keep)
    }
}

fn cannot_keep(error: io::Error) -> Failure {
    let code = if error.kind() == io::ErrorKind::StorageFull { ffi::FULL } else { ffi::IOERR };
    let advice = "set TMPDIR to a writable folder with room";
    Failure::new(code, format!("cannot keep a large transaction's journal: {error}; {advice}"))
}
