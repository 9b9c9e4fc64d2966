# Writers that are validated by pages can starve beside those of rows

**How it showed.** As (e) of [the check of the promises](../promise-check.md). Of 300 writers on one database, 120 had a trace callback. With no fault, they made one commit in a hundred,
most of their attempts waited out a `busy_timeout` of 10 s, and four of them committed nothing in some 20 s. Once the others had stopped, they went on at once. A busy attempt saves nothing.

**Cause.** Not established. Their share of the commits is much the same whatever the rate, and on 0f4ad6b, so it is probably the order in which the owner gives turns.
A writer whose wait has timed out starts again at the back.

**Fix.** Still open, and not tried.

**Test.** `load/page_writers_starve`, which is expected to fail. Its 100 writers with a callback made 398 commits and were busy 159 times, while 100 others made 16,597.
On 0f4ad6b that was 425, 144 and 17,708. On a less busy machine 10 to 17% of their attempts were busy, and in one run of eight only 4%.

**Cost.** None, since nothing has changed.
