//! A server's part in a pair of regions. `pagefold-recovery` decides what to do, and docs/recovery.md says why.
//!
//! Every group has a record of the cluster's [`Ties`], and an owner reads its group's after it has raised the epoch. If the
//! cluster is a follower or is fenced, that owner is read-only for good. When the ties change, it stops and the next reads them again.

mod access;
mod copies;
mod guard;
mod issuer;
mod recovered;
mod requests;
mod signs;
mod source;
mod tether;
mod ties;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::NodeStatus;
use pagefold_protocol::recovery::if_sent;
use pagefold_protocol::region::terms::{Tenure, Term};
use pagefold_protocol::region::{Change, Ties};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub use self::access::{LastCheck, OwnerPart};
pub use self::copies::Copies;
use self::guard::Guard;
#[cfg(test)]
pub use self::recovered::StoredTies;
pub use self::recovered::{KeptTies, unless_ties_are_lost};
pub use self::requests::RegionRequests;
use self::signs::TermProgress;
use self::source::Pins;
pub use self::source::Source;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;

/// What a group knows of the regions. A cluster that has never had another has no record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// The first group's are changed first, and the others follow.
    ties: Ties,
    /// It rises for as long as a source is sure that it has not been replaced. See [`guard`].
    pulse: u64,
    /// The follower may have been told that the group's databases get no commit with this time or an earlier one.
    /// It had not been promoted by then.
    closed: Timestamp,
    /// A source's newest term. It is here so that a pulse is raised only under the term that was read with it.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_sent")]
    tenure: Option<Tenure>,
}

/// What a change of the ties depends on.
#[derive(Clone, Copy)]
enum Condition {
    Nothing,
    /// The ties still have this serial.
    Serial(u64),
    /// In a follower, this is the newest term and has been given up.
    GivenUp(Term),
}

fn key(group: &Group) -> Key<'_, Record> {
    Key::new(&group.records, "region".into())
}

/// The serial of a fence on which a promotion counts. Only forgetting the follower lifts that one.
fn seal(first: &Group) -> Key<'_, u64> {
    Key::new(&first.records, "region-sealed".into())
}

/// Up to when a follower has all of every database.
fn progress(first: &Group) -> Key<'_, Timestamp> {
    Key::new(&first.records, "region-progress".into())
}

/// What one server knows of its cluster's ties.
pub struct Region {
    groups: Arc<Groups>,
    /// The newest that any group has shown.
    ties: Mutex<Ties>,
    has_changed: Notify,
    /// Every request asks this, so it takes no lock.
    is_read_only: AtomicBool,
    /// Whether the ties have been compared with those in some cell of the pack store.
    has_compared_ties: AtomicBool,
    /// The uptime at which the first group last said that there was no follower.
    was_alone: Mutex<Option<u64>>,
    /// Each group's [`Record::closed`], as this server last saw it.
    closed: Mutex<BTreeMap<u16, Timestamp>>,
    /// The serial of a fence, and the date at which this server was first asked for last commits under it.
    drained: Mutex<(u64, Timestamp)>,
    guard: Arc<Guard>,
    terms: Mutex<TermProgress>,
    has_term_to_store: Notify,
    pins: Pins,
}

impl Region {
    pub fn new(groups: Arc<Groups>) -> Self {
        let (ties, has_changed, is_read_only, was_alone, closed, drained, pins) = Default::default();
        Self {
            guard: Guard::new(groups.host().uptime).into(),
            groups,
            ties,
            has_changed,
            is_read_only,
            has_compared_ties: false.into(),
            was_alone,
            closed,
            drained,
            terms: Mutex::default(),
            has_term_to_store: Notify::new(),
            pins,
        }
    }

    fn ties(&self) -> Ties {
        self.ties.lock().clone()
    }

    /// Where the follower is, unless it has taken this cluster's place.
    pub fn follower_url(&self) -> Option<String> {
        let ties = self.ties();
        ties.follower.filter(|_| !ties.is_fenced).map(|it| it.url)
    }

    /// Reads a group's record, and learns from it. In a source, one that has none yet goes by the first group's term.
    pub async fn read(&self, group: &Group) -> Result<Option<Record>, Refusal> {
        let record = self.read_one(group).await?;
        if record.is_none() && group.number != 0 && self.ties.lock().follower.is_some() {
            self.read_one(&self.groups.first()).await?;
        }
        Ok(record)
    }

    /// A record with all that this server knows.
    fn renewed(&self, old: &Record) -> Record {
        Record { ties: self.ties(), pulse: old.pulse, closed: old.closed, tenure: self.tenure() }
    }

    async fn read_one(&self, group: &Group) -> Result<Option<Record>, Refusal> {
        let asked = self.guard.now();
        let record = key(group).get().await?;
        if let Some(record) = &record {
            self.closed.lock().insert(group.number, record.closed);
            self.learn_stored_term(record.tenure);
            self.learn(&record.ties, self.alone_before(&record.ties).await);
        }
        if group.number == 0 && self.ties.lock().follower.is_none() {
            *self.was_alone.lock() = Some(asked);
        }
        Ok(record)
    }

    /// The ties as they are now.
    async fn refresh(&self) -> Result<Ties, Refusal> {
        self.read(&self.groups.first()).await.map(|_| self.ties())
    }

    /// If these ties bring news of a follower, a moment at which there was none. A commit store that had lost them said so falsely.
    async fn alone_before(&self, new: &Ties) -> Option<u64> {
        let (known, was_alone) = (self.ties(), *self.was_alone.lock());
        let was_alone = was_alone.filter(|_| known.follower.is_none() && new.follower.is_some())?;
        let recovered = recovered::key(&self.groups.first()).get().await.ok()?;
        recovered.is_none_or(|it| it.ties.serial <= known.serial).then_some(was_alone)
    }

    fn learn(&self, new: &Ties, was_alone: Option<u64>) {
        let mut known = self.ties.lock();
        if new.serial > known.serial {
            match (&known.follower, &new.follower) {
                (None, Some(_)) => self.guard.raise(was_alone),
                (_, None) => self.guard.take_down(),
                (Some(_), Some(_)) => {}
            }
            self.is_read_only.store(new.is_fenced || new.followed().is_some(), SeqCst);
            *known = new.clone();
            self.has_changed.notify_one();
        }
    }

    /// Changes the ties. It succeeds only once every group has them, but tells all that it can in any case.
    async fn change(&self, change: &Change, condition: Condition) -> Result<(), Refusal> {
        let (asked, first) = (self.guard.now(), self.groups.first());
        let serial = if let Condition::Serial(serial) = condition { Some(serial) } else { None };
        self.groups.every_store().await?;
        loop {
            let (stored, sealed) = (self.read(&first).await?, seal(&first).get().await?);
            let old = stored.clone().unwrap_or_default();
            let ties = ties::after_checked(&old.ties, change, serial, sealed.is_some())?;
            if ties == old.ties {
                self.learn(&ties, Some(asked));
                break;
            }
            // A follower that is forgotten has no say any more.
            let tenure =
                self.tenure().map(|it| Tenure { has_ended: it.has_ended || ties.follower.is_none(), ..it });
            let new = Record { ties, tenure, ..old };
            let mut swaps = vec![
                key(&first).change(stored.as_ref(), Some(&new)),
                seal(&first).change(sealed.as_ref(), sealed.as_ref().filter(|_| new.ties.is_fenced)),
            ];
            if let Condition::GivenUp(term) = condition {
                swaps.push(issuer::while_given_up(&first, term).await?);
            }
            if first.records.swap_all(&swaps).await? {
                self.learn_stored_term(new.tenure);
                self.learn(&new.ties, Some(asked));
                break;
            }
        }
        let told = join_all(self.groups.all().iter().map(|group| self.tell(group))).await;
        if let Change::Resume = change {
            self.expect_no_pledge().await;
        }
        told.into_iter().collect()
    }

    /// Seals the fence, if the ties have one and this serial.
    async fn seal(&self, serial: u64) -> Result<(), Refusal> {
        let first = self.groups.first();
        while let Some(record) =
            self.read(&first).await?.filter(|it| it.ties.is_fenced && it.ties.serial == serial)
            && seal(&first).get().await?.is_none()
        {
            seal(&first).create_and_swap(&serial, &key(&first), Some(&record), &record).await?;
        }
        Ok(())
    }

    /// Gives a group the ties and the term that this server knows, unless it has them. One that was added later must have them before
    /// it has a database, whose owner reads no other group.
    pub async fn tell(&self, group: &Group) -> Result<(), Refusal> {
        while self.ties().serial > 0 {
            let stored = self.read(group).await?;
            let old = stored.clone().unwrap_or_default();
            let new = self.renewed(&old);
            if old.ties.serial >= new.ties.serial && old.tenure >= new.tenure
                || key(group).swap(stored.as_ref(), Some(&new)).await?
            {
                self.learn_stored_term(new.tenure);
                break;
            }
        }
        Ok(())
    }

    /// How far a follower is behind at `date`, if this is one and the first group can say.
    pub async fn lag(&self, date: Timestamp) -> Option<Duration> {
        self.ties().followed()?;
        let through = progress(&self.groups.first()).get().await.ok()??;
        Some(Duration::from_micros(date.0.saturating_sub(through.0)))
    }

    /// A line of the status. Only the operator knows how much lag is too much.
    pub async fn status(&self, date: Timestamp) -> Option<NodeStatus> {
        let ties = self.refresh().await.unwrap_or_else(|_| self.ties());
        let (healthy, detail) = match (ties.followed(), self.lag(date).await, self.check_writable()) {
            (Some(source), Some(lag), _) => {
                (true, format!("follows {}, with a lag of {:.1} s", source.url, lag.as_secs_f64()))
            }
            (Some(source), None, _) => (true, format!("follows {}, and has yet to copy it", source.url)),
            (None, _, Err(refusal)) => (false, refusal.to_string()),
            (None, _, Ok(())) => (true, format!("is followed by {}", ties.follower?.url)),
        };
        Some(NodeStatus { name: "region".into(), role: "region".into(), healthy, detail })
    }
}
