//! The protocol's versions, and which messages each has.
//!
//! A message is never changed, and a new variant goes at the end of its enum. The lists here name what is new in version
//! 7, and all else counts as version 6. `tests/samples.rs` fails for a new variant that is not listed.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::admin::Manage;
use crate::{Answer, Refusal, Request, Setting, region, transaction};

/// A version of the protocol. Each release that adds a message or a stored record has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The last version that does not say which it is.
    pub const V2: Self = Self(2);
    /// The first version whose records have a format's number.
    pub const V3: Self = Self(3);
    /// The first version whose clients are trusted to validate by rows.
    pub const V4: Self = Self(4);
    /// The first version whose servers report more than their load.
    pub const V5: Self = Self(5);
    /// That of release 0.1.0.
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

impl<T: Borrow<transaction::Request>> Request<T> {
    /// The oldest version whose servers understand this. An older one would close the connection.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Manage(_, Manage::TrustDates(..)) | Self::Cluster(crate::admin::Cluster::PackStores) => {
                ProtocolVersion::V7
            }
            Self::Cluster(crate::admin::Cluster::Region(
                region::Request::Attest(_)
                | region::Request::Attested
                | region::Request::Pledge(_)
                | region::Request::Farewell(_),
            )) => ProtocolVersion::V7,
            Self::CompareVia(..) | Self::Cluster(crate::admin::Cluster::Relays(_)) => ProtocolVersion::V7,
            Self::Manage(_, Manage::SetExactTables(_) | Manage::ExactTables) => ProtocolVersion::V7,
            Self::Manage(_, Manage::Locks(_)) => ProtocolVersion::V7,
            Self::Transaction(_, _, step) | Self::Noted(_, _, _, step) => step.borrow().since(),
            Self::Counted(_, change) => change.uncounted::<T>().since(),
            _ => ProtocolVersion::OLDEST,
        }
    }

    /// The oldest version whose servers can be asked this, be it in their own way.
    pub fn oldest_server(&self) -> ProtocolVersion {
        match self.since() {
            ProtocolVersion::OLDEST => ProtocolVersion::OLDEST,
            since => self.in_older_words().map_or(since, |older| older.since()),
        }
    }

    /// What to send in its place to a server that lacks it, if there is another way.
    pub fn in_older_words(&self) -> Option<Request> {
        let undated = |step: &T| match step.borrow() {
            transaction::Request::CommitDated(commit, conditions, limit, _) => {
                Some(transaction::Request::CommitBy(commit.clone(), conditions.clone(), *limit))
            }
            _ => None,
        };
        match self {
            Self::Transaction(id, handle, step) => Some(Request::Transaction(*id, *handle, undated(step)?)),
            Self::Noted(id, handle, note, step) => {
                Some(Request::Noted(*id, *handle, note.clone(), undated(step)?))
            }
            _ => None,
        }
    }
}

impl transaction::Request {
    fn since(&self) -> ProtocolVersion {
        match self {
            Self::CommitDated(..) | Self::Reclaim(transaction::HeldLock::Endable(..)) => ProtocolVersion::V7,
            Self::ReclaimOn(..) | Self::StageFrees(..) => ProtocolVersion::V7,
            _ => ProtocolVersion::OLDEST,
        }
    }
}

impl Setting {
    /// The oldest version whose servers honour this.
    pub fn since(self) -> ProtocolVersion {
        ProtocolVersion::OLDEST
    }
}

impl Answer {
    /// The oldest version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Admin(crate::admin::Answer::Relays(_)) => ProtocolVersion::V7,
            Self::ComparedBy(..) | Self::Relays(..) => ProtocolVersion::V7,
            Self::Admin(crate::admin::Answer::Locks(_)) => ProtocolVersion::V7,
            Self::Admin(crate::admin::Answer::Unfinished(..)) => ProtocolVersion::V7,
            Self::Admin(crate::admin::Answer::Region(region::Answer::Attested(_))) => ProtocolVersion::V7,
            Self::Admin(crate::admin::Answer::ExactTables(_)) => ProtocolVersion::V7,
            Self::Transaction(
                transaction::Answer::BegunWriting { validation_mode: Some(mode), .. }
                | transaction::Answer::Locked { validation_mode: Some(mode), .. },
            ) if !mode.exact.is_empty() => ProtocolVersion::V7,
            _ => ProtocolVersion::OLDEST,
        }
    }

    /// This answer without the advice that a client of `version` could not read.
    pub fn for_version(mut self, version: ProtocolVersion) -> Self {
        if version < ProtocolVersion::V7
            && let Self::Transaction(
                transaction::Answer::BegunWriting { validation_mode: Some(mode), .. }
                | transaction::Answer::Locked { validation_mode: Some(mode), .. },
            ) = &mut self
        {
            mode.exact = Default::default();
        }
        self
    }
}

impl Refusal {
    /// The oldest version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        if *self == Self::Detached { ProtocolVersion::V7 } else { ProtocolVersion::OLDEST }
    }

    /// This refusal, as a client of `version` can understand it. One that knows no relays must look for the owner.
    pub fn for_version(self, version: ProtocolVersion) -> Self {
        match self {
            Self::Detached if version < self.since() => Self::NotOwner,
            other => other,
        }
    }
}
