# The change feed

## The problem

A search index or a warehouse could follow tenants only by polling `diff`. With 300 tenants and under 20 commits a second, a round of that grew from 0.7 s to 4.5 s,
and a diff over several commits has no authors. The aim was one process for 4,000 databases and 2,000 commits a second, with a lag under a second.

## The options

Only the chosen ones were built. The others were ruled out by counting.

| question | option | |
| --- | --- | --- |
| Who has commits? | Ask each database. | 4,000 requests a second for a lag of a second, though all are idle. |
| | One waiting request for each database. | A link allows 4,096 requests, and the client has a thread for each. |
| | **One waiting request for each server.** | The server lists each name once, under the number of its last news, so nothing grows with the commits or with a slow consumer. |
| Who finds the rows? | The owner, from what clients commit. | Only commits of rows have them, those lack the old values, and they aren't stored. A tenant's schema would be parsed on the server. |
| | The feed, by a `diff` for each commit. | Over ten round trips for a commit, and a search of every table for each changed leaf. |
| | **The feed, from pages that come with the commits.** | One request for up to 1,000 commits. A page comes whole once in an answer, and then as deltas. |
| Where is the cursor? | In the cluster. | A write for each read, and a dead consumer would leave state behind. |
| | In a SQLite file. | Safe, but an exact consumer must write the cursor itself, in any language. |
| | **In lines of JSON, appended.** | Saving costs nothing for an idle database. |

**News is only advice.** A database rests while some server says that it owns it at the very commit that was printed last. Any other is asked directly, which also brings about
a takeover. That one rule covers an owner that dies before it reports, a move to a server that nobody watches, and a store that was put back.

**A place is a version and its time,** and not a database's id, since a recovery gives a new id to the same history. An absent database counts as dropped only if the cluster's log says so.
Otherwise a mistyped URL would empty the warehouse.

## Figures

`scripts/bench-feed` takes them. Three servers, etcd, the writers and the feed shared seven cores of a busy machine, with their data in memory. Each row is one run, but for `hot`.

| workload | commits a second | lag, median and p99 | the feed's CPU for each | its memory |
| --- | --- | --- | --- | --- |
| `hot`, four runs | 1,724 to 2,670 | 33 to 41 ms, 67 to 217 ms | 102 to 114 µs | 79 MiB |
| `text-keys` | 1,581 | 37 ms, 74 ms | 59 µs | 59 MiB |
| `fts5` | 535 | 29 ms, 54 ms | 92 µs | 43 MiB |
| `tpcc` | 340 | 44 ms, 84 ms | 514 µs | 72 MiB |
| `blobs` | 812 | 850 ms, 2,352 ms | 823 µs | 195 MiB |

Four pairs of `hot`, alone and followed, gave 2,120 and 2,670, 2,418 and 2,028, 2,216 and 1,724, 1,670 and 2,233 commits a second. The means differ by 3%, in the feed's favour, so the
noise is larger than its cost.

`blobs` fell behind. The guess was that a value which is rewritten in place leaves its commit to the search of `diff`. That was wrong, as [a profile](#speed-after-that-check) showed.

With single inserts offered at 2,000 a second to 4,000 databases, three runs had a median lag of 0.6 to 2.0 s and a p99 of 3.2 to 4.9 s, in 85 MiB. etcd took three of
the seven cores with or without the feed, as standbys came and went, and the feed asked it for the owner several times for each database that woke up. It now asks once.
With that and the standbys mended, one run on a quieter machine followed 29,742 commits in 15 s with a median lag of 41 ms, and 104 ms at worst, in 77 MiB. The two changes were not measured apart.

## Checks

The suite holds each line against brute force, and a warehouse against a cluster under faults. Besides, 24 random histories of 400 commits each were replayed into the example and compared after every commit,
with renamed and dropped columns, rebuilt tables, restores, `auto_vacuum` and a collation of the application's. None differed.

## An independent check

All of it ran on three servers and etcd, with TLS and tokens.

- **Rows.** Random histories had 17 odd definitions of tables, UTF-16, pages of 512 bytes, moved roots, restores, and `VACUUM` to another page size. Each version was compared with SQLite's own reading of it.
  A table with a column named `rowid` and no key corrupted the example's copy, since the line's key had that name too. With that mended, 40 histories of 6,636 commits were exact.
- **Faults.** Six writers recorded what was acknowledged while servers, etcd members and the feed were killed or paused, links were cut, and databases moved between servers and cells. Indexes were built, and two migrations ran.
  In two runs of 100 s, each of 46,059 acknowledged rows was in the line of its version, no version was missing, and each of 86 steps was applied once.
- **Found besides.** A database that was undropped after its beginning had expired ended the feed at every start. `--subject` printed all rows of each new fork. A reader's smaller bound on memory was never applied.

## Speed after that check

These too are from seven cores of a busy machine, which the cluster, the writers and the feed shared.

| change | before | after |
| --- | --- | --- |
| On `blobs`, 55% of the feed's time went into hexadecimal and escapes, a character at a time. With that came a larger pipe, and an owner that yields the thread sooner. | 938 µs a commit, p99 7.6 s | 344 µs, p99 104 ms |
| A feed that is behind asks for the next answer while it prints, and the owner reads several commits' pages at once. The figure is its rate over the writers', in one run. | `hot` 1.7, `blobs` 1.04 | 3.1 and 2.0 |

The machine was busier for the second of those, and the rates themselves rose only from 3,200 to 3,500 and from 1,020 to 1,220 a second. Reading at once should gain most from S3, where it was not measured.

**The cost to `hot`** is at the edge of its 10%. Nine pairs with 32 writers had means of 2,897 alone and 2,618 followed, which is 9.6% less, and single pairs ranged from 23% less to 21% more. The feed's 110 µs a commit are 4% of those
cores. Ten more pairs, with the feed on other cores, differed by 7.8%. But those cores were crowded and it fell seconds behind, so that run shows little.

**At 4,000 databases** and 2,050 edits offered a second, four runs had a median lag of 53, 53, 65 and 1,635 ms, and 2.8 to 9.8 s at worst. The writers were themselves seconds behind in most runs, with or without the feed.
The feed started with the load, and counted every database as behind until its first turn, so a commit could wait for all others to be opened. Those with a commit since the start now go first.
Four more runs then had a p99 of 188 to 238 ms. After their first five seconds, the worst lags were 0.2, 0.2, 0.5 and 1.1 s. But the cluster carried only 390 to 1,061 commits a second in those, and as few as 342 without the feed,
so the aim is not shown at 2,000. A few of the first commits took up to 14 s. The likely cause is that the start was counted from after the listing. It no longer is, and that was not measured again.

## On 32 cores

The cluster, the writers and the feed had a machine of 32 cores to themselves. The cluster was that of `pagefold cluster up`, with packs in a folder and no added round trip. Each scenario was loaded first, with `--steps load`.

**At 4,000 databases the aim is met:** no commit came later than 155 ms. This is 2ad54973, with
`scripts/bench-feed 4 fleet --databases 4000 --mb 0.05 --processes 40 --only edit --rate 2050 --seconds 10 --steps run`.

| commits a second, alone and followed | the writers' p99, alone and followed | lag: median, p99 and worst |
| --- | --- | --- |
| 2,048 and 2,051 | 93 and 112 ms | 39, 71 and 105 ms |
| 2,024 and 2,047 | 191 and 87 ms | 38, 69 and 115 ms |
| 2,049 and 2,040 | 156 and 135 ms | 39, 71 and 108 ms |
| 2,034 and 2,038 | 253 and 518 ms | 40, 79 and 155 ms |

The feed took 350 µs a commit and at most 54 MiB, and no database's versions had a hole. The databases themselves were not checked. The host withheld 237 s of processor time in these 162 s.

**It costs `hot` 0.3%, but can't keep up with it.** This is 172d5218, with `scripts/bench-feed 5 hot --seconds 8` and 200 writers. A time limit of ours ended it before the fifth pair had a figure. All of the benchmark's checks passed.

| commits a second, alone and followed | commits printed, of about 120,000 | worst lag |
| --- | --- | --- |
| 10,302 and 10,918 | 66,028 | 12.1 s |
| 11,458 and 11,086 | 50,895 | 14.3 s |
| 10,905 and 11,071 | 46,021 | 17.2 s |
| 11,118 and 10,567 | 41,345 | 17.6 s |

The means are 10,946 and 10,911, and single pairs range from 5% less to 6% more. The feed was still behind when it was stopped, so the lags are lower bounds, and a feed that kept up might cost more.
It took 105 to 114 µs a commit, which is only 5 to 7 s in a run, so its own processor time is not the whole limit. We have not found what it waits for.
