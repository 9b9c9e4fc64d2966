//! Applying a script to one database in a process of its own.
//!
//! A tenant's triggers, views and indexes run with the script, and may never end. SQLite can be interrupted only between
//! its instructions, and its limit on memory is for a whole process. A child that is stopped takes nothing else with it.

use std::env;
use std::io::{self, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::anyhow;
use nix::sys::signal::{SIGHUP, SIGINT, SIGTERM, SigSet};
use pagefold_client::{At, Client, Connection, Settings, Target};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use serde::{Deserialize, Serialize};

use crate::each::{Done, UnknownOutcome};
use crate::options::admin;
use crate::output;

/// Seconds of CPU time for any database, and one more for each megabyte of it and of the script.
const LEAST_SECONDS: u64 = 15;
const MOST_SECONDS: u64 = 3600;
/// The same for memory, beside the page cache.
const LEAST_BYTES: u64 = 1 << 30;
const MOST_BYTES: u64 = 16 << 30;
const BYTES_FOR_EACH_BYTE: u64 = 4;

const STOPPED: &str =
    "it took too much time or memory and was stopped; look at its triggers and views, or pass --no-limits";

/// A line of the child's output.
#[derive(Serialize, Deserialize)]
enum Report {
    /// Until this, nothing has been saved.
    MaySave,
    Applied(Done),
    Failed {
        why: String,
        is_unknown: bool,
    },
}

/// Runs this command again for one database, and returns what it says of that. It needs a thread of its own.
pub fn apply(name: &str, script: &str) -> anyhow::Result<Done> {
    // The file may have been replaced by an upgrade since this started.
    let mut command = Command::new("/proc/self/exe");
    command.args(env::args_os().nth(1)).arg(format!("--only={name}")).args(env::args_os().skip(2));
    // The allocator would otherwise reserve all that the child may have before it has used any.
    command.env("MIMALLOC_ARENA_RESERVE", "64MiB");
    // A pipe can be read only once, and /dev/stdin is another file there. An ordinary one may get a new token.
    let is_only_ours = |file: &PathBuf| {
        !file.is_file() || ["/dev/stdin", "/dev/fd", "/proc"].iter().any(|it| file.starts_with(it))
    };
    if Settings::from_env()?.token_file.as_ref().is_some_and(is_only_ours) {
        command.envs(admin()?.token()?.map(|token| ("PAGEFOLD_TOKEN", token)));
    }
    // Ctrl-C is for the parent, which lets this one finish. The child inherits this thread's mask, and so is safe even
    // from a signal that comes while it is being made.
    SigSet::from_iter([SIGHUP, SIGINT, SIGTERM]).thread_block()?;
    command.process_group(0);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    // If it has died, its status says more than this error.
    _ = child.stdin.take().expect("it was piped").write_all(format!("{script}\0").as_bytes());
    let reports =
        serde_json::Deserializer::from_reader(io::BufReader::new(child.stdout.take().expect("it was piped")));
    let last = reports.into_iter().map_while(Result::ok).last();
    // There is no status if we were started with SIGCHLD ignored, and the reports are true all the same.
    let status = child.wait();
    let is_limit =
        |signal| [Signal::XCPU, Signal::XFSZ, Signal::ABORT].iter().any(|it| signal == it.as_raw());
    let stopped = || match status {
        Ok(status) if status.signal().is_some_and(is_limit) => anyhow!(STOPPED),
        Ok(status) => anyhow!("its process ended with {status}"),
        Err(_) => anyhow!("its process ended early"),
    };
    match last {
        Some(Report::Applied(done)) => Ok(done),
        Some(Report::Failed { why, is_unknown: false }) => Err(anyhow!(why)),
        Some(Report::Failed { why, .. }) => Err(anyhow!(why).context(UnknownOutcome)),
        Some(Report::MaySave) => Err(stopped().context(UnknownOutcome)),
        None => Err(stopped().context("nothing was changed")),
    }
}

/// The child's side. `work` is given the script.
pub fn serve(work: impl FnOnce(&str) -> anyhow::Result<Done>) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let script = io::read_to_string(io::stdin())?;
    // The parent may have died as it wrote, and the first half of a script can be a script.
    let script = script.strip_suffix('\0').ok_or_else(|| anyhow!("the script was cut short"))?;
    report(&work(script).map_or_else(failure, Report::Applied))
}

fn failure(error: anyhow::Error) -> Report {
    // The parent adds those words again.
    let why = format!("{error:#}").replacen(&format!("{UnknownOutcome}: "), "", 1);
    Report::Failed { why, is_unknown: error.is::<UnknownOutcome>() }
}

/// Must come before anything that can commit.
pub fn announce_saving() -> anyhow::Result<()> {
    report(&Report::MaySave)
}

fn report(report: &Report) -> anyhow::Result<()> {
    let mut out = io::stdout();
    out.write_all(&serde_json::to_vec(report)?).and_then(|()| out.flush()).map_err(output::failed)
}

/// Limits this process by the size of its work. Time that is spent waiting for other writers does not count.
/// Returns that size.
pub fn limit(name: &str, script: &str) -> anyhow::Result<u64> {
    let target = Target { name: name.into(), at: At::Latest, create: false, read_only: true };
    let bytes = Connection::open(Client::from_env()?, target)?.size().saturating_add(script.len() as u64);
    let seconds = MOST_SECONDS.min(LEAST_SECONDS + (bytes >> 20));
    let memory = MOST_BYTES.min(bytes.saturating_mul(BYTES_FOR_EACH_BYTE).saturating_add(LEAST_BYTES));
    let memory = memory.saturating_add(Settings::from_env()?.cache_bytes);
    for (resource, most) in [(Resource::Cpu, seconds), (Resource::Data, memory), (Resource::Core, 0)] {
        lower(resource, most)?;
    }
    Ok(bytes)
}

pub fn lower(resource: Resource, most: u64) -> rustix::io::Result<()> {
    let before = getrlimit(resource);
    setrlimit(resource, Rlimit { current: Some(most.min(before.current.unwrap_or(most))), ..before })
}
