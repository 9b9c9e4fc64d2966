//! Values as JSON, as SQL and as people type them. Text is UTF-8 here, unless SQLite was given invalid text.

use pagefold_format::collation::Encoding;
use pagefold_format::search::Datum;
use pagefold_format::words::is_printable;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};

/// A value that SQLite has returned.
pub fn datum(value: ValueRef<'_>) -> Datum {
    match value {
        ValueRef::Null => Datum::Null,
        ValueRef::Integer(number) => Datum::Integer(number),
        ValueRef::Real(number) => Datum::Real(number),
        ValueRef::Text(text) => Datum::Text(text.into()),
        ValueRef::Blob(bytes) => Datum::Blob(bytes.into()),
    }
}

/// What JSON has no form for is an object with one field: `blob` or `text` in hexadecimal, or `real`.
pub fn json(value: &Datum) -> Value {
    match value {
        Datum::Null => Value::Null,
        Datum::Integer(number) => json!(number),
        Datum::Real(number) if number.is_finite() => json!(number),
        Datum::Real(number) => json!({"real": number.to_string()}),
        Datum::Text(text) => {
            str::from_utf8(text).map_or_else(|_| json!({"text": const_hex::encode(text)}), Value::from)
        }
        Datum::Blob(bytes) => json!({"blob": const_hex::encode(bytes)}),
    }
}

/// Named values as a JSON object.
pub fn object<'a>(names: impl IntoIterator<Item = &'a str>, values: &[Datum]) -> Value {
    names.into_iter().zip(values).map(|(name, value)| (name, json(value))).collect()
}

/// A value whole, as people read it.
pub fn text(value: &Datum) -> String {
    match value {
        Datum::Null => "NULL".into(),
        Datum::Integer(number) => number.to_string(),
        Datum::Real(number) => format!("{number:?}"),
        Datum::Text(text) => text
            .utf8_chunks()
            .flat_map(|part| [part.valid().into(), part.invalid().escape_ascii().to_string()])
            .collect(),
        Datum::Blob(bytes) => format!("x'{}'", const_hex::encode(bytes)),
    }
}

/// A line of CSV, with the bytes of any text as they are. Text is in quotes wherever it could be taken for another kind of
/// value, so a null, which is nothing, differs from `""`. A library for CSV sees no kinds, and so can't do that.
pub fn csv_line(values: &[Datum]) -> Vec<u8> {
    let is_plain = |text: &[u8]| {
        let is_number = str::from_utf8(text).is_ok_and(|text| text.parse::<f64>().is_ok());
        let has_sign = text.iter().any(|byte| b",\"\r\n".contains(byte)) || text.trim_ascii() != text;
        !(text.is_empty() || is_number || has_sign || text.starts_with(b"x'"))
    };
    let field = |value: &Datum| match value {
        // Readers pass over an empty line.
        Datum::Null if values.len() == 1 => b"\"\"".to_vec(),
        Datum::Null => Vec::new(),
        Datum::Text(text) if is_plain(text) => text.to_vec(),
        Datum::Text(text) => {
            let doubled = Vec::from_iter(text.split(|byte| *byte == b'"')).join(&b"\"\""[..]);
            [b"\"", &doubled[..], b"\""].concat()
        }
        _ => text(value).into_bytes(),
    };
    let mut line = Vec::from_iter(values.iter().map(field)).join(&b',');
    line.push(b'\n');
    line
}

/// Whether this is text that is not UTF-8, and so cannot be typed.
pub fn is_invalid_text(value: &Datum) -> bool {
    matches!(value, Datum::Text(text) if str::from_utf8(text).is_err())
}

/// What [`blame`](crate::blame) takes back as just this row, if anything.
pub fn row_key(parts: &[Datum], rowid: Option<i64>) -> Option<Vec<String>> {
    let is_invalid = parts.iter().any(is_invalid_text);
    match rowid {
        Some(rowid) if is_invalid || parts.contains(&Datum::Null) => Some(vec![format!("rowid={rowid}")]),
        _ => (!is_invalid).then(|| parts.iter().map(key).collect()),
    }
}

/// A part of a key, which [`blame`](crate::blame) takes back as just this value unless it [`is_invalid_text`].
pub fn key(value: &Datum) -> String {
    match value {
        Datum::Real(number) if number.is_infinite() => format!("{}e999", number.signum()),
        Datum::Text(_) => format!("'{}'", text(value).replace('\'', "''")),
        _ => text(value),
    }
}

/// At most `length` characters of [`text`]. If it begins like `other`, they are from where the two part.
pub fn excerpt(value: &Datum, other: Option<&Datum>, length: usize) -> String {
    let whole = text(value);
    if whole.chars().nth(length).is_none() {
        return whole;
    }
    let other = other.map(text).filter(|other| *other != whole).unwrap_or_default();
    let common = whole.chars().zip(other.chars()).take_while(|(a, b)| a == b).count();
    let start = if common > length / 2 { common - length / 4 } else { 0 };
    let mut rest = whole.chars().skip(start);
    let part: String = rest.by_ref().take(length).collect();
    format!("{}{part}{}", if start > 0 { "…" } else { "" }, if rest.next().is_some() { "…" } else { "" })
}

/// An [`excerpt`] for a terminal. Beside an `other` value, the characters that would show as nothing or pass for a space are
/// escaped, since the two may differ only in those.
pub fn contrast(value: &Datum, other: Option<&Datum>, length: usize) -> String {
    // Unicode's default ignorable code points.
    let is_ignorable = |c| {
        matches!(c, '\u{ad}' | '\u{34f}' | '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}' | '\u{3164}')
            || matches!(c, '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' | '\u{2060}'..='\u{206f}')
            || matches!(c, '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{ffa0}' | '\u{e0000}'..='\u{e0fff}')
    };
    let is_hidden = |c: char| other.is_some() && (is_ignorable(c) || c.is_whitespace() && !c.is_ascii());
    let shown = |c: char| if is_hidden(c) { c.escape_unicode().to_string() } else { c.into() };
    excerpt(value, other, length).chars().map(shown).collect()
}

/// A name, quoted for SQL.
pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Whether a terminal shows this text as it is, and the shell passes it on to SQLite as it is.
///
/// The shell drops a carriage return, and has a meaning of its own for a line that starts with `.`, `#`, `/` or the
/// word `go`. No such line is let through, even in quotes, so nothing rests on how the shell follows those.
pub(crate) fn is_verbatim(text: &str) -> bool {
    let is_for_shell = |line: &str| {
        let first_word = line.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').next();
        line.starts_with(['.', '#', '/']) || first_word.is_some_and(|word| word.eq_ignore_ascii_case("go"))
    };
    text.chars().all(|c| is_printable(c) || matches!(c, '\n' | '\t'))
        && !text.lines().skip(1).map(str::trim_start).any(is_for_shell)
}

/// SQL for exactly this value, in a database of this encoding.
pub(crate) fn literal(value: &Datum, encoding: Encoding) -> String {
    match value {
        Datum::Real(number) if number.is_infinite() => format!("{}e999", number.signum()),
        Datum::Real(number) if !survives_parsing(*number) => exact_real(*number),
        Datum::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) if is_verbatim(text) => format!("'{}'", text.replace('\'', "''")),
            _ => format!("CAST(x'{}' AS TEXT)", const_hex::encode(encoding.encode(bytes))),
        },
        _ => text(value),
    }
}

/// Some releases of SQLite parse very large or very small numbers inexactly. So such a one is written as a moderate
/// number and powers of two, by which multiplying and dividing are exact.
fn exact_real(number: f64) -> String {
    const STEP: u64 = 1 << 62;
    let (mut moderate, mut steps) = (number, String::new());
    while moderate.is_finite() && moderate != 0.0 && !(1e-20..1e20).contains(&moderate.abs()) {
        let (operator, factor) =
            if moderate.abs() < 1.0 { ('/', STEP as f64) } else { ('*', 1.0 / STEP as f64) };
        moderate *= factor;
        steps += &format!(" {operator} {STEP}");
    }
    if steps.is_empty() { format!("{number:.18e}") } else { format!("({moderate:.18e}{steps})") }
}

/// Whether a number's shortest decimal is well clear of the midpoint to its neighbour. SQLite rounds twice as it
/// parses, and may otherwise land on that neighbour.
fn survives_parsing(number: f64) -> bool {
    let shortest = format!("{:?}", number.abs());
    let Some((whole, fraction)) = shortest.split_once('.').filter(|_| shortest.len() <= 16) else {
        return false;
    };
    let Ok(digits) = format!("{whole}{fraction}").parse::<u64>() else { return false };
    let scale = 10u64.pow(fraction.len() as u32) as f64;
    let error = number.abs().mul_add(scale, -(digits as f64)).abs();
    error == 0.0 || error < 0.49 * (number.abs() - number.abs().next_down()) * scale
}
