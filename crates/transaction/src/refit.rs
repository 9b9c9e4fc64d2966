//! Taking the lock at a version of another length or free list, for a write beside a cursor that has kept an old snapshot.
//! A padded view loses its padding in the same way, since the holder of the lock has no use for it.
//!
//! Each `tell` gives SQLite the second shape for the first, which is padded or not, and has it forget all pages that no cursor holds.
//! It says whether it has.

use pagefold_format::{PageSet, Shape};
use pagefold_protocol::transaction::{Position, Snapshot};

use crate::file::{FileState, RowReads};
use crate::{Context, Error, Transaction, View};

impl Transaction {
    /// Whether it has only read, and a request for the lock can name all that it has read.
    pub fn can_refit(&self, tell: impl FnOnce(Shape, Shape, bool) -> bool) -> bool {
        let file = &self.file;
        (file.view.is_exact() || file.can_move && self.rows().is_none())
            && !self.is_post_commit()
            && !file.has_read_all
            && file.written_count() == 0
            && self.rows().is_none_or(|it| !it.has_begun() && it.is_at_rest() && it.anchors(file).is_empty())
            && tell(file.view.shape(), file.view.shape(), !file.view.is_exact())
    }

    /// What such a one tells the owner in that request.
    pub fn position_for_refit(&self) -> Position {
        Position {
            snapshot: self.file.snapshot.version,
            reads: self.file.reads_in_use(),
            ceiling: u32::MAX,
            losses: 0,
        }
    }

    /// Fits its view to the snapshot that came with the lock.
    pub fn refit(
        &mut self,
        snapshot: Snapshot,
        tell: impl FnOnce(Shape, Shape, bool) -> bool,
    ) -> Result<(), Error> {
        let reads = self.file.reads_in_use();
        let FileState { view, read_set, write_set, can_move, .. } = &mut self.file;
        if snapshot.shape.page_size != view.shape().page_size
            || !tell(view.shape(), snapshot.shape, !view.is_exact())
        {
            return Err(Error::overtaken());
        }
        let freed = read_set.reads() - &reads;
        read_set.keep(reads, &freed);
        *view = View::exact(snapshot.shape, view.change_counter());
        write_set.take(view.shape());
        *can_move = false;
        Ok(())
    }

    /// Takes the padding from one that has only read, so that it can measure the file. Says whether it has.
    pub fn unpad(&mut self, tell: impl FnOnce(Shape, Shape) -> bool) -> bool {
        let file = &self.file;
        !(file.view.is_exact() || file.is_writing || file.status.has_failed())
            && self.rows().is_none_or(|it| it.is_at_rest())
            && self.refit(self.file.snapshot, |from, to, _| tell(from, to)).is_ok()
    }

    /// Goes on from that snapshot. The view fits no other now, so if it can't, the transaction has failed.
    pub fn follow_refit(&mut self, snapshot: Snapshot, context: &mut dyn Context) -> Result<(), Error> {
        let is_there = self.between_pages(|file| file.follow(snapshot, context));
        is_there
            .and_then(|it| it.then_some(()).ok_or_else(Error::overtaken))
            .inspect_err(|it| self.fail(it.clone()))
    }
}

impl FileState {
    /// Others may have used the pages that its own commits have freed.
    fn reads_in_use(&self) -> PageSet {
        let reads = self.read_set.reads();
        self.view.free_pages().map_or_else(|| reads.clone(), |free| reads - &**free)
    }
}
