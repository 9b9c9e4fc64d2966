# A holder whose tenant is held back can miss the grace period of a failover

This is partly fixed.

**How it showed.** 800 writers of one scope made commits of 1,800 pages each, on three servers, which therefore held the scope back. Beside them 140 connections of the same
scope took the exclusive lock or used `RETURNING`, in other databases. Through three failovers, 3 of 485 holders lost their lock or their row, with `SQLITE_BUSY`.
`load/throttled_holder_misses_failover` makes the same kind of load.

**Cause.** A connection got one request in each of its turns at its tenant's time. A process with twenty holders sends hundreds of renewals in a second, so it fell ever further
behind, and its claims with it. And a new owner waited 3 s for claims, though it was itself leaving them unread.

**Fix.** A connection that has had to wait for its turn goes on with its requests for up to 1 ms. A grace period lasts at least twelve times the longest wait that a request
of a scope with that database has just had on the server, up to 15 s. So waits of a quarter of a second change nothing.

**What is left.** The new owner knows only of its own waits. A holder asks another server for the way to it, and may be kept waiting there. With a slightly more generous form of the fix, one run of the
same load cost 1 of 786 holders its lock, at an owner that had just been restarted. The script, which has 240 such connections, lost 3 commits with the fix as it is.
A cure needs servers to tell each other of their waits, which was not tried.

**Test.** `short_requests_do_not_each_wait_behind_their_tenants_long_ones` and `a_holder_has_longer_to_reclaim_its_lock_while_its_own_tenants_requests_wait`.

**Cost.** After a failover, writers of a database that had reservations wait for up to 15 s, and no longer 3 s, if their scope's requests are waiting a second or more.
A token for `*` is never held back. Speed was not measured.
