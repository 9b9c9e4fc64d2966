//! What a process's connections share.

use crate::Error;

/// Where the cluster is and how much memory to use.
#[derive(Clone)]
pub struct Settings {
    /// One or more servers, as in `pagefold://a:7433,b:7433`.
    pub url: String,
    /// The access token.
    pub token: Option<String>,
    /// The size of the page cache.
    pub cache_bytes: u64,
}

impl Settings {
    /// The default settings for the cluster at `url`.
    pub fn new(url: &str) -> Self {
        todo!()
    }

    /// Reads `PAGEFOLD_URL`, `PAGEFOLD_TOKEN` and `PAGEFOLD_CACHE`.
    pub fn from_env() -> Result<Self, Error> {
        todo!()
    }
}

/// Sockets, routes and the page cache. Cloning is cheap.
#[derive(Clone)]
pub struct Client {}

impl Client {
    /// A client of its own. It connects when first used.
    pub fn new(settings: Settings) -> Result<Self, Error> {
        todo!()
    }

    /// The client that this process shares for `settings`.
    pub fn shared(settings: Settings) -> Result<Self, Error> {
        todo!()
    }

    /// The client that this process shares for the settings now in its environment.
    pub fn from_env() -> Result<Self, Error> {
        todo!()
    }
}
