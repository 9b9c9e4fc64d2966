# A commit was refused after another file had committed

**Found by** outside readers of 0f4ad6b.

**How it showed.** `COMMIT` was busy and yet had rolled back, or had saved an attached file (`client/commit_check_comes_too_late`, and the first half
of `client/known_local_file_traps`). A `RELEASE` crashed the process (`client/release_crashes_process`). A refused commit was saved by its own
rollback (`client/rollback_commits`).

**Cause.** A file with nothing to write was checked only at `COMMIT_PHASETWO`, whose error SQLite ignores if several files commit. We took the
`RELEASE` for failed, and freed the savepoint that it was using. A local file in WAL mode commits before ours is synced. And a local file's rollback
deletes the super-journal, so ours plays nothing back and ends in a sync that looks like a commit.

**Fix.** SQLite asks every file for `xLock(EXCLUSIVE)` before any commits. A transaction with nothing to write is checked there. One that is behind a
local file takes the exclusive lock there, and any later failure is an I/O error. SQLite would answer a busy lock by calling the busy handler until it
tires, so the pager is given one that declines, for that one call. A savepoint is never dropped past the commit point beside another file. A refusal
that rolls back is remembered until the unlock. Each repeat of a lost `COMMIT` beside a local file left a super-journal behind, so the trace callback
rolls back instead. A build with `SQLITE_DEBUG` asserts that no sync is busy in a commit of several files, and so aborted at a conflict. There every
such commit takes the lock first, and any later failure is an I/O error.

**Test.** `a_commit_with_nothing_to_save_is_refused_before_any_file_commits`, `a_release_beside_an_attached_file_fails_whole_after_a_failed_read`,
`a_busy_commit_saves_nothing_in_a_local_file_in_wal_mode` and `a_commit_that_is_refused_is_not_saved_by_its_rollback`. Also
`a_commit_that_is_repeated_leaves_no_super_journal` and `a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions`.

**Cost.** A commit behind a local file keeps other writers out for one more round trip. After one has lost, that connection's transactions take the
lock as they begin to write. Not measured. It is one more write to SQLite's memory; with `PAGEFOLD_SQLITE_INTERNALS=off` these commits wait out the busy timeout first
(`a_lost_commit_with_nothing_to_save_is_busy_without_sqlites_private_memory`).

The first version of this took the lock for a local file that `BEGIN IMMEDIATE` had only reserved. An open journal now tells the two apart, except in WAL
mode or with no journal (`a_local_file_that_is_only_reserved_costs_no_lock`).
It also asked for the early lock after taking its snapshot, which starved it, and for a mere load of the schema. It called a conflict at a spill an I/O
error, and did not check a lone statement. The tests in `refusals.py` that use `behind_a_local_file` cover those, with
`a_lone_write_that_changes_nothing_here_is_checked_before_a_local_file_commits`. With `journal_mode=OFF` nothing shows that a file has no changes, so it is
still checked only at the second phase. So is `BEGIN EXCLUSIVE`. A failure there rolls back, so the trace callback opens an empty transaction, or else it is `SQLITE_INTERRUPT`
(`a_commit_with_nothing_to_save_is_never_busy_and_rolled_back`).
Beside [any other database](attached-unchanged-write-is-interrupted.md) it is checked beforehand (`a_commit_with_no_journal_and_nothing_to_save_is_refused_before_a_local_file_commits`).

`client/commit_check_comes_too_late` passed with this fix. It can't reach its fault since a write that calls a function of the application's goes by pages.
SQLite's own `random()` still leads to that fault, so `a_commit_whose_unused_id_counts_on_others_is_busy_before_any_file_commits` uses that.
The other tests make the same check fail by a failed read, and by a write that changes nothing.
