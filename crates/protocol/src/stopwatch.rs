//! A server's own measure of time, by which a commit expires. It has nothing to do with the date.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What one server's stopwatch shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Random for each start of a server.
    pub stopwatch: u64,
    /// The milliseconds since then.
    pub millis: u64,
}

impl Reading {
    /// What it shows so much later.
    pub fn after(self, time: Duration) -> Self {
        Self { millis: self.millis.saturating_add(time.as_millis().try_into().unwrap_or(u64::MAX)), ..self }
    }
}
