//! Having the database to oneself.
//!
//! Writers pass the entry queue in order. One that wants to be alone waits there for those inside to finish, and then
//! nobody else enters or commits until it is done. Readers never come here.
//!
//! Requests for the exclusive lock stand in the same line, which is what keeps either kind from starving the other.

use std::time::Instant;

use pagefold_protocol::transaction::WriterHints;

use super::tuning::exclusive::{DRAIN, LONGEST_DRAIN};
use super::writer::{Place, Wait};
use super::{Scheduler, WriterId};

/// What a writer waits in the entry queue for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    /// To work beside others.
    Shared,
    /// To be alone if the budget permits, and otherwise the same.
    Alone,
    /// To be alone in any case, and then to ask for the lock.
    Lock,
}

impl Scheduler {
    /// A transaction that means to write is beginning.
    pub fn begin(&mut self, id: WriterId, writer_hints: WriterHints, now: Instant) {
        // With no leases, losing earns nothing. But a client before version 4 has no other way to ask for the lock.
        let is_alone = writer_hints.alone && (writer_hints.losses == 0 || !self.lease.is_zero());
        self.join_entry_queue(
            id,
            if is_alone { Entry::Alone } else { Entry::Shared },
            writer_hints.losses,
            now,
        );
    }

    /// A transaction wants the exclusive lock. It gives up any other turns that it has.
    pub fn queue_for_lock(&mut self, id: WriterId, now: Instant) {
        self.join_entry_queue(id, Entry::Lock, 0, now);
    }

    /// Any transaction is beginning, so the writer's last one is over.
    pub fn start_afresh(&mut self, id: WriterId, now: Instant) {
        self.end(id, now);
        self.slow_writers.forget(id);
    }

    fn join_entry_queue(&mut self, id: WriterId, entry: Entry, losses: u8, now: Instant) {
        self.start_afresh(id, now);
        self.writer(id, losses, now);
        self.wait(id, Place::EntryQueue, now);
        self.entry_queue.push_back((id, entry));
        self.open_entry_queue(now);
    }

    /// A running transaction has grown too large to be done twice. It gets the database if nobody else has it.
    pub fn protect(&mut self, id: WriterId, losses: u8, now: Instant) {
        self.writer(id, losses, now);
        if !self.lease.is_zero() && self.reserved.is_empty() && self.exclusive_budget.permits(now) {
            self.sole.get_or_insert(id);
        }
        self.wake(id, now);
    }

    /// The same for one that has done little so far, and is about to change the schema. All who are inside would
    /// lose, so it lets them finish first, as if it had only just come.
    pub fn protect_after_drain(&mut self, id: WriterId, losses: u8, now: Instant) {
        if self.sole.is_some() || self.lease.is_zero() {
            return self.protect(id, losses, now);
        }
        self.writer(id, losses, now).since = now;
        self.wait(id, Place::EntryQueue, now);
        self.entry_queue.push_front((id, Entry::Alone));
        self.open_entry_queue(now);
    }

    /// A writer wants to commit.
    pub fn ask_to_commit(&mut self, id: WriterId, now: Instant) {
        self.writer(id, 0, now).is_committing = true;
        self.wake_followers(id, |wait| matches!(wait, Wait::LockOrder(_)), now);
        self.wake(id, now);
    }

    /// Whether another writer has the database to itself.
    pub fn is_barred(&self, id: WriterId) -> bool {
        self.sole.is_some_and(|sole| sole != id)
    }

    /// Whether nobody else has the database to itself. Otherwise the writer has been made to wait for that one.
    pub fn may_exit(&mut self, id: WriterId, now: Instant) -> bool {
        let is_barred = self.is_barred(id);
        if is_barred {
            if !self.is_sole_for_lock {
                self.exclusive_budget.start_spending(now);
            }
            self.wait(id, Place::Exit, now);
        }
        !is_barred
    }

    /// Whether the entry queue is closed for one who wants to be alone, and who has waited long enough for those inside.
    pub(super) fn is_entry_queue_overdue(&self, now: Instant) -> bool {
        let first = self.entry_queue.front().and_then(|(id, _)| self.writers.get(id));
        first.is_some_and(|writer| now >= writer.since + DRAIN)
    }

    pub(super) fn open_entry_queue(&mut self, now: Instant) {
        while let (None, Some(&(id, entry))) = (self.sole, self.entry_queue.front()) {
            if entry == Entry::Lock || entry == Entry::Alone && self.exclusive_budget.permits(now) {
                let is_empty = self.writers.len() == self.entry_queue.len();
                let is_patient = self.writers.get(&id).is_some_and(|writer| {
                    let progress = self.last_commit.map_or(writer.since, |last| last.max(writer.since));
                    now < (progress + DRAIN).min(writer.since + LONGEST_DRAIN)
                });
                // Commits that have waited for the last one who was alone go before the next, however long its line is.
                let has_commits_due = self.ready.iter().any(|other| self.is_committing(*other));
                if !is_empty && is_patient || has_commits_due || !self.reserved.is_empty() {
                    break;
                }
                (self.sole, self.is_sole_for_lock) = (Some(id), entry == Entry::Lock);
                if !self.is_sole_for_lock {
                    self.exclusive_budget.begin_turn(now);
                }
            }
            self.entry_queue.pop_front();
            self.wake(id, now);
        }
        if self.sole.is_none() || self.is_sole_for_lock {
            self.exclusive_budget.stop_spending(now);
        } else if !self.entry_queue.is_empty() {
            self.exclusive_budget.start_spending(now);
        }
    }
}
