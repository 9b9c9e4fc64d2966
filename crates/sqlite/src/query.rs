//! Statements of our own, in a scratch connection.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};
use std::slice;

use pagefold_bytecode::{LONGEST_VALUE, Origin, P4, Value};

use crate::api::Api;
use crate::ffi;
use crate::internals::{Internals, Listing};

/// A connection to nothing. It has no mutex, so it needs none held when its values are read.
pub struct Scratch {
    api: Api,
    db: *mut ffi::Db,
}

// SAFETY: the connection is ours alone, and is used by one thread at a time.
unsafe impl Send for Scratch {}

impl Scratch {
    pub fn open(api: Api) -> Option<Self> {
        let (mut scratch, flags) = (Self { api, db: null_mut() }, ffi::OPEN_READWRITE | ffi::OPEN_NOMUTEX);
        // SAFETY: the connection is closed as `scratch` is dropped, even if it could not be opened.
        let code = unsafe { api.open_v2(c":memory:".as_ptr(), &mut scratch.db, flags, null()) };
        (code == ffi::OK).then_some(scratch)
    }

    pub fn api(&self) -> Api {
        self.api
    }

    pub fn raw(&self) -> *mut ffi::Db {
        self.db
    }

    pub fn execute(&self, sql: &CStr) -> Option<()> {
        // SAFETY: the connection is open.
        let code = unsafe { self.api.exec(self.db, sql.as_ptr(), null_mut(), null_mut(), null_mut()) };
        (code == ffi::OK).then_some(())
    }

    /// Replaces its database with a copy of a file.
    pub fn load(&self, file: &[u8]) -> Option<()> {
        // SAFETY: the connection is open.
        unsafe { self.api.deserialize(self.db, file) }
    }

    /// Its database as a file.
    pub fn file(&self) -> Option<Vec<u8>> {
        // SAFETY: the connection is open.
        unsafe { self.api.serialize(self.db) }
    }

    pub fn query(&self, sql: &str) -> Option<Query> {
        // SAFETY: SQLite refuses to close a connection that has a statement.
        unsafe { Query::prepare(self.api, self.db, sql.as_bytes()) }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // SAFETY: SQLite takes a null connection too.
        unsafe { self.api.close(self.db) };
    }
}

/// A prepared statement, which is finalized when this is dropped.
pub struct Query {
    api: Api,
    raw: *mut ffi::Stmt,
}

impl Query {
    /// The connection must outlive the result, and the caller must hold its mutex while using that.
    pub unsafe fn prepare(api: Api, db: *mut ffi::Db, sql: &[u8]) -> Option<Self> {
        let (length, mut raw) = (c_int::try_from(sql.len()).ok()?, null_mut());
        // SAFETY: the caller's promise.
        unsafe { api.prepare_v2(db, sql.as_ptr().cast(), length, &mut raw, null_mut()) };
        (!raw.is_null()).then(|| Self { api, raw })
    }

    /// False if the value is unknown.
    pub fn bind(&mut self, index: usize, value: &Value) -> bool {
        let (api, raw, index) = (self.api, self.raw, index as c_int);
        // SAFETY: SQLite copies the bytes, whose address is not null even if there are none.
        let code = unsafe {
            match value {
                Value::Null => api.bind_null(raw, index),
                Value::Integer(number) => api.bind_int64(raw, index, *number),
                Value::Real(number) => api.bind_double(raw, index, *number),
                Value::Text(text) => {
                    api.bind_text(raw, index, text.as_ptr().cast(), text.len() as c_int, ffi::TRANSIENT)
                }
                Value::Blob(blob) => {
                    api.bind_blob(raw, index, blob.as_ptr().cast(), blob.len() as c_int, ffi::TRANSIENT)
                }
                Value::Unknown => return false,
            }
        };
        code == ffi::OK
    }

    /// Whether there is another row. `None` after an error.
    pub fn step(&mut self) -> Option<bool> {
        // SAFETY: the statement is ours alone.
        match unsafe { self.api.step(self.raw) } {
            ffi::ROW => Some(true),
            ffi::DONE => Some(false),
            _ => None,
        }
    }

    pub fn reset(&mut self) {
        // SAFETY: the statement is ours alone.
        unsafe { self.api.reset(self.raw) };
    }

    pub fn integer(&self, column: c_int) -> i64 {
        // SAFETY: the statement is ours alone.
        unsafe { self.api.column_int64(self.raw, column) }
    }

    /// A column's text, unless it is NULL.
    pub fn text(&self, column: c_int) -> Option<&[u8]> {
        // SAFETY: the text lasts until the next step, which takes `self` by a mutable reference.
        unsafe {
            let text = self.api.column_text(self.raw, column);
            (!text.is_null())
                .then(|| slice::from_raw_parts(text.cast(), self.api.column_bytes(self.raw, column) as usize))
        }
    }

    pub fn raw(&self) -> *mut ffi::Stmt {
        self.raw
    }

    pub fn value(&self, column: c_int) -> Value {
        // SAFETY: the value lasts until the next step.
        unsafe { copy_of(self.api, self.api.column_value(self.raw, column)) }
    }

    pub fn listing(&self) -> Option<Listing> {
        // SAFETY: the statement is ours alone.
        Internals::of(self.api).layout().and_then(|it| unsafe { it.listing(self.api, self.raw) }.ok())
    }

    /// An automatic extension may have replaced a function here, and not in the application's connection.
    fn calls_only_builtins(&self) -> bool {
        let is_replaced =
            |p4: &P4| matches!(p4, P4::Function(function) if function.origin != Origin::Builtin);
        self.listing()
            .is_some_and(|listing| !listing.routines[0].iter().any(|listed| is_replaced(&listed.p4)))
    }
}

impl Drop for Query {
    fn drop(&mut self) {
        // SAFETY: the statement is ours alone.
        unsafe { self.api.finalize(self.raw) };
    }
}

/// A valid value of SQLite's, which is left exactly as it is.
pub unsafe fn copy_of(api: Api, value: *mut ffi::Value) -> Value {
    // SAFETY: the caller's promise.
    unsafe { copy_up_to(api, value, LONGEST_VALUE) }
}

/// The same, with another length above which it counts as unknown.
pub unsafe fn copy_up_to(api: Api, value: *mut ffi::Value, longest: usize) -> Value {
    // SAFETY: asking for a text or a blob may convert it, so that is asked of a duplicate.
    unsafe {
        let kind = api.value_type(value);
        match kind {
            ffi::INTEGER => return Value::Integer(api.value_int64(value)),
            ffi::FLOAT => return Value::Real(api.value_double(value)),
            ffi::NULL => return Value::Null,
            // To ask for its length in UTF-8 would convert it.
            ffi::TEXT if api.value_encoding(value) != ffi::UTF8 => return Value::Unknown,
            _ if api.value_bytes(value) as usize > longest => return Value::Unknown,
            _ => {}
        }
        let duplicate = api.value_dup(value);
        if duplicate.is_null() {
            return Value::Unknown;
        }
        let start = if kind == ffi::BLOB { api.value_blob(duplicate) } else { api.value_text(duplicate) };
        let bytes = match api.value_bytes(duplicate) as usize {
            0 => Some(Vec::new()),
            _ if start.is_null() => None,
            length => Some(slice::from_raw_parts(start.cast::<u8>(), length).to_vec()),
        };
        api.value_free(duplicate);
        bytes.map_or(Value::Unknown, |bytes| {
            if kind == ffi::BLOB { Value::Blob(bytes.into()) } else { Value::Text(bytes.into()) }
        })
    }
}

/// Has the same SQLite work out the results of its own functions.
pub struct Calculator {
    api: Api,
    /// By name and number of arguments. The conversion to a real has no name. These are dropped before their connection.
    calls: Vec<(String, usize, Option<Query>)>,
    scratch: Option<Scratch>,
}

// SAFETY: the connection is ours alone, and is used by one thread at a time.
unsafe impl Send for Calculator {}

impl Calculator {
    pub fn new(api: Api) -> Self {
        Self { api, calls: Vec::new(), scratch: None }
    }

    pub fn call(&mut self, function: &str, arguments: &[Value]) -> Value {
        let Some(query) = self.query(function, arguments.len()) else { return Value::Unknown };
        let is_bound = arguments.iter().zip(1..).all(|(argument, index)| query.bind(index, argument));
        let result = if is_bound && query.step() == Some(true) { query.value(0) } else { Value::Unknown };
        query.reset();
        result
    }

    pub fn parse_real(&mut self, text: &Value) -> Value {
        self.call("", slice::from_ref(text))
    }

    fn query(&mut self, function: &str, count: usize) -> Option<&mut Query> {
        let known =
            self.calls.iter().position(|(name, own_count, _)| name == function && *own_count == count);
        let at = known.unwrap_or_else(|| {
            let sql = match function {
                "" => "SELECT CAST(? AS REAL)".into(),
                _ => format!("SELECT \"{function}\"({})", vec!["?"; count].join(",")),
            };
            if self.scratch.is_none() {
                self.scratch = Scratch::open(self.api);
            }
            let query =
                self.scratch.as_ref().and_then(|it| it.query(&sql)).filter(Query::calls_only_builtins);
            self.calls.push((function.into(), count, query));
            self.calls.len() - 1
        });
        self.calls[at].2.as_mut()
    }
}
