//! Whether two checkpoints of one database are of one history.
//!
//! Ids, versions and sequence numbers cannot tell. A disk that is put back gives them all out again, and a drill
//! makes a descendant of a database that goes on. So the one is asked whether it has the other's newest commit.
//!
//! A database and its copy in another region are *twins*. They share no id, only their label.

use std::sync::Arc;

use pagefold_format::{DatabaseId, Timestamp, Version};
use pagefold_store::PackStore;
use xxhash_rust::xxh3::xxh3_64;

use super::Checkpoint;
use super::compare::agrees;
use crate::layer::Checker;
use crate::{Commit, Error};

/// Whether a history has a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Has {
    /// It has.
    Yes,
    /// It has another in its place, or has lost it, or ends before it.
    No,
    /// It has collected that part, and nothing speaks against it.
    Collected,
    /// That part is damaged, and nothing speaks against it.
    Unreadable,
}

impl Checkpoint {
    /// What an operator chooses its history by. It is the same for all checkpoints with the same newest commit.
    pub fn history(&self) -> DatabaseId {
        let Commit { version, time, .. } = self.head();
        DatabaseId(xxh3_64([self.origin().0, version.0, time.0].map(u64::to_le_bytes).as_flattened()))
    }

    /// Its newest version, not counting the commits that recoveries make, which change nothing.
    pub fn last_write(&self) -> Version {
        let recoveries = self.manifest.extras.gaps.iter().rev().filter(|gap| gap.is_recovery());
        recoveries.fold(self.head().version, |last, gap| if gap.resumes == last { gap.after } else { last })
    }

    /// Whether one of the two was copied from the other for another region, or both from a third.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.label == other.label && self.origin() != other.origin()
    }

    /// Whether this may have come from `other`. Twins do not record which came first.
    fn may_descend_from(&self, other: &Self) -> bool {
        self.id != other.id && self.ancestors().contains(&other.id) || self.is_twin_of(other)
    }

    /// Whether this has `earlier`'s newest commit, and has taken its place. Its own packs are in `store`.
    pub async fn continues(&self, store: &dyn PackStore, earlier: &Self) -> Result<Has, Error> {
        if self.is_outlived_by(earlier) {
            return Ok(Has::No);
        }
        let head = earlier.head();
        self.has(store, earlier, head.version, |commit| *commit == head).await
    }

    /// Whether to recover this is to lose none of `other`'s writes, so that there is nothing to choose.
    pub async fn includes(&self, store: &dyn PackStore, other: &Self) -> Result<bool, Error> {
        let (head, written) = (other.head(), other.last_write());
        if self.is_outlived_by(other) && self.last_write() > written {
            return Ok(false);
        }
        let is_it = |commit: &Commit| {
            if written == head.version { *commit == head } else { commit.checksum == head.checksum }
        };
        Ok(self.continues(store, other).await? != Has::No
            || self.has(store, other, written, is_it).await? != Has::No)
    }

    /// Whether this, which comes from outside, has all of the held `stored` that is not damaged. Both have their packs
    /// in `store`.
    pub(super) async fn can_replace(&self, stored: &Self, store: Arc<dyn PackStore>) -> Result<bool, Error> {
        let Some(rest) = stored.clone().newest_whole(store.clone(), Some(self.head().version)).await? else {
            return Ok(true);
        };
        Ok(self.covers(&rest, stored.believed().into())
            && self.includes(&*store, &rest).await?
            && agrees(store.clone(), &self.manifest, &rest.manifest, rest.last_write()).await?
            && self.has_whole_head(store, rest.head().version).await?)
    }

    /// Whether its head can be read, if that is later than `known`. No version can be opened otherwise.
    async fn has_whole_head(&self, store: Arc<dyn PackStore>, known: Version) -> Result<bool, Error> {
        let whole = self.clone().newest_whole(store, Some(known)).await?;
        let last = self.manifest.layers.last().map_or(Version(0), |layer| layer.last);
        Ok(last == self.head().version && whole.is_some_and(|it| it.head() == self.head()))
    }

    /// Whether this is a tombstone of `other`'s history, and not of another that the database has had.
    pub fn ends(&self, other: &Self) -> bool {
        let is_later = match self.id == other.id {
            true => self.sequence() >= other.sequence(),
            false => self.may_descend_from(other) && !self.is_outlived_by(other),
        };
        let is_later = is_later && self.given_up_at().is_none_or(|at| other.last_change() <= at);
        self.is_tombstone() && is_later && !self.has_lost(other.head().version) && !other.has_diverged()
    }

    /// The date of a tombstone from `drop_unseen`. Its sequence number is just that date, and says nothing of what came later.
    fn given_up_at(&self) -> Option<Timestamp> {
        self.dropped().map(|it| it.at).filter(|at| self.sequence().checked_sub(1) == Some(at.0))
    }

    /// Ends the time that it answers for where `longer`, which includes it, has a commit that it lacks. A source that
    /// has gone back says that nothing happened in the time that it has lost.
    pub fn defer_to(&mut self, longer: &Self) {
        let head = self.head();
        let next = longer.manifest.layers.iter().find(|layer| layer.last > head.version);
        let Some(next) = next.filter(|_| longer.last_write() > head.version) else { return };
        if next.first == head.version.next() {
            self.through = self.through.min(Timestamp(next.first_time.0.saturating_sub(1))).max(head.time);
        } else if next.last_time <= self.through {
            self.through = head.time;
        }
    }

    /// Whether its last recovery went on from this version.
    pub fn was_recovered_at(&self, version: Version) -> bool {
        self.manifest.extras.gaps.last().is_some_and(|gap| gap.is_recovery() && gap.after == version)
    }

    /// Whether this was recovered or copied from `other` after that was last seen. This need not have been seen since.
    pub fn succeeds(&self, other: &Self) -> bool {
        if self.is_twin_of(other) {
            let heard = |it: &Self| it.manifest.extras.mirror.map(|mirror| mirror.through);
            return heard(self) > heard(other).max(Some(other.last_change()));
        }
        let recovery = self.manifest.extras.gaps.iter().rfind(|gap| gap.is_recovery());
        self.ancestors().contains(&other.id)
            && self.sequence() > other.sequence()
            && recovery.is_some_and(|gap| gap.resumed >= other.through)
    }

    /// Whether this is live only because it was not seen since the drop that `other` records.
    pub fn has_missed_drop_of(&self, other: &Self) -> bool {
        let is_left_behind = self.has_diverged() && other.retired.is_none();
        self.dropped().is_none()
            && other.dropped().is_some_and(|it| is_left_behind || it.at > self.last_change())
    }

    /// Whether this was following its source after `other` had last done so, if that ever did.
    pub fn is_later_copy_than(&self, other: &Self) -> bool {
        let heard = |it: &Self| it.manifest.extras.mirror.map(|mirror| mirror.through);
        self.is_twin_of(other) && heard(self) > heard(other)
    }

    /// Whether `other` was still going on, idle or not, after this had been recovered from it.
    fn is_outlived_by(&self, other: &Self) -> bool {
        let mut recoveries = self.manifest.extras.gaps.iter().filter(|gap| gap.is_recovery());
        self.may_descend_from(other)
            && recoveries
                .find(|gap| gap.after >= other.head().version)
                .is_some_and(|gap| other.through > gap.resumed)
    }

    fn has_lost(&self, version: Version) -> bool {
        self.manifest.extras.gaps.iter().any(|gap| gap.is_recovery() && gap.has_version(version))
    }

    fn has_diverged(&self) -> bool {
        self.retired.is_some_and(|retired| retired.has_diverged)
    }

    /// Whether this has the commit that made `version` in `other`.
    async fn has(
        &self,
        store: &dyn PackStore,
        other: &Self,
        version: Version,
        is_it: impl Fn(&Commit) -> bool,
    ) -> Result<Has, Error> {
        let (manifest, judge) = (&self.manifest, |commit| if is_it(&commit) { Has::Yes } else { Has::No });
        let has_loan = self.is_twin_of(other) && manifest.extras.lent.has(other.head().time);
        let is_kin = self.id == other.id || self.ancestors().contains(&other.id) || has_loan;
        let has_diverged =
            other.has_diverged() || manifest.extras.lent.contradict(&other.manifest.extras.lent);
        // A backup compares twins as it retires one.
        let was_compared = self.is_twin_of(other) && other.retired.is_some_and(|it| !it.has_diverged);
        let presumed = |has| if is_kin && !has_diverged || was_compared { has } else { Has::No };
        if version > self.head().version || self.has_lost(version) {
            return Ok(Has::No);
        } else if version == Version(0) {
            return Ok(Has::Yes);
        } else if let Some(known) =
            [self.head(), manifest.gc_horizon].into_iter().find(|it| it.version == version)
        {
            return Ok(judge(known));
        }
        let layer_in = |it: &Self| {
            it.manifest.layers.iter().rfind(|layer| (layer.first..=layer.last).contains(&version)).cloned()
        };
        let layer =
            layer_in(self).filter(|_| !manifest.extras.gaps.iter().any(|gap| gap.has_version(version)));
        let Some(layer) = layer else {
            let next = manifest.layers.iter().find(|layer| layer.first > version);
            let is_later = next.is_some_and(|next| next.first_time > other.through);
            return Ok(if is_later { presumed(Has::Collected) } else { Has::No });
        };
        if layer_in(other).is_some_and(|theirs| theirs.fingerprint() == layer.fingerprint()) {
            return Ok(Has::Yes);
        }
        match Checker::commit(store, &layer, version).await {
            Ok(commit) => Ok(judge(commit)),
            Err(Error::Damaged(_)) => Ok(presumed(Has::Unreadable)),
            Err(error) => Err(error),
        }
    }
}
