//! The check of ordinary SQL: rich schemas, clients with bad habits, and a serial replay of all that they did.
//!
//! The lists of [`crate::client`] can be checked without believing anything that Pagefold says, but they touch
//! little of SQLite. Here a client makes any [`call`] that an application would, and keeps a [`record`] of each.
//! The calls are grouped into [`attempt`]s, and [`check`] has plain SQLite run those one at a time.

pub mod attempt;
pub mod call;
pub mod check;
pub(crate) mod client;
pub(crate) mod counts;
pub mod record;
