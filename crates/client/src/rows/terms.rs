//! What each database's owner last told any of a process's writers about rows.
//!
//! A connection must know that before its first statement starts. Many applications open one for each request.

use std::sync::Mutex;

use foldhash::HashMap;
use pagefold_format::DatabaseId;
use pagefold_protocol::rows::Terms;

use crate::lock;

const MOST_DATABASES: usize = 4096;

#[derive(Default)]
pub struct KnownTerms(Mutex<HashMap<DatabaseId, Terms>>);

impl KnownTerms {
    pub fn get(&self, database: DatabaseId) -> Option<Terms> {
        lock(&self.0).get(&database).copied()
    }

    pub fn set(&self, database: DatabaseId, terms: Option<Terms>) {
        let mut all = lock(&self.0);
        if all.len() >= MOST_DATABASES {
            all.clear();
        }
        match terms {
            Some(terms) => all.insert(database, terms),
            None => all.remove(&database),
        };
    }
}
