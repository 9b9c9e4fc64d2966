//! What may be copied into a script for the `sqlite3` shell.
//!
//! Whoever can write to a database chooses every byte of its values, names and schema text. So stored text goes into
//! a script in one of two ways: as a quoted value, or as a statement that SQLite has been seen to take for exactly
//! that object's definition.

use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection};

use crate::Table;
use crate::object::Object;
use crate::value::is_verbatim;

/// Whether running an object's text makes that object, to the letter, and does nothing else. It is tried in an empty
/// database in memory, after its `parent`, which is the table or view of an index or a trigger.
pub(super) fn is_own_definition(object: &Object, parent: Option<&Object>) -> bool {
    let attempt = || {
        let (db, sql) =
            (Connection::open_in_memory().ok()?, creation(object).filter(|sql| is_verbatim(sql))?);
        if let Some(parent) = parent {
            run_first(&db, creation(parent)?).ok()?;
        }
        let script = format!("{sql};\nSELECT 1");
        let mut statements = Batch::new(&db, &script);
        statements.next().ok()??.execute([]).ok()?;
        let query = "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ? AND tbl_name = ?";
        let stored =
            db.query_row(query, [&object.kind, &object.name, &object.table], |row| row.get::<_, String>(0));
        // An open comment at its end would swallow the next statement.
        Some(stored.ok()? == sql && statements.next().ok()?.is_some())
    };
    attempt() == Some(true)
}

/// Whether an object's row of the schema says what its text does, as in every row that SQLite writes.
///
/// SQLite also loads rows that agree more loosely. But its `DROP` leaves such a row behind, so that a trigger can come
/// back while a script runs, and a name can mean another table to the script than to SQLite.
pub(super) fn is_as_sqlite_writes(object: &Object) -> bool {
    let Object { kind, name, table, sql, is_exact, .. } = object;
    let Some(sql) = sql.as_deref().filter(|_| kind != "pragma") else {
        return *is_exact && matches!(&**kind, "index" | "pragma");
    };
    let starts: &[_] = match &**kind {
        "table" if object.is_stored_table() => &["CREATE TABLE "],
        "table" => &["CREATE VIRTUAL TABLE "],
        "index" => &["CREATE INDEX ", "CREATE UNIQUE INDEX "],
        "view" => &["CREATE VIEW "],
        _ => &["CREATE TRIGGER "],
    };
    let names_itself = |rest: &str| {
        let is_in_word = |c: char| c.is_ascii_alphanumeric() || matches!(c, '_' | '$') || !c.is_ascii();
        let word = rest.split(|c| !is_in_word(c)).next().unwrap_or_default();
        let quoted = ["\"", "'", "`"].map(|it| format!("{it}{}{it}", name.replace(it, &it.repeat(2))));
        (word == name && !word.is_empty() && !word.eq_ignore_ascii_case("if"))
            || quoted.into_iter().chain([format!("[{name}]")]).any(|it| rest.starts_with(&it))
    };
    *is_exact
        && (table == name || matches!(&**kind, "index" | "trigger"))
        && starts.iter().filter_map(|start| sql.strip_prefix(start)).any(names_itself)
}

/// An object's text, if it may be tried. A table's must load as a definition, which `CREATE TABLE … AS` does not: that
/// would run a query.
fn creation(object: &Object) -> Option<&str> {
    let is_definition =
        object.kind != "table" || (object.is_stored_table() && Table::define(object, |_| None).is_ok());
    object.sql.as_deref().filter(|_| is_as_sqlite_writes(object) && is_definition)
}

/// Runs the first statement of some text. The others are not even prepared, which is enough to run some pragmas.
pub(super) fn run_first(db: &Connection, sql: &str) -> rusqlite::Result<()> {
    Batch::new(db, sql).next()?.map_or(Ok(()), |mut statement| statement.execute([]).map(drop))
}
