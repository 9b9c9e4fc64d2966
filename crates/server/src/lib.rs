//! The page server: it owns databases, orders their commits and serves their pages.

#![allow(unused_variables, clippy::todo)]

use std::net::SocketAddr;
use std::sync::Arc;

use pagefold_store::CommitStore;

/// What a server needs to run.
pub struct Config {
    /// Where to accept clients. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// The `host:port` at which others reach this server, if that is not where it listens.
    pub advertise: Option<String>,
    /// The commit store's groups, in the same order on every server. The first also holds the catalog.
    pub groups: Vec<Arc<dyn CommitStore>>,
}

/// Why a server could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {}

/// A running page server.
pub struct Server {}

impl Server {
    /// Starts serving on the current tokio runtime.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        todo!()
    }

    /// The address that clients are given, as `host:port`.
    pub fn address(&self) -> &str {
        todo!()
    }

    /// Finishes the commits under way, gives up every database, and stops.
    pub async fn shutdown(self) {
        todo!()
    }
}
