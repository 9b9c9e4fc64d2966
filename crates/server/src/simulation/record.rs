//! What the simulated clients were told, and the promises that it is held against.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::{CommitId, Epoch, PageNo, Timestamp, Version};

use super::client::EXACT_IDS;
use super::{DATABASES, RETENTION};

/// What a page held: the id of the commit that wrote it.
pub type Read = (PageNo, CommitId);

/// A table, and the rowid that a writer has taken there.
pub type NewRow = (PageNo, i64);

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
    /// How often each of the rarer things has happened.
    pub events: BTreeMap<&'static str, u64>,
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
    /// When each snapshot of the present was asked for, and the version that it gave.
    pub begins: Vec<(Duration, Version)>,
    /// The newest of those.
    pub shown: Version,
    pub holds: Vec<Hold>,
    /// The first and the last id of each loose allocation, and who issued it.
    pub loose_ids: Vec<(Epoch, i64, i64)>,
    /// The rows that the tables of ids have in the end, apart from their first, and who wrote each.
    pub inserted: BTreeMap<NewRow, CommitId>,
    pub head: Version,
    pub epochs: u64,
}

#[derive(PartialEq)]
pub struct Saved {
    pub id: CommitId,
    /// By the true clock.
    pub sent: Duration,
    pub expiry: Duration,
    pub answered: Duration,
    pub time: Timestamp,
    pub reads: Vec<Read>,
    pub writes: Vec<PageNo>,
    pub new_row: Option<NewRow>,
}

/// An owner's word that nobody else changes something after a version.
#[derive(PartialEq)]
pub struct Hold {
    pub client: usize,
    pub version: Version,
    /// `None` for the whole database.
    pub pages: Option<Vec<PageNo>>,
    /// By the true clock: when its holder let go, or could no longer be sure of it.
    pub until: Duration,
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
        for (version, saved) in &self.saved {
            let misses_it =
                |(sent, snapshot): &(Duration, Version)| *sent > saved.expiry && snapshot < version;
            assert!(
                !self.begins.iter().any(misses_it),
                "exactly once: version {version} took effect after it had expired"
            );
        }
        self.check_holds();
        self.check_ids();
    }

    fn check_holds(&self) {
        for hold in &self.holds {
            for (version, saved) in self.saved.range(hold.version.next()..) {
                let is_covered = hold
                    .pages
                    .as_ref()
                    .is_none_or(|held| held.iter().any(|page| saved.writes.contains(page)));
                assert!(
                    !is_covered || saved.answered >= hold.until,
                    "exclusion: version {version} was saved under another's lock"
                );
            }
        }
    }

    fn check_ids(&self) {
        let taken = self.saved.values().filter_map(|saved| Some((saved.new_row?, saved.id)));
        for (row, id) in taken.clone() {
            assert_eq!(self.inserted.get(&row), Some(&id), "unique ids: {row:?} is not its writer's");
        }
        for (row, id) in &self.inserted {
            let is_claimed = taken.clone().any(|own| own == (*row, *id)) || self.unknown.contains(id);
            assert!(is_claimed, "all or nothing: {row:?} is of a commit that was not saved");
        }
        let is_exact = |(table, _): &NewRow| *table == EXACT_IDS;
        assert!(
            taken.map(|(row, _)| row).filter(is_exact).is_sorted(),
            "exact ids: they are not in the order of their commits"
        );
        let exact = self.inserted.keys().copied().filter(is_exact);
        assert!(exact.zip(2..).all(|((_, rowid), next)| rowid == next), "exact ids: there is a gap");
        let mut issued = self.loose_ids.clone();
        issued.sort();
        for [(epoch, _, last), (next_epoch, next, _)] in issued.array_windows() {
            assert!(epoch != next_epoch || last < next, "unique ids: an owner has issued {next} twice");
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
    events: BTreeMap<&'static str, u64>,
}

impl Totals {
    pub fn add(&mut self, record: &Record) {
        self.faults += record.faults;
        self.promotions += record.promotions;
        self.row_commits += record.row_commits;
        self.resolved += record.resolved;
        record.events.iter().for_each(|(event, count)| *self.events.entry(event).or_default() += count);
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
