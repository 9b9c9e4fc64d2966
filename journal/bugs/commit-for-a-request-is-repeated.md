# A request was repeated after a thread or a queue had committed for it

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. `programs/unnoticed_commit_is_repeated` showed what a first fix left.

**Cause.** Only commits in the request's own context were counted.

**Fix.** A commit outside any request may have been for any that is under way, so none of those is repeated. In Node that goes for those that use the
same connection. Their later transactions take the lock, or they would be left half done. A commit, a script or a `with` block on SQLAlchemy's
`raw_connection()` counts as the request's own, but for a script that only reads or sets pragmas
(`test_a_script_that_only_sets_pragmas_keeps_no_request_from_being_served_again`).
The extension counts every commit that no driver of ours reports, so one on a bare `sqlite3` connection is noticed too, also by `@pagefold.retry`.
One on a request's own thread counts for that request alone, or a session store would make the others fail. The package asks every copy of the extension in the
process, since under `pagefold run` another than its own serves it. In Node a busy error of the `sqlite3` package is passed on, since Sequelize's commits were repeated.
A request's threads and its jobs in a `ThreadPoolExecutor` are followed: what they save is its own, and it is not repeated while one is at work.

So a bare connection in the same process can no longer stand in for another server. `programs/never_retry_is_ignored` has one in a control, and
`unnoticed_commit_is_repeated` had one, which hid what is still open. The tests now use another process.

**Still open.** A job that is put in a queue, and commits after the request has lost or as part of another (`programs/queued_job_is_repeated`, which is expected
to fail). No fix is possible short of never repeating, which is `writers=one`: a view that has appended to a list or sent a message looks to a driver like one that has not.
Both make the same calls to SQLite, and the job's commit may come after any wait, or on another machine. So a rule that repeats the one repeats the other. That is why the middlewares are off until a program asks for them.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_is_not_served_again_if_a_thread_may_have_saved_something_for_it`,
`test_a_commit_on_a_bare_connection_is_not_repeated`, the test after each, `test_a_commit_on_the_drivers_own_connection_is_not_repeated` and
`test_a_request_is_not_served_again_if_its_thread_has_served_another_that_saved_something`. In `package.py`:
`test_nor_is_one_that_has_committed_on_a_bare_connection` and the next. In `package.js`: "nor is a busy error of another driver", "a handler is not run again if a queue may have saved something for it", and the next.

**Cost.** A request takes the lock after a background job or a bare connection of its process has committed. If its transaction was open by then and loses, it now fails,
where it was repeated. So does one that has started a thread which goes on. In Node, put `retry` round every handler and job that writes.
If an extension of an earlier release serves the process, as under an old `pagefold run`, commits on bare connections go unnoticed as they did.
