//! What a backup keeps.
//!
//! It only adds. A checkpoint leaves it in two ways: another is stored that [covers](Checkpoint::covers) it, or its own
//! window passes, counted from when the backup saw that its source had dropped it or gone on without it. Nothing that
//! a source says of its windows or its times shortens that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Damage, LayerFolder};
use crate::clock::after;
use crate::extras::NextWindow;
use crate::layer::{Kind, Layer, LayerId, since_base};
use crate::{Commit, Dropped, Gap};

/// While a backup keeps what its source does not, nothing merges those layers. A checkpoint with more than this many is
/// kept as it is, since a commit store could not take a manifest that is much longer.
const MOST_KEPT_LAYERS: usize = 8192;
/// A layer's serial number in a backup is its source's, followed by twelve digits of its fingerprint.
const FINGERPRINT_DIGITS: u64 = 1_000_000_000_000;

/// The windows that a backup still honours. It is empty in a cluster's own checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Protection {
    /// The source's at the last backup.
    source_window: Duration,
    /// Longer ones that it has had, and until when each counts.
    former_windows: Vec<(Duration, Timestamp)>,
}

/// Says that a source has gone on without a checkpoint, which no other covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    /// It is kept at least until then.
    pub until: Timestamp,
    /// Whether the source's history was seen not to continue it.
    pub has_diverged: bool,
}

/// The time, by clocks that may disagree. A wait begins at the latest, and is over by the certain one.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// A time that has come even if all of them have jumped. It may be well behind.
    pub certain: Timestamp,
    /// What the slowest says.
    pub earliest: Timestamp,
    /// What the fastest says.
    pub latest: Timestamp,
}

impl From<Timestamp> for Now {
    fn from(time: Timestamp) -> Self {
        Self { certain: time, earliest: time, latest: time }
    }
}

/// The layers that a backup has, by their fingerprints: the name of each, and whether it is marked as damaged.
#[derive(Default)]
pub struct Copies {
    layers: BTreeMap<u64, (LayerId, bool)>,
    /// The [`LayerFolder::rank`] of each name under which packs may be deleted at any time.
    doomed: BTreeSet<u64>,
}

impl Copies {
    /// Those of these checkpoints.
    pub fn of<'a>(checkpoints: impl Iterator<Item = &'a Checkpoint>) -> Self {
        Self::without(checkpoints, BTreeSet::new())
    }

    /// The same without the names that have these ranks, which are not given out either.
    pub fn without<'a>(checkpoints: impl Iterator<Item = &'a Checkpoint>, doomed: BTreeSet<u64>) -> Self {
        let mut copies = BTreeMap::new();
        for manifest in checkpoints.map(|it| &it.manifest) {
            for layer in manifest.layers.iter().filter(|it| !doomed.contains(&LayerFolder(it.id).rank())) {
                copies.entry(layer.fingerprint()).or_insert((layer.id, false)).1 |=
                    manifest.is_damaged(layer);
            }
        }
        Self { layers: copies, doomed }
    }

    /// Whether a checkpoint has a layer under such a name.
    pub fn is_at_risk(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.layers().any(|layer| self.doomed.contains(&layer.rank()))
    }

    /// A source's checkpoint with the names that its layers have in the backup, or are to have. Two layers that differ
    /// never get the same. Also those that are damaged in the backup, and may be had again from this source.
    pub fn name(&self, source: &Checkpoint) -> (Checkpoint, Vec<LayerFolder>) {
        let (mut named, mut to_mend) = (source.clone(), Vec::new());
        let manifest = &mut named.manifest;
        for layer in &mut manifest.layers {
            let fingerprint = layer.fingerprint();
            let Some(&(id, is_damaged)) = self.layers.get(&fingerprint) else {
                let serial = layer.id.serial.wrapping_mul(FINGERPRINT_DIGITS);
                layer.id.serial = serial.wrapping_add(fingerprint % FINGERPRINT_DIGITS);
                layer.id.host = None;
                while self.doomed.contains(&LayerFolder(layer.id).rank()) {
                    layer.id.serial = layer.id.serial.wrapping_add(1);
                }
                continue;
            };
            layer.id = id;
            if !is_damaged {
                manifest.extras.damaged.remove(&fingerprint);
            } else if !manifest.extras.damaged.contains(&fingerprint) {
                to_mend.push(LayerFolder(id));
            }
        }
        (named, to_mend)
    }
}

impl Checkpoint {
    /// What a backup should have for this checkpoint of its source's, which continues those in `earlier`.
    pub fn for_backup<'a>(
        mut self,
        earlier: impl IntoIterator<Item = &'a Self>,
        now: impl Into<Now>,
    ) -> Self {
        let (now, source_window) = (now.into(), self.retention());
        let mut earlier: Vec<_> = earlier.into_iter().collect();
        earlier.sort_by_key(|it| std::cmp::Reverse(it.head().version));
        let mut former_windows = Vec::new();
        for Protection { source_window: last, former_windows: former } in
            earlier.iter().map(|it| &it.protection)
        {
            former_windows.extend(former);
            if source_window < *last {
                former_windows.push((*last, after(now.latest, *last)));
            }
        }
        former_windows.retain(|(_, until)| now.certain < *until);
        former_windows.sort_by_key(|it| std::cmp::Reverse(*it));
        former_windows.dedup_by_key(|(window, _)| *window);
        self.manifest.retention = former_windows.iter().map(|(it, _)| *it).fold(source_window, Duration::max);
        self.protection = Protection { source_window, former_windows };

        for last in earlier {
            let extras = &mut self.manifest.extras;
            extras.hold = extras.hold.max(last.hold());
            if let Some(dropped) = &mut extras.dropped {
                let known = last.dropped().filter(|it| it.at == dropped.at).and_then(|it| it.until);
                dropped.until = dropped.until.max(known.or(Some(after(now.latest, self.manifest.retention))));
            }
            // A recovery may have known less than the backup of how long this version stayed the newest.
            for gap in extras.gaps.iter_mut().filter(|gap| gap.after == last.head().version) {
                gap.through =
                    gap.through.max(last.complete_through().min(Timestamp(gap.resumed.0.saturating_sub(1))));
            }
            if self.lacks_older_history_of(last, now) {
                self.put_on_top_of(last);
            }
        }
        self
    }

    /// Whether this, which continues `earlier`, has every version of it that is inside the window, and no worse.
    pub fn covers(&self, earlier: &Self, now: Now) -> bool {
        let (ours, theirs) = (&self.manifest, &earlier.manifest);
        let has_any = |first: Version, last: Version| {
            first <= last.min(theirs.folded.version)
                && last >= theirs.gc_horizon.version
                && !theirs.extras.gaps.iter().any(|gap| gap.after < first && last < gap.resumes)
        };
        let is_shared =
            |layer: &Layer| theirs.layers.iter().any(|it| it.fingerprint() == layer.fingerprint());
        let mut gaps = ours.extras.gaps.iter().filter(|gap| gap.resumes > ours.gc_horizon.version);
        !self.lacks_older_history_of(earlier, now)
            && !gaps.any(|gap| has_any(gap.after.next(), Version(gap.resumes.0 - 1)))
            && !ours.damaged_layers().any(|layer| !is_shared(layer) && has_any(layer.first, layer.last))
    }

    /// Whether this begins with the very layers of `other`, and so has its versions whatever else it says.
    pub fn begins_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.manifest, &other.manifest);
        let outline = |it: &Layer| {
            (it.fingerprint(), it.root, it.kind, it.last, it.last_time, it.cut.clone(), it.inline.clone())
        };
        let shared = ours.layers.iter().take_while(|it| it.first <= theirs.folded.version);
        let gaps = ours.extras.gaps.iter().filter(|it| it.after < theirs.folded.version);
        ours.gc_horizon == theirs.gc_horizon
            && shared.map(outline).eq(theirs.layers.iter().map(outline))
            && gaps.eq(theirs.extras.gaps.iter().filter(|it| it.after < theirs.folded.version))
    }

    /// Whether `other` reaches further back, to versions that its window or a hold still protects.
    pub fn lacks_older_history_of(&self, other: &Self, now: Now) -> bool {
        // A source collects by time that it is sure of, but only the backup keeps to a window that it has given up.
        let time = if self.protection.former_windows.is_empty() { now.earliest } else { now.certain };
        let is_protected = self.hold().max(other.hold()) > Some(now.certain)
            || after(self.manifest.gc_horizon.time, self.retention()) > time;
        is_protected && self.manifest.gc_horizon.version > other.manifest.gc_horizon.version
    }

    /// Notes that its source has gone on without it. Its window begins when that is first seen.
    pub fn retire(&mut self, has_diverged: bool, now: Now) {
        let until = after(now.latest, self.retention());
        self.retired.get_or_insert(Retired { until, has_diverged }).has_diverged |= has_diverged;
    }

    /// Notes that `tombstone` ends it. It can be brought back, as a dropped database, until its window has passed.
    pub fn end(&mut self, tombstone: &Self, now: Now) {
        let at = tombstone.dropped().map_or(now.latest, |dropped| dropped.at);
        let until = Some(after(now.latest, self.retention()));
        self.manifest.extras.dropped.get_or_insert(Dropped { at, until });
    }

    /// Until when a backup keeps it, if it is dropped or retired.
    pub fn kept_until(&self) -> Option<Timestamp> {
        let until = self.dropped().and_then(|it| it.until).max(self.retired.map(|it| it.until));
        until.map(|until| until.max(self.hold().unwrap_or_default()))
    }

    /// What a backup keeps of a dropped database once its window has passed.
    pub fn expired(&self, now: Now) -> Self {
        self.tombstone(now.earliest)
    }

    /// The window that was last set, if it has a longer one until a backup's former windows have run out.
    pub(super) fn next_window(&self) -> Option<NextWindow> {
        let (Protection { source_window, former_windows }, next) =
            (&self.protection, self.manifest.extras.next_window);
        let from = former_windows.iter().map(|(_, until)| *until).chain(next.map(|it| it.from)).max()?;
        let length = next.map_or(*source_window, |it| it.length);
        (length < self.retention()).then_some(NextWindow { length, from })
    }

    /// The window that it is to go back to after a recovery, and the earliest time for that.
    pub fn window_to_resume(&self) -> Option<(Duration, Timestamp)> {
        self.manifest.extras.next_window.map(|it| (it.length, it.from))
    }

    /// Whether it has layers that protocol version 4 can't read.
    pub fn is_reshaped(&self) -> bool {
        self.manifest.is_reshaped()
    }

    /// Whether it lists a damaged layer, and does not say that it is damaged.
    pub fn is_unaware_of(&self, damage: &Damage) -> bool {
        let mut layers = self.manifest.layers.iter();
        layers.any(|layer| layer.fingerprint() == damage.fingerprint && !self.manifest.is_damaged(layer))
    }

    /// Marks a layer as damaged, if it has it.
    pub fn mark(&mut self, damage: &Damage) {
        if self.is_unaware_of(damage) {
            self.manifest.extras.damaged.insert(damage.fingerprint);
        }
    }

    /// Takes the marks from those of its layers that have been `read`, and have none of this damage.
    pub fn unmark(&mut self, read: &dyn Fn(LayerFolder) -> bool, damage: &[Damage]) {
        for layer in self.manifest.layers.iter().filter(|layer| read(LayerFolder(layer.id))) {
            if !damage.iter().any(|it| it.fingerprint == layer.fingerprint()) {
                self.manifest.extras.damaged.remove(&layer.fingerprint());
            }
        }
    }

    /// Puts the history that `last` has from before this GC horizon underneath it.
    fn put_on_top_of(&mut self, last: &Self) {
        let (gc_horizon, mut older) = (self.manifest.gc_horizon, last.manifest.clone());
        older.clip_layers(&gc_horizon);
        // Half a base can lie on nothing else.
        if older.layers.len() > MOST_KEPT_LAYERS || self.manifest.unfinished() > 0 {
            return;
        }
        let end = older.folded.version;
        older.extras.gaps.retain(|gap| gap.after < gc_horizon.version.min(end));
        let gap_to_gc_horizon = older.extras.gaps.iter_mut().find(|gap| gap.resumes >= gc_horizon.version);
        let gap_to_gc_horizon = gap_to_gc_horizon.map(|gap| {
            let is_inside = gap.resumes > gc_horizon.version;
            (gap.resumes, gap.resumed) = (gc_horizon.version, gc_horizon.time);
            (gap.after, is_inside)
        });
        if end < gc_horizon.version {
            // The source collected these commits before any backup saw them.
            let through = last.complete_through().min(Timestamp(gc_horizon.time.0.saturating_sub(1)));
            older.extras.gaps.push(Gap {
                after: end,
                through,
                resumes: gc_horizon.version,
                resumed: gc_horizon.time,
            });
        } else if gap_to_gc_horizon.is_some_and(|(_, is_inside)| is_inside)
            || since_base(&older.layers, gc_horizon.version).iter().any(|layer| older.is_damaged(layer))
            || self.manifest.layers.first().is_some_and(|base| base.last > gc_horizon.version)
        {
            // The base has what cannot be had from the older layers, so they end just before it.
            let version = gap_to_gc_horizon.map_or(Version(gc_horizon.version.0 - 1), |(after, _)| after);
            older.clip_layers(&Commit {
                version,
                time: Timestamp(gc_horizon.time.0.saturating_sub(1)),
                ..gc_horizon
            });
        } else {
            // The older layers lead up to the GC horizon, so its base is not needed.
            self.manifest.layers.retain(|layer| {
                !matches!(layer.kind, Kind::Base | Kind::Part) || layer.first != gc_horizon.version
            });
        }
        let manifest = &mut self.manifest;
        manifest.extras.gaps.retain(|gap| gap.after >= gc_horizon.version);
        manifest.extras.gaps.splice(..0, older.extras.gaps);
        manifest.extras.damaged.extend(
            older.layers.iter().map(Layer::fingerprint).filter(|it| older.extras.damaged.contains(it)),
        );
        manifest.layers.splice(..0, older.layers);
        manifest.gc_horizon = older.gc_horizon;
        manifest.forget_old_damage();
    }
}

#[cfg(test)]
mod tests {
    use pagefold_store::MAX_WRITE_BYTES;

    use super::*;
    use crate::keys;
    use crate::manifest::Manifest;

    #[test]
    fn the_longest_manifest_that_a_backup_makes_fits_in_one_write_to_the_commit_store() {
        let (long, short) = (u64::MAX, u32::MAX);
        let fields = ([long; 3], Kind::Changes, [long; 5], [short; 4], long);
        let layer: Layer = keys::decode(&keys::encode(&fields)).unwrap();
        // The source's own layers come on top of those that are kept, each of which may be damaged and follow a gap.
        let mut manifest =
            Manifest { layers: vec![layer; 2 * MOST_KEPT_LAYERS], ..Manifest::new(Timestamp(0)) };
        let (version, time) = (Version(long), Timestamp(long));
        manifest.extras.gaps =
            vec![Gap { after: version, through: time, resumes: version, resumed: time }; MOST_KEPT_LAYERS];
        manifest.extras.damaged = (0..MOST_KEPT_LAYERS as u64).map(|it| long - it).collect();
        // A write has the old manifest as its guard.
        assert!(2 * manifest.encode().len() < MAX_WRITE_BYTES);
    }
}
