//! What the page asks that reads a database's rows or its schema. Each answer is cut to a size that a browser can show.

use std::ops::ControlFlow;

use anyhow::{bail, ensure};
use pagefold_client::{At, Name};
use pagefold_format::Version;
use pagefold_format::search::Datum;
use pagefold_inspect::{Blame, Diff, blame, value};
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::questions::Question;
use crate::commands::{blame as blame_command, diff as diff_command};
use crate::options::{admin, parse_moment};

const MOST_ROWS: usize = 500;
/// When several tables are compared, each gets this many rows.
const ROWS_OF_EACH_TABLE: usize = 100;
const MOST_CHANGES: usize = 200;
const MOST_CELLS: usize = 20_000;
const VALUE_LENGTH: usize = 400;
const SQLITE_MEMORY_BYTES: u64 = 256 << 20;

/// The pragmas that only describe, and those that SQLite's own modules use to read.
const PRAGMAS: [&str; 15] = [
    "application_id",
    "data_version",
    "encoding",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "page_count",
    "page_size",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];

#[derive(Serialize, Deserialize)]
#[serde(tag = "run", rename_all = "snake_case")]
pub enum Job {
    Query { database: Name, version: Version, sql: String },
    Diff { database: Name, from: String, to: Version, table: Option<String> },
    Blame { database: Name, table: String, key: Vec<String>, until: Option<Version> },
    Hot { database: Name },
}

impl Job {
    pub fn database(&self) -> &Name {
        let (Self::Query { database, .. }
        | Self::Diff { database, .. }
        | Self::Blame { database, .. }
        | Self::Hot { database }) = self;
        database
    }

    pub fn run(self) -> anyhow::Result<Value> {
        let inspect = || anyhow::Ok(admin()?.inspect(self.database().as_str())?);
        match &self {
            Self::Query { database, version, sql } => query(&open(database, *version)?, sql),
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

/// A connection that can read one version, and reach nothing else.
fn open(database: &Name, version: Version) -> anyhow::Result<Connection> {
    pagefold_sqlite::register()?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let mut db =
        Connection::open_with_flags(format!("file:{database}?vfs=pagefold&version={version}"), flags)?;
    db.execute_batch(&format!(
        "PRAGMA hard_heap_limit = {SQLITE_MEMORY_BYTES}; PRAGMA temp_store = MEMORY; PRAGMA query_only = ON"
    ))?;
    db.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    db.authorizer(Some(|context: AuthContext<'_>| match context.action {
        AuthAction::Function { function_name: "load_extension" | "fts3_tokenizer" } => Authorization::Deny,
        AuthAction::Pragma { pragma_name, .. } if PRAGMAS.contains(&&*pragma_name.to_ascii_lowercase()) => {
            Authorization::Allow
        }
        AuthAction::Select
        | AuthAction::Read { .. }
        | AuthAction::Function { .. }
        | AuthAction::Recursive => Authorization::Allow,
        // A virtual table prepares its writes as it opens. None can run on this connection.
        AuthAction::Insert { .. } | AuthAction::Update { .. } | AuthAction::Delete { .. } => {
            Authorization::Allow
        }
        _ => Authorization::Deny,
    }))?;
    Ok(db)
}

fn query(db: &Connection, sql: &str) -> anyhow::Result<Value> {
    const READ_ONLY: &str = "only SQL that reads this one database can run here";
    let mut statement = match db.prepare(sql) {
        Err(rusqlite::Error::SqlInputError { msg, .. } | rusqlite::Error::SqliteFailure(_, Some(msg))) => {
            bail!("{}", if msg.starts_with("not authorized") { READ_ONLY } else { &msg })
        }
        Err(rusqlite::Error::MultipleStatement) => bail!("run one statement at a time"),
        statement => statement?,
    };
    ensure!(statement.readonly() && statement.column_count() > 0, READ_ONLY);
    let columns: Vec<_> = statement.column_names().map(String::from).collect();
    let most = MOST_ROWS.min(MOST_CELLS / columns.len());
    let read = |row: &rusqlite::Row| -> rusqlite::Result<Value> {
        (0..columns.len()).map(|at| Ok(cell(&value::datum(row.get_ref(at)?), None))).collect()
    };
    let rows = statement.query_map([], read)?.take(most + 1).collect::<Result<Vec<_>, _>>();
    // Its cause would only say the same again.
    let mut rows = rows.map_err(|error| anyhow::anyhow!("{error}"))?;
    let has_more = rows.len() > most;
    rows.truncate(most);
    Ok(json!({"columns": columns, "rows": rows, "has_more": has_more}))
}

fn differences(mut diff: Diff, most_rows: usize) -> anyhow::Result<Value> {
    let (mut tables, mut room) = (Vec::new(), MOST_CELLS);
    for table in diff.tables() {
        let (columns, mut rows, mut has_more) = (table.column_names(), Vec::new(), false);
        diff.rows(&table, |change| {
            has_more = rows.len() == most_rows || room < columns.len();
            if has_more {
                return Ok(ControlFlow::Break(()));
            }
            room -= columns.len();
            let cells: Value = table.cells(&change).map(|[old, new]| pair(old, new)).collect();
            let key: Value = table.key(&change).1.iter().map(value::key).collect();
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

fn changes(Blame { changes, .. }: Blame) -> Value {
    let mut columns = Vec::new();
    for name in changes.iter().flat_map(|change| &change.row).flat_map(|(table, _)| table.column_names()) {
        if !columns.contains(&name) {
            columns.push(name);
        }
    }
    let shown = changes.len().min(MOST_CHANGES).min(MOST_CELLS / columns.len().max(1));
    let entries = changes[..shown].iter().enumerate().map(|(index, change)| {
        let before = changes.get(index + 1).filter(|before| before.row.is_some());
        let mut entry = blame_command::origin(change);
        entry["change"] = json!(match (before, &change.row) {
            _ if change.is_oldest => "oldest",
            (_, None) => "delete",
            (None, _) => "insert",
            _ => "update",
        });
        entry["cells"] = columns
            .iter()
            .map(|name| pair(before.and_then(|it| it.value(name)), change.value(name)))
            .collect();
        entry
    });
    json!({"entries": Value::from_iter(entries), "columns": columns, "next": changes.get(shown).map(|it| it.commit.entry.version)})
}

/// A cell before and after. Either is left out if it does not exist, and the first also if they are equal.
fn pair(old: Option<&Datum>, new: Option<&Datum>) -> Value {
    let mut pair = json!({"differs": old != new});
    for (name, value, other) in [("old", old.filter(|_| old != new), new), ("new", new, old)] {
        if let Some(value) = value {
            pair[name] = cell(value, other);
        }
    }
    pair
}

/// Numbers travel as text, since JavaScript would round a large one.
fn cell(value: &Datum, other: Option<&Datum>) -> Value {
    let kind = match value {
        Datum::Null => "null",
        Datum::Integer(_) | Datum::Real(_) => "number",
        Datum::Text(_) => "text",
        Datum::Blob(_) => "blob",
    };
    json!([kind, value::excerpt(value, other, VALUE_LENGTH)])
}
