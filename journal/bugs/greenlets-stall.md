# Under gevent, conflicting transactions stall their process (open)

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `programs/greenlets_stall`. Under gevent, five requests that changed one row, and slept for 50 ms in their transactions, took over 7 s. All were saved, once.

**Cause.** A transaction waits for its turn or the lock inside SQLite, which does not yield. If a greenlet of the same process has that, it can't run until the wait has timed out.

**Fix.** None, and none was tried. The wait would have to move into Python. A local file stalls in the same way once a transaction has written, and then yields.

**Test.** The script, which is expected to fail.

**Cost.** None.
