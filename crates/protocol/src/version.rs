//! The protocol's versions, and which messages each has.
//!
//! A message is never changed, and a new variant goes at the end of its enum. The lists here name the variants of
//! version 2, so whatever has been added since counts as version 3 without being mentioned.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::transaction::{self, Claim, Loss, Want};
use crate::{Answer, Refusal, Request, admin};

/// A version of the protocol. Each release that adds a message or a stored record has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The last version that took no peer but its like.
    pub const V2: Self = Self(2);
    /// The first version that says which it is, and serves the one before it.
    pub const V3: Self = Self(3);
    /// This release's.
    pub const CURRENT: Self = Self::V3;

    fn of_message(is_in_version_2: bool) -> Self {
        if is_in_version_2 { Self::V2 } else { Self::V3 }
    }
}

impl std::fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl<T: Borrow<transaction::Request>> Request<T> {
    /// The first version whose servers understand this. An older one would close the connection.
    pub fn since(&self) -> ProtocolVersion {
        use admin::{Cluster as C, Manage as M};
        use transaction::Request as R;
        ProtocolVersion::of_message(match self {
            Self::Transaction(_, _, request) => matches!(
                request.borrow(),
                R::Begin { .. }
                    | R::Fetch { .. }
                    | R::Prefetch { .. }
                    | R::LookUp { .. }
                    | R::FreePages(_)
                    | R::Claim(Claim { want: Want::Admission | Want::Page { .. } | Want::Protection, .. }, _)
                    | R::Stage(_)
                    | R::Commit(_)
                    | R::Resolve { .. }
                    | R::Renew
                    | R::GiveUp
                    | R::End { .. }
            ),
            Self::Manage(_, request) => matches!(
                request,
                M::Info
                    | M::Log { .. }
                    | M::Drop
                    | M::Fork { .. }
                    | M::Differences { .. }
                    | M::Verify(_)
                    | M::Retain(_)
                    | M::Collect(_)
                    | M::Activity
            ),
            Self::Cluster(request) => matches!(
                request,
                C::Open { .. } | C::Route { .. } | C::List { .. } | C::Status | C::Describe | C::Activity
            ),
            other => matches!(other, Self::Hold(..) | Self::Probe(_) | Self::Authenticate(_)),
        })
    }
}

impl Answer {
    /// The first version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        use admin::Answer as A;
        use transaction::Answer as T;
        ProtocolVersion::of_message(match self {
            Self::Transaction(answer) => matches!(
                answer,
                T::Begun { .. }
                    | T::Page(_)
                    | T::Pages(_)
                    | T::FreePages(_)
                    | T::Granted { .. }
                    | T::Staged
                    | T::Saved { .. }
                    | T::Lost(Loss::Stale(_) | Loss::NoTurn)
                    | T::NotSaved(_)
            ),
            Self::Admin(answer) => matches!(
                answer,
                A::Opened { .. }
                    | A::Routed(_)
                    | A::Listed(_)
                    | A::Status(..)
                    | A::Described(_)
                    | A::Info(_)
                    | A::Log(_)
                    | A::Commit(_)
                    | A::Pages(_)
                    | A::Activity(_)
            ),
            other => matches!(other, Self::Done),
        })
    }
}

impl Refusal {
    /// The first version whose clients understand this.
    pub fn since(&self) -> ProtocolVersion {
        ProtocolVersion::of_message(matches!(
            self,
            Self::NotOwner
                | Self::Ailing(_)
                | Self::Later(_)
                | Self::Abandoned
                | Self::Unavailable(_)
                | Self::NoDatabase
                | Self::OutOfRange(_)
                | Self::Invalid(_)
                | Self::Denied(_)
                | Self::Overloaded
        ))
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
