//! Transactions on a Pagefold database, for a blocking caller.
//!
//! This crate runs inside other people's processes, so it has no async runtime, survives `fork`, and
//! bounds every wait. A [`Connection`] keeps a transaction's snapshot, read set and write buffer; `net`
//! gets its messages to whichever server owns the database.
//!
//! A transaction goes through `snapshot`, `read`, `write`, `plan` and `commit`, and is shown the file by `view`.
//! `turn`, `write_predictor`, `prefetch` and `statement_prefetch` only make it faster.

mod admin;
mod ahead;
mod blocks;
mod cache;
mod client;
mod commit;
mod connection;
mod conversion;
mod error;
mod exclusive;
mod fallbacks;
mod files;
mod inspector;
mod net;
mod plan;
mod post_commit;
mod prefetch;
mod read;
mod read_set;
mod recovery;
mod relocate;
mod restore;
mod rows;
mod settings;
mod snapshot;
mod statement_prefetch;
mod stats;
mod turn;
mod view;
mod write;
mod write_predictor;
mod write_set;

pub use admin::Admin;
pub use client::Client;
pub use connection::{Connection, Target};
pub use error::Error;
pub use exclusive::Writers;
pub use files::{Files, Place};
pub use inspector::Inspector;
pub use pagefold_protocol::admin::{Activity, Info, Listing, LogEntry, NodeStatus, Status};
pub use pagefold_protocol::audit::{Action, Attested, Gap, LogPart, Outcome, Trace};
pub use pagefold_protocol::fallbacks::{Fallback, LONGEST_STATEMENT, ValidationReport};
pub use pagefold_protocol::obstacle::Obstacle;
pub use pagefold_protocol::transaction::RENEW_AFTER;
pub use pagefold_protocol::transaction::{Snapshot, TreeReport};
pub use pagefold_protocol::{At, DatabaseSettings, Ids, Name, ProtocolVersion, Setting, Validation};
pub use recovery::DroppedDatabase;
pub use rows::{FallbackReason, StatementInfo};
pub use settings::{SCHEME, Settings, TLS_SCHEME};
pub use statement_prefetch::Statements;
pub use stats::Stats;
pub use turn::BusyHandler;
pub use write_predictor::Purpose;

/// Locks a mutex even if a thread panicked in it, so that one caught panic does not take every other
/// connection with it. The standard mutex is used because it has no global table for `fork` to freeze.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
