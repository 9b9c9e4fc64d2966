//! Finding owners for commits that nobody is folding.
//!
//! Only an owner folds, and a recovery loses what is not folded. So servers list the logs, and take over any database
//! whose first entry has stayed for longer than an owner would leave it, unless its owner proves to be alive.
//!
//! The servers of a pool share out their group's ids, so a server's part does not grow with the cluster. A group that
//! has no pool is looked after by the pool of the group before it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::first_log_entries;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::lease::Verdict;
use super::orphan_scan::give_way_to_successor;
use super::{OwnershipRecord, OwnershipState};
use crate::commit_store::groups::Group;
use crate::node::Node;
use crate::peers::members::{self, Member};
use crate::request::refusal;

const EVERY: Duration = Duration::from_secs(10);
/// An owner folds within 45 s. An entry that may be older than this is overdue, which it then is by 60 s at most.
const OVERDUE_AFTER: Duration = Duration::from_secs(50);
/// A server's share reaches to the second server after it. So an owner that dies takes no entry's age with it.
const OVERLAP: usize = 2;
/// For each group, so that a cell whose pack store hangs delays no other.
const TAKEOVERS_AT_ONCE: usize = 32;
/// A group that is slow or down holds up a round for no longer than these.
const TO_LIST: Duration = Duration::from_secs(20);
const TO_CHECK: Duration = Duration::from_secs(2);

/// The databases that this server has acquired. Others leave those to it while it is alive, even if it could not open them.
#[derive(Default)]
pub struct Acquired(Mutex<BTreeMap<DatabaseId, Instant>>);

impl Acquired {
    pub fn add(&self, database: DatabaseId) {
        self.0.lock().insert(database, Instant::now());
    }
}

/// A part of every group's ids, as the places of the two servers at its ends. It may wrap round.
#[derive(Clone, Copy)]
struct Share {
    from: u64,
    to: u64,
}

impl Share {
    const ALL: Self = Self { from: 0, to: u64::MAX };

    fn in_group(self, group: &Group) -> Vec<RangeInclusive<DatabaseId>> {
        // An id has room for 48 bits, and the high ones keep the order.
        let ids = |from: u64, to: u64| group.database_id(from >> 16)..=group.database_id(to >> 16);
        match self.from <= self.to {
            true => vec![ids(self.from, self.to)],
            false => vec![ids(self.from, u64::MAX), ids(0, self.to)],
        }
    }
}

/// One listing of a share of a group's logs.
struct Listing {
    began: Instant,
    ids: Vec<RangeInclusive<DatabaseId>>,
    /// Each log's first entry, and the last time at which that is known not to have been the first.
    entries: BTreeMap<DatabaseId, (Bytes, Option<Instant>)>,
}

impl Listing {
    async fn take(group: &Group, share: Share, last: Option<&Self>) -> Result<Self, Refusal> {
        let mut listing =
            Self { began: Instant::now(), ids: share.in_group(group), entries: BTreeMap::new() };
        for ids in listing.ids.clone() {
            for (id, entry) in first_log_entries(&*group.store, ids).await.map_err(refusal::of)? {
                let since = last.and_then(|last| match last.entries.get(&id) {
                    Some((same, since)) if *same == entry => *since,
                    _ => last.ids.iter().any(|ids| ids.contains(&id)).then_some(last.began),
                });
                listing.entries.insert(id, (entry, since));
            }
        }
        Ok(listing)
    }

    /// An entry whose age is unknown counts too, or a restart would begin the wait again.
    fn overdue(&self) -> impl Iterator<Item = DatabaseId> {
        let is_overdue = |since: &Option<Instant>| since.is_none_or(|it| it.elapsed() > OVERDUE_AFTER);
        self.entries.iter().filter(move |(_, (_, since))| is_overdue(since)).map(|(id, _)| *id)
    }
}

/// What a server remembers from one round to the next.
struct Scan<'a> {
    node: &'a Node,
    share: Share,
    listings: BTreeMap<u16, Listing>,
    /// The dates of the reports that the last round has read, by address.
    reports: HashMap<String, Timestamp>,
}

impl Scan<'_> {
    /// The databases whose logs are overdue.
    async fn round(&mut self) -> Vec<DatabaseId> {
        let (groups, share) = (self.choose_groups().await, self.share);
        self.listings.retain(|number, _| groups.iter().any(|group| group.number == *number));
        let take = |group| timeout(TO_LIST, Listing::take(group, share, self.listings.get(&group.number)));
        let taken = join_all(groups.iter().map(|group| take(&**group))).await;
        let mut overdue = Vec::new();
        for (group, listing) in groups.iter().zip(taken) {
            if let Ok(Ok(listing)) = listing {
                overdue.extend(listing.overdue());
                self.listings.insert(group.number, listing);
            } else {
                tracing::debug!(group = group.number, "could not list the logs");
            }
        }
        overdue
    }

    /// Works out this server's share, and returns its home and the groups after that which have no pool to do the same.
    async fn choose_groups(&mut self) -> Vec<Arc<Group>> {
        let (home, earlier) = (self.node.members.home.clone(), std::mem::take(&mut self.reports));
        if let Ok(next) = self.next_at_work(&home, OVERLAP, &earlier).await {
            let from = members::position(&self.node.address);
            self.share = next.map_or(Share::ALL, |to| Share { from, to });
        }
        let mut groups = self.node.groups.all();
        groups.sort_by_key(|group| group.number.wrapping_sub(home.number));
        for at in 1..groups.len() {
            if let Ok(Some(_)) = self.next_at_work(&groups[at], 1, &earlier).await {
                groups.truncate(at);
                break;
            }
        }
        groups
    }

    /// The place of the `count`th server after this one in a group's pool, of those that list logs.
    async fn next_at_work(
        &mut self,
        group: &Group,
        count: usize,
        earlier: &HashMap<String, Timestamp>,
    ) -> Result<Option<u64>, Refusal> {
        // A report that is dated ahead would pass for a recent one long after its server has died.
        let is_at_work = |Member { address, reported, .. }: &Member| {
            self.reports.insert(address.clone(), *reported);
            earlier.get(address) != Some(reported)
        };
        self.node.members.nth_after(group, &self.node.address, count, is_at_work).await
    }
}

impl Node {
    /// Scans the logs until it is cancelled. No round waits for a takeover, and no takeover for another group's.
    pub async fn keep_logs_moving(&self) {
        let (found, mut overdue) = mpsc::unbounded_channel();
        let scan = async {
            let mut scan =
                Scan { node: self, share: Share::ALL, listings: BTreeMap::new(), reports: HashMap::new() };
            loop {
                sleep(EVERY.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
                self.show_life_if_behind();
                let all = scan.round().await.into_iter().chain(self.unopened().await);
                all.filter(|id| self.owner(*id).is_none()).for_each(|id| _ = found.send(id));
            }
        };
        let open = async {
            let (mut under_way, mut places) = (BTreeSet::new(), BTreeMap::new());
            let mut takeovers = FuturesUnordered::<BoxFuture<DatabaseId>>::new();
            loop {
                tokio::select! {
                    biased;
                    Some(id) = takeovers.next() => { under_way.remove(&id); }
                    Some(id) = overdue.recv() => if under_way.insert(id) {
                        let new = || Arc::new(Semaphore::new(TAKEOVERS_AT_ONCE));
                        let places = places.entry(self.groups.number_of(id)).or_insert_with(new).clone();
                        takeovers.push(self.see_to(id, places).boxed());
                    },
                }
            }
        };
        tokio::join!(scan, open);
    }

    /// Renews the leases of idle databases that can't be folded just now, since others are about to look at those.
    fn show_life_if_behind(&self) {
        let owners = self.owners.serving();
        let behind =
            owners.iter().filter(|it| it.history().checkpoints().recovery_lag() > OVERDUE_AFTER - 2 * EVERY);
        behind.for_each(|owner| owner.lease().note_watcher());
    }

    async fn see_to(&self, database: DatabaseId, places: Arc<Semaphore>) -> DatabaseId {
        let _place = places.acquire().await;
        if let Err(refusal) = Box::pin(self.open_unless_owned(database)).await {
            tracing::debug!(%database, %refusal, "could not find an owner for commits that are not folded");
        }
        database
    }

    /// The acquired databases that have commits in their logs and no owner here. It forgets those that it need not open.
    async fn unopened(&self) -> Vec<DatabaseId> {
        let mut acquired = self.acquired.0.lock().clone();
        acquired.retain(|id, at| at.elapsed() > EVERY && self.owner(*id).is_none());
        let check = async |(id, at): (DatabaseId, Instant)| {
            let group = self.groups.of(id).await.ok()?;
            let state = OwnershipRecord::key(&group, id).get().await.ok()?.map(|it| it.state);
            if state.is_some_and(|it| is_own(&group, &it)) && self.archive.has_unfolded(id).await.ok()? {
                return Some(id);
            }
            let mut acquired = self.acquired.0.lock();
            if acquired.get(&id) == Some(&at) && self.owner(id).is_none() {
                acquired.remove(&id);
            }
            None
        };
        let checks: Vec<_> = acquired.into_iter().map(|entry| check(entry).boxed()).collect();
        let checked = stream::iter(checks).buffer_unordered(TAKEOVERS_AT_ONCE).take_until(sleep(TO_CHECK));
        checked.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    async fn open_unless_owned(&self, database: DatabaseId) -> Result<(), Refusal> {
        let group = self.groups.of(database).await?;
        let Some(ownership) = OwnershipRecord::key(&group, database).get().await? else { return Ok(()) };
        match &ownership.state {
            // An owner that is alive is not asked for anything.
            OwnershipState::Held { server, home, lease, .. } if !is_own(&group, &ownership.state) => {
                if self.is_left_to_last_owner(*home, server, database).await
                    || self.judge(&group, *lease, server, std::slice::from_ref(server)).await?
                        != Verdict::Over
                {
                    return Ok(());
                }
            }
            OwnershipState::Held { .. } | OwnershipState::Vacant { .. } => {
                give_way_to_successor(&ownership.state).await
            }
            OwnershipState::Discarding(_) => return self.settle_drop(&group, ownership).await.map(drop),
            _ => return Ok(()),
        }
        self.adopt(&group, &ownership, Vec::new()).await
    }
}

fn is_own(group: &Group, state: &OwnershipState) -> bool {
    matches!(state, OwnershipState::Held { lease, .. } if group.leases.own().is_some_and(|own| own.id == *lease))
}
