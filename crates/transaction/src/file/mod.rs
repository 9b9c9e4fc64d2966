//! The part of a transaction that is about pages.

mod catalog;
mod context;
mod spared;

use std::sync::Arc;

use pagefold_format::{Page, PageNo, schema, tree};
use pagefold_protocol::transaction::{AbortReason, Snapshot};

pub use self::catalog::{Catalog, SequenceTable, may_show_sequences};
pub(crate) use self::context::RowReads;
pub use self::context::{Advisor, Context, Event, Footing, Movable, PageSource};
pub(crate) use self::spared::RunInScratch;
pub use self::spared::{IndexKey, IndexRecipe};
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
    /// It is read only for a transaction that asks for protection.
    pub(crate) catalog: Option<Box<Catalog>>,
    /// Whether every statement has been heard of, and none of them can have shown `sqlite_sequence`.
    pub(crate) hides_sequences: bool,
    /// Whether one of those has opened a savepoint.
    pub(crate) has_savepoint: bool,
    /// Present once it has spared a table, or has said that it may.
    pub(crate) spared: Option<Box<spared::Spared>>,
    /// Whether its commit has been planned, or it has been rolled back.
    pub(crate) is_settled: bool,
    /// Whether it has been told something that any commit may change, such as the file's length.
    pub(crate) has_read_all: bool,
    /// Whether its pages are to be stored with even their unused bytes.
    pub(crate) is_verbatim: bool,
}

/// What the code for trees gets its pages from.
pub(crate) type ReadPage<'a> = &'a mut dyn FnMut(PageNo) -> Result<Page, tree::Error>;

/// Reads trees from pages that may fail to come. `None` if the trees are not what they should be.
pub(crate) fn read_trees<T>(
    mut source: impl FnMut(PageNo) -> Result<Option<Page>, Error>,
    reading: impl FnOnce(ReadPage<'_>) -> Result<T, tree::Error>,
) -> Result<Option<T>, Error> {
    let mut failure = None;
    let result = reading(&mut |number| {
        source(number)
            .map_err(|error| failure = Some(error))
            .ok()
            .flatten()
            .ok_or(tree::Error::Missing(number))
    });
    failure.map_or(Ok(result.ok()), Err)
}

impl FileState {
    /// The version that it reads.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    /// Whether it depends on its whole snapshot, and so must commit directly after that.
    pub fn has_read_all(&self) -> bool {
        self.has_read_all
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

    /// Reads trees of the snapshot. Their pages stay out of the read set.
    pub(crate) fn read_stored<T>(
        &self,
        context: &mut dyn Context,
        reading: impl FnOnce(ReadPage<'_>) -> Result<T, tree::Error>,
    ) -> Result<Option<T>, Error> {
        read_trees(|number| self.stored_page(number, context), reading)
    }

    /// The same, as the buffered writes leave them.
    pub(crate) fn read_own<T>(
        &self,
        context: &mut dyn Context,
        reading: impl FnOnce(ReadPage<'_>) -> Result<T, tree::Error>,
    ) -> Result<Option<T>, Error> {
        let source = |number| match self.write_set.blocks.get(number)? {
            None => self.stored_page(number, context),
            own => Ok(own),
        };
        read_trees(source, reading)
    }

    /// What [`Movable::read_catalog`] has read.
    pub fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_deref()
    }

    /// `sqlite_sequence` from that, if only SQLite itself can have looked at it so far.
    pub fn sequence_table(&self) -> Option<&SequenceTable> {
        self.catalog()?.sequences.as_ref().filter(|_| self.hides_sequences)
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

    /// Notes that the transaction can't commit.
    pub(crate) fn lose(&mut self, reason: AbortReason, context: &mut dyn Context) {
        let error = self.refusal(reason, context);
        self.status.fail(error);
    }

    /// Says in the user's terms why a commit has been refused.
    pub fn refusal(&self, reason: AbortReason, context: &mut dyn Context) -> Error {
        let why = self.explain(reason, context);
        let error = reason.page().map_or_else(Error::no_turn, |page| Error::Conflict { page, why });
        context.observe(Event::Lost(reason.page().map(|page| self.read_set.route(page).tree)));
        error
    }

    fn explain(&self, reason: AbortReason, context: &dyn Context) -> String {
        let name = |page| match page {
            PageNo::FIRST => "the schema or the file's header".into(),
            _ => {
                schema::describe(self.read_set.route(page).tree, |number| self.page_at_hand(number, context))
                    .unwrap_or_else(|| format!("page {page}"))
            }
        };
        match reason {
            AbortReason::Stale(page) => return format!("another transaction changed {} first", name(page)),
            AbortReason::TooMuchWork(page) => {
                return format!(
                    "the transaction uses more of {} than the server can check as rows",
                    name(page)
                );
            }
            AbortReason::WrongIds(page) => {
                return format!("the transaction needed other ids for {} than it had been given", name(page));
            }
            AbortReason::NoTurn => "other writers were ahead for longer than the busy timeout allows",
            AbortReason::SnapshotTooOld => {
                "so much has been committed since this transaction began that it can no longer be checked"
            }
            AbortReason::CannotMove => "another writer has committed since this one began",
            AbortReason::NotAlone => {
                "another transaction committed while this one was rewriting or shrinking the whole file"
            }
            AbortReason::LockLost if self.has_read_all => {
                "another transaction has committed since this one asked for data_version, page_count or freelist_count"
            }
            AbortReason::LockLost => "the exclusive lock was lost, and another transaction has committed",
            AbortReason::TooHardToFit => {
                "this transaction is too large to be fitted in after those that committed beside it"
            }
            AbortReason::SecondGap => "another transaction that lengthens the file was still being saved",
            AbortReason::TreeDropped => "another transaction dropped a table or index that this one changes",
            AbortReason::ModeLapsed(_) => {
                "the database's settings or its server changed while this transaction was using rows or ids"
            }
            AbortReason::Unchecked(_) => {
                "the server could not keep in memory the pages with which to check this transaction"
            }
        }
        .into()
    }
}
