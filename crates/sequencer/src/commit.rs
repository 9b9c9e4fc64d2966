//! Ordering a commit, once all whom it should let go first have gone.

use std::cell::LazyCell;
use std::time::Instant;

use foldhash::HashSet;
use pagefold_format::PageNo;
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::tree::Action;
use pagefold_protocol::rows::{LockMode, MOST_NEEDS};
use pagefold_protocol::transaction::AbortReason;
use pagefold_validator::{CheckedRows, Effects, Past, Proposal, RangeLock, Rejection, Rewrite, WriterId};

use crate::Sequencer;
use crate::scheduling::Lock;

impl<T, C> Sequencer<T, C> {
    /// Checks a commit's rows once it is its turn, and lists the keys that it changes. `None` if it has been made
    /// to wait.
    pub(crate) fn prepare_commit(
        &mut self,
        id: WriterId,
        proposal: &mut Proposal,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<(CheckedRows, Vec<Lock>)>, Rejection> {
        let changes = proposal.rows.changes.iter().filter(|it| it.action != Action::Raise).take(MOST_NEEDS);
        let keys: Vec<_> = changes
            .filter_map(|it| {
                Some(RangeLock::new(&it.tree, it.key(), LockMode::Exclusive)?.on(it.action.columns()))
            })
            .map(Lock::from)
            .collect();
        // It converted its predicate lock under the last owner, and has to do so again.
        if proposal.is_exclusive && self.validator.reservations.may_convert(id) {
            return Err(AbortReason::LockLost.into());
        }
        let is_reserved = self.has_reservation(id);
        if !is_reserved {
            self.check_not_dropped(id, &proposal.rows)?;
            let roots =
                LazyCell::new(|| HashSet::from_iter(proposal.rows.changes.iter().map(|it| it.tree.root)));
            let is_changed = |root| roots.contains(&root);
            if !self.scheduler.may_exit(id, now)
                || !self.has_made_way(id, proposal, past, now)
                || !self.scheduler.may_commit_rows(id, &keys, now)
                || !self.scheduler.may_change_trees(id, is_changed, &proposal.footprint.reads, now)
            {
                return Ok(None);
            }
            self.check_allocations(id, &proposal.rows)?;
        }
        self.release_set_aside(None);
        let rows = match self.validator.check_rows(id, proposal, past) {
            Err(Rejection::Reserved(holder)) => {
                // One that has gone beyond its own predicate lock gives that up, or two holders could wait for each other.
                self.validator.reservations.release(id);
                self.scheduler.queue_commit(id, &proposal.rows, holder, now);
                return Ok(None);
            }
            rows => rows?,
        };
        Ok((is_reserved || self.scheduler.may_rewrite(id, rows.pages(), now)).then_some((rows, keys)))
    }

    /// Returns the commit's effects, and whether many are queueing for one of its pages.
    pub(crate) fn commit(
        &mut self,
        id: WriterId,
        proposal: Proposal,
        rows: CheckedRows,
        keys: &[Lock],
        past: &impl Past,
        now: Instant,
    ) -> Result<(Effects, bool), Rejection> {
        self.release_set_aside(Some(id));
        self.is_opaque = proposal.footprint.opaque;
        // One large commit says nothing of how fast the file grows while writers wait for each other.
        let is_typical = proposal.staged.is_empty();
        let is_of_pages = proposal.rows.changes.is_empty();
        let counters =
            if is_of_pages { self.scheduler.counters_among(&proposal.footprint.reads) } else { Vec::new() };
        let effects = self.validator.commit_checked(proposal, rows, past)?;
        for counter in counters.iter().filter(|_| !self.validator.has_new_schema()) {
            if let Ok(max_rowid) = self.validator.max_rowid(counter, past) {
                self.scheduler.note_page_commit(id, counter.table, max_rowid);
            }
        }
        let new_pages =
            effects.writes.iter().filter(|write| is_typical && write.before.is_none()).count() as u64;
        for write in effects.writes.iter().filter(|write| changes_an_entry(write)) {
            self.scheduler.shake(write.number, effects.version);
        }
        let is_interior =
            |write: &&Rewrite| is_of_pages && Node::guess(write.number, &write.after).is_interior();
        let interior: Vec<_> = effects.writes.iter().filter(is_interior).map(|write| write.number).collect();
        self.scheduler.note_churn(&interior);
        let wrote: Vec<PageNo> = effects.writes.iter().map(|write| write.number).collect();
        let is_awaited = self.scheduler.is_awaited(id);
        self.scheduler.sequenced(id, effects.version, &wrote, new_pages, now);
        let max_rowid_of = |counter: &_| self.validator.max_rowid(counter, past).ok();
        self.scheduler.rows_sequenced(id, effects.version, keys, max_rowid_of, now);
        if self.validator.has_new_schema() {
            self.scheduler.forget_tables(now);
        }
        Ok((effects, is_awaited))
    }
}

/// Whether a write looks like the update of a row that lives in an interior page, rather than like a split.
fn changes_an_entry(Rewrite { number, before, after, .. }: &Rewrite) -> bool {
    let node = |page| Node::guess(*number, page);
    node(after).kind() == Kind::Interior(Tree::Index)
        && before.as_ref().is_some_and(|before| node(before).cell_count() == node(after).cell_count())
}
