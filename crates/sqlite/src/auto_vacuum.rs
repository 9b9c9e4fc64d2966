//! What a program that has asked for `auto_vacuum` is told of its file's size.
//!
//! SQLite's own would make all writers conflict, and free pages take no space here, so the mode stays 0. But such a
//! program deletes rows until `page_count` falls, or runs `incremental_vacuum` until `freelist_count` is 0. So both leave
//! the free pages out, as if they had been given back at once.
//!
//! A file's own answer to a pragma is a text, fixed as it is prepared. So the number is replaced as its row is traced.
//! Where that can't be done, a snapshot that is taken for the pragma alone gets a page 1 that has those counts. Inside a
//! transaction SQLite needs the true ones, so the pragma is refused.

use std::sync::Mutex;

use pagefold_callbacks::{Event, Failure, HostView, StatementView, sql};
use pagefold_client::Error;
use pagefold_format::Shape;
use pagefold_format::header::{self, Header};

use crate::database::Database;
use crate::host::{Host, Statement};
use crate::{ffi, internals};

pub const COUNT_IS_OPEN: &str = "PRAGMA page_count or freelist_count is still open, and must be reset first";
const CANNOT_COUNT: &str = "this count would include the free pages that auto_vacuum leaves out; use the pragma outside a \
    transaction, or use a certified SQLite without PAGEFOLD_SQLITE_INTERNALS=off";

/// Whether one file's counts leave out its free pages.
#[derive(Default)]
pub struct AutoVacuum {
    /// What the connection has last set it to.
    asked: Option<bool>,
    /// What the header says, so that other connections know of it too.
    is_in_header: bool,
    /// Whether the connection has run `incremental_vacuum`, and so counts on it whatever the header says.
    has_vacuumed: bool,
    /// Whether we are asking for the true number of free pages.
    is_counting: bool,
    /// Whether the trace callback has heard us ask, and may change a row.
    can_replace: bool,
    /// Whether the snapshot is for a count whose row can't be changed.
    is_for_count: bool,
    /// Whether its page 1 has left out the free pages.
    pub is_shortened: bool,
}

impl AutoVacuum {
    /// Sees a pragma being prepared, in lower case.
    pub fn note_pragma(&mut self, name: &str, value: Option<&str>) {
        match (name, value) {
            ("auto_vacuum", Some(mode)) => {
                self.asked = Some(matches!(mode, "full" | "incremental") || matches!(mode.parse(), Ok(1 | 2)))
            }
            ("incremental_vacuum", _) => self.has_vacuumed = true,
            _ => {}
        }
    }

    /// SQLite has read page 1.
    pub fn note_first_page(&mut self, page: &[u8]) {
        self.is_in_header = header::hides_free_pages(page);
    }

    /// SQLite has a new snapshot. Says whether it must read page 1 again.
    pub fn note_snapshot(&mut self, is_for_count: bool) -> bool {
        (self.is_for_count, self.is_shortened) = (is_for_count && !self.is_counting, false);
        self.is_for_count
    }

    /// Takes the free pages out of a page 1 that is read for a count alone, and says whether it has.
    pub fn shorten(&mut self, page: &mut [u8]) -> bool {
        let header = Header::parse(page).filter(|_| self.is_for_count && self.hides_free_pages());
        let Some(header) = header.filter(|it| it.free_count < it.page_count) else { return false };
        let (page_size, page_count) = (header.page_size, header.page_count - header.free_count);
        header::stamp(
            page,
            header.change_counter,
            &Shape { page_size, page_count, free_count: 0, first_free: None },
        );
        self.is_shortened = true;
        true
    }

    /// What to save in place of a page 1 that SQLite writes, if anything. As on a local file, the setting changes only if
    /// the file `is_made_anew`, by its first commit or by `VACUUM`.
    pub fn amend(&mut self, page: &[u8], is_made_anew: bool) -> Option<Vec<u8>> {
        let is_in_page = header::hides_free_pages(page);
        self.is_in_header = self.asked.filter(|_| is_made_anew).unwrap_or(self.is_in_header || is_in_page);
        (self.is_in_header != is_in_page).then(|| {
            let mut page = page.to_vec();
            header::set_hides_free_pages(&mut page, self.is_in_header);
            page
        })
    }

    fn hides_free_pages(&self) -> bool {
        (self.asked == Some(true) || self.is_in_header || self.has_vacuumed) && !self.is_counting
    }
}

/// Whether a statement asks for one of the two counts.
pub fn is_count(statement: Statement<'_>) -> bool {
    statement.is_pragma("page_count") || statement.is_pragma("freelist_count")
}

/// Whether the snapshot that is being taken is for such a statement alone, whose row the trace callback can't change.
/// `heard` is the statement that it has heard start.
pub fn is_unchangeable(host: &Host, heard: Option<usize>) -> bool {
    let is_asking = |it: Statement<'_>| is_count(it) && !it.may_be_at_a_row() && is_about(it, host);
    (heard.is_none() || internals::is_allowed() != Ok(true))
        && host.autocommit()
        && host.running().any(is_asking)
        && host.serializer().is_none()
}

/// Fails if a count that is being prepared would include free pages that it should not. The file must not be in use.
pub fn check_count(cell: &Mutex<Database>) -> Result<(), Failure> {
    let would_be_wrong = || {
        let mut database =
            cell.try_lock().ok().filter(|it| !it.auto_vacuum.is_counting && !it.is_shortened())?;
        let (host, is_locked) = (database.host?, database.machine.is_locked());
        // With no lock, page 1 may have yet to be read.
        let may_hide = if is_locked { database.auto_vacuum.hides_free_pages() } else { !host.autocommit() };
        (may_hide && !host.can_listen_again()).then_some(())?;
        database.auto_vacuum.can_replace = false;
        drop(database);
        let has_free_pages = count_free_pages(cell, &host)? > 0;
        let auto_vacuum = &cell.try_lock().ok()?.auto_vacuum;
        Some(has_free_pages && auto_vacuum.hides_free_pages() && !auto_vacuum.can_replace)
    };
    if would_be_wrong() == Some(true) { Err(Failure::new(ffi::ERROR, CANNOT_COUNT)) } else { Ok(()) }
}

/// Only SQLite knows what the transaction has freed so far.
fn count_free_pages(cell: &Mutex<Database>, host: &Host) -> Option<i64> {
    cell.try_lock().ok()?.auto_vacuum.is_counting = true;
    let free = host.pragma_number("freelist_count");
    let mut database = cell.try_lock().ok()?;
    database.auto_vacuum.is_counting = false;
    free.or_else(|| Some(database.connection.free_count().into()))
}

/// Stops any other statement while SQLite has a page 1 that is only good for the counts. It would take pages for missing.
pub fn keep_out(cell: &Mutex<Database>, starting: Statement<'_>) -> Option<()> {
    let mut database = cell.try_lock().ok().filter(|it| it.is_shortened())?;
    let host = database.host.filter(|host| !is_count(starting) || host.serializer().is_some())?;
    database.last_error = COUNT_IS_OPEN.into();
    host.interrupt();
    Some(())
}

/// Takes an event of such a statement, once every file has heard of it. This file must not be in use.
pub fn hear(cell: &Mutex<Database>, event: Event, statement: Statement<'_>) -> Option<()> {
    let mut database = cell.try_lock().ok()?;
    let host = database.host.filter(|host| is_about(statement, host))?;
    database.auto_vacuum.can_replace = internals::is_allowed() == Ok(true);
    match event {
        Event::Start | Event::NestedStart if !database.auto_vacuum.can_replace => {
            drop(database);
            stop_if_wrong(cell, &host)?;
        }
        // Page 1 may have yet to be read.
        Event::Start | Event::NestedStart => database.dry_runs.hear_rows(&host),
        Event::Row if database.is_shortened() || !database.auto_vacuum.can_replace => {}
        // `sqlite3_serialize` copies as many pages as it is told of.
        Event::Row if database.auto_vacuum.hides_free_pages() && host.serializer().is_none() => {
            if statement.is_pragma("freelist_count") {
                return statement.replace_number(|_| 0);
            }
            drop(database);
            let free = count_free_pages(cell, &host)?;
            statement.replace_number(|pages| pages - free)?;
        }
        Event::Row | Event::End => {}
    }
    Some(())
}

/// Stops a count that is starting, if it would have been refused had it been prepared only now.
fn stop_if_wrong(cell: &Mutex<Database>, host: &Host) -> Option<()> {
    // The interruption would undo a write that has given its rows.
    (!host.running().any(Statement::writes)).then_some(())?;
    let failure = check_count(cell).err()?;
    let mut database = cell.try_lock().ok()?;
    // Beside a cursor the interruption lasts, and stops `ROLLBACK`. The next `COMMIT` would save half of a transaction.
    if !host.autocommit() && host.only_running().is_none() {
        database.machine.fail(Error::Invalid(failure.message.clone()));
    }
    database.last_error = failure.message;
    host.interrupt();
    Some(())
}

/// Whether a pragma is for this file's database.
fn is_about(pragma: Statement<'_>, host: &Host) -> bool {
    let is_quote = |byte: &u8| b"\"'`[]".contains(byte);
    let pieces: Vec<_> = sql::pieces(pragma.sql().unwrap_or_default()).skip(1).collect();
    let Some(dot) = pieces.iter().position(|piece| *piece == b".") else {
        return host.other_main_file().is_none();
    };
    let name: Vec<u8> = pieces[..dot].concat().into_iter().filter(|byte| !is_quote(byte)).collect();
    host.schema().is_some_and(|schema| schema.name().eq_ignore_ascii_case(&name))
}
