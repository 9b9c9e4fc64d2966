//! The forks in which a command clears deleted rows or rehearses a migration. Each ends with its maker.
//!
//! Its maker reads it every few seconds. One that nobody has read for a while is deleted for good by its owner. No follower or
//! backup copies one, and a purge of a relative waits for it to go. journal/working-copies.md has the reasons.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_access::{Access, Scope};
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use tokio::time::{Instant, sleep};

use super::catalog::is_live;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::{OwnershipRecord, OwnershipState};
use crate::provenance::newcomers::Newcomer;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// More than a failover takes, in which a maker can't read.
const LONGEST_UNREAD: Duration = Duration::from_secs(20);
/// Enough for one whose maker has just died.
const PURGE_WAITS: Duration = Duration::from_secs(30);

pub fn is_working_copy(listing: &Listing) -> bool {
    Scope::is_working_copy(listing.name.as_str())
}

impl Node {
    /// Deletes the working copies whose makers have gone, until it is cancelled.
    pub async fn keep_ending_working_copies(&self) {
        // How many requests each had had, and for how many looks that has been so. A pause of this server is one look.
        let mut seen = HashMap::<DatabaseId, (u64, u32)>::new();
        loop {
            sleep(LOOK_EVERY).await;
            let mut copies = self.owners.serving_entries();
            copies.retain(|it| {
                is_working_copy(&it.owner.ownership().listing) && !it.owner.history().origins().is_empty()
            });
            seen = HashMap::from_iter(copies.iter().map(|it| {
                let unread = seen.get(&it.id()).filter(|(requests, _)| *requests == it.requests());
                (it.id(), (it.requests(), unread.map_or(0, |(_, looks)| looks.saturating_add(1))))
            }));
            let abandoned = copies.iter().filter(|it| LOOK_EVERY * seen[&it.id()].1 >= LONGEST_UNREAD);
            join_all(abandoned.map(async |it| {
                let (name, outcome) = (&it.owner.ownership().listing.name, self.delete(&it.owner).await);
                tracing::info!(%name, ?outcome, "deleting a working copy whose command has ended");
            }))
            .await;
        }
    }

    /// Deletes a database and its history for good.
    pub async fn delete(&self, owner: &Arc<Owner>) -> Result<(), Refusal> {
        let listing = &owner.ownership().listing;
        Newcomer::new(&self.groups, &self.heartbeat.cache).allow_deletion(listing).await?;
        self.give_up(owner, OwnershipState::Dropping).await?;
        self.finish_drop(listing).await.map_err(|_| Refusal::Abandoned)
    }

    /// Only an owner finds that a working copy is abandoned, so each needs one at once.
    pub async fn watch_working_copy(&self, id: DatabaseId) {
        if let Err(refusal) = self.route(id, Vec::new(), true, Access::Admin).await {
            tracing::debug!(%id, %refusal, "left a working copy to the orphan scan");
        }
    }

    /// Waits for the working copies among some databases to go, if they matter, and says whether all have.
    pub async fn outlast_working_copies(
        &self,
        mut ids: Vec<DatabaseId>,
        matters: impl Fn(&Listing) -> bool,
    ) -> Result<bool, Refusal> {
        let began = Instant::now();
        while let Some(&id) = ids.last() {
            match OwnershipRecord::of(&self.groups, id).await? {
                Some(record)
                    if is_working_copy(&record.listing)
                        && matters(&record.listing)
                        && self.is_in_use(&record).await? =>
                {
                    if began.elapsed() > PURGE_WAITS {
                        return Ok(false);
                    }
                    self.watch_working_copy(id).await;
                    sleep(LOOK_EVERY / 10).await;
                }
                _ => _ = ids.pop(),
            }
        }
        Ok(true)
    }

    async fn is_in_use(&self, record: &OwnershipRecord) -> Result<bool, Refusal> {
        Ok(is_live(record) || self.look_up(&record.listing.name).await? == Some(record.listing.id))
    }
}
