//! What the page asks that takes little work, whatever a database holds.

use std::time::Duration;

use pagefold_client::{Admin, At, Error, Inspector, Name};
use pagefold_format::{Timestamp, Version};
use pagefold_inspect::action_log::ActionLog;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::commands::top::Sample;
use crate::commands::usage::Figure;
use crate::commands::{hot, log, status};
use crate::options::parse_moment_by;
use crate::output;

/// The timeline costs one lookup for each bar, however many commits there are.
const BARS: u64 = 120;
const COMMITS_ON_A_PAGE: usize = 50;
const MOST_ACTIONS: usize = 1000;
const RATES_OVER: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Question {
    Databases,
    /// A database, and the commit that a version or a time means.
    Moment {
        database: Name,
        id: Option<String>,
        at: String,
    },
    Timeline {
        database: Name,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    },
    Commits {
        database: Name,
        newest: Version,
    },
    Actions {
        database: Option<Name>,
    },
    Status,
    Top,
    /// The same for the token's own databases, whatever its scope.
    Load,
    /// This one parses the database's schema, so it is answered only as a job.
    Hot {
        database: Name,
    },
}

impl Question {
    pub fn answer(self, admin: &Admin) -> anyhow::Result<Value> {
        let inspect =
            |database: Name| admin.inspect(database.as_str()).map_err(|it| explained(it, admin, &database));
        Ok(match self {
            Self::Databases => admin
                .list()?
                .into_iter()
                .map(|it| json!({"name": it.name, "created": output::time(it.created)}))
                .collect(),
            Self::Moment { database, id, at } => {
                let inspector = inspect(database)?;
                ensure_same(&inspector, id.as_deref())?;
                moment(inspector, parse_moment_by(&at, || Ok(admin.present()?.date))?)?
            }
            Self::Timeline { database, since, until } => timeline(inspect(database)?, since, until)?,
            Self::Commits { database, newest } => {
                let mut inspector = inspect(database)?;
                let gaps = inspector.gaps()?;
                let last_recovered = inspector.last_recovered()?;
                let commits = inspector.history(newest, Version(0)).take(COMMITS_ON_A_PAGE + 1);
                commits
                    .map(|commit| commit.map(|commit| output::commit_after(&gaps, &commit, last_recovered)))
                    .collect::<Result<_, _>>()?
            }
            Self::Actions { database } => {
                let log = ActionLog::read(admin, Timestamp(0))?;
                let entries = log.entries();
                let mut wanted = entries.iter().filter(|entry| log::is_about(entry, database.as_ref()));
                let entries: Value = wanted.by_ref().take(MOST_ACTIONS).map(output::action).collect();
                json!({"entries": entries, "has_more": wanted.next().is_some(), "damaged": Value::from_iter(log.damaged())})
            }
            Self::Status => status::seen_by_servers(admin)?.iter().map(status::row).collect(),
            Self::Top => admin.servers().map(|_| Self::Load)?.answer(admin)?,
            Self::Load => {
                let all = "*".parse()?;
                let before = Sample::take(admin, &all)?;
                std::thread::sleep(RATES_OVER);
                Sample::take(admin, &all)?.rates_since(&before, Figure::Time).into()
            }
            Self::Hot { database } => {
                let validation = admin.validation(database.as_str())?;
                hot::Trees::of(admin, &database, &validation)?.with_advice().into()
            }
        })
    }
}

/// Says of a missing database whether it has been dropped.
fn explained(error: Error, admin: &Admin, name: &Name) -> anyhow::Error {
    let dropped = matches!(error, Error::NotFound(_)).then(|| admin.list_dropped().ok()).flatten();
    let last = dropped
        .into_iter()
        .flat_map(|it| it.found)
        .filter(|it| it.listing.name == *name)
        .max_by_key(|it| it.at);
    let Some(last) = last else { return error.into() };
    let [at, until] = [last.at, last.until].map(output::time);
    Error::NotFound(format!("{name} was dropped at {at}. Until {until}, `pagefold undrop` brings it back"))
        .into()
}

/// A link has its database's id, since a name can be dropped and made again.
pub fn ensure_same(inspector: &Inspector, id: Option<&str>) -> anyhow::Result<()> {
    let listing = &inspector.info().listing;
    anyhow::ensure!(
        id.is_none_or(|id| id == listing.id.to_string()),
        "this link is to another database than the one that is now called {}",
        listing.name
    );
    Ok(())
}

fn moment(mut inspector: Inspector, at: At) -> anyhow::Result<Value> {
    let (version, info) = (inspector.locate(at)?.version, inspector.info().clone());
    let previous = match version.0.checked_sub(1).map(Version).filter(|previous| *previous >= info.oldest) {
        Some(previous) => {
            let commit = inspector.history(previous, Version(0)).next().transpose()?;
            Some(commit.map_or(info.oldest, |commit| commit.entry.version))
        }
        None => None,
    };
    let lost = inspector.gaps()?.into_iter().find(|gap| gap.after == version);
    Ok(json!({
        "commit": output::commit(&inspector.commit(version)?, inspector.last_recovered()?),
        "id": info.listing.id.to_string(),
        "previous": previous,
        "next": lost.map_or(version.next(), |gap| gap.resumes),
        "head": info.head.version.max(version),
        "oldest": info.oldest,
        "retention": output::duration(info.retention),
    }))
}

fn timeline(
    mut inspector: Inspector,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
) -> anyhow::Result<Value> {
    let (oldest, head) = (inspector.info().oldest, inspector.info().head);
    let last = until.map_or(head.time, |until| until.min(head.time)).0;
    let first = inspector.commit(oldest)?.entry.time.max(since.unwrap_or_default()).0.min(last);
    let width = (last - first).div_ceil(BARS).max(1);
    let edges: Vec<_> = (0..=BARS).map(|bar| Timestamp(first + bar * width)).collect();
    let versions = inspector.timeline(edges.clone())?;
    let (gaps, mut bars) = (inspector.gaps()?, Vec::new());
    for (times, versions) in edges.windows(2).zip(versions.windows(2)) {
        let mut commits = versions[1].0.saturating_sub(versions[0].0);
        // Each commit takes a microsecond at least, so here the numbers have jumped, as they do in a recovery.
        if commits > width {
            commits =
                inspector.history(versions[1], versions[0].next()).take(usize::from(u16::MAX)).count() as u64;
        }
        let mut bar = json!({"start": times[0], "end": times[1], "commits": commits, "version": versions[1]});
        if let Some(gap) = gaps.iter().rfind(|gap| gap.through < times[1] && times[0] < gap.resumed) {
            bar["lost"] = true.into();
            if times[1] < gap.resumed {
                bar["version"] = Value::Null;
            }
        }
        bars.push(bar);
    }
    Ok(bars.into())
}
