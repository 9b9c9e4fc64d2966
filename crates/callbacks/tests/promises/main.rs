//! What is made of SQLite's calls, tested with no SQLite.

mod failures;
mod statements;
mod world;
