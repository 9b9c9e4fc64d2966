//! What a transaction that is validated by rows has asked for, and what the process learns from it.

use pagefold_bytecode::{AccessSet, Read};
use pagefold_format::PageNo;
use pagefold_format::tree::Action;
use pagefold_protocol::rows::{GrantedLocks, Need, Needs, RangeRead};
use pagefold_transaction::{FileState, IdFailure, RowTransaction};

use crate::read_use::disturbs;
use crate::session::ClientSession;

/// A statement's guess at its needs, made before its transaction has a snapshot, and what came of it.
pub struct Opening {
    pub fingerprint: u64,
    pub needs: Needs,
    pub grant: GrantedLocks,
}

#[derive(Default)]
pub struct RowAdvice {
    pub opening: Option<Opening>,
    /// The fingerprint of its first statement, by which transactions of its kind are known.
    pub kind: Option<u64>,
    /// The range locks that it holds.
    pub locks: Vec<Need>,
    /// Whether the process has learned from its loss. What it does after that says nothing of its kind.
    has_taught: bool,
    /// Whether it has lost while it went as rows. It then runs on as pages, which is no reason to try it again so.
    has_lost_as_rows: bool,
    /// Whether it has had to wait, so that others probably wait for it now.
    pub has_waited: bool,
    /// Whether it was taken for a reader from its start. If it is one, that says nothing of the writers with its queries.
    pub is_readers: bool,
}

impl RowAdvice {
    /// Notes the locks that a statement's needs have been given.
    pub fn take_grant(
        &mut self,
        session: &ClientSession,
        statement: u64,
        needs: &Needs,
        grant: &GrantedLocks,
    ) {
        self.locks.extend(needs.keys.iter().filter(|need| need.lock.is_some()).cloned());
        if let Some(root) = grant.waited_in {
            self.has_waited = true;
            session.prediction(statement, |prediction| prediction.tree(root).waited());
        }
    }

    /// The owner has let go of them.
    pub fn forget_locks(&mut self) {
        (self.locks, self.has_waited) = (Vec::new(), false);
    }

    /// Takes a range that has shifted during a wait for locked, so that a later statement does not ask for its row.
    pub fn widen_locks(&mut self, access_set: &AccessSet) {
        for held in &mut self.locks {
            let is_wider =
                |read: &&Read| read.tree == held.tree && read.tree.order.covers(&read.range, &held.range);
            if let Some(read) = access_set.reads.iter().find(is_wider) {
                held.range = read.range.clone();
            }
        }
    }

    /// Teaches the process from a transaction that has run to its end.
    pub fn learn(&self, session: &ClientSession, file: &FileState, rows: &RowTransaction) {
        if self.is_readers && !file.is_writing() {
            return;
        }
        if let Some(kind) = self.kind.filter(|_| !rows.validation_mode().is_forced) {
            session.prediction(kind, |prediction| prediction.learn_outcome(file.status().is_paged()));
        }
        let keys: Vec<_> = rows.changes().iter().map(|change| (change, change.key())).collect();
        for run in rows.ranges().chunk_by(|(a, one), (b, other)| (a, one.tree.root) == (b, other.tree.root)) {
            let (statement, RangeRead { tree, .. }) = &run[0];
            let is_changed = |(_, read): &(u64, RangeRead)| {
                keys.iter().any(|(change, key)| {
                    change.tree.root == tree.root
                        && !matches!(change.action, Action::Merge(merge) if !disturbs(merge, &read.projection))
                        && tree.order.overlap(key, &read.range)
                })
            };
            session.prediction(*statement, |prediction| {
                prediction.learn_of_read(
                    self.kind.unwrap_or(*statement),
                    tree.root,
                    run.iter().any(is_changed),
                )
            });
        }

        for (statement, table, count) in rows.ids().usage() {
            session.prediction(statement, |prediction| prediction.ids(table).took(count));
        }
    }

    /// Teaches it from one that rows have failed. Its next attempt does without them.
    pub fn learn_from_failure(&mut self, session: &mut ClientSession) {
        if let (Some(kind), false) = (self.kind, std::mem::replace(&mut self.has_taught, true)) {
            session.prediction(kind, |it| it.learn_outcome(true));
        }
        session.retries_by_pages |= !self.has_lost_as_rows;
    }

    /// Teaches it from a statement that could not have its ids in a table.
    pub fn learn_of_ids(
        session: &ClientSession,
        rows: &RowTransaction,
        statement: u64,
        (table, failure): (PageNo, IdFailure),
    ) {
        match (failure, rows.ids().usage_of(table)) {
            (IdFailure::SeesTheMark, _) => session.prediction(statement, |it| it.ids(table).saw_the_gap()),
            // Loose and ordered allocations are for the most that it has been seen to take.
            (IdFailure::TooFew, Some((first, count)))
                if rows.ids().is_loose(table) || rows.ids().are_ordered() =>
            {
                session.prediction(first, |it| it.ids(table).took(2 * count))
            }
            (IdFailure::TooFew, Some((first, _))) => {
                session.prediction(first, |it| it.ids(table).fell_short())
            }
            (IdFailure::TooFew, None) | (IdFailure::Overtaken, _) => {}
        }
    }

    /// Teaches it from one that has lost on this page, or in the tree whose root that is.
    pub fn learn_from_loss(
        &mut self,
        session: &mut ClientSession,
        file: &FileState,
        rows: &RowTransaction,
        root: PageNo,
    ) {
        let is_paged = file.status().is_paged() && !self.has_lost_as_rows;
        self.has_lost_as_rows = !is_paged;
        // Once it has read rows, its snapshot can't move to where the pages that it locks are current. Where rows are
        // forced, they are tried again all the same, unless ids were in the way.
        session.retries_by_pages |= is_paged && (!rows.validation_mode().is_forced || rows.ids().has_gap());
        // A change of the schema makes every kind of transaction lose.
        if std::mem::replace(&mut self.has_taught, true) || root == PageNo::FIRST {
            return;
        }
        if let Some(kind) = self.kind {
            let needed_pages = is_paged
                || rows.has_ordinary_reads() && rows.ranges().iter().all(|(_, it)| it.tree.root != root);
            session.prediction(kind, |it| it.learn_outcome(needed_pages));
        }
        for (statement, _) in rows.ranges().iter().filter(|(_, range)| range.tree.root == root) {
            session.prediction(*statement, |prediction| prediction.tree(root).lost());
        }
    }
}
