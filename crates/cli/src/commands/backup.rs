use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagefold_recovery::{Cluster, Progress, backup};
use pagefold_store::Objects;

use crate::options::admin;
use crate::output;

/// Copy what is new of every database, with its history, to a folder or a bucket
///
/// When it succeeds, the backup has every commit that was acknowledged before it began. It can be killed at any
/// moment. It only adds: whatever the source drops, loses or goes back on stays until its window has passed.
#[derive(clap::Args)]
pub struct Args {
    /// Where the backup is, as seen from this machine. Nothing else may write there
    #[arg(long, value_name = "PATH|s3://BUCKET", env = "PAGEFOLD_BACKUP", hide_env_values = true)]
    to: String,
    // Gains a backup that stays close behind its source, with no cron. That was not measured for this flag.
    // Off because the command then never ends. Turn it on to run it as a service. journal/backup-only-adds.md
    // has the design of the runs.
    /// Go on until stopped, and begin a backup this often, such as 1m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    // Finds damage now, and not within a week. Neither gain nor cost was measured. Off because it reads the
    // whole backup. Turn it on for a drill, or when you doubt the backup's disk. See
    // journal/backup-only-adds.md.
    /// Read the whole backup, name what is damaged, and copy that again if the source has it. Without this, each run
    /// reads a part, and all is read once a week
    #[arg(long)]
    verify: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { to, every, mut verify }: Args) -> Result<()> {
    crate::daemon::allow_many_files();
    let (cluster, store) = (Cluster::new(admin()?), Arc::new(Objects::open(&to)?));
    let Some(every) = every else { return once(&cluster, &store, &to, verify).await };
    loop {
        let began = Instant::now();
        once(&cluster, &store, &to, std::mem::take(&mut verify)).await.unwrap_or_else(output::complain);
        tokio::time::sleep(every.saturating_sub(began.elapsed())).await;
    }
}

async fn once(cluster: &Cluster, store: &Arc<Objects>, to: &str, verify: bool) -> Result<()> {
    // What follows a question mark may be a key.
    let description = to.split('?').next().unwrap_or_default();
    let progress = Progress::default();
    let done = output::showing(
        "Backing up",
        &progress,
        backup(cluster, store.clone(), description, verify, &progress),
    )
    .await?;
    output::warn(&done.warnings);
    ensure!(done.problems.is_empty(), "the backup is not complete:\n  {}", output::lines(&done.problems));
    let (databases, copied) = (output::databases(done.databases), output::size(progress.copied()));
    output::print(format!("Backed up {databases} to {}, of which {copied} was new.", Objects::describe(to)))
}
