//! Which server owns which database.
//!
//! Two separate things keep one owner from another. The *epoch* fences writes, and needs no clock. The
//! *lease* keeps reads fresh: a database's ownership record names a lease, and passes to another server only when its
//! holder gives it up or that lease has been waited out and revoked. A database in use has a *standby*, to which it
//! then passes.
//!
//! Which server is chosen is up to `placement`. The `planner` gathers its facts, and the modules here act on its plans.

mod account;
mod appointments;
mod arrivals;
mod audibility;
pub(crate) mod demand;
mod durations;
mod failures;
mod handover;
mod inbox;
mod lag;
mod lease;
mod log_scan;
mod orphan_scan;
pub(crate) mod owner_table;
mod panics;
pub mod piggyback;
mod planner;
mod quarantine;
mod record;
mod relays;
mod release_requests;
pub(crate) mod roster;
mod silence;
mod standby;

pub use appointments::{Appointment, keep_standbys};
pub use arrivals::{Arrival, Placed, keep_reading as keep_reading_arrivals};
pub use audibility::Sample;
pub use handover::Handovers;
pub use inbox::keep_reading as keep_reading_letters;
pub use lease::{Conditions, Lease, LeaseId, Leases, on_lease_thread};
pub use log_scan::Acquired;
pub use panics::Panics;
pub use planner::{Planner, Successor};
pub use quarantine::Quarantine;
pub use record::{OwnershipRecord, OwnershipState, label};
pub use relays::{RelayCount, keep_relays};
pub use release_requests::keep_answering as keep_answering_release_requests;
pub use standby::{Following, Standbys};
#[cfg(test)]
pub use {durations::Renewal, inbox::Letter, release_requests::ReleaseRequest, standby::Standby};
