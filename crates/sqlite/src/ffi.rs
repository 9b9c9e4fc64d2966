//! The few layouts and numbers of `sqlite3.h` that a VFS needs. SQLite never changes them.
//!
//! `libsqlite3-sys` has them too, but its extension mode is a Cargo feature, which would also apply
//! to every program in the same build that links SQLite the ordinary way.

use std::ffi::{c_char, c_int, c_uint, c_void};

pub use pagefold_callbacks::codes::*;

pub const OPEN_READONLY: c_int = 0x1;
pub const OPEN_READWRITE: c_int = 0x2;
pub const OPEN_CREATE: c_int = 0x4;
pub const OPEN_MAIN_DB: c_int = 0x100;
pub const OPEN_MAIN_JOURNAL: c_int = 0x800;
pub const OPEN_NOMUTEX: c_int = 0x8000;

pub const FCNTL_FILE_POINTER: c_int = 7;
pub const FCNTL_VFSNAME: c_int = 12;
pub const FCNTL_PRAGMA: c_int = 14;
pub const FCNTL_BUSYHANDLER: c_int = 15;
pub const FCNTL_MMAP_SIZE: c_int = 18;
pub const FCNTL_SYNC: c_int = 21;
pub const FCNTL_COMMIT_PHASETWO: c_int = 22;
pub const FCNTL_VFS_POINTER: c_int = 27;
pub const FCNTL_JOURNAL_POINTER: c_int = 28;
pub const FCNTL_PDB: c_int = 30;

pub const IOCAP_POWERSAFE_OVERWRITE: c_int = 0x1000;
pub const DBSTATUS_CACHE_USED: c_int = 1;
pub const DBSTATUS_CACHE_HIT: c_int = 7;
pub const DBSTATUS_CACHE_MISS: c_int = 8;
pub const DBSTATUS_DEFERRED_FKS: c_int = 10;
pub const STMTSTATUS_VM_STEP: c_int = 4;
pub const STMTSTATUS_REPREPARE: c_int = 5;
pub const STMTSTATUS_RUN: c_int = 6;
pub const STMTSTATUS_MEMUSED: c_int = 99;
pub const TXN_NONE: c_int = 0;
pub const TXN_WRITE: c_int = 2;
pub const TRACE_STMT: c_uint = 1;
pub const TRACE_PROFILE: c_uint = 2;
pub const TRACE_ROW: c_uint = 4;
/// SQLite's own mark on a callback that was set by `sqlite3_trace`.
pub const TRACE_LEGACY: c_uint = 0x40;
/// The same for `sqlite3_profile`.
pub const TRACE_LEGACY_PROFILE: c_uint = 0x80;

pub const INTEGER: c_int = 1;
pub const FLOAT: c_int = 2;
pub const TEXT: c_int = 3;
pub const BLOB: c_int = 4;
pub const NULL: c_int = 5;
pub const UTF8: c_int = 1;
/// Has SQLite copy what is bound.
pub const TRANSIENT: isize = -1;

/// `sqlite3`, a connection.
pub type Db = c_void;
/// `sqlite3_stmt`.
pub type Stmt = c_void;

/// `sqlite3_value`.
pub type Value = c_void;

/// An extension's entry point.
pub type EntryPoint = unsafe extern "C" fn(*mut Db, *mut *mut c_char, *const c_void) -> c_int;
/// What `sqlite3_trace_v2` takes.
pub type TraceCallback = unsafe extern "C" fn(c_uint, *mut c_void, *mut c_void, *mut c_void) -> c_int;

/// `sqlite3_file`.
#[repr(C)]
pub struct File {
    pub methods: *const IoMethods,
}

/// Version 3 of `sqlite3_io_methods`.
#[repr(C)]
pub struct IoMethods {
    pub version: c_int,
    pub close: unsafe extern "C" fn(*mut File) -> c_int,
    pub read: unsafe extern "C" fn(*mut File, *mut c_void, c_int, i64) -> c_int,
    pub write: unsafe extern "C" fn(*mut File, *const c_void, c_int, i64) -> c_int,
    pub truncate: unsafe extern "C" fn(*mut File, i64) -> c_int,
    pub sync: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub file_size: unsafe extern "C" fn(*mut File, *mut i64) -> c_int,
    pub lock: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub unlock: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub check_reserved_lock: unsafe extern "C" fn(*mut File, *mut c_int) -> c_int,
    pub file_control: unsafe extern "C" fn(*mut File, c_int, *mut c_void) -> c_int,
    pub sector_size: unsafe extern "C" fn(*mut File) -> c_int,
    pub device_characteristics: unsafe extern "C" fn(*mut File) -> c_int,
    /// `xShmMap` and its three fellows. Without them SQLite uses no write-ahead log.
    pub shared_memory: [Option<unsafe extern "C" fn()>; 4],
    pub fetch: Option<unsafe extern "C" fn(*mut File, i64, c_int, *mut *mut c_void) -> c_int>,
    pub unfetch: Option<unsafe extern "C" fn(*mut File, i64, *mut c_void) -> c_int>,
}

/// Version 2 of `sqlite3_vfs`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Vfs {
    pub version: c_int,
    pub file_bytes: c_int,
    pub max_path: c_int,
    pub next: *mut Vfs,
    pub name: *const c_char,
    pub app_data: *mut c_void,
    pub open: unsafe extern "C" fn(*mut Vfs, *const c_char, *mut File, c_int, *mut c_int) -> c_int,
    pub delete: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int) -> c_int,
    pub access: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_int) -> c_int,
    pub full_pathname: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_char) -> c_int,
    /// `xDlOpen`, `xDlError`, `xDlSym`, `xDlClose` and `xRandomness`.
    pub services: [*const c_void; 5],
    pub sleep: unsafe extern "C" fn(*mut Vfs, c_int) -> c_int,
    /// `xCurrentTime`, `xGetLastError` and `xCurrentTimeInt64`.
    pub more_services: [*const c_void; 3],
}

/// What `SQLITE_FCNTL_BUSYHANDLER` points to.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct BusyHandler {
    pub call: unsafe extern "C" fn(*mut c_void) -> c_int,
    pub argument: *mut c_void,
}
