//! Who waits for whom, whatever for.
//!
//! A writer waits behind one other at a time, and asks again when that one has moved on. So the graph is a forest, and a
//! deadlock shows as it is about to form. If one of the cycle only stands in a queue, it passes those before it. Otherwise one goes on
//! without its lock, and it is left to validation which of them loses.
//! Those in line for a permit are not in the graph. They hold nothing, so nobody waits for them.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use foldhash::HashSet;

use super::concurrency_limit::{ConcurrencyLimit, TreeEscalation};
use super::lock_table::{Lock, Obstacles, Rank, Resource};
use super::writer::{Place, Queued, State, Wait, Writer};
use super::{Scheduler, WriterId};

/// To find that a wait would close a cycle takes a walk through the graph. One request gets only so many.
const MOST_TRIES: usize = 16;

impl Scheduler {
    /// A writer's place in the queues of the lock table, or the one that it would have if it had to wait now.
    pub(super) fn rank(&mut self, id: WriterId, head_start: Duration, now: Instant) -> Rank {
        let queued = self.writers.get(&id).and_then(|writer| writer.queued);
        let waited = self.writers.get(&id).and_then(Writer::overlong_wait).unwrap_or_default();
        queued.map_or_else(|| self.locks.next_rank(head_start + waited, now), |queued| queued.rank)
    }

    /// Whether a writer has a request in the lock table that has not been granted.
    pub(super) fn is_queued(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.queued.is_some())
    }

    pub(super) fn is_queued_for(&self, id: WriterId, resource: Resource) -> bool {
        self.writers.get(&id).and_then(|writer| writer.queued).is_some_and(|it| it.resource == resource)
    }

    /// Gives a writer some locks, or else has it wait behind one of their obstacles and says for what.
    pub(super) fn grant_or_queue(
        &mut self,
        id: WriterId,
        locks: &[Lock],
        rank: Rank,
        obstacles: Obstacles<'_>,
        now: Instant,
    ) -> Option<Wait> {
        let wait = self.follow_any(id, obstacles, now);
        let is_behind_commit = self.awaited_by(id).is_some_and(|(other, _)| self.has_committed(other));
        let writer = self.writers.get_mut(&id)?;
        match (wait, &mut writer.queued) {
            (Some(_), Some(queued)) => queued.is_behind_commit |= is_behind_commit,
            (Some(_), None) => {
                let (resource, is_empty_handed) = (locks[0].resource(), false);
                writer.queued =
                    Some(Queued { rank, since: now, resource, is_behind_commit, is_empty_handed });
                self.locks.enqueue(id, locks, rank);
            }
            (None, queued) => {
                queued.take().inspect(|_| self.locks.withdraw(id));
                self.locks.grant(id, locks);
            }
        }
        wait
    }

    /// Has a writer wait behind one of some others, unless each would be a deadlock.
    pub(super) fn follow_any(
        &mut self,
        id: WriterId,
        obstacles: Obstacles<'_>,
        now: Instant,
    ) -> Option<Wait> {
        if let Some((other, lock)) = obstacles.waiter
            && !self.waits_for(other, id)
            && self.is_worth_following(id, other, Wait::of(lock))
        {
            self.stand_behind(id, other, Wait::of(lock), true, now);
            return Some(Wait::of(lock));
        }
        let mut tried = HashSet::default();
        let distinct = obstacles.holders.into_iter().rev().filter(|(other, _)| tried.insert(*other));
        let mut waits = distinct.take(MOST_TRIES).map(|(other, lock)| (other, Wait::of(lock)));
        waits.find(|(other, wait)| self.follow(id, *other, *wait, now)).map(|(_, wait)| wait)
    }

    /// Has one writer wait for what another holds, unless that would be a deadlock.
    pub(super) fn follow(&mut self, id: WriterId, other: WriterId, wait: Wait, now: Instant) -> bool {
        if !self.is_worth_following(id, other, wait) {
            return false;
        }
        if self.waits_for(other, id) {
            let Some(breaker) = self.other_to_break_cycle(id, other, wait) else { return false };
            // It will find the cycle when it asks again.
            self.wake(breaker, now);
        }
        self.wait_behind(id, other, wait, now);
        true
    }

    fn is_worth_following(&mut self, id: WriterId, other: WriterId, wait: Wait) -> bool {
        // Whoever it waited for could not commit before it has.
        if self.is_sole(id) || !self.writers.contains_key(&other) || self.random.ignores_obstacle() {
            return false;
        }
        if self.is_impatient(id, wait) && self.is_blocked(other) || self.is_covered_by_protection(id, wait) {
            return false;
        }
        // The other will keep its lock until this one has committed, and all behind them would wait meanwhile.
        !(matches!(wait, Wait::Lock(_))
            && self.allocations.is_holder(id)
            && self.allocations.is_ahead(id, other))
    }

    /// Who is to stop waiting, in the cycle that a writer is about to close. `None` if that is the writer itself.
    fn other_to_break_cycle(&mut self, id: WriterId, other: WriterId, wait: Wait) -> Option<WriterId> {
        let others = self.chain_from(other).take_while(|it| *it != id);
        let cycle: Vec<_> = others.filter_map(|it| Some((it, self.awaited_by(it)?.1))).collect();
        // To pass one who only waits costs nobody an attempt.
        let may_pass = |(it, wait): &&(WriterId, Wait)| {
            self.writers[it].is_behind_waiter && matches!(wait, Wait::Lock(_) | Wait::RowidAllocation(_))
        };
        if let Some((passer, _)) = cycle.iter().find(may_pass) {
            return Some(*passer);
        }
        if matches!(wait, Wait::PageLock { .. }) {
            self.teach_class(id, TreeEscalation::note_deadlock);
            self.teach_class(other, TreeEscalation::note_deadlock);
        }
        // Whoever goes on without its lock is likely to commit first. So that is the one who has lost most often.
        let claim = |it: WriterId, wait: Wait| wait.may_be_skipped().then(|| self.writers[&it].losses);
        let claims = cycle.into_iter().map(|(it, wait)| (it, claim(it, wait)));
        let strongest = claims.min_by_key(|(_, claim)| Reverse(*claim));
        let strongest = strongest.filter(|(_, theirs)| *theirs > claim(id, wait));
        if strongest.is_none() {
            self.note_deadlock_of_lines(id, other, wait);
        }
        strongest.map(|(it, _)| it)
    }

    pub(super) fn wait_behind(&mut self, id: WriterId, other: WriterId, wait: Wait, now: Instant) {
        self.stand_behind(id, other, wait, false, now);
    }

    fn stand_behind(&mut self, id: WriterId, other: WriterId, wait: Wait, is_waiter: bool, now: Instant) {
        self.writers.entry(other).and_modify(|leader| leader.followers.push(id));
        self.writers.entry(id).and_modify(|writer| writer.is_behind_waiter = is_waiter);
        self.wait(id, Place::Behind(other, wait), now);
        if matches!(wait, Wait::Lock(_)) {
            if self.is_blocked(other) {
                self.note_jam(id);
            }
            for (follower, wait) in Vec::from_iter(self.followers(id)) {
                if matches!(wait, Wait::Lock(_)) {
                    self.note_jam(follower);
                }
                if self.is_impatient(follower, wait) {
                    self.wake(follower, now);
                }
            }
        }
    }

    /// A writer waits for a range behind one who is blocked. In a plain queue that is no jam.
    fn note_jam(&mut self, id: WriterId) {
        self.writers.entry(id).and_modify(|writer| writer.was_jammed |= !writer.is_behind_waiter);
    }

    /// Has those ask again who wait behind a writer for some things.
    pub(super) fn wake_followers(&mut self, id: WriterId, is_meant: impl Fn(Wait) -> bool, now: Instant) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        let mut followers = std::mem::take(&mut writer.followers);
        followers.retain(|follower| match self.awaited_by(*follower).filter(|(leader, _)| *leader == id) {
            Some((_, wait)) if is_meant(wait) => {
                self.wake(*follower, now);
                false
            }
            awaited => awaited.is_some(),
        });
        self.writers.entry(id).and_modify(|writer| writer.followers = followers);
    }

    /// Those who wait right behind a writer, and what for.
    pub(super) fn followers(&self, id: WriterId) -> impl Iterator<Item = (WriterId, Wait)> {
        let followers = self.writers.get(&id).into_iter().flat_map(|writer| &writer.followers);
        followers
            .filter_map(move |it| Some((*it, self.awaited_by(*it).filter(|(leader, _)| *leader == id)?.1)))
    }

    /// Whom a writer waits behind, and what for.
    pub(super) fn awaited_by(&self, id: WriterId) -> Option<(WriterId, Wait)> {
        match self.writers.get(&id)?.state {
            State::Waiting { at: Place::Behind(other, wait), .. } => Some((other, wait)),
            _ => None,
        }
    }

    /// Whether `from` is `to`, or waits for one who does, and so on.
    fn waits_for(&self, from: WriterId, to: WriterId) -> bool {
        let has_followers = self.writers.get(&to).is_some_and(|writer| !writer.followers.is_empty());
        from == to || has_followers && self.chain_from(from).any(|id| id == to)
    }

    /// A writer, the one that it waits for, and so on.
    pub(super) fn chain_from(&self, first: WriterId) -> impl Iterator<Item = WriterId> {
        std::iter::successors(Some(first), |id| Some(self.awaited_by(*id)?.0)).take(self.writers.len())
    }

    /// All who are behind a rowid allocation wait with its holder, so it waits only for a lock that will soon be free. But
    /// where holders often want the same rows, going on without the lock would cost them more.
    fn is_impatient(&self, id: WriterId, wait: Wait) -> bool {
        let may_be_passed_over = match wait {
            Wait::Lock(root) => !self.trees.is_locked_in_order(root),
            Wait::Rewrite => true,
            _ => false,
        };
        may_be_passed_over && self.allocations.is_ahead_of_any(id)
    }

    /// Whether a writer is itself in line for a range or a page.
    fn is_blocked(&self, id: WriterId) -> bool {
        matches!(self.awaited_by(id), Some((_, Wait::Lock(_) | Wait::PageLock { .. })))
    }

    /// Panics if a writer could wait for ever, or if anything is held by one that has gone.
    pub fn check_invariants(&self) {
        for (id, writer) in &self.writers {
            assert!(self.chain_from(*id).skip(1).all(|other| other != *id), "{id:?} is in a deadlock");
            let State::Waiting { at, .. } = writer.state else { continue };
            let will_be_woken = match at {
                Place::ConcurrencyLimit(class) => {
                    !self.holds_anything(*id) && self.concurrency_limits[&class].load.inside > 0
                }
                Place::Tick => true,
                Place::Log => self.at_log.contains(id),
                Place::Behind(leader, _) => self.followers(leader).any(|(follower, _)| follower == *id),
                Place::ReleasedAllocation => self.allocations.has_released(),
            };
            assert!(will_be_woken, "{id:?} waits at {at:?} for nothing");
        }
        for (class, ConcurrencyLimit { load, .. }) in &self.concurrency_limits {
            let is_inside =
                |writer: &Writer| writer.membership.is_some_and(|it| it.class == *class && it.has_permit);
            let is_in_line = |writer: &Writer| matches!(writer.state, State::Waiting { at, .. } if at == Place::ConcurrencyLimit(*class));
            assert_eq!(load.inside, self.find(|_, writer| is_inside(writer)).len(), "{class:?}");
            assert_eq!(load.line.len(), self.find(|_, writer| is_in_line(writer)).len(), "{class:?}");
        }
        for holder in self.locks.writers().chain(self.allocations.holders()) {
            assert!(self.writers.contains_key(&holder), "{holder:?} has gone, and still holds something");
        }
    }
}
