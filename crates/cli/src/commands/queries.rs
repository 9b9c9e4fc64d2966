use std::cmp::Reverse;
use std::time::Duration;

use pagefold_client::Name;
use pagefold_client::usage::{Cost, Costs};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format, milliseconds};

/// List the statements that have taken a database's applications the most time
///
/// They are without their values, and are counted since the database's owner took over. A statement's time lasts from its start
/// to its end, and so includes waits, and what the application does between its rows. Connections report every few seconds while
/// they are in use, and as they close.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// How many at most
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { name, limit, format }: Args) -> anyhow::Result<()> {
    let (usage, Costs(mut costs)) = admin()?.statement_costs(name.as_str())?;
    if let Some(load) = usage.load.filter(|_| costs.is_empty()) {
        output::complain(format!(
            "no connection has reported a statement since {}",
            output::time(load.since)
        ));
    }
    costs.sort_by_key(|(_, cost)| Reverse(cost.nanoseconds));
    let row = |(statement, Cost { calls, nanoseconds, pages, round_trips, bytes_read }): (String, Cost)| {
        json!({
            "total_ms": milliseconds(Duration::from_nanos(nanoseconds)),
            "calls": calls,
            "mean_ms": milliseconds(Duration::from_nanos(nanoseconds / calls.max(1))),
            "pages": pages,
            "round_trips": round_trips,
            "bytes_read": bytes_read,
            "statement": statement,
        })
    };
    format.rows(costs.into_iter().take(limit).map(row).collect())
}
