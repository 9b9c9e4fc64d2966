//! The part of a manifest that can grow. It is stored as JSON, so a field with a default can be added at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp, Version, words};
use serde::{Deserialize, Serialize};

use crate::cells::OtherCells;
use crate::clock::after;
use crate::handover::HandoverNote;
use crate::leaps::Leaps;
use crate::misdating::Misdated;
use crate::steps::Steps;
use crate::witness::Disputes;
use crate::{Error, History, LapseRecord, Origin};

/// A database's settings, by name. The history keeps them, and does not look into them.
pub type Settings = BTreeMap<String, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Extras {
    pub settings: Settings,
    /// Nothing is collected or dropped before this time.
    pub hold: Option<Timestamp>,
    pub dropped: Option<Dropped>,
    /// The ids that the database had before each recovery, oldest first.
    pub ancestors: Vec<DatabaseId>,
    /// Oldest first.
    pub gaps: Vec<Gap>,
    /// Watermarks from before this sequence number are retracted.
    pub watermarks_from: u64,
    /// In a fork, the last of its versions that had come into its parent through a recovery.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forked_from_recovered: Option<Version>,
    /// In a fork, the databases that it descends from, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<Origin>,
    /// The fingerprints of layers that are known to be damaged, and are kept for the versions that can still be read.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged: BTreeSet<u64>,
    #[serde(skip_serializing_if = "Loans::is_empty")]
    pub lent: Loans,
    /// Present while a writer may have an exclusive lock that it can reclaim from the next owner.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lock_generation: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lapses: Option<LapseRecord>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handover: Option<HandoverNote>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backdated: Option<Backdated>,
    /// Oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub misdated: Vec<Misdated>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leaps: Option<Leaps>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub steps: Option<Steps>,
    #[serde(skip_serializing_if = "Disputes::is_unused")]
    pub disputes: Disputes,
    /// No later commit was made before this time, as another machine's clock has confirmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reached: Option<Timestamp>,
    #[serde(skip_serializing_if = "OtherCells::is_empty")]
    pub cells: OtherCells,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mirror: Option<crate::mirror::Mirror>,
    /// After a recovery that has kept a longer window for the sake of older history.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_window: Option<NextWindow>,
}

/// Says that some commits may be younger than collection would take them to be, so that they are kept for longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backdated {
    /// In microseconds, at most.
    pub by: u64,
    /// All of them had been made by then.
    pub until: Timestamp,
}

impl Backdated {
    /// Covers those of `earlier` too, and what is `dated` at one time and may be from as late as `until`.
    pub fn new(earlier: Option<Self>, dated: Timestamp, until: Timestamp) -> Self {
        Self { by: until.0.saturating_sub(dated.0), until }.and(earlier)
    }

    /// Covers the commits of both.
    pub fn and(self, other: Option<Self>) -> Self {
        other.map_or(self, |it| Self { by: it.by.max(self.by), until: it.until.max(self.until) })
    }
}

/// The times of the last few heads that were lent to backups, oldest first. They outlast collection, and a disk that is
/// put back forgets them. So they tell a backup whether its source still has the history that it copied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loans(Vec<Timestamp>);

impl Loans {
    const MOST: usize = 16;

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ends_with(&self, head: Timestamp) -> bool {
        self.0.last() == Some(&head)
    }

    pub fn add(&mut self, head: Timestamp) {
        if !self.ends_with(head) {
            self.0.push(head);
            self.0.drain(..self.0.len().saturating_sub(Self::MOST));
        }
    }

    /// The latest of these and of a source's `heads`.
    pub fn merged(&self, heads: &[Timestamp]) -> Self {
        let mut all = [&self.0, heads].concat();
        all.sort_unstable();
        all.dedup();
        Self(all.split_off(all.len().saturating_sub(Self::MOST)))
    }

    pub fn has(&self, head: Timestamp) -> bool {
        self.0.contains(&head)
    }

    /// The last few up to a commit's time. They leave a mirror room for its own.
    pub fn for_mirror(&self, up_to: Timestamp) -> Vec<Timestamp> {
        let mut heads = Vec::from_iter(self.0.iter().copied().filter(|it| *it <= up_to));
        heads.split_off(heads.len().saturating_sub(Self::MOST / 2))
    }

    /// Whether these lack the last of `earlier`. Later ones may have pushed it out, but then nothing says that it was here.
    pub fn contradict(&self, earlier: &Self) -> bool {
        earlier.0.last().is_some_and(|head| !self.has(*head))
    }
}

/// The window that was last set, and when it takes effect again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NextWindow {
    pub length: Duration,
    pub from: Timestamp,
}

/// When a database was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    /// The time of the drop.
    pub at: Timestamp,
    /// Until when that can be undone. `None` once its data is being deleted.
    pub until: Option<Timestamp>,
}

impl Dropped {
    /// A drop at this time, which can be undone for the length of a window.
    pub fn for_window(at: Timestamp, window: Duration) -> Self {
        Self { at, until: Some(after(at, window)) }
    }
}

/// A stretch of history that is lost. Its versions are never given out again, and its times are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last version before it.
    pub after: Version,
    /// That version is known to have been the newest up to this time.
    pub through: Timestamp,
    /// The first version after it.
    pub resumes: Version,
    /// The time of that version.
    pub resumed: Timestamp,
}

impl Gap {
    pub(crate) fn has_version(&self, version: Version) -> bool {
        self.after < version && version < self.resumes
    }

    /// Whether it ends with a recovery's own commit, which changes nothing. Only that has its time as its version.
    pub(crate) fn is_recovery(&self) -> bool {
        self.resumes.0 == self.resumed.0
    }

    pub(crate) fn has_time(&self, time: Timestamp) -> bool {
        self.through < time && time < self.resumed
    }

    /// The error for asking about `what`, which is in this gap.
    pub(crate) fn refuse(&self, what: &str) -> Error {
        let (through, resumed) = (words::time(self.through), words::time(self.resumed));
        Error::OutOfRange(format!(
            "{what} was lost: the database was recovered up to version {} at {through}, and goes on from \
             version {} at {resumed}",
            self.after, self.resumes
        ))
    }
}

impl Extras {
    /// What a fork at `version` starts with.
    pub fn for_fork(&self, version: Version) -> Self {
        let gaps = self.gaps.iter().copied().filter(|gap| gap.resumes <= version).collect();
        let forked_from_recovered = self.last_recovered().map(|last| last.min(version));
        let (settings, damaged) = (self.settings.clone(), self.damaged.clone());
        let (origins, backdated, misdated) = (self.origins.clone(), self.backdated, self.misdated.clone());
        Self {
            settings,
            gaps,
            forked_from_recovered,
            origins,
            damaged,
            backdated,
            misdated,
            disputes: self.disputes.clone(),
            cells: self.cells.clone(),
            ..Self::default()
        }
    }

    /// Whatever a checkpoint says, the server that adopts it adds a gap after its last version.
    fn last_recovered(&self) -> Option<Version> {
        self.gaps.iter().map(|gap| gap.after).chain(self.forked_from_recovered).max()
    }
}

impl History {
    /// The database's settings.
    pub fn settings(&self) -> Settings {
        self.manifest().extras.settings.clone()
    }

    /// Changes one setting. The previous release cannot read the manifest afterwards.
    pub async fn set_setting(&self, name: &str, value: &str) -> Result<(), Error> {
        self.publish(|manifest| drop(manifest.extras.settings.insert(name.into(), value.into()))).await
    }

    /// Goes back to the window that was last set, once the longer one that a recovery has kept has run out.
    pub(crate) async fn resume_window(&self) -> Result<(), Error> {
        let now = self.times().believed().time();
        let is_due = |it: &NextWindow| it.from <= now;
        if !self.manifest().extras.next_window.as_ref().is_some_and(is_due) {
            return Ok(());
        }
        let is_mirror = self.mirroring().mirrored_through().is_some();
        self.publish(|manifest| {
            if let Some(next) = manifest.extras.next_window.take_if(|it| is_due(it)).filter(|_| !is_mirror) {
                manifest.retention = next.length;
            }
        })
        .await
    }

    /// The generation of exclusive locks that can be reclaimed. The history keeps it, and does not look into it.
    pub fn lock_generation(&self) -> Option<u64> {
        self.manifest().extras.lock_generation
    }

    /// Changes that.
    pub async fn set_lock_generation(&self, generation: Option<u64>) -> Result<(), Error> {
        self.publish(|manifest| manifest.extras.lock_generation = generation).await
    }

    /// The last version that came in through a recovery, as all before it did. This cluster saw none of them made.
    pub fn last_recovered(&self) -> Option<Version> {
        self.manifest().extras.last_recovered()
    }

    /// The stretches of history that were lost, oldest first.
    pub fn gaps(&self) -> Vec<Gap> {
        self.manifest().extras.gaps.clone()
    }
}
