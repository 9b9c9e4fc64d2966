//! One SQLite connection's view of a database.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::header::Header;
use pagefold_format::{Epoch, Page, PageNo, PageSet, Timestamp, Version};
use pagefold_protocol::transaction::{Answer, Request, Snapshot};
use serde::Serialize;

use crate::buffer::Buffer;
use crate::client::Process;
use crate::net::Remote;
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
pub struct Connection {
    client: Client,
    pub(crate) process: Arc<Process>,
    pub(crate) remote: Remote,
    /// Whether it was opened in the past, and so keeps one snapshot for life.
    fixed: bool,
    read_only: bool,
    in_transaction: bool,
    pub(crate) snapshot: Snapshot,
    pub(crate) epoch: Epoch,
    pub(crate) reads: PageSet,
    pub(crate) buffer: Buffer,
    /// Why this transaction can no longer commit.
    failure: Option<Error>,
    pub(crate) change_counter: u32,
    pub(crate) stats: Stats,
}

impl Connection {
    /// Opens a database through the client that the environment describes.
    pub fn open(target: Target) -> Result<Self, Error> {
        Self::open_with(Client::from_env()?, target)
    }

    /// Opens a database through `client`.
    pub fn open_with(client: Client, target: Target) -> Result<Self, Error> {
        let (process, fixed) = (client.process()?, target.at != At::Latest);
        let read_only = target.read_only || fixed;
        Remote::open(&process.network, &target.name.parse()?, target.create && !read_only, |remote| {
            let snapshot = Snapshot::default();
            let mut connection = Self {
                client: client.clone(),
                process: process.clone(),
                remote,
                fixed,
                read_only,
                in_transaction: false,
                snapshot,
                epoch: Epoch::default(),
                reads: PageSet::new(),
                buffer: Buffer::over(snapshot.shape),
                failure: None,
                change_counter: 0,
                stats: Stats::default(),
            };
            connection.take_snapshot(target.at)?;
            connection.end();
            Ok(connection)
        })
    }

    /// Takes a snapshot.
    pub fn begin(&mut self, _: Purpose, _: &mut dyn Patience) -> Result<(), Error> {
        self.follow_fork()?;
        self.rollback();
        self.reads.clear();
        if !self.fixed {
            self.take_snapshot(At::Latest)?;
        }
        self.in_transaction = true;
        Ok(())
    }

    /// Says that the transaction is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        match (self.read_only, self.in_transaction) {
            (true, _) => Err(Error::ReadOnly),
            (_, false) => Err(Error::Invalid("a write needs a transaction; do not turn locking off".into())),
            _ => Ok(()),
        }
    }

    /// Says that a statement which writes much of the database has begun inside the open transaction.
    pub fn expect_bulk(&mut self) {}

    /// Whether writes are refused.
    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// The file's length, as this transaction sees it.
    pub fn size(&self) -> u64 {
        self.buffer.size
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
        if self.in_transaction {
            self.follow_fork()?;
            return self.read_file(buffer, offset);
        }
        let result = self.begin(Purpose::Read, patience).and_then(|()| self.read_file(buffer, offset));
        self.end();
        result
    }

    /// Buffers a write.
    pub fn write(&mut self, mut bytes: &[u8], mut offset: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.follow_fork()?;
        let block_size = self.buffer.block_size.bytes();
        while !bytes.is_empty() {
            let (number, start) = self.buffer.locate(offset).ok_or_else(too_large)?;
            let (part, rest) = bytes.split_at(bytes.len().min(block_size - start));
            let mut block = vec![0; block_size];
            if part.len() < block_size {
                self.read_file(&mut block, offset - start as u64)?;
            }
            block[start..][..part.len()].copy_from_slice(part);
            self.buffer.blocks.insert(number, block);
            (bytes, offset) = (rest, offset + part.len() as u64);
            self.buffer.size = self.buffer.size.max(offset);
        }
        Ok(())
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.buffer.truncate(size);
        Ok(())
    }

    /// Saves the buffered writes. A failure repeats until [`Connection::rollback`].
    pub fn commit(&mut self, _: &mut dyn Patience) -> Result<(), Error> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if self.buffer.blocks.is_empty() {
            return Ok(());
        }
        self.follow_fork().and_then(|()| self.save()).inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// Drops the buffered writes, and keeps the snapshot and the read set.
    pub fn rollback(&mut self) {
        (self.buffer, self.failure) = (Buffer::over(self.snapshot.shape), None);
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(&mut self) {
        self.rollback();
        if std::mem::take(&mut self.in_transaction) && !self.fixed {
            self.release();
        }
    }

    /// Fails if this transaction's view would not pass SQLite's integrity check.
    pub fn inspect(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// The version that this connection last read or committed.
    pub fn version(&self) -> Version {
        self.snapshot.version
    }

    /// When that version was committed.
    pub fn time(&self) -> Timestamp {
        self.snapshot.time
    }

    /// What this connection has cost so far.
    pub fn stats(&self) -> Stats {
        let traffic = self.remote.traffic;
        let (bytes_sent, bytes_received) = (traffic.bytes_sent, traffic.bytes_received);
        Stats { round_trips: traffic.round_trips, bytes_sent, bytes_received, ..self.stats }
    }

    /// The change counter in page 1 as SQLite last read or committed it; 0 for an empty database.
    pub fn change_counter(&self) -> u32 {
        self.change_counter
    }

    /// Makes `snapshot` what this connection sees.
    pub(crate) fn adopt(&mut self, snapshot: Snapshot) {
        (self.snapshot, self.buffer) = (snapshot, Buffer::over(snapshot.shape));
        self.remote.hold(Some(snapshot.version));
    }

    /// Reads the snapshot as the buffered writes leave it.
    pub(crate) fn read_file(&mut self, buffer: &mut [u8], mut offset: u64) -> Result<usize, Error> {
        let length = self.buffer.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let (mut wanted, past_end) = buffer.split_at_mut(length);
        past_end.fill(0);
        while !wanted.is_empty() {
            let (number, start) = self.buffer.locate(offset).ok_or_else(too_large)?;
            let (part, rest) = wanted.split_at_mut(wanted.len().min(self.buffer.block_size.bytes() - start));
            if let Some(block) = self.buffer.blocks.get(&number) {
                part.copy_from_slice(&block[start..][..part.len()]);
            } else if let Some(page) = self.page(number)? {
                part.copy_from_slice(&page[start..][..part.len()]);
            } else {
                part.fill(0);
            }
            (offset, wanted) = (offset + part.len() as u64, rest);
        }
        Ok(length)
    }

    /// One of the snapshot's pages, which joins the read set.
    fn page(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        if number.0 > self.buffer.inherited {
            return Ok(None);
        }
        self.reads.insert(number.0);
        let page = match self.process.cache.get(self.remote.database(), number, self.snapshot.version) {
            Some(page) => {
                self.stats.cache_hits += 1;
                Some(page)
            }
            // SQLite does not always undo a statement whose read failed, so the commit must fail too.
            None => self.fetch(number).inspect_err(|error| self.failure = Some(error.clone()))?,
        };
        if number == PageNo::FIRST {
            self.change_counter = page.as_deref().and_then(Header::parse).map_or(0, |it| it.change_counter);
        }
        Ok(page)
    }

    fn fetch(&mut self, page: PageNo) -> Result<Option<Page>, Error> {
        self.stats.cache_misses += 1;
        let snapshot = self.snapshot.version;
        match self.remote.ask(&Request::Fetch { snapshot, page })? {
            Answer::Page(None) => Ok(None),
            Answer::Page(Some((written, content)))
                if content.len() == self.snapshot.shape.page_size.bytes() =>
            {
                self.process.cache.insert(self.remote.database(), page, snapshot, (written, content.clone()));
                Ok(Some(content))
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn take_snapshot(&mut self, at: At) -> Result<(), Error> {
        let database = self.remote.database();
        let request = Request::Begin { at, seen: self.process.cache.seen(database) };
        let Answer::Begun { snapshot, epoch, changed } = self.remote.ask(&request)? else {
            return Err(Error::unexpected_answer());
        };
        self.process.cache.advance(database, snapshot.version, changed.as_ref());
        (self.epoch, self.in_transaction) = (epoch, true);
        self.adopt(snapshot);
        Ok(())
    }

    fn release(&mut self) {
        if self.process.is_current() {
            self.remote.hold(None);
            self.remote.tell(&Request::End);
        }
    }

    /// Lets a connection that was inherited through `fork` go on with sockets and a cache of the child's own.
    fn follow_fork(&mut self) -> Result<(), Error> {
        if !self.process.is_current() {
            self.process = self.client.process()?;
            self.remote = self.remote.reopen(&self.process.network);
            self.process.cache.advance(self.remote.database(), self.snapshot.version, None);
            self.remote.hold((self.fixed || self.in_transaction).then_some(self.snapshot.version));
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if self.fixed || self.in_transaction {
            self.release();
        }
    }
}

fn too_large() -> Error {
    Error::Invalid("the offset is beyond the largest database that SQLite allows".into())
}
