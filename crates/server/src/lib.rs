//! The page server: it owns databases, orders their commits and serves their pages.
//!
//! A request travels from `net`, which reads it, through `node`, which finds its database, to that database's `owner`
//! or `relay`, all in one call unless `access` has it wait. The `reader` serves snapshots and pages. A commit goes on to
//! its group's log writer in `commit_store`. `ownership` decides which server owns what. It, `naming`, `peers`,
//! `provenance` and `admin` are off a transaction's path.

mod access;
mod admin;
mod clocks;
mod commit_store;
mod metrics;
mod naming;
mod net;
mod node;
mod owner;
mod ownership;
mod peers;
mod placement;
mod provenance;
mod reader;
mod recovery;
mod region;
mod relay;
mod request;
mod served;
mod server;
#[cfg(test)]
mod simulation;
mod single_flight;
mod trunk;

pub use access::authorization::Security;
pub use access::limits::Limits;
pub use admin::examiner::Examiner;
pub use commit_store::groups::CommitStores;
pub use metrics::monitor::metrics_response;
pub use ownership::RelayCount;
pub use pagefold_history::{DiskCache, Options, Presents};
pub use placement::Usage;
pub use provenance::contact::users_of;
pub use provenance::whereabouts::Places;
pub use server::{Config, Server, StartError};
