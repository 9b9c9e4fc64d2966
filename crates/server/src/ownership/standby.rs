//! Standbys: servers that follow a database, so that it can fail over or be moved without a cold start.
//!
//! An owner appoints one by writing the database's standby record, and sends it an invitation. The standby answers by raising
//! a counter in the record. All of this is advice. A standby becomes the owner in the same way as any other server, by writing
//! the ownership record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Feed, Follower, Pace, Preloaded, await_followers, in_spare_time};
use pagefold_protocol::Refusal;
use pagefold_store::unhurried_if;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{OwnershipRecord, OwnershipState, Planner};
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::ownership::owner_table::OwnerTable;
use crate::peers::heartbeat::Follows;

const FOLLOW_EVERY: Duration = Duration::from_millis(200);
/// A light standby reads the log this seldom. In between it only looks whether its owner is waiting to publish a layer.
const FOLLOW_LIGHTLY_EVERY: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A successor that has just become warm is about to take over, so for a while it follows more closely.
const FOLLOW_CLOSELY_EVERY: Duration = Duration::from_millis(15);
const FOLLOW_CLOSELY_FOR: Duration = Duration::from_millis(700);
/// How often a successor raises its counter, and how often any other standby looks whether it is still wanted.
pub(super) const BEAT_EVERY: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// A successor whose counter stands still for this long is given up.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(4);
/// A standby whose owner has let go waits this long for a client to bring the database to it.
const LINGER: Duration = Duration::from_secs(5);
const SAME_OWNER_FOR: Duration = Duration::from_secs(30);

/// How a standby is to follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    /// At a read or so a second, and with its first copy of the packs made slowly.
    Light,
    /// So that little is left to replay. It also watches the owner's lease.
    Close,
    /// The owner is waiting to hand the database over.
    Succeed,
}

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

    /// Sets or removes the record, unless the ownership has ended. Its next owner would not notice.
    pub(super) async fn replace(
        group: &Group,
        ownership: &OwnershipRecord,
        new: Option<&Self>,
    ) -> Result<(), Refusal> {
        let (key, owned) =
            (Self::key(group, ownership.listing.id), OwnershipRecord::key(group, ownership.listing.id));
        loop {
            let swaps =
                [key.change(key.get().await?.as_ref(), new), owned.change(Some(ownership), Some(ownership))];
            if group.records.swap_all(&swaps).await? {
                return Ok(());
            } else if owned.get().await?.as_ref() != Some(ownership) {
                return Err(Refusal::NotOwner);
            }
        }
    }
}

/// The databases that this server follows.
pub struct Standbys {
    planner: Arc<Planner>,
    owners: Arc<OwnerTable>,
    archive: Arc<Archive>,
    pace: Pace,
    followed: Mutex<BTreeMap<DatabaseId, Arc<Followed>>>,
    promotions: AtomicU64,
}

struct Followed {
    /// Locked while it is following.
    follower: tokio::sync::Mutex<Option<Follower>>,
    feed: Feed,
    /// A standby holds a clone of the first, and a relay of the second. Whichever has the follower's lock follows for both.
    as_standby: Arc<()>,
    as_relay: Arc<()>,
    pace: Arc<Pace>,
    /// Set by each invitation.
    duty: watch::Sender<Duty>,
    /// Whether it has caught up since its last invitation.
    is_warm: AtomicBool,
    /// Whether it has once had as much of the database in memory as it is going to read there unasked.
    is_preloaded: AtomicBool,
    /// Set by an invitation to succeed, until it begins to check its copies.
    is_summoned: AtomicBool,
    is_promoted: AtomicBool,
    /// These wake several tasks, which a `watch` would do in an order that no seed replays.
    promotion: Notify,
    invitation: Notify,
    /// Has the standby beat at once.
    news: Notify,
}

impl Followed {
    fn is_relayed(&self) -> bool {
        Arc::strong_count(&self.as_relay) > 1
    }

    fn is_standby(&self) -> bool {
        Arc::strong_count(&self.as_standby) > 1
    }

    fn is_in_use(&self) -> bool {
        self.is_relayed() || self.is_standby()
    }

    async fn promoted(&self) {
        let promotion = self.promotion.notified();
        if !self.is_promoted.load(SeqCst) {
            promotion.await;
        }
    }
}

/// A relay's hold on a database's follower, which is also the standby's if this server is that.
pub struct Following {
    standbys: Arc<Standbys>,
    database: DatabaseId,
    followed: Arc<Followed>,
    hold: Option<Arc<()>>,
}

impl Following {
    pub fn is_warm(&self) -> bool {
        self.followed.is_warm.load(Relaxed)
    }

    pub fn is_preloaded(&self) -> bool {
        self.followed.is_preloaded.load(Relaxed)
    }

    pub fn feed(&self) -> &Feed {
        &self.followed.feed
    }

    /// Follows until a takeover wants the follower.
    pub async fn until_promoted(&self) {
        tokio::select! {
            biased;
            () = self.followed.promoted() => {}
            () = self.standbys.keep_following(self.database, &self.followed) => {}
        }
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.hold = None;
        self.standbys.forget(self.database);
    }
}

/// What a standby finds when it looks at the records.
#[derive(PartialEq)]
enum Outlook {
    Wanted,
    Dismissed,
    /// The owner has left the database to this server.
    Due,
}

/// An owner's watch on its successor's counter.
pub(super) struct Beats {
    count: u64,
    changed: Instant,
}

impl Beats {
    pub fn new() -> Self {
        Self { count: 0, changed: Instant::now() }
    }

    pub fn go_on(&mut self, count: u64) -> bool {
        if count != self.count {
            *self = Self { count, changed: Instant::now() };
        }
        self.changed.elapsed() < SILENCE_LIMIT
    }
}

impl Standbys {
    pub fn new(planner: Arc<Planner>, owners: Arc<OwnerTable>, archive: Arc<Archive>) -> Self {
        let (pace, followed, promotions) = Default::default();
        Self { planner, owners, archive, pace, followed, promotions }
    }

    /// Stops following a database, and returns what has been read of it.
    pub async fn promote(&self, database: DatabaseId) -> Option<Follower> {
        let followed = self.followed.lock().remove(&database)?;
        followed.is_promoted.store(true, SeqCst);
        followed.promotion.notify_waiters();
        self.promotions.fetch_add(1, Relaxed);
        followed.follower.lock().await.take()
    }

    /// Lets go of a database that [`Self::stand_by`] has kept for a takeover, unless it is still followed.
    pub fn forget(&self, database: DatabaseId) {
        self.followed.lock().retain(|id, it| *id != database || it.is_in_use());
    }

    /// Has a successor look at once whether its turn has come, since a relay has been sent to it.
    pub fn hear_call(&self, database: DatabaseId) {
        let followed = self.followed.lock().get(&database).cloned();
        followed.filter(|it| *it.duty.borrow() == Duty::Succeed).inspect(|it| it.news.notify_one());
    }

    /// The databases that this server follows, and whether it is warm for each.
    pub fn follows(&self) -> Follows {
        self.followed.lock().iter().map(|(id, it)| (*id, it.is_warm.load(Relaxed))).collect()
    }

    /// How many it has taken over after following them.
    pub fn promotions(&self) -> u64 {
        self.promotions.load(Relaxed)
    }

    /// Follows a database until this server is promoted or dismissed, or only changes its duty if it does so already.
    /// If it is now to take the database over, it names the owner that has failed, if one has.
    pub async fn stand_by(&self, database: DatabaseId, duty: Duty) -> Option<Vec<String>> {
        let group = self.planner.groups.of(database).await.ok()?;
        let ((followed, at_work), mut last_record) = (self.accept(database, duty)?, None);
        let due = tokio::select! {
            biased;
            () = followed.promoted() => None,
            is_due = self.keep_answering(&group, database, &followed, &mut last_record) => is_due.then(Vec::new),
            () = self.keep_following(database, &followed) => None,
            owner = self.outlive_owner(&group, database, &followed) => Some(vec![owner]),
        };
        if due.is_none() {
            drop(at_work);
            self.forget(database);
            if last_record.is_some() {
                // If it is left, the next owner to want a standby replaces it.
                _ = Standby::key(&group, database).swap(last_record.as_ref(), None).await;
            }
        }
        due
    }

    /// Follows a database closely, for as long as [`Following::until_promoted`] runs.
    pub fn follow_as_relay(self: &Arc<Self>, database: DatabaseId) -> Following {
        let mut all = self.followed.lock();
        let followed = all.entry(database).or_insert_with(|| self.begin(database, Duty::Light)).clone();
        let hold = Some(followed.as_relay.clone());
        // A light standby is not to sleep on.
        followed.invitation.notify_waiters();
        Following { standbys: self.clone(), database, followed, hold }
    }

    fn begin(&self, database: DatabaseId, duty: Duty) -> Arc<Followed> {
        let (pace, (as_standby, as_relay, is_warm, is_summoned, is_promoted, promotion, invitation, news)) =
            (Arc::new(self.pace.sibling()), Default::default());
        let follower = Follower::new(&self.archive, database).at_pace(pace.clone());
        Arc::new(Followed {
            feed: follower.feed(),
            follower: Some(follower).into(),
            as_standby,
            as_relay,
            pace,
            duty: watch::Sender::new(duty),
            is_warm,
            is_preloaded: false.into(),
            is_summoned,
            is_promoted,
            promotion,
            invitation,
            news,
        })
    }

    /// Notes an invitation. If it is the first, the caller is to follow, and to keep the hold for as long as it does.
    fn accept(&self, database: DatabaseId, duty: Duty) -> Option<(Arc<Followed>, Arc<()>)> {
        let mut all = self.followed.lock();
        let followed = all.entry(database).or_insert_with(|| self.begin(database, duty));
        followed.is_summoned.fetch_or(duty == Duty::Succeed, Relaxed);
        followed.is_warm.fetch_and(duty != Duty::Succeed, Relaxed);
        followed.duty.send_replace(duty);
        followed.invitation.notify_waiters();
        followed.news.notify_one();
        (Arc::strong_count(&followed.as_standby) == 1)
            .then(|| (followed.clone(), followed.as_standby.clone()))
    }

    async fn keep_following(&self, database: DatabaseId, followed: &Followed) {
        let mut follower = followed.follower.lock().await;
        let mut closely_until = Instant::now();
        while let Some(follower) = follower.as_mut() {
            let invitation = followed.invitation.notified();
            let least = if followed.is_relayed() { Duty::Close } else { Duty::Light };
            let duty = least.max(*followed.duty.borrow());
            followed.pace.set_leisurely(duty == Duty::Light);
            if followed.is_summoned.swap(false, Relaxed) {
                follower.check_copies();
            }
            // Each relay would read every page that a batch has changed, though few of those are wanted again.
            let only_relays = followed.is_preloaded.load(Relaxed) && !followed.is_standby();
            follower.set_builds_written(!(only_relays && follower.is_large()));
            let is_routine = duty != Duty::Succeed && followed.is_warm.load(Relaxed);
            match unhurried_if(is_routine, follower.step()).await {
                Ok(_) if followed.is_summoned.load(Relaxed) => {}
                Ok(true) if !followed.is_warm.swap(true, Relaxed) => {
                    closely_until = Instant::now() + FOLLOW_CLOSELY_FOR;
                    followed.news.notify_one();
                    self.owners.news.notify_one();
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%database, %error, "a standby will try again to catch up"),
            }
            if duty == Duty::Close && followed.is_warm.load(Relaxed) {
                // A new relay waits for all of it. What fails is tried again after the next step.
                let is_awaited = followed.is_relayed() && !followed.is_preloaded.load(Relaxed);
                let preload = async {
                    while follower.preload().await? == Preloaded::Part {
                        if !is_awaited {
                            return Ok(false);
                        }
                    }
                    Ok::<_, pagefold_history::Error>(true)
                };
                match timeout(FOLLOW_EVERY, preload).await {
                    Ok(Ok(true)) => followed.is_preloaded.store(true, Relaxed),
                    Err(_) if is_awaited => continue,
                    _ => {}
                }
            }
            // A relay leaves its cores to its clients, unless it is next in line and would then have to hash from the packs.
            if duty > least || duty == Duty::Close && followed.is_standby() && follower.is_large() {
                _ = timeout(FOLLOW_EVERY, in_spare_time(Arc::new(|| 0.0), follower.prove())).await;
            }
            let pause = match duty {
                Duty::Light => FOLLOW_LIGHTLY_EVERY,
                Duty::Succeed if Instant::now() < closely_until => FOLLOW_CLOSELY_EVERY,
                Duty::Close | Duty::Succeed => FOLLOW_EVERY,
            };
            _ = timeout(pause, invitation).await;
        }
    }

    /// Wakes the light standbys whose owners are waiting for them, until it is cancelled. That takes one read in each group.
    pub async fn keep_looking(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            let mut by_group = BTreeMap::<_, Vec<_>>::new();
            for (id, followed) in self.followed.lock().iter() {
                if *followed.duty.borrow() == Duty::Light && !followed.is_relayed() {
                    by_group.entry(self.planner.groups.number_of(*id)).or_default().push(*id);
                }
            }
            let look = async |(number, ids): (u16, Vec<DatabaseId>)| {
                let group = self.planner.groups.numbered(number)?;
                let awaited = timeout(LOOK_EVERY, await_followers(&*group.store, &ids)).await.ok()?.ok()?;
                for (id, _) in ids.iter().zip(awaited).filter(|(_, is_awaited)| *is_awaited) {
                    self.followed.lock().get(id).inspect(|it| it.invitation.notify_waiters());
                }
                Some(())
            };
            join_all(by_group.into_iter().map(look)).await;
        }
    }

    /// Returns the address of a database's owner once its lease is over. The standby of a busy database revokes that as soon as
    /// is safe, if the owner dies. Any other waits to hear of it from this server's other work.
    async fn outlive_owner(&self, group: &Group, database: DatabaseId, followed: &Followed) -> String {
        let mut duties = followed.duty.subscribe();
        loop {
            if let Ok(Some(OwnershipRecord { state: OwnershipState::Held { server, lease, .. }, .. })) =
                OwnershipRecord::key(group, database).get().await
            {
                let read = async {
                    _ = duties.wait_for(|duty| *duty > Duty::Light).await;
                    let is_refusing = || (self.planner.groups.host().is_refusing)(server.clone());
                    group.leases.revoke_when_dead(lease, is_refusing).await
                };
                tokio::select! {
                    biased;
                    () = group.leases.until_known_to_be_over(lease) => return server,
                    outcome = read => if outcome.is_ok() { return server },
                    // The ownership record may pass to another owner while that lease goes on.
                    () = sleep(SAME_OWNER_FOR) => continue,
                }
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    /// Keeps the record current for as long as this server is wanted. True if it is then to take over.
    async fn keep_answering(
        &self,
        group: &Group,
        database: DatabaseId,
        followed: &Followed,
        last_record: &mut Option<Standby>,
    ) -> bool {
        let is_watched = || *followed.duty.borrow() == Duty::Succeed;
        let mut dismissed_at = None::<Instant>;
        while dismissed_at.is_none_or(|at| at.elapsed() < LINGER) && self.owners.accepting().is_ok() {
            let is_settled =
                last_record.as_ref().is_some_and(|it| it.is_warm == followed.is_warm.load(Relaxed));
            let is_quiet = is_settled && !is_watched() && dismissed_at.is_none();
            if timeout(if is_quiet { CHECK_EVERY } else { BEAT_EVERY }, followed.news.notified())
                .await
                .is_ok()
            {
                *last_record = None;
            }
            let is_routine = is_quiet && last_record.is_some();
            let answer =
                self.answer(group, database, followed.is_warm.load(Relaxed), is_watched(), last_record);
            match unhurried_if(is_routine, answer).await {
                Ok(Outlook::Due) => return true,
                Ok(Outlook::Dismissed) => _ = dismissed_at.get_or_insert_with(Instant::now),
                // While the store is away, a takeover is as likely as it will ever be.
                Ok(Outlook::Wanted) | Err(_) => dismissed_at = None,
            }
        }
        false
    }

    /// Raises the record's counter if that `is_watched`, or there is news.
    async fn answer(
        &self,
        group: &Group,
        database: DatabaseId,
        is_warm: bool,
        is_watched: bool,
        last_record: &mut Option<Standby>,
    ) -> Result<Outlook, Refusal> {
        let (key, address) = (Standby::key(group, database), &self.planner.address);
        let Some(old) = key.get().await?.filter(|record| record.server == *address) else {
            return Ok(Outlook::Dismissed);
        };
        let new = Standby { beats: old.beats + 1, is_warm, ..old.clone() };
        if !is_watched && old.beats > 0 && old.is_warm == is_warm {
            *last_record = Some(old.clone());
        } else if key.swap(Some(&old), Some(&new)).await? {
            *last_record = Some(new);
        }
        // So that a takeover finds these ready.
        group.leases.take().await?;
        group.log();
        Ok(match OwnershipRecord::key(group, database).get().await?.map(|it| it.state) {
            Some(OwnershipState::Held { nonce, .. }) if nonce == old.nonce => Outlook::Wanted,
            Some(OwnershipState::Vacant { successor: Some(successor) }) if successor == *address => {
                Outlook::Due
            }
            _ => Outlook::Dismissed,
        })
    }
}
