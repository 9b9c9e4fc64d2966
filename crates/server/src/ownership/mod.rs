//! Which server owns which database.
//!
//! Two separate things keep one owner from another. The *epoch* fences writes, and needs no clock. The
//! *lease* keeps reads fresh: a database's deed names a lease, and passes to another server only when its
//! holder gives it up or that lease has been waited out and revoked. A busy database has a *standby*, to which it
//! then passes.

mod aside;
mod balance;
mod deed;
mod lag;
mod lease;
mod patrol;
mod release_requests;
mod standby;
mod terms;

pub use aside::SetAside;
pub use balance::Strain;
pub use deed::{Deed, Title, label};
pub use lease::{Conditions, Lease, LeaseId, Leases, on_lease_thread};
pub use release_requests::keep_answering as keep_answering_release_requests;
pub use standby::Standbys;
#[cfg(test)]
pub use {release_requests::ReleaseRequest, standby::Standby, terms::Renewal};
