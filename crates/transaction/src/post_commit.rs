//! Reading on after a commit that others came before, for a cursor that was left open across it.
//!
//! SQLite still has the pages that the transaction read and wrote, and as a rule validation has shown that their rows are
//! those of the new version. But the rest of the old snapshot lacks what the others committed. Shown beside the
//! transaction's own writes, it would be a state that the database was never in. So a further page is given only
//! if it is the same in both versions, and was reached through pages that are too.

use pagefold_format::PageNo;
use pagefold_protocol::transaction::Snapshot;

use crate::write_set::WriteSet;
use crate::{Context, Error, FileState};

/// A commit that couldn't become its connection's snapshot.
pub struct PostCommitCursor {
    pub saved: Snapshot,
    /// Its pages, under the numbers that SQLite knows them by.
    pub writes: WriteSet,
    pub proof: Proof,
    /// Whether the schema's cookie was saved with another value than SQLite gave it.
    pub has_other_cookie: bool,
}

/// How the pages that a transaction has read and written are known to stand in the version that it made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Proof {
    /// Some may be of no version, or of an older one. SQLite must use none of them.
    Nothing,
    /// They have the same rows, but may lead to other pages.
    SameRows,
    /// Nobody else has changed any.
    SameBytes,
}

impl PostCommitCursor {
    pub fn error() -> Error {
        Error::Busy(
            "a statement was left open across a commit that others came before, and must be reset".into(),
        )
    }

    /// Fails if a page of the snapshot might not agree with the version that has been committed.
    pub fn check_read(&self, file: &FileState, page: PageNo, context: &mut dyn Context) -> Result<(), Error> {
        if file.read_set.reads().contains(page.0) {
            return Ok(());
        }
        if self.proof != Proof::SameBytes {
            return Err(Self::error());
        }
        let written = context.last_written(self.saved.version, page)?;
        written.filter(|written| *written <= file.snapshot.version).map(drop).ok_or_else(Self::error)
    }
}
