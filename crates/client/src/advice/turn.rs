//! Taking turns with other writers. Nothing here affects what may commit.
//!
//! A concurrent writer *locks* a page before it reads it. The owner makes it wait for those ahead of it,
//! and then moves its snapshot forward, if nothing that it has read has changed. If something has, the
//! transaction has lost, but reads on from the snapshot that it had and fails only at its commit: SQLite can't
//! cleanly undo a statement that gets a busy error from a read.

use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{Page, PageNo, Version};
use pagefold_protocol::protection::TreeSet;
use pagefold_protocol::transaction::{LockHints, RENEW_AFTER, Request, WriterHints};
use pagefold_transaction::FileState;

use crate::write_predictor::Caution;

/// A writer that has read or written this many pages has too much to lose.
const LARGE: usize = 1024;

/// What a transaction that has much to lose has asked for.
#[derive(Default)]
pub struct Protection {
    /// The trees that a change of the schema has named as it started.
    pub foreseen: TreeSet,
    /// The trees that it has.
    pub trees: TreeSet,
    /// When it first got them.
    pub since: Option<Instant>,
    /// When it last asked for them.
    pub asked: Option<Instant>,
    /// Whether it should ask again now, as one that may still be alone does once it is large.
    pub is_due: bool,
    /// Whether it has had to take the whole database instead.
    pub is_whole: bool,
    /// The statement for which it asks before it is known to be large.
    pub suspect: Option<u64>,
    /// One for which it does not, since that was small and quick when it last ran.
    pub trusted: Option<u64>,
    /// Whether the application has said that it will not use the tables that it goes on to index.
    pub may_spare: bool,
    /// Whether it does not all the same, since one of its indexes could not catch up in the last attempt.
    pub keeps_tables: bool,
    /// The fingerprints of the statements that have left the tables of their indexes to others.
    pub sparing: Vec<u64>,
    /// Whether others have taken the pages that were set aside for it.
    pub has_lost_places: bool,
}

/// Where a transaction stands with the owner's scheduler.
#[derive(Default)]
pub struct Turn {
    /// When the owner last heard from it, if the owner counts it as a writer.
    heard: Option<Instant>,
    /// When it got the database to itself, if it began so.
    alone_since: Option<Instant>,
    losses: u8,
    /// Present for as long as it should lock pages.
    lock_hints: Option<LockHints>,
    class: Option<PageNo>,
    /// Pages that came with one that it locked.
    handed: Vec<PageNo>,
    /// How many pages it has read or written.
    touched: usize,
    /// Whether it has asked that nobody else commit before it.
    pub is_alone: bool,
    pub protection: Protection,
    /// Whether it locks nothing until it writes.
    is_tentative: bool,
    /// Where it does all the same.
    pub caution: Caution,
    /// The tree in which it lost.
    blamed: Option<PageNo>,
    /// Whether it has stood long in a line for rows or ids, until its busy timeout ran out.
    pub has_waited_in_vain: bool,
    pub is_large: bool,
    pub is_committing: bool,
}

impl Turn {
    pub fn new(writer_hints: Option<WriterHints>, lock_hints: Option<LockHints>) -> Self {
        let WriterHints { losses, alone, tentative } = writer_hints.unwrap_or_default();
        Self {
            heard: writer_hints.filter(|_| !tentative).map(|_| Instant::now()),
            alone_since: alone.then(Instant::now),
            is_tentative: tentative,
            losses,
            lock_hints,
            is_alone: alone,
            ..Self::default()
        }
    }

    pub fn touched(&self) -> usize {
        self.touched
    }

    pub fn has_done_much(&self) -> bool {
        self.touched >= LARGE
    }

    pub fn losses(&self) -> u8 {
        self.losses
    }

    /// The version after which a leaf counts as lately written, while there are other writers.
    pub fn recent(&self) -> Option<Version> {
        self.lock_hints.as_ref().map(|lock_hints| lock_hints.recent)
    }

    /// From now on the owner counts it as a writer.
    pub fn note_request(&mut self) {
        self.heard.get_or_insert_with(Instant::now);
    }

    /// Whether the owner has asked writers to lock what they read in a tree.
    pub fn is_crowded(&self, root: PageNo, is_writing: bool) -> bool {
        (self.is_writer(is_writing) || self.caution.with_rows) && self.is_listed_as_crowded(root)
    }

    fn is_listed_as_crowded(&self, root: PageNo) -> bool {
        self.lock_hints.as_ref().is_some_and(|lock_hints| lock_hints.crowded.contains(&root))
    }

    /// Whether the next change of the schema is near, and the owner would not know to wait for this transaction.
    pub fn is_exposed_to_schema_change(&self) -> bool {
        self.is_tentative && self.caution.with_pages && self.is_listed_as_crowded(PageNo::FIRST)
    }

    /// Whether its view was made to fit later snapshots, and still may.
    pub fn can_move(&self) -> bool {
        self.lock_hints.is_some()
    }

    /// From now on it locks no page, and its snapshot stays.
    pub fn stay(&mut self) {
        self.lock_hints = None;
    }

    /// The interior pages that it should lock before reading them.
    pub fn escalated(&self) -> &[PageNo] {
        self.lock_hints.as_ref().map_or(&[], |lock_hints| &lock_hints.escalated_locks)
    }

    /// Whether a page is one that it might lock: the first time that it reads it, while it is short.
    pub fn may_lock(&self, file: &FileState, number: PageNo) -> bool {
        let read_set = file.read_set();
        self.lock_hints.is_some()
            && self.protection.asked.is_none()
            && number != PageNo::FIRST
            && !read_set.reads().contains(number.0)
            && read_set.is_short()
    }

    /// Notes such a page. If it is the first, says whether to ask for a permit before reading it.
    pub fn needs_admission(&mut self, number: PageNo) -> bool {
        let is_first = self.class.is_none();
        self.class.get_or_insert(number);
        self.is_tentative &= !(self.caution.with_pages && self.is_listed_as_crowded(number));
        is_first && self.is_crowded(number, false)
    }

    /// The first page that it read.
    pub fn class(&self) -> PageNo {
        self.class.unwrap_or(PageNo::FIRST)
    }

    /// Whether it is taken for a writer, given whether it has begun to write.
    pub fn is_writer(&self, is_writing: bool) -> bool {
        !self.is_tentative || is_writing
    }

    /// Whether a page is worth locking even though it is in the cache.
    pub fn is_worth_locking(&self, number: PageNo, written: Version, page: &Page) -> bool {
        let is_leaf = matches!(Node::guess(number, page).kind(), Kind::Leaf(_));
        let is_recent = self.recent().is_some_and(|recent| written > recent);
        self.escalated().contains(&number) || is_leaf && is_recent && !self.handed.contains(&number)
    }

    /// Takes what came with a lock.
    pub fn note_grant(&mut self, escalated_locks: Vec<PageNo>, handed: impl Iterator<Item = PageNo>) {
        if let Some(lock_hints) = &mut self.lock_hints {
            lock_hints.escalated_locks = escalated_locks;
        }
        self.handed.extend(handed);
    }

    /// Counts a page that it has read or written.
    pub fn touch(&mut self) {
        self.touched += 1;
        self.is_large |= self.touched > LARGE;
        self.protection.is_due |= self.touched == LARGE;
    }

    /// Whether it began with the database to itself, and so long ago.
    pub fn has_been_alone_for(&self, time: Duration) -> bool {
        self.alone_since.is_some_and(|since| since.elapsed() > time)
    }

    /// The owner has answered it.
    pub fn note_answer(&mut self) {
        self.heard = self.heard.map(|_| Instant::now());
    }

    /// Whether it is time to keep the owner from taking a busy writer for a stalled one. The caller then does.
    pub fn is_due_to_renew(&mut self) -> bool {
        let heard = self.heard.as_mut().filter(|heard| heard.elapsed() > RENEW_AFTER);
        heard.map(|heard| *heard = Instant::now()).is_some()
    }

    /// It has lost, in the tree with this root if that is known.
    pub fn note_loss(&mut self, tree: Option<PageNo>) {
        (self.lock_hints, self.heard, self.blamed) = (None, Some(Instant::now()), tree.or(self.blamed));
    }

    /// From now on it locks nothing unless it writes. Returns what has the owner let go of its locks so far.
    pub fn stand_aside(&mut self) -> Option<Request> {
        let farewell = self.farewell();
        (self.heard, self.is_tentative, self.caution) = (None, true, Caution::default());
        self.handed.clear();
        farewell
    }

    /// What tells the owner that it has stopped writing without a commit, if the owner counts it as a writer.
    pub fn farewell(&self) -> Option<Request> {
        self.heard.map(|_| Request::End { blamed: self.blamed })
    }
}
