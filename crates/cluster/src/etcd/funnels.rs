//! Running a machine's [`Funnel`], and telling servers of the others'. It shares the supervisor's port.

use std::sync::Arc;

use anyhow::Result;
use pagefold_store::etcd::{Credentials, Funnel};

use crate::plan::{NodePlan, Plan, Role};
use crate::retirement::CurrentPlan;

/// Fewer servers than this don't crowd a leader, and would only pay for the further step.
const FEWEST_SERVERS: usize = 8;

/// Every machine has one, since any may be given a vote.
pub fn start(plan: Arc<CurrentPlan>, machine: usize) -> Result<Funnel> {
    let credentials = plan.has_etcd_tls().then(|| plan.credentials(&plan.machines[machine]));
    let url_at = move |port| {
        let member = members(&plan).find(|it| it.machine == machine && it.port == port)?;
        Some(plan.client_urls([member]))
    };
    Ok(Funnel::start(credentials.unwrap_or_else(Credentials::default), url_at)?)
}

/// The value of [`FUNNELS`](pagefold_store::etcd::FUNNELS).
pub fn list(plan: &Plan) -> String {
    let are_wanted = plan.with_role(Role::Server).count() >= FEWEST_SERVERS;
    let pair = |it: &NodePlan| {
        format!("{}={}", plan.client_urls([it]), plan.etcd_url(it, plan.machines[it.machine].port))
    };
    Vec::from_iter(members(plan).filter(|_| are_wanted).map(pair)).join(",")
}

fn members(plan: &Plan) -> impl Iterator<Item = &NodePlan> {
    plan.nodes.iter().filter(|it| matches!(it.role, Role::Etcd { .. }))
}
