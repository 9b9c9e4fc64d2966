//! Machines that the configuration names by DNS.
//!
//! Ceph knows monitors only by their addresses, and etcd's members would lose each other whenever the resolver was slow.
//! So a supervisor looks up its cell once, as it starts, and its stores see only addresses. It keeps the answers, for a
//! start at which the resolver is down. Applications are given the names, which is what certificates are for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pagefold_store::names;
use tokio::time::{sleep, timeout};
use url::Host;

use crate::files;
use crate::plan::{Machine, Plan};

const LOOK_UP_LIMIT: Duration = Duration::from_secs(5);

/// A name or an address, as it is written before a port.
pub fn parse(host: &str) -> Result<String> {
    let parsed = Host::parse(host).or_else(|_| Host::parse(&format!("[{host}]"))).ok();
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
    let parsed = parsed.map(|host| host.to_string()).filter(|host| host.chars().all(is_plain));
    parsed.with_context(|| format!("{host:?} is neither a DNS name nor an IP address"))
}

pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || literal(host).is_some_and(|address| address.is_loopback())
}

fn literal(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

impl Machine {
    /// It is known at least for this supervisor's own machine, and for the voters of its cell.
    pub fn ip(&self) -> Option<IpAddr> {
        self.found_at.or_else(|| literal(&self.host))
    }

    /// What to write before a port: its address if that is known, and otherwise its name.
    pub fn nearest_host(&self) -> String {
        match self.ip() {
            Some(IpAddr::V6(address)) => format!("[{address}]"),
            Some(address) => address.to_string(),
            None => self.host.clone(),
        }
    }
}

impl Plan {
    /// Looks up the names that a machine needs, and returns its place in the plan.
    pub async fn locate(&mut self, machine: &str) -> Result<usize> {
        let here = self.machine_named(machine)?;
        locate(self, here).await.map(|()| here)
    }
}

/// Finds the addresses that a machine's nodes need, however long that takes.
pub async fn locate(plan: &mut Plan, here: usize) -> Result<()> {
    let cell: Vec<_> = plan.cell(here).machines().collect();
    let path = plan.machines[here].data.join("addresses");
    // Without them it only waits for the names to be looked up.
    let mut kept: BTreeMap<String, IpAddr> = files::read_checked(&path)
        .ok()
        .flatten()
        .and_then(|text| serde_json::from_str(&text).ok())
        .unwrap_or_default();
    let votes = |machine: &usize| plan.nodes.iter().any(|node| node.machine == *machine && node.role.votes());
    let needed: Vec<_> = cell.iter().copied().filter(votes).chain([here]).collect();
    loop {
        let unknown: Vec<_> = cell.iter().copied().filter(|it| plan.machines[*it].ip().is_none()).collect();
        let asked =
            unknown.iter().map(|it| timeout(LOOK_UP_LIMIT, names::addresses(&plan.machines[*it].host)));
        for (answer, machine) in join_all(asked).await.into_iter().zip(unknown) {
            let Machine { host, found_at, .. } = &mut plan.machines[machine];
            if let Ok(Ok(addresses)) = answer {
                kept.insert(host.clone(), addresses[0]);
            }
            *found_at = kept.get(host).copied().inspect(|address| names::assume(host, *address));
        }
        let Some(lost) = needed.iter().find(|it| plan.machines[**it].ip().is_none()) else { break };
        tracing::warn!("waiting until {} has an address", plan.machines[*lost].host);
        sleep(LOOK_UP_LIMIT).await;
    }
    let own = &plan.machines[here];
    for other in needed.iter().map(|it| &plan.machines[*it]) {
        let kind = |machine: &Machine| machine.ip().map(|address| (address.is_loopback(), address.is_ipv6()));
        let [mine, theirs] = [own, other].map(|it| format!("{} is at {}", it.name, it.nearest_host()));
        let advice = "a cell's addresses must be of one kind, so check `host` and /etc/hosts";
        ensure!(kind(own) == kind(other), "{mine}, but {theirs}; {advice}");
    }
    if !kept.is_empty() {
        let text = serde_json::to_string(&kept)?;
        // A disk that can't be written is reported by the nodes.
        _ = files::create_folder(&own.data).and_then(|()| files::write_checked(&path, &text));
    }
    Ok(())
}
