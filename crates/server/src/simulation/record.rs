//! What the simulated clients were told, and the promises that it is held against.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::{CommitId, PageNo, Timestamp, Version};

use super::{DATABASES, RETENTION};

/// What a page held: the id of the commit that wrote it.
pub type Read = (PageNo, CommitId);

#[derive(Default, PartialEq)]
pub struct Record {
    pub databases: [Database; DATABASES],
    pub faults: u64,
    /// Commits whose answer was lost, and then found out.
    pub resolved: u64,
    /// Commits that were saved as rows.
    pub row_commits: u64,
    /// Takeovers by a standby.
    pub promotions: u64,
}

#[derive(Default, PartialEq)]
pub struct Database {
    saved: BTreeMap<Version, Saved>,
    /// Commits whose snapshot was collected before their fate could be asked for.
    pub unknown: Vec<CommitId>,
    /// Every read, of aborted transactions too, with its snapshot.
    pub reads: Vec<(Version, Read)>,
    /// Each time that was opened, and the version that it gave.
    pub times: Vec<(Timestamp, Version)>,
    /// Each snapshot that was found to have been collected, and when.
    pub expired: Vec<(Version, Duration)>,
    pub head: Version,
    pub epochs: u64,
}

#[derive(PartialEq)]
pub struct Saved {
    pub id: CommitId,
    /// By the true clock.
    pub sent: Duration,
    pub time: Timestamp,
    pub reads: Vec<Read>,
    pub writes: Vec<PageNo>,
}

impl Record {
    pub fn check(&self) {
        self.databases.iter().for_each(Database::check);
    }
}

impl Database {
    /// The newest version that has been acknowledged to anyone.
    pub fn acknowledged(&self) -> Version {
        self.saved.keys().next_back().copied().unwrap_or_default()
    }

    pub fn save(&mut self, version: Version, saved: Saved) {
        assert!(self.saved.insert(version, saved).is_none(), "no forks: two commits got version {version}");
    }

    fn check(&self) {
        assert!(self.head >= self.acknowledged(), "durable: the last commits are gone");
        let unclaimed = self.head.0 as usize - self.saved.len();
        assert!(unclaimed <= self.unknown.len(), "exactly once: a commit was saved that was said not to be");
        assert!(self.saved.values().is_sorted_by(|a, b| a.time < b.time), "exact history: time went back");
        for (snapshot, read) in &self.reads {
            assert!(self.is_right(*read, *snapshot), "one version: a wrong read at {snapshot}");
        }
        for (version, saved) in &self.saved {
            let right = |read: &Read| self.is_right(*read, Version(version.0 - 1));
            assert!(saved.reads.iter().all(right), "serializable: version {version} rests on a stale read");
        }
        for (snapshot, when) in &self.expired {
            let is_old = match self.saved.get(&snapshot.next()) {
                Some(successor) => successor.sent + RETENTION <= *when,
                None => *snapshot < self.head,
            };
            assert!(is_old, "exact history: version {snapshot} was collected inside the window");
        }
        for (time, answer) in &self.times {
            let agrees = |(version, saved): (&Version, &Saved)| (version <= answer) == (saved.time <= *time);
            assert!(
                self.saved.iter().all(agrees),
                "exact history: {answer} is not the last commit by {time}"
            );
        }
    }

    /// Whether a page can have held this at a version.
    fn is_right(&self, (page, writer): Read, version: Version) -> bool {
        let mut earlier = self.saved.range(..=version).rev();
        let (written, last) =
            earlier.find(|(_, saved)| saved.writes.contains(&page)).expect("version 1 wrote it");
        let has_gap = || self.saved.range(*written..=version).count() as u64 <= version.0 - written.0;
        last.id == writer || (self.unknown.contains(&writer) && has_gap())
    }
}

/// How much a run of many seeds has covered.
#[derive(Debug, Default)]
pub struct Totals {
    faults: u64,
    takeovers: u64,
    promotions: u64,
    commits: u64,
    row_commits: u64,
    resolved: u64,
    unknown: usize,
    reads: usize,
    expired: usize,
    times: usize,
}

impl Totals {
    pub fn add(&mut self, record: &Record) {
        self.faults += record.faults;
        self.promotions += record.promotions;
        self.row_commits += record.row_commits;
        self.resolved += record.resolved;
        for database in &record.databases {
            self.takeovers += database.epochs - 1;
            self.commits += database.head.0;
            self.unknown += database.unknown.len();
            self.reads += database.reads.len();
            self.expired += database.expired.len();
            self.times += database.times.len();
        }
    }
}
