//! What a program that has asked for `auto_vacuum` is told of its file's size.
//!
//! SQLite's own would make all writers conflict, and free pages take no space here, so the mode stays 0. But such a
//! program deletes rows until `page_count` falls, or runs `incremental_vacuum` until `freelist_count` is 0. So both leave
//! the free pages out, as if they had been given back at once.
//!
//! A file's own answer to a pragma is a text, fixed as it is prepared. So the number is replaced as its row is traced.

use std::sync::Mutex;

use pagefold_callbacks::{Event, HostView, StatementView, sql};
use pagefold_format::header;

use crate::database::Database;
use crate::host::{Host, Statement};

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

/// Takes an event of such a statement, once every file has heard of it. This file must not be in use.
pub fn hear(cell: &Mutex<Database>, event: Event, statement: Statement<'_>) -> Option<()> {
    let mut database = cell.try_lock().ok()?;
    let host = database.host.filter(|host| is_about(statement, host))?;
    match event {
        // Page 1 may have yet to be read.
        Event::Start | Event::NestedStart => database.dry_runs.hear_rows(&host),
        // `sqlite3_serialize` copies as many pages as it is told of.
        Event::Row if database.auto_vacuum.hides_free_pages() && host.serializer().is_none() => {
            if statement.is_pragma("freelist_count") {
                return statement.replace_number(|_| 0);
            }
            database.auto_vacuum.is_counting = true;
            drop(database);
            // Only SQLite knows what the transaction has freed so far.
            let free = host.pragma_number("freelist_count");
            let mut database = cell.try_lock().ok()?;
            database.auto_vacuum.is_counting = false;
            let free = free.unwrap_or_else(|| database.connection.free_count().into());
            statement.replace_number(|pages| pages - free)?;
        }
        Event::Row | Event::End => {}
    }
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
