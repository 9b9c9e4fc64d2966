//! The databases that one server owns, and how much each is asked.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::{DatabaseId, Version};
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::members::HEARTBEAT;
use crate::overload::{Backlog, DatabaseQuota};
use crate::owner::Owner;

pub struct OwnerTable {
    address: String,
    /// The unfinished work of all the owners.
    pub backlog: Arc<Backlog>,
    table: Mutex<Table>,
    /// Tells of a new entry in the table.
    pub gained: Notify,
    leaving: AtomicBool,
}

#[derive(Default)]
struct Table {
    owners: BTreeMap<DatabaseId, Arc<OwnerEntry>>,
    /// The last version of each database that was owned before. The store must never be behind it.
    former: BTreeMap<DatabaseId, Version>,
}

/// An owner, and how much it is asked.
pub struct OwnerEntry {
    pub owner: Arc<Owner>,
    pub share: Arc<DatabaseQuota>,
    /// When it came, if its last owner handed it over while this server was on time.
    received: Option<Instant>,
    /// Since the last tick.
    was_asked: AtomicBool,
    /// Since the last heartbeat.
    requests: AtomicU64,
    /// Requests a second, over the last few.
    load: AtomicU64,
}

impl OwnerEntry {
    pub fn count_request(&self) {
        self.requests.fetch_add(1, Relaxed);
        self.was_asked.store(true, Relaxed);
    }

    /// Counts the requests of the period that has just ended into the load, and returns that.
    fn weigh(&self, period: Duration) -> u64 {
        let latest = (self.requests.swap(0, Relaxed) as f64 / period.as_secs_f64()) as u64;
        let load = latest.midpoint(self.load.load(Relaxed));
        self.load.store(load, Relaxed);
        load
    }

    pub fn is_serving(&self) -> bool {
        self.owner.is_serving() && !self.owner.lease().is_lost()
    }
}

impl OwnerTable {
    /// An empty one, for the server at this address.
    pub fn new(address: String) -> Self {
        let (backlog, table, gained, leaving) = Default::default();
        Self { address, backlog, table, gained, leaving }
    }

    /// A database's owner, if it is here and serving.
    pub fn get(&self, database: DatabaseId) -> Option<Arc<Owner>> {
        self.entry(database).map(|entry| entry.owner.clone())
    }

    /// Every owner that is serving here.
    pub fn serving(&self) -> Vec<Arc<Owner>> {
        self.entries().iter().filter(|entry| entry.is_serving()).map(|entry| entry.owner.clone()).collect()
    }

    /// Every owner that is serving here, with its requests a second, busiest first.
    pub fn loads(&self) -> Vec<(Arc<Owner>, u64)> {
        // A load that has just begun counts before the next heartbeat.
        let load = |entry: &OwnerEntry| {
            entry.load.load(Relaxed).max(entry.requests.load(Relaxed) / HEARTBEAT.as_secs())
        };
        let entries = self.entries().into_iter().filter(|entry| entry.is_serving());
        let mut loads: Vec<_> = entries.map(|entry| (entry.owner.clone(), load(&entry))).collect();
        loads.sort_by_key(|(_, load)| Reverse(*load));
        loads
    }

    pub fn entry(&self, database: DatabaseId) -> Option<Arc<OwnerEntry>> {
        self.table.lock().owners.get(&database).filter(|entry| entry.is_serving()).cloned()
    }

    fn entries(&self) -> Vec<Arc<OwnerEntry>> {
        self.table.lock().owners.values().cloned().collect()
    }

    /// Starts serving a database, unless this server is leaving. It `was_received` if its last owner handed it over while this
    /// server was on time.
    pub fn install(&self, was_received: bool, owner: Arc<Owner>) -> bool {
        let mut table = self.table.lock();
        let accepted = self.accepting().is_ok();
        if accepted {
            table.former.remove(&owner.ownership().listing.id);
            let (share, (was_asked, requests, load)) = (DatabaseQuota::of(&self.backlog), Default::default());
            let received = was_received.then(Instant::now);
            table.owners.insert(
                owner.ownership().listing.id,
                Arc::new(OwnerEntry { owner, share, received, was_asked, requests, load }),
            );
            self.gained.notify_one();
        }
        accepted
    }

    /// How long ago a database was handed over to this server, if it was and found it on time.
    pub fn received(&self, database: DatabaseId) -> Option<Duration> {
        Some(self.entry(database)?.received?.elapsed())
    }

    /// Stops any owner of a database here, and returns the last version that this server knew of it.
    pub fn evict(&self, database: DatabaseId) -> Option<Version> {
        let mut table = self.table.lock();
        table.evict(database);
        table.former.get(&database).copied()
    }

    /// Fails once this server has begun to leave.
    pub fn accepting(&self) -> Result<(), Refusal> {
        if self.leaving.load(Relaxed) {
            return Err(Refusal::Later(format!("{} is shutting down", self.address)));
        }
        Ok(())
    }

    /// Every owner in the table, serving or not.
    pub fn all(&self) -> Vec<Arc<Owner>> {
        self.entries().iter().map(|entry| entry.owner.clone()).collect()
    }

    pub fn count(&self) -> usize {
        self.table.lock().owners.len()
    }

    /// Says that this server is leaving, and takes no more databases.
    pub fn close(&self) {
        self.leaving.store(true, Relaxed);
    }

    /// Counts the requests of a period that has just ended into each database's load, and returns those.
    pub fn weigh(&self, period: Duration) -> Vec<(DatabaseId, u64)> {
        self.entries().iter().map(|entry| (entry.owner.ownership().listing.id, entry.weigh(period))).collect()
    }

    /// Has each owner let go of what silent clients have left, and evicts those that are over. Call it every second.
    pub fn tick(&self) {
        let entries = self.entries();
        let asked: Vec<_> =
            entries.iter().map(|entry| usize::from(entry.was_asked.swap(false, Relaxed))).collect();
        let in_use: usize = asked.iter().sum();
        for (entry, asked) in entries.iter().zip(asked) {
            entry.owner.tick();
            entry.share.set_has_neighbours(in_use > asked);
        }
        let mut table = self.table.lock();
        let over = |entry: &OwnerEntry| entry.owner.is_stopped() || entry.owner.lease().is_lost();
        let over: Vec<_> = table.owners.iter().filter(|(_, entry)| over(entry)).map(|(id, _)| *id).collect();
        over.into_iter().for_each(|database| table.evict(database));
    }
}

impl Table {
    fn evict(&mut self, database: DatabaseId) {
        if let Some(entry) = self.owners.remove(&database) {
            entry.owner.stop();
            self.former.insert(database, entry.owner.history().head().version);
        }
    }
}
