//! Starting and supervising the nodes of a cluster.
//!
//! A [`Plan`] says which node runs where. Each machine has one [`Supervisor`], which keeps that
//! machine's nodes running, each as a process of its own. `pagefold cluster up` is the case of a
//! plan with a single machine. A large cluster is many small cells, each with stores of its own.
//!
//! A supervisor is more than a restarter: any replica that it starts may have an old or empty
//! disk, and neither etcd nor Ceph is safe from that alone. The `rejoin` module has the rule.

mod cell;
mod ceph;
mod config;
mod control;
mod doctor;
mod erasure;
mod etcd;
mod exchange;
mod files;
mod home;
mod hosts;
mod layout;
mod leadership;
mod links;
mod local;
mod node;
mod parting;
mod plan;
mod process;
mod rejoin;
mod report;
mod retire;
mod retirement;
mod secret;
mod server;
mod succession;
mod supervisor;
mod vitals;

pub use doctor::{Surroundings, examine_certificate, examine_clock};
pub use etcd::kept::KEEPS_STORE;
pub use layout::Layout;
pub use local::Local;
pub use plan::Plan;
pub use report::{Health, Mended, configuration_file, examine_machines, mend, refound, survey};
pub use retire::retire;
pub use supervisor::Supervisor;
pub use vitals::{Checker, Vitals};
