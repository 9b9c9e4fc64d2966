# What a transaction costs its client

## The problem

At 23cab19 a commit of `hot` took about 1,400 µs of the client's CPU, and a transaction of `fleet` about 700.
The aim was half of each, and no cost for idle prepared statements. **The halving was missed:** the changes here give about
0.9 for each.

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

- **A `BEGIN IMMEDIATE` that waits for its first statement.** It would save about 0.5 of 4.4 round trips. But SQLite reads page 1
  as it begins, so `user_version` could then be older than a commit that was already acknowledged.
- **Loading the schema from a cached snapshot.** It saves one round trip for each new connection, and fails as it did in
  [prefetch.md](prefetch.md#opening).
- **Huge pages for the cache.** They cost memory in each of hundreds of small processes.
