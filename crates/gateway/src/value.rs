//! SQLite's values in JSON.
//!
//! JSON has no word for two of them. An infinity is written `1e999`. In text, each byte that is not UTF-8 is written as a lone
//! surrogate from U+DC80 to U+DCFF, as Python's `surrogateescape` has it.

use std::io::{self, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use rusqlite::types::{Assign, ToSql, ValueRef};
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serializer};
use serde_json::ser::Formatter;
use serde_json::value::RawValue;

#[derive(Debug, PartialEq)]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

impl Value {
    pub fn for_sqlite(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(number) => ValueRef::Integer(*number),
            Self::Float(number) => ValueRef::Real(*number),
            Self::Text(bytes) => ValueRef::Text(bytes),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }
}

impl From<ValueRef<'_>> for Value {
    fn from(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(number) => Self::Integer(number),
            ValueRef::Real(number) => Self::Float(number),
            ValueRef::Text(bytes) => Self::Text(bytes.into()),
            ValueRef::Blob(bytes) => Self::Blob(bytes.into()),
        }
    }
}

impl ToSql for Value {
    fn to_sql(&self, place: Assign) -> rusqlite::Result<()> {
        self.for_sqlite().to_sql(place)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields<'a> {
            r#type: &'a str,
            #[serde(borrow)]
            value: Option<&'a RawValue>,
            base64: Option<String>,
        }
        let Fields { r#type, value, base64 } = Fields::deserialize(deserializer)?;
        let value = value.map_or("", RawValue::get);
        let read = match r#type {
            "null" => Some(Self::Null),
            "integer" => value.trim_matches('"').parse().ok().map(Self::Integer),
            "float" => value.parse().ok().map(Self::Float),
            "text" => serde_json::Deserializer::from_str(value).deserialize_bytes(Text).ok().map(Self::Text),
            "blob" => {
                base64.and_then(|it| STANDARD_NO_PAD.decode(it.trim_end_matches('=')).ok()).map(Self::Blob)
            }
            _ => return Err(Error::unknown_variant(r#type, &["null", "integer", "float", "text", "blob"])),
        };
        read.ok_or_else(|| Error::custom(format!("that is not a value of the type {type}")))
    }
}

/// Asked for bytes, serde_json gives a lone surrogate the three that UTF-8 would.
struct Text;

impl Visitor<'_> for Text {
    type Value = Vec<u8>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_bytes<E: Error>(self, mut rest: &[u8]) -> Result<Vec<u8>, E> {
        let mut text = Vec::with_capacity(rest.len());
        loop {
            let byte;
            (byte, rest) = match rest {
                [0xed, high @ (0xb2 | 0xb3), low, rest @ ..] => (high << 6 | low & 0x3f, rest),
                [0xed, 0xa0..=0xff, ..] => return Err(E::custom("half of a surrogate pair")),
                [byte, rest @ ..] => (*byte, rest),
                [] => return Ok(text),
            };
            text.push(byte);
        }
    }
}

/// Writes a string without its quotes, and on one line even for a client that splits lines by Unicode's rules.
struct Inside;

impl Formatter for Inside {
    fn begin_string<W: Write + ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        Ok(())
    }

    fn end_string<W: Write + ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        Ok(())
    }

    fn write_string_fragment<W: Write + ?Sized>(&mut self, out: &mut W, mut text: &str) -> io::Result<()> {
        while let Some((at, end)) = text.match_indices(['\u{85}', '\u{2028}', '\u{2029}']).next() {
            write!(out, "{}\\u{:04x}", &text[..at], end.chars().next().map_or(0, u32::from))?;
            text = &text[at + end.len()..];
        }
        out.write_all(text.as_bytes())
    }
}

pub fn write(out: &mut impl Write, value: ValueRef<'_>) -> io::Result<()> {
    match value {
        ValueRef::Null => out.write_all(br#"{"type":"null""#)?,
        ValueRef::Integer(number) => write!(out, r#"{{"type":"integer","value":"{number}""#)?,
        ValueRef::Real(number) if number.is_finite() => {
            write!(out, r#"{{"type":"float","value":{number:?}"#)?
        }
        ValueRef::Real(number) => write!(out, r#"{{"type":"float","value":{}e999"#, number.signum())?,
        ValueRef::Blob(bytes) => {
            write!(out, r#"{{"type":"blob","base64":"{}""#, STANDARD_NO_PAD.encode(bytes))?
        }
        ValueRef::Text(bytes) => {
            out.write_all(br#"{"type":"text","value":""#)?;
            for chunk in bytes.utf8_chunks() {
                serde_json::Serializer::with_formatter(&mut *out, Inside).serialize_str(chunk.valid())?;
                chunk.invalid().iter().try_for_each(|byte| write!(out, "\\udc{byte:02x}"))?;
            }
            out.write_all(b"\"")?;
        }
    }
    out.write_all(b"}")
}

#[test]
fn every_value_comes_back_as_it_was() {
    let numbers = [0.0, 1.0, 0.1, 5e-324, f64::MAX, f64::INFINITY, f64::NEG_INFINITY].map(Value::Float);
    let mut random = fastrand::Rng::with_seed(1);
    let bytes = (0..2000).map(|count| Vec::from_iter((0..count % 9).map(|_| random.u8(..))));
    let bytes = bytes.chain([b"\xed\xb2\x80".to_vec(), "\0\"\\\n\u{85}\u{2028}😀".into()]);
    let strings = bytes.flat_map(|bytes| [Value::Text(bytes.clone()), Value::Blob(bytes)]);
    for value in
        strings.chain(numbers).chain([Value::Null, Value::Integer(i64::MIN), Value::Integer(i64::MAX)])
    {
        let mut json = Vec::new();
        write(&mut json, value.for_sqlite()).unwrap();
        let json = String::from_utf8(json).unwrap();
        assert!(!json.contains(['\n', '\u{85}', '\u{2028}']));
        assert_eq!(serde_json::from_str::<Value>(&json).unwrap(), value, "{json}");
    }
    for wrong in
        [r#""integer","value":"9223372036854775808""#, r#""text","value":"\ud83d""#, r#""text","value":[1]"#]
    {
        assert!(serde_json::from_str::<Value>(&format!(r#"{{"type":{wrong}}}"#)).is_err(), "{wrong}");
    }
}
