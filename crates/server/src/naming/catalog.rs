//! Names. The catalog says which database a name stands for, and nothing else.
//!
//! A database's ownership record is made before its name and removed after it, so a name always leads somewhere. One that
//! does not belongs to a database that was lost with its group, and stays taken until that is recovered.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::Scope;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::Dropped;
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::recovery::State;
use pagefold_protocol::{Name, Refusal};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::access::authorization::Requester;
use crate::access::limits::too_many;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::{Key, Swap};
use crate::naming::counts::Count;
use crate::ownership::OwnershipRecord;
use crate::provenance::echoes;

/// A scope with fewer databases than this is counted afresh for each that is added.
const QUICK_TO_COUNT: u64 = 256;
/// How often to try again after losing a race for a scope's tally.
const RACES: usize = 16;
/// Less than it takes for a new name to vanish from one replica, and for that to fill both the others.
const OWNED_NAMES_LAST: Duration = Duration::from_secs(10);
/// Where they are many, they last this long for each. A name that is given meanwhile has its echo.
const LAST_FOR_EACH_NAME: Duration = Duration::from_millis(10);

/// How many databases a scope has. It changes in one write with each name that the scope's tokens add, so no race
/// between servers can pass the limit. Drops leave it too high, which a count mends before anyone is refused.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Tally {
    databases: u64,
    /// Rises with each change, so that none goes unnoticed.
    serial: u64,
}

/// A name's record.
pub fn key<'a>(first: &'a Group, name: &str) -> Key<'a, Listing> {
    Key::new(&first.records, format!("name/{name}"))
}

/// What is noted when a drop frees its name. Version 4 notes nothing, and reads nothing.
#[derive(Serialize, Deserialize)]
pub struct Freed {
    /// The name's count then, if the database had the name.
    #[serde(deserialize_with = "pagefold_protocol::recovery::if_sent")]
    count: Option<u64>,
}

/// Says that the drop at `at` has freed its name.
fn unnamed(first: &Group, id: DatabaseId, at: Timestamp) -> Key<'_, Freed> {
    Key::new(&first.records, format!("unnamed/{id}/{at}"))
}

/// The latest date of any drop of a name.
fn last_drop<'a>(first: &'a Group, name: &Name) -> Key<'a, Timestamp> {
    Key::new(&first.records, format!("lastdrop/{:.32}", blake3::hash(name.as_str().as_bytes()).to_hex()))
}

/// The records of names, in the first group, and the signposts that repeat them in the others.
pub struct Catalog {
    groups: Arc<Groups>,
    /// The names in the first group's ownership records, and when they were read. Not every creation need read them all.
    owned_names: Mutex<Option<(Instant, HashMap<Name, DatabaseId>)>>,
}

impl Catalog {
    pub fn new(groups: Arc<Groups>) -> Self {
        Self { groups, owned_names: Mutex::default() }
    }

    /// The database that the catalog has for this name, which may be on its way out.
    pub async fn listed(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        Ok(key(&self.groups.first(), name.as_str()).get().await?.map(|listing| listing.id))
    }

    /// For a name that every replica lacks. If a live database has it all the same, lists that again, and says so.
    pub async fn put_back(&self, name: &Name) -> Result<bool, Refusal> {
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

    /// Whether the ownership record of a live database in the first group has this name, unless it has only just got it.
    pub async fn is_owned(&self, name: &Name) -> Result<bool, Refusal> {
        if self
            .owned_names
            .lock()
            .await
            .as_ref()
            .is_none_or(|(_, names)| names.len() < QUICK_TO_COUNT as usize)
        {
            let (began, names) = (Instant::now(), self.read_owned_names().await?);
            return Ok(self.owned_names.lock().await.insert((began, names)).1.contains_key(name));
        }
        let Some(id) = self.lately_owned(name).await? else { return Ok(false) };
        Ok(OwnershipRecord::key(&self.groups.first(), id).get().await?.is_some_and(|it| is_live(&it)))
    }

    /// The database in the first group whose ownership record had this name a moment ago.
    async fn lately_owned(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        let mut known = self.owned_names.lock().await;
        let lasts = |names: usize| OWNED_NAMES_LAST.max(LAST_FOR_EACH_NAME * names as u32);
        if known.as_ref().is_none_or(|(read, names)| read.elapsed() > lasts(names.len())) {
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

    /// The same, for a database that had the name before, and so is not counted against any limit.
    pub async fn register_again(&self, listing: &Listing, guard: &Option<Swap>) -> Result<bool, Refusal> {
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let is_ours =
            key.create_with(listing, guard.clone()).await? || key.get().await?.as_ref() == Some(listing);
        if is_ours {
            self.post(&listing.name, Some(listing.id)).await;
        }
        Ok(is_ours)
    }

    /// The catalog's names, as far as the first that is damaged.
    pub async fn read_all(&self) -> Result<Vec<Listing>, Refusal> {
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

    /// Dates a new drop after all others of its name, whatever the clock says. Only the dates outlast a recovery.
    pub async fn with_next_date(&self, listing: &Listing, mut dropped: Dropped) -> Result<Dropped, Refusal> {
        if let Some(last) = last_drop(&self.groups.first(), &listing.name).get().await? {
            dropped.at = dropped.at.max(Timestamp(last.0.saturating_add(1)));
        }
        self.with_unused_date(listing.id, dropped).await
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
        let latest = last_drop(&first, &listing.name);
        loop {
            let known = latest.get().await?;
            if known >= Some(at) || latest.swap(known.as_ref(), Some(&at)).await? {
                break;
            }
        }
        match key.get().await?.filter(|named| named.id == listing.id) {
            Some(named) => {
                let count = Some(Count::of(&self.groups, &listing.name).await?.value());
                if done.create_and_remove(&Freed { count }, &key, &named).await? {
                    echoes::note(&self.groups, &listing.name, None).await;
                }
                Ok(())
            }
            None => done.swap(None, Some(&Freed { count: None })).await.map(drop),
        }
    }

    /// Where a drop stands among those of its name. The next database to get the name raises the count, so no two are level.
    pub async fn order_of_drop(&self, id: DatabaseId, at: Timestamp) -> Result<Option<u64>, Refusal> {
        Ok(unnamed(&self.groups.first(), id, at).get().await?.and_then(|freed| freed.count))
    }

    /// Whether a database has been dropped since its name had this count. Only its first thousand drops are read.
    pub async fn was_dropped_since(&self, id: DatabaseId, count: u64) -> Result<bool, Refusal> {
        let first = self.groups.first();
        let prefix = Key::<Freed>::new(&first.records, format!("unnamed/{id}/"));
        Ok(prefix.following_within(&prefix, 1000).await?.iter().any(|freed| freed.count > Some(count)))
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
    pub async fn add_within(
        &self,
        limit: u64,
        listing: &Listing,
        creator: &Requester,
        guards: Vec<Swap>,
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
            if let Err(expired) = creator.unless_expired() {
                return Ok(Err(expired));
            }
            // One name needs no tally.
            if scope.prefix() == scope.0 {
                return name_key.create_with(listing, guards).await.map(Ok);
            }
            let new =
                Tally { databases: databases + 1, serial: old.as_ref().map_or(0, |old| old.serial + 1) };
            let others = guards.iter().cloned().chain([tally_key.change(old.as_ref(), Some(&new))]);
            let is_added = name_key.create_with(listing, others).await?;
            // If the tally has not moved, it was the name or a guard that failed.
            if is_added || name_key.get().await?.is_some() || tally_key.get().await? == old {
                return Ok(Ok(is_added));
            }
        }
        Ok(Err(Refusal::Later("many of the token's databases are being created at once".into())))
    }

    /// Fails if a scope would have no room for a database even after a drop of one.
    pub async fn check_room_to_replace(&self, requester: &Requester) -> Result<(), Refusal> {
        self.check_room(requester, 1).await
    }

    /// Fails if a scope would have no room for a database after so many drops.
    pub async fn check_room(&self, requester: &Requester, drops: u64) -> Result<(), Refusal> {
        let scope = &requester.grant.databases;
        match requester.limits.databases {
            Some(limit)
                if self.count(scope, limit.saturating_add(drops)).await? >= limit.saturating_add(drops) =>
            {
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

    /// The same without the forks that are being cleared for a parent outside the scope. Later names take their places.
    pub async fn list_covered(&self, scope: &Scope, after: Option<&Name>) -> Result<Vec<Listing>, Refusal> {
        let (mut page, mut covered) = (self.list(scope, after).await?, Vec::new());
        let wanted = page.len();
        while let Some(last) = page.last().map(|it| it.name.clone()) {
            covered.extend(page.into_iter().filter(|it| scope.covers(it.name.as_str())));
            if covered.len() >= wanted {
                break;
            }
            page = self.list(scope, Some(&last)).await?;
        }
        covered.truncate(wanted);
        Ok(covered)
    }

    pub async fn name_of(&self, database: DatabaseId) -> Result<Name, Refusal> {
        let ownership = OwnershipRecord::key(&*self.groups.of(database).await?, database).get().await?;
        Ok(ownership.ok_or(Refusal::NoDatabase)?.listing.name)
    }

    /// The group that a name picks. A group that is added takes over only its own share of the names.
    pub fn group_for(&self, name: &Name) -> Arc<Group> {
        self.groups.all().into_iter().max_by_key(|group| rank(name, group)).expect("there is a first group")
    }

    /// All groups, in the order in which a name picks them.
    pub fn groups_for(&self, name: &Name) -> Vec<Arc<Group>> {
        let mut groups = self.groups.all();
        groups.sort_by_key(|group| std::cmp::Reverse(rank(name, group)));
        groups
    }

    /// Where a name's signpost is. If it picks the first group, a fork or a recovery may yet put its database in another.
    pub fn signpost_group(&self, name: &Name) -> Arc<Group> {
        let groups = self.groups.all().into_iter();
        groups.max_by_key(|group| (group.number > 0, rank(name, group))).expect("there is a first group")
    }

    /// Sets a name's signpost and echo, which must repeat what the catalog has said, or removes them.
    pub async fn post(&self, name: &Name, database: Option<DatabaseId>) {
        echoes::note(&self.groups, name, database).await;
        let is_in_first = |database| self.groups.known(database).is_some_and(|group| group.number == 0);
        if self.group_for(name).number == 0 && database.is_some_and(is_in_first) {
            return;
        }
        if let Some(key) = signpost(&self.signpost_group(name), name)
            && let Err(refusal) = key.set(database.as_ref()).await
        {
            tracing::debug!(%name, %refusal, "left a signpost for whoever opens the name next");
        }
    }
}

pub fn is_live(record: &OwnershipRecord) -> bool {
    record.state.as_listed() == State::Live
}

/// The first group has the catalog itself, and needs no signposts.
pub fn signpost<'a>(group: &'a Group, name: &Name) -> Option<Key<'a, DatabaseId>> {
    (group.number > 0).then(|| Key::new(&group.records, format!("sign/{name}")))
}

fn rank(name: &Name, group: &Group) -> u64 {
    xxh3_64_with_seed(name.as_str().as_bytes(), group.number.into())
}
