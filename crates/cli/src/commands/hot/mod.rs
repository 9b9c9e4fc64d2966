mod advice;

use std::cmp::Reverse;

use pagefold_client::{Activity, Admin, Fallback, Name, TreeReport, ValidationReport};
use pagefold_inspect::tree_kinds;
use serde_json::{Value, json};

use self::advice::Advisor;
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
    validation.statements.fallbacks.sort_by_key(|it| Reverse((it.obstacle().is_some(), it.count)));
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
            show_lock(&admin, &name)?;
            Trees::of(&admin, &name, &validation)?.show(&format)?;
            if validation.row_commits == 0 && validation.statements.is_empty() {
                return Ok(());
            }
            print("")?;
            show_validation(&validation, FIRST_FALLBACKS)
        }
    }
}

/// Waits for the lock are on no table's account. A server of the last release does not report them.
fn show_lock(admin: &Admin, name: &Name) -> anyhow::Result<()> {
    let locks = admin.outline_of_locks(name.as_str()).unwrap_or_default();
    let Some(hold) = locks.holds.first() else { return Ok(()) };
    print(format!(
        "A transaction has held a lock for {:.1} s. Writers waiting: {}. `pagefold locks {name}` names it, and can end it.\n",
        hold.age.as_secs_f64(),
        locks.waiters
    ))
}

fn show_validation(report: &ValidationReport, most: usize) -> anyhow::Result<()> {
    let ValidationReport { row_commits, page_commits, statements, .. } = report;
    print(format!("Commits: {row_commits} as rows, {page_commits} as pages."))?;
    print(format!(
        "Statements: {} by their rows, {} fell back to pages.",
        statements.by_rows, statements.by_pages
    ))?;
    for fallback @ Fallback { statement, reason, count } in statements.fallbacks.iter().take(most) {
        let times = if *count == 1 { "Once".into() } else { format!("{count} times") };
        print(match fallback.obstacle() {
            Some(obstacle) => {
                format!("\n{times}, whatever the statement, because {reason}.\n  {}", obstacle.remedy())
            }
            None => format!("\n{times}, because {}:\n  {}", harmless(reason), harmless(statement)),
        })?;
    }
    if statements.fallbacks.len() > most {
        print("\n--statements shows more.")?;
    }
    Ok(())
}

/// A database's trees, and what is needed to give advice on them.
pub struct Trees<'a>(Advisor<'a>);

impl<'a> Trees<'a> {
    pub fn of(admin: &Admin, name: &Name, validation: &'a ValidationReport) -> anyhow::Result<Self> {
        let (activity, ids) = (admin.activity(name.as_str())?, admin.ids(name.as_str())?);
        let validation_setting = admin.settings(name.as_str())?.validation;
        let roots: Vec<_> = activity.trees.iter().map(|(_, report)| report.root).collect();
        // The counts are worth having even if the schema can't be read, as when the database is encrypted.
        let kinds =
            admin.inspect(name.as_str()).ok().and_then(|inspector| tree_kinds(inspector, &roots).ok());
        Ok(Self(Advisor { activity, validation, validation_setting, ids, kinds: kinds.unwrap_or_default() }))
    }

    pub fn with_advice(&self) -> Vec<Value> {
        let row = |(tree, report): &(String, TreeReport)| {
            let mut row = counts(tree, report);
            row["advice"] = self.0.advise(report).into();
            row
        };
        self.0.activity.trees.iter().map(row).collect()
    }

    fn show(&self, format: &Format) -> anyhow::Result<()> {
        let Activity { name, trees, waited, conflicts, .. } = &self.0.activity;
        if trees.is_empty() {
            return print(format!("No writer of {name} has waited for a page or lost a conflict."));
        }
        format.rows(trees.iter().map(|(tree, report)| counts(tree, report)).collect())?;
        for (tree, report) in trees {
            let share_of_waiting = report.waited.as_secs_f64() / waited.as_secs_f64().max(1e-9);
            let share_of_conflicts = report.conflicts as f64 / (*conflicts).max(1) as f64;
            if share_of_waiting.max(share_of_conflicts) >= NOTABLE || self.0.is_bottleneck(report) {
                print(format!("\n{}:\n  {}", harmless(tree), harmless(&self.0.advise(report))))?;
            }
        }
        Ok(())
    }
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
