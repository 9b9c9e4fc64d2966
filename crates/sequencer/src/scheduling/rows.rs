//! Making a writer wait for another's range lock.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{Counter, LockMode};

use super::lock_table::{Lock, Resource};

use super::tuning::rows::{
    DURATION_MEMORY, LATEST_SENIORITY, LEAST_SENIORITY, MOST_SENIORITY, RETRY_HEAD_START, SENIORITY,
    WAITS_BEFORE_SENIORITY,
};
use super::tuning::stragglers::CROWD;
use super::writer::{State, Wait, Writer};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// Whether a writer has been given its range locks. If not, it has been made to wait, and `waited_in` says in which
    /// tree if that was for a lock.
    pub fn lock_ranges(
        &mut self,
        id: WriterId,
        locks: &mut Vec<Lock>,
        waited_in: &mut Option<PageNo>,
        now: Instant,
    ) -> bool {
        if self.lease.is_zero() || self.is_sole(id) {
            return true;
        }
        let is_new = !self.is_queued(id);
        if is_new {
            locks.retain_mut(|lock| self.choose_mode(id, lock, now));
        }
        let is_in_line = self.allocations.tables_of(id).next().is_some();
        let ordered = locks
            .iter()
            .filter_map(Lock::tree)
            .find(|root| is_in_line && self.trees.is_locked_in_order(*root));
        if let Some(root) = ordered.filter(|_| is_new)
            && let Some(other) = self.ahead_and_yet_to_lock(id, root)
            && self.follow(id, other, Wait::LockOrder(root), now)
        {
            return false;
        }
        let (queued, losses) = self.writers.get(&id).map_or((None, 0), |it| (it.queued, it.losses));
        let is_empty_handed = queued.map_or_else(|| !self.holds_anything(id), |it| it.is_empty_handed);
        let rank = self.rank(id, RETRY_HEAD_START * losses.into(), now);
        let passing =
            if ordered.is_some() { rank.strict() } else { rank.passing(self.seniority_among_waiters(), now) };
        let obstacles = self.locks.obstacles(id, locks, passing, |_| true);
        if let Some(first) = locks.first().and_then(Lock::tree).filter(|_| is_in_line && is_new) {
            let mut others = obstacles.waiter.iter().chain(&obstacles.holders);
            let rival = others.find(|(other, _)| self.allocations.share_a_line(id, *other));
            let root = rival.and_then(|(_, lock)| lock.tree()).or(ordered).unwrap_or(first);
            self.trees.locked_in_line(root, rival.is_some());
        }
        // The rivals of one who holds something may be waiting for that, and so would never go first.
        let may_be_passed = obstacles.has_earlier_rival && is_empty_handed;
        let wait = self.grant_or_queue(id, locks, rank, obstacles, now);
        if let Some(queued) = queued.filter(|_| wait.is_none()) {
            self.usual_wait =
                (self.usual_wait * (DURATION_MEMORY - 1) + (now - queued.since)) / DURATION_MEMORY;
        }
        if let Some(Wait::Lock(root)) = wait {
            waited_in.get_or_insert(root);
            self.locks.let_pass(id, may_be_passed);
            if let Some(queued) = self.writers.get_mut(&id).and_then(|writer| writer.queued.as_mut()) {
                queued.is_empty_handed = is_empty_handed;
            }
        }
        self.wake_followers(id, |wait| matches!(wait, Wait::LockOrder(_)), now);
        wait.is_none()
    }

    /// Corrects a client's guess by what is known of the tree, and says whether the lock is worth having at all.
    ///
    /// Two who share a lock and then both want to write are in a deadlock. So where that is usual, they don't share it.
    fn choose_mode(&mut self, id: WriterId, lock: &mut Lock, now: Instant) -> bool {
        let Lock::Range(lock) = lock else { return true };
        let root = lock.root();
        match lock.mode {
            LockMode::Speculative => return self.trees.lately_changed(root, now).intersects(lock.columns),
            LockMode::Shared if self.trees.note_shared_lock(root) => lock.mode = LockMode::Speculative,
            LockMode::Exclusive
                if self.trees.has_costly_reads(root) && self.locks.has_read_lock(id, lock) =>
            {
                self.trees.note_upgrade(root)
            }
            LockMode::Shared | LockMode::Exclusive => {}
        }
        true
    }

    /// Gives a writer shared locks on what it has read already, in the trees where that often costs an attempt.
    ///
    /// It may have found those rows in its cache, or have locked only the start of a scan whose pages it lacked.
    pub fn lock_earlier_reads(&mut self, id: WriterId, mut reads: Vec<Lock>) {
        reads.retain(|lock| lock.tree().is_some_and(|root| self.trees.has_costly_reads(root)));
        if !self.lease.is_zero() {
            self.locks.grant(id, &reads);
        }
    }

    /// The nearest writer with an earlier rowid allocation that may yet ask for a lock in a tree.
    ///
    /// Were this one to take the lock first, each would wait for the other: one for the lock, and one to commit.
    fn ahead_and_yet_to_lock(&self, id: WriterId, root: PageNo) -> Option<WriterId> {
        self.allocations.tables_of(id).find_map(|table| {
            // One that has asked has itself waited for those ahead of it.
            let nearest = self.allocations.ahead_of(id, table).find(|other| !self.is_committing(*other))?;
            self.locks.trees_of(nearest).all(|it| it != root).then_some(nearest)
        })
    }

    /// Whether it is a writer's turn to commit changes to some keys. If not, it has been made to wait.
    pub fn may_commit_rows(&mut self, id: WriterId, keys: &[Lock], now: Instant) -> bool {
        if !self.may_commit_ids(id, now) {
            return false;
        }
        // Its rows have gone to others, so either it or they will lose. A whole line of ids would wait with it to learn which.
        if self.slow_writers.has_lapsed(id) && self.allocations.behind(id).nth(CROWD - 1).is_some() {
            return true;
        }
        // Going first would make a holder lose, unless that has committed. A waiter has read nothing yet, and is only
        // delayed. But a stream of commits could starve it, so once it is behind one, the next goes after it.
        let may_be_passed =
            |other| self.writers.get(&other).and_then(|it| it.queued).is_some_and(|it| !it.is_behind_commit);
        let rank = self.writers.get(&id).and_then(|writer| writer.commit_rank);
        let rank =
            rank.unwrap_or_else(|| self.locks.next_rank(Duration::ZERO, now)).passing(self.seniority(), now);
        let obstacles = self.locks.obstacles_among(id, keys, rank, |other, is_waiting| {
            !(self.has_committed(other) || is_waiting && may_be_passed(other))
        });
        self.follow_any(id, obstacles, now).is_none()
    }

    /// The same for the pages that its changes have turned out to rewrite.
    pub fn may_rewrite(
        &mut self,
        id: WriterId,
        mut pages: impl Iterator<Item = PageNo>,
        now: Instant,
    ) -> bool {
        let holder = pages.find_map(|page| {
            self.locks.holders(Resource::Page(page)).find(|other| *other != id && !self.has_committed(*other))
        });
        !holder.is_some_and(|other| self.follow(id, other, Wait::Rewrite, now))
    }

    /// A writer's changes have a version. Nobody should read those keys before that is durable.
    ///
    /// `max_rowid_of` gives a table's maximum rowid as the commit has left it.
    pub fn rows_sequenced(
        &mut self,
        id: WriterId,
        version: Version,
        keys: &[Lock],
        max_rowid_of: impl FnMut(&Counter) -> Option<i64>,
        now: Instant,
    ) {
        self.locks.grant(id, keys);
        for key in keys {
            if let Lock::Range(key) = key {
                self.trees.changed(key.root(), key.columns, now);
            }
        }
        self.end_reservation(id, now);
        self.ids_sequenced(id, version, max_rowid_of, now);
        let committing: Vec<_> = self.followers(id).filter(|(other, _)| self.is_committing(*other)).collect();
        committing.into_iter().for_each(|(other, _)| self.wake(other, now));
        self.wake_followers(id, |wait| !wait.lasts_until_durable(), now);
    }

    /// Whether a writer holds what is holding the database back.
    pub fn is_awaited(&self, id: WriterId) -> bool {
        self.has_line_for_lock(id)
            || self.is_sole_for_lock && self.is_sole_awaited()
            || self.locks.pages_of(id).any(|page| self.is_bottleneck(page))
    }

    /// Whether a line has formed for one of a writer's range locks, which is to say more than one other.
    pub(super) fn has_line_for_lock(&self, id: WriterId) -> bool {
        let next = |leader| self.followers(leader).filter(|(_, wait)| matches!(wait, Wait::Lock(_)));
        next(id).flat_map(|first| std::iter::once(first).chain(next(first.0))).nth(1).is_some()
    }

    /// Where all wait long, they would all be senior, and then those who overlap only in part would go one at a time.
    fn seniority_among_waiters(&self) -> Duration {
        self.seniority().max((self.usual_wait * WAITS_BEFORE_SENIORITY).min(LATEST_SENIORITY))
    }

    pub(super) fn seniority(&self) -> Duration {
        (self.usual_duration * SENIORITY).clamp(LEAST_SENIORITY, MOST_SENIORITY)
    }

    pub(super) fn state_of(&self, id: WriterId) -> Option<State> {
        self.writers.get(&id).map(|writer| writer.state)
    }

    pub(super) fn has_committed(&self, id: WriterId) -> bool {
        matches!(self.state_of(id), Some(State::Saving(_)))
    }

    pub(super) fn is_committing(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(Writer::is_committing)
    }
}
