//! What a machine's metrics say of its nodes. No other machine is asked, so the work does not grow with the cluster.

use futures::future::join_all;
use pagefold_store::space::{self, Space};

use crate::node::{Node, Nodes};

/// How one node is doing.
pub struct Vitals {
    /// Its name.
    pub name: String,
    /// What it does, such as `etcd`.
    pub role: &'static str,
    /// Whether it is up and has caught up.
    pub is_healthy: bool,
    /// The file system that has its folder.
    pub disk: Option<Space>,
}

/// A way to check a supervisor's nodes while it runs.
#[derive(Clone)]
pub struct Checker(pub(crate) Nodes);

impl Checker {
    /// Checks them now.
    pub async fn vitals(&self) -> Vec<Vitals> {
        let nodes = self.0.borrow().clone();
        join_all(nodes.iter().map(|node| vitals(node))).await
    }
}

async fn vitals(node: &Node) -> Vitals {
    let (name, role, disk) = (node.me.name.clone(), node.me.role.name(), space::of(&node.folder()));
    Vitals { name, role, is_healthy: node.trouble().await.is_none(), disk }
}
