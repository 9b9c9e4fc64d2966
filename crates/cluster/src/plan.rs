//! Which node runs where.

use std::ffi::OsString;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::ceph;
use crate::secret::Secret;

/// How many members vote in an etcd group, or among Ceph's monitors.
pub const VOTERS: usize = 3;

/// With fewer servers than this for each group, a dead one's databases would have too few heirs in its own.
const SMALLEST_CREW: usize = 8;

/// Every machine and node of one cluster. All supervisors work from the same plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Keeps this cluster's replicas from joining another's that has the same addresses.
    pub(crate) id: Uuid,
    pub(crate) machines: Vec<Machine>,
    pub(crate) nodes: Vec<NodePlan>,
    /// The client URLs of each etcd group that someone else runs.
    pub(crate) own_etcd: Vec<String>,
    /// A folder or bucket that someone else provides, instead of Ceph.
    pub(crate) own_packs: Option<String>,
    /// Turns on encryption between machines.
    #[serde(skip)]
    pub(crate) secret: Option<Secret>,
    /// Added to a server's port in the address that clients are told.
    pub(crate) advertise_offset: u16,
    /// More arguments for this machine's `pagefold serve`.
    #[serde(skip)]
    pub server_arguments: Vec<OsString>,
    /// Keeps other clusters that choose their own ports away from ours, while nothing listens on them.
    #[serde(skip)]
    pub(crate) _claim: Option<Arc<UnixListener>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub host: String,
    /// Where its supervisor answers.
    pub port: u16,
    pub data: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodePlan {
    pub name: String,
    pub role: Role,
    /// An index into [`Plan::machines`].
    pub machine: usize,
    /// The first of its [`Role::ports`].
    pub port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Server,
    Etcd { group: usize },
    Mon,
    Mgr,
    Osd,
    Gateway,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Server => "server",
            Self::Etcd { .. } => "etcd",
            Self::Mon => "mon",
            Self::Mgr => "mgr",
            Self::Osd => "osd",
            Self::Gateway => "gateway",
        }
    }

    /// Whether it is one of [`VOTERS`].
    pub fn votes(self) -> bool {
        matches!(self, Self::Etcd { .. } | Self::Mon)
    }

    /// How many ports in a row it needs.
    pub fn ports(self) -> u16 {
        match self {
            Self::Server | Self::Mon => 1,
            Self::Etcd { .. } | Self::Mgr | Self::Gateway => 2,
            // Four, and as many again to move to when it is wrongly marked down.
            Self::Osd => 8,
        }
    }
}

impl Plan {
    /// The value of `PAGEFOLD_URL` that leads to this cluster.
    pub fn url(&self) -> String {
        let servers: Vec<_> = self.with_role(Role::Server).map(|node| self.advertised(node)).collect();
        format!("pagefold://{}", servers.join(","))
    }

    /// Where a machine's servers listen.
    pub fn server_addresses(&self, machine: &str) -> Vec<String> {
        let servers = self.with_role(Role::Server).filter(|node| self.machines[node.machine].name == machine);
        servers.map(|node| self.address(node)).collect()
    }

    /// For each etcd group, its members' client URLs, separated by commas.
    pub fn etcd_groups(&self) -> Vec<String> {
        let ours = (0..).map(|group| self.client_urls(self.with_role(Role::Etcd { group })));
        self.own_etcd.iter().cloned().chain(ours.take_while(|urls| !urls.is_empty())).collect()
    }

    /// Where a machine's servers put packs, as [`pagefold_store::Objects::open`] takes it.
    pub fn packs(&self, machine: &str) -> Option<String> {
        let index = self.machines.iter().position(|it| it.name == machine)?;
        match &self.own_packs {
            Some(bucket) if bucket.contains("://") => Some(bucket.clone()),
            Some(folder) => Some(self.machines[index].data.join(folder).display().to_string()),
            None => ceph::bucket_url(self, index),
        }
    }

    /// Where a machine's supervisor answers, as [`crate::survey`] takes it.
    pub fn supervisor(&self, machine: &str) -> Option<String> {
        self.machines.iter().find(|it| it.name == machine).map(Machine::address)
    }

    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &NodePlan> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The group whose databases a server is given. In a small cluster, all have the first and share the rest.
    pub(crate) fn home(&self, server: &NodePlan) -> usize {
        let (servers, groups) = (self.with_role(Role::Server).count(), self.etcd_groups().len().max(1));
        let place = self.with_role(Role::Server).take_while(|other| other.name != server.name).count();
        if servers >= SMALLEST_CREW * groups { place % groups } else { 0 }
    }

    /// The other nodes with the same role: for a voter, the rest of its group.
    pub(crate) fn peers<'a>(&'a self, node: &'a NodePlan) -> impl Iterator<Item = &'a NodePlan> {
        self.with_role(node.role).filter(|other| other.name != node.name)
    }

    pub(crate) fn host(&self, node: &NodePlan) -> &str {
        let host = &self.machines[node.machine].host;
        // This port is for the server beside it, and has no TLS.
        if node.role == Role::Gateway && !host.starts_with("127.") { "127.0.0.1" } else { host }
    }

    pub(crate) fn address(&self, node: &NodePlan) -> String {
        format!("{}:{}", self.host(node), node.port)
    }

    pub(crate) fn advertised(&self, server: &NodePlan) -> String {
        format!("{}:{}", self.host(server), server.port.saturating_add(self.advertise_offset))
    }

    pub(crate) fn peer_url(&self, member: &NodePlan) -> String {
        self.etcd_url(member, member.port + 1)
    }

    fn etcd_url(&self, member: &NodePlan, port: u16) -> String {
        format!("{}://{}:{port}", if self.has_etcd_tls() { "https" } else { "http" }, self.host(member))
    }

    pub(crate) fn client_urls<'a>(&self, members: impl IntoIterator<Item = &'a NodePlan>) -> String {
        members.into_iter().map(|node| self.etcd_url(node, node.port)).collect::<Vec<_>>().join(",")
    }
}

impl Machine {
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }
}
