//! Child processes that cannot outlive their supervisor.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::plan::{Plan, Role};

const LOG_BYTES: u64 = 32 << 20;

/// Checks that the programs for one machine's nodes are installed.
pub fn find_programs(plan: &Plan, machine: usize) -> Result<()> {
    let nodes = plan.nodes.iter().filter(|node| node.machine == machine);
    for (program, package) in nodes.filter_map(|node| program(node.role)).chain([("setpriv", "util-linux")]) {
        which::which(program).ok().with_context(|| {
            format!("{program} is not installed; on Debian, run: sudo apt-get install {package}")
        })?;
    }
    Ok(())
}

/// The program that a role runs, and its Debian package.
fn program(role: Role) -> Option<(&'static str, &'static str)> {
    match role {
        Role::Server => None,
        Role::Etcd { .. } => Some(("etcd", "etcd-server")),
    }
}

/// A command whose process dies with the thread that starts it, even if that is killed outright.
/// A replica left behind would go on voting while the next supervisor believed it to be down.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program).stdin(Stdio::null()).kill_on_drop(true);
    // Ctrl-C then reaches only the supervisor, which stops the nodes in order.
    command.process_group(0);
    command
}

/// Asks a process to stop, and kills it if it has not after a time.
pub async fn stop(child: &mut Child, grace: Duration) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.try_into().ok()?)) {
        // These fail only if it is gone already. A paused process must be woken to act on the first.
        let _ = kill_process(pid, Signal::TERM);
        let _ = kill_process(pid, Signal::CONT);
    }
    if timeout(grace, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}

/// Output to the end of a log. A log that cannot be opened is no reason to stay down.
pub fn log_to(path: &Path) -> Stdio {
    File::options().create(true).append(true).open(path).map_or(Stdio::null(), Stdio::from)
}

/// Moves a long log's content aside, in place, since its writer has it open.
pub fn trim_log(path: &Path) {
    if fs::metadata(path).is_ok_and(|log| log.len() > LOG_BYTES) {
        let _ = fs::copy(path, path.with_extension("old"));
        let _ = File::create(path);
    }
}
