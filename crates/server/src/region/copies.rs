//! What a follower does with its copies of the source's databases.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use pagefold_access::Grant;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Archive, Checkpoint, Dropped, Folder, Presence};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::{Head, Holding, Place};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admin::actions::Actions;
use crate::clocks::trusted_clock::Clocks;
use crate::commit_store::groups::Groups;
use crate::naming::catalog::Catalog;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;
use crate::ownership::{Handovers, OwnershipRecord, OwnershipState};
use crate::reader::snapshot_of;
use crate::recovery::Recoveries;
use crate::region::Region;
use crate::request::refusal;

/// One request has no more idle copies than this write to their manifests. The others do so at a later one.
const MOST_SAVED: usize = 32;

/// A follower's copies.
#[derive(Clone, Copy)]
pub struct Copies<'a> {
    actions: &'a Actions,
    address: &'a String,
    archive: &'a Arc<Archive>,
    catalog: &'a Arc<Catalog>,
    clocks: &'a Clocks,
    groups: &'a Arc<Groups>,
    handovers: &'a Handovers,
    owners: &'a Arc<OwnerTable>,
    region: &'a Arc<Region>,
    node: &'a Node,
}

impl<'a> Copies<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            actions: &node.actions,
            address: &node.address,
            archive: &node.archive,
            catalog: &node.catalog,
            clocks: &node.clocks,
            groups: &node.groups,
            handovers: &node.handovers,
            owners: &node.owners,
            region: &node.region,
            node,
        }
    }

    /// The ids that an original's copies get are a fixed series. So all who ask get the same, and a copy that was cut short goes on.
    pub(super) async fn reserve_copy(
        self,
        original: Listing,
        unfit: Option<DatabaseId>,
    ) -> Result<DatabaseId, Refusal> {
        // Forks stay with the databases whose layers they share.
        let all = self.groups.all();
        let group = &all[usize::from(original.group) % all.len()];
        group.check_number().await?;
        group.records.catch_up().await?;
        self.region.tell(group).await?;
        let (secret, mut id) = (self.groups.identity().await?, original.id);
        loop {
            id = group.database_id(xxh3_64_with_seed(&id.0.to_le_bytes(), secret));
            let (key, listing) =
                (OwnershipRecord::key(group, id), Listing { id, group: group.number, ..original.clone() });
            let is_fit = match key.get().await? {
                Some(found) => {
                    found.listing == listing
                        && matches!(found.state.as_listed(), State::Recovering | State::Live)
                }
                None if self.archive.presence(id).await.map_err(refusal::of)? == Presence::Unused => {
                    key.swap(None, Some(&OwnershipRecord { listing, state: OwnershipState::Recovering }))
                        .await?;
                    true
                }
                None => false,
            };
            if is_fit && unfit != Some(id) {
                return Ok(id);
            }
        }
    }

    async fn record_of(self, database: DatabaseId) -> Result<OwnershipRecord, Refusal> {
        OwnershipRecord::of(self.groups, database).await?.ok_or(Refusal::NoDatabase)
    }

    /// With a `parent`, the copy is made as a fork of that.
    pub(super) async fn adopt_copy(
        self,
        grant: &Grant,
        id: DatabaseId,
        checkpoint: &[u8],
        parent: Option<&Owner>,
    ) -> Result<(), Refusal> {
        let checkpoint = Checkpoint::decode(checkpoint).map_err(|it| Refusal::Invalid(it.to_string()))?;
        let OwnershipRecord { listing, state: OwnershipState::Recovering } = self.record_of(id).await? else {
            return Ok(());
        };
        let detail = format!("the source's id {}, from version {}", checkpoint.id, checkpoint.head().version);
        if parent.is_some_and(|parent| parent.ownership().listing.group != listing.group) {
            return Err(Refusal::Invalid("a fork must be in its parent's group".into()));
        }
        self.clocks.keep_counts().await?;
        let adopt = async {
            match parent {
                Some(parent) => parent.history().mirroring().fork_as_mirror(id, &checkpoint).await,
                None => self.archive.adopt_as_mirror(id, checkpoint).await,
            }
            .map_err(refusal::of)
        };
        self.actions.record(grant, &listing.name, "follow", detail, adopt).await
    }

    pub(super) async fn publish_copy(self, id: DatabaseId) -> Result<(), Refusal> {
        let ownership = self.record_of(id).await?;
        let checkpoint = self.archive.current_checkpoint(id, ownership.label()).await.map_err(refusal::of)?;
        if checkpoint.dropped().is_none() {
            self.take_name_from_held(&ownership.listing, &checkpoint).await?;
            self.unless_taken(&ownership.listing).await?;
        }
        Recoveries::of(self.node).publish(id).await.map(drop)
    }

    /// No operator can drop a lost copy that is held. So it makes way for a new one that has all which the hold keeps.
    async fn take_name_from_held(self, new: &Listing, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        if checkpoint.hold().is_some()
            && let Some(named) = self.catalog.listed(&new.name).await?
            && OwnershipRecord::of(self.groups, named).await?.is_none()
            && self.archive.replace_held_copy(named, checkpoint).await.map_err(refusal::of)?
        {
            self.catalog.take_from_lost(&new.name, None).await?;
        }
        Ok(())
    }

    pub(super) async fn undrop_copy(self, id: DatabaseId) -> Result<(), Refusal> {
        let ownership = self.node.settle_drop(&*self.groups.of(id).await?, self.record_of(id).await?).await?;
        if let OwnershipState::Discarded(_) = ownership.state {
            self.unless_taken(&ownership.listing).await?;
            self.catalog.register_again(&ownership.listing, &None).await?;
        }
        // Looking the name up completes it.
        self.unless_taken(&ownership.listing).await
    }

    pub(super) async fn redate_copy(self, id: DatabaseId, at: Timestamp) -> Result<(), Refusal> {
        let group = self.groups.of(id).await?;
        let old = self.node.settle_drop(&group, self.record_of(id).await?).await?;
        if let OwnershipState::Discarded(dropped) = old.state
            && dropped.at < at
        {
            let new = old.with(OwnershipState::Discarding(Dropped { at, ..dropped }));
            if !OwnershipRecord::key(&group, id).swap(Some(&old), Some(&new)).await? {
                return Err(Refusal::Later("the drop is being changed or undone".into()));
            }
            self.node.settle_drop(&group, new).await?;
        }
        Ok(())
    }

    /// It never touches an id of which this cluster has anything.
    pub(super) async fn keep_tombstone(self, tombstone: &[u8]) -> Result<(), Refusal> {
        let has_source = self.region.refresh().await?.source.is_some();
        let tombstone = Checkpoint::decode(tombstone).ok().filter(|it| it.is_tombstone() && has_source);
        let tombstone = tombstone
            .ok_or_else(|| Refusal::Invalid("that is no tombstone of this cluster's source".into()))?;
        for id in tombstone.ancestors().iter().chain([&tombstone.id]) {
            if OwnershipRecord::of(self.groups, *id).await?.is_some()
                || self.archive.has_trace_of(*id).await.map_err(refusal::of)?
            {
                return Ok(());
            }
        }
        Folder::empty(tombstone.id).store(self.archive.pack_store(), &tombstone).await.map_err(refusal::of)
    }

    async fn unless_taken(self, Listing { name, id, .. }: &Listing) -> Result<(), Refusal> {
        if let Some(named) = self.catalog.listed(name).await? {
            Recoveries::of(self.node).free_if_expected(name, named).await?;
        }
        match self.node.look_up(name).await? {
            Some(other) if other != *id => {
                Err(Refusal::Later(format!("an earlier {name} has yet to be dropped")))
            }
            _ => Ok(()),
        }
    }

    pub(super) async fn abandon_copy(self, id: DatabaseId) -> Result<(), Refusal> {
        let (group, old) = (self.groups.of(id).await?, self.record_of(id).await?);
        let (key, new) = (OwnershipRecord::key(&group, id), old.with(OwnershipState::Dropping));
        if old.state == OwnershipState::Recovering && key.swap(Some(&old), Some(&new)).await? {
            self.node.finish_drop(&old.listing).await?;
        }
        Ok(())
    }

    /// The checkpoint of a dropped database, which has all of its commits.
    pub(super) async fn last_checkpoint(self, id: DatabaseId) -> Result<Bytes, Refusal> {
        let ownership = self.node.settle_drop(&*self.groups.of(id).await?, self.record_of(id).await?).await?;
        let OwnershipState::Discarded(dropped) = ownership.state else { return Err(Refusal::NoDatabase) };
        let mut checkpoint =
            self.archive.current_checkpoint(id, ownership.label()).await.map_err(refusal::of)?;
        if self.archive.has_unfolded_writes(id).await.map_err(refusal::of)? {
            return Err(Refusal::Unavailable("it was dropped with commits that are in no pack".into()));
        }
        checkpoint.set_dropped(Some(dropped));
        checkpoint.through = checkpoint.through.max(dropped.at);
        Ok(checkpoint.encode())
    }

    /// A hold does not prevent this, since a copy has to make way if its original has been recovered. It stays for that long, and
    /// for a whole window from now if the original's has passed.
    pub(super) async fn set_aside(
        self,
        owner: &Arc<Owner>,
        dates: Option<(Timestamp, Timestamp)>,
    ) -> Result<(), Refusal> {
        let history = owner.history();
        // A promotion goes by this to tell whether the copy was whole when it was dropped.
        history.mirroring().save_mirrored().await.map_err(refusal::of)?;
        let dropped =
            self.catalog.with_unused_date(owner.ownership().listing.id, history.drop_as_copy(dates)).await?;
        let released = self.handovers.release(owner, OwnershipState::Discarding(dropped)).await;
        released.map_err(|_| Refusal::Abandoned)?.then_some(()).ok_or(Refusal::NotOwner)
    }

    pub(super) async fn append(self, owner: &Owner, batch: Option<Bytes>) -> Result<Holding, Refusal> {
        let (history, mut intake) = (owner.history(), owner.region.intake.lock().await);
        let through = || {
            let through =
                history.mirroring().mirrored_through().filter(|_| self.region.ties().followed().is_some());
            through.ok_or_else(|| Refusal::Invalid("this database is no copy of the source's".into()))
        };
        through()?;
        owner.is_serving().then_some(()).ok_or(Refusal::NotOwner)?;
        if let Some(batch) = batch {
            let announce =
                |records: &[_], images: &[_]| owner.reader().invalidations.extend(records.iter().zip(images));
            let received = history.receive(&mut intake, batch, &announce).await;
            // Before the next batch is let in.
            received.map_err(|error| owner.reader().refusal(error)).inspect_err(|it| owner.heed(it))?;
        }
        let place = Place { position: snapshot_of(&history.head()).into(), page: intake.page() };
        Ok(Holding { place, through: through()?, owner: self.address.clone() })
    }

    /// Returns the copies that this server does not own.
    pub(super) async fn vouch(self, heads: Vec<Head>) -> Vec<DatabaseId> {
        let (mut unowned, mut unsaved) = (Vec::new(), Vec::new());
        for Head { database, position, through, .. } in heads {
            let Some(owner) = self.owners.get(database) else {
                unowned.push(database);
                continue;
            };
            // An owner that has been replaced finds that out by its lease.
            owner.lease().note_watcher();
            owner.history().mirroring().note_mirrored((position.version, position.time), through);
            unsaved.extend(owner.history().mirroring().has_unsaved_mirroring().then_some(owner));
        }
        join_all(unsaved.iter().take(MOST_SAVED).map(|owner| owner.history().mirroring().save_mirrored()))
            .await;
        unowned
    }
}
