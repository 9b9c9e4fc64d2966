use anyhow::bail;
use pagefold_client::{Admin, At, Attested, Gap, Inspector, Name};
use pagefold_format::{Timestamp, Version};
use pagefold_inspect::action_log::{ActionLog, Entry};
use serde_json::Value;

use crate::options::{When, admin, parse_moment};
use crate::output::{self, Format};

const DEFAULT_LIMIT: usize = 1000;

/// List a database's commits and who made them, or what admins have done, newest first
///
/// A commit's digest covers the whole history up to it. Write one down, and `pagefold verify --digest` will show
/// any later rewriting.
#[derive(clap::Args)]
pub struct Args {
    /// The database. Without one, this shows the cluster's log
    name: Option<Name>,
    /// Show the cluster's log of drops, restores, forks, holds and settings, which no token can erase
    #[arg(long, conflicts_with_all = ["at", "version"])]
    cluster: bool,
    /// Only from this time or version on
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true)]
    since: Option<At>,
    /// Only up to this time or version
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true, conflicts_with_all = ["at", "version"])]
    until: Option<At>,
    /// How many at most [default: 1000, or all with --since]
    #[arg(long, short = 'n')]
    limit: Option<usize>,
    #[command(flatten)]
    from: When,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let limit = args.limit.unwrap_or(if args.since.is_some() { usize::MAX } else { DEFAULT_LIMIT });
    let mut rows = match args.name.as_ref().filter(|_| !args.cluster) {
        Some(name) => commits(&mut admin()?.inspect(name.as_str())?, &args, limit.saturating_add(1))?,
        None => actions(&admin()?, &args)?,
    };
    let is_cut_short = rows.len() > limit && args.limit.is_none();
    rows.truncate(limit);
    args.format.rows(rows)?;
    if is_cut_short {
        eprintln!("These are the newest {limit}; --limit or --since shows more.");
    }
    Ok(())
}

fn commits(inspector: &mut Inspector, args: &Args, limit: usize) -> anyhow::Result<Vec<Value>> {
    let head = inspector.info().head.version;
    let newest = match (args.until, args.from.at()) {
        (Some(At::Time(time)), _) => inspector.timeline(vec![time])?.pop().unwrap_or(head),
        (Some(At::Version(version)), _) => version,
        (_, At::Latest) => head,
        (_, at) => inspector.locate(at)?.version,
    };
    let (since, oldest) = match args.since {
        Some(At::Time(time)) => (time, Version(0)),
        Some(At::Version(version)) => (Timestamp(0), version),
        Some(At::Latest) => (Timestamp(0), head),
        None => Default::default(),
    };
    let is_too_late =
        |commit: &Attested| matches!(args.until, Some(At::Time(until)) if commit.entry.time > until);
    let commits = inspector.history(newest, oldest).filter(|commit| !commit.as_ref().is_ok_and(is_too_late));
    let commits = commits.take_while(|commit| !commit.as_ref().is_ok_and(|commit| commit.entry.time < since));
    let commits: Vec<_> = commits.take(limit).collect::<Result<_, _>>()?;
    let kept = inspector.info().oldest;
    let reaches_oldest = commits.last().is_none_or(|last| last.entry.version <= kept);
    if (args.since.is_some() || args.until.is_some()) && kept > Version(1) && reaches_oldest && oldest < kept
    {
        eprintln!("The commits before version {kept} have expired, or are outside the token's scope.");
    }
    let (gaps, last_recovered) = (inspector.gaps()?, inspector.last_recovered()?);
    let until = if let Some(At::Time(until)) = args.until { Some(until) } else { None };
    let shown_from = commits.get(limit - 1).map_or(oldest.max(kept), |beyond| beyond.entry.version.next());
    let is_in_view = |gap: &&Gap| {
        (gap.resumes <= newest || Some(gap.through) < until)
            && gap.resumes >= shown_from
            && gap.resumed >= since
    };
    for Gap { after, through, resumes, resumed } in gaps.iter().rev().filter(is_in_view) {
        let [from, to] = [*through, *resumed].map(output::time);
        eprintln!("Any commits from {from} to {to}, between versions {after} and {resumes}, were lost.");
    }
    // A table has the same columns in each row.
    let marked = if args.format.json { &gaps[..] } else { &[] };
    Ok(commits.iter().map(|commit| output::commit_after(marked, commit, last_recovered)).collect())
}

fn actions(admin: &Admin, args: &Args) -> anyhow::Result<Vec<Value>> {
    let time = |at: Option<At>, otherwise| match at {
        Some(At::Time(time)) => Ok(time),
        None | Some(At::Latest) => Ok(Timestamp(otherwise)),
        Some(At::Version(_)) => bail!("the cluster's log has no versions; give a time"),
    };
    let until = time(args.until, u64::MAX)?;
    let log = ActionLog::read(admin, time(args.since, 0)?)?;
    log.damaged()
        .for_each(|name| output::complain(format!("{name} is damaged, so its entries are missing here")));
    let entries =
        log.entries().into_iter().filter(|it| it.action.time <= until && is_about(it, args.name.as_ref()));
    Ok(entries.map(|entry| output::action(&entry)).collect())
}

pub fn is_about(entry: &Entry, database: Option<&Name>) -> bool {
    database.is_none_or(|database| entry.action.databases().any(|name| name == database.as_str()))
}
