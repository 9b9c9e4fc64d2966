//! Giving up a database that this server owns, to a successor that is warm if there is time for that.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::failures::Failures;
use super::planner::Successor;
use super::standby::{Beats, Duty, Standby};
use super::{OwnershipRecord, OwnershipState, Placed, Planner, RelayCount};
use crate::owner::{Owner, Suspension};
use crate::ownership::owner_table::{OwnerEntry, OwnerTable};
use crate::peers::heartbeat::Heartbeat;
use crate::placement::{Reason, ServerKey, Task};
use crate::single_flight::SingleFlight;

/// How long an owner that is leaving waits for its commits to become durable.
const DRAIN_LIMIT: Duration = Duration::from_secs(3);
/// How long it waits before that for the writers that have reservations.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a move that the planner has ordered. If that fails, the planner leaves the database alone for a while.
const PLANNED_HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// How long such a move lets the new owner warm up. Most are then left for later.
const PLANNED_TIMEOUT: Duration = Duration::from_secs(8);
/// Even a cold owner does better than a starved one.
const STARVED_TIMEOUT: Duration = Duration::from_secs(3);
const MOVE_POLL: Duration = Duration::from_millis(50);
/// How long `pagefold move` lets the new owner warm up.
const MOVE_TIMEOUT: Duration = Duration::from_secs(300);
/// The same for a server that is leaving, whose supervisor allows it 15 s in all.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(5);
/// It does so for this many databases at most, and for none with fewer requests a second than this.
const MOST_LEAVING: usize = 32;
const LEAVING_LOAD: u64 = 10;

/// Lets databases leave this server.
pub struct Handovers {
    pub(super) planner: Arc<Planner>,
    pub(super) owners: Arc<OwnerTable>,
    pub(super) heartbeat: Arc<Heartbeat>,
    pub relay_count: Mutex<RelayCount>,
    pub(super) failures: Failures,
    /// The takeovers and releases under way. A database has one at a time, and it says whether it is now this server's.
    pub(super) takeovers: SingleFlight<DatabaseId, Result<bool, Refusal>>,
    /// The requests to other servers to release a database. All of its clients complain at once.
    pub(super) release_requests: SingleFlight<(DatabaseId, u64), Result<bool, Refusal>>,
}

/// Marks a database as moving, until it is dropped.
struct Moving<'a>(&'a OwnerEntry);

impl<'a> Moving<'a> {
    fn start(entry: &'a OwnerEntry, to: ServerKey) -> Result<Self, Refusal> {
        let moving_to = &mut entry.tracker.lock().moving_to;
        if moving_to.is_some() {
            return Err(Refusal::Later(format!(
                "{} is being moved already",
                entry.owner.ownership().listing.name
            )));
        }
        *moving_to = Some(to);
        Ok(Self(entry))
    }
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        self.0.tracker.lock().moving_to = None;
    }
}

impl Handovers {
    pub fn new(planner: Arc<Planner>, owners: Arc<OwnerTable>, heartbeat: Arc<Heartbeat>) -> Self {
        let (relay_count, failures, takeovers, release_requests) = Default::default();
        Self { planner, owners, heartbeat, relay_count, failures, takeovers, release_requests }
    }

    /// Carries out `pagefold move`.
    pub async fn move_to(&self, owner: &Owner, server: &str) -> Result<(), Refusal> {
        let entry = self.owners.entry(owner.ownership().listing.id).ok_or(Refusal::NotOwner)?;
        if server == self.planner.address {
            return self.assign(owner, Some(ServerKey::new(self.planner.members.home.number, server))).await;
        }
        let unknown =
            || Refusal::Invalid(format!("no server is up at {server}; `pagefold status` lists them"));
        let successor = self.planner.find_successor(server).await?.ok_or_else(unknown)?;
        self.hand_over(&entry, &successor, Reason::Operator).await
    }

    /// Notes where an operator wants a database, or with `None` leaves that to the planner.
    pub async fn assign(&self, owner: &Owner, server: Option<ServerKey>) -> Result<(), Refusal> {
        let entry = self.owners.entry(owner.ownership().listing.id).ok_or(Refusal::NotOwner)?;
        // A move that is under way comes first.
        let _appointing = entry.appointing.lock().await;
        entry.is_serving().then_some(()).ok_or(Refusal::NotOwner)?;
        entry.tracker.lock().settle_after(Duration::ZERO);
        Placed::change(&self.planner.groups, &entry, |placed| placed.assigned = server).await.map(drop)
    }

    /// Carries out an order of the planner, unless the database has come or been assigned since the report that it rests on.
    pub(super) async fn obey(&self, database: DatabaseId, task: Task, other: Successor) {
        let Some(entry) = self.owners.entry(database).filter(|it| it.tracker.lock().is_settled()) else {
            return;
        };
        let outcome = match task {
            Task::Move(Reason::SlowProcessor) if entry.tracker.lock().has_come_for_speed() => Ok(()),
            Task::Move(reason) => self.hand_over(&entry, &other, reason).await,
            // One of those stands by.
            Task::AppointStandby if !entry.tracker.lock().relays.is_empty() => Ok(()),
            Task::AppointStandby => {
                let Ok(_appointing) = timeout(STARVED_TIMEOUT, entry.appointing.lock()).await else { return };
                self.replace_standby(&entry, &other).await
            }
        };
        if let Err(refusal) = outcome {
            let database = &entry.owner.ownership().listing.name;
            tracing::info!(%database, ?task, to = other.address, %refusal, "could not follow the plan");
        }
    }

    /// Gives a database to another server once that is warm, or has had its time to become so. The database is
    /// served meanwhile, and stays here if that server does not answer.
    async fn hand_over(
        &self,
        entry: &OwnerEntry,
        successor: &Successor,
        reason: Reason,
    ) -> Result<(), Refusal> {
        let (_moving, owner) = (Moving::start(entry, successor.key())?, &entry.owner);
        let _appointing = entry.appointing.lock().await;
        let _suspension = match reason {
            Reason::Operator => self.warm_up(entry, successor, MOVE_TIMEOUT).await.map(|_| None)?,
            Reason::Shutdown => self.warm_up(entry, successor, LEAVING_TIMEOUT / 2).await.map(|_| None)?,
            _ => Some(self.prepare_planned(entry, successor, reason).await?),
        };
        let note = |placed: &mut Placed| {
            placed.last_move = Some((owner.history().epoch(), self.planner.address.clone(), reason));
            placed.assigned = match reason {
                Reason::Operator => Some(successor.key()),
                Reason::Shutdown => placed.assigned,
                // It has had to leave the operator's choice, which would only bring it back.
                _ => placed.assigned.filter(|it| *it != self.heartbeat.server().key),
            };
        };
        let before = Placed::change(&self.planner.groups, entry, note).await?;
        let released =
            self.release(owner, OwnershipState::Vacant { successor: Some(successor.address.clone()) }).await;
        if entry.is_serving() {
            _ = Placed::change(&self.planner.groups, entry, |placed| *placed = before).await;
        }
        released?.then_some(()).ok_or(Refusal::NotOwner)?;
        tracing::info!(database = %owner.ownership().listing.name, to = successor.address, ?reason, "handed over");
        Ok(())
    }

    /// Nobody has asked for a planned move, so it is given up rather than make matters worse.
    async fn prepare_planned<'a>(
        &self,
        entry: &'a OwnerEntry,
        successor: &Successor,
        reason: Reason,
    ) -> Result<Suspension<'a>, Refusal> {
        let give_up = |why: &str, rest| {
            entry.tracker.lock().settle_after(rest);
            Err(Refusal::Unavailable(why.into()))
        };
        let time_limit = if reason == Reason::Starvation { STARVED_TIMEOUT } else { PLANNED_TIMEOUT };
        if !self.warm_up(entry, successor, time_limit).await? && !reason.takes_a_cold_server() {
            return give_up("the other server is still warming up", Duration::ZERO);
        }
        if entry.owner.has_uploads() && !reason.is_urgent() {
            return give_up("a large commit is on its way", REST_AFTER_FAILURE);
        }
        let suspension = Suspension::of(&entry.owner);
        if !suspension.outlasts_holders(PLANNED_HOLDERS_TIMEOUT).await {
            return give_up("a transaction keeps its lock", REST_AFTER_FAILURE);
        }
        Ok(suspension)
    }

    /// Says whether the successor has become warm in time.
    async fn warm_up(
        &self,
        entry: &OwnerEntry,
        successor: &Successor,
        time_limit: Duration,
    ) -> Result<bool, Refusal> {
        let (group, Successor { address, home }) = (self.planner.groups.of(entry.id()).await?, successor);
        // One that stands by already is asked afresh, since it may have died a moment ago.
        self.appoint(entry, successor, Duty::Succeed).await?;
        let (started, mut beats) = (Instant::now(), Beats::new());
        while entry.owner.is_serving() {
            let record = Standby::key(&group, entry.id()).get().await?.filter(|it| it.server == *address);
            match &record {
                Some(record) if record.is_warm || record.beats > 0 && started.elapsed() > time_limit => {
                    return Ok(record.is_warm);
                }
                Some(_) => {}
                None => self.appoint(entry, successor, Duty::Succeed).await?,
            }
            // When a whole cluster is stopped, its servers must not wait for each other.
            if !beats.go_on(record.map_or(0, |it| it.beats))
                || !self.planner.members.is_reporting(home, address).await?
            {
                return Err(Refusal::Unavailable(format!("{address} does not answer, so nothing was moved")));
            }
            sleep(MOVE_POLL).await;
        }
        Err(Refusal::NotOwner)
    }

    /// For a server that is leaving: hands over warm the databases that are in use.
    pub async fn hand_over_active(&self) {
        let hand_over = async |entry: &OwnerEntry| {
            let standby = entry.tracker.lock().standby.clone().map(|it| it.server);
            if let Some(standby) = standby.as_ref().filter(|it| !self.planner.members.is_starved(&it.address))
                && self.planner.members.is_reporting(&standby.home, &standby.address).await == Ok(true)
            {
                return self.hand_over(entry, standby, Reason::Shutdown).await.ok();
            }
            self.hand_over(entry, &self.choose_standby(entry, None).await?, Reason::Shutdown).await.ok()
        };
        if self.planner.has_fast_failover() {
            let mut active = self.owners.serving_entries();
            active.retain(|entry| entry.load() >= LEAVING_LOAD);
            active.sort_by_cached_key(|entry| Reverse(entry.load()));
            // Those that are left go the way of the idle ones.
            _ = timeout(LEAVING_TIMEOUT, join_all(active.iter().take(MOST_LEAVING).map(|it| hand_over(it))))
                .await;
        }
    }

    /// Stops owning a database, and leaves `state` on its ownership record. Says whether the record was still ours.
    ///
    /// If it is only to move, it stays here rather than break a reservation.
    pub async fn release(&self, owner: &Arc<Owner>, state: OwnershipState) -> Result<bool, Refusal> {
        let suspension = Suspension::of(owner);
        if matches!(state, OwnershipState::Vacant { .. })
            && !suspension.outlasts_holders(HOLDERS_TIMEOUT).await
        {
            return Err(Refusal::Unavailable(format!(
                "a transaction has kept its lock on {} for {HOLDERS_TIMEOUT:?}, so nothing was moved; try again once it has ended",
                owner.ownership().listing.name
            )));
        }
        self.vacate(owner, state).await
    }

    /// The same, whoever has a reservation.
    async fn vacate(&self, owner: &Owner, state: OwnershipState) -> Result<bool, Refusal> {
        let (ownership, mut released) = (owner.ownership(), false);
        let group = self.planner.groups.of(ownership.listing.id).await?;
        // Clients that are turned away come to acquire it again. They wait for this, and then look afresh.
        let work = async {
            retire(owner).await;
            released = OwnershipRecord::key(&group, ownership.listing.id)
                .swap(Some(ownership), Some(&ownership.with(state)))
                .await?;
            Ok(false)
        };
        self.takeovers.share(ownership.listing.id, work).await?;
        Ok(released)
    }

    /// Stops the owners of a server that is leaving, and so can't wait for ever for those who have reservations.
    ///
    /// The lease that they share is given up in one write, and until then nobody can take a database over. So all of them go
    /// on serving while any waits for a long transaction, and only then stop granting reservations together. If that makes
    /// the writers of one database wait for those of another, it leaves by itself.
    pub async fn retire_for_shutdown(&self) {
        let owners = self.owners.all();
        let wait = async |owner: &Arc<Owner>| Suspension::of(owner).outlasts_holders(HOLDERS_TIMEOUT).await;
        let were_clear = join_all(owners.iter().map(wait)).await;
        let unclear = AtomicUsize::new(owners.len());
        let wait_again = async |(owner, was_clear): (&Arc<Owner>, bool)| {
            let suspension = Suspension::of(owner);
            if !suspension.outlasts_holders(if was_clear { HOLDERS_TIMEOUT } else { Duration::ZERO }).await {
                tracing::warn!(database = %owner.ownership().listing.name, "left while a transaction still had its lock");
            }
            unclear.fetch_sub(1, Relaxed);
            let mut pause = Duration::from_millis(1);
            while unclear.load(Relaxed) > 0 {
                if pause == MOVE_POLL && suspension.is_in_the_way() {
                    // After a failure it goes with the lease.
                    _ = self.vacate(owner, OwnershipState::Vacant { successor: None }).await;
                    break;
                }
                sleep(pause).await;
                pause = MOVE_POLL.min(2 * pause);
            }
            retire(owner).await;
        };
        join_all(owners.iter().zip(were_clear).map(wait_again)).await;
    }
}

/// Lets an owner finish the commits that it has ordered, and stops it.
pub async fn retire(owner: &Owner) {
    // Past the limit, its clients learn their commits' fate from the next owner.
    let _ = tokio::time::timeout(DRAIN_LIMIT, owner.drain()).await;
    owner.stop();
}
