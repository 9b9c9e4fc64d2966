//! Taking a machine's OSDs out of Ceph for good.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::map::{Group, OsdId, OsdMap, Placement};
use super::{ask, outages, tell};
use crate::node::Node;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Drain {
    /// Has others take their copies. Until those have, OSDs that are up go on serving.
    Copies,
    /// Then forgets them, once they have stopped.
    Identities,
}

#[derive(Deserialize)]
struct Tree {
    nodes: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    id: OsdId,
    name: String,
    #[serde(default)]
    children: Vec<OsdId>,
    #[serde(default)]
    crush_weight: f64,
}

impl Drain {
    /// Takes the step as far as it can be taken now, and fails unless it is done.
    pub async fn run(self, monitor: &Node, machine: &str) -> Result<()> {
        let Tree { nodes } = ask(monitor, "osd tree").await?;
        let Some(Entry { children: osds, .. }) = nodes.iter().find(|it| it.name == machine) else {
            return Ok(());
        };
        let (map, placement) = tokio::try_join!(OsdMap::fetch(monitor), Placement::fetch(monitor))?;
        ensure!(outages::may_give_shares_away(&map, &placement), "Ceph has yet to get over an outage");
        // Not `osd out`, which a supervisor undoes when it starts the OSD.
        if nodes.iter().any(|osd| osds.contains(&osd.id) && osd.crush_weight > 0.0) {
            tell(monitor, &format!("osd crush reweight-subtree {machine} 0")).await?;
        }
        let is_elsewhere = |group: &&Group| {
            group.is_clean() && group.up.iter().chain(&group.acting).all(|it| !osds.contains(it))
        };
        let left = placement.groups.iter().filter(|group| !is_elsewhere(group)).count();
        ensure!(left == 0, "{left} placement groups have yet to get three copies on other machines");
        if let Self::Identities = self {
            for osd in osds {
                tell(monitor, &format!("osd purge {osd} --yes-i-really-mean-it")).await?;
            }
            tell(monitor, &format!("osd crush remove {machine}")).await?;
        }
        Ok(())
    }
}
