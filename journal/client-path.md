# What a transaction costs its client

## The problem

At 23cab19 a commit of `hot` took about 1,400 µs of the client's CPU, and a transaction of `fleet` about 700.
The aim was half of each, and no cost for idle prepared statements. **The halving was missed.** A first attempt gave about
0.9 for each, and [a second](#the-second-attempt) 0.7 for `hot` and 0.8 to 0.9 for `fleet`, of which a tenth is the build's.

All times are from a shared machine with a load average above 100 on 32 cores. Builds ran side by side against one server, or
in turns, a few times each. A difference under 3% means nothing. Counts of instructions are callgrind's, for one writer.

| share of the client's time at 23cab19 | `hot` | `fleet` |
| --- | --- | --- |
| the extension | 50% | 32% |
| the C library | 20% | 17% |
| the kernel | 14% | 26% |
| SQLite and the benchmark | 14% | 23% |

## What was changed

Only the allocator was timed alone. For the others, the table gives the share of `hot`'s profile that the change attacked,
which bounds its gain, or a count.

| change | its own figure |
| --- | --- |
| The process id is kept in a page that a fork wipes. | 99 system calls for each commit, over 1% |
| SQLite's count of running statements ends the search of its list, and the only one is remembered. | 60 walks for each commit, 1.7% with no idle statements |
| A statement is compared with its program in place, and a process's connections share programs. | 1.3% |
| Two versions of a leaf are compared without listing their cells. | 7% |
| A bitmap skips changes to pages that are not cached, and patches are applied in place. | 1.1%, and a page's copy for each patch |
| Small sets and keys are on the stack. | with all of the above, 1,422 µs became 1,369 |
| Free lists stand in front of `malloc`. | 1,369 µs became 1,291 |
| Cells, keys and records are parsed in one pass, and a dry run does not search for the row that it is on. | 1,280,000 instructions became 943,000 |
| SQL is split into words by a table. | a tenth of a reader's instructions |
| SQLite's own cached pages are given back on unlocking. | with shared programs, a `fleet` process has 58 MB for 77, and 10,400 page faults for 15,300 |

Of those instructions, the dry runs went from 416,000 to 288,000, finding the changed rows from 201,000 to 92,000, and the
check of what commits from 180,000 to 118,000. No check was removed.

| in all | 23cab19 | after |
| --- | --- | --- |
| `hot`, 160 processes, in turns, µs | 1,319; 1,248 | 1,162; 1,133 |
| `hot`, side by side, µs | 1,683; 1,686; 1,333 | 1,509; 1,526; 1,152 |
| `fleet`, side by side, µs | 773; 1,105 | 734; 965 |
| `hot` with 1,000 idle statements, beside none | +61% | +0.2%; +0.5%; +0.8% |
| round trips, `hot` and `fleet` | 4.35; 2.23 | the same |

Preparing the idle statements takes about 5 ms, once. With a warm-up too short to hold that, it looked like 6 to 16%.
With a cursor open beside the running statement, SQLite's list is still walked as far as the older of the two.

## The allocator

| side by side, µs | `hot` | `fleet` |
| --- | --- | --- |
| the C library's | 1,369 | 660 |
| mimalloc 2, with the dynamic thread-local storage that `dlopen` needs | 1,364 | 663 |
| **bounded free lists over the C library's** | 1,291 | 651 |

A library would have been better to own, but mimalloc 2 gained nothing here. Version 3 takes locks as a thread starts, and has no
handlers for `fork`. The free lists take no lock and map no memory, and a thread keeps 256 KB at most.

## The wrong guess

I expected time to follow instructions. It does so poorly: a quarter fewer instructions bought a few percent. The same commit takes
855 µs among 8 processes and over 1,100 among 160, since each process wakes with cold caches. About half of the extension's
time is spread thinly over 400 pages of code, and 17% of its samples fall on a function's entry.
So the layout of the code is the largest lever that is left. A build with fat LTO and one codegen unit took 1,020 µs beside 1,268,
in a run that favoured it because more processes shared its pages. Huge pages for the heap gave 4%.

## What was not built

- **A `BEGIN IMMEDIATE` that waits for its first statement,** until [a sound way](deferred-begin.md) was found. It would save about 0.5 of 4.4 round trips. But SQLite reads page 1
  as it begins, so `user_version` could then be older than a commit that was already acknowledged.
- **Loading the schema from a cached snapshot.** It saves one round trip for each new connection, and fails as it did in
  [prefetch.md](prefetch.md#opening).
- **Huge pages for the cache.** They cost memory in each of hundreds of small processes.

## An independent check

| what | how | found |
| --- | --- | --- |
| shared programs | reading, and two databases that differ in one constraint | **A wrong id.** A table with no other key matched the program of one that has, as if its schema had been dropped. Under `ids declared` it then took loose rowids. |
| the bitmap of cached pages | reading | It could take [gigabytes](client-memory.md). |
| the remembered statement | reading, and 14,400 random calls with an allocator that faults on any freed block | Nothing. That is now a test. |
| the free lists in a fork, an ending thread and an unloading; patches in place; the parsers; giving back SQLite's cache | reading | Nothing. |
| timing each statement for `pagefold queries` | a profile | It takes 0.7% in `hot` and 1.3% in `fleet`, apart from sending its reports. It was left. |

## The second attempt

### Where the time goes

The samples fall on first touches of memory, of code and data alike. Taking a block from a free list was 5% of `hot`, nearly all in the one load from that block.
On a virtual machine three writers are as slow as 200, so it is the sleep that empties the caches. A round trip thus costs about a seventh of a commit, of which the kernel has a third.

A log of every request showed what a commit of `hot` waited for, and what it received:

| | round trips | pages |
| --- | --- | --- |
| `BEGIN IMMEDIATE` | 1 | |
| leaves that are used, each found by a value that only its own statement has | 2.3 | 4 |
| interior pages that the client had already | | 1.7 |
| leaves of rows beyond a `LIMIT`, and interior pages that it lacked | | 1.8 |
| the commit | 1 | |

### What was tried

These ran in turns on a quiet machine with 32 cores, all against one cluster, with 200 writers and 1 ms on every link. `fleet` had six kinds of client side by side, and was
overloaded. Each row includes those above it, and each figure is one run.

| µs of the client's CPU | `hot` | of 23cab19 | `fleet` | of 23cab19 |
| --- | --- | --- | --- | --- |
| 23cab19 | 1,317 | | 1,043 | |
| the first attempt | 1,113 | 0.85 | | |
| [link-time optimization](optimized-builds.md) | 1,008; 971 | 0.75 | | |
| [no round trip for `BEGIN IMMEDIATE`](deferred-begin.md), and blocks cut side by side | 918; 921 | 0.70 | 823 | 0.79 |
| [a profile-guided build](optimized-builds.md) | 785; 799 | 0.60 | 776 | 0.74 |

On a shared machine the last two had 0.88 and 0.79 in `fleet`. The new allocator was not timed alone. A plain `BEGIN`, which saves the same round trip, gave 9% by itself, so the
allocator's gain is small. It does let one huge page hold all the small blocks.

| added to the fourth row | `hot`, quiet | `hot`, shared | `fleet`, quiet | `fleet`, shared | kept? |
| --- | --- | --- | --- | --- | --- |
| huge pages for all chunks | -3% | -3% | -6% | -4% | For the first chunk only, since finding one can stall. |
| prefetching a line of each page of small blocks, on waking | -1% | -4% | | | no |
| the same for all their lines | | -2% | | | no |
| the same for every eighth page of code | | -2% | | -2% | no |
| prefetching the next free block | | -1% | | -1% | no |
| prefetching a page as the cache gives it out | | 0% | | -4% | no |
| all but the third | -4% | -7% | -6% | -3% | |

The interior pages were sent again because a dry run that stops at an index's missing leaf never comes to the table, and so did not name them as cached. A writer now names the table's root
and its cached children. That was measured only together with the huge page and [a cache that grows less](client-memory.md), side by side on a shared machine:

| | 23cab19 | the fourth row | with these |
| --- | --- | --- | --- |
| `hot` on 60 MB, µs | 1,422; 1,287; 1,255 | 1,032; 913; 876 | 1,002; 896; 881 |
| KB received | 28.6; 27.0; 27.0 | 27.9; 26.5; 27.0 | 22.5; 20.8; 20.5 |
| round trips | 4.36; 4.30; 4.29 | 3.76; 3.72; 3.73 | 3.82; 3.78; 3.77 |
| `fleet`: µs; KB; round trips | 642; 18.2; 2.21 | 552; 18.2; 2.04 | 566; 17.2; 2.07 |

So they save bytes and memory, and no time. The few more round trips are presumably for leaves that the cache has dropped.

### Why half is out of reach

After these changes, SQLite, the benchmark, the C library and the kernel are 45% of `hot` and 67% of `fleet`. So an extension whose own code cost nothing would still have about 0.55 of
23cab19 in `fleet`, unless it made fewer than its two round trips. A fifth of those open a connection.

In `hot` the extension's share would have to halve again. The dry runs are 17% of the whole, the two comparisons 8%, and no other part over 3%.

The client does not limit the rate of `hot` either. With 1,317 µs it made 7,518 commits a second, and with 790 it made 7,623 and 8,168, while 44% of the processors idled.
PostgreSQL's `READ COMMITTED` made 9,399 there.

### What was not built then

- **An insert with no round trip,** into a leaf that is made up. A key that is taken would seem free until the commit failed, and promise 3 covers attempts that fail.
- **Fetching a later statement's leaves with the first.** It would save 0.3 round trips, about 4%, and the guess costs readers nearly as much.
- **Lending cached pages to SQLite through `xFetch`.** By the profile that is 2 to 3% of `fleet`, and each page that a long query uses again would come to the file.
