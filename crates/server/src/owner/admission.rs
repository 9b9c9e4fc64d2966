//! Whether a database's history has room for another commit.

use std::time::Duration;

use pagefold_history::{History, Pressure};
use pagefold_protocol::{Crowding, Refusal};

use crate::access::limits::Limits;

/// A fold takes about this long, once the pack store works.
const LOG_MAY_HAVE_ROOM_IN: Duration = Duration::from_millis(250);

/// Fails if the server's own disk holds the stores, and has only its reserve left.
pub fn check_disk(history: &History) -> Result<(), Refusal> {
    history.check_disk().map_err(|why| Refusal::Unavailable(format!("nothing was saved: {why}")))
}

/// Fails if the history is over its limit. A little garbage then no longer keeps it so.
pub fn check_history(history: &History, limits: Limits) -> Result<(), Refusal> {
    let checked = limits.check_history(history.usage().pack_bytes);
    checked.inspect_err(|_| history.note_over_limit(limits.history_size))
}

/// Whether the history takes commits, and for how long each must pause first.
pub fn admit_commit(history: &History, limits: Limits) -> Result<Option<Duration>, Refusal> {
    check_history(history, limits)?;
    check_disk(history)?;
    match history.pressure() {
        Pressure::None => Ok(None),
        Pressure::Slow(pause) => Ok(Some(pause)),
        Pressure::Refuse => Err(Refusal::Crowded(Crowding::Log, LOG_MAY_HAVE_ROOM_IN)),
    }
}
