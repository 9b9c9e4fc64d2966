//! Messages that find, describe and manage databases. None is on a transaction's path.

use std::time::Duration;

use pagefold_format::{Checksum, DatabaseId, Epoch, Shape, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::Name;

/// A database's entry in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its name.
    pub name: Name,
    /// Its identity.
    pub id: DatabaseId,
    /// The commit store group that holds its commits.
    pub group: u16,
    /// When it was created.
    pub created: Timestamp,
}

/// One commit, as the log shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The version that it made.
    pub version: Version,
    /// When.
    pub time: Timestamp,
    /// The database's dimensions after it.
    pub shape: Shape,
    /// The whole database's checksum after it.
    pub checksum: Checksum,
    /// How many pages it changed.
    pub pages: u64,
}

/// What an owner knows of its database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// The entry in the catalog.
    pub listing: Listing,
    /// The owner's address.
    pub owner: String,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The newest commit.
    pub head: LogEntry,
    /// The oldest version that can be opened.
    pub oldest: Version,
    /// How long history is kept.
    pub retention: Duration,
}

/// The cluster's health, as one server sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Every node that should be running.
    pub nodes: Vec<NodeStatus>,
}

/// One node's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name or address.
    pub name: String,
    /// What it does, such as `server`.
    pub role: String,
    /// Whether it is up and has caught up.
    pub healthy: bool,
    /// What it is doing, or what is wrong, in plain words.
    pub detail: String,
}
