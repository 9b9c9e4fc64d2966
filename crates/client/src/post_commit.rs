//! Reading on after a commit that others came before, for a cursor that was left open across it.
//!
//! SQLite still has the pages that the transaction read and wrote, and validation has shown that their rows are
//! those of the new version. But the rest of the old snapshot lacks what the others committed. Shown beside the
//! transaction's own writes, it would be a state that the database was never in. So a further page is given only
//! if it is the same in both versions, and was reached through pages that are too.

use pagefold_format::PageNo;
use pagefold_protocol::transaction::{Answer, Request, Snapshot};

use crate::write_set::WriteSet;
use crate::{Connection, Error};

/// A commit that couldn't become its connection's snapshot.
pub struct PostCommitCursor {
    pub saved: Snapshot,
    /// Its pages, under the numbers that SQLite knows them by.
    pub writes: WriteSet,
    pub read_no_stale_page: bool,
    /// Whether it was sent as changes to rows, so that its own pages were never saved.
    pub has_changes: bool,
}

impl PostCommitCursor {
    pub fn error() -> Error {
        Error::Busy(
            "a statement was left open across a commit that others came before, and must be reset".into(),
        )
    }
}

impl Connection {
    /// Whether the transaction has committed rows, so that the pages in SQLite's cache are those of no version.
    pub fn has_committed_rows(&self) -> bool {
        self.post_commit.as_ref().is_some_and(|post_commit| post_commit.has_changes)
    }

    /// Fails if a page of the snapshot might not agree with the version that this connection has committed.
    pub(crate) fn check_post_commit_read(&mut self, page: PageNo) -> Result<(), Error> {
        let Some(post_commit) = self.post_commit.as_ref().filter(|_| !self.read_set.reads().contains(page.0))
        else {
            return Ok(());
        };
        if !post_commit.read_no_stale_page {
            return Err(PostCommitCursor::error());
        }
        let snapshot = post_commit.saved.version;
        let written = match self.process.cache.get(self.remote.database(), page, snapshot) {
            Some((written, _)) => Some(written),
            None => match self.remote.ask(&Request::Fetch { snapshot, page })? {
                Answer::Page(fetched) => fetched.map(|fetched| fetched.written),
                _ => return Err(Error::unexpected_answer()),
            },
        };
        written
            .filter(|written| *written <= self.snapshot.version)
            .map(drop)
            .ok_or_else(PostCommitCursor::error)
    }
}
