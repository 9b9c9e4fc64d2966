# With loose ids, `RETURNING` stayed under the exclusive lock

**Found by** the [check of the promises](../promise-check.md).

**How it showed.** As (c) of [the check of the promises](../promise-check.md), at the start of a load and after failovers, and in `server/returning_stays_under_lock`. Lone `INSERT … RETURNING`
statements went one at a time for as long as the load lasted. Where they kept their rows open, the line outgrew `busy_timeout`, and some writers were busy time after time.
0f4ad6b does the same. A busy statement has given no row, so nothing was lost.

**Cause.** A process's first runs take the exclusive lock. A later one waited in the same line, and was then refused its predicate lock, because the next in line
had waited long for the whole database. So it went to the back and asked for that too, and the line never ended.

**Fix.** A writer that has waited to come in has 100 ms in which it is not passed, and may have a predicate lock.

**Test.** `a_writer_in_a_long_line_for_the_lock_gets_its_predicate_lock_when_its_turn_comes`. The script's 40 writers, which keep each row open for 0.1 s, went from 10 rows
a second to over 300. The case of a failover was not measured.

**Cost.** One who has waited over 3 s for the exclusive lock may wait 100 ms more for the other writers just ahead of it.
