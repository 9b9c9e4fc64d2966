# How fast a client grows

## The problem

In `fleet`, 300 processes each grow to over 50 MB within half a minute. On a virtual machine the first touch of that memory is costly, and the
whole fleet falls seconds behind. One process had 53 MB after 1,100 transactions:

| what | MB |
| --- | --- |
| SQLite's 256 connections, on the C library's heap | 23 |
| the extension's blocks, which is about all the bytes that it had received | 25 |
| the benchmark and the rest | 5 |

A database's first answer brought the roots of all its trees, and more than half of those were not read by the transaction that followed. Leaves were kept until the process
next came to their database, and learned that others had changed them.

An independent check also found that the bitmap of cached pages grew with the highest page number, to 512 KB for each database. That is 2 GB in a process that
uses 4,000 databases of 15 GB, none of it within `PAGEFOLD_CACHE`.

## What was changed

- **Each database lists its cached pages in a hash table,** and an eviction takes the page off it. So the list is bounded by the cache.
- **A short transaction's leaves are on trial.** The last 256 are kept, and one that is used again stays. A dropped leaf is remembered, and if it is fetched again unchanged,
  16 more may be on trial from then on. So all are kept once one in 16 would be used again. Drawing evenly from 10,000 leaves costs under 15% more misses, once.
- **A process that has read 16 databases, and can foresee some statement's pages, gets only the schema with the next.** Its lookups then start at the root, in the same round trip.
  A statement whose pages can't be foreseen pays one more round trip for each tree, once.

| one process after 1,500 transactions, side by side | 23cab19 | before these three | after |
| --- | --- | --- | --- |
| MB of its own | 101 | 61 | 47 |
| KB received for a transaction | 21.5 | 21.0 | 18.7 |
| round trips | 2.36 | 2.18 | 2.20 |

That is one run, in a fleet of only 700 transactions a second, and the three were not measured apart. Whether it ends the stalls of the full fleet was not measured.

## What was not built

- **Keeping nearly empty pages without their gap.** The gap of a root holds what was there before it split, and a delta may copy from it, so it can't be taken for zeros.
- **Turning off SQLite's lookaside.** That memory is the application's to configure.

## An independent check

Reading found no fault in the trials, the upper pages or the allocator. A page without a standing is never given out, so one that a change has passed over can't be read.
A page that is wrongly named as cached is only not sent, and is then fetched by version.
