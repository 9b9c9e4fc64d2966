//! The owner's end of each relay's connection. [`pagefold_protocol::trunk`] has the messages, and what their order means.
//!
//! An owner has [`Trunks`], into which it pushes its log. Each [`Trunk`] is a queue of what goes down to one relay, and an
//! [`OwnerEnd`] acts on what comes up. None of them has a socket, or waits for a relay: `net/trunks.rs` does the I/O.

mod client;
mod echoes;
mod end;
mod gap;
mod jobs;
pub mod proof;
mod queue;
mod set;
mod warmth;

pub use self::client::RelayedClient;
pub use self::end::OwnerEnd;
pub use self::queue::Trunk;
pub use self::set::Trunks;
pub use crate::net::dial;
