//! Finding owners for databases that nobody is asking for.
//!
//! A client brings about a takeover when it needs one. But only an owner folds and collects, so an idle
//! database that has lost its owner would keep its expired history for ever. Each server looks at a few ownership records
//! now and then, at a rate that does not depend on how many there are: in its home, and in groups with no server pool.
//!
//! Commits that are not folded cannot wait for that, since a recovery would lose them: see `log_scan`.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;

use super::standby::BEAT_EVERY;
use super::{OwnershipRecord, OwnershipState, Placed};
use crate::commit_store::groups::Group;
use crate::node::Node;
use crate::provenance::newcomers::Newcomer;
use crate::request::refusal;

const EVERY: Duration = Duration::from_secs(10);
const OWNERSHIP_RECORDS: usize = 32;
/// Longer than any request to a store can be on its way.
const SETTLING: Duration = Duration::from_secs(600);

impl Node {
    /// Scans for orphans until it is cancelled.
    pub async fn keep_patrolling(&self) {
        loop {
            tokio::time::sleep(EVERY.mul_f64(0.5 + fastrand::f64())).await;
            if let Err(refusal) = self.scan_for_orphans(self.group_to_scan().await).await {
                tracing::debug!(%refusal, "could not look for databases without an owner");
            }
        }
    }

    async fn group_to_scan(&self) -> Arc<Group> {
        let group = fastrand::choice(self.groups.all()).expect("there is a first group");
        if self.looks_after(&group).await { group } else { self.members.home.clone() }
    }

    async fn looks_after(&self, group: &Group) -> bool {
        group.number == self.members.home.number || self.members.server_pool(group).await.is_empty()
    }

    /// Looks into one ownership record. If it is an orphan's, takes it and those nearby that are in the same case.
    async fn scan_for_orphans(&self, group: Arc<Group>) -> Result<(), Refusal> {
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
        give_way_to_successor(state).await;
        for ownership in ownership_records.iter().filter(|ownership| are_alike(&ownership.state, state)) {
            self.adopt(&group, ownership, suspects.clone()).await?;
        }
        Ok(())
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
                Placed::key(group, listing.id).set(None).await?;
                key.set(None).await?;
            }
            OwnershipState::Discarded(_)
                if Newcomer::new(&self.groups, &self.heartbeat.cache).spares(listing) => {}
            _ => self.tidy_dropped(group, ownership, now).await?,
        }
        Ok(())
    }
}

fn are_alike(one: &OwnershipState, other: &OwnershipState) -> bool {
    match (one, other) {
        (OwnershipState::Held { lease, .. }, OwnershipState::Held { lease: other, .. }) => lease == other,
        _ => one == other,
    }
}

/// A database that is being handed over has no owner for a moment, and is no orphan.
pub(super) async fn give_way_to_successor(state: &OwnershipState) {
    if let OwnershipState::Vacant { successor: Some(_) } = state {
        tokio::time::sleep(2 * BEAT_EVERY).await;
    }
}
