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

/// A time since 1970, in one of [`TIME_FORMS`] or as another tool prints it. A date stands for its start, as in SQLite.
///
/// Only SQLite's own forms may lack a zone. With a `T` or a month's name, that is how most tools print a *local* time. An
/// abbreviation such as CST is refused too, since several zones have it.
pub fn parse_time(text: &str, now: SystemTime) -> Option<Timestamp> {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let span = |text| humantime::parse_duration(text).ok();
    let time = if let Some(ago) = text.strip_prefix('-').or(text.strip_suffix(" ago")) {
        now.checked_sub(span(ago)?)?.try_into().ok()?
    } else if let Some(ahead) = text.strip_prefix('+') {
        now.checked_add(span(ahead)?)?.try_into().ok()?
    } else {
        parse_instant(&text.to_ascii_uppercase())?
    };
    time.as_microsecond().try_into().ok().map(Timestamp)
}

/// Whether a time is counted from the present, as `-5m` is.
pub fn is_relative_time(text: &str) -> bool {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let span = text.strip_prefix(['-', '+']).or(text.strip_suffix(" ago"));
    span.is_some_and(|span| humantime::parse_duration(span).is_ok())
}

/// How other tools print a time, once a zone of UTC has been written as `+0000`.
const FOREIGN_FORMS: [&str; 7] = [
    "%a %b %d %H:%M:%S %z %Y",    // date
    "%a %b %d %I:%M:%S %p %z %Y", // date, in the United States
    "%a %d %b %H:%M:%S %z %Y",    // date, in Britain
    "%a %b %d %H:%M:%S %Y %z",    // git log
    "%a %b %d %Y %H:%M:%S GMT%z", // JavaScript
    "%a %Y-%m-%d %H:%M:%S%.f %z", // systemd
    "%d/%b/%Y:%H:%M:%S %z",       // web servers' logs
];

fn parse_instant(text: &str) -> Option<jiff::Timestamp> {
    if let Some(seconds) = text.strip_prefix('@') {
        let is_number = seconds.chars().all(|c| c.is_ascii_digit() || c == '.' || c == ',');
        return jiff::Timestamp::from_duration(format!("PT{seconds}S").parse().ok().filter(|_| is_number)?)
            .ok();
    }
    // JavaScript and Go add the zone's name to its offset. With no offset, the name can't be left out.
    let mut words = Vec::from_iter(text.split(" (").next()?.split(' '));
    if let Some((_, name)) = text.split_once(" (") {
        let (name, last) = (name.strip_suffix(')')?, words.last()?);
        let zone = last
            .split_once(':')
            .filter(|_| !last.starts_with(['+', '-', 'G']))
            .map_or(*last, |(_, rest)| rest);
        let has_zone =
            text.contains(':') && (zone.contains(['+', '-', 'Z']) || ["UTC", "GMT"].contains(last));
        words.extend((!has_zone).then_some(name));
    }
    if matches!(words[..], [.., offset, name] if offset.starts_with(['+', '-']) && name.len() > 2 && name.chars().all(char::is_alphabetic))
    {
        words.pop();
    }
    let text =
        Vec::from_iter(words.iter().map(|word| if ["UTC", "GMT"].contains(word) { "+0000" } else { word }))
            .join(" ");
    let is_date = text.len() == "2027-01-04".len() && text.contains('-');
    let standard = match words[..] {
        [date] if is_date => format!("{date} 00:00Z").parse(),
        [_, time] if !time.starts_with(['+', '-']) => text.parse().or_else(|_| format!("{text}Z").parse()),
        _ => text.replace(" +", "+").replace(" -", "-").parse(),
    };
    let foreign = || FOREIGN_FORMS.iter().find_map(|form| jiff::Timestamp::strptime(form, &text).ok());
    // Mail and HTTP. This parser would take any zone that it does not know for UTC.
    let of_mail = || jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(&text).ok();
    standard
        .ok()
        .or_else(foreign)
        .or_else(|| of_mail().filter(|_| text.ends_with(|c: char| c.is_ascii_digit())))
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
    // Without a branch for each byte, this takes many at a time.
    if text.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
        return text.into();
    }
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
            "5 minutes ago",
            " 2027-01-04t09:00:00z\r",
            "2027-01-04T09:00:00,000000000+00:00",
            "20270104T090000Z",
            "2027-01-04 10:00:00+01",
            "2027-01-04 09:00:00 UTC",
            "2027-01-04 04:00:00 -0500",
            "2027-01-04 10:00:00.0 +0100 CET",
            "@1799053200",
            "2027-01-04 09:00:00 (UTC)",
            "2027-01-04 10:00:00 +01:00 (CET)",
            "Mon Jan  4 09:00:00 UTC 2027",
            "Mon Jan  4 09:00:00 AM UTC 2027",
            "Mon  4 Jan 09:00:00 GMT 2027",
            "Mon Jan 4 10:00:00 2027 +0100",
            "Mon Jan 04 2027 10:00:00 GMT+0100 (Central European Standard Time)",
            "Mon 2027-01-04 09:00:00 UTC",
            "Mon, 04 Jan 2027 09:00:00 GMT",
            "04/Jan/2027:10:00:00 +0100",
        ] {
            assert_eq!(parsed(text).as_deref(), Some("2027-01-04T09:00:00.000000Z"), "{text}");
        }
        assert_eq!(parsed("2027-01-04 09:00:00.125").unwrap(), "2027-01-04T09:00:00.125000Z");
        assert_eq!(parsed("@1799053200.750001999").unwrap(), "2027-01-04T09:00:00.750001Z");
        assert_eq!(parsed("+1d").unwrap(), "2027-01-05T09:05:00.000000Z");
        assert_eq!(parsed("2027-01-04").unwrap(), "2027-01-04T00:00:00.000000Z");
        for text in [
            "",
            "-",
            "-5",
            "5m",
            "-99y",
            "-999999999999y",
            "2027-02-30",
            "1969-12-31",
            "2027-01-04T09:00:00",
            "01/04/2027",
            "@1H5",
            "2027-01-04 09:00:00 (CET)",
            "2027-01-04 (CET)",
            "2027-01-04 09:00:00 (UTC+1)",
            "2027-01-04 09:00:00 +0000 PM",
            "2027-01-04 09:00:00 CST",
            "Mon, 04 Jan 2027 09:00:00 CET",
            "Mon Jan 4 09:00:00 2027",
        ] {
            assert_eq!(parsed(text), None, "{text}");
        }
    }
}
