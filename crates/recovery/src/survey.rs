//! What a pack store or a backup says of itself.

use std::collections::{BTreeMap, BTreeSet};

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Folder, Found, Watermark};
use pagefold_store::PackStore;

use crate::runs::{Idle, Runs};
use crate::{Error, clock, runs};

/// Tells a backup from a cluster's own pack store.
const BACKUP_FOLDER: &str = "backup";
/// The first thing that is put there.
pub const BACKUP_MARKER: &str = "backup/README";
/// No database has this id. A backup has a fence under it, since version 3's `backup` refuses a place with any fence.
/// That command would keep only the last of a database's histories.
pub const SHUTS_OUT_VERSION_3: DatabaseId = DatabaseId(0);
/// Only version 4 reads this folder's name as an id, so only its `backup` finds a fence there, and refuses the place. It
/// would take later checkpoints for damaged, and delete them.
pub const SHUTS_OUT_VERSION_4: &str = "checkpoints/+000000000000001/fence";

/// Every checkpoint and watermark in a store.
#[derive(Default)]
pub struct Survey {
    folders: BTreeMap<DatabaseId, (Folder, Found)>,
    watermarks: BTreeMap<DatabaseId, Vec<Watermark>>,
    /// When each id's watermarks were last raised.
    marked: BTreeMap<DatabaseId, Timestamp>,
    /// The ids that have packs, unless this is a backup: there they may belong to a copy that was interrupted.
    homes: Vec<DatabaseId>,
    /// The ids that a later one has replaced.
    ancestors: BTreeSet<DatabaseId>,
    /// The ids that the database with each first id has checkpoints under.
    families: BTreeMap<DatabaseId, BTreeSet<DatabaseId>>,
    is_backup: bool,
    /// What the runs of a backup have recorded.
    pub runs: Runs,
    /// In a backup, the clocks with which each checkpoint is stored. A run may have recorded later ones.
    pub stored_clocks: Idle,
}

impl Survey {
    pub async fn of(store: &dyn PackStore) -> Result<Self, Error> {
        // A run takes its lock before it knows what the place is. Any other sign will do, since any may be lost.
        // A whole backup that is kept under that folder's name leaves none of them.
        let is_sign = |name: &str| {
            [BACKUP_MARKER, runs::FOLDER, clock::FOLDER].iter().any(|sign| name.starts_with(sign))
        };
        let is_backup = store.list(BACKUP_FOLDER).await?.iter().any(|it| is_sign(&it.name))
            || Folder::list(store, SHUTS_OUT_VERSION_3).await?.is_fenced();
        // The checkpoints come last, so that whatever the others mention has one.
        let folders = if is_backup { Vec::new() } else { store.folders().await? };
        let homes = folders.iter().filter_map(|folder| folder.parse().ok()).collect();
        let (mut watermarks, mut marked) = (BTreeMap::new(), BTreeMap::new());
        for (id, all) in Watermark::read_all(store).await? {
            marked
                .extend(all.iter().map(|(it, stored)| it.through.max(*stored)).max().map(|time| (id, time)));
            watermarks.insert(id, all.into_iter().map(|(it, _)| it).collect());
        }
        let runs = if is_backup { Runs::read(store).await? } else { Runs::default() };
        let mut folders = Folder::read_all(store).await?;
        folders.remove(&SHUTS_OUT_VERSION_3);
        let (idle, mut stored_clocks) = (runs.idle(), Idle::new());
        for checkpoint in
            folders.values_mut().flat_map(|(_, found)| &mut found.checkpoints).filter(|_| is_backup)
        {
            let (substance, clocks) = (checkpoint.substance(), checkpoint.clocks());
            // Whoever has stored the later of two is about to delete the other.
            let stored = stored_clocks.entry(substance).or_insert(clocks);
            if !stored.follow(&clocks) {
                *stored = clocks;
            }
            if let Some(later) = idle.get(&substance).filter(|later| later.follow(&clocks)) {
                *checkpoint = checkpoint.with_clocks(*later);
            }
        }
        let mut survey =
            Self { stored_clocks, folders, watermarks, marked, homes, is_backup, runs, ..Self::default() };
        survey.ancestors = survey.all().flat_map(Checkpoint::ancestors).copied().collect();
        for (origin, id) in survey.all().map(|it| (it.origin(), it.id)).collect::<Vec<_>>() {
            survey.families.entry(origin).or_default().insert(id);
        }
        Ok(survey)
    }

    /// Whether a store looks like a backup or a pack store, at a glance.
    pub async fn is_source(store: &dyn PackStore) -> Result<bool, Error> {
        let is_ours = |folder: &String| [BACKUP_FOLDER, "checkpoints"].contains(&folder.as_str());
        Ok(store.folders().await?.iter().any(is_ours))
    }

    /// See [`Checkpoint::doubt_beyond`].
    pub fn doubt_beyond(&mut self, limit: Timestamp) {
        let all = self.folders.values_mut().flat_map(|(_, found)| &mut found.checkpoints);
        all.for_each(|checkpoint| checkpoint.doubt_beyond(limit));
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.homes.is_empty() && self.watermarks.is_empty()
    }

    pub fn is_backup(&self) -> bool {
        self.is_backup
    }

    /// The latest time that its cluster had counted up to from `since`. The time of a commit, of a run or of a creation
    /// is no second opinion: it is the bare date of a machine that may be this one.
    pub fn counted_from(&self, since: Timestamp) -> Timestamp {
        self.all().filter(|it| it.label.created <= since).map(Checkpoint::believed).max().unwrap_or_default()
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

    pub fn newest_of(&self, id: DatabaseId) -> Option<&Checkpoint> {
        self.folders.get(&id)?.1.checkpoints.first()
    }

    /// Every id of which it has heard.
    pub fn ids_mentioned(&self) -> impl Iterator<Item = DatabaseId> {
        let claims = self.folders.values().flat_map(|(folder, _)| folder.claims());
        self.folders.keys().chain(&self.ancestors).chain(self.watermarks.keys()).chain(claims).copied()
    }

    /// The first id of each database.
    pub fn origins(&self) -> impl Iterator<Item = DatabaseId> {
        self.families.keys().copied()
    }

    /// The ids under which a database has checkpoints.
    pub fn ids_of(&self, origin: DatabaseId) -> impl Iterator<Item = DatabaseId> {
        self.families.get(&origin).into_iter().flatten().copied()
    }

    /// The checkpoints in which a database's histories may end, tombstones included. In a backup, that is any. In a
    /// pack store it is the newest of each id that no recovery has replaced.
    pub fn tips(&self, origin: DatabaseId) -> Vec<&Checkpoint> {
        if self.is_backup {
            return self.ids_of(origin).flat_map(|id| &self.folders[&id].1.checkpoints).collect();
        }
        let mut tips: Vec<_> = self.ids_of(origin).filter_map(|id| self.newest_of(id)).collect();
        let is_replaced = |it: &Checkpoint, by: &Checkpoint| {
            // A recovery that chooses an earlier id's history counts the later id among its ancestors too.
            by.ancestors().contains(&it.id) && by.sequence() > it.sequence()
        };
        let all = tips.clone();
        tips.retain(|it| !all.iter().any(|by| is_replaced(it, by)));
        // A fence alone may be that of a recovery which was interrupted.
        let is_fenced = |it: &&Checkpoint| self.folders[&it.id].0.is_fenced() && !it.is_tombstone();
        if tips.iter().any(|it| !is_fenced(it) && !it.is_tombstone()) {
            tips.retain(|it| !is_fenced(it));
        }
        tips
    }

    /// Why a backup may lack more than the databases that are [`Self::unreadable`].
    pub fn unfinished(&self) -> Option<&'static str> {
        // Before runs were recorded, each that came to its end left watermarks.
        let is_finished = !self.is_backup || self.runs.has_complete() || !self.watermarks.is_empty();
        (!is_finished).then_some("the backup has no record that any run of it was completed")
    }

    /// The last time at which an id is known to have been in use, unless it has been dropped for good.
    pub fn last_use(&self, id: DatabaseId) -> Option<Timestamp> {
        let newest = self.newest_of(id).filter(|it| !it.is_tombstone())?;
        Some(newest.last_change().max(self.marked.get(&id).copied().unwrap_or_default()))
    }

    pub fn watermarks(&self, id: DatabaseId) -> &[Watermark] {
        self.watermarks.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The databases of which there is a trace but no checkpoint that can be read, with their names if those are known.
    /// `with_begun` adds those that a run of a backup set out to copy.
    pub fn unreadable(&self, with_begun: bool) -> impl Iterator<Item = (DatabaseId, String)> {
        let lenders: BTreeSet<_> =
            self.all().flat_map(Checkpoint::layers).map(|layer| layer.home()).collect();
        let damaged =
            self.folders.iter().filter(|(_, (_, found))| !found.damaged.is_empty()).map(|(id, _)| id);
        let homes = self.homes.iter().filter(|home| !lenders.contains(home));
        let mut ids: BTreeSet<_> = damaged.chain(self.watermarks.keys()).chain(homes).copied().collect();
        let listed = self.runs.databases(with_begun);
        ids.extend(listed.keys());
        ids.retain(|id| self.newest_of(*id).is_none() && !self.ancestors.contains(id));
        let name = move |id| {
            let marked = self.watermarks(id).first().map(|it| &*it.name);
            marked.or(listed.get(&id).copied()).unwrap_or("a database").into()
        };
        ids.into_iter().map(move |id| (id, name(id)))
    }
}
