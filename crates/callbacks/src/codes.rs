//! SQLite's result codes and lock levels, under the names of `sqlite3.h` less their prefix.

#![allow(missing_docs, reason = "SQLite documents them")]

use std::ffi::c_int;

pub const OK: c_int = 0;
pub const ERROR: c_int = 1;
pub const BUSY: c_int = 5;
pub const NOMEM: c_int = 7;
pub const READONLY: c_int = 8;
pub const INTERRUPT: c_int = 9;
pub const IOERR: c_int = 10;
pub const CORRUPT: c_int = 11;
pub const NOTFOUND: c_int = 12;
pub const FULL: c_int = 13;
pub const CANTOPEN: c_int = 14;
pub const SCHEMA: c_int = 17;
pub const AUTH: c_int = 23;
pub const RANGE: c_int = 25;
pub const WARNING: c_int = 28;
pub const ROW: c_int = 100;
pub const DONE: c_int = 101;
pub const OK_LOAD_PERMANENTLY: c_int = 1 << 8;
pub const ABORT_ROLLBACK: c_int = 4 | 2 << 8;
pub const BUSY_SNAPSHOT: c_int = BUSY | 2 << 8;
pub const IOERR_READ: c_int = IOERR | 1 << 8;
pub const IOERR_SHORT_READ: c_int = IOERR | 2 << 8;
pub const IOERR_WRITE: c_int = IOERR | 3 << 8;
pub const IOERR_FSYNC: c_int = IOERR | 4 << 8;
pub const IOERR_NOMEM: c_int = IOERR | 12 << 8;
pub const IOERR_ACCESS: c_int = IOERR | 13 << 8;
pub const IOERR_LOCK: c_int = IOERR | 15 << 8;
pub const IOERR_DATA: c_int = IOERR | 32 << 8;

pub const LOCK_NONE: c_int = 0;
pub const LOCK_SHARED: c_int = 1;
pub const LOCK_RESERVED: c_int = 2;
pub const LOCK_EXCLUSIVE: c_int = 4;
