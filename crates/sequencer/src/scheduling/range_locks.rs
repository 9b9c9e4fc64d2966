//! Advisory locks on ranges of keys: who holds them, and who has been waiting long enough not to be passed.
//!
//! A client chooses its keys, and so how long they take to compare. Each pass over the locks therefore has a work budget,
//! and once that has run out, it finds no obstacle and records no lock. Validation still finds any conflict.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::tree::WorkBudget;
use pagefold_protocol::rows::LockMode;

use pagefold_validator::{RangeLock, WriterId};

/// Beyond these, a lock is granted without being recorded. A client chooses them all.
const MOST_IN_A_TREE: usize = 4096;
const MOST_BYTES: usize = 8 << 20;
const MOST_TREES_OF_A_WRITER: usize = 256;

/// All of a database's range locks, by their trees' roots.
///
/// A tree has about one for each writer, and nearly all of them can be told from a new one by their ranks, so a
/// pass over a flat list is as quick as a search of an interval tree would be.
#[derive(Default)]
pub struct RangeLocks {
    trees: HashMap<PageNo, Vec<Entry>>,
    /// The trees in which each writer has an entry.
    writers: HashMap<WriterId, Vec<PageNo>>,
    /// The memory that the entries take.
    bytes: usize,
    /// When the last writer began to wait.
    last_queued: Option<Instant>,
}

struct Entry {
    ranks: [u64; 2],
    writer: WriterId,
    /// Since when it has been waiting, unless it has been granted.
    waiting: Option<Instant>,
    lock: Box<RangeLock>,
}

fn bytes_of(lock: &RangeLock) -> usize {
    size_of::<Entry>() + size_of::<RangeLock>() + lock.range.low.weight() + lock.range.high.weight()
}

impl Entry {
    fn is_near(&self, lock: &RangeLock) -> bool {
        self.ranks[0] <= lock.ranks[1] && lock.ranks[0] <= self.ranks[1]
    }

    fn excludes(&self, lock: &RangeLock, work_budget: &mut WorkBudget) -> bool {
        self.is_near(lock)
            && self.lock.mode.max(lock.mode) > LockMode::Shared
            && self.lock.shares_columns(lock)
            && work_budget.overlap(&lock.tree.order, &self.lock.range, &lock.range) == Ok(true)
    }
}

impl RangeLocks {
    /// Another writer that stands in the way of one of some locks, and the root of the tree where it does.
    ///
    /// That is one who holds a lock, or who has been waiting for one since before `seniority`.
    pub fn obstacle(
        &self,
        writer: WriterId,
        locks: &[RangeLock],
        seniority: Option<Instant>,
        counts: impl Fn(WriterId) -> bool,
    ) -> Option<(WriterId, PageNo)> {
        let mut work_budget = WorkBudget::RANGES;
        locks.iter().find_map(|lock| {
            if work_budget.left() == 0 {
                return None;
            }
            let stands = |entry: &&Entry| {
                entry.writer != writer
                    && entry.excludes(lock, &mut work_budget)
                    && entry.waiting.is_none_or(|since| seniority.is_some_and(|before| since < before))
                    && counts(entry.writer)
            };
            // Of those who wait, the last is the one to queue behind, so that each release wakes one and not all.
            let last =
                self.trees.get(&lock.root())?.iter().filter(stands).max_by_key(|entry| entry.waiting)?;
            Some((last.writer, lock.root()))
        })
    }

    /// A time for a writer that begins to wait now, which is later than that of all who wait already.
    pub fn next_in_order(&self, now: Instant) -> Instant {
        self.last_queued.map_or(now, |last| now.max(last + Duration::from_nanos(1)))
    }

    /// The trees in which a writer has a lock, or waits for one.
    pub fn trees_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        self.writers.get(&writer).into_iter().flatten().copied()
    }

    /// Records that a writer waits for some locks.
    pub fn queue(&mut self, writer: WriterId, locks: &[RangeLock], since: Instant) {
        self.last_queued = Some(since);
        self.add_all(writer, locks, Some(since));
    }

    /// Gives a writer the locks that it has been waiting for.
    pub fn promote(&mut self, writer: WriterId) {
        for root in self.writers.get(&writer).into_iter().flatten() {
            let own = self.trees.get_mut(root).into_iter().flatten().filter(|entry| entry.writer == writer);
            own.for_each(|entry| entry.waiting = None);
        }
    }

    /// Gives a writer some locks, whoever else has them.
    pub fn grant(&mut self, writer: WriterId, locks: &[RangeLock]) {
        self.add_all(writer, locks, None);
    }

    pub fn holders(&self) -> impl ExactSizeIterator<Item = WriterId> {
        self.writers.keys().copied()
    }

    pub fn release(&mut self, writer: WriterId) {
        for root in self.writers.remove(&writer).unwrap_or_default() {
            let Some(entries) = self.trees.get_mut(&root) else { continue };
            let own = entries.extract_if(.., |entry| entry.writer == writer);
            self.bytes -= own.map(|entry| bytes_of(&entry.lock)).sum::<usize>();
            if entries.is_empty() {
                self.trees.remove(&root);
            }
        }
    }

    fn add_all(&mut self, writer: WriterId, locks: &[RangeLock], waiting: Option<Instant>) {
        let mut work_budget = WorkBudget::RANGES;
        locks.iter().for_each(|lock| self.add(writer, lock, waiting, &mut work_budget));
    }

    fn add(
        &mut self,
        writer: WriterId,
        lock: &RangeLock,
        waiting: Option<Instant>,
        work_budget: &mut WorkBudget,
    ) {
        let has_many = self.writers.get(&writer).is_some_and(|roots| roots.len() >= MOST_TREES_OF_A_WRITER);
        if self.bytes >= MOST_BYTES || has_many || work_budget.left() == 0 {
            return;
        }
        let entries = self.trees.entry(lock.root()).or_default();
        let is_held = |entry: &Entry| {
            entry.writer == writer
                && entry.is_near(lock)
                && (entry.lock.mode > LockMode::Shared || lock.mode == LockMode::Shared)
                && entry.lock.columns.includes(lock.columns)
                && work_budget.covers(&lock.tree.order, &entry.lock.range, &lock.range) == Ok(true)
        };
        if entries.len() < MOST_IN_A_TREE && !entries.iter().any(is_held) {
            self.bytes += bytes_of(lock);
            entries.push(Entry { ranks: lock.ranks, writer, waiting, lock: Box::new(lock.clone()) });
            let roots = self.writers.entry(writer).or_default();
            if !roots.contains(&lock.root()) {
                roots.push(lock.root());
            }
        }
    }
}
