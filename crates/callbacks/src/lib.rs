//! What SQLite's calls on a file, and its trace callback, mean for a transaction.
//!
//! SQLite tells a file far less than we need. It hides some errors, rolls back unasked, and answers from its cache. One
//! [`Machine`] for each file holds all that we remember in order to make up for that. Events go in, with a look at the
//! connection through [`HostView`], which can change nothing. What comes out is for the caller to do: a [`Failure`] for
//! SQLite, a [`Recovery`] or pragmas to run in it, or an [`Account`] of a statement for the client.
//!
//! It calls neither SQLite nor the client, and so is tested without either.

mod abort;
mod answers;
mod beginner;
pub mod codes;
mod cookie;
mod failure;
mod hints;
mod machine;
mod nesting;
pub mod sql;
mod stalled;
mod tracker;
mod view;

pub use abort::{ALLOW_WRITES, CHECK_EVERY_READ, FORBID_WRITES, Recovery, must_forget_savepoints};
pub use beginner::OwnBegin;
pub use failure::{During, Failure};
pub use hints::Hints;
pub use machine::{EXCLUSIVE_MODE_REFUSED, FORKED, Machine, RefusedRead};
pub use tracker::{Account, Next, Run, Tracker};
pub use view::{Event, HostView, Savepoints, StatementView};
