# The drivers, and the commands that copy or audit

**The problem.** The main job had been timed only from Rust and C, and the commands hardly at all. `scripts/bench-wide` times both beside another release, with TLS and tokens, and checks the answers.

The figures are from seven cores of a busy machine, with three servers, etcd and a folder of packs. They compare 23cab19 with an incremental build, without LTO, of the changes up to bef75110.
Runs of one build differ by up to 50%, so only large differences mean anything. A quiet machine has not confirmed them.

## The drivers

Four processes ran the whole mix back to back, on 10 MB with serial keys. These are medians of three alternating runs, with the range of the rates.

| through | a second, 23cab19 | a second, now | client's µs for each | p99 in ms |
| --- | --- | --- | --- | --- |
| Python's `sqlite3` | 2,883 (2,379 to 3,080) | 2,826 (2,391 to 3,193) | 495 → 447 | 7.1 → 7.5 |
| Django | 1,215 (1,059 to 1,380) | 1,357 (1,294 to 1,651) | 1,996 → 1,673 | 11.2 → 11.6 |
| SQLAlchemy | 1,081 (963 to 1,127) | 1,246 (1,159 to 1,423) | 2,533 → 1,972 | 11.7 → 13.6 |
| Node | 2,947 (2,305 to 3,114) | 2,645 (2,476 to 3,533) | 562 → 509 | 6.9 → 7.4 |
| `pagefold run` | 2,089 (1,477 to 2,094) | 1,991 (1,388 to 2,147) | 311 → 281 | 13.2 → 11.2 |

Each takes less processor time. Node's median rate and three of the p99s are over 5% worse, with ranges that overlap. In an earlier pair, Node was 8% faster.
Writes go through `transaction(fn)` now, and through `retry` in 23cab19. A program that still uses `retry` takes the lock, and was not timed: [no-request-is-run-again.md](no-request-is-run-again.md) has the reason.

## The commands

`diff` and `blame` cover 300 commits.

| | 10 MB, median of three | 410 MB, one pair | 2 GB, one pair |
| --- | --- | --- | --- |
| `import` | 378 → 414 ms | 11.4 → 3.3 s | 71.0 → 18.5 s |
| `export` | 128 → 83 ms | 3.5 → 0.9 s | 17.1 → 4.9 s |
| `backup` | 149 → 156 ms | 655 → 683 ms | 1.9 → 1.5 s |
| `recover` | 279 → 276 ms | 644 → 463 ms | 2.1 → 2.0 s |
| `diff` | 82 → 70 ms | 152 → 101 ms | 153 → 115 ms |
| `blame` | 57 → 62 ms | 46 → 52 ms | 48 → 59 ms |
| `verify --file` | 68 → 72 ms | 413 → 319 ms | 1.4 → 1.5 s |

Four other pairs on 10 MB gave 418 → 421 ms for `import` and 56 → 51 ms for `blame`, so those two losses may be noise. No cause was found for either.

`import` and `export` were the worst by far. Before the next two changes they took 12.8 s and 4.4 s on 410 MB.

### Import: three quarters was SQLite's `integrity_check`

It looks each row up in each index. These were timed in SQLite's shell, on 410 MB:

| option | processor time |
| --- | --- |
| as it was | 9.1 and 10.5 s, half of it in `pread` |
| a cache of 500 or 128 MB | 8.5 and 10.5 s. The guess that system calls were the cost was wrong: the misses only move to memory. |
| `mmap` | 8.1 s, and a file that is cut short meanwhile would crash the command |
| a thread for each table | The largest alone takes 6.7 s. |
| `quick_check` alone | 1.0 s, but it accepts an index that lacks rows |

The choice is `quick_check` and, beside it, one scan of each index. Its entries must be in order, and add up to the same keyed hash as the table's rows. That reads the file in order, and each index can have a thread.
A table that is not plain, such as one without rowids, still gets SQLite's own check. So does the whole file after any doubt, which keeps the verdicts and their words.

An independent check found damage that passed: entries with a field too many, as when an index on `(a)` has the page of one on `(a, b)`. A scan takes the last field for the rowid, and a seek takes the second. Seeking a sample would miss it
in a primary key, so the index's bytes in `dbstat` must now be just those that its values need. The figures above are from before that.
The same check compared exports with those of 23cab19, for three page sizes, with free pages, a read token and either server. They were the same after the header.

### Export: one request at a time

The owner spent 3.3 s unpacking, and the client 1.1 s on caching and guessing, and neither worked while the other did. Six threads now fetch a megabyte each, past the cache, and the disk begins to write at once. The parts were not measured apart.
A connection for each thread was ruled out, since each makes up its own page 1 and free list.
