use std::io::IsTerminal;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagefold_client::{Error, Name};
use pagefold_recovery::{Choose, Cluster, Options, Progress, Recovered, Report, recover};
use pagefold_store::{Cells, PackStore};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};

/// How long a group that was founded anew, and the servers that waited for it, may take to start.
const TO_START: Duration = Duration::from_secs(120);
/// A lone server whose folder has been put back first asks for a while whether another is using its pack store.
const TO_TAKE_PACK_STORE: Duration = Duration::from_secs(8);

/// Bring back the databases that the cluster lacks or has lost
///
/// It says up to what time each was recovered, and can be run again after an interruption. Databases that the cluster
/// has are left alone, or with --verify or --only have their damaged packs put back. An etcd group whose three disks are empty is founded anew. If another cluster still uses this
/// cluster's pack store, it loses the databases that are recovered here. So unless its servers are known to have ended, this asks first
/// at a terminal, and otherwise needs --accept-two-histories. So it does if --from names a backup or a pack store whose cluster shows signs of life.
#[derive(clap::Args)]
pub struct Args {
    /// A backup, or a dead cluster's pack store, as seen from this machine; for several cells, a line for each etcd group [default: this cluster's pack store]
    #[arg(long, value_name = "PATH|s3://BUCKET")]
    from: Option<String>,
    /// Only the database with this name. It can be given several times
    #[arg(long, value_name = "NAME", conflicts_with = "release")]
    only: Vec<Name>,
    /// Say what would come back, and change nothing
    #[arg(long, conflicts_with_all = ["release", "supervisor"])]
    dry_run: bool,
    /// Where a database has several histories, take this one, or `last` for whichever was backed up last. If the cluster
    /// has another, it comes back beside that
    #[arg(long, value_name = "ID|last", value_parser = parse_choice)]
    history: Vec<Choose>,
    /// Ask nothing at the terminal
    #[arg(long, short)]
    yes: bool,
    // Gains a recovery when nothing can show that the old cluster has stopped. Off because one that runs would fork the
    // history. Turn it on once you have stopped it yourself. See journal/two-histories.md.
    /// Take or copy databases from the pack store of a cluster that may be running. Whatever that has committed since its
    /// last checkpoint, or goes on to commit, is then not in them
    #[arg(long)]
    accept_two_histories: bool,
    /// The cluster's pack store is lost, and not just unmounted: take the one that the servers have now in its place
    #[arg(long, conflicts_with = "dry_run")]
    new_pack_store: bool,
    // Finds damage beyond the newest 64 MB of each database, and in those that the cluster has. That gain was
    // not measured. Off because it reads every pack. Turn it on when you doubt the packs, or to repair them.
    // See journal/bugs/recover-verify-skips-unbacked.md.
    /// Check every byte of the packs that stay in place, which takes as long as reading them
    #[arg(long)]
    verify: bool,
    // Gains the room of inherited packs, which was not measured. Off because nothing can prove that the old
    // cluster is dead, and not just paused. Turn it on once you know that it is. See journal/recovery.md.
    /// The old cluster is gone for good: let its packs be deleted once nothing here needs them
    #[arg(long)]
    release: bool,
    /// This machine's supervisor, if no server is up to name it. Commits that an etcd group has lost are then also put
    /// back from the stores that its members have had before
    #[arg(long, value_name = "HOST:PORT")]
    supervisor: Option<String>,
    #[command(flatten)]
    format: Format,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    crate::daemon::allow_many_files();
    let from = args.from.as_deref().map(open).transpose()?;
    if !args.dry_run {
        replace_lost_groups(args.supervisor.clone()).await?;
    }
    if let Some(supervisor) = &args.supervisor {
        mend_logs(supervisor).await;
    }
    let (cluster, progress) = (Cluster::new(admin()?), Progress::default());
    let options = Options {
        find_users: Some(|store, own| Box::pin(pagefold_server::users_of(store, own))),
        is_agreed: args.accept_two_histories,
        new_pack_store: args.new_pack_store,
        verify: args.verify,
        release: args.release,
        dry_run: args.dry_run,
        only: args.only,
        histories: args.history,
        confirm: (!args.yes && !args.accept_two_histories && std::io::stdin().is_terminal())
            .then_some(confirm),
    };
    let report =
        output::showing("Recovering", &progress, recover(&cluster, from, &options, &progress)).await?;

    // A reader that has left must not keep the problems from being told.
    let printed = print(&report, &args.format, args.dry_run);
    output::warn(&report.warnings);
    if report.problems.is_empty() {
        return printed;
    }
    output::complain(format!("not all is recovered:\n  {}", output::lines(&report.problems)));
    if !args.dry_run {
        report.mark_as_told(&cluster).await.context("the next run may say some of that again")?;
    }
    pagefold_store::exit_if_rados_runs(1);
    std::process::exit(1)
}

fn print(report: &Report, format: &Format, is_dry_run: bool) -> Result<()> {
    let row = |it: &Recovered| json!({"name": it.name, "recovered_to": output::time(it.through), "version": it.version, "dropped": it.is_dropped});
    format.rows(report.recovered.iter().map(row).collect())?;
    if !format.json {
        let verb = if is_dry_run { "Would recover" } else { "Recovered" };
        let recovered = output::databases(report.recovered.len());
        output::print(format!("{verb} {recovered}. The cluster had {} already.", report.present))?;
    }
    if !format.json && !report.recovered.is_empty() {
        output::print(
            "Any later commits are lost, and the ids that they gave to rows will be given again, AUTOINCREMENT too. \
             Look at whatever has kept such ids.",
        )?;
    }
    Ok(())
}

fn parse_choice(text: &str) -> Result<Choose, &'static str> {
    Ok(if text == "last" { Choose::Last } else { Choose::History(text.parse()?) })
}

fn confirm(question: &str) -> bool {
    eprint!("{} Go on? [y/N] ", output::harmless(question));
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer).is_ok() && ["y", "yes"].contains(&answer.trim())
}

fn open(locations: &str) -> Result<Arc<dyn PackStore>> {
    for location in locations.trim_end_matches('\n').split('\n') {
        ensure!(location.contains("://") || Path::new(location).is_dir(), "there is no folder {location}");
    }
    Ok(Cells::open(locations, 0, Default::default())?)
}

/// A store that can't be searched is no reason to leave other databases unrecovered.
async fn mend_logs(supervisor: &str) {
    match pagefold_cluster::mend(supervisor).await {
        Ok(mended) => {
            mended.put_back.iter().for_each(|line| eprintln!("Mended a log: {line}."));
            output::warn(&mended.problems);
        }
        Err(why) => output::warn(&[format!("no earlier etcd store was searched: {why:#}")]),
    }
}

/// Has the supervisors start each group afresh whose disks are all empty, and waits until the servers can use it.
async fn replace_lost_groups(supervisor: Option<String>) -> Result<()> {
    let is_usable = |status: &pagefold_client::Status| {
        status.nodes.iter().all(|node| node.healthy || node.role != "commit store")
    };
    let supervisor = match supervisor {
        Some(supervisor) => Some(supervisor),
        None => {
            let (admin, began) = (admin()?, Instant::now());
            let mut status = admin.status();
            while matches!(status, Err(Error::Unavailable(_))) && began.elapsed() < TO_TAKE_PACK_STORE {
                tokio::time::sleep(Duration::from_millis(200)).await;
                status = admin.status();
            }
            let status = status.context("no server answers; name this machine's --supervisor")?;
            if is_usable(&status) { None } else { status.supervisor }
        }
    };
    let Some(supervisor) = supervisor else { return Ok(()) };
    for group in pagefold_cluster::refound(&supervisor).await? {
        eprintln!("Group {group} had lost its three disks, and is being founded anew.");
    }
    let (_spinner, give_up) = (output::spinner("Waiting for every etcd group"), Instant::now() + TO_START);
    while !admin()?.status().is_ok_and(|status| is_usable(&status)) {
        if Instant::now() >= give_up {
            // The other groups' databases can still be recovered.
            output::warn(&["an etcd group is down; see \"A lost majority\" in docs/repairs.md".into()]);
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
