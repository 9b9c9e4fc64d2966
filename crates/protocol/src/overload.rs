//! What a client may expect of a server whose admission queue is long.

use std::time::Duration;

/// A request to begin that has waited this long is refused, which tells its process of the overload. Applications try again
/// at once, so with a shorter wait the refusals would take much of the server's time.
pub const OVERLOAD_IS_TOLD_AFTER: Duration = Duration::from_millis(250);

/// For this long after a refusal, one request of that process may wait in the database's line without another. That goes for
/// readers and for writers apart. The process must then send `GiveUp` for any that runs out of time, even a reader's.
pub const OVERLOAD_IS_REPEATED: Duration = Duration::from_secs(2);
