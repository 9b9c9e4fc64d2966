//! Keeping other commits out of the trees of a transaction that is too large to be done twice, or that changes the schema.
//!
//! Such a writer is *protected*. It may ask for more trees as it goes, and keeps them as `large_writers` says. Whoever
//! would change one of its trees waits, and gives up all that the writers of other trees could be waiting for. Of two
//! protected writers, the one that came first never waits at its commit for the other.
//!
//! A commit that changes the schema makes every open transaction lose. So it first *drains* the database: it closes the
//! entry queue, and lets those inside commit.

use std::time::Instant;

use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::protection::{Indexing, TreeSet};

use super::concurrency_limit::Outcome;
use super::database_lock::{BESIDE_OTHERS, Entry};
use super::lock_table::Resource;
use super::respite::{Obstruction, Respite};
use super::tuning::exclusive::{DRAIN, FREE};
use super::writer::{Place, Wait};
use super::{Scheduler, WriterId};

/// Each commit is compared with all of them, and a client chooses how many trees it names. Any more go unprotected.
const MOST_PROTECTED: usize = 64;
const MOST_BYTES_EACH: usize = 64 << 10;
/// A reservation that names more trees than this is taken to be for all.
const MOST_FORETOLD: usize = 128;

#[derive(Default)]
pub struct Protected {
    /// The protected writers, in the order in which they came.
    holders: Vec<Holder>,
    /// What those owe who have lately ended.
    respites: Vec<Respite>,
}

struct Holder {
    id: WriterId,
    trees: TreeSet,
    since: Instant,
    /// The last commit before it got its latest tree.
    granted_at: Version,
    awaits_reserved: bool,
    indexing: Option<Indexing>,
    /// Until when it may stay alone, if it has been let be so for a change of the schema.
    alone_until: Option<Instant>,
    /// Until when it has only its place, and lets others into its trees.
    starts_at: Option<Instant>,
    obstruction: Obstruction,
}

impl Protected {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.holders.iter().map(|holder| bytes_of(&holder.trees)).sum()
    }

    pub fn writers(&self) -> impl Iterator<Item = WriterId> {
        self.holders.iter().map(|holder| holder.id)
    }

    pub fn trees_of(&self, id: WriterId) -> Option<&TreeSet> {
        self.get(id).map(|holder| &holder.trees)
    }

    pub fn rename(&mut self, old: WriterId, new: WriterId) {
        self.holders.iter_mut().filter(|holder| holder.id == old).for_each(|holder| holder.id = new);
    }

    fn get(&self, id: WriterId) -> Option<&Holder> {
        self.holders.iter().find(|holder| holder.id == id)
    }

    fn get_mut(&mut self, id: WriterId) -> Option<&mut Holder> {
        self.holders.iter_mut().find(|holder| holder.id == id)
    }
}

impl Holder {
    fn is_finishing(&self) -> bool {
        self.indexing == Some(Indexing::Finishing)
    }
}

fn bytes_of(trees: &TreeSet) -> usize {
    trees.used.serialized_size() + trees.written.serialized_size()
}

impl Scheduler {
    pub fn is_protected(&self, id: WriterId) -> bool {
        self.protected.get(id).is_some()
    }

    pub fn has_protected(&self) -> bool {
        !self.protected.is_empty()
    }

    /// The last commit before a protected writer got its trees.
    pub fn protected_at(&self, id: WriterId) -> Option<Version> {
        self.protected.get(id).map(|holder| holder.granted_at)
    }

    /// Whether no other protected writer is in the way of some trees. Otherwise this one has been made to wait.
    pub fn may_have_trees(&mut self, id: WriterId, trees: &TreeSet, now: Instant) -> bool {
        let own = self.protected.get(id).map(|holder| &holder.trees);
        // A change of the schema that is under way may never be committed, and to wait for it would surely be to lose.
        let is_in_the_way = |other: &&Holder| {
            !other.trees.changes_schema()
                && other.trees.conflicts_with(trees)
                && own.is_none_or(|own| !other.trees.conflicts_with(own))
        };
        let other = self.rivals(id).find(is_in_the_way).map(|holder| holder.id);
        self.is_sole(id) || !other.is_some_and(|other| self.wait_for_holder(id, other, PageNo::FIRST, now))
    }

    /// Gives a writer some trees, whoever else has them.
    ///
    /// One that is alone stays so for one lease at most. Most changes of the schema are over by then, and cost nobody an attempt.
    pub fn protect_trees(&mut self, id: WriterId, trees: &TreeSet, now: Instant) {
        let has_room = (self.protected.holders.len() < MOST_PROTECTED || self.is_protected(id))
            && bytes_of(trees) <= MOST_BYTES_EACH;
        if self.lease.is_zero() || !has_room || !self.exclusive_budget.permits(now) {
            return;
        }
        let (mut trees, granted_at) = (trees.clone(), self.head);
        trees.add(PageNo::FIRST, false);
        match self.protected.holders.iter_mut().find(|holder| holder.id == id) {
            Some(holder) if holder.trees == trees => {}
            Some(holder) => (holder.trees, holder.granted_at) = (trees, granted_at),
            None => {
                let sole = self.writers.get(&id).filter(|_| self.is_sole(id));
                let alone_until =
                    sole.map(|it| if it.drains_since.is_some() { now } else { it.since } + self.lease);
                self.protected.holders.push(Holder {
                    id,
                    trees,
                    since: now,
                    granted_at,
                    awaits_reserved: false,
                    indexing: None,
                    alone_until,
                    starts_at: None,
                    obstruction: Obstruction::default(),
                });
                // Its trees are all that it needs. The leaf of `sqlite_sequence`, for one, it must not keep.
                self.leave_class(id, Outcome::Ended, now);
                self.release_parts(id, |it| matches!(it, Resource::Page(_) | Resource::Tree(_)), now);
            }
        }
    }

    /// Has one that has just been protected first let those in whom the last holder of its trees has kept waiting.
    pub fn grant_respite(&mut self, id: WriterId, now: Instant) {
        let Protected { holders, respites } = &self.protected;
        let saving = holders.iter().filter(|it| self.has_committed(it.id));
        let owed = saving.filter_map(|it| it.obstruction.respite(now)).chain(respites.iter().cloned());
        let is_its =
            |it: &Respite| self.protected.trees_of(id).is_some_and(|own| !own.used.is_disjoint(&it.roots));
        let starts_at = owed.filter(is_its).map(|it| it.until).max();
        self.protected.get_mut(id).into_iter().for_each(|holder| holder.starts_at = starts_at);
    }

    /// Whether that is over. If not, it has been made to wait.
    pub fn has_outwaited_respite(&mut self, id: WriterId, now: Instant) -> bool {
        let Some(holder) = self.protected.get_mut(id).filter(|it| it.starts_at.is_some()) else {
            return true;
        };
        if holder.starts_at > Some(now) {
            self.wait(id, Place::Tick, now);
            return false;
        }
        (holder.starts_at, holder.granted_at) = (None, self.head);
        true
    }

    /// Notes whether a protected writer could follow the commits of those who have the exclusive lock.
    pub fn note_indexing(&mut self, id: WriterId, indexing: Option<Indexing>, now: Instant) {
        let holder = self.protected.holders.iter_mut().find(|it| it.id == id && it.indexing != indexing);
        if let Some(holder) = holder {
            holder.indexing = indexing;
            self.wake_followers(id, |wait| matches!(wait, Wait::Protected(_) | Wait::Database), now);
        }
    }

    /// Whether a writer may go on to change some trees. If not, it has been made to wait.
    ///
    /// `first_changed` names one of them among the roots that it is given.
    pub fn may_pass_protected(
        &mut self,
        id: WriterId,
        first_changed: impl Fn(&PageSet) -> Option<PageNo>,
        now: Instant,
    ) -> bool {
        if self.protected.is_empty() {
            return true;
        }
        let alone_since = self.writers.get(&id).filter(|_| self.is_sole(id)).map(|writer| writer.arrived);
        let seniors = self.protected.holders.iter().take_while(|holder| holder.id != id);
        let obstacle = seniors
            .filter(|holder| {
                !self.has_committed(holder.id)
                    && holder.starts_at <= Some(now)
                    && alone_since.is_none_or(|since| holder.since < since)
            })
            .find_map(|holder| Some((holder.id, first_changed(&holder.trees.used)?)));
        let Some((holder, root)) = obstacle else { return true };
        if root != PageNo::FIRST && !self.is_protected(id) {
            self.protected.get_mut(holder).into_iter().for_each(|it| it.obstruction.note(root, now));
        }
        self.stop_being_alone(id, now);
        !self.wait_for_holder(id, holder, root, now)
    }

    /// Notes the only trees that a writer will change under the reservation that it has, or asks for.
    pub fn foretell(&mut self, id: WriterId, roots: impl Iterator<Item = PageNo>) {
        let roots: Vec<_> = roots.take(MOST_FORETOLD + 1).collect();
        if let Some(writer) = self.writers.get_mut(&id).filter(|_| roots.len() <= MOST_FORETOLD) {
            writer.foretold = roots;
        }
    }

    /// Whether a writer's commit under a reservation, which waits for nobody, could make a protected one lose.
    pub(super) fn could_undo(&self, id: WriterId, holder: WriterId) -> bool {
        self.writers.get(&id).zip(self.protected.get(holder)).is_some_and(|(writer, holder)| {
            let may_pass = writer.entry == Some(Entry::Lock) && holder.indexing == Some(Indexing::CatchingUp);
            writer.foretold.is_empty() && !may_pass
                || writer.foretold.iter().any(|root| holder.trees.used.contains(root.0))
        })
    }

    /// Whether those have committed who had been promised that they could, in a protected writer's trees. If not, it has been
    /// made to wait.
    pub fn has_outwaited_reserved(&mut self, id: WriterId, now: Instant) -> bool {
        let is_finishing = self.protected.get(id).is_some_and(Holder::is_finishing);
        let promised = self.find(|other, it| {
            let has_lock = self.is_sole(other) && self.is_sole_for_lock;
            (it.is_reserved && !it.foretold.is_empty() || has_lock && is_finishing)
                && self.could_undo(other, id)
        });
        let has_to_wait =
            promised.first().is_some_and(|other| self.follow(id, *other, Wait::Reservation, now));
        for holder in self.protected.holders.iter_mut().filter(|holder| holder.id == id) {
            if std::mem::replace(&mut holder.awaits_reserved, has_to_wait) {
                holder.granted_at = self.head;
            }
        }
        !has_to_wait
    }

    /// Whether all who were protected when a writer came have finished. If not, it has been made to wait.
    ///
    /// One who wants the whole database does so before it closes the entry queue, or everybody would wait with it.
    pub(super) fn has_outwaited_protected(&mut self, id: WriterId, now: Instant) -> bool {
        let arrived = self.writers.get(&id).filter(|_| !self.is_queued(id)).map(|writer| writer.arrived);
        let holder = self
            .rivals(id)
            .find(|it| (Some(it.since) <= arrived || it.is_finishing()) && self.could_undo(id, it.id))
            .map(|holder| holder.id);
        !holder.is_some_and(|holder| self.wait_for_holder(id, holder, PageNo::FIRST, now))
    }

    /// Whether those inside have committed, before a commit that changes the schema. If not, it has been made to wait.
    ///
    /// If it has no trees yet it gets those whose roots are among its `reads`, so that they don't make it lose.
    pub fn has_drained(&mut self, id: WriterId, reads: &PageSet, now: Instant) -> bool {
        let is_needless = self.writers.len() == 1 || self.is_sole(id) || self.lease.is_zero();
        let Some(writer) = self.writers.get_mut(&id).filter(|it| it.drains_since.is_none() && !is_needless)
        else {
            return true;
        };
        writer.drains_since = Some(now);
        if !self.is_protected(id) {
            self.protect_trees(id, &TreeSet { used: reads.clone(), written: PageSet::new() }, now);
        }
        let may_drain = self.is_protected(id);
        if may_drain {
            self.queue_to_be_alone(id, 0, now);
        }
        !may_drain
    }

    /// Has a commit stop waiting for those inside, and says whether it was. It must not fail for having been polite.
    pub fn cut_drain_short(&mut self, id: WriterId, now: Instant) -> bool {
        let writer = self.writers.get_mut(&id).filter(|writer| writer.drains_since.is_some());
        let was_draining = writer.and_then(|writer| writer.entry.take()).is_some();
        if was_draining {
            self.leave_queues(id, now);
            self.locks.grant(id, &BESIDE_OTHERS);
            self.wake(id, now);
        }
        was_draining
    }

    /// Whether one who wants to be alone should wait for another, who is inside.
    pub(super) fn is_worth_draining(&self, id: WriterId, other: WriterId, now: Instant) -> bool {
        let drains_since = self.writers.get(&id).and_then(|writer| writer.drains_since);
        // Those that begin as readers do not pass the entry queue, so there might be no end to them.
        let is_late = |since| self.writers.get(&other).is_some_and(|it| it.arrived > since + FREE);
        let is_long = self
            .protected
            .get(other)
            .is_some_and(|it| now > it.since + DRAIN || it.indexing == Some(Indexing::CatchingUp));
        !(drains_since.is_some_and(is_late) || is_long || self.is_held_up_by_protected(other))
    }

    fn is_held_up_by_protected(&self, id: WriterId) -> bool {
        self.has_protected()
            && self.chain_from(id).any(|it| matches!(self.awaited_by(it), Some((_, Wait::Protected(_)))))
    }

    /// Whether a writer has no need to wait for something, since nobody else can commit a change to it.
    pub(super) fn is_covered_by_protection(&self, id: WriterId, wait: Wait) -> bool {
        self.protected.get(id).is_some_and(|holder| match wait {
            Wait::Tree(tree) | Wait::Lock(tree) | Wait::LockOrder(tree) | Wait::PageLock { tree, .. } => {
                holder.trees.used.contains(tree.0)
            }
            Wait::Rewrite => true,
            Wait::Database | Wait::RowidAllocation(_) | Wait::Reservation | Wait::Protected(_) => false,
        })
    }

    /// Ends the moments alone that are over, and charges the budget for those who keep others waiting.
    pub(super) fn watch_protected(&mut self, now: Instant) {
        let holders: Vec<_> =
            self.protected.holders.iter().map(|it| (it.id, it.since, it.alone_until)).collect();
        for (id, since, alone_until) in holders {
            if !self.exclusive_budget.permits(now) {
                self.end_protection(id, now);
                self.wake_followers(id, |wait| matches!(wait, Wait::Protected(_)), now);
            }
            if alone_until.is_some_and(|until| now >= until) && !self.is_committing(id) {
                self.stop_being_alone(id, now);
            }
            let is_kept_long = |(_, wait): &_| matches!(wait, Wait::Protected(_)) && now > since + FREE;
            let waiters: Vec<_> = self.followers(id).filter(is_kept_long).collect();
            for (waiter, _) in waiters {
                self.exclusive_budget.start_spending(now);
                self.make_harmless(waiter, id, now);
            }
        }
    }

    pub(super) fn end_protection(&mut self, id: WriterId, now: Instant) {
        let Protected { holders, respites } = &mut self.protected;
        let Some(holder) = holders.extract_if(.., |holder| holder.id == id).next() else { return };
        respites.retain(|it| it.until > now);
        respites.extend(holder.obstruction.respite(now).filter(|_| respites.len() < MOST_PROTECTED));
        if self.sole.is_none() {
            self.exclusive_budget.stop_spending(now);
        }
    }

    /// The other protected writers that have yet to commit.
    fn rivals(&self, id: WriterId) -> impl Iterator<Item = &Holder> {
        self.protected.holders.iter().filter(move |holder| holder.id != id && !self.has_committed(holder.id))
    }

    /// Has a writer wait for a protected one, unless that would be a deadlock.
    fn wait_for_holder(&mut self, id: WriterId, holder: WriterId, root: PageNo, now: Instant) -> bool {
        // If the holder is draining the database, it must now leave this one out.
        if self.awaited_by(holder).is_some_and(|(_, wait)| wait == Wait::Database) {
            self.wake(holder, now);
        }
        self.leave_queues(id, now);
        if self.protected.get(holder).is_some_and(|it| now > it.since + FREE) {
            self.make_harmless(id, holder, now);
        }
        self.follow(id, holder, Wait::Protected(root), now)
    }

    /// Takes from a writer that has long to wait all that others could be waiting for. That may cost it its attempt.
    fn make_harmless(&mut self, id: WriterId, holder: WriterId, now: Instant) {
        let is_held =
            |table: PageNo| self.protected.get(holder).is_some_and(|it| it.trees.used.contains(table.0));
        if !self.allocations.tables_of(id).all(is_held) {
            self.allocations.release(id, None, now);
            self.wake_nudged(now);
            self.wake_followers(
                id,
                |wait| matches!(wait, Wait::RowidAllocation(_) | Wait::LockOrder(_)),
                now,
            );
        }
        self.leave_class(id, Outcome::Ended, now);
        self.release_parts(id, |resource| resource != Resource::Database, now);
    }

    /// Takes back some of a writer's locks on parts of the database.
    fn release_parts(&mut self, id: WriterId, is_meant: impl Fn(Resource) -> bool, now: Instant) {
        let resources: Vec<_> = self.locks.resources_of(id).filter(|it| is_meant(*it)).collect();
        self.tree_lockers.retain(|(other, _)| *other != id);
        for resource in &resources {
            self.locks.release(id, *resource);
            if let (Resource::Page(page), true) = (resource, self.locks.is_free(*resource)) {
                self.piggybacks.forget(*page);
            }
        }
        if !resources.is_empty() {
            self.wake_followers(id, Wait::may_be_skipped, now);
        }
    }

    /// Takes a writer out of the lock table's queues, and has those behind it ask again.
    fn leave_queues(&mut self, id: WriterId, now: Instant) {
        let was_queued = self.writers.get_mut(&id).and_then(|writer| writer.queued.take()).is_some();
        self.locks.withdraw(id);
        self.wake_followers(id, |wait| wait == Wait::Database || was_queued, now);
    }
}
