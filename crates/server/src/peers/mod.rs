//! The cluster's other servers: who they are, what they report, and which release they run.

pub(crate) mod heartbeat;
pub(crate) mod members;
pub(crate) mod upgrade;
