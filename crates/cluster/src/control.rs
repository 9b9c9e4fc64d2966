//! Ruling out all but a node's folder as the reason why it can't start. [`crate::erasure`] says what follows from that.

use std::fs::{self, File};
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FlockOperation, fcntl_lock};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::erasure::{Erasure, Evidence, Failure, Failures, Trial};
use crate::node::Node;
use crate::plan::Role;
use crate::process::Daemon;
use crate::{files, process};

const START_LIMIT: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// It is away from the disk, so that damage to the disk does not take it.
fn release_note(node: &Node) -> PathBuf {
    node.folder().with_extension("release")
}

/// The release of its program under which a node last worked, or was given a new folder.
pub fn last_release(node: &Node) -> Result<Option<String>> {
    files::read_checked(&release_note(node))
}

/// For a node that works.
pub fn note_release(node: &Node) -> Result<()> {
    let last = last_release(node)?;
    let release = node.state.borrow().release.clone().filter(|it| Some(it) != last.as_ref());
    release.map_or(Ok(()), |release| files::write_checked(&release_note(node), &release))
}

/// Fails if a node that keeps data has been given the disk of another kind of node. It would take that for an empty one.
pub fn check_kind(node: &Node) -> Result<()> {
    let kinds = [("member", "an etcd member"), ("store.db", "a monitor"), ("block", "an OSD")];
    let own = match node.me.role {
        Role::Etcd { .. } => kinds[0],
        Role::Mon => kinds[1],
        Role::Osd => kinds[2],
        Role::Server | Role::Mgr | Role::Gateway => return Ok(()),
    };
    for (file, kind) in kinds.into_iter().filter(|kind| *kind != own) {
        ensure!(
            !files::exists(&node.folder().join(file)).context("its folder cannot be read")?,
            "its folder has the data of {kind}, and is kept as it is; mount the right disk there, or empty it"
        );
    }
    Ok(())
}

/// Empties a node's folder, for the installed release to fill.
pub async fn erase(node: &Node, erasure: &Erasure) -> Result<()> {
    let release = process::release(node.me.role).await?;
    // A disk may have been mounted since the start began.
    check_kind(node)?;
    files::clear_folder(&node.folder(), erasure)?;
    node.state.send_modify(|state| state.release = release);
    note_release(node)
}

/// What a voter's failed starts prove. `control` runs its program on a new folder, and only after a crash.
pub async fn weigh(
    node: &Node,
    trial: &parking_lot::Mutex<Trial>,
    failures: Failures,
    control: impl Future<Output = Result<()>>,
) -> Evidence {
    let has_passed = failures.last == Some(Failure::Crashed) && passes(node, control).await;
    trial.lock().evidence(failures, has_passed)
}

/// Whether nothing about a stopped node's machine explains a failure, and `control` works there. Logs what does.
pub async fn passes(node: &Node, control: impl Future<Output = Result<()>>) -> bool {
    let checked = async {
        check_surroundings(node).await?;
        control.await.context("it fails with a new folder too")
    };
    let name = &node.me.name;
    checked
        .await
        .inspect_err(|why| tracing::warn!("{name} keeps its folder, which may be sound: {why:#}"))
        .is_ok()
}

async fn check_surroundings(node: &Node) -> Result<()> {
    // A program may refuse what another release of it has written.
    let installed = process::release(node.me.role).await?;
    ensure!(
        installed == last_release(node)?,
        "it has not yet worked under {}",
        installed.unwrap_or_default()
    );
    for port in node.me.port..node.me.port + node.me.role.ports() {
        let address = format!("{}:{port}", node.machine().nearest_host());
        TcpListener::bind(address).with_context(|| format!("it cannot listen on port {port}"))?;
    }
    check_files(&node.folder())
}

/// Fails if a file is closed to us, or another process has locked it.
fn check_files(path: &Path) -> Result<()> {
    let list_or_lock = || {
        if path.is_dir() {
            return fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect();
        }
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock()?;
        fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
        io::Result::Ok(Vec::new())
    };
    let inside =
        files::unless_damaged(list_or_lock()).with_context(|| format!("cannot use {}", path.display()))?;
    inside.iter().filter(|it| files::is_nodes_own(it)).try_for_each(|it| check_files(it))
}

/// Ports on which a control can run without being taken for the node.
pub fn free_ports<const N: usize>(node: &Node) -> Result<[u16; N]> {
    let (mut ports, mut held) = ([0; N], Vec::new());
    for port in &mut ports {
        let listener = TcpListener::bind(format!("{}:0", node.machine().nearest_host()))?;
        *port = listener.local_addr()?.port();
        held.push(listener);
    }
    Ok(ports)
}

/// Runs a control until it answers, and then ends it.
pub async fn run<F: Future<Output = Result<()>>>(mut command: Command, ask: impl Fn() -> F) -> Result<()> {
    let mut daemon = Daemon::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()))?;
    let answered = async {
        while ask().await.is_err() {
            sleep(LOOK_INTERVAL).await;
        }
    };
    let answered = tokio::select! {
        status = daemon.child.wait() => bail!("it stopped ({})", status?),
        answered = timeout(START_LIMIT, answered) => answered,
    };
    daemon.child.kill().await?;
    answered.context("it does not answer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_another_has_locked_excuses_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("inner")).unwrap();
        let file = File::create(folder.path().join("inner/block")).unwrap();
        check_files(folder.path()).unwrap();
        file.lock().unwrap();
        assert!(check_files(folder.path()).unwrap_err().to_string().contains("inner/block"));
    }
}
