# A session with two binds was half saved, or lost updates

**Found by** a lead from an independent test of the packages.

**How it showed.** With a bind to a second database, `transaction(fn)` raised `AlreadySavedError` though that bind's commit had lost. With SQLAlchemy's recipe for routing, where queries and flushes use
two engines of one database, three processes were told of 120 sales and saved about 50, with functions that were not repeatable.

**Cause.** Only the default bind took the lock, and its commit passed for the function's. A write on the second bind to the same database made the first give its lock up, and the first's reads were then never validated.

**Fix.** A function with the lock takes that of each other database as it comes to it. A bind to its own database reads beside the lock, and is handed it at its first write. To write one database through both is refused,
as it is by a busy error on a local file. If a commit fails after another has saved something, the error says so and is not busy.

To take the other lock only at the first write was turned down: after a read that is busy more often than the commit was.

**Test.** `packages/session_with_two_binds_is_half_saved`, and `TwoBinds` in `python/outcomes.py`. The routing load now saves all 120, in each of eight settings.

**Cost.** A function that only reads a second database takes turns there too. Two that come to the same two databases in opposite orders wait for a busy timeout.
