//! Rule 12: `sqlite_sequence` in a commit of pages.
//!
//! One leaf holds the sequences of all tables. Validated as a page, it would make any two transactions conflict that use
//! AUTOINCREMENT, whatever their tables. SQLite itself goes through the names, and uses only the row of the table at hand.

use pagefold_format::tree::{self, Edits, Pages, SequenceRow, WorkBudget};
use pagefold_format::{PageNo, schema_table};
use pagefold_protocol::protection::SequenceUse;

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
        match proposal.sequences.as_ref().map(|used| self.sequence_edits(used, &[], past)) {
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
        let changes_schema = proposal.changes_schema();
        let Proposal { footprint, writes, staged, rows, precheck, .. } = proposal;
        let fixed = &*staged | &footprint.freed | &footprint.allocated;
        if footprint.opaque || !rows.changes.is_empty() || !fixed.is_disjoint(&used.pages) {
            return Err(conflict);
        }
        let mut snapshot = WorkBudget::TRANSACTION.on(|page: PageNo| {
            let own = writes.iter().find(|it| it.number == page).and_then(|it| it.before.clone());
            let unchanged = || self.newest(page, past).filter(|_| is_its(page) && !stale.contains(&page));
            own.or_else(|| past.page(page, footprint.snapshot))
                .or_else(|| precheck.sequence_pages.iter().find(|it| it.0 == page).map(|it| it.1.clone()))
                .or_else(unchanged)
                .ok_or(tree::Error::Missing(page))
        });
        let names = SequenceRow::names(used.root, &mut snapshot).map_err(|_| conflict)?;
        drop(snapshot);
        if changes_schema && self.are_all_of_tables(used.root, names.len(), past) != Ok(true) {
            return Err(conflict);
        }
        let edits = RowEdits::from(self.sequence_edits(&used, &names, past).map_err(blame(used.root))?);
        writes.retain(|write| !is_its(write.number));
        let is_taken = |page: PageNo| fixed.contains(page.0) || writes.iter().any(|it| it.number == page);
        if edits.pages().any(is_taken) {
            return Err(conflict);
        }
        writes.extend(edits.writes);
        stale.retain(|page| !is_its(*page));
        repairs.altered |= &used.pages;
        repairs.passed += 1;
        Ok(())
    }

    /// Whether each row after the first `known` has a table. A change of the schema may have made and dropped a table of any
    /// other name, and would have taken its row along.
    fn are_all_of_tables(&self, root: PageNo, known: usize, past: &impl Past) -> Result<bool, tree::Error> {
        let names = SequenceRow::names(root, &mut WorkBudget::TRANSACTION.on(self.newest_pages(past)))?;
        if names.len() <= known {
            return Ok(true);
        }
        let mut pages = WorkBudget::TRANSACTION.on(self.newest_pages(past));
        let schema = schema_table::rows(self.space.page_size(), |number| pages.page(number))?;
        let tables: foldhash::HashSet<_> =
            schema.iter().filter(|row| row.kind() == b"table").map(|row| row.name()).collect();
        Ok(names[known..].iter().all(|(_, name)| tables.contains(&name[..])))
    }

    fn sequence_edits(
        &self,
        used: &SequenceUse,
        names: &[(i64, Vec<u8>)],
        past: &impl Past,
    ) -> Result<Edits, tree::Error> {
        used.edits(names, WorkBudget::TRANSACTION.on(self.newest_pages(past)), self.space.page_size())
    }
}
