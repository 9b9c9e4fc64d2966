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

## A new table's first line

Nearly all of the shop's losses in new processes were for the ids of `orders`. All 32 workers took one at once, since a new table let 32 hold them. When one rolled back, nobody was left to fill its
vacancy, so one, then four and then sixteen of the others were dropped. A line now starts at four, and grows by one with each commit as before.

| busy in each process's first six requests, three paired runs on a loaded machine | starting at 32 | at 4 |
| --- | --- | --- |
| orders | 7.8, 8.8 and 15.2% | 3.0, 3.5 and 4.3% |
| bookings | 1.0, 1.3 and 3.1% | 1.3, 1.8 and 3.1% |

## Rows, and then a full-text index

In the generated mix of seed 10, one kind causes nearly all losses. It reads and sets one counter, takes exact ids, and then waits for a second among the writers of a full-text index.
It is 8% of the mix, so most processes meet it for the first or second time. A new process locks the counter as a row, one that knows better locks its page, and neither waits for the other.

We had the owner take the whole tree for a lock on rows, where the last holders of such locks had committed pages. A loss as rows also no longer counted as a sign that the kind can go as rows.
A second form had every reader of such a tree ask, however long ago it was written. That is 13939e3a, and it was removed.

| aborts in two runs of 8 s, on a loaded machine | 32 writers | 100 writers |
| --- | --- | --- |
| before, beside the first form | 9.2 and 11.1% | 19.1 and 18.3% |
| the first form | 7.9 and 9.3% | 20.0 and 10.9% |
| before, beside the second | 9.9 and 16.0% | 14.7 and 21.7% |
| the second form | 12.3 and 11.3% | 14.8 and 17.6% |

Losses on the counter remained, and we did not find by which way. But no lock could save a first attempt that has been given ids behind another's: it can't commit those as pages.
A cure has to tell a process before its first statement that this kind needs pages, and the owner's hints have no field for that.

Later runs bear that out. With 32 writers on a loaded machine, the mix lost 15.0 and 6.0% after the usual warm-up of 2 s, and 1.8 and 1.3% after one of 45 s. So it is a cost of new processes alone.

## pretix and Redmine

Each had 8 workers take 120 requests under `pagefold run`, from their first write on. In every run the database held exactly what had been acknowledged. These are single runs of 75bab9c5.

| failed requests | a local file | `writers=one` | `writers=many` | and `ids loose --exact` |
| --- | --- | --- | --- | --- |
| Redmine 5.0, new issues | 34 and 42 | 0 | 8 | not run |
| pretix 2026.8, orders by its API | 103 | 10 | 10 | 11 |

pretix's were all busy errors. Of the last eleven, six were in the code that stores a setting of the event, outside the order's transaction. Redmine's were not looked into.

## Beside PostgreSQL

These are medians of three runs of f854fcd6, built without LTO, on an idle machine of 32 cores. Each engine had three replicas, 1 ms on every link and half of the cores, of which the delaying relay took four.
Runs were of 5 s with 32 warm processes, no request was tried again, and every saved order was checked. SQLAlchemy and Node ran a simpler form of the shop, with no savepoints or rollbacks.

| with `ids loose --exact`, a second | Pagefold | PostgreSQL | ratio in each pair | busy |
| --- | --- | --- | --- | --- |
| Django, orders | 470 | 615 | 0.76 to 0.79 | 0.15% |
| Django, bookings | 459 | 598 | 0.76 to 0.80 | 0% |
| SQLAlchemy's ORM | 580 | 746 | 0.71 to 0.79 | 0.03% |
| Knex, with our package | 831 | 1,138 | 0.68 to 0.73 | 0.10% |
| better-sqlite3 with our package and a bare `BEGIN` that awaits, against `pg` | 65 | 1,381 | 0.05 | 0% |

The goal of 0.8 is missed. For Django the client and the servers use about 19 ms of processor time for an order against PostgreSQL's 16, and the whole difference is the client's.
The last row is the lock's rate. Our package takes it for a bare transaction that awaits, since others may write in that. With no `await` the same code committed as rows, but was not timed.

Among 200 processes, 0.13% of orders and 0.35% of bookings were busy. With all 32 cores, `bench-orders --through loop --ids loose --exact orders` made 908 a second (899 to 1,031).

| with no setting | aebd363 | f854fcd6 |
| --- | --- | --- |
| orders a second | 52 (50 to 53) | 48 (45 to 52) |
| bookings a second | 96 (91 to 98) | 116 (114 to 116) |
| busy bookings | 1.8% (1.8 to 1.9) | 1.02% (0.5 to 1.05) |
| busy in new processes: orders | 12% (4.9 to 12.6) | 2.9% (1.6 to 3.2) |
| the same: bookings | 16% (13 to 28) | 1.7% (1.5 to 2.1) |

## Not done

Seed 10 still loses 9 to 22% of its attempts. Seed 12, whose insert is only ever undone, loses 4.5%.

Two small gains for the lock remain. `transaction(fn)` goes to the back of the line after each busy timeout, and a grant after a long wait is confirmed by another round trip. A transaction under the middleware no longer stands in line twice.

The first 32 runs of a query and the ten minutes have since been narrowed: see [notices-and-new-processes.md](notices-and-new-processes.md).
