//! `secure_delete on`: clearing the unused bytes of the pages that clients commit.

use std::collections::HashMap;
use std::convert::Infallible;

use pagefold_format::btree::Node;
use pagefold_format::header::Header;
use pagefold_format::zeroing::{unclean_ends, zero_after, zero_unused};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_history::{Staged, Staging};
use pagefold_protocol::Refusal;
use pagefold_sequencer::{Proposal, Rewrite};

use super::Owner;

/// Beyond this, an overflow page can begin like a b-tree page.
const HIGHEST: PageNo = PageNo((2 << 24) - 1);

impl Owner {
    pub fn zeroes(&self) -> bool {
        self.settings.zeroes()
    }

    /// Fails unless the database is one whose pages can be told apart.
    pub(super) async fn check_zeroing(&self) -> Result<(), Refusal> {
        let head = self.history.head();
        let first = self
            .history
            .versions()
            .read(PageNo::FIRST, head.version)
            .await
            .map_err(|error| self.failed(error))?;
        let header = first.and_then(|first| Header::parse(first.page.first_chunk::<100>()?));
        require_plain(
            header.is_some_and(|it| it.auto_vacuum || it.reserved_bytes != 0),
            head.shape.page_count,
        )
    }

    pub(super) fn zero_batch(&self, pages: &mut [(PageNo, Option<Page>)], staging: &mut Staging) {
        if self.zeroes() {
            for (number, page) in pages {
                if let Some(zeroed) = page.as_ref().and_then(|page| zero_unused(*number, page, HIGHEST)) {
                    *page = Some(zeroed);
                    staging.note_altered();
                }
            }
        }
    }

    /// Returns the pages of a commit that may now differ from what its client sent.
    pub(super) fn zero_commit(
        &self,
        proposal: &mut Proposal,
        staged: Option<&Staged>,
    ) -> Result<PageSet, Refusal> {
        let mut altered = staged.filter(|it| it.is_altered()).map(Staged::pages).cloned().unwrap_or_default();
        if altered.is_empty() && !self.zeroes() {
            return Ok(altered);
        }
        require_plain(proposal.footprint.opaque, proposal.footprint.page_count)?;
        // No page is read twice, however tangled the chains are.
        let mut unvisited: HashMap<_, _> =
            proposal.writes.iter().map(|it| (it.number, it.after.clone())).collect();
        let mut ends = HashMap::new();
        for write in &proposal.writes {
            let read = |next| Ok::<_, Infallible>(unvisited.remove(&next));
            let Ok(more) = unclean_ends(Node::new(write.number, &write.after, HIGHEST), read);
            ends.extend(more);
        }
        for write in &mut proposal.writes {
            let end = ends.get(&write.number).map(|used| zero_after(&write.after, *used));
            if let Some(zeroed) = end.or_else(|| zero_unused(write.number, &write.after, HIGHEST)) {
                *write = Rewrite::new(write.number, write.before.take(), zeroed);
                altered.insert(write.number.0);
            }
        }
        Ok(altered)
    }
}

fn require_plain(is_opaque: bool, page_count: u32) -> Result<(), Refusal> {
    let why = "`secure_delete on` is only for a database without auto_vacuum or reserved bytes, of under 33 million pages";
    if is_opaque || page_count > HIGHEST.0 { Err(Refusal::Invalid(why.into())) } else { Ok(()) }
}
