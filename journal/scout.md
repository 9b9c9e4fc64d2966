# Prefetching by running a statement ahead

## The problem

[The first prefetch](prefetch.md) guessed from pages alone. It followed one hop from a scan, and otherwise relied on a query reading at least one leaf in 16.
That holds for 5,000 rows in 100 MB, and not in 11 GB. There a join of three tables took 3,117 round trips and 9 s, a list of 5,000 ids took 5,093, and a `DELETE` of 1,000 rows 1,242.

## The options

| | |
| --- | --- |
| More guesses from pages | Each shape needs its own, and nothing in a page tells of an `IN` list or of the index entries that a `DELETE` removes. |
| The dry run, with its limit of 400 rows lifted | It is in the trusted core, must follow every path, and keeps an access set. It also starts again after each miss. |
| A second SQLite connection, over a file that makes up the missing pages | It would follow any SQL. But a made-up leaf lacks the rowid that an index names, which ends the statement as corrupt, and the file is not told which rowid that is. Not built. |
| Forking the machine at each missing page | No row is gone through twice, but sorters, limits and coroutines are shared by the forks. Not built. |
| **One machine that trails SQLite, and a copy of it that runs ahead** | The first is exact, so limits, sorters and subqueries need no special care. The copy is thrown away, so it may guess. Each row is gone through once for each level that it misses. |

The scout is a crate of its own, outside the trusted core. It shares values, opcodes and listings with the dry run, and has its own machine.

## How far it goes

- A missing page stands for one row of unknown values, and an unknown condition falls through, which in a `WHERE` means that the row matches.
- Where the statement may stop, at a result row, it runs ahead four times as many instructions as lie behind it, and 600 at first. A write or an aggregate has no such place, and gets its whole window of 8 MB at once.
- A scan passes over two missing leaves for each that it has read.
- It is trusted only while its first missing page is SQLite's. Otherwise it asks for 32 pages at most, and ever more rarely.
- Each miss pays for 40,000 instructions of catching up, so a long warm query with a few misses is not run twice.
- A plain scan of one tree still goes by its interior pages, which costs nothing for each row.

It calls nothing of the application's. SQLite's own functions of fixed arity are worked out in a scratch connection, as for a dry run. `generate_series` and `json_each` are imitated.
A test counts the calls of a function, a replaced built-in, a collation, an update hook and an authorizer, and finds as many as on a local file.

Up to four batches of 2 MB are in flight. A thread drains the socket meanwhile, since an application may think for minutes between two rows, and a server would not wait so long to send.

It replaced the search for which columns of one tree are keys of another, and the inference of a tree's order. The rules for gaps and for the rest of a parent's children stay, for what a scout can't follow.

## The figures

One run each, from a new process and a new server, with 1 ms on the link and 1 ms for each read of a pack. The machine was shared, with a load of 40 to 400 on 32 cores, so the counts are exact and the times are upper bounds.

| round trips; s | 1.1 GB, before | after | 11 GB, before | after, with 830,000 commits |
| --- | --- | --- | --- | --- |
| index range, 5,000 look-ups | 62; 1.3 | 19; 0.6 | 283; 2.2 | 30; 3.9 |
| join of payments, bookings and customers | 2,644; 10.1 | 26; 1.1 | 3,117; 9.4 | 39; 4.5 |
| join of customers, bookings and payments | 1,413; 6.8 | 22; 0.6 | | 37; 5.2 |
| `IN` list of 5,000 ids | 202; 2.5 | 20; 0.2 | 5,093; 12.6 | 23; 1.5 |
| `UPDATE` of 150 rows, beside writers | 281; 1.3 | 10; 0.5 | 302; 1.2 | 12; 1.2 |
| `DELETE` of 1,000 rows | 1,077; 4.7 | 18; 0.6 | 1,242; 4.2 | 27; 2.7 |
| full scan of 500 MB | 526; 9.4 | 260; 3.9 | | |

The last column ran at a load of over 300, and the one before it on another day at a far lower one. The `IN` list receives 21 MB at 1.1 GB, where it received 183.

What is left of the time is the server's. A join at 11 GB costs it 2.4 s of CPU for 14,000 reads of packs, and the scan 4.6 s, or 38 µs a page. On four threads that allows 0.6 s, and 430 MB a second. [The present](present.md) spares a busy database those reads.

Eight shapes that were written afterwards ran through Python and better-sqlite3 at 1.1 GB: 5,000 bound ids, `json_each` into an outer join, `GROUP BY` with `LIMIT`, `NOT EXISTS`, a sorted join of three tables, a list of `VALUES`,
a window function over a `GLOB`, and a filter by `date`. Seven took 18 to 49 round trips for 4,000 to 18,000 pages, of which under 1% went unused. The list is below.

## At 9 GB, three times

The long times above were mostly the machine's load. These runs alternated with 75bab9c5, in the same setting, on a database of 9.1 GB that had just been imported. The machine was still shared, with a load of 50 to 75.

| | round trips | s at 75bab9c5 | s now | once, after 220,000 commits |
| --- | --- | --- | --- | --- |
| index range, 5,000 look-ups | 27 | 0.67; 0.76; 0.90 | 0.71; 0.88; 1.00 | |
| join of payments, bookings and customers | 36 | 0.90; 0.87; 1.12 | 0.99; 0.99; 1.09 | 1.33 |
| join of customers, bookings and payments | 35 | 0.91; 0.95; 1.21 | 0.89; 0.99; 1.06 | 1.28 |
| `IN` list of 5,000 ids | 22 | 0.34; 0.30; 0.48 | 0.36; 0.34; 0.35 | 0.54 |
| scan of 1,048 MB, a quarter of a table | 527 | 3.78; 4.74; 4.81 | 3.79; 3.89; 3.64 | |

Five changes lie between the two columns, and were not measured apart. A scan's guess no longer looks at each leaf behind it. A bulk read keeps no block of one page in the block cache. Deltas are applied in place.
A folder's reads allocate on the caller's thread. And a layer gets 64 requests at once, where it had 32, which I expected to shorten the joins. **They gained nothing.**

A scan takes about 14% less CPU at each end, by the last pair of runs, and makes 270 to 290 MB a second. The client's threads then use 3.5 s of CPU in those 3.7 s, so it is the next limit, and the aim of 500 needs work there.
On an aged model of 1.1 GB, at a load of about 100, a scan made 107 to 246 MB a second, against 78 to 142.

### At 11 GB

The generator was asked for 12,000 MB, which makes about 11 GB. This is bef11111 without LTO, on 32 cores that ran only this measurement, with the stores in memory. The fresh columns are single runs, made while a copy was being aged on other cores. The aged one has two, beside three runs of `peak`.

| | round trips, fresh | s at 75bab9c5 | s at bef11111 | after 996,557 commits |
| --- | --- | --- | --- | --- |
| index range | 28 | 0.94 | 0.91 | |
| join of payments, bookings and customers | 44 | 1.65 | 1.61 | 1.98; 1.81 |
| join of customers, bookings and payments | 37 | 1.19 | 1.16 | 1.64; 1.52 |
| `IN` list | 23 | 0.61 | 0.63 | 0.60; 0.64 |
| scan that receives 5,036 MB, and 5,179 when aged | 2,477 | 21.6 | 17.0 | 20.0; 21.3 |

The joins meet their 2.5 s. The scan meets its 200 MB a second, with 297 when fresh, against 233, and with 259 and 244 when aged.

## Thirty more shapes

These were written afterwards, and ran through the shell at 1.1 GB. Nineteen took 13 to 53 round trips at once, among them upserts, `UPDATE … FROM`, row values, skip scans, merged unions and recursion. The other eleven:

| keys, or a filter, from | round trips | now |
| --- | --- | --- |
| `json_extract`; `max`; `printf`; `strftime` | 2,827; 2,973; 3,904; 2,738 | 13; 13; 21; 28 |
| `json_each` with a path | 2,794 | 13 |
| a temporary table: in two joins; in `IN` | 2,973 and 8,000; 110 | the same |
| a table that the transaction has made; `random()` | 2,976; 776 | not run again |

A program does not say how many arguments such a function is given. The call's own context does, and is read for the scout alone, since no proof covers that field.
Four further shapes took 27 to 58 round trips, alike through Python on SQLite 3.40 and better-sqlite3 on 3.53.

The pages of a temporary table never come to our file, and to ask SQLite for them would run a statement in the application's connection. So the two guesses from pages that were to be deleted stay.
The one for gaps is what holds that `IN` to 110 round trips. The one for a parent's other children is a bet that costs at most as much again: for 3,000 keys it fetched 128 MB and saved next to nothing, and it pays only with more.

## An update of a few hundred rows

An update of 380 rows by their ids took 1.1 s, and one of 1,000 took 0.2. The first is validated by rows, and had two faults that no count of round trips showed.

- Three quarters of the client's time was in `memcmp`. Planning compares each read's tree with each write's, and the order of a table with rowids is an empty slice that points nowhere. With AVX-512, to compare no bytes there takes 180 ns, against 2.
  Without it the client's time fell from 0.72 s to 0.24, though the second figure is of a build with little optimization. Planning is still quadratic in the rows.
- The server read the pages of the first 64 keys one after another. It now looks for what the next 23 keys lack, and reads that with each page. An update of 20 rows fell from 54 and 63 ms to 15 and 23, on a busy machine.

## Wrong guesses

- I took a statement with `sqlite3_data_count` above 0 for one that is not being stepped. That holds in 3.40, where all of the first measurements were made. Newer versions keep the count while they look for the next row,
  so each streaming query lost its scout after one row, and took 300 to 2,200 round trips. The test of 27 shapes found it.
- A run was told from the next by SQLite's count of runs. That also rises at each call of a trigger, so an update with one lost its scout after the first row, unless all of its pages had come by then. It took 391 round trips.
- A leaf that a scan passed over counted as one row towards a `LIMIT`. A join with `LIMIT 20000` then fetched 900 leaves too many. It now counts as the rows of the last leaf.
- A program with one tree and no second loop was taken for a scan. A list of `VALUES` is a coroutine with no loop, and took 965 round trips. It was the one failure among eight shapes that were written afterwards.

## Attempts to break it

About 6,000 random statements ran each in a cold process, on pages of 512 bytes with extreme values, in UTF-8 and UTF-16: joins, windows, compounds, recursion, `json_each`, upserts, triggers and cascades.
Rows, errors and the calls of an application's function were those of a local SQLite 3.40, and none crashed or hung. Damaged pages, other writers and other versions of SQLite were not tried.

## What is left

Keys from the application's functions, from other virtual tables, from `temp` and from the transaction's own rows are unknown. A process that can't read SQLite's memory
has lost the old guess at lookups. Of two cursors that are stepped in turn, only the newer gets a scout. The owner could go down the trees for a scout's keys, which would halve the round trips and save no read.
