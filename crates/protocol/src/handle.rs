//! What names a SQLite connection to an owner.

use serde::{Deserialize, Serialize};

/// Tells apart the SQLite connections that share a socket. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle(pub u32);

impl Handle {
    /// No connection's. With an `End` for it, a process says that it has pinned each snapshot that it still has open.
    pub const PROCESS: Self = Self(Self::LEAST_RANDOM - 1);

    /// A process starts its handles at a random number of at least this, so that an owner can know a connection by its
    /// handle over any link. Earlier extensions start at 0.
    pub const LEAST_RANDOM: u32 = 1 << 30;
}
