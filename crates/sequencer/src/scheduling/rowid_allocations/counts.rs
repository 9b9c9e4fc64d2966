//! How many ids to set aside for a writer, given what it says and what its table's writers have done.

use foldhash::HashMap;
use pagefold_protocol::rows::{AllocationKind, IdRequest};

use crate::WriterId;
use crate::scheduling::frequency::Frequency;
use crate::scheduling::tuning::ids::{
    BLOCK_MEMORY, FIRST_BLOCK, FIRST_BLOCKS, LARGEST_USUAL_BLOCK, PROVING_COMMITS, RELEASES_BEFORE_DISTRUST,
    WRONG_COUNTS,
};

/// A client chooses these.
const MOST_RELEASERS: usize = 64;
const LONGEST_RUN: u32 = 1 << 16;

/// So many commits in a row with the same number of ids show that it no longer varies.
const HABIT: u8 = 4;
/// After so many, that counts for more than one process's doubt. So a wrong guess costs at most one attempt in as many.
const FIRM_HABIT: u8 = u8::MAX;

#[derive(Default)]
pub struct Counts {
    /// How often a holder takes another number of exact ids than it foretold.
    wrong_counts: Frequency,
    /// How many costly vacancies each link has left since it last committed an allocation.
    releases: HashMap<u64, u8>,
    /// The most ids that one commit has taken, in the last period of `BLOCK_MEMORY` commits and in this one.
    most_used: [u32; 2],
    commits: u64,
    /// How many ids the latest commit took, and how many commits in a row took that many.
    habit: (u32, u8),
}

impl Counts {
    /// `None` is no limit. The next writer then waits until this one has ended, and loses nothing whatever it does.
    pub fn to_grant(&self, writer: WriterId, request: &IdRequest) -> Option<u32> {
        let count = request.count?.clamp(1, LONGEST_RUN);
        match request.kind {
            AllocationKind::Ordered { is_sure: true } => Some(count),
            AllocationKind::Ordered { is_sure: false } => Some(count.max(self.usual_block())),
            AllocationKind::InOrder | AllocationKind::Certain | AllocationKind::Loose => {
                self.believes(writer).then_some(count)
            }
        }
    }

    /// How many exact ids a writer will take that can't say, if the table's writers have long all taken the same number.
    pub fn by_habit(&self, writer: WriterId, request: &IdRequest) -> Option<u32> {
        let (count, streak) = self.habit;
        let is_firm = streak == FIRM_HABIT && count > 0 && request.kind == AllocationKind::InOrder;
        (is_firm && self.believes(writer)).then_some(count.min(LONGEST_RUN))
    }

    /// A holder has needed more ids than it was given.
    pub fn break_habit(&mut self) {
        self.habit.1 = self.habit.1.min(HABIT);
    }

    pub fn is_unproven(&self) -> bool {
        self.commits < PROVING_COMMITS
    }

    fn believes(&self, writer: WriterId) -> bool {
        !self.wrong_counts.exceeds(WRONG_COUNTS)
            && self.releases.get(&writer.link).is_none_or(|count| *count < RELEASES_BEFORE_DISTRUST)
    }

    /// Enough ordered ids for a writer that does not know its needs. Where each takes one, none are wasted.
    fn usual_block(&self) -> u32 {
        let most = self.most_used[0].max(self.most_used[1]).min(LARGEST_USUAL_BLOCK);
        let least = if self.commits < FIRST_BLOCKS { FIRST_BLOCK } else { 1 };
        (most + most / 2).clamp(least, LARGEST_USUAL_BLOCK)
    }

    /// A holder has committed so many ids. `foretold` is what it had said, if they are exact.
    pub fn note_use(&mut self, writer: WriterId, foretold: Option<u32>, used: u32) {
        match foretold {
            Some(foretold) if foretold == used => self.wrong_counts.note_occasion(),
            Some(_) => self.note_wrong_count(),
            // A process that has learned that its count varies is no reason to believe the next new one.
            None if self.habit.0 != used || self.habit.1 < HABIT => {}
            None => self.wrong_counts.note_occasion(),
        }
        self.habit = (used, if self.habit.0 == used { self.habit.1.saturating_add(1) } else { 1 });
        self.releases.remove(&writer.link);
        self.commits += 1;
        if self.commits.is_multiple_of(BLOCK_MEMORY) {
            self.most_used = [self.most_used[1], 0];
        }
        self.most_used[1] = self.most_used[1].max(used);
    }

    /// A holder has run out of ids, and asks for more.
    pub fn note_shortfall(&mut self, request: &IdRequest) {
        match request.kind {
            AllocationKind::Ordered { .. } => {
                self.most_used[1] = self.most_used[1].max(request.count.unwrap_or(0))
            }
            _ => self.note_wrong_count(),
        }
    }

    /// One wrong count is no pattern, unless the table has had hardly any right ones.
    fn note_wrong_count(&mut self) {
        self.wrong_counts.note_event(WRONG_COUNTS);
        if self.commits < FIRST_BLOCKS && !self.wrong_counts.exceeds(WRONG_COUNTS) {
            self.wrong_counts.note_event(WRONG_COUNTS);
        }
    }

    /// A holder has left a vacancy that nobody has taken in time, or that had been one before.
    ///
    /// Any other costs little. A busy table has many, whereas each holder with no limit keeps everybody out.
    pub fn note_release(&mut self, writer: WriterId) {
        if self.releases.len() >= MOST_RELEASERS {
            self.releases.clear();
        }
        let count = self.releases.entry(writer.link).or_default();
        *count = count.saturating_add(1);
    }
}
