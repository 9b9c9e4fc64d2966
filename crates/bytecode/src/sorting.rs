//! How a program's keys are sorted. A sorter may do that in ways in which no stored tree is understood.

use std::cmp::Ordering;
use std::sync::Arc;

use pagefold_format::tree::{self, Collation, Order};

use crate::Value;

/// The first columns of a key. With none, the key is a rowid.
#[derive(Clone, Debug, Default)]
pub struct Sorting(Arc<[SortColumn]>);

/// How one column of a key is sorted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortColumn {
    /// `None` for one that the application has defined.
    pub collation: Option<Collation>,
    /// Whether the highest comes first.
    pub is_descending: bool,
    /// Whether NULL counts as the highest value, as for `NULLS LAST`.
    pub is_null_highest: bool,
}

impl Sorting {
    /// One that starts with these columns.
    pub fn new(columns: &[SortColumn]) -> Self {
        Self(columns.into())
    }

    /// The order of a stored tree that is sorted so, if the owner can follow that.
    pub fn to_order(&self) -> Option<Order> {
        let column = |&SortColumn { collation, is_descending, is_null_highest }: &SortColumn| {
            Some(tree::Column { collation: collation.filter(|_| !is_null_highest)?, is_descending })
        };
        self.0.iter().map(column).collect()
    }

    pub(crate) fn is_rowid(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn key_length(&self) -> usize {
        self.0.len().max(1)
    }

    /// Compares two keys, as far as both go. Whatever lies beyond the columns is ascending.
    pub fn compare(&self, a: &[Value], b: &[Value]) -> Option<Ordering> {
        if std::ptr::eq(a, b) {
            return Some(Ordering::Equal);
        }
        let plain =
            SortColumn { collation: Some(Collation::Binary), is_descending: false, is_null_highest: false };
        let columns = self.0.iter().copied().chain(std::iter::repeat(plain));
        let mut orders = columns.zip(a.iter().zip(b)).map(|(column, (a, b))| column.compare(a, b));
        orders.find(|order| *order != Some(Ordering::Equal)).unwrap_or(Some(Ordering::Equal))
    }
}

impl From<&Order> for Sorting {
    fn from(order: &Order) -> Self {
        let columns = (0..order.key_length()).filter(|_| !order.is_rowid()).map(|index| {
            let tree::Column { collation, is_descending } = order.column(index);
            SortColumn { collation: Some(collation), is_descending, is_null_highest: false }
        });
        Self(columns.collect())
    }
}

impl SortColumn {
    fn compare(self, a: &Value, b: &Value) -> Option<Ordering> {
        let order = a.compare(b, self.collation)?;
        let is_flipped = self.is_null_highest && (*a == Value::Null || *b == Value::Null);
        Some(if is_flipped == self.is_descending { order } else { order.reverse() })
    }
}
