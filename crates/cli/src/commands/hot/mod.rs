use std::cmp::Reverse;

use pagefold_client::{Activity, Admin, Fallback, Ids, Name, TreeReport, ValidationReport};
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::{Format, harmless, print};

/// A tree is worth advice if it has at least this share of the waiting or of the conflicts.
const NOTABLE: f64 = 0.1;
/// So many statements are shown, unless they alone were asked for.
const FIRST_FALLBACKS: usize = 10;

/// Name the tables and indexes that make writers wait or abort, and say what would help
///
/// It also names the statements that could not be validated by their rows, without their values, and says why.
/// The counts are since the database last changed owners. `pagefold top` shows them as they happen.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// Show only how statements and commits were validated, and all that is known of those that fell back to pages
    #[arg(long)]
    statements: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { name, statements, format }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let mut validation = admin.validation(name.as_str())?;
    validation.statements.fallbacks.sort_by_key(|fallback| Reverse(fallback.count));
    match (statements, format.json) {
        (true, true) => print(json!({
            "row_commits": validation.row_commits,
            "page_commits": validation.page_commits,
            "row_statements": validation.statements.by_rows,
            "page_statements": validation.statements.by_pages,
            "fallbacks": validation.statements.fallbacks,
        })),
        (true, false) => show_validation(&validation, usize::MAX),
        (false, true) => format.rows(Trees::of(&admin, &name, &validation)?.with_advice()),
        (false, false) => {
            Trees::of(&admin, &name, &validation)?.show(&format)?;
            if validation.row_commits == 0 && validation.statements.is_empty() {
                return Ok(());
            }
            print("")?;
            show_validation(&validation, FIRST_FALLBACKS)
        }
    }
}

fn show_validation(report: &ValidationReport, most: usize) -> anyhow::Result<()> {
    let ValidationReport { row_commits, page_commits, statements, .. } = report;
    print(format!("Commits: {row_commits} as rows, {page_commits} as pages."))?;
    print(format!(
        "Statements: {} by their rows, {} fell back to pages.",
        statements.by_rows, statements.by_pages
    ))?;
    for Fallback { statement, reason, count } in statements.fallbacks.iter().take(most) {
        let times = if *count == 1 { "Once".into() } else { format!("{count} times") };
        print(format!("\n{times}, because {}:\n  {}", harmless(reason), harmless(statement)))?;
    }
    if statements.fallbacks.len() > most {
        print("\n--statements shows more.")?;
    }
    Ok(())
}

/// A database's trees, and what is needed to give advice on them.
pub struct Trees<'a> {
    activity: Activity,
    validation: &'a ValidationReport,
    ids: Ids,
}

impl<'a> Trees<'a> {
    pub fn of(admin: &Admin, name: &Name, validation: &'a ValidationReport) -> anyhow::Result<Self> {
        Ok(Self {
            activity: admin.activity(name.as_str())?,
            validation,
            ids: admin.settings(name.as_str())?.ids,
        })
    }

    pub fn with_advice(&self) -> Vec<Value> {
        let row = |(tree, report): &(String, TreeReport)| {
            let mut row = counts(tree, report);
            row["advice"] = self.advise(tree, report).into();
            row
        };
        self.activity.trees.iter().map(row).collect()
    }

    fn show(&self, format: &Format) -> anyhow::Result<()> {
        let Activity { name, trees, waited, conflicts, .. } = &self.activity;
        if trees.is_empty() {
            return print(format!("No writer of {name} has waited for a page or lost a conflict."));
        }
        format.rows(trees.iter().map(|(tree, report)| counts(tree, report)).collect())?;
        for (tree, report) in trees {
            let share_of_waiting = report.waited.as_secs_f64() / waited.as_secs_f64().max(1e-9);
            let share_of_conflicts = report.conflicts as f64 / (*conflicts).max(1) as f64;
            if share_of_waiting.max(share_of_conflicts) >= NOTABLE {
                print(format!("\n{}:\n  {}", harmless(tree), self.advise(tree, report)))?;
            }
        }
        Ok(())
    }

    fn advise(&self, tree: &str, report: &TreeReport) -> String {
        let could_be_loose =
            self.ids == Ids::Exact && self.validation.autoincrement_tables.contains(&report.root);
        let loosen = format!(
            "If its ids may have gaps and commit out of order, run `pagefold set {} ids loose`.",
            self.activity.name
        );
        match could_be_loose {
            true if is_appended_to(report) => format!("Inserts wait for each other's ids. {loosen}"),
            true if report.conflicts > report.waits => {
                format!(
                    "{} Inserts also lose when another takes their id. {loosen}",
                    usual_advice(tree, report)
                )
            }
            _ => usual_advice(tree, report).into(),
        }
    }
}

fn is_appended_to(report: &TreeReport) -> bool {
    2 * report.waits_to_append > report.waits
}

fn counts(tree: &str, report: &TreeReport) -> Value {
    json!({
        "tree": tree,
        "waits": report.waits,
        "waits_to_append": report.waits_to_append,
        "waited_ms": report.waited.as_millis() as u64,
        "conflicts": report.conflicts,
    })
}

fn usual_advice(tree: &str, report: &TreeReport) -> &'static str {
    let is_appended_to = is_appended_to(report);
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
