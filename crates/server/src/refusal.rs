//! What a client is told when a store fails.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagefold_history::{Clock, Error, SystemClock};
use pagefold_protocol::Refusal;

static DAMAGE_MET: AtomicU64 = AtomicU64::new(0);
/// The second in which [`for_tenant`] last logged. An outage can fail thousands of requests in one.
static LAST_LOGGED: AtomicU64 = AtomicU64::new(0);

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

/// A refusal without what a store has said, which goes to the server's log instead.
pub fn for_tenant(mut refusal: Refusal) -> Refusal {
    use Refusal::*;
    if let Ailing(why) | Later(why) | Unavailable(why) | Invalid(why) | Damaged(why) = &mut refusal
        && let Some(length) = pagefold_store::public_length(why)
    {
        let second = SystemClock.steady().as_secs() + 1;
        if LAST_LOGGED.swap(second, Relaxed) != second {
            tracing::warn!("refused a tenant's request: {why}");
        }
        why.replace_range(length.., "; the server's log says why");
    }
    refusal
}

/// How often [`damaged`] has been called in this process.
pub fn damage_met() -> u64 {
    DAMAGE_MET.load(Relaxed)
}
