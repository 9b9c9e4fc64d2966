//! The page server: it owns databases, orders their commits and serves their pages.
//!
//! A request travels from `net`, which reads it, through `node`, which finds its database, to that
//! database's `owner`, all in one call unless `overload` has it wait. Its `reader` serves snapshots and pages. A commit goes on to its group's `log` writer. `ownership` decides
//! which server owns what; it, the `catalog`, `names` and `members` are off a transaction's path.

mod actions;
mod authorization;
mod budget;
mod bulletin;
mod caches;
mod caller;
mod catalog;
mod chores;
mod contact;
mod counters;
mod counts;
mod creation;
mod demand;
mod dropped;
mod echoes;
mod examiner;
mod expiry;
mod fullness;
mod gauge;
mod groups;
mod handler;
mod heartbeat;
mod identity;
mod inquiry;
mod keys;
mod limits;
mod log;
mod manage;
mod marks;
mod members;
mod monitor;
mod names;
mod net;
mod newcomers;
mod node;
mod overload;
mod owner;
mod owner_table;
mod ownership;
mod placement;
mod reader;
mod recovery;
mod refusal;
mod region;
mod reply;
mod request;
mod restarts;
mod retirement;
mod roster;
mod seeding;
mod served;
mod server;
mod sight;
#[cfg(test)]
mod simulation;
mod single_flight;
mod sizes;
mod sole_use;
mod stages;
mod stamps;
mod storage;
mod tenant;
mod throttle;
mod traffic;
mod trusted_clock;
mod upgrade;
mod uploads;
mod visitors;
mod whereabouts;
mod witnesses;
mod work_time;

pub use authorization::Security;
pub use examiner::Examiner;
pub use groups::CommitStores;
pub use limits::Limits;
pub use monitor::metrics_response;
pub use ownership::RelayCount;
pub use pagefold_history::{DiskCache, Options};
pub use placement::Usage;
pub use server::{Config, Server, StartError};
pub use visitors::{Visitor, Visitors};
pub use whereabouts::Places;
