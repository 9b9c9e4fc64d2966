mod survivor;

use std::env;
use std::fs::File;
use std::io::Read;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pagefold_client::{Admin, Client, Settings, TLS_SCHEME};
use pagefold_recovery::Cluster;
use pagefold_recovery::region::{Hold, Lag, Pair, follow};
use serde_json::json;

use crate::daemon::{allow_many_files, stop_signal};
use crate::options::admin;
use crate::output;

const LINE_EVERY: Duration = Duration::from_secs(5);
const JSON_EVERY: Duration = Duration::from_secs(1);
const MOST_PROBLEMS: usize = 5;
/// Each request that is under way takes one, and one is under way to each server of both clusters.
const MOST_THREADS: usize = 4096;

/// Keep this cluster a read-only copy of one in another region
///
/// The cluster at PAGEFOLD_URL must be empty at first. It gets every database with its history, and then each commit. This
/// stays in the foreground, and shows the lag. It can be stopped and started at any time, and ends once `pagefold promote` has run.
///
/// From then on, a source that has been down takes no writes until this has told it that the follower was not promoted.
/// Nor does one from which this has been cut off for 10 s, or frozen as long. If this is stopped, it tells the
/// source to go on, or fails. If it is killed, a second process does that.
///
/// Both clusters need an admin's token for all databases. PAGEFOLD_SOURCE_TOKEN, PAGEFOLD_SOURCE_TOKEN_FILE and
/// PAGEFOLD_SOURCE_CA are for the source, if it needs others than the follower.
#[derive(clap::Args)]
pub struct Args {
    /// One or more of the source's servers
    #[arg(long, value_name = "URL")]
    from: String,
    // Gains a follower that catches up after its source has gone back. Off because the copy may have the only trace of those
    // commits. Turn it on once you have exported them. See journal/bugs/follower-drops-what-source-lost.md.
    /// Drop a copy even if it has commits that the source has lost, and copy afresh what the source has of that database
    #[arg(long)]
    replace_diverged: bool,
    /// Follow a source again that has been told to forget this follower
    #[arg(long)]
    rejoin: bool,
    /// Print a line of JSON each second
    #[arg(long)]
    json: bool,
    /// Be that second process, or start it
    #[arg(long, hide = true)]
    survivor: Option<u8>,
}

pub fn run(Args { from, replace_diverged, rejoin, json, survivor }: Args) -> Result<()> {
    if let Some(generation) = survivor {
        return survivor::run(&from, generation);
    }
    let (mut pair, own) = (pair_with(&from, Duration::MAX)?, Settings::from_env()?.url);
    let apart = Cluster::new(other_region("SOURCE", &from, Duration::MAX)?);
    (pair.replaces_diverged, pair.rejoins) = (replace_diverged, rejoin);
    let (mut last, every) = (None::<(Instant, _)>, if json { JSON_EVERY } else { LINE_EVERY });
    let show_some = move |lag: Lag| {
        let state = (lag.copying == 0, lag.problems.is_empty());
        if last.is_none_or(|(shown, before)| shown.elapsed() >= every || before != state) {
            last = Some((Instant::now(), state));
            // Following matters more than showing it.
            _ = show(lag, json);
        }
    };
    let survivor = survivor::start(&from).context("cannot start a second process")?;
    let hold = Hold::new(apart, survivor, secret()?);
    block_on(async {
        let stopped = stop_signal()?;
        let outcome = tokio::select! {
            outcome = follow(pair, hold.clone(), [from, own], show_some) => outcome,
            handed_over = async { stopped.await; hold.hand_over().await } => {
                return Ok(hold.end().await.and(handed_over)?);
            }
        };
        if let Err(error) = hold.end().await {
            output::warn(&[error.to_string()]);
        }
        outcome?;
        output::complain("the follower has been promoted, so there is nothing more to follow");
        Ok(())
    })
}

/// What this command's terms are known by.
pub fn secret() -> Result<[u8; 16]> {
    let mut secret = [0; 16];
    File::open("/dev/urandom")?.read_exact(&mut secret)?;
    Ok(secret)
}

fn show(
    Lag { databases, copying, copied, through, behind, slowest, mut problems }: Lag,
    json: bool,
) -> Result<()> {
    let seconds = behind.as_millis() as f64 / 1000.0;
    if let Some(more @ 1..) = problems.len().checked_sub(MOST_PROBLEMS) {
        problems.splice(MOST_PROBLEMS.., [format!("and {more} more")]);
    }
    if json {
        return output::print(json!({
            "databases": databases,
            "copying": copying,
            "lag_seconds": seconds,
            "bytes_copied": copied,
            "through": output::time(through),
            "slowest": slowest,
            "problems": problems,
        }));
    }
    output::warn(&problems);
    let copying = if copying > 0 {
        format!(", of which {copying} still have to be copied ({} so far)", output::size(copied))
    } else {
        String::new()
    };
    let slowest =
        slowest.filter(|_| behind > LINE_EVERY).map(|name| format!(" in {name}")).unwrap_or_default();
    output::print(format!(
        "Following {}{copying}. The lag is {seconds:.1} s{slowest}.",
        output::databases(databases)
    ))
}

/// The cluster that the environment names, and a source that is waited for no longer than `timeout`.
pub fn pair_with(url: &str, timeout: Duration) -> Result<Pair> {
    let source = other_region("SOURCE", url, timeout).context("cannot use the source")?;
    Ok(Pair::new(Cluster::new(source), Cluster::new(admin()?), |warning| output::warn(&[warning])))
}

/// The cluster at a URL, with any token and authorities that the variables of its `role` give.
pub fn other_region(role: &str, url: &str, timeout: Duration) -> Result<Admin> {
    let variable = |name| env::var(format!("PAGEFOLD_{role}_{name}")).ok().filter(|value| !value.is_empty());
    let own = Settings::from_env()?;
    let (token, token_file) = (variable("TOKEN"), variable("TOKEN_FILE").map(Into::into));
    let mut settings = Settings { url: url.into(), timeout: own.timeout.min(timeout), ..own.clone() };
    // A token that is meant for TLS never goes out without.
    if token.is_some() || token_file.is_some() || own.url.contains(TLS_SCHEME) && !url.contains(TLS_SCHEME) {
        (settings.token, settings.token_file) = (token, token_file);
    }
    settings.authorities = variable("CA").map(Into::into).or(own.authorities);
    Ok(Admin::new(Client::new(settings)?))
}

/// Does some work, and does not wait for the requests that it leaves under way to a region that is down.
pub fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    allow_many_files();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MOST_THREADS)
        .build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}
