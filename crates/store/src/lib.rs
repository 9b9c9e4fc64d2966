//! The two places where Pagefold keeps data. Both do their own replication.
//!
//! | interface | one machine | a cluster | tests |
//! | --- | --- | --- | --- |
//! | [`CommitStore`] | [`Embedded`] | [`Etcd`] | [`Memory`] |
//! | [`PackStore`] | [`Objects::folder`] | [`Objects::open`] with `s3://` | [`Objects::memory`] |

mod cells;
mod checksummed;
mod commit;
mod embedded;
mod endpoints;
pub mod etcd;
pub mod files;
mod folder;
pub mod gauge;
mod hurry;
mod late_puts;
mod lease_prefix;
mod memory;
mod mount;
pub mod names;
mod objects;
mod pack;
mod private;
#[allow(unsafe_code)]
mod rados;
mod s3;
pub mod space;
mod vital;

pub use cells::{ANNOUNCEMENTS, Cells};
pub use checksummed::Checksummed;
pub use commit::{CommitStore, Entries, Guard, MAX_WRITE_BYTES, MAX_WRITE_OPS, Op, StoreError, Write};
pub use embedded::Embedded;
pub use etcd::Etcd;
pub use gauge::report_space;
pub use hurry::{as_lookup, pressing_if, unhurried, unhurried_if};
pub use late_puts::watch_puts;
pub use lease_prefix::LeasePrefix;
pub use memory::Memory;
pub use objects::Objects;
pub use pack::{PackEntry, PackError, PackStore, in_one_mount};
pub use private::public_length;
pub use rados::{CEPH_READER, DATA_POOL, exit_if_rados_runs};
pub use vital::vital;
