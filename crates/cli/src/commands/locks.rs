use anyhow::{Context, ensure};
use pagefold_client::{Admin, Name};
use pagefold_protocol::locks::{Hold, Locks};
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::{self, Format, print};
use crate::pattern::Pattern;

/// Show who holds a database's lock and how many wait for it, or end that hold
///
/// A holder that is ended gets SQLITE_INTERRUPT, and its transaction saves nothing. A statement outside a transaction that may
/// have given rows, as with RETURNING, is never ended. `pagefold set NAME idle-lock 30s` ends idle holders by itself.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    #[arg(default_value = "*")]
    pattern: Pattern,
    /// End the hold on one database's exclusive lock
    #[arg(long)]
    end: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { pattern, end, format }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    if end {
        return end_hold(&admin, &pattern.name().context("--end takes one database's name")?, &format);
    }
    let names = Vec::from_iter(pattern.require(&admin)?.iter().map(Name::to_string));
    let (mut holds, mut failures) = (Vec::new(), Vec::new());
    for (name, locks) in names.iter().zip(admin.locks_of(&names)) {
        match locks {
            Ok(Locks { holds: some, waiters, .. }) => {
                holds.extend(some.into_iter().map(|it| (name, it, waiters)))
            }
            Err(error) => failures.push(format!("{name}: {error}")),
        }
    }
    holds.sort_by_key(|(_, hold, _)| std::cmp::Reverse(hold.age));
    if !holds.is_empty() || format.json {
        format.rows(holds.iter().map(|(name, hold, waiters)| row(name, hold, *waiters)).collect())?;
    } else if failures.is_empty() {
        print("No lock is held.")?;
    }
    ensure!(failures.is_empty(), "not every database is shown:\n  {}", output::lines(&failures));
    Ok(())
}

fn end_hold(admin: &Admin, name: &Name, format: &Format) -> anyhow::Result<()> {
    let Locks { holds, waiters, .. } = admin.locks_of(&[name.to_string()]).remove(0)?;
    let Some(hold) = holds.first() else {
        return if format.json {
            format.rows(Vec::new())
        } else {
            print(format!("No lock of {name} is held."))
        };
    };
    admin.end_hold(name.as_str(), hold)?;
    format.rows(vec![row(name.as_str(), hold, waiters)])?;
    if format.json { Ok(()) } else { print("\nThis hold has ended.") }
}

fn row(name: &str, hold: &Hold, waiters: u64) -> Value {
    let seconds = |time: std::time::Duration| (time.as_secs_f64() * 10.0).round() / 10.0;
    json!({
        "database": name,
        "lock": if hold.is_exclusive { "exclusive" } else { "predicate" },
        "subject": hold.subject,
        "address": hold.address,
        "age_s": seconds(hold.age),
        "idle_s": hold.idle.map(seconds),
        "waiters": waiters,
    })
}
