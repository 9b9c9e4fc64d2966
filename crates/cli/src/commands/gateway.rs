use std::env;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;
use pagefold_gateway::Config;

use crate::output::print;
use crate::{daemon, security};

/// Each token has a page cache of its own, so the usual size would be too much.
const CACHE: &str = "16MB";

/// Serve SQL over HTTP, to libSQL's clients
///
/// A database is at GATEWAY_URL/db/NAME/. Each caller gives a token of their own, which is passed on to the cluster.
/// PAGEFOLD_TOKEN is not used, and PAGEFOLD_CACHE is for each token [default: 16MB].
#[derive(clap::Args)]
pub struct Args {
    /// Where to listen. Anything but loopback needs TLS and tokens
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7481")]
    listen: SocketAddr,
    /// Stop a request's SQL after this long
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = parse_limit)]
    request_time: Duration,
    /// Roll back a transaction that has waited this long for its next request
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_limit)]
    idle_transaction: Duration,
    /// For requests, answers and SQLite. One tenant may have a quarter
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    memory: ByteSize,
    /// Run this command, as the gateway's child
    #[arg(last = true, hide = true)]
    job: Vec<String>,
    #[command(flatten)]
    guards: security::Guards,
}

#[derive(Parser)]
enum Job {
    Create(super::create::Args),
    Fork(super::fork::Args),
    Drop(super::drop::Args),
}

pub fn run(Args { listen, request_time, idle_transaction, memory, job, guards }: Args) -> anyhow::Result<()> {
    if !job.is_empty() {
        return run_job(job).inspect_err(|error| _ = print(pagefold_gateway::report(error)));
    }
    // The extension takes this from the environment, which can be changed safely only for a new program.
    if env::var_os("PAGEFOLD_CACHE").is_none_or(|size| size.is_empty()) {
        let mut again = Command::new(env::current_exe()?);
        return Err(again.args(env::args_os().skip(1)).env("PAGEFOLD_CACHE", CACHE).exec().into());
    }
    let (identity, keyring) = guards.load(listen)?;
    let config = Config { listen, identity, keyring, request_time, idle_transaction, memory: memory.0 };
    daemon::prepare()?;
    let runtime = pagefold_gateway::runtime()?;
    let ready = |url: &str| print(format!("GATEWAY_URL={url}"));
    let served =
        runtime.block_on(async { pagefold_gateway::run(config, ready, daemon::stop_signal()?).await });
    runtime.shutdown_background();
    served
}

fn run_job(words: Vec<String>) -> anyhow::Result<()> {
    match Job::try_parse_from(["pagefold".into()].into_iter().chain(words))? {
        Job::Create(args) => super::create::run(args),
        Job::Fork(args) => super::fork::run(args),
        Job::Drop(args) => super::drop::run(args),
    }
}

fn parse_limit(text: &str) -> anyhow::Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(
        !time.is_zero() && time <= Duration::from_hours(24),
        "give a time above zero, of up to a day"
    );
    Ok(time)
}
