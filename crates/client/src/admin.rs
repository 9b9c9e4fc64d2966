//! Managing databases and their history.

use std::time::Duration;

use pagefold_format::Version;

use crate::{At, Client, Error, Info, Listing, LogEntry, Status};

/// The operations behind the `pagefold` command.
pub struct Admin {}

impl Admin {
    /// Manages the cluster that `client` leads to.
    pub fn new(client: Client) -> Self {
        todo!()
    }

    /// Every database, in order of name.
    pub fn list(&self) -> Result<Vec<Listing>, Error> {
        todo!()
    }

    /// What a database's owner knows of it.
    pub fn info(&self, name: &str) -> Result<Info, Error> {
        todo!()
    }

    /// Up to `limit` retained commits, newest first, starting at `from`.
    pub fn log(&self, name: &str, from: At, limit: usize) -> Result<Vec<LogEntry>, Error> {
        todo!()
    }

    /// Deletes a database and its history.
    pub fn drop(&self, name: &str) -> Result<(), Error> {
        todo!()
    }

    /// Makes a new database that starts as one version of another.
    pub fn fork(&self, name: &str, new: &str, at: At) -> Result<(), Error> {
        todo!()
    }

    /// Makes a new commit that equals an old one, and returns its version.
    pub fn restore(&self, name: &str, at: At) -> Result<Version, Error> {
        todo!()
    }

    /// Reads a version back and holds it against the checksum recorded at its commit.
    pub fn verify(&self, name: &str, at: At) -> Result<LogEntry, Error> {
        todo!()
    }

    /// Sets how long history is kept.
    pub fn set_retention(&self, name: &str, window: Duration) -> Result<(), Error> {
        todo!()
    }

    /// Folds and collects now, and waits for that.
    pub fn collect(&self, name: &str) -> Result<(), Error> {
        todo!()
    }

    /// The cluster's health.
    pub fn status(&self) -> Result<Status, Error> {
        todo!()
    }
}
