//! Finding and acquiring a database. Servers send each other no messages: a client carries the news
//! that an owner is unwell, and the commit store settles who comes next.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, maybe_done};
use pagefold_access::Access;
use pagefold_format::{DatabaseId, PageSet, Timestamp};
use pagefold_history::{Approach, DatabaseLabel, Dropped, Error, Folder, Follower, History};
use pagefold_protocol::admin::{Destination, Listing, Manage};
use pagefold_protocol::recovery::State;
use pagefold_protocol::{Answer, Refusal};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::lease::Verdict;
use super::standby::Standby;
use super::{Arrival, LeaseId, release_requests};
use crate::access::authorization::{Requester, allow};
use crate::access::chores::{AwaitingTakeover, is_plain_search};
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::demand::Tracker;
use crate::provenance::newcomers::Newcomer;
use crate::recovery::{Suspensions, end_of_watermarks};
use crate::region::KeptTies;
use crate::request::{Profile, refusal};

/// How often to look at an ownership record again after losing a race for it.
const RACES: usize = 3;
/// Clients stop waiting for a takeover that is as slow as this, and come back in their own time.
const SLOW_TAKEOVER: Duration = Duration::from_secs(1);
/// While etcd elects a leader, clients suspect every server. A question that has waited this long for an owner's lease to end
/// must not keep the database from its standby. If that one has failed too, the client says so again.
const SUSPICION_LASTS: Duration = Duration::from_millis(100);
const TO_ASK_ABOUT_OWNER: Duration = Duration::from_secs(1);
const TO_ASK_PACK_STORE: Duration = Duration::from_millis(500);

/// The record of who owns a database. It exists for as long as the database does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnershipRecord {
    pub listing: Listing,
    #[serde(rename = "title")]
    pub state: OwnershipState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnershipState {
    /// Nobody's, though its last owner may have suggested a successor.
    Vacant {
        #[serde(rename = "heir")]
        successor: Option<String>,
    },
    /// This server's, for as long as the lease exists.
    Held {
        server: String,
        /// The group in which it reports.
        home: u16,
        lease: LeaseId,
        /// Random for each takeover, so that a write delayed from an earlier one cannot match this ownership record.
        #[serde(rename = "claim")]
        nonce: u64,
    },
    /// On its way out.
    Dropping,
    /// Being made. Whoever has its name may treat it as vacant. If it never gets one, it is dropped.
    Unnamed,
    /// Gone at this time. Its packs are looked for once more, since a put may have been on its way.
    Dropped(Timestamp),
    /// Dropped in a way that can be undone. The catalog and the pack store may not know yet.
    Discarding(Dropped),
    /// The same, once they do.
    Discarded(Dropped),
    /// Being made from a checkpoint. It stays so until a recovery completes it.
    Recovering,
}

impl OwnershipState {
    pub fn as_listed(&self) -> State {
        match self {
            Self::Vacant { .. } | Self::Held { .. } => State::Live,
            Self::Unnamed => State::Unnamed,
            Self::Dropping | Self::Dropped(_) => State::Destroyed,
            Self::Discarding(Dropped { at, until }) | Self::Discarded(Dropped { at, until }) => {
                State::Dropped { at: *at, until: until.unwrap_or(*at) }
            }
            Self::Recovering => State::Recovering,
        }
    }
}

/// What a database's checkpoints say of it.
pub fn label(listing: &Listing) -> DatabaseLabel {
    DatabaseLabel { name: listing.name.to_string(), created: listing.created }
}

impl OwnershipRecord {
    pub fn key(group: &Group, database: DatabaseId) -> Key<'_, Self> {
        Key::new(&group.records, format!("deed/{database}"))
    }

    pub async fn is_any_in(group: &Group) -> Result<bool, Refusal> {
        Ok(!Key::<Self>::new(&group.records, "deed/".into()).keys_within(1).await?.is_empty())
    }

    /// That of an id whose group this cluster may not have.
    pub async fn of(groups: &Groups, database: DatabaseId) -> Result<Option<Self>, Refusal> {
        match groups.of(database).await {
            Err(Refusal::NoDatabase) => Ok(None),
            group => Self::key(&*group?, database).get().await,
        }
    }

    /// The nonce under which it is held, if it is.
    pub fn nonce(&self) -> Option<u64> {
        match self.state {
            OwnershipState::Held { nonce, .. } => Some(nonce),
            _ => None,
        }
    }

    pub fn label(&self) -> DatabaseLabel {
        label(&self.listing)
    }

    pub fn with(&self, state: OwnershipState) -> Self {
        Self { listing: self.listing.clone(), state }
    }
}

impl Node {
    /// Where a client should go for a database. If it has no live owner, this finds it one. `access` is that of
    /// the client that names the suspects. Without one, an owner is replaced only if it has stopped renewing its lease.
    pub async fn route(
        &self,
        database: DatabaseId,
        mut suspects: Vec<String>,
        chosen: bool,
        access: impl Into<Option<Access>>,
    ) -> Result<Destination, Refusal> {
        let access = access.into();
        let group = self.groups.of(database).await?;
        // A server that is leaving still shows the way to the databases that it has handed over.
        let is_leaving = self.owners.accepting().is_err();
        suspects.extend(is_leaving.then(|| self.address.clone()));
        if self.handovers.takeovers.is_under_way(database) {
            // All of a database's clients come at once, and what they would read must not delay its takeover.
            let _waiting = AwaitingTakeover::in_group(group.number)?;
            self.handovers.takeovers.share(database, async { Ok(false) }).await?;
        }
        for _ in 0..RACES {
            if self.owner(database).is_some_and(|owner| owner.lease().check().is_ok())
                || self.quarantine.get(database).is_some()
            {
                return Ok(Destination::Owner(self.address.clone()));
            }
            let key = OwnershipRecord::key(&group, database);
            let ownership = match !chosen && is_plain_search() {
                true => group.lookups.pace(key.get()).await,
                false => key.get().await,
            };
            let ownership = ownership?.ok_or(Refusal::NoDatabase)?;
            let successor = match &ownership.state {
                OwnershipState::Dropping => {
                    return self.finish_drop(&ownership.listing).await.and(Err(Refusal::NoDatabase));
                }
                OwnershipState::Dropped(_) | OwnershipState::Discarding(_) | OwnershipState::Discarded(_) => {
                    return Err(Refusal::NoDatabase);
                }
                OwnershipState::Recovering => {
                    return Err(Refusal::Later(
                        "the database is being recovered; see `pagefold recover`".into(),
                    ));
                }
                OwnershipState::Unnamed => None,
                OwnershipState::Vacant { successor } => {
                    successor.clone().filter(|successor| !suspects.contains(successor))
                }
                OwnershipState::Held { lease, .. } if self.may_keep(&group, *lease).await? => {
                    Some(self.address.clone())
                }
                OwnershipState::Held { server, home, lease, nonce } => {
                    if suspects.contains(server) && self.is_coming_back(*home, server, database).await {
                        return Err(Refusal::Later(format!(
                            "the database's owner, {server}, is starting again"
                        )));
                    }
                    let mut standby = pin!(maybe_done(Standby::of(&group, database, *nonce)));
                    let early = OptionFuture::from(
                        (!chosen && suspects.contains(server)).then_some(standby.as_mut()),
                    );
                    let asked = Instant::now();
                    let verdict =
                        self.judge(&group, *lease, server, &suspects).map(|it| (it, asked.elapsed()));
                    let ((verdict, took), _) = futures::join!(verdict, early);
                    if took > SUSPICION_LASTS {
                        suspects.retain(|it| it == server || is_leaving && *it == self.address);
                    }
                    match verdict? {
                        Verdict::Over => {}
                        Verdict::Unused
                            if let Some(access) = access
                                && self.could_another_open(&group, database, *nonce).await?
                                && release_requests::admit(
                                    &group,
                                    &ownership,
                                    access,
                                    self.archive.trusted_clock().date(),
                                )
                                .await?
                                && self
                                    .handovers
                                    .release_requests
                                    .share((database, *nonce), release_requests::ask(&group, &ownership))
                                    .await? =>
                        {
                            continue;
                        }
                        Verdict::Unused | Verdict::InUse => return Ok(Destination::Owner(server.clone())),
                    }
                    OptionFuture::from((!chosen).then_some(standby.as_mut())).await;
                    let standby = standby.take_output().transpose()?.flatten();
                    let is_back = self.is_back(*home, server, database, suspects.contains(server)).await;
                    suspects.push(server.clone());
                    // After a restart of both, the standby has followed nothing.
                    let is_fit = |it: &String| {
                        !suspects.contains(it) && (!is_back || self.members.may_follow(it, database))
                    };
                    match standby {
                        Some(it) if is_fit(&it) || self.is_needed(&it, database).await => Some(it),
                        _ => is_back.then(|| server.clone()),
                    }
                }
            };
            let candidate = match successor {
                _ if chosen => None,
                None => self.planner.choose_owner(database, &suspects).await,
                successor => successor,
            };
            if let Some(other) = candidate.filter(|candidate| *candidate != self.address) {
                return Ok(Destination::Candidate(other));
            }
            let waiting = AwaitingTakeover::in_group(group.number)?;
            let takeover = waiting.lead(Box::pin(self.take_over(&group, ownership)));
            if self.handovers.takeovers.share(database, takeover).await? {
                return Ok(Destination::Owner(self.address.clone()));
            }
        }
        Err(Refusal::Later("servers are racing for the database".into()))
    }

    /// Returns once this server is not in the middle of taking a database over, or of releasing it.
    pub async fn await_takeover(&self, database: DatabaseId) {
        if self.handovers.takeovers.is_under_way(database) {
            _ = self.handovers.takeovers.share(database, async { Ok(false) }).await;
        }
    }

    /// Whether a database's owner went down along with this server, which has only just started again. The first to start
    /// after a power cut must not take everything.
    async fn is_coming_back(&self, home: u16, owner: &str, database: DatabaseId) -> bool {
        match self.groups.numbered(home).filter(|_| owner != self.address) {
            Some(home) => {
                timeout(TO_ASK_ABOUT_OWNER, self.members.went_down_together(&home, owner, database)).await
                    == Ok(true)
            }
            None => false,
        }
    }

    /// Whether, just after a power cut, a database is to stay with another server that had it before.
    pub(super) async fn is_left_to_last_owner(&self, home: u16, owner: &str, database: DatabaseId) -> bool {
        owner != self.address
            && self.members.recent_outage().is_some()
            && (self.is_coming_back(home, owner, database).await
                || self.is_back(home, owner, database, false).await)
    }

    /// Whether a database's last owner is running again. It still has the packs on its disk, and the plan had put it there.
    async fn is_back(&self, home: u16, owner: &str, database: DatabaseId, is_suspected: bool) -> bool {
        // After a power cut, clients still suspect the servers that have started a moment ago.
        let is_in_doubt =
            is_suspected && (self.members.recent_outage().is_none() || self.owners.accepting().is_err());
        let Some(home) = self.groups.numbered(home).filter(|_| !is_in_doubt) else { return false };
        let report = self.members.reports_without(&home, owner, database);
        // Another group that is down must not hold the database up.
        owner == self.address || timeout(TO_ASK_ABOUT_OWNER, report).await == Ok(Ok(true))
    }

    /// An owner that has no requests may only be waiting for the pack store. If that is down for all, it keeps its database.
    async fn could_another_open(
        &self,
        group: &Group,
        database: DatabaseId,
        nonce: u64,
    ) -> Result<bool, Refusal> {
        Ok(Standby::of(group, database, nonce).await?.is_some() || self.reaches_packs_of(database).await)
    }

    async fn reaches_packs_of(&self, database: DatabaseId) -> bool {
        let list = timeout(TO_ASK_PACK_STORE, Folder::list(self.archive.pack_store(), database));
        matches!(list.await, Ok(Ok(_)))
    }

    /// Whether a database's standby must not be passed over, though it may be slow. While the pack store is down, a server that
    /// has followed nothing would win the database and never open it.
    async fn is_needed(&self, standby: &str, database: DatabaseId) -> bool {
        standby != self.address
            && !self.standbys.follows().iter().any(|(id, _)| *id == database)
            && !self.reaches_packs_of(database).await
            && matches!(
                timeout(TO_ASK_ABOUT_OWNER, self.planner.find_successor(standby)).await,
                Ok(Ok(Some(_)))
            )
    }

    /// Takes over a database that nobody has asked for, unless its owner is alive or its standby [is needed](Self::is_needed).
    pub(super) async fn adopt(
        &self,
        group: &Group,
        ownership: &OwnershipRecord,
        suspects: Vec<String>,
    ) -> Result<(), Refusal> {
        let database = ownership.listing.id;
        if let Some(nonce) = ownership.nonce()
            && let Some(standby) = Standby::of(group, database, nonce).await?
            && self.is_needed(&standby, database).await
        {
            return Ok(());
        }
        self.route(database, suspects, true, Access::Admin).await.map(drop)
    }

    /// How `holder`'s lease stands. If there is reason to doubt it, this watches it until that is clear.
    pub(super) async fn judge(
        &self,
        group: &Group,
        lease: LeaseId,
        holder: &String,
        suspects: &[String],
    ) -> Result<Verdict, Refusal> {
        let is_refusing = || (self.groups.host().is_refusing)(holder.clone());
        let is_over = if *holder == self.address || group.records.is_exclusive() {
            // Under our own address and another lease, it was ours before a restart. So it was in a store that nobody
            // else can open, or else its holder has the original of which this is a copy.
            group.leases.outlive_own(lease).await?
        } else if !suspects.contains(holder) {
            group.leases.is_over(lease).await?
        } else {
            return group.leases.judge(lease, is_refusing()).await;
        };
        Ok(if is_over { Verdict::Over } else { Verdict::InUse })
    }

    /// Whether `lease` is this server's, and still stands.
    async fn may_keep(&self, group: &Group, lease: LeaseId) -> Result<bool, Refusal> {
        Ok(group.leases.own().is_some_and(|own| own.id == lease) && !group.leases.is_over(lease).await?)
    }

    /// Takes an ownership record that is vacant, or whose lease is over or is ours. Says whether it won.
    async fn take_over(&self, group: &Group, old: OwnershipRecord) -> Result<bool, Refusal> {
        let (listing, began) = (old.listing.clone(), Instant::now());
        let outcome =
            AssertUnwindSafe(self.acquire_ownership(group, old)).catch_unwind().await.unwrap_or_else(|_| {
                self.owners.note_panic(listing.id);
                Err(Refusal::Later("opening the database met a bug, which the server's log describes".into()))
            });
        match &outcome {
            Err(refusal) => self.handovers.failures.note(&listing, refusal, began.elapsed()),
            Ok(true) if self.handovers.failures.forget(listing.id) || began.elapsed() > SLOW_TAKEOVER => {
                group.leases.own().inspect(|lease| lease.excuse());
            }
            Ok(_) => {}
        }
        outcome
    }

    async fn acquire_ownership(&self, group: &Group, old: OwnershipRecord) -> Result<bool, Refusal> {
        let database = old.listing.id;
        if self.owner(database).is_some_and(|owner| owner.ownership() == &old && !owner.lease().is_lost()) {
            return Ok(true);
        }
        self.owners.accepting()?;
        let (lease, key) = (group.leases.take().await?, OwnershipRecord::key(group, database));
        lease.note_use();
        let (server, home) = (self.address.clone(), self.members.home.number);
        let ownership =
            old.with(OwnershipState::Held { server, home, lease: lease.id, nonce: fastrand::u64(..) });
        self.acquired.add(database);
        let mut swaps = vec![key.change(Some(&old), Some(&ownership))];
        if let OwnershipState::Held { lease: last, .. } = old.state {
            swaps.extend((last != lease.id).then(|| group.leases.if_over(last)));
        }
        let approach = timeout(SLOW_TAKEOVER, Approach::to(&self.archive, database));
        let (is_won, approach) = futures::join!(group.records.swap_all(&swaps), approach);
        if !is_won? {
            return Ok(false);
        }
        // Not before the swap: `old` may have been read just before another takeover of ours succeeded.
        let remembered = self.owners.evict(database);
        let began = Instant::now();
        let approach = approach.ok().and_then(Result::ok);
        let (history, free) = match self.open_history(&ownership, &old.state, approach).await? {
            Ok(opened) => opened,
            Err(refusal) => {
                self.quarantine.add(ownership, lease, refusal, began);
                return Ok(true);
            }
        };
        self.quarantine.remove(database);
        Newcomer::new(&self.groups, &self.heartbeat.cache).spare(&ownership.listing, &history);
        let (head, epoch) = (history.head().version, history.epoch());
        let was_handed_over = matches!(old.state, OwnershipState::Vacant { successor: Some(_) });
        let owner = Owner::new(
            ownership.clone(),
            history,
            Arc::unwrap_or_clone(free),
            lease,
            group.log(),
            self.turns,
        );
        let confirm = async {
            if let Some(remembered) = remembered.filter(|remembered| head < *remembered) {
                return Err(refusal::damaged(format!(
                    "the commit store has gone back from version {remembered} of {} to {head}, so this server \
                     will not serve it; see docs/repairs.md on recovering a lost majority",
                    ownership.listing.name
                )));
            }
            let (current, (), marked, region) = futures::try_join!(
                key.get(),
                Suspensions::of(self).heed_suspensions(group, &owner),
                end_of_watermarks(group),
                self.region.read(group)
            )?;
            // Had we been paused since the swap, our epoch could be newer than the rightful owner's. We
            // would then commit behind its back while it answered reads under a good lease.
            if current.as_ref() != Some(&ownership) {
                return Ok(false);
            }
            // A new database must not need the pack store.
            if head.0 > 0 {
                Box::pin(KeptTies::of(self).look_for_ties(group.number)).await?;
            }
            let watermarks =
                async { owner.history().checkpoints().go_on_after(marked).await.map_err(refusal::of) };
            if let ((), false) = futures::try_join!(watermarks, self.region.prepare(region, &owner))? {
                return Ok(false);
            }
            if owner.history().is_dropped() {
                // The drop has been undone.
                owner.history().set_dropped(None).await.map_err(refusal::of)?;
            }
            let arrival = Arrival::after(&old.state, &self.address, epoch, self.clock.wall());
            let tracker =
                Tracker::new(&owner, arrival, self.heartbeat.supply_if_at_ease().filter(|_| was_handed_over));
            Ok(self.owners.install(owner.clone(), tracker))
        };
        let result = confirm.await;
        match result {
            Ok(true) => {
                tracing::info!(database = %ownership.listing.name, %epoch, %head, took = ?began.elapsed(), "took over")
            }
            _ => owner.stop(),
        }
        result
    }

    /// A database's history and its free pages. The inner error is the database's own fault, and will last.
    async fn open_history(
        &self,
        ownership: &OwnershipRecord,
        old: &OwnershipState,
        approach: Option<Approach>,
    ) -> Result<Result<(Arc<History>, Arc<PageSet>), Refusal>, Refusal> {
        let open = async {
            let database = ownership.listing.id;
            let promoted = self.standbys.promote(database).await;
            let follower = promoted.unwrap_or_else(|| Follower::new(&self.archive, database));
            let follower = match old {
                OwnershipState::Held { server, home, .. } if !follower.has_compared_stores() => {
                    follower.served_lately(self.members.has_seen_serving(*home, server, database).await)
                }
                _ => follower,
            };
            let history =
                self.archive.take_over_from(follower.after(approach), Some(ownership.label())).await?;
            let free = history
                .versions()
                .free_pages(history.head().version)
                .await
                .inspect_err(|_| history.close())?;
            Ok((history, free))
        };
        let quarantine = |why: &str| Refusal::Unavailable(format!("the database is set aside, since {why}"));
        if self.owners.keeps_panicking(ownership.listing.id) {
            return Ok(Err(quarantine("it keeps meeting a bug, which the server's log describes")));
        }
        Ok(match AssertUnwindSafe(open).catch_unwind().await {
            Ok(Ok(opened)) => Ok(opened),
            Ok(Err(damage @ Error::Damaged(_))) => Err(refusal::of(damage)),
            Ok(Err(Error::Invalid(why))) => Err(quarantine(&why)),
            Ok(Err(error)) => return Err(refusal::of(error)),
            Err(_) => Err(quarantine("opening it met a bug, which the server's log describes")),
        })
    }

    /// Does the one thing that can be done for a database that is set aside, which is to drop it.
    pub async fn manage_unopened(
        &self,
        requester: &Requester,
        database: DatabaseId,
        request: &Manage,
    ) -> Result<Answer, Refusal> {
        let grant = &*requester.grant;
        let (Some(unopened), Manage::Drop | Manage::Discard) = (self.quarantine.get(database), request)
        else {
            return Err(self.quarantine.refusal(grant, database));
        };
        let (ownership, group) = (&unopened.ownership, self.groups.of(database).await?);
        allow(grant, &ownership.listing.name, Profile::of_chore(request).access)?;
        self.region.admit_drop_of_unopened()?;
        if !self.begin_change(requester, &ownership.listing, request).await? {
            return Ok(Answer::Done);
        }
        let drop = async {
            let dropped = self.archive.drop_unopened(database).await.map_err(refusal::of)?;
            let state = match request {
                Manage::Discard => OwnershipState::Discarding(
                    self.catalog.with_next_date(&ownership.listing, dropped).await?,
                ),
                _ => {
                    Newcomer::new(&self.groups, &self.heartbeat.cache)
                        .allow_deletion(&ownership.listing)
                        .await?;
                    OwnershipState::Dropping
                }
            };
            // A write that timed out may have marked the ownership record all the same.
            let is_marked = OwnershipRecord::key(&group, database)
                .swap(Some(ownership), Some(&ownership.with(state.clone())))
                .await;
            self.quarantine.remove(database);
            if !is_marked.map_err(|_| Refusal::Abandoned)? {
                return Err(Refusal::NotOwner);
            }
            if state == OwnershipState::Dropping {
                self.finish_drop(&ownership.listing).await.map_err(|_| Refusal::Abandoned)?;
            }
            Ok(Answer::Done)
        };
        self.actions
            .record(grant, &ownership.listing.name, "drop", "which could not be opened".into(), drop)
            .await
    }
}
