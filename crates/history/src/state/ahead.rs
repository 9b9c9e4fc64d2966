//! Most of the work of appending commits, done while the commit store is still writing them.
//!
//! That work is in the page cache, and choosing how each change is kept. The head, the memtable and the free pages stay as they
//! are until a commit is durable, so nothing can name such a version. The cache does have its pages. But they say when they were
//! written, and a reader takes only those that are no newer than its version. journal/commit-pipeline.md has the measurements.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use pagefold_format::{Page, PageNo, Version};

use super::{revise, unwritten};
use crate::memtable::Memtable;
use crate::revision::Revision;
use crate::{Commit, History, Record, Stored};

/// The memtable, and the commits that are prepared to follow it. All that it tells of those is which pages they have replaced
/// in the cache.
pub(crate) struct GrowingMemtable {
    durable: Memtable,
    /// They follow the head without a gap.
    ahead: VecDeque<Batch>,
}

struct Batch {
    last: Commit,
    /// Each page that it changes, with each version that does, in order.
    changes: Vec<(PageNo, Version)>,
    /// For each commit that is left, in the order of its pages, and what they replace.
    revisions: VecDeque<Vec<(Revision, Option<Stored>)>>,
}

impl History {
    /// Readies the next records for [`append_all`](Self::append_all), which must follow unless the history is closed. They are
    /// not yet durable, and no reader can tell. It does nothing unless all that came before them are prepared or appended.
    ///
    /// Only the thread that appends may call it.
    pub fn prepare(&self, records: &[Record], images: &[Vec<(PageNo, Page)>]) {
        let state = self.versions.state.read();
        let mut last = state.memtable.ahead.back().map_or(state.head, |batch| batch.last);
        drop(state);
        let mut changes = Vec::new();
        let mut count = 0;
        for record in records {
            if !is_plain(record, &last) {
                break;
            }
            changes.extend(record.changes.iter().map(|(page, _)| (*page, record.commit.version)));
            (last, count) = (record.commit, count + 1);
        }
        if count == 0 {
            return;
        }
        changes.sort_unstable();
        // From here on, no reader caches an older content of these pages as their newest.
        let mut state = self.versions.state.write();
        state.memtable.ahead.push_back(Batch { last, changes, revisions: VecDeque::new() });
        let cache = (&self.archive.pages, state.cache_generation);
        drop(state);

        let revisions_of = |(record, images): (&Record, &Vec<(PageNo, Page)>)| {
            let (mut changes, mut images) = (Vec::from_iter(&record.changes), Vec::from_iter(images));
            changes.sort_unstable_by_key(|(page, _)| *page);
            images.sort_unstable_by_key(|(page, _)| *page);
            let each = changes.into_iter().map(|(page, change)| {
                let image = images.binary_search_by_key(page, |(page, _)| *page).ok().map(|at| &images[at].1);
                revise(*page, record.commit.version, change.clone(), image, cache, true)
            });
            each.collect()
        };
        let revisions = records.iter().zip(images).take(count).map(revisions_of).collect();
        self.versions.state.write().memtable.ahead.back_mut().expect("it was just added").revisions =
            revisions;
    }
}

/// Whether a record follows a commit, and names every page that it changes.
fn is_plain(Record { commit, changes, staged, .. }: &Record, before: &Commit) -> bool {
    commit.version == before.version.next()
        && staged.is_none()
        && commit.shape.page_size == before.shape.page_size
        && commit.shape.page_count >= before.shape.page_count
        && (commit.shape.page_count == before.shape.page_count
            || unwritten(before.shape.page_count, commit.shape, changes, None).is_empty())
}

impl Deref for GrowingMemtable {
    type Target = Memtable;

    fn deref(&self) -> &Memtable {
        &self.durable
    }
}

impl DerefMut for GrowingMemtable {
    fn deref_mut(&mut self) -> &mut Memtable {
        &mut self.durable
    }
}

impl GrowingMemtable {
    pub fn after(start: Version) -> Self {
        Self { durable: Memtable::after(start), ahead: VecDeque::new() }
    }

    /// The revisions of the commit after the head, if that was prepared.
    pub(super) fn take_prepared(&mut self) -> Option<Vec<(Revision, Option<Stored>)>> {
        let batch = self.ahead.front_mut()?;
        let revisions = batch.revisions.pop_front().expect("a batch is prepared before it is appended");
        if batch.revisions.is_empty() {
            self.ahead.pop_front();
        }
        Some(revisions)
    }

    /// The first version after `version` whose content of a page has replaced the one before in the cache, if that is in the
    /// memtable or prepared.
    pub fn next_change(&self, page: PageNo, version: Version) -> Option<Version> {
        let prepared = |Batch { changes, .. }: &Batch| {
            let next = changes.get(changes.partition_point(|change| *change <= (page, version)))?;
            (next.0 == page).then_some(next.1)
        };
        self.durable.next_change(page, version).or_else(|| self.ahead.iter().find_map(prepared))
    }
}
