//! The time between a commit's place in the order and its being durable, in which nobody may read it.

use std::time::Instant;

use pagefold_format::{PageNo, Version};

use super::concurrency_limit::Outcome;
use super::tuning::rows::DURATION_MEMORY;
use super::tuning::{RECENT, headroom};
use super::writer::{Place, State};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// A writer's commit has a version. It keeps its page locks until that is durable.
    pub fn sequenced(
        &mut self,
        id: WriterId,
        version: Version,
        wrote: &[PageNo],
        new_pages: u64,
        now: Instant,
    ) {
        (self.last_commit, self.head) = (Some(now), version);
        self.contention.note_commit(id.link, now);
        self.trees.committed();
        self.earn_passes(id);
        self.growth += (new_pages as f32 - self.growth) / headroom::MEMORY;
        self.note_writes(id, wrote);
        let Some(writer) = self.writers.get_mut(&id) else { return };
        for (page, tree) in &writer.leaves {
            self.trees.locked(*tree, wrote.contains(page));
        }
        let (useful, has_waited) = (writer.time_inside(now), writer.since > writer.arrived);
        self.steer_intake(has_waited, now);
        self.set_state(id, State::Saving(version));
        self.at_log.push(id);
        self.leave_class(id, Outcome::Committed(useful), now);
    }

    /// Notes which interior pages a commit of pages has rewritten.
    pub fn note_churn(&mut self, interior_pages: &[PageNo]) {
        self.escalated_locks.committed(interior_pages);
    }

    /// The version after which a page counts as lately written.
    pub fn recent(&self) -> Version {
        self.marks[0]
    }

    /// Notes that a commit which is not yet durable has changed an entry in an interior page.
    pub fn shake(&mut self, page: PageNo, version: Version) {
        self.dirty_interior_pages.push((version, page));
    }

    /// Whether whoever reads this interior page before the log catches up is sure to lose.
    pub fn is_dirty_interior(&self, page: PageNo) -> bool {
        self.dirty_interior_pages.iter().any(|(_, dirty_interior_pages)| *dirty_interior_pages == page)
    }

    /// A writer can't go on until more of the log is durable.
    pub fn await_log(&mut self, id: WriterId, now: Instant) {
        self.wait(id, Place::Log, now);
        self.at_log.push(id);
    }

    /// Every version up to this one is durable.
    pub fn saved(&mut self, saved: Version, now: Instant) {
        if self.marked.is_none_or(|marked| now > marked + RECENT) {
            (self.marks, self.marked) = ([self.marks[1], saved], Some(now));
        }
        self.dirty_interior_pages.retain(|(version, _)| *version > saved);
        for id in std::mem::take(&mut self.at_log) {
            match self.writers.get(&id).map(|writer| writer.state) {
                Some(State::Saving(version)) if version <= saved => {
                    let took = now.saturating_duration_since(self.writers[&id].since);
                    self.usual_duration =
                        (self.usual_duration * (DURATION_MEMORY - 1) + took) / DURATION_MEMORY;
                    self.end(id, now);
                }
                Some(State::Saving(_)) => self.at_log.push(id),
                Some(State::Waiting { at: Place::Log, .. }) => self.wake(id, now),
                _ => {}
            }
        }
    }
}
