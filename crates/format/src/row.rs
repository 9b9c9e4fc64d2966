//! What a cell holds: a row, an index entry or a divider, as a list of values.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::PageNo;
use crate::integer::{read_u32, read_varint};

/// The part of a row that is in its b-tree page.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// Its key, in a table that has rowids.
    pub rowid: Option<i64>,
    pub(crate) record: &'a [u8],
    /// The length of the whole record.
    pub(crate) size: u64,
    /// Where the rest is.
    pub overflow: Option<Chain>,
}

/// Pages each of which names the next, as overflow pages do. Any one page is a chain of length 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// Where it starts.
    pub first: PageNo,
    /// How many pages it has.
    pub length: u32,
}

impl Chain {
    /// One page.
    pub fn single(first: PageNo) -> Self {
        Self { first, length: 1 }
    }

    /// The page after an overflow page.
    pub fn next(page: &[u8]) -> Option<PageNo> {
        read_u32(page, 0).filter(|next| *next != 0).map(PageNo)
    }
}

/// One column of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// `NULL`.
    Null,
    /// An `INTEGER`.
    Integer(i64),
    /// A `REAL`.
    Real(f64),
    /// `TEXT`, in the database's encoding.
    Text(&'a [u8]),
    /// A `BLOB`.
    Blob(&'a [u8]),
}

impl Value<'_> {
    /// SQLite's order for an ascending column with the default collation.
    pub fn compare(&self, other: &Self) -> Ordering {
        let rank = |value: &Self| match *value {
            Self::Null => (0, 0.0),
            Self::Integer(number) => (1, number as f64),
            Self::Real(number) => (1, number),
            Self::Text(_) => (2, 0.0),
            Self::Blob(_) => (3, 0.0),
        };
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.cmp(b),
            (Self::Integer(a), Self::Real(b)) => compare_numbers(*a, *b),
            (Self::Real(a), Self::Integer(b)) => compare_numbers(*b, *a).reverse(),
            (Self::Text(a), Self::Text(b)) | (Self::Blob(a), Self::Blob(b)) => a.cmp(b),
            _ => rank(self).partial_cmp(&rank(other)).unwrap_or(Ordering::Equal),
        }
    }
}

/// Exactly, though neither type can hold all of the other's values.
fn compare_numbers(integer: i64, real: f64) -> Ordering {
    let whole = i128::from(integer).cmp(&(real as i128));
    whole.then(0.0.partial_cmp(&real.fract()).unwrap_or(Ordering::Equal))
}

impl<'a> Row<'a> {
    /// A record that stands alone.
    pub(crate) fn of(record: &'a [u8]) -> Self {
        Self { rowid: None, record, size: record.len() as u64, overflow: None }
    }

    /// How many columns the record has, if its header is wholly in the page.
    pub fn column_count(&self) -> Option<usize> {
        let (header_size, start) = read_varint(self.record, 0)?;
        let types = self.record.get(start..usize::try_from(header_size).ok()?)?;
        Some(types.iter().filter(|byte| **byte < 0x80).count())
    }

    /// The rowid if there is one, and then the columns that are wholly in the page. The key comes first.
    pub fn values(&self) -> impl Iterator<Item = Value<'a>> + use<'a> {
        let (header_size, mut at) = read_varint(self.record, 0).unwrap_or_default();
        let (header, mut body) = self.record.split_at_checked(header_size as usize).unwrap_or_default();
        let columns = std::iter::from_fn(move || {
            let serial_type;
            (serial_type, at) = read_varint(header, at)?;
            let size = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0].get(serial_type as usize).copied();
            let bytes = body.split_off(..size.unwrap_or_else(|| (serial_type as usize - 12) / 2))?;
            let integer = || {
                let sign = bytes.first().map_or(0, |first| i64::from(*first as i8) >> 8);
                bytes.iter().fold(sign, |number, byte| number << 8 | i64::from(*byte))
            };
            Some(match serial_type {
                0 | 10 | 11 => Value::Null,
                1..=6 => Value::Integer(integer()),
                7 => Value::Real(f64::from_bits(integer() as u64)),
                8 | 9 => Value::Integer(serial_type as i64 - 8),
                _ if serial_type % 2 == 0 => Value::Blob(bytes),
                _ => Value::Text(bytes),
            })
        });
        self.rowid.map(Value::Integer).into_iter().chain(columns)
    }

    /// How a key, or the start of one, compares with this row's.
    pub fn place(&self, key: &[Value<'_>]) -> Ordering {
        let mut orders = key.iter().zip(self.values()).map(|(wanted, own)| wanted.compare(&own));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_record_gives_its_values_until_it_is_cut_off() {
        let record = [7, 0, 2, 9, 17, 14, 15, 0xff, 0xfe, b'h', b'i', 7];
        let values: Vec<_> = Row { rowid: Some(5), ..Row::of(&record) }.values().collect();
        let (integer, text) = (Value::Integer, Value::Text(b"hi"));
        assert_eq!(values, [integer(5), Value::Null, integer(-2), integer(1), text, Value::Blob(&[7])]);
    }

    proptest! {
        #[test]
        fn noise_is_parsed_within_its_bounds(size in 0..20u8, noise: Vec<u8>) {
            let record = [&[size], &noise[..]].concat();
            let row = Row::of(&record);
            prop_assert!(row.values().count() <= record.len());
        }
    }
}
