//! Granting what a statement needs: its range locks, and then its rowid allocations.

use std::cmp::Reverse;
use std::time::Instant;

use pagefold_format::tree::{self, ColumnSet, SequenceRow, WorkBudget};
use pagefold_format::{Epoch, PageNo, PageSet};
use pagefold_protocol::rows::{
    AllocationKind, GrantedLocks, IdRequest, LockMode, MOST_COUNTERS, MOST_NEEDS, MaxRowid, Need, Needs,
    RangeRead, RowidAllocation, Rows, Sequence,
};
use pagefold_protocol::transaction::{AbortReason, Position};
use pagefold_validator::{Past, RangeLock, Rejection, WriterId};

use crate::scheduling::Lock;
use crate::scheduling::tuning::rows::MOST_EARLIER_READS;
use crate::{Answer, Sequencer};

/// A statement's request for range locks and rowid allocations, and how far it has got.
#[derive(Debug)]
pub struct Acquisition {
    locks: Vec<Lock>,
    /// The ranges that its transaction has read last.
    pub(crate) earlier_reads: Vec<Lock>,
    ids: Vec<IdRequest>,
    pub(crate) position: Position,
    /// That of the owner, which loose allocations carry.
    epoch: Epoch,
    /// The first tree that its transaction has read, or is about to.
    pub(crate) class: Option<PageNo>,
    /// Whether its transaction has read and changed no rows yet.
    pub(crate) is_first: bool,
    pub(crate) has_awaited_permit: bool,
    /// The tree in which it has first had to wait for a lock.
    waited_in: Option<PageNo>,
    allocations: Vec<RowidAllocation>,
}

impl Acquisition {
    /// What the sequencer has to grant of a statement's needs.
    pub fn new(needs: &Needs, position: Position, epoch: Epoch) -> Self {
        let keys = needs.keys.iter().take(MOST_NEEDS);
        let locks = keys
            .filter_map(|need| {
                Some(RangeLock::new(&need.tree, need.range.clone(), need.lock?.mode)?.on(need.lock?.columns))
            })
            .map(Lock::from)
            .collect();
        let is_short =
            |request: &&IdRequest| request.counter.sequence.as_ref().is_none_or(Sequence::is_short);
        let mut ids = Vec::from_iter(needs.ids.iter().take(MOST_COUNTERS).filter(is_short).cloned());
        // A dry run that lacks pages may come to a statement's tables in another order than one that has them.
        ids.sort_by_key(|request| Reverse(request.counter.table));
        let class = needs.keys.first().map(|need| need.tree.root);
        Self {
            locks,
            earlier_reads: Vec::new(),
            ids,
            position,
            epoch,
            class,
            is_first: true,
            has_awaited_permit: false,
            waited_in: None,
            allocations: Vec::new(),
        }
    }

    /// The same for a transaction that has already read and changed some rows.
    pub fn after(self, ranges: &[RangeRead], changed: &[Need]) -> Self {
        let first_tree =
            ranges.iter().map(|it| it.tree.root).chain(changed.iter().map(|it| it.tree.root)).next();
        let latest = ranges.iter().rev().take(MOST_EARLIER_READS);
        let earlier_reads = latest
            .map(|it| (it, it.projection.values()))
            .filter(|(_, values)| *values != ColumnSet::NONE)
            .filter_map(|(it, values)| {
                Some(RangeLock::new(&it.tree, it.range.clone(), LockMode::Shared)?.on(values))
            })
            .map(Lock::from)
            .collect();
        Self { class: first_tree.or(self.class), is_first: first_tree.is_none(), earlier_reads, ..self }
    }
}

impl<T, C> Sequencer<T, C> {
    /// Grants a statement's locks and then its rowid allocations. `None` if it has been made to wait for one.
    pub(crate) fn acquire(
        &mut self,
        id: WriterId,
        acquisition: &mut Acquisition,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<Answer<C>>, Rejection> {
        let Acquisition {
            locks,
            ids,
            position,
            epoch,
            class,
            has_awaited_permit,
            waited_in,
            allocations,
            ..
        } = acquisition;
        if let Some(table) = self.scheduler.dropped_from(id) {
            return Err(AbortReason::WrongIds(table).into());
        }
        let first_written = |roots: &PageSet| {
            let locked = locks.iter().filter_map(|lock| match lock {
                Lock::Range(lock) if lock.mode == LockMode::Exclusive => Some(lock.root()),
                _ => None,
            });
            locked.chain(ids.iter().map(|it| it.counter.table)).find(|root| roots.contains(root.0))
        };
        if !self.scheduler.may_pass_protected(id, first_written, now) {
            return Ok(None);
        }
        if !locks.is_empty() && !self.scheduler.lock_ranges(id, locks, waited_in, now) {
            return Ok(None);
        }
        locks.clear();
        while let Some(request) = ids.last() {
            let (table, is_loose) = (request.counter.table, request.kind == AllocationKind::Loose);
            if let Some(sequence) = &request.counter.sequence {
                let lacks_row = self.lacks_row(sequence, past)?;
                if !self.scheduler.may_use_sequence(id, table, sequence.root, lacks_row, now) {
                    return Ok(None);
                }
                // SQLite picks the first id unaided.
                if lacks_row {
                    ids.pop();
                    continue;
                }
            }
            let taken = if is_loose {
                let issued =
                    self.validator.issue_loose_ids(&request.counter, request.count.unwrap_or(1), past);
                unless_missing(issued)?.flatten().map(|(max_rowid, count)| (max_rowid, Some(count)))
            } else {
                if !self.scheduler.may_take_allocation(id, request, now) {
                    return Ok(None);
                }
                let max_rowid = unless_missing(self.validator.max_rowid(&request.counter, past))?;
                let taken = max_rowid.map(|max_rowid| {
                    self.scheduler.take_allocation(id, request, max_rowid, self.validator.saved(), now)
                });
                let Ok(taken) = taken.transpose() else { return Ok(None) };
                taken.flatten()
            };
            let loose = is_loose.then_some(*epoch);
            allocations.extend(taken.map(|(max_rowid, count)| RowidAllocation {
                table,
                max_rowid,
                count,
                loose,
            }));
            ids.pop();
        }
        let Position { snapshot, reads, ceiling, .. } = position;
        let newest = self.newest_snapshot(*snapshot, reads, *ceiling, past).map_err(Rejection::from)?;
        let grant = GrantedLocks {
            allocations: std::mem::take(allocations),
            kept: Vec::new(),
            waited_in: waited_in.or(class.filter(|_| *has_awaited_permit)),
        };
        Ok(Some(Answer::Acquired { newest: newest.unwrap_or(*snapshot), grant }))
    }

    /// Whether the durable version has no row for a sequence.
    fn lacks_row(&self, Sequence { root, name }: &Sequence, past: &impl Past) -> Result<bool, Rejection> {
        let read = |number| past.page(number, self.validator.saved()).ok_or(tree::Error::Missing(number));
        match SequenceRow::find(*root, name, &mut WorkBudget::TRANSACTION.on(read)) {
            Err(tree::Error::Missing(page)) => Err(Rejection::Missing(page)),
            row => Ok(matches!(row, Ok(None))),
        }
    }

    /// Refuses one who would take an id that is on another's rowid allocation, and so make all who have one lose.
    pub(crate) fn check_allocations(&mut self, id: WriterId, rows: &Rows) -> Result<(), Rejection> {
        let trespassed = tables_in_line(rows).find(|table| self.scheduler.would_trespass(id, *table));
        trespassed.map_or(Ok(()), |table| Err(AbortReason::WrongIds(table).into()))
    }

    /// Refuses a commit of ids that have turned out to be wrong, before it waits for anything.
    pub(crate) fn check_not_dropped(&self, id: WriterId, rows: &Rows) -> Result<(), Rejection> {
        let dropped =
            self.scheduler.dropped_from(id).filter(|table| tables_in_line(rows).any(|it| it == *table));
        dropped.map_or(Ok(()), |table| Err(AbortReason::WrongIds(table).into()))
    }
}

/// The tables in which a commit's ids have to be the highest.
fn tables_in_line(rows: &Rows) -> impl Iterator<Item = PageNo> {
    rows.max_rowids.iter().filter_map(|max_rowid| match max_rowid {
        MaxRowid::Exactly(counter, _) | MaxRowid::AtMost(counter, _) => Some(counter.table),
        MaxRowid::AtLeast(..) | MaxRowid::Loose(..) | MaxRowid::Hidden(_) => None,
    })
}

/// A table that can't be read gets no rowid allocation, unless a page only has to be loaded.
fn unless_missing<T>(result: Result<T, Rejection>) -> Result<Option<T>, Rejection> {
    match result {
        Err(missing @ Rejection::Missing(_)) => Err(missing),
        result => Ok(result.ok()),
    }
}
