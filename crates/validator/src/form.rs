//! What no correct client gets wrong. These checks keep a hostile one from breaking the validator.

use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::transaction::RESERVED_MARGIN_BYTES;

use super::space::Space;
use super::{Proposal, Rewrite, Validator, WriterId};

/// By how much a statement with a predicate lock may grow the file. Its changes are a quarter of this at most.
const PREDICATE_MARGIN_BYTES: u64 = 16 << 20;

impl Validator {
    /// Whether the proposal agrees with itself.
    pub(super) fn check_form(&self, proposal: &Proposal) -> Result<(), &'static str> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let inline = PageSet::from_sorted_iter(writes.iter().map(|write| write.number.0))
            .map_err(|_| "its pages are out of order")?;
        let written = &inline | staged;
        let is_as_declared = |write: &Rewrite| {
            write.after.len() == footprint.page_size.bytes()
                && write.before.is_none() == footprint.allocated.contains(write.number.0)
        };
        let has_no_pages =
            written.is_empty() && footprint.freed.is_empty() && !footprint.exact && !footprint.opaque;
        let rules = [
            (footprint.snapshot <= self.saved, "its snapshot doesn't exist"),
            (footprint.reads.contains(PageNo::FIRST.0), "it didn't read page 1"),
            (footprint.exact || !footprint.reshapes, "it reshapes a file that it saw only part of"),
            (inline.is_disjoint(staged) && written.is_disjoint(&footprint.freed), "it changes a page twice"),
            (written.is_disjoint(&proposal.discarded), "it discards a page that it writes"),
            (
                proposal.discarded.is_empty() || !footprint.exact,
                "it discards pages of a file that it saw whole",
            ),
            (writes.iter().all(is_as_declared), "a page isn't what it declares"),
            (footprint.allocated.is_subset(&written), "a new page has no content"),
            ((written - &footprint.allocated).is_subset(&footprint.reads), "it overwrites a page unread"),
            (footprint.freed.is_subset(&footprint.reads), "it frees a page unread"),
            (proposal.rows.changes.is_empty() || has_no_pages, "it changes both rows and pages"),
        ];
        first_broken(rules)
    }

    /// Whether the proposal may leave the file this long. One that is over the limit already can still be used.
    ///
    /// A reservation's holder may have handed out rows already. So it has a margin, and under the exclusive lock it may
    /// also add all that it writes, if the database was within its limit at the grant. The server bounds how much that
    /// is. One that counts on the exclusive lock can be told of a failure, and has neither.
    pub(super) fn allows_length(&self, writer: WriterId, proposal: &Proposal, page_count: u32) -> bool {
        let (limit, present) = (proposal.size_limit, self.space.shape().file_size());
        let longest = if self.reservations.has_predicate_lock(writer) {
            // Others may have grown the file since. None is granted once that is full, so this has an end.
            limit.max(present).saturating_add(PREDICATE_MARGIN_BYTES)
        } else if self.reservations.is_held_by(writer) && !proposal.is_exclusive {
            // Nobody has committed since the grant.
            let is_full = self.space.shape().used_size() > limit;
            let written = proposal.footprint.allocated.len() * proposal.footprint.page_size.bytes() as u64;
            limit.saturating_add(RESERVED_MARGIN_BYTES + if is_full { 0 } else { written }).max(present)
        } else {
            limit.max(present)
        };
        page_count < u32::MAX
            && u64::from(page_count) * proposal.footprint.page_size.bytes() as u64 <= longest
    }

    /// Whether the proposal, its reads being current, agrees with the database.
    pub(super) fn check_space(&self, proposal: &Proposal, page_count: u32) -> Result<(), &'static str> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let fresh = Space::empty(footprint.page_size);
        let is_resized = footprint.page_size != self.space.page_size();
        let space = if is_resized { &fresh } else { &self.space };
        let written = writes.iter().map(|write| write.number.0).chain(staged);
        let mut replaced =
            written.clone().filter(|page| !footprint.allocated.contains(*page)).chain(&footprint.freed);
        let rules = [
            (
                footprint.reshapes || !(is_resized || page_count < space.page_count()),
                "it reshapes the file unsaid",
            ),
            (written.max() <= Some(page_count), "it writes past the end"),
            (footprint.allocated.iter().all(|page| space.is_vacant(page)), "a new page is in use"),
            (replaced.all(|page| space.is_used(page)), "it changes a page that has no content"),
            (space.used_above(page_count).is_subset(&footprint.freed), "it cuts off pages in use"),
        ];
        first_broken(rules)
    }
}

fn first_broken(rules: impl IntoIterator<Item = (bool, &'static str)>) -> Result<(), &'static str> {
    rules.into_iter().try_for_each(|(holds, complaint)| if holds { Ok(()) } else { Err(complaint) })
}
