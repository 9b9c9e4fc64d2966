# `transaction(fn)` was busy after it had committed

**Found by** an independent test of the packages.

**How it showed.** An `on_commit` hook lost a conflict, the view answered 503, and the client booked again. On a bare connection, a function with `with db:`
raised an error after it had saved.

**Cause.** An error after the commit was passed on as it was.

**Fix.** A hook's transactions take the lock. Any database error after the commit is an `AlreadySavedError`, in Django, SQLAlchemy and `sqlite3`, and TypeORM's has
the code `PAGEFOLD_ALREADY_SAVED`. A function that has committed its own bare connection returns its value.

**Test.** `in_python_a_caller_is_told_what_was_saved` and `in_node_a_caller_is_told_what_was_saved`.

**Cost.** Hooks that open a transaction take turns.

Logging the hook's error and returning would hide a write that has failed.

The table of cases for all drivers (`clients/bookings.rs`) then found that a listener's error left SQLAlchemy's session unfit for the next call. The package now closes that transaction.
