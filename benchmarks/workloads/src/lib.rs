//! Workloads that measure a database through stock SQLite, from many processes, and check its answers.
//!
//! A [`Scenario`] is plain SQL that knows nothing of what stores it. A [`Driver`] never opens a
//! database itself: it hands a [`Job`] to worker processes, which load, run and check, and it adds
//! up their counts into a [`Report`].

mod arguments;
pub mod cold;
mod cost;
mod db;
mod draw;
mod driver;
pub mod generated;
mod ids;
mod incidents;
mod job;
mod lines;
mod past;
mod pool;
mod postgres;
mod record;
mod relay;
mod report;
mod scenario;
mod scenarios;
mod tally;
mod timeline;
mod traffic;
pub mod worker;

pub use cost::Process;
pub use driver::{Driver, Part};
pub use incidents::Incident;
pub use job::{Engine, Ids, Isolation, Job, Keys};
pub use postgres::Replicas;
pub use record::Record;
pub use relay::Relay;
pub use report::Report;
pub use scenario::Scenario;
pub use scenarios::SCENARIOS;
