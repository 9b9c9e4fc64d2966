//! Cursors over the database as a dry run has changed it. Each notes the keys that it passes over.

use std::cmp::Ordering;

use bytes::Bytes;
use pagefold_format::tree::{
    self, BTree, Bound, ColumnSet, Columns, Direction, Entry, KeyRange, Pages, Projection, Scan,
};
use pagefold_format::{PageNo, record, row};

use crate::access_set::BlindCheck;
use crate::budget::{Budget, VALUE};
use crate::columns::{Carried, Rewrite, Usage};
use crate::register::Register;
use crate::sorting::Sorting;
use crate::store::{Store, Stored, Values};
use crate::{AccessSet, LONGEST_VALUE, Program, Read, Unsupported, Value, Write, limits};

/// A place among a [`Cursors`]' cursors.
pub type CursorId = usize;

/// All the cursors of one path through a program.
pub struct Cursors<'a, P> {
    program: &'a Program,
    pages: &'a mut P,
    budget: &'a Budget,
    pub access_set: &'a mut AccessSet,
    /// What has been written to each of the program's trees, and then the temporary tables.
    stores: Vec<Store<'a>>,
    all: Vec<Cursor>,
    rows_left: u32,
    /// Present if columns that lie on overflow pages are read.
    overflow: Option<Overflow>,
    /// One for each of the program's trees.
    tallies: Vec<Tally>,
    /// The last key that was decoded, with its cursor and its entry. An update asks for it at each column.
    last_key: Option<(CursorId, Entry, Values)>,
}

/// What a path has done in one tree, as far as [`AccessSet::late_reads`] needs to know.
#[derive(Clone, Default)]
struct Tally {
    /// The length of the keys that have been taken to be new without a look, if any have.
    checked_columns: Option<usize>,
    /// The rows that have been set, and the keys that have been checked so but not then added.
    rows: usize,
}

struct Overflow {
    /// The last row that was put together, and its record.
    last: Option<(Entry, Bytes)>,
}

struct Cursor {
    store: usize,
    row: Row,
    /// The walk through the stored rows that brought it here, and the one that this has come to beyond `row`.
    scan: Option<(Scan, Option<Entry>)>,
    /// What it has passed over since its last seek.
    passage: Option<Passage>,
    /// Whether the last thing that it did was to take an unknown key to be new.
    has_checked: bool,
}

/// Where a cursor is.
#[derive(Clone)]
enum Row {
    /// Past the end, or not yet anywhere. Its columns are NULL.
    None,
    Stored(Entry),
    Written(Stored),
    /// On some row, or on none: a page is missing, or a write has moved it.
    Unknown,
}

struct Passage {
    start: Bound,
    direction: Direction,
    /// Where the loop was told to stop. The row beyond that was only looked at to see that it is beyond.
    limit: Option<Bound>,
    keys_only: bool,
    is_empty: bool,
    leads_to: Option<PageNo>,
}

/// Why a cursor could not move.
enum Stop {
    Missing,
    Unsupported(Unsupported),
}

impl From<tree::Error> for Stop {
    fn from(error: tree::Error) -> Self {
        match error {
            tree::Error::Missing(_) => Self::Missing,
            tree::Error::TooLarge => Self::Unsupported(Unsupported::TooLong),
            tree::Error::Malformed | tree::Error::Mismatch => Self::Unsupported(Unsupported::Malformed),
        }
    }
}

impl From<Unsupported> for Stop {
    fn from(reason: Unsupported) -> Self {
        Self::Unsupported(reason)
    }
}

/// Whether a cursor is on a row. `None` if a page is missing.
pub type Found = Result<Option<bool>, Unsupported>;

impl<'a, P: Pages> Cursors<'a, P> {
    pub fn new(
        program: &'a Program,
        reads_overflow: bool,
        budget: &'a Budget,
        pages: &'a mut P,
        access_set: &'a mut AccessSet,
    ) -> Self {
        Self {
            program,
            pages,
            budget,
            access_set,
            stores: program.trees.iter().map(|tree| Store::new((&tree.order).into(), budget)).collect(),
            all: Vec::new(),
            rows_left: limits::ROWS,
            overflow: reads_overflow.then_some(Overflow { last: None }),
            tallies: vec![Tally::default(); program.trees.len()],
            last_key: None,
        }
    }

    /// Opens one of the program's trees.
    pub fn open(&mut self, store: usize) -> CursorId {
        self.all.push(Cursor { store, row: Row::None, scan: None, passage: None, has_checked: false });
        self.all.len() - 1
    }

    pub fn open_temporary(&mut self, sorting: &Sorting) -> CursorId {
        self.stores.push(Store::new(sorting.clone(), self.budget));
        self.open(self.stores.len() - 1)
    }

    /// Opens a second cursor on the same rows.
    pub fn duplicate(&mut self, id: CursorId) -> CursorId {
        self.open(self.all[id].store)
    }

    /// Notes what the cursors have passed over since their last seeks.
    pub fn close_all(mut self) -> Result<(), Unsupported> {
        for (tree, &Tally { checked_columns, rows }) in self.program.trees.iter().zip(&self.tallies) {
            let Some(columns) = checked_columns else { continue };
            let known = &mut self.access_set.blind_checks;
            match known.iter_mut().find(|other| other.tree == *tree && other.columns == columns) {
                Some(other) => other.rows = other.rows.max(rows),
                None => known.push(BlindCheck { tree: tree.clone(), columns, rows }),
            }
        }
        (0..self.all.len()).try_for_each(|id| self.end_passage(id))
    }

    /// Which of the program's trees a cursor is on, unless it is on a temporary one.
    pub fn tree_index(&self, id: CursorId) -> Option<usize> {
        Some(self.all[id].store).filter(|store| *store < self.program.trees.len())
    }

    pub fn order(&self, id: CursorId) -> &Sorting {
        &self.store(id).sorting
    }

    pub fn clear(&mut self, id: CursorId) {
        self.stores[self.all[id].store].clear();
        self.all[id].row = Row::None;
    }

    /// How many rows have been put in a temporary table.
    pub fn written_count(&self, id: CursorId) -> usize {
        self.store(id).len()
    }

    /// Goes to the nearest row on one side of the place before, or after, all keys that start with `prefix`.
    pub fn seek(&mut self, id: CursorId, prefix: &[Value], is_after: bool, direction: Direction) -> Found {
        self.attempt(id, |this| {
            let start = this.begin_passage(id, prefix, is_after, direction)?;
            if let Some(tree) = this.tree(id) {
                this.all[id].scan = Some((tree.scan(&start, direction, this.pages)?, None));
            }
            this.advance(id, prefix.into(), is_after, direction)
        })
    }

    /// Goes to the first row whose key starts with `prefix`, if there is one.
    pub fn find(&mut self, id: CursorId, prefix: &[Value]) -> Found {
        let found = match (self.tree(id), prefix) {
            (Some(tree), [Value::Integer(rowid)]) if tree.order.is_rowid() => self.attempt(id, |this| {
                this.begin_passage(id, prefix, false, Direction::Forward)?;
                this.count_row(id)?;
                this.all[id].row = match this.store(id).get(prefix)? {
                    Some(written) if written.record.is_some() => Row::Written(written.clone()),
                    Some(_) => Row::None,
                    None => tree.find(*rowid, this.pages)?.map_or(Row::None, Row::Stored),
                };
                Ok(!matches!(this.all[id].row, Row::None))
            })?,
            _ => match self.seek(id, prefix, false, Direction::Forward)? {
                Some(true) => self.compare(id, prefix)?.map(Ordering::is_eq),
                other => other,
            },
        };
        if found != Some(true) {
            self.limit(id, prefix, true, Direction::Forward);
        }
        Ok(found)
    }

    /// Takes a unique key of so many columns to be new, though it is not known. [`AccessSet::late_reads`] will check.
    pub fn assume_new(&mut self, id: CursorId, columns: usize) -> Result<(), Unsupported> {
        self.tracked_tree(id).ok_or(Unsupported::UnknownKey)?;
        self.park(id)?;
        let tally = &mut self.tallies[self.all[id].store];
        if *tally.checked_columns.get_or_insert(columns) != columns {
            return Err(Unsupported::UnknownKey);
        }
        tally.rows += 1;
        self.all[id].has_checked = true;
        Ok(())
    }

    /// Whether a tree has no rows. Programs ask that only as a short cut, so any other answer is not noted as a read.
    pub fn is_empty(&mut self, id: CursorId) -> Found {
        let probe = self.duplicate(id);
        let found = self.seek(probe, &[], false, Direction::Forward)?;
        if found == Some(true) {
            self.all[probe].passage = None;
        }
        Ok(found.map(|found| !found))
    }

    /// Goes to the next row, or the one before.
    pub fn step(&mut self, id: CursorId, direction: Direction) -> Found {
        match self.all[id].row {
            Row::None => return Ok(Some(false)),
            Row::Unknown if self.access_set.is_complete => return Err(Unsupported::Malformed),
            Row::Unknown => return Ok(Some(false)),
            Row::Stored(_) | Row::Written(_) => {}
        }
        let is_after = direction == Direction::Forward;
        let goes_on = self.all[id].scan.as_ref().is_some_and(|(scan, _)| scan.direction() == direction);
        // Only rows that this run has written need the key to be found among.
        let needs_key = !goes_on || !self.store(id).is_empty();
        let Some(key) = (if needs_key { self.key(id)? } else { Some(Values::default()) }) else {
            return self.attempt(id, |_| Err(Stop::Missing));
        };
        if !goes_on {
            return self.seek(id, &key, is_after, direction);
        }
        if let Some(passage) = &mut self.all[id].passage {
            (passage.limit, passage.is_empty) = (None, false);
        }
        self.attempt(id, |this| this.advance(id, key, is_after, direction))
    }

    /// How the cursor's key compares with `prefix`. `None` if a page is missing.
    pub fn compare(&mut self, id: CursorId, prefix: &[Value]) -> Result<Option<Ordering>, Unsupported> {
        let Some(key) = self.key(id)? else { return Ok(None) };
        if prefix.len() > key.len() {
            return Err(Unsupported::UnknownKey);
        }
        self.store(id).compare(&key, prefix).map(Some)
    }

    /// Says that a loop which goes this way ends at a place, and that the cursor has got that far.
    pub fn limit(&mut self, id: CursorId, prefix: &[Value], is_after: bool, direction: Direction) {
        let fits = prefix.len() <= self.order(id).key_length();
        if let Some(passage) = self.all[id].passage.as_mut().filter(|it| it.direction == direction && fits) {
            passage.limit = bound(prefix, is_after, self.budget);
        }
    }

    /// Says that the rows which an index's entries name will be looked up in a table.
    pub fn leads_to(&mut self, index: CursorId, table: CursorId) {
        let root = self.tree(table).map(|tree| tree.root);
        if let Some(passage) = &mut self.all[index].passage {
            passage.leads_to = root;
        }
    }

    pub fn is_on_unknown_row(&self, id: CursorId) -> bool {
        matches!(self.all[id].row, Row::Unknown)
    }

    pub fn is_on_no_row(&self, id: CursorId) -> bool {
        matches!(self.all[id].row, Row::None)
    }

    /// Leaves a cursor on no row, as for the missing side of an outer join.
    pub fn park(&mut self, id: CursorId) -> Result<(), Unsupported> {
        self.end_passage(id)?;
        self.all[id].row = Row::None;
        Ok(())
    }

    /// A column of the cursor's row, or `default` if the row is older than that column.
    pub fn column(&mut self, id: CursorId, column: usize, default: &Value) -> Result<Register, Unsupported> {
        let order = self.order(id);
        let (is_table, is_key) = (order.is_rowid(), !order.is_rowid() && column < order.key_length());
        self.look(id, is_key);
        let value = match self.current(id)? {
            Row::None => Value::Null,
            Row::Written(Stored { record: Some(record), .. }) => {
                record.get(column).unwrap_or(default).clone()
            }
            Row::Stored(entry) => {
                self.budget.spend(column)?;
                let row = entry.row();
                match row.values().nth(column + usize::from(is_table)) {
                    Some(value) => {
                        let value = Value::stored(value, |bytes| entry.share(bytes));
                        if !is_key && Carried::is_possible(column, &value) && self.may_merge(id, &entry) {
                            let carried = Carried {
                                value,
                                tree: self.all[id].store,
                                row: entry.clone(),
                                column,
                                added: 0,
                            };
                            return Ok(Register::Carried(carried.into()));
                        }
                        value
                    }
                    None if row.column_count().is_some_and(|count| count <= column) => default.clone(),
                    None => self.overflowed_column(&entry, column, default)?,
                }
            }
            Row::Written(_) | Row::Unknown => Value::Unknown,
        };
        if let Some(tree) = self.tree_index(id).filter(|_| !is_key) {
            self.usage(tree).columns.values |= ColumnSet::of(column);
        }
        Ok(Register::Value(value))
    }

    /// What has been used of the rows of one of the program's trees.
    pub fn usage(&mut self, tree: usize) -> &mut Usage {
        &mut self.access_set.usage[tree].1
    }

    /// Whether an update of a stored row could be a merge.
    fn may_merge(&self, id: CursorId, row: &Entry) -> bool {
        let store = self.all[id].store;
        self.tracked_tree(id).is_some()
            && self.program.is_written(store)
            && !self.access_set.usage[store].1.is_whole
            && row.row().overflow.is_none()
    }

    /// The cursor's row, if it has this key and an update of it could be a merge.
    pub fn row_to_merge(&mut self, id: CursorId, key: &[Value]) -> Result<Option<Entry>, Unsupported> {
        // A cursor that has looked for a key in vain is on the next one.
        let Row::Stored(entry) = self.all[id].row.clone() else { return Ok(None) };
        let is_there = self.may_merge(id, &entry)
            && self.key(id)?.is_some_and(|own| *own == *key)
            && matches!(self.current(id)?, Row::Stored(_));
        Ok(is_there.then_some(entry))
    }

    /// Replaces that row. `added` says which of the new values are carried from its own columns.
    pub fn merge(
        &mut self,
        id: CursorId,
        row: &Entry,
        [key, record]: [Values; 2],
        added: &[Option<i64>],
    ) -> Result<(), Unsupported> {
        self.budget.spend(3 * VALUE * record.len() + row.body().len())?;
        let old = row.record(self.pages).map_err(|_| Unsupported::Malformed)?;
        let rewrite = Rewrite::new(old, &record, added, self.usage(self.all[id].store).columns.values);
        self.depend_on(id, &key, Projection::Columns(Columns::default()))?;
        self.write(id, key, Some(record))?;
        self.access_set.writes.last_mut().expect("a write to a tree is noted").rewrite = Some(rewrite);
        Ok(())
    }

    /// A column that does not end within its row's cell. SQLite reads the same overflow pages for it, and those are
    /// validated as pages.
    fn overflowed_column(
        &mut self,
        entry: &Entry,
        column: usize,
        default: &Value,
    ) -> Result<Value, Unsupported> {
        let Some(Overflow { last }) = &mut self.overflow else {
            self.access_set.lacks_overflow = true;
            return Ok(Value::Unknown);
        };
        let whole = match last.as_ref().filter(|(known, _)| std::ptr::eq(known.body(), entry.body())) {
            Some((_, whole)) => whole.clone(),
            None => match entry.record(self.pages) {
                Ok(whole) => last.insert((entry.clone(), whole)).1.clone(),
                Err(error) => {
                    self.access_set.lacks_overflow = true;
                    return self.give_up(error.into()).map(|()| Value::Unknown);
                }
            },
        };
        let value =
            record::values(&whole).nth(column).map(|it| Value::stored(it, |bytes| whole.slice_ref(bytes)));
        Ok(match value {
            Some(Value::Text(bytes) | Value::Blob(bytes)) if bytes.len() > LONGEST_VALUE => Value::Unknown,
            value => value.unwrap_or_else(|| default.clone()),
        })
    }

    /// The rowid of the cursor's row, which in an index is its last value.
    pub fn rowid(&mut self, id: CursorId) -> Result<Value, Unsupported> {
        let is_table = self.order(id).is_rowid();
        if is_table {
            self.look(id, true)
        } else {
            self.look_at_whole_row(id)
        }
        Ok(match &self.all[id].row {
            Row::None => Value::Null,
            Row::Unknown => Value::Unknown,
            Row::Written(row) if is_table => row.key[0].clone(),
            Row::Stored(entry) if is_table => entry.row().rowid.map_or(Value::Unknown, Value::Integer),
            _ => self.record(id)?.and_then(|record| record.last().cloned()).unwrap_or_default(),
        })
    }

    /// All the values of the cursor's row. `None` if a page is missing.
    pub fn whole_row(&mut self, id: CursorId) -> Result<Option<Values>, Unsupported> {
        self.look_at_whole_row(id);
        self.record(id)
    }

    fn record(&mut self, id: CursorId) -> Result<Option<Values>, Unsupported> {
        match self.all[id].row.clone() {
            Row::Written(row) => Ok(row.record),
            Row::Stored(entry) => match entry.record(self.pages).map_err(Stop::from) {
                Ok(whole) => self.decode(&whole, usize::MAX).map(Some),
                Err(stop) => self.give_up(stop).map(|()| None),
            },
            Row::None | Row::Unknown => Ok(None),
        }
    }

    /// The highest rowid of a table, or 0. A positive one is not noted as a read: new rowids have rules of their own.
    /// Those take an empty table for one whose highest rowid is 0, so what lies at or below that is read as any row is.
    pub fn last_rowid(&mut self, id: CursorId) -> Result<Value, Unsupported> {
        let Some(tree) = self.tree(id) else {
            let last = self.store(id).beyond(&[], true, Direction::Backward)?;
            return Ok(last.map_or(Value::Integer(0), |row| row.key[0].clone()));
        };
        if self.store(id).has_deletions()? {
            return Err(Unsupported::Feature("a new rowid after a deletion from the same table".into()));
        }
        let stored = match tree.last_rowid(self.pages) {
            Ok(stored) => stored,
            Err(error) => return self.give_up(error.into()).map(|()| Value::Unknown),
        };
        if stored.is_none_or(|highest| highest <= 0) {
            let at = |rowid, is_after| Bound::new([row::Value::Integer(rowid)], is_after);
            let range = KeyRange { low: stored.map_or(Bound::START, |it| at(it, false)), high: at(0, true) };
            let read = Read { is_empty: stored.is_none(), ..Read::absence(tree.clone(), range) };
            self.access_set.reads.extend(self.tracked_tree(id).map(|_| read));
        }
        let written =
            self.store(id).beyond(&[], true, Direction::Backward)?.and_then(|row| row.key[0].integer());
        Ok(Value::Integer(stored.max(written).unwrap_or(0)))
    }

    /// Notes that what becomes of a key depends on its row, as when that is replaced without a look.
    pub fn depend_on(
        &mut self,
        id: CursorId,
        key: &[Value],
        projection: Projection,
    ) -> Result<(), Unsupported> {
        let Some(tree) = self.tracked_tree(id) else { return Ok(()) };
        let Some(range) = bound(key, false, self.budget).map(KeyRange::around) else {
            let is_checked = self.checked_columns(id, key) == Some(key.len());
            return if is_checked { Ok(()) } else { self.give_up(Unsupported::UnknownKey.into()) };
        };
        let is_empty = matches!(&self.all[id], Cursor { passage: Some(Passage { limit: Some(_), .. }), .. });
        self.access_set.reads.push(Read { is_empty, ..Read::of(tree.clone(), range, projection) });
        Ok(())
    }

    /// If a key that is about to be added is the one that its cursor has just taken to be new, how much of it was checked.
    fn checked_columns(&self, id: CursorId, key: &[Value]) -> Option<usize> {
        let Cursor { store, has_checked: true, .. } = self.all[id] else { return None };
        let checked = key.get(..self.tallies[store].checked_columns?)?;
        (checked.contains(&Value::Unknown) && !checked.contains(&Value::Null)).then_some(checked.len())
    }

    /// Sets a row, or deletes it if there is no record.
    pub fn write(&mut self, id: CursorId, key: Values, record: Option<Values>) -> Result<(), Unsupported> {
        let stays =
            self.key(id)?.is_some_and(|own| self.store(id).compare(&own, &key) == Ok(Ordering::Equal));
        if let Some(tree) = self.tree(id) {
            // Its place has two bounds.
            (0..2).try_for_each(|_| self.budget.spend_on(&key))?;
            let known: Vec<_> = key.iter().map_while(Value::known).collect();
            // An unknown value is most often a new rowid or the time, either of which is the highest yet.
            let after = Bound::new(known.iter().copied(), true);
            let has_come_that_way = stays && matches!(&self.all[id].row, Row::Stored(it) if it.is_in_leaf());
            if !has_come_that_way && let Err(error) = tree.scan(&after, Direction::Forward, self.pages) {
                self.give_up(error.into())?;
            }
            let place = if known.len() == key.len() { KeyRange::around(after) } else { KeyRange::at(after) };
            self.access_set.writes.push(Write { tree: tree.clone(), place, rewrite: None });
            let is_counted = self.checked_columns(id, &key).is_some();
            self.tallies[self.all[id].store].rows += usize::from(record.is_some() && !is_counted);
            self.all[id].has_checked = false;
        }
        // SQLite's cursor moves to what it writes. No program reads on from there, unless it was there already.
        if !stays {
            self.end_passage(id)?;
            self.all[id].row = Row::Unknown;
        }
        let (is_temporary, store) = (self.tree(id).is_none(), &mut self.stores[self.all[id].store]);
        match record {
            None if is_temporary => store.remove(&key),
            record => store.put(Stored { key, record }),
        }
        Ok(())
    }

    /// Notes that a pre-update hook may be shown the cursor's row. If there is one, every tree is read whole.
    pub fn expose(&mut self, id: CursorId) {
        self.look(id, false);
    }

    /// Notes that all of the cursor's row matters.
    pub fn look_at_whole_row(&mut self, id: CursorId) {
        self.look(id, false);
        self.tree_index(id).into_iter().for_each(|tree| self.usage(tree).is_whole = true);
    }

    /// Deletes the cursor's row.
    pub fn delete(&mut self, id: CursorId) -> Result<(), Unsupported> {
        match self.key(id)? {
            Some(key) => self.write(id, key, None),
            None => self.give_up(Unsupported::Malformed.into()),
        }
    }

    fn store(&self, id: CursorId) -> &Store<'a> {
        &self.stores[self.all[id].store]
    }

    fn tree(&self, id: CursorId) -> Option<&'a BTree> {
        self.program.trees.get(self.all[id].store)
    }

    /// A tree whose reads are noted.
    fn tracked_tree(&self, id: CursorId) -> Option<&'a BTree> {
        self.tree(id).filter(|_| self.program.sequence != Some(self.all[id].store))
    }

    /// Moves a cursor. If a page is missing, or has been, it is left on an unknown row instead.
    fn attempt(&mut self, id: CursorId, movement: impl FnOnce(&mut Self) -> Result<bool, Stop>) -> Found {
        match movement(self) {
            Ok(found) => Ok(Some(found)),
            Err(stop) => {
                self.give_up(stop)?;
                // What it has passed so far is kept, and the place where it stopped is what to fetch.
                let reached = self.key(id)?.filter(|_| self.all[id].scan.is_some());
                let Cursor { row, passage, scan, .. } = &mut self.all[id];
                if let (Some(passage), Some(key)) = (passage, reached) {
                    passage.limit = bound(&key, passage.direction == Direction::Forward, self.budget);
                }
                (*row, *scan) = (Row::Unknown, None);
                Ok(None)
            }
        }
    }

    /// Once a page is missing the run is only a guide, and goes on whatever else is wrong.
    fn give_up(&mut self, stop: Stop) -> Result<(), Unsupported> {
        match stop {
            Stop::Unsupported(Unsupported::TooLong) => return Err(Unsupported::TooLong),
            Stop::Unsupported(reason) if self.access_set.is_complete => return Err(reason),
            Stop::Unsupported(_) => {}
            Stop::Missing => self.access_set.is_complete = false,
        }
        Ok(())
    }

    /// Moves to the nearest row beyond a place, be it a stored one or one that this run has written.
    fn advance(
        &mut self,
        id: CursorId,
        mut from: Values,
        mut is_after: bool,
        direction: Direction,
    ) -> Result<bool, Stop> {
        let is_forward = direction == Direction::Forward;
        loop {
            self.count_row(id)?;
            let stored = match &mut self.all[id].scan {
                Some((scan, ahead @ None)) => {
                    *ahead = scan.next(self.pages)?;
                    ahead.clone()
                }
                Some((_, ahead)) => ahead.clone(),
                None => None,
            };
            let written = self.store(id).beyond(&from, is_after, direction)?.cloned();
            // Which comes first on the way: less for the written one.
            let order = match (&written, &stored) {
                (Some(written), Some(entry)) => {
                    let key = self.key_of(id, entry)?;
                    let order = self.store(id).compare(&written.key, &key)?;
                    if is_forward { order } else { order.reverse() }
                }
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let cursor = &mut self.all[id];
            if let Some((_, ahead)) = cursor.scan.as_mut().filter(|_| order.is_ge()) {
                *ahead = None;
            }
            match written.filter(|_| order.is_le()) {
                Some(Stored { key, record: None }) => (from, is_after) = (key, is_forward),
                written => {
                    cursor.row = written.map(Row::Written).or(stored.map(Row::Stored)).unwrap_or(Row::None);
                    return Ok(!matches!(cursor.row, Row::None));
                }
            }
        }
    }

    /// Only rows that the owner will have to go through count. The budget bounds the rest.
    fn count_row(&mut self, id: CursorId) -> Result<(), Unsupported> {
        let cost = self.tracked_tree(id).is_some().into();
        self.rows_left = self.rows_left.checked_sub(cost).ok_or(Unsupported::TooLong)?;
        Ok(())
    }

    /// The cursor's row, as this run's writes have left it since the cursor came there.
    fn current(&mut self, id: CursorId) -> Result<Row, Unsupported> {
        if !self.store(id).is_empty()
            && let Some(key) = self.key(id)?
        {
            match self.store(id).get(&key) {
                Ok(Some(written)) => return Ok(Row::Written(written.clone())),
                Ok(None) => {}
                Err(_) => return Ok(Row::Unknown),
            }
        }
        Ok(self.all[id].row.clone())
    }

    fn key(&mut self, id: CursorId) -> Result<Option<Values>, Unsupported> {
        match self.all[id].row.clone() {
            Row::Written(row) => Ok(Some(row.key)),
            Row::Stored(entry) => {
                self.key_of(id, &entry).map(Some).or_else(|stop| self.give_up(stop).map(|()| None))
            }
            Row::None | Row::Unknown => Ok(None),
        }
    }

    fn key_of(&mut self, id: CursorId, entry: &Entry) -> Result<Values, Stop> {
        if let Some(rowid) = entry.row().rowid {
            return Ok([Value::Integer(rowid)].into());
        }
        if let Some((.., key)) =
            self.last_key.as_ref().filter(|(last, known, _)| *last == id && known.is_at(entry))
        {
            return Ok(key.clone());
        }
        let (whole, length) = (entry.record(self.pages)?, self.order(id).key_length());
        let key = self.decode(&whole, length)?;
        self.last_key = Some((id, entry.clone(), key.clone()));
        Ok(key)
    }

    /// A record's first values.
    fn decode(&self, whole: &Bytes, count: usize) -> Result<Values, Unsupported> {
        let share = |value| self.budget.spend(VALUE).map(|()| Value::stored(value, |it| whole.slice_ref(it)));
        record::values(whole).take(count).map(share).collect()
    }

    /// Notes that the program has looked at the cursor's row, or only at its key.
    fn look(&mut self, id: CursorId, is_key: bool) {
        let Cursor { row, passage: Some(passage), .. } = &mut self.all[id] else { return };
        passage.keys_only &= is_key;
        if matches!(row, Row::Stored(_) | Row::Written(_)) {
            passage.limit = None;
        }
    }

    fn begin_passage(
        &mut self,
        id: CursorId,
        prefix: &[Value],
        is_after: bool,
        direction: Direction,
    ) -> Result<Bound, Stop> {
        self.end_passage(id)?;
        self.all[id].row = Row::None;
        if self.tree(id).is_none() {
            return Ok(Bound::START);
        }
        let start =
            bound(prefix, is_after, self.budget).filter(|_| prefix.len() <= self.order(id).key_length());
        let start = start.ok_or(Unsupported::UnknownKey)?;
        let passage = Passage {
            start: start.clone(),
            direction,
            limit: None,
            keys_only: true,
            is_empty: true,
            leads_to: None,
        };
        self.all[id].passage = Some(passage);
        Ok(start)
    }

    fn end_passage(&mut self, id: CursorId) -> Result<(), Unsupported> {
        (self.all[id].scan, self.all[id].has_checked) = (None, false);
        let Some(Passage { start, direction, limit, keys_only, is_empty, leads_to }) =
            self.all[id].passage.take()
        else {
            return Ok(());
        };
        let is_forward = direction == Direction::Forward;
        let is_empty = is_empty
            && (limit.is_some() || self.is_on_no_row(id))
            && !matches!(self.all[id].row, Row::Unknown);
        let end = match limit {
            Some(limit) => limit,
            None if self.is_on_no_row(id) => {
                if is_forward {
                    Bound::END
                } else {
                    Bound::START
                }
            }
            None => self
                .key(id)?
                .and_then(|key| bound(&key, is_forward, self.budget))
                .unwrap_or_else(|| start.clone()),
        };
        let (low, high) = if is_forward { (start, end) } else { (end, start) };
        // AUTOINCREMENT's own reads are of interest only as pages to fetch.
        let tree = if self.access_set.is_complete { self.tracked_tree(id) } else { self.tree(id) };
        if let Some(tree) = tree.filter(|tree| tree.order.compare_bounds(&low, &high).is_le()) {
            let range = KeyRange { low, high };
            let projection =
                if keys_only { Projection::Keys } else { Projection::Columns(Columns::default()) };
            let (leads_to, has_led_to) =
                if matches!(self.all[id].row, Row::Unknown) { (leads_to, None) } else { (None, leads_to) };
            self.access_set.reads.push(Read {
                tree: tree.clone(),
                range,
                projection,
                is_empty,
                leads_to,
                has_led_to,
            });
        }
        Ok(())
    }
}

/// `None` if a value is unknown, or if the budget has run out, which ends the run.
fn bound(prefix: &[Value], is_after: bool, budget: &Budget) -> Option<Bound> {
    budget.spend_on(prefix).ok()?;
    let is_known = prefix.iter().all(|value| value.known().is_some());
    is_known.then(|| Bound::new(prefix.iter().filter_map(Value::known), is_after))
}
