//! How old the last complete backup is.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::Clock;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::NodeStatus;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;

const LONGEST_DESTINATION: usize = 200;
const REMEMBER_FOR: Duration = Duration::from_secs(60);

/// A backup's destination and age.
type Last = (String, Duration);

/// Where the last backup went, and when it began.
fn key(first: &Group) -> Key<'_, (String, Timestamp)> {
    Key::new(&first.records, "backup".into())
}

/// The cluster's record of its last backup.
pub struct Backups {
    groups: Arc<Groups>,
    clock: Arc<dyn Clock>,
    /// When the record was last read for the metrics, and what it said.
    lately_read: Mutex<Option<(Instant, Option<Last>)>>,
}

impl Backups {
    pub fn new(groups: Arc<Groups>, clock: Arc<dyn Clock>) -> Self {
        Self { groups, clock, lately_read: Mutex::default() }
    }

    pub(super) async fn note(&self, destination: String, age: Duration) -> Result<(), Refusal> {
        let began =
            Timestamp(self.clock.wall().0.saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX)));
        let destination =
            destination.chars().filter(|it| !it.is_control()).take(LONGEST_DESTINATION).collect();
        key(&self.groups.first()).set(Some(&(destination, began))).await?;
        *self.lately_read.lock() = None;
        Ok(())
    }

    /// The last backup, if there was one and the first group can say.
    async fn read(&self) -> Option<Last> {
        let (destination, began) = key(&self.groups.first()).get().await.ok()??;
        Some((destination, Duration::from_micros(self.clock.wall().0.saturating_sub(began.0))))
    }

    /// The same for the metrics, which are fetched from every server of a fleet. It may miss a backup of the last minute.
    pub async fn last(&self) -> Option<Last> {
        let remembered = self.lately_read.lock().clone().filter(|(when, _)| when.elapsed() < REMEMBER_FOR);
        if let Some((when, last)) = remembered {
            return last.map(|(destination, age)| (destination, age + when.elapsed()));
        }
        let last = self.read().await;
        *self.lately_read.lock() = Some((Instant::now(), last.clone()));
        last
    }

    /// The last backup as a line of the status. Only the operator knows how old is too old.
    pub async fn status(&self) -> Option<NodeStatus> {
        let (destination, age) = self.read().await?;
        let detail = format!("is {} s old, in {destination}", age.as_secs());
        Some(NodeStatus { name: "backup".into(), role: "backup".into(), healthy: true, detail })
    }
}
