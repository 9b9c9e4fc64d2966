//! The protocol's versions, and which messages each has.
//!
//! A message is never changed, and a new variant goes at the end of its enum. The lists here name what is new in versions
//! 5 to 7, and all else counts as version 4. `tests/samples.rs` fails for a new variant that is not listed.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::admin::{self, Cluster, Manage};
use crate::rows::{AllocationKind, MaxRowid, Needs, Rows};
use crate::storage::Request::{ForgetStoppedServers, PurgeRelative};
use crate::{Answer, Ids, Refusal, Request, Setting, recovery, region, transaction, version_4, version_5};

/// A version of the protocol. Each release that adds a message or a stored record has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The last version that took no peer but its like.
    pub const V2: Self = Self(2);
    /// The first version that says which it is, and serves the one before it.
    pub const V3: Self = Self(3);
    /// The first version whose clients are trusted to validate by rows.
    pub const V4: Self = Self(4);
    /// The first version that works with none before 4.
    pub const V5: Self = Self(5);
    /// The first version that works with two before it.
    pub const V6: Self = Self(6);
    /// The first version that works with none before 6.
    pub const V7: Self = Self(7);
    /// The oldest whose programs this release works with. The data of every version opens.
    pub const OLDEST: Self = Self::V6;
    /// This release's.
    pub const CURRENT: Self = Self::V7;
}

impl std::fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

const V4: ProtocolVersion = ProtocolVersion::V4;
const V5: ProtocolVersion = ProtocolVersion::V5;
const V6: ProtocolVersion = ProtocolVersion::V6;

impl<T: Borrow<transaction::Request>> Request<T> {
    /// The oldest version whose servers understand this. An older one would close the connection.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Transaction(_, _, step) | Self::Noted(_, _, _, step) => step.borrow().since(),
            Self::Cluster(Cluster::Recovery(
                recovery::Request::ReplaceStoreIfCovered(_)
                | recovery::Request::CallOthers(_)
                | recovery::Request::ForgetOthers
                | recovery::Request::Expire(_),
            )) => V5,
            Self::Cluster(Cluster::Recovery(
                recovery::Request::LockFor(_)
                | recovery::Request::UnlockFor(_)
                | recovery::Request::KeepName(_)
                | recovery::Request::IsExpected(_)
                | recovery::Request::SetUntold(_)
                | recovery::Request::ListUntold { .. },
            )) => V6,
            Self::Cluster(Cluster::RouteHolder { .. } | Cluster::Examine { .. }) => V5,
            Self::Cluster(Cluster::Present | Cluster::AnnounceCopy(_)) => V6,
            Self::Cluster(Cluster::Watch(_)) | Self::Manage(_, Manage::Feed(_)) => V5,
            Self::Cluster(Cluster::Usage(_)) | Self::Manage(_, Manage::Usage) => V5,
            Self::Cluster(Cluster::Region(
                region::Request::ChangeFrom(..)
                | region::Request::Seal(_)
                | region::Request::Redate(..)
                | region::Request::KeepInTouch
                | region::Request::KeepLost(_)
                | region::Request::FreeLost(_)
                | region::Request::KeepTombstone(_),
            )) => ProtocolVersion::V6,
            Self::Cluster(Cluster::Region(_)) | Self::Manage(_, Manage::Region(_)) => V5,
            Self::Cluster(Cluster::Placement) | Self::Manage(_, Manage::Unassign) => V5,
            Self::Manage(_, Manage::Storage(PurgeRelative(_) | ForgetStoppedServers)) => ProtocolVersion::V6,
            Self::Cluster(Cluster::Forget(_) | Cluster::Retire(_)) | Self::Manage(_, Manage::Storage(_)) => {
                V5
            }
            Self::Manage(_, Manage::Set(setting)) => setting.since(),
            Self::Cluster(Cluster::Recovery(recovery::Request::ReplaceLostStore)) | Self::Compare(..) => V5,
            Self::Counted(..)
            | Self::Cluster(Cluster::Dropped(
                recovery::Dropped::Order { .. } | recovery::Dropped::Clear(_),
            )) => V5,
            _ => V4,
        }
    }

    /// The oldest version whose servers can be asked this, be it in their own way.
    pub fn oldest_server(&self) -> ProtocolVersion {
        self.in_older_words().map_or_else(|| self.since(), |older| older.since())
    }

    /// What to send in its place to a server that lacks it, if there is another way.
    pub fn in_older_words(&self) -> Option<Request> {
        version_4::write_request(self)
            .or_else(|| version_5::write_request(self))
            .or_else(|| version_5::without_bases(self))
    }
}

impl transaction::Request {
    fn since(&self) -> ProtocolVersion {
        match self {
            Self::CommitFrom(..) | Self::CommitBy(..) | Self::StageFrom(..) => ProtocolVersion::V6,
            Self::ReportCosts(_) => V5,
            Self::BeginWriting { needs, .. } => needs.since(),
            Self::Acquire(acquire) => acquire.needs.since(),
            Self::CommitRows(_, rows) | Self::CommitLocked(_, rows) => rows.since(),
            Self::PredicateLock(wanted) => wanted.rows.since(),
            Self::Reclaim(_) | Self::PassLock(_) => V5,
            Self::Protect(_) | Self::SetAside(_) | Self::CommitSequences(..) | Self::LockFor { .. } => V5,
            Self::Changed(..) | Self::StageNew(_) | Self::CommitDiscarding(..) => V5,
            _ => V4,
        }
    }
}

impl Needs {
    fn since(&self) -> ProtocolVersion {
        if self.ids.iter().any(|it| matches!(it.kind, AllocationKind::Ordered { .. })) { V5 } else { V4 }
    }
}

impl Rows {
    fn since(&self) -> ProtocolVersion {
        if self.max_rowids.iter().any(|it| matches!(it, MaxRowid::AtMost(..))) { V5 } else { V4 }
    }
}

impl Setting {
    /// The oldest version whose servers honour this.
    pub fn since(self) -> ProtocolVersion {
        if matches!(self, Self::SecureDelete(_) | Self::Ids(Ids::Ordered)) { V5 } else { V4 }
    }
}

impl Answer {
    /// The oldest version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Admin(crate::admin::Answer::Recovery(recovery::Answer::Unreached(_))) => V5,
            Self::Admin(admin::Answer::Recovery(
                recovery::Answer::Untold(_) | recovery::Answer::Expected(_),
            )) => V6,
            Self::Admin(admin::Answer::Present(_)) => V6,
            Self::Stopwatch(_) | Self::Transaction(transaction::Answer::Expired) => V6,
            Self::Identity(_) | Self::Compared(_) | Self::Admin(admin::Answer::Examined(..)) => V5,
            Self::Admin(admin::Answer::Placement(_) | admin::Answer::Storage(_)) => V5,
            Self::Transaction(
                transaction::Answer::BegunWriting { validation_mode: Some(mode), .. }
                | transaction::Answer::Locked { validation_mode: Some(mode), .. },
            ) => Setting::Ids(mode.ids).since(),
            Self::Admin(admin::Answer::Settings(settings)) => Setting::Ids(settings.ids).since(),
            Self::Admin(admin::Answer::Heads(_) | admin::Answer::Fed(_) | admin::Answer::Region(_)) => V5,
            Self::Admin(admin::Answer::Usage(_) | admin::Answer::OwnUsage(..)) => V5,
            Self::Admin(admin::Answer::Recovery(recovery::Answer::Order(_))) => V5,
            _ => V4,
        }
    }
}

impl Refusal {
    /// The oldest version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::NoRoom | Self::Recount(_) | Self::Crowded(..) | Self::AwaitingHolder | Self::ReadOnly => V5,
            _ => V4,
        }
    }

    /// This refusal, as a client of `version` can understand it.
    pub fn for_version(self, version: ProtocolVersion) -> Self {
        match self {
            known if known.since() <= version.max(V4) => known,
            new => version_4::write_refusal(new),
        }
    }
}
