//! PostgreSQL, for comparison. It runs the very transactions that SQLite does, on the same rows.

mod quayline;
mod replicas;
mod session;

pub(crate) use quayline::{BYTES, SIZES, check_integrity, load};
pub use replicas::Replicas;
pub(crate) use session::Session;
