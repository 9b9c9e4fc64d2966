//! `PRAGMA journal_mode=WAL`, which must leave a mode that can roll back.
//!
//! SQLite keeps the old mode for a file that has no shared memory. That is harmless unless the old mode is `OFF`.

use std::sync::Mutex;

use pagefold_callbacks::{Failure, sql};

use crate::database::Database;
use crate::ffi;
use crate::host::Statement;

/// SQLite takes the start of a mode's name for the mode.
const WAL: [&str; 3] = ["w", "wa", "wal"];

pub fn is_named_by(mode: &[u8]) -> bool {
    sql::is_any(mode, &WAL)
}

/// Gives a journal to each of the connection's Pagefold databases that has none.
pub fn restore_journals(cell: &Mutex<Database>) -> Result<(), Failure> {
    let Some((Some(host), may_lack)) = cell.try_lock().ok().map(|it| (it.host, it.may_lack_journal())) else {
        return Ok(());
    };
    let mut suspects = host.schemas().filter(|_| may_lack || host.others().next().is_some());
    suspects.try_for_each(|schema| match schema.leave_off_mode() {
        Some(false) => Ok(()),
        Some(true) => Err(Failure::new(ffi::ERROR, "cannot change into wal mode from within a transaction")),
        None => {
            Err(Failure::new(ffi::BUSY, "cannot read the database to change its journal_mode; try again"))
        }
    })
}

/// Told of each statement's start. A pragma that names no database is shown to the main one's file alone.
pub fn hear(cell: &Mutex<Database>, statement: Statement<'_>) {
    if statement.asks_for_journal_mode(&WAL) {
        // If the mode stays, the pragma does as on a local file.
        _ = restore_journals(cell);
    }
}
