# Statements went unheard after a new trace callback

**Found by** independent tests of the extension, over several releases.

**How it showed.** `BEGIN TRANSACTION readonly` saved a write, and a plain `BEGIN` inherited that name. `PRAGMA user_version` read the past, after `locking_mode=EXCLUSIVE` or a failed
write to a temporary R-tree. Beside such an R-tree a reader was busy each time. And a writable blob that found no row was not validated, if the application had reset SQLite's counts.

**Cause.** We learned that our callback had been replaced only at the next call to a file, and many statements make none. A blob that misses its row is never traced.

**Fix.** A connection with no progress handler gets ours (`sqlite/tripwire.rs`). SQLite calls that in every step, at the jump from a statement's prologue to its body. It puts the relay in place
there, so the statement's name is read and its end is heard. It also sees each blob being opened. It is called twice in a step, and not for each instruction, since it changes its own interval.

[Earlier](../two-modes.md) a progress handler was turned down because it would take the application's. This one is set only where there is none, and gives way to any that is set.

A first plan armed it as a statement ended and removed it at the next start, which costs nothing for a row. That would have missed a callback that is set beside an open cursor.

An independent test found a hole in the first form. From 3.41 SQLite also calls the handler as it prepares, just once, which left the interval endless. We had guessed that to be rare,
and any subquery does it. The interval now changes only inside a step (`transactions/prepare_disarms_tripwire`).

An application with a progress handler of its own stayed unheard (`transactions/unheard_beside_progress_handler`). A connection that has no authorizer now gets ours, which does the same as a statement is prepared.
It is set only as a file is opened. At other times SQLite may have put the application's aside, and we would overwrite its context. The snapshot's test below now removes that hook too.

**Still open** if the application has taken both hooks, or `PAGEFOLD_SQLITE_INTERNALS` is `off` (`transactions/unheard_with_no_hook_left`). With the progress handler alone, a write to a temporary R-tree that was prepared earlier is unheard too.
SQLite has no hook that can't be replaced, and relaying more of them would not help, since all can be set with no statement in between.

What is left is to refuse writes in a transaction whose name is unknown. A prototype did, and the script passed. But Python finalizes its own `BEGIN`, so in plain mode
`set_trace_callback(log)` and then an ordinary `INSERT` gave `SQLITE_READONLY`. It was not kept.

`client/retraced_returning_holds_up_writers` stays as well: that statement has its snapshot before the handler is called, too late for a dry run.

**Test.** `transactions/finalized_begin_loses_name`, `unheard_exclusive_mode_keeps_header`, `unheard_rollback_keeps_snapshot`, `reset_counts_hide_blob`, `transactions/plain_begin_inherits_name` and
`reader_beside_temporary_r_tree_is_busy`. Each fails without the fix. `a_snapshot_that_is_kept_unseen_gives_no_row_and_lasts_one_statement` now removes the handler, to reach what it tests.

**Cost.** Two short calls for each step. Fetching 10,000 rows in Python took 4.8 to 8.0 ms with it and 4.9 to 8.1 without, in debug builds on a busy machine, so that was too noisy to show it.
