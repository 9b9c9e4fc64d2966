//! The counts behind `PRAGMA pagefold_stats`.

use pagefold_format::tree::{Action, Change};
use serde::Serialize;

/// What a connection has cost so far.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Stats {
    /// Requests that were waited for.
    pub round_trips: u64,
    /// Those of them that a relay answered.
    pub relayed: u64,
    /// Reads that were repeated at another server, since a relay was silent.
    pub repeated_reads: u64,
    /// Bytes sent to servers.
    pub bytes_sent: u64,
    /// Bytes received from them.
    pub bytes_received: u64,
    /// Pages found in the process's cache.
    pub cache_hits: u64,
    /// Pages asked of a server.
    pub cache_misses: u64,
    /// Those of them that came before SQLite had asked for them.
    pub prefetched: u64,
    /// Those of these that it then asked for.
    pub prefetch_hits: u64,
    /// Pages that came because a statement's values led to them.
    pub foreseen: u64,
    /// Waits for a turn.
    pub waits: u64,
    /// Times that a running transaction's snapshot moved forward.
    pub snapshot_moves: u64,
    /// Statements that were validated by their rows.
    pub row_statements: u64,
    /// Statements that might have been, and were validated by their pages.
    pub page_statements: u64,
    /// Pages that a statement read and its dry run did not, and that were therefore validated as pages.
    pub unvisited_pages: u64,
    /// Commits that were saved.
    pub commits: u64,
    /// Those of them that were sent as changes to rows.
    pub row_commits: u64,
    /// The rows that those have changed by a merge.
    pub merges: u64,
    /// Those that had a predicate lock, and had to convert it to make their changes themselves.
    pub converted_commits: u64,
    /// Large transactions and changes of the schema that kept other writers out of only their own tables.
    pub locked_trees: u64,
    /// Large transactions that kept all other writers out, though they had not asked for the exclusive lock.
    pub locked_database: u64,
    /// Indexes that were built while others could write their tables.
    pub online_indexes: u64,
    /// Commits that were refused for a conflict.
    pub conflicts: u64,
}

impl Stats {
    /// Counts the changes of a commit that has been saved.
    pub(crate) fn count_changes(&mut self, changes: &[Change]) {
        self.row_commits += u64::from(!changes.is_empty());
        self.merges += changes.iter().filter(|it| matches!(it.action, Action::Merge(_))).count() as u64;
    }
}
