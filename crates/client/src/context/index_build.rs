//! When an index that is built or dropped beside its table's writers catches up with them, and when it at last keeps them out.

use std::time::{Duration, Instant};

use pagefold_format::{CommitId, PageNo, PageSet, Version};
use pagefold_protocol::protection::{Indexing, MOST_FREED_BYTES, Protection};
use pagefold_protocol::transaction::{AbortReason, Answer, Batch, Request, Snapshot};
use pagefold_transaction::{
    FileState, IndexBuild, IndexCommit, IndexDrop, Movable, OnlineChange, Plan, Transaction,
};

use super::TransactionContext;
use super::upload::Upload;
use crate::Error;
use crate::net::Outcome;

/// Once a round of catching up and staging has taken no longer than this, the next has the table to itself, and is the last.
const SHORT_ROUND: Duration = Duration::from_millis(40);
/// So it has after this many rounds that have hardly gained on the one before, since the writers are then as fast as it is.
const MOST_SLOW_ROUNDS: u32 = 3;
/// A round stages no more than this, unless it is the last. A page that changes before it has been staged costs nothing.
const ROUND_BYTES: usize = 256 << 20;

/// The number of batches that have been sent and the rest of the commit, or what has interrupted that.
type Staged = Result<(u32, IndexCommit), Box<Outcome>>;

/// How the rounds have gone so far.
struct Pace {
    /// The most pages that one stages.
    portion: u64,
    last_round: Duration,
    last_left: u64,
    slow_rounds: u32,
}

impl Pace {
    fn new(portion_bytes: usize, snapshot: Snapshot) -> Self {
        let portion = (portion_bytes / snapshot.shape.page_size.bytes()) as u64;
        Self { portion, last_round: Duration::MAX, last_left: u64::MAX, slow_rounds: 0 }
    }

    /// Whether the next is to be the last, after one that took so long and has `left` so many pages unstaged.
    fn is_last_due(&mut self, round: Duration, left: u64) -> bool {
        let is_slow = match left {
            0 => round > std::mem::replace(&mut self.last_round, round) / 8 * 7,
            _ => left + self.portion / 8 > std::mem::replace(&mut self.last_left, left),
        };
        self.slow_rounds += u32::from(is_slow);
        left == 0 && round <= SHORT_ROUND || self.slow_rounds >= MOST_SLOW_ROUNDS
    }
}

impl TransactionContext<'_> {
    /// Leaves its table to others, if the running statement builds or drops an index and can catch up with them.
    pub(super) fn spare_table(&mut self, file: &mut Movable<'_>) -> Result<(), Error> {
        let turn = &self.advice.turn;
        let may_be_lone = turn.is_alone && turn.protection.asked.is_none();
        let statements = self.session.statement_prefetcher.statements();
        let Some((recipe, statement)) = statements
            .filter(|_| !turn.is_committing && (may_be_lone || turn.protection.may_spare))
            .and_then(|it| it.index_recipe().zip(it.fingerprint()))
        else {
            return Ok(());
        };
        let protection = &mut self.advice.turn.protection;
        protection.keeps_tables |=
            self.session.prediction(statement, |it| std::mem::take(&mut it.needs_its_table));
        if (if recipe.is_lone { may_be_lone } else { protection.may_spare })
            && !protection.keeps_tables
            && file.could_spare(recipe.table)
            && !protection.trees.used.contains(recipe.table.0)
            && !file.trees_of_rows().used.contains(recipe.table.0)
            && recipe.is_promising(file, self)?
        {
            self.advice.turn.protection.sparing.push(statement);
            file.spare(recipe);
        }
        Ok(())
    }

    /// Stages a change until it is that of the newest version, and nobody else can write the trees that it has spared.
    pub(super) fn stage_online(
        &mut self,
        change: &OnlineChange,
        plan: &mut Plan,
        transaction: &mut Transaction,
        attempt: CommitId,
        was_full: bool,
    ) -> Result<Staged, Error> {
        Ok(match change {
            OnlineChange::Drop(dropping) => {
                self.stage_drop(IndexDrop::clone(dropping), transaction.file(), attempt)
            }
            OnlineChange::Build(makers) => {
                let mut build = IndexBuild::new(makers, plan, transaction, self)?;
                match self.stage_index(&mut build, attempt, was_full) {
                    Ok(batches) => Ok((batches, build.finish(self)?)),
                    Err(interruption) => Err(interruption),
                }
            }
        })
    }

    fn stage_drop(&mut self, mut dropping: IndexDrop, file: &FileState, attempt: CommitId) -> Staged {
        let is_large = !dropping.is_small();
        let (mut pace, mut is_last, mut number) =
            (Pace::new(MOST_FREED_BYTES, file.snapshot()), !is_large, 0);
        loop {
            let began = Instant::now();
            let later = self.later_version(file, dropping.snapshot().version, is_last, is_large);
            if let Some((later, changed)) = later.map_err(Outcome::Failed)? {
                dropping.catch_up(file, later, &changed, self).map_err(Outcome::Failed)?;
            }
            let mut left = 0;
            while !dropping.is_small() {
                let Snapshot { version: snapshot, shape, .. } = dropping.snapshot();
                let pages;
                (pages, left) = dropping.stage(pace.portion);
                let batch =
                    Batch { attempt, number, snapshot, page_size: shape.page_size, pages: Vec::new() };
                self.send_frees(batch, pages)?;
                number += 1;
                if !is_last || left == 0 {
                    break;
                }
            }
            if is_last {
                return Ok((number, dropping.finish()));
            }
            is_last = pace.is_last_due(began.elapsed(), left);
        }
    }

    fn send_frees(&mut self, batch: Batch, pages: PageSet) -> Result<(), Box<Outcome>> {
        let (mut deadline, remote) = (self.session.process.network.deadline(), &mut self.session.remote);
        let call = remote.send(&Request::StageFrees(batch, pages.into()), &mut deadline);
        match remote.answer(call.map_err(Outcome::Failed)?, &mut deadline) {
            Outcome::Answered(Answer::Staged) => Ok(()),
            other => Err(other.into()),
        }
    }

    /// Returns the number of batches.
    fn stage_index(
        &mut self,
        build: &mut IndexBuild<'_>,
        attempt: CommitId,
        was_full: bool,
    ) -> Result<u32, Box<Outcome>> {
        let snapshot = build.file().snapshot();
        let mut upload =
            Upload::new(&Request::StageNew, attempt, snapshot.version, snapshot.shape.page_size, was_full);
        let (mut pace, mut is_last) = (Pace::new(ROUND_BYTES, snapshot), false);
        loop {
            let began = Instant::now();
            self.catch_up(build, is_last).map_err(|error| {
                match std::mem::take(&mut self.advice.turn.protection.has_lost_places) {
                    true => {
                        Outcome::Lost("the pages that were set aside for an index have been taken".into())
                    }
                    false => Outcome::Failed(error),
                }
            })?;
            if build.has_too_much_to_discard() {
                build.start_over();
                upload.batches = 0;
                if !std::mem::replace(&mut is_last, true) {
                    continue;
                }
            }
            let pages = build.take_unstaged(if is_last { u64::MAX } else { pace.portion });
            upload.send(self.session, &pages, |number| build.page(number).map(Some))?;
            if is_last {
                return Ok(upload.batches);
            }
            is_last = pace.is_last_due(began.elapsed(), build.unstaged().len());
        }
    }

    fn catch_up(&mut self, build: &mut IndexBuild<'_>, is_last: bool) -> Result<(), Error> {
        let Some((later, changed)) =
            self.later_version(build.file(), build.snapshot().version, is_last, true)?
        else {
            return Ok(());
        };
        if build.has_lost_places(later, &changed, self)? {
            self.advice.turn.protection.has_lost_places = true;
            return Err(build.file().refusal(AbortReason::TooHardToFit, self));
        }
        build.catch_up(later, &changed, self)
    }

    /// The newest version and the pages that differ there, unless that is `from`. The last round gets the spared trees to itself.
    fn later_version(
        &mut self,
        file: &FileState,
        from: Version,
        is_last: bool,
        is_large: bool,
    ) -> Result<Option<(Snapshot, PageSet)>, Error> {
        let mut trees = self.advice.turn.protection.trees.clone();
        trees.used.extend(file.sparing_statements().filter(|_| is_last).map(|it| it.table.0));
        let (seen, reads, anchors) = (self.session.seen(), PageSet::from([PageNo::FIRST.0]), PageSet::new());
        let indexing = Some(if is_last { Indexing::Finishing } else { Indexing::CatchingUp });
        let wanted =
            Protection { trees, snapshot: from, seen, reads, anchors, ceiling: u32::MAX, is_large, indexing };
        // It waits for the commits that have been promised in its tables, and would lose if it went on without.
        let mut allowed = Some(self.session.process.network.timeout);
        let newest = match self.await_turn(file, &Request::Protect(wanted.into()), &mut || allowed.take())? {
            Answer::Granted { moved: Some((newest, changes)), .. } => {
                self.session.advance(&changes);
                newest
            }
            Answer::Granted { .. } => return Ok(None),
            Answer::Lost(loss) => return Err(file.refusal(loss, self)),
            _ => return Err(Error::unexpected_answer()),
        };
        match self.session.remote.ask(&Request::Changed(from, newest.version))? {
            Answer::FreePages(changed) => Ok(Some((newest, changed))),
            Answer::Lost(loss) => Err(file.refusal(loss, self)),
            _ => Err(Error::unexpected_answer()),
        }
    }
}
