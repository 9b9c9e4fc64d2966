//! Whether a database that has not been recovered still needs some packs, its own or another's.
//!
//! A fork's references were in the commit store that was lost, so only its checkpoint tells.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Checkpoint, Folder};
use pagefold_protocol::Refusal;
use pagefold_protocol::recovery::Condition;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::examine;
use crate::commit_store::groups::Groups;
use crate::request::refusal;

/// A release asks about each of thousands of ids, and cannot have every checkpoint read for each.
const REUSED_FOR: Duration = Duration::from_secs(10);

pub struct Borrowers {
    groups: Arc<Groups>,
    archive: Arc<Archive>,
    /// The last reading of the pack store's checkpoints, and when it ended.
    last: Mutex<Option<(Arc<Reading>, Instant)>>,
}

/// The databases in the pack store, by their first ids.
struct Reading(BTreeMap<DatabaseId, Database>);

struct Database {
    name: String,
    /// The id of its newest checkpoint.
    id: DatabaseId,
    /// The ids in whose folders that has something to bring back, its own among them.
    homes: BTreeSet<DatabaseId>,
}

impl Borrowers {
    pub fn new(groups: Arc<Groups>, archive: Arc<Archive>) -> Self {
        Self { groups, archive, last: Mutex::default() }
    }

    /// Has the next release read the checkpoints again.
    pub async fn forget(&self) {
        *self.last.lock().await = None;
    }

    /// Whether the packs of `home` may go. They stay while its own database is lost, as after a recovery that fenced it
    /// and got no further. It fails if another that this cluster lacks has layers there.
    pub(super) async fn may_release(&self, home: DatabaseId) -> Result<bool, Refusal> {
        if self.lost_users(home).await?.is_empty() {
            return Ok(true);
        }
        // They may have been recovered since the reading.
        self.forget().await;
        let users = self.lost_users(home).await?;
        users.iter().find(|(id, _)| *id != home).map_or(Ok(users.is_empty()), |(_, name)| {
            Err(Refusal::Invalid(format!(
                "{name} needs packs of {home}, so recover it before any is released"
            )))
        })
    }

    async fn lost_users(&self, home: DatabaseId) -> Result<Vec<(DatabaseId, String)>, Refusal> {
        let (reading, mut lost) = (self.recent_reading().await?, Vec::new());
        for database in reading.0.values().filter(|it| it.homes.contains(&home)) {
            if examine(&self.groups, &self.archive, database.id).await? == Condition::Lost {
                lost.push((database.id, database.name.clone()));
            }
        }
        Ok(lost)
    }

    async fn recent_reading(&self) -> Result<Arc<Reading>, Refusal> {
        let mut last = self.last.lock().await;
        if let Some((reading, _)) = last.as_ref().filter(|(_, at)| at.elapsed() < REUSED_FOR) {
            return Ok(reading.clone());
        }
        let folders = Folder::read_all(self.archive.pack_store()).await.map_err(refusal::of)?;
        let mut all: Vec<_> = folders
            .values()
            .filter_map(|(folder, found)| Some((folder.is_fenced(), found.checkpoints.first()?)))
            .collect();
        // The last of each database counts. A fenced id may be that of a recovery which another has overtaken.
        all.sort_by_key(|(is_fenced, it)| (!is_fenced || it.is_tombstone(), it.sequence()));
        let databases = all.into_iter().map(|(_, it)| (it.origin(), self.database_in(it)));
        let reading = Arc::new(Reading(databases.collect()));
        *last = Some((reading.clone(), Instant::now()));
        Ok(reading)
    }

    fn database_in(&self, checkpoint: &Checkpoint) -> Database {
        // A recovery passes over a database whose drop can no longer be undone.
        let now = self.archive.trusted_clock().now();
        let is_gone = checkpoint.dropped().is_some_and(|dropped| dropped.until <= now);
        let homes = checkpoint.layers().map(|layer| layer.home()).chain([checkpoint.id]);
        let homes = homes.filter(|_| !is_gone).collect();
        Database { name: checkpoint.label.name.clone(), id: checkpoint.id, homes }
    }
}
