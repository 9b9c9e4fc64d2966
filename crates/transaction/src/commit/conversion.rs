//! The commit of a statement that has handed out rows under a predicate lock, and so must not be refused.
//!
//! The lock keeps what it has read, so it can meet no conflict. But the owner limits the work that it does for one commit
//! of rows, and what that work will be can't be told before SQLite has run. Any other transaction would try again as
//! pages. This one *converts* its lock, which keeps all other commits out, makes its changes in the newest version by
//! itself, and commits the pages that come of that. Those may be of any size.

use pagefold_format::header::Header;
use pagefold_format::tree::{self, Draft, Edits, RowsUpTo, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::rows::{RangeRead, Rows};
use pagefold_protocol::transaction::{AbortReason, Footprint, Snapshot};

use super::Plan;
use crate::{Context, Error, FileState, Idle, Start, Transaction};

/// A plan of changes to rows, and what its transaction found in the pages that it read as such.
pub struct Conversion<'a> {
    plan: &'a Plan,
    read: Vec<(PageNo, Option<Page>)>,
    idle: Idle,
}

impl<'a> Conversion<'a> {
    /// Notes those pages, before the lock is converted.
    pub fn new(plan: &'a Plan, file: &FileState, context: &mut dyn Context) -> Result<Self, Error> {
        let numbers = plan.footprint.reads.iter().map(PageNo);
        let read =
            numbers.map(|it| Ok((it, file.stored_page(it, context)?))).collect::<Result<_, Error>>()?;
        Ok(Self { plan, read, idle: Idle::new(file.write_set.blocks.open_spill_file()) })
    }

    /// Makes the changes in a transaction of their own, of which SQLite is shown nothing, and plans its commit.
    ///
    /// Its pages will not say what was read. So if the lock is lost after all, they must directly follow `newest`.
    pub fn onto(self, newest: Snapshot, context: &mut dyn Context) -> Result<(Transaction, Plan), Error> {
        let mut transaction = self.idle.begin(Start { is_reader: false, ..Start::reader(newest) });
        let file = &mut transaction.file;
        for (number, content) in self.read {
            if file.stored_page(number, context)? != content {
                return Err(file.refusal(AbortReason::Stale(number), context));
            }
        }
        let plan = plan_pages(file, self.plan, context)?;
        Ok((transaction, plan))
    }
}

/// Buffers the pages that a plan's changes make of the snapshot, and plans their commit.
fn plan_pages(
    file: &mut FileState,
    Plan { header, first_page, rows, .. }: &Plan,
    context: &mut dyn Context,
) -> Result<Plan, Error> {
    let Edits { written, freed } = edits_of(file, rows, context)?;
    let shape = file.snapshot.shape;
    let numbers: PageSet = written.keys().map(|number| number.0).collect();
    let freed: PageSet = freed.keys().map(|number| number.0).collect();
    let mut allocated = PageSet::new();
    for (number, (before, page)) in written {
        allocated.extend(before.is_none().then_some(number.0));
        file.write_set.blocks.insert(number, page)?;
    }
    let page_count = shape.page_count.max(allocated.max().unwrap_or(0));
    let footprint = Footprint {
        snapshot: file.snapshot.version,
        reads: (&numbers - &allocated) | &freed | PageSet::from([PageNo::FIRST.0]),
        allocated,
        freed,
        page_size: shape.page_size,
        page_count,
        exact: true,
        ..Footprint::default()
    };
    Ok(Plan {
        is_of_changes: false,
        header: Header { page_count, ..*header },
        first_page: first_page.clone(),
        footprint,
        written: numbers,
        free_list: None,
        is_placed: false,
        edited: Default::default(),
        relocation: None,
        unclean_ends: Default::default(),
        sequences: None,
        rows: Rows { max_rowids: rows.max_rowids.clone(), ..Rows::default() },
    })
}

/// Does what the owner would have, with no limit: it checks the ranges, and makes the changes.
fn edits_of(
    file: &mut FileState,
    Rows { ranges, changes, .. }: &Rows,
    context: &mut dyn Context,
) -> Result<Edits, Error> {
    file.load_free_pages(context)?;
    let (shape, free) = (file.snapshot.shape, file.view.free_pages().cloned().unwrap_or_default());
    let vacancies = free.iter().chain(shape.page_count + 1..u32::MAX).map(PageNo);
    let vacancies = vacancies.filter(|number| *number != shape.page_size.lock_page());
    let mut failure = None;
    let pages = WorkBudget::UNLIMITED.on(|number| {
        let page = file.stored_page(number, context).map_err(|error| failure = Some(error));
        page.ok().flatten().ok_or(tree::Error::Missing(number))
    });
    let mut pages = RowsUpTo(u64::MAX, pages);
    let is_stale = |RangeRead { tree, range, projection, digest }: &&RangeRead| {
        tree.digest(range, projection, &mut { usize::MAX }, &mut pages) != Ok(*digest)
    };
    let stale = ranges.iter().find(is_stale).map(|read| read.tree.root);
    let mut draft = Draft::new(pages, shape.page_size, vacancies);
    let stale = stale.or_else(|| changes.iter().find(|it| draft.apply(it).is_err()).map(|it| it.tree.root));
    let edits = draft.finish();
    match (failure, stale) {
        (Some(error), _) => Err(error),
        (None, Some(root)) => Err(file.refusal(AbortReason::Stale(root), context)),
        (None, None) => Ok(edits),
    }
}
