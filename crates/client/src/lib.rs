//! Transactions on a Pagefold database, for a blocking caller.
//!
//! This crate runs inside other people's processes, so it has no async runtime, survives `fork`, and
//! bounds every wait.

#![allow(unused_variables, clippy::todo)]

mod admin;
mod client;
mod connection;
mod error;

pub use admin::Admin;
pub use client::{Client, Settings};
pub use connection::{Connection, Patience, Purpose, Stats, Target};
pub use error::Error;
pub use pagefold_protocol::admin::{Info, Listing, LogEntry, NodeStatus, Status};
pub use pagefold_protocol::{At, Name};
