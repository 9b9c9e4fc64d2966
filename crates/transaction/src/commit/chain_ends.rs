//! Clearing the unused ends of a large commit's overflow chains.
//!
//! SQLite can leave deleted bytes there when it uses a page again. An owner that is to zero what is deleted can't find those
//! ends among staged pages, which it sees only one batch at a time.

use pagefold_format::PageNo;
use pagefold_format::btree::Node;
use pagefold_format::zeroing::unclean_ends;

use super::Plan;
use crate::{Context, Error, Transaction};

impl Transaction {
    /// Has it stay the same as its original, byte for byte, as an import or a restore does.
    pub fn write_verbatim(&mut self) {
        self.file.is_verbatim = true;
    }
}

impl Plan {
    /// Its pages must have their last numbers.
    pub(super) fn find_unclean_ends(
        &mut self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if self.footprint.opaque || transaction.file.is_verbatim {
            return Ok(());
        }
        let (mut unvisited, mut ends) = (self.written.clone(), Vec::new());
        for number in self.written.iter().map(PageNo) {
            transaction.between_pages(|file| context.keep_turn(file));
            let page = self.page(&transaction.file, number)?;
            let read = |next: PageNo| {
                unvisited.remove(next.0).then(|| self.page(&transaction.file, next)).transpose()
            };
            ends.extend(unclean_ends(Node::new(number, &page, PageNo(self.footprint.page_count)), read)?);
        }
        self.unclean_ends.extend(ends);
        Ok(())
    }
}
