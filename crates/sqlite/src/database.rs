//! A Pagefold database as SQLite's pager sees it: locks, reads and writes in, transactions out.
//!
//! | SQLite | means |
//! | --- | --- |
//! | `xLock(SHARED)` | take a snapshot |
//! | `xLock(RESERVED)` | this transaction will write |
//! | `SQLITE_FCNTL_SYNC` | commit, if page 1 has a new change counter; otherwise it ends a rollback |
//! | `SQLITE_FCNTL_COMMIT_PHASETWO` | the application is about to be told that it committed |
//! | `xUnlock(SHARED)` | the write is over, but a cursor may keep the snapshot |
//! | `xUnlock(NONE)` | drop the snapshot |
//!
//! journal/commit-point.md says why.

use std::ffi::c_int;
use std::process;
use std::time::Instant;

use pagefold_client::{Connection, Error, Purpose};
use pagefold_format::header::{self, Header};

use crate::failure::{During, Failure};
use crate::file::Contents;
use crate::host::Host;
use crate::patience::Waiter;
use crate::rerun::Rerun;
use crate::{exclusive, ffi, purpose};

pub const NO_AUTO_VACUUM: &str = "Pagefold does not support auto_vacuum, which makes all writers \
    conflict; free pages take no space here, and `pagefold import` converts a file that has it";
const TWO_DATABASES: &str = "one transaction cannot write two Pagefold databases atomically; nothing \
    was saved, so write each in a transaction of its own";
pub const FORKED: &str = "this transaction began before a fork, and only the parent can commit it";
const NOT_SAVED: &str = "SQLite ended a commit that Pagefold did not recognize; nothing was saved";
const ALREADY_SAVED: &str = "the last commit is saved, but SQLite has not ended its transaction: \
    either an attached file failed to commit with it, or locking_mode is EXCLUSIVE";

/// The header's bytes from the change counter on. SQLite reads them as each transaction begins, and
/// keeps its cache if they are as it left them.
const CACHE_CHECK: std::ops::Range<usize> = 24..40;

/// The header's two bytes that ask for a write-ahead log (2) or a rollback journal (1).
const JOURNAL_KIND: std::ops::Range<usize> = 18..20;

/// A write transaction looks this often for a bulk statement that has begun inside it.
const READS_BETWEEN_LOOKS: u32 = 32;

pub struct Database {
    pub connection: Connection,
    /// SQLite introduces its connection just after opening the file.
    pub host: Option<Host>,
    pub waiter: Waiter,
    pub last_error: String,
    /// Whether it is attached where nothing can refuse `locking_mode=EXCLUSIVE`.
    pub is_unguarded: bool,
    lock: c_int,
    write: Write,
    /// Why a write could not be buffered. SQLite hears of it from the commit, where a busy error is safe.
    lost: Option<Error>,
    /// The process that began writing. After a `fork` two have the writes, and only one may commit them.
    writer: u32,
    /// The change counter that a rollback would restore.
    counter: u32,
    /// Whether SQLite's cache may hold something that was never saved.
    cache_is_suspect: bool,
    /// Whether this file may have been set to `journal_mode=OFF`.
    may_lack_journal: bool,
    /// Whether `locking_mode` was found EXCLUSIVE, so that this snapshot may have outlived its transaction.
    held_exclusively: bool,
    /// Reads since the transaction began, until it is known to be bulk.
    reads: Option<u32>,
    rerun: Rerun,
}

/// How far a transaction's writing has come.
enum Write {
    Nothing,
    /// Writes are buffered, page 1 among them if there is a header.
    Buffered(Option<Header>),
    Saved,
}

impl Database {
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            host: None,
            waiter: Waiter::default(),
            last_error: String::new(),
            is_unguarded: false,
            lock: ffi::LOCK_NONE,
            write: Write::Nothing,
            lost: None,
            writer: 0,
            counter: 0,
            cache_is_suspect: false,
            may_lack_journal: false,
            held_exclusively: false,
            reads: None,
            rerun: Rerun::default(),
        }
    }

    pub fn lock(&mut self, level: c_int) -> Result<(), Failure> {
        if self.lock == ffi::LOCK_NONE {
            self.begin()?;
            self.lock = ffi::LOCK_SHARED;
        }
        if level >= ffi::LOCK_RESERVED && self.lock < ffi::LOCK_RESERVED {
            self.connection.begin_write().map_err(|error| Failure::of(&error, During::Lock))?;
            self.writer = process::id();
            self.look_for_bulk();
        }
        self.lock = self.lock.max(level);
        Ok(())
    }

    fn begin(&mut self) -> Result<(), Failure> {
        let mut purpose = Purpose::Read;
        if let Some(host) = &self.host {
            if host.locks_exclusively() {
                return Err(Failure::new(ffi::IOERR_LOCK, exclusive::REFUSED));
            }
            self.is_unguarded = !host.forbid_exclusive_mode();
            if !self.connection.is_read_only() {
                purpose = purpose::guess(host);
            }
        }
        self.reads = (purpose != Purpose::Bulk).then_some(0);
        self.counter = 0;
        self.waiter.renew();
        let asked = Instant::now();
        let begun = self.connection.begin(purpose, &mut self.waiter);
        if let Err(Error::Busy(_)) = begun {
            // SQLite tries again while its busy handler says so, and that counts only the time it has slept.
            self.waiter.allows(asked.elapsed());
        }
        begun.map_err(|error| Failure::of(&error, During::Lock))?;
        self.rerun.begin(self.host.as_ref().filter(|_| purpose != Purpose::Read), asked);
        Ok(())
    }

    /// Fails from when `locking_mode` is found EXCLUSIVE until SQLite lets go of the snapshot.
    pub fn refuse_exclusive_mode(&mut self, code: c_int) -> Result<(), Failure> {
        if self.held_exclusively
            || self.is_unguarded && self.host.is_some_and(|host| host.locks_exclusively())
        {
            self.held_exclusively = true;
            return Err(Failure::new(code, exclusive::REFUSED));
        }
        Ok(())
    }

    fn look_for_bulk(&mut self) {
        if self.reads.is_some() && self.host.as_ref().is_some_and(purpose::is_bulk) {
            self.reads = None;
            self.connection.expect_bulk();
        }
    }

    pub fn unlock(&mut self, level: c_int) {
        if self.lock <= level {
            return;
        }
        self.cache_is_suspect |= matches!(self.write, Write::Buffered(_));
        match level {
            ffi::LOCK_NONE => self.connection.end(),
            _ => self.connection.rollback(),
        }
        self.write = Write::Nothing;
        self.held_exclusively &= level != ffi::LOCK_NONE;
        self.lock = level;
        self.lost = None;
        self.waiter.renew();
    }

    /// SQLite has written all that it has, for a commit or for a rollback.
    pub fn sync(&mut self) -> Result<(), Failure> {
        match self.write {
            Write::Buffered(Some(header)) if header.change_counter != self.counter => self.commit(header),
            // Only a failed rollback makes SQLite empty its cache, from which it would go on answering.
            _ if self.held_exclusively => Err(Failure::new(ffi::IOERR_WRITE, exclusive::REFUSED)),
            _ => Ok(()),
        }
    }

    fn commit(&mut self, header: Header) -> Result<(), Failure> {
        self.refuse_exclusive_mode(ffi::IOERR_WRITE)?;
        if self.writer != process::id() {
            return Err(Failure::new(ffi::ERROR, FORKED));
        }
        if let Some(error) = &self.lost {
            return Err(Failure::of(error, During::Commit));
        }
        if header.auto_vacuum {
            return Err(Failure::new(ffi::ERROR, NO_AUTO_VACUUM));
        }
        if self.another_is_written() {
            return Err(Failure::new(ffi::ERROR, TWO_DATABASES));
        }
        // SQLite shortens a file only after its commit point.
        let size = u64::from(header.page_count) * header.page_size.bytes() as u64;
        let shortened =
            if (1..self.connection.size()).contains(&size) { self.connection.truncate(size) } else { Ok(()) };
        let result = shortened.and_then(|()| self.connection.commit(&mut self.waiter));

        if let (Err(Error::Conflict { .. }), Some(host)) = (&result, &self.host)
            && self.rerun.allows(host, &mut self.waiter)
        {
            return Err(Failure::quiet(ffi::SCHEMA));
        }
        result.map_err(|error| Failure::of(&error, During::Commit))?;
        self.counter = header.change_counter;
        self.write = Write::Saved;
        Ok(())
    }

    /// Whether the transaction has changed another Pagefold database too.
    ///
    /// `BEGIN IMMEDIATE` opens every database for writing, and changes stay in SQLite's cache until their
    /// file's turn to commit. The only sign of them is an open journal, unless journals are off.
    fn another_is_written(&self) -> bool {
        let Some(host) = &self.host else { return false };
        host.others().filter(|other| other.is_writing()).any(|other| {
            other.ask(|other| other.may_lack_journal).is_some_and(|may_lack_journal| {
                other.has_journal()
                    || may_lack_journal
                    || self.may_lack_journal
                    || host.schemas().any(|schema| schema.is_this_file() && !schema.has_journal())
            })
        })
    }

    pub fn note_journal_mode(&mut self, mode: &str) {
        // An attached database may be leaving an OFF that it was given, unseen, along with the others.
        let attached =
            self.host.is_some_and(|host| host.schemas().next().is_some_and(|main| !main.is_this_file()));
        self.may_lack_journal |= attached || "off".starts_with(mode);
    }

    /// The last chance to keep SQLite from reporting a commit that was not made.
    /// No known path gets here with writes, but a faked commit is the worst thing that a VFS can do.
    pub fn confirm(&self) -> Result<(), Failure> {
        match self.write {
            Write::Nothing | Write::Saved => Ok(()),
            Write::Buffered(_) => Err(Failure::new(ffi::IOERR_WRITE, NOT_SAVED)),
        }
    }

    /// Buffers a change to the file. `header` is what it leaves in page 1, if it touches that.
    fn change(
        &mut self,
        header: Option<Option<Header>>,
        change: impl FnOnce(&mut Connection) -> Result<(), Error>,
    ) -> Result<(), Failure> {
        let before = match self.write {
            Write::Nothing => None,
            Write::Buffered(header) => header,
            Write::Saved => return Err(Failure::new(ffi::IOERR_WRITE, ALREADY_SAVED)),
        };
        self.write = Write::Buffered(header.unwrap_or(before));
        if self.writer != process::id() {
            // Even a rollback would write to the temporary file that holds the parent's pages.
            self.lost = Some(Error::Invalid(FORKED.into()));
        }
        if self.lost.is_some() {
            return Ok(());
        }
        match change(&mut self.connection) {
            Err(error @ (Error::Conflict { .. } | Error::Busy(_) | Error::Unavailable(_))) => {
                self.lost = Some(error);
                Ok(())
            }
            result => result.map_err(|error| Failure::of(&error, During::Write)),
        }
    }
}

impl Contents for Database {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        if let Some(error) = &self.lost {
            return Err(Failure::of(error, During::Read));
        }
        if self.lock != ffi::LOCK_NONE {
            self.refuse_exclusive_mode(ffi::IOERR_READ)?;
        }
        if let Some(reads) = &mut self.reads {
            *reads = reads.wrapping_add(1);
            if *reads % READS_BETWEEN_LOOKS == 0 && self.lock >= ffi::LOCK_RESERVED {
                self.look_for_bulk();
            }
        }
        let found = self.connection.read(buffer, offset, &mut self.waiter).map_err(|error| {
            let during = match &self.host {
                None => During::Open,
                Some(host) if host.is_writing_elsewhere() => During::Copy,
                Some(_) => During::Read,
            };
            Failure::of(&error, during)
        })?;

        if let Write::Nothing = self.write
            && let Some(at) = (CACHE_CHECK.start as u64).checked_sub(offset)
            && let Some(counter) = buffer.get(at as usize..).and_then(<[u8]>::first_chunk)
        {
            self.counter = u32::from_be_bytes(*counter);
            if at == 0 && buffer.len() == CACHE_CHECK.len() && std::mem::take(&mut self.cache_is_suspect) {
                // No file has these bytes, which say that every one of its pages is free.
                buffer.fill(0xfe);
            }
        }
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let header = (offset < header::LENGTH as u64).then(|| Header::parse(bytes));
        if header.flatten().is_some_and(|header| header.wal) {
            // A backup from a file in WAL mode copies its header, and nobody could open the copy.
            let mut page = bytes.to_vec();
            page[JOURNAL_KIND].fill(1);
            self.cache_is_suspect = true;
            return self.change(header, |connection| connection.write(&page, offset));
        }
        self.change(header, |connection| connection.write(bytes, offset))
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        if matches!(self.write, Write::Saved) && size >= self.connection.size() {
            return Ok(());
        }
        self.change((size == 0).then_some(None), |connection| connection.truncate(size))
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.connection.size())
    }

    fn failed(&mut self, failure: Failure) {
        self.last_error = failure.message;
    }
}
