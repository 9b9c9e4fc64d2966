//! The protocol's versions, and which messages each has.
//!
//! A message is never changed, and a new variant goes at the end of its enum. The lists here name what is new in version
//! 8, and all else counts as version 7. `tests/samples.rs` fails for a new variant that is not listed.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::{Answer, Refusal, Request, Setting, admin, region, transaction};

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
    /// That of release 0.2.0.
    pub const V7: Self = Self(7);
    /// That of release 0.3.0.
    pub const V8: Self = Self(8);
    /// The oldest whose programs this release works with. The data of every version opens.
    pub const OLDEST: Self = Self::V7;
    /// This release's.
    pub const CURRENT: Self = Self::V8;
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
            Self::Transaction(_, _, step) | Self::Noted(_, _, _, step) => step.borrow().since(),
            Self::Cluster(admin::Cluster::Region(
                region::Request::TakeTerm { .. }
                | region::Request::NewestTerm(_)
                | region::Request::PromoteAfter(_)
                | region::Request::Sign(_)
                | region::Request::EndTerm(_),
            )) => ProtocolVersion::V8,
            Self::Named(..) => ProtocolVersion::V8,
            Self::Counted(_, crate::Change::ManageBy(..) | crate::Change::ClusterBy(..))
            | Self::Cluster(admin::Cluster::Create { .. })
            | Self::Manage(_, admin::Manage::AllSettings(_)) => ProtocolVersion::V8,
            Self::Counted(_, change) => change.uncounted::<T>().since(),
            _ => ProtocolVersion::OLDEST,
        }
    }
}

impl transaction::Request {
    fn since(&self) -> ProtocolVersion {
        match self {
            Self::LetGo { .. } => ProtocolVersion::V8,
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
            Self::Admin(admin::Answer::Region(region::Answer::Issued(_) | region::Answer::TermStatus(_))) => {
                ProtocolVersion::V8
            }
            Self::Admin(admin::Answer::AllSettings(_)) => ProtocolVersion::V8,
            _ => ProtocolVersion::OLDEST,
        }
    }
}

impl Refusal {
    /// The oldest version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        ProtocolVersion::OLDEST
    }
}
