//! Finding owners for databases that nobody is asking for.
//!
//! A client brings about a takeover when it needs one. But only an owner folds and collects, so an idle
//! database that has lost its owner would keep its expired history for ever. Each server looks at a few ownership records
//! now and then, at a rate that does not depend on how many there are: in its home, and in groups with no server pool.
//!
//! Commits that a dead owner had not folded cannot wait for that, since a recovery would lose them. So whoever comes
//! upon a dead owner looks once through all of its databases for those. A sample seldom shows one that had few, so each
//! server also reads the records in order, a few thousand at a time, only to see whose they are.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_access::Access;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::MAX_ENTRIES;

use super::lease::Verdict;
use super::{LeaseId, OwnershipRecord, OwnershipState};
use crate::groups::Group;
use crate::node::Node;
use crate::refusal;

const EVERY: Duration = Duration::from_secs(10);
const OWNERSHIP_RECORDS: usize = 32;
/// How many times [`MAX_ENTRIES`] records are read in one round, in the search for dead owners.
const PAGES_IN_A_ROUND: usize = 5;
/// Where there are more leases, there are also more servers to look into them.
const LEASES_IN_A_ROUND: usize = 16;
/// Longer than any request to a store can be on its way.
const SETTLING: Duration = Duration::from_secs(600);
/// These would leave groups out for minutes if each searched only one in a round.
const FEW_SERVERS: usize = 16;

/// How far the search for dead owners has come in one group.
struct Search {
    group: Arc<Group>,
    cursor: DatabaseId,
    searched: HashSet<LeaseId>,
}

impl Node {
    /// Scans for orphans until it is cancelled.
    pub async fn keep_patrolling(&self) {
        let mut searches = BTreeMap::new();
        loop {
            tokio::time::sleep(EVERY.mul_f64(0.5 + fastrand::f64())).await;
            for group in self.groups.all() {
                let cursor = group.database_id(0);
                searches.entry(group.number).or_insert(Search { group, cursor, searched: HashSet::new() });
            }
            let chosen = self.group_to_scan().await;
            if let Some(search) = searches.get_mut(&chosen.number)
                && let Err(refusal) = self.scan_for_orphans(chosen.clone(), &mut search.searched).await
            {
                tracing::debug!(%refusal, "could not look for databases without an owner");
            }
            let are_few = self.members.addresses().len() < FEW_SERVERS;
            join_all(searches.values_mut().map(async |Search { group, cursor, searched }| {
                if (group.number == chosen.number || are_few && self.looks_after(group).await)
                    && let Err(refusal) = self.scan_for_dead_owners(group, cursor, searched).await
                {
                    tracing::debug!(%refusal, "could not look for owners that have died");
                }
            }))
            .await;
        }
    }

    async fn group_to_scan(&self) -> Arc<Group> {
        let group = fastrand::choice(self.groups.all()).expect("there is a first group");
        if self.looks_after(&group).await { group } else { self.members.home.clone() }
    }

    async fn looks_after(&self, group: &Group) -> bool {
        group.number == self.members.home.number || self.members.server_pool(group).await.is_empty()
    }

    /// Reads on from `cursor`, and looks into the leases that it meets. It asks no live owner for a database.
    async fn scan_for_dead_owners(
        &self,
        group: &Group,
        cursor: &mut DatabaseId,
        searched: &mut HashSet<LeaseId>,
    ) -> Result<(), Refusal> {
        let (mut met, mut owners, mut unopened) = (HashSet::new(), Vec::new(), Vec::new());
        for _ in 0..PAGES_IN_A_ROUND {
            // After the last record, or one that can't be read, it begins again.
            let after = std::mem::replace(cursor, group.database_id(0));
            let ownership_records = OwnershipRecord::key(group, after).following(MAX_ENTRIES).await?;
            for OwnershipRecord { listing, state } in &ownership_records {
                let OwnershipState::Held { lease, .. } = state else { continue };
                if self.owner(listing.id).is_some() {
                    continue;
                }
                if group.leases.own().is_some_and(|own| own.id == *lease) {
                    unopened.push(listing.id);
                }
                if !searched.contains(lease) && met.insert(*lease) {
                    owners.push((*lease, state.clone()));
                }
            }
            let Some(last) = ownership_records.get(MAX_ENTRIES - 1) else { break };
            *cursor = last.listing.id;
        }
        fastrand::shuffle(&mut owners);
        for (lease, state) in owners.iter().take(LEASES_IN_A_ROUND) {
            match self.take_unfolded_if_dead(group, state).await {
                Ok(true) => _ = searched.insert(*lease),
                Ok(false) => {}
                Err(refusal) => tracing::debug!(%refusal, "could not look into an owner's lease"),
            }
        }
        // Our own takeover can fail after its claim, as while the pack store is down. Nobody else will try again.
        fastrand::shuffle(&mut unopened);
        for database in unopened.into_iter().take(OWNERSHIP_RECORDS) {
            if self.archive.has_unfolded(database).await.map_err(refusal::of)? {
                self.route(database, Vec::new(), true, Access::Admin).await?;
            }
        }
        Ok(())
    }

    /// Says whether the owner in `state` was dead.
    async fn take_unfolded_if_dead(&self, group: &Group, state: &OwnershipState) -> Result<bool, Refusal> {
        let OwnershipState::Held { server, home, lease, .. } = state else { return Ok(false) };
        let Some(home) = self.groups.numbered(*home) else { return Ok(false) };
        let suspects = [server.clone()];
        if !group.leases.is_over(*lease).await?
            && (group.leases.own().is_some_and(|own| own.id == *lease)
                || *server != self.address && self.members.is_reporting(&home, server).await?
                || self.judge(group, *lease, server, &suspects).await? != Verdict::Over)
        {
            return Ok(false);
        }
        self.take_unfolded(group, state, &suspects).await.map(|()| true)
    }

    /// Looks into one ownership record. If it is an orphan's, takes it and those nearby that are in the same case.
    async fn scan_for_orphans(
        &self,
        group: Arc<Group>,
        searched: &mut HashSet<LeaseId>,
    ) -> Result<(), Refusal> {
        let mut ownership_records = OwnershipRecord::key(&group, group.database_id(fastrand::u64(..)))
            .following(OWNERSHIP_RECORDS)
            .await?;
        if ownership_records.len() < OWNERSHIP_RECORDS {
            ownership_records.extend(
                OwnershipRecord::key(&group, group.database_id(0))
                    .following(OWNERSHIP_RECORDS - ownership_records.len())
                    .await?,
            );
        }
        for ownership in &ownership_records {
            self.tidy(&group, ownership).await?;
        }
        ownership_records.retain(|ownership| {
            self.owner(ownership.listing.id).is_none()
                && matches!(
                    ownership.state,
                    OwnershipState::Vacant { .. } | OwnershipState::Held { .. } | OwnershipState::Dropping
                )
        });
        let Some(OwnershipRecord { state, .. }) = fastrand::choice(&ownership_records) else { return Ok(()) };
        let suspects = match state {
            OwnershipState::Held { server, home, lease, .. } => {
                let is_theirs = *server != self.address && !group.leases.is_over(*lease).await?;
                let Some(home) = self.groups.numbered(*home) else { return Ok(()) };
                if is_theirs && self.members.is_reporting(&home, server).await? {
                    return Ok(());
                }
                vec![server.clone()]
            }
            _ => Vec::new(),
        };
        for ownership in ownership_records.iter().filter(|ownership| are_alike(&ownership.state, state)) {
            self.route(ownership.listing.id, suspects.clone(), true, Access::Admin).await?;
        }
        if let OwnershipState::Held { lease, .. } = state
            && !searched.contains(lease)
            && group.leases.is_over(*lease).await?
        {
            self.take_unfolded(&group, state, &suspects).await?;
            searched.insert(*lease);
        }
        Ok(())
    }

    /// Takes over each database of a dead owner's that has commits in its log.
    async fn take_unfolded(
        &self,
        group: &Group,
        state: &OwnershipState,
        suspects: &[String],
    ) -> Result<(), Refusal> {
        let mut after = group.database_id(0);
        loop {
            let ownership_records = OwnershipRecord::key(group, after).following(OWNERSHIP_RECORDS).await?;
            let Some(last) = ownership_records.last() else { return Ok(()) };
            after = last.listing.id;
            let take = async |database| {
                if self.archive.has_unfolded(database).await.map_err(refusal::of)? {
                    self.route(database, suspects.to_vec(), true, Access::Admin).await?;
                }
                Ok::<_, Refusal>(())
            };
            let orphans = ownership_records.iter().filter(|ownership| are_alike(&ownership.state, state));
            // None is cut short in the middle of a takeover.
            join_all(orphans.map(|ownership| take(ownership.listing.id)))
                .await
                .into_iter()
                .collect::<Result<(), _>>()?;
        }
    }

    /// Deletes what a fork that was cut short, or a put that came after a drop, has left in the stores.
    async fn tidy(&self, group: &Group, ownership: &OwnershipRecord) -> Result<(), Refusal> {
        let OwnershipRecord { listing, state } = ownership;
        let now = self.archive.trusted_clock().now().unwrap_or_default();
        let has_settled = |since: Timestamp| Duration::from_micros(now.0.saturating_sub(since.0)) > SETTLING;
        let key = OwnershipRecord::key(group, listing.id);
        match *state {
            OwnershipState::Unnamed if has_settled(listing.created) => {
                let is_named = self.catalog.listed(&listing.name).await? == Some(listing.id);
                let state = if is_named {
                    OwnershipState::Vacant { successor: None }
                } else {
                    OwnershipState::Dropping
                };
                if key.swap(Some(ownership), Some(&ownership.with(state))).await? && !is_named {
                    self.finish_drop(listing).await?;
                }
            }
            OwnershipState::Dropped(time) if has_settled(time) => {
                self.archive.destroy(listing.id, Some(ownership.label())).await.map_err(refusal::of)?;
                key.set(None).await?;
            }
            _ => self.tidy_dropped(group, ownership, now).await?,
        }
        Ok(())
    }
}

fn are_alike(one: &OwnershipState, other: &OwnershipState) -> bool {
    match (one, other) {
        (OwnershipState::Held { lease, .. }, OwnershipState::Held { lease: other, .. }) => lease == other,
        _ => discriminant(one) == discriminant(other),
    }
}
