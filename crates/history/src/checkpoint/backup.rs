//! What a backup keeps that its source has let go of.
//!
//! Whoever can shorten a window or drop a database must not thereby empty the backup. So a backup's checkpoint is
//! made from the source's and from its own last one, and gives up history only as the old window would have.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use super::Checkpoint;
use crate::clock::micros;
use crate::layer::Kind;
use crate::manifest::Manifest;
use crate::{Dropped, Gap};

/// While a backup keeps what its source does not, nothing merges those layers. Past this many, it keeps the oldest.
const MOST_KEPT_LAYERS: usize = 8192;

/// The windows that a backup still honours. It is empty in a cluster's own checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Protection {
    /// The source's at the last backup.
    source_window: Duration,
    /// Longer ones that it has had, and until when each counts.
    former_windows: Vec<(Duration, Timestamp)>,
}

fn after(time: Timestamp, window: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(micros(window)))
}

impl Checkpoint {
    /// What a backup should have instead of this checkpoint of its source's. `last` is what it has now.
    pub fn for_backup(mut self, last: Option<&Self>, now: Timestamp) -> Self {
        self.protection = Protection { source_window: self.retention(), former_windows: Vec::new() };
        let Some(last) = last.filter(|last| !last.is_tombstone()) else { return self };
        if self.is_tombstone() {
            return last.ended(self.dropped().map_or(now, |dropped| dropped.at), self.sequence(), now);
        }
        let Protection { source_window, mut former_windows } = last.protection.clone();
        if self.retention() < source_window {
            former_windows.push((source_window, after(now, source_window)));
        }
        former_windows.retain(|(_, until)| now < *until);
        let window = former_windows.iter().map(|(window, _)| *window).fold(self.retention(), Duration::max);
        (self.manifest.retention, self.protection.former_windows) = (window, former_windows);

        let extras = &mut self.manifest.extras;
        extras.hold = extras.hold.max(last.manifest.extras.hold);
        if let Some(dropped) = &mut extras.dropped {
            dropped.until = dropped.until.max(Some(after(dropped.at, window)));
        }
        let is_needed = extras.hold > Some(now) || after(self.manifest.floor.time, window) > now;
        if is_needed && self.manifest.floor.version > last.manifest.floor.version {
            self.put_on_top_of(last);
        }
        self
    }

    /// A backup's checkpoint of a database that its source has no more, since `at`. It can be brought back, as a
    /// dropped one, until its window has passed. Then it becomes a tombstone.
    pub fn ended(&self, at: Timestamp, sequence: u64, now: Timestamp) -> Self {
        let until = after(at, self.retention()).max(self.manifest.extras.hold.unwrap_or_default());
        let until = until.max(self.dropped().and_then(|dropped| dropped.until).unwrap_or_default());
        let mut ended = self.clone();
        ended.manifest.sequence = sequence.max(self.sequence());
        ended.manifest.extras.dropped = Some(Dropped { at, until: Some(until) });
        if until <= now { ended.tombstone(now) } else { ended }
    }

    /// This backup's checkpoint with no more history than its `source` has.
    pub fn without_older_history(mut self, source: &Self) -> Self {
        let Manifest { floor, layers, extras, .. } = source.manifest.clone();
        (self.manifest.floor, self.manifest.layers, self.manifest.extras.gaps) = (floor, layers, extras.gaps);
        self
    }

    /// Puts the history that `last` has from before this floor underneath it.
    fn put_on_top_of(&mut self, last: &Self) {
        let (floor, mut older) = (self.manifest.floor, last.manifest.clone());
        older.clip_layers(&floor);
        let mut end = (older.folded.version, last.through);
        if older.layers.len() > MOST_KEPT_LAYERS {
            older.layers.truncate(older.whole_commits(MOST_KEPT_LAYERS));
            end = older.layers.last().map_or(end, |layer| (layer.last, layer.last_time));
        }
        let mut gaps = older.extras.gaps;
        gaps.retain(|gap| gap.resumes <= end.0.min(floor.version));
        if end.0 >= floor.version {
            // The older layers lead up to the floor, so its base is not needed.
            self.manifest.layers.retain(|layer| layer.kind != Kind::Base || layer.first != floor.version);
        } else {
            // The source collected these commits before any backup saw them.
            gaps.push(Gap { after: end.0, through: end.1, resumes: floor.version, resumed: floor.time });
        }
        gaps.extend(self.manifest.extras.gaps.iter().filter(|gap| gap.after >= floor.version));
        self.manifest.layers.splice(..0, older.layers);
        (self.manifest.floor, self.manifest.extras.gaps) = (older.floor, gaps);
    }
}
