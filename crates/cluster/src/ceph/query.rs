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

/// Which monitor's supervisor this process asks.
static MONITORS: Rotation = Rotation(AtomicUsize::new(0));

/// Turns to the next monitor after each query that brings no answer, whether it fails or its caller stops waiting.
/// A supervisor that can't reach the active manager, say, takes longer to fail than a check of an OSD may take.
struct Rotation(AtomicUsize);

/// Moves its rotation on when it is dropped, unless it has been answered.
struct Attempt<'a> {
    rotation: &'a Rotation,
    turn: usize,
    is_answered: bool,
}

impl Rotation {
    /// Gives `ask` the number of a monitor.
    async fn ask<T, F: Future<Output = Result<T>>>(&self, ask: impl FnOnce(usize) -> F) -> Result<T> {
        let mut attempt =
            Attempt { rotation: self, turn: self.0.load(Ordering::Relaxed), is_answered: false };
        let answer = ask(attempt.turn % VOTERS).await;
        attempt.is_answered = answer.is_ok();
        answer
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.rotation.0.fetch_max(self.turn + usize::from(!self.is_answered), Ordering::Relaxed);
    }
}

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
        let monitor = |number| node.cell().with_role(Role::Mon).nth(number).unwrap_or(&node.me);
        let outcome = MONITORS.ask(|number| report::ceph_query(&node.plan, monitor(number), self)).await?;
        Ok(serde_json::from_value(outcome)?)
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

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_monitor_is_asked_until_it_fails_or_is_not_waited_for() {
        let rotation = Rotation(AtomicUsize::new(0));
        let asked = || rotation.ask(|monitor| ready(Ok(monitor))).now_or_never().unwrap().unwrap();
        assert_eq!([asked(), asked()], [0, 0]);
        rotation.ask(|_| ready(Err::<(), _>(anyhow!("no")))).now_or_never();
        assert_eq!(asked(), 1);
        rotation.ask(|_| pending::<Result<()>>()).now_or_never();
        assert_eq!(asked(), 2);
    }
}
