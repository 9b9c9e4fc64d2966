//! Counting what one database's clients ask of its owner.

use std::sync::atomic::AtomicU64;

use pagefold_format::Timestamp;
use pagefold_history::{Clock, SystemClock};
use pagefold_protocol::usage::Costs;
use parking_lot::Mutex;

pub struct Traffic {
    pub since: Timestamp,
    pub reads: AtomicU64,
    pub request_bytes: AtomicU64,
    pub answer_bytes: AtomicU64,
    /// As clients report them.
    pub statements: Mutex<Costs>,
}

impl Default for Traffic {
    fn default() -> Self {
        let (reads, request_bytes, answer_bytes, statements) = Default::default();
        Self { since: SystemClock.wall(), reads, request_bytes, answer_bytes, statements }
    }
}
