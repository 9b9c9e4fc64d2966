//! Applying a change to a tree.
//!
//! Nearly every change rewrites a few bytes of one leaf. A page that overflows shares its cells with a neighbour, and if both
//! neighbours are full the three become four. That leaves pages about as full as SQLite does. One that has become nearly empty is
//! joined to a neighbour. Either way its parent is then changed in the same manner. journal/filling-pages.md has the figures.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;

use super::cell::{node, place, walk_chain};
use super::cursor::Step;
use super::slotted::SlottedPage;
use super::work_budget::VALUE;
use super::{Action, BTree, Change, DEEPEST, Draft, Error, Merge, Pages};
use crate::btree::{self, INTERIOR_HEADER, Interior, LEAF_HEADER, LINK, Node, SMALLEST_CELL, Tree};
use crate::integer::push_varint;
use crate::record;
use crate::row::{Row, Value};
use crate::{Page, PageNo};

/// A page that has shrunk to less than this share of its size is joined to a neighbour.
const SPARSE: usize = 4;
/// Two pages share their cells only if that leaves this share of them free. Otherwise they would soon have to again.
const SLACK: usize = 50;
/// A draft that has written this much splits a page in two, and leaves its neighbours alone. Its writer may have a limit.
const MOST_BYTES_TO_SHARE: usize = 2 << 20;

/// Some of a page's cells, and what takes their place.
struct Splice {
    cells: Range<usize>,
    bodies: Vec<Vec<u8>>,
    /// In an interior page, the children around the new cells. They replace those around the old.
    children: Vec<PageNo>,
}

/// What a page holds or should hold, however much that is.
#[derive(Clone, Default)]
struct Contents<'a> {
    bodies: Vec<&'a [u8]>,
    /// One more than the bodies, or none in a leaf.
    children: Vec<PageNo>,
}

impl<P: Pages, V: Iterator<Item = PageNo>> Draft<P, V> {
    /// Makes a change.
    pub fn apply(&mut self, change: &Change) -> Result<(), Error> {
        self.check.clear();
        self.edit(change)?;
        debug_assert_eq!(self.check.verdict(&change.tree), Ok(()), "an edit has damaged a sound page");
        Ok(())
    }

    fn edit(&mut self, change: &Change) -> Result<(), Error> {
        let Change { tree, action, rowid, record } = change;
        let key = match tree.sort() {
            Tree::Table => smallvec::smallvec![Value::Integer(*rowid)],
            Tree::Index => tree.key_from(record::values(record), self)?,
        };
        if key.len() < tree.order.key_length() {
            return Err(Error::Malformed);
        }
        let (path, is_found) = self.locate(tree, &key)?;
        if is_found == (*action == Action::Insert) {
            return Err(Error::Mismatch);
        }
        let step = path.last().ok_or(Error::Malformed)?;
        let (at, is_interior) = (step.index, node(&step.page).is_interior());
        if *action == Action::Raise && !self.is_raised_by(step, record)? {
            return Ok(());
        }
        let record = match action {
            Action::Merge(merge) => &self.merged(tree, step, *merge, record)?,
            _ => record,
        };
        if is_found {
            self.free_chain(step)?;
        }
        match action {
            Action::Insert => {
                let bodies = vec![self.make_cell(tree, *rowid, record)?];
                self.splice(tree, path, Splice { cells: at..at, bodies, children: Vec::new() })
            }
            Action::Update | Action::Raise | Action::Merge(_) => {
                let body = self.make_cell(tree, *rowid, record)?;
                self.replace_cell(tree, path, body)
            }
            Action::Delete if is_interior => self.delete_divider(tree, path),
            Action::Delete => self.remove_cell(tree, path),
        }
    }

    /// The way to a key's cell, or to where in a leaf it would be.
    fn locate(&mut self, tree: &BTree, key: &[Value<'_>]) -> Result<(Vec<Step>, bool), Error> {
        let mut is_found = false;
        let path = tree.descend(key, Ordering::Less, self, |step, pages| {
            let node = node(&step.page);
            if let Some(row) =
                node.row(step.index).filter(|_| tree.sort() == Tree::Index || !node.is_interior())
            {
                is_found = place(&tree.order, key, &row, pages)?.is_eq();
            }
            Ok(is_found)
        })?;
        Ok((path, is_found))
    }

    /// Whether a row of `sqlite_sequence` has a lower value than `record`. It must be of the same table.
    fn is_raised_by(&mut self, step: &Step, record: &[u8]) -> Result<bool, Error> {
        let old = super::Entry::new(step.number, &step.page, step.index)?.record(self)?;
        let [old, new] = [&old[..], record].map(|record| record::values(record).take(3).collect::<Vec<_>>());
        match (&old[..], &new[..]) {
            ([name, Value::Integer(old)], [same, Value::Integer(new)]) if name == same => Ok(old < new),
            _ => Err(Error::Mismatch),
        }
    }

    /// The record that a merge makes of the row that is there. That keeps its place, since the key is the merge's own.
    ///
    /// No merge fits a row with overflow pages, or a few bytes of changes could have megabytes written again.
    fn merged(&mut self, tree: &BTree, step: &Step, merge: Merge, record: &[u8]) -> Result<Bytes, Error> {
        if tree.sort() == Tree::Index && !merge.set.includes((0..tree.order.key_length()).collect()) {
            return Err(Error::Malformed);
        }
        let old = node(&step.page).row(step.index).ok_or(Error::Malformed)?;
        if old.overflow.is_some() {
            return Err(Error::Mismatch);
        }
        let columns = Row::of(record).column_count().ok_or(Error::Malformed)?;
        self.spend(3 * VALUE * columns + record.len() + old.record.len())?;
        merge.apply(record, old.record)
    }

    fn free_chain(&mut self, step: &Step) -> Result<(), Error> {
        let row = node(&step.page).row(step.index).ok_or(Error::Malformed)?;
        let mut chain = Vec::new();
        walk_chain(&row, self, |number, _| chain.push(number))?;
        chain.into_iter().try_for_each(|number| self.free(number))
    }

    /// The body of a row's cell. What does not fit in that is put on new overflow pages.
    fn make_cell(&mut self, tree: &BTree, rowid: i64, record: &[u8]) -> Result<Vec<u8>, Error> {
        let (size, sort) = (self.page_size(), tree.sort());
        let (local, rest) = record.split_at(btree::local_length(sort, record.len() as u64, size));
        let mut body = Vec::with_capacity(local.len() + 22);
        push_varint(&mut body, record.len() as u64);
        if sort == Tree::Table {
            push_varint(&mut body, rowid as u64);
        }
        body.extend_from_slice(local);
        let parts = rest.chunks(size - LINK);
        let numbers = parts.clone().map(|_| self.allocate()).collect::<Result<Vec<_>, _>>()?;
        body.extend(numbers.first().into_iter().flat_map(|first| first.0.to_be_bytes()));
        for (index, part) in parts.enumerate() {
            let mut page = vec![0; size];
            btree::write_link(&mut page, 0, numbers.get(index + 1).copied().unwrap_or(PageNo(0)));
            page[LINK..][..part.len()].copy_from_slice(part);
            self.create(numbers[index], page.into());
        }
        Ok(body)
    }

    fn remove_cell(&mut self, tree: &BTree, path: Vec<Step>) -> Result<(), Error> {
        let at = path.last().ok_or(Error::Malformed)?.index;
        self.splice(tree, path, Splice { cells: at..at + 1, bodies: Vec::new(), children: Vec::new() })
    }

    fn replace_cell(&mut self, tree: &BTree, path: Vec<Step>, body: Vec<u8>) -> Result<(), Error> {
        let Step { page, index, .. } = path.last().ok_or(Error::Malformed)?;
        let children = [*index, index + 1].into_iter().filter_map(|at| node(page).child(at)).collect();
        let splice = Splice { cells: *index..index + 1, bodies: vec![body], children };
        self.splice(tree, path, splice)
    }

    /// Removes an entry from an interior page of an index. The entry before it, which is in a leaf, takes its place.
    fn delete_divider(&mut self, tree: &BTree, path: Vec<Step>) -> Result<(), Error> {
        let divider = path.last().ok_or(Error::Malformed)?;
        let left = node(&divider.page).child(divider.index).ok_or(Error::Malformed)?;
        let successor = BTree { root: left, ..tree.clone() };
        let successor = successor.scan(&super::Bound::END, super::Direction::Backward, self)?.next(self)?;
        let successor = successor.ok_or(Error::Malformed)?;
        let record = successor.record(self)?;
        self.replace_cell(tree, path, successor.body().to_vec())?;

        // For a moment the entry is there twice. The place before both is in the leaf, however pages have moved.
        let key = tree.key_from(record::values(&record), self)?;
        let path = tree.descend(&key, Ordering::Less, self, |_, _| Ok(false))?;
        match path.last().and_then(|leaf| node(&leaf.page).body(leaf.index)) {
            Some(body) if body == successor.body() => self.remove_cell(tree, path),
            _ => Err(Error::Malformed),
        }
    }

    /// Changes the last page of a path, and then as many of those above it as that takes.
    fn splice(&mut self, tree: &BTree, mut path: Vec<Step>, mut splice: Splice) -> Result<(), Error> {
        let is_append =
            splice.cells.is_empty() && path.iter().all(|step| step.index == node(&step.page).cell_count());
        while let Some(Step { number, page, .. }) = path.pop() {
            // Copying a page whole is quicker than most steps.
            self.spend(page.len() / 4)?;
            let shrinks = splice.bodies.len() < splice.cells.len();
            if let Some(edited) = in_place(&page, &splice)? {
                let is_sparse = match path.is_empty() {
                    true => edited.used() == 0 && node(&page).is_interior(),
                    false if self.uses_neighbours => edited.used() < page.len() / SPARSE,
                    false => edited.used() == 0,
                };
                if !(shrinks && is_sparse) {
                    return self.replace(number, edited.finish());
                }
            }
            let mut contents = Contents::of(&page)?;
            contents.splice(&splice)?;
            let Some(parent) = path.last() else { return self.store_root(tree, contents, is_append) };
            splice = if shrinks {
                self.join(tree, parent, contents)?
            } else if !is_append && let Some(shared) = self.share(tree, parent, &contents)? {
                shared
            } else {
                let parts = self.store(tree, &[number], &contents, is_append)?;
                Splice { cells: parent.index..parent.index, ..parts }
            };
            if splice.cells.is_empty() && splice.bodies.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Stores a page's contents together with a neighbour's, in one page if they fit. Returns the parent's change.
    fn join(&mut self, tree: &BTree, parent: &Step, own: Contents<'_>) -> Result<Splice, Error> {
        let (above, divider) = (node(&parent.page), parent.index.saturating_sub(1));
        let [Some(left), Some(right)] = [divider, divider + 1].map(|at| above.child(at)) else {
            return Err(Error::Malformed);
        };
        let is_left = parent.index == divider;
        let neighbour = tree.read(if is_left { right } else { left }, self)?;
        let other = Contents::of(&neighbour)?;
        if left == right {
            return Err(Error::Malformed);
        }
        let (mut all, rest) = if is_left { (own, other) } else { (other, own) };
        all.append(tree, above.body(divider), &rest)?;
        Ok(Splice { cells: divider..divider + 1, ..self.store(tree, &[left, right], &all, false)? })
    }

    /// Spreads contents that overflow their page over its neighbours too. Returns the parent's change, or `None` if the page is
    /// better left to itself. A neighbour that is not at hand is not waited for.
    fn share(&mut self, tree: &BTree, parent: &Step, own: &Contents<'_>) -> Result<Option<Splice>, Error> {
        let (size, above) = (self.page_size(), node(&parent.page));
        if !self.uses_neighbours
            || own.bytes() <= own.room(size)
            || self.weight() * size > MOST_BYTES_TO_SHARE
        {
            return Ok(None);
        }
        // As in SQLite, the first child and the last have both neighbours on one side.
        let first = parent.index.saturating_sub(1).min(above.cell_count().saturating_sub(2));
        let (mut numbers, mut pages) = (Vec::new(), Vec::new());
        for at in first..=above.cell_count().min(first + 2) {
            let number = above.child(at).filter(|it| !numbers.contains(it)).ok_or(Error::Malformed)?;
            numbers.push(number);
            pages.push(match (at != parent.index).then(|| tree.read(number, self)) {
                None | Some(Err(Error::Missing(_))) => None,
                Some(page) => Some(page?),
            });
        }
        let mut family = Vec::new();
        for (at, page) in (first..).zip(&pages) {
            let contents = if at == parent.index {
                Some(own.clone())
            } else {
                page.as_deref().map(Contents::of).transpose()?
            };
            self.spend(VALUE * contents.as_ref().map_or(0, |it| it.bodies.len()))?;
            family.push(contents);
        }
        let place = parent.index - first;
        let neighbours = [place.wrapping_sub(1), place + 1].into_iter();
        let emptiest = neighbours.filter_map(|at| Some((family.get(at)?.as_ref()?.bytes(), at))).min();
        let Some((_, other)) = emptiest else { return Ok(None) };
        let pair = place.min(other)..place.max(other) + 1;
        let all = if family.iter().all(Option::is_some) { 0..family.len() } else { pair.clone() };
        for (members, count, slack) in [(pair, 2, size / SLACK), (all.clone(), all.len() + 1, 0)] {
            let mut together = family[members.start].clone().unwrap_or_default();
            for at in members.clone().skip(1) {
                together.append(
                    tree,
                    above.body(first + at - 1),
                    family[at].as_ref().ok_or(Error::Malformed)?,
                )?;
            }
            if together.bytes() <= count * (own.room(size) - slack)
                && let Some(parts) = together.even_parts(tree, count, size)
            {
                let cells = first + members.start..first + members.end - 1;
                return Ok(Some(Splice {
                    cells,
                    ..self.store_parts(tree, &numbers[members], &together, &parts)?
                }));
            }
        }
        Ok(None)
    }

    /// A root keeps its number, so the tree grows and shrinks below it.
    fn store_root(&mut self, tree: &BTree, contents: Contents<'_>, is_append: bool) -> Result<(), Error> {
        let size = self.page_size();
        self.spend(2 * VALUE * contents.bodies.len())?;
        if let [only] = contents.children[..] {
            let page = tree.read(only, self)?;
            self.free(only)?;
            return self.replace(tree.root, page);
        }
        if let Some(page) = contents.to_page(tree, 0..contents.bodies.len(), size) {
            return self.replace(tree.root, page);
        }
        let Splice { bodies, children, .. } = self.store(tree, &[], &contents, is_append)?;
        let root = Contents { bodies: bodies.iter().map(Vec::as_slice).collect(), children };
        self.replace(tree.root, root.to_page(tree, 0..bodies.len(), size).ok_or(Error::Malformed)?)
    }

    /// Spreads contents over as many pages as they need, first the `old` ones. Returns those and their dividers.
    fn store(
        &mut self,
        tree: &BTree,
        old: &[PageNo],
        contents: &Contents<'_>,
        is_append: bool,
    ) -> Result<Splice, Error> {
        let mut parts = Vec::new();
        contents.divide(tree, 0..contents.bodies.len(), self.page_size(), is_append, &mut parts)?;
        self.store_parts(tree, old, contents, &parts)
    }

    /// The same, with the cells that each page is to have.
    fn store_parts(
        &mut self,
        tree: &BTree,
        old: &[PageNo],
        contents: &Contents<'_>,
        parts: &[Range<usize>],
    ) -> Result<Splice, Error> {
        let size = self.page_size();
        self.spend(2 * VALUE * contents.bodies.len())?;
        let mut splice = Splice { cells: 0..0, bodies: Vec::new(), children: Vec::new() };
        for (index, part) in parts.iter().enumerate() {
            let page = contents.to_page(tree, part.clone(), size).ok_or(Error::Malformed)?;
            let number = match old.get(index) {
                Some(number) => self.replace(*number, page).map(|()| *number)?,
                None => {
                    self.check.note_written(&page);
                    self.allocate().inspect(|number| self.create(*number, page))?
                }
            };
            splice.children.push(number);
            if index + 1 < parts.len() {
                let divider = match contents.is_table_leaf(tree) {
                    true => Node::rowid_of(contents.bodies[part.end - 1]).ok_or(Error::Malformed)?,
                    false => contents.bodies[part.end],
                };
                splice.bodies.push(divider.to_vec());
            }
        }
        old.iter().skip(parts.len()).try_for_each(|number| self.free(*number))?;
        Ok(splice)
    }
}

/// The page with a splice made, unless that takes moving its other cells.
fn in_place(page: &[u8], Splice { cells, bodies, children }: &Splice) -> Result<Option<SlottedPage>, Error> {
    let mut edited = SlottedPage::new(page)?;
    let is_overwritten = cells.len() == 1 && bodies.len() == 1 && edited.overwrite(cells.start, &bodies[0]);
    if !is_overwritten {
        cells.clone().rev().try_for_each(|index| edited.remove(index))?;
        for (index, body) in bodies.iter().enumerate() {
            if !edited.insert(cells.start + index, children.get(index).copied(), body) {
                return Ok(None);
            }
        }
    }
    for (index, child) in children.iter().enumerate() {
        edited.set_child(cells.start + index, *child)?;
    }
    Ok(Some(edited))
}

impl<'a> Contents<'a> {
    fn of(page: &'a [u8]) -> Result<Self, Error> {
        let node = node(page);
        let contents =
            Self { bodies: node.cells().ok_or(Error::Malformed)?, children: node.children().collect() };
        let is_whole = !node.is_interior() || contents.children.len() == contents.bodies.len() + 1;
        if is_whole { Ok(contents) } else { Err(Error::Malformed) }
    }

    fn splice(&mut self, Splice { cells, bodies, children }: &'a Splice) -> Result<(), Error> {
        if cells.end > self.bodies.len() || self.children.is_empty() != children.is_empty() {
            return Err(Error::Malformed);
        }
        self.bodies.splice(cells.clone(), bodies.iter().map(Vec::as_slice));
        if !children.is_empty() {
            self.children.splice(cells.start..=cells.end, children.iter().copied());
        }
        Ok(())
    }

    /// Adds those of the page that comes after it, beyond their parent's `divider`.
    fn append(&mut self, tree: &BTree, divider: Option<&'a [u8]>, next: &Self) -> Result<(), Error> {
        if self.children.is_empty() != next.children.is_empty() {
            return Err(Error::Malformed);
        }
        if !self.is_table_leaf(tree) {
            self.bodies.push(divider.ok_or(Error::Malformed)?);
        }
        self.bodies.extend(&next.bodies);
        self.children.extend(&next.children);
        Ok(())
    }

    /// The bytes that all of its cells take.
    fn bytes(&self) -> usize {
        self.sizes(0..self.bodies.len()).sum()
    }

    /// Those that a page of its kind has for them.
    fn room(&self, size: usize) -> usize {
        size - if self.children.is_empty() { LEAF_HEADER } else { INTERIOR_HEADER }
    }

    /// Cuts its cells into so many parts of about one size, if each then has a cell and fits a page.
    fn even_parts(&self, tree: &BTree, count: usize, size: usize) -> Option<Vec<Range<usize>>> {
        let (promoted, end) = (usize::from(!self.is_table_leaf(tree)), self.bodies.len());
        let (mut parts, mut start) = (Vec::new(), 0);
        for left in (1..=count).rev() {
            let rest = Some(start..end).filter(|rest| !rest.is_empty())?;
            let (share, mut so_far) = (self.sizes(rest.clone()).sum::<usize>() / left, 0);
            let is_within = |cell: &usize| {
                so_far += cell;
                so_far - cell / 2 <= share
            };
            let part = start..start + self.sizes(rest).take_while(is_within).count().max(1);
            if self.sizes(part.clone()).sum::<usize>() > self.room(size) {
                return None;
            }
            start = part.end + promoted;
            parts.push(part);
        }
        Some(parts)
    }

    /// Whether all of its cells stay when it is split. From any other page, one moves up to be the divider.
    fn is_table_leaf(&self, tree: &BTree) -> bool {
        self.children.is_empty() && tree.sort() == Tree::Table
    }

    /// The bytes that some of its cells take in a page, with their pointers.
    fn sizes(&self, cells: Range<usize>) -> impl Iterator<Item = usize> {
        let link = if self.children.is_empty() { 0 } else { LINK };
        self.bodies[cells].iter().map(move |body| 2 + SMALLEST_CELL.max(link + body.len()))
    }

    /// Halves some cells until each part fits a page. Rows that are added at the end leave full pages behind.
    fn divide(
        &self,
        tree: &BTree,
        cells: Range<usize>,
        size: usize,
        is_append: bool,
        parts: &mut Vec<Range<usize>>,
    ) -> Result<(), Error> {
        let total: usize = self.sizes(cells.clone()).sum();
        if total <= self.room(size) {
            parts.push(cells);
            return Ok(());
        }
        let promoted = usize::from(!self.is_table_leaf(tree));
        if cells.len() < 2 + promoted || parts.len() > DEEPEST {
            return Err(Error::Malformed);
        }
        let mut so_far = 0;
        let half = self.sizes(cells.clone()).take_while(|size| {
            so_far += size;
            so_far <= total / 2
        });
        let left = if is_append { cells.len() } else { half.count() };
        let cut = cells.start + left.clamp(1, cells.len() - 1 - promoted);
        self.divide(tree, cells.start..cut, size, false, parts)?;
        self.divide(tree, cut + promoted..cells.end, size, false, parts)
    }

    fn to_page(&self, tree: &BTree, cells: Range<usize>, size: usize) -> Option<Page> {
        if self.children.is_empty() {
            return btree::leaf_page(tree.sort(), &self.bodies[cells], size);
        }
        let children = self.children[cells.start..=cells.end].to_vec();
        Interior { tree: tree.sort(), children, dividers: self.bodies[cells].to_vec() }.to_page(size)
    }
}
