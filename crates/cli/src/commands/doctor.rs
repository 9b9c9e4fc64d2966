use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagefold_client::NodeStatus;
use pagefold_cluster::{Surroundings, examine_certificate, examine_clock, examine_machines};
use serde_json::json;
use tokio::runtime::{Builder, Runtime};

use super::status::of_health;
use crate::daemon;
use crate::options::admin;
use crate::output::Format;

const HERE: &str = "this machine";

/// Check the stores, limits, clocks, certificates and open files, and say what to change
///
/// `status` says what is wrong now, and this what will be. It asks every server and supervisor, and
/// fails if it finds anything. Before there is a server, name the stores to check them from here.
#[derive(clap::Args)]
pub struct Args {
    /// Check this etcd group, and ask no server
    #[arg(long, value_name = "URL,URL,URL")]
    etcd: Vec<String>,
    /// Check this pack store or backup, and ask no server
    #[arg(long, value_name = "PATH|s3://BUCKET")]
    packs: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { etcd, packs, format }: Args) -> Result<()> {
    daemon::allow_many_files();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let mut findings = if etcd.is_empty() && packs.is_none() {
        of_cluster(&runtime)?
    } else {
        let data = PathBuf::from(".");
        let here = Surroundings { data, etcd, is_etcd_supervised: false, packs, certificate: None };
        runtime.block_on(here.examine(HERE.into(), true)).into_iter().map(of_health).collect()
    };
    let authorities = std::env::var_os("PAGEFOLD_CA").filter(|file| !file.is_empty());
    findings.extend(authorities.map(|file| of_health(examine_certificate(HERE, Path::new(&file)))));
    let (sound, faults): (Vec<_>, Vec<_>) = findings.into_iter().partition(|finding| finding.healthy);
    let sound = if format.json { sound } else { summarize(sound) };
    let row =
        |it: &NodeStatus| json!({"check": it.role, "name": it.name, "ok": it.healthy, "detail": it.detail});
    format.rows(sound.iter().chain(&faults).map(row).collect())?;
    ensure!(faults.is_empty(), "{} of the checks found something to change", faults.len());
    Ok(())
}

fn of_cluster(runtime: &Runtime) -> Result<Vec<NodeStatus>> {
    let unasked = |name, why| NodeStatus { name, role: "answer".into(), healthy: false, detail: why };
    let (supervisor, servers) =
        admin()?.examine().context("no server answers; --etcd and --packs need none")?;
    let mut findings = Vec::new();
    for (server, answer) in servers {
        match answer {
            Ok(it) => {
                findings.push(of_health(examine_clock(&server, it.asked, it.told, it.answered)));
                findings.extend(it.findings);
            }
            Err(why) => findings.push(unasked(server, why)),
        }
    }
    if let Some(supervisor) = supervisor {
        match runtime.block_on(examine_machines(&supervisor)) {
            Ok(more) => findings.extend(more.into_iter().map(of_health)),
            Err(why) => findings.push(unasked(supervisor, format!("{why:#}"))),
        }
    }
    Ok(findings)
}

/// One row for each check, however many machines have passed it.
fn summarize(sound: Vec<NodeStatus>) -> Vec<NodeStatus> {
    let mut checks = BTreeMap::<_, Vec<_>>::new();
    sound.into_iter().for_each(|finding| checks.entry(finding.role.clone()).or_default().push(finding));
    let summary = |(role, mut all): (String, Vec<NodeStatus>)| match all.len() {
        1 => all.remove(0),
        count => NodeStatus { name: format!("{count} checked"), role, healthy: true, detail: String::new() },
    };
    checks.into_iter().map(summary).collect()
}
