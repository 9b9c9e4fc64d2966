//! How text is stored, and how the values in one column of a key are sorted.

use std::borrow::Cow;
use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::header::TEXT_ENCODING;
use crate::integer::read_u32;
use crate::row::Value;

/// How a database stores text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// The usual.
    #[default]
    Utf8,
    /// `PRAGMA encoding = 'UTF-16le'`.
    Utf16Le,
    /// `PRAGMA encoding = 'UTF-16be'`.
    Utf16Be,
}

impl Encoding {
    /// What page 1 says.
    pub fn of(first_page: &[u8]) -> Self {
        match read_u32(first_page, TEXT_ENCODING) {
            Some(2) => Self::Utf16Le,
            Some(3) => Self::Utf16Be,
            _ => Self::Utf8,
        }
    }

    /// Stored text as UTF-8. SQLite lets text be invalid, and so this may be.
    pub fn decode(self, text: &[u8]) -> Cow<'_, [u8]> {
        let unit = match self {
            Self::Utf8 => return text.into(),
            Self::Utf16Le => u16::from_le_bytes,
            Self::Utf16Be => u16::from_be_bytes,
        };
        let units: Vec<_> = text.as_chunks().0.iter().copied().map(unit).collect();
        String::from_utf16_lossy(&units).into_bytes().into()
    }

    /// UTF-8 as it would be stored.
    pub fn encode(self, text: &[u8]) -> Vec<u8> {
        let unit = match self {
            Self::Utf8 => return text.into(),
            Self::Utf16Le => u16::to_le_bytes,
            Self::Utf16Be => u16::to_be_bytes,
        };
        String::from_utf8_lossy(text).encode_utf16().flat_map(unit).collect()
    }
}

/// One of SQLite's own ways to compare text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Collation {
    /// By bytes.
    #[default]
    Binary,
    /// With ASCII letters in lower case.
    NoCase,
    /// Without trailing spaces.
    RTrim,
}

/// How one column of a key is sorted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// For its texts.
    pub collation: Collation,
    /// Whether the highest comes first.
    pub is_descending: bool,
}

impl Collation {
    /// SQLite's order for an ascending column.
    pub fn compare(self, a: &Value<'_>, b: &Value<'_>) -> Ordering {
        let (Value::Text(a), Value::Text(b)) = (a, b) else { return a.compare(b) };
        match self {
            Self::Binary => a.cmp(b),
            Self::NoCase => {
                let pairs = a.iter().zip(*b).map(|(a, b)| (a.to_ascii_lowercase(), b.to_ascii_lowercase()));
                // SQLite stops looking at a NUL, and then goes by length.
                let decisive = pairs.into_iter().find(|(a, b)| a != b || *a == 0);
                decisive.map_or(Ordering::Equal, |(a, b)| a.cmp(&b)).then(a.len().cmp(&b.len()))
            }
            Self::RTrim => without_trailing_spaces(a).cmp(without_trailing_spaces(b)),
        }
    }

    /// Bytes that are equal, and ordered, as UTF-8 text is under [`Collation::compare`]. They can be hashed.
    pub fn fold(self, text: &[u8]) -> Vec<u8> {
        match self {
            Self::Binary => text.into(),
            Self::NoCase => {
                let letters = text.iter().take_while(|byte| **byte != 0).map(u8::to_ascii_lowercase);
                letters.chain(std::iter::repeat(0)).take(text.len()).collect()
            }
            Self::RTrim => without_trailing_spaces(text).into(),
        }
    }
}

pub(crate) fn without_trailing_spaces(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|byte| *byte != b' ').map_or(0, |last| last + 1)]
}

impl Column {
    /// Which of two values comes first in the tree.
    pub fn compare(self, a: &Value<'_>, b: &Value<'_>) -> Ordering {
        let order = self.collation.compare(a, b);
        if self.is_descending { order.reverse() } else { order }
    }

    /// The same in a database of any encoding. SQLite has only `BINARY` for UTF-16, and converts for the others.
    pub fn compare_encoded(self, a: &Value<'_>, b: &Value<'_>, encoding: Encoding) -> Ordering {
        match (a, b) {
            (Value::Text(a), Value::Text(b)) if self.collation != Collation::Binary => {
                self.compare(&Value::Text(&encoding.decode(a)), &Value::Text(&encoding.decode(b)))
            }
            _ => self.compare(a, b),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn text() -> impl Strategy<Value = Vec<u8>> {
        vec(prop::sample::select(&b"\0 aAb_"[..]), 0..4)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn text_has_one_order_whether_it_is_folded_or_in_utf16(a in text(), b in text()) {
            for collation in [Collation::Binary, Collation::NoCase, Collation::RTrim] {
                let order = collation.compare(&Value::Text(&a), &Value::Text(&b));
                prop_assert_eq!(collation.fold(&a).cmp(&collation.fold(&b)), order);
                let (column, encoding) = (Column { collation, is_descending: false }, Encoding::Utf16Be);
                let [a, b] = [&a, &b].map(|text| encoding.encode(text));
                prop_assert_eq!(column.compare_encoded(&Value::Text(&a), &Value::Text(&b), encoding), order);
            }
        }
    }
}
