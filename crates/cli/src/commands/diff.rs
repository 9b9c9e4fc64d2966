use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;

use pagefold_client::{At, Name, Snapshot};
use pagefold_inspect::{Diff, Error, Row, RowChange, SchemaChange, Table, TableDiff, value};
use serde_json::{Value, json};

use crate::options::{admin, parse_moment};
use crate::output::{self, harmless, printable};

/// How much of a value the table shows, and how many rows are aligned with each other.
const VALUE_WIDTH: usize = 40;
const ROWS_IN_A_BLOCK: usize = 500;

/// Show the rows and the schema that differ between two times or versions
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// A version, or a time such as 2027-01-04T09:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true)]
    from: At,
    /// Another, which may be the earlier one
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true, default_value = "now")]
    to: At,
    /// Only this table
    #[arg(long)]
    table: Option<String>,
    /// Print JSON, with every value whole
    #[arg(long)]
    json: bool,
    /// Print SQL that turns an export of the first into the second
    #[arg(long, conflicts_with = "json")]
    sql: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let comparing = output::spinner("comparing");
    let mut diff =
        Diff::open(admin()?.inspect(args.name.as_str())?, args.from, args.to, args.table.as_deref())?;
    drop(comparing);
    let mut out = BufWriter::new(output::Stream(io::stdout().lock()));
    let written = match (args.json, args.sql) {
        (true, _) => write_json(&mut diff, &mut out),
        (_, true) => diff.write_script(&mut out),
        _ => write_tables(&mut diff, &mut out),
    };
    written?;
    Ok(out.flush()?)
}

pub fn moment(snapshot: Snapshot) -> Value {
    json!({"version": snapshot.version, "time": output::time(snapshot.time)})
}

pub fn schema(diff: &Diff) -> Vec<Value> {
    let change = |SchemaChange { kind, name, before, after }| json!({"type": kind, "name": name, "before": before, "after": after});
    diff.schema_changes().into_iter().map(change).collect()
}

/// The rows are written as they are found, since there may be more than fit in memory.
fn write_json(diff: &mut Diff, out: &mut impl Write) -> Result<(), Error> {
    let [from, to] = diff.snapshots().map(moment);
    write!(
        out,
        r#"{{"from":{from},"to":{to},"schema":{},"rows":["#,
        printable(&json!(schema(diff)).to_string())
    )?;
    let mut separator = "";
    for table in diff.tables() {
        let object = |table: &Option<Table>, row: &Option<Row>| {
            table
                .as_ref()
                .zip(row.as_ref())
                .map(|(table, row)| value::object(table.column_names(), &row.values))
        };
        diff.rows(&table, |change| {
            let (names, key) = table.key(&change);
            let row = json!({
                "table": table.name(),
                "change": change.verb(),
                "key": value::object(names, &key),
                "before": object(&table.before, &change.before),
                "after": object(&table.after, &change.after),
            });
            write!(out, "{}\n{}", std::mem::replace(&mut separator, ","), printable(&row.to_string()))?;
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(writeln!(out, "]}}")?)
}

fn write_tables(diff: &mut Diff, out: &mut impl Write) -> Result<(), Error> {
    let [from, to] = diff.snapshots().map(|it| format!("version {} ({})", it.version, output::time(it.time)));
    writeln!(out, "From {from} to {to}")?;
    let schema = diff.schema_changes();
    for SchemaChange { kind, name, before, after } in &schema {
        writeln!(out, "\nSchema of {}", harmless(&format!("{kind} {name}")))?;
        for (sign, sql) in [('-', before), ('+', after)] {
            for line in sql.iter().flat_map(|sql| sql.lines()) {
                writeln!(out, "{sign} {}", harmless(&line.replace('\t', "    ")))?;
            }
        }
    }
    let (mut inserted, mut updated, mut deleted) = (0u64, 0u64, 0u64);
    for table in diff.tables() {
        let remark = diff.remark(&table).map(|remark| format!(" ({remark})")).unwrap_or_default();
        let title = harmless(&format!("Rows of {}{remark}", table.name()));
        let mut write_block = |lines: &mut Vec<Vec<String>>| match lines.is_empty() {
            true => Ok(()),
            false => writeln!(
                out,
                "\n{title}\n{}",
                output::table([header(&table)].into_iter().chain(lines.drain(..)))
            ),
        };
        let mut lines = Vec::new();
        diff.rows(&table, |change| {
            let (count, sign) = match change.verb() {
                "insert" => (&mut inserted, "+"),
                "delete" => (&mut deleted, "-"),
                _ => (&mut updated, "~"),
            };
            *count += 1;
            lines.push(line(&table, sign, &change));
            if lines.len() == ROWS_IN_A_BLOCK {
                write_block(&mut lines)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        write_block(&mut lines)?;
    }
    Ok(match (inserted + updated + deleted, schema.len()) {
        (0, 0) => writeln!(out, "Nothing differs."),
        (0, _) => writeln!(out, "\nNo row differs."),
        _ => writeln!(out, "\n{inserted} inserted, {updated} updated, {deleted} deleted."),
    }?)
}

fn header(table: &TableDiff) -> Vec<String> {
    let rowid = table.latest().is_keyless().then_some("rowid");
    [""].into_iter().chain(rowid).chain(table.column_names()).map(String::from).collect()
}

fn line(table: &TableDiff, sign: &str, change: &RowChange) -> Vec<String> {
    let show = |value, other| value::contrast(value, other, VALUE_WIDTH);
    let rowid = table.latest().is_keyless().then(|| table.key(change).1.iter().map(value::text).collect());
    let cells = table.cells(change).map(|values| match values {
        [Some(old), Some(new)] if old != new => {
            format!("{} → {}", show(old, Some(new)), show(new, Some(old)))
        }
        [Some(old), None] if change.after.is_some() => format!("{} → (dropped)", show(old, None)),
        [None, Some(new)] if change.before.is_some() => format!("(added) → {}", show(new, None)),
        [old, new] => new.or(old).map(|value| show(value, None)).unwrap_or_default(),
    });
    [sign.into()].into_iter().chain(rowid).chain(cells).collect()
}
