# A statement was run again after code of the application had seen its first run

**Found by** outside readers of 0f4ad6b, who reproduced what its documents admitted.

**How it showed.** What an SQL function wrote in the lost run was gone, with no error (`client/known_function_write_is_lost`). A changeset held
another writer's row (`client/rerun_pollutes_changeset`).

**Cause.** Only a write that the trace callback heard prevented a second run.

**Fix.** There is none if the statement's instructions, or those of its triggers, can call a function that is not SQLite's own, or if they can't be
read. Nor under a pre-update hook, nor for a virtual table that is used unheard. A connection with such a hook takes no predicate lock, which may need
a second run.

**Test.** `a_statement_that_can_call_a_function_of_the_applications_is_never_run_again` and
`a_statement_that_a_pre_update_hook_has_seen_is_never_run_again`. The tests of second runs staged their conflicts in a function, and now do so in a
collation.

**Cost.** Such a lone statement gets `SQLITE_BUSY` for a conflict, as does every lone statement on a SQLite that is not certified. Under a pre-update
hook, a lone statement with `RETURNING` takes the exclusive lock. Not measured.
