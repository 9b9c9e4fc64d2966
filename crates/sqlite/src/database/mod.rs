//! A Pagefold database as SQLite's pager sees it: locks, reads and writes in, transactions out.
//!
//! What each call means is for the file's [`Machine`] to say. This passes the calls on, and does what comes of them.

mod commit;
mod doomed;
mod first_page;
mod late_failures;
mod lock;
mod pages;
mod statements;

use std::time::Instant;

use pagefold_callbacks::{Account, Machine};
use pagefold_client::Connection;

use crate::attached::Mailbox;
use crate::backoff::Backoff;
use crate::busy_handler::Waiter;
use crate::costs::StatementCosts;
use crate::guards::Guards;
use crate::hearing::Hearing;
use crate::host::Host;
use crate::internals::BeginSource;
use crate::leftover::Leftover;
use crate::locking::{Beginnings, Named};
use crate::lost_writes::LostWrites;
use crate::rerun::Rerun;
use crate::tracker::{DryRuns, StatementAccounts};
use crate::writers::WriterRule;

const TWO_DATABASES: &str = "one transaction cannot write two Pagefold databases atomically; nothing \
    was saved, so write each in a transaction of its own";

pub const RESERVED: &str =
    "a statement with RETURNING is open outside a transaction, and must be reset first";

/// The pragmas whose answers would be wrong in a padded file.
pub const MEASURES: [&str; 4] = ["integrity_check", "quick_check", "page_count", "freelist_count"];

pub struct Database {
    pub connection: Connection,
    /// SQLite introduces its connection just after opening the file.
    pub host: Option<Host>,
    pub waiter: Waiter,
    pub machine: Machine<Host>,
    pub dry_runs: DryRuns,
    pub last_error: String,
    costs: StatementCosts,
    /// Whether it is attached where nothing can refuse `locking_mode=EXCLUSIVE`.
    is_unguarded: bool,
    /// Whether SQLite has yet to be told to call for each page, as it must then.
    needs_every_read: bool,
    /// Whether it has said that it will.
    pub hears_every_read: bool,
    pub guards: Guards,
    pub leftover: Leftover,
    pub writer_rule: WriterRule,
    /// What `max_page_count` has been set to.
    pub page_limit: Option<u64>,
    /// Whether one of the [`MEASURES`] has been prepared, and may not have been finalized.
    pub may_have_measure: bool,
    /// Whether `data_version` has been asked for. A full-text index keeps what it has read for as long as that stays the same.
    pub may_keep_by_version: bool,
    /// Whether a module may have run that pragma on this snapshot.
    may_have_asked_version: bool,
    /// Whether the application has ever run it, and so would take a change of ours for a commit.
    is_version_watched: bool,
    /// Whether this file may have a setting that keeps SQLite from making a super-journal.
    pub may_forgo_super_journal: bool,
    /// Whether the tripwire has found a step unheard, and could not mend that.
    has_missed_step: bool,
    /// Whether the last failure came as SQLite loaded the schema or the statistics, where it may ignore one.
    may_be_untold: bool,
    hearing: Hearing,
    mailbox: Mailbox,
    /// The `COMMIT` that has begun with this database still empty, beside another of Pagefold's.
    pub blank_at: Option<usize>,
    /// Whether SQLite has synced this write, and its commit has been put off until the second phase.
    waits_for_second_phase: bool,
    /// Whether the last commit's transaction had a new trace callback.
    was_relayed_late: bool,
    /// Whether a second statement has started since the snapshot was taken.
    is_shared: bool,
    /// Whether a write has started outside a transaction while another, which has no lock, had stopped halfway.
    is_joined: bool,
    /// Whether a write has just failed to get the database to itself, so that its next try should begin that way.
    wants_exclusive: bool,
    /// Whether SQLite has opened a write only for a full-text index to check itself, so that the transaction is still a reader.
    is_only_checking: bool,
    /// A time before the owner last granted or confirmed the lock.
    lock_confirmed: Instant,
    /// When this transaction was first refused `xLock(EXCLUSIVE)`.
    first_refused: Option<Instant>,
    /// Whether it has been seen that no local file which commits before this one has `journal_mode=OFF`.
    pub earlier_files_have_journals: bool,
    /// The write for which the snapshot was taken, with its count of opcodes, until it has asked for its lock.
    taken_for: Option<(usize, u32)>,
    /// The process that began writing. After a `fork` two have the writes, and only one may commit them.
    writer: u32,
    /// Whether this file may have been set to `journal_mode=OFF`.
    may_lack_journal: bool,
    /// Whether an earlier write's journal was still open as this one began, as in `PERSIST` mode beside a cursor.
    had_journal: bool,
    /// Whether SQLite has had to correct its page size since `PRAGMA page_count` was last prepared.
    has_new_page_size: bool,
    /// The whole file, while `sqlite3_serialize` copies it and nothing is written.
    image: Option<Vec<u8>>,
    /// The statement that we have interrupted beside a cursor, until it ends.
    interrupted: Option<usize>,
    /// The statement that we have made to fail as it starts, until it ends.
    failing: Option<usize>,
    /// The query that is refused every page, since it could else be busy after its first row.
    doomed_query: Option<usize>,
    /// The `BEGIN` that has inherited the snapshot of a failed transaction, until it ends, and whether it does nothing.
    pub stale_begin: Option<(usize, bool)>,
    /// The `BEGIN` that is being left to fail, until it ends.
    probe: Option<usize>,
    /// How many of JDBC's commits have come in a row.
    jdbc_commits: u8,
    /// Reads since the transaction began, until it is known to be bulk.
    reads: Option<u32>,
    /// Whether the connection may have a temporary view or trigger that uses `sqlite_sequence`.
    may_reach_sequences: bool,
    /// Whether a savepoint has been opened since the connection was last outside a transaction.
    has_savepoint: bool,
    /// Whether `PRAGMA pagefold_online_indexes` has been run since then.
    pub spares_tables: bool,
    rerun: Rerun,
    /// What the open transaction has asked for.
    pub named: Named,
    beginnings: Beginnings,
    begin_source: BeginSource,
    lost_writes: LostWrites,
    /// Rises with each transaction that is heard to begin.
    pub transaction: u64,
    /// Whether a package wants to know of any that ends unsaved.
    pub is_watched: bool,
    /// The first that has not been saved, of the one that was open then and the later ones that have written.
    pub unsaved_transaction: Option<u64>,
    /// Whether any of those has written.
    pub has_watched_write: bool,
    backoff: Backoff,
    /// The statement that has taken a reservation and has yet to give a row, with its count of opcodes by then.
    unanswered: Option<(usize, u32)>,
}

impl Database {
    pub fn new(connection: Connection) -> Self {
        Self {
            writer_rule: WriterRule::new(connection.writers()),
            named: Named::Nothing,
            beginnings: Beginnings::default(),
            begin_source: BeginSource::default(),
            lost_writes: LostWrites::default(),
            transaction: 0,
            is_watched: false,
            unsaved_transaction: None,
            has_watched_write: false,
            connection,
            host: None,
            waiter: Waiter::default(),
            machine: Machine::default(),
            dry_runs: DryRuns::default(),
            last_error: String::new(),
            costs: StatementCosts::default(),
            is_unguarded: false,
            needs_every_read: false,
            hears_every_read: false,
            guards: Guards::default(),
            leftover: Leftover::default(),
            page_limit: None,
            may_have_measure: false,
            may_keep_by_version: false,
            may_have_asked_version: false,
            is_version_watched: false,
            may_forgo_super_journal: false,
            has_missed_step: false,
            may_be_untold: false,
            hearing: Hearing::default(),
            mailbox: Mailbox::default(),
            blank_at: None,
            waits_for_second_phase: false,
            was_relayed_late: false,
            is_shared: false,
            is_joined: false,
            wants_exclusive: false,
            is_only_checking: false,
            lock_confirmed: Instant::now(),
            first_refused: None,
            earlier_files_have_journals: false,
            taken_for: None,
            writer: 0,
            may_lack_journal: false,
            had_journal: false,
            has_new_page_size: false,
            image: None,
            interrupted: None,
            failing: None,
            jdbc_commits: 0,
            probe: None,
            stale_begin: None,
            doomed_query: None,
            reads: None,
            may_reach_sequences: false,
            has_savepoint: false,
            spares_tables: false,
            rerun: Rerun::default(),
            backoff: Backoff::default(),
            unanswered: None,
        }
    }

    pub fn accounts(&mut self) -> StatementAccounts<'_> {
        StatementAccounts {
            machine: &mut self.machine,
            dry_runs: &mut self.dry_runs,
            connection: &mut self.connection,
        }
    }

    pub fn account(&mut self, account: Option<Account>) {
        if let Some(account) = account {
            self.accounts().account(account);
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.costs.close(&mut self.connection);
    }
}
