//! What 5645dc8 kept in a manifest of the date's leaps ahead. The next owner turns it into [steps](crate::steps).

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

/// One look at the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Look {
    date: Timestamp,
    /// By how many microseconds that was ahead of the time which collection believes.
    pub lead: u64,
    run: (Timestamp, u64),
}

/// The date went forward `by` so many microseconds, no earlier than `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leap {
    pub from: Timestamp,
    pub by: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leaps {
    pub last: Look,
    /// Oldest first.
    pub list: Vec<Leap>,
}
