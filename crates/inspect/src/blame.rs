//! Every change to one row.
//!
//! The history is taken one schema at a time, newest first. Within each, the owner follows the row's cell
//! through the versions of the pages that lead to it. Overflow pages are followed from here.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;

use pagefold_client::{At, Attested, Gap, Inspector, Trace};
use pagefold_format::collation::{Collation, Column, Encoding};
use pagefold_format::search::{Cell, Datum};
use pagefold_format::{PageSet, Version};

use crate::reader::{Cells, Reader};
use crate::schema::Schema;
use crate::table::{Affinity, Storage};
use crate::{Error, Row, Table, value};

/// A long search is shared out among this many requests at once. A row at the end of a table that is appended to
/// needs one, because the leaf where it would have been changed with every commit before it was made.
const PARALLEL_TRACES: u64 = 8;

/// A row's changes, newest first.
pub struct Blame {
    /// They go back to the oldest version that can be opened, unless there are more than were asked for.
    pub changes: Vec<Change>,
    /// Whether there are.
    pub has_more: bool,
    /// Whether the key was read as numbers, and there is also a row that has it as text.
    pub has_text_twin: bool,
    /// The version up to which the table had another key that leads to no row, and its columns. The search ends there.
    pub unsearched: Option<(Version, String)>,
}

/// One commit that changed a row.
pub struct Change {
    /// The commit.
    pub commit: Attested,
    /// The row after it and its table then, or `None` if it deleted the row.
    pub row: Option<(Arc<Table>, Row)>,
    /// Whether this is only how the row stood at the oldest version, with no telling who made it so.
    pub is_oldest: bool,
    /// Whether it is only how the row stood where the history resumes. Any of the lost commits may have made it so.
    pub follows_gap: bool,
    /// Whether the commit came in through a recovery.
    pub is_recovered: bool,
}

impl Change {
    /// A column's value after it.
    pub fn value(&self, column: &str) -> Option<&Datum> {
        let (table, row) = self.row.as_ref()?;
        table.column_names().position(|name| name == column).map(|at| &row.values[at])
    }
}

type State = Option<(Arc<Table>, Row)>;

/// Finds up to `limit` changes to the row with this primary key, or this rowid if the table declares no key.
///
/// The key is given as typed: each part is a number, text or `x'blob'`, as suits its column. `'7'` is always text.
/// Many rows can have a null in their key, so such a one is given as `rowid=7`.
pub fn blame(
    mut inspector: Inspector,
    table: &str,
    key: &[String],
    until: At,
    limit: usize,
) -> Result<Blame, Error> {
    let (newest, oldest) = (inspector.locate(until)?.version, inspector.info().oldest);
    let oldest = oldest.min(newest);
    inspector.pin_snapshot(oldest);
    let gaps = inspector.gaps()?;
    let mut reader = Reader::open(inspector, newest)?;
    let mut unsearched = None;
    let mut walk = |is_text, limit| {
        let (name, states, other_reading) = (table, Vec::new(), OtherReading::None);
        let mut walk = Walk {
            reader: &mut reader,
            name,
            key: key.to_vec(),
            is_text,
            other_reading,
            limit,
            states,
            is_rekeyed: false,
            unsearched: None,
        };
        walk.run(oldest..=newest, &gaps)?;
        unsearched = unsearched.take().or(walk.unsearched);
        walk.states.pop_if(|(since, row)| row.is_none() && *since == oldest);
        Ok::<_, Error>((walk.states, walk.other_reading))
    };
    let (mut states, other_reading) = walk(false, limit)?;
    let mut has_text_twin = false;
    if states.is_empty() && other_reading != OtherReading::None {
        states = walk(true, limit)?.0;
    } else if other_reading == OtherReading::Likely {
        has_text_twin = !walk(true, 0)?.0.is_empty();
    }
    if let Some((version, names)) = unsearched.as_ref().filter(|_| states.is_empty()) {
        return Err(Error::Unanswerable(format!(
            "{table} has no row with the key {} after version {version}; until then its key was ({names}), so give one of those, up to that version",
            key.join(", ")
        )));
    }
    if states.is_empty() {
        let (key, versions) = (key.join(", "), format!("any version from {oldest} to {newest}"));
        return Err(Error::Unanswerable(format!("{table} has no row with the key {key} in {versions}")));
    }
    let has_more = states.len() > limit;
    states.truncate(limit);
    let commits = reader.inspector.commits(&states.iter().map(|(since, _)| *since).collect::<Vec<_>>())?;
    let last_recovered = reader.inspector.last_recovered()?;
    let change = |((since, row), commit)| Change {
        commit,
        row,
        is_oldest: since == oldest,
        // The first commit after the last recovery was made here, on the version before the gap.
        follows_gap: since <= last_recovered && gaps.iter().any(|gap| gap.resumes == since),
        is_recovered: since <= last_recovered,
    };
    Ok(Blame {
        changes: states.into_iter().zip(commits).map(change).collect(),
        has_more,
        has_text_twin,
        unsearched,
    })
}

/// Whether a key would mean another row if it were taken as text, just as it was typed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OtherReading {
    None,
    /// It looks like a blob, or is in quotes.
    Possible,
    /// It is a number in a column without a type, which can hold both 7 and '7'.
    Likely,
}

struct Walk<'a> {
    reader: &'a mut Reader,
    name: &'a str,
    /// By the key that the table had in the versions that are being read.
    key: Vec<String>,
    is_rekeyed: bool,
    /// The newest version in which the table had another key that leads to no row, and that key's columns.
    unsearched: Option<(Version, String)>,
    /// Whether to take all of the key as text, just as it was typed.
    is_text: bool,
    other_reading: OtherReading,
    limit: usize,
    /// What the row was, and since when. Neighbours differ, and the last may yet turn out to be older.
    states: Vec<(Version, State)>,
}

impl Walk<'_> {
    fn run(&mut self, versions: RangeInclusive<Version>, gaps: &[Gap]) -> Result<(), Error> {
        let (mut next, mut keyed, mut excuse) = (Some(*versions.end()), None::<Arc<Table>>, None);
        // The state after the last that is wanted must be complete too, to tell a change from the row's absence.
        while let Some(newest) = next.filter(|next| next >= versions.start() && !self.has_enough()) {
            self.reader.reopen(newest)?;
            let schema = Schema::read(self.reader)?;
            // A page can bear a version that was lost, and none of those can be read. So a gap is stepped over.
            let gap = gaps.iter().rfind(|gap| gap.resumes <= newest);
            let oldest = self.reader.unchanged_since().max(*versions.start());
            let oldest = gap.map_or(oldest, |gap| oldest.max(gap.resumes));
            match schema.table(self.name)? {
                Some(table) => {
                    let table = Arc::new(table);
                    if keyed.as_ref().map_or(Ok(true), |later| self.rekey(later, &table, newest))? {
                        self.follow(keyed.insert(table).clone(), oldest..=newest)?;
                    } else {
                        if !self.is_text {
                            self.unsearched.get_or_insert_with(|| (newest, table.key_names().join(", ")));
                        }
                        // The row may have been deleted at any earlier time, and only a search of each version could tell.
                        self.note(*versions.start(), None);
                        break;
                    }
                }
                None => {
                    let unknown = || {
                        format!(
                            "there is no table named {}, now or in the kept history; {}",
                            self.name,
                            schema.suggestion()
                        )
                    };
                    excuse = excuse.or_else(|| Some(schema.explain(self.name).unwrap_or_else(unknown)));
                    self.note(oldest, None);
                }
            }
            let before_gap = gap.filter(|gap| gap.resumes == oldest).map(|gap| gap.after);
            next = before_gap.or(oldest.0.checked_sub(1).map(Version));
        }
        excuse.filter(|_| keyed.is_none()).map_or(Ok(()), |excuse| Err(Error::Unanswerable(excuse)))
    }

    /// Turns a key of the `later` table into the one that its row had at `version`. Says whether there is such a key.
    fn rekey(&mut self, later: &Table, table: &Table, version: Version) -> Result<bool, Error> {
        if self.rowid(later).is_some() {
            return Ok(self.rowid(table).is_some());
        }
        self.is_rekeyed = true;
        if later.is_keyless() {
            if table.storage != Storage::WithoutRowid && self.key[0].parse::<i64>().is_ok() {
                (self.key, self.is_text) = (vec![format!("rowid={}", self.key[0])], false);
            }
            return Ok(table.storage == Storage::Rowid || self.rowid(table).is_some());
        }
        // A column is the one of its name, or else the one that had its place in the key, if that name is gone.
        let earlier = |part: usize| {
            let old =
                table.key.get(part).filter(|_| table.key.len() == later.key.len()).map(|key| key.column);
            let renamed = old.filter(|at| later.index_of(&table.columns[*at].name).is_none());
            table.index_of(&later.columns[later.key[part].column].name).or(renamed)
        };
        let Some(columns) = (0..later.key.len()).map(earlier).collect::<Option<Vec<_>>>() else {
            let is_gone = table.key_names().iter().all(|name| later.index_of(name).is_none());
            return Ok(is_gone && later.storage == Storage::Rowid && table.storage == Storage::Rowid);
        };
        let parts = table
            .key
            .iter()
            .map(|key| Some(self.key[columns.iter().position(|at| *at == key.column)?].clone()));
        if let Some(key) = parts.collect::<Option<Vec<_>>>().filter(|key| key.len() == columns.len()) {
            self.key = key;
            return Ok(true);
        }
        let Some(row) = self.search(later, table, &columns, version)? else { return Ok(false) };
        let Some(key) = value::row_key(&table.key_of(&row), row.rowid) else { return Ok(false) };
        (self.key, self.is_text) = (key, false);
        Ok(true)
    }

    /// Reads all of a table for the row whose `columns` have the key of the `later` one.
    fn search(
        &mut self,
        later: &Table,
        table: &Table,
        columns: &[usize],
        version: Version,
    ) -> Result<Option<Row>, Error> {
        let mut sought = Vec::new();
        for ((text, at), key) in self.key.clone().iter().zip(columns).zip(&later.key) {
            sought.push((
                *at,
                self.parse(text, table.columns[*at].affinity, Encoding::Utf8),
                key.sort.unwrap_or_default(),
            ));
        }
        self.reader.move_to(version);
        self.reader.begin_pass(0);
        let (mut cells, mut found) = (Cells::new(Some(table.root), PageSet::new()), None);
        while let Some(cell) = cells.next(self.reader)? {
            let row = table.row(&cell, self.reader)?;
            let has = |(at, value, sort): &(usize, Datum, Column)| {
                sort.compare_encoded(&row.values[*at].as_value(), &value.as_value(), Encoding::Utf8).is_eq()
            };
            if sought.iter().all(has) && found.replace(row).is_some() {
                if self.states.len() + 1 >= self.limit {
                    return Ok(None);
                }
                return Err(Error::Unanswerable(format!(
                    "several rows had that key at version {version}, when the key of {} was ({}); give one of those, up to that version, or a limit for the later changes",
                    table.name,
                    table.key_names().join(", ")
                )));
            }
        }
        Ok(found)
    }

    fn rowid(&self, table: &Table) -> Option<i64> {
        let [only] = &self.key[..] else { return None };
        let may_be_meant = !self.is_text && !matches!(table.storage, Storage::WithoutRowid);
        only.strip_prefix("rowid=").filter(|_| may_be_meant)?.parse().ok()
    }

    fn has_enough(&self) -> bool {
        self.states.len() > self.limit.saturating_add(1)
    }

    fn note(&mut self, since: Version, state: State) {
        let is_same = |other: &State| match (&state, other) {
            (Some((table, row)), Some((other_table, other_row))) => {
                row.values == other_row.values && table.column_names().eq(other_table.column_names())
            }
            (state, other) => state.is_none() && other.is_none(),
        };
        match self.states.last_mut() {
            Some((earliest, last)) if is_same(last) => *earliest = since,
            _ => self.states.push((since, state)),
        }
    }

    /// Follows the row through versions that have one schema.
    fn follow(&mut self, table: Arc<Table>, versions: RangeInclusive<Version>) -> Result<(), Error> {
        let mut trace = self.trace(&table, &versions)?;
        let mut is_long = false;
        while !self.has_enough() {
            let cells = if is_long {
                trace_in_parallel(&self.reader.inspector, &trace)?
            } else {
                self.reader.inspector.trace(trace.clone())?
            };
            // With a limit, a row that changes often will reach it after a few more steps.
            is_long = self.limit == usize::MAX || cells.len() < self.limit / 8;
            for (since, cell) in cells {
                self.note_cell(&table, cell, since..=trace.newest)?;
                if since <= trace.oldest || self.has_enough() {
                    return Ok(());
                }
                trace.newest = Version(since.0 - 1);
            }
        }
        Ok(())
    }

    /// A large value can be changed in place, with no change to its cell.
    fn note_cell(
        &mut self,
        table: &Arc<Table>,
        cell: Option<Cell>,
        versions: RangeInclusive<Version>,
    ) -> Result<(), Error> {
        let (oldest, mut newest) = versions.into_inner();
        let Some(cell) = cell else {
            self.check_order(table, newest)?;
            if oldest != newest {
                self.check_order(table, oldest)?;
            }
            self.note(oldest, None);
            return Ok(());
        };
        loop {
            self.reader.move_to(newest);
            let row = table.row(&cell, self.reader)?;
            let since = self.reader.unchanged_since().max(oldest);
            self.note(since, Some((table.clone(), row)));
            if since == oldest || self.has_enough() {
                return Ok(());
            }
            newest = Version(since.0 - 1);
        }
    }

    /// A search shows that a row is absent only if the key is in the order that its collations' names suggest. An
    /// application can replace `NOCASE` or `RTRIM`, and some drivers do.
    fn check_order(&mut self, table: &Table, version: Version) -> Result<(), Error> {
        let order: Vec<_> = table.key.iter().filter_map(|column| column.sort).collect();
        if order.iter().all(|column| column.collation == Collation::Binary) {
            return Ok(());
        }
        let root = if let Storage::Indexed(index) = table.storage { index } else { Some(table.root) };
        self.reader.move_to(version);
        self.reader.begin_pass(0);
        let (mut cells, mut last) = (Cells::new(root, PageSet::new()), Vec::<Datum>::new());
        while let Some(cell) = cells.next(self.reader)? {
            let (key, encoding) = (cell.values(self.reader, order.len())?, self.reader.encoding());
            let mut comparisons = order.iter().zip(last.iter().zip(&key)).map(|(column, (last, next))| {
                column.compare_encoded(&last.as_value(), &next.as_value(), encoding)
            });
            if comparisons.find(|it| it.is_ne()).is_some_and(Ordering::is_gt) {
                return Err(unknown_collation(table));
            }
            last = key;
        }
        Ok(())
    }

    fn trace(&mut self, table: &Table, versions: &RangeInclusive<Version>) -> Result<Trace, Error> {
        let (name, names) = (&table.name, table.key_names());
        let refuse = |why: String| Err(Error::Unanswerable(why));
        let rowid = self.rowid(table);
        if rowid.is_none() && names.len() != self.key.len() {
            return refuse(format!(
                "the key of {name} is ({}); give one value for each of its columns",
                names.join(", ")
            ));
        }
        let (mut key, encoding) = (Vec::new(), self.reader.encoding());
        if let Some(rowid) = rowid {
            key.push((Datum::Integer(rowid), Column::default()));
            // Only a key as it was typed has another reading, and not one that stands for it in earlier versions.
            if names.len() == 1 && !self.is_rekeyed {
                self.other_reading = OtherReading::Likely;
            }
        }
        for (index, text) in self.key.clone().iter().enumerate().skip(key.len()) {
            let column = table.key.get(index);
            let Some(sort) = column.map_or(Some(Column::default()), |column| column.sort) else {
                return Err(unknown_collation(table));
            };
            let affinity = column.map_or(Affinity::Numeric, |column| table.columns[column.column].affinity);
            key.push((self.parse(text, affinity, encoding), sort));
        }
        let (root, rows) = match table.storage {
            _ if rowid.is_some() => (table.root, None),
            Storage::Rowid | Storage::WithoutRowid => (table.root, None),
            Storage::Indexed(Some(index)) => (index, Some(table.root)),
            Storage::Indexed(None) => return refuse(format!("the index of the key of {name} is missing")),
        };
        let reserved_bytes = self.reader.header().map_or(0, |header| header.reserved_bytes);
        Ok(Trace {
            root,
            key,
            table: rows,
            encoding,
            reserved_bytes,
            newest: *versions.end(),
            oldest: *versions.start(),
        })
    }

    fn parse(&mut self, text: &str, affinity: Affinity, encoding: Encoding) -> Datum {
        let digits =
            text.strip_prefix(['x', 'X']).and_then(|rest| rest.strip_prefix('\'')?.strip_suffix('\''));
        let blob = digits.and_then(|digits| const_hex::decode(digits).ok()).map(Datum::Blob);
        let real = || {
            text.parse().ok().filter(|real: &f64| real.is_finite() || text.ends_with("e999")).map(Datum::Real)
        };
        let number = text.parse().ok().map(Datum::Integer).or_else(real);
        let as_text = |text: &str| Datum::Text(encoding.encode(text.as_bytes()));
        let quoted = text.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
        let (typed, other_reading) = match (affinity, number, quoted) {
            (Affinity::Numeric | Affinity::Real, Some(number), _) => return number,
            (Affinity::None, Some(number), _) => (number, OtherReading::Likely),
            (.., Some(quoted)) => (as_text(&quoted.replace("''", "'")), OtherReading::Possible),
            _ => match blob {
                Some(blob) => (blob, OtherReading::Possible),
                None => return as_text(text),
            },
        };
        self.other_reading = self.other_reading.max(other_reading);
        if self.is_text { as_text(text) } else { typed }
    }
}

fn unknown_collation(table: &Table) -> Error {
    Error::Unanswerable(format!(
        "the key of {} has a collation that only its application knows, so no row can be looked up",
        table.name
    ))
}

/// The whole answer to a trace.
fn trace_in_parallel(inspector: &Inspector, trace: &Trace) -> Result<Vec<(Version, Option<Cell>)>, Error> {
    let whole = |mut inspector: Inspector, mut part: Trace| {
        let mut cells = Vec::new();
        loop {
            cells.extend(inspector.trace(part.clone())?);
            match cells.last() {
                Some((since, _)) if *since > part.oldest => part.newest = Version(since.0 - 1),
                _ => return Ok::<_, Error>(cells),
            }
        }
    };
    let length = (trace.newest.0 - trace.oldest.0 + 1).div_ceil(PARALLEL_TRACES);
    let parts = thread::scope(|scope| {
        let start = |first: u64| {
            let part = Trace {
                oldest: Version(first),
                newest: trace.newest.min(Version(first + length - 1)),
                ..trace.clone()
            };
            let inspector = inspector.duplicate();
            scope.spawn(move || whole(inspector, part))
        };
        let threads: Vec<_> = (trace.oldest.0..=trace.newest.0).step_by(length as usize).map(start).collect();
        threads
            .into_iter()
            .rev()
            .map(|thread| thread.join().expect("tracing does not panic"))
            .collect::<Result<Vec<_>, _>>()
    })?;
    let mut cells = parts.concat();
    cells.dedup_by(|(older, same), (since, cell)| {
        *since = if same == cell { *older } else { *since };
        same == cell
    });
    Ok(cells)
}
