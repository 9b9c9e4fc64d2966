//! What SQLite is to call a database: never the same thing twice.
//!
//! In shared-cache mode SQLite joins any open file of the same name without calling `xOpen`, though
//! that may be another version, another cluster's database, or opened with another's token.

use std::sync::atomic::{AtomicU64, Ordering};

use pagefold_callbacks::Failure;
use pagefold_client::Name;

use crate::ffi;

/// Stands for `/`, so that the super-journal that is named after an alias needs no folder.
const SLASH: &str = "\u{2215}";

/// A new alias. The name is checked first, since one with our own signs in it would come back as another database's.
pub fn new(name: &str) -> Result<String, Failure> {
    static SERIAL: AtomicU64 = AtomicU64::new(1);
    name.parse::<Name>().map_err(|why| Failure::new(ffi::CANTOPEN, why.to_string()))?;
    Ok(format!("{}~{}", name.replace('/', SLASH), SERIAL.fetch_add(1, Ordering::Relaxed)))
}

/// The database that `text` stands for, if it has the form of an alias.
pub fn database(text: &str) -> Option<String> {
    let (name, serial) = text.rsplit_once('~')?;
    (serial.parse::<u64>().is_ok() && !name.contains('/')).then(|| name.replace(SLASH, "/"))
}

/// The same, but any other name stands for itself.
pub fn or_name(text: &str) -> String {
    database(text).unwrap_or_else(|| text.into())
}
