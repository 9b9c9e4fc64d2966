//! One commit as JSON, or for people. The rows are written as they are found, since there may be more than fit in memory.

use std::io::Write;
use std::ops::ControlFlow;

use pagefold_format::search::Datum;
use pagefold_inspect::{Diff, Error, Row, RowChange, Table, TableDiff, value};
use serde_json::{Value, json};

use crate::commands::diff;
use crate::output::{harmless, printable};

/// How much of a value people are shown.
const VALUE_WIDTH: usize = 40;

/// Writes the fields of `heading`, and what `diff` has. Says whether it has anything.
pub fn write(
    out: &mut impl Write,
    json: bool,
    mut heading: Value,
    diff: Option<&mut Diff>,
) -> Result<bool, Error> {
    let tables = diff.as_ref().map(|diff| diff.tables()).unwrap_or_default();
    let schema = diff.as_ref().map(|diff| schema(diff, &tables)).unwrap_or_default();
    let (has_schema, mut has_rows) = (!schema.is_empty(), false);
    if has_schema {
        heading["schema"] = schema.into();
    }
    let opening = match json {
        true => {
            printable(heading.to_string().strip_suffix('}').expect("it is an object")) + r#","changes":["#
        }
        false => title(&heading),
    };
    out.write_all(opening.as_bytes())?;
    if let Some(diff) = diff {
        for table in tables.into_iter().flat_map(TableDiff::by_key) {
            diff.rows(&table, |change| {
                let separator = if std::mem::replace(&mut has_rows, true) { "," } else { "" };
                match json {
                    true => write!(out, "{separator}{}", printable(&row(&table, &change).to_string()))?,
                    false => writeln!(out, "  {}", harmless(&words(&table, &change)))?,
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
    }
    out.write_all(if json { b"]}\n" } else { b"" })?;
    Ok(has_schema || has_rows)
}

/// A table's entry also says what became of its columns, which is all that happened to the rows that are not listed.
fn schema(diff: &Diff, tables: &[TableDiff]) -> Vec<Value> {
    let mut changes = diff::schema(diff);
    for change in changes.iter_mut().filter(|change| change["type"] == "table") {
        let is_named =
            |table: &&TableDiff| table.after.as_ref().is_some_and(|it| change["name"] == it.name());
        let Some(table) = tables.iter().find(is_named) else { continue };
        let column = |(name, origin)| match origin {
            Ok(old) => json!({"name": name, "was": old}),
            Err(default) => json!({"name": name, "default": value::json(default)}),
        };
        change["key"] = table.latest().key_names().into();
        change["columns"] = table.column_origins().map(column).collect();
    }
    changes
}

fn row(table: &TableDiff, change: &RowChange) -> Value {
    let object = |table: &Option<Table>, row: &Option<Row>| {
        Some(value::object(table.as_ref()?.column_names(), &row.as_ref()?.values))
    };
    let (names, key) = key(table, change);
    Value::from_iter([
        ("table", table.name().into()),
        ("key", value::object(names, &key)),
        ("before", object(&table.before, &change.before).into()),
        ("after", object(&table.after, &change.after).into()),
    ])
}

/// SQLite lets many rows have a primary key with a null in it, and only their rowids tell those apart.
fn key<'a>(table: &'a TableDiff, change: &RowChange) -> (Vec<&'a str>, Vec<Datum>) {
    let (mut names, mut key) = table.key(change);
    let rowid = change.after.as_ref().or(change.before.as_ref()).and_then(|row| row.rowid);
    if let Some(rowid) = rowid.filter(|_| key.contains(&Datum::Null)) {
        names.push(table.latest().rowid_name());
        key.push(Datum::Integer(rowid));
    }
    (names, key)
}

fn title(heading: &Value) -> String {
    let mut title = String::new();
    for (field, lead) in
        [("database", ""), ("version", " version "), ("time", " at "), ("subject", " by "), ("note", ": ")]
    {
        match &heading[field] {
            Value::Null => {}
            Value::String(text) => title += &format!("{lead}{text}"),
            other => title += &format!("{lead}{other}"),
        }
    }
    let marks = [
        ("snapshot", "all rows"),
        ("dropped", "dropped"),
        ("recovered", "recovered"),
        ("lost", "after a lost interval"),
    ];
    title.extend(
        marks.iter().filter(|(field, _)| !heading[field].is_null()).map(|(_, words)| format!(" ({words})")),
    );
    let mut lines = harmless(&title) + "\n";
    for change in heading["schema"].as_array().into_iter().flatten() {
        for (sign, sql) in [('-', change["before"].as_str()), ('+', change["after"].as_str())] {
            let sql = sql.map(|sql| harmless(&Vec::from_iter(sql.split_whitespace()).join(" ")));
            lines.extend(sql.map(|sql| format!("  {sign} {sql}\n")));
        }
    }
    lines
}

fn words(table: &TableDiff, change: &RowChange) -> String {
    let show = |value, other| value::excerpt(value, other, VALUE_WIDTH);
    let (key_names, key) = key(table, change);
    let cells =
        table.column_names().into_iter().zip(table.cells(change)).filter_map(|(name, values)| match values {
            [Some(old), Some(new)] if old == new => None,
            [Some(old), Some(new)] => {
                Some(format!("{name}: {} → {}", show(old, Some(new)), show(new, Some(old))))
            }
            [Some(old), None] if change.after.is_some() => {
                Some(format!("{name}: {} → (dropped)", show(old, None)))
            }
            _ if key_names.contains(&name) => None,
            [old, new] => Some(format!("{name} = {}", show(new.or(old)?, None))),
        });
    let key = Vec::from_iter(key.iter().map(|value| show(value, None))).join(", ");
    format!("{} {}({key}) {}", change.verb(), table.name(), Vec::from_iter(cells).join(", "))
}
