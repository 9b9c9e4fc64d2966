//! The setting `idle-lock`: how long the holder of the lock may be idle.

use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::Refusal;

use super::Owner;
use super::settings::IDLE_LOCK;

/// A holder shows itself ten times a second, so a shorter limit would end some that are at work.
const SHORTEST_IDLE_LIMIT: Duration = Duration::from_secs(1);

impl Owner {
    pub(super) fn idle_limit(&self) -> Option<Duration> {
        self.settings.idle_lock()
    }

    pub(super) async fn set_idle_limit(self: &Arc<Self>, limit: Option<Duration>) -> Result<(), Refusal> {
        if limit.is_some_and(|limit| limit < SHORTEST_IDLE_LIMIT) {
            return Err(Refusal::Invalid("idle-lock must be 1s or more, or off".into()));
        }
        let value = limit.map_or_else(|| "off".into(), |limit| limit.as_millis().to_string());
        self.store_setting((IDLE_LOCK, &value)).await?;
        Ok(())
    }
}
