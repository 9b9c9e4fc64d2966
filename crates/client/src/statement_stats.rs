//! What a process has learned of each statement: which of its reads are worth a lock, and how many ids it leads to.
//! A wrong guess costs a wait or an attempt, and never a right answer.

use std::sync::Mutex;

use foldhash::HashMap;
use pagefold_format::{DatabaseId, PageNo};

use crate::lock;
use crate::read_use::ReadUse;

const MOST_STATEMENTS: usize = 4096;
/// A read is locked if the transaction goes on to write its rows this often. Each run counts for one part in so many.
const OFTEN_WRITTEN: f32 = 0.2;
const WRITE_MEMORY: f32 = 8.0;
const MOST_WRITTEN_SHARES: usize = 64;
/// For this many transactions after a wait, or a loss, its cause is taken to be still there.
const CONTENTION_MEMORY: u16 = 256;
/// A transaction is first thought to take only its first statement's ids. Once that has proved wrong, a number is
/// foretold when it has come up this often in a row: at first, and after it has varied.
const FIRST_STREAK: u16 = 3;
const LATER_STREAK: u16 = 64;
/// After so many, it asks for no more ordered ids than that.
const STEADY_STREAK: u16 = 64;
/// The most ids that a transaction is thought to take fall by one part in so many with each that takes fewer.
const COUNT_MEMORY: f32 = 32.0;
/// Once a kind of transaction has gone as pages this often in a row, so many of them don't try rows at all.
/// Each further trial that fails doubles that.
const FAILURES_TO_GIVE_UP: u8 = 3;
const GIVE_UP_FOR: u16 = 48;
const MOST_DOUBLINGS: u8 = 5;
/// A statement is trusted with a predicate lock after this many plain runs in a row: at first, and after one that was not.
const FIRST_PROOF: u16 = 2;
const LATER_PROOF: u16 = 1024;

/// A statement's database, and a hash of its text that ignores literals.
pub type StatementKey = (DatabaseId, u64);

#[derive(Default)]
pub struct StatementStats(Mutex<HashMap<StatementKey, Prediction>>);

#[derive(Default)]
pub struct Prediction {
    /// Whether its transaction had much to lose, when it last had too many rows for a dry run.
    pub is_large: Option<bool>,
    /// Whether it builds an index, and has lost when it left its table to others.
    pub needs_its_table: bool,
    trees: Vec<(PageNo, TreeStats)>,
    /// The one that was last used comes last.
    written_shares: Vec<WrittenShare>,
    counters: Vec<(PageNo, IdStats)>,
    /// For a statement that begins transactions: how many in a row have gone as pages, and how many more should.
    failures: u8,
    skips: u16,
    has_gone_as_rows: bool,
    /// For one that answers before it commits: its plain runs in a row, and whether it has ever had another kind.
    plain_runs: u16,
    has_misbehaved: bool,
}

/// How often one kind of transaction goes on to change what a statement has read in one tree. A query that many kinds share,
/// as an ORM's do, may be followed by a write in only one of them.
#[derive(Clone, Copy)]
struct WrittenShare {
    kind: u64,
    root: PageNo,
    share: f32,
}

/// How a statement's reads of one tree have turned out.
#[derive(Clone, Copy)]
pub struct TreeStats {
    contended_for: u16,
    /// Until a wait or a loss, that is only a guess.
    has_met_others: bool,
    blamed_for: u16,
    /// For a statement that writes the tree: what its last complete dry run made of the rows that it wrote.
    pub last_write: Option<ReadUse>,
}

/// How many ids a transaction takes in one table, from this statement on.
#[derive(Clone, Copy, Default)]
pub struct IdStats {
    last: u32,
    /// The most that it has taken lately, and 0 if it has never been seen to take any.
    most: f32,
    /// How many more times in a row it must be the same before it is foretold.
    doubt: u16,
    /// How many times in a row it has been the same.
    streak: u16,
    needs_certainty_for: u16,
    /// For how many more runs it counts as one that may well take no id, as an upsert may.
    may_skip_for: u16,
}

impl StatementStats {
    pub fn with<T>(&self, key: StatementKey, use_it: impl FnOnce(&mut Prediction) -> T) -> T {
        let mut all = lock(&self.0);
        if all.len() >= MOST_STATEMENTS {
            all.clear();
        }
        use_it(all.entry(key).or_default())
    }
}

impl Prediction {
    pub fn tree(&mut self, root: PageNo) -> &mut TreeStats {
        entry(
            &mut self.trees,
            root,
            TreeStats {
                contended_for: CONTENTION_MEMORY,
                has_met_others: false,
                blamed_for: 0,
                last_write: None,
            },
        )
    }

    /// Whether a kind of transaction is likely to change rows that the statement reads in a tree, if anything is known of that.
    /// A kind that is new to the statement is taken to be like the last.
    pub fn leads_to_write(&self, kind: u64, root: PageNo) -> Option<bool> {
        let in_tree = self.written_shares.iter().filter(|it| it.root == root);
        in_tree.max_by_key(|it| it.kind == kind).map(|it| it.share >= OFTEN_WRITTEN)
    }

    /// A transaction of a kind has run to its end, after the statement had read rows of a tree.
    pub fn learn_of_read(&mut self, kind: u64, root: PageNo, was_written: bool) {
        let (sample, shares) = (f32::from(was_written), &mut self.written_shares);
        let place = shares.iter().position(|it| (it.kind, it.root) == (kind, root));
        let before = place.map_or(sample, |place| shares.remove(place).share);
        shares.push(WrittenShare { kind, root, share: before + (sample - before) / WRITE_MEMORY });
        shares.drain(..shares.len().saturating_sub(MOST_WRITTEN_SHARES));
        self.tree(root).committed();
    }

    pub fn ids(&mut self, table: PageNo) -> &mut IdStats {
        entry(&mut self.counters, table, IdStats::default())
    }

    /// Notes the tables in which the statement is about to take ids.
    pub fn learn_assignments(&mut self, is_assigned: impl Fn(PageNo) -> bool) {
        for (_, prediction) in self.counters.iter_mut().filter(|(table, _)| !is_assigned(*table)) {
            prediction.may_skip_for = CONTENTION_MEMORY;
        }
    }

    /// Whether a transaction that begins with this statement should try rows. One that turns to pages halfway has
    /// the worst of both.
    pub fn should_try_rows(&mut self) -> bool {
        self.skips = self.skips.saturating_sub(1);
        self.skips == 0
    }

    /// Whether it can be counted on to stay within a predicate lock.
    pub fn is_proven(&self) -> bool {
        self.plain_runs >= if self.has_misbehaved { LATER_PROOF } else { FIRST_PROOF }
    }

    pub fn has_misbehaved(&self) -> bool {
        self.has_misbehaved
    }

    /// It could not be outlined for a predicate lock, which may have been a passing matter.
    pub fn doubt(&mut self) {
        self.plain_runs = 0;
    }

    pub fn learn_conduct(&mut self, was_plain: bool) {
        self.plain_runs = if was_plain { self.plain_runs.saturating_add(1) } else { 0 };
        self.has_misbehaved |= !was_plain;
    }

    pub fn learn_outcome(&mut self, needed_pages: bool) {
        self.failures = if needed_pages { self.failures.saturating_add(1) } else { 0 };
        self.has_gone_as_rows |= !needed_pages;
        if let Some(doublings) = self.failures.checked_sub(FAILURES_TO_GIVE_UP) {
            self.skips = GIVE_UP_FOR << doublings.min(MOST_DOUBLINGS);
        }
    }

    /// A transaction that began with this statement has written through a virtual table, which never goes as rows. If its
    /// kind has done nothing else so far, this is its last trial.
    pub fn learn_of_module(&mut self) {
        if !self.has_gone_as_rows {
            self.failures = self.failures.max(FAILURES_TO_GIVE_UP - 1);
        }
    }
}

fn entry<T>(list: &mut Vec<(PageNo, T)>, root: PageNo, first: T) -> &mut T {
    let at = list.iter().position(|(own, _)| *own == root).unwrap_or_else(|| {
        list.push((root, first));
        list.len() - 1
    });
    &mut list[at].1
}

impl TreeStats {
    /// Whether a lock here is worth a round trip of its own.
    pub fn is_contended(&self) -> bool {
        self.contended_for > 0
    }

    /// The same, from experience alone.
    pub fn has_met_others(&self) -> bool {
        self.has_met_others && self.is_contended()
    }

    /// Whether others have lately changed what it had read here.
    pub fn is_blamed(&self) -> bool {
        self.blamed_for > 0
    }

    fn committed(&mut self) {
        self.contended_for = self.contended_for.saturating_sub(1);
        self.blamed_for = self.blamed_for.saturating_sub(1);
    }

    pub fn waited(&mut self) {
        (self.contended_for, self.has_met_others) = (CONTENTION_MEMORY, true);
    }

    pub fn lost(&mut self) {
        self.waited();
        self.blamed_for = CONTENTION_MEMORY;
    }
}

impl IdStats {
    /// How many ids it will take, if that can be foretold, given that the statement itself takes `own`.
    pub fn count(&self, own: u32) -> Option<u32> {
        (self.doubt == 0).then_some(if self.most == 0.0 { own } else { self.last })
    }

    /// Whether its count has long been the same.
    pub fn is_steady(&self) -> bool {
        self.doubt == 0 && self.streak >= STEADY_STREAK
    }

    /// Whether it is sure enough to take an id to ask for one before its pages have shown that it will. A rowid allocation
    /// that is not used holds up all that are behind it. With AUTOINCREMENT, even an upsert uses its id up.
    pub fn always_takes(&self, has_sequence: bool) -> bool {
        (self.most > 0.0 || has_sequence) && self.may_skip_for == 0
    }

    /// It has taken more than it was foretold.
    pub fn fell_short(&mut self) {
        self.doubt = if self.most == 0.0 { FIRST_STREAK } else { LATER_STREAK };
    }

    /// The most that it has taken lately. One large transaction leaves wide gaps only for a while.
    pub fn lately_most(&self) -> u32 {
        self.most.ceil() as u32
    }

    /// Whether it reads the ids before its own, and so can't count on commits that are still to come.
    pub fn needs_certainty(&self) -> bool {
        self.needs_certainty_for > 0
    }

    pub fn took(&mut self, count: u32) {
        let is_first = self.most == 0.0;
        self.doubt = if count == self.last || is_first { self.doubt.saturating_sub(1) } else { LATER_STREAK };
        self.streak = if count == self.last { self.streak.saturating_add(1) } else { 1 };
        self.last = count;
        self.may_skip_for = self.may_skip_for.saturating_sub(1);
        self.most = (self.most - self.most / COUNT_MEMORY).max(count as f32);
        self.needs_certainty_for = self.needs_certainty_for.saturating_sub(1);
    }

    pub fn saw_the_gap(&mut self) {
        self.needs_certainty_for = CONTENTION_MEMORY;
    }
}
