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

## What is not done

- **`DROP INDEX` still stops its table's writers** while SQLite reads the whole index, and the owner hashes each page out of the digest. For 353 MB that took 5.9 s of the server's CPU and 2.7 s of the client's, mostly in turn, and at a load of 130 the longest write waited 17 s. The cure is to do both on a snapshot and lock only to catch up.
  That needs a staged layer of frees from which pages can be taken back, and a validator that lets the freed set differ from what SQLite saw. Dropping the name first and the pages later would leave a version that fails `integrity_check`.
- **Two batch jobs can still hand a table to each other** past the writers that wait. The second is granted its trees as the first ends, before those have made their round trip. It should first let them commit, as a change of the schema does.
- **Directories still take 40 bytes for each stored page.** Packed, with whole hashes, they would take about 22. A database with a file of the present reads none, which removes the case that broke.
