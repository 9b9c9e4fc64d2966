# Few busy errors with no setting

Few applications retry, so each busy error is an error page. The workloads are two Django sites with plain `atomic()`: the shop of `bench-orders`, and a booking site with sessions that
takes ids in five tables, one of them a varying number. The shares here are from a machine under a load of 50 to 150, so no rate is given with them.

## A quiet site

At 4 requests a second, 2 to 4% failed. A database counted as contended for only 2 s after an overlap, so most writers took themselves to be alone, went by pages, and lost to the next overlap.

Other writers are now remembered for ten minutes: after an overlap, a loss, or commits by two processes that are both still connected. Without that last condition, scripts that run one after another would
pay for rows and a padded file in vain. Two processes that begin what may be a write within 250 ms count for 2 s. That was 2 ms, which let the first six of 32 new processes go by pages and lose.
In four runs of 150 s, one request of about 2,200 was then busy. The build before had 2.1% beside them.

## Exact ids in several tables

We expected wrong guesses of a count to be the cause of the 3 to 5% that failed under load, and of the 12 to 34% in new processes. A trace of the scheduler showed that guesses only start it. Three things spread one loss to dozens:

| what the trace showed | now |
| --- | --- |
| A writer gave back ids in three tables, and three different writers took them. Each was then ahead of another somewhere, lost, and left more vacancies. | Whoever takes the first of such a set gets the rest. |
| Those deadlocks made tables share a queue in the order of arrival, which contradicted the order in the lines that did not share it. Two runs stayed at 28% and 36% for good. | Nobody waits for one who stands behind it in any line. |
| Twenty writers held ids in the first tables, though the next one served them one at a time. | Such windows are halved down to two. A long wait for ids with rows locked counts as a jam, so the class waits before its first read. |

Among three holders or more, a second table's first six commits also go one at a time, so that nobody counts on a new process's guess. The middle two rows below had that for every table, among four writers. The last had it among eight, which let eight new processes lose half of their first two requests.
The first try only started every window at two, with a stricter threshold for wrong counts. It gave 0.8% once, and those two bad runs, and both parts were taken back.

| busy bookings, 32 processes | under way | in each process's first six requests |
| --- | --- | --- |
| before | 4.95% | 15% |
| with the order mended, the jam and the first commits | 0 and 1.3% | 13% and 5% |
| and the narrow windows and 250 ms | 0 and 0.7% | 0.6% and 10.5% |
| and the sets of vacancies | 0 | 1.4% |

What is left is a true deadlock. A cancellation takes an id and then changes a room, which a booking has read before it takes its own.

## Transactions that begin like a reader's

After a plain `BEGIN`, the first query may be shared by readers and writers. A process waited only if that query nearly always led to a write.

- **A rare writer** among readers went by pages, and lost every first attempt: 20 of 44 in one generated mix. A query is now followed as rows in its first 32 runs, and for 256 after any write.
- **A full-text index** lost a third, since the query reads a page that every commit changes. Where the owner says that writers crowd, such a query now waits with them. Readers then take turns too, which
  costs rate, so one leaves as soon as its next query shows that it is a reader. Moving the snapshot past that page would be free, but FTS5 keeps what it read there.
- **A class whose commits all write one page** now locks its trees as soon as it loses. With the two points beside this one, the full-text mix went from 31% to 5.0%. Nearly all that is left is
  found by the client just after its wait. We have not found why.
- **FTS5 reads its settings** while a connection's first statement is prepared, which made the whole transaction a reader's. That now counts as a query that may lead to a write.
- **A new process's first claim** of a job waits where others have lost. On such a database it is shown a padded file, so a new report that begins with a lookup and then measures the file is busy once.
- **A run of changes of the schema** did not wait for such transactions, since they do not pass the entry queue. For 5 s after a change among other writers they do, for half a second at most.
  `orm` beside a change every 10 ms went from 11.6% to 0.1%.

## Threads that share an interpreter's lock

Three Ruby threads made 19 commits a second, and three processes 120 to 160. A waiter blocked for 40 ms before it called the busy handler, which is the only place where Ruby lets the holder run.

A handler that does its own sleeping is now called once an answer has taken twice as long as the quickest, if the process has other connections. The threads then made 115 beside the processes' 140.
Two first tries gained nothing. One excused handlers whose shortest call was long, but each call lasted as long as another thread's 40 ms. The other shortened the wait, but a read of the socket blocks for 40 ms whatever its caller wants.

## Laravel

PDO's transactions took the lock, because a lost `COMMIT` stops a Laravel worker on PHP 8.2 for good. Under FPM, CGI, Apache or LiteSpeed, PHP rolls back as the request ends, so there they run side by side again.
A conflict costs that request, even with Laravel's own retries, and saves nothing. Workers keep the lock.

An independent sweep sent 200 requests to `php -S`, most on one persistent connection. They lost at a write or at `COMMIT`, and then wrote on, committed again, rolled back or died.
What was saved was just what had been confirmed, and no later request failed for it. FPM itself was not tried.

## Not done

One generated mix (seed 10), which changes rows and then a full-text index, still loses 16% of its attempts. Seed 12, whose insert is only ever undone, loses 4.5%.

Two small gains for the lock remain. `transaction(fn)` goes to the back of the line after each busy timeout, and a grant after a long wait is confirmed by another round trip. A transaction under the middleware no longer stands in line twice.
