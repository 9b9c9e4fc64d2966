//! The databases that one server owns, and how much each is asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::{DatabaseId, Version};
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::access::overload::{Backlog, DatabaseQuota};
use crate::admin::bulletin::Bulletin;
use crate::owner::Owner;
use crate::ownership::Panics;
use crate::ownership::demand::Tracker;

/// So many databases that have nothing to report are looked at all the same, since a starved server gives up its idle ones too.
const DORMANT_KEPT: usize = 256;

pub struct OwnerTable {
    address: String,
    /// The unfinished work of all the owners.
    pub backlog: Arc<Backlog>,
    table: Mutex<Table>,
    /// Tells of something that should be reported before the next heartbeat, such as a new entry.
    pub news: Notify,
    leaving: AtomicBool,
    pub bulletin: Arc<Bulletin>,
}

#[derive(Default)]
struct Table {
    owners: BTreeMap<DatabaseId, Arc<OwnerEntry>>,
    /// See [`OwnerTable::lively_entries`]. It may still have some that are over.
    lively: BTreeMap<DatabaseId, Arc<OwnerEntry>>,
    /// The last version of each database that was owned before. The store must never be behind it.
    former: BTreeMap<DatabaseId, Version>,
    panics: Panics,
}

/// An owner, and how much it is asked.
pub struct OwnerEntry {
    pub owner: Arc<Owner>,
    pub share: Arc<DatabaseQuota>,
    pub tracker: Mutex<Tracker>,
    /// Held while its standby is changed, and all through a move.
    pub appointing: tokio::sync::Mutex<()>,
    /// Since the last tick.
    was_asked: AtomicBool,
    requests: AtomicU64,
}

impl OwnerEntry {
    pub fn count_request(&self) {
        self.requests.fetch_add(1, Relaxed);
        self.was_asked.store(true, Relaxed);
        self.owner.lease().note_use();
    }

    /// How many steps of transactions it has been asked for.
    pub fn requests(&self) -> u64 {
        self.requests.load(Relaxed)
    }

    pub fn id(&self) -> DatabaseId {
        self.owner.ownership().listing.id
    }

    /// Requests a second. A load that has just begun counts before it is next weighed.
    pub fn load(&self) -> u64 {
        let tracker = self.tracker.lock();
        tracker.load().max(tracker.new_requests(self.requests.load(Relaxed)) / 3)
    }

    /// See [`Tracker::weigh`].
    pub fn weigh(&self, period: Duration, overhead: f32, is_at_ease: bool) {
        self.tracker.lock().weigh(&self.owner, self.requests.load(Relaxed), period, overhead, is_at_ease);
    }

    fn is_over(&self) -> bool {
        self.owner.is_stopped() || self.owner.lease().is_lost()
    }

    pub fn is_serving(&self) -> bool {
        self.owner.is_serving() && !self.owner.lease().is_lost()
    }
}

impl OwnerTable {
    /// An empty one, for the server at this address.
    pub fn new(address: String) -> Self {
        let (backlog, table, news, leaving) = Default::default();
        Self { address, backlog, table, news, leaving, bulletin: Arc::default() }
    }

    /// A database's owner, if it is here and serving.
    pub fn get(&self, database: DatabaseId) -> Option<Arc<Owner>> {
        self.entry(database).map(|entry| entry.owner.clone())
    }

    /// Every owner that is serving here.
    pub fn serving(&self) -> Vec<Arc<Owner>> {
        self.entries().iter().filter(|entry| entry.is_serving()).map(|entry| entry.owner.clone()).collect()
    }

    pub fn serving_entries(&self) -> Vec<Arc<OwnerEntry>> {
        self.entries().into_iter().filter(|entry| entry.is_serving()).collect()
    }

    /// Those of them that placement has to look at: all that are not [dormant](Tracker::is_dormant), and a few that are.
    pub fn lively_entries(&self) -> Vec<Arc<OwnerEntry>> {
        self.table.lock().lively.values().filter(|entry| entry.is_serving()).cloned().collect()
    }

    pub fn entry(&self, database: DatabaseId) -> Option<Arc<OwnerEntry>> {
        self.table.lock().owners.get(&database).filter(|entry| entry.is_serving()).cloned()
    }

    fn entries(&self) -> Vec<Arc<OwnerEntry>> {
        self.table.lock().owners.values().cloned().collect()
    }

    /// Starts serving a database, unless this server is leaving.
    pub fn install(&self, owner: Arc<Owner>, tracker: Tracker) -> bool {
        let mut table = self.table.lock();
        let accepted = self.accepting().is_ok();
        if accepted {
            self.bulletin.add(&owner);
            table.former.remove(&owner.ownership().listing.id);
            let (share, (was_asked, requests, appointing)) =
                (DatabaseQuota::of(&self.backlog, owner.ownership().listing.id), Default::default());
            let entry = Arc::new(OwnerEntry {
                owner,
                share,
                tracker: tracker.into(),
                appointing,
                was_asked,
                requests,
            });
            table.lively.insert(entry.id(), entry.clone());
            table.owners.insert(entry.id(), entry);
            self.news.notify_one();
        }
        accepted
    }

    /// Stops any owner of a database here, and returns the last version that this server knew of it.
    pub fn evict(&self, database: DatabaseId) -> Option<Version> {
        let mut table = self.table.lock();
        table.evict(database);
        table.former.get(&database).copied()
    }

    /// Whether a database's owners have panicked so often that it is too soon for another.
    pub fn keeps_panicking(&self, database: DatabaseId) -> bool {
        self.table.lock().panics.must_rest(database)
    }

    /// For a takeover that has panicked.
    pub fn note_panic(&self, database: DatabaseId) {
        self.table.lock().panics.note(database);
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

    /// Has each owner let go of what silent clients have left, and evicts those that are over. Call it every second.
    pub fn tick(&self) {
        let entries = self.entries();
        let asked: Vec<_> =
            entries.iter().map(|entry| usize::from(entry.was_asked.swap(false, Relaxed))).collect();
        let in_use: usize = asked.iter().sum();
        let (mut lively, mut over, mut dormant) = (Vec::new(), Vec::new(), 0..DORMANT_KEPT);
        for (entry, asked) in entries.iter().zip(asked) {
            entry.owner.contain(|| entry.owner.tick());
            entry.share.set_has_neighbours(in_use > asked);
            if entry.is_over() {
                over.push(entry.id());
            } else if asked > 0 || !entry.tracker.lock().is_dormant() || dormant.next().is_some() {
                lively.push(entry.id());
            }
        }
        let mut table = self.table.lock();
        over.retain(|id| table.owners.get(id).is_some_and(|entry| entry.is_over()));
        over.into_iter().for_each(|database| table.evict(database));
        // One that has come meanwhile is found by the next tick.
        table.lively =
            lively.into_iter().filter_map(|id| Some((id, table.owners.get(&id)?.clone()))).collect();
    }
}

impl Table {
    fn evict(&mut self, database: DatabaseId) {
        self.lively.remove(&database);
        if let Some(entry) = self.owners.remove(&database) {
            entry.owner.stop();
            self.former.insert(database, entry.owner.history().head().version);
            if entry.owner.history().has_panicked() {
                self.panics.note(database);
            }
        }
    }
}
