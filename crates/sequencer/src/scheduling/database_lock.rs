//! The lock on the whole database.
//!
//! Every writer takes it as it begins, which is called passing the *entry queue*. Most take it in a mode that lets them
//! work side by side. One that wants to be alone waits for those inside to finish, and then nobody else enters or commits
//! until it is done. Readers never come here.
//!
//! Requests for the exclusive lock stand in the same queue, which is what keeps either kind from starving the other.

use std::time::{Duration, Instant};

use pagefold_protocol::transaction::WriterHints;

use super::lock_table::{Lock, Mode, Resource};
use super::tuning::exclusive::LOSSES_BESIDE_LONG_LINES;
use super::tuning::exclusive::{DRAIN, FIRST_MOMENT, LONGEST_DRAIN, UPGRADE_HEAD_START};
use super::tuning::protection::LOSSES_OF_THE_STARVED;
use super::writer::Wait;
use super::{Scheduler, WriterId};

pub const BESIDE_OTHERS: [Lock; 1] = [Lock::Database(Mode::Intention)];
pub const ALONE: [Lock; 1] = [Lock::Database(Mode::Exclusive)];

/// What a writer waits in the entry queue for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    /// To work beside others.
    Shared,
    /// To be alone if the budget permits, and otherwise the same.
    Alone,
    /// The same, for one that is inside already, and so goes first.
    Upgrade,
    /// To be alone in any case, and then to ask for the exclusive lock.
    Lock,
}

/// One writer's having had the whole database.
pub struct DatabaseLock {
    /// Whether that was the exclusive lock. Otherwise the writer was only alone.
    pub is_exclusive: bool,
    /// For how long.
    pub held: Duration,
}

impl Scheduler {
    pub fn take_database_locks(&mut self) -> impl Iterator<Item = DatabaseLock> {
        self.ended_locks.drain(..)
    }

    /// A transaction that means to write is beginning.
    pub fn begin(&mut self, id: WriterId, WriterHints { alone, losses, .. }: WriterHints, now: Instant) {
        // With no leases, losing earns nothing. But a client before version 4 has no other way to ask for the lock.
        // It would first wait for all who are inside, while nobody else comes in.
        let is_too_soon = self.are_lines_long() && LOSSES_BESIDE_LONG_LINES.contains(&losses);
        let is_alone = alone && !is_too_soon && (losses == 0 || !self.lease.is_zero());
        self.start_afresh(id, now);
        self.join_entry_queue(id, if is_alone { Entry::Alone } else { Entry::Shared }, losses, now);
    }

    /// A transaction wants the exclusive lock. It gives up any other turns that it has.
    pub fn queue_for_lock(&mut self, id: WriterId, now: Instant) {
        self.start_afresh(id, now);
        self.join_entry_queue(id, Entry::Lock, 0, now);
    }

    /// The same for a running transaction, if it is alone already. At the back of the line it would lose what it has read.
    pub fn keep_turn_for_lock(&mut self, id: WriterId, now: Instant) -> bool {
        let is_alone = self.is_sole(id) && !self.is_sole_for_lock && self.reserved.is_empty();
        if is_alone {
            self.is_sole_for_lock = true;
            self.exclusive_budget.end_turn(now);
            self.exclusive_budget.stop_spending(now);
            self.wake(id, now);
        }
        is_alone
    }

    /// The holder of a reservation goes on under another id. Those who wait for it keep their places.
    pub fn transfer_reservation(&mut self, old: WriterId, new: WriterId, now: Instant) {
        let has_lock = self.is_sole(old) && self.is_sole_for_lock;
        self.end(new, now);
        self.end(old, now);
        self.note_reservation(new, now);
        if has_lock {
            (self.sole, self.sole_since, self.is_sole_for_lock) = (Some(new), Some(now), true);
            self.locks.grant(new, &ALONE);
        }
    }

    /// Any transaction is beginning, so the writer's last one is over.
    pub fn start_afresh(&mut self, id: WriterId, now: Instant) {
        self.end(id, now);
        self.slow_writers.forget(id);
    }

    fn join_entry_queue(&mut self, id: WriterId, entry: Entry, losses: u8, now: Instant) {
        self.writer_outside(id, losses, now).entry = Some(entry);
        self.wake(id, now);
    }

    /// Whether a writer has passed the entry queue. If not, it has been made to wait.
    pub fn enter(&mut self, id: WriterId, now: Instant) -> bool {
        let Some(entry) = self.writers.get(&id).and_then(|writer| writer.entry) else { return true };
        let is_alone = entry == Entry::Lock || entry != Entry::Shared && self.exclusive_budget.permits(now);
        let minds_protected = match entry {
            Entry::Alone => is_alone && self.writers[&id].losses < LOSSES_OF_THE_STARVED,
            Entry::Lock => true,
            Entry::Shared | Entry::Upgrade => false,
        };
        if minds_protected && !self.has_outwaited_protected(id, now) {
            return false;
        }
        let locks = if is_alone { &ALONE } else { &BESIDE_OTHERS };
        let rank =
            self.rank(id, if entry == Entry::Upgrade { UPGRADE_HEAD_START } else { Duration::ZERO }, now);
        let is_patient = self.is_patient(id, now);
        let obstacles = self.locks.obstacles(id, locks, rank.strict(), |other| {
            is_patient && self.is_worth_draining(id, other, now)
                || self.cannot_be_passed(other, now)
                || minds_protected && self.could_undo(id, other)
        });
        let was_queued = self.is_queued(id);
        let is_inside = self.grant_or_queue(id, locks, rank, obstacles, now).is_none();
        if is_inside {
            self.writers
                .entry(id)
                .and_modify(|writer| (writer.entry, writer.let_in) = (None, was_queued.then_some(now)));
            if is_alone && self.sole.is_none() {
                (self.sole, self.sole_since, self.is_sole_for_lock) =
                    (Some(id), Some(now), entry == Entry::Lock);
                if !self.is_sole_for_lock {
                    self.exclusive_budget.begin_turn(now);
                }
            }
            if was_queued {
                self.wake_followers(id, |wait| wait == Wait::Database, now);
            }
        }
        self.charge_budget(now);
        is_inside
    }

    /// Whether one who wants to be alone still waits for those inside, which it does while they make progress.
    fn is_patient(&self, id: WriterId, now: Instant) -> bool {
        self.writers.get(&id).and_then(|writer| writer.queued).is_none_or(|queued| {
            let progress = self.last_commit.map_or(queued.since, |last| last.max(queued.since));
            now < (progress + DRAIN).min(queued.since + LONGEST_DRAIN)
        })
    }

    fn cannot_be_passed(&self, id: WriterId, now: Instant) -> bool {
        // Commits that have waited for the last one who was alone go before the next, however long its line is.
        let is_due = || self.is_committing(id) && self.ready.contains(&id);
        self.is_sole(id)
            || self.writers.get(&id).is_some_and(|it| it.entry.is_some() || it.is_reserved)
            || self.has_just_been_let_in(id, now)
            || is_due()
    }

    /// Its turn must be of some use. If it were sent to the back for the exclusive lock, that line would never end.
    pub(super) fn has_just_been_let_in(&self, id: WriterId, now: Instant) -> bool {
        self.writers.get(&id).and_then(|writer| writer.let_in).is_some_and(|since| now < since + FIRST_MOMENT)
    }

    /// Has one who has waited long enough for those inside ask again.
    pub(super) fn end_long_drains(&mut self, now: Instant) {
        let has_waited_enough = |id: &WriterId| {
            self.awaited_by(*id).is_some_and(|(other, _)| {
                let is_worth_it = self.is_patient(*id, now) && self.is_worth_draining(*id, other, now);
                !is_worth_it && !self.cannot_be_passed(other, now)
            })
        };
        let overdue: Vec<_> = self.locks.waiters(Resource::Database).filter(has_waited_enough).collect();
        overdue.into_iter().for_each(|id| self.wake(id, now));
    }

    /// A running transaction has grown too large to be done twice. It gets the database if nobody else has it.
    pub fn protect(&mut self, id: WriterId, losses: u8, now: Instant) {
        self.enrol(id, losses, now);
        let is_free = self.sole.is_none() && self.reserved.is_empty();
        if is_free && !self.lease.is_zero() && self.exclusive_budget.permits(now) {
            (self.sole, self.sole_since) = (Some(id), Some(now));
            self.locks.grant(id, &ALONE);
        }
    }

    /// The same for one that has done little so far, and is about to change the schema. All who are inside would
    /// lose, so it lets them finish first, as if it had only just come.
    pub fn protect_after_drain(&mut self, id: WriterId, losses: u8, now: Instant) {
        if self.sole.is_some() || self.lease.is_zero() {
            return self.protect(id, losses, now);
        }
        self.queue_to_be_alone(id, losses, now);
    }

    /// The same, for one that will have its trees in any case. It may be told to stop waiting.
    pub fn begin_drain(&mut self, id: WriterId, now: Instant) {
        self.enrol(id, 0, now);
        if self.sole.is_none() && !self.lease.is_zero() {
            self.writer(id, 0, now).drains_since = Some(now);
            self.queue_to_be_alone(id, 0, now);
        }
    }

    pub(super) fn queue_to_be_alone(&mut self, id: WriterId, losses: u8, now: Instant) {
        self.locks.release(id, Resource::Database);
        self.wake_followers(id, |wait| wait == Wait::Database, now);
        self.join_entry_queue(id, Entry::Upgrade, losses, now);
    }

    /// Lets others in again beside a writer that is alone without the exclusive lock.
    pub fn stop_being_alone(&mut self, id: WriterId, now: Instant) {
        if self.is_sole(id) && !self.is_sole_for_lock {
            self.leave_database(id, now);
            self.locks.release(id, Resource::Database);
            self.locks.grant(id, &BESIDE_OTHERS);
            self.wake_followers(id, |wait| wait == Wait::Database, now);
        }
    }

    /// The same for one to whom the exclusive lock has just been left. It is alone, on the usual lease and budget, until it
    /// asks for the lock.
    pub fn protect_successor(&mut self, id: WriterId, now: Instant) {
        if self.reserved.is_empty() && self.exclusive_budget.permits(now) {
            self.writer(id, 0, now);
            self.renew(id, now);
            (self.sole, self.sole_since) = (Some(id), Some(now));
            self.locks.grant(id, &ALONE);
            self.exclusive_budget.begin_turn(now);
        }
    }

    /// A writer wants to commit.
    pub fn ask_to_commit(&mut self, id: WriterId, now: Instant) {
        let rank = self.locks.next_rank(Duration::ZERO, now);
        let writer = self.writer(id, 0, now);
        if !writer.is_committing() {
            // Others may have come in since it drained the database as it began.
            (writer.commit_rank, writer.drains_since) = (Some(rank), None);
        }
        // It will ask for no more locks or ids.
        self.wake_followers(id, |wait| matches!(wait, Wait::LockOrder(_) | Wait::RowidAllocation(_)), now);
        self.wake(id, now);
    }

    /// Whether nobody else has the database to itself. Otherwise the writer has been made to wait for that one.
    pub fn may_exit(&mut self, id: WriterId, now: Instant) -> bool {
        let is_waiting = self.sole.is_some_and(|sole| self.follow(id, sole, Wait::Database, now));
        self.charge_budget(now);
        !is_waiting
    }

    /// Whether the entry queue is closed for one who wants to be alone, and who has waited long enough for those inside.
    pub(super) fn is_entry_queue_overdue(&self, now: Instant) -> bool {
        let first =
            self.locks.waiters(Resource::Database).next().and_then(|id| self.writers.get(&id)?.queued);
        first.is_some_and(|queued| now >= queued.since + DRAIN)
    }

    /// Ends a writer's being alone, if it is.
    pub(super) fn leave_database(&mut self, id: WriterId, now: Instant) {
        if self.sole.take_if(|sole| *sole == id).is_some() {
            let is_exclusive = std::mem::take(&mut self.is_sole_for_lock);
            let held = self.sole_since.take().map(|since| now.saturating_duration_since(since));
            self.ended_locks.extend(held.map(|held| DatabaseLock { is_exclusive, held }));
            self.exclusive_budget.end_turn(now);
            self.exclusive_budget.stop_spending(now);
        }
    }

    /// Whether anyone waits for one who is alone.
    pub(super) fn is_sole_awaited(&self) -> bool {
        self.sole.is_some_and(|sole| {
            self.followers(sole).next().is_some() || self.locks.waiters(Resource::Database).next().is_some()
        })
    }

    fn charge_budget(&mut self, now: Instant) {
        if !self.is_sole_for_lock && self.is_sole_awaited() {
            self.exclusive_budget.start_spending(now);
        }
    }
}
