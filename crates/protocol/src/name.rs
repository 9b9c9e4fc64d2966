//! What users call a database.

use std::fmt;
use std::str::FromStr;

use pagefold_format::{DatabaseId, Timestamp};
use serde::{Deserialize, Serialize};

const MAX_LENGTH: usize = 200;

/// A database's entry in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its name.
    pub name: Name,
    /// Its identity.
    pub id: DatabaseId,
    /// The commit store group that holds its commits.
    pub group: u16,
    /// When it was created.
    pub created: Timestamp,
}

/// A database's name, which is safe to print and to use in a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Text that cannot name a database.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} cannot name a database: use 1 to {MAX_LENGTH} ASCII letters, digits and any of . _ - /, and do not begin it like a path"
)]
pub struct BadName(String);

impl Name {
    /// The most bytes that a name has.
    pub const MAX_LENGTH: usize = MAX_LENGTH;

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte);
        // SQLite could never open it: there such a name stands for a local file.
        let is_path = ["/", "./", "../"].iter().any(|start| text.starts_with(start));
        if (1..=MAX_LENGTH).contains(&text.len()) && text.bytes().all(allowed) && !is_path {
            Ok(Self(text))
        } else {
            Err(BadName(text.chars().take(MAX_LENGTH).collect()))
        }
    }
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
