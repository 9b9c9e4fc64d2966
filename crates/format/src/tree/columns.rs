//! Columns, and not whole rows, as what a transaction depends on and what it changes.
//!
//! Take `UPDATE t SET stock = stock - 1 WHERE id = 7 AND stock >= 1`. It goes the same way for any row 7 whose `stock`
//! is an integer above 1: that is its [`Projection`]. And of any such row it makes one whose `stock` is 1 less: that is
//! its [`Merge`].

use std::ops::{BitOr, BitOrAssign};

use arrayvec::ArrayVec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Error;
use crate::record;
use crate::row::Value;

/// Some of a record's columns, by their places. All those from [`ColumnSet::LAST`] on count as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSet(u64);

/// What a read depends on in each row of its range. The first two have the bytes of version 3's `keys_only`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Projection {
    /// All of it.
    Rows,
    /// Only that it is there.
    Keys,
    /// Its key, and part of the rest. A row that has overflow pages counts whole.
    Columns(Columns),
}

/// The [`Class`] of every column, and more of some.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Columns {
    /// Those whose values matter.
    pub values: ColumnSet,
    guards: ArrayVec<Guard, 8>,
}

/// It matters whether an integer column is less than a limit, equal to it, or greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Guard {
    column: u8,
    limit: i64,
}

/// All values of a class, but for the last, fare alike under an affinity, `NOT NULL`, and the types of a STRICT table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// `NULL`.
    Null,
    /// An integer below 2^60, either way. No sum of a few such overflows.
    Integer,
    /// A text that no affinity turns into a number.
    Text,
    /// A blob.
    Blob,
    /// A real, a larger integer, or a text such as `1e3`.
    Other,
}

/// How a change's record is combined with the row that is there. Each column that is in neither set is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    /// The columns that get the record's values. The key must be among them.
    pub set: ColumnSet,
    /// Those to which the record's integers are added.
    pub added: ColumnSet,
}

impl ColumnSet {
    /// No column.
    pub const NONE: Self = Self(0);
    /// Every column.
    pub const ALL: Self = Self(u64::MAX);
    /// The place that stands for all later ones too.
    pub const LAST: usize = 63;

    /// One column.
    pub fn of(column: usize) -> Self {
        Self(1 << column.min(Self::LAST))
    }

    /// Whether a column is in it.
    pub fn contains(self, column: usize) -> bool {
        self.intersects(Self::of(column))
    }

    /// Whether the two have a column in common.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Whether all of the other's columns are in this.
    pub fn includes(self, other: Self) -> bool {
        self | other == self
    }
}

impl BitOr for ColumnSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ColumnSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl FromIterator<usize> for ColumnSet {
    fn from_iter<T: IntoIterator<Item = usize>>(columns: T) -> Self {
        columns.into_iter().map(Self::of).fold(Self::NONE, Self::bitor)
    }
}

impl Projection {
    /// Whether rows that are the same in this are the same in the other.
    pub fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Rows, _) | (_, Self::Keys) => true,
            (Self::Columns(own), Self::Columns(other)) => {
                let has =
                    |guard: &Guard| own.guards.contains(guard) || own.values.contains(guard.column.into());
                own.values.includes(other.values) && other.guards.iter().all(has)
            }
            _ => false,
        }
    }

    /// The columns whose values matter.
    pub fn values(&self) -> ColumnSet {
        if let Self::Columns(columns) = self { columns.values } else { self.columns() }
    }

    /// The columns of which more than the class matters.
    pub fn columns(&self) -> ColumnSet {
        match self {
            Self::Rows => ColumnSet::ALL,
            Self::Keys => ColumnSet::NONE,
            Self::Columns(it) => it.values | it.guards.iter().map(|guard| guard.column.into()).collect(),
        }
    }
}

impl Columns {
    /// The values of some columns.
    pub fn new(values: ColumnSet) -> Self {
        Self { values, guards: ArrayVec::new() }
    }

    /// Adds how a column compares with a limit. If there are too many of those, its value will do.
    pub fn add_guard(&mut self, column: usize, limit: i64) {
        let guard = u8::try_from(column).map(|column| Guard { column, limit });
        if !guard.is_ok_and(|guard| self.guards.contains(&guard) || self.guards.try_push(guard).is_ok()) {
            self.values |= ColumnSet::of(column);
        }
    }

    /// Has the values of some columns matter, in place of any guards that they have.
    pub fn replace_guards(&mut self, columns: ColumnSet) {
        let replaced = self.guards.iter().map(|guard| guard.column.into()).filter(|it| columns.contains(*it));
        self.values |= replaced.collect();
        self.guards.retain(|guard| !columns.contains(guard.column.into()));
    }

    /// Bytes that are the same for two records only if all that matters of them is. They say their own length.
    pub fn project(&self, record: &[u8]) -> Vec<u8> {
        const END: u8 = u8::MAX;
        let mut bytes = Vec::with_capacity(64);
        for (column, value) in record::values(record).enumerate() {
            bytes.push(Class::of(value) as u8);
            if self.values.contains(column) {
                push_value(&mut bytes, value);
            }
            for guard in self.guards.iter().filter(|guard| usize::from(guard.column) == column) {
                bytes.push(value.compare(&Value::Integer(guard.limit)) as u8);
            }
        }
        bytes.push(END);
        bytes
    }
}

fn push_value(bytes: &mut Vec<u8>, value: Value<'_>) {
    let (kind, number, rest) = match value {
        Value::Null => (0, 0, &[][..]),
        Value::Integer(number) => (1, number as u64, &[][..]),
        Value::Real(number) => (2, number.to_bits(), &[][..]),
        Value::Text(text) => (3, text.len() as u64, text),
        Value::Blob(blob) => (4, blob.len() as u64, blob),
    };
    bytes.push(kind);
    bytes.extend_from_slice(&number.to_le_bytes());
    bytes.extend_from_slice(rest);
}

impl Class {
    /// A value's class.
    pub fn of(value: Value<'_>) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(number) if number.unsigned_abs() < 1 << 60 => Self::Integer,
            Value::Text(text) if !may_be_number(text) => Self::Text,
            Value::Blob(_) => Self::Blob,
            _ => Self::Other,
        }
    }
}

/// True of every text that SQLite takes for a number, and of few others. A date such as `2030-01-01` is none.
fn may_be_number(text: &[u8]) -> bool {
    let mut before = b' ';
    for &byte in text.iter().take_while(|byte| **byte != 0) {
        match byte {
            b'+' | b'-' if before.is_ascii_digit() => return false,
            b'0'..=b'9' | b'+' | b'-' | b'.' | b'e' | b'E' | b' ' | b'\t'..=b'\r' => before = byte,
            _ => return false,
        }
    }
    text.iter().any(u8::is_ascii_digit)
}

impl Merge {
    /// The record that this and its change's record make of a row.
    pub fn apply(self, record: &[u8], old: &[u8]) -> Result<Bytes, Error> {
        let mut old = record::values(old);
        let merged = record::values(record).enumerate().map(|(column, given)| match (old.next(), given) {
            _ if self.set.contains(column) => Some(given),
            (kept, _) if !self.added.contains(column) => kept,
            (Some(Value::Integer(old)), Value::Integer(more)) => old.checked_add(more).map(Value::Integer),
            _ => None,
        });
        merged.collect::<Option<Vec<_>>>().map(record::encode).ok_or(Error::Mismatch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_merge_sets_adds_and_keeps_and_fits_no_row_to_which_it_cannot_add() {
        use Value::{Integer, Null, Real, Text};
        let merge = Merge { set: ColumnSet::of(0), added: ColumnSet::of(1) };
        let apply = |old: &[Value<'_>]| {
            merge.apply(
                &record::encode([Text(b"new"), Integer(2), Null]),
                &record::encode(old.iter().copied()),
            )
        };
        let merged = record::encode([Text(b"new"), Integer(42), Real(0.5)]);
        assert_eq!(apply(&[Null, Integer(40), Real(0.5)]), Ok(merged));
        for old in [&[Null, Integer(i64::MAX), Null][..], &[Null, Real(1.0), Null], &[Null, Integer(1)]] {
            assert_eq!(apply(old), Err(Error::Mismatch), "{old:?}");
        }
    }

    proptest! {
        #[test]
        fn no_text_of_the_class_is_one_that_sqlite_turns_into_a_number(text in "[-+.eE01 \t\x0b\x00x]{0,6}") {
            let db = rusqlite::Connection::open_in_memory().unwrap();
            db.execute_batch("CREATE TABLE t(x NUMERIC)").unwrap();
            let sql = "INSERT INTO t VALUES (?) RETURNING typeof(x) = 'text'";
            let stays: bool = db.query_row(sql, [&text], |row| row.get(0)).unwrap();
            prop_assert!(stays || Class::of(Value::Text(text.as_bytes())) == Class::Other);
        }
    }
}
