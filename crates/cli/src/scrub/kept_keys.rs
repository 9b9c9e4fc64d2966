//! Whether the oldest kept version has integer keys of rows that were deleted before it. No purge can change a version.

use std::time::Duration;

use anyhow::Result;
use pagefold_client::{Admin, At, Error, Info};
use pagefold_format::{Timestamp, words};

use super::dividers;

/// With a purge every day, the oldest version has the keys of the rows that were deleted since the purge before it. The
/// next day's erases those, which is within the deadline of docs/history.md.
const NEXT_PURGE: Duration = Duration::from_secs(25 * 3600);
const MOST_ATTEMPTS: usize = 4;

/// The keys that the oldest version has.
pub struct KeptKeys {
    /// How many there are, and when they can go.
    pub words: String,
    /// Whether the next day's purge erases them all.
    pub go_tomorrow: bool,
}

/// Those of the newest version must have been cleared.
pub fn find(admin: &Admin, info: &Info) -> Result<Option<KeptKeys>> {
    let (name, window, mut oldest) = (&info.listing.name, info.retention, info.oldest);
    let mut attempts = 1..MOST_ATTEMPTS;
    let keys = loop {
        match dividers::in_version(name, At::Version(oldest)) {
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::NotFound(_))) && attempts.next().is_some() =>
            {
                oldest = admin.info(name.as_str())?.oldest;
            }
            keys => break keys?,
        }
    };
    if keys.is_empty() {
        return Ok(None);
    }
    let go_tomorrow = window <= NEXT_PURGE || {
        let age = (window - NEXT_PURGE).as_micros() as u64;
        let next_oldest = At::Time(Timestamp(admin.present()?.date.0.saturating_sub(age)));
        // If that time can't be opened, nothing shows that they are gone by then.
        dividers::in_version(name, next_oldest).is_ok_and(|later| later.is_disjoint(&keys))
    };
    let words = format!(
        "its oldest version still has the integer keys of {} rows that were deleted before it. They are gone from its \
         newest; purge again in {}",
        keys.len(),
        words::duration(if go_tomorrow { window.min(NEXT_PURGE) } else { window })
    );
    Ok(Some(KeptKeys { words, go_tomorrow }))
}
