//! A server's own measure of time, by which a commit expires. It has nothing to do with the date.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

/// What one server's stopwatch shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Random for each start of a server.
    pub stopwatch: u64,
    /// The milliseconds since then.
    pub millis: u64,
}

/// What a writer's own clock showed as it sent a commit. It dates nothing, and is only a witness to the owner's date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dated {
    /// The date.
    pub date: Timestamp,
    /// The least that the owner's stopwatch showed by then, in milliseconds.
    pub not_before: u64,
    /// What the writer had last been told that it showed. That is before the date even if the stopwatch has since stood still.
    pub told: u64,
    /// Whose clock it is, if the writer knows.
    pub machine: Option<Machine>,
}

/// One boot of one machine. All of its processes and containers read the same date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine(pub u64);

impl Machine {
    /// Where Linux has the text for [`Self::from_boot_id`].
    pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

    /// The machine whose boot has this UUID.
    pub fn from_boot_id(text: &str) -> Option<Self> {
        u128::from_str_radix(&text.trim().replace('-', ""), 16).ok().map(|id| Self(id as u64))
    }
}

impl Reading {
    /// What it shows so much later.
    pub fn after(self, time: Duration) -> Self {
        Self { millis: self.millis.saturating_add(time.as_millis().try_into().unwrap_or(u64::MAX)), ..self }
    }
}
