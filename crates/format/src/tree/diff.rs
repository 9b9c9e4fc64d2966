//! Working out which rows a statement changed, from the pages that it read and wrote.
//!
//! SQLite starts with nothing in its cache and gets to a page only from its parent. So whatever it changed is
//! reached from the root through pages that it used, and a subtree whose top it did not use is as it was.

use std::cmp::Ordering;

use bytes::Bytes;

use super::cell::{node, whole_record};
use super::{Action, BTree, Change, DEEPEST, Error, LONGEST_ROW, Pages};
use crate::btree::Tree;
use crate::row::Chain;
use crate::{Page, PageNo, record};

/// A database before and after a statement.
pub trait Versions {
    /// Whether the statement read or wrote a page.
    fn was_used(&self, number: PageNo) -> bool;
    /// Whether it wrote a page.
    fn was_written(&self, number: PageNo) -> bool;
    /// False if none of those can be an overflow page, which spares looking at each row's.
    fn may_have_written_overflow(&self) -> bool;
    /// A page as it was before the statement, or as it is after.
    fn page(&self, number: PageNo, is_after: bool) -> Result<Page, Error>;
    /// As [`Pages::longest_row`].
    fn longest_row(&self) -> u64 {
        LONGEST_ROW
    }
}

/// What a statement did to some trees.
#[derive(Debug, Default)]
pub struct Difference {
    /// In each tree, in the order of their keys.
    pub changes: Vec<Change>,
    /// The written pages that are part of those trees afterwards.
    pub accounted: Vec<PageNo>,
    /// The pages that have left those trees, and those on the way to one that was written or has left.
    pub involved: Vec<PageNo>,
}

/// One side of a subtree that has changed, in key order.
#[derive(Default)]
struct Side {
    pages: Vec<Page>,
    numbers: Vec<PageNo>,
    items: Vec<Item>,
}

#[derive(Clone, Copy)]
enum Item {
    /// A cell of one of the side's pages.
    Cell { page: usize, index: usize },
    /// A subtree that was not used.
    Subtree(PageNo),
}

struct Reader<'a, V>(&'a V, bool);

impl<V: Versions> Pages for Reader<'_, V> {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        self.0.page(number, self.1)
    }

    /// Only a client compares versions, and only of the pages that its own statement has used.
    fn spend(&mut self, _steps: usize) -> Result<(), Error> {
        Ok(())
    }

    fn longest_row(&self) -> u64 {
        self.0.longest_row()
    }
}

impl Difference {
    /// Adds what was done to one tree.
    pub fn add(&mut self, tree: &BTree, versions: &impl Versions) -> Result<(), Error> {
        if versions.was_used(tree.root) {
            self.search(tree, tree.root, 0, versions)?;
        }
        Ok(())
    }

    /// Looks below a page that holds the same span of keys on both sides. Says whether anything there was written.
    fn search(
        &mut self,
        tree: &BTree,
        number: PageNo,
        depth: usize,
        versions: &impl Versions,
    ) -> Result<bool, Error> {
        if depth > DEEPEST {
            return Err(Error::Malformed);
        }
        if versions.was_written(number) {
            let [before, after] = self.sides(tree, number, depth, versions)?;
            self.accounted.extend(after.numbers.iter().filter(|number| versions.was_written(**number)));
            self.involved.extend(before.numbers.iter().filter(|number| !after.numbers.contains(number)));
            return self.merge(tree, &before, &after, versions).map(|()| true);
        }
        let (page, mut leads_to_write) = (tree.read(number, &mut Reader(versions, true))?, false);
        for child in node(&page).children().filter(|child| versions.was_used(*child)) {
            leads_to_write |= self.search(tree, child, depth + 1, versions)?;
        }
        self.involved.extend(leads_to_write.then_some(number));
        if versions.may_have_written_overflow() && (!node(&page).is_interior() || tree.sort() == Tree::Index)
        {
            // A long row that keeps its length is overwritten in place, and then its cell may not change.
            let cells = (0..node(&page).cell_count()).map(|index| Item::Cell { page: 0, index });
            let side = Side { pages: vec![page.clone()], ..Side::default() };
            for cell in cells {
                if side.has_written_chain(cell, versions)? {
                    self.put(tree, Action::Update, &side, cell, versions)?;
                }
            }
        }
        Ok(leads_to_write)
    }

    /// Lists what was and is below a written page. Of a leaf that is still one, only the cells round the changes count.
    fn sides(
        &mut self,
        tree: &BTree,
        number: PageNo,
        depth: usize,
        versions: &impl Versions,
    ) -> Result<[Side; 2], Error> {
        let (mut earlier, mut later) = (Reader(versions, false), Reader(versions, true));
        let pages = [tree.read(number, &mut earlier)?, tree.read(number, &mut later)?];
        let (old, new) = (node(&pages[0]), node(&pages[1]));
        if old.is_interior() || new.is_interior() || versions.may_have_written_overflow() {
            let (mut before, mut after) = (Side::default(), Side::default());
            before.flatten(tree, number, depth, &mut earlier, &mut self.involved)?;
            after.flatten(tree, number, depth, &mut later, &mut self.involved)?;
            return Ok([before, after]);
        }
        let (head, tail) = old.common_ends(&new);
        self.involved.push(number);
        Ok(pages.map(|page| Side {
            items: (head..node(&page).cell_count() - tail)
                .map(|index| Item::Cell { page: 0, index })
                .collect(),
            pages: vec![page],
            numbers: vec![number],
        }))
    }

    fn merge(
        &mut self,
        tree: &BTree,
        before: &Side,
        after: &Side,
        versions: &impl Versions,
    ) -> Result<(), Error> {
        let (mut old, mut new) =
            (before.items.iter().copied().peekable(), after.items.iter().copied().peekable());
        loop {
            let order = match (old.peek().copied(), new.peek().copied()) {
                (None, None) => return Ok(()),
                (Some(Item::Subtree(a)), Some(Item::Subtree(b))) if a == b => {
                    old.next();
                    new.next();
                    continue;
                }
                // Equal cells may still be different keys: a new entry can be given the overflow page of an old one.
                (Some(a @ Item::Cell { .. }), Some(b @ Item::Cell { .. }))
                    if before.body(a).is_some_and(|body| after.has_body(b, body))
                        && !after.has_written_chain(b, versions)? =>
                {
                    old.next();
                    new.next();
                    continue;
                }
                (Some(a @ Item::Cell { .. }), Some(b @ Item::Cell { .. })) => {
                    let (a, b) =
                        (before.key(a, Reader(versions, false))?, after.key(b, Reader(versions, true))?);
                    match (a.0, b.0) {
                        (Some(a), Some(b)) => a.cmp(&b),
                        _ => tree.order.compare(record::values(&a.1), record::values(&b.1)),
                    }
                }
                (Some(Item::Cell { .. }), _) => Ordering::Less,
                (_, Some(Item::Cell { .. })) => Ordering::Greater,
                _ => return Err(Error::Malformed),
            };
            let (gone, come) = (old.next_if(|_| order.is_le()), new.next_if(|_| order.is_ge()));
            // Whoever applies the change has to walk the old row's chain to free it.
            if let Some(cell) = gone
                && before.row(cell)?.size > versions.longest_row()
            {
                return Err(Error::TooLarge);
            }
            match (gone, come) {
                (_, Some(cell)) => {
                    let action = if order.is_eq() { Action::Update } else { Action::Insert };
                    self.put(tree, action, after, cell, versions)?;
                }
                (Some(cell), None) => {
                    let (rowid, record) = before.key(cell, Reader(versions, false))?;
                    let (tree, rowid) = (tree.clone(), rowid.unwrap_or(0));
                    self.changes.push(Change { tree, action: Action::Delete, rowid, record });
                }
                (None, None) => return Err(Error::Malformed),
            }
        }
    }

    fn put(
        &mut self,
        tree: &BTree,
        action: Action,
        side: &Side,
        cell: Item,
        versions: &impl Versions,
    ) -> Result<(), Error> {
        let row = side.row(cell)?;
        let account = |number| self.accounted.extend(versions.was_written(number).then_some(number));
        let record = whole_record(&row, &mut Reader(versions, true), account)?;
        self.changes.push(Change { tree: tree.clone(), action, rowid: row.rowid.unwrap_or(0), record });
        Ok(())
    }
}

impl Side {
    /// Lists a subtree. Says whether any of it was written, and notes the pages on the way there.
    fn flatten<V: Versions>(
        &mut self,
        tree: &BTree,
        number: PageNo,
        depth: usize,
        reader: &mut Reader<'_, V>,
        involved: &mut Vec<PageNo>,
    ) -> Result<bool, Error> {
        if !reader.0.was_used(number) {
            self.items.push(Item::Subtree(number));
            return Ok(false);
        }
        if depth > DEEPEST {
            return Err(Error::Malformed);
        }
        let mut leads_to_write = reader.0.was_written(number);
        let (content, page) = (tree.read(number, reader)?, self.pages.len());
        self.pages.push(content.clone());
        self.numbers.push(number);
        let node = node(&content);
        self.items.reserve(node.cell_count());
        for index in 0..=node.cell_count() {
            if node.is_interior() {
                let child = node.child(index).ok_or(Error::Malformed)?;
                leads_to_write |= self.flatten(tree, child, depth + 1, reader, involved)?;
            }
            if index < node.cell_count() && (!node.is_interior() || tree.sort() == Tree::Index) {
                self.items.push(Item::Cell { page, index });
            }
        }
        involved.extend(leads_to_write.then_some(number));
        Ok(leads_to_write)
    }

    /// Whether any of a cell's overflow pages was written. This is for the side after the statement.
    fn has_written_chain(&self, cell: Item, versions: &impl Versions) -> Result<bool, Error> {
        if !versions.may_have_written_overflow() {
            return Ok(false);
        }
        let Some(Chain { first, length }) = self.row(cell)?.overflow else { return Ok(false) };
        let mut next = Some(first);
        for _ in 0..length {
            let Some(number) = next.filter(|number| versions.was_used(*number)) else { break };
            if versions.was_written(number) {
                return Ok(true);
            }
            next = Chain::next(&versions.page(number, true)?);
        }
        Ok(false)
    }

    #[inline]
    fn has_body(&self, item: Item, body: &[u8]) -> bool {
        matches!(item, Item::Cell { page, index } if node(&self.pages[page]).has_body(index, body))
    }

    #[inline]
    fn body(&self, item: Item) -> Option<&[u8]> {
        let Item::Cell { page, index } = item else { return None };
        node(&self.pages[page]).body(index)
    }

    fn row(&self, item: Item) -> Result<crate::row::Row<'_>, Error> {
        let Item::Cell { page, index } = item else { return Err(Error::Malformed) };
        node(&self.pages[page]).row(index).ok_or(Error::Malformed)
    }

    /// A cell's rowid, or else its record.
    fn key(&self, item: Item, mut pages: impl Pages) -> Result<(Option<i64>, Bytes), Error> {
        match self.row(item)? {
            row if row.rowid.is_some() => Ok((row.rowid, Bytes::new())),
            row => Ok((None, whole_record(&row, &mut pages, |_| {})?)),
        }
    }
}
