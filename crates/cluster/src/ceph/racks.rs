//! Telling Ceph of racks that were named or changed after a cell was made. A new cell has them from its settings.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Deserialize;

use super::map::OsdMap;
use super::{ask, rack_bucket, tell};
use crate::node::Node;
use crate::plan::{Machine, Role};

const RULE: &str = "across-racks";

#[derive(Deserialize)]
struct Crush {
    buckets: Vec<Bucket>,
    rules: Vec<Rule>,
}

#[derive(Deserialize)]
struct Bucket {
    id: i64,
    name: String,
    items: Vec<Item>,
}

#[derive(Deserialize)]
struct Item {
    id: i64,
}

#[derive(Deserialize)]
struct Rule {
    rule_id: i64,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    #[serde(rename = "type")]
    apart_by: Option<String>,
}

impl Crush {
    fn bucket(&self, name: &str) -> Option<&Bucket> {
        self.buckets.iter().find(|bucket| bucket.name == name)
    }

    fn is_misplaced(&self, host: &str, rack: &str) -> bool {
        let Some(host) = self.bucket(host) else { return false };
        self.bucket(rack).is_none_or(|rack| rack.items.iter().all(|item| item.id != host.id))
    }

    fn has_rack(&self, host: &str) -> bool {
        self.buckets.iter().any(|rack| rack.name.starts_with("rack.") && !self.is_misplaced(host, &rack.name))
    }

    fn spans_racks(&self, rule: i64) -> bool {
        let mut steps = self.rules.iter().filter(|it| it.rule_id == rule).flat_map(|rule| &rule.steps);
        steps.any(|step| step.apart_by.as_deref() == Some("rack"))
    }
}

/// Moves this machine to its rack if Ceph has it elsewhere, and says whether it did.
pub async fn place_own_machine(node: &Node) -> Result<bool> {
    if !node.cell().spans_racks() {
        return Ok(false);
    }
    place(node, &ask(node, "osd crush dump").await?, node.machine()).await
}

async fn place(node: &Node, crush: &Crush, machine: &Machine) -> Result<bool> {
    let Some(rack) = rack_bucket(machine).filter(|rack| crush.is_misplaced(&machine.name, rack)) else {
        return Ok(false);
    };
    tell(node, &format!("osd crush move {} root=default rack={rack}", machine.name)).await.map(|_| true)
}

/// Puts each machine that has no rack in its own, and each pool's copies in different ones. Ceph then moves the data.
pub async fn spread(node: &Node) -> Result<()> {
    let (crush, map): (Crush, _) = tokio::try_join!(ask(node, "osd crush dump"), OsdMap::look(node))?;
    for machine in node.cell().with_role(Role::Osd).map(|osd| osd.machine).collect::<BTreeSet<_>>() {
        let machine = &node.plan.machines[machine];
        // A change of rack is left to that machine, whose configuration may be newer than ours.
        if !crush.has_rack(&machine.name) {
            place(node, &crush, machine).await?;
        }
    }
    for pool in map.pools.iter().filter(|pool| !crush.spans_racks(pool.crush_rule)) {
        tracing::info!("the copies in {} are being spread over racks", pool.pool_name);
        tell(node, &format!("osd crush rule create-replicated {RULE} default rack")).await?;
        tell(node, &format!("osd pool set {} crush_rule {RULE}", pool.pool_name)).await?;
    }
    Ok(())
}
