//! Naming a moment of a database's history.

use pagefold_format::{Timestamp, Version};
use serde::{Deserialize, Serialize};

/// Which version of a database is meant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// The newest one.
    #[default]
    Latest,
    /// The last one committed at or before a time.
    Time(Timestamp),
    /// This one.
    Version(Version),
}
