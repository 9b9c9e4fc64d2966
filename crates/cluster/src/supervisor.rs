//! One machine's supervisor.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::home::Home;
use crate::links::Links;
use crate::node::Node;
use crate::plan::{Plan, Role};
use crate::{files, process, report, server};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// After this, running servers are enough to call a machine ready, whatever else is missing.
const STRAGGLER_LIMIT: Duration = Duration::from_secs(120);

/// Keeps one machine's nodes running. Dropping it kills them.
pub struct Supervisor {
    nodes: Arc<[Node]>,
    /// Servers stop first, since they need the stores to hand over their databases.
    servers: Stage,
    stores: Stage,
    chores: JoinSet<()>,
    home: Arc<Home>,
}

/// Nodes that stop together.
#[derive(Default)]
struct Stage {
    tasks: JoinSet<()>,
    stop: watch::Sender<bool>,
}

impl Supervisor {
    /// Begins to run the share of a plan that belongs to one machine.
    /// `pagefold` is the program that serves pages.
    pub async fn start(plan: Plan, machine: &str, pagefold: &Path) -> Result<Self> {
        let plan = Arc::new(plan);
        let index = plan.machines.iter().position(|it| it.name == machine).with_context(|| {
            let names: Vec<_> = plan.machines.iter().map(|it| it.name.as_str()).collect();
            format!("no machine is named {machine}; there are {}", names.join(", "))
        })?;
        let machine = &plan.machines[index];
        process::find_programs(&plan, index)?;
        server::check_metrics_port(&plan, index)?;
        let home = Home::open(plan.clone(), index)?;
        let listener = files::once_released(|| std::net::TcpListener::bind(machine.address()))
            .with_context(|| format!("cannot listen on {}", machine.address()))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;

        let links = Links::new(plan.clone(), index);
        let mine = plan.nodes.iter().filter(|node| node.machine == index);
        let nodes: Arc<[Node]> = mine
            .map(|node| Node::new(plan.clone(), node.clone(), links.clone(), home.clone(), pagefold.into()))
            .collect();
        let mut chores = JoinSet::new();
        chores.spawn(report::answer_all(listener, plan.clone(), nodes.clone(), links.clone()));
        chores.spawn(links.keep_probing());
        chores.spawn(keep_logging_waits(nodes.clone()));
        chores.spawn(keep_list(nodes.clone()));
        let (mut servers, mut stores) = (Stage::default(), Stage::default());
        for (index, node) in nodes.iter().enumerate() {
            let stage = if node.me.role == Role::Server { &mut servers } else { &mut stores };
            let (nodes, mut stop) = (nodes.clone(), stage.stop.subscribe());
            stage.tasks.spawn(async move { nodes[index].run(async { drop(stop.changed().await) }).await });
        }
        Ok(Self { nodes, servers, stores, chores, home })
    }

    /// Waits until the nodes are up and have caught up.
    pub async fn ready(&self) {
        if timeout(STRAGGLER_LIMIT, all_well(&self.nodes)).await.is_err() {
            all_settled(self.nodes.iter().filter(|node| node.me.role == Role::Server)).await;
        }
        write_list(&self.nodes);
    }

    /// Stops every node, and waits until they are gone.
    pub async fn stop(mut self) {
        for stage in [self.servers, self.stores] {
            stage.stop.send_replace(true);
            stage.tasks.join_all().await;
        }
        self.chores.shutdown().await;
        write_list(&self.nodes);
        self.home.unlock();
    }
}

async fn all_settled(nodes: impl Iterator<Item = &Node>) {
    join_all(nodes.map(async |node| drop(node.state.subscribe().wait_for(|state| state.settled).await)))
        .await;
}

/// One node's start can unsettle another, as when a gateway gives the OSDs new pools to hold.
async fn all_well(nodes: &[Node]) {
    all_settled(nodes.iter()).await;
    while join_all(nodes.iter().map(Node::trouble)).await.iter().any(Option::is_some) {
        sleep(Duration::from_millis(500)).await;
    }
}

/// Says what each node that has not caught up is waiting for, also if the step that it is at never returns.
async fn keep_logging_waits(nodes: Arc<[Node]>) {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        for node in nodes.iter() {
            let state = node.state.borrow();
            if !state.settled {
                let why = state.waiting.as_deref().unwrap_or("it is starting");
                tracing::info!("{} is not ready: {why}", node.me.name);
            }
        }
    }
}

async fn keep_list(nodes: Arc<[Node]>) {
    let mut states: Vec<_> = nodes.iter().map(|node| node.state.subscribe()).collect();
    while !states.is_empty() {
        write_list(&nodes);
        drop(select_all(states.iter_mut().map(|state| Box::pin(state.changed()))).await);
    }
}

/// Writes `nodes.json`. A node that is down keeps the id of its last process, and is not `running`.
fn write_list(nodes: &[Node]) {
    let Some(data) = nodes.first().map(|node| &node.machine().data) else { return };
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
