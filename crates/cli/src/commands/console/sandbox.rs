//! Running a job in a process of its own.
//!
//! SQLite can be interrupted only between its instructions, and one of those can take minutes. Its limit on
//! memory is for a whole process. A child can be killed at any point, and takes nothing else with it.

use std::io::stdin;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Resource, Rlimit, Signal, set_parent_process_death_signal, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::job::Job;
use crate::output::print;

const LONGEST_JOB: Duration = Duration::from_secs(10);
const MEMORY_BYTES: u64 = 1 << 30;
const PAGE_CACHE: &str = "32MB";
/// The exit status of a job that has an explanation on standard error. A crash has another.
const EXPLAINED: i32 = 1;

/// Returns the job's JSON. Dropping this kills the child, as when the visitor moves on.
pub async fn run(job: &Job, token: Option<String>) -> anyhow::Result<Vec<u8>> {
    // The file may have been replaced by an upgrade since this started.
    let mut command = Command::new("/proc/self/exe");
    command
        .args(["console", "--job"])
        .env("PAGEFOLD_TOKEN", token.unwrap_or_default())
        .env_remove("PAGEFOLD_TOKEN_FILE")
        .env("PAGEFOLD_CACHE", PAGE_CACHE);
    // The allocator would otherwise reserve all that the child may have before it has used any.
    command.env("MIMALLOC_ARENA_RESERVE", "64MiB");
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let finish = async {
        child.stdin.take().expect("it was piped").write_all(&serde_json::to_vec(job)?).await?;
        child.wait_with_output().await
    };
    let too_long =
        || format!("that took over {LONGEST_JOB:?} and was stopped; ask for less, or use the command line");
    let output = tokio::time::timeout(LONGEST_JOB, finish).await.ok().with_context(too_long)??;
    let complaint = String::from_utf8_lossy(&output.stderr);
    match (output.status.code(), complaint.rsplit_once("pagefold: ")) {
        (Some(0), _) => Ok(output.stdout),
        (Some(EXPLAINED), Some((_, why))) => bail!("{}", why.trim()),
        _ => bail!("that needed too much memory and was stopped; ask for less, or use the command line"),
    }
}

/// The child's side.
pub fn work() -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    for (resource, most) in [(Resource::Data, MEMORY_BYTES), (Resource::Fsize, 0), (Resource::Core, 0)] {
        setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) })?;
    }
    print(serde_json::from_reader::<_, Job>(stdin().lock())?.run()?)
}
