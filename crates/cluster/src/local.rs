//! The plan of a whole cluster on this machine.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use uuid::Uuid;

use crate::files;
use crate::plan::{Machine, NodePlan, Plan, Role, VOTERS};
use crate::process::{find_programs, has_ceph};

const HOST: &str = "127.0.0.1";

/// What `pagefold cluster up` was asked for.
#[derive(Clone, Debug, Default)]
pub struct Local {
    /// The folder that holds everything.
    pub data: PathBuf,
    /// The first port, or 0 for any that are free. The servers come first, and the rest follow without gaps.
    pub port: u16,
    /// How many page servers to run.
    pub servers: usize,
    /// How many etcd groups to run, unless `etcd` names some.
    pub groups: usize,
    /// The client URLs of each etcd group that someone else runs.
    pub etcd: Vec<String>,
    /// A folder or an S3 bucket to use instead of starting Ceph, or a line with one for each etcd group.
    pub packs: Option<String>,
    /// Added to a server's port in the address that clients are told, for a relay to listen there.
    pub advertise_offset: u16,
}

impl Local {
    /// The name of the plan's one machine.
    pub const MACHINE: &str = "local";

    /// Makes the plan, or takes up the one in the folder and adds what is newly asked for.
    pub fn plan(&self) -> Result<Plan> {
        files::create_folder(&self.data)?;
        let data = self.data.canonicalize()?;
        let _lock = files::lock(&data)?;
        let saved = data.join("cluster.json");
        let mut plan = match fs::read(&saved) {
            Ok(json) => {
                serde_json::from_slice(&json).with_context(|| format!("{} is damaged", saved.display()))?
            }
            Err(error) if error.kind() == ErrorKind::NotFound && self.port == 0 => self.found_anywhere()?,
            Err(error) if error.kind() == ErrorKind::NotFound => self.found()?,
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", saved.display())),
        };
        self.check_fits(&plan)?;
        plan.machines[0].data = data;
        plan.advertise_offset = self.advertise_offset;
        self.grow(&mut plan)?;
        find_programs(&plan, 0)?;
        files::once_released(|| check_ports(&plan))?;
        files::replace(&saved, &serde_json::to_vec_pretty(&plan)?)?;
        Ok(plan)
    }

    fn found(&self) -> Result<Plan> {
        let machine = Machine { name: Self::MACHINE.into(), host: HOST.into(), ..Machine::default() };
        let mut plan = Plan {
            id: Uuid::new_v4(),
            machines: vec![machine],
            nodes: Vec::new(),
            own_etcd: self.etcd.clone(),
            own_packs: self.packs()?,
            retirements: Vec::new(),
            retired_voters: Vec::new(),
            file: None,
            secret: None,
            advertise_offset: 0,
            server_arguments: Vec::new(),
            _claim: None,
        };
        for server in 0..self.servers {
            self.add(&mut plan, format!("server{server}"), Role::Server)?;
        }
        plan.machines[0].port = self.next_port(&plan, 1)?;
        if plan.own_packs.is_none() && !has_ceph() {
            tracing::warn!("Ceph is not installed, so this cluster keeps one copy of its packs, in a folder");
            plan.own_packs = Some("packs".into());
        }
        if plan.own_packs.is_none() {
            for (role, count) in
                [(Role::Mon, VOTERS), (Role::Mgr, 1), (Role::Osd, VOTERS), (Role::Gateway, 2)]
            {
                for number in 0..count {
                    self.add(&mut plan, format!("{}{number}", role.name()), role)?;
                }
            }
        }
        Ok(plan)
    }

    /// Tries whole blocks of ports, on both sides of those that the kernel gives to outgoing connections.
    fn found_anywhere(&self) -> Result<Plan> {
        let mut blocks: Vec<u16> = (7680..11_900).step_by(128).chain((61_056..65_300).step_by(128)).collect();
        fastrand::shuffle(&mut blocks);
        for port in blocks {
            let Ok(claim) =
                UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("pagefold-{port}"))?)
            else {
                continue;
            };
            let local = Self { port, ..self.clone() };
            let mut plan = Plan { _claim: Some(Arc::new(claim)), ..local.found()? };
            local.grow(&mut plan)?;
            if check_ports(&plan).is_ok() {
                return Ok(plan);
            }
        }
        bail!("found no free ports; name some with --port")
    }

    /// The pack store as the plan keeps it. A folder inside ours is relative, so that ours can be moved.
    fn packs(&self) -> Result<Option<String>> {
        let Some(folders) = self.packs.as_ref().filter(|packs| !packs.contains("://")) else {
            return Ok(self.packs.clone());
        };
        let folders = folders.split('\n').map(|folder| self.pack_folder(folder));
        Ok(Some(folders.collect::<Result<Vec<_>>>()?.join("\n")))
    }

    fn pack_folder(&self, folder: &str) -> Result<String> {
        files::create_folder(folder.as_ref())?;
        let folder = fs::canonicalize(folder)?;
        let folder = folder.strip_prefix(self.data.canonicalize()?).unwrap_or(&folder);
        Ok(folder.to_str().context("the name of the folder for packs must be UTF-8")?.into())
    }

    /// Replicas remember each other's addresses, and data stays in the store that it was put in.
    fn check_fits(&self, plan: &Plan) -> Result<()> {
        let folder = self.data.display();
        let first = plan.nodes.iter().map(|node| node.port).chain([plan.machines[0].port]).min().unwrap_or(0);
        ensure!(
            [0, first].contains(&self.port),
            "the cluster in {folder} was made with --port {first}; use that again"
        );
        ensure!(
            self.packs.is_none() || self.packs()? == plan.own_packs,
            "the cluster in {folder} keeps its packs elsewhere; leave out --packs"
        );
        ensure!(
            self.etcd.is_empty() || self.etcd == plan.own_etcd,
            "the cluster in {folder} uses other etcd groups; leave out --etcd"
        );
        Ok(())
    }

    /// Nodes are only ever added, after the ports in use.
    fn grow(&self, plan: &mut Plan) -> Result<()> {
        for server in plan.with_role(Role::Server).count()..self.servers {
            self.add(plan, format!("server{server}"), Role::Server)?;
        }
        if plan.own_etcd.is_empty() {
            for group in plan.etcd_groups().len()..self.groups {
                for member in 0..VOTERS {
                    self.add(plan, format!("etcd{}", group * VOTERS + member), Role::Etcd { group })?;
                }
            }
        }
        Ok(())
    }

    fn add(&self, plan: &mut Plan, name: String, role: Role) -> Result<()> {
        let port = self.next_port(plan, role.ports())?;
        plan.nodes.push(NodePlan { name, role, machine: 0, port });
        Ok(())
    }

    fn next_port(&self, plan: &Plan, count: u16) -> Result<u16> {
        let ends = plan.nodes.iter().map(|node| node.port + node.role.ports());
        let port = ends.fold(self.port.max(plan.machines[0].port + 1), u16::max);
        ensure!(port.checked_add(count).is_some(), "the ports run out; choose a lower --port");
        Ok(port)
    }
}

fn check_ports(plan: &Plan) -> Result<()> {
    let ports = plan.nodes.iter().flat_map(|node| node.port..node.port + node.role.ports());
    let ports: Vec<u16> = ports.chain([plan.machines[0].port]).collect();
    for port in &ports {
        TcpListener::bind((HOST, *port)).with_context(|| {
            format!("cannot use port {port}; the cluster needs {} free ones in a row", ports.len())
        })?;
    }
    Ok(())
}
