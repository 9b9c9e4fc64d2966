//! Making a writer wait for its turn at a table's ids, and at committing them.

use std::time::{Duration, Instant};

use pagefold_format::tree::{BTree, ColumnSet, KeyRange};
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::rows::{AllocationKind, Counter, IdRequest, LockMode, MOST_COUNTERS};
use pagefold_validator::RangeLock;

use super::lock_table::{Lock, Obstacles, Resource};
use super::rowid_allocations::Obstacle;
use super::tuning::LONG_HEAD_START;
use super::tuning::ids::{CROWD, LONGEST_VACANCY, SHORTEST_VACANCY, VACANCY_TRANSACTIONS};
use super::writer::{Place, State, Wait, Writer};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// Whether a writer may go on to a table's ids, whose sequence is in the tree at `root`. If not, it has been made to wait.
    ///
    /// Only a commit of pages can add the sequence's row, and such commits get in each other's way. So while the tree
    /// `lacks_row`, one writer goes on, and the others wait for that.
    pub fn may_use_sequence(
        &mut self,
        id: WriterId,
        table: PageNo,
        root: PageNo,
        lacks_row: bool,
        now: Instant,
    ) -> bool {
        if lacks_row {
            // No row has this key.
            let place = KeyRange::rowid(-i64::from(table.0));
            let lock = RangeLock::new(&BTree::table(root), place, LockMode::Exclusive);
            let locks = &mut Vec::from_iter(lock.map(|it| it.on(ColumnSet::of(0)).into()));
            return self.lock_ranges(id, locks, &mut None, now);
        }
        if self.is_queued_for(id, Resource::Keys(root)) {
            self.writers.entry(id).and_modify(|writer| writer.queued = None);
            self.locks.withdraw(id);
            self.wake_followers(id, |wait| wait == Wait::Lock(root), now);
        }
        true
    }

    /// Whether a writer may ask for a rowid allocation now. If not, it has been made to wait.
    pub fn may_take_allocation(&mut self, id: WriterId, request: &IdRequest, now: Instant) -> bool {
        let table = request.counter.table;
        if self.allocations.tables_of(id).any(|it| it == table) {
            return true;
        }
        if !self.intend_to_change(id, table, now) {
            return false;
        }
        let has_ids = self.allocations.is_holder(id);
        let is_committing = |other| self.writers.get(&other).is_some_and(|it| it.is_committing());
        let earlier = self.allocations.earlier_taker(id, table, is_committing);
        if has_ids && earlier.is_some_and(|obstacle| self.wait_for(id, obstacle, table, now)) {
            return false;
        }
        let queue = self.allocations.queue_for(table);
        let (locks, was_queued) = ([Lock::NextId(queue)], self.is_queued(id));
        let stakes = |it: &Writer| u32::from(it.losses) + u32::from(it.has_locked_reads);
        let urgency = self.writers.get(&id).map_or(0, stakes) + u32::from(has_ids);
        let rank = self.rank(id, LONG_HEAD_START * urgency, now);
        let mut obstacles = Obstacles::default();
        if !self.allocations.would_fill_vacancy(id, request) {
            // It has its number, and those in the queue are waiting for it.
            if !(has_ids && self.allocations.is_entangled(table)) {
                obstacles = self.locks.obstacles(id, &locks, rank.strict(), |_| true);
            }
            let earlier =
                earlier.and_then(|it| if let Obstacle::Writer(other) = it { Some(other) } else { None });
            let is_risky = request.kind == AllocationKind::InOrder
                && has_ids
                && self.allocations.holders().len() >= CROWD
                && self.allocations.is_unproven(table);
            let holders = earlier.into_iter().chain(self.allocations.holder_in_the_way(id, table, is_risky));
            obstacles.holders.extend(holders.map(|other| (other, &locks[0])));
        }
        if obstacles.waiter.is_none() && !obstacles.holders.is_empty() {
            self.allocations.watch(id, table);
        }
        let is_granted = self.grant_or_queue(id, &locks, rank, obstacles, now).is_none();
        // Its rows serve nobody while it stands in a long line, and whoever has ids and wants one of them makes it lose.
        if let Some((other, _)) = self.awaited_by(id).filter(|_| !is_granted && !has_ids)
            && self.allocations.takes_turns(other, queue)
            && let Some(writer) = self.writers.get_mut(&id)
        {
            writer.was_jammed |= writer.is_behind_waiter && writer.has_locked_reads;
        }
        if is_granted {
            self.locks.release(id, Resource::NextId(queue));
            self.wake_followers(id, |wait| was_queued && matches!(wait, Wait::RowidAllocation(_)), now);
        }
        is_granted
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
        if let Some(wrong) = self.random.allocation(max_rowid) {
            return Ok(wrong);
        }
        let is_new = self.allocations.tables_of(id).all(|it| it != request.counter.table);
        let taken = self.allocations.take(id, request, max_rowid, saved);
        self.wake_nudged(now);
        self.wake_followers(
            id,
            |wait| (is_new || taken.is_ok()) && matches!(wait, Wait::RowidAllocation(_)),
            now,
        );
        match taken {
            Ok(allocation) => Ok(allocation),
            Err(obstacle) if self.wait_for(id, obstacle, request.counter.table, now) => Err(()),
            Err(_) => Ok(None),
        }
    }

    /// Whether all who have earlier ids than a writer have committed. If not, it has been made to wait.
    pub(super) fn may_commit_ids(&mut self, id: WriterId, now: Instant) -> bool {
        let obstacle = self.allocations.obstacle_to_committing(id);
        !obstacle.is_some_and(|(obstacle, table)| self.wait_for(id, obstacle, table, now))
    }

    /// Whether a writer that commits new ids in a table now would make others lose who have a rowid allocation there.
    pub fn would_trespass(&mut self, id: WriterId, table: PageNo) -> bool {
        !self.is_sole(id) && self.allocations.would_trespass(id, table) && !self.random.ignores_obstacle()
    }

    /// A table in which a writer's ids have turned out to be wrong. All that it went on to take would be in vain.
    pub fn dropped_from(&self, id: WriterId) -> Option<PageNo> {
        self.allocations.dropped_from(id).filter(|_| !self.is_sole(id))
    }

    /// A writer has lost for its ids. Neither locks nor fewer permits would have helped, and the window sees to it.
    pub fn lose_ids(&mut self, id: WriterId, now: Instant) {
        self.slow_writers.lost(id, now);
        self.expect_other_writers(now);
        self.end(id, now);
    }

    /// A writer's commit has a version. `max_rowid_of` gives a table's maximum rowid as that has left it.
    pub(super) fn ids_sequenced(
        &mut self,
        id: WriterId,
        version: Version,
        mut max_rowid_of: impl FnMut(&Counter) -> Option<i64>,
        now: Instant,
    ) {
        let counters = self.allocations.counters_of(id);
        let max_rowids: Vec<_> =
            counters.iter().filter_map(|it| Some((it.table, max_rowid_of(it)?))).collect();
        let is_held_up = |other| {
            let writer = self.writers.get(&other).filter(|it| !it.is_committing());
            writer.is_some_and(|it| matches!(it.state, State::Waiting { .. }))
        };
        self.allocations.note_commit(id, &max_rowids, is_held_up);
        self.allocations.release(id, Some(version), now);
        max_rowids.into_iter().for_each(|(table, max_rowid)| _ = self.allocations.settle(table, max_rowid));
        self.wake_nudged(now);
    }

    /// The tables that have a line, and whose roots are among the pages that a commit has read.
    pub fn counters_among(&self, reads: &PageSet) -> Vec<Counter> {
        let counters = self.allocations.counters_in_use().filter(|it| reads.contains(it.table.0));
        counters.take(MOST_COUNTERS).cloned().collect()
    }

    /// A commit of pages has left a table with this maximum rowid. If it has taken the ids of others, its class locks its
    /// trees for a while, and so waits for such holders.
    pub fn note_page_commit(&mut self, id: WriterId, table: PageNo, max_rowid: i64) {
        if self.allocations.tables_of(id).any(|it| it == table) {
            return;
        }
        let victims = self.allocations.settle(table, max_rowid);
        self.teach_class(id, |it| it.note_victims(victims));
    }

    /// Learns from a wait that would close a cycle, if that goes through the lines of several tables.
    pub(super) fn note_deadlock_of_lines(&mut self, id: WriterId, other: WriterId, wait: Wait) {
        let others = self.chain_from(other).take_while(|it| *it != id);
        let waits = others.filter_map(|it| Some(self.awaited_by(it)?.1)).chain([wait]);
        let mut tables: Vec<_> = waits
            .filter_map(|it| if let Wait::RowidAllocation(table) = it { Some(table) } else { None })
            .collect();
        tables.sort_unstable();
        tables.dedup();
        if tables.len() > 1 {
            tables.into_iter().for_each(|table| self.allocations.note_deadlock(table));
        }
    }

    /// How long a vacancy may wait for a new holder. The last who was dropped for it needs time to come again.
    pub(super) fn vacancy_timeout(&self) -> Duration {
        (self.usual_duration * VACANCY_TRANSACTIONS).clamp(SHORTEST_VACANCY, LONGEST_VACANCY)
    }

    pub(super) fn wake_nudged(&mut self, now: Instant) {
        for id in self.allocations.take_nudged() {
            let Some(State::Waiting { at, .. }) = self.state_of(id) else { continue };
            let is_due = match at {
                Place::ReleasedAllocation | Place::Behind(_, Wait::RowidAllocation(_)) => true,
                Place::Behind(_, wait) => wait.may_be_skipped() && self.dropped_from(id).is_some(),
                Place::ConcurrencyLimit(_) | Place::Log | Place::Tick => false,
            };
            if is_due {
                self.wake(id, now);
            }
        }
    }

    fn wait_for(&mut self, id: WriterId, obstacle: Obstacle, table: PageNo, now: Instant) -> bool {
        match obstacle {
            Obstacle::Writer(other) => return self.follow(id, other, Wait::RowidAllocation(table), now),
            Obstacle::ReleasedAllocation => self.wait(id, Place::ReleasedAllocation, now),
            Obstacle::Log => self.await_log(id, now),
        }
        true
    }
}
