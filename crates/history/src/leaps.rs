//! Leaps of the date that nothing has borne out.
//!
//! To a single machine, a date that is wrong after a restart looks like downtime. Only when the date goes back does a leap
//! turn out to have been wrong, and that may be under another owner. So the manifest keeps them.

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use crate::TrustedClock;
use crate::clock::{SKEW, after, micros};
use crate::misdating::Misdated;
use crate::time::SMALL_STEP;

/// One look at the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Look {
    date: Timestamp,
    /// By how many microseconds that was ahead of the time which collection believes.
    lead: u64,
    /// The date at the server's start, which tells its runs apart, and the microseconds since.
    run: (Timestamp, u64),
}

/// The date went forward `by` so many microseconds, no earlier than `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Leap {
    from: Timestamp,
    by: u64,
}

/// What a database's owners have seen of the date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leaps {
    last: Look,
    /// Oldest first, and without those that a later one is as large as.
    list: Vec<Leap>,
}

impl Leaps {
    /// For a date that was borne out up to a time.
    pub fn none_until(date: Timestamp) -> Self {
        Self { last: Look { date, lead: 0, run: Default::default() }, list: Vec::new() }
    }

    /// What a manifest has to keep.
    pub fn to_save(&self) -> Option<Self> {
        (self.last.lead > micros(SMALL_STEP)).then(|| self.clone())
    }

    /// Looks at the date. If that has taken a leap back, returns the times which the commits since then, up to one that is
    /// dated `newest`, put in doubt.
    pub fn look(&mut self, clock: &TrustedClock, believed: Timestamp, newest: Timestamp) -> Option<Misdated> {
        // Time that has been counted has come, so a date before that is merely behind.
        let date = clock.possible_date().filter(|date| after(*date, SMALL_STEP) >= believed)?;
        let now = Look { date, lead: date.0.saturating_sub(believed.0), run: clock.run() };
        let (last, small) = (std::mem::replace(&mut self.last, now), micros(SMALL_STEP));

        let passed = if now.run.0 == last.run.0 { now.run.1.saturating_sub(last.run.1) } else { 0 };
        let back = last.date.0.saturating_add(passed).saturating_sub(date.0);
        let wrong = self.list.iter_mut().rfind(|leap| back > small && leap.by >= back - small);
        let from = wrong.map(|leap| {
            leap.by = leap.by.saturating_sub(back);
            leap.from
        });

        let by = now.lead.saturating_sub(last.lead);
        if by > small {
            let from = Timestamp(date.0 - by);
            // An earlier owner may have dated commits by this leap, and died before it had saved that.
            let from = if newest > after(from, SMALL_STEP) { last.date } else { from.max(newest) };
            self.list.retain(|leap| leap.by > by);
            self.list.push(Leap { from, by });
        }
        self.list.retain(|leap| leap.by.min(now.lead) > small);
        from.filter(|from| *from < newest).map(|from| Misdated { after: from, until: after(newest, SKEW) })
    }
}
