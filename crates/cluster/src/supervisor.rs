//! One machine's supervisor.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{join_all, select_all};
use pagefold_store::vital;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::home::Home;
use crate::links::Links;
use crate::node::{Node, Nodes};
use crate::plan::{Plan, Role};
use crate::retirement::CurrentPlan;
use crate::{etcd, files, process, report, server};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// After this, running servers are enough to call a machine ready, whatever else is missing.
const STRAGGLER_LIMIT: Duration = Duration::from_secs(120);

/// Keeps one machine's nodes running. Dropping it kills them.
pub struct Supervisor {
    nodes: Nodes,
    stop: oneshot::Sender<()>,
    runner: JoinSet<()>,
    chores: JoinSet<()>,
    home: Arc<Home>,
    data: PathBuf,
}

/// Runs the nodes that the plan has for one machine, as that changes.
struct Runner {
    plan: Arc<CurrentPlan>,
    machine: usize,
    links: Arc<Links>,
    home: Arc<Home>,
    pagefold: PathBuf,
    nodes: watch::Sender<Vec<Arc<Node>>>,
    /// Servers stop first, since they need the stores to hand over their databases.
    servers: Stage,
    stores: Stage,
}

/// Nodes that stop together.
#[derive(Default)]
struct Stage {
    tasks: JoinSet<()>,
    stop: watch::Sender<bool>,
}

impl Runner {
    fn start_missing(&mut self) {
        for me in self.plan.nodes.iter().filter(|node| node.machine == self.machine) {
            if self.nodes.borrow().iter().any(|node| node.me.name == me.name) {
                continue;
            }
            let (plan, links, home) = (self.plan.clone(), self.links.clone(), self.home.clone());
            let node = Arc::new(Node::new(plan, me.clone(), links, home, self.pagefold.clone()));
            self.nodes.send_modify(|nodes| nodes.push(node.clone()));
            let stage = if me.role == Role::Server { &mut self.servers } else { &mut self.stores };
            let mut stop = stage.stop.subscribe();
            stage.tasks.spawn(vital(async move { node.run(async { drop(stop.changed().await) }).await }));
        }
    }

    async fn run(mut self, mut stop: oneshot::Receiver<()>) {
        let mut changes = self.plan.changes();
        while !self.plan.is_retired(self.machine) {
            self.start_missing();
            tokio::select! {
                _ = &mut stop => break,
                // Ceph's tools must be told of a new monitor. If that fails, a node's next start tries again.
                _ = changes.changed() => drop(self.home.prepare()),
            }
        }
        for stage in [self.servers, self.stores] {
            stage.stop.send_replace(true);
            stage.tasks.join_all().await;
        }
        if self.plan.is_retired(self.machine) {
            tracing::warn!("this machine is retired, and runs nothing");
            self.nodes.send_replace(Vec::new());
        }
    }
}

impl Supervisor {
    /// Begins to run the share of a plan that belongs to one machine.
    /// `pagefold` is the program that serves pages.
    pub async fn start(mut plan: Plan, machine: &str, pagefold: &Path) -> Result<Self> {
        let index = plan.locate(machine).await?;
        let plan = CurrentPlan::new(plan, index);
        plan.catch_up().await?;
        let address = format!("{}:{}", plan.machines[index].nearest_host(), plan.machines[index].port);
        process::find_programs(&plan, index)?;
        server::check_metrics_port(&plan, index)?;
        let home = Home::open(plan.clone(), index)?;
        let listener = files::once_released(|| std::net::TcpListener::bind(&address))
            .with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let funnel = etcd::funnels::start(plan.clone(), index)?;

        let links = Links::new(plan.clone(), index);
        let ((sender, nodes), data) = (watch::channel(Vec::new()), plan.machines[index].data.clone());
        let mut runner = Runner {
            plan: plan.clone(),
            machine: index,
            links: links.clone(),
            home: home.clone(),
            pagefold: pagefold.into(),
            nodes: sender,
            servers: Stage::default(),
            stores: Stage::default(),
        };
        runner.start_missing();
        let mut chores = JoinSet::new();
        chores.spawn(vital(report::answer_all(
            listener,
            funnel,
            plan.clone(),
            nodes.clone(),
            links.clone(),
            home.clone(),
        )));
        chores.spawn(vital(links.keep_probing()));
        chores.spawn(vital(plan.keep_asking()));
        chores.spawn(vital(keep_logging_waits(nodes.clone())));
        chores.spawn(vital(keep_list(data.clone(), nodes.clone())));
        let (stop, stopped) = oneshot::channel();
        Ok(Self { nodes, stop, runner: JoinSet::from_iter([vital(runner.run(stopped))]), chores, home, data })
    }

    /// Waits until the nodes are up and have caught up.
    pub async fn ready(&self) {
        let nodes = self.nodes.borrow().clone();
        if timeout(STRAGGLER_LIMIT, all_well(&nodes)).await.is_err() {
            all_settled(nodes.iter().filter(|node| node.me.role == Role::Server)).await;
        }
        write_list(&self.data, &self.nodes.borrow());
    }

    /// For its metrics.
    pub fn checker(&self) -> crate::Checker {
        crate::Checker(self.nodes.clone())
    }

    /// Stops every node, and waits until they are gone.
    pub async fn stop(mut self) {
        _ = self.stop.send(());
        self.runner.join_all().await;
        self.chores.shutdown().await;
        write_list(&self.data, &self.nodes.borrow());
        self.home.unlock();
    }
}

async fn all_settled(nodes: impl Iterator<Item = &Arc<Node>>) {
    join_all(nodes.map(async |node| drop(node.state.subscribe().wait_for(|state| state.settled).await)))
        .await;
}

/// One node's start can unsettle another, as when a gateway gives the OSDs new pools to hold.
async fn all_well(nodes: &[Arc<Node>]) {
    all_settled(nodes.iter()).await;
    while join_all(nodes.iter().map(|node| node.trouble())).await.iter().any(Option::is_some) {
        sleep(Duration::from_millis(500)).await;
    }
}

/// Says what each node that has not caught up is waiting for, also if the step that it is at never returns.
async fn keep_logging_waits(nodes: Nodes) {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        for node in nodes.borrow().iter() {
            let state = node.state.borrow();
            if !state.settled {
                let why = state.waiting.as_deref().unwrap_or("it is starting");
                tracing::info!("{} is not ready: {why}", node.me.name);
            }
        }
    }
}

async fn keep_list(data: PathBuf, mut nodes: Nodes) {
    loop {
        let mut states: Vec<_> =
            nodes.borrow_and_update().iter().map(|node| node.state.subscribe()).collect();
        write_list(&data, &nodes.borrow());
        let changes = states.iter_mut().map(|state| state.changed().boxed());
        if select_all([nodes.changed().boxed()].into_iter().chain(changes)).await.0.is_err() {
            return;
        }
    }
}

/// Writes `nodes.json`. A node that is down keeps the id of its last process, and is not `running`.
fn write_list(data: &Path, nodes: &[Arc<Node>]) {
    let entries = nodes.iter().map(|node| {
        let state = node.state.borrow();
        json!({
            "name": node.me.name,
            "role": node.me.role.name(),
            "pid": state.pid,
            "data": node.folder().to_string_lossy(),
            "address": node.plan.address(&node.me),
            "running": state.alive,
            "ready": state.settled,
        })
    });
    let list = format!("{:#}\n", serde_json::Value::from_iter(entries));
    let (path, draft) = (data.join("nodes.json"), data.join("nodes.new"));
    if fs::read_to_string(&path).is_ok_and(|old| old == list) {
        return;
    }
    // Not synced: it describes processes, which no power loss spares.
    if let Err(error) = fs::write(&draft, list).and_then(|()| fs::rename(&draft, &path)) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}
