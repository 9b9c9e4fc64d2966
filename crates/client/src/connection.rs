//! One SQLite connection's view of a database.

use std::time::Duration;

use pagefold_format::{Timestamp, Version};
use serde::Serialize;

use crate::{At, Client, Error};

/// What to open.
#[derive(Clone, Debug)]
pub struct Target {
    /// The database's name.
    pub name: String,
    /// Its version. Anything but the latest is read-only.
    pub at: At,
    /// Whether to create it if it is missing.
    pub create: bool,
    /// Whether to refuse writes.
    pub read_only: bool,
}

/// What a transaction is expected to do. This is a hint for scheduling; safety never rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It only reads.
    Read,
    /// It writes.
    Write,
    /// It writes much of the database.
    Bulk,
    /// It began with a read, and may go on to write.
    Unsure {
        /// A hash of its first statement.
        statement: u64,
    },
}

/// How long the caller will wait for a turn.
pub trait Patience {
    /// Asked once a wait has lasted a while: how much longer, or `None` to stop waiting.
    fn more(&mut self) -> Option<Duration>;
}

impl<F: FnMut() -> Option<Duration>> Patience for F {
    fn more(&mut self) -> Option<Duration> {
        self()
    }
}

/// What a connection has cost so far.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Stats {
    /// Requests that were waited for.
    pub round_trips: u64,
    /// Bytes sent to servers.
    pub bytes_sent: u64,
    /// Bytes received from them.
    pub bytes_received: u64,
    /// Pages found in the process's cache.
    pub cache_hits: u64,
    /// Pages asked of a server.
    pub cache_misses: u64,
    /// Waits for a turn.
    pub waits: u64,
    /// Commits that were saved.
    pub commits: u64,
    /// Commits that were refused for a conflict.
    pub conflicts: u64,
}

/// A database seen as a file, one transaction at a time.
pub struct Connection {}

impl Connection {
    /// Opens a database through the client that the environment describes.
    pub fn open(target: Target) -> Result<Self, Error> {
        Self::open_with(Client::from_env()?, target)
    }

    /// Opens a database through `client`.
    pub fn open_with(client: Client, target: Target) -> Result<Self, Error> {
        todo!()
    }

    /// Takes a snapshot.
    pub fn begin(&mut self, purpose: Purpose, patience: &mut dyn Patience) -> Result<(), Error> {
        todo!()
    }

    /// Says that the transaction is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        todo!()
    }

    /// Says that a bulk statement has begun inside the open transaction. This is only a hint.
    pub fn expect_bulk(&mut self) {}

    /// The file's length, as this transaction sees it.
    pub fn size(&self) -> u64 {
        todo!()
    }

    /// Reads from the file, and returns how many bytes it had. The rest of `buffer` is zeroed.
    ///
    /// Outside a transaction, as when SQLite peeks at the header on opening, this takes a snapshot for
    /// the one read.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        offset: u64,
        patience: &mut dyn Patience,
    ) -> Result<usize, Error> {
        todo!()
    }

    /// Buffers a write.
    pub fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Error> {
        todo!()
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64) -> Result<(), Error> {
        todo!()
    }

    /// Saves the buffered writes. A failure repeats until [`Connection::rollback`].
    pub fn commit(&mut self, patience: &mut dyn Patience) -> Result<(), Error> {
        todo!()
    }

    /// Drops the buffered writes, and keeps the snapshot and the read set.
    pub fn rollback(&mut self) {
        todo!()
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(&mut self) {
        todo!()
    }

    /// Fails if this transaction's view would not pass SQLite's integrity check.
    pub fn inspect(&mut self) -> Result<(), Error> {
        todo!()
    }

    /// The version that this connection last read or committed.
    pub fn version(&self) -> Version {
        todo!()
    }

    /// When that version was committed.
    pub fn time(&self) -> Timestamp {
        todo!()
    }

    /// What this connection has cost so far.
    pub fn stats(&self) -> Stats {
        todo!()
    }

    /// The change counter in page 1 as SQLite last read or committed it; 0 for an empty database.
    pub fn change_counter(&self) -> u32 {
        todo!()
    }
}
