# A request's lock kept out its own second connection

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `programs/stray_commit_blocks_second_connection`: after a background job had committed, a request's `begin()` block only read, and the write
beside it timed out. It did not show on 0f4ad6b.

**Cause.** A request that can't be repeated takes the lock, and kept it though the writer that waited was the request itself.

**Fix.** A transaction that has our lock and has only read gives it up before the request's other connection writes. It goes on from its snapshot, and is
validated as usual. A second connection that only reads takes no lock, and begins as a reader so that it does not wait for the first.

Two mistakes in making way were found before any release. The packages ignored a busy COMMIT of a transaction that they took for a reader, but they can't see every
write: a `CREATE TABLE` in `pagefold.transaction` was lost with no error. Now the extension lets such a transaction commit if it has truly changed nothing, and
no error is ignored. And the timer that gives the lock up called a program's trace callback or authorizer, which froze the process if the request was fetching rows.
It now only prepares its pragma, and a connection that may have an authorizer has no timer.
A statement that a query's function ran could also wait for ever for the timer, which was waiting for that query. Now the timer [waits for the program's call to end](timer-hides-query-error.md) before it takes anything.

**Test.** In `tests/tests/clients/middleware.py`: both `test_a_request_does_not_lock_out_its_own_second_connection`, and
`test_nor_does_it_after_a_background_job_has_committed`, `test_a_function_can_use_its_connection_while_the_timer_waits_for_that`, and `test_no_callback_is_called_in_the_timers_thread_where_it_could_deadlock`.
In `package.py`: `test_a_transaction_that_has_made_way_and_lost_says_so_though_it_changed_no_row`. In `package.js`: "a handler does not lock out its own second connection".

**Cost.** If the first goes on to write, [it can lose](request-left-half-done.md).
