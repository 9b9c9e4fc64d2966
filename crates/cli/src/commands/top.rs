use std::collections::HashMap;
use std::time::{Duration, Instant};

use console::Term;
use pagefold_client::{Activity, Admin, Name};
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::{Format, print};

/// Watch commits, aborts, waits and hot tables, with the busiest databases first
#[derive(clap::Args)]
pub struct Args {
    /// How often to look
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Stop after this many views
    #[arg(long, short = 'n')]
    count: Option<usize>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { every, count, format }: Args) -> anyhow::Result<()> {
    let (admin, terminal) = (admin()?, Term::stdout());
    let mut before = Sample::take(&admin)?;
    for _ in 0..count.unwrap_or(usize::MAX) {
        std::thread::sleep(every);
        let after = Sample::take(&admin)?;
        let mut rows = after.rates_since(&before);
        if terminal.is_term() && !format.json {
            terminal.clear_screen()?;
            let commits: u64 = rows.iter().filter_map(|row| row["commits_per_s"].as_u64()).sum();
            print(format!("{commits} commits a second in {} open databases\n", rows.len()))?;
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
    databases: HashMap<Name, (String, Activity)>,
}

impl Sample {
    pub fn take(admin: &Admin) -> anyhow::Result<Self> {
        let by_name = |(server, activity): (String, Activity)| (activity.name.clone(), (server, activity));
        Ok(Self { taken: Instant::now(), databases: admin.activities()?.into_iter().map(by_name).collect() })
    }

    /// A row for each database, the busiest first.
    pub fn rates_since(&self, before: &Self) -> Vec<Value> {
        let seconds = (self.taken - before.taken).as_secs_f64();
        let rates = |(server, after): &(String, Activity)| {
            row(server, before.databases.get(&after.name).map_or(after, |it| &it.1), after, seconds)
        };
        let mut rows: Vec<_> = self.databases.values().map(rates).collect();
        rows.sort_by_cached_key(|row| {
            (std::cmp::Reverse(row["commits_per_s"].as_u64()), row["database"].to_string())
        });
        rows
    }
}

/// Counts start again under a new owner, so a difference may come out as nothing for one view.
fn row(server: &str, before: &Activity, after: &Activity, seconds: f64) -> Value {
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
        "commits_per_s": (commits / seconds).round() as u64,
        "abort_percent": tenths(100.0 * conflicts / (commits + conflicts).max(1.0)),
        "waits_per_s": (waits / seconds).round() as u64,
        "mean_wait_ms": tenths(1000.0 * waited / waits.max(1.0)),
        "hottest": hottest,
        "size": after.size,
        "owner": server,
    })
}
