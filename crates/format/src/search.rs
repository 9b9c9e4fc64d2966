//! Finding one row exactly: by its whole key, in its tree's own order, through overflow pages too.
//!
//! [`Node::seek`] is the quick guess that prefetching makes do with.

use std::borrow::Cow;
use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::btree::{DEEPEST, Kind, Malformed, Node, Tree};
use crate::collation::{Collation, Column, Encoding};
use crate::row::{Chain, Row, Value};
use crate::tree::Pages;
use crate::tree::work_budget::{PAGE, ROW, VALUE};
use crate::{Page, PageNo, PageSet};

/// The steps that it takes to decode, copy and fold a byte of text.
const FOLDED_BYTE: usize = 4;
/// More than SQLite puts in any record. A null takes one byte there, and many more in memory.
const MOST_VALUES: usize = 1 << 16;

/// A [`Value`] that owns its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Datum {
    /// `NULL`.
    Null,
    /// An `INTEGER`.
    Integer(i64),
    /// A `REAL`.
    Real(f64),
    /// `TEXT`.
    Text(Vec<u8>),
    /// A `BLOB`.
    Blob(Vec<u8>),
}

impl Datum {
    /// Borrows it.
    pub fn as_value(&self) -> Value<'_> {
        match self {
            Self::Null => Value::Null,
            Self::Integer(number) => Value::Integer(*number),
            Self::Real(number) => Value::Real(*number),
            Self::Text(bytes) => Value::Text(bytes),
            Self::Blob(bytes) => Value::Blob(bytes),
        }
    }
}

/// Whether two are stored alike. So 1 is not 1.0, and 0.0 is not -0.0.
impl PartialEq for Datum {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            _ => self.as_value() == other.as_value(),
        }
    }
}

impl From<Value<'_>> for Datum {
    fn from(value: Value<'_>) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(number) => Self::Integer(number),
            Value::Real(number) => Self::Real(number),
            Value::Text(bytes) => Self::Text(bytes.into()),
            Value::Blob(bytes) => Self::Blob(bytes.into()),
        }
    }
}

/// A [`Row`] that keeps its page alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// Its rowid, if it is in a table that has them.
    pub rowid: Option<i64>,
    /// The start of its record, or all of it.
    pub local: bytes::Bytes,
    /// Where the rest is.
    pub overflow: Option<Chain>,
}

impl Cell {
    /// A row that was read from `page`.
    pub fn new(page: &Page, row: Row<'_>) -> Self {
        Self { rowid: row.rowid, local: page.slice_ref(row.record), overflow: row.overflow }
    }

    /// The rowid if there is one, and then the columns: all of them, or the first `count` values.
    pub fn values<E: From<Malformed>>(
        &self,
        pages: &mut impl Pages<E>,
        count: usize,
    ) -> Result<Vec<Datum>, E> {
        let (mut record, mut rest) = (Cow::Borrowed(&self.local[..]), self.overflow);
        let mut visited = PageSet::new();
        loop {
            let row = Row { rowid: self.rowid, ..Row::of(&record) };
            pages.spend(VALUE * count.min(record.len()))?;
            let has_enough = || count < usize::MAX && row.values().take(count).count() == count;
            let Some(Chain { first, length }) = rest.filter(|_| !has_enough()) else {
                pages.spend(record.len())?;
                return Ok(row.values().take(count.min(MOST_VALUES)).map(Datum::from).collect());
            };
            let page = pages.page(first)?;
            pages.spend(PAGE + page.len())?;
            record.to_mut().extend_from_slice(page.get(4..).ok_or(Malformed(first))?);
            rest = match Chain::next(&page) {
                _ if length <= 1 => None,
                // No row may have more than 2 GiB.
                Some(next) if visited.insert(first.0) && record.len() <= i32::MAX as usize => {
                    Some(Chain { first: next, length: length - 1 })
                }
                _ => return Err(Malformed(first).into()),
            };
        }
    }
}

/// A key, and the tree to look for it in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// The tree's root.
    pub root: PageNo,
    /// A rowid, or the first columns of an index's entry, as they are stored.
    pub key: Vec<(Datum, Column)>,
    /// The database's.
    pub encoding: Encoding,
}

impl Search {
    /// A search of a table that has rowids.
    pub fn for_rowid(root: PageNo, rowid: i64) -> Self {
        Self { root, key: vec![(Datum::Integer(rowid), Column::default())], encoding: Encoding::default() }
    }

    /// The cell that has the key. The answer rests on the pages that this reads, and on nothing else.
    pub fn run<E: From<Malformed>>(&self, pages: &mut impl Pages<E>) -> Result<Option<Cell>, E> {
        let mut number = self.root;
        for _ in 0..DEEPEST {
            pages.spend(PAGE)?;
            let page = pages.page(number)?;
            let node = Node::guess(number, &page);
            let mut found = None;
            let mut is_below = |row| {
                if found.is_some() {
                    return Ok::<_, E>(false);
                }
                let order = self.compare(&page, row, pages)?;
                // A table's divider is only the highest rowid that its child may have.
                if order.is_eq() && node.kind() != Kind::Interior(Tree::Table) {
                    found = Some(Cell::new(&page, row));
                }
                Ok(order.is_gt())
            };
            // The last cell comes first, since a key that is yet to be appended is the commonest to be missed.
            let (count, last) = (node.cell_count(), node.cell_count().saturating_sub(1));
            let mut index = node.search(last..count, &mut is_below)?;
            if index.is_some_and(|index| index < count) {
                index = node.search(0..last, &mut is_below)?;
            }
            // The search goes on past the key, and a malformed cell that it meets then does not matter.
            if found.is_some() {
                return Ok(found);
            }
            let index = index.ok_or(Malformed(number))?;
            if let Kind::Leaf(_) = node.kind() {
                return Ok(None);
            }
            number = node.child(index).ok_or(Malformed(number))?;
        }
        Err(Malformed(number).into())
    }

    fn compare<E: From<Malformed>>(
        &self,
        page: &Page,
        row: Row<'_>,
        pages: &mut impl Pages<E>,
    ) -> Result<Ordering, E> {
        pages.spend(ROW)?;
        if let (Some(rowid), [(Datum::Integer(wanted), _)]) = (row.rowid, &self.key[..]) {
            return Ok(wanted.cmp(&rowid));
        }
        if let Some(order) = self.place(row.values(), pages)? {
            return Ok(order);
        }
        let values = Cell::new(page, row).values(pages, self.key.len())?;
        Ok(self.place(values.iter().map(Datum::as_value), pages)?.unwrap_or(Ordering::Greater))
    }

    /// `None` if the values end too soon to tell.
    fn place<'a, E>(
        &self,
        mut values: impl Iterator<Item = Value<'a>>,
        pages: &mut impl Pages<E>,
    ) -> Result<Option<Ordering>, E> {
        for (wanted, column) in &self.key {
            let Some(value) = values.next() else { return Ok(None) };
            pages.spend(cost(column.collation, wanted.as_value(), value))?;
            let order = column.compare_encoded(&wanted.as_value(), &value, self.encoding);
            if order.is_ne() {
                return Ok(Some(order));
            }
        }
        Ok(Some(Ordering::Equal))
    }
}

/// The steps that it takes to compare two values.
fn cost(collation: Collation, a: Value<'_>, b: Value<'_>) -> usize {
    VALUE
        + match (a, b) {
            (Value::Text(a), Value::Text(b)) if collation != Collation::Binary => {
                FOLDED_BYTE * (a.len() + b.len())
            }
            (Value::Text(a), Value::Text(b)) | (Value::Blob(a), Value::Blob(b)) => a.len().min(b.len()),
            _ => 0,
        }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::btree::{LEAF_HEADER, leaf_page};
    use crate::tree::{Error, WorkBudget};

    #[test]
    fn a_chain_that_loops_is_malformed() {
        let mut page = vec![0; 512];
        page[3] = 2;
        let pages = &mut WorkBudget::UNLIMITED.on(|_| Ok(page.clone().into()));
        let overflow = Some(Chain { first: PageNo(2), length: 100 });
        let cell = Cell { rowid: Some(1), local: vec![2, 0].into(), overflow };
        assert_eq!(cell.values(pages, usize::MAX), Err(Error::Malformed));
    }

    #[test]
    fn a_record_of_nothing_but_nulls_takes_bounded_memory() {
        let mut record = vec![0; 1 << 20];
        record[..3].copy_from_slice(&[0xc0, 0x80, 0]);
        let pages = &mut WorkBudget::UNLIMITED.on(|_| Err(Error::Malformed));
        let cell = Cell { rowid: Some(1), local: record.into(), overflow: None };
        assert_eq!(cell.values(pages, usize::MAX).map(|values| values.len()), Ok(MOST_VALUES));
    }

    #[test]
    fn a_row_is_found_whatever_damage_lies_off_the_way_to_it() {
        let [a, b, c] = [1, 2, 3].map(|rowid| [3, rowid, 2, 1, 7]);
        let mut page = leaf_page(Tree::Table, &[&a, &b, &c], 512).unwrap().to_vec();
        page[LEAF_HEADER..][..2].fill(0);
        let pages = &mut WorkBudget::UNLIMITED.on(|_| Ok(page.clone().into()));
        let found =
            [1, 2, 3, 4].map(|rowid| Search::for_rowid(PageNo(2), rowid).run(pages).map(|cell| cell?.rowid));
        assert_eq!(found, [Err(Error::Malformed), Ok(Some(2)), Ok(Some(3)), Ok(None)]);
    }
}
