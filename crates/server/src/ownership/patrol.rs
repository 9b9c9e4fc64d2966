//! Finding owners for databases that nobody is asking for.
//!
//! A client brings about a takeover when it needs one. But only an owner folds and collects, so an idle
//! database that has lost its owner would keep its expired history for ever. Each server looks at a few deeds
//! now and then, at a rate that does not depend on how many there are: in its home, and in groups with no crew.
//!
//! Commits that a dead owner had not folded cannot wait for that, since a recovery would lose them. So whoever comes
//! upon a dead owner looks once through all of its databases for those.

use std::collections::HashSet;
use std::mem::discriminant;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;

use super::{Deed, LeaseId, Title};
use crate::groups::Group;
use crate::node::Node;
use crate::refusal;

const EVERY: Duration = Duration::from_secs(10);
const DEEDS: usize = 32;
/// Longer than any request to a store can be on its way.
const SETTLING: Duration = Duration::from_secs(600);

impl Node {
    /// Patrols until it is cancelled.
    pub async fn keep_patrolling(&self) {
        let mut searched = HashSet::new();
        loop {
            tokio::time::sleep(EVERY.mul_f64(0.5 + fastrand::f64())).await;
            if let Err(refusal) = self.patrol(&mut searched).await {
                tracing::debug!(%refusal, "could not look for databases without an owner");
            }
        }
    }

    /// Looks into one deed. If it is an orphan's, takes it and those nearby that are in the same case.
    async fn patrol(&self, searched: &mut HashSet<LeaseId>) -> Result<(), Refusal> {
        let mut group = fastrand::choice(self.groups.all()).expect("there is a first group");
        if group.number != self.members.home.number && !self.members.crew(&group).await.is_empty() {
            group = self.members.home.clone();
        }
        let mut deeds = Deed::key(&group, group.database_id(fastrand::u64(..))).following(DEEDS).await?;
        if deeds.len() < DEEDS {
            deeds.extend(Deed::key(&group, group.database_id(0)).following(DEEDS - deeds.len()).await?);
        }
        for deed in &deeds {
            self.tidy(&group, deed).await?;
        }
        deeds.retain(|deed| {
            self.owner(deed.listing.id).is_none()
                && matches!(deed.title, Title::Vacant { .. } | Title::Held { .. } | Title::Dropping)
        });
        let Some(Deed { title, .. }) = fastrand::choice(&deeds) else { return Ok(()) };
        let suspects = match title {
            Title::Held { server, home, lease, .. } => {
                let is_theirs = *server != self.address && !group.leases.is_over(*lease).await?;
                let Some(home) = self.groups.numbered(*home) else { return Ok(()) };
                if is_theirs && self.members.is_reporting(&home, server).await? {
                    return Ok(());
                }
                vec![server.clone()]
            }
            _ => Vec::new(),
        };
        for deed in deeds.iter().filter(|deed| are_alike(&deed.title, title)) {
            self.route(deed.listing.id, suspects.clone(), true).await?;
        }
        if let Title::Held { lease, .. } = title
            && !searched.contains(lease)
            && group.leases.is_over(*lease).await?
        {
            self.take_unfolded(&group, title, &suspects).await?;
            searched.insert(*lease);
        }
        Ok(())
    }

    /// Takes over each database of a dead owner's that has commits in its log.
    async fn take_unfolded(&self, group: &Group, title: &Title, suspects: &[String]) -> Result<(), Refusal> {
        let mut after = group.database_id(0);
        loop {
            let deeds = Deed::key(group, after).following(DEEDS).await?;
            let Some(last) = deeds.last() else { return Ok(()) };
            after = last.listing.id;
            let take = async |database| {
                if self.archive.has_unfolded(database).await.map_err(refusal::of)? {
                    self.route(database, suspects.to_vec(), true).await?;
                }
                Ok::<_, Refusal>(())
            };
            let orphans = deeds.iter().filter(|deed| are_alike(&deed.title, title));
            // None is cut short in the middle of a takeover.
            join_all(orphans.map(|deed| take(deed.listing.id)))
                .await
                .into_iter()
                .collect::<Result<(), _>>()?;
        }
    }

    /// Deletes what a fork that was cut short, or a put that came after a drop, has left in the stores.
    async fn tidy(&self, group: &Group, deed: &Deed) -> Result<(), Refusal> {
        let Deed { listing, title } = deed;
        let now = self.archive.witness().now().unwrap_or_default();
        let has_settled = |since: Timestamp| Duration::from_micros(now.0.saturating_sub(since.0)) > SETTLING;
        let key = Deed::key(group, listing.id);
        match *title {
            Title::Unnamed if has_settled(listing.created) => {
                let is_named = self.listed(&listing.name).await? == Some(listing.id);
                let title = if is_named { Title::Vacant { heir: None } } else { Title::Dropping };
                if key.swap(Some(deed), Some(&deed.with(title))).await? && !is_named {
                    self.finish_drop(listing).await?;
                }
            }
            Title::Dropped(time) if has_settled(time) => {
                self.archive.destroy(listing.id, Some(deed.label())).await.map_err(refusal::of)?;
                key.set(None).await?;
            }
            _ => self.tidy_dropped(group, deed, now).await?,
        }
        Ok(())
    }
}

fn are_alike(one: &Title, other: &Title) -> bool {
    match (one, other) {
        (Title::Held { lease, .. }, Title::Held { lease: other, .. }) => lease == other,
        _ => discriminant(one) == discriminant(other),
    }
}
