use anyhow::{Context, Result, ensure};
use pagefold_client::{Admin, Error, NodeStatus};
use pagefold_cluster::{Health, survey};
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::Format;

/// Check every node, and say what is wrong
///
/// Succeeds only if every node is up, every replica has caught up, and a recovery would lose no more than the last
/// minute.
#[derive(clap::Args)]
pub struct Args {
    /// Ask this supervisor instead of a server, as when no server is up
    #[arg(long, value_name = "HOST:PORT")]
    supervisor: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    let nodes = match args.supervisor {
        Some(supervisor) => supervised(&supervisor)?.into_iter().map(of_health).collect(),
        None => seen_by_servers(&admin()?)?,
    };
    args.format.rows(nodes.iter().map(row).collect())?;
    let troubles: Vec<_> = nodes.iter().filter(|it| !it.healthy).map(|it| it.name.as_str()).collect();
    ensure!(troubles.is_empty(), "not well: {}", troubles.join(", "));
    Ok(())
}

pub fn row(it: &NodeStatus) -> Value {
    json!({"name": it.name, "role": it.role, "healthy": it.healthy, "detail": it.detail})
}

/// The servers know each other and whether the stores answer. Only a supervisor knows the replicas,
/// and which servers are missing.
pub fn seen_by_servers(admin: &Admin) -> Result<Vec<NodeStatus>> {
    let status = match admin.status() {
        Err(denial @ Error::Denied(_)) => return Err(denial.into()),
        other => other.context("no server answers; --supervisor asks a machine's supervisor why")?,
    };
    let mut nodes = status.nodes;
    match status.supervisor.as_deref().map(supervised) {
        None => {}
        Some(Ok(rest)) => {
            // The servers would miss one that has died for an hour.
            nodes.retain(|node| {
                node.healthy || !rest.iter().any(|it| it.role == "retired" && it.address == node.name)
            });
            for node in rest.into_iter().filter(|it| it.role != "server" || it.trouble.is_some()) {
                match nodes.iter_mut().find(|it| node.role == "server" && it.name == node.address) {
                    Some(same) => {
                        let trouble = node.trouble.unwrap_or_default();
                        same.detail += &format!("; its supervisor says of {}: {trouble}", node.name);
                        same.healthy = false;
                    }
                    None => nodes.push(of_health(node)),
                }
            }
        }
        Some(Err(why)) => nodes.push(NodeStatus {
            name: "supervisor".into(),
            role: "supervisor".into(),
            healthy: false,
            detail: format!("the replicas cannot be checked: {why:#}"),
        }),
    }
    Ok(nodes)
}

#[tokio::main(flavor = "current_thread")]
pub async fn supervised(supervisor: &str) -> Result<Vec<Health>> {
    survey(supervisor).await
}

pub fn of_health(node: Health) -> NodeStatus {
    NodeStatus {
        name: node.name,
        role: node.role,
        healthy: node.trouble.is_none(),
        detail: node.trouble.or(node.warning).unwrap_or_else(|| format!("is up at {}", node.address)),
    }
}
