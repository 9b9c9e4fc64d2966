//! Running Ceph's S3 gateway, and making the bucket that packs go in.

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use pagefold_store::{Objects, PackError, PackStore};
use tokio::process::Command;
use tokio::time::timeout;

use super::map::OsdMap;
use super::{ASK_LIMIT, SETUP_LIMIT, daemon, program, tell};
use crate::node::{Node, Service};
use crate::plan::{NodePlan, Plan, Role};
use crate::process;

const USER: &str = "pagefold";
/// The name that the gateway expects. It makes its other pools, which stay small, by itself.
const DATA_POOL: &str = "default.rgw.buckets.data";
/// Comes into being with the bucket.
const INDEX_POOL: &str = "default.rgw.buckets.index";
/// With three copies, each OSD then holds 48 to 96: enough to fill them evenly, and few enough for its memory.
const GROUPS_PER_OSD: usize = 16;

pub struct Gateway;

/// The bucket, as [`Objects::open`] takes it.
pub fn bucket_url(plan: &Plan, gateway: &NodePlan) -> String {
    let (address, secret) = (plan.address(gateway), secret_key(plan));
    // The only way to keep clear of a proxy that the environment names is to name one, and exclude us.
    let direct = format!("proxy_url=http://unused&proxy_excludes={}", plan.host(gateway));
    format!("s3://packs?endpoint=http://{address}&access_key_id={USER}&secret_access_key={secret}&{direct}")
}

fn secret_key(plan: &Plan) -> String {
    blake3::Hash::from(plan.key("s3")).to_string()
}

#[async_trait]
impl Service for Gateway {
    async fn prepare(&self, node: &Node, _failures: u32) -> Result<Command> {
        let map = OsdMap::fetch(node).await?;
        ensure!(map.count_up() >= 2, "it needs two OSDs");
        if !map.has_pool(INDEX_POOL) {
            ensure!(is_founder(node), "the first server's gateway must make the bucket");
            create_pool(node, &map).await?;
        }
        let mut command = daemon(node, "radosgw");
        // Without `tcp_nodelay` a small ranged read takes 50 ms.
        command.arg(format!("--rgw-frontends=beast endpoint={} tcp_nodelay=1", node.plan.address(&node.me)));
        command.arg("--rgw-data").arg(node.folder());
        Ok(command)
    }

    async fn check(&self, node: &Node) -> Result<()> {
        let bucket = Objects::open(&bucket_url(&node.plan, &node.me))?;
        timeout(ASK_LIMIT, bucket.list("probe")).await.context("it does not answer")??;
        Ok(())
    }

    async fn settle(&self, node: &Node) -> Result<()> {
        // It listens only once it has made its pools, which `radosgw-admin` would race to make.
        tokio::net::TcpStream::connect(node.plan.address(&node.me)).await.context("it is starting")?;
        if is_founder(node) && self.check(node).await.is_err() {
            create_bucket(node).await?;
        }
        self.check(node).await
    }
}

/// Gateways that find Ceph empty each set it up in their own way, so only one may.
fn is_founder(node: &Node) -> bool {
    node.plan.with_role(Role::Gateway).next().is_some_and(|first| first.name == node.me.name)
}

async fn create_pool(node: &Node, map: &OsdMap) -> Result<()> {
    let osds = node.plan.with_role(Role::Osd).count();
    // Or the first few would have to take all placement groups, and then pass them on.
    ensure!(map.count_up() * 3 >= osds * 2, "a new cluster needs two thirds of its OSDs");
    if !map.has_pool(DATA_POOL) {
        let groups = ((osds - 1) * GROUPS_PER_OSD).next_power_of_two();
        let size = format!("{groups} --pg-num-min={groups} --autoscale-mode=on");
        tell(node, &format!("osd pool create {DATA_POOL} {size}")).await?;
    }
    Ok(())
}

/// Each step is harmless if it has been taken before.
async fn create_bucket(node: &Node) -> Result<()> {
    let mut user = program(node, "radosgw-admin");
    user.args(["user", "create", "--uid", USER, "--display-name", USER, "--access-key", USER]);
    process::output(user.args(["--secret-key", &secret_key(&node.plan)]), SETUP_LIMIT).await?;
    // In S3, putting the object that has no name creates the bucket. The answer lacks an object's
    // tag, and so counts as a failure.
    let bucket = Objects::open(&bucket_url(&node.plan, &node.me))?;
    let _: Result<(), PackError> = bucket.put("", Default::default()).await;
    Ok(())
}
