# Writers that are validated by pages can starve beside those of rows

**Found by** the [check of the promises](../promise-check.md).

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

A log of each attempt showed the rest. The class does lock its trees, for most of the time that it spends at 1. And beside the writers of rows it keeps losing even one at a time,
a few milliseconds after it is let in. We take that to be because they split leaves of the small table so often. So the losses are real, and not a fault of the steering.

**Fix.** A trace callback [no longer keeps a connection from rows](traced-returning-holds-up-writers.md), so the writers with which it showed are not affected. For others that go by pages it is
still open. Three changes to the steering were tried, in three runs each on a busy machine, and none was kept:

| | waits that timed out | all busy attempts | commits |
| --- | --- | --- | --- |
| as it is | 54, 124, 192 | 139, 180, 252 | 636, 394, 302 |
| the limit stops at 1.9, so that it soon opens again, and losses to the class's own members don't make it lock its trees | 18, 127, 196 | 98, 175, 261 | 681, 383, 293 |
| at least two at a time | 0, 0, 46 | 117, 93, 126 | 2,050, 655, 478 |
| at least four at a time | 0, 0, 0 | 148, 176, 194 | 2,350, 1,247, 715 |

The first changes nothing. The others trade timeouts for conflicts, and still fail over 5% of attempts. They would also end the locking of trees, and let a class whose transactions
all conflict lose half of its attempts or more. A cure would have to spare a writer of pages the loss when a page that it has only passed through is changed.

A count for each two seconds later showed two things. The losses are real, at 4 to 7% with a floor of 8 at a time, and at 40% with one of 32. But the timeouts came after the losses had
ended: the class went on locking its trees for 14 s without one, since it forgets by commits, and made 20 a second. So a commit that has waited over 0.5 s now counts as eight, towards that
and towards the 128. In five runs no wait then timed out, and the class made 4,100 to 5,600 commits, against 340 to 3,600 before. **About 5% of its attempts still lose,** which is the script's limit.
To have commits of rows wait, if they would rewrite an interior page that a waiting writer has read, made no clear difference in one run, and was not kept.

**Test.** `a_class_of_pages_whose_line_is_overlong_soon_finds_out_that_its_losses_have_ended`, and `load/page_writers_starve`, which is expected to fail. It now turns off the reading of SQLite's memory to get its writers of pages. With a callback, they made 398 commits
and were busy 159 times, while 100 others made 16,597. On 0f4ad6b that was 425, 144 and 17,708. On a less busy machine it is often under 5%.

**Cost.** A class whose transactions all conflict, and whose line is that long, tries two at a time eight times as often, and so loses more attempts.
