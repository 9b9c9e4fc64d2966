//! How a tree's keys are sorted, and places between them.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::collation::{Collation, Column, without_trailing_spaces};
use crate::record;
use crate::row::Value;

/// How a tree is sorted: by rowid, or by the first columns of each record, which no two entries share.
///
/// It has a byte for each column. Any bytes at all make an order.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Order(Bytes);

/// Not by `memcmp`. An empty slice points nowhere, and with AVX-512 to compare none of its bytes takes 180 ns.
impl PartialEq for Order {
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(a, b)| a == b)
    }
}

/// A place between keys: just before, or just after, all that start with some values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    /// The values, as a record.
    prefix: Bytes,
    is_after: bool,
}

/// The keys between two places, in the tree's order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// Where it starts.
    pub low: Bound,
    /// Where it ends.
    pub high: Bound,
}

impl FromIterator<Column> for Order {
    fn from_iter<I: IntoIterator<Item = Column>>(columns: I) -> Self {
        Self(columns.into_iter().map(|it| (it.collation as u8) << 1 | u8::from(it.is_descending)).collect())
    }
}

impl Order {
    /// That of a table with rowids.
    pub const ROWID: Self = Self(Bytes::new());

    /// Whether it is [`Order::ROWID`].
    pub fn is_rowid(&self) -> bool {
        self.0.is_empty()
    }

    /// How many values make a key.
    pub fn key_length(&self) -> usize {
        self.0.len().max(1)
    }

    /// One column. A rowid, and whatever lies beyond the key, is ascending.
    pub fn column(&self, index: usize) -> Column {
        let byte = self.0.get(index).copied().unwrap_or(0);
        let collation = match byte >> 1 {
            1 => Collation::NoCase,
            2 => Collation::RTrim,
            _ => Collation::Binary,
        };
        Column { collation, is_descending: byte & 1 == 1 }
    }

    /// Compares two keys, as far as both go.
    #[inline]
    pub fn compare<'a, 'b>(
        &self,
        a: impl IntoIterator<Item = Value<'a>>,
        b: impl IntoIterator<Item = Value<'b>>,
    ) -> Ordering {
        let (mut a, mut b) = (a.into_iter(), b.into_iter());
        for index in 0..self.key_length() {
            let Some(a) = a.next() else { break };
            let Some(b) = b.next() else { break };
            let order = self.compare_column(index, a, b);
            if order.is_ne() {
                return order;
            }
        }
        Ordering::Equal
    }

    #[inline(always)]
    fn compare_column(&self, index: usize, a: Value<'_>, b: Value<'_>) -> Ordering {
        match (a, b, self.0.get(index)) {
            (Value::Integer(a), Value::Integer(b), None | Some(0)) => a.cmp(&b),
            _ => self.column(index).compare(&a, &b),
        }
    }

    /// Which of two places comes first.
    pub fn compare_bounds(&self, a: &Bound, b: &Bound) -> Ordering {
        if a.prefix == b.prefix {
            return a.is_after.cmp(&b.is_after);
        }
        let (mut a_values, mut b_values) = (a.values(), b.values());
        for index in 0..self.key_length() {
            let order = match (a_values.next(), b_values.next()) {
                (Some(a), Some(b)) => self.compare_column(index, a, b),
                (None, Some(_)) => a.side(),
                (Some(_), None) => b.side().reverse(),
                (None, None) => break,
            };
            if order.is_ne() {
                return order;
            }
        }
        a.is_after.cmp(&b.is_after)
    }

    /// Whether a key could be in both ranges.
    pub fn overlap(&self, a: &KeyRange, b: &KeyRange) -> bool {
        self.compare_bounds(&a.low, &b.high).is_lt() && self.compare_bounds(&b.low, &a.high).is_lt()
    }

    /// Whether all of `inner` is in `outer`.
    pub fn covers(&self, outer: &KeyRange, inner: &KeyRange) -> bool {
        self.compare_bounds(&outer.low, &inner.low).is_le()
            && self.compare_bounds(&inner.high, &outer.high).is_le()
    }

    /// A number that never falls from one place to a later one. Most places can be told apart by this alone.
    pub fn rank(&self, bound: &Bound) -> u64 {
        let Some(first) = bound.values().next() else { return if bound.is_after { u64::MAX } else { 0 } };
        let column = self.column(0);
        let of_number = |number: f64| {
            let bits = (number + 0.0).to_bits();
            if number < 0.0 { !bits } else { bits | 1 << 63 }
        };
        let of_bytes = |bytes: &[u8], map: fn(&u8) -> u8| {
            let start = bytes.iter().take_while(|byte| **byte != 0).map(map).chain(std::iter::repeat(0));
            start.take(8).fold(0, |rank, byte| rank << 8 | u64::from(byte))
        };
        let (class, within): (u64, u64) = match (first, column.collation) {
            (Value::Null, _) => (0, 0),
            (Value::Integer(number), _) => (1, of_number(number as f64)),
            (Value::Real(number), _) => (1, of_number(number)),
            (Value::Text(text), Collation::Binary) => (2, of_bytes(text, |byte| *byte)),
            (Value::Text(text), Collation::NoCase) => (2, of_bytes(text, u8::to_ascii_lowercase)),
            (Value::Text(text), Collation::RTrim) => {
                (2, of_bytes(without_trailing_spaces(text), |byte| *byte))
            }
            (Value::Blob(blob), _) => (3, of_bytes(blob, |byte| *byte)),
        };
        let rank = class << 62 | within >> 2;
        if column.is_descending { !rank } else { rank }
    }
}

impl Bound {
    /// Before every key.
    pub const START: Self = Self { prefix: Bytes::new(), is_after: false };
    /// After every key.
    pub const END: Self = Self { prefix: Bytes::new(), is_after: true };

    /// Before, or after, all keys that start with these values.
    pub fn new<'a>(prefix: impl IntoIterator<Item = Value<'a>>, is_after: bool) -> Self {
        Self { prefix: record::encode(prefix), is_after }
    }

    /// The values.
    pub fn values(&self) -> impl Iterator<Item = Value<'_>> {
        record::values(&self.prefix)
    }

    /// How it compares with a key that starts with its values.
    pub fn side(&self) -> Ordering {
        if self.is_after { Ordering::Greater } else { Ordering::Less }
    }

    /// How many bytes it holds.
    pub fn weight(&self) -> usize {
        self.prefix.len()
    }
}

impl KeyRange {
    /// All keys that start with these values.
    pub fn prefix<'a>(values: impl IntoIterator<Item = Value<'a>>) -> Self {
        Self::around(Bound::new(values, false))
    }

    /// All keys that start with the values of a place.
    pub fn around(place: Bound) -> Self {
        Self { low: Bound { is_after: false, ..place.clone() }, high: Bound { is_after: true, ..place } }
    }

    /// One row of a table with rowids.
    pub fn rowid(rowid: i64) -> Self {
        Self::prefix([Value::Integer(rowid)])
    }

    /// No keys, but a place all the same.
    pub fn at(place: Bound) -> Self {
        Self { low: place.clone(), high: place }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn bound() -> impl Strategy<Value = Bound> {
        let texts: [&[u8]; 8] = [b"", b"a", b"A", b"a ", b"a\0b", b"a\0", b"a\x01", b"abcdefghij"];
        let mut values =
            vec![Value::Null, Value::Real(-0.0), Value::Real(0.5), Value::Real(9.223372036854776e18)];
        values.extend([i64::MIN, -1, 0, 1, i64::MAX - 1, i64::MAX].map(Value::Integer));
        values.extend(texts.map(Value::Text).into_iter().chain(texts.map(Value::Blob)));
        (vec(prop::sample::select(values), 0..3), any::<bool>()).prop_map(|(it, after)| Bound::new(it, after))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn places_are_in_a_total_order_that_their_ranks_follow(
            columns in vec(0..6u8, 2),
            [a, b, c] in [bound(), bound(), bound()],
        ) {
            let order = Order(columns.into());
            let is_le = |a, b| order.compare_bounds(a, b).is_le();
            prop_assert_eq!(order.compare_bounds(&a, &b), order.compare_bounds(&b, &a).reverse());
            prop_assert!(!(is_le(&a, &b) && is_le(&b, &c)) || is_le(&a, &c));
            prop_assert!(!is_le(&a, &b) || order.rank(&a) <= order.rank(&b));
        }
    }
}
