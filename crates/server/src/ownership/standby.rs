//! Standbys: servers that follow a database, so that it can fail over or be moved without a cold start.
//!
//! An owner appoints one by writing the database's standby record, and leaves an invitation in that server's home
//! group, where it looks twice a second. The standby raises a counter in the record for as long as it follows.
//! All of this is advice. A standby becomes the owner in the same way as any other server, by writing the ownership record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_history::Follower;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{OwnershipRecord, OwnershipState};
use crate::groups::Group;
use crate::keys::Key;
use crate::members::{Member, host, position};
use crate::node::Node;
use crate::owner::Owner;

/// How many of a server's databases, the busiest, have a standby at all times.
const MOST_STANDBYS: usize = 3;
const REVIEW_EVERY: Duration = Duration::from_millis(500);
const INVITATIONS_EVERY: Duration = Duration::from_millis(500);
const INVITATIONS_AT_ONCE: usize = 64;
const FOLLOW_EVERY: Duration = Duration::from_millis(200);
/// A standby that has just become warm may be about to take over, so for a while it follows more closely.
const FOLLOW_CLOSELY_EVERY: Duration = Duration::from_millis(15);
const FOLLOW_CLOSELY_FOR: Duration = Duration::from_millis(700);
const BEAT_EVERY: Duration = Duration::from_secs(1);
/// A standby whose counter stands still for this long is given up.
const SILENCE_LIMIT: Duration = Duration::from_secs(4);
/// A standby whose owner has let go waits this long for a client to bring the database to it.
const LINGER: Duration = Duration::from_secs(5);
const SAME_OWNER_FOR: Duration = Duration::from_secs(30);
const MOVE_POLL: Duration = Duration::from_millis(50);
/// How long `pagefold move` lets the new owner warm up.
const MOVE_TIMEOUT: Duration = Duration::from_secs(300);
/// The same for a server that is leaving, whose supervisor allows it 15 s in all.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(5);
/// It does so for this many databases at most, and for none with fewer requests a second than this.
const MOST_LEAVING: usize = 32;
const LEAVING_LOAD: u64 = 10;

/// The record of a database's standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    server: String,
    /// The nonce of the owner that appointed it.
    #[serde(rename = "claim")]
    nonce: u64,
    beats: u64,
    is_warm: bool,
}

impl Standby {
    fn key(group: &Group, database: DatabaseId) -> Key<'_, Self> {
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

/// A server that may be given a database.
pub struct Successor {
    pub address: String,
    /// The group in which it reports.
    pub home: Arc<Group>,
}

/// The databases that this server follows, and those of its own that it is moving.
#[derive(Default)]
pub struct Standbys {
    followed: Mutex<BTreeMap<DatabaseId, Arc<Followed>>>,
    moving: Mutex<BTreeSet<DatabaseId>>,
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

/// Marks a database as moving, until it is dropped.
struct Moving<'a>(&'a Standbys, DatabaseId);

impl Standbys {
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

    fn start_moving(&self, database: DatabaseId) -> Option<Moving<'_>> {
        self.moving.lock().insert(database).then(|| Moving(self, database))
    }

    fn is_moving(&self, database: DatabaseId) -> bool {
        self.moving.lock().contains(&database)
    }
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        self.0.moving.lock().remove(&self.1);
    }
}

/// An owner's watch on its standby's counter.
struct Beats {
    count: u64,
    changed: Instant,
}

impl Beats {
    fn new() -> Self {
        Self { count: 0, changed: Instant::now() }
    }

    fn go_on(&mut self, record: &Standby) -> bool {
        if record.beats != self.count {
            *self = Self { count: record.beats, changed: Instant::now() };
        }
        self.changed.elapsed() < SILENCE_LIMIT
    }
}

/// The owner's side.
impl Node {
    /// Keeps a standby for each of the busiest databases, until it is cancelled.
    pub async fn keep_standbys(&self) {
        let mut kept = BTreeMap::<DatabaseId, Beats>::new();
        loop {
            sleep(REVIEW_EVERY).await;
            if !self.has_fast_failover() || self.accepting().is_err() {
                continue;
            }
            // One that has a standby counts double, or two with the same load would take turns.
            let mut loads = self.loads();
            for (owner, load) in &mut loads {
                *load *= if kept.contains_key(&owner.ownership().listing.id) { 2 } else { 1 };
            }
            loads.sort_by_key(|(_, load)| std::cmp::Reverse(*load));

            let mut reviews = Vec::new();
            for (rank, (owner, load)) in loads.into_iter().enumerate() {
                let (database, least) = (owner.ownership().listing.id, self.groups.host().standby_load);
                let (is_wanted, beats) = (rank < MOST_STANDBYS && load >= least, kept.remove(&database));
                if is_wanted || beats.is_some() {
                    reviews.push(async move {
                        let mut beats = beats.unwrap_or_else(Beats::new);
                        let outcome = self.review(&owner, is_wanted, &mut beats).await;
                        (is_wanted || outcome.is_err()).then_some((database, beats))
                    });
                }
            }
            kept = join_all(reviews).await.into_iter().flatten().collect();
        }
    }

    /// Appoints, replaces or dismisses a database's standby.
    async fn review(&self, owner: &Owner, is_wanted: bool, beats: &mut Beats) -> Result<(), Refusal> {
        let database = owner.ownership().listing.id;
        let group = self.groups.of(database).await?;
        let key = Standby::key(&group, database);
        let record = key.get().await?;
        let current = record.as_ref().filter(|it| Some(it.nonce) == owner.ownership().nonce());
        let is_alive = current.is_some_and(|current| beats.go_on(current));
        let is_outdone = async || match current.filter(|it| self.members.is_starved(&it.server)) {
            Some(_) => self.choose_standby_among(&group, |member| !member.is_starved()).await.is_some(),
            None => false,
        };
        let is_kept = is_wanted && is_alive && !is_outdone().await;
        if is_kept || self.standbys.is_moving(database) {
            owner.history().set_followed(is_alive && current.is_some_and(|current| current.is_warm));
            return Ok(());
        }
        owner.history().set_followed(false);
        let failed = current.map(|current| current.server.as_str());
        match if is_wanted { self.choose_standby(&group, failed).await } else { None } {
            Some(successor) => {
                *beats = Beats::new();
                self.appoint(&group, owner, record.as_ref(), &successor).await
            }
            None if record.is_some() => key.swap(record.as_ref(), None).await.map(drop),
            None => Ok(()),
        }
    }

    /// A server that is not starved, if there is one.
    async fn choose_standby(&self, group: &Arc<Group>, failed: Option<&str>) -> Option<Successor> {
        let is_other = |member: &Member| Some(&*member.address) != failed;
        match self.choose_standby_among(group, |member| is_other(member) && !member.is_starved()).await {
            None => self.choose_standby_among(group, is_other).await,
            successor => successor,
        }
    }

    /// A server on another machine if there is one, and of the database's server pool if that has one.
    async fn choose_standby_among(
        &self,
        group: &Arc<Group>,
        is_fit: impl Fn(&Member) -> bool,
    ) -> Option<Successor> {
        let any_group = fastrand::choice(self.groups.all()).expect("there is a first group");
        let mut neighbour = None;
        for home in [group, &self.members.home, &any_group] {
            let mut server_pool = self.members.server_pool(home).await;
            server_pool.retain(|member| member.address != self.address && is_fit(member));
            fastrand::shuffle(&mut server_pool);
            let (near, far) =
                server_pool.into_iter().partition(|member| host(&member.address) == host(&self.address));
            // The quieter of two, since every server would pick the same quietest.
            let pick = |members: Vec<Member>| {
                let member = members.into_iter().take(2).min_by_key(|member| member.load)?;
                Some(Successor { address: member.address, home: home.clone() })
            };
            if let Some(successor) = pick(far) {
                return Some(successor);
            }
            neighbour = neighbour.or(pick(near));
        }
        neighbour
    }

    /// Replaces the record, unless it is no longer `old`, and invites the server that it now names.
    async fn appoint(
        &self,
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

    /// The server with this address, if it has reported lately.
    pub async fn find_successor(&self, address: &str) -> Result<Option<Successor>, Refusal> {
        let (groups, mut failure) = (self.groups.all(), None);
        let answers = join_all(groups.iter().map(|group| self.members.is_reporting(group, address))).await;
        for (home, answer) in groups.into_iter().zip(answers) {
            match answer {
                Ok(true) => return Ok(Some(Successor { address: address.into(), home })),
                Ok(false) => {}
                Err(refusal) => failure = Some(refusal),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    /// Carries out `pagefold move`.
    pub async fn move_to(&self, owner: &Arc<Owner>, server: &str) -> Result<(), Refusal> {
        if server == self.address {
            return Ok(());
        }
        let unknown =
            || Refusal::Invalid(format!("no server is up at {server}; `pagefold status` lists them"));
        self.hand_over(owner, &self.find_successor(server).await?.ok_or_else(unknown)?, MOVE_TIMEOUT).await
    }

    /// Gives a database to another server once that is warm, or has had `time_limit` to become so. The database is
    /// served meanwhile, and stays here if that server does not answer.
    pub async fn hand_over(
        &self,
        owner: &Arc<Owner>,
        successor: &Successor,
        time_limit: Duration,
    ) -> Result<(), Refusal> {
        let listing = &owner.ownership().listing;
        let under_way = || Refusal::Later(format!("{} is being moved already", listing.name));
        let _moving = self.standbys.start_moving(listing.id).ok_or_else(under_way)?;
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
        let group = self.groups.of(database).await?;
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
                    self.appoint(&group, owner, record.as_ref(), successor).await?;
                    is_appointed = true;
                }
            }
            // When a whole cluster is stopped, its servers must not wait for each other.
            self.members.is_reporting(home, address).await?.then_some(()).ok_or_else(silent)?;
            sleep(MOVE_POLL).await;
        }
        Err(Refusal::NotOwner)
    }

    /// For a server that is leaving: hands over warm the databases that are in use.
    pub async fn hand_over_active(&self) {
        let hand_over = async |owner: Arc<Owner>| {
            let (database, nonce) = (owner.ownership().listing.id, owner.ownership().nonce()?);
            let group = self.groups.of(database).await.ok()?;
            let standby = Standby::of(&group, database, nonce).await.ok()?;
            let successor = match standby.filter(|standby| !self.members.is_starved(standby)) {
                Some(standby) => self.find_successor(&standby).await.ok().flatten(),
                None => None,
            };
            let successor = match successor {
                Some(standby) => standby,
                None => self.choose_standby(&group, None).await?,
            };
            self.hand_over(&owner, &successor, LEAVING_TIMEOUT / 2).await.ok()
        };
        if self.has_fast_failover() {
            let active =
                self.loads().into_iter().take(MOST_LEAVING).filter(|(_, load)| *load >= LEAVING_LOAD);
            // Those that are left go the way of the idle ones.
            _ = timeout(LEAVING_TIMEOUT, join_all(active.map(|(owner, _)| hand_over(owner)))).await;
        }
    }
}

/// The standby's side.
impl Node {
    /// Follows the databases that this server is invited to, until it is cancelled.
    pub async fn keep_standing_by(self: &Arc<Self>) {
        let mut tasks = JoinSet::new();
        loop {
            sleep(INVITATIONS_EVERY).await;
            while tasks.try_join_next().is_some() {}
            if self.has_fast_failover()
                && self.accepting().is_ok()
                && let Err(refusal) = self.accept_invitations(&mut tasks).await
            {
                tracing::debug!(%refusal, "could not look for databases to stand by for");
            }
        }
    }

    async fn accept_invitations(self: &Arc<Self>, tasks: &mut JoinSet<()>) -> Result<(), Refusal> {
        let key = |database| invitation(&self.members.home, &self.address, database);
        for database in key(None).following_within(&key(None), INVITATIONS_AT_ONCE).await? {
            let group = self.groups.of(database).await?;
            key(Some(database)).set(None).await?;
            let mut all = self.standbys.followed.lock();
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
            while needed_at.elapsed() < LINGER && self.accepting().is_ok() {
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
        self.standbys.followed.lock().retain(|_, other| !Arc::ptr_eq(other, &followed));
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
                let read =
                    group.leases.revoke_when_dead(lease, || (self.groups.host().is_refusing)(server.clone()));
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
        let Some(old) = key.get().await?.filter(|record| record.server == self.address) else {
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
