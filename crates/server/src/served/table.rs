//! The databases whose reads a server answers without owning them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagefold_format::DatabaseId;
use parking_lot::Mutex;

use super::Served;
use crate::overload::{Backlog, DatabaseQuota};

#[derive(Default)]
pub struct UnownedTable(Mutex<BTreeMap<DatabaseId, Unowned>>);

#[derive(Clone)]
pub struct Unowned {
    pub served: Arc<Served>,
    /// Its part in the server's backlog.
    pub share: Arc<DatabaseQuota>,
}

impl UnownedTable {
    /// Has sessions read from it, until its reader stops. An owner on the same server comes first.
    #[cfg_attr(not(test), expect(dead_code, reason = "only an owner vouches for a reader so far"))]
    pub fn install(&self, served: Arc<Served>, backlog: &Arc<Backlog>) {
        self.0.lock().insert(served.listing.id, Unowned { served, share: DatabaseQuota::of(backlog) });
    }

    pub fn get(&self, database: DatabaseId) -> Option<Unowned> {
        self.0.lock().get(&database).filter(|it| it.served.reader.is_serving()).cloned()
    }

    /// Lets go of what silent clients have left, and of the readers that have stopped. Call it every second.
    pub fn tick(&self) {
        self.0.lock().retain(|_, Unowned { served, .. }| {
            served.reader.tick();
            served.reader.is_serving()
        });
    }
}
