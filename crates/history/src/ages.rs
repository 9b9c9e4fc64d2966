//! How old an owner's newest commits are by the steady clock. Their dates can't say that once the date has stepped back.

use std::collections::VecDeque;
use std::time::Duration;

use pagefold_format::{Timestamp, Version};

use crate::Clock;
use crate::clock::Count;

/// Commits that are made within this time share a mark.
const GRAIN: Duration = Duration::from_secs(1);
/// When there are this many marks, the later commits are taken to be as old as the last.
const MOST_MARKS: usize = 600;

pub(crate) struct Ages {
    /// The head at the takeover, and the date and the steady clock then.
    inherited: Version,
    date: Count,
    taken_over: Duration,
    /// How old the inherited commits are taken to have been then, whatever their dates say.
    presumed: Duration,
    /// The first version that was made in a grain, and the steady clock then. Oldest first.
    marks: VecDeque<(Version, Duration)>,
}

impl Ages {
    pub fn new(inherited: Version, date: Count, presumed: Duration, clock: &dyn Clock) -> Self {
        Self { inherited, date, taken_over: clock.steady(), presumed, marks: VecDeque::new() }
    }

    /// Notes that the versions from `first` on are made now or later.
    pub fn note(&mut self, first: Version, clock: &dyn Clock) {
        let now = clock.steady();
        if self.marks.len() < MOST_MARKS && self.marks.back().is_none_or(|(_, at)| now >= *at + GRAIN) {
            self.marks.push_back((first, now));
        }
    }

    /// Forgets the commits up to a version. `newest` is the last that was noted.
    pub fn forget_through(&mut self, version: Version, newest: Version) {
        let passed = self.marks.partition_point(|(first, _)| *first <= version.next());
        self.marks.drain(..if version >= newest { self.marks.len() } else { passed.saturating_sub(1) });
    }

    /// The age of a commit that is `dated` so, or up to a grain less.
    pub fn of(&self, version: Version, dated: Timestamp, clock: &dyn Clock) -> Duration {
        let since = |at| clock.steady().saturating_sub(at);
        if version <= self.inherited {
            let by_date = Duration::from_micros(self.date.now(clock).0.saturating_sub(dated.0));
            return by_date.max(self.presumed + since(self.taken_over));
        }
        let passed = self.marks.partition_point(|(first, _)| *first <= version);
        passed.checked_sub(1).map_or(Duration::ZERO, |at| since(self.marks[at].1 + GRAIN))
    }
}
