//! The rows and the schema that differ between two versions.
//!
//! The history says which pages changed. `dirty` finds the paths from their trees' roots down to them, and `rows`
//! compares the two versions of a tree, leaving out every subtree that has no such path in it.

mod dirty;
mod layout;
mod quoting;
mod renaming;
mod rows;
mod script;
mod steps;
mod subtrees;
mod unmatched;

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use pagefold_client::{At, Inspector, Snapshot};
use pagefold_format::search::Datum;
use pagefold_format::{PageNo, PageSet};

use self::dirty::Dirty;
use self::layout::Layout;
pub use self::layout::Selection;
use self::renaming::Renaming;
use self::rows::Matching;
pub use self::steps::{Step, Steps, Unpacker};
use crate::object::Object;
use crate::reader::Reader;
use crate::schema::Schema;
use crate::table::{Column, KeyColumn};
use crate::{Error, Row, Table};

/// Two versions of a database, ready to be compared. The first may be the later one.
pub struct Diff {
    sides: [Side; 2],
    dirty: Dirty,
    /// By the names that their tables have in the second version.
    renamings: HashMap<String, Vec<Renaming>>,
}

struct Side {
    snapshot: Snapshot,
    reader: Reader,
    layout: Arc<Layout>,
    /// The pages that the layout was read from.
    schema_pages: PageSet,
}

/// An object of the schema that was made, dropped or altered.
#[derive(Clone, Debug)]
pub struct SchemaChange {
    /// `table`, `index`, `view`, `trigger` or `pragma`.
    pub kind: String,
    /// Its name.
    pub name: String,
    /// Its SQL in the first version.
    pub before: Option<String>,
    /// And in the second.
    pub after: Option<String>,
}

/// A table in both versions, or in one.
#[derive(Clone, Debug)]
pub struct TableDiff {
    /// In the first version.
    pub before: Option<Table>,
    /// In the second.
    pub after: Option<Table>,
    /// Each column's index before and after.
    columns: Vec<[Option<usize>; 2]>,
}

/// A row that was inserted, deleted or updated.
#[derive(Clone, Debug)]
pub struct RowChange {
    /// In the first version.
    pub before: Option<Row>,
    /// In the second.
    pub after: Option<Row>,
}

impl Diff {
    /// Finds where two versions differ, in all tables or in one.
    pub fn open(inspector: Inspector, from: At, to: At, only: Option<&str>) -> Result<Self, Error> {
        let mut diff = Self::of_pages(inspector, from, to, only)?;
        diff.find_renamings();
        Ok(diff)
    }

    fn find_renamings(&mut self) {
        let [before, after] = &self.sides;
        for new in &after.layout.tables {
            if let Some(old) = before.layout.table(&new.name).filter(|old| old.sql != new.sql) {
                let ends = [(before.snapshot.version, old), (after.snapshot.version, new)];
                self.renamings.insert(new.name.clone(), renaming::find(&after.reader.inspector, ends));
            }
        }
    }

    /// The same, but with no column counted as renamed.
    fn of_pages(mut inspector: Inspector, from: At, to: At, only: Option<&str>) -> Result<Self, Error> {
        let mut other = inspector.duplicate();
        let (first, second) = (inspector.locate(from)?, other.locate(to)?);
        let selection = only.map_or(Selection::All, |name| Selection::Named(vec![name.into()]));
        let mut sides = [Side::open(inspector, first, &selection)?, Side::open(other, second, &selection)?];
        if let Some(name) = only.filter(|_| sides.iter().all(|side| side.layout.tables.is_empty())) {
            let unknown = || {
                format!(
                    "there is no table named {name} at either time; {}",
                    sides[1].layout.schema.suggestion()
                )
            };
            let explanation = sides.iter().rev().find_map(|side| side.layout.schema.explain(name));
            return Err(Error::Unanswerable(explanation.unwrap_or_else(unknown)));
        }
        let dirty = Dirty::find(&mut sides)?;
        sides.iter_mut().for_each(|side| side.reader.begin_pass(0));
        Ok(Self { sides, dirty, renamings: HashMap::new() })
    }

    /// The two versions.
    pub fn snapshots(&self) -> [Snapshot; 2] {
        self.sides.each_ref().map(|side| side.snapshot)
    }

    /// What differs in the schema.
    pub fn schema_changes(&self) -> Vec<SchemaChange> {
        let mut seen = HashSet::new();
        let [before, after] = self.sides.each_ref().map(|side| &side.layout);
        if Arc::ptr_eq(before, after) {
            return Vec::new();
        }
        let objects = after.objects().chain(before.objects());
        let objects = objects.filter(|object| seen.insert((&object.kind, object.name.to_ascii_lowercase())));
        let change = |Object { kind, name, .. }: &Object| {
            let [before, after] =
                self.sides.each_ref().map(|side| side.layout.schema.find(kind, name)?.sql.clone());
            (before != after).then(|| SchemaChange { kind: kind.clone(), name: name.clone(), before, after })
        };
        objects.filter_map(change).collect()
    }

    /// The tables that may have rows that differ.
    pub fn tables(&self) -> Vec<TableDiff> {
        let [before, after] = self.sides.each_ref().map(|side| &side.layout);
        let is_settled = |table: &Table| Arc::ptr_eq(before, after) && !self.dirty.contains(table.root);
        let [old, new] =
            [before, after].map(|layout| layout.tables.iter().filter(|table| !is_settled(table)));
        let kept = new.map(|table| (before.table(&table.name), Some(table)));
        let dropped = old.filter(|table| after.table(&table.name).is_none());
        let pairs = kept.chain(dropped.map(|table| (Some(table), None)));
        let may_differ = |(before, after): &(Option<&Table>, _)| {
            before != after || before.is_some_and(|table| self.dirty.contains(table.root))
        };
        let diff = |(before, after): (Option<&Table>, Option<&Table>)| {
            let renamings = after.and_then(|table| self.renamings.get(&table.name));
            TableDiff::new(before.cloned(), after.cloned(), renamings.map_or(&[], Vec::as_slice))
        };
        pairs.filter(may_differ).map(diff).collect()
    }

    /// Shows `visit` each row of a table that differs, matched by its primary key or else by its rowid.
    pub fn rows(
        &mut self,
        table: &TableDiff,
        visit: impl FnMut(RowChange) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        rows::compare(&mut self.sides, &self.dirty, table, Matching::ByKey, visit)
    }

    /// What to tell the user of a table that holds a virtual table's data.
    pub fn remark(&self, table: &TableDiff) -> Option<String> {
        let (owner, _) = table.name().rsplit_once('_')?;
        let is_virtual =
            |side: &Side| side.layout.schema.find("table", owner).is_some_and(Object::is_virtual_table);
        self.sides
            .iter()
            .any(is_virtual)
            .then(|| format!("this is how the virtual table {owner} stores its data"))
    }
}

impl Side {
    fn open(inspector: Inspector, snapshot: Snapshot, selection: &Selection) -> Result<Self, Error> {
        let mut reader = Reader::open(inspector, snapshot.version)?;
        let (layout, schema_pages) = Self::read_layout(&mut reader, selection)?;
        Ok(Self { snapshot, reader, layout, schema_pages })
    }

    fn read_layout(reader: &mut Reader, selection: &Selection) -> Result<(Arc<Layout>, PageSet), Error> {
        reader.begin_pass(0);
        let layout = Layout::of(Schema::read(reader)?, selection)?;
        Ok((layout, reader.end_pass() | PageSet::from([PageNo::FIRST.0])))
    }
}

impl TableDiff {
    /// Columns are matched by name, but for those that were renamed.
    fn new(before: Option<Table>, after: Option<Table>, renamings: &[Renaming]) -> Self {
        let [old, new] =
            [&before, &after].map(|table| table.iter().flat_map(Table::column_names).collect::<Vec<_>>());
        let find =
            |names: &[&str], name: &str| names.iter().position(|other| other.eq_ignore_ascii_case(name));
        let renamed = |index: usize| renamings.iter().find(|[_, new]| *new == index).map(|[old, _]| *old);
        let mut columns: Vec<_> =
            (0..new.len()).map(|at| [find(&old, new[at]).or_else(|| renamed(at)), Some(at)]).collect();
        let dropped: Vec<_> =
            (0..old.len()).filter(|at| columns.iter().all(|[old, _]| *old != Some(*at))).collect();
        columns.extend(dropped.into_iter().map(|at| [Some(at), None]));
        Self { before, after, columns }
    }

    /// Its name.
    pub fn name(&self) -> &str {
        self.latest().name()
    }

    /// The table in the second version if it is there, and else in the first.
    pub fn latest(&self) -> &Table {
        self.after.as_ref().or(self.before.as_ref()).expect("it is in one version at least")
    }

    /// The columns of both versions.
    pub fn column_names(&self) -> Vec<&str> {
        let name =
            |places: &[Option<usize>; 2]| [1, 0].into_iter().find_map(|side| self.column(side, places));
        self.columns.iter().filter_map(name).map(|column| column.name.as_str()).collect()
    }

    /// For each of those, its value before and after, where both the row and the column exist.
    pub fn cells<'a>(&self, change: &'a RowChange) -> impl Iterator<Item = [Option<&'a Datum>; 2]> {
        let rows = [change.before.as_ref(), change.after.as_ref()];
        self.columns.iter().map(move |places| [0, 1].map(|side| Some(&rows[side]?.values[places[side]?])))
    }

    /// The names and the values of a changed row's key.
    pub fn key(&self, change: &RowChange) -> (Vec<&str>, Vec<Datum>) {
        let sides = self
            .after
            .as_ref()
            .zip(change.after.as_ref())
            .or(self.before.as_ref().zip(change.before.as_ref()));
        let (table, row) = sides.expect("the row is in one version at least");
        (table.key_names(), table.key_of(row))
    }

    /// Each column of the second version, with the one of the first whose values it has, or else with its default.
    pub fn column_origins(&self) -> impl Iterator<Item = (&str, Result<&str, &Datum>)> {
        self.columns.iter().filter_map(|places| {
            let new = self.column(1, places)?;
            Some((new.name.as_str(), self.column(0, places).map(|old| old.name.as_str()).ok_or(&new.default)))
        })
    }

    /// Itself, unless its primary key has other columns or another order than it had. Then it is one table that goes, and one that comes.
    pub fn by_key(self) -> Vec<Self> {
        let (Some(before), Some(after)) = (&self.before, &self.after) else { return vec![self] };
        let is_kept = |(old, new): (&KeyColumn, &KeyColumn)| {
            old.sort == new.sort && self.columns.contains(&[Some(old.column), Some(new.column)])
        };
        if (before.key.len(), before.rowid_name()) == (after.key.len(), after.rowid_name())
            && before.key.iter().zip(&after.key).all(is_kept)
        {
            return vec![self];
        }
        vec![Self::new(self.before, None, &[]), Self::new(None, self.after, &[])]
    }

    fn column(&self, side: usize, places: &[Option<usize>; 2]) -> Option<&Column> {
        Some(&[&self.before, &self.after][side].as_ref()?.columns[places[side]?])
    }
}

impl RowChange {
    /// `insert`, `delete` or `update`.
    pub fn verb(&self) -> &'static str {
        match (&self.before, &self.after) {
            (None, _) => "insert",
            (_, None) => "delete",
            _ => "update",
        }
    }
}
