//! An independent check of Pagefold's promises.
//!
//! It knows only what a user knows: the `pagefold` command, `nodes.json`, and stock SQLite with the
//! extension loaded. [`client`] processes run transactions and write a [`record`] of what they sent and
//! got back, [`fault`]s hit the cluster meanwhile, and [`check`] holds the record against each promise.
//! [`sql`] does the same with rich schemas and careless clients. Each [`feature`] adds more that goes on meanwhile,
//! and [`evidence`] counts how often that really happened.
//! `crates/audit/README.md` lists what is promised, and which checker answers for it.

mod chart;
pub mod check;
pub mod client;
mod cluster;
pub mod evidence;
pub mod fault;
pub mod feature;
mod operator;
mod pragma;
pub mod record;
pub mod report;
pub mod round;
pub mod sql;
pub mod stalls;
pub mod watch;
