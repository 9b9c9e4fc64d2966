//! Databases that can't be opened, because what is stored of them is damaged or needs too much memory.
//!
//! The server that finds that out keeps the ownership record, so that the database does not go round all the others. It
//! refuses each request at no cost, tries again now and then, and drops the database if it is asked to.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::{Access, Grant};
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Lease, OwnershipRecord};
use crate::access::authorization::allow;

/// The pause before the next try is this many times as long as the last one took, within bounds.
const PAUSE_FACTOR: u32 = 20;
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The databases that this server has set aside.
#[derive(Default)]
pub struct Quarantine(Mutex<HashMap<DatabaseId, Arc<Unopened>>>);

/// One of them.
pub struct Unopened {
    pub ownership: OwnershipRecord,
    lease: Arc<Lease>,
    pub refusal: Refusal,
    next_try: Instant,
}

impl Quarantine {
    /// Notes that a try, which `began` then, has failed.
    pub fn add(&self, ownership: OwnershipRecord, lease: Arc<Lease>, refusal: Refusal, began: Instant) {
        tracing::error!(database = %ownership.listing.name, %refusal, "set a database aside, since it cannot be opened");
        let next_try = Instant::now() + (began.elapsed() * PAUSE_FACTOR).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.0
            .lock()
            .insert(ownership.listing.id, Arc::new(Unopened { ownership, lease, refusal, next_try }));
    }

    pub fn remove(&self, database: DatabaseId) {
        self.0.lock().remove(&database);
    }

    /// The database, if it is set aside here and it is too soon to try again.
    pub fn get(&self, database: DatabaseId) -> Option<Arc<Unopened>> {
        let unopened = self.0.lock().get(&database).cloned()?;
        unopened.lease.note_use();
        (!unopened.lease.is_lost() && Instant::now() < unopened.next_try).then_some(unopened)
    }

    /// What to say to a request for a database that has no owner here.
    pub fn refusal(&self, grant: &Grant, database: DatabaseId) -> Refusal {
        let Some(unopened) = self.get(database) else { return Refusal::NotOwner };
        allow(grant, &unopened.ownership.listing.name, Access::Read)
            .err()
            .unwrap_or_else(|| unopened.refusal.clone())
    }

    pub fn count(&self) -> usize {
        let mut all = self.0.lock();
        all.retain(|_, unopened| !unopened.lease.is_lost());
        all.len()
    }
}
