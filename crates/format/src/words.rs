//! Times, durations and text as users read and type them.

use std::time::{Duration, SystemTime};

use crate::Timestamp;

/// RFC 3339 in UTC with microseconds, which `--at` and `at=` take back.
pub fn time(time: Timestamp) -> String {
    let time = i64::try_from(time.0).ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    format!("{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
}

/// The forms that [`parse_time`] takes, for an error.
pub const TIME_FORMS: &str =
    "2027-01-04T09:00:00Z, or in UTC 2027-01-04 09:00:00 or 2027-01-04, or -5m for five minutes ago";

/// A time since 1970, in one of [`TIME_FORMS`]. A date stands for its start, as in SQLite.
///
/// With a `T` it needs an offset: that is how most languages print a *local* time.
pub fn parse_time(text: &str, now: SystemTime) -> Option<Timestamp> {
    let time = if let Some(ago) = text.strip_prefix('-') {
        now.checked_sub(humantime::parse_duration(ago).ok()?)?.try_into().ok()?
    } else if text.len() == "2027-01-04".len() && text.contains('-') {
        format!("{text} 00:00Z").parse().ok()?
    } else if text.contains(' ') {
        text.parse().or_else(|_| format!("{text}Z").parse()).ok()?
    } else {
        text.parse::<jiff::Timestamp>().ok()?
    };
    time.as_microsecond().try_into().ok().map(Timestamp)
}

/// In whole days where possible, as `retention` takes it, since months differ in length.
pub fn duration(duration: Duration) -> String {
    const DAY: u64 = 86_400;
    match duration.as_secs() {
        seconds if seconds > 0 && seconds % DAY == 0 => format!("{}d", seconds / DAY),
        _ => humantime::format_duration(duration).to_string(),
    }
}

/// Whether a terminal only shows this character. It obeys the others, or lets them break or reorder a line.
pub fn is_printable(c: char) -> bool {
    let is_layout =
        matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    !c.is_control() && !is_layout
}

/// Lines of text with all else that is not printable escaped as in JSON, so that JSON keeps its meaning.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for c in text.chars() {
        if is_printable(c) || c == '\n' {
            shown.push(c);
        } else {
            shown += &format!("\\u{:04x}", u32::from(c));
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_can_be_written_as_sqlite_writes_it_or_counted_back_from_now() {
        let now = humantime::parse_rfc3339("2027-01-04T09:05:00Z").unwrap();
        let parsed = |text| parse_time(text, now).map(time);
        for text in [
            "2027-01-04T10:00:00+01:00",
            "2027-01-04 09:00:00",
            "2027-01-04 09:00",
            "2027-01-04 10:00+01:00",
            "-5m",
        ] {
            assert_eq!(parsed(text).as_deref(), Some("2027-01-04T09:00:00.000000Z"), "{text}");
        }
        assert_eq!(parsed("2027-01-04 09:00:00.125").unwrap(), "2027-01-04T09:00:00.125000Z");
        assert_eq!(parsed("2027-01-04").unwrap(), "2027-01-04T00:00:00.000000Z");
        for text in
            ["", "-", "-5", "5m", "-99y", "-999999999999y", "2027-02-30", "1969-12-31", "2027-01-04T09:00:00"]
        {
            assert_eq!(parsed(text), None, "{text}");
        }
    }
}
