//! A snapshot that SQLite keeps after its transaction has ended.
//!
//! SQLite rolls back its files before its modules, and keeps a file's shared lock if a blob is open. R-tree has one open
//! while it writes. So when such a write fails, the blob is closed too late, and the lock stays until the end of the next
//! statement, which would read the past.
//!
//! A rollback beside an open blob therefore ends the use of the snapshot, unless a cursor is known to hold it. That rests
//! on no callback, and costs the application one busy error. Where the trace callback hears the failure, it has SQLite
//! let go instead. journal/failed-operations.md has what else was tried.

use pagefold_callbacks::{HostView, StatementView, sql};
use pagefold_client::Error;

use crate::ffi;
use crate::host::{Host, Statement};

const LEFT_OVER: &str =
    "SQLite kept the snapshot of a write that had failed; reset any open statement, and try again";

/// Whether one file's snapshot may have outlived all that could hold it.
#[derive(Default)]
pub struct Leftover {
    /// The fingerprint of the statement that took the snapshot. No other is known to read a table.
    first_reader: Option<u64>,
    /// Whether the write that is ending has committed, be it with nothing to save.
    has_committed: bool,
    /// Whether the connection has a temporary R-tree.
    pub is_beside_r_tree: bool,
    pub is_suspected: bool,
    /// Whether a write has ended where SQLite could not be made to let go, as inside an SQL function.
    pub is_due: bool,
}

impl Leftover {
    /// SQLite is taking a snapshot.
    pub fn at_snapshot(host: &Host) -> Self {
        let mut stepping = host.running().filter(|it| !it.is_waiting_query());
        let text = stepping.next().filter(|_| stepping.next().is_none()).and_then(Statement::sql);
        Self { first_reader: text.map(sql::fingerprint), ..Self::default() }
    }

    pub fn note_commit(&mut self) {
        self.has_committed = true;
    }

    /// A write has ended, and SQLite has yet to decide whether to keep the shared lock.
    pub fn note_write_end(&mut self, host: &Host, stepping: Option<usize>) {
        let is_first_reader = |it: Statement<'_>| it.sql().map(sql::fingerprint) == self.first_reader;
        // `ROLLBACK` looks at the locks again once the modules have closed their blobs.
        let will_release =
            |it: Statement<'_>| it.rolls_back() || it.is_waiting_query() && is_first_reader(it);
        // A `COMMIT` that was busy holds the snapshot too. One that is being stepped has turned autocommit on,
        // unless it has only just started and the trace callback is rolling back.
        let busy_commits =
            || host.running().filter(|it| !host.autocommit() && it.commits() && stepping != Some(it.id()));
        if host.running().any(Statement::rolls_back) {
            busy_commits().for_each(|it| _ = it.reset());
        }
        self.is_suspected = !std::mem::take(&mut self.has_committed)
            && (host.running().any(Statement::is_blob) && !host.running().any(will_release)
                || busy_commits().next().is_some());
        if self.is_suspected {
            // A rollback leaves no cursor on a page, so the next use of any but page 1 will come to the file.
            host.release_memory();
        }
    }

    /// Statements have gone unheard on a snapshot that was only read. One may have been such a write to another database.
    pub fn note_unheard_spell(&mut self, host: &Host) {
        let holds_it =
            |it: Statement<'_>| it.is_waiting_query() && it.sql().map(sql::fingerprint) == self.first_reader;
        self.is_suspected |= self.is_beside_r_tree && !host.running().any(holds_it);
    }

    /// A statement has ended on such a snapshot. Says whether a write to an R-tree could follow, so that SQLite must ask
    /// before it uses any page.
    pub fn note_end(&mut self, host: &Host) -> bool {
        let is_r_trees = |it: Statement<'_>| {
            it.sql().is_some_and(|it| {
                it.starts_with(b"INSERT OR REPLACE INTO 'temp'.") && it.ends_with(b"_node' VALUES(?1, ?2)")
            })
        };
        self.is_beside_r_tree =
            self.is_beside_r_tree || host.others().next().is_some() && host.prepared().any(is_r_trees);
        self.is_beside_r_tree
    }

    /// Fails if the snapshot must not be used.
    pub fn check(&self) -> Result<(), Error> {
        if self.is_suspected { Err(Error::Busy(LEFT_OVER.into())) } else { Ok(()) }
    }
}

/// Has SQLite give up every lock that no cursor holds, as it does at the end of any statement that reads. Says whether
/// it has. The file must not be in use.
pub fn release(host: &Host) -> bool {
    let is_idle = host.running().all(|it| !it.writes() && it.may_be_at_a_row());
    // An authorizer is not asked about a trigger that doesn't exist, and SQLite reserves this name.
    let drop_nothing = |schema: &str| format!("DROP TRIGGER IF EXISTS {schema}.sqlite_nothing");
    host.autocommit()
        && is_idle
        && (host.run_pragma("user_version") == ffi::ROW || host.run(drop_nothing) == ffi::DONE)
}

/// Whether a write is being reset beside an open blob, and a deferred foreign key is sure to fail its commit.
pub fn will_fail_at_reset(host: Option<Host>, statement: Statement<'_>) -> bool {
    statement.is_running()
        && statement.answers_before_it_ends()
        && statement.may_be_at_a_row()
        && host.is_some_and(|host| {
            host.autocommit() && host.has_violations() && host.running().any(Statement::is_blob)
        })
}
