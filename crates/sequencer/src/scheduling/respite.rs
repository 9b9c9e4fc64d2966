//! Leaving a table to its small writers for a moment between two batches, which would otherwise hand it to each other.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, PageSet};

/// Those who were kept waiting get half as long. They need a few round trips, and a batch waits only 500 ms where it can't ask
/// its busy handler.
const SHORTEST: Duration = Duration::from_millis(20);
const LONGEST: Duration = Duration::from_millis(400);

/// The trees at which one protected writer has kept others waiting, and since when.
#[derive(Default)]
pub struct Obstruction(Option<(PageSet, Instant)>);

impl Obstruction {
    pub fn note(&mut self, root: PageNo, now: Instant) {
        self.0.get_or_insert_with(|| (PageSet::new(), now)).0.insert(root.0);
    }

    /// What it owes them if it ends now.
    pub fn respite(&self, now: Instant) -> Option<Respite> {
        let (roots, since) = self.0.clone()?;
        Some(Respite { roots, until: now + ((now - since) / 2).clamp(SHORTEST, LONGEST) })
    }
}

/// A time in which the next batch leaves some trees alone.
#[derive(Clone)]
pub struct Respite {
    pub roots: PageSet,
    pub until: Instant,
}
