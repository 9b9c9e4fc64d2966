//! A bound on SQLite's functions that look for one text in another, or for the keys of one JSON object in another.
//!
//! Their time grows with the product of two lengths, and no interruption ends a call. So each is replaced by one that checks that
//! product, and then has a second connection make SQLite's own call.

use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Error, ErrorCode, Result, params_from_iter};

use crate::value::Value;

/// The longest value and 256 bytes, or two of 64 KiB. The slowest of them takes about ten seconds for that.
const MOST_PRODUCT: u64 = 1 << 32;
/// For `LIKE` and `GLOB`, which would use no index if they were replaced.
const LONGEST_PATTERN: i32 = 1000;

/// A step of a patch compares two keys, and not two bytes. With their values, each has about this many.
const KEY_BYTES: u64 = 4;
/// It tells other JSON functions that a text is JSON, and no string.
const JSON_SUBTYPE: u32 = b'J' as u32;

/// With their numbers of arguments.
#[rustfmt::skip]
const SEARCHES: [(&str, u8); 8] = [
    ("instr", 2), ("json_patch", 2), ("jsonb_patch", 2), ("ltrim", 2), ("replace", 3), ("rtrim", 2), ("trim", 2), ("unhex", 2),
];

/// SQLite reads a blob as text in the database's encoding, and calls the function that was made for that.
const ENCODINGS: [(&str, FunctionFlags); 3] = [
    ("UTF-8", FunctionFlags::SQLITE_UTF8),
    ("UTF-16le", FunctionFlags::SQLITE_UTF16LE),
    ("UTF-16be", FunctionFlags::SQLITE_UTF16BE),
];

pub fn bound(db: &Connection) -> Result<()> {
    db.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, LONGEST_PATTERN)?;
    let longest = db.limit(Limit::SQLITE_LIMIT_LENGTH)?;
    ENCODINGS.into_iter().try_for_each(|(encoding, flag)| {
        replace_all(db, Arc::new(Originals { db: None.into(), encoding, longest }), flag)
    })
}

fn replace_all(db: &Connection, originals: Arc<Originals>, encoding: FunctionFlags) -> Result<()> {
    let flags = encoding | FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    for (name, count) in SEARCHES {
        let originals = originals.clone();
        let sql = format!("SELECT {name}({})", vec!["?"; count.into()].join(","));
        let subtype = (name == "json_patch").then_some(JSON_SUBTYPE);
        let flags = subtype.map_or(flags, |_| flags | FunctionFlags::SQLITE_RESULT_SUBTYPE);
        db.create_scalar_function(name, count.into(), flags, move |call| {
            let [text, sought] = [0, 1].map(|at| length(call.get_raw(at)));
            // A patch's keys are also looked for among those that it has added.
            let is_patch = name.ends_with("_patch");
            let product = if is_patch { (text + sought) * sought / KEY_BYTES.pow(2) } else { text * sought };
            if product > MOST_PRODUCT {
                let why = format!(
                    "the lengths of the two texts for {name}() multiply to more than the gateway allows"
                );
                return Err(Error::UserFunctionError(why.into()));
            }
            // Given words too, rusqlite would lose the code.
            let value = originals.call(&sql, call).map_err(|error| match error {
                Error::SqliteFailure(code, _) if code.code != ErrorCode::Unknown => {
                    Error::SqliteFailure(code, None)
                }
                error => error,
            })?;
            let subtype = subtype.filter(|_| value != Value::Null);
            Ok((value, subtype))
        })?;
    }
    Ok(())
}

fn length(value: ValueRef<'_>) -> u64 {
    match value {
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len() as u64,
        _ => 0,
    }
}

/// SQLite's own functions.
struct Originals {
    /// Opened at the first call.
    db: Mutex<Option<Connection>>,
    encoding: &'static str,
    longest: i32,
}

impl Originals {
    fn call(&self, sql: &str, call: &Context<'_>) -> Result<Value> {
        let mut db = self.db.lock();
        let db = match &mut *db {
            Some(db) => db,
            none => {
                let db = Connection::open_in_memory()?;
                db.execute_batch(&format!("PRAGMA encoding = '{}'", self.encoding))?;
                db.set_limit(Limit::SQLITE_LIMIT_LENGTH, self.longest)?;
                none.insert(db)
            }
        };
        let arguments = params_from_iter((0..call.len()).map(|at| call.get_raw(at)));
        db.prepare_cached(sql)?.query_row(arguments, |row| row.get_ref(0).map(Value::from))
    }
}
