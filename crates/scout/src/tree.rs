//! A cursor on one of the database's trees. It takes a page that is not at hand for one row of unknown values.
//!
//! A move that stops at a missing page leaves the cursor as it was, so that it can be made again.

use std::cmp::Ordering;

use bytes::Bytes;
use pagefold_bytecode::Value;
use pagefold_format::btree::{DEEPEST, Kind, Node, Tree};
use pagefold_format::row::{self, Chain, Row};
use pagefold_format::search::Cell;
use pagefold_format::tree::{Direction, Order};
use pagefold_format::{Page, PageNo, record};

use crate::sight::{Sight, Stop};

/// A scan may end at any row. So it passes over only this many missing leaves for each that it has read.
const SKIPS_FOR_A_LEAF: usize = 2;
/// A missing interior page counts as this many.
const SKIPS_FOR_AN_INTERIOR: usize = 16;
/// A column that ends further into its record is no key.
const FURTHEST_KEY: usize = 32 << 10;

/// `Column`'s flags for a value of which only the length, or only the type, is wanted.
const OPFLAG_LENGTHARG: u16 = 0x40;
const OPFLAG_TYPEOFARG: u16 = 0x80;

#[derive(Clone)]
pub struct TreeCursor {
    root: PageNo,
    /// `None` if the application has defined it.
    order: Option<Order>,
    /// From the root down.
    path: Vec<Level>,
    at: At,
    /// Those of the last leaf that it has seen.
    leaf_depth: usize,
    leaf_rows: usize,
    /// How many more missing leaves this scan may pass over.
    skips: usize,
}

#[derive(Clone)]
struct Level {
    number: PageNo,
    page: Page,
    /// In a leaf, a cell. In an interior page, children are even and dividers odd.
    slot: isize,
}

#[derive(Clone, Copy, PartialEq)]
enum At {
    NoRow,
    Cell,
    /// A row that can't be seen, and its rowid or one near that.
    Hidden(Option<i64>),
}

impl Level {
    fn node(&self) -> Node<'_> {
        Node::guess(self.number, &self.page)
    }

    fn slots(&self) -> isize {
        let node = self.node();
        if node.is_interior() { 2 * node.cell_count() as isize + 1 } else { node.cell_count() as isize }
    }
}

impl TreeCursor {
    pub fn new(root: PageNo, order: Option<Order>) -> Self {
        Self { root, order, path: Vec::new(), at: At::NoRow, leaf_depth: 0, leaf_rows: 1, skips: 0 }
    }

    pub fn root(&self) -> PageNo {
        self.root
    }

    pub fn is_table(&self) -> bool {
        self.order.as_ref().is_some_and(Order::is_rowid)
    }

    pub fn key_length(&self) -> usize {
        self.order.as_ref().map_or(1, Order::key_length)
    }

    pub fn park(&mut self) {
        self.at = At::NoRow;
    }

    /// Whether it is on a row, if that is known.
    pub fn has_row(&self) -> Option<bool> {
        if let At::Hidden(_) = self.at { None } else { Some(self.at == At::Cell) }
    }

    /// Goes to the nearest row on one side of the place before, or after, all keys that start with `key`.
    pub fn seek(
        &mut self,
        key: &[Value],
        is_after: bool,
        side: Direction,
        sight: &mut Sight<'_>,
    ) -> Result<(), Stop> {
        if !self.descend(key, is_after, sight)? {
            return Ok(());
        }
        self.path.last_mut().ok_or(Stop::Malformed)?.slot -= isize::from(side == Direction::Forward);
        self.step(side, sight)
    }

    /// Goes to the row that starts with a key, and says whether there is one.
    pub fn find(&mut self, key: &[Value], sight: &mut Sight<'_>) -> Result<Option<bool>, Stop> {
        if !self.is_table() {
            self.seek(key, false, Direction::Forward, sight)?;
        } else if self.descend(key, false, sight)? && self.row().is_none() {
            self.at = At::NoRow;
        }
        Ok(if self.at == At::NoRow { Some(false) } else { self.compare(key).map(Ordering::is_eq) })
    }

    /// Goes to the place in a leaf where a key is or would be put, and says whether it is known to be there.
    pub fn find_place(&mut self, key: &[Value], sight: &mut Sight<'_>) -> Result<bool, Stop> {
        let is_there = |it: &Self| it.compare(key) == Some(Ordering::Equal);
        let is_in_leaf = self.path.last().is_some_and(|it| !it.node().is_interior());
        Ok(is_in_leaf && is_there(self) || self.descend(key, false, sight)? && is_there(self))
    }

    /// Goes down to the first cell of a leaf that is not before that place. False if it could not see the way.
    fn descend(&mut self, key: &[Value], is_after: bool, sight: &mut Sight<'_>) -> Result<bool, Stop> {
        let hidden = At::Hidden(key.first().and_then(Value::integer).filter(|_| self.is_table()));
        let order = self.order.clone().or_else(|| key.is_empty().then_some(Order::ROWID));
        let Some(order) = order.filter(|_| !key.contains(&Value::Unknown)) else {
            (self.at, self.path) = (hidden, Vec::new());
            return Ok(false);
        };
        let (mut path, mut number) = (Vec::new(), self.root);
        let is_seen = loop {
            let Some(page) = sight.need(Chain::single(number))? else { break false };
            let node = Node::guess(number, &page);
            // A table's divider is the highest rowid that its child may have.
            let passes_equals = is_after && (key.is_empty() || node.kind() != Kind::Interior(Tree::Table));
            let tie = if passes_equals { Ordering::Greater } else { Ordering::Less };
            let place =
                |row: Row<'_>| order.compare(key.iter().filter_map(Value::known), row.values()).then(tie);
            let index = node.seek_by(place).filter(|_| path.len() < DEEPEST).ok_or(Stop::Malformed)?;
            let child = node.child(index).filter(|_| node.is_interior());
            path.push(Level { number, page, slot: index as isize * if child.is_some() { 2 } else { 1 } });
            match child {
                Some(child) => number = child,
                None => break true,
            }
        };
        if is_seen {
            (self.leaf_depth, self.leaf_rows) = (path.len(), path[path.len() - 1].slots() as usize);
        }
        (self.path, self.skips) = (path, 2 * SKIPS_FOR_A_LEAF);
        self.at = if is_seen { At::Cell } else { hidden };
        Ok(is_seen)
    }

    /// Goes to the next row, or the one before.
    pub fn step(&mut self, side: Direction, sight: &mut Sight<'_>) -> Result<(), Stop> {
        let stride = if side == Direction::Forward { 1 } else { -1 };
        if let Some(leaf) = self.path.last_mut()
            && !leaf.node().is_interior()
            && (0..leaf.slots()).contains(&(leaf.slot + stride))
        {
            (leaf.slot, self.at) = (leaf.slot + stride, At::Cell);
            return Ok(());
        }
        let mut path = self.path.clone();
        self.at = self.leave_page(&mut path, stride, sight)?;
        self.path = path;
        Ok(())
    }

    fn leave_page(
        &mut self,
        path: &mut Vec<Level>,
        stride: isize,
        sight: &mut Sight<'_>,
    ) -> Result<At, Stop> {
        let mut divider = None;
        loop {
            let depth = path.len() + 1;
            let Some(level) = path.last_mut() else { return Ok(At::NoRow) };
            level.slot += stride;
            let (node, index) = (level.node(), level.slot as usize / 2);
            match node.kind() {
                _ if !(0..level.slots()).contains(&level.slot) => _ = path.pop(),
                Kind::Interior(_) if level.slot % 2 == 0 => {
                    if sight.is_ahead && self.skips == 0 {
                        return Ok(At::NoRow);
                    }
                    let number = node.child(index).filter(|_| depth < DEEPEST).ok_or(Stop::Malformed)?;
                    let Some(page) = sight.need(Chain::single(number))? else {
                        let weight = if depth < self.leaf_depth { SKIPS_FOR_AN_INTERIOR } else { 1 };
                        (self.skips, sight.hidden_rows) =
                            (self.skips.saturating_sub(weight), weight * self.leaf_rows);
                        return Ok(At::Hidden(
                            divider.map(|it: i64| it.saturating_add(stride.max(0) as i64)),
                        ));
                    };
                    let mut child = Level { number, page, slot: -1 };
                    // Only a root may be empty. Otherwise a small tree could be walked for ever.
                    if child.node().cell_count() == 0 {
                        return Err(Stop::Malformed);
                    }
                    if stride < 0 {
                        child.slot = child.slots();
                    }
                    if !child.node().is_interior() {
                        (self.leaf_depth, self.leaf_rows) = (depth, child.slots() as usize);
                        self.skips += SKIPS_FOR_A_LEAF;
                    }
                    path.push(child);
                }
                Kind::Interior(Tree::Table) => divider = node.row(index).and_then(|row| row.rowid),
                _ => return Ok(At::Cell),
            }
        }
    }

    fn row(&self) -> Option<(&Page, Row<'_>)> {
        let level = self.path.last().filter(|_| self.at == At::Cell)?;
        let node = level.node();
        Some((&level.page, node.row(level.slot as usize >> usize::from(node.is_interior()))?))
    }

    /// How its row compares with a key, as far as that goes.
    pub fn compare(&self, key: &[Value]) -> Option<Ordering> {
        let (order, (_, row)) =
            (self.order.as_ref().filter(|_| !key.contains(&Value::Unknown))?, self.row()?);
        Some(order.compare(row.values(), key.iter().filter_map(Value::known)))
    }

    /// Its row's rowid, which in an index is the last column.
    pub fn rowid(&self, sight: &mut Sight<'_>) -> Result<Value, Stop> {
        Ok(match (self.at, self.row()) {
            (At::NoRow, _) => Value::Null,
            (At::Hidden(Some(rowid)), _) | (_, Some((_, Row { rowid: Some(rowid), .. }))) => {
                Value::Integer(rowid)
            }
            (_, Some((_, row))) => match row.column_count() {
                Some(count @ 1..) => self.column(count - 1, 0, sight)?.unwrap_or_default(),
                _ => Value::Unknown,
            },
            (_, None) => Value::Unknown,
        })
    }

    /// A column of its row, read with `Column`'s flags. `None` if the row is older than that column.
    pub fn column(&self, column: usize, flags: u16, sight: &mut Sight<'_>) -> Result<Option<Value>, Stop> {
        let Some((page, row)) = self.row() else {
            return Ok(Some(if self.at == At::NoRow { Value::Null } else { Value::Unknown }));
        };
        if let Some(value) = row.values().nth(column + usize::from(row.rowid.is_some())) {
            return Ok(Some(Value::stored(value, |bytes| page.slice_ref(bytes))));
        }
        let (Some(chain), Some((end, is_blob))) = (row.overflow, row.end_of_column(column)) else {
            return Ok(None);
        };
        if flags & OPFLAG_TYPEOFARG != 0 || flags & OPFLAG_LENGTHARG != 0 && is_blob {
            return Ok(Some(Value::Unknown));
        }
        let local = Cell::new(page, row).local;
        let length =
            end.saturating_sub(local.len()).div_ceil(page.len() - 4).min(chain.length as usize) as u32;
        let mut record = (end <= FURTHEST_KEY).then(|| local.to_vec());
        let mut rest = Some(Chain { length, ..chain }).filter(|it| it.length > 0);
        while let Some(chain) = rest {
            let Some(page) = sight.need(chain)? else { return Ok(Some(Value::Unknown)) };
            record.iter_mut().for_each(|record| record.extend_from_slice(&page[4..]));
            rest = after(chain, &page);
        }
        let stored = |value: row::Value<'_>| Value::stored(value, Bytes::copy_from_slice);
        Ok(Some(record.and_then(|it| record::values(&it).nth(column).map(stored)).unwrap_or_default()))
    }

    /// SQLite is about to free its row's overflow pages, which it finds by reading them.
    pub fn wish_for_overflow(&self, sight: &mut Sight<'_>) {
        let mut rest = self.row().and_then(|(_, row)| row.overflow);
        while let Some(chain) = rest {
            rest = sight.wish(chain).and_then(|page| after(chain, &page));
        }
    }

    /// SQLite is about to put a row of so many bytes in its leaf, or to take one out, and may `replace` the cursor's own.
    /// If the leaf overflows, or falls below a third, it shares its cells out with two neighbours.
    pub fn wish_for_neighbours(&self, added: usize, replaces: bool, sight: &mut Sight<'_>) {
        let [.., parent, leaf] = &self.path[..] else { return };
        let node = leaf.node();
        if node.is_interior() {
            return;
        }
        let removed = node.body(leaf.slot as usize).filter(|_| replaces).map_or(0, <[u8]>::len);
        let room = node.free_bytes() + removed;
        if added > room || added == 0 && 3 * room > 2 * leaf.page.len() {
            let (children, place) = (parent.node().cell_count() + 1, parent.slot as usize / 2);
            let first = place.saturating_sub(1).min(children.saturating_sub(3));
            for sibling in (first..children.min(first + 3)).filter_map(|at| parent.node().child(at)) {
                sight.wish(Chain::single(sibling));
            }
        }
    }
}

/// What is left of a chain beyond its first page.
fn after(chain: Chain, page: &Page) -> Option<Chain> {
    Some(Chain { first: Chain::next(page)?, length: chain.length.checked_sub(1).filter(|it| *it > 0)? })
}
