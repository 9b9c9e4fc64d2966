//! Saving a transaction exactly once.
//!
//! An attempt is sent once. If its answer is lost, the client asks what became of it, and only when it is
//! sure that nothing was saved does it make another attempt, under a new id.

use pagefold_format::btree::Node;
use pagefold_format::{CommitId, Delta, PageNo, PageSet};
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::{
    Answer, BATCH_BYTES, BATCH_PAGES, Batch, Changes, Commit, Fetched, Request, Snapshot,
};

use crate::net::{Deadline, Outcome};
use crate::plan::Plan;
use crate::post_commit::PostCommitCursor;
use crate::write_set::WriteSet;
use crate::{BusyHandler, Connection, Error, cache};

/// How many interior pages a staged commit keeps back, in case the owner has to merge them.
const MERGEABLE: usize = 8;

/// A commit's pages, sorted by how they travel.
struct Parcel {
    inline: Vec<(PageNo, Delta)>,
    /// Those written or freed in batches.
    staged: PageSet,
}

/// What the owner says of a commit that it has saved.
pub struct Saved {
    snapshot: Snapshot,
    altered: Option<PageSet>,
    read_no_stale_page: bool,
}

impl Connection {
    /// Saves the buffered writes. A failure repeats until [`Connection::end`], or at least the rollback.
    ///
    /// SQLite keeps its cache across a commit while a cursor is open. If the commit directly followed its
    /// snapshot, that cache is the new version, and the connection carries on from there. Otherwise it is
    /// in its *post-commit* state until the cursor closes: it can't write, and reads only what the others left alone.
    pub fn commit(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        if self.write_set.blocks.is_empty() {
            return Ok(());
        }
        let result = match &self.failure {
            Some(failure) => Err(failure.clone()),
            None if self.post_commit.is_some() => Err(PostCommitCursor::error()),
            None => {
                self.follow_fork().and_then(|()| self.plan()).and_then(|plan| self.save(plan, busy_handler))
            }
        };
        result.inspect_err(|error| {
            if let Error::Conflict { page, .. } = error {
                self.with_rows(|rows, connection| rows.learn_from_loss(connection, *page));
            }
            if let (Error::Conflict { .. } | Error::Busy(_), Some(purpose)) = (error, self.purpose)
                && !std::mem::replace(&mut self.turn.has_lost, true)
            {
                self.stats.conflicts += 1;
                self.retry_state.lost(purpose, self.turn.is_large);
            }
            self.failure = Some(error.clone());
        })
    }

    /// Commits the write buffer.
    pub(crate) fn save(&mut self, mut plan: Plan, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        let has_changes = !plan.rows.changes.is_empty();
        let saved = match self.is_predicate_locked() && has_changes {
            true => self.deliver_predicate_locked(&mut plan, busy_handler)?,
            false => self.deliver(&mut plan, busy_handler)?,
        };
        let Some(Saved { snapshot, altered, read_no_stale_page }) = saved else {
            // It changed nothing, so it is as good as a reader of its snapshot.
            self.check_as_reader()?;
            self.release_turn();
            self.carry_on(plan);
            return Ok(());
        };
        let is_successor = snapshot.version == self.snapshot.version.next()
            && plan.relocation.is_none()
            && !has_changes
            && altered.map_or(plan.footprint.exact, |pages| pages.is_empty());
        // Rows are checked by what they hold, whatever has become of their pages.
        let read_no_stale_page = read_no_stale_page && plan.rows.ranges.is_empty() && !has_changes;
        let writes = self.carry_on(plan);
        if is_successor {
            self.adopt(snapshot);
        } else {
            self.post_commit =
                Some(PostCommitCursor { saved: snapshot, writes, read_no_stale_page, has_changes });
        }
        Ok(())
    }

    /// Has the owner save a plan, unless that changes nothing.
    pub(crate) fn deliver(
        &mut self,
        plan: &mut Plan,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Saved>, Error> {
        let parcel = self.pack(plan)?;
        let has_changes = !plan.rows.changes.is_empty();
        if parcel.inline.is_empty()
            && parcel.staged.is_empty()
            && plan.footprint.freed.is_empty()
            && !has_changes
        {
            return Ok(None);
        }
        // The clock starts at the first failure, since a large commit can take any time.
        let (network, mut retries) = (self.process.network.clone(), None);
        let mut retry = |reason: &str| retries.get_or_insert_with(|| network.deadline()).retry(reason);
        loop {
            let may_retry = match self.attempt(plan, &parcel, busy_handler)? {
                Outcome::Answered(Answer::Saved { snapshot, changes, altered, read_no_stale_page }) => {
                    self.stats.commits += 1;
                    self.stats.row_commits += u64::from(has_changes);
                    cache::count_commit(self.remote.database());
                    self.remember(plan, &parcel, &changes, altered.as_ref());
                    return Ok(Some(Saved { snapshot, altered, read_no_stale_page }));
                }
                Outcome::Answered(Answer::Lost(loss)) => return Err(self.lose(loss)),
                Outcome::Answered(Answer::NotSaved(epoch)) => {
                    self.epoch = epoch;
                    retry("the commit was interrupted")
                }
                Outcome::Answered(_) => return Err(Error::Unknown(Error::unexpected_answer().to_string())),
                Outcome::Again(reason) | Outcome::Lost(reason) => retry(&reason),
                Outcome::Failed(error) => Err(error),
            };
            may_retry.or_else(|error| self.remote.wait_out(error))?;
        }
    }

    fn pack(&mut self, plan: &mut Plan) -> Result<Parcel, Error> {
        let Plan { footprint, written, .. } = &*plan;
        let drops_pages = footprint.reshapes && self.snapshot.shape.page_count > 0;
        if !drops_pages && written.len() + footprint.freed.len() <= BATCH_PAGES {
            let inline = self.encode(plan, written)?;
            if inline.iter().map(|(_, delta)| delta.as_bytes().len()).sum::<usize>() <= BATCH_BYTES {
                // Only a change of the schema, which changes page 1, makes a root.
                if inline.first().is_some_and(|(number, _)| *number == PageNo::FIRST) {
                    self.check_roots(plan)?;
                }
                return Ok(Parcel { inline, staged: PageSet::new() });
            }
        }
        self.turn.is_large = true;
        self.turn.stay();
        self.protect();
        self.failure.clone().map_or(Ok(()), Err)?;
        self.relocate(plan)?;
        let Plan { footprint, written, .. } = &*plan;
        let is_mergeable = |page: &u32| {
            let read = self
                .read_set
                .page(PageNo(*page))
                .filter(|_| !drops_pages && !footprint.allocated.contains(*page));
            read.is_some_and(|content| Node::guess(PageNo(*page), content).is_interior())
        };
        let mergeable: PageSet = written.iter().filter(is_mergeable).take(MERGEABLE).collect();
        let mut staged = (written - &mergeable) | &footprint.freed;
        staged.remove_range(footprint.page_count.saturating_add(1)..);
        Ok(Parcel { inline: self.encode(plan, &mergeable)?, staged })
    }

    /// Those of `pages` that changed, as the owner wants them.
    fn encode(&mut self, plan: &Plan, pages: &PageSet) -> Result<Vec<(PageNo, Delta)>, Error> {
        let mut writes = Vec::new();
        for number in pages.iter().map(PageNo) {
            let page = self.planned_page(plan, number)?;
            if plan.footprint.allocated.contains(number.0) {
                writes.push((number, Delta::image(&page)));
            } else if let Some(base) = self.stored_page(number)? {
                writes.extend((base != page).then(|| (number, Delta::between(&base, &page))));
            } else {
                self.inspect()?;
                return Err(Error::unexpected_answer());
            }
        }
        Ok(writes)
    }

    /// Makes one attempt. Whatever is returned but `Saved` or [`Error::Unknown`], nothing was saved.
    fn attempt(
        &mut self,
        plan: &Plan,
        parcel: &Parcel,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Outcome, Error> {
        let id = self.process.commit_id();
        let batches = match self.stage(id, plan, &parcel.staged) {
            Ok(batches) => batches,
            Err(interruption) => return Ok(*interruption),
        };
        let commit = Commit {
            id,
            epoch: self.epoch,
            seen: self.process.cache.seen(self.remote.database()),
            footprint: plan.footprint.clone(),
            writes: parcel.inline.clone(),
            batches,
        };
        let Rows { ranges, max_rowids, changes } = &plan.rows;
        let request = match ranges.is_empty() && max_rowids.is_empty() && changes.is_empty() {
            _ if self.turn.insists_on_lock && !self.remote.is_before(ProtocolVersion::V4) => {
                Request::CommitLocked(commit, plan.rows.clone())
            }
            true => Request::Commit(commit),
            false => Request::CommitRows(commit, plan.rows.clone()),
        };
        match self.await_once(&request, busy_handler, &mut self.process.network.deadline()) {
            Outcome::Lost(_) => self.resolve(id).map(Outcome::Answered),
            outcome => Ok(outcome),
        }
    }

    fn resolve(&mut self, id: CommitId) -> Result<Answer, Error> {
        let request = Request::Resolve { id, snapshot: self.snapshot.version, epoch: self.epoch };
        let mut deadline = Deadline::after(3 * self.process.network.timeout);
        self.remote.ask_until(&request, &mut deadline).map_err(|error| Error::Unknown(error.to_string()))
    }

    /// Sends pages ahead, and returns the number of batches, or else what interrupted them.
    fn stage(&mut self, attempt: CommitId, plan: &Plan, pages: &PageSet) -> Result<u32, Box<Outcome>> {
        let (snapshot, page_size) = (self.snapshot.version, plan.header.page_size);
        let (mut numbers, mut batches, mut sent) = (pages.iter().map(PageNo), 0, None);
        loop {
            // Each batch is read while the owner works on the one before.
            let content = |page: PageNo| {
                Ok((page, plan.written.contains(page.0).then(|| self.planned_page(plan, page)).transpose()?))
            };
            let pages = numbers.by_ref().take(BATCH_BYTES / page_size.bytes()).map(content);
            let pages: Vec<_> = pages.collect::<Result<_, _>>().map_err(Outcome::Failed)?;
            let mut deadline = self.process.network.deadline();
            match sent.take().map(|call| self.remote.answer(call, &mut deadline)) {
                None | Some(Outcome::Answered(Answer::Staged)) if pages.is_empty() => return Ok(batches),
                None | Some(Outcome::Answered(Answer::Staged)) => {}
                Some(outcome) => return Err(outcome.into()),
            }
            let request = Request::Stage(Batch { attempt, number: batches, snapshot, page_size, pages });
            sent = Some(self.remote.send(&request, &mut deadline).map_err(Outcome::Failed)?);
            batches += 1;
        }
    }

    /// Brings the cache up to the version just saved, so that the next transaction need not fetch it.
    fn remember(&self, plan: &Plan, parcel: &Parcel, changes: &Changes, altered: Option<&PageSet>) {
        let (cache, database, version) = (&self.process.cache, self.remote.database(), changes.to);
        cache.advance(database, changes);
        for (number, _) in &parcel.inline {
            if altered.is_some_and(|altered| !altered.contains(number.0))
                && let Ok(content) = self.planned_page(plan, *number)
            {
                cache.insert(database, *number, Fetched { written: version, until: version, content });
            }
        }
    }

    /// Leaves things right for a cursor that stays open, and so keeps SQLite's cache. Returns the writes.
    fn carry_on(&mut self, plan: Plan) -> WriteSet {
        self.study();
        if let Some(rows) = self.rows.take() {
            rows.learn(self);
        }
        self.finish_turn();
        self.retry_state.end();
        self.view.keep(&plan.header, plan.first_page, plan.free_list);
        self.read_set.keep(plan.footprint.reads | plan.written);
        std::mem::replace(&mut self.write_set, WriteSet::over(self.view.shape()))
    }
}
