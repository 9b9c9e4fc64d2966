//! The rows that a dry run has written, or has put in a temporary table or a sorter.

use std::cmp::Ordering;
use std::rc::Rc;

use pagefold_format::tree::Direction;

use crate::budget::Budget;
use crate::sorting::Sorting;
use crate::{Unsupported, Value};

/// Some values: a key, the start of one, or a record.
pub type Values = Rc<[Value]>;

/// Rows in the order of their keys.
pub struct Store<'a> {
    budget: &'a Budget,
    pub sorting: Sorting,
    rows: Vec<Stored>,
    /// Whether it has a row whose place is not known.
    is_unsure: bool,
}

/// A row, or the news that a stored one has been deleted.
#[derive(Clone)]
pub struct Stored {
    pub key: Values,
    pub record: Option<Values>,
}

impl<'a> Store<'a> {
    pub fn new(sorting: Sorting, budget: &'a Budget) -> Self {
        Self { budget, sorting, rows: Vec::new(), is_unsure: false }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && !self.is_unsure
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has_deletions(&self) -> Result<bool, Unsupported> {
        self.budget.spend(self.rows.len())?;
        Ok(self.rows.iter().any(|row| row.record.is_none()))
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.is_unsure = false;
    }

    /// Compares two keys, as far as both go.
    pub fn compare(&self, a: &[Value], b: &[Value]) -> Result<Ordering, Unsupported> {
        let columns = a.len().min(b.len());
        self.budget.spend_on(&a[..columns])?;
        self.budget.spend_on(&b[..columns])?;
        self.sorting.compare(a, b).ok_or(Unsupported::UnknownKey)
    }

    /// Sets or deletes a row. If its place can't be known, that is a problem only for whoever reads here later.
    pub fn put(&mut self, row: Stored) {
        self.replace(&row.key.clone(), Some(row));
    }

    /// Takes a row out, and leaves no news of that.
    pub fn remove(&mut self, key: &[Value]) {
        self.replace(key, None);
    }

    fn replace(&mut self, key: &[Value], row: Option<Stored>) {
        let pay_for_moving = |start| self.budget.spend(size_of_val(&self.rows[start..])).map(|()| start);
        match (self.count_before(key, false).and_then(pay_for_moving), self.count_before(key, true)) {
            (Ok(start), Ok(end)) => drop(self.rows.splice(start..end, row)),
            _ => self.is_unsure = true,
        }
    }

    /// The row that has a key.
    pub fn get(&self, key: &[Value]) -> Result<Option<&Stored>, Unsupported> {
        let Some(row) = self.beyond(key, false, Direction::Forward)? else { return Ok(None) };
        Ok(self.compare(key, &row.key)?.is_eq().then_some(row))
    }

    /// The nearest row on one side of the place that is before, or after, all keys that start with `prefix`.
    pub fn beyond(
        &self,
        prefix: &[Value],
        is_after: bool,
        side: Direction,
    ) -> Result<Option<&Stored>, Unsupported> {
        if self.is_unsure {
            return Err(Unsupported::UnknownKey);
        }
        let at = self.count_before(prefix, is_after)?;
        Ok(if side == Direction::Forward { self.rows.get(at) } else { self.rows[..at].last() })
    }

    fn count_before(&self, prefix: &[Value], is_after: bool) -> Result<usize, Unsupported> {
        let (mut low, mut high) = (0, self.rows.len());
        while low < high {
            let middle = low.midpoint(high);
            let order = self.compare(&self.rows[middle].key, prefix)?;
            if order.is_lt() || order.is_eq() && is_after { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }
}
