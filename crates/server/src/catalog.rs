//! Names. The catalog says which database a name stands for, and nothing else.
//!
//! A database's ownership record is made before its name and removed after it, so a name always leads somewhere. One that
//! does not belongs to a database that was lost with its group, and stays taken until that is recovered.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_access::Scope;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Dropped, Folder};
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::recovery::{Condition, State};
use pagefold_protocol::{Name, Refusal};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::authorization::Requester;
use crate::chores::AwaitingTakeover;
use crate::groups::Group;
use crate::keys::{Key, Swap};
use crate::limits::too_many;
use crate::node::Node;
use crate::ownership::{OwnershipRecord, OwnershipState, label};

/// A scope with fewer databases than this is counted afresh for each that is added.
const QUICK_TO_COUNT: u64 = 256;
/// How often to try again after losing a race for a scope's tally.
const RACES: usize = 16;
const PARALLEL_NAMES: usize = 32;
/// Less than it takes for a new name to vanish from one replica, and for that to fill both the others.
const OWNED_NAMES_LAST: Duration = Duration::from_secs(10);
/// A folder that is empty and no database's, so that listing it asks every cell for nothing.
const IN_ALL_CELLS: &str = "nothing";
const TO_HEAR_FROM_ALL_CELLS: Duration = Duration::from_secs(2);
/// A pack store that gives only errors, or no answer, for this long is down.
const TO_HEAR_FROM_PACK_STORE: Duration = Duration::from_secs(5);
const BETWEEN_PROBES: Duration = Duration::from_secs(1);
/// For how long creations then don't ask it again.
const OUTAGE_LASTS: Duration = Duration::from_secs(10);

/// The names in the first group's ownership records, and when they were read. Not every creation need read them all.
#[derive(Default)]
pub struct OwnedNames(Mutex<Option<(Instant, HashMap<Name, DatabaseId>)>>);

/// How many databases a scope has. It changes in one write with each name that the scope's tokens add, so no race
/// between servers can pass the limit. Drops leave it too high, which a count mends before anyone is refused.
#[derive(Serialize, Deserialize)]
pub struct Tally {
    databases: u64,
    /// Rises with each change, so that none goes unnoticed.
    serial: u64,
}

fn key<'a>(first: &'a Group, name: &str) -> Key<'a, Listing> {
    Key::new(&first.records, format!("name/{name}"))
}

/// Says that the drop at `at` has freed its name.
fn unnamed(first: &Group, id: DatabaseId, at: Timestamp) -> Key<'_, ()> {
    Key::new(&first.records, format!("unnamed/{id}/{at}"))
}

impl Node {
    /// The database that the catalog has for this name, which may be on its way out.
    pub async fn listed(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        Ok(key(&self.groups.first(), name.as_str()).get().await?.map(|listing| listing.id))
    }

    /// The database with this name. One that is being dropped has none.
    pub async fn look_up(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        let Some(listing) = key(&self.groups.first(), name.as_str()).get().await? else { return Ok(None) };
        if self.owner(listing.id).is_some() {
            return Ok(Some(listing.id));
        }
        let Some(mut ownership) = OwnershipRecord::of(&self.groups, listing.id).await? else {
            return Err(lost(name));
        };
        let group = self.groups.of(listing.id).await?;
        let key = OwnershipRecord::key(&group, listing.id);
        if let OwnershipState::Unnamed | OwnershipState::Discarding(_) | OwnershipState::Discarded(_) =
            ownership.state
        {
            match ownership.state {
                OwnershipState::Discarding(dropped) | OwnershipState::Discarded(dropped) => {
                    self.reconcile(&group, &ownership, dropped).await?;
                }
                // An orphan scan that looked before the name was there may be about to drop it. This settles who wins.
                _ => {
                    _ = key
                        .swap(
                            Some(&ownership),
                            Some(&ownership.with(OwnershipState::Vacant { successor: None })),
                        )
                        .await?
                }
            }
            let Some(settled) = key.get().await? else { return Ok(None) };
            ownership = settled;
        }
        match ownership.state {
            OwnershipState::Dropping | OwnershipState::Dropped(_) => {
                self.finish_drop(&listing).await.map(|()| None)
            }
            OwnershipState::Discarding(_) | OwnershipState::Discarded(_) => Ok(None),
            _ => Ok(Some(listing.id)),
        }
    }

    /// Creates an empty database, unless another has just taken the name, and returns whichever has it.
    pub async fn create(&self, name: &Name, creator: &Requester) -> Result<DatabaseId, Refusal> {
        self.groups.refresh().await?;
        let mut group = self.group_for(name);
        if group.check_number().await.is_err() {
            group = self.groups.first();
        }
        let id = group.database_id(fastrand::u64(..));
        let registered = self.register(&self.reserve(name, &group, id).await?, creator, None).await?;
        if registered == Ok(true) {
            return Ok(id);
        }
        OwnershipRecord::key(&group, id).set(None).await?;
        registered?;
        self.look_up_used(name).await
    }

    /// The database with a name that has just been found to be in use.
    pub async fn look_up_used(&self, name: &Name) -> Result<DatabaseId, Refusal> {
        let why =
            "the name is being created and dropped, or its record is being mended; see `pagefold status`";
        self.look_up(name).await?.ok_or_else(|| Refusal::Later(why.into()))
    }

    /// Whether anything shows that a name is in use, though a read of the catalog may not.
    ///
    /// Two replicas that lack it are no proof, since one may be a copy of the other's damaged store. So all are asked,
    /// and unless one has it, the other records that repeat the name.
    pub async fn is_used(&self, name: &Name) -> Result<bool, Refusal> {
        match key(&self.groups.first(), name.as_str()).is_on_any_replica().await {
            Some(true) => Ok(true),
            Some(false) => self.put_back(name).await,
            None => Ok(self.read_owned_names().await?.contains_key(name)
                || self.follow_signpost(name).await.is_some()),
        }
    }

    /// For a name that every replica lacks. If a live database has it all the same, lists that again, and says so.
    async fn put_back(&self, name: &Name) -> Result<bool, Refusal> {
        let Some(id) = self.lately_owned(name).await? else { return Ok(false) };
        let first = self.groups.first();
        let record_key = OwnershipRecord::key(&first, id);
        let Some(record) = record_key.get().await?.filter(is_live) else { return Ok(false) };
        // Not if it is being dropped meanwhile, since a name undoes a drop.
        let name_key = key(&first, name.as_str());
        if name_key.create_and_swap(&record.listing, &record_key, Some(&record), &record).await? {
            tracing::warn!(%name, "a name had vanished from the commit store, and has been put back");
        }
        Ok(true)
    }

    /// The database in the first group whose ownership record had this name a moment ago.
    async fn lately_owned(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        let mut known = self.owned_names.0.lock().await;
        if known.as_ref().is_none_or(|(read, _)| read.elapsed() > OWNED_NAMES_LAST) {
            let names = match self.read_owned_names().await {
                // One damaged record must not stop all creation.
                Err(Refusal::Damaged(_)) => HashMap::new(),
                names => names?,
            };
            *known = Some((Instant::now(), names));
        }
        Ok(known.as_ref().and_then(|(_, names)| names.get(name).copied()))
    }

    /// The live databases of the first group, by their ownership records.
    async fn read_owned_names(&self) -> Result<HashMap<Name, DatabaseId>, Refusal> {
        let first = self.groups.first();
        let (mut names, mut after) = (HashMap::new(), Some(first.database_id(0)));
        while let Some(id) = after {
            let records = OwnershipRecord::key(&first, id).following(MAX_ENTRIES).await?;
            after = records.get(MAX_ENTRIES - 1).map(|last| last.listing.id);
            names.extend(records.into_iter().filter(is_live).map(|it| (it.listing.name, it.listing.id)));
        }
        Ok(names)
    }

    /// Makes the ownership record of a new id, by which all that is then stored for it can be found.
    pub async fn reserve(&self, name: &Name, group: &Group, id: DatabaseId) -> Result<Listing, Refusal> {
        group.check_number().await?;
        group.records.catch_up().await?;
        self.seed_if_due(id).await?;
        let listing = Listing { name: name.clone(), id, group: group.number, created: self.clock.wall() };
        let ownership = OwnershipRecord { listing, state: OwnershipState::Unnamed };
        if !OwnershipRecord::key(group, id).swap(None, Some(&ownership)).await? {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        Ok(ownership.listing)
    }

    /// Gives a reserved id its name, and says whether the name was free. After the inner error the id certainly
    /// has no name, and after the outer one it may.
    ///
    /// A name is free again after a drop, however long ago the request began. One that must not undo that drop gives
    /// `once`, a swap in the first group that is made with the name, and that fails if another server has made it.
    pub async fn register(
        &self,
        listing: &Listing,
        creator: &Requester,
        once: Option<Swap>,
    ) -> Result<Result<bool, Refusal>, Refusal> {
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let is_added = match creator.limits.databases {
            _ if self.is_used(&listing.name).await? => Ok(false),
            Some(limit) => self.add_within(limit, listing, creator, once).await?,
            None => Ok(key.create_with(listing, once).await?),
        };
        let named = if is_added == Ok(true) { Some(listing.clone()) } else { key.get().await? };
        let Some(named) = named else { return Ok(is_added) };
        if named == *listing {
            self.post(&listing.name, Some(listing.id)).await;
        }
        Ok(Ok(named == *listing))
    }

    /// The same, for a database that had the name before, and so is not counted against any limit.
    pub async fn register_again(&self, listing: &Listing) -> Result<bool, Refusal> {
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let is_ours = key.swap(None, Some(listing)).await? || key.get().await?.as_ref() == Some(listing);
        if is_ours {
            self.post(&listing.name, Some(listing.id)).await;
        }
        Ok(is_ours)
    }

    /// Before the catalog gives out a name, it takes those that the pack store has. Otherwise an application would
    /// create an empty database in place of its own, if it came before the recovery.
    ///
    /// An old copy of a catalog says that this has been done. So a server does it again under each of its leases, none of
    /// which lasts while a copy is put back. That is put off while the pack store is down, which must not stop creation.
    async fn seed_if_due(&self, new: DatabaseId) -> Result<(), Refusal> {
        let first = self.groups.first();
        let (seeded, lease) = (Key::new(&first.records, "catalog".into()), first.leases.take().await?.id);
        let was_seeded = seeded.get().await?.is_some();
        let is_put_off = self.seeding_put_off.lock().is_some_and(|at| at.elapsed() < OUTAGE_LASTS);
        if was_seeded && (is_put_off || *self.seeded_under.lock() == Some(lease)) {
            return Ok(());
        }
        // Like a takeover it waits for the pack store, which must not hold up the tenant's other opens.
        let _waiting = AwaitingTakeover::in_group(self.groups.number_of(new))?;
        let seed = async {
            self.seed().await?;
            seeded.set(Some(&())).await?;
            *self.seeded_under.lock() = Some(lease);
            Ok(())
        };
        if !was_seeded {
            return self.seeding.share(lease, seed).await;
        }
        let seed_again = async {
            self.hear_from_cell_of(new).await;
            if self.is_any_cell_down().await { Ok(()) } else { self.seeding.share(lease, seed).await }
        };
        let outage = async {
            while timeout(TO_HEAR_FROM_PACK_STORE, self.hear_from_cell_of(new)).await.is_ok() {
                sleep(BETWEEN_PROBES).await;
            }
        };
        tokio::select! {
            biased;
            seeded = seed_again => seeded,
            () = outage => {
                *self.seeding_put_off.lock() = Some(Instant::now());
                Ok(())
            }
        }
    }

    /// Waits until the pack store answers for this id.
    async fn hear_from_cell_of(&self, id: DatabaseId) {
        while Folder::list(self.archive.pack_store(), id).await.is_err() {
            sleep(BETWEEN_PROBES).await;
        }
    }

    /// Whether there are several cells, and not all answer. That must not stop the others.
    async fn is_any_cell_down(&self) -> bool {
        let store = self.archive.pack_store();
        self.groups.numbers().len() > 1
            && !matches!(timeout(TO_HEAR_FROM_ALL_CELLS, store.list(IN_ALL_CELLS)).await, Ok(Ok(_)))
    }

    async fn seed(&self) -> Result<(), Refusal> {
        // As a rule no name is missing, and the checkpoints of the databases that have one need not be read.
        let named = self.read_catalog().await?;
        let names: BTreeSet<_> = named.iter().map(|it| &it.name).collect();
        let others = self.live_in_pack_store(&named.iter().map(|it| it.id).collect()).await?;
        if others.iter().all(|it| names.contains(&it.name)) {
            return Ok(());
        }
        // One that was left out may be what a recovery has made of one of those.
        let live = if named.is_empty() { others } else { self.live_in_pack_store(&BTreeSet::new()).await? };
        let take = |listing: Listing| {
            async move {
                match self.seed_name(&listing).await {
                    // One damaged record must not stop all creation.
                    Err(Refusal::Damaged(_)) => Ok(()),
                    taken => taken,
                }
            }
            .boxed()
        };
        let takes: Vec<_> = live.into_iter().filter(|it| !names.contains(&it.name)).map(take).collect();
        stream::iter(takes).buffer_unordered(PARALLEL_NAMES).try_collect().await
    }

    /// The catalog's names, as far as the first that is damaged.
    async fn read_catalog(&self) -> Result<Vec<Listing>, Refusal> {
        let (first, mut all) = (self.groups.first(), Vec::<Listing>::new());
        loop {
            let after = key(&first, all.last().map_or("", |it| it.name.as_str()));
            match after.following(MAX_ENTRIES).await {
                Ok(more) if !more.is_empty() => all.extend(more),
                Ok(_) | Err(Refusal::Damaged(_)) => return Ok(all),
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// The databases that are not dropped, by the checkpoints of all ids but some.
    async fn live_in_pack_store(&self, left_out: &BTreeSet<DatabaseId>) -> Result<Vec<Listing>, Refusal> {
        let folders =
            Folder::read_all_but(self.archive.pack_store(), left_out).await.map_err(crate::refusal::of)?;
        let mut all: Vec<_> = folders.into_values().flat_map(|(_, found)| found.checkpoints).collect();
        all.sort_by_key(Checkpoint::sequence);
        let mut newest = BTreeMap::<DatabaseId, Checkpoint>::new();
        newest.extend(all.into_iter().map(|checkpoint| (checkpoint.origin(), checkpoint)));
        let listing = |Checkpoint { id, label, .. }: Checkpoint| {
            Some(Listing {
                name: label.name.parse().ok()?,
                id,
                group: self.groups.number_of(id),
                created: label.created,
            })
        };
        Ok(newest.into_values().filter(|it| it.dropped().is_none()).filter_map(listing).collect())
    }

    async fn seed_name(&self, listing: &Listing) -> Result<(), Refusal> {
        // First, or a name that a drop frees meanwhile would be put back.
        if self.listed(&listing.name).await?.is_some() {
            return Ok(());
        }
        let is_due = match OwnershipRecord::of(&self.groups, listing.id).await? {
            // The drop was undone after the copy. With its name it is live again, and refused until it is recovered.
            Some(OwnershipRecord { state: OwnershipState::Discarded(dropped), listing: known }) => {
                let is_back = known.name == listing.name
                    && self.archive.has_gone_back_to_drop(listing.id).await.map_err(crate::refusal::of)?;
                if is_back {
                    self.free_name_once(&known, dropped.at).await?;
                }
                is_back
            }
            // It can't have gone back without its name. One that has vanished is left to `is_used`, which asks every replica.
            Some(_) if listing.group == 0 => false,
            Some(ownership) => {
                ownership.listing.name == listing.name
                    && matches!(ownership.state, OwnershipState::Vacant { .. } | OwnershipState::Held { .. })
            }
            None => self.examine(listing.id).await? == Condition::Lost,
        };
        if is_due {
            key(&self.groups.first(), listing.name.as_str()).swap(None, Some(listing)).await?;
        }
        Ok(())
    }

    /// Gives a new drop a date that no earlier one of this database had, or it would seem to have been undone already.
    pub async fn with_unused_date(&self, id: DatabaseId, mut dropped: Dropped) -> Result<Dropped, Refusal> {
        let first = self.groups.first();
        while unnamed(&first, id, dropped.at).get().await?.is_some() {
            dropped.at.0 += 1;
        }
        Ok(dropped)
    }

    /// Frees a database's name, unless the drop at `at` has done so already.
    pub async fn free_name_once(&self, listing: &Listing, at: Timestamp) -> Result<(), Refusal> {
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let done = unnamed(&first, listing.id, at);
        match key.get().await?.filter(|named| named.id == listing.id) {
            Some(named) => _ = done.create_and_remove(&(), &key, &named).await?,
            None => done.set(Some(&())).await?,
        }
        Ok(())
    }

    /// Frees a name if it still stands for this id.
    pub async fn free_name_of(&self, name: &Name, id: DatabaseId) -> Result<(), Refusal> {
        let first = self.groups.first();
        let key = key(&first, name.as_str());
        if let Some(named) = key.get().await?.filter(|named| named.id == id) {
            self.post(name, None).await;
            key.swap(Some(&named), None).await?;
        }
        Ok(())
    }

    /// Takes a name from a database that is lost, and gives it to `successor` if there is one.
    pub async fn take_from_lost(&self, name: &Name, successor: Option<&Listing>) -> Result<(), Refusal> {
        let first = self.groups.first();
        let key = key(&first, name.as_str());
        let named = key.get().await?.ok_or(Refusal::NoDatabase)?;
        if OwnershipRecord::of(&self.groups, named.id).await?.is_some() {
            return Err(Refusal::Invalid(format!("{name} is not lost")));
        }
        key.swap(Some(&named), successor).await.map(drop)
    }

    /// Adds a name unless it is taken, or its creator's scope has `limit` of them. The errors are as above.
    async fn add_within(
        &self,
        limit: u64,
        listing: &Listing,
        creator: &Requester,
        once: Option<Swap>,
    ) -> Result<Result<bool, Refusal>, Refusal> {
        let (first, scope) = (self.groups.first(), &creator.grant.databases);
        let name_key = key(&first, listing.name.as_str());
        let tally_key = Key::<Tally>::new(&first.records, format!("tally/{}", scope.0));
        let _creating = creator.tenant.creating.lock().await;
        for _ in 0..RACES {
            let old = tally_key.get().await?;
            let databases = match &old {
                Some(old) if (QUICK_TO_COUNT..limit).contains(&old.databases) => old.databases,
                _ => self.count(scope, limit).await?,
            };
            if databases >= limit {
                return Ok(Err(too_many(scope, limit)));
            }
            // One name needs no tally.
            if scope.prefix() == scope.0 {
                return name_key.create_with(listing, once).await.map(Ok);
            }
            let new =
                Tally { databases: databases + 1, serial: old.as_ref().map_or(0, |old| old.serial + 1) };
            let others = once.clone().into_iter().chain([tally_key.change(old.as_ref(), Some(&new))]);
            let is_added = name_key.create_with(listing, others).await?;
            if is_added || name_key.get().await?.is_some() {
                return Ok(Ok(is_added));
            }
        }
        Ok(Err(Refusal::Later("many of the token's databases are being created at once".into())))
    }

    /// Fails if a scope would have no room for a database even after a drop of one.
    pub async fn check_room_to_replace(&self, requester: &Requester) -> Result<(), Refusal> {
        let scope = &requester.grant.databases;
        match requester.limits.databases {
            Some(limit) if self.count(scope, limit.saturating_add(1)).await? > limit => {
                Err(too_many(scope, limit))
            }
            _ => Ok(()),
        }
    }

    /// How many databases a scope has, if that is fewer than `enough`.
    async fn count(&self, scope: &Scope, enough: u64) -> Result<u64, Refusal> {
        let (mut count, mut last) = (0, None);
        while count < enough {
            let mut listings = self.list(scope, last.as_ref()).await?;
            count += listings.len() as u64;
            if listings.len() < MAX_ENTRIES - 1 {
                break;
            }
            last = listings.pop().map(|listing| listing.name);
        }
        Ok(count)
    }

    /// Names are in order, so those in a scope are next to each other.
    pub async fn list(&self, scope: &Scope, after: Option<&Name>) -> Result<Vec<Listing>, Refusal> {
        let first = self.groups.first();
        let after = after.map(Name::as_str).filter(|after| *after >= scope.prefix());
        let from = key(&first, after.unwrap_or(scope.prefix()));
        let at_prefix = if after.is_none() { from.get().await? } else { None };
        let is_one_name = scope.prefix() == scope.0;
        let rest = if is_one_name {
            Vec::new()
        } else {
            from.following_within(&key(&first, scope.prefix()), MAX_ENTRIES - 1).await?
        };
        Ok(at_prefix.into_iter().chain(rest).collect())
    }

    pub async fn name_of(&self, database: DatabaseId) -> Result<Name, Refusal> {
        let ownership = OwnershipRecord::key(&*self.groups.of(database).await?, database).get().await?;
        Ok(ownership.ok_or(Refusal::NoDatabase)?.listing.name)
    }

    /// Deletes a database that is being dropped, or will never be named. Whoever finds such an ownership record calls this.
    pub async fn finish_drop(&self, listing: &Listing) -> Result<(), Refusal> {
        let group = self.groups.of(listing.id).await?;
        self.archive.destroy(listing.id, Some(label(listing))).await.map_err(crate::refusal::of)?;
        self.free_name_of(&listing.name, listing.id).await?;
        let ownership =
            OwnershipRecord { listing: listing.clone(), state: OwnershipState::Dropped(self.clock.wall()) };
        OwnershipRecord::key(&group, listing.id).set(Some(&ownership)).await
    }
}

fn is_live(record: &OwnershipRecord) -> bool {
    record.state.as_listed() == State::Live
}

fn lost(name: &Name) -> Refusal {
    Refusal::Damaged(format!("{name} was lost with its commit store; `pagefold recover` brings it back"))
}
