//! What has been seen of each table and index.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_protocol::transaction::TreeReport;

use super::tuning::CONTENTION_MEMORY;
use super::tuning::page_locks::{WRITTEN_MEMORY, WRITTEN_SHARE};

const MOST_TREES: usize = 4096;

/// Trees, by their roots.
#[derive(Default)]
pub struct Trees(HashMap<PageNo, Seen>);

struct Seen {
    written_share: f32,
    /// When a commit last changed its rows.
    changed: Option<Instant>,
    report: TreeReport,
}

impl Trees {
    /// Whether a writer that reads one of the tree's leaves may well write it. If not, it can share the leaf.
    pub fn is_written(&self, root: PageNo) -> bool {
        self.0.get(&root).is_none_or(|seen| seen.written_share > WRITTEN_SHARE)
    }

    pub fn has_lately_changed(&self, root: PageNo, now: Instant) -> bool {
        self.0.get(&root).and_then(|seen| seen.changed).is_some_and(|then| now < then + CONTENTION_MEMORY)
    }

    pub fn changed(&mut self, root: PageNo, now: Instant) {
        self.update(root, |seen| seen.changed = Some(now));
    }

    pub fn locked(&mut self, root: PageNo, was_written: bool) {
        self.update(root, |seen| {
            seen.written_share += (f32::from(was_written) - seen.written_share) / WRITTEN_MEMORY
        });
    }

    pub fn waited(&mut self, root: PageNo, time: Duration, at_escalated_lock: bool) {
        self.update(root, |Seen { report, .. }| {
            report.waits += 1;
            report.waits_to_append += u64::from(at_escalated_lock);
            report.waited += time;
        });
    }

    pub fn lost(&mut self, root: PageNo) {
        self.update(root, |seen| seen.report.conflicts += 1);
    }

    pub fn report(&self) -> Vec<TreeReport> {
        self.0.values().map(|seen| seen.report).filter(|report| report.waits + report.conflicts > 0).collect()
    }

    fn update(&mut self, root: PageNo, change: impl FnOnce(&mut Seen)) {
        if self.0.len() < MOST_TREES || self.0.contains_key(&root) {
            let report =
                TreeReport { root, waits: 0, waits_to_append: 0, waited: Duration::ZERO, conflicts: 0 };
            change(self.0.entry(root).or_insert(Seen { written_share: 0.5, changed: None, report }));
        }
    }
}
