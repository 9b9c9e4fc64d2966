//! Saving a transaction exactly once.
//!
//! An attempt is sent once. If its answer is lost, the client asks what became of it, and only when it is
//! sure that nothing was saved does it make another attempt, under a new id.

use pagefold_format::header::{self, Header};
use pagefold_format::{CommitId, Delta, PageNo, PageSet, PageSize};
use pagefold_protocol::transaction::{Answer, BATCH_BYTES, Batch, Commit, Edit, Request, Snapshot, Writes};

use crate::net::{Deadline, Outcome};
use crate::{Connection, Error};

/// What a commit writes, in the page size that its header names.
struct Plan {
    page_size: PageSize,
    page_count: u32,
    pages: PageSet,
    staged: bool,
}

impl Connection {
    /// Commits the write buffer, and moves the snapshot to the new version.
    pub(crate) fn save(&mut self) -> Result<(), Error> {
        let mut start = [0; header::LENGTH];
        self.read_file(&mut start, 0)?;
        let header =
            Header::parse(&start).ok_or_else(|| Error::Invalid("page 1 has no SQLite header".into()))?;
        let plan = self.plan(&header)?;
        let mut retries = self.process.network.deadline();
        let saved = loop {
            match self.attempt(&plan)? {
                Outcome::Answered(Answer::Saved(snapshot)) => break snapshot,
                Outcome::Answered(Answer::Conflict(page)) => {
                    self.stats.conflicts += 1;
                    return Err(Error::Conflict { page, what: format!("page {page}") });
                }
                Outcome::Answered(Answer::NotSaved(epoch)) => {
                    self.epoch = epoch;
                    retries.retry("the commit was interrupted")?;
                }
                Outcome::Answered(_) => return Err(Error::Unknown(Error::unexpected_answer().to_string())),
                Outcome::Again(reason) | Outcome::Lost(reason) => retries.retry(&reason)?,
                Outcome::Failed(error) => return Err(error),
            }
        };
        self.remember(&plan, saved);
        self.adopt(saved);
        self.change_counter = header.change_counter;
        self.stats.commits += 1;
        Ok(())
    }

    fn plan(&self, header: &Header) -> Result<Plan, Error> {
        // SQLite shrinks the file only after the commit, so the header knows the size better than we do.
        let (page_size, page_count) = (header.page_size, header.page_count);
        if page_count == 0 || u64::from(page_count - 1) * page_size.bytes() as u64 >= self.buffer.size {
            return Err(Error::Invalid("the page count in the header does not fit the file".into()));
        }
        let before = self.snapshot.shape;
        let resized = page_size != before.page_size;
        let mut pages: PageSet = self.buffer.blocks.keys().map(|number| number.0).collect();
        pages.insert_range(if resized { 1 } else { self.buffer.inherited.saturating_add(1) }..=page_count);
        pages.remove_range(page_count.saturating_add(1)..);
        pages.remove(page_size.lock_page().0);
        let drops_pages = page_count < before.page_count || (resized && before.page_count > 0);
        let staged = drops_pages || pages.len() as usize * page_size.bytes() > BATCH_BYTES;
        Ok(Plan { page_size, page_count, pages, staged })
    }

    /// Makes one attempt. Whatever is returned but `Saved` or [`Error::Unknown`], nothing was saved.
    fn attempt(&mut self, plan: &Plan) -> Result<Outcome, Error> {
        let writes = if plan.staged {
            match self.stage(plan)? {
                Ok(batches) => Writes::Staged(batches),
                Err(outcome) => return Ok(outcome),
            }
        } else {
            Writes::Inline(
                plan.pages.iter().map(|page| self.edit(plan, PageNo(page))).collect::<Result<_, _>>()?,
            )
        };
        let id = self.process.commit_id();
        let request = Request::Commit(Commit {
            id,
            epoch: self.epoch,
            snapshot: self.snapshot.version,
            reads: self.reads.clone(),
            page_size: plan.page_size,
            page_count: plan.page_count,
            writes,
        });
        match self.remote.ask_once(&request, &mut self.process.network.deadline()) {
            Outcome::Lost(_) => self.resolve(id).map(Outcome::Answered),
            outcome => Ok(outcome),
        }
    }

    fn resolve(&mut self, id: CommitId) -> Result<Answer, Error> {
        let request = Request::Resolve { id, snapshot: self.snapshot.version, epoch: self.epoch };
        let mut deadline = Deadline::after(3 * self.process.network.timeout);
        self.remote.ask_until(&request, &mut deadline).map_err(|error| Error::Unknown(error.to_string()))
    }

    /// Sends the pages ahead, and returns the number of batches, or else what interrupted them.
    fn stage(&mut self, plan: &Plan) -> Result<Result<u32, Outcome>, Error> {
        let (snapshot, page_size) = (self.snapshot.version, plan.page_size);
        let (mut numbers, mut batches) = (plan.pages.iter().map(PageNo).peekable(), 0);
        while numbers.peek().is_some() {
            let pages = numbers.by_ref().take(BATCH_BYTES / page_size.bytes());
            let pages = pages.map(|number| Ok((number, Delta::image(&self.written(plan, number)?))));
            let batch =
                Batch { number: batches, snapshot, page_size, pages: pages.collect::<Result<_, Error>>()? };
            match self.remote.ask_once(&Request::Stage(batch), &mut self.process.network.deadline()) {
                Outcome::Answered(Answer::Staged) => batches += 1,
                outcome => return Ok(Err(outcome)),
            }
        }
        Ok(Ok(batches))
    }

    fn edit(&mut self, plan: &Plan, number: PageNo) -> Result<(PageNo, Edit), Error> {
        let page = self.written(plan, number)?;
        Ok(match self.process.cache.get(self.remote.database(), number, self.snapshot.version) {
            Some(base) if number.0 <= self.snapshot.shape.page_count => {
                (number, Edit::Delta(Delta::between(&base, &page)))
            }
            _ => (number, Edit::Image(Delta::image(&page))),
        })
    }

    fn written(&mut self, plan: &Plan, number: PageNo) -> Result<Vec<u8>, Error> {
        let mut page = vec![0; plan.page_size.bytes()];
        self.read_file(&mut page, u64::from(number.0 - 1) * plan.page_size.bytes() as u64)?;
        Ok(page)
    }

    /// Brings the cache up to the version just saved, so that the next transaction need not fetch it.
    fn remember(&mut self, plan: &Plan, saved: Snapshot) {
        let (cache, database) = (&self.process.cache, self.remote.database());
        let known = !plan.staged
            && plan.page_size == self.buffer.block_size
            && saved.version == self.snapshot.version.next();
        cache.advance(database, saved.version, known.then_some(&plan.pages));
        if known {
            for (number, page) in std::mem::take(&mut self.buffer.blocks) {
                if plan.pages.contains(number.0) {
                    cache.insert(database, number, saved.version, (saved.version, page.into()));
                }
            }
        }
        // SQLite keeps these pages, and a cursor that stays open across the commit may use them again.
        self.reads |= &plan.pages;
    }
}
