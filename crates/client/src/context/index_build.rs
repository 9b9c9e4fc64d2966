//! When an index that is built beside its table's writers catches up with them, and when it at last keeps them out.

use std::time::{Duration, Instant};

use pagefold_format::{CommitId, PageNo, PageSet};
use pagefold_protocol::protection::{Indexing, Protection};
use pagefold_protocol::transaction::{AbortReason, Answer, Request};
use pagefold_transaction::{IndexBuild, Movable};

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

impl TransactionContext<'_> {
    /// Leaves its table to others, if the running statement builds an index that can catch up with them.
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

    /// Stages indexes until they are those of the newest version, and nobody else can change their tables. Returns the number of batches.
    pub(super) fn stage_index(
        &mut self,
        build: &mut IndexBuild<'_>,
        attempt: CommitId,
        was_full: bool,
    ) -> Result<u32, Box<Outcome>> {
        let snapshot = build.file().snapshot();
        let mut upload =
            Upload::new(&Request::StageNew, attempt, snapshot.version, snapshot.shape.page_size, was_full);
        let (mut last_round, mut slow_rounds, mut is_last) = (Duration::MAX, 0, false);
        let (portion, mut last_left) = ((ROUND_BYTES / snapshot.shape.page_size.bytes()) as u64, u64::MAX);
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
            let pages = build.take_unstaged(if is_last { u64::MAX } else { portion });
            upload.send(self.session, &pages, |number| build.page(number).map(Some))?;
            if is_last {
                return Ok(upload.batches);
            }
            let (round, left) = (began.elapsed(), build.unstaged().len());
            let is_slow = match left {
                0 => round > std::mem::replace(&mut last_round, round) / 8 * 7,
                _ => left + portion / 8 > std::mem::replace(&mut last_left, left),
            };
            slow_rounds += u32::from(is_slow);
            is_last = left == 0 && round <= SHORT_ROUND || slow_rounds >= MOST_SLOW_ROUNDS;
        }
    }

    fn catch_up(&mut self, build: &mut IndexBuild<'_>, is_last: bool) -> Result<(), Error> {
        let (mut trees, from, file) =
            (self.advice.turn.protection.trees.clone(), build.snapshot().version, build.file());
        trees.used.extend(file.sparing_statements().filter(|_| is_last).map(|it| it.table.0));
        let (seen, reads, anchors) = (self.session.seen(), PageSet::from([PageNo::FIRST.0]), PageSet::new());
        let indexing = Some(if is_last { Indexing::Finishing } else { Indexing::CatchingUp });
        let wanted = Protection {
            trees,
            snapshot: from,
            seen,
            reads,
            anchors,
            ceiling: u32::MAX,
            is_large: true,
            indexing,
        };
        // It waits for the commits that have been promised in its tables, and would lose if it went on without.
        let mut allowed = Some(self.session.process.network.timeout);
        let newest = match self.await_turn(file, &Request::Protect(wanted.into()), &mut || allowed.take())? {
            Answer::Granted { moved: Some((newest, changes)), .. } => {
                self.session.advance(&changes);
                newest
            }
            Answer::Granted { .. } => return Ok(()),
            Answer::Lost(loss) => return Err(file.refusal(loss, self)),
            _ => return Err(Error::unexpected_answer()),
        };
        match self.session.remote.ask(&Request::Changed(from, newest.version))? {
            Answer::FreePages(changed) if build.has_lost_places(newest, &changed, self)? => {
                self.advice.turn.protection.has_lost_places = true;
                Err(file.refusal(AbortReason::TooHardToFit, self))
            }
            Answer::FreePages(changed) => build.catch_up(newest, &changed, self),
            Answer::Lost(loss) => Err(file.refusal(loss, self)),
            _ => Err(Error::unexpected_answer()),
        }
    }
}
