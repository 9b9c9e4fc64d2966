//! Which node runs where.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::net::IpAddr;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::cell::{Cell, LARGEST_CELL};
use crate::ceph;
use crate::retirement::Retirement;
use crate::secret::Secret;

/// How many members vote in an etcd group, or among Ceph's monitors.
pub const VOTERS: usize = 3;

/// With fewer servers than this for each group, a dead one's databases would have too few successors in its own.
const SMALLEST_SERVER_POOL: usize = 8;

/// Any server leads to the rest, so applications are told of no more than this.
const SERVERS_IN_URL: usize = 16;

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
    /// Those that have been applied, in that order.
    #[serde(skip)]
    pub(crate) retirements: Vec<Retirement>,
    /// Each voter that they have taken out, with the name of its successor.
    #[serde(skip)]
    pub(crate) retired_voters: Vec<(NodePlan, String)>,
    /// The configuration that it comes from.
    #[serde(skip)]
    pub(crate) file: Option<PathBuf>,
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    /// A name or an address, as it is written before a port.
    pub host: String,
    /// What a name has been found to stand for. See [`crate::hosts`].
    #[serde(skip)]
    pub found_at: Option<IpAddr>,
    /// Where its supervisor answers.
    pub port: u16,
    pub data: PathBuf,
    /// Machines in one rack may be lost together.
    #[serde(default)]
    pub rack: Option<String>,
    #[serde(default)]
    pub cell: u8,
    /// The cell that it was in until that was retired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_cell: Option<u8>,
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
        let spread = servers.iter().step_by(servers.len().div_ceil(SERVERS_IN_URL).max(1));
        format!("pagefold://{}", spread.cloned().collect::<Vec<_>>().join(","))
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

    /// Where a machine's servers put packs, as [`pagefold_store::Cells::open`] takes it.
    pub fn packs(&self, machine: &str) -> Option<String> {
        let index = self.machines.iter().position(|it| it.name == machine)?;
        match &self.own_packs {
            Some(bucket) if bucket.contains("://") => Some(bucket.clone()),
            Some(folders) => {
                let path = |folder| self.machines[index].data.join(folder).display().to_string();
                Some(Vec::from_iter(folders.split('\n').map(path)).join("\n"))
            }
            None if self.cells().len() == 1 => ceph::bucket_url(self.cell(index), index),
            None => {
                let urls = (0..self.count_groups()).map(|group| ceph::bucket_url(self.cell_of(group), index));
                Some(urls.collect::<Option<Vec<_>>>()?.join("\n"))
            }
        }
    }

    /// Where a machine's supervisor answers, as [`crate::survey`] takes it.
    pub fn supervisor(&self, machine: &str) -> Option<String> {
        self.machines.iter().find(|it| it.name == machine).map(Machine::address)
    }

    pub(crate) fn machine_named(&self, name: &str) -> Result<usize> {
        self.machines.iter().position(|it| it.name == name).with_context(|| {
            let names: Vec<_> = self.machines.iter().map(|it| it.name.as_str()).collect();
            format!("no machine is named {name}; there are {}", names.join(", "))
        })
    }

    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &NodePlan> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// A machine's cell.
    pub(crate) fn cell(&self, machine: usize) -> Cell<'_> {
        Cell { plan: self, number: self.machines[machine].cell }
    }

    /// An etcd group's cell.
    pub(crate) fn cell_of(&self, group: usize) -> Cell<'_> {
        self.cell(self.with_role(Role::Etcd { group }).next().map_or(0, |member| member.machine))
    }

    pub(crate) fn cells(&self) -> Vec<Cell<'_>> {
        let numbers: BTreeSet<_> = self.machines.iter().map(|machine| machine.cell).collect();
        numbers.into_iter().map(|number| Cell { plan: self, number }).collect()
    }

    /// One more than the highest number of an etcd group.
    pub(crate) fn count_groups(&self) -> usize {
        let after = |node: &NodePlan| if let Role::Etcd { group } = node.role { group + 1 } else { 0 };
        self.nodes.iter().map(after).fold(self.own_etcd.len(), usize::max)
    }

    /// The machines whose links to this one are watched: the rest of its cell, or of its part of an oversized one.
    pub(crate) fn neighbours(&self, machine: usize) -> Vec<usize> {
        let cell: Vec<_> = self.cell(machine).machines().collect();
        let parts = cell.chunks(cell.len().div_ceil(cell.len().div_ceil(LARGEST_CELL).max(1)).max(1));
        // One that is retired is in no part, and any will do.
        let part = parts.max_by_key(|part| part.contains(&machine)).unwrap_or_default();
        part.iter().copied().filter(|other| *other != machine).collect()
    }

    /// What is unwise in this plan, though it works.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings: Vec<_> = self.cells().into_iter().flat_map(Cell::warnings).collect();
        let runs_stores = self.own_etcd.is_empty() || self.own_packs.is_none();
        if runs_stores && self.machines.len() > 1 && self.machines.iter().any(|it| it.rack.is_none()) {
            warnings.push("machines name no `rack`, so one rack may hold every copy of some data".into());
        }
        warnings
    }

    /// The group whose databases a server is given. In a small cell, all have its first and share the rest.
    pub(crate) fn home(&self, server: &NodePlan) -> usize {
        let cell = self.cell(server.machine);
        let (servers, groups) = (cell.with_role(Role::Server).count(), cell.groups());
        let place = cell.with_role(Role::Server).take_while(|other| other.name != server.name).count();
        let shared = if servers >= SMALLEST_SERVER_POOL * groups.len() { groups.len().max(1) } else { 1 };
        groups.get(place % shared).copied().unwrap_or(0)
    }

    /// The other nodes of its cell with the same role: for a voter, the rest of its group.
    pub(crate) fn peers<'a>(&'a self, node: &'a NodePlan) -> impl Iterator<Item = &'a NodePlan> {
        self.cell(node.machine).with_role(node.role).filter(|other| other.name != node.name)
    }

    pub(crate) fn host(&self, node: &NodePlan) -> String {
        let host = self.machines[node.machine].nearest_host();
        // This port is for the server beside it, and has no TLS.
        if node.role == Role::Gateway && !host.starts_with("127.") { "127.0.0.1".into() } else { host }
    }

    pub(crate) fn address(&self, node: &NodePlan) -> String {
        format!("{}:{}", self.host(node), node.port)
    }

    pub(crate) fn advertised(&self, server: &NodePlan) -> String {
        format!(
            "{}:{}",
            self.machines[server.machine].host,
            server.port.saturating_add(self.advertise_offset)
        )
    }

    pub(crate) fn peer_url(&self, member: &NodePlan) -> String {
        self.etcd_url(member, member.port + 1)
    }

    pub(crate) fn etcd_url(&self, member: &NodePlan, port: u16) -> String {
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
