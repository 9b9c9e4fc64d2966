//! The part of a transaction that is about pages.

mod context;

use std::sync::Arc;

use pagefold_format::{Page, PageNo, schema};
use pagefold_protocol::transaction::{AbortReason, Snapshot};

pub use self::context::{Advisor, Context, Event, Movable, PageSource};
use crate::write_set::WriteSet;
use crate::{Error, ReadSet, Status, View};

/// A snapshot, how it is shown, and what has been read of it and written over it. Other crates can only look.
pub struct FileState {
    pub(crate) snapshot: Snapshot,
    pub(crate) view: View,
    pub(crate) read_set: ReadSet,
    pub(crate) write_set: WriteSet,
    pub(crate) status: Status,
    /// Whether its view was made to fit later snapshots, and still may.
    pub(crate) can_move: bool,
    pub(crate) is_writing: bool,
}

impl FileState {
    /// The version that it reads.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    /// The file that SQLite is shown.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// The pages on which its commit depends.
    pub fn read_set(&self) -> &ReadSet {
        &self.read_set
    }

    /// Whether it can still commit, and how.
    pub fn status(&self) -> &Status {
        &self.status
    }

    /// Whether it has said that it will write, even if it has since committed or rolled back.
    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// The file's length, as the buffered writes leave it.
    pub fn size(&self) -> u64 {
        self.write_set.size
    }

    /// How many pages have been written.
    pub fn written_count(&self) -> u64 {
        self.write_set.blocks.numbers().len()
    }

    /// No link in what SQLite has been shown, or has written, leads higher.
    pub(crate) fn highest_page(&self) -> PageNo {
        PageNo((self.write_set.size / self.write_set.block_size.bytes() as u64).min(u32::MAX.into()) as u32)
    }

    /// A page as it is stored for the snapshot. `None` if it is free.
    pub(crate) fn stored_page(
        &self,
        number: PageNo,
        context: &mut dyn Context,
    ) -> Result<Option<Page>, Error> {
        if let Some(page) = self.page_at_hand(number, context) {
            context.observe(Event::CacheHit);
            return Ok(Some(page));
        }
        context.look_ahead(self, number)?;
        if let Some(page) = self.page_at_hand(number, context) {
            return Ok(Some(page));
        }
        Ok(context.fetch(self.snapshot, number)?.map(|(_, page)| page))
    }

    /// A page of the snapshot, if that takes no round trip.
    fn page_at_hand(&self, number: PageNo, context: &dyn Context) -> Option<Page> {
        let cached = || context.cached(self.snapshot.version, number).map(|(_, page)| page);
        self.read_set.page(number).cloned().or_else(cached)
    }

    pub(crate) fn load_free_pages(&mut self, context: &mut dyn Context) -> Result<(), Error> {
        if self.view.free_pages().is_none() {
            self.view.set_free_pages(Arc::new(context.free_pages(self.snapshot.version)?));
        }
        Ok(())
    }

    /// Notes that the transaction can't commit, and says why in the user's terms.
    pub(crate) fn lose(&mut self, reason: AbortReason, context: &mut dyn Context) -> Error {
        let (error, tree) = match reason {
            AbortReason::NoTurn => (Error::no_turn(), None),
            AbortReason::Stale(page) => {
                let tree = self.read_set.route(page).tree;
                let what = match page {
                    // It stands for the schema, but also for a file that has outgrown the view, or for changes too old to tell apart.
                    PageNo::FIRST => Some("the database".into()),
                    _ => schema::describe(tree, |number| self.page_at_hand(number, context)),
                };
                (Error::Conflict { page, what: what.unwrap_or_else(|| format!("page {page}")) }, Some(tree))
            }
        };
        context.observe(Event::Lost(tree));
        self.status.fail(error.clone());
        error
    }
}
