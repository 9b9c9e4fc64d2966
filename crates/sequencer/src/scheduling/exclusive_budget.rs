//! How long those who are alone, without the exclusive lock, may keep other writers waiting.
//!
//! The owner can't tell a long `VACUUM` from a client that only pretends, and a limit on each would be no use
//! against one that keeps coming back. So the database has one budget. It is spent while anyone is held up,
//! and earned back at the same rate while nobody is. Once it has run out, nobody may be alone until it is whole
//! again, so the other writers have at least half of the time.

use std::time::{Duration, Instant};

use super::tuning::exclusive::{BUDGET_FOR_EACH_GIB, FREE, LARGEST_BUDGET, SMALLEST_BUDGET};

#[derive(Default)]
pub struct ExclusiveBudget {
    spent: Duration,
    /// When `spent` was brought up to date.
    settled: Option<Instant>,
    /// When the present turn began, and what had been spent by then.
    turn: Option<(Instant, Duration)>,
    is_being_spent: bool,
    is_suspended: bool,
}

impl ExclusiveBudget {
    /// A writer begins to be alone.
    pub fn begin_turn(&mut self, now: Instant) {
        self.settle(now);
        self.turn = Some((now, self.spent));
    }

    /// That writer has finished.
    pub fn end_turn(&mut self, now: Instant) {
        self.settle(now);
        if let Some((_, before)) = self.turn.take().filter(|(began, _)| now < *began + FREE) {
            self.spent = self.spent.min(before);
        }
    }

    /// Somebody has to wait for one who is alone. That counts even after it has given up, as it will be back.
    pub fn start_spending(&mut self, now: Instant) {
        self.settle(now);
        self.is_being_spent = true;
    }

    /// Nobody is alone.
    pub fn stop_spending(&mut self, now: Instant) {
        if self.is_being_spent {
            self.settle(now);
            self.is_being_spent = false;
        }
    }

    /// Whether the one who is alone, in a database of this many bytes, must now make way.
    pub fn runs_out(&mut self, size: u64, now: Instant) -> bool {
        self.settle(now);
        self.is_suspended |=
            self.spent > LARGEST_BUDGET.min(SMALLEST_BUDGET + BUDGET_FOR_EACH_GIB * (size >> 30) as u32);
        self.is_suspended
    }

    /// Whether a writer may begin to be alone.
    pub fn permits(&mut self, now: Instant) -> bool {
        self.settle(now);
        !self.is_suspended
    }

    fn settle(&mut self, now: Instant) {
        let passed = self.settled.replace(now).map_or(Duration::ZERO, |settled| now - settled);
        self.spent =
            if self.is_being_spent { self.spent + passed } else { self.spent.saturating_sub(passed) };
        self.is_suspended &= !self.spent.is_zero();
    }
}
