//! Checkpoints: how the pack store describes itself.
//!
//! A *checkpoint* is a copy of a database's manifest, with its name, in the pack store. Two rules make it enough
//! to recover from, and let a recovery take over from a cluster that may still be alive:
//!
//! 1. Before a pack is deleted, a checkpoint that lacks it is stored, and *then* the database's folder is found to
//!    have no *fence*.
//! 2. A recovery stores the fence, and *then* takes the newest checkpoint.
//!
//! Whichever of the two looks second sees what the other has stored. So no clock is involved.

mod adopt;
mod backup;
mod clocks;
mod compare;
mod folder;
mod lineage;
mod owner;
mod rebuild;
mod salvage;
mod transfer;
mod watermark;

use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Timestamp, Version};
use serde::{Deserialize, Serialize};

pub use self::adopt::Presence;
use self::backup::Protection;
pub use self::backup::{Copies, Now, Retired};
pub use self::clocks::Clocks;
pub use self::folder::{Folder, Found};
pub use self::lineage::Has;
pub(crate) use self::owner::Checkpointer;
pub use self::owner::Checkpoints;
pub use self::transfer::{Damage, Filled, LayerFolder, Supply};
pub use self::watermark::Watermark;
use crate::clock::{SKEW, after};
use crate::extras::{CopyKind, NextWindow, Rules};
use crate::manifest::Manifest;
use crate::misdating::Misdated;
use crate::{Commit, Dropped, Error, keys};

/// A checkpoint's first bytes. The last is the format's version.
const MAGIC: &[u8; 8] = b"PGFCKPT1";

/// What the catalog knows of a database, and the history does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseLabel {
    /// Its name.
    pub name: String,
    /// When it was created.
    pub created: Timestamp,
}

/// All that is needed, beside its packs, to bring a database back.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The database's id when this was stored.
    pub id: DatabaseId,
    /// Its name and age.
    pub label: DatabaseLabel,
    /// It has every commit up to this time.
    pub through: Timestamp,
    /// In a backup: its source has gone on without it.
    pub retired: Option<Retired>,
    pub(crate) manifest: Manifest,
    protection: Protection,
}

/// A checkpoint as it is stored. A [`Retired`] may follow it.
#[derive(Serialize, Deserialize)]
struct Encoded {
    id: DatabaseId,
    label: DatabaseLabel,
    through: Timestamp,
    manifest: Bytes,
    protection: Protection,
}

impl Checkpoint {
    fn new(id: DatabaseId, label: DatabaseLabel, manifest: &Manifest) -> Self {
        let (through, mut manifest) = (manifest.folded.time, manifest.unreferenced());
        manifest.extras = manifest.extras.copied(CopyKind::Checkpoint);
        Self { id, label, through, retired: None, manifest, protection: Protection::default() }
    }

    /// The bytes that are stored or sent.
    pub fn encode(&self) -> Bytes {
        let Self { id, label, through, retired, manifest, protection } = self.clone();
        let encoded = Encoded { id, label, through, manifest: manifest.encode(), protection };
        let mut bytes = postcard::to_extend(&encoded, MAGIC.to_vec()).expect("our own types can be encoded");
        bytes.extend(retired.iter().flat_map(keys::encode));
        bytes.into()
    }

    /// The reverse.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let unreadable = || Error::Damaged("a checkpoint is unreadable, or from a later release".into());
        let encoded = bytes.strip_prefix(MAGIC).and_then(|rest| postcard::take_from_bytes(rest).ok());
        let (Encoded { id, label, through, manifest, protection }, rest) = encoded.ok_or_else(unreadable)?;
        let manifest = Some(Manifest::decode(&manifest)?.unreferenced())
            .filter(Manifest::is_ordered)
            .ok_or_else(unreadable)?;
        let retired = (!rest.is_empty()).then(|| keys::decode(rest)).transpose()?;
        Ok(Self { id, label, through, retired, manifest, protection })
    }

    /// Of two checkpoints of one database, the later has the higher number, across recoveries too.
    pub fn sequence(&self) -> u64 {
        self.manifest.sequence
    }

    /// The ids that the database had before this one, oldest first.
    pub fn ancestors(&self) -> &[DatabaseId] {
        &self.manifest.extras.ancestors
    }

    /// Whether it is a fork that has a record of where its own history begins.
    pub fn records_its_fork(&self) -> bool {
        !self.manifest.extras.origins.is_empty()
    }

    /// The database's first id, which is the same after any number of recoveries.
    pub fn origin(&self) -> DatabaseId {
        self.ancestors().first().copied().unwrap_or(self.id)
    }

    /// Its newest commit.
    pub fn head(&self) -> Commit {
        self.manifest.folded
    }

    /// The time up to which it is known to have every commit.
    pub fn complete_through(&self) -> Timestamp {
        // An earlier recovery's own commit may not have been folded.
        let unfolded = self
            .manifest
            .extras
            .gaps
            .iter()
            .find(|gap| (gap.after..gap.resumes).contains(&self.head().version));
        // A mirror may have been dropped long after it last heard from its source.
        let heard = self.dropped().and(self.mirrored_through()).unwrap_or(self.through);
        unfolded.map_or(self.through.min(heard), |gap| gap.through)
    }

    /// The last time at which it is known to have had an owner, or a recovery at work on it.
    pub fn last_change(&self) -> Timestamp {
        let recovered = self.manifest.extras.gaps.last().map(|gap| gap.resumed).unwrap_or_default();
        self.through.max(self.manifest.believed.time()).max(recovered)
    }

    /// The time that its cluster was sure had come.
    pub fn believed(&self) -> Timestamp {
        self.manifest.believed.time()
    }

    /// Has it answer for no time after `limit` that rests on its source's date alone. That date was then ahead, by an
    /// amount that nobody knows, unless it is the other clock that is behind.
    pub fn doubt_beyond(&mut self, limit: Timestamp) {
        if self.through > after(limit, SKEW) {
            self.through = self.through.min(self.manifest.closed_time.max(self.head().time));
        }
    }

    /// Whether it says that a watermark of its database is not to be believed.
    pub fn retracts(&self, watermark: &Watermark) -> bool {
        watermark.sequence < self.manifest.extras.watermarks_from
    }

    /// How long its history is kept.
    pub fn retention(&self) -> Duration {
        self.manifest.retention
    }

    /// The end of its hold, which may have passed.
    pub fn hold(&self) -> Option<Timestamp> {
        self.manifest.extras.hold
    }

    /// The same, unless its own cluster had counted that time out.
    fn running_hold(&self) -> Option<Timestamp> {
        self.hold().filter(|until| *until > self.manifest.believed.time())
    }

    /// When it was dropped, if it was.
    pub fn dropped(&self) -> Option<Dropped> {
        self.manifest.extras.dropped
    }

    /// Whether this only records that the database's data was deleted.
    pub fn is_tombstone(&self) -> bool {
        self.dropped().is_some_and(|dropped| dropped.until.is_none())
    }

    /// Says that the database comes back dropped, or does not.
    pub fn set_dropped(&mut self, dropped: Option<Dropped>) {
        self.manifest.extras.dropped = dropped;
    }

    /// Takes from a later checkpoint of the same database all but its commits and its hold, and never a shorter window.
    pub fn catch_up_with(&mut self, later: &Self) {
        let (mine, theirs) = (&mut self.manifest, &later.manifest);
        mine.sequence = mine.sequence.max(theirs.sequence);
        mine.closed_time = mine.closed_time.max(theirs.closed_time).max(later.through);
        if !later.is_tombstone() {
            mine.retention = mine.retention.max(theirs.retention);
            let set =
                NextWindow { length: theirs.retention, from: after(later.last_change(), mine.retention) };
            mine.extras.next_window = match later.next_window() {
                next if mine.retention == theirs.retention => next,
                next => Some(NextWindow { length: next.unwrap_or(set).length, ..set }),
            };
            let Rules { settings, hold: _, misdated, steps, disputes } = theirs.extras.rules();
            mine.extras.settings = settings.clone();
            if later.id == self.id {
                // The date may have been found wrong only after this was stored.
                let found = steps.into_iter().flat_map(|it| it.doubts_of_commits(theirs.folded.time, false));
                let own = misdated
                    .iter()
                    .copied()
                    .chain(found)
                    .filter_map(|it| Misdated::new(it.after, it.until.min(self.through)));
                own.for_each(|it| it.add_to(&mut mine.extras.misdated));
                if disputes.revision > mine.extras.disputes.revision {
                    mine.extras.disputes = disputes.clone();
                }
            }
        }
        if later.id != self.id {
            self.replace(later.ancestors().iter().copied().chain([self.id]));
        }
        (self.id, self.label) = (later.id, later.label.clone());
    }

    /// Counts its head as lent. It may have been, since no checkpoint is stored just to say so.
    pub fn presume_lent(&mut self) {
        self.manifest.extras.lent.add(self.manifest.folded.time);
    }

    /// Lengthens its hold.
    pub fn hold_until(&mut self, until: Option<Timestamp>) {
        self.manifest.extras.hold = self.hold().max(until);
    }

    /// Counts these ids among those that the database has had.
    pub fn replace(&mut self, ids: impl IntoIterator<Item = DatabaseId>) {
        for id in ids {
            // The first of all must stay the first.
            for id in [self.origin(), id] {
                if !self.ancestors().contains(&id) {
                    self.manifest.extras.ancestors.push(id);
                }
            }
        }
    }

    /// Makes it a database of its own with the same history, as a fork is.
    pub fn detach(&mut self, id: DatabaseId) {
        (self.id, self.manifest.extras) =
            (id, self.manifest.extras.copied(CopyKind::Fork(Version(u64::MAX))));
    }

    /// What is left to say once the data is deleted.
    fn tombstone(&self, now: Timestamp) -> Self {
        let mut manifest = Manifest { sequence: self.sequence() + 1, ..Manifest::new(now) };
        manifest.extras.ancestors = self.ancestors().to_vec();
        manifest.extras.gaps = self.manifest.extras.gaps.clone();
        manifest.extras.cells.current = self.manifest.extras.cells.current;
        manifest.extras.dropped = Some(Dropped { at: self.dropped().map_or(now, |it| it.at), until: None });
        Self::new(self.id, self.label.clone(), &manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::extras::Extras;

    #[test]
    fn what_recovery_reads_keeps_its_bytes() {
        crate::keys::check_samples::<Encoded>(3, "checkpoint");
        crate::keys::check_samples::<Vec<Watermark>>(3, "watermarks");
        let encode = |extras: &Extras| serde_json::to_vec(extras).unwrap();
        for version in [3, 4, 5, 7, 8] {
            pagefold_samples::check(version, "extras", encode, |it| {
                Extras::decode(str::from_utf8(it).unwrap())
            });
        }
        crate::keys::check_samples::<Retired>(4, "retired");
    }
}
