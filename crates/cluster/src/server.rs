//! Running a page server.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use futures::future::{join_all, select_ok};
use pagefold_protocol::frame::GREETING;
use pagefold_store::etcd::FUNNELS;
use pagefold_store::{CommitStore, Etcd, LeasePrefix, Op, Write};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::erasure::Failures;
use crate::node::{Node, Service};
use crate::plan::{Plan, Role};
use crate::{ceph, etcd, process};

/// A server that is silent for this long is reported by `pagefold status`.
const REPORTED_SILENCE: Duration = Duration::from_secs(5);
/// One that is silent for this long, twice in a row, is restarted.
const FATAL_SILENCE: Duration = Duration::from_secs(10);
/// The kernel accepts a connection however busy the server is.
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
/// The servers of a cell that are restarted for a retirement take turns of this length.
const RESTART_TURN: Duration = Duration::from_secs(8);

/// Whichever thread gives memory back to the kernel waits for every core that runs another. So that is done in whole huge
/// pages, and only after 5 s. The environment overrides these. journal/server-cost.md has the figures.
const HEAP_SETTINGS: [(&str, &str); 2] =
    [("MIMALLOC_MINIMAL_PURGE_SIZE", "2MiB"), ("MIMALLOC_PURGE_DELAY", "5000")];

pub struct Server {
    /// The `pagefold` program.
    pagefold: PathBuf,
    /// The name of the abstract Unix socket at which it answers for all of its threads.
    probe_socket: String,
    /// Its standard output, on which it says that it is ready.
    output: Mutex<Option<File>>,
    /// What [`ways_to_stores`] gave as it started.
    told: Mutex<Vec<Vec<usize>>>,
    /// How the ids of the leases of its latest process begin.
    leases: Mutex<LeasePrefix>,
}

/// What came of a probe.
#[derive(PartialEq)]
enum Probe {
    Answered,
    /// The probe did not get to the server, which says nothing about the process.
    Unreachable,
    Silent,
}

impl Server {
    pub fn new(pagefold: PathBuf) -> Self {
        Self {
            pagefold,
            probe_socket: format!("pagefold-{}", Uuid::new_v4()),
            output: Mutex::default(),
            told: Mutex::default(),
            leases: Mutex::default(),
        }
    }

    /// Whether it may miss its own cell's etcd leader, or would be cut off from some store by the loss of one rack.
    fn is_outdated(&self, node: &Node) -> bool {
        let home = node.cell().groups();
        self.told.lock().iter().enumerate().any(|(store, machines)| {
            let retired = machines.iter().filter(|machine| node.plan.is_retired(**machine)).count();
            retired > 0 && (home.contains(&store) || machines.len() - retired < 2)
        })
    }

    /// Tries the path of a client's request as far as the stores, which have checks of their own.
    async fn probe(&self, node: &Node, limit: Duration) -> Probe {
        let answers = async { tokio::join!(greet(node), self.probe_threads()) };
        match timeout(limit, answers).await {
            Ok((Some(()), Some(()))) => Probe::Answered,
            Ok(_) => Probe::Unreachable,
            Err(_) => Probe::Silent,
        }
    }

    async fn probe_threads(&self) -> Option<()> {
        let mut socket = UnixStream::connect(format!("\0{}", self.probe_socket)).await.ok()?;
        socket.read_u8().await.ok().map(drop)
    }
}

/// The machines through which a server reaches each etcd group, in order, and then each cell's packs.
fn ways_to_stores(plan: &Plan, machine: usize) -> Vec<Vec<usize>> {
    let groups = (0..plan.count_groups()).map(|group| plan.with_role(Role::Etcd { group }).collect());
    let buckets = plan.cells().into_iter().map(|cell| ceph::gateways_for(cell, machine));
    groups.chain(buckets).map(|nodes| nodes.iter().map(|node| node.machine).collect()).collect()
}

/// Connects as a client does. We have no token and do not know the name in the server's certificate, so any
/// response will do: its greeting, a demand for TLS, or a connection that it closes for want of room.
async fn greet(node: &Node) -> Option<()> {
    let connecting = TcpStream::connect(node.plan.address(&node.me));
    let mut socket = timeout(CONNECT_LIMIT, connecting).await.ok()?.ok()?;
    if socket.write_all(&GREETING).await.is_ok() {
        let _ = socket.read_u8().await;
    }
    Some(())
}

/// Fails if a machine's servers would serve their metrics on a port that one of its nodes needs.
pub fn check_metrics_port(plan: &Plan, machine: usize) -> Result<()> {
    let Ok(wish) = std::env::var("PAGEFOLD_METRICS") else { return Ok(()) };
    let Some(Ok(number)) = wish.rsplit(':').next().map(str::parse::<u16>) else { return Ok(()) };
    let nodes = || plan.nodes.iter().filter(|node| node.machine == machine);
    let servers = nodes().filter(|node| node.role == Role::Server).map(|node| node.port);
    for own in servers.chain([plan.machines[machine].port]) {
        let port = if wish.starts_with('+') { own.saturating_add(number) } else { number };
        let is_taken = port == plan.machines[machine].port
            || nodes().any(|node| (node.port..node.port + node.role.ports()).contains(&port));
        ensure!(!is_taken, "the cluster needs port {port} itself; try PAGEFOLD_METRICS=+2000");
    }
    Ok(())
}

#[async_trait]
impl Service for Server {
    async fn prepare(&self, node: &Node, _: Failures) -> Result<Command> {
        let plan: &Plan = &node.plan;
        *self.told.lock() = ways_to_stores(plan, node.me.machine);
        let groups = plan.etcd_groups();
        let credentials = plan.credentials(node.machine());
        // It can start with any one group, so it asks only its home and the next.
        let mut probes = Vec::new();
        for group in groups.iter().cycle().skip(plan.home(&node.me)).take(groups.len().min(2)) {
            let group = Etcd::with_credentials(group, &credentials)?;
            probes.push(Box::pin(async move { group.get("probe".into()).await }));
        }
        ensure!(!probes.is_empty(), "the cluster has no etcd group");
        select_ok(probes).await.context("it needs an etcd group")?;

        let mut command = process::command(&self.pagefold);
        command.arg("serve").arg("--data").arg(node.folder());
        command.args(["--listen", &plan.address(&node.me), "--advertise", &plan.advertised(&node.me)]);
        command.args(groups.iter().flat_map(|group| ["--etcd", group]));
        command.env("PAGEFOLD_ETCD_IS_SUPERVISED", plan.own_etcd.is_empty().to_string());
        command.env(FUNNELS, etcd::funnels::list(plan));
        command.args(["--home", &plan.home(&node.me).to_string()]);
        // The bucket's address has a key in it, and anyone can read a command line.
        command.env("PAGEFOLD_PACKS", plan.packs(&node.machine().name).context("it has no pack store")?);
        command.env("PAGEFOLD_PACKS_ARE_GIVEN", plan.own_packs.is_some().to_string());
        command.envs(HEAP_SETTINGS.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
        *self.leases.lock() = LeasePrefix::from(Uuid::new_v4().as_u64_pair().0);
        command.env("PAGEFOLD_FIRST_LEASE", self.leases.lock().first_id().to_string());
        command.env("PAGEFOLD_PROBE_SOCKET", &self.probe_socket);
        command.envs(node.machine().rack.as_ref().map(|rack| ("PAGEFOLD_RACK", rack)));
        command.envs(credentials.into_env());
        command.args(["--supervisor", &node.machine().address()]);
        command.args(&plan.server_arguments);
        let output = pagefold_store::files::create_file(&node.log().with_extension("out"))?;
        command.stdout(self.output.lock().insert(output).try_clone()?);
        Ok(command)
    }

    /// A process that has ended answers nobody, so its successors need not wait out its leases. They do if this fails, and in
    /// other cells.
    async fn after_exit(&self, node: &Node) {
        let (keys, credentials) = (self.leases.lock().keys(), node.plan.credentials(node.machine()));
        let urls = node.plan.etcd_groups();
        let revoke = async |group: usize| {
            let write = Write { guards: Vec::new(), ops: vec![Op::Delete(keys.clone())] };
            Etcd::with_credentials(urls.get(group)?, &credentials).ok()?.write(vec![write]).await.ok()
        };
        let groups = BTreeSet::from_iter(node.cell().groups().into_iter().chain([node.plan.home(&node.me)]));
        join_all(groups.into_iter().map(revoke)).await;
    }

    async fn check(&self, node: &Node) -> Result<()> {
        // Through our own handle, which outlives the removal of the logs.
        let mut said = [0; 256];
        let length = self.output.lock().as_ref().map_or(Ok(0), |file| file.read_at(&mut said, 0))?;
        ensure!(String::from_utf8_lossy(&said[..length]).contains("PAGEFOLD_URL="), "it is starting");
        ensure!(!self.is_outdated(node), "a machine has been retired, so it awaits its turn to restart");
        match self.probe(node, REPORTED_SILENCE).await {
            Probe::Answered => Ok(()),
            Probe::Unreachable => bail!("it cannot be reached from its own machine"),
            Probe::Silent => bail!("it seems to have hung, and is restarted if it stays so"),
        }
    }

    /// It gives up by itself on stores that do not answer, so only a hang takes this long.
    fn time_limit(&self) -> Duration {
        Duration::from_secs(300)
    }

    async fn until_outdated(&self, node: &Node) {
        _ = node.plan.changes().wait_for(|()| self.is_outdated(node)).await;
        let ahead =
            node.cell().with_role(Role::Server).take_while(|other| other.name != node.me.name).count();
        sleep(RESTART_TURN * (ahead as u32 + 1)).await;
    }

    async fn restart_reason(&self, node: &Node) -> Result<Option<&'static str>> {
        Ok((self.probe(node, FATAL_SILENCE).await == Probe::Silent).then_some("it has hung"))
    }
}
