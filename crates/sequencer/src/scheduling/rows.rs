//! Making a writer wait for another's range lock or rowid allocation.
//!
//! A writer waits behind one other at a time, and asks again when that one has moved on. Following those links shows
//! a deadlock as it is about to form. It is then left to validation which of them loses.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{Counter, IdRequest};

use super::rowid_allocations::Obstacle;
use super::tuning::rows::{LEAST_SENIORITY, MOST_SENIORITY, SENIORITY};
use super::writer::{Place, State, Wait};
use super::{Scheduler, WriterId};
use pagefold_validator::RangeLock;

impl Scheduler {
    /// Whether a writer has been given its locks. If not, it has been made to wait, and `queued` says since when and
    /// in which tree.
    pub fn lock_ranges(
        &mut self,
        id: WriterId,
        locks: &mut Vec<RangeLock>,
        queued: &mut Option<(Instant, PageNo)>,
        now: Instant,
    ) -> bool {
        let since = queued.map(|(since, _)| since);
        if self.lease.is_zero() || self.is_sole(id) {
            return true;
        }
        if since.is_none() {
            locks.retain(|lock| !lock.is_speculative() || self.trees.has_lately_changed(lock.root(), now));
        }
        let is_in_line = self.allocations.tables_of(id).next().is_some();
        let ordered =
            locks.iter().map(RangeLock::root).find(|root| is_in_line && self.trees.is_locked_in_order(*root));
        if let Some(root) = ordered.filter(|_| since.is_none())
            && let Some(other) = self.ahead_and_yet_to_lock(id, root)
            && self.follow(id, other, Wait::LockOrder(root), now)
        {
            return false;
        }
        let place = since.unwrap_or_else(|| self.range_locks.next_in_order(now));
        let seniority = match ordered {
            Some(_) => Some(place),
            None => now.checked_sub(self.seniority()).map(|senior| place.min(senior)),
        };
        let obstacle = self.range_locks.obstacle(id, locks, seniority, |_| true);
        if let Some(first) = locks.first().filter(|_| is_in_line && since.is_none()) {
            let rival = obstacle.filter(|(other, _)| self.allocations.share_a_line(id, *other));
            let root = rival.map(|(_, root)| root).or(ordered).unwrap_or(first.root());
            self.trees.locked_in_line(root, rival.is_some());
        }
        let waits_in = obstacle.filter(|(other, root)| self.follow(id, *other, Wait::Lock(*root), now));
        match (waits_in, since) {
            (Some((_, root)), None) => {
                *queued = Some((place, root));
                self.range_locks.queue(id, locks, place);
            }
            (Some(_), Some(_)) => {}
            (None, None) => self.range_locks.grant(id, locks),
            (None, Some(_)) => self.range_locks.promote(id),
        }
        self.wake_followers(id, |wait| matches!(wait, Wait::LockOrder(_)), now);
        waits_in.is_none()
    }

    /// The nearest writer with an earlier rowid allocation that may yet ask for a lock in a tree.
    ///
    /// Were this one to take the lock first, each would wait for the other: one for the lock, and one to commit.
    fn ahead_and_yet_to_lock(&self, id: WriterId, root: PageNo) -> Option<WriterId> {
        self.allocations.tables_of(id).find_map(|table| {
            // One that has asked has itself waited for those ahead of it.
            let nearest = self.allocations.ahead_of(id, table).find(|other| !self.is_committing(*other))?;
            self.range_locks.trees_of(nearest).all(|it| it != root).then_some(nearest)
        })
    }

    /// Whether a writer may ask for a rowid allocation now. If not, it has been made to wait.
    pub fn may_take_allocation(&mut self, id: WriterId, table: PageNo, now: Instant) -> bool {
        !self
            .allocations
            .obstacle_to_taking(id, table)
            .is_some_and(|other| self.follow(id, other, Wait::RowidAllocation(table), now))
    }

    /// Gives a writer a rowid allocation if there is one to be had: its maximum rowid and its length. `Err` if it has been
    /// made to wait.
    pub fn take_allocation(
        &mut self,
        id: WriterId,
        request: &IdRequest,
        max_rowid: i64,
        saved: Version,
        now: Instant,
    ) -> Result<Option<(i64, Option<u32>)>, ()> {
        let taken = self.allocations.take(id, request, max_rowid, saved);
        self.wake_nudged(now);
        match taken {
            Ok(allocation) => {
                self.wake_followers(id, |wait| matches!(wait, Wait::RowidAllocation(_)), now);
                Ok(allocation)
            }
            Err(obstacle) if self.wait_for(id, obstacle, request.counter.table, now) => Err(()),
            Err(_) => Ok(None),
        }
    }

    /// Whether it is a writer's turn to commit changes to some keys. If not, it has been made to wait.
    pub fn may_commit_rows(&mut self, id: WriterId, keys: &[RangeLock], now: Instant) -> bool {
        if let Some((obstacle, table)) = self.allocations.obstacle_to_committing(id)
            && self.wait_for(id, obstacle, table, now)
        {
            return false;
        }
        // Going first would make the holder lose. One who has committed has nothing left to lose.
        let obstacle = self.range_locks.obstacle(id, keys, None, |other| !self.has_committed(other));
        !obstacle.is_some_and(|(other, root)| self.follow(id, other, Wait::Lock(root), now))
    }

    /// The same for the pages that its changes have turned out to rewrite.
    pub fn may_rewrite(
        &mut self,
        id: WriterId,
        mut pages: impl Iterator<Item = PageNo>,
        now: Instant,
    ) -> bool {
        let holder = pages.find_map(|page| {
            self.page_locks.holder(page).filter(|other| *other != id && !self.has_committed(*other))
        });
        !holder.is_some_and(|other| self.follow(id, other, Wait::Page, now))
    }

    /// Whether a writer that takes a table's next id would make everyone who has a rowid allocation there lose.
    pub fn would_trespass(&self, id: WriterId, table: PageNo) -> bool {
        !self.is_sole(id) && self.allocations.would_trespass(id, table)
    }

    /// A writer's changes have a version. Nobody should read those keys before that is durable.
    ///
    /// `max_rowid_of` gives a table's maximum rowid as the commit has left it.
    pub fn rows_sequenced(
        &mut self,
        id: WriterId,
        version: Version,
        keys: &[RangeLock],
        mut max_rowid_of: impl FnMut(&Counter) -> Option<i64>,
        now: Instant,
    ) {
        self.range_locks.grant(id, keys);
        keys.iter().for_each(|key| self.trees.changed(key.root(), now));
        self.end_reservation(id, now);
        let counters = self.allocations.counters_of(id);
        let max_rowids: Vec<_> =
            counters.iter().filter_map(|it| Some((it.table, max_rowid_of(it)?))).collect();
        max_rowids.iter().for_each(|(table, max_rowid)| self.allocations.note_use(id, *table, *max_rowid));
        self.allocations.release(id, Some(version), now);
        max_rowids.into_iter().for_each(|(table, max_rowid)| self.allocations.settle(table, max_rowid));
        self.wake_nudged(now);
        let committing = self.writers.get(&id).map(|writer| writer.followers.clone()).unwrap_or_default();
        let committing: Vec<_> = committing.into_iter().filter(|other| self.is_committing(*other)).collect();
        committing.into_iter().for_each(|other| self.wake_if_behind(other, id, |_| true, now));
        self.wake_followers(id, |wait| !matches!(wait, Wait::Lock(_)), now);
    }

    /// Passes on a writer's range locks and rowid allocations.
    pub(super) fn release_rows(&mut self, id: WriterId, now: Instant) {
        self.range_locks.release(id);
        self.end_reservation(id, now);
        self.allocations.release(id, None, now);
        self.wake_followers(id, |_| true, now);
    }

    pub(super) fn wake_nudged(&mut self, now: Instant) {
        for id in self.allocations.take_nudged() {
            if let Some(State::Waiting {
                at: Place::ReleasedAllocation | Place::Behind(_, Wait::RowidAllocation(_)),
                ..
            }) = self.state_of(id)
            {
                self.wake(id, now);
            }
        }
    }

    /// Whether a line has formed for one of a writer's range locks, which is to say more than one other.
    pub(super) fn has_line_for_lock(&self, id: WriterId) -> bool {
        let next = |leader: WriterId| {
            let followers = self.writers.get(&leader).into_iter().flat_map(|writer| &writer.followers);
            followers.copied().filter(move |it| {
                matches!(self.state_of(*it), Some(State::Waiting { at: Place::Behind(other, Wait::Lock(_)), .. }) if other == leader)
            })
        };
        next(id).flat_map(|first| std::iter::once(first).chain(next(first))).nth(1).is_some()
    }

    fn seniority(&self) -> Duration {
        (self.usual_duration * SENIORITY).clamp(LEAST_SENIORITY, MOST_SENIORITY)
    }

    fn state_of(&self, id: WriterId) -> Option<State> {
        self.writers.get(&id).map(|writer| writer.state)
    }

    fn has_committed(&self, id: WriterId) -> bool {
        matches!(self.state_of(id), Some(State::Saving(_)))
    }

    pub(super) fn is_committing(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.is_committing)
    }

    fn wait_for(&mut self, id: WriterId, obstacle: Obstacle, table: PageNo, now: Instant) -> bool {
        match obstacle {
            Obstacle::Writer(other) => return self.follow(id, other, Wait::RowidAllocation(table), now),
            Obstacle::ReleasedAllocation => self.wait(id, Place::ReleasedAllocation, now),
            Obstacle::Log => self.await_log(id, now),
        }
        true
    }

    /// Has one writer wait behind another, unless that would be a deadlock.
    pub(super) fn follow(&mut self, id: WriterId, other: WriterId, wait: Wait, now: Instant) -> bool {
        // Whoever it waited for could not commit before it has.
        if self.is_sole(id) {
            return false;
        }
        if self.is_impatient(id, wait) && self.is_blocked(other) {
            return false;
        }
        let is_forced = |writer: &mut super::Writer| std::mem::take(&mut writer.skips_next_lock);
        if !matches!(wait, Wait::RowidAllocation(_)) && self.writers.get_mut(&id).is_some_and(is_forced) {
            return false;
        }
        if self.waits_for(other, id) {
            // A lock can be done without, but a rowid allocation can't be. So if it is for a rowid allocation, another has
            // to go on.
            let is_for_lock = |it: &WriterId| {
                matches!(
                    self.state_of(*it),
                    Some(State::Waiting {
                        at: Place::Behind(_, Wait::Lock(_) | Wait::LockOrder(_) | Wait::Page),
                        ..
                    })
                )
            };
            let breakable = self.chain_from(other).take_while(|it| *it != id).find(is_for_lock);
            let Some(breakable) = breakable.filter(|_| matches!(wait, Wait::RowidAllocation(_))) else {
                return false;
            };
            self.writers.entry(breakable).and_modify(|writer| writer.skips_next_lock = true);
            self.wake(breakable, now);
        }
        let is_there = self.writers.contains_key(&other);
        if is_there {
            self.wait_behind(id, other, wait, now);
        }
        is_there
    }

    pub(super) fn wait_behind(&mut self, id: WriterId, other: WriterId, wait: Wait, now: Instant) {
        self.writers.entry(other).and_modify(|leader| leader.followers.push(id));
        self.wait(id, Place::Behind(other, wait), now);
        if matches!(wait, Wait::Lock(_)) {
            let followers = self.writers.get(&id).map(|writer| writer.followers.clone()).unwrap_or_default();
            for follower in followers {
                if let Some(State::Waiting { at: Place::Behind(leader, wait), .. }) = self.state_of(follower)
                    && leader == id
                    && self.is_impatient(follower, wait)
                {
                    self.wake(follower, now);
                }
            }
        }
    }

    /// All who are behind a rowid allocation wait with its holder, so it waits only for a lock that will soon be free. But
    /// where holders often want the same rows, going on without the lock would cost them more.
    fn is_impatient(&self, id: WriterId, wait: Wait) -> bool {
        let may_be_passed_over = match wait {
            Wait::Lock(root) => !self.trees.is_locked_in_order(root),
            Wait::Page => true,
            Wait::RowidAllocation(_) | Wait::LockOrder(_) | Wait::Reservation => false,
        };
        may_be_passed_over && self.allocations.is_ahead_of_any(id)
    }

    /// Whether a writer is itself in line for a lock, a page or a permit.
    fn is_blocked(&self, id: WriterId) -> bool {
        matches!(
            self.state_of(id),
            Some(State::Waiting {
                at: Place::Behind(_, Wait::Lock(_)) | Place::PageLock { .. } | Place::ConcurrencyLimit(_),
                ..
            })
        )
    }

    pub(super) fn wake_followers(&mut self, id: WriterId, is_meant: impl Fn(Wait) -> bool, now: Instant) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        let mut followers = std::mem::take(&mut writer.followers);
        followers.iter().for_each(|other| self.wake_if_behind(*other, id, &is_meant, now));
        followers.retain(|other| matches!(self.state_of(*other), Some(State::Waiting { at: Place::Behind(it, _), .. }) if it == id));
        self.writers.entry(id).and_modify(|writer| writer.followers = followers);
    }

    fn wake_if_behind(
        &mut self,
        id: WriterId,
        leader: WriterId,
        is_meant: impl Fn(Wait) -> bool,
        now: Instant,
    ) {
        if let Some(State::Waiting { at: Place::Behind(other, wait), .. }) = self.state_of(id)
            && other == leader
            && is_meant(wait)
        {
            self.wake(id, now);
        }
    }
}
