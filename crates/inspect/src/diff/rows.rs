//! Comparing the two versions of one table.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use pagefold_format::btree::{Malformed, Node};
use pagefold_format::collation::Encoding;
use pagefold_format::search::{Cell, Datum};
use pagefold_format::tree::Pages;
use pagefold_format::{PageNo, PageSet};

use super::dirty::Dirty;
use super::unmatched::Unmatched;
use super::{RowChange, Side, TableDiff};
use crate::reader::{Cells, Reader};
use crate::table::{Affinity, KeyColumn, Storage};
use crate::value::literal;
use crate::{Error, Row, Table};

/// What makes two rows the same row.
#[derive(Clone, Copy, PartialEq)]
pub enum Matching {
    /// Their primary key, as users think.
    ByKey,
    /// Their rowid if they have one, as a faithful copy needs.
    ByRowid,
}

pub(super) fn compare(
    sides: &mut [Side; 2],
    dirty: &Dirty,
    table: &TableDiff,
    matching: Matching,
    visit: impl FnMut(RowChange) -> Result<ControlFlow<()>, Error>,
) -> Result<(), Error> {
    let pages_left = sides.each_ref().map(|side| side.snapshot.shape).map(|it| it.page_count - it.free_count);
    let [first, second] = sides.each_mut().map(|side| &mut side.reader);
    let tables = [table.before.as_ref(), table.after.as_ref()];
    let is_alike = table.has_one_layout() && first.encoding() == second.encoding();
    let tops = tables.map(|table| table.map(|table| dirty.tops(table.root)).unwrap_or_default());
    let clean = |tops: &[PageNo], reader: &mut Reader| {
        tops.iter()
            .try_fold(PageSet::new(), |all, top| Ok::<_, Error>(all | clean_subtrees(*top, dirty, reader)?))
    };
    let shared = match is_alike && !matches!(dirty, Dirty::Everything) {
        true => clean(&tops[0], first)? & clean(&tops[1], second)?,
        false => PageSet::new(),
    };
    let earlier = Cells::new(tops[0].clone(), shared.clone());
    let cursors = tops.map(|tops| Cells::new(tops, shared.clone()));
    let (readers, next, unmatched) = ([first, second], Default::default(), Default::default());
    let mut comparison = Comparison {
        table,
        dirty,
        matching,
        new_key: table.new_key().filter(|_| matching == Matching::ByKey),
        repeated: HashSet::new(),
        is_alike,
        readers,
        cursors,
        next,
        unmatched,
        taken: [0; 2],
        behind: [0; 2],
        pages_left,
    };
    comparison.repeated = comparison.repeated_keys(earlier)?;
    comparison.run(visit)
}

/// The roots of a tree's largest subtrees in which nothing has changed.
fn clean_subtrees(root: PageNo, dirty: &Dirty, reader: &mut Reader) -> Result<PageSet, Error> {
    let (mut clean, mut seen, mut level) = (PageSet::new(), PageSet::new(), vec![root]);
    loop {
        clean.extend(level.iter().filter(|page| !dirty.contains(**page)).map(|page| page.0));
        level.retain(|page| dirty.contains(*page) && seen.insert(page.0));
        // All of a tree's leaves are on one level.
        match level.first() {
            Some(first) if Node::guess(*first, &reader.page(*first)?).is_interior() => {}
            _ => return Ok(clean),
        }
        for batch in std::mem::take(&mut level).chunks(reader.batch()) {
            reader.load(batch.iter().copied())?;
            for page in batch {
                level.extend(Node::guess(*page, &reader.page(*page)?).children());
            }
        }
    }
}

struct Comparison<'a> {
    table: &'a TableDiff,
    dirty: &'a Dirty,
    matching: Matching,
    new_key: Option<Vec<KeyColumn>>,
    /// The values of that key which several rows had. They don't say which row is meant, so only equal rows match.
    repeated: HashSet<Vec<u8>>,
    /// Whether equal bytes are equal rows.
    is_alike: bool,
    readers: [&'a mut Reader; 2],
    cursors: [Cells; 2],
    next: [Option<Cell>; 2],
    /// Matching by key needs no collation, and rows that did not move find each other at once.
    unmatched: [Unmatched; 2],
    /// How many cells each side has given.
    taken: [u64; 2],
    /// Without rowids, how many more one side must give to be level with the other, as the last match has shown.
    behind: [u64; 2],
    /// How many more overflow pages each version can have. Rows that shared theirs could stand for any number of bytes.
    pages_left: [u32; 2],
}

impl Comparison<'_> {
    fn run(
        mut self,
        mut visit: impl FnMut(RowChange) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        for side in [0, 1] {
            self.take(side)?;
        }
        while self.next.iter().any(Option::is_some) {
            for cells in self.step()? {
                if let Some(change) = self.change(cells)?
                    && visit(change)?.is_break()
                {
                    return Ok(());
                }
            }
        }
        for side in [0, 1] {
            for cell in std::mem::take(&mut self.unmatched[side]).into_cells() {
                if let Some(change) = self.change(pair(side, cell?, None))?
                    && visit(change)?.is_break()
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn repeated_keys(&mut self, mut earlier: Cells) -> Result<HashSet<Vec<u8>>, Error> {
        let (mut hashes, mut repeated) = (HashSet::new(), HashSet::new());
        while self.new_key.is_some()
            && let Some(cell) = earlier.next(self.readers[0])?
        {
            let key = self.key(0, &cell)?;
            if !hashes.insert(repeated.hasher().hash_one(&key)) {
                repeated.insert(key);
            }
        }
        Ok(repeated)
    }

    /// Takes a cell from one side or from both, and returns the pairs that this settles.
    fn step(&mut self) -> Result<Vec<[Option<Cell>; 2]>, Error> {
        let [first, second] = self.next.each_ref().map(|cell| cell.as_ref().map(|cell| cell.rowid));
        let goes = match (first, second) {
            (Some(Some(first)), Some(Some(second))) => [first <= second, second <= first],
            (Some(_), Some(_)) => [self.behind[1] == 0, self.behind[0] == 0],
            _ => [first.is_some(), second.is_some()],
        };
        let [first, second] = [0, 1].map(|side| if goes[side] { self.take(side) } else { Ok(None) });
        let cells = [first?, second?];
        if self.are_identical(&cells) {
            return Ok(Vec::new());
        }
        if self.is_matched_by_rowid() {
            return Ok(vec![cells]);
        }
        let mut pairs = Vec::new();
        let is_to_come = [1, 0].map(|other| self.next[other].is_some() || (other == 1 && cells[1].is_some()));
        for (side, cell) in [0, 1].into_iter().zip(cells) {
            let Some(cell) = cell else { continue };
            let key = self.key(side, &cell)?;
            match self.unmatched[1 - side].remove(&key)? {
                Some((order, other)) => {
                    (self.behind[side], self.behind[1 - side]) = (self.taken[1 - side] - order, 0);
                    pairs.push(pair(side, cell, Some(other)));
                }
                None if is_to_come[side] => {
                    // A table has a key twice only if it is corrupt, or that was not its key yet.
                    let twin = self.unmatched[side].remove(&key)?;
                    self.unmatched[side].insert(key, self.taken[side], cell)?;
                    pairs.extend(twin.map(|(_, twin)| pair(side, twin, None)));
                }
                None => pairs.push(pair(side, cell, None)),
            }
        }
        Ok(pairs)
    }

    fn take(&mut self, side: usize) -> Result<Option<Cell>, Error> {
        let following = self.cursors[side].next(self.readers[side])?;
        if let Some(chain) = following.as_ref().and_then(|cell| cell.overflow) {
            self.pages_left[side] =
                self.pages_left[side].checked_sub(chain.length).ok_or(Malformed(chain.first))?;
        }
        self.taken[side] += 1;
        self.behind[side] = self.behind[side].saturating_sub(1);
        Ok(std::mem::replace(&mut self.next[side], following))
    }

    fn is_matched_by_rowid(&self) -> bool {
        let is_by_rowid = |table: &Table| match table.storage {
            Storage::Rowid => true,
            Storage::Indexed(_) => self.matching == Matching::ByRowid,
            Storage::WithoutRowid => false,
        };
        self.new_key.is_none() && self.table.before.iter().chain(&self.table.after).all(is_by_rowid)
    }

    fn are_identical(&self, [first, second]: &[Option<Cell>; 2]) -> bool {
        let is_clean = |cell: &Cell| cell.overflow.is_none_or(|chain| !self.dirty.contains(chain.first));
        self.is_alike && first == second && first.as_ref().is_some_and(is_clean)
    }

    /// Bytes that are equal if the table's own order says that two keys are.
    fn key(&mut self, side: usize, cell: &Cell) -> Result<Vec<u8>, Error> {
        let new_key = self.new_key.clone().filter(|_| side == 0);
        let (table, row) = self.row(side, cell)?;
        let (columns, values) = match &new_key {
            Some(columns) => (columns, columns.iter().map(|it| row.values[it.column].clone()).collect()),
            None => (&table.key, table.key_of(&row)),
        };
        let mut key = Vec::new();
        for (index, value) in values.into_iter().enumerate() {
            let sort = columns.get(index).and_then(|column| column.sort).unwrap_or_default();
            let value = match value {
                Datum::Text(text) => Datum::Text(sort.collation.fold(&text)),
                Datum::Real(real) if (real as i64) as f64 == real && real < i64::MAX as f64 => {
                    Datum::Integer(real as i64)
                }
                // A table with rowids lets any number of rows have a null key.
                Datum::Null => {
                    key.extend(format!("row {:?}", row.rowid).bytes());
                    Datum::Null
                }
                value => value,
            };
            key.extend(literal(&value, Encoding::Utf8).bytes().chain([b',']));
        }
        if self.repeated.contains(&key) {
            for places in &self.table.columns {
                if let (Some(at), Some(_)) = (places[side], places[1 - side]) {
                    key.extend(literal(&row.values[at], Encoding::Utf8).bytes().chain([b',']));
                }
            }
        }
        Ok(key)
    }

    fn row(&mut self, side: usize, cell: &Cell) -> Result<(&Table, Row), Error> {
        let table =
            [&self.table.before, &self.table.after][side].as_ref().expect("the cell is from its tree");
        Ok((table, table.row(cell, self.readers[side])?))
    }

    /// `None` if the row is the same after all.
    fn change(&mut self, cells: [Option<Cell>; 2]) -> Result<Option<RowChange>, Error> {
        if self.are_identical(&cells) {
            return Ok(None);
        }
        let [before, after] = [0, 1]
            .map(|side| cells[side].as_ref().map(|cell| Ok::<_, Error>(self.row(side, cell)?.1)).transpose());
        let change = RowChange { before: before?, after: after? };
        Ok(Some(change).filter(|change| !self.table.is_no_change(change)))
    }
}

fn pair(side: usize, cell: Cell, other: Option<Cell>) -> [Option<Cell>; 2] {
    if side == 0 { [Some(cell), other] } else { [other, Some(cell)] }
}

impl TableDiff {
    /// The second version's key among the columns of the first, if that has them all, and another key.
    fn new_key(&self) -> Option<Vec<KeyColumn>> {
        let earlier = |key: &KeyColumn| {
            let column = self.columns.iter().find(|places| places[1] == Some(key.column))?[0]?;
            Some(KeyColumn { column, sort: key.sort })
        };
        let key: Vec<_> = self.after.as_ref()?.key.iter().map(earlier).collect::<Option<_>>()?;
        let is_same = key.iter().map(|it| it.column).eq(self.before.as_ref()?.key.iter().map(|it| it.column));
        (!is_same && !key.is_empty()).then_some(key)
    }

    /// Whether a record that is in both versions is the same row in both. Adding a column leaves that so.
    fn has_one_layout(&self) -> bool {
        let (Some(before), Some(after)) = (&self.before, &self.after) else { return false };
        let [old_width, new_width] = [before, after].map(|table| table.columns.len());
        let is_unmoved = |places: &[Option<usize>; 2]| match [0, 1].map(|side| self.column(side, places)) {
            [Some(old), Some(new)] => {
                let [was_real, is_real] = [old, new].map(|column| column.affinity == Affinity::Real);
                (old.place, was_real, &old.default) == (new.place, is_real, &new.default)
            }
            [None, _] => places[1] >= Some(old_width),
            [_, None] => places[0] >= Some(new_width),
        };
        self.columns.iter().all(is_unmoved)
    }

    /// A column that only one version has counts as holding its default in the other.
    fn is_no_change(&self, change: &RowChange) -> bool {
        let is_same = |(places, values): (&[Option<usize>; 2], [Option<&Datum>; 2])| {
            let [old, new] =
                [0, 1].map(|side| values[side].or_else(|| Some(&self.column(1 - side, places)?.default)));
            old == new
        };
        // Unless it stands in for one with another default. If that was a renaming without proof, the value has changed.
        let is_swap = |places: &[Option<usize>; 2]| {
            let added = [None, places[0]];
            places[1].is_none()
                && self.columns.contains(&added)
                && self.column(0, places).map(|it| &it.default)
                    != self.column(1, &added).map(|it| &it.default)
        };
        change.before.is_some()
            && change.after.is_some()
            && !self.columns.iter().any(is_swap)
            && self.columns.iter().zip(self.cells(change)).all(is_same)
    }
}
