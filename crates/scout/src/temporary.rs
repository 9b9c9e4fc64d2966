//! A statement's own tables: `IN` lists, sorters, subqueries' rows and automatic indexes.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use pagefold_bytecode::{SortColumn, Sorting, Value};
use pagefold_format::tree::{Collation, Direction};

/// A table keeps no more rows than fit in this much memory.
const MOST_BYTES: usize = 24 << 20;

/// Some values: a key, the start of one, or a record.
pub type Values = Arc<[Value]>;

/// A copy shares its rows until either is changed.
#[derive(Clone)]
pub struct Table {
    sorting: Sorting,
    /// How many of a record's first values it is sorted by. With none, it has rowids.
    pub key_length: usize,
    rows: Arc<BTreeSet<Row>>,
    bytes: usize,
    /// Whether rows have been left out, for want of room or of a known key.
    pub is_partial: bool,
    /// How many have been added.
    pub added: i64,
}

/// A row, or a place on one `side` of all rows that start with its key.
#[derive(Clone)]
pub struct Row {
    sorting: Sorting,
    pub key: Values,
    side: Ordering,
    pub record: Values,
}

impl Ord for Row {
    fn cmp(&self, other: &Self) -> Ordering {
        self.compare(&other.key).unwrap_or(Ordering::Equal).then(self.side.cmp(&other.side))
    }
}

impl PartialOrd for Row {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Row {}

impl Row {
    pub fn compare(&self, key: &[Value]) -> Option<Ordering> {
        self.sorting.compare(&self.key, key)
    }
}

impl Table {
    /// A collation of the application's is taken for the plain one.
    pub fn new(columns: &[SortColumn]) -> Self {
        let plain =
            |it: &SortColumn| SortColumn { collation: it.collation.or(Some(Collation::Binary)), ..*it };
        let (sorting, key_length) = (Sorting::new(&Vec::from_iter(columns.iter().map(plain))), columns.len());
        Self { sorting, key_length, rows: Arc::default(), bytes: 0, is_partial: false, added: 0 }
    }

    pub fn clear(&mut self) {
        (self.rows, self.bytes, self.is_partial) = (Arc::default(), 0, false);
    }

    /// How many rows the next change will have to copy.
    pub fn shared_rows(&self) -> usize {
        if Arc::strong_count(&self.rows) > 1 { self.rows.len() } else { 0 }
    }

    pub fn is_full(&self) -> bool {
        self.bytes > MOST_BYTES
    }

    pub fn insert(&mut self, key: &[Value], record: &[Value]) {
        self.added += 1;
        if key.contains(&Value::Unknown) || self.is_full() {
            self.is_partial = true;
            return;
        }
        let row = Row { record: owned(record), ..self.place(owned(key), Ordering::Equal) };
        self.bytes += weight(&row);
        if let Some(replaced) = Arc::make_mut(&mut self.rows).replace(row) {
            self.bytes -= weight(&replaced);
        }
    }

    pub fn remove(&mut self, row: &Row) {
        if let Some(removed) = Arc::make_mut(&mut self.rows).take(row) {
            self.bytes -= weight(&removed);
        }
    }

    /// The nearest row on one side of the place before, or after, all keys that start with `key`.
    pub fn seek(&self, key: &[Value], is_after: bool, side: Direction) -> Option<Row> {
        self.beyond(&self.place(key.into(), if is_after { Ordering::Greater } else { Ordering::Less }), side)
    }

    pub fn beyond(&self, row: &Row, side: Direction) -> Option<Row> {
        match side {
            Direction::Forward => self.rows.range((Excluded(row), Unbounded)).next().cloned(),
            Direction::Backward => self.rows.range(..row).next_back().cloned(),
        }
    }

    fn place(&self, key: Values, side: Ordering) -> Row {
        Row { sorting: self.sorting.clone(), record: key.clone(), key, side }
    }
}

/// Copies of some values, since a stored text keeps its whole page in memory.
fn owned(values: &[Value]) -> Values {
    let own =
        |value: &Value| value.known().map(|it| Value::stored(it, Bytes::copy_from_slice)).unwrap_or_default();
    values.iter().map(own).collect()
}

fn weight(row: &Row) -> usize {
    let values = row.key.iter().chain(row.record.iter());
    2 * size_of::<Row>() + values.map(|value| size_of::<Value>() + value.length()).sum::<usize>()
}
