# Prefetch

**The figures here are of the first design, with one batch of 1 MB at a time.** [The scout](scout.md) has today's. It has replaced the guess at lookups and the inference of a tree's order,
and up to four batches of 2 MB are now in flight. What is left of this design is the guesses for scans, long values, gaps, a parent's other children and file order, and the way of opening.

## The problem

SQLite asks for one page at a time. With a round trip of 1 ms, the baseline (5701ed7) took 6 s to scan a
table of 20 MB. Cold is the usual state: an application server seldom comes back to the same database.

## What was built

On a miss, the client guesses the next pages from the b-trees that it has been reading
(`crates/client/src/prefetch`), and asks for them in one message. The owner only follows overflow chains.

- **Scans.** If the three leaves on one side of the missed page were read, the interior pages name the next ones.
- **Lookups.** If a row in the last leaf of another tree holds a key that leads to the missed page, and the
  rows before it lead to pages that were read, the rows after it name the next ones. The key's columns are
  found by trying, with no schema and no SQL. So the same code serves rowid tables, `WITHOUT ROWID` and joins.
- **Long values.** Their tails are fetched only if those of the rows before were read to the end.
- **File order,** for backups and exports.

There is no window to grow or reset. Each guess counts the pages behind it that were read, and looks seven
eighths as far ahead, up to 1 MB. It is made in the client because only the client knows what it has: after
one row changes, a warm scan asks for one page.

A prefetched page enters the read set when SQLite reads it, like any other. A writer still locks a leaf that
was written in the last second.

## The figures at the time

`pagefold bench cold --on server --round-trip 1ms`. Each case is a new process, and includes opening, but for
the last two. Tables have about 5,000 leaves, filled in random order. Counts are exact, and the same on a
cluster of three servers. Times are medians of five runs (one for the baseline) on a shared machine with a
load average of 80 to 98 on 32 cores, so read them as upper bounds. The local file is in the system's cache.

| case | target | round trips | baseline | KB | pages not used | ms | baseline, ms | local file, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| open and one point query | 5, 256 KB | **5** | 8 | 45 | | 9 | 15 | 0.3 |
| scan | 50 | **34** | 5,087 | 20,880 | 0 | 130 | 6,182 | 25 |
| scan, downwards | 50 | **35** | 5,087 | 20,880 | 0 | 120 | 6,064 | 37 |
| scan, `WITHOUT ROWID` | 50 | **37** | 4,965 | 20,379 | 0 | 119 | 6,443 | 20 |
| scan by a writer | | 36 | 5,088 | 20,880 | 0 | 126 | 5,814 | 23 |
| `LIMIT 10` | cheap | **5** | 8 | 45 | | 8 | 13 | 0.3 |
| `LIMIT 5000` | twice the bytes | 14 | 186 | 1,063 | 70 of 259 | 23 | 224 | 1.5 |
| through an index | 250 | **53** | 5,193 | 21,688 | 92 | 287 | 6,241 | 47 |
| through an index, downwards | 250 | **53** | 5,193 | 21,790 | 117 | 308 | 6,303 | 46 |
| through an index, `WITHOUT ROWID` | 250 | **66** | 5,102 | 21,122 | 45 | 328 | 6,218 | 65 |
| 20 values of 1 MB | 50 | **37** | 4,896 | 20,100 | 0 | 121 | 6,272 | 12 |
| 2,000 values of 10 KB | 50 | **39** | 5,123 | 21,032 | 0 | 120 | 6,287 | 14 |
| the same through an index | | 71 | 5,131 | 21,061 | 0 | 198 | 5,966 | 15 |
| their rows without the values | | 18 | 1,123 | 4,620 | 0 | 42 | 1,310 | 4 |
| join on a column | | 57 | 5,065 | 21,220 | 106 | 269 | 6,441 | 48 |
| join on a computed key | none | **3,543** | 5,066 | 21,158 | 81 | 4,766 | 6,135 | 40 |
| warm point query | 1 | **1** | 1 | 0 | | 1.2 | 1.0 | 0.0 |
| warm scan after one row changed | 64 KB | 2 | 3 | **4** | 0 | 34 | 42 | 35 |

The baseline does not count the lookup of the name, so its first row is really 9. Neither counts TCP's and
TLS's handshakes, or finding a new owner for a database that has none.

Other shapes, measured once by hand: 50,000 leaves take 220 round trips; 5,000 pages picked from those through
an index, 60; a writer that scans beside eight others, 35.

## What it costs a short transaction

Until a transaction has read three leaves in a row, twelve in all, or an overflow page, a read is only put in
a queue. For 2,000 bookings from the `sqlite3` shell, callgrind counted 877 million instructions before and
889 million after: 1.4% more, or about 390 for each read. No page was prefetched.

Two runs each, before (2228dd1) and after (f7aefe1), on the same loaded machine:

| | before | after |
| --- | --- | --- |
| `hot`, 200 writers, 100 MB: commits a second | 1,795; 1,458 | 1,116; 1,345 |
| round trips for each | 7.8; 8.1 | 8.2; 8.0 |
| client CPU for each, µs | 814; 917 | 927; 860 |
| `fleet`, 60 processes, 200 databases, 3,000 a second: round trips for each | 5.9; 5.7 | 4.4; 4.4 |
| KB received for each | 16.7; 16.1 | 19.0; 19.1 |
| median read, ms | 1,565 (it fell behind); 8.3 | 1.7; 1.2 |

Both runs of `hot` came out lower after, while the load average moved between 75 and 93. So I ran the two
builds at the same time, four times, each with its own server, 100 writers and 50 MB. Before: 1,852, 1,577,
1,478 and 1,734 commits a second. After: 1,793, 1,590, 1,549 and 1,698. The means are 1,660 and 1,657.
`fleet` gains from the cheaper opening, and pays for the roots that it is sent and does not use.

## The options

Each was measured by a temporary switch in this code, in round trips.

| | scan | `WITHOUT ROWID` | index | 1 MB values | 10 KB values |
| --- | --- | --- | --- | --- | --- |
| page numbers alone | 5,084 | 4,957 | 5,189 | 66 | 5,118 |
| no lookups | 34 | 40 | 4,042 | 37 | 39 |
| batches of 256 KB | 93 | 109 | 109 | 90 | 82 |
| 512 KB | 53 | 63 | 69 | 53 | 53 |
| **1 MB** | 34 | 40 | 53 | 37 | 39 |
| 2 MB | 25 | 29 | 47 | 29 | 35 |
| stop at the first interior page that is not at hand | 44 | 179 | 53 | 37 | 39 |

A batch holds up whatever shares its socket, so 1 MB is the least that meets the targets. Batches are not
overlapped with SQLite's work. That would save time and no round trips, and was not tried.

## Opening

Opening took a snapshot, SQLite's peek at the header another, loading the schema a third and the query a
fourth. Now a process's first snapshot brings the schema and the roots with it (192 KB at most), and opening
only looks up the name. That leaves five: name, schema, snapshot, interior page, leaf. A tree of four levels
takes one more, and a query through an index one more for each level of the index below its root.

My first attempt let the schema load reuse the snapshot from opening, since SQLite checks the schema again
before each statement. `sqlite3_blob_open` does not, and a test found "no such table". The present way has a
smaller wart: SQLite sees a blank header on opening, so the VFS has it read the real one if
`PRAGMA page_size` comes before anything else.

## Wrong guesses

- Forgetting old interior pages also forgot their children's places. SQLite keeps those pages and never reads
  them again, so lookups in a deep `WITHOUT ROWID` table took 1,340 round trips. Keeping the places made it 109.
- Halving the batches for every four scans at once left 64 threads with about 360 round trips each. Sharing
  4 MB among them gives 30 to 50.
- Every choice of columns was followed all the way back: 4.2 billion instructions for one query whose index
  ran in its table's order. Now only the best is. Guessing is still the larger part of the client's work in a
  cold query through an index, at a few thousand instructions for each row.

## Other orders, and reads that skip leaves

At 23cab19 these shapes still took a round trip for most pages. Three rules were added, again with no schema and no SQL.

- **A tree's order is inferred** from its own entries: the plainest choice of direction and built-in collation in which
  the pages at hand are sorted.
- **A scan may have gaps.** After twelve leaves in order, with no gap above 64, the leaves ahead are fetched.
- **The rest of a parent's children** are fetched, once, when they cost less than the misses under it already have.
  A round trip counts as 16 pages.

| case in `bench cold` | round trips at 23cab19 | now |
| --- | --- | --- |
| `index-desc-key` | 4,042 | 62 |
| `index-nocase-key` | 4,019 | 64 |
| `in-select` | 689 | 47 |
| `in-select-sparse` | 867 | 45 |
| `join-computed` | 3,543 | 314 |

The other cases did not change. The price is in bytes: `in-select-sparse` receives 20 MB where it received 4.

## What was not predicted

The scout follows all of these but the last. Lookups by a computed key, from rows that were themselves looked up, from an index scan that filters out most rows, or
by the application's own collation were not followed. They gained only from the last rule above, so where they touched few
of a tree's leaves they took a round trip for each.
