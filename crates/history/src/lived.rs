//! The time that a database has lived through.
//!
//! A cluster's tally begins at whatever its date said, so it means nothing to a database that comes from elsewhere. A database's
//! count travels with it instead, and grows only by differences of the [`Runtime`], which no date enters.
//! `journal/a-count-for-each-database.md` has the reasons.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use crate::clock::{after, micros};

/// A server that has just started may be this far behind the others' runtime.
pub(crate) const MOST_BEHIND: Duration = Duration::from_secs(60);

/// For how many microseconds a cluster's servers have seen it run. It compares with nothing of another cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Runtime(u64);

impl Runtime {
    /// How much later this is.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    pub(crate) fn plus(self, time: Duration) -> Self {
        Self(self.0.saturating_add(micros(time)))
    }
}

/// Ties a database's count to its cluster's runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lived {
    /// The time that had certainly come, as the database's commits are dated,
    pub time: Timestamp,
    /// when the cluster had run for this long.
    pub at: Runtime,
}

impl Lived {
    /// The time that has come by now.
    pub fn by(self, now: Option<Runtime>) -> Timestamp {
        after(self.time, now.unwrap_or_default().since(self.at))
    }

    /// The same as of now, but no later than `latest`. It goes on with a runtime that has been lost and begun anew.
    pub fn renewed(self, now: Runtime, latest: Timestamp) -> Self {
        let at = if self.at.since(now) > MOST_BEHIND { now } else { now.max(self.at) };
        Self { time: self.by(Some(now)).min(latest), at }
    }
}
