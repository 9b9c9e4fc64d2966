# An application that logged its SQL lost our safeguards

**Found by** outside readers of 0f4ad6b, in its first form. Who found the others was not recorded.

**How it showed.** As several bugs with one cause: `client/known_kept_snapshot`, `client/failed_rtree_write_keeps_snapshot`,
`transactions/interrupted_reset_loses_transaction`, `client/serialize_gives_zeros`, `client/lost_release_fails_later_use` and `client/unchanged_write_is_interrupted`.

**Cause.** A connection has one trace callback. Once the application had set its own, we heard no statement start or end.

**Fix.** At each call to a file we look at the connection's callback, and if it is not ours, put a relay in its place (`sqlite/src/trace.rs`). That calls the
application's, and then ours. The statement that is running is given a start time, without which SQLite would not tell of its end.

The relay keeps the application's context, which `sqlite3_trace` hands back for it to free. So there is one relay function for each callback function, 64 in
all, and nothing to keep or free for a connection. It goes [by rows again](traced-returning-holds-up-writers.md) from its next transaction, but nothing is believed there that takes every statement to have been heard.

**Still open** where there is no relay: with `PAGEFOLD_SQLITE_INTERNALS=off`, on a SQLite that is not certified, and until the next call to a file. SQLite has no function
that gives the callback. The scripts that remain show that case.

**Test.** `an_applications_trace_callback_is_told_just_what_it_would_be_on_a_local_file`, the four tests in `failed_requests/refusals.py` with `if_the_application_logs` in
their names, and `Kind.LOGGED` in every trial. The older tests of a replaced callback keep the relay out by `PRAGMA pagefold_stay_deaf`, and assert what they did.

**Cost.** Three more fields of SQLite's private memory. Such a connection now fails as others do: after a lost `COMMIT` its next statement is interrupted and
rolled back, where it was busy or read-only until `ROLLBACK`. Speed not measured.

**Two faults of the first relay.** It could be set while `CREATE TABLE` had all events turned off. The application's callback was then never called again, and one
of `sqlite3_trace` had the relay called with the wrong arguments. It now waits. And since it has each statement timed, it brought back a callback of `sqlite3_profile`
that setting a trace callback had cancelled, whose context may have been freed. That is now cleared. The tests are
`a_trace_callback_that_is_set_just_before_a_table_is_made_is_told_of_what_follows` and `a_profile_callback_that_a_trace_callback_has_cancelled_is_never_called`.
