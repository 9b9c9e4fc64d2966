//! The rows and the schema that differ between two versions.
//!
//! The history says which pages changed. `dirty` finds the paths from their trees' roots down to them, and `rows`
//! compares the two versions of a tree, leaving out every subtree that has no such path in it.

mod dirty;
mod quoting;
mod renaming;
mod rows;
mod script;

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use pagefold_client::{At, Inspector, Snapshot};
use pagefold_format::search::Datum;

use self::dirty::Dirty;
use self::renaming::Renaming;
use self::rows::Matching;
use crate::object::Object;
use crate::reader::Reader;
use crate::schema::Schema;
use crate::table::Column;
use crate::{Error, Row, Table};

/// Two versions of a database, ready to be compared. The first may be the later one.
pub struct Diff {
    sides: [Side; 2],
    /// If this is set, all that does not belong to the table of this name is ignored.
    only: Option<String>,
    dirty: Dirty,
    /// By the names that their tables have in the second version.
    renamings: HashMap<String, Vec<Renaming>>,
}

struct Side {
    snapshot: Snapshot,
    reader: Reader,
    schema: Schema,
    tables: Vec<Table>,
    /// Their indexes, by their names in lower case.
    places: HashMap<String, usize>,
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
        let [before, after] = &diff.sides;
        for new in &after.tables {
            if let Some(old) = before.table(&new.name).filter(|old| old.sql != new.sql) {
                let ends = [(before.snapshot.version, old), (after.snapshot.version, new)];
                diff.renamings.insert(new.name.clone(), renaming::find(&after.reader.inspector, ends));
            }
        }
        Ok(diff)
    }

    /// The same, but with no column counted as renamed.
    fn of_pages(mut inspector: Inspector, from: At, to: At, only: Option<&str>) -> Result<Self, Error> {
        let mut other = inspector.duplicate();
        let (first, second) = (inspector.locate(from)?, other.locate(to)?);
        let mut sides = [Side::open(inspector, first, only)?, Side::open(other, second, only)?];
        if let Some(name) = only.filter(|_| sides.iter().all(|side| side.tables.is_empty())) {
            let unknown =
                || format!("there is no table named {name} at either time; {}", sides[1].schema.suggestion());
            let explanation = sides.iter().rev().find_map(|side| side.schema.explain(name));
            return Err(Error::Unanswerable(explanation.unwrap_or_else(unknown)));
        }
        let dirty = Dirty::find(&mut sides)?;
        sides.iter_mut().for_each(|side| side.reader.begin_pass(0));
        Ok(Self { sides, only: only.map(String::from), dirty, renamings: HashMap::new() })
    }

    /// The two versions.
    pub fn snapshots(&self) -> [Snapshot; 2] {
        self.sides.each_ref().map(|side| side.snapshot)
    }

    /// What differs in the schema.
    pub fn schema_changes(&self) -> Vec<SchemaChange> {
        let mut seen = HashSet::new();
        let objects = self.objects(1).chain(self.objects(0));
        let objects = objects.filter(|object| seen.insert((&object.kind, object.name.to_ascii_lowercase())));
        let change = |Object { kind, name, .. }: &Object| {
            let [before, after] = self.sides.each_ref().map(|side| side.schema.find(kind, name)?.sql.clone());
            (before != after).then(|| SchemaChange { kind: kind.clone(), name: name.clone(), before, after })
        };
        objects.filter_map(change).collect()
    }

    /// The tables that may have rows that differ.
    pub fn tables(&self) -> Vec<TableDiff> {
        let [before, after] = &self.sides;
        let kept = after.tables.iter().map(|table| (before.table(&table.name), Some(table)));
        let dropped = before.tables.iter().filter(|table| after.table(&table.name).is_none());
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
        let is_virtual = |side: &Side| side.schema.find("table", owner).is_some_and(Object::is_virtual_table);
        self.sides
            .iter()
            .any(is_virtual)
            .then(|| format!("this is how the virtual table {owner} stores its data"))
    }

    fn objects(&self, side: usize) -> impl Iterator<Item = &Object> {
        self.sides[side]
            .schema
            .objects
            .iter()
            .filter(|object| self.only.as_ref().is_none_or(|only| object.belongs_to(only)))
    }
}

impl Side {
    fn open(inspector: Inspector, snapshot: Snapshot, only: Option<&str>) -> Result<Self, Error> {
        let mut reader = Reader::open(inspector, snapshot.version)?;
        let schema = Schema::read(&mut reader)?;
        let wanted = schema.tables().filter(|object| only.is_none_or(|only| object.belongs_to(only)));
        let (mut tables, mut places) = (Vec::new(), HashMap::new());
        for name in wanted.map(|object| object.name.to_ascii_lowercase()) {
            // Of several with one name, SQLite takes the first.
            if !places.contains_key(&name)
                && let Some(table) = schema.table(&name)?
            {
                places.insert(name, tables.len());
                tables.push(table);
            }
        }
        Ok(Self { snapshot, reader, schema, tables, places })
    }

    fn table(&self, name: &str) -> Option<&Table> {
        self.places.get(&name.to_ascii_lowercase()).map(|at| &self.tables[*at])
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
