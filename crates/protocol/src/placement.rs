//! How full a server is, and why each of its databases is there.

use std::time::Duration;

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

/// The relays that a database's clients are to use in its owner's place. It is advice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayList {
    /// A later list has a higher one.
    pub edition: u64,
    /// Those that are serving.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub relays: Vec<ListedRelay>,
}

/// One of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRelay {
    /// The address under which the cluster knows it.
    pub address: String,
    /// The same for two that are in one rack, or else on one machine.
    pub fault_domain: u32,
}

impl RelayList {
    /// A server repeats it this often to a client that is at work.
    pub const REPEATED_EVERY: Duration = Duration::from_secs(5);
}

/// What an operator is told of a relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayReport {
    /// Its address.
    pub address: String,
    /// As the owner sees it.
    pub state: PostState,
    /// What the database takes of it, if it has reported that.
    pub cores: Option<f32>,
}

/// How far a relay has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PostState {
    /// It has yet to attach to the owner, or to do so again. Or it rests, since it has been slow.
    Warming,
    /// Clients are told of it.
    Serving,
    /// They no longer are, and it ends the transactions that it has.
    Leaving,
}
