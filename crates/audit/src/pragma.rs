//! Asks a connection what Pagefold has to say.

use rusqlite::Connection;
use rusqlite::types::Value;

/// The answer of a pragma, if it gives one.
pub fn pragma(db: &Connection, name: &str) -> Option<String> {
    match db.pragma_query_value(None, name, |row| row.get(0)).ok()? {
        Value::Text(text) => Some(text),
        Value::Integer(number) => Some(number.to_string()),
        _ => None,
    }
}
