//! Running a machine's [`Funnel`], and telling servers of the others'. It shares the supervisor's port.

use std::net::IpAddr;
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

/// Whether a caller may go on to the funnel. Without TLS only its address tells who it is, and firewalls let more callers
/// reach a supervisor than etcd. A server that is turned away calls etcd itself.
pub fn admits(plan: &Plan, caller: IpAddr) -> bool {
    let caller = caller.to_canonical();
    plan.has_etcd_tls() || caller.is_loopback() || plan.machines.iter().any(|it| it.ip() == Some(caller))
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

#[cfg(test)]
mod tests {
    use pagefold_store::etcd::MemberClient;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn without_a_secret_only_the_clusters_addresses_get_into_a_funnel() {
        let machine =
            |n| format!("[[machine]]\nname = 'm{n}'\nhost = '10.0.0.{n}'\nserver = true\ngroups = [0]\n");
        let text = "name = 'a'\npacks = '/packs'\n".to_owned() + &String::from_iter((1..=3).map(machine));
        let plan = crate::config::parse(&text).unwrap();
        let callers = ["10.0.0.3", "127.0.0.1", "10.0.0.4"];
        assert_eq!(callers.map(|it| admits(&plan, it.parse().unwrap())), [true, true, false]);
    }

    #[tokio::test]
    async fn with_a_secret_only_the_clusters_machines_get_into_a_funnel() {
        let folder = tempfile::tempdir().unwrap();
        let (file, data) = (folder.path().join("cluster.toml"), folder.path().display());
        let machine =
            |n| format!("[[machine]]\nname = 'm{n}'\nhost = '127.0.0.{n}'\nserver = true\ngroups = [0]\n");
        let head = format!("name = 'a'\nsecret = 'secret'\npacks = 'packs'\ndata = '{data}'\n");
        std::fs::write(&file, head + &String::from_iter((1..=3).map(machine))).unwrap();
        std::fs::write(folder.path().join("secret"), "s".repeat(32)).unwrap();
        let plan = Plan::read(&file, false).unwrap();
        crate::secret::issue(&plan, &plan.machines[0]).unwrap();
        let (own, listener) =
            (plan.credentials(&plan.machines[0]), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (funnel, address) =
            (start(CurrentPlan::new(plan, 0), 0).unwrap(), listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                funnel.take(socket);
            }
        });
        let answers = async |scheme, credentials: &Credentials| {
            MemberClient::new(&format!("{scheme}://{address}"), credentials).unwrap().size().await.is_ok()
        };
        let nameless = Credentials { certificate: None, key: None, ..own.clone() };
        assert!(!answers("https", &nameless).await && !answers("http", &own).await);
        while !answers("https", &own).await {}
    }
}
