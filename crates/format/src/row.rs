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
    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.cmp(b),
            _ => self.compare_other_kinds(other),
        }
    }

    fn compare_other_kinds(&self, other: &Self) -> Ordering {
        let rank = |value: &Self| match *value {
            Self::Null => (0, 0.0),
            Self::Integer(number) => (1, number as f64),
            Self::Real(number) => (1, number),
            Self::Text(_) => (2, 0.0),
            Self::Blob(_) => (3, 0.0),
        };
        match (self, other) {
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

    /// How many bytes of its record are on overflow pages.
    pub fn spilled_bytes(&self) -> usize {
        (self.size as usize).saturating_sub(self.record.len())
    }

    /// How many columns the record has, if its header is wholly in the page.
    pub fn column_count(&self) -> Option<usize> {
        let (header_size, start) = read_varint(self.record, 0)?;
        let types = self.record.get(start..usize::try_from(header_size).ok()?)?;
        Some(types.iter().filter(|byte| **byte < 0x80).count())
    }

    /// How far into the record a column ends, and whether it is a blob. `None` unless its type is in the page.
    pub fn end_of_column(&self, column: usize) -> Option<(usize, bool)> {
        let (header_size, mut at) = read_varint(self.record, 0)?;
        let header = self.record.get(..usize::try_from(header_size).ok()?)?;
        let (mut end, mut serial_type) = (header.len(), 0);
        for _ in 0..=column {
            (serial_type, at) = read_varint(header, at)?;
            end = end.checked_add(size_of_type(serial_type))?;
        }
        Some((end, serial_type >= 12 && serial_type % 2 == 0))
    }

    /// The rowid if there is one, and then the columns that are wholly in the page. The key comes first.
    #[inline]
    pub fn values(&self) -> impl Iterator<Item = Value<'a>> + use<'a> {
        let (header_size, at) = read_varint(self.record, 0).unwrap_or_default();
        let (header, body) = self.record.split_at_checked(header_size as usize).unwrap_or_default();
        Values { rowid: self.rowid, header, at, body }
    }

    /// How a key, or the start of one, compares with this row's.
    pub fn place(&self, key: &[Value<'_>]) -> Ordering {
        for (wanted, own) in key.iter().zip(self.values()) {
            let order = wanted.compare(&own);
            if order.is_ne() {
                return order;
            }
        }
        Ordering::Equal
    }
}

/// How many bytes a value takes, by its serial type in a record's header.
#[inline]
pub(crate) fn size_of_type(serial_type: u64) -> usize {
    match serial_type {
        ..12 => [0u8, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][serial_type as usize].into(),
        _ => (serial_type as usize - 12) / 2,
    }
}

/// What is left of a row's values.
struct Values<'a> {
    rowid: Option<i64>,
    header: &'a [u8],
    /// Where the header has the next one's type.
    at: usize,
    body: &'a [u8],
}

impl<'a> Values<'a> {
    /// The next column's serial type and bytes.
    #[inline(always)]
    fn next_column(&mut self) -> Option<(u64, &'a [u8])> {
        let serial_type;
        (serial_type, self.at) = read_varint(self.header, self.at)?;
        Some((serial_type, self.body.split_off(..size_of_type(serial_type))?))
    }
}

impl<'a> Iterator for Values<'a> {
    type Item = Value<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Value<'a>> {
        if let Some(rowid) = self.rowid.take() {
            return Some(Value::Integer(rowid));
        }
        let (serial_type, bytes) = self.next_column()?;
        Some(match serial_type {
            1..=6 => Value::Integer(integer(bytes)),
            12.. if serial_type % 2 == 0 => Value::Blob(bytes),
            12.. => Value::Text(bytes),
            8 | 9 => Value::Integer(serial_type as i64 - 8),
            7 => Value::Real(f64::from_bits(integer(bytes) as u64)),
            _ => Value::Null,
        })
    }

    fn nth(&mut self, mut count: usize) -> Option<Value<'a>> {
        count -= usize::from(self.rowid.take_if(|_| count > 0).is_some());
        (0..count).try_for_each(|_| self.next_column().map(drop))?;
        self.next()
    }
}

/// A signed integer in one of the lengths that a record has.
#[inline]
fn integer(bytes: &[u8]) -> i64 {
    match *bytes {
        [a] => (a as i8).into(),
        [a, b] => i16::from_be_bytes([a, b]).into(),
        [a, b, c] => (i32::from_be_bytes([a, b, c, 0]) >> 8).into(),
        [a, b, c, d] => i32::from_be_bytes([a, b, c, d]).into(),
        [a, b, c, d, e, f] => i64::from_be_bytes([a, b, c, d, e, f, 0, 0]) >> 16,
        _ => bytes.try_into().map_or(0, i64::from_be_bytes),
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
