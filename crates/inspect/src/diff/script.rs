//! SQL that turns a copy of one version into the other.
//!
//! Rows are written with `INSERT OR REPLACE`, in any order. Only constraints that both versions have are in force
//! meanwhile, so a row that is pushed out by one is a row that the script replaces or deletes anyway.
//!
//! The script runs none of the database's own code that could reach outside it. Triggers are dropped first, checks are
//! off, no default is used, and SQLite allows only deterministic functions in an index or a generated column.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::ControlFlow;

use pagefold_format::collation::{Collation, Encoding};
use pagefold_format::search::Datum;

use super::quoting::{is_as_sqlite_writes, is_own_definition, run_first};
use super::rows::{self, Matching};
use super::{Diff, RowChange, TableDiff};
use crate::object::{Object, Objects};
use crate::table::{Storage, scratch};
use crate::value::{identifier, is_verbatim, literal};
use crate::{Error, Row, Table};

/// How much of tables' definitions is run, to try their indexes and triggers on. The rest of those are written as values.
const MOST_TRIED_BYTES: usize = 64 << 20;
/// The search for added columns is quadratic. Beyond these, the table is made anew.
const LONGEST_ALTERED: usize = 64 << 10;
const MOST_PLACES: usize = 8;
const MOST_COMMAS: usize = 256;

impl Diff {
    /// Writes that SQL, as one transaction. Rowids are kept too.
    pub fn write_script(&mut self, out: &mut dyn Write) -> Result<(), Error> {
        let mut objects = self.sides.iter().flat_map(|side| side.layout.schema.objects.iter());
        if let Some(Object { kind, name, .. }) = objects.find(|object| !is_as_sqlite_writes(object)) {
            return Err(Error::Unanswerable(format!(
                "the schema's row for the {kind} {name:?} has been edited by hand, so no script would be safe to \
                 run; use --json instead"
            )));
        }
        if self.sides.iter().any(|side| side.layout.schema.objects.has_twins()) {
            return Err(Error::Unanswerable(
                "the schema has been edited by hand to have a name twice, so no script would be safe to run; use \
                 --json instead"
                    .into(),
            ));
        }
        let [before, after] = [0, 1].map(|side| self.sides[side].layout.objects().cloned().collect());
        let encoding = self.sides[1].reader.encoding();
        let mut script = Script {
            out,
            before,
            after,
            encoding,
            disturbed: BTreeSet::new(),
            rebuilt: BTreeSet::new(),
            has_dropped: false,
            tried_bytes: 0,
        };
        script.say("PRAGMA foreign_keys = OFF;\nPRAGMA ignore_check_constraints = ON")?;
        if self.sides[0].reader.header().is_none() && encoding != Encoding::Utf8 {
            script.say(if encoding == Encoding::Utf16Le {
                "PRAGMA encoding = 'UTF-16le'"
            } else {
                "PRAGMA encoding = 'UTF-16be'"
            })?;
        }
        script.say("BEGIN")?;
        script.drop_what_is_gone()?;
        script.make_tables()?;
        let tables = self.tables();
        for table in tables.iter().filter(|table| !is_internal(table.name())) {
            self.write_rows(table, &mut script)?;
        }
        script.make_the_rest()?;
        for table in self.sides[1].layout.tables.clone().into_iter().filter(|table| is_internal(&table.name))
        {
            if script.may_have_changed(&table.name) || tables.iter().any(|other| other.name() == table.name) {
                script.say(&format!("DELETE FROM {}", table.name))?;
                self.write_rows(&TableDiff::new(None, Some(table), &[]), &mut script)?;
            }
        }
        script.say("COMMIT;\nPRAGMA ignore_check_constraints = OFF")
    }

    fn write_rows(&mut self, table: &TableDiff, script: &mut Script) -> Result<(), Error> {
        let Some(after) = &table.after else { return Ok(()) };
        let whole = script.is_rebuilt(&after.name).then(|| TableDiff::new(None, Some(after.clone()), &[]));
        rows::compare(
            &mut self.sides,
            &self.dirty,
            whole.as_ref().unwrap_or(table),
            Matching::ByRowid,
            |change| script.write_row(after, change).map(ControlFlow::Continue),
        )
    }
}

struct Script<'a> {
    out: &'a mut dyn Write,
    before: Objects,
    after: Objects,
    encoding: Encoding,
    /// In lower case, the tables and views whose triggers have been dropped, to be made again at the end.
    disturbed: BTreeSet<String>,
    /// And those that are made anew, with all that belongs to them.
    rebuilt: BTreeSet<String>,
    has_dropped: bool,
    tried_bytes: usize,
}

impl Script<'_> {
    /// Values and definitions have other forms for text that is not verbatim. SQL has none for a name.
    fn say(&mut self, sql: &str) -> Result<(), Error> {
        if !is_verbatim(sql) {
            let start: String = sql.chars().take(100).collect();
            return Err(Error::Unanswerable(format!(
                "a name in {start:?} cannot be given to the shell safely; use --json instead"
            )));
        }
        Ok(writeln!(self.out, "{sql};")?)
    }

    fn quote(&self, text: &str) -> String {
        literal(&Datum::Text(text.into()), self.encoding)
    }

    /// Makes an object of the second version, by running its text if that is safe.
    fn create(&mut self, object: &Object) -> Result<(), Error> {
        let parent = ["table", "view"].into_iter().find_map(|kind| self.after.find(kind, &object.table));
        let parent = parent.filter(|_| matches!(&*object.kind, "index" | "trigger"));
        self.tried_bytes += parent.and_then(|it| it.sql.as_ref()).map_or(0, String::len);
        let may_try = parent.is_none() || self.tried_bytes <= MOST_TRIED_BYTES;
        match &object.sql {
            Some(sql) if object.kind == "pragma" || (may_try && is_own_definition(object, parent)) => {
                self.say(sql)
            }
            _ => self.insert_into_schema(object),
        }
    }

    /// Writes an object's text into the schema as a value, which SQLite loads as it would from the second version.
    /// Each tree that it needs is taken over from an empty table. A virtual table is made so too, since its module
    /// would make its shadow tables, which are there already.
    fn insert_into_schema(&mut self, object: &Object) -> Result<(), Error> {
        let members = object.is_stored_table().then(|| self.after.belonging_to(&object.name));
        let implied = members.into_iter().flatten().filter(|it| it.sql.is_none());
        let rows: Vec<_> = [object].into_iter().chain(implied).cloned().collect();
        let mut edits = Vec::new();
        for (number, row) in rows.iter().enumerate() {
            let [kind, name, table] = [&row.kind, &row.name, &row.table].map(|text| self.quote(text));
            let sql = row.sql.as_ref().map_or("NULL".into(), |sql| self.quote(sql));
            let layout = match &*row.kind {
                "table"
                    if row.root.is_some()
                        && Table::define(row, |_| None)?.storage != Storage::WithoutRowid =>
                {
                    "(a)"
                }
                "table" | "index" if row.root.is_some() => "(a PRIMARY KEY) WITHOUT ROWID",
                _ => {
                    edits.push(format!(
                        "INSERT INTO sqlite_schema VALUES ({kind}, {name}, {table}, 0, {sql})"
                    ));
                    continue;
                }
            };
            self.say(&format!("CREATE TABLE \"pagefold makes tree {number}\"{layout}"))?;
            edits.push(format!(
                "UPDATE sqlite_schema SET type = {kind}, name = {name}, tbl_name = {table}, sql = {sql} \
                 WHERE name = 'pagefold makes tree {number}'"
            ));
        }
        self.edit_schema(&edits.join(";\n"))?;
        if object.kind == "index" {
            self.say(&format!("REINDEX main.{}", identifier(&object.name)))?;
        }
        Ok(())
    }

    fn is_rebuilt(&self, name: &str) -> bool {
        self.rebuilt.contains(&name.to_ascii_lowercase())
    }

    /// SQLite changes its own tables as the script runs.
    fn may_have_changed(&self, internal: &str) -> bool {
        let counts = |object: &Object| {
            let is_disturbed = self.disturbed.contains(&object.name.to_ascii_lowercase());
            is_disturbed
                && object.sql.as_ref().is_some_and(|sql| sql.to_ascii_uppercase().contains("AUTOINCREMENT"))
        };
        self.has_dropped || (internal == "sqlite_sequence" && self.after.iter().any(counts))
    }

    /// Drops a table's triggers, which must not fire, and whose order matters.
    fn disturb(&mut self, table: &str) -> Result<(), Error> {
        if self.disturbed.insert(table.to_ascii_lowercase()) {
            let triggers = self.before.belonging_to(table).filter(|object| object.kind == "trigger");
            for name in triggers.map(|trigger| identifier(&trigger.name)).collect::<Vec<_>>() {
                self.say(&format!("DROP TRIGGER {name}"))?;
            }
        }
        Ok(())
    }

    fn drop_what_is_gone(&mut self) -> Result<(), Error> {
        let gone = lacking(&self.before, &self.after);
        for trigger in
            gone.iter().chain(lacking(&self.after, &self.before).iter()).filter(|it| it.kind == "trigger")
        {
            self.disturb(&trigger.table)?;
        }
        // A virtual table goes first, or SQLite would guard its shadow tables.
        for object in gone.iter().filter(|object| object.is_virtual_table()) {
            self.edit_schema(&format!(
                "DELETE FROM sqlite_schema WHERE type LIKE 'table' AND CAST(name AS TEXT) = {}",
                self.quote(&object.name)
            ))?;
        }
        for object in gone.iter().filter(|object| !object.is_virtual_table()) {
            let (kind, name) = (&*object.kind, identifier(&object.name));
            let successor = counterpart(object, &self.after);
            match kind {
                "pragma" if successor.is_none() => self.say(&format!("PRAGMA {} = 0", object.name))?,
                "table" if object.name == "sqlite_sequence" => self.say("DELETE FROM sqlite_sequence")?,
                "table" if successor.is_some_and(|after| added_columns(object, after).is_some()) => {}
                "table" | "view" | "index" => {
                    if kind != "index" {
                        self.disturb(&object.name)?;
                    }
                    self.has_dropped = true;
                    self.say(&format!("DROP {} IF EXISTS {name}", kind.to_ascii_uppercase()))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn make_tables(&mut self) -> Result<(), Error> {
        for object in lacking(&self.after, &self.before).iter().filter(|object| object.is_stored_table()) {
            let name = identifier(&object.name);
            if let Some(columns) =
                counterpart(object, &self.before).and_then(|before| added_columns(before, object))
            {
                columns
                    .iter()
                    .try_for_each(|column| self.say(&format!("ALTER TABLE {name} ADD COLUMN {column}")))?;
                continue;
            }
            self.rebuilt.insert(object.name.to_ascii_lowercase());
            match &*object.name {
                "sqlite_sequence" => self.say(
                    "CREATE TABLE \"pagefold makes sqlite_sequence\"(id INTEGER PRIMARY KEY AUTOINCREMENT);\n\
                     DROP TABLE \"pagefold makes sqlite_sequence\"",
                )?,
                _ => self.create(object)?,
            }
        }
        Ok(())
    }

    fn make_the_rest(&mut self) -> Result<(), Error> {
        let new = lacking(&self.after, &self.before);
        for kind in ["table", "index", "view", "trigger", "pragma"] {
            for object in self.after.clone().iter().filter(|it| it.kind == kind && !it.is_stored_table()) {
                let is_new = counterpart(object, &new).is_some();
                let is_due = match kind {
                    "trigger" => self.disturbed.contains(&object.table.to_ascii_lowercase()),
                    _ => is_new || self.is_rebuilt(&object.table),
                };
                if is_due && object.sql.is_some() {
                    self.create(object)?;
                }
            }
        }
        Ok(())
    }

    fn edit_schema(&mut self, sql: &str) -> Result<(), Error> {
        self.say(&format!("PRAGMA writable_schema = ON;\n{sql};\nPRAGMA writable_schema = RESET"))
    }

    fn write_row(&mut self, table: &Table, change: RowChange) -> Result<(), Error> {
        self.disturb(&table.name)?;
        let name = identifier(&table.name);
        let Some(row) = change.after else {
            let condition =
                self.condition(table, &change.before.expect("the row is in one version at least"))?;
            return self.say(&format!("DELETE FROM {name} WHERE {condition}"));
        };
        let (mut names, mut values) = (Vec::new(), Vec::new());
        if let Some(rowid) = row.rowid.filter(|_| table.storage != Storage::Rowid || table.key.is_empty()) {
            names.push(rowid_name(table)?);
            values.push(rowid.to_string());
        }
        for (column, value) in
            table.columns.iter().zip(&row.values).filter(|(column, _)| !column.is_generated)
        {
            // `OR REPLACE` would compute the default, which may call any function that the shell has.
            if column.is_not_null && *value == Datum::Null {
                return Err(Error::Unanswerable(format!(
                    "{name} has a null in a column that is NOT NULL, which no SQL can write; use --json instead"
                )));
            }
            names.push(identifier(&column.name));
            values.push(literal(value, self.encoding));
        }
        self.say(&format!(
            "INSERT OR REPLACE INTO {name}({}) VALUES ({})",
            names.join(", "),
            values.join(", ")
        ))
    }

    /// What is true of this row and of no other.
    fn condition(&self, table: &Table, row: &Row) -> Result<String, Error> {
        if let Some(rowid) = row.rowid {
            return Ok(format!("{} = {rowid}", rowid_name(table)?));
        }
        let has_collations = table.sql.to_ascii_uppercase().contains("COLLATE");
        let terms = table.key.iter().map(|key| {
            let collation = match key.sort.unwrap_or_default().collation {
                _ if !has_collations => "",
                Collation::Binary => " COLLATE BINARY",
                Collation::NoCase => " COLLATE NOCASE",
                Collation::RTrim => " COLLATE RTRIM",
            };
            let (name, value) = (&table.columns[key.column].name, &row.values[key.column]);
            format!("{} = {}{collation}", identifier(name), literal(value, self.encoding))
        });
        Ok(terms.collect::<Vec<_>>().join(" AND "))
    }
}

fn is_internal(name: &str) -> bool {
    ["sqlite_sequence", "sqlite_stat1", "sqlite_stat2", "sqlite_stat3", "sqlite_stat4"].contains(&name)
}

fn rowid_name(table: &Table) -> Result<String, Error> {
    if let (Storage::Rowid, [key]) = (table.storage, &table.key[..]) {
        return Ok(identifier(&table.columns[key.column].name));
    }
    let hidden = || {
        Error::Unanswerable(format!(
            "the columns of {} hide its rowids, so SQL cannot name its rows",
            table.name
        ))
    };
    table.rowid_alias().map(String::from).ok_or_else(hidden)
}

fn counterpart<'a>(object: &Object, others: &'a Objects) -> Option<&'a Object> {
    others.find(&object.kind, &object.name).filter(|other| other.name == object.name && other.sql.is_some())
}

/// Those of `objects` that `others` do not have with the same SQL.
fn lacking(objects: &[Object], others: &Objects) -> Objects {
    let is_lacking =
        |object: &&Object| counterpart(object, others).map(|other| &other.sql) != Some(&object.sql);
    objects.iter().filter(|object| object.sql.is_some()).filter(is_lacking).cloned().collect()
}

/// The definitions of the columns that `ALTER TABLE` must add to turn one table into the other, if it can.
/// Each is tried on an empty copy, whose SQL must end up the same to the letter.
fn added_columns(before: &Object, after: &Object) -> Option<Vec<String>> {
    let (old, new) = (before.sql.as_deref()?, after.sql.as_deref().filter(|it| it.len() <= LONGEST_ALTERED)?);
    let length =
        new.len().checked_sub(old.len()).filter(|_| before.is_stored_table() && after.is_stored_table())?;
    let mut places = new
        .rmatch_indices(", ")
        .map(|(at, _)| at)
        .filter(|at| new.get(..*at) == old.get(..*at) && new.get(at + length..) == old.get(*at..))
        .take(MOST_PLACES);
    places.find_map(|at| {
        let is_inert =
            |text: &&str| is_verbatim(text) && !["--", "/*", ";"].iter().any(|it| text.contains(it));
        let (added, db) = (new.get(at + 2..at + length).filter(is_inert)?, scratch(&before.name, old).ok()?);
        let (mut columns, mut column) = (Vec::new(), String::new());
        // A comma may also be inside a definition. Then SQLite refuses the part before it.
        for part in added.splitn(MOST_COMMAS, ", ") {
            column += part;
            match run_first(&db, &format!("ALTER TABLE {} ADD COLUMN {column}", identifier(&before.name))) {
                Ok(()) => columns.push(std::mem::take(&mut column)),
                Err(_) => column += ", ",
            }
        }
        let made: String = db.query_row("SELECT sql FROM sqlite_schema", [], |row| row.get(0)).ok()?;
        // SQLite takes some columns only while the table is empty.
        let table = Table::define(after, |_| None).ok()?;
        let added = table.columns.iter().skip(Table::define(before, |_| None).ok()?.columns.len());
        let mut needs_empty_table = added.zip(&columns).map(|(column, sql)| {
            let sql = sql.to_ascii_uppercase();
            let has_constraint = ["NOT NULL", "DEFAULT"].iter().any(|word| sql.contains(word))
                && !sql.contains("DEFAULT NULL");
            column.is_generated || (has_constraint && column.default == Datum::Null)
        });
        (made == new && !needs_empty_table.any(|needs| needs)).then_some(columns)
    })
}
