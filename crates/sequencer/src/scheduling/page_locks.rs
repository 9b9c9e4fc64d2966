//! Deciding whether a writer takes a page, waits for it, or reads it without a lock.

use std::time::Instant;

use pagefold_format::PageNo;
use pagefold_protocol::transaction::Route;

use super::lock_table::{Lock, Mode, Resource};
use super::{Class, HEAD_START, Scheduler, WriterId};

impl Scheduler {
    pub fn has_asked_for_pages(&self, id: WriterId) -> bool {
        self.writers
            .get(&id)
            .and_then(|it| it.membership)
            .is_some_and(|it| matches!(it.class, Class::Pages(_)))
    }

    /// A writer is about to read a page.
    pub fn approach_page(
        &mut self,
        id: WriterId,
        class: PageNo,
        losses: u8,
        Route { page, tree, parent, is_last_child }: Route,
        is_leaf: bool,
        now: Instant,
    ) {
        self.classify(id, Class::Pages(class), now);
        let is_at_end = if is_leaf { is_last_child } else { self.trees.is_above_end(tree, page) };
        self.writer(id, losses, now).is_at_end = is_at_end;
        if is_leaf {
            self.writer(id, losses, now).note_leaf(page, tree);
            if let Some(parent) = parent.filter(|_| is_last_child) {
                self.trees.note_end(tree, parent);
            }
        }
    }

    /// Whether it may now. If not, it has been made to wait.
    pub fn lock_page(&mut self, id: WriterId, losses: u8, route: Route, is_leaf: bool, now: Instant) -> bool {
        let Route { page, tree, .. } = route;
        let is_queued = self.is_queued(id);
        let is_worth_holding = match is_leaf {
            true => losses > 0 || self.trees.is_written(tree),
            false => self.escalated_locks.contains(page),
        };
        let is_covered = self.is_sole(id) || self.locks.whole_trees_of(id).any(|root| root == tree);
        if !(is_worth_holding || is_queued) || is_covered || self.lease.is_zero() {
            return true;
        }
        let has_others = self.locks.pages_of(id).next().is_some();
        let rank = self.rank(id, HEAD_START * (u32::from(losses) + u32::from(has_others)), now);
        let locks = [Lock::Page { page, tree }, Lock::Tree(tree, Mode::Intention)];
        let obstacles = self.locks.obstacles_among(id, &locks, rank.strict(), |other, is_waiting| {
            !(is_waiting && self.is_stalled_at_tree(other, now))
        });
        self.grant_or_queue(id, &locks, rank, obstacles, now).is_none()
    }

    /// The same for some leaves, each with its tree's root, and a writer that will not wait.
    pub fn take_if_free(&mut self, id: WriterId, leaves: &[(PageNo, PageNo)]) -> bool {
        let is_free = leaves.iter().all(|(leaf, _)| self.locks.is_free(Resource::Page(*leaf)));
        let Some(writer) = self.writers.get_mut(&id).filter(|_| is_free) else { return false };
        for &(page, tree) in leaves {
            writer.note_leaf(page, tree);
            if (writer.losses > 0 || self.trees.is_written(tree)) && !self.lease.is_zero() {
                self.locks.grant(id, &[Lock::Page { page, tree }]);
            }
        }
        true
    }

    /// The pages to hand over along with one that is locked.
    pub fn piggybacked_pages(&self, page: PageNo) -> &[PageNo] {
        self.piggybacks.of(page)
    }

    /// Learns from the pages that a writer's commit has written.
    pub(super) fn note_writes(&mut self, id: WriterId, wrote: &[PageNo]) {
        self.teach_class(id, |it| it.note_writes(wrote));
        for page in self.locks.pages_of(id) {
            match self.is_bottleneck(page) {
                true => self.piggybacks.wrote(page, wrote),
                false => self.piggybacks.forget(page),
            }
        }
    }

    /// Whether a third or more of all who wait for a page wait for this one.
    pub(super) fn is_bottleneck(&self, page: PageNo) -> bool {
        let waiters = self.locks.waiters(Resource::Page(page)).count();
        waiters > 0 && 3 * waiters >= self.page_waiters
    }
}
