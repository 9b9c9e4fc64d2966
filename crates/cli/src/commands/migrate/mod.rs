mod folder;
mod ledger;
mod mirror;
mod naming;
mod precedent;
mod readiness;
mod relatives;
mod undoing;

use std::path::PathBuf;

use anyhow::ensure;
use pagefold_client::{Admin, At, Error, Name};
use serde_json::json;

use self::folder::Step;
pub use self::readiness::unfinished_among;
use self::readiness::{Readiness, Records, Surveyed};
use super::sql::{Engine, process};
use crate::each::{Done, Each, Tally};
use crate::options::admin;
use crate::output::{self, Format};
use crate::pattern::{Pattern, REHEARSAL};

/// Apply each .sql file of a folder once to each of many databases
///
/// The files go in the order of their numbers, and each is one transaction, as with `pagefold sql`. A database records them in
/// its table pagefold_migrations, in the same commit. So the command can be killed and run again, or run twice at once.
///
/// If a file was changed or renamed after it was applied, nothing is done.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// The folder, with files such as 001_start.sql. Those that undo a step, such as 001_start.down.sql, are left out
    dir: PathBuf,
    /// Migrate only the first N databases by name. Once those look right, run it again without this
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    canary: Option<u32>,
    /// Rehearse on a fork of each database, and delete that. Nothing is changed and no writer waits. It needs an admin's token
    #[arg(long)]
    dry_run: bool,
    /// Only show where each database stands
    #[arg(long, conflicts_with_all = ["canary", "dry_run"])]
    status: bool,
    #[command(flatten)]
    engine: Engine,
    #[command(flatten)]
    each: Each,
}

pub fn run(Args { pattern, dir, canary, dry_run, status, engine, each }: Args) -> anyhow::Result<()> {
    if let Some(name) = &engine.only {
        return process::serve(|work| ledger::apply(&engine, name, work));
    }
    let (mut steps, admin) = (folder::read(&dir)?, admin()?);
    engine.check()?;
    let names = pattern.require(&admin)?;
    let records = Records::consult(&admin, &names, &mut steps)?;
    let surveyed = names.iter().zip(records.judge(&admin, &dir, &steps)?);
    if status {
        return show(&each.format, &steps, surveyed);
    }
    let others = canary.map_or(0, |count| names.len().saturating_sub(count as usize));
    let (mut due, mut settled) = (Vec::new(), Vec::new());
    for (name, surveyed) in surveyed.take(names.len() - others) {
        let name = name.to_string();
        match surveyed {
            Ok((_, Readiness::Due([]))) => settled.push((name, Ok(Done::already()))),
            Ok((ledger, Readiness::Due(pending))) => {
                due.push((name, (Vec::from_iter(ledger.0.into_keys()), pending)))
            }
            Ok((_, Readiness::Misfit(error))) => {
                return Err(error.context(format!("nothing was done, because of {name}")));
            }
            Ok((_, Readiness::Unfit(error))) | Err(error) => settled.push((name, Err(error))),
        }
    }
    if dry_run {
        remove_rehearsals(&admin, &pattern)?;
    }
    let work = |name: &str, work: (Vec<String>, &[Step])| {
        let apply = |name: &str| process::apply(name, &serde_json::to_string(&work)?);
        if dry_run { rehearse(&admin, name, apply) } else { apply(name) }
    };
    each.for_light_work().run_after(settled, due, work, |Tally { done, already, failed }| {
        let verb = if dry_run { "would be applied" } else { "applied" };
        let rest =
            if others > 0 { format!(", {others} left for a run without --canary") } else { String::new() };
        Some(format!("{done} {verb}, {already} done already, {failed} failed{rest}"))
    })
}

fn rehearse(admin: &Admin, name: &str, apply: impl Fn(&str) -> anyhow::Result<Done>) -> anyhow::Result<Done> {
    let fork = format!("{name}{REHEARSAL}");
    crate::working_copy::with(admin, name, At::Latest, &fork, || {
        let began = std::time::Instant::now();
        let done = apply(&fork)?;
        Ok(Done { words: format!("a fork {} in {:.1?}", done.words, began.elapsed()), ..done })
    })
}

/// Deletes the forks that a rehearsal had when it was killed.
fn remove_rehearsals(admin: &Admin, pattern: &Pattern) -> anyhow::Result<()> {
    for listing in admin.list_under(pattern.prefix())? {
        let parent = listing.name.as_str().strip_suffix(REHEARSAL).and_then(|parent| parent.parse().ok());
        match parent.filter(|parent| pattern.matches(parent)).map(|_| admin.drop(listing.name.as_str())) {
            None | Some(Err(Error::NotFound(_))) => {}
            Some(dropped) => dropped?,
        }
    }
    Ok(())
}

fn show<'a>(
    format: &Format,
    steps: &[Step],
    ledgers: impl Iterator<Item = (&'a Name, Surveyed<'a>)>,
) -> anyhow::Result<()> {
    let rows = Vec::from_iter(ledgers.map(|(name, ledger)| {
        let (state, problem) = match ledger.as_ref().map(|(_, readiness)| readiness) {
            Ok(Readiness::Due([])) => ("current", None),
            Ok(Readiness::Due(_)) => ("behind", None),
            Ok(Readiness::Misfit(why) | Readiness::Unfit(why)) => ("refused", Some(format!("{why:#}"))),
            Err(error) => ("unknown", Some(format!("{error:#}"))),
        };
        let names = steps.iter().map(|step| &step.name);
        let (had, pending): (Vec<&String>, Vec<&String>) = ledger
            .map(|(ledger, _)| names.partition(|name| ledger.0.contains_key(*name)))
            .unwrap_or_default();
        json!({
            "database": name,
            "state": state,
            "applied": had.len(),
            "pending": pending.len(),
            "last": had.last(),
            "next": pending.first(),
            "problem": problem,
        })
    }));
    let [current, behind] =
        ["current", "behind"].map(|state| rows.iter().filter(|row| row["state"] == state).count());
    let troubled = rows.len() - current - behind;
    format.rows(rows)?;
    if !format.json {
        output::print(format!("{current} current, {behind} behind"))?;
    }
    ensure!(troubled == 0, "{} cannot be migrated", output::databases(troubled));
    Ok(())
}
