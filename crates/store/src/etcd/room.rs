//! Keeping a group below its quota, and bringing back one that has reached it.
//!
//! At its quota etcd refuses every put, also those of leases and folds, so nothing could be read or trimmed. Commits
//! therefore stop earlier, and leave the rest to those. The quota is on the size of a file that never shrinks by
//! itself, so a group can reach it all the same. Then its members are defragmented, and its alarm is cleared.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Etcd, MemberClient, Size};
use crate::{CommitStore, Op, StoreError, Write};

/// The quota that supervisors set, and that is assumed of a member which does not say.
pub const QUOTA_BYTES: u64 = 8 << 30;
/// Twice what a group has been seen to take in a second.
const FASTEST_FILL: u64 = 100 << 20;
/// etcd's figures leave out what was written this lately.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const PAUSE_WHILE_FULL: Duration = Duration::from_secs(1);

/// What one server knows of the room in one group. It asks only while it has commits for that group.
pub struct Room {
    gauge: Arc<Gauge>,
    _watcher: JoinSet<()>,
}

#[derive(Default)]
struct Gauge {
    /// All the bytes that this server has sent.
    written: AtomicU64,
    /// What those may come to, by the latest look.
    allowed: AtomicU64,
    wanted: Notify,
    alarmed: Notify,
}

impl Size {
    /// What commits may still add.
    pub fn room_for_commits(&self, quota: u64) -> u64 {
        (quota / 4 * 3).saturating_sub(self.in_use)
    }
}

impl Room {
    /// Takes a client for its own use, on the current runtime.
    pub fn watch(group: Etcd) -> Arc<Self> {
        let gauge = Arc::new(Gauge { allowed: u64::MAX.into(), ..Gauge::default() });
        let mut watcher = JoinSet::new();
        watcher.spawn(gauge.clone().keep_looking(group));
        Arc::new(Self { gauge, _watcher: watcher })
    }

    pub(super) fn check(&self) -> Result<(), StoreError> {
        self.gauge.wanted.notify_one();
        if self.gauge.written.load(Relaxed) < self.gauge.allowed.load(Relaxed) {
            return Ok(());
        }
        Err(StoreError::Refused(
            "etcd is full until the pack store takes the log; see `pagefold status`".into(),
        ))
    }

    pub(super) fn note_write(&self, bytes: usize) {
        self.gauge.written.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn note_alarm(&self) {
        self.gauge.alarmed.notify_one();
    }
}

impl Gauge {
    async fn keep_looking(self: Arc<Self>, group: Etcd) {
        let (mut pause, mut is_full, mut quota) = (Duration::ZERO, false, None);
        loop {
            let wanted = async {
                sleep(pause).await;
                if !is_full {
                    self.wanted.notified().await;
                }
            };
            let counted = self.written.load(Relaxed);
            tokio::select! {
                () = wanted => {}
                () = self.alarmed.notified(), if !is_full => is_full = true,
            }
            // Without an answer the last one stands. Commits then fail by themselves.
            let room = look(&group, &mut quota).await;
            if let Ok(room) = room {
                self.allowed.store(counted + room, Relaxed);
                is_full = self.written.load(Relaxed) >= counted + room;
            }
            let time_to_fill = Duration::from_millis(room.unwrap_or(0) / (FASTEST_FILL / 1000));
            pause =
                if is_full { PAUSE_WHILE_FULL } else { time_to_fill.clamp(SHORTEST_PAUSE, LONGEST_PAUSE) };
            if is_full {
                // etcd frees a deleted record's pages only at a later write, and there may be no other.
                let put = Op::Put("probe".into(), "".into());
                _ = group.write(vec![Write { guards: Vec::new(), ops: vec![put] }]).await;
            }
        }
    }
}

/// What commits may still add.
async fn look(group: &Etcd, known_quota: &mut Option<(u64, u64)>) -> Result<u64, StoreError> {
    let (leader, size) = group.leaders_size().await?;
    // A quota changes only with a restart, after which there is a new term.
    let quota = match *known_quota {
        Some((term, quota)) if term == size.term => quota,
        _ => known_quota.insert((size.term, leader.quota().await?)).1,
    };
    if !size.has_alarm {
        return Ok(size.room_for_commits(quota));
    }
    if let Err(error) = clear_alarm(group, &leader).await {
        tracing::warn!(%error, "etcd has reached its quota");
    }
    Ok(0)
}

async fn clear_alarm(group: &Etcd, leader: &MemberClient) -> Result<(), StoreError> {
    // All servers hear of it at once. A member that one is defragmenting answers no read, so the others pass it by.
    sleep(PAUSE_WHILE_FULL.mul_f64(fastrand::f64())).await;
    for member in group.members() {
        if member.confirm_current().await.is_err() {
            continue;
        }
        let (size, quota) = (member.size().await?, member.quota().await?);
        let most = quota / 16 * 15;
        if size.in_use > most {
            let advice = "restart its members with a higher --quota-backend-bytes";
            return Err(StoreError::Refused(format!("its records alone nearly fill it; {advice}")));
        }
        if size.file > most.midpoint(size.in_use) {
            member.defragment().await?;
        }
    }
    leader.clear_space_alarms().await
}
