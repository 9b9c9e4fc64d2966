//! Rule 12: `sqlite_sequence` in a commit of pages.
//!
//! One leaf holds the sequences of all tables. Validated as a page, it would make any two transactions conflict that use
//! AUTOINCREMENT, whatever their tables. SQLite itself goes through the names, and uses only the row of the table at hand.

use pagefold_format::PageNo;
use pagefold_format::tree::{self, Action, BTree, Change, Draft, Edits, SequenceRow, WorkBudget};
use pagefold_protocol::protection::{MOST_SEQUENCES, SequenceUse, UsedSequence};

use super::outcome::RowEdits;
use super::rows::blame;
use super::{Past, Proposal, Rejection, Repairs, Validator};

impl Validator {
    /// Names a page that has to be loaded first, while the proposal is still as it came.
    pub(super) fn check_sequences_at_hand(
        &self,
        proposal: &Proposal,
        past: &impl Past,
    ) -> Result<(), Rejection> {
        match proposal.sequences.as_ref().map(|used| self.sequence_edits(used, past)) {
            Some(Err(tree::Error::Missing(page))) => Err(Rejection::Missing(page)),
            _ => Ok(()),
        }
    }

    /// If any `stale` page is one of `sqlite_sequence`, takes those off the list, and replaces the proposal's own.
    pub(super) fn merge_sequences(
        &self,
        proposal: &mut Proposal,
        stale: &mut Vec<PageNo>,
        repairs: &mut Repairs,
        past: &impl Past,
    ) -> Result<(), Rejection> {
        let Some(used) = proposal.sequences.take() else { return Ok(()) };
        let (is_its, conflict) = (|page: PageNo| used.pages.contains(page.0), Rejection::stale(used.root));
        // After a change of the schema, the root may be another table's.
        if !stale.iter().any(|page| is_its(*page)) || stale.contains(&PageNo::FIRST) {
            return Ok(());
        }
        let Proposal { footprint, writes, staged, rows, .. } = proposal;
        let fixed = &*staged | &footprint.freed | &footprint.allocated;
        if footprint.opaque || !rows.changes.is_empty() || !fixed.is_disjoint(&used.pages) {
            return Err(conflict);
        }
        let edits = RowEdits::from(self.sequence_edits(&used, past).map_err(blame(used.root))?);
        writes.retain(|write| !is_its(write.number));
        let is_taken = |page: PageNo| fixed.contains(page.0) || writes.iter().any(|it| it.number == page);
        if !edits.freed.is_empty() || edits.pages().any(is_taken) {
            return Err(conflict);
        }
        writes.extend(edits.writes);
        stale.retain(|page| !is_its(*page));
        repairs.altered |= &used.pages;
        repairs.passed += 1;
        Ok(())
    }

    /// Checks the rows in the newest version, and changes them there. It takes no new page.
    fn sequence_edits(&self, used: &SequenceUse, past: &impl Past) -> Result<Edits, tree::Error> {
        let (SequenceUse { root, rows, added, .. }, tree) = (used, BTree::table(used.root));
        if rows.len() + added.len() > MOST_SEQUENCES || *root == PageNo::FIRST {
            return Err(tree::Error::TooLarge);
        }
        let pages = WorkBudget::TRANSACTION.on(self.newest_pages(past));
        let mut draft = Draft::new(pages, self.space.page_size(), std::iter::empty()).leaving_sparse_pages();
        // All are found first, since one table may be taking another's name.
        let found: Result<Vec<_>, _> =
            rows.iter().map(|it| SequenceRow::find(*root, &it.name, &mut draft)).collect();
        for (UsedSequence { name, before, after }, found) in rows.iter().zip(found?) {
            if found.map(|row| row.value) != *before {
                return Err(tree::Error::Mismatch);
            }
            let change = match (found, after) {
                (None, _) => continue,
                (Some(row), Some((same, value))) if (same, *value) == (name, row.value) => continue,
                (Some(row), Some((name, value))) => row.set_to(name, *value),
                (Some(row), None) => Change { action: Action::Delete, ..row.set_to(name, row.value) },
            };
            draft.apply(&change)?;
        }
        for (name, value) in added {
            let rowid =
                tree.last_rowid(&mut draft)?.unwrap_or(0).checked_add(1).ok_or(tree::Error::TooLarge)?;
            let row = SequenceRow { root: *root, rowid, value: *value };
            draft.apply(&Change { action: Action::Insert, ..row.set_to(name, *value) })?;
        }
        Ok(draft.finish())
    }
}
