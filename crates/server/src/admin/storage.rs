//! The requests about where a database's history is stored: `gc --purge`, `move --cell` and their part of `info`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use pagefold_access::{Access, Grant};
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Error, History, purge_and_explain};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::{Answer, Listing};
use pagefold_protocol::storage::{Copies, Forget, Report, Request};

use crate::access::authorization::{allow, denied};
use crate::access::sight::Sight;
use crate::admin::caches::Caches;
use crate::admin::manage::let_brief_pins_lapse;
use crate::admin::retirement::{CopyNotes, delete_late_copies};
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::{OwnershipRecord, OwnershipState};
use crate::provenance::newcomers::Newcomer;
use crate::recovery::Recoveries;
use crate::request::refusal;

const MANIFESTS_AT_ONCE: usize = 32;

impl Node {
    pub async fn answer_for_storage(
        &self,
        grant: &Grant,
        owner: &Owner,
        request: Request,
    ) -> Result<Answer, Refusal> {
        let (history, mut delays) = (owner.history(), Vec::new());
        match request {
            Request::Describe => {}
            Request::ForgetStoppedServers if !grant.databases.is_everything() => {
                return Err(denied("forgetting servers needs a token for all databases, *"));
            }
            Request::ForgetStoppedServers => {
                Caches::of(self).forget_stopped_servers().await?;
                Newcomer::new(&self.groups, &self.heartbeat.cache).accept().await?;
            }
            Request::Purge(time) | Request::PurgeRelative(time) => {
                history.times().vouch_for(time);
                if let Request::Purge(_) = request
                    && !Box::pin(self.outlast_copies_of(grant, history)).await?
                {
                    delays.push("a `fork` or a `migrate --dry-run` is working in a copy of it; purge again once that has ended".into());
                }
                let_brief_pins_lapse(owner).await;
                let purge = purge_and_explain(history, || history.purger().purge());
                delays.extend(Box::pin(purge).await.map_err(refusal::of)?);
            }
            // A tenant must not be able to put its data where it harms others.
            Request::MoveToCell(_) if !grant.databases.is_everything() => {
                return Err(denied("moving a database needs a token for all databases, *"));
            }
            Request::MoveToCell(cell) => {
                history.whereabouts().move_to_cell(cell.into()).await.map_err(refusal::of)?;
            }
        }
        let (storage, sight) =
            (history.purger().storage().await.map_err(refusal::of)?, Sight::of(history, &grant.databases));
        let mut copies = None;
        if let Request::Purge(_) | Request::PurgeRelative(_) = request {
            self.region.read(&*self.groups.of(owner.ownership().listing.id).await?).await?;
            let others =
                Caches::of(self).servers_with_copies().await?.into_iter().filter(|it| *it != self.address);
            let servers = others.chain(self.region.follower_url()).collect();
            copies = Some(Copies { homes: storage.homes, servers, ..Copies::default() });
        }
        if let (Request::Purge(time), Some(copies)) = (request, &mut copies) {
            delays.extend(Box::pin(self.see_to_relatives(grant, owner, time, copies)).await?);
        }
        if let Some(copies) = &copies {
            // Before the search for late copies, which then finds all that have landed.
            if self.archive.pack_store().may_put_late() && self.archive.pack_store().cell_count() > 1 {
                let notes = CopyNotes { first: &self.groups.first(), archive: &self.archive };
                delays.extend(notes.settle(&copies.homes).await?.map(|left| {
                    let left = pagefold_format::words::duration(Duration::from_secs(left.as_secs() + 1));
                    format!("`retire-cell` has sent a copy that its store has not answered, and may still carry it out; purge again in {left}")
                }));
            }
            let cell_of =
                |home: &DatabaseId| self.archive.pack_store().cell_of_group(self.groups.number_of(*home));
            let mut cells = BTreeSet::from_iter(copies.homes.iter().map(cell_of));
            cells.extend(storage.cells.keys());
            for cell in cells {
                let swept = Box::pin(delete_late_copies(&self.archive, cell)).await;
                delays.extend(swept.err().map(|error| {
                    tracing::warn!(%error, "could not look for the copies of a cancelled retirement");
                    format!("a cancelled retirement of cell {cell} may have left copies in a store that fails; purge again once that answers")
                }));
            }
        }
        let report = Report {
            oldest_bytes: Some(storage.oldest.1).filter(|_| sight.first() <= storage.oldest.0),
            pinned_versions: storage.pinned_versions as u32,
            zeroes: owner.zeroes(),
            cell: history.whereabouts().cell() as u16,
            cells: storage.cells.into_iter().map(|(cell, bytes)| (cell as u16, bytes)).collect(),
            copies,
        };
        Ok(if delays.is_empty() { Answer::Storage(report) } else { Answer::Unfinished(report, delays) })
    }

    /// Waits for the working copies of its relatives, except those of another scope that share only what another scope wrote.
    async fn outlast_copies_of(&self, grant: &Grant, history: &History) -> Result<bool, Refusal> {
        let own_homes = self.homes_in_scope(grant, history, &history.purger().homes()).await?;
        let close = history.purger().relatives_through(own_homes).await.map_err(refusal::of)?;
        let relatives = Vec::from_iter(history.purger().relatives().await.map_err(refusal::of)?);
        let matters = |it: &Listing| close.contains(&it.id) || grant.databases.covers(it.name.as_str());
        self.outlast_working_copies(relatives, matters).await
    }

    /// Lists the relatives that the caller can purge by name, and purges those that are dropped. Fails if another needs it.
    /// Returns what delays those purges.
    async fn see_to_relatives(
        &self,
        grant: &Grant,
        owner: &Owner,
        time: Timestamp,
        copies: &mut Copies,
    ) -> Result<Vec<String>, Refusal> {
        let (history, mut delays) = (owner.history(), Vec::new());
        let (own_homes, mut out_of_reach) = (self.homes_in_scope(grant, history, &copies.homes).await?, 0);
        for (id, mut homes) in self.relatives_of(grant, owner).await? {
            let Some(ownership) = OwnershipRecord::of(&self.groups, id).await? else {
                copies.other_forks += 1;
                continue;
            };
            let name = &ownership.listing.name;
            let is_covered = grant.databases.covers(name.as_str());
            // This also completes the undoing of a drop.
            let is_named = self.look_up(name).await? == Some(id);
            if is_covered && is_named {
                copies.forks.push(name.clone());
                continue;
            }
            copies.other_forks += 1;
            if ownership.state == OwnershipState::Dropping {
                self.finish_drop(&ownership.listing).await?;
            }
            homes.extend(if is_covered { &copies.homes } else { &own_homes });
            if history.purger().needs_purge_of(id, &homes).await.map_err(refusal::of)? {
                match is_named {
                    true => out_of_reach += 1,
                    false => {
                        let theirs = self.purge_dropped(ownership, is_covered.then_some(time)).await?;
                        delays.extend(theirs.iter().map(|why| format!("in a dropped fork, {why}")));
                        homes.retain(|home| !copies.homes.contains(home));
                        copies.homes.extend(homes);
                    }
                }
            }
        }
        if out_of_reach > 0 {
            return Err(Refusal::Invalid(format!(
                "forks outside the token's scope ({out_of_reach}) keep its old packs; purge with a token that covers them"
            )));
        }
        self.archive.forget_deleted_packs(Some(&copies.homes)).await.map_err(refusal::of)?;
        Ok(delays)
    }

    /// Each with the homes of any copies that it has of this database's past.
    async fn relatives_of(
        &self,
        grant: &Grant,
        owner: &Owner,
    ) -> Result<BTreeMap<DatabaseId, Vec<DatabaseId>>, Refusal> {
        let (history, own) = (owner.history(), &owner.ownership().listing);
        let sharing = history.purger().relatives().await.map_err(refusal::of)?;
        let mut relatives = BTreeMap::from_iter(sharing.into_iter().map(|id| (id, Vec::new())));
        let may_have_been_parted = history.purger().was_mirrored() || history.last_recovered().is_some();
        let mut next = may_have_been_parted.then(DatabaseId::default);
        while next.is_some() {
            let databases;
            (databases, next) = Recoveries::of(self).inventory(next).await?;
            let others = Vec::from_iter(databases.iter().map(|(it, _)| it).filter(|it| it.id != own.id));
            for some in others.chunks(MANIFESTS_AT_ONCE) {
                // What another scope wrote, such as a template, is for that one to erase.
                let homes = try_join_all(some.iter().map(|it| {
                    let (other, matters) =
                        ((it.id, it.name.as_str()), |name: &str| grant.databases.covers(name));
                    history.homes_of_shared_past(own.name.as_str(), other, matters)
                }));
                let homes = homes.await.map_err(refusal::of)?;
                relatives
                    .extend(some.iter().map(|it| it.id).zip(homes).filter(|(_, homes)| !homes.is_empty()));
            }
        }
        Ok(relatives)
    }

    /// What another scope wrote, such as a template, is for that one to erase. Of a home that is gone, only origins have the name.
    async fn homes_in_scope(
        &self,
        grant: &Grant,
        history: &History,
        homes: &[DatabaseId],
    ) -> Result<Vec<DatabaseId>, Refusal> {
        let (scope, mut covered) = (&grant.databases, Vec::new());
        let may_be_own = history.last_recovered().is_some()
            || history.origins().iter().any(|it| it.name.as_ref().is_none_or(|name| scope.covers(name)));
        for &home in homes {
            let ownership = OwnershipRecord::of(&self.groups, home).await?;
            if ownership.map_or(may_be_own, |it| scope.covers(it.listing.name.as_str())) {
                covered.push(home);
            }
        }
        Ok(covered)
    }

    /// Opens a database that has no name, for as long as its purge takes. `time` is that of an admin of its own.
    async fn purge_dropped(
        &self,
        ownership: OwnershipRecord,
        time: Option<Timestamp>,
    ) -> Result<Vec<String>, Refusal> {
        Newcomer::new(&self.groups, &self.heartbeat.cache).allow_deletion(&ownership.listing).await?;
        let changing = || Refusal::Later("a fork is being made, recovered, purged or brought back".into());
        let (id, group) = (ownership.listing.id, self.groups.of(ownership.listing.id).await?);
        let ownership = self.settle_drop(&group, ownership).await?;
        let OwnershipState::Discarded(_) = ownership.state else { return Err(changing()) };
        let failed = |error| match error {
            Error::Deposed | Error::Dropped => changing(),
            error => refusal::of(error),
        };
        let history = self.archive.take_over(id, Some(ownership.label())).await.map_err(failed)?;
        history.close();
        // From here on, whoever undoes the drop fences this out.
        if OwnershipRecord::key(&group, id).get().await? != Some(ownership) {
            return Err(changing());
        }
        time.into_iter().for_each(|time| history.times().vouch_for(time));
        Box::pin(purge_and_explain(&history, || history.purger().purge_dropped())).await.map_err(failed)
    }

    pub async fn forget_deleted(
        &self,
        grant: &Grant,
        Forget { database, homes }: Forget,
    ) -> Result<(), Refusal> {
        allow(grant, &self.catalog.name_of(database).await?, Access::Admin)?;
        self.archive.forget_deleted_packs(Some(&homes)).await.map_err(refusal::of)?;
        Caches::of(self).check_alone_at_address().await
    }
}
