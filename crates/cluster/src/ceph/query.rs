//! Work that the supervisors of all OSDs need alike, done once for all who ask at the same time.
//!
//! After a power loss every one of them wants the state of every placement group, twice a second.
//! So they ask the supervisor of a monitor, and Ceph's load does not grow with their number.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, to_value};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::guard;
use super::map::{self, OsdMap, Placement};
use crate::node::Node;
use crate::plan::{Role, VOTERS};
use crate::report;

/// Counts this process's failed Ceph queries. Each makes it turn to the next monitor's supervisor.
static FAILURES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum CephQuery {
    Map,
    Placement,
    ReportCounts,
    Warnings,
    RaiseGuard,
    LowerGuard,
}

/// The latest outcome of each Ceph query that this supervisor has run.
#[derive(Default)]
pub struct CephQueries([Mutex<Option<Outcome>>; CephQuery::LowerGuard as usize + 1]);

struct Outcome {
    began: Instant,
    answer: Result<Value, String>,
}

impl CephQuery {
    /// Has the Ceph query run, beginning after this call does.
    pub async fn request<T: DeserializeOwned>(self, node: &Node) -> Result<T> {
        let failures = FAILURES.load(Ordering::Relaxed);
        let monitor = node.cell().with_role(Role::Mon).nth(failures % VOTERS).unwrap_or(&node.me);
        let outcome = report::ceph_query(&node.plan, monitor, self).await.inspect_err(|_| {
            FAILURES.fetch_max(failures + 1, Ordering::Relaxed);
        });
        Ok(serde_json::from_value(outcome?)?)
    }

    /// How long before the request it may have begun.
    fn keeps_for(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::Warnings) { 8 } else { 0 })
    }

    async fn run(self, node: &Node) -> Result<Value> {
        Ok(match self {
            Self::Map => to_value(OsdMap::look(node).await?),
            Self::Placement => to_value(Placement::look(node).await?),
            Self::ReportCounts => to_value(map::report_counts(node).await?),
            Self::Warnings => to_value(map::warnings(node).await?),
            Self::RaiseGuard => to_value(guard::raise(node).await?),
            Self::LowerGuard => to_value(guard::lower(node).await?),
        }?)
    }
}

impl CephQueries {
    pub async fn run(&self, ceph_query: CephQuery, monitor: &Node) -> Result<Value> {
        let asked = Instant::now();
        let mut latest = self.0[ceph_query as usize].lock().await;
        let outcome = match latest.take().filter(|outcome| outcome.began + ceph_query.keeps_for() >= asked) {
            Some(outcome) => outcome,
            None => Outcome {
                began: Instant::now(),
                answer: ceph_query.run(monitor).await.map_err(|why| format!("{why:#}")),
            },
        };
        latest.insert(outcome).answer.clone().map_err(|why| anyhow!(why))
    }
}
