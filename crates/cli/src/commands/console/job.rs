//! What the page asks that reads a database's rows or its schema. Each answer is cut to a size that a browser can show.

use std::borrow::Cow;
use std::ops::ControlFlow;

use anyhow::ensure;
use pagefold_client::{At, Name};
use pagefold_format::Version;
use pagefold_format::search::Datum;
use pagefold_inspect::{Blame, Diff, blame, value};
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::questions::{Question, ensure_same};
use crate::commands::{blame as blame_command, diff as diff_command};
use crate::options::{admin, parse_moment};
use crate::read_only;

const MOST_ROWS: usize = 500;
/// When several tables are compared, each gets this many rows.
const ROWS_OF_EACH_TABLE: usize = 100;
const MOST_CHANGES: usize = 200;
const MOST_CELLS: usize = 20_000;
const VALUE_LENGTH: usize = 400;
/// Longer values are also sent whole, until they come to this.
const MOST_WHOLE_BYTES: usize = 8 << 20;
const MOST_SAVED_BYTES: usize = 128 << 20;
const SQLITE_MEMORY_BYTES: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
#[serde(tag = "run", rename_all = "snake_case")]
pub enum Job {
    Query {
        database: Name,
        version: Version,
        sql: String,
    },
    /// The same, with a header, every row, and whole values, for saving.
    AllRows {
        database: Name,
        id: Option<String>,
        version: Version,
        sql: String,
    },
    Diff {
        database: Name,
        from: String,
        to: Version,
        table: Option<String>,
    },
    Blame {
        database: Name,
        table: String,
        key: Vec<String>,
        until: Option<Version>,
    },
    Hot {
        database: Name,
    },
}

impl Job {
    pub fn database(&self) -> &Name {
        let (Self::Query { database, .. }
        | Self::AllRows { database, .. }
        | Self::Diff { database, .. }
        | Self::Blame { database, .. }
        | Self::Hot { database }) = self;
        database
    }

    pub fn run(self) -> anyhow::Result<Value> {
        let inspect = || anyhow::Ok(admin()?.inspect(self.database().as_str())?);
        match &self {
            Self::Query { database, version, sql } => query(&open(database, *version)?, sql),
            Self::AllRows { database, id, version, sql } => {
                ensure_same(&inspect()?, id.as_deref())?;
                all_rows(&open(database, *version)?, sql)
            }
            Self::Diff { from, to, table, .. } => {
                let diff = Diff::open(inspect()?, parse_moment(from)?, At::Version(*to), table.as_deref())?;
                differences(diff, if table.is_some() { MOST_ROWS } else { ROWS_OF_EACH_TABLE })
            }
            Self::Blame { table, key, until, .. } => Ok(changes(blame(
                inspect()?,
                table,
                key,
                until.map_or(At::Latest, At::Version),
                MOST_CHANGES + 1,
            )?)),
            Self::Hot { database } => Question::Hot { database: database.clone() }.answer(&admin()?),
        }
    }
}

fn open(database: &Name, version: Version) -> anyhow::Result<Connection> {
    let limits = format!("PRAGMA hard_heap_limit = {SQLITE_MEMORY_BYTES}; PRAGMA temp_store = MEMORY");
    let db = read_only::open_with(database, At::Version(version), &limits)?;
    // The page's filter. SQLite would write some values in another way, and knows the case of ASCII only.
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    db.create_scalar_function("pagefold_shows", 2, flags, |call| {
        let [shown, sought] =
            [0, 1].map(|at| value::text(&legible(&value::datum(call.get_raw(at)))).to_uppercase());
        Ok(shown.contains(&sought))
    })?;
    Ok(db)
}

fn query(db: &Connection, sql: &str) -> anyhow::Result<Value> {
    let mut statement = read_only::prepare(db, sql)?;
    let columns: Vec<_> = statement.column_names().map(String::from).collect();
    let most = MOST_ROWS.min(MOST_CELLS / columns.len());
    let mut cells = Cells::default();
    let read = |row: &rusqlite::Row| -> rusqlite::Result<Value> {
        (0..columns.len()).map(|at| Ok(cells.one(&value::datum(row.get_ref(at)?), None))).collect()
    };
    let rows = statement.query_map([], read)?.take(most + 1).collect::<Result<Vec<_>, _>>();
    // Its cause would only say the same again.
    let mut rows = rows.map_err(|error| anyhow::anyhow!("{error}"))?;
    let has_more = rows.len() > most;
    rows.truncate(most);
    Ok(json!({"columns": columns, "rows": rows, "has_more": has_more, "most": most}))
}

fn all_rows(db: &Connection, sql: &str) -> anyhow::Result<Value> {
    let mut statement = read_only::prepare(db, sql)?;
    let header = Value::from_iter(statement.column_names().map(|name| json!(["text", name])));
    let (mut lines, mut bytes, mut rows) = (vec![header], 0, statement.query([])?);
    while let Some(row) = rows.next()? {
        let cells = (0..row.as_ref().column_count()).map(|at| {
            let value = value::datum(row.get_ref_unwrap(at));
            let text = value::text(&legible(&value));
            bytes += size_of::<Value>() + text.len();
            json!([kind(&value), text])
        });
        lines.push(cells.collect());
        ensure!(bytes <= MOST_SAVED_BYTES, "that is too much to save here; use `pagefold query --csv`");
    }
    Ok(lines.into())
}

fn differences(mut diff: Diff, most_rows: usize) -> anyhow::Result<Value> {
    let (mut tables, mut room, mut cells) = (Vec::new(), MOST_CELLS, Cells::default());
    for table in diff.tables() {
        let (columns, mut rows, mut has_more) = (table.column_names(), Vec::new(), false);
        diff.rows(&table, |change| {
            has_more = rows.len() == most_rows || room < columns.len();
            if has_more {
                return Ok(ControlFlow::Break(()));
            }
            room -= columns.len();
            let cells: Value = table.cells(&change).map(|[old, new]| cells.pair(old, new)).collect();
            let rowid = change.after.as_ref().or(change.before.as_ref()).and_then(|row| row.rowid);
            let key = value::row_key(&table.key(&change).1, rowid);
            rows.push(json!({"change": change.verb(), "key": key, "cells": cells}));
            Ok(ControlFlow::Continue(()))
        })?;
        if has_more || !rows.is_empty() {
            tables.push(json!({
                "name": table.name(),
                "remark": diff.remark(&table),
                "is_keyless": table.latest().is_keyless(),
                "columns": columns,
                "rows": rows,
                "has_more": has_more,
            }));
        }
    }
    let [from, to] = diff.snapshots().map(diff_command::moment);
    Ok(json!({"from": from, "to": to, "schema": diff_command::schema(&diff), "tables": tables}))
}

fn changes(Blame { changes, has_text_twin, unsearched, .. }: Blame) -> Value {
    let mut columns = Vec::new();
    for name in changes.iter().flat_map(|change| &change.row).flat_map(|(table, _)| table.column_names()) {
        if !columns.contains(&name) {
            columns.push(name);
        }
    }
    let shown = changes.len().min(MOST_CHANGES).min(MOST_CELLS / columns.len().max(1));
    let mut cells = Cells::default();
    let entries = changes[..shown].iter().enumerate().map(|(index, change)| {
        let before = changes.get(index + 1).filter(|before| before.row.is_some());
        let mut entry = blame_command::origin(change);
        entry["change"] = json!(match (before, &change.row) {
            _ if change.is_oldest => "oldest",
            (_, None) => "delete",
            (None, _) => "insert",
            _ => "update",
        });
        entry["follows_gap"] = change.follows_gap.into();
        entry["cells"] = columns
            .iter()
            .map(|name| cells.pair(before.and_then(|it| it.value(name)), change.value(name)))
            .collect();
        entry
    });
    let next = changes.get(shown).map(|it| it.commit.entry.version);
    json!({
        "entries": Value::from_iter(entries),
        "columns": columns,
        "next": next,
        "has_text_twin": has_text_twin,
        "unsearched": unsearched.filter(|_| next.is_none()).map(|(version, key)| json!({"version": version, "key": key})),
    })
}

/// Makes the cells of one answer.
#[derive(Default)]
struct Cells {
    whole_bytes: usize,
}

impl Cells {
    /// A cell before and after. Either is left out if it does not exist, and the first also if they are equal.
    fn pair(&mut self, old: Option<&Datum>, new: Option<&Datum>) -> Value {
        let mut pair = json!({"differs": old != new});
        for (name, value, other) in [("old", old.filter(|_| old != new), new), ("new", new, old)] {
            if let Some(value) = value {
                pair[name] = self.one(value, other);
            }
        }
        pair
    }

    /// Its kind and its text, since JavaScript would round a large number. If that is cut, the whole follows, or a null.
    fn one(&mut self, value: &Datum, other: Option<&Datum>) -> Value {
        let (own, other) = (legible(value), other.map(legible));
        let (shown, whole) = (value::excerpt(&own, other.as_deref(), VALUE_LENGTH), value::text(&own));
        if shown == whole {
            return json!([kind(value), shown]);
        }
        let whole = Some(whole).filter(|whole| self.whole_bytes + whole.len() <= MOST_WHOLE_BYTES);
        self.whole_bytes += whole.as_ref().map_or(0, String::len);
        json!([kind(value), shown, whole])
    }
}

/// Text that is not UTF-8 becomes SQL, as in `'M' || x'fc' || 'ller'`. That needs no quotes in CSV, unlike any valid text.
/// So it must hold nothing at which a spreadsheet starts a new cell.
fn legible(value: &Datum) -> Cow<'_, Datum> {
    let (Datum::Text(text), true) = (value, value::is_invalid_text(value)) else {
        return Cow::Borrowed(value);
    };
    let marked = text.utf8_chunks().flat_map(|chunk| {
        let valid = chunk.valid().bytes().map(|byte| (!b",;\t\"\r\n".contains(&byte), byte));
        valid.chain(chunk.invalid().iter().map(|byte| (false, *byte)))
    });
    let part = |run: &[(bool, u8)]| {
        let bytes = run.iter().map(|(_, byte)| *byte).collect();
        value::key(&if run[0].0 { Datum::Text(bytes) } else { Datum::Blob(bytes) })
    };
    let parts = Vec::from_iter(Vec::from_iter(marked).chunk_by(|a, b| a.0 == b.0).map(part));
    // Without a text among its parts it would look like a blob.
    let end = if parts.len() == 1 { " || ''" } else { "" };
    Cow::Owned(Datum::Text((parts.join(" || ") + end).into_bytes()))
}

fn kind(value: &Datum) -> &'static str {
    match value {
        Datum::Null => "null",
        Datum::Integer(_) | Datum::Real(_) => "number",
        Datum::Text(_) if value::is_invalid_text(value) => "invalid",
        Datum::Text(_) => "text",
        Datum::Blob(_) => "blob",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_text_holds_no_separator_of_cells() {
        let shown = value::text(&legible(&Datum::Text(b"a;=1\t=2,\x80".to_vec())));
        assert_eq!(shown, "'a' || x'3b' || '=1' || x'09' || '=2' || x'2c80'");
    }
}
