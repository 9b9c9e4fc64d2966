//! The protocol's versions, and which messages each has.
//!
//! A message is never changed, and a new variant goes at the end of its enum. The lists here name the variants of
//! versions 2 to 4, so whatever has been added since counts as version 5 without being mentioned.

#![allow(unreachable_patterns, reason = "each list has an arm for the variants that are yet to be added")]

use std::borrow::Borrow;

use pagefold_format::tree::{Action, ColumnSet, Projection};
use serde::{Deserialize, Serialize};

use crate::audit::{Finding, Inquiry};
use crate::rows::{MaxRowid, Needs, RangeRead, Rows};
use crate::transaction::{self, AbortReason, AdvisoryLock, Want};
use crate::{Answer, DatabaseSettings, Ids, Refusal, Request, Setting, Validation, admin, recovery};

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
    /// The version after that.
    pub const V5: Self = Self(5);
    /// The oldest whose programs this release works with. The data of every version opens.
    pub const OLDEST: Self = Self::V4;
    /// This release's.
    pub const CURRENT: Self = Self::V5;
}

impl std::fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

const V2: ProtocolVersion = ProtocolVersion::V2;
const V3: ProtocolVersion = ProtocolVersion::V3;
const V4: ProtocolVersion = ProtocolVersion::V4;
/// The version of every variant that is not listed.
const NEW: ProtocolVersion = ProtocolVersion::CURRENT;

fn v3_if(is_listed: bool) -> ProtocolVersion {
    if is_listed { V3 } else { V4 }
}

impl<T: Borrow<transaction::Request>> Request<T> {
    /// The first version whose servers understand this. An older one would close the connection.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Transaction(_, _, request) => request.borrow().since(),
            Self::Noted(_, _, _, request) => request.borrow().since().max(V3),
            Self::Manage(_, request) => request.since(),
            Self::Cluster(request) => request.since(),
            Self::Pin(..) | Self::Probe(_) | Self::Authenticate(_) => V2,
            _ => NEW,
        }
    }
}

impl transaction::Request {
    fn since(&self) -> ProtocolVersion {
        match self {
            Self::Begin { .. }
            | Self::Fetch { .. }
            | Self::Prefetch { .. }
            | Self::LookUp { .. }
            | Self::FreePages(_)
            | Self::AdvisoryLock(
                AdvisoryLock { want: Want::Admission | Want::Page { .. } | Want::Protection, .. },
                _,
            )
            | Self::Stage(_)
            | Self::Commit(_)
            | Self::Resolve { .. }
            | Self::Renew
            | Self::GiveUp
            | Self::End { .. } => V2,
            Self::Report(_) => V3,
            Self::BeginWriting { needs, .. } => needs.since(),
            Self::Acquire(acquire) => acquire.needs.since().max(v3_if(are_of_v3(&acquire.ranges))),
            Self::CommitRows(_, rows) => rows.since(),
            Self::PredicateLock(wanted) => wanted.rows.since(),
            Self::Lock { .. }
            | Self::CommitLocked(..)
            | Self::ConvertLock { .. }
            | Self::ConfirmReservation
            | Self::Heartbeat
            | Self::ReclaimLock(_) => V4,
            _ => NEW,
        }
    }
}

impl Rows {
    fn since(&self) -> ProtocolVersion {
        let is_listed =
            |it: &MaxRowid| matches!(it, MaxRowid::Exactly(..) | MaxRowid::AtLeast(..) | MaxRowid::Loose(..));
        let has_merge = self.changes.iter().any(|change| matches!(change.action, Action::Merge(_)));
        v3_if(self.max_rowids.iter().all(is_listed) && are_of_v3(&self.ranges) && !has_merge)
    }
}

fn are_of_v3(ranges: &[RangeRead]) -> bool {
    ranges.iter().all(|read| matches!(read.projection, Projection::Rows | Projection::Keys))
}

impl Needs {
    fn since(&self) -> ProtocolVersion {
        v3_if(self.keys.iter().filter_map(|need| need.lock).all(|lock| lock.columns == ColumnSet::ALL))
    }
}

impl admin::Manage {
    fn since(&self) -> ProtocolVersion {
        use Inquiry as I;
        match self {
            Self::Info
            | Self::Log { .. }
            | Self::Drop
            | Self::Fork { .. }
            | Self::Differences { .. }
            | Self::Verify(_)
            | Self::Retain(_)
            | Self::Collect(_)
            | Self::Activity => V2,
            Self::Settings
            | Self::Inquire(
                I::Log { .. }
                | I::Commits(_)
                | I::Timeline(_)
                | I::Changed { .. }
                | I::Writers(..)
                | I::Trace(_),
            )
            | Self::Move(_)
            | Self::Discard
            | Self::Hold(_)
            | Self::Lend
            | Self::RenewLoan { .. }
            | Self::Validation => V3,
            Self::Set(setting) => setting.since(),
            Self::Inquire(I::LastRecovered | I::Gaps) | Self::VerifyIndexes => V4,
            _ => NEW,
        }
    }
}

impl admin::Cluster {
    fn since(&self) -> ProtocolVersion {
        use recovery::{Dropped as D, Request as R};
        match self {
            Self::Open { .. }
            | Self::Route { .. }
            | Self::List { .. }
            | Self::Status
            | Self::Describe
            | Self::Activity => V2,
            Self::Actions { .. }
            | Self::Dropped(D::List { .. } | D::Settle(_) | D::Undo { .. } | D::Purge(_) | D::Forget(_))
            | Self::Recovery(
                R::Inventory { .. }
                | R::ListPacks { .. }
                | R::ListFolders
                | R::ReadPack { .. }
                | R::Examine(_)
                | R::Fence(_)
                | R::Announce
                | R::Reserve { .. }
                | R::Upload { .. }
                | R::Adopt { .. }
                | R::Publish(_)
                | R::Release(_)
                | R::NoteBackup { .. },
            ) => V3,
            Self::Recovery(R::Time | R::Lock | R::Unlock | R::Mend { .. })
            | Self::ActionLog { .. }
            | Self::DigestActionLog => V4,
            _ => NEW,
        }
    }
}

impl Setting {
    /// The first version whose servers honour this.
    pub fn since(self) -> ProtocolVersion {
        v3_if(matches!(
            self,
            Self::Validation(Validation::Rows | Validation::Pages) | Self::Ids(Ids::Exact | Ids::Loose)
        ))
    }
}

impl DatabaseSettings {
    /// These settings, as a client of `version` can understand them. Before version 4 the nearest to `declared` is
    /// `exact`, which is also what such a client's own inserts get, and the nearest to `columns` is `rows`.
    pub fn for_version(self, version: ProtocolVersion) -> Self {
        let nearest = [Setting::Validation(Validation::Rows), Setting::Ids(Ids::Exact)];
        let unknown = self.each().into_iter().zip(nearest).filter(|(own, _)| own.since() > version);
        unknown.fold(self, |settings, (_, nearest)| settings.with(nearest))
    }
}

impl Answer {
    /// The first version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Done => V2,
            Self::Transaction(answer) => answer.since(),
            Self::Admin(answer) => answer.since(),
            _ => NEW,
        }
    }
}

impl AbortReason {
    /// This reason, as a client of `version` can understand it. Before version 4 every conflict is a stale page.
    pub fn for_version(self, version: ProtocolVersion) -> Self {
        self.page().filter(|_| version < ProtocolVersion::V4).map_or(self, Self::Stale)
    }
}

impl transaction::Answer {
    fn since(&self) -> ProtocolVersion {
        use AbortReason as R;
        match self {
            Self::Begun { .. }
            | Self::Page(_)
            | Self::Pages(_)
            | Self::FreePages(_)
            | Self::Granted { .. }
            | Self::Staged
            | Self::Saved { .. }
            | Self::Lost(AbortReason::Stale(_) | AbortReason::NoTurn)
            | Self::NotSaved(_) => V2,
            Self::BegunWriting { .. } | Self::Acquired { .. } | Self::PredicateLocked => V3,
            Self::Lost(
                R::SnapshotTooOld
                | R::CannotMove
                | R::NotAlone
                | R::LockLost
                | R::TooHardToFit
                | R::SecondGap
                | R::TreeDropped
                | R::ModeLapsed(_)
                | R::Unchecked(_)
                | R::TooMuchWork(_)
                | R::WrongIds(_),
            )
            | Self::Locked { .. }
            | Self::Reserved(_) => V4,
            _ => NEW,
        }
    }
}

impl admin::Answer {
    fn since(&self) -> ProtocolVersion {
        use recovery::Answer as R;
        match self {
            Self::Opened { .. }
            | Self::Routed(_)
            | Self::Listed(_)
            | Self::Status(..)
            | Self::Described(_)
            | Self::Info(_)
            | Self::Log(_)
            | Self::Commit(_)
            | Self::Pages(_)
            | Self::Activity(_) => V2,
            Self::Actions(..)
            | Self::Finding(
                Finding::Commits(_) | Finding::Versions(_) | Finding::Pages(_) | Finding::Trace(_),
            )
            | Self::Recovery(
                R::Done
                | R::Databases(..)
                | R::Packs(..)
                | R::Folders(_)
                | R::Bytes(_)
                | R::Condition(_)
                | R::Reserved(_)
                | R::Published(_)
                | R::Held(_)
                | R::Checkpoint(_),
            )
            | Self::Validation(_) => V3,
            Self::Settings(settings) => settings.each().map(Setting::since).into_iter().fold(V3, Ord::max),
            Self::Finding(Finding::Gaps(_))
            | Self::Recovery(R::Time { .. })
            | Self::ActionLog(..)
            | Self::Digest(_) => V4,
            _ => NEW,
        }
    }
}

impl Refusal {
    /// The first version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::NotOwner
            | Self::Ailing(_)
            | Self::Later(_)
            | Self::Abandoned
            | Self::Unavailable(_)
            | Self::NoDatabase
            | Self::OutOfRange(_)
            | Self::Invalid(_)
            | Self::Denied(_)
            | Self::Overloaded => V2,
            Self::Damaged(_) => V3,
            _ => NEW,
        }
    }

    /// This refusal, as a client of `version` can understand it. One that it does not know keeps its words, and
    /// still says that the request had no effect.
    pub fn for_version(self, version: ProtocolVersion) -> Self {
        match self {
            known if known.since() <= version => known,
            // A commit that is refused as unavailable gives a busy error, which applications retry for ever.
            Self::Damaged(reason) => Self::Invalid(reason),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_client_hears_of_damage_as_something_that_it_does_not_retry() {
        let damage = Refusal::Damaged("a pack fails its checksum".into());
        assert_eq!(damage.clone().for_version(ProtocolVersion::V3), damage);
        assert_eq!(damage.clone().for_version(ProtocolVersion::V2), Refusal::Invalid(damage.to_string()));
    }
}
