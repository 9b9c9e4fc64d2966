//! How far the cluster has come in its upgrade to this release, as one server knows it.
//!
//! A cluster is upgraded to each release in turn, so the upgrade to one is complete before that to the next begins.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use pagefold_protocol::{ProtocolVersion, Refusal};
use serde::{Deserialize, Serialize};

/// The stages of the upgrade to one release. A cluster never goes back to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Servers of the release before it may be running, or may start.
    Mixed,
    /// They are being shut out.
    #[serde(rename = "Fencing")]
    ShuttingOut,
    /// They can neither start nor own a database.
    Complete,
}

/// Says that servers before `version` are shut out, or are being. A later marker compares higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Marker {
    pub version: ProtocolVersion,
    pub stage: Stage,
}

impl Marker {
    /// What a group without a marker stands for.
    pub const NONE: Self = Self::complete(ProtocolVersion::V2);

    pub const fn fencing(version: ProtocolVersion) -> Self {
        Self { version, stage: Stage::ShuttingOut }
    }

    pub const fn complete(version: ProtocolVersion) -> Self {
        Self { version, stage: Stage::Complete }
    }

    /// A number that orders markers as they order themselves.
    fn rank(self) -> u16 {
        u16::from_be_bytes([self.version.0, self.stage as u8])
    }
}

/// The feature gate. Its clones share one state, which may be a moment behind the cluster's but is never ahead.
#[derive(Clone, Debug)]
pub struct Upgrade(Arc<AtomicU16>);

impl Default for Upgrade {
    fn default() -> Self {
        Self(Arc::new(Marker::NONE.rank().into()))
    }
}

impl Upgrade {
    /// Whether every server has `release` or a later one, for good, so that its records and features may be used.
    ///
    /// Ask before writing one, and never before reading or obeying one: another server may have heard sooner.
    pub fn is_complete(&self, release: ProtocolVersion) -> bool {
        self.0.load(Relaxed) >= Marker::complete(release).rank()
    }

    /// Refuses a `feature` of `release`, such as "undrop", until the upgrade to that release is complete.
    pub fn require(&self, release: ProtocolVersion, feature: &str) -> Result<(), Refusal> {
        if self.is_complete(release) {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!("{feature} must wait until every server has been upgraded")))
    }

    /// The oldest release whose servers are not being shut out.
    pub fn oldest_admitted(&self) -> ProtocolVersion {
        ProtocolVersion(self.0.load(Relaxed).to_be_bytes()[0])
    }

    /// The marker of the last upgrade that is complete.
    pub(super) fn last_complete(&self) -> Marker {
        let release = self.oldest_admitted();
        Marker::complete(if self.is_complete(release) { release } else { ProtocolVersion(release.0 - 1) })
    }

    pub(super) fn reach(&self, marker: Marker) {
        self.0.fetch_max(marker.rank(), Relaxed);
    }
}
