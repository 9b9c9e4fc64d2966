//! The commit of a statement that has handed out rows under a predicate lock, and so must not be refused.
//!
//! The lock keeps what it has read, so it can meet no conflict. But the owner limits the work that it does for one commit
//! of rows, and what that work will be can't be told before SQLite has run. Any other transaction would try again as
//! pages. This one *converts* its lock, which keeps all other commits out, makes its changes in the newest version by
//! itself, and commits the pages that come of that. Those may be of any size.

use std::mem;

use pagefold_format::header::Header;
use pagefold_format::tree::{self, Draft, Edits, RowsUpTo, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::rows::{MOST_CHANGED_BYTES, MOST_RANGES, RangeRead, Rows};
use pagefold_protocol::transaction::{AbortReason, Answer, Footprint, Request, Snapshot};

use crate::commit::Saved;
use crate::plan::Plan;
use crate::view::View;
use crate::write_set::WriteSet;
use crate::{BusyHandler, Connection, Error};

impl Connection {
    /// Has the owner save a plan of changes to rows, be it as pages.
    pub(crate) fn deliver_predicate_locked(
        &mut self,
        plan: &mut Plan,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Saved>, Error> {
        let fits = plan.rows.changes.len() <= MOST_RANGES && plan.rows.changed_bytes() <= MOST_CHANGED_BYTES;
        let refusal = match fits.then(|| self.deliver(plan, busy_handler)) {
            Some(Err(conflict @ Error::Conflict { .. })) => conflict,
            Some(outcome) => return outcome,
            None => Error::no_turn(),
        };
        let numbers = plan.footprint.reads.iter().map(PageNo);
        let read: Vec<_> = numbers.map(|it| Ok((it, self.stored_page(it)?))).collect::<Result<_, Error>>()?;
        let newest = self.convert_lock(busy_handler)?.ok_or(refusal)?;
        // The pages will not say what was read. So if the lock is lost after all, they must follow this very version.
        self.insist_on_lock();
        let saved = self.in_version(newest, |this| {
            this.check_unchanged(&read)?;
            let mut pages = this.plan_pages(plan)?;
            this.deliver(&mut pages, busy_handler)
        })?;
        self.stats.converted_commits += 1;
        Ok(saved)
    }

    /// The version that nobody else can now follow. `None` if the predicate lock has been lost.
    fn convert_lock(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<Option<Snapshot>, Error> {
        let database = self.remote.database();
        let request = Request::ConvertLock { seen: self.process.cache.seen(database) };
        match self.await_turn(&request, busy_handler)? {
            Answer::Locked { snapshot, changes, .. } => {
                self.process.cache.advance(database, &changes);
                Ok(Some(snapshot))
            }
            Answer::Lost(_) => Ok(None),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Works in another version, with nothing read or written. SQLite is shown none of that.
    fn in_version<T>(&mut self, snapshot: Snapshot, work: impl FnOnce(&mut Self) -> T) -> T {
        let own = (
            mem::replace(&mut self.snapshot, snapshot),
            mem::replace(&mut self.view, View::exact(snapshot.shape, 0)),
            mem::replace(&mut self.write_set, WriteSet::over(snapshot.shape)),
            mem::take(&mut self.read_set),
        );
        let result = work(self);
        (self.snapshot, self.view, self.write_set, self.read_set) = own;
        result
    }

    /// Fails if a page that was read as such is no longer the same.
    fn check_unchanged(&mut self, read: &[(PageNo, Option<Page>)]) -> Result<(), Error> {
        for (number, content) in read {
            if self.stored_page(*number)? != *content {
                return Err(self.lose(AbortReason::Stale(*number)));
            }
        }
        Ok(())
    }

    /// Buffers the pages that a plan's changes make of the snapshot, and plans their commit.
    fn plan_pages(&mut self, Plan { header, first_page, rows, .. }: &Plan) -> Result<Plan, Error> {
        let Edits { written, freed } = self.edits_of(rows)?;
        let shape = self.snapshot.shape;
        let numbers: PageSet = written.keys().map(|number| number.0).collect();
        let freed: PageSet = freed.keys().map(|number| number.0).collect();
        let mut allocated = PageSet::new();
        for (number, (before, page)) in written {
            allocated.extend(before.is_none().then_some(number.0));
            self.write_set.blocks.insert(number, page)?;
        }
        let page_count = shape.page_count.max(allocated.max().unwrap_or(0));
        let footprint = Footprint {
            snapshot: self.snapshot.version,
            reads: (&numbers - &allocated) | &freed | PageSet::from([PageNo::FIRST.0]),
            allocated,
            freed,
            page_size: shape.page_size,
            page_count,
            exact: true,
            ..Footprint::default()
        };
        Ok(Plan {
            header: Header { page_count, ..*header },
            first_page: first_page.clone(),
            footprint,
            written: numbers,
            free_list: None,
            relocation: None,
            rows: Rows { max_rowids: rows.max_rowids.clone(), ..Rows::default() },
        })
    }

    /// Does what the owner would have, with no limit: it checks the ranges, and makes the changes.
    fn edits_of(&mut self, Rows { ranges, changes, .. }: &Rows) -> Result<Edits, Error> {
        self.load_free_pages()?;
        let (shape, free) = (self.snapshot.shape, self.view.free_pages().cloned().unwrap_or_default());
        let vacancies = free.iter().chain(shape.page_count + 1..u32::MAX).map(PageNo);
        let vacancies = vacancies.filter(|number| *number != shape.page_size.lock_page());
        let mut failure = None;
        let pages = WorkBudget::UNLIMITED.on(|number| {
            let page = self.stored_page(number).map_err(|error| failure = Some(error));
            page.ok().flatten().ok_or(tree::Error::Missing(number))
        });
        let mut pages = RowsUpTo(u64::MAX, pages);
        let is_stale = |RangeRead { tree, range, keys_only, digest }: &&RangeRead| {
            tree.digest(range, *keys_only, &mut { usize::MAX }, &mut pages) != Ok(*digest)
        };
        let stale = ranges.iter().find(is_stale).map(|read| read.tree.root);
        let mut draft = Draft::new(pages, shape.page_size, vacancies);
        let stale =
            stale.or_else(|| changes.iter().find(|it| draft.apply(it).is_err()).map(|it| it.tree.root));
        let edits = draft.finish();
        match (failure, stale) {
            (Some(error), _) => Err(error),
            (None, Some(root)) => Err(self.lose(AbortReason::Stale(root))),
            (None, None) => Ok(edits),
        }
    }
}
