//! Child processes that cannot outlive their supervisor.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitStatus, Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, setpriority_pgrp};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::timeout;

use crate::plan::{Plan, Role};

const LOG_BYTES: u64 = 32 << 20;
const VERSION_LIMIT: Duration = Duration::from_secs(30);
const FAVOURED_NICENESS: i32 = -10;
/// On a smaller machine a favoured process could starve the page server.
const CORES_TO_FAVOUR: usize = 8;

/// Checks that the programs for one machine's nodes are installed.
pub fn find_programs(plan: &Plan, machine: usize) -> Result<()> {
    let roles = plan.nodes.iter().filter(|node| node.machine == machine).map(|node| node.role);
    for (program, remedy) in roles.filter_map(program).chain([("setpriv", "util-linux")]) {
        ensure!(
            which::which(program).is_ok(),
            "{program} is not installed; on Debian, run: sudo apt-get install {remedy}"
        );
    }
    Ok(())
}

/// The program that a role runs, and the Debian packages that bring it.
fn program(role: Role) -> Option<(&'static str, &'static str)> {
    const CEPH: &str = "ceph-mon ceph-mgr ceph-osd radosgw";
    match role {
        Role::Server => None,
        Role::Etcd { .. } => Some(("etcd", "etcd-server")),
        Role::Mon => Some(("ceph-mon", CEPH)),
        Role::Mgr => Some(("ceph-mgr", CEPH)),
        Role::Osd => Some(("ceph-osd", CEPH)),
        Role::Gateway => Some(("radosgw", CEPH)),
    }
}

/// For a role that keeps data, the line with which the installed program names its release.
pub async fn release(role: Role) -> Result<Option<String>> {
    let Some((program, _)) = program(role).filter(|_| role.votes() || role == Role::Osd) else {
        return Ok(None);
    };
    let said = output(command(program).arg("--version"), VERSION_LIMIT).await;
    let said = said.with_context(|| format!("`{program} --version` failed"))?;
    Ok(Some(String::from_utf8_lossy(&said).lines().next().unwrap_or_default().into()))
}

/// Whether this machine could run all of Ceph.
pub fn has_ceph() -> bool {
    let programs = [Role::Mon, Role::Mgr, Role::Osd, Role::Gateway].into_iter().filter_map(program);
    programs.map(|(program, _)| which::which(program)).all(|found| found.is_ok())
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

/// A node's process, which does not outlive this value or the supervisor.
///
/// [`command`] is not enough for that. Linux keeps the signal for one thread, and `ceph-mgr` starts afresh by calling
/// `exec` from another. So a shell in the same process group waits for a pipe from us to close, and kills the group.
pub struct Daemon {
    pub child: Child,
    _pipe: Option<ChildStdin>,
}

impl Daemon {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.process_group(0).spawn()?;
        let group = child.id().expect("nobody has waited for it").try_into()?;
        let mut shell = Command::new("/bin/sh");
        // A group that has a paused member gets SIGHUP when its parent dies.
        shell.args(["-c", "trap '' HUP; read _; kill -s KILL 0"]).process_group(group);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { child, _pipe: shell.stdin.take() })
    }

    /// Lets its threads have a core before others do, if the system allows that. A write passes through some twenty of etcd's,
    /// and on a busy machine would wait for a core at each. journal/commit-pipeline.md has the figures.
    pub fn favour(&self) {
        if let Some(group) = self.child.id().and_then(|id| Pid::from_raw(id.try_into().ok()?))
            && std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= CORES_TO_FAVOUR)
        {
            _ = setpriority_pgrp(Some(group), FAVOURED_NICENESS);
        }
    }
}

/// The last words of a tool that ran, and by itself gave up.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ToolFailure(String);

/// Runs a tool until it ends by itself, well or not.
pub async fn run(command: &mut Command, limit: Duration) -> Result<Output> {
    let output = timeout(limit, command.output()).await.ok().context("no answer in time")??;
    ensure!(gave_up(output.status), "it was killed");
    Ok(output)
}

/// Runs a tool to its end and returns what it printed. If it fails, the error is its last words.
pub async fn output(command: &mut Command, limit: Duration) -> Result<Vec<u8>> {
    let output = run(command, limit).await?;
    if !output.status.success() {
        let words = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
        bail!(ToolFailure(words.trim().lines().last().unwrap_or("it gave no reason").into()));
    }
    Ok(output.stdout)
}

/// Whether a process has been stopped by a signal.
pub fn is_paused(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("\nState:\tT"))
}

/// Whether a process ended by its own doing, as by an error or a failed assertion.
pub fn gave_up(status: ExitStatus) -> bool {
    ![Signal::KILL, Signal::TERM, Signal::INT].iter().any(|signal| status.signal() == Some(signal.as_raw()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_daemon_that_has_lost_its_death_signal_does_not_outlive_its_supervisor() {
        let mut command = command("setpriv");
        command.args("--pdeathsig clear sleep 600".split(' '));
        let Daemon { mut child, _pipe: pipe } = Daemon::spawn(&mut command).unwrap();
        // As the kernel does for a supervisor that is killed.
        drop(pipe);
        let status = timeout(Duration::from_secs(60), child.wait()).await.expect("it lives").unwrap();
        assert_eq!(status.signal(), Some(Signal::KILL.as_raw()));
    }
}
