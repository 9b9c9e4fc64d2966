# Batches, and what else a large database shows

All figures before a change are of one run at 11 GB, or on a model of 1.1 GB with a cache of 110 MB. [The present](present.md), [the scout](scout.md) and [filling pages](filling-pages.md) have entries of their own.

## A large commit keeps deltas

A commit of over 4,096 pages is staged as a layer of its own, which had only images. So 5,000 scattered rows kept 2,280 bytes each. Staging already reads each old page to take it out of the checksum,
so it now stores a delta wherever a small commit would. Updates of 5,000 and 20,000 scattered rows kept 1,860 and 1,772 bytes for each row before, and 14 and 10 now. One that rewrites a text in each keeps 35.

| | |
| --- | --- |
| Raising the limit on pages in the log | It only moves the cliff, and the owner holds each such commit in memory twice. |
| Deltas only for pages that were last written before the owner's last fold | A follower's fold lags behind the owner's. It would lay the delta over an older image, and give a wrong page. |
| **Deltas for any page** | A read must then weave the memtable's older revisions in among the unfolded layers' (`Chain::interleave`). Servers of 0.1.0 don't, so this waits until an upgrade is complete. |

A record never overrides a page that it has staged as a delta, or a merge would take the pair for a delta and its fresh image. The validator already refuses a commit that changes a page twice.
As for any layer, a merge or `gc` adds fresh images later if the ration allows, and those cost as much as before.

## The digest of a batch

A commit of over 512 pages was proved by reading each page twice from the packs, past the cache. A minute of updates of 600 rows read 22 GB, and a fork then waited 132 s for the log to fold.
Such a commit is now a round by itself, from the memtable, up to 32 MB. The 22 GB were not seen again: 100 such updates of 107 MB read 376 MB of packs before, and 146 MB now, and the fork took 0.8 s in both.

## A client that was away

It was told to forget all once it had missed 16,384 pages, which the busiest database changes in 3 s. The limit is now 16 for each commit that it has missed, from 16,384 up to 262,144. A flat 262,144 came first, and broke the rule that no answer grows with the size of another's commit. The longest list takes under a megabyte, where the interior pages of 11 GB take 40.
Having the client name its pages for a check would have no limit at all, but needs a request of its own. After an update of 22,000 bookings, a process received 5.0 MB to read 1,000 cached customers again, and now 0.1 MB.

## A fork for another tenant

It kept two copies in `TMPDIR`, to see which pages clearing had changed. It now keeps one, and the pages' hashes. To need none, clearing would have to work on a stream, but it has SQLite rebuild full-text indexes in the copy.

## Dropping an index

`DROP INDEX` stopped its table's writers while SQLite read the whole index and the owner hashed each page out of the digest. For 353 MB that was 2.7 s of the client's CPU and 5.9 s of the server's, mostly in turn.

| | |
| --- | --- |
| Dropping the name first, and the pages later | It leaves a version that fails `integrity_check`. |
| Showing SQLite an empty root, and having the owner free the tree | The validator would have to free pages that the commit does not name, and the owner would still hash them under the lock. |
| Hashing on more threads | It only divides the wait, which grows with the index. |
| **Dropping it on a snapshot, and catching up** | It is [the build](online-index.md) in reverse, and the same code follows the tree's pages from version to version. The validator is unchanged. |

A staged page can't be taken back, but a layer of frees is tiny, and so is written only at the end. Until then the owner keeps the set, and its share of both hashes. Each round names the whole set and a later version,
and only the pages that have come, gone or changed are read. The last round has the lock. An index of up to 4,096 pages has only that round, so that it is usually still alone and costs nobody an attempt.

It is for a statement outside a transaction. Inside one, a savepoint could bring the index back. Nine drops of 40 MB with overflowing keys ran beside three writers, three of them through a `kill -9` of the server.
None lost an attempt, and `integrity_check` and `verify` passed after each. A server of 0.1.0 gets the old way.

Beside 400 transactions a second, the longest write during the drop of 353 MB fell from 5.7 s to 0.095, and aborts from 1.4% to 0.16%. The drop itself took 6.3 s before and 6.7 now. That is one run of each, side by side on a busy machine.

One later pair ran side by side on 32 cores that ran only the measurement, without LTO, with an index of 353 MB and 400 transactions a second. The longest write beside the drop took **47 ms** at bef11111, and 2,840 ms at 75bab9c5.
The drop itself took 4.1 s, against 3.0.

## Between two batches

The second batch was granted its trees as the first ended, before those who had waited could make their round trip. To let just those commit would not do: each process would get one write for each batch, and fall ever further behind.
So they get time, which is half as long as they were kept waiting, from 20 to 400 ms. The upper bound is below the 500 ms that a batch waits where it can't ask its busy handler.

The next batch takes its place at once, and only lets others pass. Had it waited outside, whichever batch asked first afterwards would win, and one could starve the other. One that has already done much, or changes the schema, does not wait, since it could lose.

Two jobs of 6,000 cold rows at a time ran for 24 s beside 200 transactions a second from eight processes, once, at a load of 170. The main job fell 20 s behind before, and 7 s now. That is no cure:
a batch took seconds there, and 400 ms are then too few. A longer respite needs a batch that waits longer without its busy handler.

In the same later pair as the drop's, beside batches of history, the main job's longest write took 5.0 s at bef11111, and 18.3 s at 75bab9c5. Its p99 was 4.4 s, against 17.1.

## Directories

One took 40 bytes in memory for each block. Each of an entry's numbers is now kept less the least of its column, in as few bytes as that needs, and is searched in place. A pack of images takes 12, of which 8 are the hash.
So 60 GB need 176 MB, computed, and a cache of 1 GiB has 198 for them. Blocks with deltas of many versions take a few bytes more. Shorter hashes would have halved that, and weakened the check.
Stored directories are unchanged, so a miss still decodes 2,048 entries.

## The run at full size

`scripts/bench-large` makes the database with SQL, since the workload's own loader inserts row by row. Its pages are therefore fuller, and in better order, than use would leave them.

It ran once at **21.2 GB**, on d4e1351d without a profile: `scripts/bench-large --mb 25000 --window 90 --windows 3`, with Ceph, two relays and `AUTOINCREMENT`. The machine had 32 cores, 128 GiB and 76 GB of free disk, and no delay was added.
The disk held only Ceph and etcd. The source file was in `tmpfs`, as were the servers' disk caches, which had 20 GB each and began the traffic empty.

| step | s | |
| --- | --- | --- |
| generate | 469 | |
| import | 186 | 8.8 GB of packs, and as much on each of three OSDs |
| run | 305 | 238,783 commits. Eight batch jobs changed 1.19 million scattered rows, with no busy error. The packs grew by 0.32 GB. |
| check | 218 | `verify` passed, and so did an export's `quick_check`, indexes, rules and count of bookings. Each OSD grew to 12.1 GB meanwhile. |

**No answer was wrong.** The reader of the first snapshot made 4,996 comparisons, and the reader of the past 858. There was no I/O error and no unknown outcome. The oldest version began to move by itself once the window had passed, beside the old reader.

**But it did not carry the load.** It served 3,685 of the 5,900 a second, with 1.1% of aborts, and ended two minutes behind. Of 14 seconds that we looked at, nothing ended in two. We have not found why, and the machine was two thirds busy.
A transaction cost the three servers 3,002 µs, Ceph 740 and etcd 392. That includes the batches, and filling three caches from Ceph. Each server took 3.0 GB of memory, with a `--cache` of 1 GiB.

It is also less than was meant. The batches made 3% of the changes that 30 days would bring, though they never paused, and the stored size never fell during the traffic. `verify` showed no digest for the last version, and we did not look whether one came later.

`integrity_check` and the workload's rules use one core, for which we estimated half an hour. The script now divides the same comparisons among all cores, on an export. It noticed a missing index entry, a wrong slot and a missing payment that were planted in a small file.
Unlike `integrity_check`, it does not look for duplicates in a unique index.

## An independent check

Some 140 indexes with overflow keys, unique or not, were dropped beside three writers with savepoints and two batch jobs, at pages of 512, 1,024 and 4,096 bytes. The runs had kills, moves, relays, purges, a follower, or a server of 0.1.0.
`integrity_check`, the sums and the acknowledged rows were right, and so were earlier versions and a fork. Half of the runs ended with `verify --all`, which passed, on the follower and under 0.1.0 too.
One false error showed: a drop is busy if its database moves to a server of 0.1.0 meanwhile. The databases were small, so reads from a cold disk were not tried.

## A second run at full size

It had the same 21.2 GB, Ceph, two relays and disk caches of 20 GB in `tmpfs`, which began empty, but two windows and not three. Each build ran once on 32 cores that ran nothing else, the newer first and the older on the database that this left.

| | served of 5,900 | rows that the batches changed | aborts | the servers' µs for a transaction |
| --- | --- | --- | --- | --- |
| d023cb0e | 5,065 | 0.93 million | 1.0% | 3,635 |
| after [a relay is only a cache](a-relay-is-only-a-cache.md) | **4,573** | 1.65 million | 0.35% | 3,011 |

**Both miss the rate, and the newer by more.** The batches never pause, and made 77% more once their commits no longer read page by page. That may be where the main job's share went, but no run held them to one rate.
The newer build also does not fill a file that has no room for the whole database, as here, and that was not tried apart either. It served 5,855 in its fourth quarter of a minute, and then fell to some 4,300.

At 140 s the machine was 37% idle, and Ceph nearly so, where its OSDs had taken three cores under the older build. The servers' background threads took nine cores, and their largest item was the kernel's waking of threads:
`tmpfs` refuses reads that must not wait, so each goes to a thread of its own. That is the next thing to measure, on a real disk.

The newer build's run had no wrong answer. The older one's reader of the first snapshot is no check, since it compares with the source file, which the first run had left behind. The whole file was not checked afterwards.
