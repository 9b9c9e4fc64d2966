//! Giving up a database that this server owns, to a successor that is warm if there is time for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_history::Archive;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::planner::Successor;
use super::standby::{Beats, SILENCE_LIMIT, Standby, appoint};
use super::{OwnershipRecord, OwnershipState, Planner};
use crate::owner::{Owner, Suspension};
use crate::owner_table::OwnerTable;
use crate::placement::Situation;
use crate::single_flight::SingleFlight;

/// How long an owner that is leaving waits for its commits to become durable.
const DRAIN_LIMIT: Duration = Duration::from_secs(3);
/// How long it waits before that for the writers that have reservations.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(5);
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
    pub(super) archive: Arc<Archive>,
    /// The takeovers and releases under way. A database has one at a time, and it says whether it is now this server's.
    pub(super) takeovers: SingleFlight<DatabaseId, Result<bool, Refusal>>,
    moving: Mutex<BTreeSet<DatabaseId>>,
}

/// Marks a database as moving, until it is dropped.
struct Moving<'a>(&'a Handovers, DatabaseId);

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        self.0.moving.lock().remove(&self.1);
    }
}

impl Handovers {
    pub fn new(planner: Arc<Planner>, owners: Arc<OwnerTable>, archive: Arc<Archive>) -> Self {
        Self { planner, owners, archive, takeovers: SingleFlight::default(), moving: Mutex::default() }
    }

    /// Whether a database's successor is warming up.
    pub(super) fn is_moving(&self, database: DatabaseId) -> bool {
        self.moving.lock().contains(&database)
    }

    fn start_moving(&self, database: DatabaseId) -> Option<Moving<'_>> {
        self.moving.lock().insert(database).then(|| Moving(self, database))
    }

    /// Carries out `pagefold move`.
    pub async fn move_to(&self, owner: &Arc<Owner>, server: &str) -> Result<(), Refusal> {
        if server == self.planner.address {
            return Ok(());
        }
        let unknown =
            || Refusal::Invalid(format!("no server is up at {server}; `pagefold status` lists them"));
        self.hand_over(owner, &self.planner.find_successor(server).await?.ok_or_else(unknown)?, MOVE_TIMEOUT)
            .await
    }

    /// Gives a database to another server once that is warm, or has had `time_limit` to become so. The database is
    /// served meanwhile, and stays here if that server does not answer.
    async fn hand_over(
        &self,
        owner: &Arc<Owner>,
        successor: &Successor,
        time_limit: Duration,
    ) -> Result<(), Refusal> {
        let listing = &owner.ownership().listing;
        let under_way = || Refusal::Later(format!("{} is being moved already", listing.name));
        let _moving = self.start_moving(listing.id).ok_or_else(under_way)?;
        self.warm_up(owner, successor, time_limit).await?;
        if !self.release(owner, OwnershipState::Vacant { successor: Some(successor.address.clone()) }).await?
        {
            return Err(Refusal::NotOwner);
        }
        tracing::info!(database = %listing.name, to = successor.address, "handed over");
        Ok(())
    }

    async fn warm_up(
        &self,
        owner: &Owner,
        successor: &Successor,
        time_limit: Duration,
    ) -> Result<(), Refusal> {
        let (database, Successor { address, home }) = (owner.ownership().listing.id, successor);
        let group = self.planner.groups.of(database).await?;
        let (started, mut beats, mut is_appointed) = (Instant::now(), Beats::new(), false);
        let silent = || Refusal::Unavailable(format!("{address} does not answer, so nothing was moved"));
        while owner.is_serving() {
            let record = Standby::key(&group, database).get().await?;
            match record
                .as_ref()
                .filter(|it| it.server == *address && Some(it.nonce) == owner.ownership().nonce())
            {
                Some(record) if is_appointed => {
                    if record.is_warm || record.beats > 0 && started.elapsed() > time_limit {
                        return Ok(());
                    }
                    beats.go_on(record).then_some(()).ok_or_else(silent)?;
                }
                _ if beats.changed.elapsed() > SILENCE_LIMIT => return Err(silent()),
                // One that stands by already is asked afresh, since it may have died a moment ago.
                _ => {
                    appoint(&group, owner, record.as_ref(), successor).await?;
                    is_appointed = true;
                }
            }
            // When a whole cluster is stopped, its servers must not wait for each other.
            self.planner.members.is_reporting(home, address).await?.then_some(()).ok_or_else(silent)?;
            sleep(MOVE_POLL).await;
        }
        Err(Refusal::NotOwner)
    }

    /// For a server that is leaving: hands over warm the databases that are in use.
    pub async fn hand_over_active(&self) {
        let hand_over = async |owner: Arc<Owner>| {
            let (database, nonce) = (owner.ownership().listing.id, owner.ownership().nonce()?);
            let group = self.planner.groups.of(database).await.ok()?;
            let standby = Standby::of(&group, database, nonce).await.ok()?;
            let successor = match standby.filter(|standby| !self.planner.members.is_starved(standby)) {
                Some(standby) => self.planner.find_successor(&standby).await.ok().flatten(),
                None => None,
            };
            let successor = match successor {
                Some(standby) => standby,
                None => self.planner.choose(database, Situation::WantsStandby { current: None }).await?,
            };
            self.hand_over(&owner, &successor, LEAVING_TIMEOUT / 2).await.ok()
        };
        if self.planner.has_fast_failover() {
            let active =
                self.owners.loads().into_iter().take(MOST_LEAVING).filter(|(_, load)| *load >= LEAVING_LOAD);
            // Those that are left go the way of the idle ones.
            _ = timeout(LEAVING_TIMEOUT, join_all(active.map(|(owner, _)| hand_over(owner)))).await;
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
}

/// Stops the owners of a server that is leaving, and so can't wait for ever for those who have reservations.
///
/// Nobody can take a database over until the lease that they share is given up. So all of them go on serving while
/// any waits for a long transaction, and only then stop granting reservations together.
pub async fn retire_for_shutdown(owners: &[Arc<Owner>]) {
    let wait = async |owner: &Arc<Owner>| Suspension::of(owner).outlasts_holders(HOLDERS_TIMEOUT).await;
    let were_clear = join_all(owners.iter().map(wait)).await;
    let suspensions: Vec<_> = owners.iter().map(|owner| Suspension::of(owner)).collect();
    let wait_again = async |((owner, suspension), was_clear): ((&Arc<Owner>, &Suspension<'_>), bool)| {
        if !suspension.outlasts_holders(if was_clear { HOLDERS_TIMEOUT } else { Duration::ZERO }).await {
            tracing::warn!(database = %owner.ownership().listing.name, "left while a transaction still had its lock");
        }
    };
    join_all(owners.iter().zip(&suspensions).zip(were_clear).map(wait_again)).await;
    join_all(owners.iter().map(|owner| retire(owner))).await;
}

/// Lets an owner finish the commits that it has ordered, and stops it.
pub async fn retire(owner: &Owner) {
    // Past the limit, its clients learn their commits' fate from the next owner.
    let _ = tokio::time::timeout(DRAIN_LIMIT, owner.drain()).await;
    owner.stop();
}
