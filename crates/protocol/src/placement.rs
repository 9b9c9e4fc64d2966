//! How full a server is, and why each of its databases is there.

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use crate::name::Name;

/// One server's answer. Processor time is in cores, over the last few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerPlacement {
    /// What its databases use.
    pub load: f32,
    /// What they could use, if it has been able to measure that.
    pub capacity: Option<f32>,
    /// Whether it wants databases taken off it.
    pub is_overloaded: bool,
    /// All that it serves.
    pub databases: Vec<DatabasePlacement>,
}

/// One database on that server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabasePlacement {
    /// Its name.
    pub name: Name,
    /// Its part of the server's load.
    pub cores: f32,
    /// When the server took it over.
    pub came: Timestamp,
    /// From where and why, in words, unless it has had no other owner.
    pub why: Option<String>,
    /// Whether an operator has put it there.
    pub is_assigned: bool,
}
