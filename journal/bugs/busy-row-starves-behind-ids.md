# Writers of a busy row waited out their timeouts, while all others took a moment

**Found by** an independent test of 5645dc8 with a web framework's schema, which left no script.

**How it showed.** 200 writers ran plain `BEGIN` on tables with `AUTOINCREMENT`, triggers, cascades and savepoints. One user had 6% of the requests. Half of all requests took under 0.3 s,
but the slowest took 14 to 18 s with their retries, and 70 to 100 attempts in 20 s waited out a busy timeout of 5 s.

**Cause.** We guessed that they kept losing, but none lost more than four times. A log of the wait graph at each timeout showed lines for one row, whose holder stood at the back of the line
for ids. Each holder took the row through that whole line, of 0.3 s, so the row served three or four of them a second.

**Fix.** A transaction that has waited over 0.5 s has that time as a head start in each further line. That can't pass those who already hold ids. So when such a one commits with a line
behind it, its tables' windows of ids are halved, down to 8. These are from one run each, of a debug build on a busy machine:

| | requests in 20 s | slowest | 99% of the updates of one row |
| --- | --- | --- | --- |
| as it was | 11,124 | 14.9 s | 5.1 s |
| the head start | 11,226 | 6.8 s | 1.6 s |
| and the windows | 11,152 | 6.6 s | 1.1 s |

**Test.** `one_that_has_waited_long_for_a_row_goes_ahead_of_newcomers_in_its_next_line`. The halving has since [been removed](../ids-in-overload.md), with its test.

**Cost.** The waiting is spread over all: the median insert with triggers went from 0.25 to 0.9 s. Nothing changes while no transaction waits for 0.5 s. The benchmarks were not run again.
