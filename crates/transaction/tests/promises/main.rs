//! What a transaction promises, tested with no socket and no SQLite.

mod pages;
mod rows;
mod world;
