//! Rules 1 to 4: whether a page that was read may have changed, and merging it if it was written too.

use foldhash::HashSet;
use pagefold_format::btree::{Interior, Node, Tree};
use pagefold_format::{Page, PageNo};

use super::interior::Edit;
use super::{Past, Proposal, Repairs, Rewrite, Validator};

impl Validator {
    /// Fits the proposal to one page that it read and that has changed since. `None` if it can't, within
    /// an allowance of bytes to compare.
    pub(super) fn reconcile(
        &self,
        page: PageNo,
        proposal: &mut Proposal,
        repairs: &mut Repairs,
        allowance: &mut usize,
        past: &impl Past,
    ) -> Option<()> {
        let footprint = &proposal.footprint;
        if footprint.opaque || footprint.freed.contains(page.0) || proposal.staged.contains(page.0) {
            return None;
        }
        let highest = self.highest(footprint);
        let (then, now) = (past.page(page, footprint.snapshot)?, self.newest(page, past)?);
        *allowance = allowance.checked_sub(now.len())?;
        let (base, current) = (interior(page, &then, highest)?, interior(page, &now, highest)?);
        let theirs = Edit::between(&base, &current)?;
        if theirs.moved_children().any(|child| footprint.reads.contains(child.0)) {
            return None;
        }
        if base.tree == Tree::Index && !self.entries_survive(&theirs, highest, allowance, past)? {
            return None;
        }
        repairs.passed += 1;
        repairs.displaced += u64::from(base.tree == Tree::Index && theirs.lost_dividers().next().is_some());
        if let Some(write) = proposal.writes.iter_mut().find(|write| write.number == page) {
            write.before.as_ref()?;
            let edited = interior(page, &write.after, highest)?;
            let merged = Edit::between(&base, &edited)?.merge(&theirs)?.to_page(now.len())?;
            *write = Rewrite::new(page, Some(now.clone()), merged);
            repairs.altered.insert(page.0);
            repairs.merged += 1;
        }
        Some(())
    }

    /// Rule 3. Balancing pushes entries down into the children that it rearranges.
    fn entries_survive(
        &self,
        edit: &Edit<'_>,
        highest: PageNo,
        allowance: &mut usize,
        past: &impl Past,
    ) -> Option<bool> {
        for (entries, children) in edit.lost_dividers() {
            let mut missing = entries.to_vec();
            for child in children {
                let page = self.newest(*child, past)?;
                *allowance = allowance.checked_sub(page.len())?;
                let cells: HashSet<_> = Node::new(*child, &page, highest).cells()?.into_iter().collect();
                missing.retain(|entry| !cells.contains(entry));
            }
            if !missing.is_empty() {
                return Some(false);
            }
        }
        Some(true)
    }
}

fn interior(number: PageNo, page: &Page, highest: PageNo) -> Option<Interior<'_>> {
    Node::new(number, page, highest).interior()
}
