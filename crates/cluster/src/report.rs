//! What supervisors tell each other and `pagefold status`: one line of JSON each way, over TCP.
//!
//! No question changes anything, and none goes through etcd, which may be the thing that is down.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::node::Node;
use crate::plan::{NodePlan, Plan};
use crate::rejoin::Standing;

const LINE_BYTES: u64 = 4 << 20;
const MAX_CALLERS: usize = 64;
const SETTLED_LIMIT: Duration = Duration::from_secs(1);
const STANDING_LIMIT: Duration = Duration::from_secs(10);
const MACHINE_LIMIT: Duration = Duration::from_secs(12);
const CLUSTER_LIMIT: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
enum Question {
    /// Answered with whether the node has caught up since it started.
    Settled { node: String },
    /// Answered with a [`Standing`].
    Standing { cluster: Uuid, node: String },
    /// Answered with the [`Health`] of the supervisor's own nodes.
    Machine,
    /// Answered with the [`Health`] of every node.
    Cluster,
}

/// How one node is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// The node's name.
    pub name: String,
    /// `server`, `etcd`, `mon`, `mgr`, `osd` or `gateway`.
    pub role: String,
    /// Its address.
    pub address: String,
    /// What is wrong, in words that follow its name. `None` if it is up and has caught up.
    pub trouble: Option<String>,
}

impl Health {
    fn new(plan: &Plan, node: &NodePlan, trouble: Option<String>) -> Self {
        Self { name: node.name.clone(), role: node.role.name().into(), address: plan.address(node), trouble }
    }
}

/// Asks any supervisor, at `HOST:PORT`, to check every node of its cluster now.
pub async fn survey(supervisor: &str) -> Result<Vec<Health>> {
    ask(supervisor, &Question::Cluster, CLUSTER_LIMIT).await
}

/// Asks a voter's supervisor, which may be this one, about it.
pub async fn standing(plan: &Plan, voter: &NodePlan) -> Result<Standing> {
    let question = Question::Standing { cluster: plan.id, node: voter.name.clone() };
    ask(&plan.machines[voter.machine].address(), &question, STANDING_LIMIT)
        .await
        .with_context(|| format!("there is no word of {}", voter.name))
}

/// Asks a node's supervisor whether it has caught up since it started.
pub async fn is_settled(plan: &Plan, node: &NodePlan) -> Result<bool> {
    ask(&plan.machines[node.machine].address(), &Question::Settled { node: node.name.clone() }, SETTLED_LIMIT)
        .await
}

/// Answers questions for ever.
pub async fn answer_all(listener: TcpListener, plan: Arc<Plan>, nodes: Arc<[Node]>) {
    let mut callers = JoinSet::new();
    loop {
        while callers.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, _)) if callers.len() < MAX_CALLERS => {
                let (plan, nodes) = (plan.clone(), nodes.clone());
                callers.spawn(timeout(CLUSTER_LIMIT, async move { answer(socket, &plan, &nodes).await }));
            }
            Ok(_) => {}
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn answer(mut socket: TcpStream, plan: &Plan, nodes: &[Node]) -> Result<()> {
    match receive(&mut socket).await? {
        Question::Settled { node } => {
            let settled = nodes.iter().any(|it| it.me.name == node && it.state.borrow().settled);
            send(&mut socket, &Ok::<_, String>(settled)).await
        }
        Question::Standing { cluster, node } => {
            let standing = async {
                ensure!(cluster == plan.id, "that supervisor belongs to another cluster");
                nodes
                    .iter()
                    .find(|it| it.me.name == node)
                    .context("its supervisor does not know it")?
                    .standing()
                    .await
            };
            send(&mut socket, &standing.await.map_err(|why| format!("{why:#}"))).await
        }
        Question::Machine => {
            let checks = nodes.iter().map(async |node| Health::new(plan, &node.me, node.trouble().await));
            send(&mut socket, &Ok::<_, String>(join_all(checks).await)).await
        }
        Question::Cluster => {
            let machines =
                join_all((0..plan.machines.len()).map(|machine| machine_health(plan, machine))).await;
            send(&mut socket, &Ok::<_, String>(machines.concat())).await
        }
    }
}

async fn machine_health(plan: &Plan, index: usize) -> Vec<Health> {
    let machine = &plan.machines[index];
    ask(&machine.address(), &Question::Machine, MACHINE_LIMIT).await.unwrap_or_else(|why| {
        let trouble = format!("may be down: machine {} cannot be reached ({why:#})", machine.name);
        let nodes = plan.nodes.iter().filter(|node| node.machine == index);
        nodes.map(|node| Health::new(plan, node, Some(trouble.clone()))).collect()
    })
}

async fn ask<T: DeserializeOwned>(address: &str, question: &Question, limit: Duration) -> Result<T> {
    let exchange = async {
        let mut socket = TcpStream::connect(address).await?;
        send(&mut socket, question).await?;
        receive::<Result<T, String>>(&mut socket).await?.map_err(|why| anyhow!(why))
    };
    let answer = timeout(limit, exchange).await.unwrap_or_else(|_| Err(anyhow!("no answer in time")));
    answer.with_context(|| format!("the supervisor at {address}"))
}

async fn send(socket: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(socket.write_all(&line).await?)
}

async fn receive<T: DeserializeOwned>(socket: &mut TcpStream) -> Result<T> {
    let mut line = Vec::new();
    BufReader::new(socket.take(LINE_BYTES)).read_until(b'\n', &mut line).await?;
    Ok(serde_json::from_slice(&line)?)
}
