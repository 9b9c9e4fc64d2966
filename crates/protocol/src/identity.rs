//! How a client learns whom it talks to.
//!
//! A copy has every id that its original has stored, so no stored id proves anything. What tells the two apart is what
//! each has written since. A client therefore keeps the newest of what it has been shown, and goes on with a server only
//! once that has found the same in its own store:
//!
//! | it shows | to | once for each | which proves |
//! | --- | --- | --- | --- |
//! | the servers that it has met, in an [`Introduction`] | any server | link | that the server is of their cluster |
//! | the newest commit that it has seen, in a [`Request::Compare`](crate::Request::Compare) | an owner | link and database | that the owner has the same history |

use pagefold_format::{Epoch, Version};
use serde::{Deserialize, Serialize};

/// The most servers in an [`Introduction`]. A server ignores any more.
pub const MOST_KNOWN: usize = 8;

/// One run of one server, from its start to its end. It notes this in the commit store before it serves anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerId {
    /// The hash of its address, under which it is noted.
    pub position: u64,
    /// Random for each start.
    pub run: u64,
}

/// One owner of a database, from its takeover to its end. All that it says is of one history, whichever relay passes that on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerId {
    /// Where it runs.
    pub server: ServerId,
    /// Its epoch.
    pub epoch: Epoch,
}

/// One client process, on all of its links. It is random, and a forked child has its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub [u8; 16]);

/// What a client says after its greeting. It sends nothing more, not even its token, until it has an [`Identity`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// Some servers of the cluster that it means.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub known: Vec<ServerId>,
    /// Who it is. Only the same process may take a reservation over to another link.
    pub process: ProcessId,
}

/// A server's answer to an [`Introduction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Who it is.
    pub server: ServerId,
    /// The address under which the cluster knows it.
    pub address: String,
    /// Whether its commit store is embedded, so that it has no peers.
    pub is_alone: bool,
    /// Always false. It only keeps its place in the message.
    pub admits_nameless: bool,
    /// Whether its commit store has any of the client's servers, or why it can't tell.
    pub knows_any: Result<bool, String>,
}

/// How an owner's history stands to the commits that a client has seen. The later variants are the worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Comparison {
    /// It has them all.
    Continues,
    /// It can no longer read the commit of this version, so nothing that the client has kept of it may be used.
    Forgotten(Version),
    /// It has another commit under this version, or has yet to make one. So it was put back from a copy, or is one.
    Diverged(Version),
}
