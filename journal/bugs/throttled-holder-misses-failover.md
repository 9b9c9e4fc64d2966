# A holder whose tenant is held back can miss the grace period of a failover

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** 800 writers of one scope made commits of 1,800 pages each, on three servers, which therefore held the scope back. Beside them 140 connections of the same
scope took the exclusive lock or used `RETURNING`, in other databases. Through three failovers, 3 of 485 holders lost their lock or their row, with `SQLITE_BUSY`.
`load/throttled_holder_misses_failover`, which is in commit a27292ae, makes the same kind of load.

**Cause.** A connection got one request in each of its turns at its tenant's time. A process with twenty holders sends hundreds of renewals in a second, so it fell ever further
behind, and its claims with it. And a new owner waits 3 s for claims, though it may itself be leaving them unread.

**Fix.** A connection that has had to wait for its turn goes on with its requests for up to 1 ms.

**What is left.** Each step of a claim still waits behind the tenant's long requests, at the server that is asked for the way and at the new owner. Two cures were tried with the script,
on a machine that had seven times as many threads to run as cores. The runs are too few to rank them.

| | holders as a server was killed | commits lost |
| --- | --- | --- |
| as it is now | 342 | 21 |
| a grace period of twelve times the longest wait that the new owner has seen, up to 15 s | 233 | 8 |
| a throttle of their own for connections that have sent a large request | 170 | 5 |
| as it is now, with the bulk writers in another scope | 249 | 2 |

Neither cured it, so neither was kept. The first stops writes for longer than the 3 s that [promises.md](../../docs/promises.md#what-a-fault-costs) gives. The second doubles a tenant's share
of a server, and does nothing for a process that does both kinds of work. A cure needs claims to pass the requests that are held back on their own connection, which was not tried.

**Test.** `short_requests_do_not_each_wait_behind_their_tenants_long_ones`.

**Cost.** Not measured.

**Since then** [a change of design](../holders.md) lets claims pass the throttle, and gives holders a line of their own in which to ask for the way. The script no longer showed the bug, and was removed.
