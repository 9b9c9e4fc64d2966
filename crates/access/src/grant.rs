//! What a token allows.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How much may be done. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Open any retained version, list, describe, export and verify: all that an auditor needs.
    Read,
    /// Also create databases and commit.
    Write,
    /// Also drop, fork, restore, set retention and collect: all that can destroy or copy history.
    Admin,
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Access {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let all = [Self::Read, Self::Write, Self::Admin];
        all.into_iter().find(|access| access.to_string() == text).ok_or("choose read, write or admin")
    }
}

/// Which databases: one name, or a prefix followed by `*`. No name can contain that.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope(pub String);

impl Scope {
    /// How the name ends of a fork in which deleted rows are cleared. Before it stand its parent's name, or as much as fits, and a tag.
    pub const CLEARING: &str = ".pagefold-clearing";
    /// The length of that tag.
    pub const CLEARING_TAG: usize = 17;
    /// How much of the parent's name fits, since a name has 200 bytes at most.
    pub const ROOM_FOR_CLEARED_PARENT: usize = 200 - Self::CLEARING_TAG - Self::CLEARING.len();
    /// How the name ends of a fork on which a migration is rehearsed. Before it stands its parent's name.
    pub const REHEARSAL: &str = ".5e7c1.pagefold-rehearsal";
    /// The same in release 0.2.0, which let users give such names too.
    pub const BARE_REHEARSAL: &str = ".pagefold-rehearsal";

    /// Whether the database of this name is in scope. Either kind of fork is so only together with its parent.
    pub fn covers(&self, name: &str) -> bool {
        let has =
            |name: &str| self.0.strip_suffix('*').map_or(name == self.0, |prefix| name.starts_with(prefix));
        has(name) && Self::parent_of_working_copy(name).is_none_or(|parent| self.covers(parent))
    }

    /// If this is the name of either kind of fork, that of its parent, or as much as fits.
    pub fn parent_of_working_copy(name: &str) -> Option<&str> {
        let tagged = name.strip_suffix(Self::CLEARING);
        let parent = tagged.and_then(|it| it.get(..it.len().checked_sub(Self::CLEARING_TAG)?));
        parent.or(name.strip_suffix(Self::REHEARSAL)).or(name.strip_suffix(Self::BARE_REHEARSAL))
    }

    /// Whether such a name also has the tag that Pagefold gives. One without it may be a user's, from release 0.2.0.
    pub fn is_working_copy(name: &str) -> bool {
        let tag = name.strip_suffix(Self::CLEARING).and_then(|it| Some(it.rsplit_once(['.', '-'])?.1));
        name.ends_with(Self::REHEARSAL)
            || tag.is_some_and(|it| it.len() == Self::CLEARING_TAG - 1 && u64::from_str_radix(it, 16).is_ok())
    }

    /// What every name in scope starts with.
    pub fn prefix(&self) -> &str {
        self.0.strip_suffix('*').unwrap_or(&self.0)
    }

    /// Whether it covers all databases, and so the cluster itself.
    pub fn is_everything(&self) -> bool {
        self.0 == "*"
    }
}

/// A token's claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Which databases.
    pub databases: Scope,
    /// What may be done to them.
    pub access: Access,
    /// When it ends, in seconds since 1970.
    #[serde(rename = "exp", deserialize_with = "whole_seconds")]
    pub expires: u64,
    /// Whom it was issued to. Commits and the cluster's log keep this.
    #[serde(rename = "sub", default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// How much may be stored.
    #[serde(flatten)]
    pub quota: Quota,
}

/// RFC 7519 allows a fraction of a second.
fn whole_seconds<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    f64::deserialize(deserializer).map(|seconds| seconds as u64)
}

/// A token's own limits. For each that it lacks, the server's default holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The most bytes to which it may grow a database's file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_database_size: Option<u64>,
    /// The most bytes of packs that a database may have, if it is to commit there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_history_size: Option<u64>,
    /// The most databases that may be in its scope, if it is to add one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_databases: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_star_makes_a_name_a_prefix() {
        let covered =
            |scope: &str| ["shop", "shop2", "shop/a", "sho"].map(|name| Scope(scope.into()).covers(name));
        assert_eq!(covered("shop"), [true, false, false, false]);
        assert_eq!(covered("shop/*"), [false, false, true, false]);
        assert_eq!(covered("*"), [true; 4]);
        assert_eq!(covered(""), [false; 4]);
    }
}
