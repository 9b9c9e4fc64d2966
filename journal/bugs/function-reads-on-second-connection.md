# A repeatable function lost an update that it had read on a second connection

**Found by** an independent test of the packages, which saw it once in Django. It repeats every time, also with SQLAlchemy, `pagefold.connect` and Node.

**How it showed.** A function read a stock of 100 through a second alias, another process added 50, and the function saved 99.

**Cause.** Only its own connection's reads are validated, and there the write is blind. The first try at a script passed, since a database with no other writer is validated by pages.

**Fix.** A function that uses a second connection to its own database begins again under the lock. That lock gives way to its own writes there, as any function's does.
Django and `pagefold.connect` unwind at once. SQLAlchemy would discard a connection that such an exception passes through, though its session may outlive the function,
and in Node the query may be a timer's. So there the function runs to its end first.

**Test.** `packages/function_reads_through_second_connection`, and `SecondConnection` in `python/outcomes.py` for plain use.

**Cost.** Such functions take turns, after one wasted call. We don't see a read in another thread or on a plain `sqlite3` connection, and can't begin again once the function has saved something elsewhere.
