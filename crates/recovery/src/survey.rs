//! What a pack store or a backup says of itself.

use std::collections::{BTreeMap, BTreeSet};

use pagefold_format::DatabaseId;
use pagefold_history::{Checkpoint, Folder, Found, Watermark};
use pagefold_store::{PackError, PackStore};

use crate::Error;

/// Tells a backup from a cluster's own pack store.
pub const BACKUP_MARKER: &str = "backup/README";

/// Every checkpoint and watermark in a store.
#[derive(Default)]
pub struct Survey {
    folders: BTreeMap<DatabaseId, (Folder, Found)>,
    watermarks: BTreeMap<DatabaseId, Vec<Watermark>>,
    /// The ids that have packs, unless this is a backup: there they may belong to a copy that was interrupted.
    homes: Vec<DatabaseId>,
    /// The ids that a later one has replaced.
    ancestors: BTreeSet<DatabaseId>,
    is_backup: bool,
}

impl Survey {
    pub async fn of(store: &dyn PackStore) -> Result<Self, Error> {
        let is_backup = match store.get_range(BACKUP_MARKER, 0..1).await {
            Err(PackError::Missing(_)) => false,
            marker => marker.map(|_| true)?,
        };
        // In this order, whatever the first two mention has its checkpoint in the third.
        let folders = if is_backup { Vec::new() } else { store.folders().await? };
        let homes = folders.iter().filter_map(|folder| folder.parse().ok()).collect();
        let watermarks = Watermark::read_all(store).await?;
        let folders = Folder::read_all(store).await?;
        let mut survey = Self { folders, watermarks, homes, ancestors: BTreeSet::new(), is_backup };
        survey.ancestors = survey.all().flat_map(Checkpoint::ancestors).copied().collect();
        Ok(survey)
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.homes.is_empty() && self.watermarks.is_empty()
    }

    /// Whether a cluster keeps its packs here, or did.
    pub fn is_in_use(&self) -> bool {
        (!self.is_backup && !self.is_empty()) || self.folders.values().any(|(folder, _)| folder.is_fenced())
    }

    pub fn folder(&self, id: DatabaseId) -> Folder {
        self.folders.get(&id).map_or(Folder::empty(id), |(folder, _)| folder.clone())
    }

    pub fn found(&self, id: DatabaseId) -> Found {
        self.folders.get(&id).map(|(_, found)| found.clone()).unwrap_or_default()
    }

    pub fn all(&self) -> impl Iterator<Item = &Checkpoint> {
        self.folders.values().flat_map(|(_, found)| &found.checkpoints)
    }

    /// Each id's newest checkpoint.
    pub fn newest(&self) -> impl Iterator<Item = &Checkpoint> {
        self.folders.values().filter_map(|(_, found)| found.checkpoints.first())
    }

    pub fn newest_of(&self, id: DatabaseId) -> Option<&Checkpoint> {
        self.folders.get(&id)?.1.checkpoints.first()
    }

    /// Each database's newest checkpoint under any of its ids, by the first of those.
    pub fn tips(&self) -> BTreeMap<DatabaseId, &Checkpoint> {
        let mut newest: Vec<_> = self.newest().collect();
        newest.sort_by_key(|checkpoint| checkpoint.sequence());
        newest.into_iter().map(|checkpoint| (checkpoint.origin(), checkpoint)).collect()
    }

    pub fn has_descendant(&self, checkpoint: &Checkpoint) -> bool {
        self.ancestors.contains(&checkpoint.id)
    }

    pub fn watermarks(&self, id: DatabaseId) -> &[Watermark] {
        self.watermarks.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The databases of which there is a trace but no checkpoint that can be read, with their names if those are known.
    pub fn unreadable(&self) -> impl Iterator<Item = (DatabaseId, String)> {
        let lenders: BTreeSet<_> =
            self.all().flat_map(Checkpoint::layers).map(|layer| layer.home()).collect();
        let damaged =
            self.folders.iter().filter(|(_, (_, found))| !found.damaged.is_empty()).map(|(id, _)| id);
        let homes = self.homes.iter().filter(|home| !lenders.contains(home));
        let mut ids: BTreeSet<_> = damaged.chain(self.watermarks.keys()).chain(homes).copied().collect();
        ids.retain(|id| self.newest_of(*id).is_none() && !self.ancestors.contains(id));
        let name = |id| self.watermarks(id).first().map_or("a database".into(), |it| it.name.clone());
        ids.into_iter().map(move |id| (id, name(id)))
    }
}
