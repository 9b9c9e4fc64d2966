//! Keys, and finding one in a b-tree.

use std::cmp::Ordering;
use std::convert::Infallible;

use serde::{Deserialize, Serialize};

use crate::btree::{Kind, Node, Tree};
use crate::record;
use crate::row::{Row, Value};

/// A key keeps no more than this, so that a request for many stays small.
const MOST_VALUES: usize = 32;
const LONGEST_STRING: usize = 57;
/// More entries than this under one key make a scan.
const MOST_ENTRIES: usize = 12;

/// A few values, laid out as SQLite lays out a row. Any bytes at all make a key, if a short one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(bytes::Bytes);

impl<'a> FromIterator<Value<'a>> for Key {
    /// Keeps only the first values and the starts of long strings, which nearly always lead to the same leaf.
    fn from_iter<I: IntoIterator<Item = Value<'a>>>(values: I) -> Self {
        let start = |bytes: &'a [u8]| &bytes[..bytes.len().min(LONGEST_STRING)];
        Self(record::encode(values.into_iter().take(MOST_VALUES).map(|value| match value {
            Value::Blob(bytes) => Value::Blob(start(bytes)),
            Value::Text(bytes) => Value::Text(start(bytes)),
            value => value,
        })))
    }
}

impl Key {
    /// What it is made of.
    pub fn values(&self) -> Vec<Value<'_>> {
        record::values(&self.0).take(MOST_VALUES).collect()
    }
}

impl<'a> Node<'a> {
    /// The first cell that is not below a key, or the start of one. In an interior page that is also the place
    /// of the child to search next. `None` if the page is malformed.
    pub fn seek(&self, key: &[Value<'_>]) -> Option<usize> {
        self.seek_by(|row| row.place(key))
    }

    /// The same for a key that compares with each row as `place` says.
    pub fn seek_by(&self, place: impl Fn(Row<'a>) -> Ordering) -> Option<usize> {
        let is_below = |row| Ok::<_, Infallible>(place(row).is_gt());
        let Ok(index) = self.search(0..self.cell_count(), is_below);
        index
    }

    /// In a leaf of an index, the last value of each of the first few entries that start with a key.
    pub fn rowids(self, key: &[Value<'_>]) -> impl Iterator<Item = Value<'a>> {
        let first = self.seek(key).filter(|_| self.kind() == Kind::Leaf(Tree::Index));
        let entries =
            first.into_iter().flat_map(|first| first..first + MOST_ENTRIES).map_while(move |at| self.row(at));
        entries.take_while(|entry| entry.place(key).is_eq()).filter_map(|entry| entry.values().last())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_gives_back_its_values_with_long_strings_cut_short() {
        let values =
            [Value::Integer(-7), Value::Null, Value::Real(0.5), Value::Blob(&[1]), Value::Text(&[9; 99])];
        let key = Key::from_iter(values);
        assert_eq!(key.values()[..4], values[..4]);
        assert_eq!(key.values()[4..], [Value::Text(&[9; LONGEST_STRING])]);
    }
}
