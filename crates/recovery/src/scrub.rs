//! Which part of a backup each run reads again, so that damage is found while the source can still make up for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::LayerFolder;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// All is read in about this time.
const PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
/// A run reads this much even if less is due, so a small backup is read whole each time.
const LEAST_BYTES: u64 = 16 << 20;

/// Whether objects of these sizes are so few that each run reads them all.
pub fn is_small(sizes: impl Iterator<Item = u64>) -> bool {
    sizes.sum::<u64>() <= LEAST_BYTES
}

/// Whether a small object's moment in the period has come between two runs.
pub fn is_due(name: &str, last: Timestamp, now: Timestamp) -> bool {
    let period = PERIOD.as_micros() as u64;
    let rounds = |time: Timestamp| time.0.saturating_add(xxh3_64(name.as_bytes()) % period) / period;
    rounds(last) != rounds(now)
}

/// How far the reading has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cursor {
    /// That of the last layer that was read.
    rank: u64,
    /// The time that has been paid for with reading.
    since: Timestamp,
}

impl Cursor {
    pub fn new(now: Timestamp) -> Self {
        Self { rank: 0, since: now }
    }

    /// Moves past the layers that are due, and returns them.
    pub fn advance(
        &mut self,
        layers: impl Iterator<Item = (LayerFolder, u64)>,
        now: Timestamp,
    ) -> BTreeSet<LayerFolder> {
        // In order from the cursor on, and round again.
        let layers: BTreeMap<_, _> =
            layers.map(|it| (it.0.rank().wrapping_sub(self.rank).wrapping_sub(1), it)).collect();
        let total = layers.values().map(|(_, bytes)| *bytes).sum::<u64>().max(1);
        let bytes_a_microsecond = total as f64 / PERIOD.as_micros() as f64;
        let earned = (now.0.saturating_sub(self.since.0) as f64 * bytes_a_microsecond) as u64;
        let (mut due, mut read) = (BTreeSet::new(), 0);
        for (layer, bytes) in layers.into_values() {
            if read + bytes > earned.max(LEAST_BYTES) {
                break;
            }
            due.insert(layer);
            (self.rank, read) = (layer.rank(), read + bytes);
        }
        // A layer that is too large for one run waits until enough time has passed.
        let paid = Timestamp(self.since.0.saturating_add((read as f64 / bytes_a_microsecond) as u64));
        self.since = if read >= total { now } else { paid.min(now) };
        due
    }
}

#[cfg(test)]
mod tests {
    use pagefold_format::DatabaseId;

    use super::*;

    #[test]
    fn layers_of_any_size_are_read_about_once_a_period_however_often_a_backup_runs() {
        let layer = |serial| LayerFolder::of_pack(DatabaseId(1), &format!("home/1-{serial}/0.pack")).unwrap();
        let layers: Vec<_> = (0..35).map(|serial| (layer(serial), 1 << serial)).collect();
        for every in [60, 3600, 86_400, 30 * 86_400].map(Duration::from_secs) {
            let (mut cursor, mut reads) = (Cursor::new(Timestamp(0)), BTreeMap::<_, u32>::new());
            for run in 1..=PERIOD.as_secs() / every.as_secs() + 2 {
                let due = cursor.advance(layers.iter().copied(), Timestamp(run * every.as_micros() as u64));
                due.into_iter().for_each(|layer| *reads.entry(layer).or_default() += 1);
            }
            assert_eq!(reads.len(), layers.len(), "every {every:?}");
            assert!(reads.values().all(|count| *count <= 2), "every {every:?}");
        }
    }
}
