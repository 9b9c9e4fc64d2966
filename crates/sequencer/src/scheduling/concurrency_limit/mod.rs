//! Admission control: how many transactions of one class may be under way.
//!
//! A transaction that waits for a lock holds others, and has read what may go stale. One that waits here holds nothing and
//! can't lose. The permits and their line are the same for all classes, but the limit is steered in one of two ways.

mod by_losses;
mod by_throughput;
mod tree_escalation;

use std::time::{Duration, Instant};

use pagefold_format::PageNo;

use self::by_losses::ByLosses;
pub use self::by_losses::LossRate;
use self::by_throughput::ByThroughput;
pub use self::tree_escalation::TreeEscalation;
use super::WriterId;
use super::lock_table::Rank;
use super::tuning::page_concurrency::WEIGHT_OF_OVERDUE_COMMIT;
use super::tuning::row_concurrency::LONGEST_STALL;
use super::wait_queue::WaitQueue;

/// A kind of transaction, known by the root of the first tree that it reads, and by how it reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    Rows(PageNo),
    Pages(PageNo),
}

/// How an attempt has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// After running for this long, apart from its waits for others.
    Committed(Duration),
    Lost,
    /// In any other way.
    Ended,
}

/// The concurrency limit of one class.
pub struct ConcurrencyLimit {
    steering: Steering,
    pub load: Load,
    /// When the line formed, or when the holder of a permit last committed if that is later.
    last_progress: Option<Instant>,
}

/// Those who have a class's permits, and those who wait for one.
#[derive(Default)]
pub struct Load {
    pub inside: usize,
    /// How many of those inside are waiting for a page.
    pub blocked: usize,
    pub line: WaitQueue,
}

enum Steering {
    Rows(ByThroughput),
    Pages(ByLosses, TreeEscalation),
}

impl Class {
    pub fn root(self) -> PageNo {
        let (Self::Rows(root) | Self::Pages(root)) = self;
        root
    }
}

impl ConcurrencyLimit {
    pub fn new(class: Class) -> Self {
        let steering = match class {
            Class::Rows(_) => Steering::Rows(ByThroughput::default()),
            Class::Pages(_) => Steering::Pages(ByLosses::default(), TreeEscalation::default()),
        };
        Self { steering, load: Load::default(), last_progress: None }
    }

    pub fn limit(&self) -> usize {
        match &self.steering {
            Steering::Rows(steering) => steering.limit(),
            Steering::Pages(_, escalation) if escalation.is_on() => 1,
            Steering::Pages(steering, _) => steering.limit(),
        }
    }

    /// Whether newcomers should ask before they start, while the database has so many writers. Otherwise they save the
    /// round trip.
    pub fn is_crowded(&self, writers: usize) -> bool {
        match &self.steering {
            Steering::Rows(steering) => steering.is_crowded(writers),
            Steering::Pages(steering, escalation) => {
                escalation.is_on() && writers > 2 || steering.is_crowded(&self.load, writers)
            }
        }
    }

    /// The roots of the trees that one of its transactions should lock before it reads.
    pub fn trees_to_lock(&self, keeps_losing: bool) -> Vec<PageNo> {
        match &self.steering {
            Steering::Pages(_, escalation) if escalation.is_on() || keeps_losing => {
                escalation.trees().collect()
            }
            _ => Vec::new(),
        }
    }

    /// What decides that, if it is a class of pages.
    pub fn escalation(&mut self) -> Option<&mut TreeEscalation> {
        if let Steering::Pages(_, escalation) = &mut self.steering { Some(escalation) } else { None }
    }

    pub fn has_room(&self) -> bool {
        self.load.inside < self.limit()
    }

    /// Puts a writer in line for a permit.
    pub fn join(&mut self, writer: WriterId, rank: Rank, now: Instant) {
        if self.load.line.is_empty() {
            self.last_progress = Some(now);
        }
        self.load.line.join(writer, rank);
    }

    /// The next in line, who is to go on without a permit, if those who have them are getting nowhere.
    ///
    /// They may all be waiting for a row whose holder has a reservation or a long lease. Writers of other rows must not.
    pub fn next_if_stalled(&mut self, now: Instant) -> Option<WriterId> {
        let is_stalled = matches!(self.steering, Steering::Rows(_))
            && self.last_progress.is_some_and(|then| now > then + LONGEST_STALL);
        if is_stalled { self.load.line.next() } else { None }
    }

    /// Gives a permit to the next in line, if there is room.
    pub fn admit_next(&mut self) -> Option<WriterId> {
        let next = if self.has_room() { self.load.line.next() } else { None };
        self.load.inside += usize::from(next.is_some());
        next
    }

    /// Notes that the attempt which is ending has waited for a range whose holder was itself waiting for one.
    pub fn note_jam(&mut self) {
        if let Steering::Rows(steering) = &mut self.steering {
            steering.note_jam();
        }
    }

    /// The attempt which is ending has committed after an overlong wait. A class of pages that goes one at a time would take
    /// minutes to find out that its losses have ended, so that counts as several.
    pub fn hurry(&mut self) {
        if let Steering::Pages(steering, escalation) = &mut self.steering
            && !self.load.line.is_empty()
        {
            steering.add_calm(WEIGHT_OF_OVERDUE_COMMIT);
            (0..WEIGHT_OF_OVERDUE_COMMIT)
                .for_each(|_| escalation.learn(Outcome::Committed(Duration::ZERO), 1));
        }
    }

    /// Adjusts the limit for an attempt that has just ended, and takes its permit back if it had one.
    pub fn leave(&mut self, had_permit: bool, outcome: Outcome, overall: &mut LossRate, now: Instant) {
        match &mut self.steering {
            Steering::Rows(steering) => steering.learn(outcome, self.load.inside, now),
            Steering::Pages(steering, escalation) => {
                if had_permit && !escalation.is_on() {
                    steering.learn(outcome == Outcome::Lost, &self.load, overall);
                }
                escalation.learn(outcome, steering.limit());
            }
        }
        self.load.inside -= usize::from(had_permit);
        if had_permit && matches!(outcome, Outcome::Committed(_)) {
            self.last_progress = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduling::lock_table::LockTable;

    #[test]
    fn a_class_of_pages_whose_line_is_overlong_soon_finds_out_that_its_losses_have_ended() {
        for is_overlong in [false, true] {
            let (mut class, now) = (ConcurrencyLimit::new(Class::Pages(PageNo(2))), Instant::now());
            let overall = &mut LossRate::default();
            class.join(
                WriterId { link: 0, handle: 0 },
                LockTable::default().next_rank(Duration::ZERO, now),
                now,
            );
            for outcome in [[Outcome::Lost; 200], [Outcome::Committed(Duration::ZERO); 200]].concat() {
                class.load.inside += 1;
                if is_overlong && outcome != Outcome::Lost {
                    class.hurry();
                }
                class.leave(true, outcome, overall, now);
            }
            assert_eq!(class.limit() > 1, is_overlong);
        }
    }
}
