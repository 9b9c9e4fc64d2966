//! One row or index entry, with whatever of it lies on overflow pages.

use std::cmp::Ordering;

use bytes::Bytes;
use smallvec::SmallVec;

use super::work_budget::{PAGE, VALUE};
use super::{BTree, Error, Order, Pages};
use crate::btree::{Kind, LINK, Node, Tree};
use crate::row::{Chain, Row, Value};
use crate::{Page, PageNo};

/// A row of a table, or an entry of an index.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The page that it is in.
    pub number: PageNo,
    page: Page,
    index: usize,
}

impl Entry {
    /// One of a page's cells.
    pub fn new(number: PageNo, page: &Page, index: usize) -> Result<Self, Error> {
        node(page).row(index).ok_or(Error::Malformed)?;
        Ok(Self { number, page: page.clone(), index })
    }

    /// The part that is in the b-tree page.
    pub fn row(&self) -> Row<'_> {
        node(&self.page).row(self.index).expect("it was read when the entry was made")
    }

    /// Its cell, without the number of a child. It includes that of the first overflow page.
    pub fn body(&self) -> &[u8] {
        node(&self.page).body(self.index).expect("it was read when the entry was made")
    }

    /// Whether it is not one of an index's dividers.
    pub fn is_in_leaf(&self) -> bool {
        !node(&self.page).is_interior()
    }

    /// Whether both are the same cell of the same page.
    pub fn is_at(&self, other: &Self) -> bool {
        (self.number, self.index) == (other.number, other.index)
    }

    /// Part of its page, without a copy.
    pub fn share(&self, part: &[u8]) -> Bytes {
        self.page.slice_ref(part)
    }

    /// Its whole record.
    pub fn record(&self, pages: &mut impl Pages) -> Result<Bytes, Error> {
        let row = self.row();
        match row.overflow {
            None => Ok(self.page.slice_ref(row.record)),
            Some(_) => whole_record(&row, pages, |_| {}),
        }
    }
}

/// A page that was reached through a tree, which never leads to page 1.
#[inline]
pub(super) fn node(page: &[u8]) -> Node<'_> {
    Node::guess(PageNo(0), page)
}

impl BTree {
    /// One of the tree's pages, which must be of its sort.
    pub(super) fn read(&self, number: PageNo, pages: &mut impl Pages) -> Result<Page, Error> {
        if number <= PageNo::FIRST {
            return Err(Error::Malformed);
        }
        pages.spend(PAGE)?;
        let page = pages.page(number)?;
        match node(&page).kind() {
            Kind::Leaf(sort) | Kind::Interior(sort) if sort == self.sort() => Ok(page),
            _ => Err(Error::Malformed),
        }
    }

    /// As many of some values as make a key.
    pub(super) fn key_from<'a>(
        &self,
        values: impl Iterator<Item = Value<'a>>,
        pages: &mut impl Pages,
    ) -> Result<SmallVec<[Value<'a>; 4]>, Error> {
        pages.spend(VALUE * self.order.key_length())?;
        Ok(values.take(self.order.key_length()).collect())
    }

    pub(super) fn sort(&self) -> Tree {
        if self.order.is_rowid() { Tree::Table } else { Tree::Index }
    }
}

/// A row's record, put together from its chain. `visit` is told of each overflow page.
pub(super) fn whole_record(
    row: &Row<'_>,
    pages: &mut impl Pages,
    mut visit: impl FnMut(PageNo),
) -> Result<Bytes, Error> {
    let mut record = row.record.to_vec();
    walk_chain(row, pages, |number, page| {
        visit(number);
        let wanted = (row.size as usize - record.len()).min(page.len() - LINK);
        record.extend_from_slice(&page[LINK..][..wanted]);
    })?;
    Ok(record.into())
}

/// Goes through a row's overflow pages.
pub(super) fn walk_chain(
    row: &Row<'_>,
    pages: &mut impl Pages,
    mut visit: impl FnMut(PageNo, &Page),
) -> Result<(), Error> {
    let Some(Chain { first, length }) = row.overflow else { return Ok(()) };
    if row.size > pages.longest_row() {
        return Err(Error::TooLarge);
    }
    pages.spend(row.size as usize)?;
    let mut next = Some(first);
    for _ in 0..length {
        let number = next.filter(|number| *number > PageNo::FIRST).ok_or(Error::Malformed)?;
        let page = pages.page(number)?;
        visit(number, &page);
        next = Chain::next(&page);
    }
    Ok(())
}

/// How a key, or the start of one, compares with a row's. A row's overflow pages are read only if that takes them.
#[inline]
pub(super) fn place(
    order: &Order,
    key: &[Value<'_>],
    row: &Row<'_>,
    pages: &mut impl Pages,
) -> Result<Ordering, Error> {
    if let (Some(rowid), [wanted, ..]) = (row.rowid, key) {
        return Ok(wanted.compare(&Value::Integer(rowid)));
    }
    let columns = key.len().min(order.key_length());
    // A collation may look at all of a text, on either side.
    let length = |value: &Value<'_>| if let Value::Text(text) = value { text.len() } else { 0 };
    pages.spend(VALUE * columns + key.iter().map(length).sum::<usize>() + row.record.len())?;
    let local = order.compare(key.iter().copied(), row.values());
    if local.is_ne() || row.overflow.is_none() || row.values().take(columns).count() == columns {
        return Ok(local);
    }
    let record = whole_record(row, pages, |_| {})?;
    Ok(order.compare(key.iter().copied(), crate::record::values(&record)))
}

/// The first cell of a page that comes after a key. `tie` says where the key stands among those that it starts.
pub(super) fn search(
    order: &Order,
    key: &[Value<'_>],
    tie: Ordering,
    page: &[u8],
    pages: &mut impl Pages,
) -> Result<usize, Error> {
    let node = node(page);
    let cells = 0..node.cell_count();
    let index: Result<_, Error> = match (node.kind(), key) {
        // The commonest search by far, which this keeps free of calls.
        (Kind::Leaf(Tree::Table) | Kind::Interior(Tree::Table), [Value::Integer(rowid), ..]) => {
            node.search(cells, |row| Ok(Some(*rowid).cmp(&row.rowid).then(tie).is_gt()))
        }
        _ => node.search(cells, |row| Ok(place(order, key, &row, pages)?.then(tie).is_gt())),
    };
    index?.ok_or(Error::Malformed)
}
