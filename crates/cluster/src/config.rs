//! The plan of a cluster of many machines, from the one file that they all have.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::cell::Cell;
use crate::hosts;
use crate::plan::{Machine, NodePlan, Plan, Role, VOTERS};
use crate::secret::Secret;

/// Each node's place among its machine's ports. They are fixed, so that no edit moves a replica.
const SERVER: u16 = 0;
const SUPERVISOR: u16 = 1;
const MONITOR: u16 = 2;
const MANAGER: u16 = 4;
const GATEWAY: u16 = 6;
const FIRST_OSD: u16 = 10;
const FIRST_ETCD: u16 = 210;
const MAX_OSDS: u8 = 25;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    name: String,
    // Gains authentication among etcd, Ceph and the supervisors. Neither gain nor cost was measured. There is
    // none by default, since the operator must give every machine the same one. Set it unless you trust the
    // whole network. See journal/last-checks.md.
    secret: Option<PathBuf>,
    #[serde(default = "default_port")]
    port: u16,
    #[serde(default = "default_data")]
    data: PathBuf,
    #[serde(default)]
    etcd: Vec<String>,
    packs: Option<String>,
    #[serde(default, rename = "machine")]
    machines: Vec<MachineConfig>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineConfig {
    pub name: String,
    pub host: String,
    pub rack: Option<String>,
    #[serde(default)]
    pub cell: u8,
    pub former_cell: Option<u8>,
    pub port: Option<u16>,
    pub data: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub server: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub groups: Vec<u8>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub monitor: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub osds: u8,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn default_port() -> u16 {
    7433
}

fn default_data() -> PathBuf {
    "/var/lib/pagefold".into()
}

impl Plan {
    /// Reads a configuration file, as docs/deploy.md describes it.
    ///
    /// Machines that are not all on this host need a secret, unless `insecure` is set.
    pub fn read(path: &Path, insecure: bool) -> Result<Self> {
        let unusable = || format!("{} is not a usable configuration", path.display());
        let mut config: Config =
            toml::from_str(&fs::read_to_string(path).with_context(unusable)?).with_context(unusable)?;
        let secret =
            config.secret.take().map(|file| Secret::read(&path.with_file_name("").join(file))).transpose()?;
        let is_local = config.machines.iter().all(|machine| hosts::is_loopback(&machine.host));
        let runs_stores = config.etcd.is_empty() || config.packs.is_none();
        ensure!(
            secret.is_some() || insecure || is_local || !runs_stores,
            "anyone on the network could use the stores; name a `secret` in {}, or pass --insecure",
            path.display()
        );
        Ok(Self { secret, file: std::path::absolute(path).ok(), ..lay_out(config).with_context(unusable)? })
    }
}

/// The plan that a configuration describes, without its secret.
pub fn parse(text: &str) -> Result<Plan> {
    lay_out(toml::from_str(text)?)
}

/// The first numbers that a configuration has not used.
pub fn next_cell_and_group(text: &str) -> Result<(usize, usize)> {
    let Config { machines, .. } = toml::from_str(text)?;
    let after = |highest: Option<&u8>| highest.map_or(0, |number| usize::from(*number) + 1);
    let groups = machines.iter().flat_map(|machine| &machine.groups);
    Ok((after(machines.iter().map(|machine| &machine.cell).max()), after(groups.max())))
}

fn lay_out(config: Config) -> Result<Plan> {
    let mut plan = Plan {
        id: Uuid::new_v5(&Uuid::NAMESPACE_OID, config.name.as_bytes()),
        machines: Vec::new(),
        nodes: Vec::new(),
        own_etcd: config.etcd,
        own_packs: config.packs,
        retirements: Vec::new(),
        retired_voters: Vec::new(),
        file: None,
        secret: None,
        advertise_offset: 0,
        server_arguments: Vec::new(),
        _claim: None,
    };
    for machine in config.machines {
        add_machine(&mut plan, machine, config.port, &config.data)?;
    }
    check(&plan)?;
    Ok(plan)
}

fn add_machine(plan: &mut Plan, machine: MachineConfig, port: u16, data: &Path) -> Result<()> {
    let name = machine.name;
    let is_plain =
        |word: &str| !word.is_empty() && word.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
    let plain = name.starts_with(|c: char| c.is_ascii_alphabetic()) && is_plain(&name);
    ensure!(plain, "the machine name {name:?} must begin with a letter, and have only letters, digits and -");
    ensure!(
        machine.rack.as_deref().is_none_or(is_plain),
        "the rack of {name} must have only letters, digits and -"
    );
    ensure!(machine.osds <= MAX_OSDS, "{name} has more than {MAX_OSDS} OSDs");
    let port = machine.port.unwrap_or(port);
    ensure!((1..=64_000).contains(&port), "the port of {name} must be from 1 to 64000");
    let data = machine.data.unwrap_or_else(|| data.into());
    ensure!(data.is_absolute(), "the data folder of {name} must be an absolute path");

    let (index, host) = (plan.machines.len(), hosts::parse(&machine.host)?);
    let (port, rack, cell) = (port + SUPERVISOR, machine.rack, machine.cell);
    plan.machines.push(Machine {
        name,
        host,
        found_at: None,
        port,
        data,
        rack,
        cell,
        former_cell: machine.former_cell,
    });
    if machine.server {
        add_node(plan, index, Role::Server, "", SERVER);
        // A server has a gateway beside it, so that it depends on no one other machine.
        if plan.own_packs.is_none() {
            add_node(plan, index, Role::Gateway, "", GATEWAY);
        }
    }
    let groups = machine.groups.into_iter().map(|group| Role::Etcd { group: group.into() });
    groups.chain(machine.monitor.then_some(Role::Mon)).for_each(|role| add_voter(plan, index, role));
    for osd in 0..machine.osds {
        add_node(plan, index, Role::Osd, &osd.to_string(), FIRST_OSD + u16::from(osd) * Role::Osd.ports());
    }
    Ok(())
}

/// Where applications reach a machine's server, if it has one.
pub fn server_address(machine: &Machine) -> String {
    format!("{}:{}", machine.host, machine.port - SUPERVISOR + SERVER)
}

/// Gives a machine an etcd member, or a monitor and its manager.
pub fn add_voter(plan: &mut Plan, machine: usize, role: Role) {
    if let Role::Etcd { group } = role {
        add_node(plan, machine, role, &group.to_string(), FIRST_ETCD + group as u16 * role.ports());
    } else {
        add_node(plan, machine, Role::Mon, "", MONITOR);
        add_node(plan, machine, Role::Mgr, "", MANAGER);
    }
}

fn add_node(plan: &mut Plan, machine: usize, role: Role, number: &str, offset: u16) {
    let Machine { name, port, .. } = &plan.machines[machine];
    let name = format!("{name}-{}{number}", role.name());
    plan.nodes.push(NodePlan { name, role, machine, port: port - SUPERVISOR + offset });
}

pub fn check(plan: &Plan) -> Result<()> {
    let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
    for machine in &plan.machines {
        ensure!(names.insert(&machine.name), "two machines are named {}", machine.name);
        ensure!(
            addresses.insert(machine.address()),
            "{} has the host and port of another machine",
            machine.name
        );
    }
    ensure!(plan.with_role(Role::Server).count() > 0, "no machine has `server = true`");
    let runs_etcd = plan.nodes.iter().any(|node| matches!(node.role, Role::Etcd { .. }));
    if plan.own_etcd.is_empty() {
        for group in 0..plan.count_groups().max(1) {
            let role = Role::Etcd { group };
            ensure!(
                has_voters(plan.cell_of(group), role) && plan.with_role(role).count() == VOTERS,
                "exactly three machines must list {group} in `groups`, all in one cell"
            );
        }
    } else {
        ensure!(!runs_etcd, "name your own `etcd` or give machines `groups`, not both");
    }
    ensure!(plan.cell_of(0).number == 0, "etcd group 0 must be in cell 0");
    plan.cells().into_iter().try_for_each(check_cell)
}

fn check_cell(cell: Cell) -> Result<()> {
    let (plan, number) = (cell.plan, cell.number);
    let machines = || cell.machines().map(|machine| &plan.machines[machine]);
    if let Some(Machine { name, .. }) = machines().find(|machine| machine.rack.is_none()) {
        ensure!(
            machines().all(|it| it.rack.is_none()),
            "{name} names no `rack`, though others in its cell do"
        );
    }
    if plan.own_packs.is_some() {
        let ceph = cell.machines_with(Role::Mon) + cell.machines_with(Role::Osd);
        ensure!(ceph == 0, "name your own `packs` or give machines `monitor` and `osds`, not both");
        return Ok(());
    }
    ensure!(
        has_voters(cell, Role::Mon),
        "exactly three machines of cell {number} must have `monitor = true`, unless you name `packs`"
    );
    ensure!(
        cell.machines_with(Role::Osd) >= VOTERS,
        "at least three machines of cell {number} must have `osds`"
    );
    ensure!(cell.machines_with(Role::Server) > 0, "no machine of cell {number} has `server = true`");
    ensure!(!cell.groups().is_empty(), "cell {number} needs an etcd group of its own");
    Ok(())
}

fn has_voters(cell: Cell, role: Role) -> bool {
    cell.machines_with(role) == VOTERS && cell.with_role(role).count() == VOTERS
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../deploy/cluster.toml");

    #[test]
    fn stores_are_open_to_the_network_only_if_that_is_asked_for() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, EXAMPLE.replace("secret = ", "# secret = ")).unwrap();
        assert!(Plan::read(file.path(), false).unwrap_err().to_string().contains("--insecure"));
        Plan::read(file.path(), true).unwrap();
    }

    #[test]
    fn the_example_gives_every_node_ports_of_its_own() {
        let plan = parse(&EXAMPLE.replace("osds = 1", &format!("osds = {MAX_OSDS}"))).unwrap();
        let mut taken: HashSet<_> =
            plan.machines.iter().enumerate().map(|(index, it)| (index, it.port)).collect();
        for node in &plan.nodes {
            assert!(
                (node.port..node.port + node.role.ports()).all(|port| taken.insert((node.machine, port)))
            );
        }
        assert_eq!(plan.url(), "pagefold://10.0.0.1:7433,10.0.0.2:7433,10.0.0.3:7433");
    }

    #[test]
    fn a_cluster_that_could_not_survive_a_machine_is_refused() {
        for (from, to, complaint) in [
            ("groups = [0]", "groups = []", "exactly three machines must list 0"),
            ("groups = [0]", "groups = [0, 0]", "exactly three machines must list 0"),
            ("groups = [0]", "groups = [0, 2]", "exactly three machines must list 1"),
            ("monitor = true", "monitor = false", "must have `monitor = true`"),
            ("osds = 1", "osds = 0", "at least three machines"),
            ("10.0.0.1", "10.0.0.2", "of another machine"),
            ("rack = \"r1\"", "", "others in its cell do"),
            ("rack = \"r1\"", "cell = 1", "all in one cell"),
            ("10.0.0.1", "a.example.com:7433", "neither a DNS name nor an IP address"),
            ("osds = 1", "odss = 1", "unknown field"),
        ] {
            let error = parse(&EXAMPLE.replacen(from, to, 1)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
