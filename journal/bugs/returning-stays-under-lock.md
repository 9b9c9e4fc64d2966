# With loose ids, `RETURNING` can stay under the exclusive lock

**How it showed.** As (c) of [the check of the promises](../promise-check.md), at the start of a load and after failovers. Lone `INSERT … RETURNING` statements
went one at a time for as long as the load lasted. Where they kept their rows open, the line outgrew `busy_timeout`, and some writers were busy time after time.
0f4ad6b does the same. A busy statement has given no row, so nothing is lost.

**Cause.** A process's first runs take the exclusive lock. From reading, each holder takes the ids of those who wait for a predicate lock, who then ask for
the whole database too.

**Fix.** Still open.

**Test.** `server/returning_stays_under_lock`, which is expected to fail. Its 40 writers in 10 processes keep each row open for 0.1 s, and save 10 rows a second.
If they close their rows at once for the first seconds, they go on to save nearly 400. It does not show the case of a failover.

**Cost.** None, since nothing has changed.
