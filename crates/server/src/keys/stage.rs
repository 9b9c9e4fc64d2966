//! How far the cluster has come in its upgrade to this release, as one server knows it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use pagefold_protocol::Refusal;
use serde::{Deserialize, Serialize};

/// The stages of an upgrade. A cluster never goes back to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Servers of the previous release may be running, or may start.
    Mixed,
    /// They are being shut out.
    Fencing,
    /// They can neither start nor own a database.
    Complete,
}

/// The feature gate. Its clones share one state, which may be a moment behind the cluster's but is never ahead.
#[derive(Clone, Debug, Default)]
pub struct Upgrade(Arc<AtomicU8>);

impl Upgrade {
    /// Whether every server has this release, for good, so that new records and features may be used.
    ///
    /// Ask before writing one, and never before reading or obeying one: another server may have heard sooner.
    pub fn is_complete(&self) -> bool {
        self.stage() == Stage::Complete
    }

    /// Refuses a `feature`, such as "undrop", until the upgrade is complete.
    pub fn require(&self, feature: &str) -> Result<(), Refusal> {
        if self.is_complete() {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!("{feature} must wait until every server has been upgraded")))
    }

    pub fn stage(&self) -> Stage {
        [Stage::Mixed, Stage::Fencing, Stage::Complete][usize::from(self.0.load(Relaxed))]
    }

    pub(super) fn reach(&self, stage: Stage) {
        self.0.fetch_max(stage as u8, Relaxed);
    }
}
