//! Why each database is on this server, and where an operator wants it.
//!
//! An owner that hands a database over leaves a record of that. The next one reads it once it is serving, so that no takeover
//! waits for it.

use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{DatabaseId, Epoch, Timestamp};
use pagefold_protocol::Refusal;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::OwnershipState;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::ownership::owner_table::{OwnerEntry, OwnerTable};
use crate::placement::{Reason, ServerKey};

const READ_EVERY: Duration = Duration::from_millis(500);
const READS_AT_ONCE: usize = 32;

/// How a database came to its owner.
#[derive(Clone)]
pub struct Arrival {
    pub time: Timestamp,
    /// In words, unless this is its first owner.
    pub why: Option<String>,
    /// If it was handed over.
    pub reason: Option<Reason>,
    /// Where an operator has put it.
    pub assigned: Option<ServerKey>,
    /// Whether the last owner's record has been taken into account.
    pub is_complete: bool,
}

impl Arrival {
    /// As far as the ownership record says that the server at `address` has replaced.
    pub fn after(old: &OwnershipState, address: &str, epoch: Epoch, time: Timestamp) -> Self {
        let is_first = epoch == Epoch(1);
        let why = match old {
            OwnershipState::Held { server, .. } if server == address => "its owner opened it again".into(),
            OwnershipState::Held { server, .. } => format!("from {server}, which had stopped"),
            _ => "its last owner gave it up".into(),
        };
        Self { time, why: (!is_first).then_some(why), reason: None, assigned: None, is_complete: is_first }
    }
}

/// What is stored of a database's placement.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Placed {
    pub assigned: Option<ServerKey>,
    /// The last owner that handed it over: its epoch, its address and its reason.
    pub last_move: Option<(Epoch, String, Reason)>,
}

impl Placed {
    pub fn key(group: &Group, database: DatabaseId) -> Key<'_, Self> {
        Key::new(&group.records, format!("placed/{database}"))
    }

    /// Changes the record of a database that is served here, and returns what it was.
    pub async fn change(
        groups: &Groups,
        entry: &OwnerEntry,
        change: impl FnOnce(&mut Self),
    ) -> Result<Self, Refusal> {
        let group = groups.of(entry.id()).await?;
        let key = Self::key(&group, entry.id());
        let old = key.get().await?.unwrap_or_default();
        let mut new = old.clone();
        change(&mut new);
        key.set(Some(&new)).await?;
        old.complete(entry);
        entry.tracker.lock().arrival.assigned = new.assigned;
        Ok(old)
    }

    fn complete(&self, entry: &OwnerEntry) {
        let arrival = &mut entry.tracker.lock().arrival;
        if std::mem::replace(&mut arrival.is_complete, true) {
            return;
        }
        arrival.assigned = self.assigned;
        if let Some((epoch, from, reason)) = &self.last_move
            && epoch.next() == entry.owner.history().epoch()
        {
            arrival.why = Some(format!("from {from}, since {}", reason.words()));
            arrival.reason = Some(*reason);
        }
    }
}

/// Reads the records of the databases that come to this server, until it is cancelled.
pub async fn keep_reading(groups: &Groups, owners: &OwnerTable) {
    let read = async |entry: &OwnerEntry| {
        let record = match Placed::key(&*groups.of(entry.id()).await?, entry.id()).get().await {
            // It is only advice.
            Err(Refusal::Damaged(_)) => None,
            record => record?,
        };
        record.unwrap_or_default().complete(entry);
        Ok::<_, Refusal>(())
    };
    loop {
        sleep(READ_EVERY).await;
        let mut due = owners.lively_entries();
        due.retain(|entry| !entry.tracker.lock().arrival.is_complete);
        due.sort_by_cached_key(|entry| std::cmp::Reverse(entry.tracker.lock().load()));
        join_all(due.iter().take(READS_AT_ONCE).map(|entry| read(entry))).await;
    }
}
