use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagefold_recovery::{Cluster, Options, Progress, Recovered, recover};
use pagefold_store::{Objects, PackStore};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};

/// How long a group that was founded anew, and the servers that waited for it, may take to start.
const TO_START: Duration = Duration::from_secs(120);

/// Bring back the databases that the cluster lacks or has lost
///
/// It says up to what time each was recovered, and can be run again after an interruption. Databases that the cluster
/// has are left alone. An etcd group whose three disks are empty is founded anew. If another cluster still uses this
/// cluster's pack store, it loses the databases that are recovered here.
#[derive(clap::Args)]
pub struct Args {
    /// A backup, or a dead cluster's pack store, as seen from this machine [default: this cluster's pack store]
    #[arg(long, value_name = "PATH|s3://BUCKET")]
    from: Option<String>,
    /// Check every byte of the packs that stay in place, which takes as long as reading them
    #[arg(long)]
    verify: bool,
    /// The old cluster is gone for good: let its packs be deleted once nothing here needs them
    #[arg(long)]
    release: bool,
    /// This machine's supervisor, if no server is up to name it
    #[arg(long, value_name = "HOST:PORT")]
    supervisor: Option<String>,
    #[command(flatten)]
    format: Format,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    crate::daemon::allow_many_files();
    let from = args.from.as_deref().map(open).transpose()?;
    replace_lost_groups(args.supervisor).await?;
    let (cluster, progress) = (Cluster::new(admin()?), Progress::default());
    let options = Options { verify: args.verify, release: args.release };
    let from = from.as_ref().map(|store| store as &dyn PackStore);
    let report =
        output::showing("Recovering", &progress, recover(&cluster, from, options, &progress)).await?;

    let row = |it: &Recovered| json!({"name": it.name, "recovered_to": output::time(it.through), "version": it.version, "dropped": it.is_dropped});
    args.format.rows(report.recovered.iter().map(row).collect())?;
    if !args.format.json {
        let recovered = output::databases(report.recovered.len());
        output::print(format!("Recovered {recovered}. The cluster had {} already.", report.present))?;
    }
    ensure!(report.problems.is_empty(), "not all is recovered:\n  {}", report.problems.join("\n  "));
    Ok(())
}

fn open(location: &str) -> Result<Objects> {
    ensure!(location.contains("://") || Path::new(location).is_dir(), "there is no folder {location}");
    Ok(Objects::open(location)?)
}

/// Has the supervisors start each group afresh whose disks are all empty, and waits until the servers can use it.
async fn replace_lost_groups(supervisor: Option<String>) -> Result<()> {
    let is_usable = |status: &pagefold_client::Status| {
        status.nodes.iter().all(|node| node.healthy || node.role != "commit store")
    };
    let supervisor = match supervisor {
        Some(supervisor) => Some(supervisor),
        None => {
            let status = admin()?.status().context("no server answers; name this machine's --supervisor")?;
            if is_usable(&status) { None } else { status.supervisor }
        }
    };
    let Some(supervisor) = supervisor else { return Ok(()) };
    for group in pagefold_cluster::refound(&supervisor).await? {
        eprintln!("Group {group} had lost its three disks, and is being founded anew.");
    }
    let (_spinner, give_up) = (output::spinner("Waiting for every etcd group"), Instant::now() + TO_START);
    while !admin()?.status().is_ok_and(|status| is_usable(&status)) {
        ensure!(
            Instant::now() < give_up,
            "an etcd group is down; see \"A lost majority\" in docs/operations.md"
        );
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
