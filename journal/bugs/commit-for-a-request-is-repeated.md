# A request was repeated after a thread or a queue had committed for it

**How it showed.** The documents admitted it, and no script showed it.

**Cause.** Only commits in the request's own context were counted.

**Fix.** A commit outside any request may have been for any that is under way, so none of those is repeated. In Node that goes for those that use the
same connection. Their later transactions take the lock, or they would be left half done. A commit, a script or a `with` block on SQLAlchemy's
`raw_connection()` counts as the request's own, but for a script that only reads or sets pragmas
(`test_a_script_that_only_sets_pragmas_keeps_no_request_from_being_served_again`).
**Still open,** since they are not noticed: a commit that comes after the request has failed, one in another request's context, and one on a bare `sqlite3`
connection, which we can't tell from another program's.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_is_not_served_again_if_a_thread_may_have_saved_something_for_it`. In `package.js`:
"a handler is not run again if a queue may have saved something for it". Also the test after each, and
`test_a_commit_on_the_drivers_own_connection_is_not_repeated`.
What is still open is shown by `programs/unnoticed_commit_is_repeated`, which is expected to fail.

**Cost.** A request takes the lock after a background job of its process has committed. If its transaction was open by then and loses, it now fails,
where it was repeated. In Node, put `retry` round every
handler and job that writes.
