//! The functions of the SQLite that loaded us.
//!
//! One process can hold several copies of SQLite, such as Python's own and apsw's, so each VFS and each
//! file carries the table of its own copy, and nothing here is global.

use std::ffi::{CStr, CString, c_char, c_int, c_uint, c_void};
use std::ptr::{NonNull, null, null_mut};

use crate::ffi::{Db, EntryPoint, Stmt, TraceCallback, Value, Vfs};

/// SQLite's `sqlite3_api_routines`: an array of functions that only ever grows at its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Api(NonNull<*const c_void>);

// SAFETY: the table is a constant of SQLite's.
unsafe impl Send for Api {}
// SAFETY: the same.
unsafe impl Sync for Api {}

macro_rules! routines {
    ($($slot:literal fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        /// The slot and the name of each function that is called without a check.
        const NEEDED: &[(usize, &str)] = &[$(($slot, stringify!($name))),*];

        impl Api {$(
            /// Calls the SQLite function of this name, whose contract the caller must keep.
            pub unsafe fn $name(self, $($argument: $type),*) -> $result {
                // SAFETY: sqlite3ext.h gives this slot this signature.
                unsafe { self.routine::<unsafe extern "C" fn($($type),*) -> $result>($slot)($($argument),*) }
            }
        )*}
    };
}

routines! {
    2 fn bind_blob(statement: *mut Stmt, index: c_int, bytes: *const c_void, length: c_int, owner: isize) -> c_int;
    3 fn bind_double(statement: *mut Stmt, index: c_int, number: f64) -> c_int;
    5 fn bind_int64(statement: *mut Stmt, index: c_int, number: i64) -> c_int;
    6 fn bind_null(statement: *mut Stmt, index: c_int) -> c_int;
    7 fn bind_parameter_count(statement: *mut Stmt) -> c_int;
    10 fn bind_text(statement: *mut Stmt, index: c_int, text: *const c_char, length: c_int, owner: isize) -> c_int;
    16 fn close(db: *mut Db) -> c_int;
    20 fn column_bytes(statement: *mut Stmt, column: c_int) -> c_int;
    22 fn column_count(statement: *mut Stmt) -> c_int;
    29 fn column_int64(statement: *mut Stmt, column: c_int) -> i64;
    36 fn column_text(statement: *mut Stmt, column: c_int) -> *const c_char;
    39 fn column_value(statement: *mut Stmt, column: c_int) -> *mut Value;
    40 fn commit_hook(db: *mut Db, callback: *const c_void, context: *mut c_void) -> *mut c_void;
    48 fn data_count(statement: *mut Stmt) -> c_int;
    49 fn db_handle(statement: *mut Stmt) -> *mut Db;
    52 fn errcode(db: *mut Db) -> c_int;
    55 fn exec(db: *mut Db, sql: *const c_char, callback: *mut c_void, argument: *mut c_void, error: *mut c_void) -> c_int;
    57 fn finalize(statement: *mut Stmt) -> c_int;
    58 fn free(memory: *mut c_void) -> ();
    60 fn get_autocommit(db: *mut Db) -> c_int;
    64 fn interruptx(db: *mut Db) -> ();
    65 fn last_insert_rowid(db: *mut Db) -> i64;
    67 fn libversion_number() -> c_int;
    77 fn reset(statement: *mut Stmt) -> c_int;
    90 fn rollback_hook(db: *mut Db, callback: *const c_void, context: *mut c_void) -> *mut c_void;
    94 fn step(statement: *mut Stmt) -> c_int;
    100 fn update_hook(db: *mut Db, callback: *const c_void, context: *mut c_void) -> *mut c_void;
    102 fn value_blob(value: *mut Value) -> *const c_void;
    103 fn value_bytes(value: *mut Value) -> c_int;
    105 fn value_double(value: *mut Value) -> f64;
    107 fn value_int64(value: *mut Value) -> i64;
    109 fn value_text(value: *mut Value) -> *const c_void;
    113 fn value_type(value: *mut Value) -> c_int;
    116 fn prepare_v2(db: *mut Db, sql: *const c_char, length: c_int, out: *mut *mut Stmt, tail: *mut *const c_char) -> c_int;
    127 fn file_control(db: *mut Db, schema: *const c_char, operation: c_int, argument: *mut c_void) -> c_int;
    135 fn open_v2(name: *const c_char, db: *mut *mut Db, flags: c_int, vfs: *const c_char) -> c_int;
    141 fn vfs_find(name: *const c_char) -> *mut Vfs;
    142 fn vfs_register(vfs: *mut Vfs, make_default: c_int) -> c_int;
    148 fn randomness(length: c_int, bytes: *mut c_void) -> ();
    151 fn limit(db: *mut Db, kind: c_int, new: c_int) -> c_int;
    152 fn next_stmt(db: *mut Db, previous: *mut Stmt) -> *mut Stmt;
    153 fn sql(statement: *mut Stmt) -> *const c_char;
    165 fn db_status(db: *mut Db, which: c_int, now: *mut c_int, highest: *mut c_int, reset: c_int) -> c_int;
    169 fn sourceid() -> *const c_char;
    170 fn stmt_status(statement: *mut Stmt, which: c_int, reset: c_int) -> c_int;
    180 fn db_filename(db: *mut Db, schema: *const c_char) -> *const c_char;
    181 fn db_readonly(db: *mut Db, schema: *const c_char) -> c_int;
    182 fn db_release_memory(db: *mut Db) -> c_int;
    184 fn stmt_busy(statement: *mut Stmt) -> c_int;
    185 fn stmt_readonly(statement: *mut Stmt) -> c_int;
    187 fn uri_boolean(file: *const c_char, key: *const c_char, default: c_int) -> c_int;
    189 fn uri_parameter(file: *const c_char, key: *const c_char) -> *const c_char;
    192 fn auto_extension(entry: EntryPoint) -> c_int;
    197 fn malloc64(size: u64) -> *mut c_void;
    198 fn msize(memory: *mut c_void) -> u64;
    204 fn value_dup(value: *mut Value) -> *mut Value;
    205 fn value_free(value: *mut Value) -> ();
    212 fn db_cacheflush(db: *mut Db) -> c_int;
    214 fn trace_v2(db: *mut Db, events: c_uint, callback: TraceCallback, context: *mut c_void) -> c_int;
    215 fn expanded_sql(statement: *mut Stmt) -> *mut c_char;
    216 fn set_last_insert_rowid(db: *mut Db, rowid: i64) -> ();
    245 fn uri_key(file: *const c_char, index: c_int) -> *const c_char;
    252 fn txn_state(db: *mut Db, schema: *const c_char) -> c_int;
    253 fn changes64(db: *mut Db) -> i64;
    254 fn total_changes64(db: *mut Db) -> i64;
    264 fn db_name(db: *mut Db, index: c_int) -> *const c_char;
    265 fn value_encoding(value: *mut Value) -> c_int;
}

impl Api {
    /// Wraps the table that SQLite gave to an extension's entry point.
    ///
    /// Nothing beyond slot 69 may be called until the version is known to be at least 3.40.
    pub unsafe fn new(routines: *const c_void) -> Option<Self> {
        NonNull::new(routines.cast_mut().cast()).map(Self)
    }

    /// The first function that we need and that this build has left out. The version must be at least 3.40.
    pub unsafe fn missing(self) -> Option<&'static str> {
        // SAFETY: the table has all of these slots, with null in those that are left out.
        NEEDED.iter().find(|(slot, _)| unsafe { self.0.add(*slot).read().is_null() }).map(|(_, name)| *name)
    }

    /// The table, for [`Api::new`].
    pub fn as_ptr(self) -> *const c_void {
        self.0.as_ptr().cast()
    }

    unsafe fn routine<F: Copy>(self, slot: usize) -> F {
        // SAFETY: the caller names a slot that exists, and its type.
        unsafe { self.0.add(slot).cast::<F>().read() }
    }

    /// A copy of the main database's file, unless this build has left that out. The connection must be open.
    pub unsafe fn serialize(self, db: *mut Db) -> Option<Vec<u8>> {
        type Serialize = Option<unsafe extern "C" fn(*mut Db, *const c_char, *mut i64, c_uint) -> *mut u8>;
        let mut size = 0;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null. The bytes are that many, and ours to free.
        unsafe {
            let bytes = NonNull::new(self.routine::<Serialize>(263)?(db, c"main".as_ptr(), &mut size, 0))?;
            let file = std::slice::from_raw_parts(bytes.as_ptr(), size as usize).to_vec();
            self.free(bytes.as_ptr().cast());
            Some(file)
        }
    }

    /// The reverse of [`Api::serialize`].
    pub unsafe fn deserialize(self, db: *mut Db, file: &[u8]) -> Option<()> {
        type Deserialize =
            Option<unsafe extern "C" fn(*mut Db, *const c_char, *mut u8, i64, i64, c_uint) -> c_int>;
        const FREE_ON_CLOSE_AND_RESIZE: c_uint = 3;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null. SQLite frees the copy, even if it fails.
        unsafe {
            let (deserialize, size) = (self.routine::<Deserialize>(262)?, file.len() as i64);
            let copy = NonNull::new(self.malloc64(size as u64))?.cast::<u8>().as_ptr();
            copy.copy_from_nonoverlapping(file.as_ptr(), file.len());
            (deserialize(db, c"main".as_ptr(), copy, size, size, FREE_ON_CLOSE_AND_RESIZE) == 0).then_some(())
        }
    }

    /// `sqlite3_expired`, which a build may leave out. The statement must exist.
    pub unsafe fn expired(self, statement: *mut Stmt) -> bool {
        type Expired = Option<unsafe extern "C" fn(*mut Stmt) -> c_int>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<Expired>(56).is_some_and(|expired| expired(statement) != 0) }
    }

    /// `sqlite3_compileoption_used`, which a build may leave out.
    pub fn has_option(self, option: &CStr) -> bool {
        type Used = Option<unsafe extern "C" fn(*const c_char) -> c_int>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<Used>(161).is_some_and(|used| used(option.as_ptr()) != 0) }
    }

    /// `sqlite3_wal_hook`, which a build may leave out. The connection must be open.
    pub unsafe fn wal_hook(self, db: *mut Db, callback: *const c_void, context: *mut c_void) {
        type WalHook = Option<unsafe extern "C" fn(*mut Db, *const c_void, *mut c_void) -> *mut c_void>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<WalHook>(175).map(|set| set(db, callback, context)) };
    }

    /// `sqlite3_progress_handler`, which a build may leave out. The connection must be open.
    pub unsafe fn progress_handler(self, db: *mut Db, callback: *const c_void) {
        type Progress = Option<unsafe extern "C" fn(*mut Db, c_int, *const c_void, *mut c_void)>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<Progress>(75).map(|set| set(db, c_int::MAX, callback, null_mut())) };
    }

    /// Sets the callback of `sqlite3_profile`, which a build may leave out, but not the context that it hands back.
    /// The connection must be open.
    pub unsafe fn set_profile_callback(self, db: *mut Db, callback: *const c_void) {
        // SAFETY: the caller's promise.
        unsafe { self.profile(db, callback, self.profile(db, null(), null_mut())) };
    }

    /// `sqlite3_profile` itself. The connection must be open.
    pub unsafe fn profile(self, db: *mut Db, callback: *const c_void, context: *mut c_void) -> *mut c_void {
        type Profile = Option<unsafe extern "C" fn(*mut Db, *const c_void, *mut c_void) -> *mut c_void>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<Profile>(74).map_or(null_mut(), |set| set(db, callback, context)) }
    }

    /// `sqlite3_set_authorizer`, which a build may leave out. The connection must be open.
    pub unsafe fn set_authorizer(self, db: *mut Db, callback: *const c_void, context: *mut c_void) {
        type Authorize = Option<unsafe extern "C" fn(*mut Db, *const c_void, *mut c_void) -> c_int>;
        // SAFETY: sqlite3ext.h gives this slot this signature, or null.
        unsafe { self.routine::<Authorize>(91).map(|set| set(db, callback, context)) };
    }

    /// A copy of `text` for SQLite to free, or null if memory has run out.
    pub fn string(self, text: &str) -> *mut c_char {
        type Mprintf = unsafe extern "C" fn(*const c_char, ...) -> *mut c_char;
        // SAFETY: the format takes one C string.
        unsafe { self.routine::<Mprintf>(69)(c"%s".as_ptr(), c_string(text).as_ptr()) }
    }

    /// Writes to `sqlite3_log`.
    pub fn log(self, code: c_int, text: &str) {
        type Log = unsafe extern "C" fn(c_int, *const c_char, ...);
        // SAFETY: the format takes one C string.
        unsafe { self.routine::<Log>(167)(code, c"pagefold: %s".as_ptr(), c_string(text).as_ptr()) }
    }
}

fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).unwrap_or_default()
}

/// Borrows a C string that may be null. It must outlive `'a`.
pub unsafe fn optional<'a>(text: *const c_char) -> Option<&'a CStr> {
    // SAFETY: the caller's promise.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) })
}
