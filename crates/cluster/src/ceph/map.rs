//! What Ceph says about its OSDs and placement groups, and what follows from that.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::poll;
use super::query::CephQuery;
use crate::node::Node;
use crate::plan::{NodePlan, Plan};

pub type OsdId = i64;

/// The monitors' record of all OSDs and pools.
#[derive(Serialize, Deserialize)]
pub struct OsdMap {
    pub epoch: u64,
    /// When these monitors were founded, which tells them from earlier ones of the same cell. The supervisors of
    /// earlier releases leave it out.
    #[serde(default)]
    pub created: Option<String>,
    pub osds: Vec<OsdEntry>,
    pub pools: Vec<Pool>,
    flags_set: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct OsdEntry {
    #[serde(rename = "osd")]
    pub id: OsdId,
    pub uuid: Uuid,
    up: u8,
    #[serde(rename = "in")]
    holds_data: u8,
    /// The epoch at which it last came up, or 0.
    pub up_from: u64,
    /// An epoch that it had stored when it last led a placement group.
    #[serde(default)]
    pub up_thru: u64,
    pub down_at: u64,
    /// Its own flags, among other words.
    #[serde(default)]
    state: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Pool {
    pub pool_name: String,
    /// How many copies a placement group needs before it answers.
    pub min_size: u8,
    #[serde(default)]
    pub crush_rule: i64,
    /// An epoch, as text.
    last_change: String,
}

/// The OSDs' latest reports, which lag by a second or two.
#[derive(Serialize, Deserialize)]
pub struct Placement {
    pg_ready: bool,
    #[serde(default, rename = "pg_stats")]
    pub groups: Vec<Group>,
}

/// A placement group.
#[derive(Serialize, Deserialize)]
pub struct Group {
    /// Words joined by `+`.
    state: String,
    pub reported_epoch: u64,
    /// An epoch at which it had all its copies.
    #[serde(default)]
    pub last_epoch_clean: u64,
    /// The OSDs that should hold it.
    pub up: Vec<OsdId>,
    /// The OSDs that take its writes now.
    pub acting: Vec<OsdId>,
}

/// The first half of the UUID of every disk that this node has had. The monitors can thus tell us
/// the old ids of a node whose whole machine was replaced.
pub fn family(plan: &Plan, osd: &NodePlan) -> u64 {
    Uuid::new_v5(&plan.id, osd.name.as_bytes()).as_u64_pair().0
}

/// For each OSD, a number that changes whenever the manager hears from it.
pub async fn report_counts(node: &Node) -> Result<BTreeMap<OsdId, u64>> {
    #[derive(Deserialize)]
    struct Reports {
        osd_stats: Vec<Report>,
    }
    #[derive(Deserialize)]
    struct Report {
        osd: OsdId,
        seq: u64,
    }
    let reports: Reports = poll::dump(node, "osds").await?;
    Ok(reports.osd_stats.into_iter().map(|report| (report.osd, report.seq)).collect())
}

/// The names of all that Ceph finds wrong, such as `OSD_DOWN`.
pub async fn warnings(node: &Node) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Health {
        checks: BTreeMap<String, IgnoredAny>,
    }
    Ok(poll::monitors::<Health>(node, "health").await?.checks.into_keys().collect())
}

impl OsdMap {
    /// Shares one look with the other supervisors.
    pub async fn fetch(node: &Node) -> Result<Self> {
        CephQuery::Map.request(node).await
    }

    pub async fn look(node: &Node) -> Result<Self> {
        poll::monitors(node, "osd dump").await
    }

    /// Whether an OSD keeps its share however long it is down.
    pub fn keeps_osds_in(&self) -> bool {
        self.flags_set.iter().any(|flag| flag == "noout")
    }

    pub fn has_pool(&self, name: &str) -> bool {
        self.pools.iter().any(|pool| pool.pool_name == name)
    }

    pub fn count_up(&self) -> usize {
        self.osds.iter().filter(|osd| osd.is_up()).count()
    }

    pub fn is_up(&self, id: OsdId) -> bool {
        self.osds.iter().any(|osd| osd.id == id && osd.is_up())
    }

    /// The epoch of the latest change to any pool.
    pub fn pools_changed_at(&self) -> Result<u64> {
        self.pools.iter().try_fold(0, |latest: u64, pool| Ok(latest.max(pool.last_change.parse()?)))
    }
}

impl OsdEntry {
    /// See [`family`].
    pub fn family(&self) -> u64 {
        self.uuid.as_u64_pair().0
    }

    pub fn is_up(&self) -> bool {
        self.up == 1
    }

    pub fn is_in(&self) -> bool {
        self.holds_data == 1
    }

    /// Whether it has been marked as one that the guard is up for.
    pub fn is_suspect(&self) -> bool {
        self.state.iter().any(|word| word == "noout")
    }

    /// Whether its supervisor has said that its disk is full or read-only. It takes that back before it starts it.
    pub fn is_unwritable(&self) -> bool {
        !self.is_up() && self.state.iter().any(|word| word == "noin")
    }
}

impl Placement {
    /// Shares one look with the other supervisors.
    pub async fn fetch(node: &Node) -> Result<Self> {
        CephQuery::Placement.request(node).await
    }

    pub async fn look(node: &Node) -> Result<Self> {
        let placement: Self = poll::dump(node, "pgs").await?;
        ensure!(placement.pg_ready, "the manager has not heard from the OSDs yet");
        Ok(placement)
    }

    /// Whether every group has said, at this epoch or later, something that passes the test.
    pub fn all_since(&self, epoch: u64, test: impl Fn(&Group) -> bool) -> bool {
        !self.groups.is_empty()
            && self.groups.iter().all(|group| group.reported_epoch >= epoch && test(group))
    }
}

impl Group {
    /// Its OSDs have agreed on its history, and it answers.
    pub fn is_active(&self) -> bool {
        self.is("active") && !self.is("stale")
    }

    /// Its OSDs have heard from one that took part in each of its writes, though they may be too few to answer.
    pub fn has_history(&self) -> bool {
        (self.is("active") || self.is("peered")) && !self.is("stale")
    }

    /// It has all three copies.
    pub fn is_clean(&self) -> bool {
        self.is_active() && self.is("clean")
    }

    /// It may lack a copy, but the copies that it has lack nothing.
    pub fn is_whole(&self) -> bool {
        let harmless =
            ["active", "peered", "clean", "undersized", "degraded", "remapped", "scrubbing", "deep"];
        self.has_history() && self.state.split('+').all(|word| harmless.contains(&word))
    }

    pub fn is(&self, word: &str) -> bool {
        self.state.split('+').any(|it| it == word)
    }
}
