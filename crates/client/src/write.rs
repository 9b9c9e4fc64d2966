//! Buffering what SQLite writes. None of it leaves the process before the commit.

use pagefold_format::{Page, PageNo};

use crate::post_commit::PostCommitCursor;
use crate::write_set::WriteSet;
use crate::{Connection, Error};

impl Connection {
    /// Says that the transaction is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        match (self.read_only, self.purpose) {
            (true, _) => Err(Error::ReadOnly),
            _ if self.post_commit.is_some() => Err(PostCommitCursor::error()),
            (_, None) => Err(Error::Invalid("a write needs a transaction; do not turn locking off".into())),
            _ => {
                self.turn.is_large |= !self.turn.is_writing && self.retry_state.needs_protection();
                self.turn.is_writing = true;
                Ok(())
            }
        }
    }

    /// Says that the open transaction is about to write much of the database.
    pub fn expect_bulk(&mut self) {
        self.turn.is_large = true;
    }

    /// Buffers a write.
    pub fn write(&mut self, mut bytes: &[u8], mut offset: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.follow_fork()?;
        self.check_growth(offset + bytes.len() as u64)?;
        if !self.is_in_statement() {
            self.keep_turn();
        }
        let block_size = self.write_set.block_size.bytes();
        while !bytes.is_empty() {
            let (number, start) = self.write_set.locate(offset).ok_or_else(Error::too_large)?;
            let (part, rest) = bytes.split_at(bytes.len().min(block_size - start));
            let mut block = vec![0; block_size];
            if part.len() < block_size {
                self.read_file(&mut block, offset - start as u64, &mut || None)?;
            }
            block[start..][..part.len()].copy_from_slice(part);
            self.write_block(number, block.into()).inspect_err(|error| self.failure = Some(error.clone()))?;
            (bytes, offset) = (rest, offset + part.len() as u64);
            self.write_set.size = self.write_set.size.max(offset);
        }
        Ok(())
    }

    fn write_block(&mut self, number: PageNo, block: Page) -> Result<(), Error> {
        let is_buffered = number == PageNo::FIRST
            || self
                .with_rows(|rows, connection| rows.note_write(connection, number, &block))
                .unwrap_or(Ok(true))?;
        if is_buffered { self.write_set.blocks.insert(number, block) } else { Ok(()) }
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64) -> Result<(), Error> {
        self.begin_write()?;
        if size < self.view.shape().file_size() {
            self.go_as_pages();
        }
        self.write_set.truncate(size);
        Ok(())
    }

    /// Drops the buffered writes, and keeps the snapshot and the read set.
    pub fn rollback(&mut self) {
        self.write_set = WriteSet::over(self.view.shape());
        self.rows.iter_mut().for_each(|rows| rows.roll_back());
        // A conflict stands for as long as the snapshot does.
        self.failure.take_if(|failure| !matches!(failure, Error::Conflict { .. }));
        self.release_turn();
    }
}
