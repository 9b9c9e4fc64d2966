//! Transactions on a Pagefold database, for a blocking caller.
//!
//! This crate runs inside other people's processes, so it has no async runtime, survives `fork`, and
//! bounds every wait. A [`Connection`] is idle, or has one transaction, which is a value of `pagefold-transaction`.
//! `context` serves that with pages and sends its commit, and `net` gets the messages to whichever server owns the
//! database. `advice`, `write_predictor`, `prefetch`, `scouts`, `statement_prefetch` and `statement_stats` only make it faster.

mod admin;
mod advice;
mod ahead;
mod batches;
mod busy;
mod cache;
mod client;
mod connection;
mod context;
mod fallbacks;
mod files;
mod inspector;
mod net;
mod prefetch;
mod process_id;
mod read_use;
mod recovery;
mod region;
mod reports;
mod restore;
mod scouts;
mod session;
mod settings;
mod standard_streams;
mod statement_prefetch;
mod statement_stats;
mod stats;
mod storage;
mod unsettled;
pub mod usage;
mod validation_mode;
mod voucher;
mod write_predictor;

pub use admin::IdChoice;
pub use admin::{Admin, Examination, Examinations};
pub use busy::BusyHandler;
pub use client::Client;
pub use connection::{Connection, Target};
pub use files::{Asker, Existence, Files, Place, Resolved, note};
pub use inspector::Inspector;
pub use net::LONGEST_CHANGE;
pub use net::{Touch, on_enough_stack, take_inherited_sockets, work_for};
pub use pagefold_protocol::admin::{Activity, Info, Listing, LogEntry, NodeStatus, Status};
pub use pagefold_protocol::audit::{Action, Attested, Gap, LogPart, Outcome, Trace};
pub use pagefold_protocol::fallbacks::{Fallback, LONGEST_STATEMENT, ValidationReport};
pub use pagefold_protocol::feed;
pub use pagefold_protocol::obstacle::Obstacle;
pub use pagefold_protocol::protection::TreeSet;
pub use pagefold_protocol::storage::{Report as StorageReport, Retirement};
pub use pagefold_protocol::transaction::RENEW_AFTER;
pub use pagefold_protocol::transaction::{Snapshot, TreeReport};
pub use pagefold_protocol::{
    AllSettings, At, DatabaseSettings, Handle, Ids, Name, ProtocolVersion, Setting, Validation,
};
pub use pagefold_transaction::{
    Error, FallbackReason, IndexKey, IndexRecipe, StatementInfo, may_show_sequences,
};
pub use process_id::{keep_process_id_in, process_id};
pub use recovery::{DroppedDatabase, Partial};
pub use session::Writers;
pub use settings::{SCHEME, Settings, TLS_SCHEME};
pub use standard_streams::fill_standard_streams;
pub use statement_prefetch::Statements;
pub use stats::Stats;
pub use storage::Purged;
pub use voucher::{Voucher, VoucherKeeper};

pub use write_predictor::Purpose;

/// Locks a mutex even if a thread panicked in it, so that one caught panic does not take every other
/// connection with it. The standard mutex is used because it has no global table for `fork` to freeze.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
