//! Guessing whether a transaction will write, and how much help it needs. A wrong guess costs only time.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_protocol::transaction::WriterHints;

use crate::lock;

/// A transaction that begins this soon after a loss is taken for its retry.
const RETRY_WITHIN: Duration = Duration::from_secs(2);
/// After this many losses in a row, other writers wait.
const LOSSES_BEFORE_ALONE: u8 = 4;
const MOST_STATEMENTS: usize = 1024;
/// A statement that leads to a write this often is taken for a writer's, and waits its turn.
const ALWAYS: f32 = 0.92;
/// One that does so this often is given a view that can move, in case it does.
const SOMETIMES: f32 = 0.05;
/// So is a lookup of which nothing is known yet.
const PERHAPS: f32 = 0.5;
const MEMORY: f32 = 32.0;
/// A statement that has led to a write is given such a view for this many more runs, however seldom it does so.
const LATELY: u16 = 256;
/// Where writers of pages crowd, a lookup waits with them in its first few runs, if others have led to writes.
const FIRST_RUNS: f32 = 8.0;
const MOST_STEPS: usize = 8192;
/// A later query is a reader's once it has been run this often, and no write has followed.
const RUNS_OF_READERS_STEP: u8 = 2;

/// What a transaction is expected to do. All but `Exclusive` are hints for scheduling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It only reads.
    Read,
    /// It writes.
    Write,
    /// It writes much of the database.
    Bulk,
    /// It writes under the exclusive lock.
    Exclusive {
        /// Whether the application has asked for that. If not, the transaction could not tell it of a conflict.
        is_asked_for: bool,
    },
    /// It began with a read, and may go on to write.
    Unsure {
        /// A hash of its first statement.
        statement: u64,
        /// Whether that looks up some rows, as an application does before it writes. A backup or a check begins otherwise.
        is_lookup: bool,
    },
}

impl Purpose {
    /// That of a transaction for which the application has asked for the exclusive lock.
    pub const LOCKED: Self = Self::Exclusive { is_asked_for: true };

    /// Whether it takes the exclusive lock, for either reason.
    pub fn is_exclusive(self) -> bool {
        matches!(self, Self::Exclusive { .. })
    }
}

/// Whether a transaction that may only read waits like a writer where the owner says that writers lose. If it went on to write
/// it would surely lose there, and few applications try again.
#[derive(Clone, Copy, Default)]
pub struct Caution {
    /// Before it reads rows.
    pub with_rows: bool,
    /// Before it reads pages, and while the schema is being changed.
    pub with_pages: bool,
}

/// For each statement that has followed a plain `BEGIN` in this process, how often a write came after it.
#[derive(Default)]
pub struct WritePredictor {
    statements: Mutex<HashMap<u64, WriteStats>>,
    /// The same for the steps of each [prelude](crate::advice::Prelude).
    steps: Mutex<HashMap<u64, StepStats>>,
    /// Whether the process has ever meant to write.
    has_written: AtomicBool,
    /// Whether it has done so without `BEGIN IMMEDIATE`. If it never has, a plain `BEGIN` is how it reads.
    has_written_unannounced: AtomicBool,
    /// Whether any of those statements has led to a write.
    has_turned_to_writing: AtomicBool,
}

#[derive(Default)]
struct WriteStats {
    share: f32,
    /// How many transactions the share stands for.
    weight: f32,
    /// Whether any has lost, or was refused the exclusive lock, because what it had read had changed.
    was_overtaken: bool,
    /// Whether any has ended without a write.
    has_only_read: bool,
    /// For how many more runs it counts as having written lately.
    written_for: u16,
    /// Whether any such has been refused the file's true length.
    inspects: bool,
}

#[derive(Default)]
struct StepStats {
    runs: u8,
    /// For how many more runs it counts as having led to a write lately.
    written_for: u16,
}

impl WriteStats {
    fn is_likely_overtaken(&self) -> bool {
        self.was_overtaken && !self.has_only_read
    }

    /// Whether it has only read so far, but may yet turn out to be shared with a kind of transaction that writes.
    fn is_young_reader(&self) -> bool {
        self.share == 0.0 && self.weight < MEMORY
    }
}

impl WritePredictor {
    /// `None` while it is unknown.
    fn write_share(&self, statement: u64, is_lookup: bool) -> Option<f32> {
        match lock(&self.statements).get(&statement)? {
            stats if stats.is_likely_overtaken() => Some(1.0),
            stats if stats.written_for > 0 => Some(stats.share.max(2.0 * SOMETIMES)),
            stats if stats.is_young_reader() && is_lookup && self.has_written_unannounced.load(Relaxed) => {
                None
            }
            stats => Some(stats.share),
        }
    }

    /// Whether too few transactions that began so have ended to tell what follows.
    pub fn is_unknown(&self, purpose: Purpose) -> bool {
        matches!(purpose, Purpose::Unsure { statement, is_lookup } if self.write_share(statement, is_lookup).is_none())
    }

    /// Whether some have ended, and none has written lately.
    pub fn only_reads(&self, statement: u64) -> bool {
        lock(&self.statements).get(&statement).is_some_and(|it| it.written_for == 0)
    }

    /// The same, or none has ended yet in a process that announces its writes. Its threads may begin many at once.
    pub fn expects_reader(&self, statement: u64) -> bool {
        lock(&self.statements).get(&statement).map_or(self.announces_writes(), |it| it.written_for == 0)
    }

    fn announces_writes(&self) -> bool {
        self.has_written.load(Relaxed) && !self.has_written_unannounced.load(Relaxed)
    }

    pub fn caution(&self, purpose: Purpose) -> Caution {
        let Purpose::Unsure { statement, is_lookup } = purpose else { return Caution::default() };
        match lock(&self.statements).get(&statement) {
            None if self.announces_writes() => Caution::default(),
            None => Caution { with_rows: is_lookup, with_pages: is_lookup },
            Some(stats) if stats.written_for == 0 => {
                let may_be_shared = stats.weight < FIRST_RUNS && self.has_turned_to_writing.load(Relaxed);
                Caution { with_rows: false, with_pages: is_lookup && may_be_shared }
            }
            Some(stats) => Caution { with_rows: stats.was_overtaken, with_pages: true },
        }
    }

    /// Whether a transaction that begins so would probably fail at its first write, if it did not wait its turn first.
    /// Readers must not wait, so one of those is enough to say no for good.
    pub fn is_likely_overtaken(&self, statement: u64) -> bool {
        lock(&self.statements).get(&statement).is_some_and(WriteStats::is_likely_overtaken)
    }

    /// Whether a transaction that begins so is more likely to back the file up or to check it than to write.
    pub fn may_inspect(&self, statement: u64) -> bool {
        !self.has_written.load(Relaxed)
            || lock(&self.statements).get(&statement).is_some_and(|it| it.inspects)
    }

    pub fn note_write(&self) {
        self.has_written.store(true, Relaxed);
    }

    pub fn note_unannounced_write(&self) {
        self.has_written_unannounced.store(true, Relaxed);
    }

    /// A transaction that only read has needed the file's true length.
    pub fn learn_of_inspection(&self, statement: u64) {
        lock(&self.statements).entry(statement).and_modify(|stats| stats.inspects = true);
    }

    /// A transaction meant to write, but did not get the lock.
    pub fn learn_refused(&self, statement: u64, was_overtaken: bool) {
        self.note_write();
        self.note_unannounced_write();
        self.learn(statement, true);
        if was_overtaken {
            self.learn_overtaken(statement);
        }
    }

    fn learn_overtaken(&self, statement: u64) {
        lock(&self.statements).entry(statement).and_modify(|stats| stats.was_overtaken = true);
    }

    /// A transaction has come to a step. Returns whether a write has lately followed that, unless it is too new to tell.
    pub fn take_step(&self, step: u64) -> Option<bool> {
        let mut steps = lock(&self.steps);
        if steps.len() >= MOST_STEPS {
            steps.clear();
        }
        let StepStats { runs, written_for } = steps.entry(step).or_default();
        let verdict = (*written_for > 0 || *runs >= RUNS_OF_READERS_STEP).then_some(*written_for > 0);
        (*runs, *written_for) = (runs.saturating_add(1), written_for.saturating_sub(1));
        verdict
    }

    pub fn learn_steps_to_write(&self, taken: &[u64]) {
        let mut steps = lock(&self.steps);
        taken.iter().for_each(|step| steps.entry(*step).or_default().written_for = LATELY);
    }

    pub fn learn(&self, statement: u64, wrote: bool) {
        if wrote {
            self.has_turned_to_writing.store(true, Relaxed);
        }
        let mut shares = lock(&self.statements);
        if shares.len() >= MOST_STATEMENTS {
            shares.clear();
        }
        // It starts as if half a transaction had only read, so that a few writes aren't yet a pattern.
        let WriteStats { share, weight, has_only_read, written_for, .. } =
            shares.entry(statement).or_insert(WriteStats { weight: 0.5, ..WriteStats::default() });
        *has_only_read |= !wrote;
        *written_for = if wrote { LATELY } else { written_for.saturating_sub(1) };
        *weight = (*weight + 1.0).min(MEMORY);
        *share += (f32::from(wrote) - *share) / *weight;
    }
}

/// How one connection's last writes went.
#[derive(Clone, Default)]
pub struct RetryState {
    losses: u8,
    /// When the last was lost, and what it had said that it was for.
    last_loss: Option<(Instant, Purpose)>,
    /// Whether the last was too large to do beside others.
    was_large: bool,
}

impl RetryState {
    /// A transaction begins. Returns what to tell the owner, if it is likely to write.
    pub fn begin(&mut self, purpose: Purpose, write_predictor: &WritePredictor) -> Option<WriterHints> {
        if self.last_loss.is_some_and(|(at, _)| at.elapsed() >= RETRY_WITHIN) {
            self.end();
        }
        let is_retry = self.last_loss.is_some_and(|(_, lost)| lost == purpose);
        if let Some((_, Purpose::Unsure { statement, .. })) = self.last_loss {
            write_predictor.learn_overtaken(statement);
        }
        let write_share = match purpose {
            Purpose::Read => 0.0,
            Purpose::Unsure { statement, is_lookup } if !is_retry => write_predictor
                .write_share(statement, is_lookup)
                .unwrap_or(if is_lookup { PERHAPS } else { 0.0 }),
            Purpose::Unsure { .. } | Purpose::Write | Purpose::Bulk | Purpose::Exclusive { .. } => 1.0,
        };
        let tentative = write_share < ALWAYS;
        let alone =
            !tentative && (purpose == Purpose::Bulk || purpose.is_exclusive() || self.needs_protection());
        // An owner that gives losers no priority must not take an exclusive writer for one.
        let losses = if purpose.is_exclusive() { 0 } else { self.losses };
        (write_share > SOMETIMES).then_some(WriterHints { losses, alone, tentative })
    }

    /// Whether the last write has lost.
    pub fn is_retry(&self) -> bool {
        self.losses > 0
    }

    /// Whether the next write should have the database to itself.
    pub fn needs_protection(&self) -> bool {
        self.was_large || self.losses >= LOSSES_BEFORE_ALONE
    }

    pub fn lost(&mut self, purpose: Purpose, was_large: bool) {
        *self = Self {
            losses: self.losses.saturating_add(1),
            last_loss: Some((Instant::now(), purpose)),
            was_large,
        };
    }

    /// A write has stood in a line until a long busy timeout ran out. That counts only as a first loss, which gives a head start.
    /// The help for further losses holds up all others, and so makes long lines longer (journal/busy-rows.md).
    pub fn waited_in_vain(&mut self, purpose: Purpose) {
        (self.losses, self.last_loss) = (self.losses.max(1), Some((Instant::now(), purpose)));
    }

    /// A write has committed, or the application has given up on it.
    pub fn end(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_waits_count_as_one_loss_however_many_they_are() {
        let (mut state, predictor) = (RetryState::default(), WritePredictor::default());
        let losses = [(); 8].map(|()| {
            state.waited_in_vain(Purpose::Write);
            state.begin(Purpose::Write, &predictor).unwrap().losses
        });
        assert_eq!(losses, [1; 8]);
    }

    #[test]
    fn a_lookup_that_has_only_read_begins_as_a_reader_if_its_process_announces_every_write() {
        let (predictor, lookup) =
            (WritePredictor::default(), Purpose::Unsure { statement: 1, is_lookup: true });
        let may_write = || RetryState::default().begin(lookup, &predictor).is_some();
        predictor.note_write();
        predictor.learn(1, false);
        assert!(!may_write());
        predictor.note_unannounced_write();
        assert!(may_write());
    }
}
