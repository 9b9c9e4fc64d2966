use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagefold_recovery::{Cluster, Progress, backup};
use pagefold_store::Objects;

use crate::options::admin;
use crate::output;

/// Copy what is new of every database, with its history, to a folder or a bucket
///
/// When it succeeds, the backup has every commit that was acknowledged before it began. It can be killed at any
/// moment. What is dropped, or leaves a shortened window, stays in the backup until the old window has passed.
#[derive(clap::Args)]
pub struct Args {
    /// Where the backup is, as seen from this machine. Nothing else may write there
    #[arg(long, value_name = "PATH|s3://BUCKET", env = "PAGEFOLD_BACKUP", hide_env_values = true)]
    to: String,
    /// Go on until stopped, and begin a backup this often, such as 1m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { to, every }: Args) -> Result<()> {
    crate::daemon::allow_many_files();
    let (cluster, store) = (Cluster::new(admin()?), Objects::open(&to)?);
    // What follows a question mark may be a key.
    let description = to.split('?').next().unwrap_or_default();
    let Some(every) = every else { return once(&cluster, &store, description).await };
    loop {
        let began = Instant::now();
        match once(&cluster, &store, description).await {
            Err(error) if !error.is::<output::Closed>() => output::complain(error),
            outcome => outcome?,
        }
        tokio::time::sleep(every.saturating_sub(began.elapsed())).await;
    }
}

async fn once(cluster: &Cluster, store: &Objects, description: &str) -> Result<()> {
    let progress = Progress::default();
    let done =
        output::showing("Backing up", &progress, backup(cluster, store, description, &progress)).await?;
    ensure!(done.problems.is_empty(), "the backup is not complete:\n  {}", done.problems.join("\n  "));
    let (databases, copied) = (output::databases(done.databases), output::size(progress.copied()));
    output::print(format!("Backed up {databases} to {description}, of which {copied} was new."))
}
