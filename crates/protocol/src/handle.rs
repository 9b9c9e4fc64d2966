//! What names a SQLite connection to an owner.

use serde::{Deserialize, Serialize};

/// Tells apart the SQLite connections that share a socket. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle(pub u32);

impl Handle {
    /// A process starts its handles at a random number of at least this, so that an owner can know a connection by its
    /// handle over any link. Earlier extensions start at 0.
    pub const LEAST_RANDOM: u32 = 1 << 30;
}
