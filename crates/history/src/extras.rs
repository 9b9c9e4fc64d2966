//! The part of a manifest that can grow. It is stored as JSON, so a field with a default can be added.
//!
//! No copy may lose a field unawares. So each kind of copy names them all, and a program refuses one that it does not know.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp, Version, words};
use serde::{Deserialize, Serialize};

use crate::cells::OtherCells;
use crate::clock::{TOLERANCE, after};
use crate::handover::HandoverNote;
use crate::leaps::Leaps;
use crate::lived::{Lived, Runtime};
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
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lived: Option<Lived>,
    /// The cluster's runtime at the drop, or later.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dropped_at: Option<Runtime>,
}

/// The fields that a program of protocol version 7 keeps.
const FIELDS_OF_VERSION_7: &str = "settings hold dropped ancestors gaps watermarks_from forked_from_recovered origins damaged \
    lent lock_generation lapses handover backdated misdated leaps steps disputes reached cells mirror next_window";

/// What a manifest is copied for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyKind {
    /// The same database, for the pack store or a backup.
    Checkpoint,
    /// The same database under a new id, perhaps in another cluster.
    Recovery,
    /// Its copy in another region, from a version on.
    Mirror(Version),
    /// A database of its own, from a version on.
    Fork(Version),
}

/// See [`Extras::rules`].
pub(crate) struct Rules<'a> {
    pub settings: &'a Settings,
    pub hold: Option<Timestamp>,
    pub misdated: &'a [Misdated],
    pub steps: Option<&'a Steps>,
    pub disputes: &'a Disputes,
}

pub(crate) fn unknown_field(which: &str) -> Error {
    Error::Invalid(format!("a manifest has a field ({which}) that this release does not know: upgrade it"))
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
    /// The same for a cluster whose tally says `now` while the database's count says `counted`. It has up to `longest` left.
    pub(crate) fn by_tally(self, counted: Timestamp, now: Timestamp, longest: Duration) -> Self {
        let left = |until: Timestamp| Duration::from_micros(until.0.saturating_sub(counted.0)).min(longest);
        let moved =
            self.until.filter(|_| now > after(counted, TOLERANCE)).map(|until| after(now, left(until)));
        Self { until: self.until.max(moved), ..self }
    }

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
    pub fn decode(json: &str) -> Result<Self, Error> {
        let (mut unknown, mut reader) = (None, serde_json::Deserializer::from_str(json));
        let extras = serde_ignored::deserialize(&mut reader, |field| unknown = Some(field.to_string()));
        let extras = extras.and_then(|it| reader.end().map(|()| it));
        let extras = extras.map_err(|_| Error::Damaged("a manifest is unreadable".into()))?;
        unknown.map_or(Ok(extras), |field| Err(unknown_field(&field)))
    }

    pub fn are_of_version_7(&self) -> bool {
        let fields = serde_json::to_value(self).expect("our own types can be encoded");
        let mut names = fields.as_object().into_iter().flat_map(|it| it.keys());
        names.all(|name| FIELDS_OF_VERSION_7.split(' ').any(|it| it == name))
    }

    /// What a copy starts with.
    pub fn copied(&self, kind: CopyKind) -> Self {
        fn kept<T: Clone + Default>(field: &T, is_kept: bool) -> T {
            if is_kept { field.clone() } else { T::default() }
        }
        let start = match kind {
            CopyKind::Checkpoint | CopyKind::Recovery => None,
            CopyKind::Mirror(version) | CopyKind::Fork(version) => Some(version),
        };
        let (is_same, is_fork) = (start.is_none(), matches!(kind, CopyKind::Fork(_)));
        Self {
            settings: self.settings.clone(),
            hold: kept(&self.hold, !is_fork),
            dropped: kept(&self.dropped, !is_fork),
            ancestors: kept(&self.ancestors, is_same),
            gaps: self.gaps.iter().copied().filter(|gap| start.is_none_or(|it| gap.resumes <= it)).collect(),
            watermarks_from: kept(&self.watermarks_from, is_same),
            forked_from_recovered: start.map_or(self.forked_from_recovered, |start| {
                self.last_recovered().map(|last| last.min(start))
            }),
            origins: self.origins.clone(),
            damaged: self.damaged.clone(),
            lent: kept(&self.lent, is_same),
            lock_generation: kept(&self.lock_generation, is_same),
            lapses: kept(&self.lapses, is_same),
            handover: kept(&self.handover, is_same),
            backdated: self.backdated,
            misdated: self.misdated.clone(),
            leaps: kept(&self.leaps, is_same),
            steps: kept(&self.steps, is_same),
            disputes: self.disputes.clone(),
            reached: kept(&self.reached, is_same),
            cells: kept(&self.cells, is_fork || kind == CopyKind::Checkpoint),
            mirror: kept(&self.mirror, kind == CopyKind::Checkpoint),
            next_window: kept(&self.next_window, is_same),
            // These go by the runtime of one cluster.
            lived: None,
            dropped_at: None,
        }
    }

    /// What a copy that exists already takes from its original.
    pub fn rules(&self) -> Rules<'_> {
        let Self {
            settings,
            hold,
            misdated,
            steps,
            disputes,
            // These reach it in other ways: with the drop, the loans, the window and the count.
            dropped: _,
            lent: _,
            next_window: _,
            backdated: _,
            lived: _,
            // These are of commits and layers, which it has or lacks.
            ancestors: _,
            gaps: _,
            forked_from_recovered: _,
            origins: _,
            damaged: _,
            // These are of the original's owners and its cluster.
            watermarks_from: _,
            lock_generation: _,
            lapses: _,
            handover: _,
            leaps: _,
            reached: _,
            cells: _,
            mirror: _,
            dropped_at: _,
        } = self;
        Rules { settings, hold: *hold, misdated, steps: steps.as_ref(), disputes }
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
