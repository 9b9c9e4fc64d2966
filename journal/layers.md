# How history is laid out, and collected

## The problem

Thirty days of every commit must fit in little space, any version must be readable without replaying a log,
and deleting the past must cost in proportion to what changed. etcd holds 8 GB, so nearly all of it has to be
immutable objects. The prior studies put a Quayline commit at 16,700 bytes of pages, 1,026 with each page's
previous version as a zstd dictionary, and 215 with all of the commit's previous pages as one.

All figures below are from one shared 32-core machine whose load average was 30 to 90. Sizes and counts are
exact; times are pessimistic.

## The options

Only the last was built. The others were set aside on paper.

| | for | against |
| --- | --- | --- |
| A pack for each fold, and an index of every page version | No rewriting. | The index grows with history, and a pack lives as long as its longest-lived page. |
| Rectangles of page range and time, with images wherever a range's deltas pile up, as in Neon | Collects one range at a time. | The map of rectangles is large for etcd, and forks count references to each. |
| One dictionary for each commit | 215 bytes a commit. | A page then needs other pages' old versions, and those need others. No bound on a read. |
| **Layers that each cover all pages for a range of versions, merged like a size-tiered LSM tree** | The manifest is a short list, a fork is a copy of it, and a merge is concatenation. | Collection rewrites the whole database, so it has to be rationed. |

Four choices keep it simple.

- **Images are chosen when a commit is appended**, because the page is in memory then. A delta is kept as one
  until its chain weighs four pages. So fold and merge never read a page to rebuild it.
- **A root lists its layer's pages**, and those that need nothing older. A cold read picks its layers from the
  roots and asks them all at once, for any number of pages.
- **A page that enters the file always gets a revision**, if only "free". A truncation then needs none.
- **Collection waits until the expired layers are 1.2 times what is known to be needed.** That bounds the
  space, and each rewrite is paid for by churn of a fifth of its size. The price is that expired data can stay
  in packs for long, unreadable but not erased.

## What it costs

`pagefold bench hot`, random keys, 200 MB, 48 writers, with `pagefold info` before and after:

| | bytes kept for each commit |
| --- | --- |
| deltas as they arrive | 923 (147,597 commits), 930 (88,128) |
| **a delta of more than half a page kept as an image** | **899** (82,648) |
| the same, with blocks of 16 KB for the sake of cold reads | 898 (147,878) |

The target was 1,500 and the aim 400. I had guessed 400, from the size of a typical delta, and was wrong.
Taking the packs of the second run apart: 89% of the 339,524 deltas were under 256 bytes, but the 7% of 2 KB
or more made up 74% of the bytes. I take those for pages that SQLite rebalanced or defragmented; the studies'
figures suggest that most of their content comes from a sibling, where a per-page delta cannot look. zstd at
level 6 or 9 instead of 3 saved 3%. The commits' own records and all indexes took 32 bytes a commit.

`cargo run --release -p pagefold-tests --example days` drives a real server through stock SQLite for 70
simulated days, rewriting a tenth of 100,000 rows each day, with old snapshots open throughout.

![Space in packs levels off at about 71 MB after day 30](history-space.svg)

| | |
| --- | --- |
| 1,000 random times on day 35, every row compared with an independent record | all equal |
| space from day 31 to day 70 | 67 to 74 MB |
| for each commit | 40,944 bytes of pages, 1,770 kept, 11,322 written to packs in all. With blocks of 64 KB instead of 16 it was 1,527 and 9,466. |
| bytes written for each byte committed | 0.28; 6.4 for each byte kept |
| after the window has passed | 1.00 times a fresh copy |
| opening and one point query, all caches cold, 30 ms a pack read: the present | 382 ms, 78 reads |
| the same, 29 days ago | 347 ms, 20 reads |

The past is the cheaper of the two, because it needs none of the newer layers.

`cargo run --release -p pagefold-history --example costs`: 15 µs a commit in `log_write` and `append`; 108 ms
to take over and replay a full log of 25,000 commits from a store in memory; 175 ms to fold it; 4 KB for an
idle database, which makes no requests.

`hot` with 48 writers on three etcd members and a folder of packs:

| | |
| --- | --- |
| etcd's file, over 275 s and 627,000 commits | 46 MB after 25 s, 58 MB from 125 s on. After a whole hour, 114 MB ([fleet.md](fleet-runs.md)). |
| the server's memory in that run, with a cache of 1 GiB | 606 MB after 25 s, 990 MB at the end, and still rising slowly |
| fold and merges, 30-day window, 3,561 commits a second | 3% of the server's CPU samples |
| with collection too, 30-second window | 14% |
| after the window, against an export imported afresh | 102.1 MB against 101.9 MB |

The CPU shares count zstd and this crate's background code, and not the copying and the kernel's work that
they cause.

### What they take from goodput

`hot` with 200 writers at c71b385, on a quiet 32-core machine with Ceph, after `pagefold retention NAME 10s`. Runs alternate, each
on a new cluster, and count 30 s after 10. "Off" is a build whose `History::start_maintenance` spawns no loops and whose `log_bytes`
is 1 TB.

| | off | on |
| --- | --- | --- |
| commits a second | 6,937, 7,982, 7,737 | 7,126, 6,195, 6,706 |
| write p99, ms | 101, 83, 85 | 87, 99, 93 |
| `stored` in `pagefold info`, every 5 s | always 0 | 112 MB at 5 s, then 146 to 182 MB, and 109 to 134 MB after the checks |

**That is 13% by the medians, and the limit was 10%.** The pairs give 3% more, 22% less and 13% less, so three runs do not settle it.
The window is a harsh one: a database of 100 MB in packs gains a fifth every few seconds, and is rewritten as often. What folding
alone takes, with the default window, was not measured.

A first comparison, 6,374 against 6,413, was void. It only raised `fold_bytes` and `fold_after`, and folding went on regardless:
they are not all that starts a fold. That is why these runs watch `stored`.

## Deleting

A pack is deleted when no value in its owner's memory references its layer, the owner has then confirmed its
epoch, and neither the home manifest nor a fork's reference lists it. Layers carry their epoch, so a sweep for
orphans leaves a successor's alone. The tests fail fold, collection and drop at every store operation in turn.

**A fork could delete a layer under its parent's reader.** The model test once failed with "the pack does not
exist". References stop only an owner's own sweep. When parent and fork had both rewritten a shared layer, the fork
found it in no manifest and deleted it, while a read that had begun before the parent's merge still wanted it.
Nothing was lost, but the read failed, and as damage. So did reads on a deposed owner. With the stores delayed
at random in simulated time, 3 of 400 seeds showed it; with the fix, none of 1,000.

| option | |
| --- | --- |
| Only a layer's home deletes it | A fork would have to wake its parent, which may be closed or dropped. |
| The manifest lists layers that readers still use | Another write for each merge, and no help to a deposed owner. |
| **A read that meets damage settles the manifest and tries again** | Free until it happens. Damage is reported only if the same manifest fails again and the epoch is still this owner's. |

Two leaks were found by killing a real server. `object_store` hides the file of a put that was cut short, and
it leaves empty folders; a folder of packs is now listed and emptied directly.

Two more were found by reading. A server could die between making a fork and naming it, and the fork's references then
kept its parent's packs for good. A put could land after its database's drop. Both now leave an ownership record, `Unnamed` or
`Dropped`, which the orphan scan follows up ten minutes later. A server that is paused for longer than that in the middle of a
put, while the database is dropped, can still leave one fold's packs.

## Thousands of lukewarm databases

In a fleet nearly every database folds about once a minute, a few kilobytes each time. One that has a commit and a
cold read each second, for a simulated hour, with a disk cache:

| | requests to both stores, the log aside | reads of packs | listings |
| --- | --- | --- | --- |
| at first | 558 | 158 | 58 |
| **new packs kept on the owner's disk, and deleted by name** | **379** | **0** | **0** |

The reads mattered most: every cold read needs the newest layer's root, so after each fold one transaction waited for
the pack store. A listing asks every shard of a Ceph bucket's index. Databases also fold at periods of their own, from 40
to 80 s, or those that woke together would go on folding in the same second.

## 60 TB, on paper

From the figures above and the prior studies; none of this was run.

| | |
| --- | --- |
| live data | Quayline packs into half its size (511 MB into 255): 30 TB, and up to 6 TB more that is expired but not yet worth collecting |
| history | 10% churn is 6 TB of pages a day: 360 million commits of 16.7 KB, or 4,200 a second. At 900 bytes, for 32 days, 10 TB. At the peak's 20,000 commits a second all day, 50 TB. |
| disks for packs | 46 TB in three copies at 70% full: 200 TB, in about 11 million packs of 4 MB. The studies planned 1 PB for whole pages. |
| disks for servers | Live data and history share packs, so to cache them all takes 46 GB on each of 1,000 servers. The default is 10 GB. |
| etcd | 20,000 commits a second of 1.3 KB are 26 MB/s. With no batching at all, and groups at half of their 5,000 writes a second: 8 groups. Each holds 100 MB of log on average, and 200 MB if all its databases are about to fold. |
| folds and small merges | 4,000 databases, each once a minute: about 80 puts, 80 deletes and 80 writes of a manifest a second. No listings, and no reads but 300 a second where servers have no disk cache. |
| large rewrites | Merges write each byte of history about five times: 20 MB/s. Collection rewrites a database when it has gained a fifth, every 19 days: 18 MB/s. Together 10 puts, 10 deletes and up to 40 reads a second. |
| cold reads | The largest item, unless the servers' disks hold what is read. A page that is on no disk costs a read in each layer from its last image on, often one or two, and a copy of each of those packs. |

Back-pressure is for each server: commits are refused at 384 MiB of unfolded log, or 256 MiB of one database's. With
the pack store down, more than 20 busy servers on one etcd group could still fill its 8 GB, in 40 minutes at the peak's
rate. etcd's quota does not stop that: with one of 12 MB, etcd 3.4.23 took 69 MB of commits and raised no alarm, probably because it
counts no put in a nested transaction. So only its disk bounds it, and 1,000 servers call for 50 groups, not 8.
