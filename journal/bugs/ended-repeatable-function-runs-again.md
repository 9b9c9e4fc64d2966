# A repeatable Python function whose hold was ended was called again

**Found by** the test for [the failure of an ended holder's next transaction](ended-holder-fails-its-next-transaction.md). That failure had hidden it.

**How it showed.** A repeatable function read on a second connection, and so had the lock. Beside a cursor it caught the error of `locks --end`, returned, was called again, and was saved.

**Cause.** Before the commit, the package asks whether such a function still has the lock, and raises a busy error of its own if not. It first runs
`SELECT 1`, which fails for an ended holder, but not beside a cursor once the function has caught the error.

**Fix.** It also looks at `pagefold_error`, and does not repeat if that tells of an end.

**Test.** `tests/scenarios/packages/ended_repeatable_function_runs_again.py`. Node's package was suspected too, wrongly: `ended_node_function_runs_again.py` passes with no change.

**Cost.** `pagefold_error` stays until the next failure. So after an end, a later function on that connection whose lock gives way may fail unsaved where it could have been repeated.
