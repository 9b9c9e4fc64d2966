//! Reading a tree's rows in order.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::cell::{Entry, node, place, search};
use super::cursor::{Cursor, Direction, Step};
use super::work_budget::VALUE;
use super::{BTree, Bound, DEEPEST, Error, KeyRange, Pages, Projection};
use crate::btree::Tree;
use crate::record;
use crate::row::Value;

/// A walk through a tree from some place. It reads no page before it must.
#[derive(Clone, Debug)]
pub struct Scan {
    tree: BTree,
    cursor: Cursor,
}

/// A hash of the rows in a range. If two are equal, so are the rows, but for what lies on overflow pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

impl BTree {
    /// The way down to a place. It ends early at a step for which `is_there` holds.
    pub(super) fn descend<P: Pages>(
        &self,
        key: &[Value<'_>],
        tie: Ordering,
        pages: &mut P,
        mut is_there: impl FnMut(&Step, &mut P) -> Result<bool, Error>,
    ) -> Result<Vec<Step>, Error> {
        let (mut path, mut number) = (Vec::with_capacity(4), self.root);
        while path.len() < DEEPEST {
            let page = self.read(number, pages)?;
            // A table's divider is the highest rowid that its child may have, so that row is on its left.
            let is_table_interior = self.sort() == Tree::Table && node(&page).is_interior();
            let tie = if is_table_interior && !key.is_empty() { Ordering::Less } else { tie };
            let step = Step { index: search(&self.order, key, tie, &page, pages)?, number, page };
            let child = node(&step.page).child(step.index);
            let is_last = is_there(&step, pages)? || !node(&step.page).is_interior();
            path.push(step);
            if is_last {
                return Ok(path);
            }
            number = child.ok_or(Error::Malformed)?;
        }
        Err(Error::Malformed)
    }

    /// Starts a walk.
    pub fn scan(&self, from: &Bound, direction: Direction, pages: &mut impl Pages) -> Result<Scan, Error> {
        let key = self.key_from(from.values(), pages)?;
        let path = self.descend(&key, from.side(), pages, |_, _| Ok(false))?;
        Ok(Scan { tree: self.clone(), cursor: Cursor::at(path, direction) })
    }

    /// The row that has a rowid.
    pub fn find(&self, rowid: i64, pages: &mut impl Pages) -> Result<Option<Entry>, Error> {
        let path = self.descend(&[Value::Integer(rowid)], Ordering::Less, pages, |_, _| Ok(false))?;
        let found = path
            .last()
            .filter(|leaf| node(&leaf.page).row(leaf.index).and_then(|row| row.rowid) == Some(rowid));
        found.map(|leaf| Entry::new(leaf.number, &leaf.page, leaf.index)).transpose()
    }

    /// The highest rowid, unless the table is empty.
    pub fn last_rowid(&self, pages: &mut impl Pages) -> Result<Option<i64>, Error> {
        let last = self.scan(&Bound::END, Direction::Backward, pages)?.next(pages)?;
        Ok(last.and_then(|entry| entry.row().rowid))
    }

    /// Whether a range has any row.
    pub fn has_row_in(&self, range: &KeyRange, pages: &mut impl Pages) -> Result<bool, Error> {
        // The error only stops the walk at the first row.
        match self.each_in(range, pages, |_, _| Err(Error::Mismatch)) {
            Err(Error::Mismatch) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Shows `visit` each row of a range, in order.
    pub fn each_in<P: Pages>(
        &self,
        range: &KeyRange,
        pages: &mut P,
        mut visit: impl FnMut(&Entry, &mut P) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let end = self.key_from(range.high.values(), pages)?;
        let mut scan = self.scan(&range.low, Direction::Forward, pages)?;
        if range.low == range.high {
            return Ok(());
        }
        while !scan.ends_by(&end, range.high.side())
            && let Some(entry) = scan.next(pages)?
        {
            let order = place(&self.order, &end, &entry.row(), pages)?;
            if order.then(range.high.side()).is_lt() {
                break;
            }
            visit(&entry, pages)?;
            if order.is_eq() && end.len() == self.order.key_length() {
                break;
            }
        }
        Ok(())
    }

    /// The digest of a range's rows, as far as they are projected. Each row uses up one of `allowance`.
    pub fn digest(
        &self,
        range: &KeyRange,
        projection: &Projection,
        allowance: &mut usize,
        pages: &mut impl Pages,
    ) -> Result<Digest, Error> {
        let mut hasher = blake3::Hasher::new();
        self.each_in(range, pages, |entry, pages| {
            *allowance = allowance.checked_sub(1).ok_or(Error::TooLarge)?;
            pages.spend(VALUE * self.order.key_length() + entry.body().len())?;
            // Each of these says its own length.
            let row = entry.row();
            let key = || record::encode(row.values().take(self.order.key_length()));
            match projection {
                Projection::Keys if row.rowid.is_some() || row.overflow.is_none() => {
                    hasher.update(&[0]).update(&key())
                }
                Projection::Columns(columns) if row.overflow.is_none() => {
                    pages.spend(2 * VALUE * row.column_count().ok_or(Error::Malformed)?)?;
                    hasher.update(&[2]).update(&key()).update(&columns.project(row.record))
                }
                _ => hasher.update(&[1]).update(entry.body()),
            };
            Ok(())
        })?;
        Ok(Digest(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

impl Scan {
    /// Which way it goes.
    pub fn direction(&self) -> Direction {
        self.cursor.direction
    }

    /// The next row.
    pub fn next(&mut self, pages: &mut impl Pages) -> Result<Option<Entry>, Error> {
        let cell = self.cursor.next(pages, |child, _, pages| self.tree.read(child, pages).map(Some))?;
        cell.map(|(number, page, index)| Entry::new(number, page, index)).transpose()
    }

    /// Whether a forward walk through a table is at the end of a leaf, whose divider shows that the next one has
    /// nothing before a place. That spares reading it.
    fn ends_by(&self, key: &[Value<'_>], side: Ordering) -> bool {
        let is_left = |step: &&Step| step.index < node(&step.page).cell_count();
        let Some(step) = self.cursor.path.iter().rev().find(is_left).filter(|_| !key.is_empty()) else {
            return false;
        };
        let divider = node(&step.page).row(step.index).and_then(|row| row.rowid);
        node(&step.page).is_interior()
            && divider.is_some_and(|divider| {
                let next = Value::Integer(divider.saturating_add(1));
                key[0].compare(&next).then(side).is_lt()
            })
    }
}
