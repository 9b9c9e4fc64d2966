//! A rollback journal that nobody else ever needs to see.
//!
//! SQLite still uses its journal for savepoints and rollbacks. But a crash leaves nothing to recover,
//! since writes only leave the process in a commit, so the journal needs neither a name nor a disk.

use std::io::{self, Read, Seek, SeekFrom, Write};

use tempfile::SpooledTempFile;

use crate::failure::Failure;
use crate::ffi;
use crate::file::Contents;

/// Above this, a journal moves to an unnamed temporary file.
const IN_MEMORY_BYTES: usize = 4 << 20;

pub struct Journal(SpooledTempFile);

impl Default for Journal {
    fn default() -> Self {
        Self(SpooledTempFile::new(IN_MEMORY_BYTES))
    }
}

impl Contents for Journal {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        let found = self.size()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.0.seek(SeekFrom::Start(offset))?;
        self.0.read_exact(&mut buffer[..found])?;
        buffer[found..].fill(0);
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        self.0.seek(SeekFrom::Start(offset))?;
        Ok(self.0.write_all(bytes)?)
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        Ok(self.0.set_len(size)?)
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.0.seek(SeekFrom::End(0))?)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let code = if error.kind() == io::ErrorKind::StorageFull { ffi::FULL } else { ffi::IOERR };
        let advice = "set TMPDIR to a writable folder with room";
        Self::new(code, format!("cannot keep a large transaction's journal: {error}; {advice}"))
    }
}
