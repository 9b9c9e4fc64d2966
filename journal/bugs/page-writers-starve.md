# Writers that are validated by pages can starve beside those of rows

**How it showed.** As (e) of [the check of the promises](../promise-check.md). Of 300 writers on one database, 120 had a trace callback. With no fault, they made one commit in a hundred,
most of their attempts waited out a `busy_timeout` of 10 s, and four of them committed nothing in some 20 s. Once the others had stopped, they went on at once. A busy attempt saves nothing.

**Cause.** The concurrency limit of their class falls to 1, and is slow to open again (`ByLosses` in crates/sequencer/src/scheduling/concurrency_limit). The writers of rows are not needed for it.

- Each lost attempt cuts the limit by 2 to 5%. While `bookings` is small, its splits keep changing the root that all have read, and some 50 losses take the limit from 8 to 1 within six seconds.
- It opens by 0.12% for each commit, or quickly after 128 attempts in a row without a loss. One at a time, those take over 6 s, and any loss starts the count again.
  By the code, two losses close together at that limit also make the class lock its trees, and the limit then learns nothing for up to 1,024 commits. The metrics don't show whether that happened.
- So the class makes 20 commits a second, one for each 50 ms that a transaction thinks, which is the rate of plain SQLite. The line is served in order, but 100 writers make it
  5 s long, which is their `busy_timeout`. One whose wait has timed out starts again at the back.

This is what the server's metrics showed in one run of 20 s each, with 100 traced writers. Failed attempts include those that were lost.

| `bookings` | writers of rows | `narrowest_window` | commits of the traced | their failed attempts |
| --- | --- | --- | --- | --- |
| empty | none | 1 from 6 s on | 467 | 50, counted for half of them |
| empty | 100 | 1 from 6 s to 18 s | 642 | 99 |
| 100,000 rows | none | 4 to 32 | 4,641 | 78, counted for half of them |
| 100,000 rows | 100 | 7, rising until nobody waited | 16,439 | 212 |

**Fix.** Still open, and not tried. The limit should open with time as well as with commits, and a burst of losses on one page should count once. The same steering keeps aborts
under 5%, so a change needs all the workloads of [scheduling](../scheduling.md) measured again. Keeping a timed-out writer's place would spread the errors, and not end them.

**Test.** `load/page_writers_starve`, which is expected to fail. Its 100 writers with a callback made 398 commits and were busy 159 times, while 100 others made 16,597.
On 0f4ad6b that was 425, 144 and 17,708. On a less busy machine 10 to 17% of their attempts were busy, and in one run of eight only 4%.

**Cost.** None, since nothing has changed.
