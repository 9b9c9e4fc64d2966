use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use console::Term;
use pagefold_client::usage::{Load, Usage, Usages};
use pagefold_client::{Admin, Error, Name};
use pagefold_format::words::printable;
use pagefold_protocol::placement::{PostState, RelayReport};
use serde_json::{Value, json};

use super::usage::Figure;
use crate::options::admin;
use crate::output::{Format, print};
use crate::pattern::Pattern;

/// Watch each database's reads, commits, server time, aborts and waits, with the busiest first
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    #[arg(default_value = "*")]
    pattern: Pattern,
    /// Put those first that have the most of this
    #[arg(long, value_name = "FIGURE", default_value = "time")]
    by: Figure,
    /// How often to look
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Stop after this many views
    #[arg(long, short = 'n')]
    count: Option<usize>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { pattern, by, every, count, format }: Args) -> anyhow::Result<()> {
    let (admin, terminal) = (admin()?, Term::stdout());
    let mut before = Sample::take(&admin, &pattern)?;
    for _ in 0..count.unwrap_or(usize::MAX) {
        std::thread::sleep(every);
        let after = Sample::take(&admin, &pattern)?;
        let mut rows = after.rates_since(&before, by);
        if terminal.is_term() && !format.json {
            terminal.clear_screen()?;
            let commits: u64 = rows.iter().filter_map(|row| row["commits_per_s"].as_u64()).sum();
            print(format!("{commits} commits a second in {} open databases", rows.len()))?;
            let overloaded = after.overloaded.join(", ");
            print(if overloaded.is_empty() {
                overloaded
            } else {
                format!("overloaded: {}", printable(&overloaded))
            })?;
            rows.truncate(usize::from(terminal.size().0).saturating_sub(4));
        }
        format.rows(rows)?;
        before = after;
    }
    Ok(())
}

/// Every open database's counts at one moment, and its owner.
pub struct Sample {
    taken: Instant,
    databases: Usages,
    /// Each one's cores, and why it is where it is.
    placed: HashMap<Name, (f32, Option<String>)>,
    relays: HashMap<Name, Vec<RelayReport>>,
    /// The servers that want relief.
    overloaded: Vec<String>,
}

impl Sample {
    pub fn take(admin: &Admin, pattern: &Pattern) -> anyhow::Result<Self> {
        let (mut databases, servers) = match admin.servers() {
            // A tenant's token finds the servers through its databases.
            Err(Error::Denied(_)) => {
                let names = Vec::from_iter(pattern.list(admin)?.into_iter().map(|listing| listing.name));
                (admin.usage_of(&names, pattern.prefix()), Vec::new())
            }
            servers => servers
                .map(|servers| (admin.usage_on(&servers, pattern.prefix()), admin.placements(&servers)))?,
        };
        databases.retain(|name, _| pattern.matches(name));
        let overloaded =
            servers.iter().filter(|(_, it)| it.is_overloaded).map(|(it, _)| it.clone()).collect();
        let placed = servers.into_iter().flat_map(|(_, it)| it.databases).map(|it| {
            let kept = it.is_assigned.then(|| "kept here by `move`".to_owned());
            (it.name, (it.cores, it.why.into_iter().chain(kept).reduce(|why, kept| format!("{why}; {kept}"))))
        });
        let (taken, owners) =
            (Instant::now(), BTreeSet::from_iter(databases.values().map(|(it, _)| it.clone())));
        let relays = admin.relays(&Vec::from_iter(owners), pattern.prefix()).into_iter().collect();
        Ok(Self { taken, databases, placed: placed.collect(), relays, overloaded })
    }

    /// A row for each database, the busiest first.
    pub fn rates_since(&self, before: &Self, by: Figure) -> Vec<Value> {
        let seconds = (self.taken - before.taken).as_secs_f64();
        let rates = |(server, after): &(String, Usage)| {
            let mut row = row(
                server,
                before.databases.get(&after.activity.name).map_or(after, |it| &it.1),
                after,
                seconds,
            );
            let (cores, why) = self.placed.get(&after.activity.name).cloned().unzip();
            let hundredths = |cores: f32| (f64::from(cores) * 100.0).round() / 100.0;
            row["cores"] = json!(cores.map(hundredths));
            let relays = self.relays.get(&after.activity.name);
            row["relays"] =
                json!(relays.map(|all| all.iter().filter(|it| it.state == PostState::Serving).count()));
            row["relay_cores"] =
                json!(relays.map(|all| hundredths(all.iter().filter_map(|it| it.cores).sum())));
            row["overloaded"] = self.overloaded.contains(server).into();
            row["placed"] = json!(why);
            row
        };
        let mut rows: Vec<_> = self.databases.values().map(rates).collect();
        by.sort(&mut rows);
        rows
    }
}

/// Counts start again under a new owner, so a difference may come out as nothing for one view.
fn row(server: &str, before: &Usage, after: &Usage, seconds: f64) -> Value {
    let (loads, before, after) = (before.load.zip(after.load), &before.activity, &after.activity);
    let rate = |count: fn(Load) -> u64| {
        loads.map(|(old, new)| count(new).saturating_sub(count(old)) as f64 / seconds)
    };
    let commits = after.version.0.saturating_sub(before.version.0) as f64;
    let conflicts = after.conflicts.saturating_sub(before.conflicts) as f64;
    let waits = after.waits.saturating_sub(before.waits) as f64;
    let waited = after.waited.saturating_sub(before.waited).as_secs_f64();
    let heat = after.trees.iter().map(|(name, tree)| {
        let earlier =
            before.trees.iter().map(|(_, earlier)| earlier).find(|earlier| earlier.root == tree.root);
        let (waited, conflicts) =
            earlier.map(|earlier| (earlier.waited, earlier.conflicts)).unwrap_or_default();
        ((tree.waited.saturating_sub(waited), tree.conflicts.saturating_sub(conflicts)), name)
    });
    let hottest = heat.max().filter(|(heat, _)| *heat != Default::default()).map(|(_, name)| name);
    let tenths = |value: f64| (value * 10.0).round() / 10.0;
    json!({
        "database": after.name,
        "reads_per_s": rate(|it| it.reads).map(|rate| rate.round() as u64),
        "commits_per_s": (commits / seconds).round() as u64,
        "bytes_per_s": rate(|it| it.bytes_read + it.bytes_written).map(|rate| rate as u64),
        "server_ms_per_s": rate(|it| it.work.as_micros() as u64).map(|rate| tenths(rate / 1000.0)),
        "abort_percent": tenths(100.0 * conflicts / (commits + conflicts).max(1.0)),
        "waits_per_s": (waits / seconds).round() as u64,
        "mean_wait_ms": tenths(1000.0 * waited / waits.max(1.0)),
        "hottest": hottest,
        "size": after.size,
        "stored": after.stored_bytes,
        "owner": server,
    })
}
