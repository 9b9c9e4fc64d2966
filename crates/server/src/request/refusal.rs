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
    let (public, why) = match &mut refusal {
        // Every account of damage is about keys and packs, which may be those of another scope's database.
        Damaged(why) => ("stored data is damaged or lost".to_owned(), why),
        Ailing(why) | Later(why) | Unavailable(why) | Invalid(why) | OutOfRange(why) | Denied(why) => {
            let Some(length) = pagefold_store::public_length(why) else { return refusal };
            (why[..length].to_owned(), why)
        }
        NotOwner | Abandoned | NoDatabase | Overloaded | NoRoom | Recount(_) | Crowded(..)
        | AwaitingHolder | ReadOnly | Detached => return refusal,
    };
    let second = SystemClock.steady().as_secs() + 1;
    if LAST_LOGGED.swap(second, Relaxed) != second {
        tracing::warn!("refused a tenant's request: {why}");
    }
    *why = format!("{public}; the server's log says why");
    refusal
}

/// How often [`damaged`] has been called in this process.
pub fn damage_met() -> u64 {
    DAMAGE_MET.load(Relaxed)
}

#[cfg(test)]
mod tests {
    use pagefold_store::{PackError, StoreError};

    use super::*;

    #[test]
    fn no_error_of_a_store_reaches_a_tenant_through_a_history() {
        let commits = [StoreError::Refused, StoreError::Unknown, StoreError::Damaged];
        let packs = [PackError::Missing, PackError::Unavailable];
        let errors = commits.map(|error| Error::from(error("secret".into())));
        for error in errors.into_iter().chain(packs.map(|error| error("secret".into()).into())) {
            let refusal = of(error);
            assert!(refusal.to_string().contains("secret"), "the operator hears all of {refusal}");
            let told = for_tenant(refusal).to_string();
            assert!(!told.contains("secret"), "{told}");
        }
    }
}
