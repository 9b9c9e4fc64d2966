//! Reading and writing pages, and refusing those that SQLite must not use.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use pagefold_callbacks::{ALLOW_WRITES, CHECK_EVERY_READ, Failure, HostView, RefusedRead, StatementView};
use pagefold_client::{Connection, Error, process_id};
use pagefold_format::header::{self, Header};

use super::{Database, RESERVED};
use crate::ffi;
use crate::file::Contents;
use crate::host::Host;

const NEW_PAGE_SIZE: &str = "sqlite3_serialize began before SQLite knew the page size; call it again";

const WAITING_FOR_REPAIR: &str =
    "a statement with RETURNING is being reset, and waits until a page can be read";

/// A read whose failure SQLite could not pass on waits out an outage of this length.
const LONGEST_OUTAGE: Duration = Duration::from_secs(600);

/// SQLite allocates no more than this, so `sqlite3_serialize` reads no page of a larger file.
const LARGEST_IMAGE: u64 = 1 << 31;

/// The header's two bytes that ask for a write-ahead log (2) or a rollback journal (1).
const JOURNAL_KIND: std::ops::Range<usize> = 18..20;

/// A write transaction looks this often for a bulk statement that has begun inside it.
const READS_BETWEEN_LOOKS: u32 = 32;

impl Database {
    /// `mmap_size` has been set or asked for.
    pub fn note_mmap_size(&mut self, size: i64) {
        // A size below zero only asks.
        self.hears_every_read = if size < 0 { self.hears_every_read } else { size > 0 };
        if let Some(host) = self.host.filter(|_| size == 0 && self.may_be_held_exclusively()) {
            // So the next use of a page still comes to the file.
            host.release_memory();
        }
    }

    /// Whether a predicate-locked statement has begun to write, so that no other may.
    pub(super) fn is_reserved(&self) -> bool {
        self.connection.is_predicate_locked() && self.machine.is_writing()
    }

    /// Stops a statement whose predicate lock won't do, before its first row. SQLite runs it again, and it then takes the
    /// whole database.
    fn run_again(&mut self) -> Failure {
        self.connection.give_up_predicate_lock();
        self.host.inspect(|host| self.rerun.insist(host));
        Failure::quiet(ffi::SCHEMA)
    }

    /// Stops a `sqlite3_serialize` that would copy pages by the wrong size, given bytes from the file's start.
    ///
    /// It takes the size before it reads anything, and until then SQLite may only have guessed.
    fn watch_page_size(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        if self.has_new_page_size && self.host.is_some_and(|host| host.serializer().is_some()) {
            return Err(Failure::new(ffi::ERROR, NEW_PAGE_SIZE));
        }
        let header = Header::parse(bytes).filter(|_| bytes.len() > header::LENGTH);
        self.has_new_page_size |= header.is_some_and(|header| header.page_size.bytes() != bytes.len());
        Ok(())
    }

    /// Reads the whole file if `sqlite3_serialize` has yet to learn its length. After that it ignores a failed read.
    pub(super) fn read_ahead_for_serialize(&mut self) -> Result<(), Error> {
        let is_asking = |host: Host| {
            let statement = host.serializer().filter(|it| !it.may_be_at_a_row());
            statement.is_some_and(|statement| host.schema().is_some_and(|it| it.is_serialized_by(statement)))
        };
        let size = self.connection.size();
        if self.image.is_none() && size <= LARGEST_IMAGE && self.host.is_some_and(is_asking) {
            let mut image = Vec::new();
            image.try_reserve_exact(size as usize).map_err(|error| Error::Invalid(error.to_string()))?;
            image.resize(size as usize, 0);
            self.connection.read(&mut image, 0, &mut self.waiter)?;
            self.image = Some(image);
        }
        Ok(())
    }

    /// Reads from what has been read ahead, if there is any, and else from the client.
    fn read_file(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Error> {
        if offset < header::LENGTH as u64 && self.machine.is_locked() {
            self.read_ahead_for_serialize()?;
        }
        self.image.take_if(|_| self.host.is_none_or(|host| host.serializer().is_none()));
        match self.image.as_ref().and_then(|image| image.get(offset as usize..)?.get(..buffer.len())) {
            Some(bytes) => {
                buffer.copy_from_slice(bytes);
                Ok(buffer.len())
            }
            None => self.connection.read(buffer, offset, &mut self.waiter),
        }
    }

    /// `PRAGMA page_count` is being prepared, perhaps by `sqlite3_serialize`.
    pub fn before_page_count(&mut self) -> Result<(), Failure> {
        // Only the trace callback can stop that inside a transaction, if a page can't be read.
        self.check_hearing_now()?;
        (self.has_new_page_size, self.image) = (false, None);
        self.before_inspection()
    }

    /// Something is being prepared that would swallow a failed read, and can still be stopped.
    pub fn before_inspection(&mut self) -> Result<(), Failure> {
        if self.machine.is_locked() { self.check_read() } else { Ok(()) }
    }

    /// SQLite is about to use a page for a query or a blob, be it one from its own cache.
    pub fn fetch(&mut self) -> Result<(), Failure> {
        if let Some(host) = &self.host {
            let account = self.machine.tracker.note_fetch(host, self.connection.is_predicate_locked());
            self.account(account);
        }
        self.check_read()
    }

    pub(super) fn heed_tracker(&mut self) {
        if self.machine.stepping().is_none() {
            self.heed_mailbox();
        }
        let Self { machine, connection, host, .. } = self;
        let checked = self.leftover.check().and(connection.check_readable()).and_then(|()| {
            let Some(host) = host else { return Ok(()) };
            machine.tracker.check_read(host, connection.is_in_statement(), connection.has_outlived_journal())
        });
        machine.heed(checked);
    }

    /// Whether a predicate lock keeps a page from whoever is asking for it.
    fn is_kept_out(&mut self) -> bool {
        let Some(host) = self.host.filter(|_| self.connection.is_predicate_locked()) else { return false };
        let account = self.machine.tracker.note_use_under_lock(&host);
        self.account(account);
        account.is_some() && self.connection.is_predicate_locked()
    }

    /// Fails if SQLite must not use a page.
    fn check_read(&mut self) -> Result<(), Failure> {
        self.machine.report_late(self.host.as_ref())?;
        self.check_snapshot()
    }

    /// The same, but it leaves any report of an earlier failure for later.
    fn check_snapshot(&mut self) -> Result<(), Failure> {
        if self.is_kept_out() {
            // This code fails the one statement, and rolls nothing back.
            return Err(Failure::new(ffi::BUSY_SNAPSHOT, RESERVED));
        }
        self.heed_tracker();
        self.machine.check_read(self.host.as_ref()).map_err(|refused| self.refuse(refused))?;
        if let Err(error) = self.check_doomed_query() {
            let refused = self.machine.read_failed(self.host.as_ref(), &error);
            return Err(self.refuse(refused));
        }
        self.refuse_exclusive_mode(ffi::IOERR_READ)
    }

    fn refuse(&self, RefusedRead { failure, interrupts }: RefusedRead) -> Failure {
        if let Some(host) = self.host.filter(|_| interrupts) {
            host.interrupt();
        }
        failure
    }

    /// Whether a `locking_mode=EXCLUSIVE` that nobody could refuse would keep the snapshot that SQLite has now.
    pub fn may_be_held_exclusively(&self) -> bool {
        self.is_unguarded && self.machine.is_locked()
    }

    pub(super) fn refuse_exclusive_mode(&mut self, code: c_int) -> Result<(), Failure> {
        if self.is_unguarded && !self.machine.is_writing() {
            self.check_hearing()?;
        }
        let is_exclusive = || self.is_unguarded && self.host.is_some_and(|host| host.locks_exclusively());
        self.machine.refuse_exclusive_mode(code, is_exclusive)
    }

    /// Buffers a change to the file. `header` is what it leaves in page 1, if it touches that.
    fn change(
        &mut self,
        header: Option<Option<Header>>,
        change: impl FnOnce(&mut Connection) -> Result<(), Error>,
    ) -> Result<(), Failure> {
        self.image = None;
        if !self.machine.note_change(header, self.writer != process_id())? {
            return Ok(());
        }
        self.look_for_first_row();
        change(&mut self.connection)
            .or_else(|error| self.machine.change_failed(error, self.unanswered.is_none()))
    }
}

impl Contents for Database {
    fn after_panic(&mut self) {
        self.connection.end();
    }

    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        if self.machine.is_locked() {
            if offset >= header::LENGTH as u64 {
                self.fail_if_unheard();
            }
            match offset < header::LENGTH as u64 && self.machine.may_ignore_report(self.host.as_ref()) {
                true => self.check_snapshot()?,
                false => self.check_read()?,
            }
        }
        if let Some(reads) = &mut self.reads {
            *reads = reads.wrapping_add(1);
            if *reads % READS_BETWEEN_LOOKS == 0 && self.machine.is_writing() {
                self.look_for_bulk();
            }
        }
        self.look_for_first_row();
        let (began, was_predicate_locked) = (Instant::now(), self.connection.is_predicate_locked());
        if self.is_reserved() && !(self.hears_every_read && self.guards.is_query_only) {
            self.connection.note_overlap();
            return Err(self.run_again());
        }
        let found = loop {
            match self.read_file(buffer, offset).inspect_err(|_| {
                self.look_for_unheard_reset();
                self.look_for_unheard_failure();
            }) {
                Ok(found) => break found,
                Err(_) if was_predicate_locked && !self.connection.is_predicate_locked() => {
                    return Err(self.run_again());
                }
                Err(error)
                    if self.connection.may_pass(&error)
                        && (began.elapsed() < LONGEST_OUTAGE
                            && self.machine.must_wait_out(self.host.as_ref(), &error)
                            || self.outwaits_read(&error, began.elapsed())) =>
                {
                    std::thread::sleep(Duration::from_millis(20));
                }
                // Only a page that the cluster has refused can come later, be it for overload.
                Err(error)
                    if self.machine.must_not_fail(self.host.as_ref(), &error)
                        && self.connection.check_readable().is_ok() =>
                {
                    self.host
                        .inspect(|host| host.log(ffi::IOERR_READ, &format!("{WAITING_FOR_REPAIR}: {error}")));
                    std::thread::sleep(
                        began.elapsed().clamp(Duration::from_millis(1), Duration::from_secs(1)),
                    );
                }
                Err(error) => {
                    // A busy handler may be what hears of this, and it counts only the time that it has slept.
                    if offset < header::LENGTH as u64 {
                        self.waiter.allows(began.elapsed());
                    }
                    let refused = self.machine.read_failed(self.host.as_ref(), &error);
                    return Err(self.refuse(refused));
                }
            }
        };
        if offset < header::LENGTH as u64 {
            self.watch_page_size(&buffer[..found])?;
        }
        if offset == 0 && buffer.len() > header::LENGTH {
            self.writer_rule.note_header(buffer);
        }
        if let Some(host) =
            self.host.filter(|_| offset == 0 && found > header::LENGTH && self.connection.tracks_rows())
        {
            self.dry_runs.note_first_page(&host);
        }
        self.machine.skew_cookie(&mut buffer[..found], offset);
        if offset >= buffer.len() as u64
            && buffer.len() > header::LENGTH
            && !self.machine.note_table_read(self.host.as_ref())
        {
            self.connection.pass_on_exact_view();
            self.check_read()?;
        }

        self.machine.watch_counter(buffer, offset);
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let true_bytes = self.machine.unskew_cookie(bytes, offset);
        let bytes = true_bytes.as_deref().unwrap_or(bytes);
        let header = (offset < header::LENGTH as u64).then(|| Header::parse(bytes));
        if header.flatten().is_some_and(|header| header.wal) {
            // A backup from a file in WAL mode copies its header, and nobody could open the copy.
            let mut page = bytes.to_vec();
            page[JOURNAL_KIND].fill(1);
            self.machine.distrust_cache();
            return self.change(header, |connection| connection.write(&page, offset));
        }
        self.change(header, |connection| connection.write(bytes, offset))
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        if self.machine.is_saved() && size >= self.connection.size() {
            return Ok(());
        }
        self.change((size == 0).then_some(None), |connection| connection.truncate(size))
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(self.connection.size())
    }

    fn before_call(&mut self) {
        // With no lock, the connection may be opening or closing.
        if self.machine.is_locked() {
            self.listen_again();
        }
    }

    fn failed(&mut self, failure: Failure) {
        if let Some(host) = self.host {
            self.machine.note_failure(&host, &failure);
            self.look_for_dropped_failure(&host, &failure);
        }
        // A statement may be being prepared between others, or by a function that another has called.
        let may_be_preparing =
            |host: &Host| host.is_between_statements() || failure.code & 0xff == ffi::IOERR;
        self.host.filter(may_be_preparing).inspect(|host| host.fail_preparation(failure.code));
        self.may_be_untold = self.host.is_some_and(|host| host.is_loading_schema());
        self.last_error = failure.message;
    }

    fn take_pragmas(&mut self) -> Option<(Host, Vec<&'static str>)> {
        // A write needs no call to the file for a page in SQLite's cache, so it has to be stopped as it starts.
        let is_reserved = self.is_reserved() || self.is_joined || self.connection.has_cached_mark();
        let mut pragmas = self.machine.take_pragmas(is_reserved, self.connection.has_inconsistent_cache());
        // Only what we have set is lifted. That is tried until it works, which it can't under a predicate lock.
        pragmas.retain(|pragma| *pragma != ALLOW_WRITES);
        let may_lift = !self.machine.forbids_writes() && !self.connection.is_predicate_locked();
        pragmas.extend((may_lift && self.guards.is_ours_to_lift()).then_some(ALLOW_WRITES));
        if std::mem::take(&mut self.needs_every_read) || self.is_unguarded && !pragmas.is_empty() {
            pragmas.push(CHECK_EVERY_READ);
        }
        self.host.filter(|_| !pragmas.is_empty()).map(|host| (host, pragmas))
    }

    fn before_pragma(&mut self) {
        self.guards.before_sending();
    }

    fn after_pragma(&mut self, pragma: &'static str, code: c_int) {
        if self.guards.after_sending(pragma, code) {
            self.needs_every_read |= pragma == CHECK_EVERY_READ;
            self.machine.put_back_pragma(pragma);
        }
    }
}
