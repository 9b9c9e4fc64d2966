//! Deciding whether a writer takes a page, waits for it, or reads it without a turn.

use std::time::Instant;

use pagefold_format::PageNo;
use pagefold_protocol::transaction::Route;

use super::writer::Place;
use super::{Class, HEAD_START, Scheduler, WriterId};

impl Scheduler {
    /// A writer is about to read a page.
    pub fn advisory_lock(
        &mut self,
        id: WriterId,
        class: PageNo,
        losses: u8,
        route: Route,
        is_leaf: bool,
        now: Instant,
    ) {
        let Route { page, tree, parent, is_last_child } = route;
        self.writer(id, losses, now);
        self.classify(id, Class::Pages(class), now);
        if is_leaf {
            self.writer(id, losses, now).note_leaf(page, tree);
            parent.inspect(|parent| self.escalated_locks.passed(*parent, is_last_child));
        }
        let is_worth_holding = if is_leaf {
            losses > 0 || self.trees.is_written(tree)
        } else {
            self.escalated_locks.contains(page)
        };
        if !is_worth_holding || self.is_sole(id) || self.lease.is_zero() {
            return self.wake(id, now);
        }
        match self.page_locks.holder(page) {
            None => {
                self.page_locks.take(page, id);
                self.writer(id, losses, now).page_locks.push(page);
                self.wake(id, now);
            }
            // One of a cycle has to lose. Letting this one go on leaves that to validation.
            Some(holder) if self.waits_for(holder, id) => self.wake(id, now),
            Some(_) => {
                let holds = !self.writer(id, losses, now).page_locks.is_empty();
                self.page_locks.queue(page, id, now, HEAD_START * (u32::from(losses) + u32::from(holds)));
                self.wait(id, Place::PageLock { page, tree }, now);
                let appends_under = if is_leaf {
                    parent.filter(|_| is_last_child)
                } else {
                    Some(page).filter(|escalated_lock| self.escalated_locks.is_for_appends(*escalated_lock))
                };
                if let Some(parent) = appends_under {
                    self.escalated_locks.waited(parent, now);
                }
            }
        }
    }

    /// As [`Scheduler::advisory_lock`], for a writer that will not wait. Says whether it may read the leaves.
    pub fn take_if_free(&mut self, id: WriterId, leaves: &[(PageNo, PageNo)]) -> bool {
        let is_free = leaves.iter().all(|(leaf, _)| self.page_locks.holder(*leaf).is_none());
        let Some(writer) = self.writers.get_mut(&id).filter(|_| is_free) else { return false };
        for &(leaf, tree) in leaves {
            writer.note_leaf(leaf, tree);
            if (writer.losses > 0 || self.trees.is_written(tree)) && !self.lease.is_zero() {
                self.page_locks.take(leaf, id);
                writer.page_locks.push(leaf);
            }
        }
        true
    }

    /// The pages to hand over along with one that is locked.
    pub fn piggybacked_pages(&self, page: PageNo) -> &[PageNo] {
        self.page_locks.piggybacked_pages(page)
    }

    /// Whether a writer holds the page or the rows that are holding the database back.
    pub fn is_awaited(&self, id: WriterId) -> bool {
        self.has_line_for_lock(id)
            || self.is_sole_for_lock && !self.entry_queue.is_empty()
            || self.writers.get(&id).is_some_and(|writer| {
                writer.page_locks.iter().any(|page| self.page_locks.is_bottleneck(*page))
            })
    }

    pub(super) fn pass_on(&mut self, page: PageNo, now: Instant) {
        let Some(id) = self.page_locks.pass_on(page) else { return };
        self.wake(id, now);
        self.writers.entry(id).and_modify(|writer| writer.page_locks.push(page));
    }
}
