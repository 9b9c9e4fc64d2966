//! Running Ceph's S3 gateway, and making the bucket that packs go in.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use pagefold_store::{DATA_POOL, Objects, PackError, PackStore};
use serde_json::json;
use tokio::process::Command;
use tokio::time::{Instant, timeout};
use url::form_urlencoded;

use super::map::OsdMap;
use super::{ASK_LIMIT, SETUP_LIMIT, ask, daemon, program, settings, tell};
use crate::cell::Cell;
use crate::erasure::Failures;
use crate::node::{Node, Service};
use crate::plan::{NodePlan, Plan, Role};
use crate::{files, process};

const USER: &str = "pagefold";
/// Comes into being with the bucket.
pub const INDEX_POOL: &str = "default.rgw.buckets.index";
/// With three copies, each OSD then holds 48 to 96: enough to fill them evenly, and few enough for its memory.
const GROUPS_PER_OSD: usize = 16;
/// How many other machines' gateways a server turns to when its own fails.
const SPARES: usize = 2;
/// The monitors keep the name of the gateway that makes the bucket under this key.
const FOUNDER: &str = "pagefold/founder";

#[derive(Default)]
pub struct Gateway {
    /// Whether it has taken on making the bucket.
    is_founder: AtomicBool,
    /// Since when it has left that to another, though it comes first itself.
    deferring_since: OnceLock<Instant>,
}

/// A cell's bucket, as [`Objects::open`] takes it.
pub fn bucket_url(cell: Cell, machine: usize) -> Option<String> {
    let gateways = gateways_for(cell, machine);
    (!gateways.is_empty()).then(|| url_through(cell.plan, machine, &gateways))
}

/// A machine's own gateway if it has one there, and some in other racks.
pub fn gateways_for(cell: Cell<'_>, machine: usize) -> Vec<&NodePlan> {
    let mut rest: Vec<_> = cell.with_role(Role::Gateway).collect();
    let own = rest.iter().position(|gateway| gateway.machine == machine);
    let first = own.or(machine.checked_rem(rest.len())).unwrap_or(0);
    rest.rotate_left(first);
    let rack = |gateway: &NodePlan| &cell.plan.machines[gateway.machine].rack;
    let mut chosen: Vec<&NodePlan> = Vec::new();
    while chosen.len() <= SPARES && !rest.is_empty() {
        let apart = rest.iter().position(|gateway| chosen.iter().all(|other| rack(other) != rack(gateway)));
        chosen.push(rest.remove(apart.unwrap_or(0)));
    }
    chosen
}

fn url_through(plan: &Plan, here: usize, gateways: &[&NodePlan]) -> String {
    let endpoint = |gateway: &&NodePlan| match gateway.machine == here {
        true => format!("http://{}", plan.address(gateway)),
        false if plan.secret.is_some() => {
            format!("https://{}", outer_address(&plan.machines[gateway.machine].host, gateway))
        }
        false => format!("http://{}", outer_address(&plan.machines[gateway.machine].host, gateway)),
    };
    let hosts = gateways.iter().flat_map(|it| [plan.host(it), plan.machines[it.machine].host.clone()]);
    let hosts = hosts.map(|host| host.replace(['[', ']'], ""));
    let mut query = form_urlencoded::Serializer::new(String::new());
    query.append_pair("endpoint", &gateways.iter().map(endpoint).collect::<Vec<_>>().join(","));
    query.append_pair("access_key_id", USER).append_pair("secret_access_key", &secret_key(plan));
    query.append_pair("environment", "none");
    // The only way to keep clear of a proxy that the environment names is to name one, and exclude us.
    query.append_pair("proxy_url", "http://unused");
    query.append_pair("proxy_excludes", &hosts.collect::<Vec<_>>().join(","));
    if plan.secret.is_some() {
        let [authority, ..] = plan.machines[here].tls_files();
        query.append_pair("authority", &authority.to_string_lossy());
    }
    // Only such a machine is sure to have librados, and the settings of this cell.
    if gateways.iter().any(|gateway| gateway.machine == here) {
        query.append_pair("rados", &settings(&plan.machines[here]).to_string_lossy());
    }
    format!("s3://packs?{}", query.finish())
}

/// Where other machines reach a gateway.
fn outer_address(host: &str, gateway: &NodePlan) -> String {
    format!("{host}:{}", gateway.port + 1)
}

fn frontend(node: &Node) -> String {
    let inner = node.plan.address(&node.me);
    let outer = outer_address(&node.machine().nearest_host(), &node.me);
    let outer = match node.plan.secret {
        // The paths are relative to the data folder, since Ceph would split them at any space.
        Some(_) => format!(
            "ssl_endpoint={outer} ssl_certificate=keys/machine.pem ssl_private_key=keys/machine-key.pem"
        ),
        None => format!("endpoint={outer}"),
    };
    // Without `tcp_nodelay` a small ranged read takes 50 ms.
    format!("beast endpoint={inner} {outer} tcp_nodelay=1")
}

fn secret_key(plan: &Plan) -> String {
    blake3::Hash::from(plan.key("s3")).to_string()
}

#[async_trait]
impl Service for Gateway {
    async fn prepare(&self, node: &Node, _: Failures) -> Result<Command> {
        let map = OsdMap::fetch(node).await?;
        ensure!(map.count_up() >= 2, "it needs two OSDs");
        if !map.has_pool(INDEX_POOL) {
            self.become_founder(node).await?;
            create_pool(node, &map).await?;
        }
        super::keys::fetch_reader_keyring(node).await?;
        let mut command = daemon(node, "radosgw");
        command.arg(format!("--rgw-frontends={}", frontend(node)));
        command.arg("--rgw-data").arg(node.folder());
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        match timeout(ASK_LIMIT, bucket(node)?.get("probe")).await.context("it does not answer")? {
            Ok(_) | Err(PackError::Missing(_)) => Ok(()),
            Err(why) => Err(why.into()),
        }
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        // It listens only once it has made its pools, which `radosgw-admin` would race to make.
        tokio::net::TcpStream::connect(node.plan.address(&node.me)).await.context("it is starting")?;
        if self.check(node).await.is_err() && self.become_founder(node).await.is_ok() {
            create_bucket(node).await?;
        }
        self.check(node).await
    }

    /// One has been seen to hang as it started, without a word. All that it has set up by then is kept.
    fn time_limit(&self) -> Duration {
        Duration::from_secs(60)
    }
}

impl Gateway {
    /// Gateways that find Ceph empty each set it up in their own way, so only one may. It is the first whose machine is
    /// present, unless another has begun.
    async fn become_founder(&self, node: &Node) -> Result<()> {
        if self.is_founder.load(Relaxed) {
            return Ok(());
        }
        let machine = |gateway: &NodePlan| node.plan.machines[gateway.machine].name.as_str();
        let present: Vec<_> =
            node.cell().with_role(Role::Gateway).filter(|it| !node.links.is_absent(machine(it))).collect();
        let first = present.first().map_or(&node.me.name, |first| &first.name);
        ensure!(*first == node.me.name, "{first} must make the bucket");
        let mut recorded: BTreeMap<String, String> = ask(node, &format!("config-key dump {FOUNDER}")).await?;
        if let Some(other) = recorded.remove(FOUNDER).filter(|founder| *founder != node.me.name) {
            let is_at_work = present.iter().any(|gateway| gateway.name == other);
            let is_overdue = self.deferring_since.get_or_init(Instant::now).elapsed() > 2 * self.time_limit();
            ensure!(!is_at_work || is_overdue, "{other} must make the bucket");
        }
        tell(node, &format!("config-key set {FOUNDER} {}", node.me.name)).await?;
        self.is_founder.store(true, Relaxed);
        Ok(())
    }
}

async fn create_pool(node: &Node, map: &OsdMap) -> Result<()> {
    let osds = node.cell().with_role(Role::Osd).count();
    // Or the first few would have to take all placement groups, and then pass them on.
    ensure!(map.count_up() * 3 >= osds * 2, "a new cluster needs two thirds of its OSDs");
    if !map.has_pool(DATA_POOL) {
        let groups = ((osds - 1) * GROUPS_PER_OSD).next_power_of_two();
        let size = format!("{groups} --pg-num-min={groups} --autoscale-mode=on");
        tell(node, &format!("osd pool create {DATA_POOL} {size}")).await?;
    }
    Ok(())
}

/// The bucket, through this gateway alone.
fn bucket(node: &Node) -> Result<Objects> {
    Ok(Objects::open(&url_through(&node.plan, node.me.machine, &[&node.me]))?)
}

/// Each step is harmless if it has been taken before.
async fn create_bucket(node: &Node) -> Result<()> {
    // `user create` takes the key only as an argument, which any user of the machine could read.
    let key = json!({"user": USER, "access_key": USER, "secret_key": secret_key(&node.plan)});
    let user = json!({"user_id": USER, "display_name": USER, "max_buckets": 1000, "keys": [key], "op_mask": "read, write, delete"});
    let path = node.machine().keys().join(format!("{}.json", node.me.name));
    files::replace(&path, json!({"key": format!("user:{USER}"), "data": user}).to_string().as_bytes())?;
    let mut put = program(node, "radosgw-admin");
    put.args(["metadata", "put", &format!("user:{USER}"), "--infile"]).arg(&path);
    process::output(&mut put, SETUP_LIMIT).await?;
    // In S3, putting the object that has no name creates the bucket. The answer lacks an object's
    // tag, and so counts as a failure.
    let _: Result<(), PackError> = bucket(node)?.put("", Default::default()).await;
    Ok(())
}
