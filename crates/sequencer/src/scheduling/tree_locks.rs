//! Locks on whole tables and indexes, for a writer of pages that could not otherwise count on committing.
//!
//! While it has a tree, nobody else commits a change there, takes an exact id there, or locks one of its pages. Those who
//! use other trees never notice. A writer takes all of its trees at once and before it reads them, so these locks cause no
//! deadlock among themselves, and nothing that it goes on to read can change.
//!
//! Others declare their *intention* on a tree as late as they can. A writer of rows is validated by its rows, so it need
//! not wait until it commits, and is not waited for.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, PageSet, Version};

use super::concurrency_limit::TreeEscalation;
use super::lock_table::{Lock, Mode, Obstacles, Precedence, Resource};
use super::tuning::exclusive::DRAIN;
use super::tuning::tree_locks::LOSSES_BEFORE_TREES;
use super::writer::{Place, State, Wait};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// Whether a writer has some trees to itself. If not, it has been made to wait.
    pub fn lock_trees(&mut self, id: WriterId, roots: &[PageNo], now: Instant) -> bool {
        // Commits that have waited for the last holder go before the next.
        let are_commits_due = self.ready.iter().any(|other| self.is_committing(*other));
        let Some(writer) = self.writers.get_mut(&id) else { return true };
        writer.has_yielded = are_commits_due && !writer.has_yielded;
        if writer.has_yielded {
            self.wake(id, now);
            return false;
        }
        let locks: Vec<_> = roots.iter().map(|root| Lock::Tree(*root, Mode::Exclusive)).collect();
        let rank = self.rank(id, Duration::ZERO, now);
        let obstacles = self.obstacles_in_trees(id, &locks, rank.strict(), now);
        if self.grant_or_queue(id, &locks, rank, obstacles, now).is_some() {
            return false;
        }
        self.tree_lockers.retain(|(other, _)| *other != id);
        self.tree_lockers.push((id, self.head));
        true
    }

    /// The same for the trees that a writer's class is known to need, if it needs any.
    pub fn lock_trees_of_class(&mut self, id: WriterId, now: Instant) -> bool {
        let Some(writer) = self.writers.get_mut(&id) else { return true };
        let class = writer.membership.and_then(|it| self.concurrency_limits.get(&it.class));
        let keeps_losing = writer.losses >= LOSSES_BEFORE_TREES;
        let of_class = || class.map(|it| it.trees_to_lock(keeps_losing)).unwrap_or_default();
        let roots = writer.trees_to_lock.get_or_insert_with(of_class);
        let mut roots = std::mem::take(roots);
        let is_done = roots.is_empty() || self.lease.is_zero() || self.lock_trees(id, &roots, now);
        if !is_done {
            self.writers
                .entry(id)
                .and_modify(|writer| writer.trees_to_lock = Some(std::mem::take(&mut roots)));
        }
        is_done
    }

    /// Tells a writer's class something, if that is a class of pages.
    pub(super) fn teach_class(&mut self, id: WriterId, lesson: impl FnOnce(&mut TreeEscalation)) {
        let membership = self.writers.get(&id).and_then(|writer| writer.membership);
        membership.and_then(|it| self.concurrency_limits.get_mut(&it.class)?.escalation()).map(lesson);
    }

    /// The last commit before a writer got its trees, if it has any.
    pub fn trees_locked_at(&self, id: WriterId) -> Option<Version> {
        self.tree_lockers.iter().find(|(other, _)| *other == id).map(|(_, version)| *version)
    }

    /// Whether a writer may go on to take ids in a tree. If not, it has been made to wait.
    pub(super) fn intend_to_change(&mut self, id: WriterId, root: PageNo, now: Instant) -> bool {
        if !self.is_queued_for(id, Resource::Tree(root))
            && self.locks.resources_of(id).any(|it| it == Resource::Tree(root))
        {
            return true;
        }
        let locks = [Lock::Tree(root, Mode::Intention)];
        let rank = self.rank(id, Duration::ZERO, now);
        // One who waits for the tree may well be waiting for this writer's other ids.
        let has_ids = self.allocations.tables_of(id).next().is_some();
        let passing = if has_ids { rank.passing(self.seniority(), now) } else { rank.strict() };
        let obstacles = self.obstacles_in_trees(id, &locks, passing, now);
        self.grant_or_queue(id, &locks, rank, obstacles, now).is_none()
    }

    fn obstacles_in_trees<'a>(
        &self,
        id: WriterId,
        locks: &'a [Lock],
        precedence: Precedence,
        now: Instant,
    ) -> Obstacles<'a> {
        self.locks.obstacles_among(id, locks, precedence, |other, is_waiting| {
            !(self.has_committed(other) || is_waiting && self.is_stalled_at_tree(other, now))
        })
    }

    /// Whether a writer has waited long for one other to leave a tree. It is passed until that one has, or a slow writer of
    /// one table would hold up all the tables that this one wants.
    pub(super) fn is_stalled_at_tree(&self, id: WriterId, now: Instant) -> bool {
        self.writers.get(&id).is_some_and(|writer| {
            matches!(writer.state, State::Waiting { at: Place::Behind(_, Wait::Tree(_)), since } if now >= since + DRAIN)
        })
    }

    /// Has those ask again who are in line behind such a writer.
    pub(super) fn pass_stalls_at_trees(&mut self, now: Instant) {
        for id in self.find(|id, writer| !writer.followers.is_empty() && self.is_stalled_at_tree(id, now)) {
            self.wake_followers(id, |wait| matches!(wait, Wait::Tree(_)), now);
        }
    }

    /// Whether nobody else has a tree that a commit may change: one in which it changes rows, or whose root it has read as
    /// a page. Otherwise it has been made to wait.
    pub fn may_change_trees(
        &mut self,
        id: WriterId,
        is_changed: impl Fn(PageNo) -> bool,
        reads: &PageSet,
        now: Instant,
    ) -> bool {
        let others = self.tree_lockers.iter().map(|(other, _)| *other);
        let obstacle = others.filter(|other| *other != id && !self.has_committed(*other)).find_map(|other| {
            let mut roots = self.locks.whole_trees_of(other);
            Some((other, roots.find(|root| is_changed(*root) || reads.contains(root.0))?))
        });
        !obstacle.is_some_and(|(other, root)| self.follow(id, other, Wait::Tree(root), now))
    }
}
