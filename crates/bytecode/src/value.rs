//! SQL's values, and SQLite's arithmetic as far as we can be sure of it.

use std::cmp::Ordering;

use bytes::Bytes;
use pagefold_format::row;
use pagefold_format::tree::Collation;

pub use self::affinity::*;
use crate::LONGEST_VALUE;
use crate::opcode::Opcode;

/// SQLite's letters for affinities.
#[expect(missing_docs, reason = "these are SQL's own names")]
pub mod affinity {
    pub const BLOB: u8 = b'A';
    pub const TEXT: u8 = b'B';
    pub const NUMERIC: u8 = b'C';
    pub const INTEGER: u8 = b'D';
    pub const REAL: u8 = b'E';
}

/// Below this, every version of SQLite turns integers into reals and back in the same way.
const SURELY_EXACT: i64 = 1 << 46;

/// A value of SQL's.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    /// `NULL`.
    Null,
    /// An `INTEGER`.
    Integer(i64),
    /// A `REAL`.
    Real(f64),
    /// `TEXT`, in UTF-8.
    Text(Bytes),
    /// A `BLOB`.
    Blob(Bytes),
    /// Any value at all.
    #[default]
    Unknown,
}

impl Value {
    /// 1 or 0.
    pub fn boolean(truth: bool) -> Self {
        Self::Integer(truth.into())
    }

    fn real(number: f64) -> Self {
        if number.is_nan() { Self::Null } else { Self::Real(number) }
    }

    /// A stored value. `share` turns a slice of its page into bytes of its own.
    pub fn stored(value: row::Value<'_>, share: impl Fn(&[u8]) -> Bytes) -> Self {
        match value {
            row::Value::Null => Self::Null,
            row::Value::Integer(number) => Self::Integer(number),
            row::Value::Real(number) => Self::real(number),
            row::Value::Text(bytes) => Self::Text(share(bytes)),
            row::Value::Blob(bytes) => Self::Blob(share(bytes)),
        }
    }

    /// The value, unless it is unknown.
    pub fn known(&self) -> Option<row::Value<'_>> {
        Some(match self {
            Self::Null => row::Value::Null,
            Self::Integer(number) => row::Value::Integer(*number),
            Self::Real(number) => row::Value::Real(*number),
            Self::Text(bytes) => row::Value::Text(bytes),
            Self::Blob(bytes) => row::Value::Blob(bytes),
            Self::Unknown => return None,
        })
    }

    /// The bytes of a text or a blob.
    pub fn length(&self) -> usize {
        if let Self::Text(bytes) | Self::Blob(bytes) = self { bytes.len() } else { 0 }
    }

    /// The value, if it is an integer.
    pub fn integer(&self) -> Option<i64> {
        if let Self::Integer(number) = self { Some(*number) } else { None }
    }

    /// Whether it is NULL, if that is known.
    pub fn is_null(&self) -> Option<bool> {
        self.known().map(|value| value == row::Value::Null)
    }

    /// Whether it is true, with `if_null` standing for NULL.
    pub fn truth(&self, if_null: bool) -> Option<bool> {
        match self {
            Self::Null => Some(if_null),
            Self::Integer(number) => Some(*number != 0),
            Self::Real(number) => Some(*number != 0.0),
            _ => None,
        }
    }

    /// The order of two values as they are. The collation is `None` if it is the application's.
    pub fn compare(&self, other: &Self, collation: Option<Collation>) -> Option<Ordering> {
        let collation =
            if let (Self::Text(_), Self::Text(_)) = (self, other) { collation? } else { Collation::Binary };
        Some(collation.compare(&self.known()?, &other.known()?))
    }

    /// Whether it is a text such as `-1.50`, which any version of SQLite reads as a real.
    pub(crate) fn is_decimal(&self) -> bool {
        let Self::Text(text) = self else { return false };
        let mut parts = text.strip_prefix(b"-").unwrap_or(text).split(|byte| *byte == b'.');
        parts.clone().count() == 2
            && parts.all(|part| !part.is_empty() && part.iter().all(u8::is_ascii_digit))
    }

    /// The order of two operands of `<` and its kin, neither of which is NULL.
    pub fn compare_as(&self, other: &Self, affinity: u8, collation: Option<Collation>) -> Option<Ordering> {
        let is_text = |value: &Self| matches!(value, Self::Text(_));
        let convert = |value: &Self| match affinity {
            NUMERIC.. if is_text(value) => value.clone().with_affinity(NUMERIC),
            // Whether two numbers are compared as texts depends on the version.
            TEXT if !is_text(self) && !is_text(other) => Self::Unknown,
            TEXT => value.clone().with_affinity(TEXT),
            _ => value.clone(),
        };
        convert(self).compare(&convert(other), collation)
    }

    /// What a column of this affinity makes of it.
    pub fn with_affinity(self, affinity: u8) -> Self {
        let is_small = |number: i64| number.unsigned_abs() < SURELY_EXACT as u64;
        match (affinity, self) {
            (TEXT, Self::Integer(number)) => Self::Text(number.to_string().into()),
            (TEXT, Self::Real(_)) => Self::Unknown,
            (NUMERIC.., Self::Text(text)) => match number_in(&text) {
                Some(number) => number.with_affinity(affinity),
                None => Self::Text(text),
            },
            (REAL, Self::Integer(number)) if is_small(number) => Self::Real(number as f64),
            (REAL, Self::Integer(_)) => Self::Unknown,
            // Releases differ on whether this is the integer 0.
            (NUMERIC | INTEGER, Self::Real(zero)) if zero == 0.0 && zero.is_sign_negative() => Self::Unknown,
            (NUMERIC | INTEGER, Self::Real(number)) if number.fract() == 0.0 => match is_small(number as i64)
            {
                true => Self::Integer(number as i64),
                false => Self::Unknown,
            },
            (REAL, value) | (..=INTEGER, value) => value,
            (_, Self::Real(_)) => Self::Unknown,
            (_, value) => value,
        }
    }

    /// `CAST`.
    pub fn cast(self, affinity: u8) -> Self {
        match (affinity, self) {
            (_, Self::Null) => Self::Null,
            (NUMERIC, real @ Self::Real(_)) => real,
            (TEXT, value @ (Self::Text(_) | Self::Integer(_))) => value.with_affinity(TEXT),
            (NUMERIC | INTEGER | REAL, value @ Self::Integer(_)) | (REAL, value @ Self::Real(_)) => {
                value.with_affinity(affinity)
            }
            (INTEGER, Self::Real(number)) => Self::Integer(number as i64),
            (NUMERIC | INTEGER | REAL, Self::Text(text)) => {
                number_in(&text).unwrap_or_default().with_affinity(affinity)
            }
            _ => Self::Unknown,
        }
    }

    /// `self` on the left of an operator, and `right` on its right.
    pub fn operate(&self, operator: Opcode, right: &Self) -> Self {
        use Opcode::*;
        let as_real = |value: &Self| match value {
            Self::Integer(number) => Some(*number as f64),
            Self::Real(number) => Some(*number),
            _ => None,
        };
        match (operator, self, right) {
            (And | Or, ..) => self.connect(right, operator == Or),
            (_, Self::Null, _) | (_, _, Self::Null) => Self::Null,
            (Concat, ..) => match [self, right].map(|value| value.clone().with_affinity(TEXT)) {
                [Self::Text(left), Self::Text(right)] if left.len() + right.len() <= LONGEST_VALUE => {
                    Self::Text([left, right].concat().into())
                }
                _ => Self::Unknown,
            },
            (Divide | Remainder, Self::Integer(_), Self::Integer(0)) => Self::Null,
            (_, Self::Integer(a), Self::Integer(b)) => {
                let shift = u32::try_from(*b).ok();
                let result = match operator {
                    Add => a.checked_add(*b),
                    Subtract => a.checked_sub(*b),
                    Multiply => a.checked_mul(*b),
                    Divide => a.checked_div(*b),
                    Remainder => a.checked_rem(*b),
                    BitAnd => Some(a & b),
                    BitOr => Some(a | b),
                    ShiftLeft => shift.and_then(|shift| a.checked_shl(shift)),
                    ShiftRight => shift.and_then(|shift| a.checked_shr(shift)),
                    _ => None,
                };
                result.map_or(Self::Unknown, Self::Integer)
            }
            _ => match (operator, as_real(self), as_real(right)) {
                (Add, Some(a), Some(b)) => Self::real(a + b),
                (Subtract, Some(a), Some(b)) => Self::real(a - b),
                (Multiply, Some(a), Some(b)) => Self::real(a * b),
                (Divide, Some(a), Some(b)) if b != 0.0 => Self::real(a / b),
                _ => Self::Unknown,
            },
        }
    }

    /// `OR` if `decisive` is true, and `AND` if it is false.
    fn connect(&self, right: &Self, decisive: bool) -> Self {
        let truths = [self, right].map(|value| value.truth(!decisive));
        if truths.contains(&Some(decisive)) {
            Self::boolean(decisive)
        } else if truths.contains(&None) {
            Self::Unknown
        } else if *self == Self::Null || *right == Self::Null {
            Self::Null
        } else {
            Self::boolean(!decisive)
        }
    }
}

/// The number that a text would become. `None` if it surely stays a text.
///
/// Only plain integers are worked out, since the last digit of a real depends on the version.
fn number_in(text: &[u8]) -> Option<Value> {
    let Ok(text) = str::from_utf8(text) else { return Some(Value::Unknown) };
    if let Ok(number) = text.parse() {
        return Some(Value::Integer(number));
    }
    let bare =
        text.split('\0').next().unwrap_or_default().trim_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
    // This also takes `inf` and `nan`, which does no harm.
    bare.parse::<f64>().is_ok().then_some(Value::Unknown)
}
