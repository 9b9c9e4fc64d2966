//! Rules 7 to 10: validating a transaction by the rows that it read, and making its changes in the newest tree.

use pagefold_format::tree::{self, BTree, Draft, Pages, SequenceRow, WorkBudget};
use pagefold_format::{Page, PageNo, PageSize};
use pagefold_protocol::rows::{Counter, MOST_ROWS, MaxRowid, RangeRead, Rows, Sequence};
use pagefold_protocol::transaction::AbortReason;

use super::outcome::RowEdits;
use super::{LooseIds, MOST_EDITED_BYTES, Precheck, Rejection, Reservations};

/// Rules 7, 8 and 10. `newest` is the version that the commit is to follow, and all of `precheck` holds there.
pub fn check(
    rows: &Rows,
    precheck: &Precheck,
    loose_ids: &mut LooseIds,
    reservations: &Reservations,
    mut newest: impl FnMut(PageNo) -> Result<Page, tree::Error>,
    page_size: PageSize,
    released_allocations: impl Iterator<Item = PageNo>,
) -> Result<RowEdits, Rejection> {
    let mut pages = WorkBudget::TRANSACTION.on(&mut newest);
    let unchecked = rows.ranges.iter().enumerate().filter(|(place, _)| !precheck.has_range(*place));
    check_ranges(unchecked.map(|(_, range)| range), &mut pages)?;
    rows.max_rowids
        .iter()
        .try_for_each(|max_rowid| check_max_rowid(max_rowid, loose_ids, reservations, &mut pages))?;

    let ready = precheck.trees();
    let weight: usize = ready.iter().map(|tree| tree.edits.pages().count()).sum();
    // The changes have a work budget of their own, since a predicate lock is given on the reads alone.
    drop(pages);
    let mut draft = Draft::new(WorkBudget::TRANSACTION.on(newest), page_size, released_allocations);
    for change in rows.changes.iter().filter(|change| ready.iter().all(|it| it.root != change.tree.root)) {
        draft.apply(change).map_err(blame(change.tree.root))?;
        if (weight + draft.weight()) * page_size.bytes() > MOST_EDITED_BYTES {
            return Err(AbortReason::TooMuchWork(change.tree.root).into());
        }
    }
    let mut edits = RowEdits::from(draft.finish());
    ready.iter().for_each(|tree| edits.add(&tree.edits));
    edits.writes.sort_unstable_by_key(|write| write.number);
    // Trees share a page if one has been dropped, and its root is now inside the other.
    let mut numbers = Vec::from_iter(edits.pages());
    numbers.sort_unstable();
    if numbers.windows(2).any(|pair| pair[0] == pair[1]) {
        return Err(AbortReason::TreeDropped.into());
    }
    Ok(edits)
}

/// Rule 7: each range holds the rows that it held for the transaction.
pub fn check_ranges<'a>(
    ranges: impl IntoIterator<Item = &'a RangeRead>,
    pages: &mut impl Pages,
) -> Result<(), Rejection> {
    let mut rows_left = MOST_ROWS;
    for RangeRead { tree, range, projection, digest } in ranges {
        if tree.digest(range, projection, &mut rows_left, pages).map_err(blame(tree.root))? != *digest {
            return Err(Rejection::stale(tree.root));
        }
    }
    Ok(())
}

/// Rules 8 and 9.
fn check_max_rowid(
    max_rowid: &MaxRowid,
    loose_ids: &mut LooseIds,
    reservations: &Reservations,
    pages: &mut impl Pages,
) -> Result<(), Rejection> {
    let (root, holds) = match max_rowid {
        MaxRowid::Exactly(counter, value) => {
            let counted = counter.sequence.as_ref().map(|sequence| value_of(sequence, pages)).transpose()?;
            (
                counter.table,
                max_rowid_of(counter, pages)? == *value && counted.is_none_or(|it| it == Some(*value)),
            )
        }
        MaxRowid::AtMost(counter, value) => {
            let counted = counter.sequence.as_ref().map(|sequence| value_of(sequence, pages)).transpose()?;
            (counter.table, max_rowid_of(counter, pages)? <= *value && counted != Some(None))
        }
        MaxRowid::AtLeast(sequence, value) => (sequence.root, value_of(sequence, pages)? >= Some(*value)),
        MaxRowid::Loose(counter, allocation) => {
            loose_ids.observe(counter, max_rowid_of(counter, pages)?);
            // A commit of pages may have given a row one of its ids, below the maximum rowid.
            let is_taken = BTree::table(counter.table).has_row_in(&allocation.ids(), pages);
            let is_good =
                loose_ids.is_open(counter, allocation) || reservations.max_rowids().any(|it| it == max_rowid);
            (counter.table, is_good && !is_taken.map_err(blame(counter.table))?)
        }
        MaxRowid::Hidden(_) => return Ok(()),
    };
    if holds { Ok(()) } else { Err(Rejection::stale(root)) }
}

/// The number after which SQLite would put a table's next row.
pub fn max_rowid_of(counter: &Counter, pages: &mut impl Pages) -> Result<i64, Rejection> {
    let last = BTree::table(counter.table).last_rowid(pages).map_err(blame(counter.table))?.unwrap_or(0);
    let counted = counter.sequence.as_ref().map(|sequence| value_of(sequence, pages)).transpose()?;
    Ok(counted.flatten().map_or(last, |counted| counted.max(last)))
}

fn value_of(Sequence { root, name }: &Sequence, pages: &mut impl Pages) -> Result<Option<i64>, Rejection> {
    Ok(SequenceRow::find(*root, name, pages).map_err(blame(*root))?.map(|row| row.value))
}

/// A tree that can't be read as the client said is most likely one that has been dropped, so that is a conflict.
pub fn blame(root: PageNo) -> impl Fn(tree::Error) -> Rejection {
    move |error| match error {
        tree::Error::Missing(page) => Rejection::Missing(page),
        tree::Error::TooLarge => AbortReason::TooMuchWork(root).into(),
        tree::Error::Malformed | tree::Error::Mismatch => Rejection::stale(root),
    }
}
