//! Guessing whether a transaction will write, and how much help it needs. A wrong guess costs only time.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_protocol::transaction::Standing;

use crate::{Purpose, lock};

/// A transaction that begins this soon after a loss is taken for its retry.
const RETRY_WITHIN: Duration = Duration::from_secs(2);
/// After this many losses in a row, other writers wait.
const LOSSES_BEFORE_ALONE: u8 = 4;
const MOST_STATEMENTS: usize = 1024;
const FIRST_SHARE: f32 = 0.42;
const MEMORY: f32 = 16.0;

/// For each statement that has followed a plain `BEGIN` in this process, how often a write came after it.
#[derive(Default)]
pub struct Habits(Mutex<HashMap<u64, f32>>);

impl Habits {
    fn usually_writes(&self, statement: u64) -> bool {
        lock(&self.0).get(&statement).is_some_and(|share| *share > 0.5)
    }

    pub fn learn(&self, statement: u64, wrote: bool) {
        let mut shares = lock(&self.0);
        if shares.len() >= MOST_STATEMENTS {
            shares.clear();
        }
        let share = shares.entry(statement).or_insert(FIRST_SHARE);
        *share += (f32::from(wrote) - *share) / MEMORY;
    }
}

/// How one connection's last writes went.
#[derive(Default)]
pub struct Streak {
    losses: u8,
    /// When the last was lost, and what it had said that it was for.
    last_loss: Option<(Instant, Purpose)>,
    /// Whether the last was too large to do beside others.
    was_large: bool,
}

impl Streak {
    /// What to tell the owner, if the transaction is likely to write.
    pub fn standing(&self, purpose: Purpose, habits: &Habits) -> Option<Standing> {
        let lost = self.last_loss.filter(|(at, _)| at.elapsed() < RETRY_WITHIN).map(|(_, purpose)| purpose);
        let writes = match purpose {
            Purpose::Read => false,
            Purpose::Write | Purpose::Bulk => true,
            Purpose::Unsure { statement } => lost == Some(purpose) || habits.usually_writes(statement),
        };
        let losses = if lost.is_some() { self.losses } else { 0 };
        let alone =
            purpose == Purpose::Bulk || losses >= LOSSES_BEFORE_ALONE || (self.was_large && losses > 0);
        writes.then_some(Standing { losses, alone })
    }

    /// Whether a write that came unannounced should ask for protection at once.
    pub fn needs_protection(&self) -> bool {
        self.standing(Purpose::Write, &Habits::default()).is_some_and(|standing| standing.alone)
    }

    pub fn lost(&mut self, purpose: Purpose, was_large: bool) {
        let is_retry = self.last_loss.is_some_and(|(at, _)| at.elapsed() < 30 * RETRY_WITHIN) || was_large;
        self.losses = if is_retry { self.losses.saturating_add(1) } else { 1 };
        (self.last_loss, self.was_large) = (Some((Instant::now(), purpose)), was_large);
    }

    pub fn won(&mut self) {
        *self = Self::default();
    }
}
