//! Standbys: servers that follow a database, so that it can fail over or be moved without a cold start.
//!
//! An owner appoints one by writing the database's standby record, and leaves an invitation in that server's home
//! group, where it looks twice a second. The standby raises a counter in the record for as long as it follows.
//! All of this is advice. A standby becomes the owner in the same way as any other server, by writing the ownership record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Follower};
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::planner::Successor;
use super::{OwnershipRecord, OwnershipState, Planner};
use crate::groups::Group;
use crate::keys::Key;
use crate::members::position;
use crate::owner::Owner;
use crate::owner_table::OwnerTable;

const INVITATIONS_EVERY: Duration = Duration::from_millis(500);
const INVITATIONS_AT_ONCE: usize = 64;
const FOLLOW_EVERY: Duration = Duration::from_millis(200);
/// A standby that has just become warm may be about to take over, so for a while it follows more closely.
const FOLLOW_CLOSELY_EVERY: Duration = Duration::from_millis(15);
const FOLLOW_CLOSELY_FOR: Duration = Duration::from_millis(700);
const BEAT_EVERY: Duration = Duration::from_secs(1);
/// A standby whose counter stands still for this long is given up.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(4);
/// A standby whose owner has let go waits this long for a client to bring the database to it.
const LINGER: Duration = Duration::from_secs(5);
const SAME_OWNER_FOR: Duration = Duration::from_secs(30);

/// The record of a database's standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    pub(super) server: String,
    /// The nonce of the owner that appointed it.
    #[serde(rename = "claim")]
    pub(super) nonce: u64,
    pub(super) beats: u64,
    pub(super) is_warm: bool,
}

impl Standby {
    pub(super) fn key(group: &Group, database: DatabaseId) -> Key<'_, Self> {
        Key::new(&group.records, format!("standby/{database}"))
    }

    /// The server that stands by for the owner with this nonce, if one has answered.
    pub async fn of(group: &Group, database: DatabaseId, nonce: u64) -> Result<Option<String>, Refusal> {
        let record = Self::key(group, database).get().await?;
        Ok(record.filter(|record| record.nonce == nonce && record.beats > 0).map(|record| record.server))
    }
}

/// A server's invitation for a database, or the prefix of all its invitations.
fn invitation<'a>(home: &'a Group, server: &str, database: Option<DatabaseId>) -> Key<'a, DatabaseId> {
    let database = database.map(|database| database.to_string()).unwrap_or_default();
    Key::new(&home.records, format!("invite/{:016x}/{database}", position(server)))
}

/// The databases that this server follows.
pub struct Standbys {
    planner: Arc<Planner>,
    owners: Arc<OwnerTable>,
    archive: Arc<Archive>,
    followed: Mutex<BTreeMap<DatabaseId, Arc<Followed>>>,
    promotions: AtomicU64,
}

#[derive(Default)]
struct Followed {
    /// Locked while it is following.
    follower: tokio::sync::Mutex<Option<Follower>>,
    /// Whether it has caught up since its last invitation.
    is_warm: AtomicBool,
    promoted: Notify,
    /// Has the standby beat at once.
    news: Notify,
}

impl Followed {
    async fn keep_following(&self, database: DatabaseId) {
        let (mut follower, mut closely_until) = (self.follower.lock().await, Instant::now());
        while let Some(follower) = follower.as_mut() {
            match follower.step().await {
                Ok(true) if !self.is_warm.swap(true, Relaxed) => {
                    closely_until = Instant::now() + FOLLOW_CLOSELY_FOR;
                    self.news.notify_one();
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%database, %error, "a standby will try again to catch up"),
            }
            sleep(if Instant::now() < closely_until { FOLLOW_CLOSELY_EVERY } else { FOLLOW_EVERY }).await;
        }
    }
}

/// An owner's watch on its standby's counter.
pub(super) struct Beats {
    count: u64,
    pub changed: Instant,
}

impl Beats {
    pub fn new() -> Self {
        Self { count: 0, changed: Instant::now() }
    }

    pub fn go_on(&mut self, record: &Standby) -> bool {
        if record.beats != self.count {
            *self = Self { count: record.beats, changed: Instant::now() };
        }
        self.changed.elapsed() < SILENCE_LIMIT
    }
}

/// Replaces the record, unless it is no longer `old`, and invites the server that it now names.
pub(super) async fn appoint(
    group: &Group,
    owner: &Owner,
    old: Option<&Standby>,
    Successor { address, home }: &Successor,
) -> Result<(), Refusal> {
    let (database, nonce) =
        (owner.ownership().listing.id, owner.ownership().nonce().ok_or(Refusal::NotOwner)?);
    let new = Standby { server: address.clone(), nonce, beats: 0, is_warm: false };
    if Standby::key(group, database).swap(old, Some(&new)).await? {
        invitation(home, address, Some(database)).set(Some(&database)).await?;
    }
    Ok(())
}

impl Standbys {
    pub fn new(planner: Arc<Planner>, owners: Arc<OwnerTable>, archive: Arc<Archive>) -> Self {
        Self { planner, owners, archive, followed: Mutex::default(), promotions: AtomicU64::new(0) }
    }

    /// Stops following a database, and returns what has been read of it.
    pub async fn promote(&self, database: DatabaseId) -> Option<Follower> {
        let followed = self.followed.lock().remove(&database)?;
        followed.promoted.notify_one();
        self.promotions.fetch_add(1, Relaxed);
        followed.follower.lock().await.take()
    }

    /// How many databases this server follows.
    pub fn count(&self) -> usize {
        self.followed.lock().len()
    }

    /// How many it has taken over after following them.
    pub fn promotions(&self) -> u64 {
        self.promotions.load(Relaxed)
    }

    /// Follows the databases that this server is invited to, until it is cancelled.
    pub async fn keep_standing_by(self: &Arc<Self>) {
        let mut tasks = JoinSet::new();
        loop {
            sleep(INVITATIONS_EVERY).await;
            while tasks.try_join_next().is_some() {}
            if self.planner.has_fast_failover()
                && self.owners.accepting().is_ok()
                && let Err(refusal) = self.accept_invitations(&mut tasks).await
            {
                tracing::debug!(%refusal, "could not look for databases to stand by for");
            }
        }
    }

    async fn accept_invitations(self: &Arc<Self>, tasks: &mut JoinSet<()>) -> Result<(), Refusal> {
        let key = |database| invitation(&self.planner.members.home, &self.planner.address, database);
        for database in key(None).following_within(&key(None), INVITATIONS_AT_ONCE).await? {
            let group = self.planner.groups.of(database).await?;
            key(Some(database)).set(None).await?;
            let mut all = self.followed.lock();
            let followed = all.entry(database).or_insert_with(|| {
                let follower = Some(Follower::new(&self.archive, database)).into();
                let followed = Arc::new(Followed { follower, ..Followed::default() });
                tasks.spawn(self.clone().stand_by(group, database, followed.clone()));
                followed
            });
            followed.is_warm.store(false, Relaxed);
            followed.news.notify_one();
        }
        Ok(())
    }

    /// Follows a database until this server is promoted or dismissed.
    async fn stand_by(self: Arc<Self>, group: Arc<Group>, database: DatabaseId, followed: Arc<Followed>) {
        let mut last_record = None;
        let beat = async {
            let mut needed_at = Instant::now();
            while needed_at.elapsed() < LINGER && self.owners.accepting().is_ok() {
                _ = timeout(BEAT_EVERY, followed.news.notified()).await;
                let is_warm = followed.is_warm.load(Relaxed);
                // While the store is away, a takeover is as likely as it will ever be.
                if self.beat(&group, database, is_warm, &mut last_record).await != Ok(false) {
                    needed_at = Instant::now();
                }
            }
        };
        tokio::select! {
            biased;
            () = followed.promoted.notified() => {}
            () = beat => {}
            () = followed.keep_following(database) => {}
            () = self.keep_reading_lease(&group, database) => {}
        }
        self.followed.lock().retain(|_, other| !Arc::ptr_eq(other, &followed));
        if last_record.is_some() {
            // If it is left, the next owner to want a standby replaces it.
            _ = Standby::key(&group, database).swap(last_record.as_ref(), None).await;
        }
    }

    /// Revokes the lease of a database's owner as soon as that is safe, if it dies.
    async fn keep_reading_lease(&self, group: &Group, database: DatabaseId) {
        loop {
            if let Ok(Some(OwnershipRecord { state: OwnershipState::Held { server, lease, .. }, .. })) =
                OwnershipRecord::key(group, database).get().await
            {
                let read = group
                    .leases
                    .revoke_when_dead(lease, || (self.planner.groups.host().is_refusing)(server.clone()));
                // The ownership record may pass to another owner while that lease goes on.
                if timeout(SAME_OWNER_FOR, read).await.is_err() {
                    continue;
                }
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    /// Raises the record's counter, and says whether its owner still wants this server to follow.
    async fn beat(
        &self,
        group: &Group,
        database: DatabaseId,
        is_warm: bool,
        last_record: &mut Option<Standby>,
    ) -> Result<bool, Refusal> {
        let key = Standby::key(group, database);
        let Some(old) = key.get().await?.filter(|record| record.server == self.planner.address) else {
            return Ok(false);
        };
        let new = Standby { beats: old.beats + 1, is_warm, ..old.clone() };
        if key.swap(Some(&old), Some(&new)).await? {
            *last_record = Some(new);
        }
        // So that a takeover finds these ready.
        group.leases.take().await?;
        group.log();
        Ok(OwnershipRecord::key(group, database).get().await?.and_then(|ownership| ownership.nonce())
            == Some(old.nonce))
    }
}
