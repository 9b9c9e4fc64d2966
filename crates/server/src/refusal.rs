//! What a client is told when a store fails.

use pagefold_history::Error;
use pagefold_protocol::Refusal;

/// The refusal for an error of a database's history.
pub fn of(error: Error) -> Refusal {
    match error {
        Error::Deposed => Refusal::NotOwner,
        Error::Dropped => Refusal::NoDatabase,
        Error::OutOfRange(reason) => Refusal::OutOfRange(reason),
        Error::Unavailable(reason) => Refusal::Later(reason),
        Error::Invalid(reason) => Refusal::Invalid(reason),
        damaged @ Error::Damaged(_) => {
            tracing::error!("{damaged}");
            Refusal::Unavailable(damaged.to_string())
        }
    }
}
