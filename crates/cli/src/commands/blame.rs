use pagefold_client::{At, Name};
use pagefold_format::Author;
use pagefold_inspect::{Blame, Change, blame, value};
use serde_json::{Value, json};

use crate::options::{admin, parse_moment};
use crate::output::{self, Format, print};

/// How much of a value the table shows.
const VALUE_WIDTH: usize = 40;

/// List every change to one row, with when it was made and by whom, newest first
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// The table
    table: String,
    /// The row's primary key, one value for each column, or its rowid if the table has none. A blob is x'00ff',
    /// and '7' in quotes is text
    #[arg(required = true, allow_negative_numbers = true)]
    key: Vec<String>,
    /// Only up to this time or version
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true, default_value = "now")]
    until: At,
    /// How many changes at most
    #[arg(long, short = 'n')]
    limit: Option<usize>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { name, table, key, until, limit, format }: Args) -> anyhow::Result<()> {
    let searching = output::spinner("searching");
    // One more than is shown, to say what the last of them changed.
    let wanted = limit.map_or(usize::MAX, |limit| limit.saturating_add(1));
    let Blame { changes, has_text_twin, unsearched, .. } =
        blame(admin()?.inspect(name.as_str())?, &table, &key, until, wanted)?;
    drop(searching);
    if has_text_twin {
        output::complain(format!(
            "{table} also has a row with that key as text; name it in quotes, as in \"'7'\""
        ));
    }
    if let Some((version, columns)) = unsearched.filter(|_| limit.is_none_or(|limit| changes.len() <= limit))
    {
        output::complain(format!(
            "versions up to {version} were not searched, since the key of {table} was ({columns}); give one of those, with --until {version}"
        ));
    }
    let shown = changes.iter().enumerate().take(limit.unwrap_or(usize::MAX));
    if format.json {
        return print(Value::from_iter(shown.map(|(_, change)| with_row(change))));
    }
    let line = |(index, change): (usize, &Change)| {
        let mut line = origin(change);
        let when = if change.follows_gap { "in or just after a lost interval: " } else { "" };
        line["change"] = format!("{when}{}", describe(change, changes.get(index + 1))).into();
        line
    };
    format.rows(shown.map(line).collect())
}

/// When a change was made and by whom. The author of the oldest version, or of the first after a lost interval, may never
/// have touched the row.
pub fn origin(change: &Change) -> Value {
    let Author { subject, note } =
        if change.is_oldest || change.follows_gap { Author::default() } else { change.commit.author.clone() };
    let entry = &change.commit.entry;
    let origin =
        json!({"version": entry.version, "time": output::time(entry.time), "subject": subject, "note": note});
    output::marked(origin, change.is_recovered)
}

fn with_row(change: &Change) -> Value {
    let mut entry = origin(change);
    entry["row"] =
        change.row.as_ref().map(|(table, row)| value::object(table.column_names(), &row.values)).into();
    if change.is_oldest {
        entry["earlier_history_expired"] = true.into();
    }
    if change.follows_gap {
        entry["earlier_commits_lost"] = true.into();
    }
    entry
}

fn describe(change: &Change, previous: Option<&Change>) -> String {
    let Some((table, row)) = &change.row else { return "deleted".into() };
    let show = |value, other| value::contrast(value, other, VALUE_WIDTH);
    let cells = table.column_names().zip(&row.values);
    let Some((old_table, _)) = previous.and_then(|previous| previous.row.as_ref()) else {
        let values: Vec<_> = cells.map(|(name, value)| format!("{name} = {}", show(value, None))).collect();
        let verb = if change.is_oldest { "as it stood when the kept history begins" } else { "inserted" };
        return format!("{verb}: {}", values.join(", "));
    };
    let changed = cells.filter_map(|(name, value)| match previous?.value(name) {
        Some(old) if old == value => None,
        Some(old) => Some(format!("{name}: {} → {}", show(old, Some(value)), show(value, Some(old)))),
        None => Some(format!("new column {name} = {}", show(value, None))),
    });
    let dropped = old_table.column_names().filter(|old| change.value(old).is_none());
    changed.chain(dropped.map(|name| format!("column {name} dropped"))).collect::<Vec<_>>().join(", ")
}
