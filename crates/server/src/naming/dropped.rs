//! Drops that can be undone.
//!
//! Such a drop changes the ownership record, frees the name, and tells the pack store. The database keeps its id and its
//! history until the orphan scan finds that its time is up.
//!
//! The ownership record and the name are in different groups, so neither change is atomic with the other. Each drop
//! therefore frees the name exactly once. If the catalog has the name after that, someone has undone the drop.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagefold_access::{Access, Grant};
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Dropped, Error, Folder, Presence};
use pagefold_protocol::admin::{Listing, Manage};
use pagefold_protocol::recovery::{self, Answer, Condition, State};
use pagefold_protocol::{Name, Refusal};

use crate::access::authorization::{Requester, allow};
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::naming::counts::{Counting, Mandate};
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::{OwnershipRecord, OwnershipState};
use crate::provenance::newcomers::Newcomer;
use crate::recovery::{Recoveries, announce, examine};
use crate::request::refusal;

impl Node {
    /// Takes a database from its owner and leaves `state` on its ownership record, unless it is held.
    pub async fn give_up(&self, owner: &Arc<Owner>, state: OwnershipState) -> Result<(), Refusal> {
        let released =
            owner.history().unless_held(self.handovers.release(owner, state)).await.map_err(refusal::of)?;
        // A write that timed out may have marked the ownership record all the same.
        released.map_err(|_| Refusal::Abandoned)?.then_some(()).ok_or(Refusal::NotOwner)
    }

    /// Raises the count for a change to a database, and says whether the change is still to be made.
    ///
    /// A drop whose answer is lost comes again with the count that it gave. If it has been made and undone, it stays undone.
    pub async fn begin_change(
        &self,
        requester: &Requester,
        listing: &Listing,
        change: &Manage,
    ) -> Result<bool, Refusal> {
        let mandate = Mandate::take(&self.groups, requester.counting, &listing.name).await;
        if let (Err(Refusal::Recount(_)), Manage::Discard, Counting::Given(Some(given))) =
            (&mandate, change, requester.counting)
            && self.catalog.was_dropped_since(listing.id, given).await?
        {
            return Ok(false);
        }
        let mandate = mandate?;
        requester.unless_expired()?;
        mandate.spend().await?;
        requester.unless_expired().map(|()| true)
    }

    /// Drops a database so that it can be brought back.
    pub async fn discard(
        &self,
        owner: &Arc<Owner>,
        is_in_time: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let dropped =
            self.catalog.with_next_date(&owner.ownership().listing, owner.history().drop_now()).await?;
        is_in_time()?;
        self.give_up(owner, OwnershipState::Discarding(dropped)).await
    }

    pub async fn answer_for_dropped(
        &self,
        requester: &Requester,
        request: recovery::Dropped,
    ) -> Result<Answer, Refusal> {
        let grant = &*requester.grant;
        let find = async |database| {
            let group = self.groups.of(database).await?;
            let ownership = OwnershipRecord::key(&group, database).get().await?.ok_or(Refusal::NoDatabase)?;
            allow(grant, &ownership.listing.name, Access::Admin).map(|()| (group, ownership))
        };
        let take_mandate = async |name: &Name| {
            let mandate = Mandate::take(&self.groups, requester.counting, name).await?;
            requester.unless_expired().map(|()| mandate)
        };
        match request {
            recovery::Dropped::Clear(name) => {
                allow(grant, &name, Access::Admin)?;
                return Ok(Answer::Databases(self.clear(grant, &name).await?, None));
            }
            recovery::Dropped::Order { database, at } => {
                let (_, ownership) = find(database).await?;
                if let OwnershipState::Discarding(dropped) = ownership.state {
                    self.catalog.free_name_once(&ownership.listing, dropped.at).await?;
                }
                return self.catalog.order_of_drop(database, at).await.map(Answer::Order);
            }
            recovery::Dropped::List { after } => return self.list_dropped(grant, after).await,
            recovery::Dropped::Settle(database) => {
                let (group, ownership) = find(database).await?;
                let is_dropped =
                    matches!(self.settle_drop(&group, ownership).await?.state, OwnershipState::Discarded(_));
                if is_dropped && self.archive.has_unfolded_writes(database).await.map_err(refusal::of)? {
                    return Err(Refusal::Damaged(
                        "it was dropped while it could not be opened, so its last commits are in no pack. Repair and \
                         undrop it, or drop it for good"
                            .into(),
                    ));
                }
            }
            recovery::Dropped::Undo { database, at: meant } => {
                let (group, ownership) = find(database).await?;
                self.region.admit_name().await?;
                if let State::Dropped { at, .. } = ownership.state.as_listed()
                    && meant.is_some_and(|meant| meant != at)
                {
                    // Not `Invalid`, to which `--replace` would answer by dropping whatever has the name.
                    return Err(Refusal::Unavailable(format!(
                        "{} has been brought back and dropped again meanwhile; run this again to undo that drop too",
                        ownership.listing.name
                    )));
                }
                let mandate = take_mandate(&ownership.listing.name).await?;
                let undo = mandate.spend_if_refused(self.undrop(requester, &mandate, &group, &ownership));
                self.actions
                    .record(grant, &ownership.listing.name, "undrop", format!("id {database}"), undo)
                    .await?;
            }
            recovery::Dropped::Purge(database) => {
                let (group, ownership) = find(database).await?;
                // The record was read first, so what is purged is a drop from before the mandate ended.
                take_mandate(&ownership.listing.name).await?.spend().await?;
                let (detail, purge) = (format!("id {database}, for good"), self.purge(&group, &ownership));
                self.actions.record(grant, &ownership.listing.name, "drop", detail, purge).await?;
            }
            recovery::Dropped::Forget(name) => {
                allow(grant, &name, Access::Admin)?;
                let lost = self.catalog.listed(&name).await?;
                take_mandate(&name).await?.spend().await?;
                let forget = async {
                    let lost = lost.ok_or(Refusal::NoDatabase)?;
                    if OwnershipRecord::of(&self.groups, lost).await?.is_none() {
                        self.archive.drop_lost(lost).await.map_err(refusal::of)?;
                        Recoveries::of(self).drop_if_expected(&name, lost).await?;
                        announce(self.archive.pack_store()).await?;
                    }
                    self.catalog.take_from_lost(&name, None).await
                };
                self.actions.record(grant, &name, "drop", "which was lost".into(), forget).await?;
            }
        }
        Ok(Answer::Done)
    }

    async fn list_dropped(&self, grant: &Grant, after: Option<DatabaseId>) -> Result<Answer, Refusal> {
        let (mut databases, next) = Recoveries::of(self).inventory(after).await?;
        databases.retain(|(listing, state)| {
            grant.databases.covers(listing.name.as_str())
                && matches!(state, State::Dropped { until, .. } if self.archive.trusted_clock().now() < Some(*until))
        });
        Ok(Answer::Databases(databases, next))
    }

    /// Does now what the orphan scan would for a name's dropped databases, and lists those that it can't delete whole.
    async fn clear(&self, grant: &Grant, name: &Name) -> Result<Vec<(Listing, State)>, Refusal> {
        let (mut left, mut known, mut after) = (Vec::new(), BTreeSet::new(), None);
        loop {
            let (databases, next) = Recoveries::of(self).inventory(after).await?;
            known.extend(databases.iter().map(|(listing, _)| listing.id));
            for (listing, state) in databases.into_iter().filter(|(listing, _)| listing.name == *name) {
                if self.clear_one(listing.id, state).await? {
                    left.push((listing, state));
                }
            }
            after = next;
            if after.is_none() {
                break;
            }
        }
        for lost in self.lost_with_name(name, &known).await? {
            // A follower recovers nothing, so there is no other way to reach a copy that has no name.
            let is_copy = lost.mirrored_through().is_some() && self.region.copied_through().await?.is_some();
            if !is_copy || self.catalog.listed(name).await? == Some(lost.id) {
                return Err(Refusal::Invalid(format!(
                    "the pack store has a database named {name} that was lost with the commit store. To delete it, run \
                     `pagefold recover`, and then this again. If that brings none back, add --release to it"
                )));
            }
            let forget = async { self.archive.drop_lost(lost.id).await.map_err(refusal::of) };
            self.actions.record(grant, name, "drop", format!("id {}, for good", lost.id), forget).await?;
            let (id, created) = (lost.id, lost.label.created);
            left.push((
                Listing { name: name.clone(), id, group: self.groups.number_of(id), created },
                State::Destroyed,
            ));
        }
        Ok(left)
    }

    /// The databases of a name that a recovery would bring back, whose ids are none of those that the commit store has.
    async fn lost_with_name(
        &self,
        name: &Name,
        known: &BTreeSet<DatabaseId>,
    ) -> Result<Vec<Checkpoint>, Refusal> {
        let store = self.archive.pack_store();
        let (others, mut lost) = (Folder::read_all_but(store, known).await.map_err(refusal::of)?, Vec::new());
        for (folder, found) in others.values() {
            let Some(last) = found.checkpoints.iter().max_by_key(|it| it.sequence()) else { continue };
            // Another cluster may have recovered it from this one, and a recovery here would take it from that cluster.
            if last.label.name == name.as_str()
                && !last.is_tombstone()
                && !last.ancestors().iter().any(|id| known.contains(id))
                && (!folder.is_fenced() || !self.has_successor(last).await.map_err(refusal::of)?)
                && examine(&self.groups, &self.archive, last.id).await? == Condition::Lost
            {
                lost.push(last.clone());
            }
        }
        Ok(lost)
    }

    /// Whether a fenced database has gone on under another id. A recovery may be refused or killed after its fence.
    async fn has_successor(&self, fenced: &Checkpoint) -> Result<bool, Error> {
        let store = self.archive.pack_store();
        let claims = Vec::from_iter(Folder::list(store, fenced.origin()).await?.claims().iter().copied());
        for id in claims.into_iter().filter(|id| *id != fenced.id) {
            let mut folder = Folder::list(store, id).await?;
            let found = folder.read(store).await?.checkpoints;
            if found.first().is_some_and(|it| it.is_tombstone() || !folder.is_fenced()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Says whether something stays of a database that can't be brought back.
    async fn clear_one(&self, id: DatabaseId, state: State) -> Result<bool, Refusal> {
        let group = self.groups.of(id).await?;
        let key = OwnershipRecord::key(&group, id);
        match (state, self.archive.trusted_clock().now()) {
            (State::Dropped { until, .. }, Some(now)) if until <= self.archive.trusted_clock().earliest() => {
                let Some(ownership) = key.get().await? else { return Ok(false) };
                self.tidy_dropped(&group, &self.settle_drop(&group, ownership).await?, now).await?;
            }
            (State::Destroyed, _) => {}
            _ => return Ok(false),
        }
        match key.get().await? {
            Some(OwnershipRecord { state: OwnershipState::Discarded(_), .. }) => return Ok(true),
            Some(OwnershipRecord { state: OwnershipState::Dropping, listing }) => {
                self.finish_drop(&listing).await?
            }
            _ => {}
        }
        self.archive.has_unreleased_packs(id).await.map_err(refusal::of)
    }

    /// Takes the steps of a drop that follow the first, and returns the ownership record as it then is.
    pub async fn settle_drop(
        &self,
        group: &Group,
        ownership: OwnershipRecord,
    ) -> Result<OwnershipRecord, Refusal> {
        let OwnershipState::Discarding(dropped) = ownership.state else { return Ok(ownership) };
        self.catalog.free_name_once(&ownership.listing, dropped.at).await?;
        let key = OwnershipRecord::key(group, ownership.listing.id);
        let opened = self.archive.take_over(ownership.listing.id, Some(ownership.label())).await;
        opened.iter().for_each(|history| history.close());
        // From here on, whoever undoes the drop fences this out.
        if key.get().await?.as_ref() == Some(&ownership) {
            let marked = match async { opened?.set_dropped(Some(dropped)).await }.await {
                Err(Error::Damaged(_) | Error::Invalid(_) | Error::Superseded(_)) => {
                    self.archive.mark_unopened(ownership.listing.id, ownership.label(), dropped).await
                }
                marked => marked,
            };
            marked.map_err(refusal::of)?;
            key.swap(Some(&ownership), Some(&ownership.with(OwnershipState::Discarded(dropped)))).await?;
        }
        key.get().await?.ok_or(Refusal::NoDatabase)
    }

    /// Undoes the drop that `found` shows, and no later one, however long this server is paused on the way.
    async fn undrop(
        &self,
        requester: &Requester,
        mandate: &Mandate,
        group: &Group,
        found: &OwnershipRecord,
    ) -> Result<(), Refusal> {
        let ownership = self.settle_drop(group, found.clone()).await?;
        let (name, id) = (&ownership.listing.name, ownership.listing.id);
        let overtaken = || Refusal::Later(format!("{name} is being dropped"));
        match ownership.state {
            OwnershipState::Discarded(dropped)
                if *found != ownership && found.state != OwnershipState::Discarding(dropped) =>
            {
                return Err(overtaken());
            }
            OwnershipState::Discarded(dropped) if dropped.until > self.archive.trusted_clock().now() => {}
            OwnershipState::Vacant { .. } | OwnershipState::Held { .. } => return Ok(()),
            _ => return Err(Refusal::Invalid(format!("it is too late to bring {name} back"))),
        }
        // For requests and servers of version 4, which have no mandates, each database has a count of its undrops.
        // The order of the reads matters. An undrop before the count is read shows in the name, or else in the ownership
        // record. One after that raises the count, so that this one's write fails.
        let first = self.groups.first();
        let undrops = Key::<u64>::new(&first.records, format!("undropped/{id}"));
        let count = undrops.get().await?;
        let once = undrops.change(count.as_ref(), Some(&count.unwrap_or(0).wrapping_add(1)));
        // This also frees the name from another database that is being dropped.
        if self.look_up(name).await? != Some(id)
            && OwnershipRecord::key(group, id).get().await?.as_ref() == Some(&ownership)
            && !self.register(&ownership.listing, requester, mandate, Some(once)).await??
            && undrops.get().await? == count
        {
            self.catalog.check_room_to_replace(requester).await?;
            return Err(Refusal::Invalid(format!(
                "another database is named {name} now; --replace drops that one first, which can be undone too"
            )));
        }
        (self.look_up(name).await? == Some(id)).then_some(()).ok_or_else(overtaken)
    }

    /// For an ownership record that the catalog leads to, though it says that the database is dropped: frees the name, or
    /// else completes the undoing of the drop.
    pub async fn reconcile(
        &self,
        group: &Group,
        ownership: &OwnershipRecord,
        dropped: Dropped,
    ) -> Result<(), Refusal> {
        self.catalog.free_name_once(&ownership.listing, dropped.at).await?;
        if self.catalog.listed(&ownership.listing.name).await? == Some(ownership.listing.id) {
            let vacant = ownership.with(OwnershipState::Vacant { successor: None });
            OwnershipRecord::key(group, ownership.listing.id).swap(Some(ownership), Some(&vacant)).await?;
        }
        Ok(())
    }

    /// Deletes a dropped database for good.
    async fn purge(&self, group: &Group, ownership: &OwnershipRecord) -> Result<(), Refusal> {
        match ownership.state {
            OwnershipState::Discarding(_) | OwnershipState::Discarded(_) => {
                Newcomer::new(&self.groups, &self.heartbeat.cache).allow_deletion(&ownership.listing).await?;
                let id = ownership.listing.id;
                if self.archive.has_gone_back_to_drop(id).await.map_err(refusal::of)? {
                    // This fails if it has been held since.
                    self.archive.drop_unopened(id).await.map_err(refusal::of)?;
                }
                if !OwnershipRecord::key(group, ownership.listing.id)
                    .swap(Some(ownership), Some(&ownership.with(OwnershipState::Dropping)))
                    .await?
                {
                    return Err(Refusal::Later("the drop is being completed or undone".into()));
                }
            }
            OwnershipState::Dropping | OwnershipState::Dropped(_) => {}
            _ => return Err(Refusal::Invalid(format!("{} is not dropped", ownership.listing.name))),
        }
        self.finish_drop(&ownership.listing).await
    }

    /// Does what is due for a dropped database. `now` must be a time that has certainly come.
    pub async fn tidy_dropped(
        &self,
        group: &Group,
        ownership: &OwnershipRecord,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        match ownership.state {
            OwnershipState::Discarding(_) => self.settle_drop(group, ownership.clone()).await.map(drop),
            OwnershipState::Discarded(dropped)
                if dropped.until <= Some(now)
                    || self
                        .archive
                        .has_outlived(ownership.listing.id, dropped)
                        .await
                        .map_err(refusal::of)? =>
            {
                // If the commit store has gone back, the drop may have been undone since. A recovery finds out.
                match self.archive.presence(ownership.listing.id).await {
                    Ok(Presence::Stale) => Ok(()),
                    Ok(_) | Err(Error::Damaged(_)) => self.purge(group, ownership).await,
                    Err(error) => Err(refusal::of(error)),
                }
            }
            _ => Ok(()),
        }
    }
}
