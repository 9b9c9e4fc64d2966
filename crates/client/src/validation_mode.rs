//! What each database's owner last told any of a process's writers about rows.
//!
//! A connection must know that before its first statement starts. Many applications open one for each request.

use std::sync::Mutex;

use foldhash::HashMap;
use pagefold_format::DatabaseId;
use pagefold_protocol::rows::ValidationMode;

use crate::lock;

const MOST_DATABASES: usize = 4096;

#[derive(Default)]
pub struct KnownValidationModes(Mutex<HashMap<DatabaseId, Option<ValidationMode>>>);

impl KnownValidationModes {
    /// `None` if no writer has been told anything yet.
    pub fn get(&self, database: DatabaseId) -> Option<Option<ValidationMode>> {
        lock(&self.0).get(&database).copied()
    }

    pub fn set(&self, database: DatabaseId, validation_mode: Option<ValidationMode>) {
        let mut all = lock(&self.0);
        if all.len() >= MOST_DATABASES {
            all.clear();
        }
        all.insert(database, validation_mode);
    }
}
