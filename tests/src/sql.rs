//! SQLite connections with the real `libpagefold.so` loaded, and short ways to use them.

use std::sync::Once;
use std::time::{Duration, Instant};

use rusqlite::types::FromSql;
use rusqlite::{Connection, Error, ErrorCode, Result};

use crate::extension;

/// Opens a URI or a path, with rusqlite's usual busy timeout of 5 seconds.
pub fn connect(uri: &str) -> Result<Connection> {
    static LOAD: Once = Once::new();
    LOAD.call_once(|| pagefold_sqlite::load(extension()).unwrap());
    Connection::open(uri)
}

/// SQL that is expected to work.
pub trait Sql {
    /// Runs some statements.
    fn run(&self, sql: &str);
    /// The first value that a query gives.
    fn value<T: FromSql>(&self, sql: &str) -> T;
    /// Takes the extension's trace callback away, until it next finds out. This can be done while a statement is open.
    fn clear_trace_callback(&self);
    /// Keeps validation by rows, though the connection has a hook. Only a debug build of the extension can.
    fn trust_hooks(&self);

    /// That value, as a number.
    #[track_caller]
    fn number(&self, sql: &str) -> i64 {
        self.value(sql)
    }

    /// That value, as text.
    #[track_caller]
    fn text(&self, sql: &str) -> String {
        self.value(sql)
    }

    /// The version that this connection last read or committed.
    #[track_caller]
    fn version(&self) -> u64 {
        self.text("PRAGMA pagefold_version").parse().unwrap()
    }

    /// One of the numbers in `PRAGMA pagefold_stats`.
    #[track_caller]
    fn stat(&self, name: &str) -> u64 {
        let stats: serde_json::Value = self.text("PRAGMA pagefold_stats").parse().unwrap();
        stats[name].as_u64().unwrap()
    }

    /// Asserts that SQLite finds nothing wrong with the database.
    #[track_caller]
    fn check(&self) {
        assert_eq!(self.text("PRAGMA integrity_check"), "ok");
    }
}

impl Sql for Connection {
    #[track_caller]
    fn run(&self, sql: &str) {
        expect(self, sql, self.execute_batch(sql));
    }

    #[track_caller]
    fn value<T: FromSql>(&self, sql: &str) -> T {
        expect(self, sql, self.query_row(sql, [], |row| row.get(0)))
    }

    #[allow(unsafe_code)]
    fn clear_trace_callback(&self) {
        // SAFETY: the connection is open, and no callback is passed.
        unsafe { rusqlite::ffi::sqlite3_trace_v2(self.handle(), 0, None, std::ptr::null_mut()) };
    }

    fn trust_hooks(&self) {
        // It acts as it is prepared, so no statement is heard to start.
        _ = self.prepare("PRAGMA pagefold_trust_hooks");
    }
}

#[track_caller]
fn expect<T>(db: &Connection, sql: &str, result: Result<T>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => {
            let why = db.query_row("PRAGMA pagefold_error", [], |row| row.get::<_, String>(0));
            panic!("{sql}: {error:?}; pagefold_error says {why:?}")
        }
    }
}

/// The extended result code of something that is expected to fail.
#[track_caller]
pub fn code<T>(result: Result<T>) -> i32 {
    match result {
        Err(Error::SqliteFailure(error, _) | Error::SqlInputError { error, .. }) => {
            error.extended_code.into()
        }
        Err(other) => panic!("not an error of SQLite's: {other}"),
        Ok(_) => panic!("it should have failed"),
    }
}

/// Whether this is `SQLITE_BUSY`.
pub fn is_busy(error: &Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy)
}

/// Runs `attempt` until it is not busy, rolling back in between. Any other error fails the test.
#[track_caller]
pub fn retry<T>(db: &Connection, mut attempt: impl FnMut() -> Result<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && Instant::now() < deadline => {
                if !db.is_autocommit() {
                    db.run("ROLLBACK");
                }
            }
            result => return expect(db, "a retried transaction", result),
        }
    }
}
