//! What has been seen of each table and index.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::tree::ColumnSet;
use pagefold_protocol::transaction::TreeReport;

use super::frequency::Frequency;
use super::tuning::CONTENTION_MEMORY;
use super::tuning::page_locks::{WRITTEN_MEMORY, WRITTEN_SHARE};
use super::tuning::rows::{CONFLICTS_IN_LINE, COSTLY_READS, UPGRADES};

const MOST_TREES: usize = 4096;
const MOST_WHILE_IDLE: usize = 200;
/// Each commit goes through all of these, and each writer is told of them.
const MOST_BLAMED: usize = 64;

/// Trees, by their roots.
#[derive(Default)]
pub struct Trees {
    seen: HashMap<PageNo, Seen>,
    /// Those whose rows have lately cost attempts.
    blamed: HashMap<PageNo, Frequency>,
}

struct Seen {
    written_share: f32,
    /// When a commit last changed its rows, and which columns have been changed since the last long pause in that.
    changed: Option<(Instant, ColumnSet)>,
    /// How often a request for one of its locks meets a writer that is in the same line for ids.
    conflicts_in_line: Frequency,
    /// How often a shared lock on its rows is followed by a write.
    upgrades: Frequency,
    /// The interior page whose last leaf a writer has wanted most recently. It is only for the report.
    above_end: Option<PageNo>,
    report: TreeReport,
}

impl Trees {
    /// Whether a writer that reads one of the tree's leaves may well write it. If not, it can share the leaf.
    pub fn is_written(&self, root: PageNo) -> bool {
        self.seen.get(&root).is_none_or(|seen| seen.written_share > WRITTEN_SHARE)
    }

    pub fn lately_changed(&self, root: PageNo, now: Instant) -> ColumnSet {
        let changed = self.seen.get(&root).and_then(|seen| seen.changed);
        changed
            .filter(|(then, _)| now < *then + CONTENTION_MEMORY)
            .map_or(ColumnSet::NONE, |(_, columns)| columns)
    }

    pub fn changed(&mut self, root: PageNo, columns: ColumnSet, now: Instant) {
        let columns = columns | self.lately_changed(root, now);
        self.update(root, |seen| seen.changed = Some((now, columns)));
    }

    /// Notes that a writer has lost on a page, which says something of rows if that is the root of a tree that has them.
    pub fn cost_an_attempt(&mut self, page: PageNo, now: Instant) {
        let has_room = self.blamed.len() < MOST_BLAMED || self.blamed.contains_key(&page);
        if has_room && self.lately_changed(page, now) != ColumnSet::NONE {
            self.blamed.entry(page).or_default().note_event(COSTLY_READS);
        }
    }

    /// Notes a commit to any of them.
    pub fn committed(&mut self) {
        self.blamed.values_mut().for_each(Frequency::note_occasion);
        self.blamed.retain(|_, losses| !losses.is_forgotten());
    }

    /// Those in which every writer should lock what it reads, and not learn that by losing.
    pub fn with_costly_reads(&self) -> impl Iterator<Item = PageNo> {
        self.blamed.iter().filter(|(_, losses)| losses.exceeds(COSTLY_READS)).map(|(root, _)| *root)
    }

    pub fn has_costly_reads(&self, root: PageNo) -> bool {
        self.blamed.get(&root).is_some_and(|losses| losses.exceeds(COSTLY_READS))
    }

    /// Notes a request for a shared lock, and says whether a write is likely to follow it.
    pub fn note_shared_lock(&mut self, root: PageNo) -> bool {
        self.seen.get_mut(&root).is_some_and(|seen| {
            seen.upgrades.note_occasion();
            seen.upgrades.exceeds(UPGRADES)
        })
    }

    pub fn note_upgrade(&mut self, root: PageNo) {
        self.update(root, |seen| seen.upgrades.note_event(UPGRADES));
    }

    /// Notes that the holder of a rowid allocation has asked for a lock, and whether it met another in the same line.
    pub fn locked_in_line(&mut self, root: PageNo, has_met_another: bool) {
        self.update(root, |seen| match has_met_another {
            true => seen.conflicts_in_line.note_event(CONFLICTS_IN_LINE),
            false => seen.conflicts_in_line.note_occasion(),
        });
    }

    /// Whether its locks should be granted in the order of the writers' ids.
    pub fn is_locked_in_order(&self, root: PageNo) -> bool {
        self.seen.get(&root).is_some_and(|seen| seen.conflicts_in_line.exceeds(CONFLICTS_IN_LINE))
    }

    pub fn locked(&mut self, root: PageNo, was_written: bool) {
        self.update(root, |seen| {
            seen.written_share += (f32::from(was_written) - seen.written_share) / WRITTEN_MEMORY
        });
    }

    pub fn note_end(&mut self, root: PageNo, parent: PageNo) {
        self.update(root, |seen| seen.above_end = Some(parent));
    }

    /// Whether those who wait for an interior page probably want to append.
    pub fn is_above_end(&self, root: PageNo, page: PageNo) -> bool {
        self.seen.get(&root).is_some_and(|seen| seen.above_end == Some(page))
    }

    pub fn waited(&mut self, root: PageNo, time: Duration, is_to_append: bool) {
        self.update(root, |Seen { report, .. }| {
            report.waits += 1;
            report.waits_to_append += u64::from(is_to_append);
            report.waited += time;
        });
    }

    pub fn lost(&mut self, root: PageNo) {
        self.update(root, |seen| seen.report.conflicts += 1);
    }

    /// Forgets all but those that have cost their writers most.
    pub fn shrink(&mut self) {
        let mut seen: Vec<_> = std::mem::take(&mut self.seen).into_iter().collect();
        seen.sort_unstable_by_key(|(root, Seen { report, .. })| {
            (Reverse(report.waits + report.conflicts), *root)
        });
        seen.truncate(MOST_WHILE_IDLE);
        self.seen.extend(seen);
    }

    pub fn bytes(&self) -> usize {
        self.seen.capacity() * size_of::<(PageNo, Seen)>()
    }

    pub fn report(&self) -> Vec<TreeReport> {
        self.seen
            .values()
            .map(|seen| seen.report)
            .filter(|report| report.waits + report.conflicts > 0)
            .collect()
    }

    fn update(&mut self, root: PageNo, change: impl FnOnce(&mut Seen)) {
        if self.seen.len() < MOST_TREES || self.seen.contains_key(&root) {
            let report =
                TreeReport { root, waits: 0, waits_to_append: 0, waited: Duration::ZERO, conflicts: 0 };
            change(self.seen.entry(root).or_insert(Seen {
                written_share: 0.5,
                changed: None,
                conflicts_in_line: Frequency::default(),
                upgrades: Frequency::default(),
                above_end: None,
                report,
            }));
        }
    }
}
