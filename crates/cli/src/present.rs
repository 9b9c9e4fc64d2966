//! What "now" is for many databases at once. Their servers' clocks differ a little, and the caller's counts for nothing.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagefold_client::feed::Position;
use pagefold_client::{Admin, Error, Listing};
use pagefold_format::Timestamp;

use crate::survey;

/// Servers' clocks are allowed for if they differ by this much.
pub const CLOCK_SKEW: Duration = Duration::from_secs(3);

/// Whether some server may have reached `time` when another's date is `date`.
pub fn may_have_come(time: Timestamp, date: Timestamp) -> bool {
    Duration::from_micros(time.0.saturating_sub(date.0)) < CLOCK_SKEW
}

/// Each database's newest commit. Once one is out of reach the rest are not asked, since each could take as long.
pub fn heads(admin: &Admin, listings: &[Listing]) -> Vec<Option<Position>> {
    let (names, is_out) = (Vec::from_iter(listings.iter().map(|it| it.name.clone())), AtomicBool::new(false));
    survey::collect(&names, |name| {
        let info = (!is_out.load(Relaxed)).then(|| admin.info(name.as_str()))?;
        is_out.fetch_or(matches!(info, Err(Error::Unavailable(_))), Relaxed);
        info.ok().map(|info| Position { version: info.head.version, time: info.head.time })
    })
}
