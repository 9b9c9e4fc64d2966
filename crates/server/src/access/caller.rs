//! Who a request is from.

use pagefold_protocol::Handle;

/// Names one client process's connection, for as long as this server runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// One SQLite connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    pub peer: PeerId,
    pub handle: Handle,
}
