use pagefold_client::{Name, TreeReport};
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::{Format, print};

/// A tree is worth advice if it has at least this share of the waiting or of the conflicts.
const NOTABLE: f64 = 0.1;

/// Name the tables and indexes that make writers wait or abort, and say what would help
///
/// The counts are since the database last changed owners. `pagefold top` shows them as they happen.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { name, format }: Args) -> anyhow::Result<()> {
    let activity = admin()?.activity(name.as_str())?;
    if activity.trees.is_empty() && !format.json {
        return print(format!("No writer of {name} has waited for a page or lost a conflict."));
    }
    let (mut rows, mut advice) = (Vec::new(), Vec::new());
    for (tree, report) in &activity.trees {
        let share_of_waiting = report.waited.as_secs_f64() / activity.waited.as_secs_f64().max(1e-9);
        let share_of_conflicts = report.conflicts as f64 / activity.conflicts.max(1) as f64;
        let mut row = counts(tree, report);
        if format.json {
            row["advice"] = advise(tree, report).into();
        } else if share_of_waiting.max(share_of_conflicts) >= NOTABLE {
            advice.push(format!("\n{tree}:\n  {}", advise(tree, report)));
        }
        rows.push(row);
    }
    format.rows(rows)?;
    advice.into_iter().try_for_each(print)
}

pub fn counts(tree: &str, report: &TreeReport) -> Value {
    json!({
        "tree": tree,
        "waits": report.waits,
        "waits_to_append": report.waits_to_append,
        "waited_ms": report.waited.as_millis() as u64,
        "conflicts": report.conflicts,
    })
}

pub fn advise(tree: &str, report: &TreeReport) -> &'static str {
    let is_appended_to = 2 * report.waits_to_append > report.waits;
    let is_index = tree.starts_with("index ");
    match tree {
        "the schema" => "Schema changes make every open write start over. Make them together, and seldom.",
        "table sqlite_sequence" => {
            "AUTOINCREMENT makes every insert update this one page. Drop the keyword, or use random ids."
        }
        _ if is_appended_to && is_index => {
            "New keys all sort last, so inserts take turns. Drop the index, or put a varied column first in it."
        }
        _ if is_appended_to => {
            "Each new id is the last plus one, so inserts take turns. Let the application choose random ids; \
             failing that, insert last in the transaction."
        }
        _ if report.conflicts > report.waits => {
            "Transactions read this and then find it changed. Keep them short, and if any that write start \
             with plain BEGIN, make it BEGIN IMMEDIATE."
        }
        _ => {
            "Writers want the same few pages. Spread popular rows over more pages, and do slow work before \
             BEGIN or after COMMIT."
        }
    }
}
