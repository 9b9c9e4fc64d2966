//! A server's part in backups and recovery. The `pagefold-recovery` crate decides what to do; these steps make sure
//! that whatever it asks, no database that the cluster has is harmed.

mod at_risk;
mod backups;
mod borrowers;
mod calls;
mod lock;
mod packs;
mod suspensions;
mod untold;
mod watch;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use pagefold_access::Grant;
use pagefold_format::{DatabaseId, Locator, Version, words};
use pagefold_history::{Archive, Checkpoint, DatabaseLabel, Folder, Presence};
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::recovery::{Answer, Condition, Request, State, Untold};
use pagefold_protocol::{Name, Refusal};

pub use self::at_risk::{longest_lag, unless_at_risk};
pub use self::backups::Backups;
pub use self::borrowers::Borrowers;
pub use self::calls::{Calls, Contacts};
use self::lock::Lock;
#[cfg(test)]
pub use self::suspensions::Suspension;
pub use self::suspensions::Suspensions;
pub use self::watch::{Watermarks, announce, end_of_watermarks, fold_for, keep_listening, superseded};
use crate::admin::actions::Actions;
use crate::clocks::trusted_clock::Clocks;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::{Key, Swap};
use crate::naming::catalog::Catalog;
use crate::node::Node;
use crate::ownership::owner_table::OwnerTable;
use crate::ownership::{OwnershipRecord, OwnershipState, Quarantine};
use crate::provenance::marks::Marked;
use crate::provenance::seeding::Seeder;
use crate::region::{KeptTies, Region, RegionRequests};
use crate::{admin::actions, request::refusal};

/// The id under which a lost one comes back.
fn successor(first: &Group, lost: DatabaseId) -> Key<'_, DatabaseId> {
    Key::new(&first.records, format!("recovered/{lost}"))
}

/// Says that a lost id has its name only because a recovery set out to copy it in.
fn expected(first: &Group, lost: DatabaseId) -> Key<'_, ()> {
    Key::new(&first.records, format!("expected/{lost}"))
}

/// Whether this cluster has a database that the pack store knows of.
pub async fn examine(groups: &Groups, archive: &Archive, database: DatabaseId) -> Result<Condition, Refusal> {
    let state = OwnershipRecord::of(groups, database).await?.map(|ownership| ownership.state.as_listed());
    if groups.known(database).is_none() {
        return Ok(Condition::Lost);
    }
    Ok(match (state, archive.apparent_presence(database).await.map_err(refusal::of)?) {
        (Some(State::Destroyed), _) | (_, Presence::Destroyed) => Condition::Destroyed,
        (None, _) | (_, Presence::Stale) => Condition::Lost,
        (Some(_), Presence::Current | Presence::Unused) => Condition::Present,
    })
}

/// Answers `pagefold backup` and `pagefold recover`.
#[derive(Clone, Copy)]
pub struct Recoveries<'a> {
    actions: &'a Actions,
    archive: &'a Arc<Archive>,
    backups: &'a Backups,
    borrowers: &'a Borrowers,
    catalog: &'a Arc<Catalog>,
    clocks: &'a Clocks,
    groups: &'a Arc<Groups>,
    marked: &'a Arc<OnceLock<Arc<Marked>>>,
    owners: &'a Arc<OwnerTable>,
    quarantine: &'a Quarantine,
    region: &'a Arc<Region>,
    seeder: &'a Seeder,
    node: &'a Node,
}

impl<'a> Recoveries<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            actions: &node.actions,
            archive: &node.archive,
            backups: &node.backups,
            borrowers: &node.borrowers,
            catalog: &node.catalog,
            clocks: &node.clocks,
            groups: &node.groups,
            marked: &node.marked,
            owners: &node.owners,
            quarantine: &node.quarantine,
            region: &node.region,
            seeder: &node.seeder,
            node,
        }
    }

    pub async fn answer_for_recovery(self, grant: &Grant, request: Request) -> Result<Answer, Refusal> {
        let store = self.archive.pack_store();
        match request {
            Request::Inventory { after } => {
                let (databases, next) = self.inventory(after).await?;
                return Ok(Answer::Databases(databases, next));
            }
            Request::ListPacks { folder, after } => {
                self.actions.complete(&folder).await?;
                return packs::list(store, &folder, &after).await;
            }
            Request::ListFolders => {
                // A search of the whole store begins with this, and would take a bare mount point for an empty cell.
                if let Some(marked) = self.marked.get() {
                    marked.unless_any_cell_is_missing().await?;
                }
                return store.folders().await.map(Answer::Folders).map_err(packs::later);
            }
            Request::ReadPack { name, range } => return packs::read(store, &name, range).await,
            Request::Examine(database) => {
                return examine(self.groups, self.archive, database).await.map(Answer::Condition);
            }
            Request::Reserve { name, created, lost } => {
                RegionRequests::of(self.node).admit_recovery(lost).await?;
                let lost = Listing { name, id: lost, group: self.groups.number_of(lost), created };
                return self.reserve_successor(lost).await.map(Answer::Reserved);
            }
            Request::Publish(database) => return self.publish(database).await.map(Answer::Published),
            Request::Fence(database) => self.fence(database).await?,
            Request::Announce => announce(store).await?,
            Request::Upload { name, content, .. } if actions::is_object(&name) => {
                self.actions.recover(grant, &name, &content).await?;
            }
            Request::Upload { name, part, is_last, content } => {
                self.check_upload(&name).await?;
                packs::upload(store, &name, (part, is_last), content).await?;
            }
            Request::Adopt { database, checkpoint, copied_to } => {
                let checkpoint =
                    Checkpoint::decode(&checkpoint).map_err(|it| Refusal::Invalid(it.to_string()))?;
                self.adopt(grant, database, checkpoint, copied_to).await?;
            }
            Request::Release(database) => self.release_packs(database).await?,
            Request::NoteBackup { destination, age } => {
                self.unless_any_is_lost().await?;
                self.backups.note(destination, age).await?;
            }
            Request::Time => {
                let trusted_clock = self.archive.trusted_clock();
                return Ok(Answer::Time {
                    certain: trusted_clock.now().unwrap_or_default(),
                    agreed: trusted_clock.earliest(),
                });
            }
            Request::Lock => self.lock_for_recovery(0).await?,
            Request::LockFor(run) => self.lock_for_recovery(run).await?,
            Request::Unlock => Lock::of(self.groups, store, 0).await?.release().await?,
            Request::UnlockFor(run) => {
                Lock::of(self.groups, store, run).await?.release().await?;
                KeptTies::of(self.node).recover_ties_without_databases().await?;
            }
            Request::KeepName(lost) => {
                RegionRequests::of(self.node).admit_recovery(lost.id).await?;
                self.keep_name(lost).await?;
            }
            Request::IsExpected(lost) => return self.is_expected(lost).await.map(Answer::Expected),
            Request::SetUntold(new) => untold::set(&self.groups.first(), &new).await?,
            Request::ListUntold { after } => {
                return untold::list(&self.groups.first(), after).await.map(Answer::Untold);
            }
            Request::ReplaceLostStore => self.replace_lost_store(None).await?,
            Request::ReplaceStoreIfCovered(heads) => {
                self.replace_lost_store(Some(&heads.into_iter().collect())).await?
            }
            Request::CallOthers(fenced) => {
                return Contacts::of(self.node).call_others(&fenced).await.map(Answer::Unreached);
            }
            Request::ForgetOthers => Contacts::of(self.node).forget_others().await?,
            Request::Expire(database) => self.expire(database).await?,
            Request::Mend { name, part, is_last, content } => {
                let home = name.strip_prefix("guests/").unwrap_or(&name).split('/').next();
                let home = home.and_then(|home| home.parse::<DatabaseId>().ok());
                let home = home.ok_or(Refusal::Invalid("that is not the name of a pack".into()))?;
                self.restore_tombstone(home).await?;
                if let Some(pack) = packs::assemble(store, &name, (part, is_last), content).await? {
                    let mended = self.mend(grant, &name, pack).await;
                    packs::delete_parts(store, &name, part).await.and(mended)?;
                }
            }
        }
        Ok(Answer::Done)
    }

    async fn lock_for_recovery(self, run: u64) -> Result<(), Refusal> {
        if let Some(marked) = self.marked.get() {
            marked.confirm_move().await;
        }
        Lock::of(self.groups, self.archive.pack_store(), run).await?.take().await
    }

    /// Gives a free name to a lost id, as seeding does. Once the id has a successor that is too late, since the database
    /// may have come back and been dropped.
    pub async fn keep_name(self, lost: Listing) -> Result<(), Refusal> {
        let (first, lost) = (self.groups.first(), Listing { group: self.groups.number_of(lost.id), ..lost });
        let name = crate::naming::catalog::key(&first, lost.name.as_str());
        if name.get().await?.is_none()
            && examine(self.groups, self.archive, lost.id).await? == Condition::Lost
        {
            if self.archive.last_checkpoint(lost.id).await.map_err(refusal::of)?.is_none() {
                expected(&first, lost.id).set(Some(&())).await?;
            }
            name.create_with(&lost, [successor(&first, lost.id).change(None, None)]).await?;
        }
        Ok(())
    }

    /// Some of the databases that the groups have, and where to go on if there may be more.
    pub async fn inventory(
        self,
        after: Option<DatabaseId>,
    ) -> Result<(Vec<(Listing, State)>, Option<DatabaseId>), Refusal> {
        self.groups.refresh().await?;
        let (after, mut databases) = (after.unwrap_or_default(), Vec::new());
        for &number in self.groups.numbers().range(Locator::group_at(after)..) {
            let first = Locator::start_of(number);
            let read = async {
                OwnershipRecord::key(&*self.groups.of(first).await?, after).following(MAX_ENTRIES).await
            };
            let ownership_records = read.await;
            if ownership_records.is_err() && number > Locator::group_at(after) {
                // Whoever asks again from there knows which group is down, and may pass over it.
                return Ok((databases, Some(first)));
            }
            let ownership_records =
                ownership_records.map_err(|why| Refusal::Later(format!("group {number}: {why}")))?;
            let next = ownership_records.get(MAX_ENTRIES - 1).map(|ownership| ownership.listing.id);
            databases.extend(
                ownership_records
                    .into_iter()
                    .map(|ownership| (ownership.listing, ownership.state.as_listed())),
            );
            if next.is_some() || databases.len() >= MAX_ENTRIES {
                let next = databases.last().map(|(listing, _)| listing.id);
                return Ok((databases, next));
            }
        }
        Ok((databases, None))
    }

    /// A commit store that has just been lost lists nothing, until the catalog has been given the pack store's names.
    async fn unless_any_is_lost(self) -> Result<(), Refusal> {
        self.seeder.seed_if_due(Locator::start_of(0)).await?;
        let mut names =
            BTreeMap::from_iter(self.catalog.read_all().await?.into_iter().map(|it| (it.id, it.name)));
        let mut after = Some(DatabaseId::default());
        while after.is_some() {
            let (databases, next) = self.inventory(after).await?;
            databases.iter().for_each(|(listing, _)| _ = names.remove(&listing.id));
            after = next;
        }
        let lost = names.into_values().next();
        lost.map_or(Ok(()), |name| Err(Refusal::Invalid(format!("{name} is lost; run `pagefold recover`"))))
    }

    async fn replace_lost_store(self, source: Option<&BTreeMap<DatabaseId, Version>>) -> Result<(), Refusal> {
        match self.marked.get() {
            Some(packs) => packs.replace_lost(source).await,
            None => Ok(()),
        }
    }

    /// Ends a lost database whose drop can no longer be undone, as its own cluster would have. Its packs stay until
    /// they are released.
    async fn expire(self, database: DatabaseId) -> Result<(), Refusal> {
        let is_over = async || {
            let last = self.archive.last_checkpoint(database).await.map_err(refusal::of)?;
            let dropped = last.filter(|it| it.id == database).and_then(|it| it.dropped());
            Ok::<_, Refusal>(dropped.is_some_and(|it| it.until <= self.archive.trusted_clock().now()))
        };
        if is_over().await? {
            self.fence(database).await?;
            // Its cluster may be alive, and have undone the drop just before the fence.
            if is_over().await? {
                self.archive.drop_lost(database).await.map_err(refusal::of)?;
            }
        }
        Ok(())
    }

    /// Fences a lost id. If the pack store says that it is gone for good, no later step would free its name.
    async fn fence(self, database: DatabaseId) -> Result<(), Refusal> {
        self.fence_lost(database).await?;
        let now = self.archive.trusted_clock().now();
        if let Some(last) = self.archive.last_checkpoint(database).await.map_err(refusal::of)?
            && last.dropped().is_some_and(|dropped| dropped.until <= now)
            && let Ok(name) = last.label.name.parse()
        {
            self.catalog.free_name_of(&name, database).await?;
        }
        Ok(())
    }

    async fn fence_lost(self, database: DatabaseId) -> Result<(), Refusal> {
        if database == DatabaseId(0) {
            return Err(Refusal::Invalid("only a backup has a fence under that id".into()));
        }
        match examine(self.groups, self.archive, database).await? {
            Condition::Present => Err(Refusal::Invalid(format!("the database {database} is not lost"))),
            Condition::Destroyed => Ok(()),
            Condition::Lost => {
                Folder::fence(self.archive.pack_store(), database).await.map_err(refusal::of)?;
                if let Some(group) = self.groups.known(database) {
                    OwnershipRecord::key(&group, database).set(None).await?;
                }
                self.borrowers.forget().await;
                // Other servers find out within seconds.
                self.quarantine.remove(database);
                self.owners.evict(database);
                Ok(())
            }
        }
    }

    /// All who ask get the same answer, so a recovery that is repeated goes on where the last one stopped.
    async fn reserve_successor(self, lost: Listing) -> Result<DatabaseId, Refusal> {
        if examine(self.groups, self.archive, lost.id).await? == Condition::Present {
            return Err(Refusal::Invalid(format!("{} is not lost", lost.name)));
        }
        let first = self.groups.first();
        let key = successor(&first, lost.id);
        let earlier = key.get().await?;
        if let Some(earlier) = earlier
            && examine(self.groups, self.archive, earlier).await? == Condition::Present
        {
            return Ok(earlier);
        }
        // Forks stay with the databases whose layers they share, as those were all in one group.
        let all = self.groups.all();
        let group = &all[usize::from(lost.group) % all.len()];
        group.check_number().await?;
        group.records.catch_up().await?;
        let id = group.database_id(fastrand::u64(..));
        let ownership = OwnershipRecord {
            listing: Listing { id, group: group.number, ..lost },
            state: OwnershipState::Recovering,
        };
        let is_new = OwnershipRecord::key(group, id).swap(None, Some(&ownership)).await?;
        if is_new && key.swap(earlier.as_ref(), Some(&id)).await? {
            return Ok(id);
        }
        OwnershipRecord::key(group, id).swap(Some(&ownership), None).await?;
        Err(Refusal::Later("another recovery is at work on the same database".into()))
    }

    async fn check_upload(self, name: &str) -> Result<(), Refusal> {
        let is_open = match name.split_once('/').map(|(folder, _)| folder.parse()) {
            Some(Ok(id)) => OwnershipRecord::of(self.groups, id)
                .await?
                .is_some_and(|ownership| ownership.state == OwnershipState::Recovering),
            _ => false,
        };
        is_open.then_some(()).ok_or(Refusal::Invalid("that is in no folder that is being recovered".into()))
    }

    async fn adopt(
        self,
        grant: &Grant,
        database: DatabaseId,
        mut checkpoint: Checkpoint,
        copied_to: Option<DatabaseId>,
    ) -> Result<(), Refusal> {
        if successor(&self.groups.first(), checkpoint.id).get().await? != Some(database) {
            return Err(Refusal::Invalid(format!("{database} was not reserved for {}", checkpoint.id)));
        }
        let ownership = OwnershipRecord::of(self.groups, database).await?.ok_or(Refusal::NoDatabase)?;
        if ownership.state != OwnershipState::Recovering {
            return Ok(());
        }
        self.check_claims(&checkpoint, copied_to).await?;
        self.claim_for_recovery(checkpoint.origin(), database).await?;
        checkpoint.presume_lent();
        let (version, through) = (checkpoint.head().version, words::time(checkpoint.complete_through()));
        let detail = format!("from id {}, up to version {version} at {through}", checkpoint.id);
        // The database counts on by these, which a server that has just started may lack.
        self.clocks.keep_counts().await?;
        let adopt = async { self.archive.adopt(database, checkpoint, copied_to).await.map_err(refusal::of) };
        self.actions.record(grant, &ownership.listing.name, "recover", detail, adopt).await
    }

    /// Fails if a checkpoint that an admin has handed in claims another database's packs, or its place.
    async fn check_claims(
        self,
        checkpoint: &Checkpoint,
        copied_to: Option<DatabaseId>,
    ) -> Result<(), Refusal> {
        for former in checkpoint.ancestors().iter().copied() {
            let is_here = OwnershipRecord::of(self.groups, former)
                .await?
                .is_some_and(|it| it.state != OwnershipState::Recovering);
            if is_here && examine(self.groups, self.archive, former).await? == Condition::Present {
                return Err(Refusal::Invalid(format!("the database {former} is not lost")));
            }
        }
        if let Some(home) = copied_to {
            self.check_upload(&format!("{home}/")).await?;
        }
        self.archive.check_layers(checkpoint, copied_to).await.map_err(refusal::of)
    }

    /// Fails unless every other id that was ever claimed for this database is fenced, gone, or this cluster's own attempt. Of two recoveries at
    /// once, at least one sees the other's claim, so two histories never go on in one pack store.
    async fn claim_for_recovery(self, origin: DatabaseId, successor: DatabaseId) -> Result<(), Refusal> {
        let store = self.archive.pack_store();
        for rival in Folder::claim(store, origin, successor).await.map_err(refusal::of)? {
            let is_fenced = Folder::list(store, rival).await.map_err(refusal::of)?.is_fenced();
            let is_unpublished = async || {
                Ok::<_, Refusal>(
                    OwnershipRecord::of(self.groups, rival)
                        .await?
                        .is_some_and(|it| it.state == OwnershipState::Recovering),
                )
            };
            if !is_fenced
                && examine(self.groups, self.archive, rival).await? != Condition::Destroyed
                && !is_unpublished().await?
            {
                return Err(Refusal::Invalid(format!("another recovery has just taken it, as {rival}")));
            }
        }
        Ok(())
    }

    /// For a deleted database whose forks have packs in its folder. Without it they would pass for those of a lost one.
    async fn restore_tombstone(self, id: DatabaseId) -> Result<(), Refusal> {
        if self.groups.known(id).is_none()
            || self.archive.presence(id).await.map_err(refusal::of)? != Presence::Destroyed
            || self.archive.last_checkpoint(id).await.map_err(refusal::of)?.is_some()
        {
            return Ok(());
        }
        let label = OwnershipRecord::of(self.groups, id).await?.map(|it| it.label());
        let label =
            label.unwrap_or(DatabaseLabel { name: format!("deleted-{id}"), created: Default::default() });
        self.archive.destroy(id, Some(label)).await.map_err(refusal::of)
    }

    async fn mend(self, grant: &Grant, name: &str, content: Bytes) -> Result<(), Refusal> {
        let store = self.archive.pack_store();
        let folders = Folder::read_all(store).await.map_err(refusal::of)?;
        let all: Vec<_> = folders.into_values().flat_map(|(_, found)| found.checkpoints).collect();
        let mended = Checkpoint::mend_pack(store, &all, name, content).await.map_err(refusal::of)?;
        let Some(database) = mended.and_then(|name| name.parse().ok()) else { return Ok(()) };
        self.actions.record(grant, &database, "repair", format!("the pack {name}"), async { Ok(()) }).await
    }

    pub async fn publish(self, database: DatabaseId) -> Result<Name, Refusal> {
        let group = self.groups.of(database).await?;
        let key = OwnershipRecord::key(&group, database);
        let ownership = key.get().await?.ok_or(Refusal::NoDatabase)?;
        if ownership.state == OwnershipState::Recovering
            && examine(self.groups, self.archive, database).await? == Condition::Lost
        {
            return Err(Refusal::Invalid("another recovery has just taken it".into()));
        }
        let mut listing = ownership.listing.clone();
        let checkpoint =
            self.archive.current_checkpoint(database, ownership.label()).await.map_err(refusal::of)?;
        if self
            .catalog
            .listed(&listing.name)
            .await?
            .is_some_and(|named| checkpoint.ancestors().contains(&named))
        {
            self.catalog
                .take_from_lost(&listing.name, checkpoint.dropped().is_none().then_some(&listing))
                .await?;
        }
        if ownership.state != OwnershipState::Recovering {
            self.archive.store_if_lost(&checkpoint).await.map_err(refusal::of)?;
        }
        match (&ownership.state, checkpoint.dropped()) {
            (OwnershipState::Recovering, Some(dropped)) => {
                // A later database of that name may be about to come back too.
                let named =
                    crate::naming::catalog::key(&self.groups.first(), listing.name.as_str()).get().await?;
                if let Some(named) = named.filter(|it| it.created <= listing.created) {
                    self.free_if_expected(&listing.name, named.id).await?;
                }
                self.catalog.free_name_once(&listing, dropped.at).await?;
                key.swap(Some(&ownership), Some(&ownership.with(OwnershipState::Discarded(dropped)))).await?;
            }
            (OwnershipState::Recovering, None) => {
                // A server that is paused here must not name it again after another has, and it has been dropped.
                let first = self.groups.first();
                let named = Key::<()>::new(&first.records, format!("published/{database}"));
                let unless_named = Some(named.change(None, None));
                if !self.take_name(&listing, &unless_named).await? {
                    // Only its name ties a copy to its original.
                    if self.region.copied_through().await?.is_some() {
                        return Err(taken(&listing));
                    }
                    listing.name = spare_name(&listing);
                    let problem = Untold::renamed(ownership.listing.name.as_str(), &listing.name);
                    untold::add(&first, database, problem).await?;
                    self.take_name(&listing, &unless_named)
                        .await?
                        .then_some(())
                        .ok_or_else(|| taken(&listing))?;
                }
                named.set(Some(&())).await?;
                let published = OwnershipRecord {
                    listing: listing.clone(),
                    state: OwnershipState::Vacant { successor: None },
                };
                key.swap(Some(&ownership), Some(&published)).await?;
                if listing.name != ownership.listing.name {
                    self.archive.store_checkpoint(database, published.label()).await.map_err(refusal::of)?;
                }
            }
            (state, _) if state.as_listed() == State::Live => {
                // A name undoes a drop. One that has freed the name meanwhile changed the record first, so that is read last.
                let is_named = self.catalog.listed(&listing.name).await? == Some(database);
                if is_named {
                    self.catalog.post(&listing.name, Some(database)).await;
                } else if key.get().await?.is_some_and(|it| it.state.as_listed() == State::Live) {
                    self.take_name(&listing, &None).await?.then_some(()).ok_or_else(|| taken(&listing))?;
                }
            }
            _ => {}
        }
        Ok(listing.name)
    }

    /// Frees a name that only a recovery has taken, since that may have failed, and this one be from another source.
    pub async fn free_if_expected(self, name: &Name, named: DatabaseId) -> Result<bool, Refusal> {
        let is_expected = self.is_expected(named).await?;
        if is_expected {
            self.catalog.free_name_of(name, named).await?;
        }
        Ok(is_expected)
    }

    /// Records that an operator has given up a database which a recovery has left out.
    pub async fn drop_if_expected(self, name: &Name, named: DatabaseId) -> Result<(), Refusal> {
        let listing = crate::naming::catalog::key(&self.groups.first(), name.as_str()).get().await?;
        let Some(Listing { created, .. }) = listing.filter(|it| it.id == named) else { return Ok(()) };
        if self.is_expected(named).await? {
            let label = DatabaseLabel { name: name.to_string(), created };
            self.archive.drop_unseen(named, label).await.map_err(refusal::of)?;
        }
        Ok(())
    }

    async fn is_expected(self, named: DatabaseId) -> Result<bool, Refusal> {
        Ok(expected(&self.groups.first(), named).get().await?.is_some()
            && OwnershipRecord::of(self.groups, named).await?.is_none())
    }

    /// Registers a name, once any drop that it is waiting for has been completed.
    async fn take_name(self, listing: &Listing, guard: &Option<Swap>) -> Result<bool, Refusal> {
        if self.catalog.register_again(listing, guard).await? {
            return Ok(true);
        }
        let Some(named) = self.catalog.listed(&listing.name).await? else {
            return self.catalog.register_again(listing, guard).await;
        };
        if self.free_if_expected(&listing.name, named).await? {
            return self.catalog.register_again(listing, guard).await;
        }
        // A catalog that has gone back has missed that drop.
        if examine(self.groups, self.archive, named).await? == Condition::Lost
            && let Some(last) = self.archive.last_checkpoint(named).await.map_err(refusal::of)?
            && last.dropped().is_some()
        {
            self.fence_lost(named).await?;
            self.catalog.take_from_lost(&listing.name, Some(listing)).await?;
            return self.catalog.register_again(listing, guard).await;
        }
        Ok(OwnershipRecord::of(self.groups, named).await?.is_some()
            && self.node.look_up(&listing.name).await?.is_none()
            && self.catalog.register_again(listing, guard).await?)
    }

    async fn release_packs(self, database: DatabaseId) -> Result<(), Refusal> {
        if examine(self.groups, self.archive, database).await? == Condition::Present
            || OwnershipRecord::of(self.groups, database).await?.is_some()
        {
            return Ok(());
        }
        if !self.borrowers.may_release(database).await? {
            return Ok(());
        }
        let stores = self.groups.every_store().await?;
        self.archive.release(database, &stores).await.map_err(refusal::of)
    }

    /// What to tell a client that still has an id which the cluster has not.
    pub async fn explain_absence(self, database: DatabaseId) -> Refusal {
        match successor(&self.groups.first(), database).get().await {
            Ok(Some(_)) => Refusal::OutOfRange(
                "the database was lost and has been recovered, so commits that this connection saw may be gone; \
                 open it again"
                    .into(),
            ),
            _ => Refusal::NoDatabase,
        }
    }
}

/// A name for a database whose own belongs to another by now.
fn spare_name(Listing { name, id, .. }: &Listing) -> Name {
    let start: String = name.as_str().chars().take(160).collect();
    format!("{start}.recovered-{id}").parse().expect("a name with such an end is still a name")
}

fn taken(Listing { name, id, .. }: &Listing) -> Refusal {
    Refusal::Invalid(format!("another database has the name {name}; drop that one to bring back {id}"))
}
