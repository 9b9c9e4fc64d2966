//! The takeovers that have failed on this server. Clients ask again and again, so each database's are logged only now and then.

use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use crate::metrics::counters::FAILED_TAKEOVERS;

const LOG_EVERY: Duration = Duration::from_secs(10);
const MOST_REMEMBERED: usize = 4096;

/// When each database's last failure was logged.
pub struct Failures(Cache<DatabaseId, Instant>);

impl Default for Failures {
    fn default() -> Self {
        Self(Cache::new(MOST_REMEMBERED))
    }
}

impl Failures {
    pub fn note(&self, database: &Listing, refusal: &Refusal, took: Duration) {
        FAILED_TAKEOVERS.inc();
        if self.0.get(&database.id).is_none_or(|logged| logged.elapsed() > LOG_EVERY) {
            self.0.insert(database.id, Instant::now());
            tracing::warn!(database = %database.name, %refusal, ?took, "could not take over");
        }
    }

    /// For a takeover that has succeeded. Says whether an earlier one had failed.
    pub fn forget(&self, database: DatabaseId) -> bool {
        self.0.remove(&database).is_some()
    }
}
