//! Times and durations as users read and type them.

use std::time::Duration;

use crate::Timestamp;

/// RFC 3339 in UTC with microseconds, which `--at` and `at=` take back.
pub fn time(time: Timestamp) -> String {
    let time = i64::try_from(time.0).ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    format!("{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
}

/// In whole days where possible, as `retention` takes it, since months differ in length.
pub fn duration(duration: Duration) -> String {
    const DAY: u64 = 86_400;
    match duration.as_secs() {
        seconds if seconds > 0 && seconds % DAY == 0 => format!("{}d", seconds / DAY),
        _ => humantime::format_duration(duration).to_string(),
    }
}
