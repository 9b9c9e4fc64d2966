//! How much a recovery from the pack store would lose.

use std::sync::Arc;
use std::time::Duration;

use pagefold_access::Grant;
use pagefold_format::words;
use pagefold_protocol::Refusal;

use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;

/// The most that it may lose.
const PROMISED: Duration = Duration::from_secs(60);

/// The age of the oldest commit here that is in no checkpoint, and its owner.
pub fn longest_lag(owners: &OwnerTable) -> Option<(Duration, Arc<Owner>)> {
    let lags =
        owners.serving().into_iter().map(|owner| (owner.history().checkpoints().recovery_lag(), owner));
    lags.max_by_key(|(lag, _)| *lag)
}

/// Fails if that is more than is promised.
pub fn unless_at_risk(owners: &OwnerTable, grant: &Grant) -> Result<(), Refusal> {
    let Some((lag, owner)) = longest_lag(owners).filter(|(lag, _)| *lag > PROMISED) else { return Ok(()) };
    let name = owner.ownership().listing.name.as_str();
    Err(Refusal::Unavailable(format!(
        "a recovery would lose the last {} of {}, whose commits are late on their way to the pack store",
        words::duration(Duration::from_secs(lag.as_secs())),
        if grant.databases.covers(name) { name } else { "a database" },
    )))
}
