//! The SQLite that runs a script, which should be the applications' own.
//!
//! Releases differ in what they compute, as for `round(2.675, 2)`, so an index that one has filled can be corrupt for
//! another. rusqlite can only call the one that is built in, so this calls the few functions that a script needs.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::mem::transmute;
use std::ptr::{null, null_mut};

use anyhow::{Context, ensure};
use nix::libc;
use rusqlite::ffi;

const SYSTEM: &str = "libsqlite3.so.0";
const BUILT_IN: &str = "built-in";
/// No application can use Pagefold with an older one.
const OLDEST: c_int = 3_040_000;

type Handle = *mut c_void;
type Text = *const c_char;
type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

macro_rules! functions {
    ($($name:ident($($argument:tt)*) -> $result:ty;)*) => {
        /// One copy of SQLite, which stays loaded.
        pub struct Library {
            name: String,
            $($name: unsafe extern "C" fn($($argument)*) -> $result,)*
        }

        impl Library {
            /// `find` is given each function's name and its address in the built-in copy.
            fn new(name: &str, find: impl Fn(&CStr, *mut c_void) -> *mut c_void) -> anyhow::Result<Self> {
                Ok(Self {
                    name: name.into(),
                    $($name: {
                        let address = find(&CString::new(stringify!($name))?, ffi::$name as *mut c_void);
                        ensure!(!address.is_null(), "{name} has no {}", stringify!($name));
                        // SAFETY: sqlite3.h gives the function of this name this signature.
                        unsafe { transmute::<*mut c_void, unsafe extern "C" fn($($argument)*) -> $result>(address) }
                    },)*
                })
            }
        }
    };
}

functions! {
    sqlite3_auto_extension(*const c_void) -> c_int;
    sqlite3_bind_parameter_count(Handle) -> c_int;
    sqlite3_busy_timeout(Handle, c_int) -> c_int;
    sqlite3_changes64(Handle) -> i64;
    sqlite3_close(Handle) -> c_int;
    sqlite3_column_count(Handle) -> c_int;
    sqlite3_column_name(Handle, c_int) -> Text;
    sqlite3_column_text(Handle, c_int) -> Text;
    sqlite3_db_config(Handle, c_int, ...) -> c_int;
    sqlite3_db_status(Handle, c_int, *mut c_int, *mut c_int, c_int) -> c_int;
    sqlite3_errmsg(Handle) -> Text;
    sqlite3_extended_errcode(Handle) -> c_int;
    sqlite3_finalize(Handle) -> c_int;
    sqlite3_get_autocommit(Handle) -> c_int;
    sqlite3_last_insert_rowid(Handle) -> i64;
    sqlite3_libversion() -> Text;
    sqlite3_libversion_number() -> c_int;
    sqlite3_load_extension(Handle, Text, Text, *mut Text) -> c_int;
    sqlite3_open_v2(Text, *mut Handle, c_int, Text) -> c_int;
    sqlite3_prepare_v2(Handle, Text, c_int, *mut Handle, *mut Text) -> c_int;
    sqlite3_set_authorizer(Handle, Option<Authorizer>, *mut c_void) -> c_int;
    sqlite3_set_last_insert_rowid(Handle, i64) -> ();
    sqlite3_step(Handle) -> c_int;
    sqlite3_stmt_isexplain(Handle) -> c_int;
    sqlite3_stmt_readonly(Handle) -> c_int;
    sqlite3_sql(Handle) -> *const c_char;
    sqlite3_total_changes64(Handle) -> i64;
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// SQLite's extended code.
    pub code: c_int,
    message: String,
}

impl Library {
    /// The one that the operator has named. Otherwise the system's, unless no application here can be using that.
    pub fn choose(named: Option<&str>) -> anyhow::Result<Self> {
        match named {
            Some(name) => Self::load(name),
            None => Self::load(SYSTEM).or_else(|_| Self::load(BUILT_IN)),
        }
    }

    fn load(name: &str) -> anyhow::Result<Self> {
        if name == BUILT_IN {
            return Self::new(name, |_, built_in| built_in);
        }
        let path = CString::new(name)?;
        // SAFETY: it is the system's library or one that the operator trusts, and is never unloaded.
        unsafe {
            let handle = libc::dlopen(path.as_ptr(), libc::RTLD_NOW | libc::RTLD_LOCAL);
            ensure!(!handle.is_null(), "cannot load SQLite: {}", text(libc::dlerror()).unwrap_or_default());
            let library = Self::new(name, |symbol, _| libc::dlsym(handle, symbol.as_ptr()))?;
            ensure!((library.sqlite3_libversion_number)() >= OLDEST, "{name} is older than SQLite 3.40");
            Ok(library)
        }
    }

    fn describe(&self) -> String {
        // SAFETY: the result is a constant.
        let version = unsafe { text((self.sqlite3_libversion)()) };
        format!("SQLite {} ({})", version.unwrap_or_default(), self.name)
    }

    /// Makes `vfs=pagefold` known to it.
    pub fn register(&self) -> anyhow::Result<()> {
        // SAFETY: that is an entry point for this function.
        unsafe {
            (self.sqlite3_auto_extension)(pagefold_sqlite::sqlite3_pagefold_auto_init as *const c_void)
        };
        // It is run when a connection opens.
        self.open(":memory:").map(drop).with_context(|| format!("cannot use {}", self.describe()))
    }

    pub fn open(&self, uri: &str) -> anyhow::Result<Connection<'_>> {
        let flags = ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE | ffi::SQLITE_OPEN_URI;
        let (name, flags) = (CString::new(uri)?, flags | ffi::SQLITE_OPEN_NOMUTEX);
        let mut db = Connection { library: self, handle: null_mut(), asked: None };
        // SAFETY: the pointers are valid, and the handle is closed even if this fails.
        let code = unsafe { (self.sqlite3_open_v2)(name.as_ptr(), &mut db.handle, flags, null()) };
        db.check(code)?;
        // Debian's build lets SQL give the address of a tokenizer, and a tenant's schema runs here.
        db.switch(ffi::SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, false)?;
        Ok(db)
    }
}

/// SQLite's action code, its two arguments, and the database that it is in.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    pub action: c_int,
    pub first: Option<&'a str>,
    pub second: Option<&'a str>,
    pub schema: Option<&'a str>,
}

/// Answers with `SQLITE_OK`, `SQLITE_IGNORE` or `SQLITE_DENY`.
pub type Authorize = Box<dyn Fn(Asked) -> c_int>;

pub struct Connection<'a> {
    library: &'a Library,
    handle: Handle,
    /// Boxed again, so that SQLite can be given a thin pointer that does not move.
    asked: Option<Box<Authorize>>,
}

impl Connection<'_> {
    pub fn set_busy_timeout(&self, milliseconds: c_int) {
        // SAFETY: the connection is open.
        unsafe { (self.library.sqlite3_busy_timeout)(self.handle, milliseconds) };
    }

    pub fn set_authorizer(&mut self, authorize: Option<Authorize>) {
        unsafe extern "C" fn ask(
            asked: *mut c_void,
            action: c_int,
            a: Text,
            b: Text,
            schema: Text,
            _: Text,
        ) -> c_int {
            // SAFETY: the connection keeps the closure, and SQLite passes strings or null.
            let (authorize, texts) =
                unsafe { (&*asked.cast::<Authorize>(), [text(a), text(b), text(schema)]) };
            let [first, second, schema] = texts.each_ref().map(Option::as_deref);
            authorize(Asked { action, first, second, schema })
        }
        self.asked = authorize.map(Box::new);
        let (callback, asked) = match &self.asked {
            Some(asked) => (Some(ask as Authorizer), (&raw const **asked).cast_mut().cast()),
            None => (None, null_mut()),
        };
        // SAFETY: the connection is open, and is closed before the closure is dropped.
        unsafe { (self.library.sqlite3_set_authorizer)(self.handle, callback, asked) };
    }

    /// Unlike the pragma, this works inside a transaction. No deferred key may be broken at that moment.
    pub fn enforce_foreign_keys(&self, is_on: bool) -> Result<(), Error> {
        self.switch(ffi::SQLITE_DBCONFIG_ENABLE_FKEY, is_on)
    }

    /// SQL itself stays unable to load one.
    pub fn load_extension(&self, path: &str) -> anyhow::Result<()> {
        let (file, mut why) = (CString::new(path)?, null());
        self.switch(ffi::SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION, true)?;
        // SAFETY: the connection is open, the operator trusts the file, and `why` is left null or gets a string.
        let (code, why) = unsafe {
            ((self.library.sqlite3_load_extension)(self.handle, file.as_ptr(), null(), &mut why), text(why))
        };
        ensure!(code == ffi::SQLITE_OK, "cannot load {path}: {}", why.unwrap_or_default());
        Ok(())
    }

    fn switch(&self, option: c_int, is_on: bool) -> Result<(), Error> {
        let (configure, unwanted) = (self.library.sqlite3_db_config, null_mut::<c_int>());
        // SAFETY: the connection is open, and all options that we use take these arguments.
        self.check(unsafe { configure(self.handle, option, c_int::from(is_on), unwanted) })
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { (self.library.sqlite3_get_autocommit)(self.handle) != 0 }
    }

    /// How many rows the last write has itself changed, and how many all have, through triggers and foreign keys too.
    pub fn changes(&self) -> (i64, i64) {
        // SAFETY: the connection is open.
        unsafe {
            (
                (self.library.sqlite3_changes64)(self.handle),
                (self.library.sqlite3_total_changes64)(self.handle),
            )
        }
    }

    pub fn last_insert_rowid(&self) -> i64 {
        // SAFETY: the connection is open.
        unsafe { (self.library.sqlite3_last_insert_rowid)(self.handle) }
    }

    pub fn set_last_insert_rowid(&self, rowid: i64) {
        // SAFETY: the connection is open.
        unsafe { (self.library.sqlite3_set_last_insert_rowid)(self.handle, rowid) }
    }

    /// Whether a deferred foreign key is broken.
    pub fn has_violations(&self) -> bool {
        let (which, mut now, mut highest) = (ffi::SQLITE_DBSTATUS_DEFERRED_FKS, 0, 0);
        // SAFETY: the connection is open.
        unsafe { (self.library.sqlite3_db_status)(self.handle, which, &mut now, &mut highest, 0) };
        now != 0
    }

    /// The statements of a script, each prepared when it is asked for. They end with the first error.
    /// Each comes with the offset at which the one before it ended.
    pub fn statements(&self, script: &str) -> impl Iterator<Item = (usize, Result<Statement<'_>, Error>)> {
        let (script, mut at) = (format!("{script}\0"), Some(0));
        std::iter::from_fn(move || {
            loop {
                let offset = at.take()?;
                let rest = &script.as_bytes()[offset..];
                if rest[0] == 0 {
                    return None;
                }
                let (start, mut handle, mut tail) = (rest.as_ptr().cast(), null_mut(), null());
                // SAFETY: the connection is open, and the text ends with a NUL.
                let code = unsafe {
                    (self.library.sqlite3_prepare_v2)(self.handle, start, -1, &mut handle, &mut tail)
                };
                if let Err(error) = self.check(code) {
                    return Some((offset, Err(error)));
                }
                at = Some(tail.addr() - script.as_ptr().addr());
                // A comment gives no statement.
                if !handle.is_null() {
                    return Some((offset, Ok(Statement { db: self, handle })));
                }
            }
        })
    }

    pub fn execute(&self, script: &str) -> Result<(), Error> {
        self.statements(script).try_for_each(|(_, statement)| statement?.finish())
    }

    /// The first value that a statement gives.
    pub fn text(&self, sql: &str) -> Result<String, Error> {
        match self.statements(sql).next().map(|(_, statement)| statement).transpose()? {
            Some(statement) if statement.step()? => {
                // SAFETY: the statement has a row.
                Ok(unsafe { text((self.library.sqlite3_column_text)(statement.handle, 0)) }
                    .unwrap_or_default())
            }
            _ => Ok(String::new()),
        }
    }

    fn check(&self, code: c_int) -> Result<(), Error> {
        if matches!(code, ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE) {
            return Ok(());
        }
        // SAFETY: both take any handle that `sqlite3_open_v2` has given.
        unsafe {
            let code = (self.library.sqlite3_extended_errcode)(self.handle);
            Err(Error { code, message: text((self.library.sqlite3_errmsg)(self.handle)).unwrap_or_default() })
        }
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        // SAFETY: its statements borrowed it, and so are gone.
        unsafe { (self.library.sqlite3_close)(self.handle) };
    }
}

pub struct Statement<'a> {
    db: &'a Connection<'a>,
    handle: Handle,
}

impl Statement<'_> {
    pub fn writes(&self) -> bool {
        // SAFETY: the statement is prepared.
        unsafe { (self.db.library.sqlite3_stmt_readonly)(self.handle) == 0 }
    }

    pub fn sql(&self) -> String {
        // SAFETY: the statement is open.
        unsafe { text((self.db.library.sqlite3_sql)(self.handle)) }.unwrap_or_default()
    }

    pub fn has_parameters(&self) -> bool {
        // SAFETY: the statement is prepared.
        unsafe { (self.db.library.sqlite3_bind_parameter_count)(self.handle) != 0 }
    }

    pub fn is_explain(&self) -> bool {
        // SAFETY: the statement is prepared.
        unsafe { (self.db.library.sqlite3_stmt_isexplain)(self.handle) != 0 }
    }

    /// The names of its columns, and the values of the row that it has just given.
    pub fn row(&self) -> (Vec<String>, Vec<Option<String>>) {
        let (library, handle) = (self.db.library, self.handle);
        // SAFETY: the statement is prepared, and each string is copied before the next call.
        unsafe {
            let name = |column| text((library.sqlite3_column_name)(handle, column)).unwrap_or_default();
            let value = |column| text((library.sqlite3_column_text)(handle, column));
            (0..(library.sqlite3_column_count)(handle)).map(|column| (name(column), value(column))).unzip()
        }
    }

    /// Runs it to its end.
    fn finish(self) -> Result<(), Error> {
        while self.step()? {}
        Ok(())
    }

    /// Whether it has given another row.
    pub fn step(&self) -> Result<bool, Error> {
        // SAFETY: the statement is prepared.
        let code = unsafe { (self.db.library.sqlite3_step)(self.handle) };
        self.db.check(code).map(|()| code == ffi::SQLITE_ROW)
    }
}

impl Drop for Statement<'_> {
    fn drop(&mut self) {
        // SAFETY: it is not used again.
        unsafe { (self.db.library.sqlite3_finalize)(self.handle) };
    }
}

/// Makes a connection of the built-in SQLite pass over every virtual table. rusqlite has no call for that.
pub fn drop_modules(db: &rusqlite::Connection) {
    // SAFETY: the connection is open, and null is the list of modules to keep.
    unsafe { ffi::sqlite3_drop_modules(db.handle(), null_mut()) };
}

/// Has a connection of the built-in SQLite make text of a `REAL` as older releases do, with 15 digits. It must only read.
pub fn use_short_reals(db: &rusqlite::Connection) {
    let (digits, answer): (c_int, *mut c_int) = (15, null_mut());
    // SAFETY: the connection is open, and those are the types that this control takes. It needs no place for its answer.
    unsafe { ffi::sqlite3_test_control(ffi::SQLITE_TESTCTRL_FP_DIGITS, db.handle(), digits, answer) };
}

/// # Safety
///
/// The pointer must be null, or to a string that ends with a NUL.
unsafe fn text(pointer: Text) -> Option<String> {
    // SAFETY: the same contract.
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_string_lossy().into())
}
