//! A page server without its sockets: the databases that it owns, and its chores.

mod gaps;
mod recent_changes;
mod session;
#[cfg(test)]
pub mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{DatabaseId, Version};
use pagefold_history::{Archive, Clock, Options};
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::PackStore;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::gaps::Gaps;
pub use self::session::ClientSession;
use crate::actions::Actions;
use crate::catalog::OwnedNames;
use crate::groups::{Group, Groups};
use crate::keys::{Marker, Upgrade};
use crate::marks::Marked;
use crate::members::{HEARTBEAT, Members, QUICK_BEAT, STARVED_LOAD};
use crate::names::Recent;
use crate::overload::{Backlog, DatabaseQuota};
use crate::owner::{Owner, TurnSettings};
use crate::ownership::{LeaseId, Quarantine, Standbys, Strain, keep_answering_release_requests};
use crate::recovery::Borrowers;
use crate::single_flight::SingleFlight;
use crate::tenant::Tenants;
use crate::upgrade::{OldestRunning, Upgrader};

const BEATS_BETWEEN_GROUP_LISTS: u32 = 20;

/// One server's state.
pub struct Node {
    pub address: String,
    /// The address of the supervisor that started this server, if one did.
    pub supervisor: Option<String>,
    pub groups: Arc<Groups>,
    /// Says whether this release's new records and features may be used.
    pub upgrade: Upgrade,
    pub archive: Arc<Archive>,
    pub actions: Actions,
    /// Its time of day is only ever shown, or used as advice.
    pub clock: Arc<dyn Clock>,
    pub members: Members,
    pub recent: Recent,
    pub owned_names: OwnedNames,
    pub turns: TurnSettings,
    pub tenants: Tenants,
    pub quarantine: Quarantine,
    pub borrowers: Borrowers,
    pub standbys: Standbys,
    pub backlog: Arc<Backlog>,
    pub takeovers: SingleFlight<DatabaseId, Result<bool, Refusal>>,
    pub seeding: SingleFlight<LeaseId, Result<(), Refusal>>,
    /// The lease in the first group under which this server last gave the catalog the pack store's names.
    pub seeded_under: Mutex<Option<LeaseId>>,
    /// When it last went on without them, because the pack store was down.
    pub seeding_put_off: Mutex<Option<Instant>>,
    /// Its pack store, if that is checked for being the cluster's.
    pub marked: OnceLock<Arc<Marked>>,
    gaps: Gaps,
    oldest_running: OldestRunning,
    table: Mutex<Table>,
    /// Tells of a new entry in the table.
    gained: Notify,
    leaving: AtomicBool,
    /// Held while reporting, so that a heartbeat cannot put back a server that has left.
    reporting: tokio::sync::Mutex<()>,
    /// Requests a second, at the last heartbeat.
    load: AtomicU64,
    /// At the last heartbeat.
    is_starved: AtomicBool,
    /// Whether the last heartbeat found that it may be.
    was_late: AtomicBool,
    client_sessions: AtomicU64,
}

#[derive(Default)]
struct Table {
    owners: BTreeMap<DatabaseId, Arc<OwnerEntry>>,
    /// The last version of each database that was owned before. The store must never be behind it.
    former: BTreeMap<DatabaseId, Version>,
}

/// An owner, and how much it is asked.
struct OwnerEntry {
    owner: Arc<Owner>,
    share: Arc<DatabaseQuota>,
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
    /// Counts the requests of the period that has just ended into the load, and returns that.
    fn weigh(&self, period: Duration) -> u64 {
        let latest = (self.requests.swap(0, Relaxed) as f64 / period.as_secs_f64()) as u64;
        let load = latest.midpoint(self.load.load(Relaxed));
        self.load.store(load, Relaxed);
        load
    }

    fn is_serving(&self) -> bool {
        self.owner.is_serving() && !self.owner.lease().is_lost()
    }
}

impl Node {
    pub fn new(
        address: String,
        supervisor: Option<String>,
        groups: Arc<Groups>,
        home: Arc<Group>,
        packs: Arc<dyn PackStore>,
        options: Options,
        turns: TurnSettings,
    ) -> Arc<Self> {
        let placed = groups.clone();
        let placement =
            move |id| placed.known(id).expect("a database is opened through its group").store.clone();
        let all = groups.clone();
        let every_store = move || {
            let all = all.clone();
            async move {
                all.every_store().await.map_err(|why| pagefold_history::Error::Unavailable(why.to_string()))
            }
        };
        let options = Options { every_store: Some(Arc::new(move || Box::pin(every_store()))), ..options };
        let (clock, archive) =
            (options.clock.clone(), Archive::new(Arc::new(placement), packs.clone(), options));
        Arc::new(Self {
            actions: Actions::new(groups.clone(), packs, clock.clone()),
            address,
            supervisor,
            upgrade: groups.upgrade(),
            groups,
            members: Members::new(home, clock.clone(), archive.clone()),
            clock,
            recent: Recent::default(),
            owned_names: OwnedNames::default(),
            archive,
            turns,
            tenants: Tenants::default(),
            quarantine: Quarantine::default(),
            borrowers: Borrowers::default(),
            standbys: Standbys::default(),
            backlog: Arc::default(),
            takeovers: SingleFlight::default(),
            marked: OnceLock::new(),
            seeding: SingleFlight::default(),
            seeded_under: None.into(),
            seeding_put_off: None.into(),
            gaps: Gaps::default(),
            oldest_running: OldestRunning::default(),
            table: Mutex::default(),
            gained: Notify::new(),
            leaving: AtomicBool::new(false),
            reporting: tokio::sync::Mutex::default(),
            load: AtomicU64::new(0),
            is_starved: AtomicBool::new(false),
            was_late: AtomicBool::new(false),
            client_sessions: AtomicU64::new(0),
        })
    }

    /// A database's owner, if it is here and serving.
    pub fn owner(&self, database: DatabaseId) -> Option<Arc<Owner>> {
        self.owner_entry(database).map(|owner_entry| owner_entry.owner.clone())
    }

    /// Every owner that is serving here.
    pub fn owners(&self) -> Vec<Arc<Owner>> {
        self.owner_entries()
            .iter()
            .filter(|owner_entry| owner_entry.is_serving())
            .map(|owner_entry| owner_entry.owner.clone())
            .collect()
    }

    pub fn load(&self) -> u64 {
        self.load.load(Relaxed)
    }

    /// Every owner that is serving here, with its requests a second, busiest first.
    pub fn loads(&self) -> Vec<(Arc<Owner>, u64)> {
        // A load that has just begun counts before the next heartbeat.
        let load = |owner_entry: &OwnerEntry| {
            owner_entry.load.load(Relaxed).max(owner_entry.requests.load(Relaxed) / HEARTBEAT.as_secs())
        };
        let owner_entries = self.owner_entries().into_iter().filter(|owner_entry| owner_entry.is_serving());
        let mut loads: Vec<_> =
            owner_entries.map(|owner_entry| (owner_entry.owner.clone(), load(&owner_entry))).collect();
        loads.sort_by_key(|(_, load)| Reverse(*load));
        loads
    }

    /// Whether another server may be there to take over.
    pub fn has_fast_failover(&self) -> bool {
        !self.groups.are_private() || self.members.addresses().len() > 1
    }

    fn allow_short_terms_if_useful(&self) {
        if self.has_fast_failover() {
            self.groups.conditions().allow_short_terms();
        }
    }

    fn owner_entry(&self, database: DatabaseId) -> Option<Arc<OwnerEntry>> {
        self.table.lock().owners.get(&database).filter(|owner_entry| owner_entry.is_serving()).cloned()
    }

    fn owner_entries(&self) -> Vec<Arc<OwnerEntry>> {
        self.table.lock().owners.values().cloned().collect()
    }

    /// Starts serving a database, unless this server is leaving.
    pub fn install(&self, was_handed_over: bool, owner: Arc<Owner>) -> bool {
        let mut table = self.table.lock();
        let accepted = self.accepting().is_ok();
        if accepted {
            table.former.remove(&owner.ownership().listing.id);
            let (share, (was_asked, requests, load)) = (DatabaseQuota::of(&self.backlog), Default::default());
            let received = (was_handed_over && !self.was_late.load(Relaxed)).then(Instant::now);
            table.owners.insert(
                owner.ownership().listing.id,
                Arc::new(OwnerEntry { owner, share, received, was_asked, requests, load }),
            );
            self.gained.notify_one();
        }
        accepted
    }

    /// Whether a database was handed over to this server less than `time` ago, and found it on time.
    pub fn has_received_within(&self, database: DatabaseId, time: Duration) -> bool {
        self.owner_entry(database).and_then(|it| it.received).is_some_and(|at| at.elapsed() < time)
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

    /// What this server is doing, in words, or what is wrong with it.
    pub fn describe(&self) -> Result<String, Refusal> {
        self.accepting()?;
        self.groups
            .all()
            .iter()
            .filter_map(|group| group.leases.own())
            .try_for_each(|lease| lease.health())?;
        let databases = self.owners().len();
        Ok(format!("databases: {databases}, requests a second: {}", self.load.load(Relaxed)))
    }

    /// Tells the cluster of this server, and learns of other groups. The last server to be upgraded says so.
    pub async fn announce(&self) -> Result<(), Refusal> {
        let first = self.groups.first();
        if first.records.learn_stage().await? == Marker::NONE {
            // A group that is silent must not keep this server from starting.
            _ = self.groups.learn_stage().await;
            first.records.catch_up().await?;
        }
        self.groups.refresh().await?;
        self.upgrader().reach_oldest().await?;
        self.report().await?;
        if !self.upgrade.is_complete(ProtocolVersion::CURRENT) {
            match self.upgrader().try_to_complete().await {
                Ok(()) => {}
                // A new cluster that took its first database now would have to wait, as if old servers were stopping.
                Err(refusal @ Refusal::Later(_)) => return Err(refusal),
                Err(refusal) => tracing::debug!(%refusal, "left the upgrade for later"),
            }
        }
        self.allow_short_terms_if_useful();
        Ok(())
    }

    /// Fails unless every server has `release`. In a cluster that has just started, this one may not have heard yet.
    pub async fn require_upgrade(&self, release: ProtocolVersion, feature: &str) -> Result<(), Refusal> {
        if !self.upgrade.is_complete(release) {
            self.announce().await?;
        }
        self.upgrade.require(release, feature)
    }

    pub fn upgrader(&self) -> Upgrader<'_> {
        Upgrader {
            upgrade: &self.upgrade,
            groups: &self.groups,
            members: &self.members,
            oldest: &self.oldest_running,
            address: &self.address,
        }
    }

    async fn report(&self) -> Result<(), Refusal> {
        let _reporting = self.reporting.lock().await;
        self.accepting()?;
        let databases = self.table.lock().owners.len() as u64;
        let load = if self.is_starved.load(Relaxed) { STARVED_LOAD } else { self.load() };
        self.members.report(&self.address, load, databases).await
    }

    /// Does the chores until it is cancelled.
    pub async fn keep_house(self: Arc<Self>) {
        let upgrader = self.upgrader();
        tokio::join!(
            upgrader.keep_trying(),
            self.actions.keep_archiving(),
            self.keep_ticking(),
            self.keep_bounding_recent_changes(),
            self.keep_reporting(),
            self.keep_count(),
            self.keep_patrolling(),
            self.keep_standbys(),
            self.keep_standing_by(),
            keep_answering_release_requests(&self),
            self.keep_raising_watermarks(),
            self.keep_listening(),
            self.keep_trusted_clock()
        );
    }

    async fn keep_ticking(&self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            self.allow_short_terms_if_useful();
            self.gaps.recount(&self.owners());
            let owner_entries = self.owner_entries();
            let asked: Vec<_> = owner_entries
                .iter()
                .map(|owner_entry| usize::from(owner_entry.was_asked.swap(false, Relaxed)))
                .collect();
            let in_use: usize = asked.iter().sum();
            for (owner_entry, asked) in owner_entries.iter().zip(asked) {
                owner_entry.owner.tick();
                owner_entry.share.set_has_neighbours(in_use > asked);
            }
            let mut table = self.table.lock();
            let over = |owner_entry: &OwnerEntry| {
                owner_entry.owner.is_stopped() || owner_entry.owner.lease().is_lost()
            };
            let over: Vec<_> =
                table.owners.iter().filter(|(_, owner_entry)| over(owner_entry)).map(|(id, _)| *id).collect();
            over.into_iter().for_each(|database| table.evict(database));
        }
    }

    async fn keep_bounding_recent_changes(&self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            recent_changes::bound(&self.owners(), recent_changes::SERVER_BYTES).await;
        }
    }

    async fn keep_reporting(&self) {
        let (mut since, mut strain) = (Instant::now(), Strain::default());
        loop {
            // The jitter keeps servers that started together from reporting, and rebalancing, in step.
            sleep(HEARTBEAT.mul_f64(0.75 + fastrand::f64() / 2.0)).await;
            let period = std::mem::replace(&mut since, Instant::now()).elapsed();
            let loads: Vec<_> = self
                .owner_entries()
                .iter()
                .map(|owner_entry| (owner_entry.owner.clone(), owner_entry.weigh(period)))
                .collect();
            self.load.store(loads.iter().map(|(_, load)| load).sum(), Relaxed);
            strain.measure(period, &self.groups.conditions().lag);
            self.is_starved.store(strain.is_starved(), Relaxed);
            self.was_late.store(strain.was_late, Relaxed);
            match self.report().await.and(self.members.refresh(&self.members.home).await) {
                Ok(()) => {
                    self.members.reports().into_iter().for_each(|(_, reports)| self.check_clock(&reports));
                    self.balance(loads, &mut strain).await;
                }
                Err(refusal) => tracing::debug!(%refusal, "could not report to the cluster"),
            }
            // Every server asks the first group this, so each does it seldom. A failure can wait as long.
            if fastrand::u32(..BEATS_BETWEEN_GROUP_LISTS) == 0 {
                let _ = self.groups.refresh().await;
            }
        }
    }

    /// Reports new databases without waiting for the heartbeat, which would repeat a report that fails.
    async fn keep_count(&self) {
        loop {
            self.gained.notified().await;
            let _ = self.report().await;
            sleep(QUICK_BEAT).await;
        }
    }

    /// Gives up every database, so that others can take them at once.
    pub async fn drain(&self) {
        self.leaving.store(true, Relaxed);
        let leave = async {
            let _reporting = self.reporting.lock().await;
            self.members.leave(&self.address).await
        };
        let hand_over = async {
            self.hand_over_active().await;
            let owners = self.owners();
            Self::retire_for_shutdown(
                &self.owner_entries().iter().map(|owner_entry| owner_entry.owner.clone()).collect::<Vec<_>>(),
            )
            .await;
            (owners, join_all(self.groups.all().iter().map(|group| group.leases.surrender())).await)
        };
        let (left, (owners, surrendered)) = tokio::join!(leave, hand_over);
        if let Some(refusal) = surrendered.into_iter().chain([left]).find_map(Result::err) {
            tracing::warn!(%refusal, "left without saying so; others will wait for the lease to run out");
        }
        Self::fold_for(owners).await;
    }

    /// Stops at once, and tells nobody.
    pub fn halt(&self) {
        self.leaving.store(true, Relaxed);
        self.owner_entries().iter().for_each(|owner_entry| owner_entry.owner.stop());
        for group in self.groups.all() {
            group.leases.abandon();
        }
    }
}

impl Table {
    fn evict(&mut self, database: DatabaseId) {
        if let Some(owner_entry) = self.owners.remove(&database) {
            owner_entry.owner.stop();
            self.former.insert(database, owner_entry.owner.history().head().version);
        }
    }
}
