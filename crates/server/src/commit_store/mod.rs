//! The commit store as a server uses it: its groups, its small records, and the writer of each group's log.

mod bustle;
pub(crate) mod groups;
pub(crate) mod keys;
pub(crate) mod log;
mod lookups;
