//! What a client is told when a store fails.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagefold_history::Error;
use pagefold_protocol::Refusal;

static DAMAGE_MET: AtomicU64 = AtomicU64::new(0);

/// The refusal for an error of a database's history.
pub fn of(error: Error) -> Refusal {
    match error {
        Error::Deposed => Refusal::NotOwner,
        Error::Dropped => Refusal::NoDatabase,
        Error::OutOfRange(reason) => Refusal::OutOfRange(reason),
        Error::Unavailable(reason) => Refusal::Later(reason),
        Error::Invalid(reason) => Refusal::Invalid(reason),
        Error::Superseded(_) => Refusal::Unavailable(error.to_string()),
        Error::Damaged(_) => damaged(error.to_string()),
    }
}

/// The refusal for stored data that is damaged or lost. The operator hears of it too.
pub fn damaged(reason: String) -> Refusal {
    tracing::error!("{reason}");
    DAMAGE_MET.fetch_add(1, Relaxed);
    Refusal::Damaged(reason)
}

/// How often [`damaged`] has been called in this process.
pub fn damage_met() -> u64 {
    DAMAGE_MET.load(Relaxed)
}
