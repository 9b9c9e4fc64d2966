//! The requests that look after databases and stores, and the log of who sent them.

pub(crate) mod actions;
pub(crate) mod bulletin;
pub(crate) mod caches;
pub(crate) mod examiner;
pub(crate) mod fullness;
pub(crate) mod inquiry;
pub(crate) mod manage;
pub(crate) mod retirement;
pub(crate) mod storage;
