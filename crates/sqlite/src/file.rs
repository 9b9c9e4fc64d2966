//! The C side of an open file: SQLite's calls arrive here and leave as safe ones.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::path::PathBuf;
use std::slice;
use std::sync::{Mutex, TryLockError};

use pagefold_callbacks::{Event, Failure, HostView, Recovery, StatementView};

use crate::api::{Api, optional};
use crate::calls::{guard, is_applications_statement, number_file, outside_calls};
use crate::database::Database;
use crate::host::{Host, Schema, Statement};
use crate::journal::Journal;
use crate::running::LastStarted;
use crate::tracker::IdleFile;
use crate::{attached, busy_handler, ffi, internals, leftover, pragma, super_journal, wal};

/// What a database and a journal have in common.
pub trait Contents {
    /// Returns how many bytes there were, and zeroes the rest of `buffer`.
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure>;
    fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Failure>;
    fn truncate(&mut self, size: u64) -> Result<(), Failure>;
    fn size(&mut self) -> Result<u64, Failure>;
    /// One of SQLite's calls is about to be answered.
    fn before_call(&mut self) {}
    /// It will never be used again, and must keep nobody waiting.
    fn after_panic(&mut self) {}
    /// Told of each failure that is passed on to SQLite.
    fn failed(&mut self, _: Failure) {}
    /// Pragmas to apply once the call is over, since they come back to the file.
    fn take_pragmas(&mut self) -> Option<(Host, Vec<&'static str>)> {
        None
    }
    /// One of those is about to be applied.
    fn before_pragma(&mut self) {}
    /// SQLite has answered it with this code.
    fn after_pragma(&mut self, _: &'static str, _: c_int) {}
}

/// Our subclass of `sqlite3_file`.
#[repr(C)]
struct Open<T> {
    base: ffi::File,
    api: Api,
    /// It is kept up to date even while the contents are in use.
    last_started: LastStarted,
    /// A panic poisons it, so that nothing is ever committed from a state that may be broken.
    contents: Box<Mutex<T>>,
    /// Whether a panic has cut short anything that was done for it, also while it was not locked.
    has_panicked: Cell<bool>,
    number: u64,
}

/// How much room SQLite must make for one of our files.
pub const BYTES: usize = size_of::<Open<Database>>();

static JOURNAL: ffi::IoMethods = methods::<Journal>();
static DATABASE: ffi::IoMethods = ffi::IoMethods {
    version: 3,
    lock,
    unlock,
    file_control,
    fetch: Some(fetch),
    unfetch: Some(unfetch),
    ..methods::<Database>()
};

/// Puts a database in `file`, which must have room for [`BYTES`].
pub unsafe fn open_database(file: *mut ffi::File, api: Api, database: Database) {
    // SAFETY: the caller's promise.
    unsafe { open(file, &DATABASE, api, database) }
}

/// Puts an empty journal in `file`, which must have room for [`BYTES`].
pub unsafe fn open_journal(file: *mut ffi::File, api: Api) {
    // SAFETY: the caller's promise.
    unsafe { open(file, &JOURNAL, api, Journal::default()) }
}

/// `file` must have room for [`BYTES`], and the methods must be those of a `T`.
pub unsafe fn open<T>(file: *mut ffi::File, methods: &'static ffi::IoMethods, api: Api, contents: T) {
    let open = Open {
        base: ffi::File { methods },
        api,
        last_started: LastStarted::default(),
        contents: Box::new(contents.into()),
        has_panicked: false.into(),
        number: number_file(),
    };
    // SAFETY: the caller's promise.
    unsafe { file.cast::<Open<T>>().write(open) }
}

/// The database in `file`, if that is one of ours. The file must outlive `'a`.
pub unsafe fn as_database<'a>(file: *mut ffi::File) -> Option<&'a Mutex<Database>> {
    // SAFETY: only `open_database` gives a file these methods.
    unsafe { std::ptr::eq((*file).methods, &DATABASE).then(|| &*(*file.cast::<Open<Database>>()).contents) }
}

/// What `file` remembers of its connection, if it is a database of ours. The file must outlive `'a`.
pub unsafe fn last_started<'a>(file: *mut ffi::File) -> Option<&'a LastStarted> {
    // SAFETY: only `open_database` gives a file these methods.
    unsafe {
        std::ptr::eq((*file).methods, &DATABASE).then(|| &(*file.cast::<Open<Database>>()).last_started)
    }
}

/// Its place in the order of opening, if it is a database of ours. The file must be open.
pub unsafe fn number(file: *mut ffi::File) -> Option<u64> {
    // SAFETY: only `open_database` makes it a database of ours.
    unsafe { as_database(file).map(|_| (*file.cast::<Open<Database>>()).number) }
}

thread_local! {
    /// A pager's way into its busy handler, and what that was before [`Handler::decline_once`].
    static DECLINED: Cell<Handler> = const { Cell::new(Handler(None)) };
}

/// Runs one of SQLite's calls on an open file that holds a `T`.
unsafe fn enter<T: Contents>(
    file: *mut ffi::File,
    on_panic: c_int,
    call: impl FnOnce(&mut T) -> Result<(), Failure>,
) -> c_int {
    // SAFETY: the caller's promise.
    let open = unsafe { &*file.cast::<Open<T>>() };
    if open.has_panicked.get() {
        open.give_up();
        return on_panic;
    }
    busy_handler::stop_skipping();
    let mut has_returned = false;
    let code = guard(on_panic, || {
        let code = open.answer(call);
        has_returned = true;
        code
    });
    if !has_returned || open.contents.is_poisoned() {
        open.give_up();
    }
    code
}

/// Has every later call on `file` fail, if it is a database of ours.
pub unsafe fn note_panic(file: *mut ffi::File) {
    // SAFETY: the caller passes an open file, and only `open_database` makes it a database of ours.
    unsafe { as_database(file).inspect(|_| (*file.cast::<Open<Database>>()).give_up()) };
}

impl<T: Contents> Open<T> {
    fn give_up(&self) {
        self.has_panicked.set(true);
        guard(ffi::OK, || {
            self.api.log(ffi::IOERR, "this connection has met a bug in Pagefold; close it and open another");
            match self.contents.try_lock() {
                Ok(mut contents) => contents.after_panic(),
                Err(TryLockError::Poisoned(contents)) => contents.into_inner().after_panic(),
                Err(TryLockError::WouldBlock) => {}
            }
            ffi::OK
        });
    }

    fn answer(&self, call: impl FnOnce(&mut T) -> Result<(), Failure>) -> c_int {
        // It is taken only if a busy handler or a log callback uses the connection that called it.
        let Ok(mut contents) = self.contents.try_lock() else { return ffi::IOERR };
        let mut code = ffi::OK;
        contents.before_call();
        if let Err(failure) = call(&mut contents) {
            code = failure.code;
            if !failure.message.is_empty() {
                self.api.log(code, &failure.message);
                contents.failed(failure);
            }
        }
        drop(contents);
        apply_pragmas(&self.contents);
        code
    }
}

/// Tells the database in `file`, if that is one of ours, of a statement of its connection.
pub unsafe fn hear(file: *mut ffi::File, event: Event, statement: Statement<'_>) {
    // SAFETY: the caller passes an open file.
    let Some(cell) = (unsafe { as_database(file) }) else { return };
    if cell.try_lock().is_ok_and(|mut it| it.is_probe(event, statement)) {
        return;
    }
    // A foreign key's action is announced just like the start of its statement.
    let is_nested =
        || statement.is_in_routine() || is_applications_statement() && is_in_profile_callback(cell);
    let event = if event == Event::Start && is_nested() { Event::NestedStart } else { event };
    // A statement of our own may start while one that was busy is still inside `sqlite3_step`.
    if event == Event::Start && is_applications_statement() {
        clear_the_way(cell, statement);
    }
    if event == Event::Start {
        wal::hear(cell, statement);
        end_cookie_skew(cell, event, statement);
    }
    if event == Event::End {
        begin_afresh(cell, statement);
    }
    let Ok(mut database) = cell.try_lock() else { return };
    if event == Event::End && leftover::will_fail_at_reset(database.host, statement) {
        // SQLite tells of a reset beforehand, and of nothing afterwards. The end of a step is heard.
        drop(database);
        return statement.finish();
    }
    let (recovery, Some(host)) = (database.hear(event, statement), database.host) else { return };
    let is_applications = event == Event::Start && is_applications_statement();
    let recovery = recovery.or_else(|| is_applications.then(|| database.stop_if_lock_is_lost(statement))?);
    let recovery =
        recovery.or_else(|| is_applications.then(|| database.stop_if_lock_is_refused(statement))?);
    let recovery = recovery.or_else(|| is_applications.then(|| database.stop_if_unheard(statement))?);
    drop(database);
    apply_pragmas(cell);
    let idle = IdleFile { database: cell, host };
    idle.hear(event, statement, recovery.is_some());
    let recovery = recovery
        .or_else(|| cell.try_lock().ok().filter(|_| event == Event::Start)?.stop_if_inconsistent(statement));
    apply_pragmas(cell);
    if event == Event::Start && recovery.is_none() && statement.commits() {
        look_for_blank(cell, &host, statement);
    }
    match recovery {
        Some(Recovery::RollBackAndInterrupt) => {
            host.execute(c"ROLLBACK");
            host.interrupt();
        }
        Some(Recovery::RollBack) => host.execute(c"ROLLBACK"),
        Some(Recovery::Reopen) => _ = idle.reopen(),
        Some(Recovery::Renew) => {
            host.execute(c"ROLLBACK; BEGIN");
            cell.try_lock().iter_mut().for_each(|database| database.machine.note_renewed());
        }
        None if event == Event::End => {
            expire_header_pragmas(cell, &host, statement);
            lower_exclusive_lock(cell, &host, statement);
            release_leftover(cell, &host, statement);
            look_at_journals(cell, &host, statement);
            ask_for_super_journal(cell, &host, statement);
            end_cookie_skew(cell, event, statement);
        }
        None if event != Event::Row
            && cell.try_lock().is_ok_and(|mut it| it.must_interrupt(event, statement)) =>
        {
            host.interrupt();
        }
        None => {}
    }
    if event == Event::End && cell.try_lock().is_ok_and(|it| it.machine.has_stand_in(&host)) {
        // SAFETY: the file is a database of ours, and SQLite holds the mutex of the statement's connection.
        unsafe {
            let api = (*file.cast::<Open<Database>>()).api;
            // The application may replace the trace callback before its `COMMIT`.
            internals::forbid_commit(api, api.db_handle(statement.raw()));
        }
    }
}

/// What such a callback runs is not the application's next statement. An error that told of a rollback would go unseen.
fn is_in_profile_callback(cell: &Mutex<Database>) -> bool {
    cell.try_lock()
        .is_ok_and(|it| it.host.is_some_and(|host| host.is_in_profile_callback(it.machine.stepping())))
}

/// Deals with what earlier failures have left behind, as the application starts a statement.
fn clear_the_way(cell: &Mutex<Database>, starting: Statement<'_>) -> Option<()> {
    let mut database = cell.try_lock().ok()?;
    let host = database.host?;
    let is_reserved = host.schemas().any(|it| it.is_pagefold() && it.is_writing());
    let stalled = database.machine.stalled(&host, starting, is_reserved);
    let may_be_exclusive = database.may_be_held_exclusively();
    let is_in_doubt = database.machine.doubt_of(starting).is_some();
    drop(database);
    if may_be_exclusive {
        // SQLite then lets go as the transaction ends, and the next lock is refused for as long as the mode is its default.
        host.set_pragma("locking_mode = NORMAL");
    }
    if is_in_doubt {
        // The statement will be interrupted before it opens the file, and SQLite lets go only of one that has been opened.
        host.run_pragma("schema_version");
    }
    stalled.into_iter().for_each(|statement| _ = statement.reset());
    if cell.try_lock().is_ok_and(|it| it.machine.ends_before(&host, starting)) {
        host.execute(c"ROLLBACK");
        let mut database = cell.try_lock().ok()?;
        let has_snapshot = database.machine.is_locked() || host.idle_others().is_none();
        // It is kept from running, if that can be done, since it could be busy for that snapshot.
        let is_skipped = || host.is_heard() && starting.set_failure(Some(ffi::OK));
        database.stale_begin = (has_snapshot && starting.begins()).then(|| (starting.id(), is_skipped()));
    }
    let stand_in = cell.try_lock().ok()?.machine.stand_in(&host, starting)?;
    CString::new(stand_in).ok().map(|sql| host.execute(&sql))
}

/// Repeats a `BEGIN` before which a failed transaction was rolled back. Since that was running, SQLite kept the old snapshot.
fn begin_afresh(cell: &Mutex<Database>, ended: Statement<'_>) -> Option<()> {
    let host = cell.try_lock().ok()?.host?;
    let (_, was_skipped) = cell.try_lock().ok()?.stale_begin.take_if(|(id, _)| *id == ended.id())?;
    if was_skipped {
        ended.set_failure(None);
    } else if host.autocommit() {
        return None;
    } else {
        host.execute(c"ROLLBACK");
    }
    let begin = CString::new(ended.sql()?).ok()?;
    host.execute(&begin);
    if host.autocommit() {
        cell.try_lock().ok()?.machine.note_failed_begin();
        IdleFile { database: cell, host }.reopen();
    }
    Some(())
}

/// Has the pragmas that SQLite answers from page 1 prepared again, which comes to the file, where a snapshot could outlast its
/// transaction unheard. They might otherwise run with no call to any code of ours.
fn expire_header_pragmas(cell: &Mutex<Database>, host: &Host, ended: Statement<'_>) -> Option<()> {
    let is_due = is_applications_statement()
        && cell.try_lock().ok()?.may_answer_unheard(host)
        && host.running().all(|it| it.id() == ended.id() && it.is_waiting_query());
    // Setting any flag does that to every statement.
    let value = is_due.then(|| host.pragma_number("cell_size_check"))??;
    host.run_pragma(&format!("cell_size_check = {value}"));
    Some(())
}

/// Has SQLite forget its schema and its modules' memory, for an application that needs the true cookie.
fn end_cookie_skew(cell: &Mutex<Database>, event: Event, statement: Statement<'_>) -> Option<()> {
    let database = cell.try_lock().ok().filter(|_| is_applications_statement())?;
    let host = database.host.filter(|host| database.machine.wants_schema_dropped(host, event, statement))?;
    drop(database);
    // There is no answer if an authorizer has SQLite ignore this pragma.
    let was_writable = host.pragma_number("writable_schema")? != 0;
    if host.set_pragma("writable_schema = RESET") == ffi::OK {
        cell.try_lock().ok()?.machine.note_schema_dropped();
    }
    was_writable.then(|| _ = host.set_pragma("writable_schema = ON"))
}

/// Sees whether a database that was empty still is, as a commit starts. Its first page is then no reason to refuse another
/// database's changes. Once the commit is under way, those in SQLite's cache can't be asked about.
fn look_for_blank(cell: &Mutex<Database>, host: &Host, commit: Statement<'_>) -> Option<()> {
    let was_empty =
        cell.try_lock().is_ok_and(|it| it.machine.is_writing() && it.connection.page_count() == 0);
    let is_blank = was_empty
        && host.others().any(|other| other.is_pagefold() && other.is_writing())
        && ["schema_version", "user_version", "application_id"]
            .iter()
            .all(|it| host.pragma_number(it) == Some(0))
        // That one is above zero once it has been set. A build may leave it out.
        && host.pragma_number("default_cache_size").is_none_or(|size| size <= 0)
        // The schema's version can be set back, and a write to its table leaves that as it was.
        && host.run(|schema| format!("SELECT 1 FROM {schema}.sqlite_master")) == ffi::DONE
        && host.pragma_number("page_count") == Some(1);
    cell.try_lock().ok()?.blank_at = is_blank.then(|| commit.id());
    Some(())
}

/// Sees to it that SQLite asks for its exclusive lock again at the commit, after `BEGIN EXCLUSIVE` beside other files. An
/// unchanged file would else be told of the commit only once they are saved, too late to say that it has lost its lock.
fn lower_exclusive_lock(cell: &Mutex<Database>, host: &Host, ended: Statement<'_>) {
    let is_exclusive = cell.try_lock().is_ok_and(|it| it.machine.is_above(ffi::LOCK_RESERVED));
    if is_exclusive && ended.begins() && host.has_other_writer() {
        host.pager().inspect(|pager| pager.forget_exclusive_lock());
    }
}

/// Learns whether the local files that commit before ours have journals, after a statement that may have changed that.
fn look_at_journals(cell: &Mutex<Database>, host: &Host, ended: Statement<'_>) {
    let is_idle = is_applications_statement() && host.autocommit() && host.running().next().is_none();
    let is_attach = || ended.has_verb(&["attach"]);
    if is_idle && (is_attach() || ended.is_pragma("journal_mode")) && host.has_main_file() {
        let have_journals = host.earlier_files().all(|file| file.is_off_after("") == Some(false));
        cell.try_lock().iter_mut().for_each(|database| database.earlier_files_have_journals = have_journals);
    }
}

/// Undoes `synchronous=OFF` and `journal_mode=MEMORY` beside a local file. They gain nothing here, and would keep SQLite from
/// making the super-journal by which that file follows the cluster after a crash. SQLite or an authorizer may refuse that.
fn ask_for_super_journal(cell: &Mutex<Database>, host: &Host, ended: Statement<'_>) -> Option<()> {
    let is_suspected = cell.try_lock().ok()?.may_forgo_super_journal;
    let is_due = is_suspected && host.autocommit()
        || ended.has_verb(&["attach"])
        || ["synchronous", "journal_mode"].iter().any(|it| ended.is_pragma(it));
    let is_wanted =
        || host.others().any(|it| it.is_local_file() && it.is_writable_file()) && host.has_main_file();
    let own = (is_due && is_applications_statement() && is_wanted())
        .then(|| host.schema().filter(Schema::is_writable_file))??;
    let is_unsynced = host.pragma_number("synchronous").map(|level| {
        level == 0 && (!host.autocommit() || host.set_pragma("synchronous = NORMAL") != ffi::OK)
    });
    let is_in_memory_after = |change| own.has_journal_mode_after(change, c"memory");
    let is_in_memory = is_in_memory_after("").map(|it| it && is_in_memory_after(" = DELETE") != Some(false));
    cell.try_lock().ok()?.may_forgo_super_journal =
        is_unsynced.unwrap_or(is_suspected) || is_in_memory.unwrap_or(is_suspected);
    Some(())
}

/// Sees to it that the file's snapshot does not outlast a statement that has ended, unless a cursor holds it.
fn release_leftover(cell: &Mutex<Database>, host: &Host, ended: Statement<'_>) -> Option<()> {
    let locked = || cell.try_lock().ok().filter(|database| database.machine.is_locked());
    let is_suspected = std::mem::take(&mut locked()?.leftover.is_suspected);
    // A file that was only read is told nothing of the rollback.
    let is_due = std::mem::take(&mut locked()?.leftover.is_due);
    let may_be_left = is_suspected || is_due || ended.writes() || ended.commits();
    if may_be_left && !leftover::release(host) {
        let leftover = &mut locked()?.leftover;
        (leftover.is_suspected, leftover.is_due) = (is_suspected, true);
    }
    Some(())
}

fn apply_pragmas(cell: &Mutex<impl Contents>) {
    let Some((host, pragmas)) = cell.try_lock().ok().and_then(|mut it| it.take_pragmas()) else { return };
    for pragma in pragmas {
        cell.try_lock().iter_mut().for_each(|contents| contents.before_pragma());
        let code = host.set_pragma(pragma);
        cell.try_lock().iter_mut().for_each(|contents| contents.after_pragma(pragma, code));
    }
}

/// A pragma's name or value. `text` must be a C string, or null.
pub unsafe fn lower_case(text: *const c_char) -> Option<String> {
    // SAFETY: the caller's promise.
    unsafe { optional(text) }.map(|text| text.to_string_lossy().to_ascii_lowercase())
}

pub const fn methods<T: Contents>() -> ffi::IoMethods {
    ffi::IoMethods {
        version: 1,
        close: close::<T>,
        read: read::<T>,
        write: write::<T>,
        truncate: truncate::<T>,
        // `PRAGMA synchronous=OFF` skips this call, so nothing may depend on it.
        sync: succeed,
        file_size: file_size::<T>,
        lock: succeed,
        unlock: succeed,
        check_reserved_lock,
        file_control: no_file_control,
        sector_size,
        device_characteristics,
        shared_memory: [None; 4],
        fetch: None,
        unfetch: None,
    }
}

unsafe extern "C" fn close<T>(file: *mut ffi::File) -> c_int {
    // SAFETY: SQLite closes a file once, and does not use it afterwards.
    let open = unsafe { file.cast::<Open<T>>().read() };
    guard(ffi::IOERR, move || {
        drop(open);
        ffi::OK
    })
}

unsafe extern "C" fn read<T: Contents>(
    file: *mut ffi::File,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes its open file and `length` writable bytes.
    unsafe {
        let buffer = slice::from_raw_parts_mut(buffer.cast(), length as usize);
        enter::<T>(file, ffi::IOERR_READ, |contents| {
            let found = contents.read(buffer, offset as u64)?;
            if found < buffer.len() { Err(Failure::quiet(ffi::IOERR_SHORT_READ)) } else { Ok(()) }
        })
    }
}

unsafe extern "C" fn write<T: Contents>(
    file: *mut ffi::File,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes its open file and `length` readable bytes.
    unsafe {
        let bytes = slice::from_raw_parts(bytes.cast(), length as usize);
        enter::<T>(file, ffi::IOERR_WRITE, |contents| contents.write(bytes, offset as u64))
    }
}

unsafe extern "C" fn truncate<T: Contents>(file: *mut ffi::File, size: i64) -> c_int {
    // SAFETY: SQLite passes its open file.
    unsafe { enter::<T>(file, ffi::IOERR_WRITE, |contents| contents.truncate(size as u64)) }
}

unsafe extern "C" fn file_size<T: Contents>(file: *mut ffi::File, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes its open file and a place for the answer.
    unsafe { enter::<T>(file, ffi::IOERR, |contents| contents.size().map(|bytes| size.write(bytes as i64))) }
}

unsafe extern "C" fn lock(file: *mut ffi::File, level: c_int) -> c_int {
    // SAFETY: SQLite passes its open file.
    unsafe {
        match enter::<Database>(file, ffi::IOERR_LOCK, |database| database.lock(level)) {
            ffi::BUSY if level == ffi::LOCK_EXCLUSIVE => {
                enter(file, ffi::IOERR_LOCK, Database::after_busy_lock)
            }
            code => code,
        }
    }
}

/// Maps nothing, but is the one call that SQLite makes for a page that it has cached.
unsafe extern "C" fn fetch(file: *mut ffi::File, _: i64, _: c_int, page: *mut *mut c_void) -> c_int {
    // SAFETY: SQLite passes its open file and a place for the answer.
    unsafe {
        page.write(std::ptr::null_mut());
        enter::<Database>(file, ffi::IOERR_READ, Database::fetch)
    }
}

extern "C" fn unfetch(_: *mut ffi::File, _: i64, _: *mut c_void) -> c_int {
    ffi::OK
}

unsafe extern "C" fn unlock(file: *mut ffi::File, level: c_int) -> c_int {
    super_journal::forget(file);
    // SAFETY: SQLite passes its open file.
    unsafe {
        enter::<Database>(file, ffi::IOERR_LOCK, |database| {
            database.unlock(level);
            Ok(())
        })
    }
}

/// Saves the commit that has waited for the deletion of its super-journal. The file must be an open database of ours.
pub unsafe fn commit_last(file: *mut ffi::File, name: &CStr) -> c_int {
    let commit = |database: &mut Database| {
        database.connection.keep_vouchers(Some(super_journal::voucher_keeper(name)));
        let result = database.commit_last();
        database.connection.keep_vouchers(None);
        result.inspect_err(|failure| super_journal::note_failure(name, failure))
    };
    // SAFETY: the caller's promise.
    unsafe { enter(file, ffi::IOERR_FSYNC, commit) }
}

/// `argument` is that of `SQLITE_FCNTL_PRAGMA`.
unsafe fn asks_page_size([_, name, value]: &[*mut c_char; 3]) -> bool {
    // SAFETY: the name is a C string.
    value.is_null()
        && unsafe { optional(*name) }.is_some_and(|name| name.to_bytes().eq_ignore_ascii_case(b"page_size"))
}

/// Acts on the pragmas that need statements of our own, and gives the code with which that fails, if it does. The argument is
/// that of `SQLITE_FCNTL_PRAGMA`.
unsafe fn refusal_of_pragma(
    file: *mut ffi::File,
    [answer, name, value]: &mut [*mut c_char; 3],
) -> Option<c_int> {
    // SAFETY: the file is an open database of ours, and the name and any value are C strings.
    let (open, name, value) =
        unsafe { (&*file.cast::<Open<Database>>(), lower_case(*name)?, optional(*value)) };
    let act = match (&*name, value) {
        ("journal_mode", Some(mode)) if wal::is_named_by(mode.to_bytes()) => wal::restore_journals,
        ("page_count" | "freelist_count", _) => pragma::check_count,
        _ => return None,
    };
    let code = guard(ffi::IOERR, || {
        let Err(failure) = act(&open.contents) else { return ffi::OK };
        *answer = open.api.string(&failure.message);
        failure.code
    });
    (code != ffi::OK).then_some(code)
}

unsafe extern "C" fn file_control(file: *mut ffi::File, operation: c_int, argument: *mut c_void) -> c_int {
    // A panic in a commit leaves its outcome unknown.
    let on_panic = if matches!(operation, ffi::FCNTL_SYNC | ffi::FCNTL_COMMIT_PHASETWO) {
        ffi::IOERR_FSYNC
    } else {
        ffi::IOERR
    };
    // SAFETY: SQLite passes its open file, and for each operation the argument that sqlite3.h describes.
    unsafe {
        let api = (*file.cast::<Open<Database>>()).api;
        if operation == ffi::FCNTL_PRAGMA && asks_page_size(&*argument.cast()) {
            // SQLite answers from the header that it saw on opening, which may have been left blank.
            let mut unread = None;
            enter::<Database>(file, on_panic, |database| {
                unread = database.host.filter(|_| database.connection.is_unread());
                Ok(())
            });
            unread.map(|host| outside_calls(|| host.run_pragma("schema_version")));
        }
        if operation == ffi::FCNTL_PRAGMA
            && let Some(code) = refusal_of_pragma(file, &mut *argument.cast())
        {
            return code;
        }
        if operation == ffi::FCNTL_SYNC {
            let waits = optional(argument.cast())
                .map(|name| |ahead: &[PathBuf]| super_journal::wait_for(name, file, ahead));
            return match enter::<Database>(file, on_panic, |database| database.sync(waits)) {
                ffi::BUSY => enter(file, on_panic, Database::after_busy_commit),
                code => code,
            };
        }
        enter::<Database>(file, on_panic, |database| {
            match operation {
                ffi::FCNTL_COMMIT_PHASETWO => database.confirm()?,
                ffi::FCNTL_PDB => {
                    database.host = Host::new(api, argument.cast(), file);
                    database.host.into_iter().for_each(|host| database.connection.watch(host));
                }
                ffi::FCNTL_BUSYHANDLER => {
                    database.waiter.handler = Handler(Some((argument.cast(), *argument.cast())))
                }
                ffi::FCNTL_MMAP_SIZE => {
                    database.note_mmap_size(*argument.cast());
                    return Err(Failure::quiet(ffi::NOTFOUND));
                }
                ffi::FCNTL_VFSNAME => *argument.cast() = api.string("pagefold"),
                ffi::FCNTL_PRAGMA => {
                    database.listen_again();
                    let [answer, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
                    let exact = optional(*value).map(|value| value.to_string_lossy());
                    let (name, value) = (lower_case(*name).unwrap_or_default(), lower_case(*value));
                    let text = attached::forward(file.addr(), &name, value.as_deref())
                        .and_then(|()| pragma::run(database, &name, exact.as_deref()))
                        .inspect_err(|failure| {
                            database.host.inspect(|host| database.machine.note_refusal(host, failure));
                            *answer = api.string(&failure.message);
                        })?;
                    *answer = api.string(&text.ok_or(Failure::quiet(ffi::NOTFOUND))?);
                }
                _ => return Err(Failure::quiet(ffi::NOTFOUND)),
            }
            Ok(())
        })
    }
}

/// The connection's way into its busy handler, whichever that is at the time.
#[derive(Clone, Copy, Default)]
pub struct Handler(Option<(*mut ffi::BusyHandler, ffi::BusyHandler)>);

impl Handler {
    /// Whether the application wants to go on waiting. One without a handler does not.
    pub fn call(&self) -> bool {
        // SAFETY: SQLite lets a file call this from its methods for as long as it is open.
        self.0.is_some_and(|(_, handler)| outside_calls(|| unsafe { (handler.call)(handler.argument) != 0 }))
    }

    /// Has SQLite pass on the busy error that `xLock(EXCLUSIVE)` is about to give, and not ask for that lock again and
    /// again until the handler tires. False if we must keep out of SQLite's memory.
    pub fn decline_once(self) -> bool {
        extern "C" fn decline(_: *mut c_void) -> c_int {
            // SAFETY: the pager that is calling is the one that was changed.
            DECLINED.take().0.inspect(|(place, handler)| unsafe { place.write(*handler) });
            0
        }
        let Some((place, _)) = self.0.filter(|_| internals::is_allowed() == Ok(true)) else { return false };
        DECLINED.set(self);
        // SAFETY: SQLite has given us this place in the file's pager, and calls it as soon as `xLock` returns.
        unsafe { (*place).call = decline };
        true
    }
}

extern "C" fn succeed(_: *mut ffi::File, _: c_int) -> c_int {
    ffi::OK
}

extern "C" fn no_file_control(_: *mut ffi::File, _: c_int, _: *mut c_void) -> c_int {
    ffi::NOTFOUND
}

/// SQLite asks this only to learn whether a journal was left by a crash, and ours never are.
unsafe extern "C" fn check_reserved_lock(_: *mut ffi::File, reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a place for the answer.
    unsafe { *reserved = 1 };
    ffi::OK
}

/// The smallest there is, so that writing a page never drags its neighbours into the journal.
extern "C" fn sector_size(_: *mut ffi::File) -> c_int {
    512
}

extern "C" fn device_characteristics(_: *mut ffi::File) -> c_int {
    ffi::IOCAP_POWERSAFE_OVERWRITE
}
