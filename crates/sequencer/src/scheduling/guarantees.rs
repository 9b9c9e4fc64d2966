//! Keeping a statement that could not report a conflict from meeting one.
//!
//! Such a statement has its reads validated *before* it runs. From then until it commits, every commit that might
//! change them waits. Unlike a range lock, a guarantee is never passed over to end a deadlock, and it can't cause one,
//! since its holder waits for nobody.

use std::time::Instant;

use pagefold_format::tree::Meter;
use pagefold_protocol::rows::Rows;

use super::writer::Wait;
use super::{Scheduler, WriterId};
use crate::validation::Reach;

/// Each commit is compared with all that are out, and each new one with all commits that wait. These limit both.
const MOST_AT_ONCE: usize = 512;
const MOST_PARTS: usize = 8192;

/// The guarantees that are out, and the commits that wait for them.
#[derive(Default)]
pub struct Guarantees {
    given: Vec<(WriterId, Reach)>,
    waiting: Vec<(WriterId, Reach)>,
}

fn parts_of(reaches: &[(WriterId, Reach)]) -> usize {
    reaches.iter().map(|(_, reach)| reach.parts()).sum()
}

impl Guarantees {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    pub fn is_held_by(&self, id: WriterId) -> bool {
        self.given.iter().any(|(holder, _)| *holder == id)
    }

    pub fn release(&mut self, id: WriterId) {
        self.given.retain(|(holder, _)| *holder != id);
        self.waiting.retain(|(waiter, _)| *waiter != id);
    }
}

/// What comes of asking for a guarantee.
pub enum Prospect {
    /// It can be given, if the statement's reads are still valid.
    Clear,
    /// The writer has been made to wait.
    Waiting,
    Refused,
}

impl Scheduler {
    /// Whether anyone stands in the way of a guarantee.
    pub fn prospect_of_guarantee(&mut self, id: WriterId, reach: &Reach, now: Instant) -> Prospect {
        let Guarantees { given, waiting } = &self.guarantees;
        let is_full = given.len() >= MOST_AT_ONCE || parts_of(given) >= MOST_PARTS;
        // Guarantees need not pass the door, so a stream of them could keep it shut.
        if self.sole.is_some() || self.is_door_overdue(now) || is_full || self.guarantees.is_held_by(id) {
            return Prospect::Refused;
        }
        let meter = &mut { Meter::RANGES };
        // A commit that waits goes first, or a stream of guarantees would keep it out for ever.
        let obstacle = (waiting.iter().find(|(other, theirs)| *other != id && theirs.disturbs(reach, meter)))
            .or_else(|| {
                given
                    .iter()
                    .find(|(_, theirs)| theirs.disturbs(reach, meter) || reach.disturbs(theirs, meter))
            });
        match obstacle.map(|(other, _)| *other) {
            None => Prospect::Clear,
            Some(other) if self.follow(id, other, Wait::Guarantee, now) => Prospect::Waiting,
            Some(_) => Prospect::Refused,
        }
    }

    pub fn guarantee(&mut self, id: WriterId, reach: Reach, now: Instant) {
        self.guarantees.given.push((id, reach));
        self.writers.entry(id).and_modify(|writer| writer.guaranteed = Some(now));
    }

    pub fn is_guaranteed(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.guaranteed.is_some())
    }

    /// Whether a commit leaves every guarantee to others whole. If not, its writer has been made to wait.
    pub fn may_pass_guarantees(&mut self, id: WriterId, rows: &Rows, now: Instant) -> bool {
        if self.guarantees.given.iter().all(|(holder, _)| *holder == id) {
            return true;
        }
        // What it foretold has been compared with each of the others already.
        if self.guarantees.given.iter().any(|(holder, own)| *holder == id && own.includes(rows)) {
            return true;
        }
        let (reach, meter) = (Reach::of_commit(rows), &mut { Meter::RANGES });
        let holder = self
            .guarantees
            .given
            .iter()
            .find(|(other, theirs)| *other != id && reach.disturbs(theirs, meter));
        let Some(&(holder, _)) = holder else { return true };
        // One that has gone beyond its own guarantee gives that up, so that no holder ever waits.
        self.end_guarantee(id, now);
        let is_full = parts_of(&self.guarantees.waiting) >= MOST_PARTS;
        self.guarantees.waiting.push((id, if is_full { Reach::unbounded() } else { reach }));
        self.wait_behind(id, holder, Wait::Guarantee, now);
        false
    }

    pub(super) fn end_guarantee(&mut self, id: WriterId, now: Instant) {
        self.guarantees.release(id);
        if self.writers.get_mut(&id).and_then(|writer| writer.guaranteed.take()).is_some() {
            self.wake_followers(id, |wait| wait == Wait::Guarantee, now);
        }
    }
}
