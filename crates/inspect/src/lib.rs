//! An auditor's questions, answered from a database's page versions.
//!
//! [`Diff`] finds the rows that differ between two versions, [`blame`] every change to one row, and [`proof`]
//! checks files and histories against digests. Nothing extra is stored for the first two: they read SQLite's
//! b-trees directly, and only where pages have changed. All of it runs in the client, on a read token.
//! [`Steps`] makes a `Diff` of each commit in turn, for a change feed.

pub mod action_log;
mod blame;
mod diff;
mod error;
mod object;
pub mod proof;
mod reader;
mod schema;
mod table;
mod trees;
pub mod value;

pub use blame::{Blame, Change, blame};
pub use diff::{Diff, RowChange, SchemaChange, Selection, Step, Steps, TableDiff, Unpacker};
pub use error::Error;
pub use table::{Row, Table, sort_order};
pub use trees::{TreeKind, tree_kinds};
