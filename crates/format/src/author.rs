//! Who made a commit, and why.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

/// As much as OpenID Connect allows a subject.
const MAX_BYTES: usize = 255;

/// What a commit says of its origin. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// Whom its token was issued to. The server vouches for this.
    pub subject: Option<Label>,
    /// What the application had set with `PRAGMA pagefold_note`. This is the application's own word.
    pub note: Option<Label>,
}

impl Author {
    /// Whether there is nothing to keep.
    pub fn is_anonymous(&self) -> bool {
        self.subject.is_none() && self.note.is_none()
    }
}

/// Text that is short enough to be kept with every commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Label(Arc<str>);

/// Text that is too long for a [`Label`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it has {0} bytes, and may have {MAX_BYTES} at most")]
pub struct LongLabel(usize);

impl Label {
    /// As much of `text` as fits.
    pub fn truncated(text: &str) -> Self {
        Self(text[..text.floor_char_boundary(MAX_BYTES)].into())
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Label {
    type Error = LongLabel;

    fn try_from(text: String) -> Result<Self, LongLabel> {
        if text.len() > MAX_BYTES { Err(LongLabel(text.len())) } else { Ok(Self(text.into())) }
    }
}

impl Serialize for Label {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&self.0)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
