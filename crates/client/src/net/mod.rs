//! Getting a message to a database's owner, wherever that is now.
//!
//! A [`Remote`] is one connection's line to its database. It follows a `Route`, which the process shares,
//! to a `Link`, the process's one socket to that server.

mod acquaintance;
mod background;
mod call;
mod confidence;
mod contact;
mod deadline;
mod dial;
mod heartbeat;
mod lineage;
mod link;
mod meeting;
mod network;
mod pins;
mod remote;
mod route;
mod socket;
mod stack;
mod wire;

pub use deadline::{Deadline, LONGEST_WORK};
pub use lineage::{Lineage, LineageId};
pub use network::Network;
pub use remote::{Outcome, Remote, Retry};
pub use socket::take_inherited_sockets;
pub use wire::Credentials;
