//! What may be copied into a script for the `sqlite3` shell.
//!
//! Whoever can write to a database chooses every byte of its values, names and schema text. So stored text goes into
//! a script in one of two ways: as a quoted value, or as a statement that SQLite has been seen to take for exactly
//! that object's definition.

use pagefold_format::words::is_printable;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection};

use crate::Table;
use crate::schema::Object;

/// Whether a terminal shows this text as it is, and the shell passes it on to SQLite as it is.
///
/// The shell drops a carriage return, and has a meaning of its own for a line that starts with `.`, `#`, `/` or the
/// word `go`. No such line is let through, even in quotes, so nothing rests on how the shell follows those.
pub(crate) fn is_verbatim(text: &str) -> bool {
    let is_for_shell = |line: &str| {
        let first_word = line.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').next();
        line.starts_with(['.', '#', '/']) || first_word.is_some_and(|word| word.eq_ignore_ascii_case("go"))
    };
    text.chars().all(|c| is_printable(c) || matches!(c, '\n' | '\t'))
        && !text.lines().skip(1).map(str::trim_start).any(is_for_shell)
}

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

/// An object's text, if it begins as SQLite would have begun it. A table's must also load as a definition, which
/// `CREATE TABLE … AS` does not: that would run a query.
fn creation(object: &Object) -> Option<&str> {
    let starts: &[_] = match &*object.kind {
        "table" if object.is_stored_table() && Table::define(object, |_| None).is_ok() => &["CREATE TABLE "],
        "index" => &["CREATE INDEX ", "CREATE UNIQUE INDEX "],
        "view" => &["CREATE VIEW "],
        "trigger" => &["CREATE TRIGGER "],
        _ => &[],
    };
    object.sql.as_deref().filter(|sql| starts.iter().any(|start| sql.starts_with(start)))
}

/// Runs the first statement of some text. The others are not even prepared, which is enough to run some pragmas.
pub(super) fn run_first(db: &Connection, sql: &str) -> rusqlite::Result<()> {
    Batch::new(db, sql).next()?.map_or(Ok(()), |mut statement| statement.execute([]).map(drop))
}
