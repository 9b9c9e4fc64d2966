//! How old the last complete backup is.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::Clock;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::NodeStatus;

use crate::groups::{Group, Groups};
use crate::keys::Key;

const LONGEST_DESTINATION: usize = 200;

/// Where the last backup went, and when it began.
fn key(first: &Group) -> Key<'_, (String, Timestamp)> {
    Key::new(&first.records, "backup".into())
}

/// The cluster's record of its last backup.
pub struct Backups {
    groups: Arc<Groups>,
    clock: Arc<dyn Clock>,
}

impl Backups {
    pub fn new(groups: Arc<Groups>, clock: Arc<dyn Clock>) -> Self {
        Self { groups, clock }
    }

    pub(super) async fn note(&self, destination: String, age: Duration) -> Result<(), Refusal> {
        let began =
            Timestamp(self.clock.wall().0.saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX)));
        let destination =
            destination.chars().filter(|it| !it.is_control()).take(LONGEST_DESTINATION).collect();
        key(&self.groups.first()).set(Some(&(destination, began))).await
    }

    /// Where the last backup went and its age, if there was one and the first group can say.
    pub async fn last(&self) -> Option<(String, Duration)> {
        let (destination, began) = key(&self.groups.first()).get().await.ok()??;
        Some((destination, Duration::from_micros(self.clock.wall().0.saturating_sub(began.0))))
    }

    /// The same as a line of the status. Only the operator knows how old is too old.
    pub async fn status(&self) -> Option<NodeStatus> {
        let (destination, age) = self.last().await?;
        let detail = format!("is {} s old, in {destination}", age.as_secs());
        Some(NodeStatus { name: "backup".into(), role: "backup".into(), healthy: true, detail })
    }
}
